//! When a medium lets datagrams gather, and does not wake for each.
//!
//! A wake-up costs several times as much as a datagram, and it costs the waker too. So once looking for datagrams now
//! and then takes fewer wake-ups, the medium only looks. journal/wake-ups.md has the gain and the delay.

use super::MILLISECOND_NS;

/// The time between two looks.
const GATHER_NS: u64 = MILLISECOND_NS / 2;
/// The same on a small machine, where each wake-up holds up the other nodes. With the default refresh, no look is left
/// between two refreshes.
const SMALL_GATHER_NS: u64 = 2 * MILLISECOND_NS;
/// Arrivals are counted over a tick, within which they may be uneven.
const SPAN_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;

pub struct Throng {
    gather_ns: u64,
    arrivals: u64,
    counted_from_ns: u64,
    is_dense: bool,
}

impl Throng {
    pub fn new(is_small_machine: bool) -> Self {
        let gather_ns = if is_small_machine { SMALL_GATHER_NS } else { GATHER_NS };
        Self { gather_ns, arrivals: 0, counted_from_ns: 0, is_dense: false }
    }

    pub fn note_arrival(&mut self) {
        self.arrivals += 1;
    }

    /// The time between two looks, if datagrams have lately come at least as often.
    pub fn gather_ns(&mut self, now_ns: u64) -> Option<u64> {
        let counted_ns = now_ns.saturating_sub(self.counted_from_ns);
        if counted_ns >= SPAN_NS {
            self.is_dense = self.arrivals >= counted_ns / self.gather_ns;
            (self.arrivals, self.counted_from_ns) = (0, now_ns);
        }
        self.is_dense.then_some(self.gather_ns)
    }
}

/// A look that would come just before the refresh is left to that.
pub fn next_look(now_ns: u64, gather_ns: u64, refresh_ns: u64) -> u64 {
    if refresh_ns - now_ns < 3 * gather_ns / 2 { refresh_ns } else { now_ns + gather_ns }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_gather_only_while_that_saves_wake_ups() {
        let (mut throng, mut now_ns) = (Throng::new(false), 0);
        let after_two_ticks = |gap_ns| {
            for _ in 0..=2 * SPAN_NS / gap_ns {
                now_ns += gap_ns;
                throng.note_arrival();
                throng.gather_ns(now_ns);
            }
            throng.gather_ns(now_ns)
        };
        let gaps = [2 * GATHER_NS, GATHER_NS / 10, 2 * GATHER_NS];
        assert_eq!(gaps.map(after_two_ticks), [None, Some(GATHER_NS), None]);
    }

    #[test]
    fn no_look_is_later_than_the_refresh() {
        assert_eq!(
            [0, 1_000, 1_300, 1_999].map(|now| next_look(now, 500, 2_000)),
            [500, 1_500, 2_000, 2_000]
        );
    }
}
