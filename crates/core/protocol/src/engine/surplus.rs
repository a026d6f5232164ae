//! Lets a controller's sensors fall back until their rows come just in time.
//!
//! Every sensor but the slowest gains on its readers until its windows are full, and each row then grows
//! old in a queue. Narrower windows would cost rate at every stall. So the windows stay wide, and the sensors
//! skip a trigger once all their consumers have had a row to spare for a while, as a router drains a
//! standing queue. No consumer waits any longer for that (journal/just-in-time.md).
//!
//! A driver's scan is latched whole, so one sensor's skip would hold back the others. They decide together.

use crate::ring::Tick;
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use machine::program::{Program, Source};

/// For how many rows in succession every consumer must have had one to spare, two, or three. A reader of many sensors
/// is often a tick late for one of them, and all others then seem early. Less patience would make them all fall back again and again.
const PATIENCE: [u32; MOST_ROWS as usize] = [40, 12, 6];
/// The same for sensors that [keep level](super::level). Those need only give way to a queue that no stage beside a sensor sees.
const LEVEL_PATIENCE: [u32; MOST_ROWS as usize] = [u32::MAX, u32::MAX, 100];
const MOST_ROWS: u8 = 3;

/// The rows that wait for a buffer's most urgent consumer. Those that pass values on come before all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spare(u8);

/// The bit above the rows: no other controller waits for that consumer. It then takes each row as soon as it can, and a
/// late row costs no rate.
const FINAL: u8 = MOST_ROWS + 1;

impl Spare {
    /// What a buffer without consumers has.
    pub const MOST: Self = Self(FINAL | MOST_ROWS);
    pub const BITS: u32 = 3;

    #[inline(always)]
    pub fn bits(self) -> Tick {
        self.0.into()
    }

    /// From the lowest bits.
    #[inline(always)]
    pub fn from_bits(bits: Tick) -> Self {
        Self(bits as u8 & Self::MOST.0)
    }

    #[inline(always)]
    fn is_final(self) -> bool {
        self.0 & FINAL != 0
    }

    #[inline(always)]
    fn rows(self) -> u8 {
        self.0 & MOST_ROWS
    }

    #[inline(always)]
    fn with_rows(self, rows: u8) -> Self {
        Self(self.0 & FINAL | rows)
    }

    #[inline(always)]
    pub fn plus(self, rows: Tick) -> Self {
        self.with_rows((self.rows() + rows.clamp(0, MOST_ROWS.into()) as u8).min(MOST_ROWS))
    }
}

/// What a stage means to the queues before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consumer {
    /// Nothing that is made from its rows leaves the controller.
    Final,
    /// It only repeats rows, or reads only this controller's sensors. Its own consumers' queues count too.
    Passage,
    Other,
}

impl Consumer {
    /// For each buffer that a stage fills.
    pub fn of_each_buffer(program: &Program) -> Vec<Self> {
        let stage = |buffer: usize| match &program.buffers[buffer].source {
            Source::Stage(stage) => Some(stage),
            _ => None,
        };
        let reads = |buffer| stage(buffer).into_iter().flat_map(|it| &it.reads);
        let is_exported = |&buffer: &usize| !program.buffers[buffer].exports.is_empty();
        let mut kinds = alloc::vec![Self::Final; program.buffers.len()];
        let mut found = Vec::from_iter((0..kinds.len()).filter(is_exported));
        while let Some(buffer) = found.pop() {
            if kinds[buffer] == Self::Final {
                let is_sensor =
                    |it: u32| matches!(program.buffers[it as usize].source, Source::Sensor { .. });
                let passes = stage(buffer).is_some_and(|it| it.is_repeater())
                    || reads(buffer).all(|it| is_sensor(it.buffer));
                kinds[buffer] = if passes { Self::Passage } else { Self::Other };
                found.extend(reads(buffer).map(|it| it.buffer as usize));
            }
        }
        kinds
    }

    /// `onward` is what its own consumers have to spare.
    #[inline]
    pub fn spare(self, rows: Tick, onward: impl FnOnce() -> Spare) -> Spare {
        match self {
            Self::Passage => onward(),
            Self::Final => Spare(FINAL),
            Self::Other => Spare(0),
        }
        .plus(rows)
    }
}

/// A controller's sensors that other controllers wait for. A sensor that only local stages read needs its lead, with which
/// they make up for a late neighbour.
#[derive(Clone, Debug, Default)]
pub struct Surplus {
    pub groups: Box<[Group]>,
    /// The buffers of the [passages](Consumer::Passage), the last to fire first.
    pub passages: Box<[u32]>,
    pub has_shadows: bool,
}

/// Sensors that local stages join.
#[derive(Clone, Debug, Default)]
pub struct Group {
    pub sensors: Vec<u32>,
    /// Whether a driver reads one of them.
    pub is_scanned: bool,
    /// What they had to spare at the last trigger.
    pub spare: Spare,
    /// Whether they [keep level](super::level).
    is_level: bool,
    counts: [u32; MOST_ROWS as usize],
}

impl Surplus {
    pub fn new(program: &Program, consumers: &[Consumer]) -> Self {
        let stages = (0..).zip(&program.buffers).filter_map(|(buffer, it)| match &it.source {
            Source::Stage(stage) => Some((buffer, stage)),
            _ => None,
        });
        let has_shadows = stages.clone().any(|it| it.1.is_shadow());
        let is_passage = |&buffer: &u32| consumers[buffer as usize] == Consumer::Passage;
        let mut is_awaited =
            Vec::from_iter(program.buffers.iter().map(|it| !it.exports.is_empty()));
        let mut leaders = Vec::from_iter(0..consumers.len());
        for (buffer, stage) in stages.clone() {
            for read in &stage.reads {
                is_awaited[read.buffer as usize] |= has_shadows || is_passage(&buffer);
                let [own, other] =
                    [buffer, read.buffer].map(|it| leader(&mut leaders, it as usize));
                leaders[own] = other;
            }
        }
        let mut groups = BTreeMap::<usize, Group>::new();
        for (buffer, it) in program.buffers.iter().enumerate() {
            if matches!(it.source, Source::Sensor { .. }) && is_awaited[buffer] {
                let group = groups.entry(leader(&mut leaders, buffer)).or_default();
                group.sensors.push(buffer as u32);
                group.is_level = !it.source.follows().is_empty();
            }
        }
        let mut passages = Box::from_iter(stages.map(|it| it.0).filter(is_passage));
        passages.reverse();
        Self { groups: groups.into_values().collect(), passages, has_shadows }
    }
}

fn leader(leaders: &mut [usize], mut buffer: usize) -> usize {
    while leaders[buffer] != buffer {
        leaders[buffer] = leaders[leaders[buffer]];
        buffer = leaders[buffer];
    }
    buffer
}

impl Group {
    /// Takes what the consumers on other controllers have to spare, and those on this one.
    #[inline]
    pub fn measure(&mut self, remote: Spare, local: Spare) {
        self.spare = match local.is_final() && !remote.is_final() {
            true => remote,
            false => remote.min(local).with_rows(remote.rows().min(local.rows())),
        };
    }

    /// For each row that it has made. Returns whether its sensors are now to skip a tick's time.
    #[inline]
    pub fn note(&mut self, spare: Spare) -> bool {
        for (count, least) in self.counts.iter_mut().zip(1..) {
            *count = if spare.rows() >= least { *count + 1 } else { 0 };
        }
        let patience = if self.is_level && crate::knobs::JIT.get() > 0 { [u32::MAX, 2 * crate::knobs::JIT.get() as u32, crate::knobs::JIT.get() as u32] } else if self.is_level { LEVEL_PATIENCE } else { PATIENCE };
        let has_lasted =
            self.counts.iter().zip(patience).any(|(&count, patience)| count >= patience);
        if has_lasted {
            self.counts = [0; _];
        }
        has_lasted
    }
}
