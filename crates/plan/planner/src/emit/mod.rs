//! The stage graph as one program for each controller.

mod code;
mod keeping;
mod needs;

pub use keeping::{SLOWEST_FSYNC_MS, commit_triggers};

use crate::netlist::{Netlist, NodeId};
use crate::stages::{Role, StageGraph, StageId};
use flatten::Graph;
use machine::program::{Buffer, BufferRef, Export, Pacing, Program, Source, Stream, tables_of};
use needs::{Demand, Needs};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Rows for outputs on their way into the log.
const OUTPUT_ROWS: u32 = 8;

pub struct Emitted {
    pub programs: Vec<Program>,
    /// For each controller, the stage whose rows each buffer holds.
    pub contents: Vec<Vec<StageId>>,
}

/// A buffer as its readers see it.
struct Holder {
    buffer: u32,
    /// The node in each column, sorted.
    columns: Vec<NodeId>,
    /// For a mirror, the most rows that a producer may be ahead of a reader.
    lead: u32,
    /// For a mirror, how many replicas fill it.
    producers: u32,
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
    original: StageId,
    controller: u32,
    is_mirror: bool,
}

impl Place {
    fn new(stages: &StageGraph, stage: StageId, controller: u32) -> Self {
        let is_mirror = stages.stage(stage).controller != controller;
        Self { original: stages.original(stage), controller, is_mirror }
    }
}

pub fn emit(graph: &Graph, netlist: &Netlist, stages: &StageGraph, pacing: &[Pacing]) -> Emitted {
    let mut emitter = Emitter::new(netlist, stages);
    let mut contents = vec![Vec::new(); pacing.len()];

    // Mirrors come first and sensors last, so that one sweep takes in news, fires, and latches
    // into the room that firing made.
    let mut hold = |stage: StageId, controller: u32, rows: &[&[NodeId]], window: u32| {
        let buffers = &mut contents[controller as usize];
        let holder = |columns: &&[NodeId]| {
            buffers.push(stage);
            let buffer = buffers.len() as u32 - 1;
            Holder { buffer, columns: columns.to_vec(), lead: 0, producers: 0 }
        };
        let place = emitter.holders.entry(Place::new(stages, stage, controller));
        for holder in place.or_insert_with(|| rows.iter().map(holder).collect()) {
            holder.lead = holder.lead.max(window + stages.stage(stage).ride);
            holder.producers += 1;
        }
    };
    for (&(stage, controller), demand) in &emitter.demands {
        if stages.stage(stage).controller != controller {
            let rows = Vec::from_iter(
                demand.nodes.chunks(keeping::export_width(&pacing[controller as usize])),
            );
            hold(stage, controller, &rows, demand.widest_window);
        }
    }
    for stage in firing_order(stages) {
        hold(stage, stages.stage(stage).controller, &[&emitter.rows[stage as usize]], 0);
    }

    let program = |(controller, &pacing): (usize, _)| {
        emitter.program(graph, controller as u32, &contents[controller], pacing)
    };
    let mut programs: Vec<_> = pacing.par_iter().enumerate().map(program).collect();
    keeping::allow_for_snapshots(&mut programs);
    Emitted { programs, contents }
}

/// Stages of one shape follow each other where they can. They share their code, which is then in the cache and has
/// trained the branch predictor.
fn firing_order(stages: &StageGraph) -> Vec<StageId> {
    let (mut order, mut depths) = (stages.same_tick_order(), vec![0; stages.stages.len()]);
    for &id in &order {
        let reads = stages.stage(id).inputs.iter();
        let local = reads.filter(|it| it.delay == 0 && !stages.is_hop(it.from, id));
        depths[id as usize] = local.map(|it| depths[it.from as usize] + 1).max().unwrap_or(0);
    }
    order.sort_by_cached_key(|&id| match stages.is_sensor(id) {
        true => (u32::MAX, 0),
        false => (depths[id as usize], stages.weight(id)),
    });
    order
}

impl<'a> Emitter<'a> {
    fn new(netlist: &'a Netlist, stages: &'a StageGraph) -> Self {
        let Needs { rows, demands } = Needs::new(netlist, stages);
        Self { netlist, stages, rows, demands, holders: FxHashMap::default() }
    }

    fn program(
        &self,
        graph: &Graph,
        controller: u32,
        contents: &[StageId],
        pacing: Pacing,
    ) -> Program {
        let (mut buffers, mut streams) = (Vec::new(), Vec::new());
        for run in contents.chunk_by(|a, b| a == b) {
            if self.stages.stage(run[0]).controller == controller {
                buffers.push(self.buffer(graph, run[0], pacing));
                streams.extend(self.streams(run[0]));
            } else {
                buffers.extend(self.mirrors(run[0], controller));
            }
        }
        streams.sort_unstable_by_key(|stream| stream.output);
        Program { tables: tables_of(&buffers, &graph.tables), buffers, streams, pacing }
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
                    is_raced: holder.producers > 1,
                }));
            }
        }
        let mut capacity = window + stage.ride;
        if self.stages.is_sensor(id) {
            capacity += pacing.slowest_commit.div_ceil(pacing.triggers_per_tick);
        } else if !self.stages.streams(id).is_empty() {
            capacity += OUTPUT_ROWS;
        }
        let source = match self.stages.body(id).sensor {
            Some(input) => {
                let zero = graph.inputs[input as usize].column.kind.zero();
                let follows = stage.follows.iter().map(|&it| self.own_buffer(it).buffer);
                Source::Sensor { input, zero, follows: follows.collect() }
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
