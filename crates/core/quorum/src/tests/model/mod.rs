//! An exhaustive check of the real state machines on one log, at small sizes.
//!
//! Whatever was ever shown or sent stays available, and a step may take in any of it: that covers
//! loss, repeats, reordering and any delay. Every boot of the writer stays alive, so a crash is a
//! boot that takes no more steps. Two things are checked in every state:
//!
//! - No two nodes have ever called different entries committed at one index.
//! - Stopping everything and recovering finds every such entry, also with one more disk lost. It may
//!   refuse only two branches of a boot that was put back with its memory, each on one disk.
//!
//! The messages that open an era are taken in step here. `linked` takes them in any order.

mod moves;
mod restore;
mod scenarios;
mod search;

use super::rules::Rule;
pub use restore::Witness;
pub use search::{Harm, Violation};
use std::ops::Range;

/// How much may happen.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// For each boot of the writer, how many entries it may append. Later boots have higher nonces.
    pub boots: &'static [u8],
    /// The highest epoch counter, counted from the era's. Above 1, a boot that is superseded starts again.
    pub counters: u64,
    /// How many entries a writer holds.
    pub tail: usize,
    /// Whether recorders sample each other, and so find marks and catch up.
    pub peers: bool,
    /// Whether the first two boots are one, which is put back with its memory. They share a nonce.
    pub image: bool,
    /// The recorder restarts, in order. The first hits seat 0, by symmetry, and later ones any.
    pub faults: &'static [Fault],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A recorder restarts on its own disk.
    Restart,
    /// The same, and it knows that.
    Continue,
    /// No restart: a recorder that serves writes off seat 2, with the other one that serves.
    WriteOff,
    /// On an empty disk, once every earlier loss has been merged.
    Empty,
    /// The same for seat 1, on a new machine. The old one may then start beside any disk that seat 0 has had.
    Replace,
    /// A spare takes seat 2 once the others have written that off, and have the same entries. It is a guess, so another disk may be old meanwhile.
    Repair,
    /// On any disk that it has ever had, once every earlier loss has been merged.
    Old,
    /// On an empty disk, with no regard for earlier losses.
    EmptyTooSoon,
    /// All three stop, are recovered and read, and start again.
    Recover,
    /// So many disks at once, from seat 0 on. It must be the only fault, and the last boot of the
    /// writer begins with it.
    Restore(usize, Witness),
}

impl Scenario {
    pub const fn of(boots: &'static [u8]) -> Self {
        Self { boots, counters: 1, tail: 2, peers: false, image: false, faults: &[] }
    }

    pub const fn with_peers(self) -> Self {
        Self { peers: true, ..self }
    }

    pub const fn with_image(self) -> Self {
        Self { image: true, ..self }
    }

    pub const fn with(self, faults: &'static [Fault]) -> Self {
        Self { faults, ..self }
    }

    pub const fn with_short_tail(self) -> Self {
        Self { tail: 1, ..self }
    }

    pub const fn with_retries(self) -> Self {
        Self { counters: 2, ..self }
    }

    fn restores(&self) -> bool {
        matches!(self.faults, [Fault::Restore(..)])
    }

    /// Whether a past disk may still matter, after so many faults.
    fn uses_backups(&self, faults: u8) -> bool {
        let mut to_come = self.faults[faults.into()..].iter();
        to_come.any(|it| matches!(it, Fault::Old | Fault::Restore(..)))
            || self.faults.contains(&Fault::Replace)
    }

    /// Whether a start may do with one peer.
    fn skips_peers(&self) -> bool {
        self.faults.iter().any(|it| matches!(it, Fault::Continue | Fault::WriteOff))
    }

    /// The boots that may take steps, after so many faults.
    fn live_boots(&self, faults: u8) -> Range<usize> {
        let all = self.boots.len();
        match faults {
            _ if !self.restores() => 0..all,
            0 => 0..all - 1,
            _ => all - 1..all,
        }
    }

    fn entries(&self) -> usize {
        let lost = if self.image { self.boots[0].min(self.boots[1]) } else { 0 };
        (self.boots.iter().sum::<u8>() - lost).into()
    }

    /// Searches every state, with `removed` taken out of the state machines.
    pub fn check(self, removed: Option<Rule>) -> Result<(), Violation> {
        let (outcome, summary) = super::rules::removing(removed, || search::search(self));
        println!("{self:?} without {removed:?}: {summary:?}");
        assert!(
            outcome.is_err() || summary.most_committed == self.entries(),
            "nothing was exercised"
        );
        outcome
    }
}
