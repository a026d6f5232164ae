//! How long a device's cycles take, by the times that its map declares.

use std::time::Duration;

/// How late a busy machine may be with a cycle.
const MACHINE_DELAY: Duration = Duration::from_millis(40);
/// How much later than it is due a time-out may end, since timers count whole milliseconds.
const TIMER_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timing {
    /// The longest that a sound unit takes to answer, or the device to accept a connection.
    pub answer: Duration,
    /// After this long, a request is neither answered nor carried out any more.
    pub timeout: Duration,
    /// After this long with no write, a unit puts its lamps out.
    pub watchdog: Duration,
    /// After this long with no request, the device drops a connection. None if its route is direct.
    pub idle: Option<Duration>,
    pub connect_wait: Duration,
    /// The most requests that the device takes on one connection.
    pub max_requests: Option<u32>,
    /// The least time from one cycle's start to the next.
    pub period: Duration,
    pub units: u32,
    /// The requests of one cycle.
    pub writes: u32,
    pub reads: u32,
}

impl Timing {
    /// From the loss of a connection until the next takes a write.
    pub fn connecting(&self) -> Duration {
        self.answer + self.connect_wait + self.probe()
    }

    /// For the read that comes before a write, where that [must follow an answer](Self::delivery).
    fn probe(&self) -> Duration {
        self.answer * u32::from(self.idle.is_some() && self.writes > 0)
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
        let spare = if self.units > 1 { self.timeout + self.probe() } else { Duration::ZERO };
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
        self.write_gap().max(self.period + MACHINE_DELAY)
    }

    /// How long after it was decided on a write may be carried out. On a direct route, the kernel keeps it from being
    /// later. On any other, it follows an answer on its connection, which the device drops if the write is held up.
    pub fn delivery(&self) -> Duration {
        self.answer.max(self.idle.unwrap_or_default())
    }

    /// How long a unit's lamps then stay lit, if no other write follows.
    pub fn unattended(&self) -> Duration {
        self.delivery() + self.watchdog
    }

    /// The same as [`Self::delivery`], on a device that does not answer in time.
    pub fn under_way(&self) -> Duration {
        self.silence() + self.idle.unwrap_or_default()
    }

    /// The time in which every unit times out. A connection with no answer for so long is replaced.
    pub fn silence(&self) -> Duration {
        self.units * self.timeout.max(self.period)
    }
}
