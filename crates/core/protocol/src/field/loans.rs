//! A leader that has lacked a driver for its whole wait, and has not been replaced, borrows the standby's readings.
//!
//! Those are latched under the same lease as its own, and as one scan. If they come too late for that at most
//! triggers, it gives up, since the safe value would at least let the other inputs run at their full rate.

use super::LEASE;
use super::reports::Lent;
use core::time::Duration;

/// Each new attempt that failed would invent a train. So readings must first come in time for this long, unless
/// either driver has come or gone.
const TRIAL: Duration = Duration::from_secs(3);

/// Of one input.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Loan {
    /// From the other instance's last report.
    pub lent: Option<Lent>,
    /// Whether that is the input's reading at this trigger.
    pub is_taken: bool,
    /// The triggers at which it was of no use, less those since at which it was.
    misses: u32,
    /// With the last trigger that it would have missed.
    given_up: Option<Duration>,
}

impl Loan {
    pub fn are_one_fresh_scan<'a>(loans: impl Iterator<Item = &'a Self>, now: Duration) -> bool {
        let mut first = None;
        loans
            .filter(|it| it.given_up.is_none())
            .filter_map(|it| it.lent)
            .all(|it| now < it.scanned + LEASE && *first.get_or_insert(it.trigger) == it.trigger)
    }

    /// Whether it needs reports at every second tick.
    pub fn is_wanted(&self) -> bool {
        self.is_taken || self.given_up.is_some()
    }

    /// Once a trigger. Gives the reading, if it is needed and all that are needed are one whole scan.
    #[inline]
    pub fn take(
        &mut self,
        is_needed: bool,
        is_whole: bool,
        (patience, now): (u32, Duration),
    ) -> Option<Lent> {
        let Some(lent) = self.lent.filter(|_| is_needed) else {
            *self = Self { lent: self.lent, ..Self::default() };
            return None;
        };
        if let Some(last_miss) = &mut self.given_up {
            if now >= lent.scanned + LEASE {
                *last_miss = now;
            } else if now > *last_miss + TRIAL {
                (self.given_up, self.misses) = (None, 0);
            }
            return None;
        }
        self.is_taken = is_whole;
        self.misses = self.misses.saturating_add_signed(if is_whole { -1 } else { 1 });
        self.given_up = (self.misses > patience).then_some(now);
        is_whole.then_some(lent)
    }
}
