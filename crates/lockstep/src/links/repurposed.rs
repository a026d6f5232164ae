//! A link between two areas is up while both have the same row for it. If an edit keeps that row and gives it another
//! meaning at both ends, each area would read the other wrongly until both had changed. So neither may take that edit.

use super::interim;
use crate::exit::refuse;
use anyhow::Result;
use deploy::ModelText;
use deploy::links::{Link, Links};
use flatten::{Def, Graph, SignalId};
use lustre::Model;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

/// Through how many `pre`s it follows an output's sources and an input's readers.
const DELAYS: u32 = 3;

/// One model of the whole railway.
struct Wiring<'a> {
    graph: &'a Graph,
    inputs: HashMap<&'a str, SignalId>,
    /// A digest of how each output is computed from named inputs.
    recipes: HashMap<&'a str, u64>,
    /// By signal.
    readers: Vec<Vec<SignalId>>,
    outputs: Vec<Vec<&'a str>>,
}

/// The whole railway's model, as each area has it.
pub struct Editions<'a> {
    /// They begin with [`NEW`] and [`OLD`].
    models: Vec<Model>,
    /// By area: which of those it runs now.
    running: HashMap<&'a str, usize>,
    /// For each variable of the new model.
    area_of: &'a HashMap<&'a str, &'a str>,
}

const NEW: usize = 0;
/// What the changing area runs.
const OLD: usize = 1;

impl<'a> Editions<'a> {
    /// An area whose text is not at hand is taken to run the `old` one.
    pub fn new(
        (new, old): (&Model, ModelText),
        areas: impl Iterator<Item = (&'a str, Option<ModelText>)>,
        area_of: &'a HashMap<&'a str, &'a str>,
    ) -> Result<Self> {
        let mut texts = vec![ModelText::of(new, old.dialect), old];
        let mut place = |text: ModelText| {
            texts.iter().position(|it| it.is_same(&text)).unwrap_or_else(|| {
                texts.push(text);
                texts.len() - 1
            })
        };
        let running = areas.map(|(area, text)| (area, text.map_or(OLD, &mut place))).collect();
        let earlier = texts[OLD..].iter().map(ModelText::load);
        let models = [Ok(new.clone())].into_iter().chain(earlier).collect::<Result<_, _>>()?;
        Ok(Self { models, running, area_of })
    }
}

/// For a change of the area whose links were `earlier`. `next` has all links of the new model.
pub fn check(editions: &Editions, earlier: &Links, next: &BTreeMap<String, Link>) -> Result<()> {
    let graphs = editions.models.iter().map(flatten::flatten).collect::<Result<Vec<_>, _>>()?;
    if graphs[NEW].computes_as(&graphs[OLD]) {
        return Ok(());
    }
    let is_own = |it: &Link| [&it.input.area, &it.output.area].contains(&&earlier.area);
    let stays = |Link { output, input, .. }: &Link| {
        let is_same =
            |it: &Link| (&it.output.signal, &it.output.area) == (&output.signal, &output.area);
        earlier.by_input.get(&input.signal).is_some_and(is_same)
    };
    let crosses = |it: &&Link| it.input.area != it.output.area;
    let staying = Vec::from_iter(next.values().filter(crosses).filter(|it| stays(it)));
    check_wiring(editions, (&graphs, &earlier.area), &staying)?;

    let names = graphs[NEW].outputs.iter().map(|it| &*it.column.name);
    let owners = BTreeMap::from_iter(names.map(|name| {
        let area = editions.area_of[trace::variable_of(name)];
        let before = editions.running[area];
        (name, [before, if Some(area) == earlier.area.as_deref() { NEW } else { before }, NEW])
    }));
    // Any other link is down until both its areas have changed.
    let up = next.values().filter(|it| !crosses(it) || !is_own(it) || stays(it));
    let up = HashMap::from_iter(up.map(|it| (&*it.input.signal, &*it.output.signal)));
    let is_mixed = !staying.is_empty() && owners.values().any(|it| it[1] != NEW);
    if is_mixed && let Some(reader) = interim::misread(&editions.models, &owners, &up)? {
        refuse!(
            "until the other areas have changed too, `{reader}` would get values that neither model gives, so the edit seems \
             to give a link another meaning. Give that link's output a name that is not in use"
        );
    }
    Ok(())
}

/// Refuses an edited output whose input loses a reader, or that has taken another linked output's equation.
fn check_wiring(
    editions: &Editions,
    (graphs, own): (&[Graph], &Option<String>),
    staying: &[&Link],
) -> Result<()> {
    let wirings = Vec::from_iter(graphs.iter().map(Wiring::of));
    let (old, new) = (&wirings[OLD], &wirings[NEW]);
    for Link { output, input, place, .. } in staying {
        // What counts is what each end runs now.
        let now = |area: &Option<String>| match area {
            Some(name) if area != own => &wirings[editions.running[&**name]],
            _ => old,
        };
        let (source, target) = (now(&output.area), now(&input.area));
        let (output, input) = (&*output.signal, &*input.signal);
        let recipe = new.recipes.get(output);
        if source.recipes.get(output) == recipe {
            continue;
        }
        let is_usurped = staying.iter().any(|it| source.recipes.get(&*it.output.signal) == recipe);
        let readers = new.served_by(input);
        let has_turned = |(name, delays): &(&str, u32)| {
            let has_left = readers.get(name).is_none_or(|it| it > delays);
            let is_edited = target.recipes.get(name) != new.recipes.get(name);
            new.recipes.contains_key(name) && has_left || is_usurped && is_edited
        };
        if let Some((reader, _)) = target.served_by(input).into_iter().find(has_turned) {
            refuse!(
                "{place}: `{output}` is computed otherwise, and `{reader}` no longer reads `{input}` as it did, so the two areas \
                 could mean different things by this link until both have changed. Give `{output}` a name that is not in use, or \
                 change both areas with one of the two edits first"
            );
        }
    }
    Ok(())
}

impl<'a> Wiring<'a> {
    fn of(graph: &'a Graph) -> Self {
        let count = graph.signals.len();
        let (mut readers, mut outputs) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (signal, id) in graph.signals.iter().zip(0..) {
            signal.def.operands().iter().for_each(|&it| readers[it as usize].push(id));
        }
        graph.outputs.iter().for_each(|it| outputs[it.signal as usize].push(&*it.column.name));
        let digests = (0..=DELAYS).fold(vec![0; count], |before, _| digests(graph, &before));
        let recipes =
            graph.outputs.iter().map(|it| (&*it.column.name, digests[it.signal as usize]));
        let inputs = graph.inputs.iter().map(|it| (&*it.column.name, it.signal)).collect();
        Self { graph, inputs, recipes: recipes.collect(), readers, outputs }
    }

    /// The outputs that read an input, each with the fewest `pre`s on the way.
    fn served_by(&self, input: &str) -> BTreeMap<&'a str, u32> {
        let (mut open, mut reached) =
            (VecDeque::from_iter(self.inputs.get(input).map(|&it| (it, 0))), HashMap::new());
        while let Some((signal, delays)) = open.pop_front().filter(|it| it.1 <= DELAYS) {
            if reached.contains_key(&signal) {
                continue;
            }
            reached.insert(signal, delays);
            for &reader in &self.readers[signal as usize] {
                match self.graph.signals[reader as usize].def {
                    Def::Pre { .. } => open.push_back((reader, delays + 1)),
                    _ => open.push_front((reader, delays)),
                }
            }
        }
        reached
            .iter()
            .flat_map(|(&it, &delays)| {
                self.outputs[it as usize].iter().map(move |&name| (name, delays))
            })
            .collect()
    }
}

/// Of each signal's definition, given those of the tick `before`.
fn digests(graph: &Graph, before: &[u64]) -> Vec<u64> {
    let mut all = Vec::<u64>::new();
    for signal in &graph.signals {
        let mut hasher = DefaultHasher::new();
        match signal.def {
            Def::Copy(of) => {
                all.push(all[of as usize]);
                continue;
            }
            Def::Const(_) | Def::First => signal.def.hash(&mut hasher),
            Def::Input(at) => graph.inputs[at as usize].column.name.hash(&mut hasher),
            Def::Pre { of, .. } => before[of as usize].hash(&mut hasher),
            Def::Apply { op, args, .. } => (op, args.map(|it| all[it as usize])).hash(&mut hasher),
        }
        all.push(hasher.finish());
    }
    all
}
