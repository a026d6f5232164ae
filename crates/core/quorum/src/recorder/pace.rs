//! How fast a recorder that serves lets a peer catch up.
//!
//! Its replies share its link with the receipts that the running railway waits for. So it gives entries at twice the
//! rate at which it takes them, which a link that carries the zone can bear, and which always closes the gap.

use core::time::Duration;

const TIMES_THE_ZONE: u64 = 2;
/// Every reply may have so many entries besides.
const LEAST: u64 = 32;
/// A zone whose logs have not grown for so long has nothing to yield to, and may be waiting for that very peer.
const STILL: Duration = Duration::from_millis(150);
/// A request that comes this long after the last begins anew.
const LAPSE: Duration = Duration::from_secs(1);

/// For one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Pace {
    /// When it last asked.
    asked_at: Option<Duration>,
    /// The entries in all logs then, and when a request first found as many.
    length: u64,
    grew_at: Duration,
}

impl Pace {
    /// The most entries for a reply about so many `logs`, if all logs together now have this `length`.
    pub fn allow(&mut self, logs: usize, length: u64, now: Duration) -> u64 {
        let last = *self;
        let goes_on = last.asked_at.is_some_and(|at| now < at + LAPSE);
        let grew_at = if goes_on && length == last.length { last.grew_at } else { now };
        *self = Self { asked_at: Some(now), length, grew_at };
        // The first reply may be for a takeover, which needs the last entries of many logs.
        let taken = if goes_on { length.saturating_sub(last.length) } else { logs as u64 };
        if now >= grew_at + STILL {
            u64::MAX
        } else {
            taken.saturating_mul(TIMES_THE_ZONE).saturating_add(LEAST)
        }
    }
}
