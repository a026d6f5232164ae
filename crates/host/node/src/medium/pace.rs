//! How often a link may send while the network queues its frames.
//!
//! A cell shows all that has not been acknowledged, so a queue makes cells longer, and they keep the
//! queue full. But only a cell's latest value matters. A link that waits as long between sendings as
//! its frames wait in the queue loses nothing, and sends less than it does in calm running.

use super::MILLISECOND_NS;

/// A queue stands if this many round trips in a row have met it. A late medium delays only one.
const ROUND_TRIPS: usize = 3;
/// The quickest round trip of one or two such spans is taken for that of the empty path.
const SPAN_NS: u64 = 30_000 * MILLISECOND_NS;
/// Cells are written once a tick, so a shorter pause would save nothing.
const TOLERATED_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;
/// With no recent loss or queue, a delay may be only that of the packers on a route through two relays and back.
const TOLERATED_UNWARNED_NS: u64 = 6 * TOLERATED_NS;
const LONGEST_PAUSE_NS: u64 = 200 * MILLISECOND_NS;

pub struct Pace {
    latest_ns: [u64; ROUND_TRIPS],
    /// In this span, and in the one before.
    quickest_ns: [u64; 2],
    span_ends_ns: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self { latest_ns: [0; ROUND_TRIPS], quickest_ns: [u64::MAX; 2], span_ends_ns: 0 }
    }
}

impl Pace {
    pub fn note(&mut self, now_ns: u64, round_trip_ns: u64) {
        if now_ns >= self.span_ends_ns {
            self.quickest_ns = [u64::MAX, self.quickest_ns[0]];
            self.span_ends_ns = now_ns + SPAN_NS;
        }
        self.quickest_ns[0] = self.quickest_ns[0].min(round_trip_ns);
        self.latest_ns.rotate_left(1);
        self.latest_ns[0] = round_trip_ns;
    }

    /// The least time between two sendings, if a queue stands.
    #[inline]
    pub fn pause_ns(&self, is_warned: bool) -> Option<u64> {
        let least = |all: &[u64]| all.iter().copied().min().unwrap_or(0);
        let queue_ns = least(&self.latest_ns).saturating_sub(least(&self.quickest_ns));
        let tolerated_ns = if is_warned { TOLERATED_NS } else { TOLERATED_UNWARNED_NS };
        (queue_ns > tolerated_ns).then(|| queue_ns.min(LONGEST_PAUSE_NS))
    }
}
