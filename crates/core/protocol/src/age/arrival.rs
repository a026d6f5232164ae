//! When a sample reached a controller's machine, as the medium notes in the sample's annex.
//!
//! Another node's clock is dated by that moment, and not by the trigger that samples it. Otherwise the wait for the trigger
//! would count as delay, and would make ages seem up to a tick older on every leg.

use super::{RECENT_MS, Stamp};
use core::time::Duration;
use port::bytes::{Put, Take};

/// Two readings of the machine's clock, as the low bits of microseconds. Too late a time only overstates ages. So the later
/// reading counts, and one that is damaged does no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival([u32; 2]);

impl Arrival {
    pub const BYTES: usize = size_of::<Self>();

    /// For a sample that the caller already holds.
    #[inline]
    pub fn now(mut clock: impl FnMut() -> Duration) -> Self {
        Self([clock(), clock()].map(|time| (time.as_micros() as u32).wrapping_add(1)))
    }

    #[inline]
    pub fn put(self, out: &mut impl Put) {
        self.0.into_iter().for_each(|reading| out.put_array(reading.to_le_bytes()));
    }

    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self([bytes.array()?, bytes.array()?].map(u32::from_le_bytes)))
    }

    /// For a driver that looks for a freeze at `now`. Too late a time would hide some of the freeze, so the earlier
    /// reading counts.
    pub fn earliest(self, now: Duration) -> Duration {
        let ago = self.0.map(|reading| (now.as_micros() as u32).wrapping_sub(reading) as i32);
        now.saturating_sub(Duration::from_micros(ago[0].max(ago[1]).max(0) as u64))
    }

    /// None unless both readings lie between the `last` trigger and `now`.
    pub fn time(self, last: Stamp, now: Duration) -> Option<Duration> {
        let interval = Interval::new(last, now);
        interval.wait_us(self).map(|wait| now - Duration::from_micros(wait))
    }
}

/// From one trigger to the next, which samples what has arrived in between.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interval {
    end_us: u64,
    /// A sample of this interval has waited for less than this.
    length_us: u64,
}

impl Interval {
    #[inline(always)]
    pub fn new(Stamp(last): Stamp, now: Duration) -> Self {
        let end_us = now.as_secs().wrapping_mul(1_000_000).wrapping_add(now.subsec_micros().into());
        let start_us = u64::try_from(last).unwrap_or(u64::MAX).saturating_mul(1_000);
        Self { end_us, length_us: end_us.wrapping_add(1).saturating_sub(start_us) }
    }

    #[inline(always)]
    fn waits_us(self, arrival: Arrival) -> [u32; 2] {
        arrival.0.map(|reading| (self.end_us as u32).wrapping_sub(reading))
    }

    #[inline(always)]
    fn wait_us(self, arrival: Arrival) -> Option<u64> {
        let [one, other] = self.waits_us(arrival).map(u64::from);
        (one.max(other) < self.length_us).then_some(one.min(other))
    }

    /// None unless both readings lie within it.
    #[inline(always)]
    pub fn stamp(self, arrival: Arrival) -> Option<Stamp> {
        Some(Stamp((self.end_us.wrapping_sub(self.wait_us(arrival)?) / 1_000) as i64))
    }

    /// Whether a sample has been in its cell for longer than an echo is trusted.
    #[inline(always)]
    pub fn has_waited(self, arrival: Arrival) -> bool {
        const RECENT_US: u32 = RECENT_MS as u32 * 1_000;
        // A sample that has come since the end seems to have waited for nearly the whole range.
        self.waits_us(arrival).iter().all(|wait| (RECENT_US..u32::MAX - RECENT_US).contains(wait))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAST: Duration = Duration::from_micros((3 << 32) - 9_000);
    const TICK: Duration = Duration::from_millis(20);

    #[test]
    fn no_bad_bit_makes_an_arrival_earlier_than_it_was() {
        let (arrived, mut bytes) = (LAST + TICK * 3 / 4, Vec::new());
        Arrival::now(|| arrived).put(&mut bytes);
        let time = |mut bytes: &[u8]| Arrival::take(&mut bytes)?.time(Stamp::at(LAST), LAST + TICK);
        assert_eq!(time(&bytes), Some(arrived + Duration::from_micros(1)));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(time(&damaged).is_none_or(|it| it >= arrived), "bit {bit}");
        }
    }

    #[test]
    fn no_bad_bit_makes_an_arrival_later_for_a_driver() {
        let (arrived, mut bytes) = (LAST + TICK * 3 / 4, Vec::new());
        Arrival::now(|| arrived).put(&mut bytes);
        let time = |mut bytes: &[u8]| Arrival::take(&mut bytes).unwrap().earliest(LAST + TICK);
        assert_eq!(time(&bytes), arrived + Duration::from_micros(1));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(time(&damaged) <= time(&bytes), "bit {bit}");
        }
    }

    /// The trigger's own time in its place would hide a tick of a freeze.
    #[test]
    fn an_arrival_in_the_very_millisecond_of_the_last_trigger_is_believed() {
        let time = Arrival::now(|| LAST).time(Stamp::at(LAST), LAST + TICK);
        assert_eq!(time, Some(LAST + Duration::from_micros(1)));
    }

    #[test]
    fn an_arrival_that_is_not_between_two_triggers_is_not_believed() {
        let time = |at, last| Arrival::now(|| at).time(last, LAST + TICK);
        assert_eq!(time(LAST - TICK / 20, Stamp::at(LAST)), None);
        assert_eq!(time(LAST + 2 * TICK, Stamp::at(LAST)), None);
        assert_eq!(time(LAST + TICK / 2, Stamp::UNKNOWN), None);
    }
}
