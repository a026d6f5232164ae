//! A link between two areas is up while both have the same row for it. If an edit keeps that row and gives it another
//! meaning at both ends, each area would read the other wrongly until both had changed. So neither may take that edit.

use super::interim;
use crate::exit::refuse;
use anyhow::Result;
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

/// `next` has the links of the `new` model. `model_of` gives the model that another area runs now, if that is known.
pub fn check(
    (old, earlier): (&Model, &Links),
    (new, next): (&Model, &BTreeMap<String, Link>),
    model_of: impl Fn(&str) -> Option<Model>,
) -> Result<()> {
    let (models, graphs) = ([old, new], [flatten::flatten(old)?, flatten::flatten(new)?]);
    let [old, new] = graphs.each_ref().map(Wiring::of);
    let stays = |Link { output, input, .. }: &&Link| {
        let is_same =
            |it: &Link| (&it.output.signal, &it.output.area) == (&output.signal, &output.area);
        input.area != output.area && earlier.by_input.get(&input.signal).is_some_and(is_same)
    };
    let staying = Vec::from_iter(next.values().filter(stays));
    let mut misread = None;
    let mut others = HashMap::new();
    for Link { output, input, place, .. } in &staying {
        let (is_reader, areas) = (input.area == earlier.area, [&input.area, &output.area]);
        let (output, input) = (&*output.signal, &*input.signal);
        if old.recipes.get(output) == new.recipes.get(output) {
            continue;
        }
        let (then, now) = (old.served_by(input), new.served_by(input));
        let has_left = |&(name, delays): &(&&str, &u32)| {
            new.recipes.contains_key(name) && now.get(name).is_none_or(|it| it > delays)
        };
        let mut reader = then.iter().find(has_left).map(|it| it.0);
        // The name has passed to another output.
        let is_usurped =
            staying.iter().any(|it| old.recipes.get(&*it.output.signal) == new.recipes.get(output));
        let is_edited = |name: &&&str| old.recipes.get(*name) != new.recipes.get(*name);
        reader = reader.or_else(|| then.keys().filter(|_| is_usurped).find(is_edited));
        if reader.is_none() && then.keys().any(|it| is_edited(&it)) {
            let all = misread.take().map_or_else(|| interim::misread(models, &staying), Ok)?;
            reader = misread.insert(all).iter().find_map(|it| Some(then.get_key_value(&**it)?.0));
        }
        let Some(reader) = reader else { continue };
        // Nothing is mixed if the other area has its end of the edit already.
        let other = others.entry(areas[usize::from(is_reader)]).or_insert_with_key(|area| {
            let graph = flatten::flatten(&model_of(area.as_ref()?)?).ok()?;
            Some(HashMap::<String, _>::from_iter(
                Wiring::of(&graph).recipes.into_iter().map(|it| (it.0.into(), it.1)),
            ))
        });
        let has_edit =
            |name: &str| other.as_ref().is_some_and(|it| it.get(name) == new.recipes.get(name));
        if !(if is_reader { has_edit(output) } else { then.keys().all(|it| has_edit(it)) }) {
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
