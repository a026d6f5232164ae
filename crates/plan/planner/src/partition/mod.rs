//! Automatic placement: line the blocks up, cut the line, and make the critical cycles' links
//! dearer to cut, again and again. Loads may get less even as the rounds go on, and the first
//! placement with the best cycle ratio wins.

mod cut;
mod line;

use crate::Hosts;
use crate::cost::weight;
use crate::cycles::{TimedArc, component_of, components, critical_cycles};
use crate::grouping;
use crate::netlist::Netlist;
use crate::placement::{Placement, PlacementError, check_count};
use crate::stages::StageGraph;
use flatten::Graph;

/// What a block or an input weighs beyond its operations: its buffer, or its log record.
const BLOCK_LOAD: f64 = 16.0;
/// What it costs to cut a link of each kind, at first.
const SAME_TICK_ON_CYCLE: f64 = 16.0;
const FROM_SENSOR: f64 = 4.0;
const SAME_TICK: f64 = 2.0;
const DELAYED: f64 = 1.0;
/// Rounds are limited so that rounds times links stays under this.
const LINK_ROUNDS: usize = 300_000;
const MIN_ROUNDS: usize = 3;
const MAX_ROUNDS: usize = 16;
/// How far over an even share a controller may go in the first round. It grows fourfold a round.
const FIRST_SLACK: f64 = 1.0 / 16.0;

/// Two blocks that exchange values, and the cost of parting them.
#[derive(Clone, Copy)]
pub struct Link {
    pub ends: [usize; 2],
    pub weight: f64,
}

impl Placement {
    /// Spreads the model evenly over `count` controllers, keeping its cycles together.
    pub fn automatic(graph: &Graph, count: u32) -> Result<Self, PlacementError> {
        check_count(count as usize)?;
        Ok(Self::numbered(count, place(graph, count)))
    }
}

/// The controller of each block.
fn place(graph: &Graph, count: u32) -> Vec<u32> {
    // With each block on a controller of its own, stages are exact for every placement.
    let blocks = graph.blocks.len() as u32;
    let apart = Placement { controllers: Vec::new(), of_block: (0..blocks).collect() };
    let netlist = Netlist::new(graph, &apart);
    let stages =
        StageGraph::new(&netlist, grouping::group(&netlist), Hosts::one(blocks as usize).into());
    let mut loads = vec![BLOCK_LOAD; graph.blocks.len()];
    netlist.nodes.iter().for_each(|node| loads[node.block as usize] += weight(node) as f64);

    let mut arcs = stages.hop_arcs();
    let mut links = first_links(&stages, &arcs);
    let mut best: Option<(f64, Vec<u32>)> = None;
    for round in 0..(LINK_ROUNDS / links.len().max(1)).clamp(MIN_ROUNDS, MAX_ROUNDS) {
        let shares = 1.0 + FIRST_SLACK * 4f64.powi(round as i32);
        let of_block =
            cut::cut(&line::line_up(&loads, &links), &loads, &links, count as usize, shares);
        for (arc, link) in arcs.iter_mut().zip(&links) {
            arc.cost = u32::from(of_block[link.ends[0]] != of_block[link.ends[1]]);
        }
        let hops_per_delay = raise_critical(stages.stages.len(), &arcs, &mut links);
        if best.as_ref().is_none_or(|best| hops_per_delay < best.0) {
            best = Some((hops_per_delay, of_block));
        }
        if hops_per_delay <= 1.0 {
            break;
        }
    }
    best.expect("there is at least one round").1
}

/// One link for each arc.
fn first_links(stages: &StageGraph, arcs: &[TimedArc]) -> Vec<Link> {
    let scc = component_of(&components(stages.stages.len(), stages.pairs()), stages.stages.len());
    let link = |arc: &TimedArc| Link {
        ends: [arc.from, arc.to].map(|stage| stages.stage(stage).controller as usize),
        weight: match arc.delay {
            _ if stages.is_sensor(arc.from) => FROM_SENSOR,
            0 if scc[arc.from as usize] == scc[arc.to as usize] => SAME_TICK_ON_CYCLE,
            0 => SAME_TICK,
            _ => DELAYED,
        },
    };
    arcs.iter().map(link).collect()
}

/// Doubles each same-tick link on the worst cycles of every SCC that is slower than the clocks.
/// Returns the most hops per delay, and at least 1.
fn raise_critical(stages: usize, arcs: &[TimedArc], links: &mut [Link]) -> f64 {
    let mut worst = 1.0f64;
    let mut tight = Vec::new();
    for critical in critical_cycles(stages, arcs) {
        if critical.cycle.cost > critical.cycle.delays {
            worst = worst.max(critical.cycle.cost as f64 / critical.cycle.delays as f64);
            tight.extend(critical.tight);
        }
    }
    let pairs = tight.iter().map(|&arc| (arcs[arc].from, arcs[arc].to));
    let scc = component_of(&components(stages, pairs), stages);
    for index in tight {
        let TimedArc { from, to, delay, .. } = arcs[index];
        if delay == 0 && scc[from as usize] == scc[to as usize] {
            links[index].weight *= 2.0;
        }
    }
    worst
}
