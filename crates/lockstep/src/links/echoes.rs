//! A train that a link latches late has a false flag. If that flag sends a train over the next link, and so on back to
//! the first, then those links can pass trains round without end.

use crate::exit::refuse;
use anyhow::Result;
use deploy::FieldSettings;
use deploy::links::Link;
use flatten::{Def, Graph, SignalId};
use machine::Value;
use petgraph::algo::kosaraju_scc;
use petgraph::graphmap::DiGraphMap;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// For how many ticks it follows a train through the `pre`s.
const TICKS: usize = 64;
const UNKNOWN: Value = Value::undefined(1);

struct Ends<'a> {
    link: &'a Link,
    output: SignalId,
    input: SignalId,
    safe: Value,
    flag: Option<(&'a str, SignalId)>,
}

/// Refuses such a loop. `graph` is of the whole railway, and `field` has the links' safe values and flags.
pub fn check(links: &BTreeMap<String, Link>, graph: &Graph, field: &FieldSettings) -> Result<()> {
    let inputs = HashMap::<_, _>::from_iter(graph.inputs.iter().map(|it| (&it.column.name, it)));
    let outputs = HashMap::<_, _>::from_iter(graph.outputs.iter().map(|it| (&it.column.name, it)));
    let all = Vec::from_iter(links.values().filter_map(|link| {
        let (input, flag) = (inputs.get(&link.input.signal)?, field.flag_of(&link.input.signal));
        Some(Ends {
            link,
            output: outputs.get(&link.output.signal)?.signal,
            input: input.signal,
            safe: Value::defined(field.safe_value(&input.column)?),
            flag: flag.and_then(|it| Some((&**it, inputs.get(it)?.signal))),
        })
    }));
    if all.iter().all(|it| it.flag.is_none()) {
        return Ok(());
    }
    let forcing = Forcing::new(graph);
    // An edge says whether the next link's train needs this one's flag.
    let mut sends = DiGraphMap::<usize, bool>::new();
    for (from, ends) in all.iter().enumerate() {
        let train = [(ends.input, ends.safe)];
        let late = ends.flag.map(|it| [train[0], (it.1, Value::defined(0))]);
        for (given, needs_flag) in
            late.iter().map(|it| (&it[..], true)).chain([(&train[..], false)])
        {
            let forced = forcing.follow(given);
            let is_sent = |it: &Ends| forced.contains(&(it.output, it.safe.bits));
            for to in (0..all.len()).filter(|&it| is_sent(&all[it])) {
                sends.add_edge(from, to, needs_flag);
            }
        }
    }
    for members in kosaraju_scc(&sends) {
        let mut edges = members.iter().flat_map(|&it| sends.edges(it));
        if let Some((from, to, _)) = edges.find(|it| *it.2 && members.contains(&it.1)) {
            let Ends { link: Link { input, place, .. }, flag, .. } = &all[from];
            let (flag, output) = (flag.expect("the edge needs it").0, &all[to].link.output.signal);
            refuse!(
                "{place}: `{flag}` is false for a train that `{}` latches late. That gives `{output}` the safe value of its link, \
                 which comes back as another train, so the signals could flicker for good. Have `{output}` read the flag of a link \
                 that has no trains, such as a constant `true` whose safe value is `false`",
                input.signal
            );
        }
    }
    Ok(())
}

/// Works out which values follow from a few inputs of one tick, whatever the other inputs and the memories are.
struct Forcing<'a> {
    graph: &'a Graph,
    /// By signal: its value after the first tick, if that is always the same.
    settled: Vec<Value>,
    readers: Vec<Vec<SignalId>>,
}

impl<'a> Forcing<'a> {
    fn new(graph: &'a Graph) -> Self {
        let readers = vec![Vec::new(); graph.signals.len()];
        let mut this = Self { graph, settled: Vec::new(), readers };
        for (signal, id) in graph.signals.iter().zip(0..) {
            signal.def.operands().iter().for_each(|&it| this.readers[it as usize].push(id));
            this.settled.push(this.compute(id, &HashMap::new()));
        }
        this
    }

    fn compute(&self, id: SignalId, known: &HashMap<SignalId, Value>) -> Value {
        let value = |it: SignalId| known.get(&it).copied().unwrap_or(self.settled[it as usize]);
        match self.graph.signals[id as usize].def {
            Def::Const(value) => value,
            Def::First => Value::defined(0),
            Def::Input(_) | Def::Pre { .. } => UNKNOWN,
            Def::Copy(of) => value(of),
            Def::Apply { op, args, site } => op.apply(args.map(value), site, &self.graph.tables),
        }
    }

    /// Each signal with the bits that it then has at that tick or a later one.
    fn follow(&self, given: &[(SignalId, Value)]) -> BTreeSet<(SignalId, u64)> {
        let (mut forced, mut next) = (BTreeSet::new(), HashMap::from_iter(given.iter().copied()));
        for _ in 0..TICKS {
            let mut known = std::mem::take(&mut next);
            // Signals are numbered in the order of a tick.
            let mut open = BTreeSet::from_iter(known.keys().copied());
            while let Some(id) = open.pop_first() {
                let value = known.get(&id).copied().unwrap_or_else(|| self.compute(id, &known));
                if !value.is_defined() || self.settled[id as usize].is_defined() {
                    continue;
                }
                known.insert(id, value);
                forced.insert((id, value.bits));
                for &reader in &self.readers[id as usize] {
                    match self.graph.signals[reader as usize].def {
                        Def::Pre { .. } => drop(next.insert(reader, value)),
                        _ => drop(open.insert(reader)),
                    }
                }
            }
        }
        forced
    }
}
