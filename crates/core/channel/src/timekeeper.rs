//! A channel's check on the timer and the time, which both channels are given and so would agree on.
//!
//! Both must lie between the channel's own readings of the clock at the last trigger and at this trigger. This holds
//! however long the process is paused, and wherever.

use core::time::Duration;

/// Periods are kept in nanoseconds times this, so that rounding adds up to a microsecond in a year.
const SCALE: u32 = 1 << 20;
/// The triggers that the timer's phase and its rounding may make up.
const SLACK: u128 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Timekeeper {
    origin_ns: u64,
    scaled_period: u64,
    jitter_ns: u64,
    /// At the last trigger.
    count: u64,
    time: Duration,
    /// The timer's clock at the last trigger, and at the one before.
    timer_ns: [u64; 2],
}

impl Timekeeper {
    pub fn new(origin_ns: u64, period_ns: f64, jitter_ns: u64) -> Self {
        let scaled_period = (period_ns * f64::from(SCALE)) as u64;
        Self { origin_ns, scaled_period, jitter_ns, timer_ns: [origin_ns; 2], ..Self::default() }
    }

    #[inline]
    pub fn accepts(
        &mut self,
        count: u64,
        now: Duration,
        (time, timer_ns): (Duration, u64),
    ) -> bool {
        let last = *self;
        (self.count, self.time, self.timer_ns) = (count, time, [timer_ns, last.timer_ns[0]]);
        let elapsed = |ns: u64| u128::from(ns.saturating_sub(last.origin_ns)) * u128::from(SCALE);
        let period = u128::from(last.scaled_period);
        let (counted, slack) = (u128::from(count) * period, SLACK * period);
        // A time service may slew a reading that was interrupted, by a tenth of the interruption.
        let slew = Duration::from_nanos(timer_ns.saturating_sub(last.timer_ns[1]) / 8);
        count > last.count
            && counted <= elapsed(timer_ns.saturating_add(last.jitter_ns)) + slack
            && counted + slack >= elapsed(last.timer_ns[0].saturating_sub(last.jitter_ns))
            && (last.time.saturating_sub(slew)..=time + slew).contains(&now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first of these triggers that a 20 ms timekeeper refuses. Each is a count, a time and the true time.
    fn first_refused(triggers: impl IntoIterator<Item = (u64, u64, u64)>) -> Option<usize> {
        let (mut keeper, at) = (Timekeeper::new(0, 2e7, 3_000_000), Duration::from_millis);
        triggers.into_iter().position(|(count, now_ms, true_ms)| {
            !keeper.accepts(count, at(now_ms), (at(true_ms), true_ms * 1_000_000))
        })
    }

    #[test]
    fn a_timer_at_twice_or_half_its_rate_is_refused_within_ten_triggers() {
        let every =
            |ms: u64| first_refused((1..1_000).map(|count| (count, count * ms, count * ms)));
        assert_eq!([every(20), every(10), every(40)], [None, Some(6), Some(5)]);
    }

    #[test]
    fn a_pause_between_a_count_and_the_channels_own_reading_is_accepted() {
        assert_eq!(first_refused([(1, 20, 20), (2, 40, 9_000), (451, 9_020, 9_020)]), None);
    }

    #[test]
    fn a_count_that_repeats_or_a_time_from_the_past_or_the_future_is_refused() {
        for wrong in [(2, 60, 60), (3, 30, 60), (3, 70, 60)] {
            assert_eq!(first_refused([(1, 20, 20), (2, 40, 40), wrong]), Some(2));
        }
    }
}
