//! How far a store's chain of volumes has come in each of its logs.

use super::Settings;
use super::state::Log;
use super::tally::Tally;
use crate::error::{Error, Result};
use quorum::{Digest, Prefix};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use volumes::{Column, Cut, Extent, Head, Name, Stop};

/// Where an earlier plan left a column, and so where an empty log takes it up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub tick: u64,
    pub stop: Option<Stop>,
}

pub type Origins = BTreeMap<Column, Origin>;

/// Where a zone's columns are, and where they begin.
pub struct Layout {
    /// By log, before any entry.
    pub origins: Vec<Tally>,
    /// Each column's log and slot.
    pub homes: FxHashMap<Column, (usize, usize)>,
    /// Each column's controller.
    pub owners: Arc<FxHashMap<Column, u32>>,
}

impl Layout {
    pub fn new(Settings { columns, controllers, origins, .. }: &Settings) -> Self {
        let extent = |&column: &Column| {
            let Origin { tick, stop } = origins.get(&column).copied().unwrap_or_default();
            Extent { column, next: tick, last_ms: None, stop }
        };
        let (mut homes, mut tallies) = (FxHashMap::default(), Vec::new());
        for (log, columns) in columns.iter().enumerate() {
            let mut extents = Vec::from_iter(columns.iter().map(extent));
            extents.sort_by_key(|it| it.column);
            homes.extend(extents.iter().enumerate().map(|(slot, it)| (it.column, (log, slot))));
            tallies.push(Tally { extents });
        }
        let owners = homes.iter().map(|(&column, &(log, _))| (column, controllers[log])).collect();
        Self { origins: tallies, homes, owners: Arc::new(owners) }
    }

    /// Whether a volume is of a zone with these logs.
    pub fn fits(&self, head: &Head) -> bool {
        (head.contents.cuts.len(), head.contents.columns.len())
            == (self.origins.len(), self.homes.len())
            && head.extents().all(|it| self.homes.contains_key(&it.column))
    }
}

/// The last volume of a chain, by log.
pub struct Sealed {
    pub head: Option<Head>,
    pub cuts: Vec<Prefix>,
    pub tallies: Vec<Tally>,
    checksum: u64,
}

impl Sealed {
    /// The head must [fit](Layout::fits).
    pub fn new(layout: &Layout, head: Option<Head>) -> Self {
        let mut tallies = layout.origins.clone();
        let mut cuts = vec![Prefix::default(); tallies.len()];
        if let Some(head) = &head {
            let prefix = |it: &Cut| Prefix { length: it.entries, digest: Digest(it.digest) };
            cuts = head.contents.cuts.iter().map(prefix).collect();
            for extent in head.extents() {
                let (log, slot) = layout.homes[&extent.column];
                tallies[log].extents[slot] = extent;
            }
        }
        let sealed = Self { head, cuts, tallies, checksum: 0 };
        Self { checksum: sealed.sum(), ..sealed }
    }

    fn sum(&self) -> u64 {
        let appendix = self.head.as_ref().map(|head| head.contents.appendix());
        let extents = Vec::from_iter(self.tallies.iter().map(|tally| &tally.extents));
        xxhash_rust::xxh3::xxh3_64(&super::checked::encode(&(
            &self.head, appendix, &self.cuts, extents,
        )))
    }

    /// The next volume takes its links and its floor from here.
    pub fn check(&self) -> Result<()> {
        let flaw = || Error::Faulty("the index of its last volume has changed in memory".into());
        (self.checksum == self.sum()).then_some(()).ok_or_else(flaw)
    }

    pub fn base(&self) -> Option<Name> {
        self.head.as_ref()?.contents.base
    }

    pub fn floor(&self) -> u64 {
        self.head.as_ref().map_or(0, Head::floor)
    }

    /// Whether the log goes on from the chain. If it does not, it has skipped entries that only a
    /// peer's chain has.
    pub fn leads_into(&self, number: usize, log: &Log) -> bool {
        log.prefix(self.cuts[number].length) == Some(self.cuts[number])
    }

    /// Whether no column of a log is further in `other` than here.
    pub fn reaches(&self, log: usize, other: &Tally) -> bool {
        self.tallies[log].extents.iter().zip(&other.extents).all(|(a, b)| a.next >= b.next)
    }

    /// Whether it has all that `other` has, and should take its place. All recorders judge alike, so
    /// their chains come together again after two have sealed at once.
    pub fn outranks(&self, other: &Self) -> bool {
        let rank = |it: &Self| {
            let entries: u64 = it.cuts.iter().map(|cut| cut.length).sum();
            (entries, it.head.as_ref().map(|head| (head.contents.number, head.name)))
        };
        self.cuts.iter().zip(&other.cuts).all(|(ours, theirs)| ours.length >= theirs.length)
            && rank(self) > rank(other)
    }
}

pub fn cut(Prefix { length, digest }: Prefix) -> Cut {
    Cut { entries: length, digest: digest.0 }
}
