//! Runs one controller's program: fires what can fire, and skips the rest.
//!
//! Invariants:
//! - Row `k` of a buffer is a function of the model's inputs up to `k`, whichever boot made it.
//! - Until the log has committed a sensor's row, no other machine uses what is made from it.
//! - A row is forgotten only when no reader, stream or committed remote snapshot can need it.

mod base;
mod bucket;
mod cadence;
mod commands;
mod dates;
mod digests;
mod exports;
mod extent;
mod firing;
mod flow;
mod level;
mod report;
mod retrace;
mod ride;
mod row_log;
mod scan;
mod sensor;
mod snapshot;
mod stage;
mod start;
mod stream;
mod surplus;
mod trains;
mod trunks;
mod windows;

pub use base::Base;
pub use dates::DATED_ROWS;
pub use digests::{Choice, Choices, DIGEST_BYTES, RowDigest};
pub use exports::Ack;
pub use extent::Extent;
pub use row_log::RowLog;
pub use scan::Scanned;
pub use stream::Saved;
pub use surplus::Spare;

use crate::age::{Allowance, Stamp};
use crate::appender::Appender;
use crate::commit_time::CommitTime;
use crate::ring::{Ring, Rings, Tick};
use crate::rows::is_wide;
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use commands::Commands;
use core::slice::from_ref;
use core::time::Duration;
use exports::Export;
use flow::Flow;
use level::Level;
use machine::program::{self, BufferRef, Pacing, Program};
use machine::{Routine, RowMut, Span, Tape};
use port::cache::warm;
use scan::Scans;
use sensor::Sensor;
use stage::{Stage, Stages};
use stream::Stream;
use surplus::{Consumer, Surplus};
use windows::Reader;

/// A program with more buffers would push its beginning out of the last cache while it asked for its end.
const MOST_WARMED: usize = 16_384;

/// `rings`, `flows`, `sources` and `idle` each have one element for each buffer of the program, which has its spans of the
/// other tables. Most buffers of a dense plan are mirrors, whose `Flow` no trigger touches.
#[derive(Clone, Debug)]
pub struct Engine {
    controller: u32,
    pacing: Pacing,
    tick_limit: Tick,
    is_barred: bool,
    barred: alloc::boxed::Box<crate::Barred>,
    /// When this trigger began.
    now: Duration,
    stamp: Stamp,
    beat_us: i64,
    missed: u32,
    /// A reading from before this time may have waited through a freeze of the clock.
    thawed: Duration,
    /// By the recorders' clocks. It adds these to the ages of its outputs.
    pub slips: Allowance<{ quorum::SEATS }>,
    /// The timer's count of triggers at this one. None before the first.
    count: Option<u64>,
    rings: Rings,
    flows: Vec<Flow>,
    sources: Vec<Source>,
    readers: Box<[Reader]>,
    exports: Box<[Export]>,
    /// Positions in `streams`.
    stream_numbers: Box<[u32]>,
    stages: Stages,
    choices: Choices,
    /// The buffers of sensors and stages.
    makers: Box<[usize]>,
    streams: Vec<Stream>,
    scans: Scans,
    trunks: Vec<Vec<trunks::Member>>,
    surplus: Surplus,
    levels: Box<[Level]>,
    reads_few_neighbours: bool,
    commands: Commands,
    /// The head at the last health report, and the triggers for which it has been there.
    idle: Box<[(Tick, u32)]>,
    /// How many of the rings' late stamps have been passed on.
    late_stamps: u64,
    /// Whether the extent of some replay has yet to be passed upstream.
    has_replay_grown: bool,
    commit_time: CommitTime,
    /// The rows by which slow commits widen each window on a sensor.
    stretch: Tick,
    /// The most rows that any mirror has forgotten since the last snapshot.
    consumed: Tick,
    /// Whether anything was latched, fired or logged since the last snapshot.
    moved: bool,
    fork: Option<(usize, Tick)>,
}

#[derive(Clone, Debug)]
enum Source {
    Sensor(Box<Sensor>),
    Stage(Box<Stage>),
    Mirror(Mirror),
}

#[derive(Clone, Copy, Debug)]
struct Mirror {
    of: BufferRef,
    readers: Span,
    /// The first row that the newest snapshot needs.
    in_snapshot: Tick,
    /// The first row that the newest committed snapshot needs.
    released: Tick,
    had: RowDigest,
    /// Whether it has refused the last rows that were new to it.
    has_forked: bool,
    /// Whether its producer has forgotten rows that it lacks. No boot that leads meets that in one history.
    has_gap: bool,
}

impl Engine {
    pub fn new(controller: u32, program: &Program, tick_limit: Option<u64>) -> Self {
        let consumers = Consumer::of_each_buffer(program);
        let ((stages, each_stage), (choices, summed)) =
            (Stages::new(program), Choices::of(program));
        let mut saved = vec![Vec::new(); program.buffers.len()];
        (0..).zip(&program.streams).for_each(|(number, it)| saved[it.buffer as usize].push(number));
        let (mut readers, mut exports, mut stream_numbers) = Default::default();
        let (mut each_stage, mut sources, mut flows) =
            (each_stage.into_iter(), Vec::new(), Vec::new());
        let lists = Reader::of_each_buffer(program, &consumers).into_iter().zip(saved).zip(&summed);
        for (buffer, ((own, saved), &choices)) in program.buffers.iter().zip(lists) {
            let mut flow = Flow::new(buffer, !saved.is_empty(), &program.pacing);
            flow.exports = Span::push(&mut exports, buffer.exports.iter().map(Export::new));
            (flow.readers, flow.choices) = (Span::push(&mut readers, own), choices);
            flow.streams = Span::push(&mut stream_numbers, saved);
            sources.push(match buffer.source {
                program::Source::Sensor { input, zero, .. } => {
                    Source::Sensor(Box::new(Sensor::new(input, zero, buffer.capacity)))
                }
                program::Source::Stage(_) => {
                    Source::Stage(Box::new(each_stage.next().expect("each has been made")))
                }
                program::Source::Mirror(of) => Source::Mirror(Mirror {
                    of,
                    readers: flow.readers,
                    in_snapshot: 0,
                    released: 0,
                    had: RowDigest::default(),
                    has_forked: false,
                    has_gap: false,
                }),
            });
            flows.push(flow);
        }
        let makes = |&buffer: &usize| !matches!(sources[buffer], Source::Mirror(_));
        Self {
            controller,
            pacing: program.pacing,
            is_barred: false,
            barred: Default::default(),
            tick_limit: tick_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(Tick::MAX),
            now: Duration::ZERO,
            stamp: Stamp::at(Duration::ZERO),
            beat_us: 0, missed: 0, thawed: Duration::ZERO,
            slips: Default::default(),
            count: None,
            rings: Rings::new(program.buffers.iter().map(|it| [it.width, it.capacity])),
            flows,
            readers: readers.into(),
            exports: exports.into(),
            stream_numbers: stream_numbers.into(),
            stages,
            choices,
            makers: (0..sources.len()).filter(makes).collect(),
            streams: program.streams.iter().map(Stream::new).collect(),
            scans: Scans::default(),
            trunks: Vec::new(),
            surplus: Surplus::new(program, &consumers),
            levels: Level::of_each_region(program),
            reads_few_neighbours: windows::reads_few_neighbours(program),
            commands: Commands::new(),
            idle: vec![(0, 0); sources.len()].into(),
            sources,
            commit_time: CommitTime::default(),
            late_stamps: 0,
            has_replay_grown: true,
            stretch: 0,
            consumed: 0,
            moved: false,
            fork: None,
        }
        .with_cadences(&consumers)
    }

    /// As [`Tape::has_dispute`].
    pub fn has_dispute(&self) -> bool {
        self.stages.tape.has_dispute()
    }

    /// Asks the cache for what a trigger uses, one level of pointers at a time.
    #[inline]
    pub fn warm(&self) {
        if self.rings.len() > MOST_WARMED {
            return;
        }
        warm(&self.makers);
        warm(&self.sources);
        warm(&self.rings);
        warm(&self.streams);
        warm(&self.stream_numbers);
        warm(&self.readers);
        warm(&self.exports);
        self.stages.warm();
        self.choices.warm(&self.rings);
        self.scans.warm();
        for &buffer in &self.makers {
            warm(from_ref(&self.flows[buffer]));
            match &self.sources[buffer] {
                Source::Sensor(sensor) => warm(from_ref(&**sensor)),
                Source::Stage(stage) => warm(from_ref(&**stage)),
                Source::Mirror(_) => {}
            }
        }
        self.rings.warm_rows();
        self.streams.iter().for_each(Stream::warm);
        for &buffer in &self.makers {
            if let Source::Sensor(sensor) = &self.sources[buffer] {
                sensor.warm();
            }
        }
    }

    /// Takes in the commit index, and gives each token bucket a token for each trigger that the timer
    /// has counted since the last call. Before the first call, only those of [a silence](Self::inherit) count.
    #[inline(never)]
    pub fn begin_trigger(&mut self, log: &Appender, count: u64, now: Duration) {
        self.commands.begin_trigger(log, core::mem::replace(&mut self.now, now));
        self.stamp = Stamp::at(now);
        let triggers = self.count.replace(count).map_or(1, |last| count.saturating_sub(last));
        let tokens = triggers.try_into().unwrap_or(u32::MAX);
        let Pacing { commit, slowest_commit, triggers_per_tick, .. } = self.pacing;
        let (period, now_us) = (20_000 / i64::from(triggers_per_tick), now.as_micros() as i64);
        self.beat_us = (self.beat_us + i64::from(tokens) * (period + period / 256)).clamp(now_us - period, now_us);
        self.missed = tokens.saturating_sub(1);
        self.commit_time.observe(log.committed(), log.next_index(), &self.pacing);
        let excess = self.commit_time.excess().min(slowest_commit - commit);
        self.stretch = if excess == 0 { 0 } else { excess.div_ceil(triggers_per_tick).into() };
        self.drain_surplus();
        self.keep_level();
        self.hold_trunks();
        for maker in (0..self.makers.len()).rev() {
            let buffer = self.makers[maker];
            self.take_due_from_readers(buffer);
            let tokens = self.flows[buffer].earn(tokens, &self.pacing);
            match &mut self.sources[buffer] {
                Source::Sensor(sensor) => sensor.commit(log.committed()),
                Source::Stage(stage) if stage.cadence.is_some() => {
                    let next = self.rings[buffer].head() + 1;
                    let is_early = !stage.lacks_mirror_row(next, &self.stages, &self.rings);
                    stage
                        .cadence
                        .iter_mut()
                        .for_each(|it| it.begin_trigger(tokens, is_early, self.pacing.burst));
                }
                _ => {}
            }
        }
        if self.has_replay_grown {
            self.pass_replays_upstream();
        }
    }

    /// None unless a stage fills the buffer.
    pub fn routine(&self, buffer: usize) -> Option<(&Tape, &Routine)> {
        let Source::Stage(stage) = &self.sources[buffer] else { return None };
        Some((&self.stages.tape, &stage.routine))
    }

    pub fn furthest_tick(&self) -> Option<u64> {
        self.makers.iter().map(|&buffer| self.rings[buffer].head() as u64).max()
    }

    /// For a clock that has stood still at some time before `now`.
    pub fn forget_ages(&mut self, now: Duration) {
        self.thawed = now;
        self.rings.forget_stamps();
        self.streams.iter_mut().for_each(Stream::forget_ages);
        for source in &mut self.sources {
            if let Source::Stage(stage) = source {
                stage.previous = stage.previous.and(Some(Stamp::UNKNOWN));
            }
        }
    }

    /// The sensor or stage that makes a buffer's rows.
    fn origin(&self, buffer: usize) -> BufferRef {
        match &self.sources[buffer] {
            Source::Mirror(mirror) => mirror.of,
            _ => self.local(buffer),
        }
    }

    fn local(&self, buffer: usize) -> BufferRef {
        BufferRef { controller: self.controller, buffer: buffer as u32 }
    }

    pub fn rings(&self) -> &Rings {
        &self.rings
    }

    pub fn rings_mut(&mut self) -> &mut Rings {
        &mut self.rings
    }

    /// The place for row `tick` of a mirror, if that is its next and there is room. A wide one
    /// holds a copy of the row before.
    #[inline(always)]
    pub fn room_for(&mut self, mirror: usize, tick: Tick) -> Option<RowMut<'_>> {
        if tick != self.rings[mirror].head() {
            return None;
        }
        if self.rings[mirror].is_full() {
            self.forget_unneeded(mirror);
        }
        if is_wide(self.rings[mirror].width()) {
            self.rings.repeat_last(mirror);
        }
        (!self.rings[mirror].is_full()).then(|| self.rings.push(mirror))
    }

    #[inline(always)]
    pub fn sensor(&mut self, buffer: usize) -> (&mut Sensor, &Ring) {
        match &mut self.sources[buffer] {
            Source::Sensor(sensor) => (sensor, &self.rings[buffer]),
            _ => panic!("the buffer is not a sensor's"),
        }
    }
}
