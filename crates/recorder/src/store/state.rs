//! What the journal's records add up to: each log's metadata, and its entries that are in no block.
//!
//! Committing and replaying both go through [`State::apply`], so they cannot disagree.

use crate::error::{Error, Result};
use quorum::{Batch, DiskMeta, Entry, LogMeta};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// An entry, and when this recorder stored it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored<'a> {
    pub entry: Entry<&'a [u8]>,
    pub time_ms: u64,
}

/// One journal record.
#[derive(Serialize, Deserialize)]
struct Commit<'a> {
    time_ms: u64,
    disk: Option<DiskMeta>,
    #[serde(borrow)]
    changes: Vec<Change<'a>>,
}

#[derive(Serialize, Deserialize)]
struct Change<'a> {
    log: usize,
    meta: LogMeta,
    #[serde(borrow)]
    entries: Vec<Entry<&'a [u8]>>,
}

/// The journal record of a batch.
pub fn record<'a>(batch: &'a Batch, time_ms: u64) -> Vec<u8> {
    let change = |change: &'a quorum::Change| {
        assert_eq!(change.meta.length, change.keep + change.entries.len() as u64);
        let entries = change.entries.iter().map(Entry::borrowed).collect();
        Change { log: change.log, meta: change.meta, entries }
    };
    let changes = batch.changes.iter().map(change).collect();
    super::checked::encode(&Commit { time_ms, disk: batch.disk, changes })
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// The number of the last journal record applied.
    pub record: u64,
    pub disk: DiskMeta,
    pub logs: Vec<Log>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub meta: LogMeta,
    /// Entries below this index are in blocks, and the rest are here.
    pub sealed: u64,
    heads: Vec<Head>,
    payloads: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Head {
    /// Where the payload ends.
    end: usize,
    replay_from: u64,
    time_ms: u64,
}

impl State {
    /// Applies the journal's next record. An empty one changes nothing.
    pub fn apply(&mut self, record: &[u8]) -> Result<()> {
        self.record += 1;
        if record.is_empty() || self.try_apply(record).is_some() {
            return Ok(());
        }
        Err(Error::Damaged(format!("journal record {} does not fit the logs", self.record)))
    }

    fn try_apply(&mut self, record: &[u8]) -> Option<()> {
        let Commit { time_ms, disk, changes } = postcard::from_bytes(record).ok()?;
        self.disk = disk.unwrap_or(self.disk);
        for Change { log, meta, entries } in changes {
            let log = self.logs.get_mut(log)?;
            let keep = meta.length.checked_sub(entries.len() as u64)?;
            let settled = log.meta.settled;
            if !(settled..=log.meta.length).contains(&keep)
                || !(settled..=meta.length).contains(&meta.settled)
            {
                return None;
            }
            log.payloads.truncate(log.start(keep));
            log.heads.truncate((keep - log.sealed) as usize);
            for Entry { replay_from, payload } in entries {
                log.payloads.extend_from_slice(payload);
                log.heads.push(Head { end: log.payloads.len(), replay_from, time_ms });
            }
            log.meta = meta;
        }
        Some(())
    }
}

impl Log {
    /// `range` lies between `sealed` and the log's length.
    pub fn entries(&self, range: Range<u64>) -> impl Iterator<Item = Stored<'_>> {
        range.map(|index| {
            let Head { end, replay_from, time_ms } = self.heads[(index - self.sealed) as usize];
            let payload = &self.payloads[self.start(index)..end];
            Stored { entry: Entry { replay_from, payload }, time_ms }
        })
    }

    /// No restart reads an entry below this index, and no such entry is ever dropped.
    pub fn sealable(&self) -> u64 {
        let settled = self.meta.settled;
        let last = self.entries(settled.saturating_sub(1).max(self.sealed)..settled).next();
        last.map_or(self.sealed, |last| last.entry.replay_from.clamp(self.sealed, settled))
    }

    /// Forgets the entries below `sealed`, which are in blocks now.
    pub fn trim(&mut self, sealed: u64) {
        let (entries, bytes) = ((sealed - self.sealed) as usize, self.start(sealed));
        let (most_entries, most_bytes) = (self.heads.len(), self.payloads.len());
        self.heads.drain(..entries);
        self.heads.iter_mut().for_each(|head| head.end -= bytes);
        self.payloads.drain(..bytes);
        self.sealed = sealed;
        // A catch-up fills one log at a time, and must not leave each with room for all of it.
        self.heads.shrink_to(2 * most_entries);
        self.payloads.shrink_to(2 * most_bytes);
    }

    /// Where the payload of entry `index` starts.
    fn start(&self, index: u64) -> usize {
        let before = (index - self.sealed).checked_sub(1);
        before.map_or(0, |before| self.heads[before as usize].end)
    }
}
