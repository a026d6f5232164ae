//! The tick below which a store's history is dropped.
//!
//! It comes with the chain, and so with the history that it belongs to. What is below it is deleted one
//! step late, so that a client that has begun to read at the floor can go on when that moves.

use super::Reader;
use super::directory::EARLIER_FILES;
use super::sealed::Sealed;
use crate::error::Result;
use std::cmp::Ordering;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

pub struct Floor {
    /// That of earlier plans.
    inherited: u64,
    tick: AtomicU64,
    /// It still serves the ticks from this on.
    served: AtomicU64,
    /// The volumes below this are yet to be deleted, unless it is 0.
    doomed: AtomicU64,
}

impl Floor {
    pub fn new(inherited: u64, chain: &Sealed) -> Self {
        let tick = inherited.max(chain.floor());
        Self { inherited, tick: tick.into(), served: tick.into(), doomed: 0.into() }
    }

    pub fn tick(&self) -> u64 {
        self.tick.load(SeqCst)
    }

    /// What it would be with a chain that has this floor.
    pub fn with(&self, chain: u64) -> u64 {
        self.inherited.max(chain)
    }

    pub fn served(&self) -> u64 {
        self.served.load(SeqCst)
    }

    /// The store has durably gone from one chain to the next. Returns how the floor has moved. It falls
    /// with a chain that closes gaps, since the one before may have been of another history.
    pub fn follow(&self, before: &Sealed, now: &Sealed) -> Ordering {
        let new = self.with(now.floor());
        let old = self.tick.swap(new, SeqCst);
        if new != old {
            // A store that was far behind has fetched nothing below the new floor.
            let has_all = before.head.as_ref().is_some_and(|head| !head.name.is_below(new));
            self.served.store(if has_all { old.min(new) } else { new }, SeqCst);
            self.doomed.store(if new > old { old } else { 0 }, SeqCst);
        }
        new.cmp(&old)
    }
}

impl Reader {
    pub fn floor(&self) -> u64 {
        self.floor.tick()
    }

    /// Deletes the volumes that the floor has left behind, and the files by which earlier plans were handed out.
    pub(super) fn sweep(&self) -> Result<()> {
        let doomed = self.floor.doomed.swap(0, SeqCst);
        if doomed > 0 {
            let list = std::fs::read_to_string(self.dir.join(EARLIER_FILES));
            let plans = || list.map_or(0, |list| self.shelf.drop_plans(self.roots(), &list));
            self.usage.subtract(self.at_leisure(|| self.shelf.drop_below(doomed) + plans())?);
        }
        Ok(())
    }
}
