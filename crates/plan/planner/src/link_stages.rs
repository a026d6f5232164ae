//! Gives what a link carries stages of its own.
//!
//! Nodes that fire together share the age of their oldest reading. If a linked output shared a stage with a reader of
//! the link that comes back, its age would go round that cycle and grow without end, although the model has a `pre` there.

use crate::netlist::Netlist;
use flatten::Graph;
use rustc_hash::FxHashMap;

/// Splits each group by the least depth of the links that need its nodes within a tick. No node reads a deeper one in
/// the same tick, so that opens no cycle.
pub fn split(graph: &Graph, netlist: &Netlist, groups: Vec<u32>) -> Vec<u32> {
    if graph.link_depths.is_empty() {
        return groups;
    }
    let mut waiting = Vec::from_iter(
        graph.link_depths.iter().map(|&(output, depth)| (depth, netlist.outputs[output])),
    );
    waiting.sort_unstable_by(|a, b| b.cmp(a));
    let mut depths = vec![u32::MAX; netlist.nodes.len()];
    while let Some((depth, node)) = waiting.pop() {
        if depth < depths[node as usize] {
            depths[node as usize] = depth;
            let wires = netlist.nodes[node as usize].wires.iter().filter(|it| it.delay() == 0);
            waiting.extend(wires.filter_map(|it| Some((depth, it.node()?))));
        }
    }
    let mut numbers = FxHashMap::default();
    let number = |key| {
        let next = numbers.len() as u32;
        *numbers.entry(key).or_insert(next)
    };
    groups.into_iter().zip(depths).map(number).collect()
}
