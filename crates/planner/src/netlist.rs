//! The placed model as operations joined by delayed wires.
//!
//! A `pre` or a renaming becomes part of a wire, unless the value passes through its controller
//! on the way between two others; then it is a relay. What reaches no output is dropped.

use crate::Placement;
use flatten::{Def, Graph, SignalId};
use machine::{Op, Value};

pub type NodeId = u32;

/// The most `pre`s on one wire. A longer chain, or a loop of nothing else, gets a relay.
const MAX_WIRE_DELAY: usize = 16;

#[derive(Clone, Debug)]
pub struct Netlist {
    /// Operations are in same-tick order.
    pub nodes: Vec<Node>,
    /// The node that each output column is saved from, on the output's own controller.
    pub outputs: Vec<NodeId>,
}

#[derive(Clone, Debug)]
pub struct Node {
    pub kind: NodeKind,
    pub signal: SignalId,
    pub block: u32,
    pub controller: u32,
    pub wires: Vec<Wire>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeKind {
    Input(u32),
    Apply {
        op: Op,
        site: u32,
    },
    /// The value of its one wire.
    Relay,
}

/// At tick `k` a wire carries `initial[k]`, and after those, its origin's value `delay()` ago.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Wire {
    pub origin: Origin,
    pub initial: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    Node(NodeId),
    Const(Value),
}

impl Wire {
    pub fn delay(&self) -> u32 {
        self.initial.len() as u32
    }

    pub fn node(&self) -> Option<NodeId> {
        match self.origin {
            Origin::Node(node) => Some(node),
            Origin::Const(_) => None,
        }
    }
}

impl Netlist {
    pub fn new(graph: &Graph, placement: &Placement) -> Self {
        let placed = Placed { graph, placement };
        // Until the end, a node's number is its signal's, and relays for outputs come after those.
        let mut nodes: Vec<Option<Node>> = vec![None; graph.signals.len()];
        let mut wanted: Vec<NodeId> = graph.inputs.iter().map(|input| input.signal).collect();
        let mut outputs = Vec::new();
        for output in &graph.outputs {
            let controller = placement.of_block[output.block as usize];
            let wire = placed.wire(output.signal, controller);
            wanted.extend(wire.node());
            match wire.node() {
                Some(node) if wire.delay() == 0 && placed.controller(node) == controller => {
                    outputs.push(node);
                }
                _ => {
                    outputs.push(nodes.len() as NodeId);
                    let (kind, signal, block) = (NodeKind::Relay, output.signal, output.block);
                    nodes.push(Some(Node { kind, signal, block, controller, wires: vec![wire] }));
                }
            }
        }
        while let Some(signal) = wanted.pop() {
            if nodes[signal as usize].is_none() {
                let node = nodes[signal as usize].insert(placed.node(signal));
                wanted.extend(node.wires.iter().filter_map(Wire::node));
            }
        }
        Self::renumbered(nodes, outputs)
    }

    fn renumbered(nodes: Vec<Option<Node>>, outputs: Vec<NodeId>) -> Self {
        let mut number = Vec::with_capacity(nodes.len());
        let mut kept = Vec::new();
        for node in nodes {
            number.push(kept.len() as NodeId);
            kept.extend(node);
        }
        for wire in kept.iter_mut().flat_map(|node| &mut node.wires) {
            if let Origin::Node(node) = &mut wire.origin {
                *node = number[*node as usize];
            }
        }
        Self { nodes: kept, outputs: outputs.iter().map(|&node| number[node as usize]).collect() }
    }
}

struct Placed<'a> {
    graph: &'a Graph,
    placement: &'a Placement,
}

impl Placed<'_> {
    fn def(&self, signal: SignalId) -> Def {
        self.graph.signals[signal as usize].def
    }

    fn controller(&self, signal: SignalId) -> u32 {
        self.placement.of_signal(self.graph, signal)
    }

    fn node(&self, signal: SignalId) -> Node {
        let controller = self.controller(signal);
        let (kind, reads) = match self.def(signal) {
            Def::Input(input) => (NodeKind::Input(input), Vec::new()),
            Def::Apply { op, args, site } => {
                (NodeKind::Apply { op, site }, args[..op.arity()].to_vec())
            }
            _ => (NodeKind::Relay, vec![signal]),
        };
        let wires = reads.iter().map(|&read| self.wire(read, controller)).collect();
        Node { kind, signal, block: self.graph.signals[signal as usize].block, controller, wires }
    }

    /// Follows `signal` back for as long as that skips no controller on its way to `reader`.
    fn wire(&self, mut signal: SignalId, reader: u32) -> Wire {
        let mut initial = Vec::new();
        let origin = loop {
            let here = self.controller(signal);
            let direct = |of| {
                here == reader
                    || here == self.controller(of)
                    || matches!(self.def(of), Def::Const(_) | Def::First)
            };
            match self.def(signal) {
                Def::Const(value) => break Origin::Const(value),
                Def::First => {
                    initial.push(Value::defined(1));
                    break Origin::Const(Value::defined(0));
                }
                Def::Copy(of) if direct(of) => signal = of,
                Def::Pre { of, initial: first } if direct(of) && initial.len() < MAX_WIRE_DELAY => {
                    initial.push(first);
                    signal = of;
                }
                _ => break Origin::Node(signal),
            }
        };
        Wire { origin, initial }
    }
}
