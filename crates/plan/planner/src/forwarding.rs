//! Sends a value along with a stage that its reader waits for anyway, which saves an export.
//!
//! If `reader` reads both `source` and `carrier` on another controller, `carrier` needs `source`
//! in the same tick, and `reader` needs `carrier` at least as soon, then `carrier` can pass the
//! value on and nothing waits any longer.
//!
//! Likewise one stage carries all the sensors that a [satellite's](crate::satellites) centre needs, so
//! that they take one export, and not one for each sensor.

use crate::netlist::{Netlist, Node, NodeId, NodeKind, Origin, Wire};
use crate::satellites;
use crate::stages::{Channel, StageGraph, StageId};
use petgraph::unionfind::UnionFind;
use rustc_hash::{FxHashMap, FxHashSet};

/// The carrier of each source of one reader that has a carrier.
type Carriers = FxHashMap<StageId, StageId>;

pub fn forward(netlist: &mut Netlist, stages: StageGraph) -> StageGraph {
    let remote = stages.ids().map(|reader| carriers(&stages, reader)).collect();
    let stages = rewire(netlist, stages, remote);
    let of_sensors = sensor_carriers(&stages);
    rewire(netlist, stages, of_sensors)
}

/// Adds relays to the carriers and rewires the readers. The stage graph is then built afresh.
fn rewire(netlist: &mut Netlist, stages: StageGraph, by_reader: Vec<Carriers>) -> StageGraph {
    if by_reader.iter().all(Carriers::is_empty) {
        return stages;
    }
    let mut body_of_node = stages.body_of_node.to_vec();
    let mut relays: FxHashMap<(NodeId, StageId), NodeId> = FxHashMap::default();
    for (reader, carriers) in stages.ids().zip(by_reader) {
        for &node in stages.body(reader).nodes.iter().filter(|_| !carriers.is_empty()) {
            let mut wires = std::mem::take(&mut netlist.nodes[node as usize].wires);
            for wire in &mut wires {
                let Some(value) = wire.node() else { continue };
                let Some(&carrier) = carriers.get(&body_of_node[value as usize]) else { continue };
                wire.origin = Origin::Node(*relays.entry((value, carrier)).or_insert_with(|| {
                    let Node { signal, block, controller, .. } = netlist.nodes[value as usize];
                    let wires = vec![Wire { origin: Origin::Node(value), initial: <_>::default() }];
                    netlist.nodes.push(Node {
                        kind: NodeKind::Relay,
                        signal,
                        block,
                        controller,
                        wires,
                    });
                    body_of_node.push(carrier);
                    netlist.nodes.len() as NodeId - 1
                }));
            }
            netlist.nodes[node as usize].wires = wires;
        }
    }
    StageGraph::new(netlist, body_of_node, stages.hosts)
}

/// By reader. Sensors that wires join share a carrier: an exported stage among them that reads only
/// sensors, or else a new stage.
fn sensor_carriers(stages: &StageGraph) -> Vec<Carriers> {
    let mut joined = UnionFind::new(stages.stages.len());
    let (hops, local): (Vec<_>, Vec<_>) = stages.pairs().partition(|&(a, b)| stages.is_hop(a, b));
    local.iter().for_each(|&(from, to)| _ = joined.union(from, to));
    let reads_only_sensors = |id| {
        let inputs = &stages.stage(id).inputs;
        !inputs.is_empty() && inputs.iter().all(|it| stages.is_sensor(it.from) && it.delay == 0)
    };
    let fit = hops.iter().map(|hop| hop.0).filter(|&id| reads_only_sensors(id));
    let mut carrier_of = FxHashMap::from_iter(fit.map(|id| (joined.find(id), id)));
    let mut unused = stages.ids().end..;
    let mut by_reader = vec![Carriers::default(); stages.stages.len()];
    let mut answering = FxHashSet::default();
    for answer in satellites::answers(stages).into_iter().filter(|it| !it.is_central) {
        answering.insert(joined.find(answer.stage));
        let inputs = stages.body(answer.stage).copy.inputs.iter();
        for sensor in inputs.map(|it| it.from).filter(|&it| stages.is_sensor(it)) {
            let new = || unused.next().expect("stages are fewer than nodes");
            let carrier = *carrier_of.entry(joined.find(sensor)).or_insert_with(new);
            by_reader[answer.stage as usize].insert(sensor, carrier);
        }
    }
    carrier_of.retain(|group, _| answering.contains(group));
    for (sensor, reader) in hops.into_iter().filter(|hop| stages.is_sensor(hop.0)) {
        let carrier = carrier_of.get(&joined.find(sensor));
        by_reader[reader as usize].extend(carrier.map(|&carrier| (sensor, carrier)));
    }
    by_reader
}

/// Those of a reader's remote sources. A carrier is never carried.
fn carriers(stages: &StageGraph, reader: StageId) -> Carriers {
    let is_remote = |channel: &&Channel| stages.is_hop(channel.from, reader);
    let mut remote: Vec<&Channel> = stages.stage(reader).inputs.iter().filter(is_remote).collect();
    remote.sort_by_key(|channel| stages.stage(channel.from).controller);
    let mut carriers = FxHashMap::default();
    for together in remote.chunk_by(|a, b| !stages.is_hop(a.from, b.from)).filter(|it| it.len() > 1)
    {
        // Channels are sorted by their source.
        let find = |channels: &[Channel], from| {
            channels.binary_search_by_key(&from, |it| it.from).ok().map(|at| channels[at].delay)
        };
        let can_carry = |carrier: &Channel, source: &Channel| {
            carrier.delay <= source.delay
                && find(&stages.stage(carrier.from).inputs, source.from) == Some(0)
        };
        let is_last = |it: &&&Channel| !together.iter().any(|other| can_carry(other, it));
        for carrier in together.iter().filter(is_last) {
            for source in together.iter().filter(|source| can_carry(carrier, source)) {
                carriers.entry(source.from).or_insert(carrier.from);
            }
        }
    }
    carriers
}
