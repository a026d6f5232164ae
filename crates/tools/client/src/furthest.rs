//! How far each column is saved, by the word of several recorders.
//!
//! A recorder may be behind, so the furthest answer counts. One that is cut off cannot tell how far
//! behind it is, so it takes two to say where a running column ends. If only one knows of that end, the
//! other two may later give a lower one. So a count that must never fall is one that two have reached.

use recorder::api::{Column, Progress};
use std::collections::HashMap;

/// Every commit is on one of any so many recorders of a zone.
pub const WITNESSES: usize = 2;

/// For each column, what the recorders have vouched for. A tick that any of them has pruned counts as
/// pruned.
#[derive(Default)]
pub struct Furthest(HashMap<Column, Known>);

struct Known {
    furthest: Progress,
    /// The count of the second furthest.
    second: Option<u64>,
    witnesses: usize,
}

impl Furthest {
    /// Takes in one recorder's columns.
    pub fn add(&mut self, columns: Vec<Progress>) {
        for progress in columns.into_iter().filter(|progress| progress.next.is_some()) {
            let new = Known { furthest: progress, second: None, witnesses: 0 };
            let Known { furthest, second, witnesses } =
                self.0.entry(progress.column).or_insert(new);
            *second = (*second).max(furthest.next.min(progress.next).filter(|_| *witnesses > 0));
            *witnesses += 1;
            let first = furthest.first.max(progress.first);
            if (progress.next, progress.stop.is_some()) > (furthest.next, furthest.stop.is_some()) {
                *furthest = progress;
            }
            furthest.first = first;
        }
    }

    /// `None` unless at least `witnesses` recorders have vouched for the column.
    pub fn get(&self, column: Column, witnesses: usize) -> Option<Progress> {
        Some(self.0.get(&column).filter(|it| it.witnesses >= witnesses)?.furthest)
    }

    /// The most ticks that two recorders have vouched for.
    pub fn shared(&self, column: Column) -> Option<u64> {
        self.0.get(&column)?.second
    }

    /// The most that two may have vouched for by now, one that has not answered among them.
    pub fn shared_at_most(&self, column: Column) -> Option<u64> {
        match self.get(column, quorum::SEATS) {
            Some(_) => self.shared(column),
            None => self.get(column, WITNESSES)?.next,
        }
    }
}
