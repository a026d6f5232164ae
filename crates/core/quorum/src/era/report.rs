//! What a recorder tells an opener once it has promised an era. Its logs then stand still.

use super::reason::Reason;
use super::replay::{Piece, Progress, Task};
use crate::chain::{Digest, Prefix};
use crate::claim::Claims;
use crate::epoch::{Epoch, Vote};
use crate::lineage::Lineage;
use crate::standing::Standing;
use crate::store::LogMeta;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Report {
    pub era: Epoch,
    /// The start that reports.
    pub attempt: Epoch,
    pub seat: u8,
    pub standing: Standing,
    /// Whether it knows that its disk has lost nothing, even if it has started since.
    pub is_intact: bool,
    pub lineage: Lineage,
    /// Why it is closed, if it knows.
    pub reason: Option<Reason>,
    pub logs: Vec<LogReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub meta: LogMeta,
    /// Of the settled entries, and of those that the log's rank counts.
    pub settled: Digest,
    pub end: Digest,
    pub receipt: Option<Vote>,
    pub claims: Claims,
    pub summary: Vec<u8>,
}

impl LogReport {
    pub fn settled(&self) -> Prefix {
        Prefix { length: self.meta.settled, digest: self.settled }
    }

    pub fn end(&self) -> Prefix {
        Prefix { length: self.meta.rank().length, digest: self.end }
    }
}

/// What an audit asks of a recorder that has reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// Does each of these logs begin so?
    pub prefixes: Vec<(usize, Prefix)>,
    /// What does a replay of each of these logs read from this index on? A reply has as much as fits.
    pub pieces: Vec<(usize, u64)>,
    pub replay: Option<Task>,
}

/// The answers to inquiries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// Whether the log is seen not to begin so.
    pub lacks: BTreeMap<(usize, Prefix), bool>,
    pub pieces: BTreeMap<(usize, u64), Piece>,
    /// By name.
    pub replays: BTreeMap<u64, Progress>,
}

/// A report, and the evidence that has followed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Testimony {
    pub report: Report,
    evidence: Evidence,
}

/// Without its logs. A recorder sums its state at every step (rule 27), and an opener's are megabytes.
impl core::hash::Hash for Testimony {
    fn hash<H: core::hash::Hasher>(&self, state: &mut H) {
        let Report { era, attempt, seat, standing, is_intact, lineage, .. } = &self.report;
        (era, attempt, seat, standing, is_intact, lineage).hash(state);
    }
}

impl Testimony {
    pub fn of(report: Report) -> Self {
        Self { report, evidence: Evidence::default() }
    }

    /// Returns whether any of it is new.
    pub fn add(&mut self, Evidence { lacks, pieces, replays }: Evidence) -> bool {
        let size = |it: &Evidence| it.lacks.len() + it.pieces.len();
        let before = size(&self.evidence);
        self.evidence.lacks.extend(lacks);
        self.evidence.pieces.extend(pieces);
        let mut is_new = size(&self.evidence) > before;
        for (name, progress) in replays {
            is_new |= self.evidence.replays.entry(name).or_default().add(progress);
        }
        is_new
    }

    /// Whether a log begins with `prefix`, as far as can be seen. None until it has been asked.
    pub fn holds(&self, log: usize, prefix: Prefix) -> Option<bool> {
        let own = &self.report.logs[log];
        match [Prefix::default(), own.settled(), own.end()]
            .iter()
            .find(|it| it.length == prefix.length)
        {
            _ if prefix.length > own.meta.length => Some(false),
            _ if without!(AuditDigest) => Some(true),
            Some(own) => Some(*own == prefix),
            None => self.evidence.lacks.get(&(log, prefix)).map(|lacks| !lacks),
        }
    }

    pub fn piece(&self, log: usize, from: u64) -> Option<&Piece> {
        self.evidence.pieces.get(&(log, from))
    }

    pub fn has_replayed(&self) -> bool {
        !self.evidence.replays.is_empty()
    }

    pub fn progress(&self, name: u64) -> Option<&Progress> {
        self.evidence.replays.get(&name)
    }
}
