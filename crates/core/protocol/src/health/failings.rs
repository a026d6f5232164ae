//! What only an instance can know of itself: that it has stood still, and what it lacked when it was replaced.
//!
//! Its supervisor may have stood still with it, and then has seen nothing.

use crate::field::LEASE;
use core::time::Duration;
use serde::{Deserialize, Serialize};

/// So long without a trigger is a stall of all its streams.
pub const STALL: Duration = Duration::from_secs(1);
/// So long may cost it the lead.
const LAPSE: Duration = Duration::from_millis(60);
/// It hears of a takeover within this time of running again.
const LATELY: Duration = Duration::from_millis(500);

/// Why a leader was replaced although its process lived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failing {
    StoodStill,
    /// It lacked a driver that the other instance had.
    NoDriver,
    /// It was a standby, and its home was ready to lead again.
    WentHome,
    /// It resigned, at the word of its host or of an operator.
    HandedOver,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lapses {
    triggered: Option<Duration>,
    /// The end and the length of the longest that is recent, or else of the last.
    longest: (Duration, Duration),
}

impl Lapses {
    /// At each trigger. Gives the start and the end, in milliseconds, of a stall that ends with it.
    #[inline]
    pub fn observe(&mut self, now: Duration) -> Option<[u64; 2]> {
        let last = self.triggered.replace(now)?;
        let length = now.saturating_sub(last);
        if length >= LAPSE && length >= self.recent(now) {
            self.longest = (now, length);
        }
        (length >= STALL).then(|| [last, now].map(|it| it.as_millis() as u64))
    }

    #[inline]
    pub fn has_just_ended(&self, now: Duration) -> bool {
        self.longest.0 == now && !self.longest.1.is_zero()
    }

    fn recent(&self, now: Duration) -> Duration {
        let (end, length) = self.longest;
        if now <= end + LATELY { length } else { Duration::ZERO }
    }

    /// After a lapse of a whole lease, its drivers seem to be gone although they are not.
    pub fn failing(&self, now: Duration, lacks_more: bool) -> Option<Failing> {
        match self.recent(now) {
            lapse if lacks_more && lapse < LEASE => Some(Failing::NoDriver),
            Duration::ZERO => None,
            _ => Some(Failing::StoodStill),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After triggers at these times: the last stall, and its failing with and without all drivers.
    fn after(times_ms: &[u64]) -> (Option<[u64; 2]>, [Option<Failing>; 2]) {
        let (mut lapses, at) = (Lapses::default(), Duration::from_millis);
        let stall = times_ms.iter().filter_map(|&ms| lapses.observe(at(ms))).last();
        (stall, [false, true].map(|it| lapses.failing(at(times_ms[times_ms.len() - 1]), it)))
    }

    #[test]
    fn a_recent_lapse_is_the_failing_unless_it_is_too_short_to_account_for_a_missing_driver() {
        let (still, driver) = (Some(Failing::StoodStill), Some(Failing::NoDriver));
        assert_eq!(after(&[5_000, 5_020]), (None, [None, driver]));
        assert_eq!(after(&[0, 80, 100]), (None, [still, driver]));
        assert_eq!(after(&[0, 20, 3_020, 3_100]), (Some([20, 3_020]), [still, still]));
        let long_ago = [0].into_iter().chain((300..900).step_by(20));
        assert_eq!(after(&alloc::vec::Vec::from_iter(long_ago)), (None, [None, driver]));
    }
}
