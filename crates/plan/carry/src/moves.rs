//! Old values that keep their names, while what they are computed from has moved to other state.
//!
//! In `y[i] = Latch(x[i])`, each call keeps its home and its argument when `x = [a, b]` becomes
//! `x = [b, a]`. So an element's name does not count here. A value's *sources* are the behaviours that both
//! models have among all that it reads, and the old memories there.

use crate::classes::{Atoms, Class};
use crate::graph::{Graph, Variable, nearest};
use crate::mapping::{Mapping, Source};
use crate::numbered::{Both, Numbered};
use crate::rivals::{Dispute, Readers, Rival};
use crate::{Question, Reason};
use lustre::Binary;
use rayon::prelude::*;
use reference::rule::{Leaf, Rule};
use rustc_hash::{FxHashMap, FxHashSet};

/// A search for sources gives up at this many leaves.
const NEAREST: usize = 256;

/// How far back sources are looked for. Each depth sees moves that the others miss.
#[derive(Clone, Copy)]
struct Depth {
    /// At the main node's old variables that are in no array. Further back, all locks may read all routes.
    ends_at_names: bool,
    /// One `pre`, as that may be new or edited.
    passes_delays: bool,
}

/// A leaf whose last value a memory holds, or is worked out from.
#[derive(Clone, Copy)]
struct Remembered {
    leaf: Leaf,
    /// Only an old variable may have none.
    memory: Option<u32>,
}

impl Mapping {
    /// Leaves out what is in the calls that are `asked` about already.
    pub fn moves(&self, asked: &FxHashSet<u32>) -> Vec<Question> {
        let (both, graph) = (&self.both, &self.both.graphs.new);
        let is_open = |memory: u32| {
            !both.is_pinned[graph.leaf_of(memory)]
                && !self.is_ordered[memory]
                && !both.is_named(memory)
                && !self.matches.is_certain(both, memory)
                && !graph
                    .outwards(graph.home_of_memory(memory))
                    .any(|it| asked.contains(&it.instance))
        };
        [self.moved_sources(is_open), self.renamed_elements(is_open)].concat()
    }

    /// An index is only a position. If `lock_c = y[1]` gives way to `lock_d = y[1]`, and `y[1]` behaves
    /// otherwise, it may serve another route.
    fn renamed_elements(&self, is_open: impl Fn(u32) -> bool) -> Vec<Question> {
        let (both, graphs) = (&self.both, self.both.graphs.each_ref());
        let names = graphs.map(names_of_elements);
        let was_named = |element: &Variable| {
            let old = both.pairs.variables[element.leaf]?;
            let (before, now) = (names.old.get(&old)?, names.new.get(&element.leaf)?);
            let is_kept = |it: &&Variable| {
                before.iter().any(|old| both.pairs.variables[it.leaf] == Some(old.leaf))
            };
            (both.behaviours.old[old] != both.behaviours.new[element.leaf]
                && !now.iter().any(is_kept))
            .then(|| before[0].path.clone())
        };
        let renamed =
            names.new.keys().filter_map(|&it| Some((it, was_named(graphs.new.variable(it)?)?)));
        let renamed = FxHashMap::from_iter(renamed);
        let question = |memory: u32| {
            let homes = graphs.new.outwards(graphs.new.home_of_memory(memory));
            let mut targets = homes.flat_map(|home| graphs.new.targets(home));
            let (name, old) = targets.find_map(|it| Some((&it.path, renamed.get(&it.leaf)?)))?;
            Some(Question { name: name.clone(), reason: Reason::WasShownAs(old.clone()) })
        };
        let has_past =
            |&it: &u32| !renamed.is_empty() && self.is_live(it) && !self.is_new(it) && is_open(it);
        self.pres().filter(has_past).filter_map(question).collect()
    }

    fn moved_sources(&self, is_open: impl Fn(u32) -> bool) -> Vec<Question> {
        let (both, graphs) = (&self.both, self.both.graphs.each_ref());
        let is_changed =
            |new: Leaf, old: Leaf| both.behaviours.new[new] != both.behaviours.old[old];
        let mut all = Both { old: Numbered(Vec::new()), new: Numbered(Vec::new()) };
        // Old leaves that behave alike are one.
        let mut numbers = FxHashMap::default();
        let mut number = |it: Remembered| {
            *numbers.entry(both.behaviours.old[it.leaf]).or_insert_with(|| {
                all.old.push(it);
                all.old.len() as u32 - 1
            })
        };
        // A `pre` that is edited in place has given nothing away.
        let edited = self.pres().filter(|&it| self.sources[it] == Source::WorkedOut);
        let edited = edited.filter_map(|it| both.new_home(graphs.new.home_of_memory(it)).atom);
        let edited = FxHashSet::from_iter(edited);
        for (memory, it) in graphs.old.memories.numbered() {
            let owner = both.old_home(graphs.old.home_of_memory(memory)).atom;
            if !graphs.old.is_arrow(memory) && owner.is_none_or(|it| !edited.contains(&it)) {
                number(Remembered { leaf: it.next, memory: Some(memory) });
            }
        }
        let mut partners = Numbered(Vec::new());
        for memory in self.pres() {
            for (leaf, old) in self.pasts(memory) {
                all.new.push(Remembered { leaf, memory: Some(memory) });
                let memory =
                    self.matches.old(memory).filter(|_| self.sources[memory] != Source::WorkedOut);
                partners.push(old.map(|leaf| number(Remembered { leaf, memory })));
            }
        }
        let is_doubted = |(new, partner): (u32, &Option<u32>)| {
            partner.is_some_and(|old| is_changed(all.new[new].leaf, all.old[old].leaf))
                && all.new[new].memory.is_some_and(&is_open)
        };
        if !partners.numbered().any(is_doubted) {
            return Vec::new();
        }

        let had = FxHashSet::from_iter(both.behaviours.old.iter().copied());
        let common = both.behaviours.new.iter().copied().filter(|it| had.contains(it));
        let common = FxHashSet::from_iter(common);
        // An old memory or variable is a source even if it behaves otherwise now.
        let of_old = |leaf: Leaf, is_end: bool| {
            let class = both.behaviours.old[leaf];
            (is_end || matches!(graphs.old.rules[leaf], Rule::Memory(_)) || common.contains(&class))
                .then_some(class)
        };
        let of_new = |leaf: Leaf, is_end: bool| match graphs.new.rules[leaf] {
            _ if is_end => of_old(both.pairs.atoms.new[leaf]?, true),
            Rule::Memory(memory) if let Some(old) = self.matches.old(memory) => {
                of_old(graphs.old.leaf_of(old), false)
            }
            _ => common.get(&both.behaviours.new[leaf]).copied(),
        };
        let depths = [true, false].map(|ends_at_names| {
            [false, true].map(|passes_delays| Depth { ends_at_names, passes_delays })
        });
        let disputes = depths.into_iter().flatten().flat_map(|depth| {
            let sources = Both {
                old: depth.sources(graphs.old, &both.pairs.atoms.old, &all.old, of_old),
                new: depth.sources(graphs.new, &both.pairs.atoms.new, &all.new, of_new),
            };
            let sources = where_complete(sources, &partners);
            // What is only paired by its name is no evidence that names are right.
            Readers { sources, partners: &partners, overlap: true }
                .disputes(|it| common.contains(&it))
        });
        let name = |graph: &Graph, it: Remembered| match it.memory {
            None => graph.variable(it.leaf).expect("an atom is a variable").path.clone(),
            Some(memory) => graph.name_of_memory(memory),
        };
        let question = |Dispute { new, rival }| {
            let reason = match rival {
                Rival::Old(it) => Reason::ActsAs(name(graphs.old, all.old[it])),
                Rival::New(it) => Reason::ActedAs(name(graphs.new, all.new[it])),
            };
            Question { name: name(graphs.new, all.new[new]), reason }
        };
        // State that no stream reads may still hold what its rival lacks.
        let matters = |&Dispute { new, rival }: &Dispute| {
            let is_live = |it: u32| all.new[it].memory.filter(|&it| self.is_live(it));
            is_live(new).is_some()
                || matches!(rival, Rival::New(it) if is_live(it).is_some_and(&is_open))
        };
        disputes
            .filter(|it| is_doubted((it.new, &partners[it.new])))
            .filter(matters)
            .map(question)
            .collect()
    }

    /// The new leaves on whose last values a memory's first one rests, each with the old one that gives it.
    fn pasts(&self, memory: u32) -> Vec<(Leaf, Option<Leaf>)> {
        let Both { old, new } = &self.both.graphs;
        if self.sources[memory] != Source::WorkedOut {
            let old = self.matches.old(memory).map(|it| old.memories[it].next);
            return vec![(new.memories[memory].next, old)];
        }
        let read = new.reach(vec![self.operand(memory)], |it| self.old_value(it).map(|_| it));
        let mut read = Vec::from_iter(read.atoms.into_iter().map(|it| (it, self.old_value(it))));
        read.retain(|it| self.both.answers.answer(it.0).is_none());
        read.sort_unstable();
        read
    }
}

/// For each element of an array, the variables of its instance that copy it and are in no array.
fn names_of_elements(graph: &Graph) -> FxHashMap<Leaf, Vec<&Variable>> {
    let mut names: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for name in graph.variables.iter().filter(|it| !is_element(it)) {
        let copied = graph.copied(name.leaf).filter_map(|it| graph.variable(it));
        for element in copied.take_while(|it| it.instance == name.instance && is_element(it)) {
            names.entry(element.leaf).or_default().push(name);
        }
    }
    names
}

/// A pair has no sources if either search gave up. An edit would seem to move those at its edge.
fn where_complete(
    Both { mut old, mut new }: Both<Numbered<Option<Vec<Class>>>>,
    partners: &Numbered<Option<u32>>,
) -> Both<Numbered<Vec<Class>>> {
    let pairs = || partners.numbered().filter_map(|(new, old)| Some((new, (*old)?)));
    pairs().filter(|it| new[it.0].is_none()).for_each(|it| old[it.1] = None);
    pairs().filter(|it| old[it.1].is_none()).for_each(|it| new[it.0] = None);
    Both { old, new }.map(|all| all.0.into_iter().map(Option::unwrap_or_default).collect())
}

fn is_element(variable: &Variable) -> bool {
    variable.split_path().1.contains('[')
}

impl Depth {
    /// `source` is also told whether a leaf is a variable at which the search ends.
    fn sources(
        self,
        graph: &Graph,
        atoms: &Atoms,
        all: &[Remembered],
        source: impl Fn(Leaf, bool) -> Option<Class> + Sync,
    ) -> Numbered<Option<Vec<Class>>> {
        let memories = (0..graph.memories.len() as u32).map(|it| graph.leaf_of(it));
        let varies = graph.downstream((0..graph.input_count).chain(memories));
        let of_one = |&Remembered { leaf: root, .. }: &Remembered| {
            let is_end = |leaf: Leaf| {
                self.ends_at_names
                    && atoms[leaf].is_some()
                    && graph.variable(leaf).is_some_and(|it| it.instance == 0 && !is_element(it))
                    && leaf != root
                    && !graph.copied(root).any(|it| it == leaf)
            };
            let operands = |leaf: Leaf| {
                graph.rules[leaf].operands().iter().copied().filter(move |_| !is_end(leaf))
            };
            let search =
                |roots| Some(nearest(roots, NEAREST, operands)).filter(|it| it.len() < NEAREST);
            let mut read = search(vec![root])?;
            if self.passes_delays {
                let delayed = read.iter().filter(|&&it| matches!(graph.rules[it], Rule::Memory(_)));
                let delayed = Vec::from_iter(delayed.map(|&it| graph.reads(it)[0]));
                read.extend(search(delayed)?);
            }
            // A constant may name a route where it is tested for. Elsewhere, equal ones are a coincidence.
            let tested = read.iter().flat_map(|&it| match &graph.rules[it] {
                Rule::Binary(Binary::Eq(_) | Binary::Ne(_), sides) => &sides[..],
                _ => &[],
            });
            let read = read.iter().filter(|&&it| varies[it]).chain(tested);
            let mut sources = Vec::from_iter(read.filter_map(|&it| source(it, is_end(it))));
            sources.sort_unstable();
            sources.dedup();
            Some(sources)
        };
        Numbered(all.par_iter().map(of_one).collect())
    }
}
