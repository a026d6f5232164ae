//! How far each column is saved, by the word of several recorders.
//!
//! A recorder may be behind, so the furthest answer counts. One that is cut off cannot tell how far
//! behind it is, so it takes two to say where a running column ends. Even then the third may alone know of
//! later commits, and have shown them. But one of the two has those on its disk, which bounds them.

use recorder::api::{Column, Progress};
use std::collections::HashMap;

/// Every commit is on one of any so many recorders of a zone.
pub const WITNESSES: usize = 2;

/// For each column, what the recorders have vouched for, and how many. A tick that any of them has pruned counts as
/// pruned.
#[derive(Default)]
pub struct Furthest(HashMap<Column, (Progress, usize)>);

impl Furthest {
    /// Takes in one recorder's columns.
    pub fn add(&mut self, columns: Vec<Progress>) {
        for progress in columns.into_iter().filter(|progress| progress.next.is_some()) {
            let (known, witnesses) = self.0.entry(progress.column).or_insert((progress, 0));
            let stored = known.stored.zip(progress.stored).map(|(a, b)| a.max(b));
            *known = Progress { stored, ..further(*known, progress) };
            *witnesses += 1;
        }
    }

    /// `None` unless at least `witnesses` recorders have vouched for the column. Its `stored` is the most that
    /// any recorder may have shown before they were asked, if that is known.
    pub fn get(&self, column: Column, witnesses: usize) -> Option<Progress> {
        let &(progress, witnesses) = self.0.get(&column).filter(|it| it.1 >= witnesses)?;
        let stored = match witnesses {
            quorum::SEATS => progress.next,
            WITNESSES => progress.stored,
            _ => None,
        };
        Some(Progress { stored, ..progress })
    }

    /// Joins two answers of [`Self::get`]. Either's bound holds for the time of the earlier.
    pub fn renew(known: &mut Progress, other: Progress) {
        let stored = known.stored.into_iter().chain(other.stored).min();
        *known = Progress { stored, ..further(*known, other) };
    }

    /// Whether such an answer has every tick below `to` that a client had been shown.
    pub fn is_sure(known: &Progress, to: u64) -> bool {
        known.next >= Some(known.stored.map_or(to, |it| it.min(to)))
    }
}

fn further(a: Progress, b: Progress) -> Progress {
    let further = std::cmp::max_by_key(b, a, |it| (it.next, it.stop.is_some()));
    Progress { first: a.first.max(b.first), ..further }
}
