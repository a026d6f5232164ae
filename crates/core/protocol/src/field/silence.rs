//! Whether the time between two scans of a driver is a break in its watch.
//!
//! A running instance counts that for itself. This is for one that is stopped, paused or down. A
//! machine that stalls with its driver breaks no watch, so it takes a sign that the machine ran.

use super::cells::BEAT;
use super::{LEASE, TICK, patience};
use core::time::Duration;
use port::Port;

/// How often a running instance shows its drivers a new beat.
const BEAT_PERIOD: Duration = LEASE;
/// One that has shown none for this long does not run.
const NO_BEAT: Duration = BEAT_PERIOD.saturating_mul(3);
/// With no instance running, a longer pause of a driver is not taken for its machine's.
const LONGEST_STALL: Duration = LEASE.saturating_mul(5);

/// When a driver writes a scan.
#[derive(Clone, Copy, Debug, Default)]
pub struct Written {
    pub at: Duration,
    /// On a clock that stands still while the driver's process does.
    pub running: Duration,
}

/// A driver's judge of its own silences, at one port.
#[derive(Clone, Copy, Debug)]
pub(super) struct Silences {
    /// After so long with no scan, a running instance has had the inputs fail.
    longest: Duration,
    /// For how long the driver had run with no new beat, at its last scan.
    unheard: Duration,
}

impl Silences {
    pub fn new(is_paired: bool) -> Self {
        let wait = patience((LEASE.as_millis() / TICK.as_millis()) as u32, is_paired);
        Self { longest: LEASE + TICK * (wait + 1), unheard: Duration::MAX }
    }

    pub fn is_break(&mut self, port: Option<&mut impl Port>, last: Written, next: Written) -> bool {
        let running = next.running.saturating_sub(last.running);
        let was_alone = self.unheard > NO_BEAT;
        let has_beat = port.is_some_and(|port| port.news(BEAT).is_some());
        self.unheard = if has_beat { Duration::ZERO } else { self.unheard.saturating_add(running) };
        running > self.longest || was_alone && next.at > last.at + LONGEST_STALL
    }
}

/// `port` is a controller's side.
pub(super) fn show_beat(port: &mut impl Port, now: Duration) {
    port.show(BEAT, &(now.as_millis() as u64 / BEAT_PERIOD.as_millis() as u64).to_le_bytes());
}
