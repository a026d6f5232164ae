//! What a recorder needs of its disk.

use crate::SEATS;
use crate::chain::{Digest, Prefix};
use crate::entry::{Entries, Entry};
use crate::epoch::{Epoch, Instance, Rank};
use crate::lineage::Lineage;
use alloc::vec::Vec;
use core::ops::{ControlFlow, Range};
use serde::{Deserialize, Serialize};

/// One recorder's disk. After any error the recorder stops, and its process should exit.
///
/// A store may move the entries below the `replay_from` of one that may be served (see
/// [`crate::Recorder::servable`]) to an *archive*, which stores copy from each other by themselves.
pub trait Store {
    type Error;

    /// An empty disk has the default.
    fn disk(&mut self) -> Result<DiskMeta, Self::Error>;

    /// An empty disk has the default.
    fn lineage(&mut self) -> Result<Lineage, Self::Error>;

    /// A log that was never written has the default.
    fn meta(&mut self, log: usize) -> Result<LogMeta, Self::Error>;

    /// The entries before the first that can be read.
    fn first(&mut self, log: usize) -> Result<Prefix, Self::Error>;

    /// How many entries its archive has. The log may [skip](Change::skip) to the first of any
    /// store that is no further on.
    fn archived(&mut self, log: usize) -> Result<u64, Self::Error>;

    /// Whether its archive has all that it should. Until then the recorder does not count.
    fn is_complete(&mut self) -> Result<bool, Self::Error>;

    /// Visits the entries of `range`, which is between the log's first and its end, in order until
    /// `visit` breaks. A missing or damaged entry is an error.
    fn read(
        &mut self,
        log: usize,
        range: Range<u64>,
        visit: impl FnMut(Entry<&[u8]>) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;

    /// Applies all of `batch` or none of it. It is durable when this returns `Ok`.
    fn commit(&mut self, batch: &Batch) -> Result<(), Self::Error>;

    /// Becomes an empty disk. What it held is of another history, and should be kept for its owner.
    fn set_aside(&mut self) -> Result<(), Self::Error>;
}

/// Where a replay of the first `length` entries of a log begins, and their digest. None if the last
/// of them is deep in the archive.
pub(crate) fn look_up<S: Store>(
    store: &mut S,
    log: usize,
    length: u64,
) -> Result<Option<(u64, Digest)>, S::Error> {
    let first = store.first(log)?;
    let mut found = (length == first.length).then_some((length, first.digest));
    if length > first.length {
        store.read(log, length - 1..length, |entry| {
            found = Some((entry.replay_from.max(first.length), entry.digest));
            ControlFlow::Break(())
        })?;
    }
    Ok(found)
}

pub(crate) fn read_all<S: Store>(
    store: &mut S,
    log: usize,
    range: Range<u64>,
) -> Result<Vec<Entry>, S::Error> {
    let mut entries = Vec::new();
    if !range.is_empty() {
        store.read(log, range, |entry| {
            entries.push(entry.owned());
            ControlFlow::Continue(())
        })?;
    }
    Ok(entries)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "PackedDisk", into = "PackedDisk")]
pub struct DiskMeta {
    /// Set when the run is created and after a merge, so an empty disk lacks it (rule 9).
    pub whole: bool,
    /// The latest known start number of each seat (rule 8).
    pub starts: [u64; SEATS],
    /// Whether the start that has this disk's own number has been open in an era.
    pub has_served: bool,
    /// It has met a sign of two histories, and waits for an audit that replays the logs (rule 17).
    pub doubts: bool,
    /// The seat whose number in `starts` is one that no start of it has had (rule 19).
    pub written_off: Option<u8>,
    /// Its peers knew of a later start than it did, and it has not served since (rule 16).
    pub was_put_back: bool,
    /// It has been written off, and a peer may not yet have ended that (rule 22).
    pub is_recalled: bool,
    /// It last served in a recovery, perhaps beside a stand-in for a peer's disk.
    pub was_recovered: bool,
    /// By seat, whether the other peer may still hold a write-off of it (rule 23).
    pub unended: [bool; SEATS],
    /// By seat, the [machine](crate::Machine) that may. Its own is the last that was let into its seat.
    pub machines: [u32; SEATS],
}

/// Release 0.4.0 stored only `doubts` in the last field, whose encoding is one byte for as long as it is small.
type PackedDisk = (bool, [u64; SEATS], bool, u128);

const UNENDED_AT: [u32; SEATS] = [5, 6, 7];
const MACHINES_AT: [u32; SEATS] = [9, 41, 73];

impl From<PackedDisk> for DiskMeta {
    fn from((whole, starts, has_served, last): PackedDisk) -> Self {
        let flag = |bit: u32| last >> bit & 1 == 1;
        Self {
            whole,
            starts,
            has_served,
            doubts: flag(0),
            written_off: (last as u8 >> 1 & 3).checked_sub(1),
            was_put_back: flag(3),
            is_recalled: flag(4),
            was_recovered: flag(8),
            unended: UNENDED_AT.map(flag),
            machines: MACHINES_AT.map(|bit| (last >> bit) as u32),
        }
    }
}

impl From<DiskMeta> for PackedDisk {
    fn from(disk: DiskMeta) -> Self {
        let flags = [
            (0, disk.doubts),
            (3, disk.was_put_back),
            (4, disk.is_recalled),
            (8, disk.was_recovered),
        ];
        let flags = flags.into_iter().chain(UNENDED_AT.into_iter().zip(disk.unended));
        let fields = flags
            .map(|(bit, flag)| (bit, u32::from(flag)))
            .chain([(1, disk.written_off.map_or(0, |it| u32::from(it) + 1))])
            .chain(MACHINES_AT.into_iter().zip(disk.machines));
        let last = fields.fold(0, |last, (bit, field)| last | u128::from(field) << bit);
        (disk.whole, disk.starts, disk.has_served, last)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogMeta {
    /// The highest epoch promised (rule 2).
    pub promised: Epoch,
    /// The entries are a prefix of this epoch's log.
    pub epoch: Epoch,
    pub length: u64,
    /// This many entries were committed in `epoch` or before. They are never dropped.
    pub settled: u64,
    /// The log is being copied, and may still lack entries that `epoch` adopted (rule 5).
    pub partial: bool,
}

impl LogMeta {
    /// A partial log counts as no log at all.
    pub fn rank(&self) -> Rank {
        if self.partial && !without!(PartialHasNoRank) {
            return Rank::default();
        }
        Rank { epoch: self.epoch, length: self.length }
    }

    /// Whether the recorder may give a receipt for the log (rule 3).
    pub(crate) fn is_receipt(&self) -> bool {
        !self.partial && (self.promised == self.epoch || without!(ReceiptOnlyIfPromised))
    }
}

/// One group commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    pub disk: Option<DiskMeta>,
    pub lineage: Option<Lineage>,
    /// At most one for each log, in rising order of log.
    pub changes: Vec<Change>,
}

/// Drop the log's entries from index `keep` on, append `entries`, and store `meta`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub log: usize,
    /// Nearly always the log's old length, and never below what could be served.
    pub keep: u64,
    /// With this, drop the entries below `keep` too. The archive has the true ones, and this is
    /// their digest.
    pub skip: Option<Digest>,
    pub entries: Entries,
    /// Its length is `keep + entries.len()`.
    pub meta: LogMeta,
}

/// What makes an empty disk that of a new plan, as if its first era had just opened. `plan` must be new.
/// A seat that is `absent` from the change is written off from the beginning, among these machines.
pub fn founding(logs: usize, plan: u64, absent: Option<(u8, [u32; SEATS])>) -> Batch {
    let epoch = Epoch { counter: 1, nonce: Instance::Home.mark(plan) };
    let meta = LogMeta { promised: epoch, epoch, ..LogMeta::default() };
    let change = |log| Change { log, keep: 0, skip: None, entries: Entries::new(), meta };
    let first =
        DiskMeta { whole: true, starts: [1; SEATS], has_served: true, ..Default::default() };
    let mut disk = first;
    if let Some((seat, machines)) = absent {
        (disk.unended[usize::from(seat)], disk.machines) = (true, machines);
        disk.write_off(seat, &first);
    }
    Batch {
        disk: Some(disk),
        lineage: Some(Lineage::founded(epoch)),
        changes: (0..logs).map(change).collect(),
    }
}

/// Has the standbys of these logs lead from a [`founding`] on, as if they had just been elected. Like any promise, it
/// need not be on all three disks.
pub fn elect_standbys(founding: &mut Batch, logs: impl Iterator<Item = usize>) {
    for log in logs {
        let promised = &mut founding.changes[log].meta.promised;
        promised.nonce = Instance::Standby.mark(promised.nonce);
    }
}
