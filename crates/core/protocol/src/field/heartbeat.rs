//! How one host learns when the other host's drivers last [vouched](super::Pulse::set_vouched) for their lamps.
//!
//! A heartbeat is that time on the other host's clock, in one byte. The two clocks are never compared. A
//! heartbeat counts from when it came, but for little more than the time that it adds to the one before,
//! so a heartbeat that is late or repeated feigns no life.

use super::LEASE;
use core::time::Duration;

/// The time from one count to the next.
const STEP: Duration = Duration::from_millis(LEASE.as_millis() as u64 / 4);
/// Counts go round from 1 to this.
const COUNTS: u32 = u8::MAX as u32;

pub(super) fn heartbeat(vouched: Duration) -> u8 {
    (vouched.as_millis() / STEP.as_millis() % u128::from(COUNTS)) as u8 + 1
}

/// The heartbeats that one recorder has passed on.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Heard {
    count: u8,
    /// The time for which the last one counts, on this host's clock.
    pub at: Duration,
}

impl Heard {
    /// The `count` has come no earlier than `since`.
    #[inline]
    pub fn hear(&mut self, count: u8, since: Duration) {
        if count == 0 || count == self.count {
            return;
        }
        let steps = (COUNTS + u32::from(count) - u32::from(self.count)) % COUNTS;
        if self.count == 0 {
            // A recorder keeps the last heartbeat of an instance that has died.
            self.count = count;
        } else if self.at.is_zero() || since > self.at + STEP * (COUNTS / 2) {
            *self = Self { count, at: since };
        } else if steps <= COUNTS / 2 {
            // The quarter lets it catch up with a route that has become slower.
            *self = Self { count, at: since.min(self.at + STEP * steps * 5 / 4) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The other clock is 7 s ahead, and its heartbeats have come on time until 20 s.
    fn steady() -> Heard {
        let mut heard = Heard::default();
        (10_000..=20_000).step_by(25).for_each(|it| heard.hear(heartbeat(ms(it + 7_000)), ms(it)));
        assert_eq!(heard.at, ms(20_000));
        heard
    }

    #[test]
    fn the_heartbeat_that_a_dead_instance_has_left_counts_for_nothing() {
        let mut heard = Heard::default();
        [0, 9, 9, 0, 9].into_iter().for_each(|count| heard.hear(count, ms(10_000)));
        assert_eq!(heard.at, Duration::ZERO);
    }

    #[test]
    fn a_heartbeat_that_was_held_up_counts_from_about_when_it_was_due() {
        let mut heard = steady();
        heard.hear(heartbeat(ms(27_100)), ms(20_900));
        assert_eq!(heard.at, ms(20_125));
    }

    #[test]
    fn an_old_heartbeat_that_comes_again_counts_for_nothing() {
        let mut heard = steady();
        heard.hear(heartbeat(ms(26_500)), ms(20_100));
        heard.hear(heartbeat(ms(27_000)), ms(20_200));
        assert_eq!(heard.at, ms(20_000));
    }

    #[test]
    fn heartbeats_count_again_after_a_silence_of_any_length() {
        for now in (20_100..40_000).step_by(25) {
            let mut heard = steady();
            [now - 25, now]
                .into_iter()
                .for_each(|it| heard.hear(heartbeat(ms(it + 7_000)), ms(it)));
            assert_eq!(heard.at, ms(now));
        }
    }
}
