//! Which of the properties' own memories go on across a change of model.
//!
//! A property speaks of the variables of its node by their names, and the change is just a tick of their history. So
//! a memory of a property keeps its value if the old property of that name has a memory which is proved to be the
//! same function of that history. Those variables are the atoms of that [proof](crate::classes).

use crate::classes::{Class, atoms, classes};
use crate::graph::{Graph, Renames};
use crate::mapping::{Mapping, Source};
use crate::numbered::{Both, Numbered};
use crate::renamed::Renamed;
use lustre::{Model, Span};
use reference::rule::{Leaf, Rule};
use reference::unfold::Assert;
use reference::{Interpreter, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::mem::discriminant;
use trace::Kind;

#[derive(Default)]
pub struct Histories {
    heirs: Vec<Heir>,
    /// Each property that lacks a memory of all its past, with its call.
    pub lacking: Vec<String>,
    /// The name of each property whose evaluation the change would end, and why.
    pub ended: BTreeMap<String, String>,
}

struct Heir {
    memory: u32,
    /// The old memories of its class.
    twins: Vec<u32>,
    kinds: Both<Kind>,
}

impl Histories {
    /// `judged` is the new model with its properties.
    pub fn new(
        (mapping, sources): (&Mapping, &Numbered<Source>),
        judged: &Model,
        renames: &Renames,
    ) -> Result<Self, lustre::Error> {
        let mut histories = Self::default();
        let old_model = LazyCell::new(|| mapping.sides.old.model.with_properties());
        if !judged.properties.skipped.is_empty() {
            histories.add_skipped(Both { old: &old_model, new: judged });
        }
        let count = judged.memory_offsets().pop().and_then(|mut it| it.pop());
        if count != Some(mapping.sides.new.memories.len() as u32) {
            let old_model = &*old_model;
            let (old, new) = rayon::join(
                || Judged::new(old_model, renames),
                || Judged::new(judged, &Renames::default()),
            );
            histories.add_memories(Both { old: &old?, new: &new? }, mapping, sources);
        }
        Ok(histories)
    }

    fn add_skipped(&mut self, models: Both<&Model>) {
        let Both { old, new } = models.map(|it| &it.properties);
        let [skipped, evaluated] = [true, false].map(|is_skipped| {
            let all = old.written.iter().filter(|it| old.skipped.contains_key(it.0) == is_skipped);
            FxHashSet::from_iter(all.map(|it| &it.1.name))
        });
        for (span, why) in &new.skipped {
            let name = new.written.get(span).map(|it| &it.name);
            if let Some(name) = name.filter(|it| evaluated.contains(it) && !skipped.contains(it)) {
                self.end(
                    name,
                    &format!("It can no longer be evaluated: {why}"),
                    (models.new, *span),
                );
            }
        }
    }

    fn end(&mut self, name: &str, reason: &str, (model, span): (&Model, Span)) {
        self.ended.entry(name.into()).or_insert_with(|| {
            let (file, line) = model.sources.locate(span);
            format!("{reason}. See {file}:{line}.")
        });
    }

    fn add_memories(&mut self, both: Both<&Judged>, mapping: &Mapping, sources: &Numbered<Source>) {
        let (Both { old, new }, graphs) = (both, both.map(|it| &it.graph));
        let calls = mapping.earlier_calls(sources);
        let renamed = Renamed::new(mapping, sources, &calls);
        let calls =
            calls.numbered().filter_map(|(now, was)| Some((new.calls[now], old.calls[(*was)?])));
        let calls = BTreeMap::from_iter(calls);
        let observed = observed(graphs, &calls, (mapping, &renamed));
        let classes = classes(graphs, atoms(graphs, observed.into_iter()).each_ref(), None);

        let mut earlier = FxHashMap::<_, FxHashMap<Class, Vec<u32>>>::default();
        for (it, name) in old.properties() {
            let by_class = earlier.entry((it.instance, old.key(it, name))).or_default();
            for memory in old.memories_of(it) {
                by_class.entry(classes.old[old.graph.leaf_of(memory)]).or_default().push(memory);
            }
        }
        let had = FxHashSet::from_iter(old.properties().map(|(it, name)| (it.instance, name)));
        let go_on =
            new.properties().filter_map(|(it, name)| Some((*calls.get(&it.instance)?, name)));
        let go_on = FxHashSet::from_iter(go_on);
        let orphans = FxHashSet::from_iter(had.difference(&go_on).map(|it| it.1));

        let loops = LazyCell::new(|| new.graph.loops());
        for (it, name) in new.properties() {
            let (call, mut is_lacking) = (calls.get(&it.instance).copied(), false);
            let by_class = call.and_then(|call| earlier.get(&(call, new.key(it, name))));
            for memory in new.memories_of(it) {
                let (leaf, of) = (new.graph.leaf_of(memory), new.graph.memories[memory].of);
                let Some(twins) = by_class.and_then(|it| it.get(&classes.new[leaf])) else {
                    is_lacking |= loops[leaf].is_some() && loops[leaf] == loops[of];
                    continue;
                };
                let memories = Both { old: twins[0], new: memory };
                let kinds = graphs.zip(memories).map(|(graph, it)| graph.memory_kinds[it].clone());
                self.heirs.push(Heir { memory, twins: twins.clone(), kinds });
            }
            if !is_lacking {
                continue;
            }
            let subject = new.graph.model.describe_assertion(it.span);
            self.lacking.push(match new.graph.path_of(it.instance).trim_end_matches('/') {
                "" => subject,
                path => format!("{subject} in `{path}`"),
            });
            if call.is_some_and(|call| had.contains(&(call, name))) || orphans.contains(name) {
                let reason = "What it remembers of its past is not proved to be what it remembered in the old model, \
                    so it may never be evaluated again";
                self.end(name, reason, (&new.graph.model, it.span));
            }
        }
    }

    /// Both have their models' properties, and are before the same tick.
    pub fn pass(&self, old: &Interpreter, new: &mut Interpreter) {
        let (mut state, old): (Vec<Value>, _) = (new.state(), old.state());
        for Heir { memory, twins, kinds } in &self.heirs {
            let mut known = twins.iter().filter_map(|&it| old[it as usize].ok());
            let agreed = known.next().filter(|&first| known.all(|it| it == first));
            if let Some(bits) = agreed.and_then(|it| kinds.old.convert(it, &kinds.new)) {
                state[*memory as usize] = Ok(bits);
            }
        }
        new.set_state(&state);
    }
}

/// Each variable and clock of a call that goes on, with its old leaf. Those that keep their names come first.
fn observed(
    Both { old, new }: Both<&Graph>,
    calls: &BTreeMap<u32, u32>,
    (mapping, variables): (&Mapping, &Renamed),
) -> Vec<(Leaf, Leaf)> {
    let sides = mapping.sides.each_ref();
    let renamed = mapping.answers.renamed_columns(sides).into_iter().filter_map(|(now, was)| {
        Some((&*sides.new.variable(now)?.path, &*sides.old.variable(was)?.path))
    });
    let (renamed, mut pairs) = (FxHashMap::from_iter(renamed), Vec::new());
    for (&now, &was) in calls {
        let by_name =
            FxHashMap::from_iter(old.variables_in(was).iter().map(|it| (it.split_path().1, it)));
        let mut arguments = old.variables_in(was).iter().filter(|it| it.is_input && was > 0);
        let names = FxHashSet::from_iter(new.variables_in(now).iter().map(|it| it.split_path().1));
        for it in new.variables_in(now) {
            let renamed_argument =
                arguments.next().filter(|was| it.is_input && !names.contains(was.split_path().1));
            let earlier = (renamed.get(&*it.path))
                .map_or_else(|| variables.earlier(it, &by_name), |name| by_name.get(name).copied())
                .or(renamed_argument.filter(|was| mapping.are_proved_equal(&it.path, &was.path)));
            if let Some(was) =
                earlier.filter(|was| discriminant(&was.kind) == discriminant(&it.kind))
            {
                pairs.push((was.split_path().1 != it.split_path().1, (it.leaf, was.leaf)));
            }
        }
        let (ours, theirs) = (new.instances[now].clocks, old.instances[was].clocks);
        let clocks = [ours.active.zip(theirs.active), ours.reset.zip(theirs.reset)];
        pairs.extend(clocks.into_iter().flatten().map(|it| (false, it)));
    }
    pairs.sort_by_key(|it| it.0);
    pairs.into_iter().map(|it| it.1).collect()
}

impl Mapping {
    fn are_proved_equal(&self, new: &str, old: &str) -> bool {
        let leaves = self.sides.new.variable_named(new).zip(self.sides.old.variable_named(old));
        leaves.is_some_and(|(new, old)| self.proof.classes.new[new] == self.proof.classes.old[old])
    }
}

/// One model with its properties.
struct Judged {
    graph: Graph,
    /// Each instance of the model that runs, as it is numbered here.
    calls: Numbered<u32>,
}

impl Judged {
    fn new(model: &Model, renames: &Renames) -> Result<Self, lustre::Error> {
        let graph = Graph::new(model, renames)?;
        let running = graph.instances.numbered().filter(|(number, it)| it.owner == *number);
        Ok(Self { calls: running.map(|it| it.0).collect(), graph })
    }

    /// Each with its name.
    fn properties(&self) -> impl Iterator<Item = (&Assert, &str)> {
        let written = &self.graph.model.properties.written;
        self.graph.asserts.iter().filter_map(|it| Some((it, &*written.get(&it.span)?.name)))
    }

    /// The properties that go by their text share one key, since an edit of that text is no new name.
    fn key<'a>(&self, property: &Assert, name: &'a str) -> Option<&'a str> {
        self.graph.model.properties.written[&property.span].is_named.then_some(name)
    }

    /// Those that it has of its own.
    fn memories_of(&self, property: &Assert) -> Vec<u32> {
        let (graph, clocks) = (&self.graph, self.graph.instances[property.instance].clocks);
        let mut seen = FxHashSet::from_iter([clocks.active, clocks.reset].into_iter().flatten());
        let (mut waiting, mut memories) = (vec![property.holds], Vec::new());
        while let Some(leaf) = waiting.pop() {
            if graph.variable(leaf).is_none_or(|it| it.instance != property.instance)
                && seen.insert(leaf)
            {
                waiting.extend(graph.reads(leaf));
                if let Rule::Memory(memory) = graph.rules[leaf] {
                    memories.push(memory);
                }
            }
        }
        memories
    }
}
