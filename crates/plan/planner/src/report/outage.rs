//! What stalls while some controllers are down.
//!
//! A stage can run as many ticks past the stopped ones as there are tokens on the shortest path
//! from them: delays going downstream, and windows going back. A tie leads from each of its columns to the others.

use super::Subject;
use petgraph::algo::dijkstra;
use petgraph::graph::{DiGraph, NodeIndex};
use serde::Serialize;
use std::collections::HashMap;

#[derive(Clone, Debug, Serialize)]
pub struct Outage<'a> {
    /// Or the host or domain whose loss stops them.
    pub controller: &'a str,
    /// Streams that need its values, soonest first.
    pub downstream: Vec<Stall<'a>>,
    /// Streams that need nothing of it, and stop when the buffers towards it are full, or with what they are tied to.
    pub held_back: Vec<Stall<'a>>,
    pub unaffected: Vec<&'a str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Stall<'a> {
    /// The most ticks that it saves past the tick at which the controller stopped.
    pub after_ticks: u64,
    pub stream: &'a str,
}

impl<'a> Subject<'a> {
    /// `controllers` are in rising order. Each of the `ties` has columns that wait for each other although no row
    /// passes between them, with the most ticks that each can be ahead.
    pub fn outage(
        self,
        name: &'a str,
        controllers: &[u32],
        ties: &[Vec<(&str, u32)>],
    ) -> Outage<'a> {
        of(self, name, controllers, ties)
    }
}

/// The stage of each input and each stream.
fn stages_of_columns<'a>(Subject { graph, plan, .. }: Subject<'a>) -> HashMap<&'a str, u32> {
    let mut stages = HashMap::new();
    for (body, id) in plan.stages.bodies.iter().zip(0..) {
        stages.extend(body.sensor.map(|it| (&*graph.inputs[it as usize].column.name, id)));
        stages
            .extend(body.streams.iter().map(|&it| (&*graph.outputs[it as usize].column.name, id)));
    }
    stages
}

fn of<'a>(
    subject: Subject<'a>,
    name: &'a str,
    controllers: &[u32],
    ties: &[Vec<(&str, u32)>],
) -> Outage<'a> {
    let stages = &subject.plan.stages;
    let outage = stages.stages.len() as u32;
    let stopped =
        stages.ids().filter(|&id| controllers.binary_search(&stages.stage(id).controller).is_ok());
    let mut arcs = DiGraph::<(), u64>::from_edges(stopped.map(|id| (outage, id, 0)));
    arcs.extend_with_edges([(outage, outage, 0)]);
    arcs.extend_with_edges(stages.channels().map(|(it, to)| (it.from, to, u64::from(it.delay))));
    let starved = dijkstra(&arcs, outage.into(), None, |arc| *arc.weight());
    let room = stages.channels().map(|(it, to)| (to, it.from, u64::from(it.window - it.delay)));
    arcs.extend_with_edges(room);
    let columns = stages_of_columns(subject);
    for (tie, hub) in ties.iter().zip(outage + 1..) {
        for (id, lead) in tie.iter().filter_map(|&(name, lead)| Some((*columns.get(name)?, lead))) {
            arcs.extend_with_edges([(id, hub, 0), (hub, id, u64::from(lead))]);
        }
    }
    let blocked = dijkstra(&arcs, outage.into(), None, |arc| *arc.weight());

    let reached = stages.ids().filter(|&id| blocked.contains_key(&NodeIndex::from(id)));
    let lead = reached.map(|id| stages.stage(id).ride).max().unwrap_or(0);

    let [mut downstream, mut held_back] = [Vec::new(), Vec::new()];
    let mut unaffected = Vec::new();
    for id in stages.ids() {
        for stream in stages.streams(id).iter().map(|&output| subject.stream(output)) {
            let id = NodeIndex::from(id);
            let full = blocked.get(&id).map(|ticks| ticks + u64::from(lead));
            match (starved.get(&id), full) {
                (Some(&ticks), Some(full)) => {
                    downstream.push(Stall { after_ticks: ticks.min(full), stream });
                }
                (None, Some(after_ticks)) => held_back.push(Stall { after_ticks, stream }),
                (_, None) => unaffected.push(stream),
            }
        }
    }
    downstream.sort_unstable();
    held_back.sort_unstable();
    Outage { controller: name, downstream, held_back, unaffected }
}
