//! The eras that a disk has been through.
//!
//! Digests tell whether two disks of a zone hold the same entries. Which of two histories came
//! later, and whether two zones are in the same one, only this list can tell (rules 12 and 14).

use crate::epoch::{Epoch, Rank};
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// So many eras are remembered. A disk from before them is judged by its digests alone.
const REMEMBERED: usize = 256;

/// The default is that of a run that has not begun.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// In rising order. Those after `opened` may never have opened anywhere.
    eras: Vec<Era>,
    /// The last era that this disk has seen open.
    pub(crate) opened: Epoch,
    /// The last era that has been dropped from the list.
    forgotten: Epoch,
    pub(crate) fate: Fate,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Era {
    /// Also the epoch in which it commits the logs that it begins with.
    pub id: Epoch,
    /// By its opener's calendar. It only tells which of two histories is tried first.
    pub unix_ms: u64,
    /// The last era before it in which a writer had any of those logs.
    pub last_used: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending {
    /// The sum of the logs' [tallies](crate::Auditor::tally), as its maker has read them.
    pub tally: u64,
    pub successor: Vec<u8>,
}

/// What a disk knows of its plan's end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Fate {
    #[default]
    Unknown,
    Accepted {
        era: Epoch,
        ending: Ending,
    },
    Ended(Ending),
}

impl Lineage {
    pub(crate) fn last(&self) -> Epoch {
        self.eras.last().map_or(Epoch::default(), |era| era.id)
    }

    /// The last era that this disk has seen open.
    pub fn opened(&self) -> Epoch {
        self.opened
    }

    /// That of a plan that begins in this era.
    pub(crate) fn founded(id: Epoch) -> Self {
        let era = Era { id, unix_ms: 0, last_used: Epoch::default() };
        Self { eras: alloc::vec![era], opened: id, ..Self::default() }
    }

    /// Whether its plan has ended, or may have.
    pub fn is_ending(&self) -> bool {
        self.fate != Fate::Unknown
    }

    /// How its plan has ended, if it knows that.
    pub(crate) fn ending(&self) -> Option<&Ending> {
        if let Fate::Ended(ending) = &self.fate { Some(ending) } else { None }
    }

    pub(crate) fn era(&self, id: Epoch) -> Option<&Era> {
        self.eras.iter().find(|era| era.id == id)
    }

    /// Whether its history has been through this era, or may have.
    pub fn knows(&self, id: Epoch) -> bool {
        id <= self.forgotten || self.era(id).is_some()
    }

    /// Whether it has been through the last era that `earlier` saw open. A disk that trades that lineage
    /// for one that has not is leaving an abandoned history.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.knows(earlier.opened)
    }

    /// The last era in which a writer has had any of these logs.
    pub fn last_used(&self, logs: impl Iterator<Item = Rank>) -> Epoch {
        let used = |log: Rank| {
            let era = self.eras.iter().rfind(|era| era.id <= log.epoch)?;
            Some(if era.id == log.epoch { era.last_used } else { era.id })
        };
        logs.filter_map(used).max().unwrap_or_default()
    }

    /// Whether the logs of a disk with the lineage `other` can be ranked with those of this history.
    /// A disk that has missed the era that is open must have nothing that would outrank its logs.
    pub(crate) fn admits(&self, other: &Self, mut epochs: impl Iterator<Item = Epoch>) -> bool {
        other.knows(self.opened) || epochs.all(|epoch| epoch < self.opened) || without!(Outranked)
    }

    /// Adds the eras that `other` has begun since this one's last opened.
    pub(crate) fn add_unopened(&mut self, other: &Self) {
        for era in &other.eras {
            if era.id > self.opened && !self.knows(era.id) {
                self.eras.insert(self.eras.partition_point(|it| it.id < era.id), era.clone());
            }
        }
        invariant!(self.eras.is_sorted_by(|a, b| a.id < b.id), "eras rise");
    }

    /// Adds the next era. None from `needed` on is forgotten.
    pub(crate) fn push(&mut self, era: Era, needed: Epoch) {
        assert!(era.id > self.last(), "every recorder that reports has promised the new era");
        self.eras.push(era);
        self.fate = Fate::Unknown;
        while self.eras.len() > REMEMBERED && self.eras[0].id < needed.min(self.opened) {
            self.forgotten = self.eras.remove(0).id;
        }
    }
}
