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
mod extent;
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

pub use base::Base;
pub use dates::DATED_ROWS;
pub use digests::{Choices, DIGEST_BYTES, RowDigest};
pub use extent::Extent;
pub use flow::Ack;
pub use row_log::RowLog;
pub use scan::Scanned;
pub use stream::Saved;
pub use surplus::Spare;

use crate::age::{Slips, Stamp, Stamps};
use crate::appender::Appender;
use crate::commit_time::CommitTime;
use crate::health::Wait;
use crate::lists::Lists;
use crate::ring::{Label, Ring, Rings, Tick};
use crate::rows::is_wide;
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use commands::Commands;
use core::slice::from_ref;
use core::time::Duration;
use flow::{Flow, Reader};
use level::Level;
use machine::program::{self, BufferRef, Pacing, Program};
use machine::{Registers, Value};
use port::cache::warm;
use scan::Scans;
use sensor::Sensor;
use stage::Stage;
use stream::Stream;
use surplus::{Consumer, Surplus};

/// Bounds one trigger's work while a long replay is under way.
const MAX_SWEEPS: usize = 256;
/// A program with more buffers would push its beginning out of the last cache while it asked for its end.
const MOST_WARMED: usize = 16_384;
/// A row that every buffer is past, and one that none reaches.
const NO_ROW: (usize, Tick) = (0, Tick::MIN);
const NEXT_TRIGGER: (usize, Tick) = (0, Tick::MAX);

/// `rings`, `flows`, `sources`, `readers`, `awaited` and `idle` each have one element for each buffer of the
/// program. Most buffers of a dense plan are mirrors, whose `Flow` no trigger touches.
#[derive(Clone, Debug)]
pub struct Engine {
    controller: u32,
    pacing: Pacing,
    tick_limit: Tick,
    is_barred: bool,
    barred: alloc::boxed::Box<crate::Barred>,
    /// When this trigger began.
    now: Duration,
    /// A reading from before this time may have waited through a freeze of the clock.
    thawed: Duration,
    /// By the recorders' clocks. It adds these to the ages of its outputs.
    pub slips: [Slips; quorum::SEATS],
    /// The timer's count of triggers at this one. None before the first.
    count: Option<u64>,
    rings: Rings,
    flows: Vec<Flow>,
    sources: Vec<Source>,
    readers: Lists<Reader>,
    choices: Choices,
    /// The buffers of sensors and stages.
    makers: Box<[usize]>,
    /// For each stage, a buffer and a row without which it can do nothing more in this trigger.
    awaited: Box<[(usize, Tick)]>,
    streams: Vec<Stream>,
    scans: Scans,
    trunks: Vec<Vec<trunks::Member>>,
    surplus: Surplus,
    levels: Box<[Level]>,
    reads_few_neighbours: bool,
    commands: Commands,
    registers: Registers,
    /// The head at the last health report, and the triggers for which it has been there.
    idle: Box<[(Tick, u32)]>,
    /// How many of the rings' late stamps have been passed on.
    late_stamps: u64,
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
        let source = |buffer: &program::Buffer| match &buffer.source {
            &program::Source::Sensor { input, zero, .. } => {
                Source::Sensor(Box::new(Sensor::new(input, zero, buffer.capacity)))
            }
            program::Source::Stage(stage) => Source::Stage(Box::new(Stage::new(stage))),
            &program::Source::Mirror(of) => Source::Mirror(Mirror {
                of,
                in_snapshot: 0,
                released: 0,
                had: RowDigest::default(),
                has_forked: false,
                has_gap: false,
            }),
        };
        let sources: Vec<Source> = program.buffers.iter().map(source).collect();
        let routines = sources.iter().filter_map(|source| match source {
            Source::Stage(stage) => Some(&stage.routine),
            _ => None,
        });
        let consumers = Consumer::of_each_buffer(program);
        let makes = |&buffer: &usize| !matches!(sources[buffer], Source::Mirror(_));
        Self {
            controller,
            pacing: program.pacing,
            is_barred: false,
            barred: Default::default(),
            tick_limit: tick_limit.and_then(|limit| limit.try_into().ok()).unwrap_or(Tick::MAX),
            now: Duration::ZERO,
            thawed: Duration::ZERO,
            slips: Default::default(),
            count: None,
            rings: Rings::new(program.buffers.iter().map(|it| (it.width, it.capacity))),
            flows: Flow::for_each_buffer(program),
            readers: Reader::of_each_buffer(program, &consumers),
            choices: Choices::of(program),
            makers: (0..sources.len()).filter(makes).collect(),
            registers: Registers::new(routines, program.tables.clone()),
            streams: program.streams.iter().map(Stream::new).collect(),
            scans: Scans::default(),
            trunks: Vec::new(),
            surplus: Surplus::new(program, &consumers),
            levels: Level::of_each_region(program),
            reads_few_neighbours: flow::reads_few_neighbours(program),
            commands: Commands::new(),
            awaited: vec![NO_ROW; sources.len()].into(),
            idle: vec![(0, 0); sources.len()].into(),
            sources,
            commit_time: CommitTime::default(),
            late_stamps: 0,
            stretch: 0,
            consumed: 0,
            moved: false,
            fork: None,
        }
        .with_cadences(&consumers)
    }

    /// As [`Registers::has_dispute`].
    pub fn has_dispute(&self) -> bool {
        self.registers.has_dispute()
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
        warm(self.registers.memory());
        self.readers.warm();
        self.choices.warm();
        for &buffer in &self.makers {
            warm(from_ref(&self.flows[buffer]));
            match &self.sources[buffer] {
                Source::Sensor(sensor) => warm(from_ref(&**sensor)),
                Source::Stage(stage) => warm(from_ref(&**stage)),
                Source::Mirror(_) => {}
            }
        }
        self.rings.warm_rows();
        for &buffer in &self.makers {
            self.flows[buffer].warm();
            if let Source::Stage(stage) = &self.sources[buffer] {
                stage.warm();
            }
        }
    }

    /// Takes in the commit index, and gives each token bucket a token for each trigger that the timer
    /// has counted since the last call. Before the first call, only those of [a silence](Self::inherit) count.
    #[inline]
    pub fn begin_trigger(&mut self, log: &Appender, count: u64, now: Duration) {
        self.commands.begin_trigger(log, core::mem::replace(&mut self.now, now));
        let triggers = self.count.replace(count).map_or(1, |last| count.saturating_sub(last));
        let tokens = triggers.try_into().unwrap_or(u32::MAX);
        let Pacing { commit, slowest_commit, triggers_per_tick, .. } = self.pacing;
        self.commit_time.observe(log.committed(), log.next_index(), &self.pacing);
        let excess = self.commit_time.excess().min(slowest_commit - commit);
        self.stretch = excess.div_ceil(triggers_per_tick).into();
        self.drain_surplus();
        self.keep_level();
        self.hold_trunks();
        for maker in 0..self.makers.len() {
            let buffer = self.makers[maker];
            let tokens = self.flows[buffer].earn(tokens, &self.pacing);
            self.keep_cadence(buffer, tokens);
            if let Source::Sensor(sensor) = &mut self.sources[buffer] {
                sensor.commit(log.committed());
            }
        }
        while self.pass_replays_upstream() {}
        self.pass_due_upstream();
    }

    /// None unless a stage fills the buffer.
    pub fn routine(&self, buffer: usize) -> Option<&machine::Routine> {
        if let Source::Stage(stage) = &self.sources[buffer] { Some(&stage.routine) } else { None }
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

    /// Fires all that can fire, and returns whether anything did.
    #[inline]
    pub fn advance(&mut self, log: &mut Appender) -> bool {
        self.pass_on_late_stamps();
        for sweep in 0..MAX_SWEEPS {
            let mut fired = self.latch_scans(log);
            for maker in 0..self.makers.len() {
                let buffer = self.makers[maker];
                let (from, row) = self.awaited[buffer];
                if sweep == 0 || row < self.rings[from].head() {
                    self.awaited[buffer] = NO_ROW;
                    fired |= self.run_buffer(buffer, log);
                }
            }
            if !fired {
                return sweep > 0;
            }
            self.moved = true;
        }
        true
    }

    /// Makes as many rows of one buffer as it can, and logs its streams.
    #[inline]
    fn run_buffer(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let mut moved = false;
        loop {
            moved |= self.log_streams(buffer, log);
            let is_scanned = matches!(&self.sources[buffer], Source::Sensor(it) if it.is_scanned());
            if is_scanned
                || self.rests(buffer)
                || !self.may_make_row(buffer, log)
                || self.is_too_early(buffer)
                || !self.make_row(buffer, log)
            {
                return moved;
            }
            moved = true;
        }
    }

    #[inline(always)]
    fn may_make_row(&mut self, buffer: usize, log: &Appender) -> bool {
        if !self.flows[buffer].may_fire(self.rings[buffer].head(), &self.pacing) {
            if let Source::Stage(_) = self.sources[buffer] {
                self.awaited[buffer] = NEXT_TRIGGER;
            }
            return false;
        }
        if self.rings[buffer].is_full() {
            self.forget_unneeded(buffer);
        }
        let mut awaited = NO_ROW;
        let obstacle = self.obstacle_noting(buffer, log, |row| awaited = row);
        self.awaited[buffer] = awaited;
        obstacle.is_none()
    }

    /// Returns false if a shadow has been found to differ from its home.
    #[inline(always)]
    fn make_row(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let head = self.rings[buffer].head();
        assert!(!self.is_held(head), "nothing fires at or past the limit");
        let command = self.admit(buffer, log);
        match &mut self.sources[buffer] {
            Source::Sensor(sensor) => {
                let is_read_twice = sensor.backlog.is_empty() && self.flows[buffer].was_made(head);
                assert!(!is_read_twice, "a tick that was latched once comes only from the log");
                let read_at = sensor.read_at(head, self.now).filter(|&time| time >= self.thawed);
                // The lag is that of the present offer, and says nothing of a row from the log.
                let lag_ms = sensor.lag_ms.filter(|_| sensor.backlog.is_empty()).unwrap_or(0);
                let stamps = Stamps::lagging(read_at.map_or(Stamp::UNKNOWN, Stamp::at), lag_ms);
                let is_level = self.flows[buffer].keeps_level && sensor.backlog.is_empty();
                let youngest = if is_level { Stamp::at(self.now) } else { Stamp::UNKNOWN };
                let value = sensor.latch((head, stamps.oldest), command, log);
                self.rings
                    .push_labelled(buffer, Label { stamps, youngest, needs: sensor.needs() })[0] =
                    value;
            }
            Source::Stage(stage) => {
                if !stage.fire(buffer, &mut self.rings, &mut self.registers, Stamp::at(self.now)) {
                    return false;
                }
                let is_new = !self.flows[buffer].was_made(head);
                stage.cadence.iter_mut().filter(|_| is_new).for_each(|it| it.fire());
            }
            Source::Mirror(_) => unreachable!("the medium fills a mirror"),
        }
        self.spend(buffer, head);
        true
    }

    /// What, apart from its pace, keeps a sensor or stage from making its next row.
    #[inline]
    fn obstacle(&self, buffer: usize, log: &Appender) -> Option<Wait> {
        self.obstacle_noting(buffer, log, drop)
    }

    /// The same. If that is a row which a stage lacks, it gives `note` the buffer and the row.
    #[inline(always)]
    fn obstacle_noting(
        &self,
        buffer: usize,
        log: &Appender,
        note: impl FnOnce((usize, Tick)),
    ) -> Option<Wait> {
        let tick = self.rings[buffer].head();
        if self.is_held(tick) {
            return Some(Wait::Done);
        }
        let missing = match &self.sources[buffer] {
            Source::Sensor(sensor) => sensor.obstacle(tick, self.flows[buffer].was_made(tick), log),
            Source::Stage(stage) => match stage.differs_from() {
                Some(home) => Some(Wait::Differs(self.origin(home))),
                None if stage.compares_uncommitted(buffer, &self.rings, log.committed()) => {
                    Some(Wait::Log)
                }
                None => stage
                    .missing(tick, &self.rings)
                    .next()
                    .inspect(|&row| note(row))
                    .map(|(from, row)| self.wait_for(from, row)),
            },
            Source::Mirror(_) => None,
        };
        missing.or_else(|| self.lack_of_room(buffer))
    }

    #[inline]
    fn wait_for(&self, buffer: usize, row: Tick) -> Wait {
        Wait::Row { from: self.origin(buffer), row: row as u64 }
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
    pub fn room_for(&mut self, mirror: usize, tick: Tick) -> Option<&mut [Value]> {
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

    pub fn sensor(&mut self, buffer: usize) -> (&mut Sensor, &Ring) {
        match &mut self.sources[buffer] {
            Source::Sensor(sensor) => (sensor, &self.rings[buffer]),
            _ => panic!("buffer {buffer} is not a sensor's"),
        }
    }
}
