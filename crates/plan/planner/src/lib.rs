//! A signal graph and a placement to one program per controller.

mod ages;
mod bound;
mod check;
pub mod cost;
pub mod cycles;
mod duplication;
mod emit;
mod forwarding;
mod grouping;
pub mod hosts;
mod link_stages;
pub mod netlist;
mod options;
mod partition;
mod placement;
pub mod predict;
pub mod regions;
pub mod report;
mod ride;
pub mod routing;
mod satellites;
mod shadows;
pub mod stages;
pub mod topology;
mod windows;

pub use ages::Reading;
pub use bound::SignalCycle;
pub use check::{PlanError, check};
pub use emit::SLOWEST_FSYNC_MS;
pub use hosts::Hosts;
pub use options::{Conditions, Options, Recipe, Windows};
pub use placement::{MAX_CONTROLLERS, Placement, PlacementError};
pub use shadows::RECIPES;

use flatten::Graph;
use machine::program::Program;
use netlist::Netlist;
use stages::{StageGraph, StageId};
use topology::{Adjacency, Topology};

#[derive(Clone, Debug)]
pub struct Plan {
    /// One for each of `Placement::controllers`.
    pub programs: Vec<Program>,
    /// Delays over hops on the placed model's worst cycle, and at most 1.
    pub cycle_ratio: f64,
    /// The cycle ratio times the slowest clock that the conditions allow.
    pub bound_hz: f64,
    /// The worst cycle of each SCC of the placed model, worst first.
    pub cycles: Vec<SignalCycle>,
    pub netlist: Netlist,
    pub stages: StageGraph,
    /// The same before shadows and windows, if the hosts are several.
    homes: Option<StageGraph>,
    /// For each controller, the stage whose rows each buffer holds.
    pub contents: Vec<Vec<StageId>>,
    /// A name for each of `stages.bodies`.
    pub names: Vec<String>,
}

/// A plan for [assumed](Hosts::assumed) hosts.
pub fn plan(graph: &Graph, placement: &Placement, options: &Options) -> Result<Plan, PlanError> {
    plan_for(graph, placement, Hosts::assumed(&placement.controllers, &options.conditions), options)
}

pub fn plan_for(
    graph: &Graph,
    placement: &Placement,
    hosts: Hosts,
    options: &Options,
) -> Result<Plan, PlanError> {
    let (cycles, plan) = rayon::join(
        || bound::worst_cycles(graph, placement),
        || passes(graph, placement, hosts, options),
    );
    let (netlist, stages, homes, emit::Emitted { programs, contents }) = plan?;

    let names = names(graph, &netlist, &stages);
    let cycle_ratio = bound::ratio(cycles.first());
    let bound_hz = bound::hertz(cycle_ratio, &options.conditions);
    Ok(Plan { programs, cycle_ratio, bound_hz, cycles, netlist, stages, homes, contents, names })
}

fn passes(
    graph: &Graph,
    placement: &Placement,
    hosts: Hosts,
    options: &Options,
) -> Result<(Netlist, StageGraph, Option<StageGraph>, emit::Emitted), PlanError> {
    let mut netlist = Netlist::new(graph, placement);
    let groups = link_stages::split(graph, &netlist, grouping::group(&netlist));
    let stages = StageGraph::new(&netlist, groups, hosts.into());
    let stages = duplication::duplicate(&mut netlist, stages);
    let mut stages = forwarding::forward(&mut netlist, stages);
    let links = Adjacency::from_links(placement.controllers.len(), placement.links(graph));
    let log_bytes = Vec::from_iter(cost::demands(&stages).0.iter().map(|it| it.log_bytes));
    let topology = Topology::for_logs(&links, &log_bytes, &stages.hosts, &options.conditions);
    stages.locate(topology, &options.conditions);
    let homes = (stages.hosts.hosts.len() > 1).then(|| stages.clone());
    if options.shadows {
        stages = shadows::add(stages, options);
    }
    let tempos = windows::size(&mut stages, options);
    ride::allow(&mut stages, &tempos, options.ride);
    let pacing = ride::pacing(&stages, &tempos, options);
    if stages.hosts.hosts.len() > 1 && matches!(options.windows, Windows::Sized { .. }) {
        windows::reserve::add(&mut stages, &tempos, options);
    }
    let emitted = emit::emit(graph, &netlist, &stages, &pacing);
    check(graph, placement, &emitted.programs)?;
    Ok((netlist, stages, homes, emitted))
}

/// Names a body after its input, else its first stream, else the block of its last node.
fn names(graph: &Graph, netlist: &Netlist, stages: &StageGraph) -> Vec<String> {
    let name = |body: &stages::Body| {
        let input = body.sensor.map(|input| &graph.inputs[input as usize].column.name);
        let stream = body.streams.first().map(|&out| &graph.outputs[out as usize].column.name);
        let nodes = body.nodes.iter().map(|&node| &netlist.nodes[node as usize]);
        let block = nodes.max_by_key(|node| node.signal).map(|node| node.block);
        let variable = block.and_then(|block| graph.blocks[block as usize].names.first());
        input.or(stream).or(variable).cloned().unwrap_or_default()
    };
    stages.bodies.iter().map(name).collect()
}
