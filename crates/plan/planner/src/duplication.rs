//! Gives a stage on a cycle its own copy of the logic that only brings it its neighbours' sensors.
//!
//! Such logic is a stage of its own if it has a stream, since that stream must not wait for the cycle. So it takes
//! the sensors straight from their controllers, which for a hub is a slow way through relays. The cycle's stage
//! reads those controllers anyway. With its own copy, the values are [forwarded](crate::forwarding) in the rows that
//! it waits for, and nothing on the cycle waits for the slow way (journal/gatherers.md).

use crate::cycles::{component_of, components};
use crate::netlist::{Netlist, NodeId, NodeKind, Origin};
use crate::stages::{Channel, StageGraph, StageId};
use rustc_hash::FxHashMap;

/// A node of the old netlist, and the stage that is to run it.
type Instance = (NodeId, StageId);

pub fn duplicate(netlist: &mut Netlist, stages: StageGraph) -> StageGraph {
    if stages.hosts.hosts.len() == 1 {
        return stages;
    }
    let count = stages.stages.len();
    let scc_of = component_of(&components(count, stages.pairs()), count);
    let feeders = Vec::from_iter(stages.ids().map(|reader| feeders(&stages, &scc_of, reader)));
    if feeders.iter().all(Vec::is_empty) {
        return stages;
    }
    let home = |node: NodeId| (node, stages.body_of_node[node as usize]);
    let seen_from = |reader: StageId, node| match feeders[reader as usize].contains(&home(node).1) {
        true => (node, reader),
        false => home(node),
    };
    let is_input = |&node: &NodeId| matches!(netlist.nodes[node as usize].kind, NodeKind::Input(_));
    let inputs = (0..netlist.nodes.len() as NodeId).filter(is_input);
    let mut wanted = Vec::from_iter(inputs.chain(netlist.outputs.iter().copied()).map(home));
    let mut numbers = FxHashMap::<Instance, NodeId>::default();
    while let Some((node, stage)) = wanted.pop() {
        if numbers.insert((node, stage), 0).is_none() {
            let operands = netlist.nodes[node as usize].wires.iter().filter_map(|it| it.node());
            wanted.extend(operands.map(|it| seen_from(stage, it)));
        }
    }
    // Each copy stays beside its original, which keeps the same-tick order.
    let mut instances = Vec::from_iter(numbers.keys().copied());
    instances.sort_unstable();
    numbers.extend(instances.iter().copied().zip(0..));
    let renumber = |&(node, stage): &Instance| {
        let mut node = netlist.nodes[node as usize].clone();
        for wire in &mut node.wires {
            if let Origin::Node(operand) = &mut wire.origin {
                *operand = numbers[&seen_from(stage, *operand)];
            }
        }
        node
    };
    let outputs = netlist.outputs.iter().map(|&it| numbers[&home(it)]).collect();
    *netlist = Netlist { nodes: instances.iter().map(renumber).collect(), outputs };
    let mut bodies = FxHashMap::default();
    let body = |(_, stage): Instance| {
        let next = bodies.len() as StageId;
        *bodies.entry(stage).or_insert(next)
    };
    StageGraph::new(netlist, instances.into_iter().map(body).collect(), stages.hosts)
}

/// The stages beside `reader` that it is to copy. Together they are at most twice its own size.
fn feeders(stages: &StageGraph, scc_of: &[usize], reader: StageId) -> Vec<StageId> {
    let inputs = |id| stages.stage(id).inputs.iter();
    let (remote, local): (Vec<&Channel>, Vec<_>) =
        inputs(reader).partition(|it| stages.is_hop(it.from, reader));
    let reads_only_sensors = |id| inputs(id).all(|it| stages.is_sensor(it.from));
    let mut feeders =
        Vec::from_iter(local.iter().map(|it| it.from).filter(|&id| {
            reads_only_sensors(id) && inputs(id).any(|it| stages.is_hop(it.from, id))
        }));
    if feeders.is_empty() {
        return feeders;
    }
    let mut carried = FxHashMap::<StageId, u32>::default();
    for carrier in remote.iter().filter(|it| scc_of[it.from as usize] == scc_of[reader as usize]) {
        let own = inputs(carrier.from).filter(|it| !stages.is_hop(it.from, carrier.from));
        for source in own.filter(|it| it.delay == 0) {
            let delay = carried.entry(source.from).or_insert(carrier.delay);
            *delay = carrier.delay.min(*delay);
        }
    }
    let is_carried = |it: &Channel| carried.get(&it.from).is_some_and(|&delay| delay <= it.delay);
    let mut room = 2 * stages.body(reader).weight;
    feeders.retain(|&id| {
        let is_fit = inputs(id).all(|it| !stages.is_hop(it.from, id) || is_carried(it));
        let left = room.checked_sub(stages.body(id).weight).filter(|_| is_fit);
        left.inspect(|&left| room = left).is_some()
    });
    feeders
}
