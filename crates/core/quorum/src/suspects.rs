//! Keeps one faulty recorder from making a writer start again for ever (rule 26).
//!
//! Not to hear a recorder is always safe, since any sample may be lost. It only must not last once the
//! other two are not enough.

use crate::SEATS;

/// A recorder that has spoilt so many epochs in a row, all by itself, is not heard.
const STRIKES: u8 = 3;
/// Triggers that go well, after which earlier strikes are forgotten.
const CALM: u32 = 50;
/// Triggers that go well, after which a recorder is heard again: a minute.
const SHUNNED_FOR: u32 = 3_000;
/// Triggers in a row with no progress, after which a recorder is heard again.
const STALLED: u32 = 50;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Suspects {
    strikes: [u8; SEATS],
    shunned: Option<usize>,
    /// Both count triggers since the last strike.
    calm: u32,
    stalled: u32,
}

impl Suspects {
    /// The seat that is not to be heard.
    #[inline]
    pub fn shunned(&self) -> Option<usize> {
        self.shunned
    }

    /// Whether no recorder has a strike. The passing of triggers then changes nothing.
    pub fn is_empty(&self) -> bool {
        self.strikes == [0; SEATS]
    }

    /// The word of this recorder alone has cost the writer an epoch.
    pub fn strike(&mut self, seat: usize) {
        self.strikes[seat] = self.strikes[seat].saturating_add(1);
        (self.calm, self.stalled) = (0, 0);
        if self.strikes[seat] >= STRIKES && !without!(Shunning) {
            self.shunned = Some(seat);
        }
    }

    /// Once for each trigger.
    #[inline]
    pub fn pass(&mut self, goes_well: bool) {
        self.calm = self.calm.saturating_add(goes_well.into());
        self.stalled = if goes_well { 0 } else { self.stalled.saturating_add(1) };
        if self.shunned.is_none() && self.calm >= CALM {
            self.strikes = [0; SEATS];
        } else if self.calm >= SHUNNED_FOR || self.stalled >= STALLED {
            // It keeps its strikes, so one more is enough.
            (self.shunned, self.calm) = (None, 0);
        }
    }
}
