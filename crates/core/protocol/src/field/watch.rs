//! What is known of one input's safe values. Drivers and instances each add to it, and hand it to
//! each other, so it outlives either of them.
//!
//! An *alarm* is a time after which the safe value has to be latched. It is raised for a *train*, when
//! a driver reads that value, and for a *gap*, when one may have passed unread. It is dated when it is
//! raised, so no earlier receipt covers it.

use super::SAME_TRAIN;
use super::cells::{put_time, take_time};
use alloc::vec::Vec;
use core::time::Duration;

/// Zero stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    /// The latest alarm of each kind, unless it has a receipt.
    pub(super) train: Duration,
    pub(super) gap: Duration,
    /// A train that is logged with this time or a later one stands for the latest.
    pub(super) same_from: Duration,
    /// When a driver last reported the safe value, or [`SAME_TRAIN`] before an alarm that was latched here since.
    pub(super) seen: Duration,
    /// Alarms up to this time are committed.
    pub(super) receipt: Duration,
}

impl Watch {
    /// All that either knows. Both must be of one machine.
    #[inline]
    pub fn merged(self, other: Self) -> Self {
        let receipt = self.receipt.max(other.receipt);
        let held = |alarm: Duration| if alarm > receipt { alarm } else { Duration::ZERO };
        let (train, gap) = (held(self.train.max(other.train)), held(self.gap.max(other.gap)));
        let same_from = if train.is_zero() { train } else { self.same_from.max(other.same_from) };
        Self { train, gap, same_from, seen: self.seen.max(other.seen), receipt }
    }

    /// For a train that has just been read. Another driver may have reported it a little earlier, but not
    /// nearer to the alarm before.
    pub(super) fn raise_read(&mut self, now: Duration) {
        let since = now.saturating_sub(self.alarm().max(self.receipt));
        (self.train, self.same_from) = (now, now - SAME_TRAIN.min(since / 2));
        // Its scan counts as old as it may be. A train that did would pass for one that is logged.
        self.seen = self.seen.max(now);
    }

    /// For one that the other instance has told of.
    pub(super) fn raise_told(&mut self, now: Duration) {
        (self.train, self.same_from) = (now, now);
    }

    pub(super) fn settle(&mut self, receipt: Duration) {
        *self = self.merged(Self { receipt, ..Self::default() });
    }

    /// For an alarm that has taken a tick here, which stands for all trains before it.
    pub(super) fn set_latched(&mut self, alarm: Duration) {
        self.seen = self.seen.max(alarm.saturating_sub(SAME_TRAIN));
    }

    /// The latest that is held.
    pub(super) fn alarm(self) -> Duration {
        self.train.max(self.gap)
    }

    /// When the train that it holds came. One that it was told of is no news to the other.
    pub(super) fn arrival(self) -> Duration {
        self.train.min(self.seen)
    }

    /// A train up to [`SAME_TRAIN`] after this time needs no tick of its own. A receipt stands for none, since
    /// a clear track gets one too: from a move, or for a standby's gap.
    pub(super) fn last_safe(self) -> Duration {
        self.alarm().max(self.seen)
    }

    pub(super) fn put(self, out: &mut Vec<u8>) {
        [self.train, self.gap, self.same_from, self.seen, self.receipt]
            .into_iter()
            .for_each(|it| put_time(out, it));
    }

    #[inline]
    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut time = || take_time(bytes);
        Some(Self {
            train: time()?,
            gap: time()?,
            same_from: time()?,
            seen: time()?,
            receipt: time()?,
        })
    }
}
