//! How long a device's cycles take, by the times that its map declares.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How much later than it left a heartbeat may count.
const HEARTBEAT_DELAY: Duration = Duration::from_millis(20);
/// How much later than it is due a time-out may end, since timers count whole milliseconds.
const TIMER_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The longest that a sound unit takes to answer, or the device to accept a connection.
    pub answer: Duration,
    /// After this long, a request is neither answered nor carried out any more.
    pub timeout: Duration,
    pub connect_wait: Duration,
    /// The most requests that the device takes on one connection.
    pub max_requests: Option<u32>,
    /// The least time from one cycle's start to the next.
    pub period: Duration,
    pub units: u32,
    /// How many of them have inputs.
    pub scans: u32,
    /// The requests of one cycle.
    pub writes: u32,
    pub reads: u32,
    /// The most of those writes that are for one [block](super::Block).
    pub slots: u32,
}

impl Timing {
    /// From the loss of a connection until the next takes requests.
    pub fn connecting(&self) -> Duration {
        self.answer + self.connect_wait
    }

    /// After so many requests, a connection is replaced unless it may be silent. That leaves a request for each other unit
    /// to find out.
    pub fn renewal(&self) -> Option<u32> {
        self.max_requests.map(|most| (most + 1).saturating_sub(self.units).max(1))
    }

    /// Whether a connection can be used up before it is found silent.
    pub fn has_short_connections(&self) -> bool {
        self.max_requests.is_some_and(|most| most < self.units)
    }

    /// For so many requests that are answered, with the connections that they use up.
    fn requests(&self, count: u32) -> Duration {
        let connections = self.renewal().map_or(0, |most| count.div_ceil(most));
        count * self.answer + connections * self.connecting()
    }

    /// The requests of a cycle in which one other unit times out.
    pub fn cycle(&self) -> Duration {
        let spare = if self.units > 1 { self.timeout } else { Duration::ZERO };
        // The spare slot's request may use up a connection too.
        let extra = u32::from(self.units > 1);
        self.requests(self.writes + self.reads + extra) - extra * self.answer + spare
    }

    /// From the start of a unit's scan of so many `reads` to the end of its next, over such a cycle.
    pub fn reading_age(&self, reads: u32) -> Duration {
        self.period.max(self.requests(reads)) + self.cycle()
    }

    /// The same while no unit times out.
    pub fn usual_reading_age(&self, reads: u32) -> Duration {
        self.period.max(self.requests(self.writes + self.reads)) + self.requests(reads)
    }

    /// The same if all other units die together. Each has one time-out in place of at least one answer.
    pub fn worst_reading_age(&self, reads: u32) -> Duration {
        self.reading_age(reads)
            + self.units.saturating_sub(2) * self.timeout.saturating_sub(self.answer)
            + self.units.saturating_sub(1) * TIMER_DELAY
    }

    /// The longest that a sound unit goes without a write, over such a cycle.
    pub fn write_gap(&self) -> Duration {
        self.reading_age(1)
    }

    /// How soon a write that is put off now can be carried out, on a machine that is a little late.
    pub fn next_chance(&self) -> Duration {
        self.write_gap().max(self.period + super::HYSTERESIS)
    }

    /// How long a unit's lamps stay lit after a write has left, if no other follows.
    pub fn unattended(&self, watchdog: Duration) -> Duration {
        self.answer + watchdog
    }

    /// How much earlier than its last heartbeat counts a gateway may have written a lamp: its cycle, and the heartbeat's way.
    pub fn heartbeat_lag(&self) -> Duration {
        self.requests(self.writes + self.reads) + HEARTBEAT_DELAY
    }

    /// What a value must have left when its gateway falls silent, for the other host's gateway to put it out.
    pub fn rescue(&self) -> Duration {
        self.heartbeat_lag() + self.write_gap()
    }

    /// What a value must have left beyond the watchdog's time, if the other host's gateway is to feed that watchdog for a
    /// lease after the last heartbeat and then die too.
    pub fn second_death(&self) -> Duration {
        self.heartbeat_lag() + field::LEASE + self.answer
    }

    /// The time in which every unit times out. A connection with no answer for so long is replaced.
    pub fn silence(&self) -> Duration {
        self.units * self.timeout.max(self.period)
    }

    /// How long it can take to replace a value that has just been sent: a whole cycle, a time-out
    /// of every unit, a new connection, and its own block again.
    pub fn margin(&self) -> Duration {
        let idle = self.period + self.requests(self.writes.saturating_sub(1));
        let cycle = self.requests(self.writes + self.reads).max(idle);
        // While the gateway does not lead, it asks a unit with no inputs nothing. The others' silence
        // then looks like the connection's, and costs one more.
        let connections = 1 + u32::from(self.units > 1 && self.scans < self.units);
        // A unit that a silent connection has cost an answer then waits for the next cycle's spare slot, and
        // its other writes for the cycle after that.
        let cycle = cycle + 2 * u32::from(self.has_short_connections()) * self.cycle();
        cycle + self.silence() + connections * self.connecting() + self.requests(self.slots)
    }
}
