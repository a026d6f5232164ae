//! One stage's registers, reads and straight-line code.
//!
//! A stage reads each buffer once, at the least delay that it needs. Every further delay, and
//! every `pre` of its own values, is a state register.

use super::{Emitter, Holder};
use crate::netlist::{NodeId, NodeKind, Origin};
use crate::stages::{Channel, Role, StageId};
use machine::program::{Read, Stage};
use machine::{Instruction, Value};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

struct Compiler<'a> {
    emitter: &'a Emitter<'a>,
    controller: u32,
    /// A channel from each other body that it reads.
    sources: FxHashMap<StageId, Channel>,
    registers: Vec<Value>,
    /// The register of each origin behind each run of initial values.
    known: FxHashMap<(Origin, &'a [Value]), u32>,
    /// By buffer, with the initial values of each load.
    reads: BTreeMap<u32, (Read, Vec<&'a [Value]>)>,
    updates: Vec<(u32, u32)>,
}

pub fn compile(emitter: &Emitter, id: StageId) -> Stage {
    let stage = emitter.stages.stage(id);
    let data = stage.inputs.iter().filter(|channel| channel.role == Role::Data);
    let by_body =
        |&it: &Channel| emitter.stages.bodies_read(it.from, id).map(move |body| (body, it));
    let mut compiler = Compiler {
        emitter,
        controller: stage.controller,
        sources: data.flat_map(by_body).collect(),
        registers: Vec::new(),
        known: FxHashMap::default(),
        reads: BTreeMap::new(),
        updates: Vec::new(),
    };
    let mut code = Vec::new();
    for &node in emitter.stages.nodes(id) {
        // A shadow loads even a relay that nobody reads from it, since the relay has a channel.
        let result = compiler.value_of(node);
        if let NodeKind::Apply { op, site } = emitter.netlist.nodes[node as usize].kind {
            let wires = &emitter.netlist.nodes[node as usize].wires;
            let args = [0, 1, 2].map(|position| {
                let wire = wires.get(position).unwrap_or(&wires[0]);
                compiler.register(wire.origin, &wire.initial)
            });
            code.push(Instruction { op, result, args, site });
        }
    }
    let nodes = &emitter.rows[id as usize];
    let row = nodes.iter().map(|&node| compiler.value_of(node)).collect();
    for channel in &stage.inputs {
        match channel.role {
            Role::Data => {}
            Role::Throttle => {
                compiler.read(channel, &emitter.holders(channel.from, stage.controller)[0]);
            }
            Role::Tether => {
                for (&node, own) in nodes.iter().zip(0..) {
                    let (holder, column) = compiler.holder(channel, node);
                    compiler.read(channel, holder).0.compares.push((column, own));
                }
            }
        }
    }
    let Compiler { registers, reads, updates, .. } = compiler;
    let by_tick = |(read, initials): (Read, Vec<&[Value]>)| {
        let tick = |tick| initials.iter().map(move |initial| initial[tick]);
        Read { initial: (0..read.delay as usize).flat_map(tick).collect(), ..read }
    };
    Stage { registers, reads: reads.into_values().map(by_tick).collect(), code, row, updates }
}

impl<'a> Compiler<'a> {
    fn value_of(&mut self, node: NodeId) -> u32 {
        self.register(Origin::Node(node), &[])
    }

    /// The register that holds a wire's value while the code runs.
    fn register(&mut self, origin: Origin, initial: &'a [Value]) -> u32 {
        let mut pending = Vec::new();
        let register = self.allocate(origin, initial, &mut pending);
        while let Some((state, origin, rest)) = pending.pop() {
            let from = self.allocate(origin, rest, &mut pending);
            self.updates.push((state, from));
        }
        register
    }

    /// As `register`, but leaves in `pending` each new state register and what updates it.
    fn allocate(
        &mut self,
        mut origin: Origin,
        mut initial: &'a [Value],
        pending: &mut Vec<(u32, Origin, &'a [Value])>,
    ) -> u32 {
        let Emitter { netlist, stages, .. } = self.emitter;
        let source = loop {
            let Origin::Node(id) = origin else { break None };
            let node = &netlist.nodes[id as usize];
            match self.sources.get(&stages.body_of_node[id as usize]) {
                None if node.kind == NodeKind::Relay && initial.is_empty() => {
                    (origin, initial) = (node.wires[0].origin, &node.wires[0].initial);
                }
                channel => break channel.map(|&channel| (channel, id)),
            }
        };
        if let Some(&register) = self.known.get(&(origin, initial)) {
            return register;
        }
        let register = self.registers.len() as u32;
        self.known.insert((origin, initial), register);
        let mut before_tick_0 = Value::default();
        match (source, initial, origin) {
            (Some((channel, node)), _, _) if channel.delay as usize == initial.len() => {
                let (holder, column) = self.holder(&channel, node);
                let (read, initials) = self.read(&channel, holder);
                read.loads.push((column, register));
                initials.push(initial);
            }
            (_, [first, rest @ ..], _) => {
                before_tick_0 = *first;
                pending.push((register, origin, rest));
            }
            (_, [], Origin::Const(value)) => before_tick_0 = value,
            (_, [], Origin::Node(_)) => {}
        }
        self.registers.push(before_tick_0);
        register
    }

    /// The local buffer and column where a channel delivers `node`.
    fn holder(&self, channel: &Channel, node: NodeId) -> (&'a Holder, u32) {
        let mut holders = self.emitter.holders(channel.from, self.controller).iter();
        let found = holders.find_map(|holder| {
            let column = holder.columns.binary_search(&node).ok()?;
            Some((holder, column as u32))
        });
        found.expect("every node that is read has a column")
    }

    fn read(&mut self, channel: &Channel, holder: &Holder) -> &mut (Read, Vec<&'a [Value]>) {
        let (buffer, Channel { delay, window, .. }) = (holder.buffer, *channel);
        self.reads.entry(buffer).or_insert_with(|| {
            let (loads, initial, compares) = Default::default();
            (Read { buffer, delay, window, loads, initial, compares }, Vec::new())
        })
    }
}
