//! Which refreshes a medium can sleep through without any node being able to tell.
//!
//! ```text
//! refreshes   |    |    |    |    |    |    |    |    |    |    |    |
//! trigger        ^                                              ^
//! awake       ======                                       ===========
//! ```
//!
//! A small host's one controller triggers at one refresh in ten. What arrives in between can wait in
//! the socket until shortly before that trigger, and nothing is written until it. The
//! refreshes that are made keep their times, so no cell is ever carried sooner for this.

use super::MILLISECOND_NS;
use std::time::Duration;

/// How long before a trigger the medium is awake at the least. A later wake costs its node a tick's
/// arrivals; journal/small-hosts.md has the rates and the CPU for other margins.
const MARGIN_NS: u64 = 5 * MILLISECOND_NS / 2;
/// The longest sleep, which keeps heartbeats and handshakes near their times.
pub const LONGEST_NS: u64 = 25 * MILLISECOND_NS;
/// What may gather in the socket: half of the smallest buffer that Linux grants by default.
const BACKLOG_BYTES: u64 = 200 << 10;
/// What the kernel charges for a datagram besides its length.
const OVERHEAD_BYTES: u64 = 1 << 10;

/// What a medium may leave out after a refresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rest {
    /// Refreshes before this time may be skipped.
    pub until_ns: u64,
    /// From this time on, datagrams may wait for the next refresh that is made.
    pub deaf_from_ns: u64,
}

impl Rest {
    pub const NONE: Self = Self { until_ns: 0, deaf_from_ns: u64::MAX };
}

pub struct Sleeper {
    period_ns: u64,
    /// What has arrived since `counted_from_ns`.
    bytes: u64,
    counted_from_ns: u64,
    /// How long the backlog would take to gather, at the rate of the last count.
    patience_ns: u64,
}

impl Sleeper {
    pub fn new(period: Duration) -> Self {
        Self { period_ns: period.as_nanos() as u64, bytes: 0, counted_from_ns: 0, patience_ns: 0 }
    }

    pub fn note_arrival(&mut self, bytes: usize) {
        self.bytes += OVERHEAD_BYTES + bytes as u64;
    }

    /// `alarms` say when each node next triggers, as far as it has said.
    pub fn rest(&mut self, now_ns: u64, alarms: impl Iterator<Item = Option<u64>>) -> Rest {
        let counted_ns = now_ns.saturating_sub(self.counted_from_ns);
        if counted_ns >= LONGEST_NS || self.bytes > BACKLOG_BYTES {
            let patience_ns = counted_ns.saturating_mul(BACKLOG_BYTES) / self.bytes.max(1);
            self.patience_ns = patience_ns.min(LONGEST_NS);
            (self.bytes, self.counted_from_ns) = (0, now_ns);
        }
        let Some(spare_ns) = self.patience_ns.checked_sub(self.period_ns) else {
            return Rest::NONE;
        };
        let lead_ns = self.period_ns + MARGIN_NS;
        let mut rest = Rest { until_ns: now_ns + spare_ns, deaf_from_ns: 0 };
        for alarm in alarms {
            let Some(at_ns) = alarm else { return Rest::NONE };
            rest.until_ns = rest.until_ns.min(at_ns.saturating_sub(lead_ns));
            if at_ns <= now_ns + lead_ns {
                rest.deaf_from_ns = rest.deaf_from_ns.max(at_ns);
            }
        }
        rest
    }
}
