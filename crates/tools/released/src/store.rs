//! One recorder's store: a checkpoint and an index of blocks in redb, a file of blocks, and a journal.

use redb::{ReadableDatabase, ReadableTable, TableDefinition};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use tempfile::TempDir;
use volumes::{Column, Stop};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const INDEX: &str = "index.redb";
/// By log, and the index after the block's last entry.
const BLOCKS: TableDefinition<(u32, u64), &[u8]> = TableDefinition::new("blocks");
const CHECKPOINT: TableDefinition<(), &[u8]> = TableDefinition::new("checkpoint");

/// A counter, and a nonce in little-endian bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Epoch(u64, #[serde(with = "postcard::fixint::le")] u64);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Rank {
    epoch: Epoch,
    pub length: u64,
}

#[derive(Clone, Copy, Deserialize)]
pub struct DiskMeta {
    pub is_whole: bool,
    _starts: [u64; 3],
}

/// Formats 2 and 3 have the default.
#[derive(Default, Deserialize)]
pub struct Lineage {
    /// Each with its time, and with the rank and the settled length with which each log began it.
    pub eras: Vec<(Epoch, u64, Vec<(Rank, u64)>)>,
    pub opened: Epoch,
    _forgotten: Epoch,
}

#[derive(Deserialize)]
pub struct Log {
    _promised: Epoch,
    rank: Rank,
    pub settled: u64,
    is_partial: bool,
    /// The entries below this are in blocks.
    pub sealed: u64,
    /// Of each other entry: where its payload ends, where a replay begins, and when it was stored.
    heads: Vec<(usize, u64, u64)>,
    payloads: Vec<u8>,
}

/// How far a column has come in the blocks.
#[derive(Clone, Copy, Deserialize)]
pub struct Count {
    pub column: Column,
    pub first: u64,
    _next: u64,
    _last_ms: Option<u64>,
    pub stop: Option<Stop>,
    _may_skip: bool,
}

#[derive(Deserialize)]
struct State {
    disk: DiskMeta,
    logs: Vec<Log>,
    counts: Vec<Vec<Count>>,
    generation: u32,
    _bytes: u64,
}

/// Begins a journal record, after its time. The last two name a digest of all records before.
#[derive(Deserialize)]
enum Opening {
    Untied,
    UntiedWith(DiskMeta),
    Tied([u8; 8], Option<DiskMeta>),
    TiedWithLineage([u8; 8], Option<DiskMeta>, Lineage),
}

#[derive(Deserialize)]
struct Change {
    log: usize,
    /// The promised one, and the log's.
    epochs: Option<[Epoch; 2]>,
    is_partial: bool,
    keep: u64,
    length: u64,
    settled: u64,
}

pub struct Disk {
    pub meta: DiskMeta,
    pub lineage: Lineage,
    pub logs: Vec<Log>,
    /// By log.
    pub counts: Vec<Vec<Count>>,
    /// Unknown in a checkpoint of format 2.
    digest: Option<u64>,
    index: redb::Database,
    blocks: File,
    /// The offset from which each seeds the blocks' checksums.
    seeds: Vec<(u64, u64)>,
    /// Opening the index and the journal writes to them, so these are copies.
    _copies: TempDir,
}

fn unwrap(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, seed)).then_some(rest)
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}

impl Disk {
    /// `identity` is the plan, the zone and the seat. An error says why the disk is of no use.
    pub fn open(dir: &Path, identity: (u64, u32, u8)) -> Result<Self, Box<dyn std::error::Error>> {
        let stored = fs::read(dir.join("identity"))?;
        if !(2..=4u32).any(|format| unwrap(&stored, 0) == Some(&encode(&(format, identity)))) {
            return Err("it is damaged, or of another plan".into());
        }
        if let Ok(verdict) = fs::read_to_string(dir.join("damaged")) {
            return Err(verdict.into());
        }
        let (seed, copies) = (xxh3_64(&encode(&identity)), tempfile::tempdir()?);
        for name in [INDEX, "journal-0", "journal-1"] {
            std::io::copy(
                &mut File::open(dir.join(name))?,
                &mut File::create(copies.path().join(name))?,
            )?;
        }
        let mut index = redb::Database::builder();
        let index = index.set_check_integrity_on_open(true).open(copies.path().join(INDEX))?;
        let row =
            index.begin_read()?.open_table(CHECKPOINT)?.get(())?.map(|it| it.value().to_vec());
        let (record, digest, state, seeds, lineage) =
            row.and_then(|row| checkpoint(&row, seed)).ok_or("its checkpoint is unreadable")?;
        let State { disk: meta, logs, counts, generation, .. } = state;
        let blocks = File::open(dir.join(format!("blocks-{generation}")))?;
        let journal = copies.path().to_owned();
        let mut disk =
            Self { meta, lineage, logs, counts, digest, index, blocks, seeds, _copies: copies };
        let mixed = || recorder::Error::Damaged("its files are from different times".into());
        recorder::store::Journal::open(&journal, seed, record, |it| {
            disk.apply(it).ok_or_else(mixed)
        })?;
        Ok(disk)
    }

    fn apply(&mut self, mut record: &[u8]) -> Option<()> {
        if record.is_empty() {
            return Some(());
        }
        let (whole, (time_ms, opening)) = (record, take::<(u64, Opening)>(&mut record)?);
        let (follows, meta) = match opening {
            Opening::Untied => (None, None),
            Opening::UntiedWith(meta) => (None, Some(meta)),
            Opening::Tied(follows, meta) => (Some(follows), meta),
            Opening::TiedWithLineage(follows, meta, lineage) => {
                self.lineage = lineage;
                (Some(follows), meta)
            }
        };
        let follows = follows.map(u64::from_le_bytes);
        (self.digest.is_none() || self.digest == follows).then_some(())?;
        self.digest = follows.map(|before| xxh3_64_with_seed(whole, before));
        self.meta = meta.unwrap_or(self.meta);
        while !record.is_empty() {
            let Change { log, epochs, is_partial, keep, length, settled } = take(&mut record)?;
            let log = self.logs.get_mut(log)?;
            (keep <= log.rank.length).then_some(())?;
            log.heads.truncate(keep.checked_sub(log.sealed)? as usize);
            log.payloads.truncate(log.heads.last().map_or(0, |it| it.0));
            for _ in keep..length {
                let (replay_from, payload): (u64, Vec<u8>) = take(&mut record)?;
                log.payloads.extend(payload);
                log.heads.push((log.payloads.len(), replay_from, time_ms));
            }
            let epoch = epochs.map_or(log.rank.epoch, |it| it[1]);
            (log.rank, log.settled, log.is_partial) = (Rank { epoch, length }, settled, is_partial);
        }
        Some(())
    }

    /// The block with this entry, and the index after its last. None if it cannot be read.
    pub fn block(&self, log: usize, entry: u64) -> Option<(Vec<u8>, u64)> {
        let table = self.index.begin_read().ok()?.open_table(BLOCKS).ok()?;
        let row = table.range((log as u32, entry + 1)..).ok()?.next()?.ok()?.1;
        let (key, first, offset, length): ((u32, u64), u64, u64, usize) =
            take(&mut row.value().get(size_of::<u64>()..)?)?;
        let seed = self.seeds.iter().rfind(|it| it.0 <= offset)?.1;
        unwrap(row.value(), seed).filter(|_| key.0 == log as u32 && first <= entry)?;
        let mut bytes = vec![0; length];
        self.blocks.read_exact_at(&mut bytes, offset).ok()?;
        Some((unwrap(&bytes, xxh3_64_with_seed(&encode(&key), seed))?.into(), key.1))
    }
}

/// The last journal record that it covers, the digest, the state, the blocks' seeds and the lineage.
type Checkpoint = (u64, Option<u64>, State, Vec<(u64, u64)>, Lineage);

fn checkpoint(row: &[u8], seed: u64) -> Option<Checkpoint> {
    if let Some(mut row) = unwrap(row, seed) {
        let (record, state) = take(&mut row)?;
        return Some((record, None, state, vec![(0, seed)], Lineage::default()));
    }
    let mut row = unwrap(row, !seed)?;
    let (record, digest, state, seeds) = take(&mut row)?;
    let _last_and_scrubbed: (Option<(u64, [u8; 8])>, (u32, u64)) = take(&mut row)?;
    let lineage = if row.is_empty() { Lineage::default() } else { take(&mut row)? };
    Some((record, Some(digest), state, seeds, lineage))
}

impl Log {
    /// A log that was being copied counts as none.
    pub fn rank(&self) -> Rank {
        if self.is_partial { Rank::default() } else { self.rank }
    }

    /// The payload and the time of each entry that is in no block.
    pub fn tail(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let starts = [0].into_iter().chain(self.heads.iter().map(|it| it.0));
        starts.zip(&self.heads).map(|(start, it)| (&self.payloads[start..it.0], it.2))
    }
}
