//! The stage graph as one program for each controller.

mod code;

use crate::netlist::{Netlist, NodeId};
use crate::stages::{Channel, Role, StageGraph, StageId};
use flatten::Graph;
use machine::program::{
    Buffer, BufferRef, Export, MAX_EXPORT_WIDTH, Pacing, Program, Source, Stream,
};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// Rows for the time that two snapshots take to commit, a junction's large ones included.
const SNAPSHOT_COMMIT_ROWS: u32 = 64;
/// Rows for outputs on their way into the log.
const OUTPUT_ROWS: u32 = 8;

pub struct Emitted {
    pub programs: Vec<Program>,
    /// For each controller, the stage whose rows each buffer holds.
    pub contents: Vec<Vec<StageId>>,
}

/// What one controller reads of one stage.
#[derive(Default)]
struct Demand {
    nodes: BTreeSet<NodeId>,
    widest_window: u32,
}

/// A buffer as its readers see it.
struct Holder {
    buffer: u32,
    /// The node in each column, sorted.
    columns: Vec<NodeId>,
    /// For a mirror, the most rows that a producer may be ahead of a reader.
    lead: u32,
}

struct Emitter<'a> {
    netlist: &'a Netlist,
    stages: &'a StageGraph,
    /// The nodes in each stage's row, sorted.
    rows: Vec<Vec<NodeId>>,
    demands: BTreeMap<(StageId, u32), Demand>,
    holders: FxHashMap<Place, Vec<Holder>>,
}

/// A stage's own buffer, or its mirrors on one controller, which the copies of a race share.
#[derive(PartialEq, Eq, Hash)]
struct Place {
    body: StageId,
    controller: u32,
    is_mirror: bool,
}

impl Place {
    fn new(stages: &StageGraph, stage: StageId, controller: u32) -> Self {
        let stage = stages.stage(stage);
        Self { body: stage.home, controller, is_mirror: stage.controller != controller }
    }
}

pub fn emit(graph: &Graph, netlist: &Netlist, stages: &StageGraph, pacing: &[Pacing]) -> Emitted {
    let mut emitter = Emitter::new(netlist, stages);
    let program = |&pacing| Program { buffers: Vec::new(), streams: Vec::new(), pacing };
    let mut programs: Vec<Program> = pacing.iter().map(program).collect();
    let mut contents = vec![Vec::new(); programs.len()];

    // Mirrors come first and sensors last, so that one sweep takes in news, fires, and latches
    // into the room that firing made.
    let mut hold = |stage: StageId, controller: u32, rows: &[&[NodeId]], window: u32| {
        let buffers = &mut contents[controller as usize];
        let holder = |columns: &&[NodeId]| {
            buffers.push(stage);
            Holder { buffer: buffers.len() as u32 - 1, columns: columns.to_vec(), lead: 0 }
        };
        let place = emitter.holders.entry(Place::new(stages, stage, controller));
        for holder in place.or_insert_with(|| rows.iter().map(holder).collect()) {
            holder.lead = holder.lead.max(window + stages.stage(stage).ride);
        }
    };
    for (&(stage, controller), demand) in &emitter.demands {
        if stages.stage(stage).controller != controller {
            let nodes = Vec::from_iter(demand.nodes.iter().copied());
            let rows = Vec::from_iter(nodes.chunks(MAX_EXPORT_WIDTH));
            hold(stage, controller, &rows, demand.widest_window);
        }
    }
    let mut order = stages.same_tick_order();
    order.sort_by_key(|&stage| stages.is_sensor(stage));
    for &stage in &order {
        hold(stage, stages.stage(stage).controller, &[&emitter.rows[stage as usize]], 0);
    }

    for ((program, contents), controller) in programs.iter_mut().zip(&contents).zip(0..) {
        for run in contents.chunk_by(|a, b| a == b) {
            if stages.stage(run[0]).controller == controller {
                program.buffers.push(emitter.buffer(graph, run[0], program.pacing));
                program.streams.extend(emitter.streams(run[0]));
            } else {
                program.buffers.extend(emitter.mirrors(run[0], controller));
            }
        }
        program.streams.sort_unstable_by_key(|stream| stream.output);
    }
    Emitted { programs, contents }
}

impl<'a> Emitter<'a> {
    fn new(netlist: &'a Netlist, stages: &'a StageGraph) -> Self {
        let mut demands: BTreeMap<(StageId, u32), Demand> = BTreeMap::new();
        let mut rows = vec![BTreeSet::new(); stages.stages.len()];
        for id in stages.ids() {
            let (stage, body) = (stages.stage(id), stages.body(id));
            let sources = data_sources(stages, id);
            let wires = body.nodes.iter().flat_map(|&node| &netlist.nodes[node as usize].wires);
            for node in wires.filter_map(|wire| wire.node()) {
                let race = sources.get(&stages.body_of_node[node as usize]);
                for &Channel { from, .. } in race.copied().unwrap_or_default() {
                    demands.entry((from, stage.controller)).or_default().nodes.insert(node);
                    rows[from as usize].insert(node);
                }
            }
            let saved = stages.streams(id).iter().map(|&output| netlist.outputs[output as usize]);
            rows[id as usize].extend(saved.chain(body.sensor.map(|_| body.nodes[0])));
        }
        for (channel, to) in stages.channels() {
            let demand = demands.entry((channel.from, stages.stage(to).controller)).or_default();
            demand.widest_window = demand.widest_window.max(channel.window);
            if channel.role == Role::Tether {
                let compared = rows[to as usize].clone();
                assert!(!compared.is_empty(), "nothing reads a shadow");
                demand.nodes.extend(&compared);
                rows[channel.from as usize].extend(compared);
            }
        }
        let rows = rows.into_iter().map(Vec::from_iter).collect();
        Self { netlist, stages, rows, demands, holders: FxHashMap::default() }
    }

    fn holders(&self, stage: StageId, controller: u32) -> &[Holder] {
        &self.holders[&Place::new(self.stages, stage, controller)]
    }

    fn own_buffer(&self, stage: StageId) -> BufferRef {
        let controller = self.stages.stage(stage).controller;
        BufferRef { controller, buffer: self.holders(stage, controller)[0].buffer }
    }

    fn column(&self, stage: StageId, node: NodeId) -> u32 {
        self.rows[stage as usize].binary_search(&node).expect("rows hold all that is read") as u32
    }

    fn buffer(&self, graph: &Graph, id: StageId, pacing: Pacing) -> Buffer {
        let stage = self.stages.stage(id);
        let tether = stage.inputs.iter().find(|channel| channel.role == Role::Tether);
        let mut window = tether.map_or(1, |tether| tether.delay + 1);
        let mut exports = Vec::new();
        for (&(_, controller), demand) in self.demands.range((id, 0)..=(id, u32::MAX)) {
            window = window.max(demand.widest_window);
            if controller != stage.controller {
                exports.extend(self.holders(id, controller).iter().map(|holder| Export {
                    mirror: BufferRef { controller, buffer: holder.buffer },
                    columns: holder.columns.iter().map(|&node| self.column(id, node)).collect(),
                }));
            }
        }
        let mut capacity = window + stage.ride;
        if !exports.is_empty() {
            capacity += pacing.snapshot_interval + SNAPSHOT_COMMIT_ROWS;
        } else if !self.stages.streams(id).is_empty() || self.stages.is_sensor(id) {
            capacity += OUTPUT_ROWS;
        }
        let source = match self.stages.body(id).sensor {
            Some(input) => {
                Source::Sensor { input, zero: graph.inputs[input as usize].column.kind.zero() }
            }
            None => Source::Stage(code::compile(self, id)),
        };
        let width = self.rows[id as usize].len() as u32;
        Buffer { source, width, capacity, ride: stage.ride, exports }
    }

    fn mirrors(&self, stage: StageId, controller: u32) -> impl Iterator<Item = Buffer> {
        self.holders(stage, controller).iter().map(move |holder| Buffer {
            source: Source::Mirror(self.own_buffer(stage)),
            width: holder.columns.len() as u32,
            capacity: holder.lead,
            ride: 0,
            exports: Vec::new(),
        })
    }

    fn streams(&self, stage: StageId) -> impl Iterator<Item = Stream> {
        self.stages.streams(stage).iter().map(move |&output| Stream {
            output,
            buffer: self.own_buffer(stage).buffer,
            column: self.column(stage, self.netlist.outputs[output as usize]),
        })
    }
}

/// The channels by which a stage reads each other body.
fn data_sources(stages: &StageGraph, stage: StageId) -> FxHashMap<StageId, &[Channel]> {
    let data = stages.races(stage).filter(|race| race[0].role == Role::Data);
    data.map(|race| (stages.stage(race[0].from).home, race)).collect()
}
