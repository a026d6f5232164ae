//! Which values each stage shows, and which of them each controller reads.

use crate::netlist::{Netlist, NodeId};
use crate::stages::{Role, StageGraph, StageId};
use rayon::prelude::*;
use std::collections::BTreeMap;

pub struct Needs {
    /// The nodes in each stage's row, sorted.
    pub rows: Vec<Vec<NodeId>>,
    /// By stage and reading controller.
    pub demands: BTreeMap<(StageId, u32), Demand>,
}

/// What one controller reads of one stage.
#[derive(Default)]
pub struct Demand {
    /// Sorted.
    pub nodes: Vec<NodeId>,
    pub widest_window: u32,
}

impl Needs {
    pub fn new(netlist: &Netlist, stages: &StageGraph) -> Self {
        let operands = |id| operands(netlist, stages, id);
        let operands: Vec<_> = stages.ids().into_par_iter().map(operands).collect();
        let saved = |id| {
            let (body, streams) = (stages.body(id), stages.streams(id).iter());
            let outputs = streams.map(|&output| netlist.outputs[output as usize]);
            let mut row = Vec::new();
            outputs.chain(body.sensor.map(|_| body.nodes[0])).for_each(|node| add(&mut row, node));
            row
        };
        let mut rows: Vec<Vec<NodeId>> = stages.ids().map(saved).collect();
        let mut demands: BTreeMap<(StageId, u32), Demand> = BTreeMap::new();
        // A repeater reads all that is read of it, and a tether compares all that is read of its shadow. So
        // each comes after its own readers.
        let (mut places, mut is_compared) = (vec![0; rows.len()], vec![false; rows.len()]);
        stages
            .same_tick_order()
            .into_iter()
            .rev()
            .zip(1..)
            .for_each(|(id, place)| places[id as usize] = place);
        let mut channels = Vec::from_iter(stages.channels());
        channels
            .iter()
            .for_each(|(it, _)| is_compared[it.from as usize] |= it.role == Role::Tether);
        channels.sort_by_key(|&(it, to)| match stages.stage(to).is_repeater {
            true => (is_compared[to as usize], places[to as usize]),
            false => (it.role == Role::Tether, 0),
        });
        for (channel, to) in channels {
            let (reader, bodies) = (stages.stage(to), || stages.bodies_read(channel.from, to));
            let demand = demands.entry((channel.from, reader.controller)).or_default();
            demand.widest_window = demand.widest_window.max(channel.window);
            let nodes: Vec<NodeId> = match channel.role {
                Role::Data if reader.is_repeater => {
                    let is_held = |&node: &NodeId| {
                        bodies().any(|it| it == stages.body_of_node[node as usize])
                    };
                    rows[to as usize].iter().copied().filter(is_held).collect()
                }
                Role::Data => {
                    bodies().flat_map(|it| &operands[to as usize][&it]).copied().collect()
                }
                Role::Tether => rows[to as usize].clone(),
                Role::Throttle => continue,
            };
            assert!(!nodes.is_empty(), "nothing reads a shadow");
            for node in nodes {
                add(&mut demand.nodes, node);
                add(&mut rows[channel.from as usize], node);
            }
        }
        Self { rows, demands }
    }
}

/// The nodes that a stage reads of each other body.
fn operands(netlist: &Netlist, stages: &StageGraph, id: StageId) -> BTreeMap<StageId, Vec<NodeId>> {
    let mut operands: BTreeMap<StageId, Vec<NodeId>> = BTreeMap::new();
    let wires = stages.nodes(id).iter().flat_map(|&node| &netlist.nodes[node as usize].wires);
    for node in wires.filter_map(|wire| wire.node()) {
        let owner = stages.body_of_node[node as usize];
        if owner != stages.stage(id).home {
            add(operands.entry(owner).or_default(), node);
        }
    }
    operands
}

fn add(sorted: &mut Vec<NodeId>, node: NodeId) {
    if let Err(place) = sorted.binary_search(&node) {
        sorted.insert(place, node);
    }
}
