//! Whose turn it is to open an era (rule 13). No order is unsafe, but openers that race are slow.
//!
//! The lowest address goes first. It may be one that cannot reach a quorum although others can, so an
//! opener whose canvass gets no further goes to the back of the queue.

use crate::address::Address;
use core::time::Duration;

/// The lesser goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place {
    /// When it last went to the back, in milliseconds on this recorder's clock.
    yielded_at: Option<i128>,
    pub address: Address,
}

impl Place {
    /// A message's delay only makes its sender seem further back, so no two wait for each other.
    pub fn new(address: Address, rested: Option<Duration>, now: Duration) -> Self {
        let yielded_at = rested.map(|it| now.as_millis() as i128 - it.as_millis() as i128);
        Self { yielded_at, address }
    }

    pub fn rested(self, now: Duration) -> Option<Duration> {
        self.yielded_at.map(|at| Duration::from_millis((now.as_millis() as i128 - at) as u64))
    }

    /// Whether `other` should wait while this one canvasses, even if it has yet to ask for a turn.
    pub fn leads(self, other: Self) -> bool {
        self.yielded_at.is_none() || self < other
    }
}
