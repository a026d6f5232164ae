//! What a recorder tells an opener once it has promised an era. Its logs then stand still.

use super::reason::Reason;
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
    /// The logs whose exhibits it wants. A reply has as many as fit.
    pub exhibits: Vec<usize>,
}

/// The answers to inquiries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Evidence {
    /// Whether the log is seen not to begin so.
    pub lacks: BTreeMap<(usize, Prefix), bool>,
    pub exhibits: BTreeMap<usize, Vec<u8>>,
}

/// A report, and the evidence that has followed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Testimony {
    pub report: Report,
    evidence: Evidence,
}

impl Testimony {
    pub fn of(report: Report) -> Self {
        Self { report, evidence: Evidence::default() }
    }

    /// Returns whether any of it is new.
    pub fn add(&mut self, Evidence { lacks, exhibits }: Evidence) -> bool {
        let size = |it: &Evidence| it.lacks.len() + it.exhibits.len();
        let before = size(&self.evidence);
        self.evidence.lacks.extend(lacks);
        self.evidence.exhibits.extend(exhibits);
        size(&self.evidence) > before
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

    pub fn exhibit(&self, log: usize) -> Option<&[u8]> {
        self.evidence.exhibits.get(&log).map(Vec::as_slice)
    }
}
