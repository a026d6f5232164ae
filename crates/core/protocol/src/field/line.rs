//! One field input, as an instance follows it.

use super::cells::{Point, Receipt};
use super::{FieldInput, LEASE, MAX_DRIVERS, Watch};
use core::time::Duration;

/// The seat of the inputs that no driver has.
const NO_SEAT: u8 = MAX_DRIVERS as u8;
/// A later train is doubted only for a reason, so that a quick restart waits for no standby.
pub(super) const LONG_AGO: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub(super) struct Line {
    pub buffer: usize,
    pub safe: Option<u64>,
    pub seat: u8,
    /// The latest reading, and when it was taken.
    pub reading: Option<(u64, Duration)>,
    /// The triggers in a row that have had no good reading, and the end of the probation for them.
    pub blind: u32,
    pub has_failed: bool,
    pub trusted_from: Duration,
    /// The triggers for which a substitute has waited for a takeover, and whether this is one.
    pub deferred: u32,
    pub defers: bool,
    pub watch: Watch,
    /// Alarms up to this time are on their way to a receipt: in the log, or in a question.
    pub pending: Duration,
    /// The length of the log that holds them, or the number of that question.
    pub carrier: u64,
    /// The tick at which they were latched.
    pub tick: Option<u64>,
    /// The last train from its driver, until the standby has told of it too.
    pub untold: Duration,
    /// A train that the other instance may have logged while this one was down, until either has told of it.
    pub doubted: Option<Duration>,
    /// The time of the last train in the log that it has taken over, or zero.
    pub logged: Duration,
    /// The ticks that it has latched stand for all trains before the first time. The log has the second.
    pub latched: Duration,
    pub dated: Duration,
    /// The alarm that the standby waits to hear is committed.
    pub awaited: Duration,
}

impl Line {
    pub fn new(input: &FieldInput) -> Self {
        let (buffer, safe) = (input.buffer as usize, input.declared.safe);
        Self { buffer, safe, seat: NO_SEAT, ..Self::default() }
    }

    pub fn hear(&mut self, seat: u8, Point { bits, watch, .. }: Point, taken: Duration) {
        if watch.train > self.watch.train.max(self.watch.receipt) {
            self.untold = watch.train;
        }
        self.watch = self.watch.merged(watch);
        match bits {
            // The seat of a driver that has ended still holds its last scan.
            Some(bits) if self.reading.is_none_or(|(_, last)| last <= taken) => {
                (self.seat, self.reading) = (seat, Some((bits, taken)));
            }
            None if self.seat == seat => self.seat = NO_SEAT,
            _ => {}
        }
    }

    pub fn is_good(&self, time: Duration) -> bool {
        self.reading.is_some_and(|(_, taken)| time < taken + LEASE)
    }

    pub fn reads_safe(&self) -> bool {
        self.reading.is_some_and(|(bits, _)| Some(bits) == self.safe)
    }

    /// Whether it has a scan from `time` or later, or is past waiting for one.
    pub fn is_read_since(&self, time: Duration) -> bool {
        self.has_failed || self.reading.is_some_and(|(_, taken)| taken >= time)
    }

    /// At a boot. A train that is still there, or a gap, takes a tick in any case.
    pub fn doubt(&mut self) {
        let is_doubted = self.reading.is_some() && !self.reads_safe() && self.watch.gap.is_zero();
        self.doubted = is_doubted.then_some(self.watch.train);
    }

    /// For an input whose train the standby has told of.
    pub fn set_told(&mut self) {
        (self.untold, self.doubted) = (Duration::ZERO, None);
    }

    pub fn is_doubted(&self) -> bool {
        self.doubted == Some(self.watch.train) && self.watch.train > self.pending
    }

    /// Whether its next tick is a substitute that the other instance might do without.
    pub fn is_unwatched(&self) -> bool {
        self.has_failed && self.safe.is_some() || self.watch.gap > self.pending || self.is_doubted()
    }

    pub fn is_pending(&self) -> bool {
        self.pending > self.watch.receipt
    }

    pub fn settle(&mut self) {
        self.watch.settle(self.pending);
        if self.tick.take().is_some() {
            self.watch.set_latched(self.pending);
        }
    }

    /// For pending alarms that may never get their receipt.
    pub fn take_back(&mut self) {
        (self.pending, self.tick) = (Duration::ZERO, None);
    }

    pub fn receipt(&self) -> Receipt {
        Receipt { watch: self.watch, latched: self.tick.map(|tick| (self.pending, tick)) }
    }

    /// Takes on what the last boot has shown.
    pub fn recall(&mut self, Receipt { watch, latched }: Receipt) {
        let (pending, tick) = latched.unzip();
        (self.watch, self.pending, self.tick) = (watch, pending.unwrap_or_default(), tick);
    }
}
