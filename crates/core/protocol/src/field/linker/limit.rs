//! How old a link's value may be.

use core::time::Duration;
use serde::{Deserialize, Serialize};

/// One limit for each of a value's [two times](crate::age::Stamps). A lamp that reads the link through a `pre` takes
/// over only the second time, so such a lamp shortens only the second limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkLimit {
    pub oldest_ms: u64,
    pub same_tick_ms: u64,
}

impl LinkLimit {
    /// From when a value with these [times](crate::field::Saved) must not be latched.
    #[inline]
    pub fn expiry(self, born: Duration, lag_ms: u16) -> Duration {
        let same_tick_ms = self.same_tick_ms.saturating_add(lag_ms.into());
        born + Duration::from_millis(self.oldest_ms.min(same_tick_ms))
    }
}
