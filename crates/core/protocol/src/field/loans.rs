//! A leader that has lacked a driver for its whole wait, and has not been replaced, borrows the standby's readings.
//!
//! Those are latched under the same lease as its own, and as one scan. If they come too late for that at most
//! triggers, it gives up, since the safe value would at least let the other inputs run at their full rate.

use super::LEASE;
use super::reports::Lent;
use core::time::Duration;

/// Of one input.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Loan {
    /// From the other instance's last report.
    pub lent: Option<Lent>,
    /// Whether that is the input's reading at this trigger.
    pub is_taken: bool,
    /// The triggers at which it was of no use, less those since at which it was.
    misses: u32,
    /// Until either driver comes or goes. Each new attempt that failed would invent a train.
    is_given_up: bool,
}

impl Loan {
    pub fn are_one_fresh_scan<'a>(loans: impl Iterator<Item = &'a Self>, now: Duration) -> bool {
        let mut first = None;
        loans
            .filter(|it| !it.is_given_up)
            .filter_map(|it| it.lent)
            .all(|it| now < it.scanned + LEASE && *first.get_or_insert(it.trigger) == it.trigger)
    }

    /// Once a trigger. Gives the reading and its time, if it is needed and all that are needed are one whole scan.
    #[inline]
    pub fn take(
        &mut self,
        is_needed: bool,
        is_whole: bool,
        patience: u32,
    ) -> Option<(u64, Duration)> {
        let Some(lent) = self.lent.filter(|_| is_needed) else {
            *self = Self { lent: self.lent, ..Self::default() };
            return None;
        };
        self.is_taken = is_whole && !self.is_given_up;
        self.misses = self.misses.saturating_add_signed(if self.is_taken { -1 } else { 1 });
        self.is_given_up |= self.misses > patience;
        self.is_taken.then_some((lent.bits, lent.scanned))
    }
}
