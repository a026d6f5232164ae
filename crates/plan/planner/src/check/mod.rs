//! The plan checker. It reads only the model, the placement and the finished programs, and shares
//! no code with the passes that it judges, so they need not be trusted.

mod meaning;
mod shape;

use crate::Placement;
use flatten::Graph;
use machine::program::{Buffer, BufferRef, Export, Program, Read, Source};
use petgraph::graph::DiGraph;
use rustc_hash::FxHashMap;

/// Any of these is a fault of the planner, not of the model.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    #[error("the plan checker refused the plan: {0}")]
    Cluster(&'static str),
    #[error(
        "the plan checker refused buffer {} of controller {}: {fault}", .at.buffer, .at.controller
    )]
    Buffer { at: BufferRef, fault: &'static str },
    #[error("the plan checker found that block `{0}` does not run where it was placed")]
    Misplaced(String),
}

/// Proves that the programs compute the model's outputs, that every block runs where it was
/// placed, that they cannot deadlock, and that every buffer is large enough.
pub fn check(graph: &Graph, placement: &Placement, programs: &[Program]) -> Result<(), PlanError> {
    let mut exports = Exports::default();
    for (at, buffer) in buffers(programs) {
        buffer.exports.iter().for_each(|to| exports.entry(to.mirror).or_default().push((at, to)));
    }
    let cluster = Cluster { programs, exports: &exports };
    shape::check(graph, placement, cluster)?;
    let (flow, meaning) = rayon::join(
        || check_capacities(cluster).and_then(|()| check_progress(cluster)),
        || meaning::check(graph, placement, cluster),
    );
    flow.and(meaning)
}

/// By their mirror, each with its producer.
type Exports<'a> = FxHashMap<BufferRef, Vec<(BufferRef, &'a Export)>>;

#[derive(Clone, Copy)]
struct Cluster<'a> {
    programs: &'a [Program],
    exports: &'a Exports<'a>,
}

impl<'a> Cluster<'a> {
    fn get(self, at: BufferRef) -> Option<&'a Buffer> {
        self.programs.get(at.controller as usize)?.buffers.get(at.buffer as usize)
    }

    fn buffer(self, at: BufferRef) -> &'a Buffer {
        self.get(at).expect("the shape was checked first")
    }

    fn buffers(self) -> impl Iterator<Item = (BufferRef, &'a Buffer)> {
        buffers(self.programs)
    }

    /// Everything that fills a mirror. Any other buffer has none.
    fn exports_to(self, mirror: BufferRef) -> &'a [(BufferRef, &'a Export)] {
        self.exports.get(&mirror).map_or(&[], Vec::as_slice)
    }

    /// Every read, with its reader, once for each sensor or stage that fills the buffer read.
    fn reads(self) -> impl Iterator<Item = (BufferRef, &'a Read, BufferRef)> {
        self.buffers().flat_map(move |(at, buffer)| {
            reads_of(buffer).iter().flat_map(move |read| {
                let local = BufferRef { buffer: read.buffer, ..at };
                let remote = self.exports_to(local);
                let producers =
                    remote.iter().map(|it| it.0).chain(remote.is_empty().then_some(local));
                producers.map(move |producer| (at, read, producer))
            })
        })
    }

    /// Numbers all buffers from 0.
    fn numbering(self) -> impl Fn(BufferRef) -> usize {
        let (mut firsts, mut count) = (Vec::new(), 0);
        for program in self.programs {
            firsts.push(count);
            count += program.buffers.len();
        }
        move |at| firsts[at.controller as usize] + at.buffer as usize
    }
}

fn buffers(programs: &[Program]) -> impl Iterator<Item = (BufferRef, &Buffer)> {
    programs.iter().zip(0..).flat_map(|(program, controller)| {
        (0..).map(move |buffer| BufferRef { controller, buffer }).zip(&program.buffers)
    })
}

fn reads_of(buffer: &Buffer) -> &[Read] {
    match &buffer.source {
        Source::Stage(stage) => &stage.reads,
        _ => &[],
    }
}

fn require(holds: bool, at: BufferRef, fault: &'static str) -> Result<(), PlanError> {
    if holds { Ok(()) } else { Err(PlanError::Buffer { at, fault }) }
}

/// A producer must have room for all that a window and its ride allow, and keep exported rows
/// until a snapshot has released them.
fn check_capacities(cluster: Cluster) -> Result<(), PlanError> {
    for (at, read, producer) in cluster.reads() {
        let local = BufferRef { buffer: read.buffer, ..at };
        let source = cluster.buffer(producer);
        let running = u64::from(read.window) + u64::from(source.ride);
        let pacing = cluster.programs[at.controller as usize].pacing;
        let unreleased = match source.exports.is_empty() {
            true => 0,
            false => pacing.snapshot_interval.div_ceil(pacing.triggers_per_tick),
        };
        let holds = |at, rows| u64::from(cluster.buffer(at).capacity) >= rows;
        require(holds(local, running), local, "too small for a reader's window")?;
        require(holds(producer, running + u64::from(unreleased)), producer, "too small to replay")?;
        let compared = if read.compares.is_empty() { 0 } else { read.delay };
        require(holds(at, u64::from(compared) + 1), at, "too small for its tether")?;
    }
    Ok(())
}

/// A marked graph is live when every cycle holds a token. An acknowledgement arc holds
/// `window - delay`, so only a cycle of undelayed reads could hold none. A race counts as a wait for
/// all of its producers, which is never shorter.
fn check_progress(cluster: Cluster) -> Result<(), PlanError> {
    let number = cluster.numbering();
    let mut undelayed = Vec::new();
    for (at, read, producer) in cluster.reads() {
        require(read.window > read.delay, at, "a window leaves its producer no room")?;
        if read.delay == 0 {
            undelayed.push((number(producer) as u32, number(at) as u32));
        }
    }
    match petgraph::algo::toposort(&DiGraph::<(), ()>::from_edges(undelayed), None) {
        Ok(_) => Ok(()),
        Err(_) => Err(PlanError::Cluster("some stages wait for each other within one tick")),
    }
}
