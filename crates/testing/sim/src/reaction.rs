//! Reaction times over a path, from a run whose inputs follow `set`.

use crate::{Cluster, MILLISECOND};
use flatten::{Def, Graph};
use std::collections::BTreeSet;

/// The 99th percentile, from `from_ns` on, of the time from a change of the furthest sensor with a
/// same-tick path to `output` until that tick of it is saved.
///
/// One sensor changes too seldom for a percentile. So each tick's time from its input being saved
/// to its output being saved is added to the time that some `set` took to be saved.
pub fn reaction_ms(cluster: &Cluster, graph: &Graph, output: usize, from_ns: u64) -> u64 {
    let saved = cluster.saved();
    let requests = cluster.requests().filter(|it| it.asked_ns >= from_ns);
    let sets_ns = Vec::from_iter(requests.filter_map(|it| {
        Some(
            saved.inputs[it.setting.input as usize].times_ns.get(it.accepted? as usize)?
                - it.asked_ns,
        )
    }));
    let p99 = |input: u32| {
        let ticks =
            saved.inputs[input as usize].times_ns.iter().zip(&saved.outputs[output].times_ns);
        let ticks = ticks.filter(|(input_ns, _)| **input_ns >= from_ns).zip(sets_ns.iter().cycle());
        let mut times = Vec::from_iter(
            ticks.map(|((input, output), set)| (output + set).saturating_sub(*input)),
        );
        times.sort_unstable();
        times.get(times.len() * 99 / 100).copied()
    };
    sensors(graph, output).into_iter().filter_map(p99).max().unwrap_or(0) / MILLISECOND
}

fn sensors(graph: &Graph, output: usize) -> Vec<u32> {
    let (mut open, mut seen) = (vec![graph.outputs[output].signal], BTreeSet::new());
    let mut sensors = Vec::new();
    while let Some(signal) = open.pop() {
        match &graph.signals[signal as usize].def {
            _ if !seen.insert(signal) => {}
            &Def::Input(input) => sensors.push(input),
            def => open.extend(def.same_tick_operands()),
        }
    }
    sensors
}
