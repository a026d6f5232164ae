//! An upper bound on how old the readings in a row are.
//!
//! A row carries times on its holder's own clock, so it ages wherever it waits, and through pauses.
//! `link::ages` carries them between controllers, and `entry::ages` to the recorders.

mod arrival;
mod bridge;
mod echo;
mod peer;
mod slips;
mod thaw;

pub use arrival::Arrival;
pub(crate) use arrival::Interval;
pub(crate) use bridge::Bridge;
pub(crate) use echo::HORIZON_MS;
pub use echo::{Code, Dial, Echo, MAX_DRIFT_PPM, RECENT_MS, elapsed_ms};
pub(crate) use peer::{Peer, RollCall};
pub(crate) use slips::Recent;
pub use slips::{Allowance, Slips};
pub use thaw::Lead;
pub(crate) use thaw::Leads;

use core::time::Duration;

/// The time of a tick at the full rate.
pub(crate) const TICK_MS: i64 = 20;
/// A row is dated a second time only if that gains more than this.
pub(crate) const WORTH_TELLING_MS: i64 = 20;

/// A time on a node's own clock, in milliseconds, no later than some event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(i64);

impl Stamp {
    /// Before every other.
    pub const UNKNOWN: Self = Self(i64::MIN);

    #[inline]
    pub fn at(time: Duration) -> Self {
        Self(time.as_secs() as i64 * 1_000 + i64::from(time.subsec_millis()))
    }

    /// As a table of rows holds it.
    #[inline(always)]
    pub(crate) fn word(self) -> u64 {
        self.0 as u64
    }

    #[inline(always)]
    pub(crate) fn from_word(word: u64) -> Self {
        Self(word as i64)
    }

    /// An unknown one stays so.
    #[inline]
    pub fn earlier_by(self, ms: i64) -> Self {
        Self(self.0.saturating_sub(ms))
    }

    /// An unknown one stays so.
    #[inline(always)]
    pub fn later_by(self, ms: i64) -> Self {
        if self == Self::UNKNOWN { self } else { Self(self.0.saturating_add(ms)) }
    }

    /// `None` unless both are known.
    #[inline]
    pub fn ms_after(self, other: Self) -> Option<i64> {
        (self.min(other) > Self::UNKNOWN).then(|| self.0.saturating_sub(other.0))
    }

    /// `None` if it is unknown, or before the clock began.
    #[inline]
    pub fn time(self) -> Option<Duration> {
        self.0.try_into().ok().map(Duration::from_millis)
    }
}

/// When the oldest readings in a row were taken. Readings further back than one `pre` are left out,
/// since round a cycle they reach back to the start of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamps {
    /// Of readings in the row's own tick. It is never after the row was made.
    pub same_tick: Stamp,
    /// Of those, and of readings one `pre` away.
    pub oldest: Stamp,
}

impl Stamps {
    pub const UNKNOWN: Self = Self::of(Stamp::UNKNOWN);

    pub const fn of(reading: Stamp) -> Self {
        Self { same_tick: reading, oldest: reading }
    }

    /// How much later `same_tick` is than `oldest`, or less.
    #[inline]
    pub fn lag_ms(self) -> u16 {
        self.same_tick.0.saturating_sub(self.oldest.0).clamp(0, u16::MAX.into()) as u16
    }

    /// The reverse of [`Self::lag_ms`].
    #[inline]
    pub fn lagging(oldest: Stamp, lag_ms: u16) -> Self {
        let lag_ms = if oldest == Stamp::UNKNOWN { 0 } else { lag_ms.into() };
        Self { same_tick: Stamp(oldest.0 + lag_ms), oldest }
    }

    /// The better of two bounds for one row.
    #[inline(always)]
    pub fn or_later(self, other: Self) -> Self {
        Self {
            same_tick: self.same_tick.max(other.same_tick),
            oldest: self.oldest.max(other.oldest),
        }
    }

    /// Takes in a row that is used in its own tick.
    #[inline(always)]
    pub fn include(&mut self, row: Self) {
        self.same_tick = self.same_tick.min(row.same_tick);
        self.oldest = self.oldest.min(row.oldest);
    }

    /// Takes in the `same_tick` of a row that is used a tick later.
    #[inline(always)]
    pub fn include_previous(&mut self, same_tick: Stamp) {
        self.oldest = self.oldest.min(same_tick);
    }
}
