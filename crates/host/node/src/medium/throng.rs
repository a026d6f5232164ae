//! When a medium lets datagrams gather, and does not wake for each.
//!
//! A wake-up costs several times as much as a datagram, and it costs the waker too. So once datagrams come more often
//! than the medium would look for them, it only looks. That delays a datagram by half of [`GATHER_NS`] on average.

use super::MILLISECOND_NS;

/// The time between two looks. journal/cost-of-media.md has the gain.
pub const GATHER_NS: u64 = MILLISECOND_NS / 2;
/// Arrivals are counted over a tick, within which they may be uneven.
const SPAN_NS: u64 = trace::TICK_MS as u64 * MILLISECOND_NS;

#[derive(Default)]
pub struct Throng {
    arrivals: u64,
    counted_from_ns: u64,
    is_dense: bool,
}

impl Throng {
    pub fn note_arrival(&mut self) {
        self.arrivals += 1;
    }

    /// Whether datagrams have lately come at least once in [`GATHER_NS`].
    pub fn is_dense(&mut self, now_ns: u64) -> bool {
        let counted_ns = now_ns.saturating_sub(self.counted_from_ns);
        if counted_ns >= SPAN_NS {
            let is_dense = self.arrivals >= counted_ns / GATHER_NS;
            *self = Self { arrivals: 0, counted_from_ns: now_ns, is_dense };
        }
        self.is_dense
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_gather_only_while_that_saves_wake_ups() {
        let (mut throng, mut now_ns) = (Throng::default(), 0);
        let after_two_ticks = |gap_ns| {
            for _ in 0..=2 * SPAN_NS / gap_ns {
                now_ns += gap_ns;
                throng.note_arrival();
                throng.is_dense(now_ns);
            }
            throng.is_dense(now_ns)
        };
        let gaps = [2 * GATHER_NS, GATHER_NS / 10, 2 * GATHER_NS];
        assert_eq!(gaps.map(after_two_ticks), [false, true, false]);
    }
}
