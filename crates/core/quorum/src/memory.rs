//! A disk in memory, for simulation. The default is an empty disk, and a clone is an old one.

use crate::chain::Prefix;
use crate::entry::Entry;
use crate::lineage::Lineage;
use crate::store::{Batch, DiskMeta, LogMeta, Store};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::{ControlFlow, Range};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStore {
    disk: DiskMeta,
    lineage: Lineage,
    logs: BTreeMap<usize, Log>,
    fault: Option<DiskFault>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    meta: LogMeta,
    /// From index 0, for tests to look at. A recorder reads only from `first` on.
    entries: Vec<Entry>,
    first: usize,
    /// What has been copied from another store's archive.
    copied: Vec<Entry>,
}

/// How a commit fails. A store is atomic, so a torn write is one or the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum DiskFault {
    #[error("a commit failed, and none of it was stored")]
    Lost,
    #[error("a commit failed after all of it was stored")]
    Stored,
}

impl MemoryStore {
    /// A disk of a new run, as [`crate::create`] leaves it.
    pub fn whole() -> Self {
        Self { disk: DiskMeta { whole: true, ..DiskMeta::default() }, ..Self::default() }
    }

    /// Makes the next commit fail.
    pub fn fail_next_commit(&mut self, fault: DiskFault) {
        self.fault = Some(fault);
    }

    pub fn entries(&self, log: usize) -> &[Entry] {
        self.logs.get(&log).map_or(&[], |log| &log.entries)
    }

    /// Moves all to the archive that a store may, if so many entries may be served.
    pub fn archive(&mut self, log: usize, servable: u64) {
        let log = self.logs.entry(log).or_default();
        let last = log.entries[..servable.min(log.meta.settled) as usize].last();
        log.first = log.first.max(last.map_or(0, |entry| entry.replay_from as usize));
    }

    pub fn copy_archive_of(&mut self, peer: &Self) {
        for (&number, theirs) in peer.logs.iter().filter(|(_, log)| log.first > 0) {
            let own = self.logs.entry(number).or_default();
            if own.copied.len() < theirs.first {
                own.copied = theirs.entries[..theirs.first].to_vec();
            }
        }
    }
}

impl Store for MemoryStore {
    type Error = DiskFault;

    fn disk(&mut self) -> Result<DiskMeta, DiskFault> {
        Ok(self.disk)
    }

    fn lineage(&mut self) -> Result<Lineage, DiskFault> {
        Ok(self.lineage.clone())
    }

    fn set_aside(&mut self) -> Result<(), DiskFault> {
        *self = Self::default();
        Ok(())
    }

    fn meta(&mut self, log: usize) -> Result<LogMeta, DiskFault> {
        Ok(self.logs.get(&log).map(|log| log.meta).unwrap_or_default())
    }

    fn first(&mut self, log: usize) -> Result<Prefix, DiskFault> {
        let archive = self.logs.get(&log).map_or(&[][..], |log| &log.entries[..log.first]);
        let digest = archive.last().map(|entry| entry.digest).unwrap_or_default();
        Ok(Prefix { length: archive.len() as u64, digest })
    }

    fn archived(&mut self, log: usize) -> Result<u64, DiskFault> {
        Ok(self.logs.get(&log).map_or(0, |log| log.copied.len() as u64))
    }

    fn is_complete(&mut self) -> Result<bool, DiskFault> {
        Ok(true)
    }

    fn read(
        &mut self,
        log: usize,
        range: Range<u64>,
        visit: impl FnMut(Entry<&[u8]>) -> ControlFlow<()>,
    ) -> Result<(), DiskFault> {
        assert!(range.start >= self.first(log)?.length, "an archived entry is read");
        let entries = &self.entries(log)[range.start as usize..range.end as usize];
        let _ = entries.iter().map(Entry::borrowed).try_for_each(visit);
        Ok(())
    }

    fn commit(&mut self, batch: &Batch) -> Result<(), DiskFault> {
        let fault = self.fault.take();
        if fault != Some(DiskFault::Lost) {
            self.disk = batch.disk.unwrap_or(self.disk);
            batch.lineage.iter().for_each(|lineage| self.lineage.clone_from(lineage));
            for change in &batch.changes {
                let Log { meta, entries, first, copied } = self.logs.entry(change.log).or_default();
                if change.skip.is_some() {
                    (*first, *entries) = (change.keep as usize, copied.clone());
                }
                entries.truncate(change.keep as usize);
                entries.extend_from_slice(&change.entries);
                *meta = change.meta;
                assert_eq!(meta.length, entries.len() as u64, "a change leaves a gap");
            }
        }
        fault.map_or(Ok(()), Err)
    }
}
