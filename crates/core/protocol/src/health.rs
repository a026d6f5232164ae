//! What a controller says about itself, in cells that observers read in place.
//!
//! Each buffer names the one thing that it waits for, so following `Wait`s from a stream's buffer
//! leads to the root cause of a stall.

mod failings;
mod speedometer;

pub(crate) use failings::Lapses;
pub use failings::{Failing, STALL};
pub(crate) use speedometer::Speedometer;

use crate::entry::StopCause;
use alloc::vec::Vec;
use core::ops::Range;
use machine::program::BufferRef;
use port::bytes::{Pen, Put};
use port::{MAX_PAYLOAD, Port};
use quorum::{Claim, Epoch};
use serde::{Deserialize, Serialize};

/// A controller rewrites its health once in this many triggers.
pub const HEALTH_INTERVAL: u64 = 5;

const MAX_ITEM: usize = 40;
const ITEMS_PER_CELL: usize = MAX_PAYLOAD / MAX_ITEM;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub summary: Summary,
    /// Empty until the controller has restored its state.
    pub buffers: Vec<BufferHealth>,
    pub streams: Vec<StreamHealth>,
    /// Empty for the first few seconds.
    pub speeds: Vec<Speed>,
    /// Only its own host has a use for this.
    #[serde(skip)]
    pub other: OtherInstance,
}

/// What a leader knows that bears on a handover: any recorder's word on the other instance, and where its neighbours lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherInstance {
    /// It is a home that is kept away.
    pub is_away: bool,
    pub lacks_more: bool,
    /// Its machine is, and the leader's is not.
    pub is_faulty: bool,
    pub moved: Moved,
}

/// Which of the [neighbours with standbys](crate::ControllerImage::paired_neighbours) those lead. It has room for the first 256.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved([u8; 32]);

impl Moved {
    pub fn has(&self, position: usize) -> bool {
        self.0.get(position / 8).is_some_and(|it| it >> (position % 8) & 1 == 1)
    }
}

impl FromIterator<bool> for Moved {
    fn from_iter<I: IntoIterator<Item = bool>>(all: I) -> Self {
        let mut bits = Self::default().0;
        let all = (0..8 * bits.len()).zip(all);
        all.for_each(|(at, is_moved)| bits[at / 8] |= u8::from(is_moved) << (at % 8));
        Self(bits)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Since this boot. It stands still while the controller is paused or down.
    pub triggers: u64,
    /// When it wrote this report, on its own clock.
    pub at_ms: Option<u64>,
    /// False while the controller is getting its log back from the recorders.
    pub running: bool,
    /// Triggers for which it has had no answer that it needs from two recorders.
    pub log_silence: u32,
    /// The most of its log that it has known to be committed.
    pub committed: Claim,
    /// The latest epoch of its log that it knows of, which says which instance leads.
    pub latest: Epoch,
    /// Whether it waits for the other instance to fail.
    pub stands_by: bool,
    /// Whether it is a home that a command or its host's strain keeps from asking for the lead.
    pub is_kept_away: bool,
    /// Whether there is another instance.
    pub is_paired: bool,
    /// When this boot last took the lead from the other instance, on its own clock.
    pub took_over_ms: Option<u64>,
    /// From when to when it last had no trigger for a [`STALL`] while it ran, on the same clock.
    pub stood_still_ms: Option<[u64; 2]>,
    /// When it last lost its log to another writer.
    pub failing: Option<Failing>,
    /// The tick that it has been told not to fire.
    pub hold: Option<u64>,
    /// What it has no driver for. A standby counts what it had none for in the last 200 ms too.
    pub lacks: quorum::Lacks,
    /// A digest of which those are, if there is another instance.
    pub lacked: u32,
    /// How many of its streams have no driver of a lamp, if there is another instance.
    pub undriven: u32,
    /// Since its host made its port: the safe values that it has latched in place of a reading, and
    /// how often its drivers' lamps have fallen to theirs.
    pub substitutes: u64,
    pub falls: u64,
}

impl Summary {
    /// Whether it lacks a driver that the leader has. A standby that lacks fewer is about to lead in any case.
    pub fn lacks_driver_of(&self, leader: &Self) -> bool {
        self.lacks > leader.lacks || self.lacks == leader.lacks && self.lacked != leader.lacked
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferHealth {
    pub buffer: u32,
    /// The next row: a stage's tick, a sensor's next latch, or what a mirror has received.
    pub tick: u64,
    /// Triggers since `tick` moved.
    pub idle: u32,
    pub wait: Wait,
    /// A sensor's input, while that has no reading and its safe value stands in.
    pub substituted: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHealth {
    pub output: u32,
    pub buffer: u32,
    pub stopped: Option<StopCause>,
}

/// Ticks a second, as the median of the last few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speed {
    /// That of a stream. None stands for the ticks that the triggers earn.
    pub buffer: Option<u32>,
    pub millihertz: u32,
    /// Whether one of those seconds had none.
    pub has_stalled: bool,
}

impl Speed {
    pub fn hertz(&self) -> f64 {
        f64::from(self.millihertz) / 1e3
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// Only for its next trigger.
    Pace,
    /// For this row of a sensor or stage, here or on another controller. If that buffer's tick is
    /// past the row, the medium between the two is not delivering.
    Row { from: BufferRef, row: u64 },
    /// Back-pressure from a local stage or a remote mirror. A mirror always names its slowest
    /// reader.
    Room(BufferRef),
    /// Full, until this mirror's controller commits a snapshot.
    Release(BufferRef),
    /// For the feeder to offer a value of this input.
    Sensor(u32),
    /// For the zone's recorders.
    Log,
    /// It has reached the run's last tick.
    Done,
    /// An alarm: this shadow computed something other than its home did, and has stopped.
    Differs(BufferRef),
    /// An alarm: another controller has used this sensor's next row, which is not in the log.
    Forgotten,
    /// For a driver to give a reading of this input.
    Driver(u32),
    /// An alarm: the rows that this mirror is given of that buffer do not follow those that it had.
    Forked(BufferRef),
    /// For this input of the same driver, which is taking ticks that it has missed.
    Scan(u32),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Item {
    Summary(Summary),
    Buffer(BufferHealth),
    Stream(StreamHealth),
    Speed(Speed),
    Other(OtherInstance),
}

pub(crate) fn cells_for(buffers: usize, streams: usize) -> usize {
    // The summary takes the room of three items, and one is about the other instance.
    (4 + buffers + streams + buffers.min(streams)).div_ceil(ITEMS_PER_CELL)
}

/// Fills the cells with a report's items, one after another.
pub(crate) struct Sheet<'a, P> {
    port: &'a mut P,
    cells: Range<usize>,
    out: Pen<'a>,
    items: usize,
}

impl<'a, P: Port> Sheet<'a, P> {
    pub fn new(port: &'a mut P, cells: Range<usize>, bytes: &'a mut [u8; MAX_PAYLOAD]) -> Self {
        Self { port, cells, out: Pen { bytes, at: 0 }, items: 0 }
    }

    #[inline(never)]
    pub fn add(&mut self, item: &Item) {
        if self.items == ITEMS_PER_CELL {
            self.show_next();
        }
        self.out.put_value(item);
        self.items += 1;
    }

    pub fn finish(mut self) {
        while !self.cells.is_empty() {
            self.show_next();
        }
    }

    fn show_next(&mut self) {
        self.cells.next().into_iter().for_each(|cell| self.port.show(cell, self.out.written()));
        (self.out.at, self.items) = (0, 0);
    }
}

impl Health {
    /// Reads the cells of `port`, which are a controller's outgoing cells that have no peer.
    /// `None` if the controller has not written them yet.
    pub fn sample(port: &mut impl Port, cells: impl IntoIterator<Item = usize>) -> Option<Self> {
        let (mut summary, mut buffers, mut streams) = (None, Vec::new(), Vec::new());
        let (mut speeds, mut other) = (Vec::new(), OtherInstance::default());
        for cell in cells {
            let mut bytes = port.sample(cell).unwrap_or_default();
            while let Ok((item, rest)) = postcard::take_from_bytes(bytes) {
                bytes = rest;
                match item {
                    Item::Summary(item) => summary = Some(item),
                    Item::Buffer(item) => buffers.push(item),
                    Item::Stream(item) => streams.push(item),
                    Item::Speed(item) => speeds.push(item),
                    Item::Other(item) => other = item,
                }
            }
        }
        Some(Self { summary: summary?, buffers, streams, speeds, other })
    }
}
