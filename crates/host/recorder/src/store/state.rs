//! What the journal's records add up to: each log's metadata, and its entries from its first on.
//!
//! Committing and replaying both go through [`State::stage`], so they cannot disagree. Each record
//! names the digest of the state that it was made for, so no other history's record can follow. Each entry
//! is checked against its controller's digest, so no receipt is given for other bytes than it wrote.

use crate::error::{Error, Result};
use port::bytes::{Put, Take};
use port::cache::warm_at;
use quorum::{Batch, Digest, DiskMeta, Entry, Epoch, Lineage, LogMeta, Prefix, checksum};
use serde::{Deserialize, Serialize};
use std::mem::replace;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const USUAL_PAYLOAD: usize = 48;
/// A zone makes this many edits in about a fifth of a second.
const MAX_STAGED: usize = 2_048;

/// An entry, and when this recorder stored it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stored<'a> {
    pub entry: Entry<&'a [u8]>,
    pub time_ms: u64,
}

/// How a record has the usual change, which only appends to a log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    /// Like any other change. Format 5 has only this.
    Full,
    /// As varints that say only what is new. The record's first such change has the sum of all their digests.
    ///
    /// ```text
    ///   change | step from the last log, SHORT + entries, unsettled entries, [sum] | entry, entry, ..
    ///   entry  | distance back to its `replay_from`, length | payload
    /// ```
    Short,
}

/// A full change has 0 or 1 in that place, for its `epochs`.
const SHORT: u64 = 2;

/// A journal record is this, then each change followed by its entries.
#[derive(Serialize, Deserialize)]
struct Opening {
    time_ms: u64,
    follows: [u8; 8],
    disk: Option<DiskMeta>,
    lineage: Option<Lineage>,
}

#[derive(Serialize, Deserialize)]
struct Change {
    log: usize,
    /// The promised epoch and the log's, if either is new. They are as long as a usual entry.
    epochs: Option<[Epoch; 2]>,
    partial: bool,
    keep: u64,
    skip: Option<Digest>,
    length: u64,
    settled: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// The number of the last journal record applied.
    pub record: u64,
    /// Of all records so far, but for the empty ones.
    pub digest: u64,
    pub disk: DiskMeta,
    pub lineage: Lineage,
    pub logs: Vec<Log>,
    #[serde(skip)]
    pub(super) staged: Staged,
    /// Of the epochs, the lineage and the disk's metadata, which seldom change and which no digest covers.
    #[serde(skip)]
    pub(super) checksum: Option<u64>,
}

/// Entries that the metadata counts, and that are not in their logs yet. Each log lies on pages of
/// its own, so many entries reach it for little more than the price of one.
#[derive(Clone, Debug, Default)]
pub struct Staged {
    edits: Vec<(usize, Edit)>,
    payloads: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
enum Edit {
    Keep(u64),
    Skip(Prefix),
    /// `end` counts in [`Staged::payloads`].
    Push(Head),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    pub meta: LogMeta,
    /// The entries that are no longer here.
    pub first: Prefix,
    heads: Vec<Head>,
    payloads: Vec<u8>,
    /// The digest of its last entry, staged or not, once a record has changed it.
    #[serde(skip)]
    tip: Option<Digest>,
}

/// How a record stands to the state.
enum Fit {
    Follows,
    OtherTime,
    WrongEntry,
    StateHasChanged,
}

const CHANGED: &str = "its epochs or eras have changed in memory";

pub fn unsound_log(log: usize) -> String {
    format!("log {log} does not match its controller's digests")
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Head {
    /// Where the payload ends.
    end: usize,
    replay_from: u64,
    digest: Digest,
    time_ms: u64,
}

impl State {
    /// Applies the journal's next record. An empty one changes nothing.
    pub fn apply(&mut self, record: &[u8]) -> Result<()> {
        self.stage(record)?;
        self.catch_up();
        Ok(())
    }

    /// The same, but entries may be read or trimmed only after [`Self::catch_up`].
    pub fn stage(&mut self, record: &[u8]) -> Result<()> {
        self.record += 1;
        let fit = if record.is_empty() { Some(Fit::Follows) } else { self.try_stage(record) };
        let name = || format!("journal record {}", self.record);
        match fit {
            None => return Err(Error::Unintelligible(name())),
            Some(Fit::WrongEntry) => {
                let cause = format!("{} has an entry that no controller wrote", name());
                return Err(Error::Damaged(cause));
            }
            Some(Fit::StateHasChanged) => return Err(Error::Faulty(CHANGED.into())),
            Some(Fit::OtherTime) => {
                let cause =
                    format!("its files are from different times: {} does not follow", name());
                return Err(Error::Damaged(cause));
            }
            Some(Fit::Follows) => {}
        }
        self.checksum = self.checksum.or_else(|| Some(self.sum()));
        if self.staged.edits.len() >= MAX_STAGED {
            self.logs.iter().for_each(Log::warm_end);
            self.catch_up();
        }
        Ok(())
    }

    /// Moves the staged entries into their logs.
    pub fn catch_up(&mut self) {
        let mut start = 0;
        for (log, edit) in self.staged.edits.drain(..) {
            let log = &mut self.logs[log];
            match edit {
                Edit::Keep(keep) => {
                    log.payloads.truncate(log.start(keep));
                    log.heads.truncate((keep - log.first.length) as usize);
                }
                Edit::Skip(first) => {
                    *log = Log { meta: log.meta, tip: log.tip, first, ..Log::default() }
                }
                Edit::Push(head) => {
                    log.payloads.extend_from_slice(&self.staged.payloads[start..head.end]);
                    log.heads.push(Head { end: log.payloads.len(), ..head });
                    start = head.end;
                }
            }
        }
        self.staged.payloads.clear();
    }

    /// Of the entries after these, by log. None may be staged.
    pub fn bytes_beyond(&self, cuts: &[Prefix]) -> u64 {
        let of_log = |(log, cut): (&Log, &Prefix)| {
            log.payloads.len() - log.start(cut.length.clamp(log.first.length, log.meta.length))
        };
        self.logs.iter().zip(cuts).map(of_log).sum::<usize>() as u64
    }

    fn sum(&self) -> u64 {
        let add =
            |sum, Log { meta, .. }: &Log| checksum(&(sum, meta.promised, meta.epoch, meta.partial));
        self.logs.iter().fold(checksum(&(self.disk, &self.lineage)), add)
    }

    /// Comes before any change to what the checksum covers. Returns whether that was intact.
    fn lift_checksum(&mut self) -> bool {
        self.checksum.take().is_none_or(|expected| expected == self.sum())
    }

    /// Says what is wrong, if its metadata or one of these logs has changed by itself. No entry may be staged.
    pub fn find_flaw(&self, mut logs: Range<usize>) -> Option<String> {
        if self.checksum.is_some_and(|expected| expected != self.sum()) {
            return Some(CHANGED.into());
        }
        logs.find(|&log| !self.logs[log].is_intact()).map(unsound_log)
    }

    /// `None` if the record cannot be read.
    fn try_stage(&mut self, mut record: &[u8]) -> Option<Fit> {
        let before = self.digest.to_le_bytes();
        self.digest = xxh3_64_with_seed(record, self.digest);
        let Opening { time_ms, follows, disk, lineage } = take(&mut record)?;
        if follows != before {
            return Some(Fit::OtherTime);
        }
        if (disk.is_some() || lineage.is_some()) && !self.lift_checksum() {
            return Some(Fit::StateHasChanged);
        }
        self.disk = disk.unwrap_or(self.disk);
        lineage.into_iter().for_each(|lineage| self.lineage = lineage);
        // The sum of the short changes' digests, less those that have been worked out.
        let (mut last, mut unmatched) = (0, None);
        while !record.is_empty() {
            let (change, form) = self.take_change(&mut record, last)?;
            let Change { log: number, epochs, partial, keep, skip, length, settled } = change;
            if form == Form::Short && unmatched.is_none() {
                unmatched = Some(u64::from_le_bytes(record.array()?));
            }
            last = number;
            let Log { meta: old, tip, .. } = *self.logs.get(number)?;
            let most = if skip.is_some() { settled } else { old.length.min(length) };
            if !(old.settled..=most).contains(&keep) || !(old.settled..=length).contains(&settled) {
                return Some(Fit::OtherTime);
            }
            if (epochs.is_some() || partial != old.partial) && !self.lift_checksum() {
                return Some(Fit::StateHasChanged);
            }
            let mut tip = skip.or(tip.filter(|_| keep == old.length)).or_else(|| {
                self.catch_up();
                Some(self.logs[number].prefix(keep)?.digest)
            })?;
            let log = &mut self.logs[number];
            let Staged { edits, payloads } = &mut self.staged;
            let skip = skip.map(|digest| Edit::Skip(Prefix { length: keep, digest }));
            let edit = skip.or((keep < old.length).then_some(Edit::Keep(keep)));
            edits.extend(edit.map(|edit| (number, edit)));
            for index in keep..length {
                let Entry { replay_from, digest, payload } = match form {
                    Form::Full => {
                        let entry: Entry<&[u8]> = take(&mut record)?;
                        if !entry.follows(tip) {
                            return Some(Fit::WrongEntry);
                        }
                        entry
                    }
                    Form::Short => {
                        let (back, bytes) = (record.number()?, record.number()?);
                        let entry = Entry::after(tip, index.wrapping_sub(back), record.run(bytes)?);
                        unmatched = unmatched.map(|sum| sum.wrapping_sub(entry.digest.0));
                        entry
                    }
                };
                tip = digest;
                payloads.extend_from_slice(payload);
                let head = Head { end: payloads.len(), replay_from, digest, time_ms };
                edits.push((number, Edit::Push(head)));
            }
            let [promised, epoch] = epochs.unwrap_or([old.promised, old.epoch]);
            log.meta = LogMeta { promised, epoch, length, settled, partial };
            log.tip = Some(tip);
        }
        Some(if unmatched.unwrap_or(0) == 0 { Fit::Follows } else { Fit::WrongEntry })
    }

    /// `last` is the log of the record's change before.
    fn take_change(&self, record: &mut &[u8], last: usize) -> Option<(Change, Form)> {
        let mut rest = *record;
        let (step, tag) = (rest.number()?, rest.number::<u64>()?);
        let Some(entries) = tag.checked_sub(SHORT) else {
            return Some((take(record)?, Form::Full));
        };
        let log = last.wrapping_add(step);
        let LogMeta { length: keep, partial, .. } = self.logs.get(log)?.meta;
        let length = keep.checked_add(entries)?;
        // On a state of another time it may wrap, and is then refused.
        let settled = length.wrapping_sub(rest.number()?);
        *record = rest;
        Some((
            Change { log, epochs: None, partial, keep, skip: None, length, settled },
            Form::Short,
        ))
    }

    /// The journal record that makes a batch's changes to this state.
    pub fn record(&self, batch: &Batch, time_ms: u64, form: Form) -> Vec<u8> {
        batch.changes.iter().for_each(|it| port::cache::warm(&self.logs[it.log..=it.log]));
        let (follows, lineage) = (self.digest.to_le_bytes(), batch.lineage.clone());
        let opening = Opening { time_ms, follows, disk: batch.disk, lineage };
        let room = size_of::<Opening>() + batch.changes.len() * 3 * USUAL_PAYLOAD;
        let mut record = put(Vec::with_capacity(room), &opening);
        let (mut last, mut sum, mut sum_at) = (0, 0u64, None);
        for &quorum::Change { log, keep, skip, ref entries, meta } in &batch.changes {
            let LogMeta { promised, epoch, length, settled, partial } = meta;
            assert_eq!(length, keep + entries.len() as u64);
            let old = self.logs[log].meta;
            let epochs = Some([promised, epoch]).filter(|&new| new != [old.promised, old.epoch]);
            let step = log.wrapping_sub(replace(&mut last, log));
            if (form, epochs, partial, keep, skip)
                != (Form::Short, None, old.partial, old.length, None)
            {
                record = put(record, &Change { log, epochs, partial, keep, skip, length, settled });
                for Entry { replay_from, digest, payload } in entries {
                    record = put(record, &(replay_from, digest, payload.len()));
                    record.extend_from_slice(payload);
                }
                continue;
            }
            record.put(step);
            record.put(SHORT + entries.len() as u64);
            record.put(length.wrapping_sub(settled));
            if sum_at.is_none() {
                sum_at = Some(record.len());
                record.put_array([0; 8]);
            }
            for (index, Entry { replay_from, digest, payload }) in (keep..).zip(entries) {
                record.put(index.wrapping_sub(*replay_from));
                record.put(payload.len());
                record.extend_from_slice(payload);
                sum = sum.wrapping_add(digest.0);
            }
        }
        if let Some(at) = sum_at {
            record[at..][..8].copy_from_slice(&sum.to_le_bytes());
        }
        record
    }
}

fn put(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("a vector has room")
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

impl Log {
    /// Asks the cache for where the next entry goes.
    pub fn warm_end(&self) {
        warm_at(&self.heads, self.heads.len().saturating_sub(1));
        warm_at(&self.heads, self.heads.len() + 1);
        warm_at(&self.payloads, self.payloads.len());
        warm_at(&self.payloads, self.payloads.len() + USUAL_PAYLOAD);
    }

    /// `range` lies between the log's first index and its length.
    pub fn entries(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = Stored<'_>> {
        range.map(|index| {
            let Head { end, replay_from, digest, time_ms } =
                self.heads[(index - self.first.length) as usize];
            let payload = &self.payloads[self.start(index)..end];
            Stored { entry: Entry { replay_from, digest, payload }, time_ms }
        })
    }

    /// Whether it has as many entries as its metadata says, and each has the digest of its bytes.
    fn is_intact(&self) -> bool {
        let LogMeta { length, settled, .. } = self.meta;
        settled <= length
            && length.checked_sub(self.first.length) == Some(self.heads.len() as u64)
            && self.matches_digests()
    }

    pub fn matches_digests(&self) -> bool {
        let follow = |(start, before), &Head { end, replay_from, digest, .. }: &Head| {
            let entry = Entry { replay_from, digest, payload: self.payloads.get(start..end)? };
            entry.follows(before).then_some((end, digest))
        };
        self.heads.iter().try_fold((0, self.first.digest), follow).is_some()
    }

    /// Gives the entries from `from` on these times, where that is earlier, but no time before `least`. Earlier entries
    /// move as far as keeps all in order.
    pub fn backdate(&mut self, from: u64, times_ms: &[u64], least: u64) {
        let (before, heads) = self.heads.split_at_mut((from - self.first.length) as usize);
        for (head, &time_ms) in heads.iter_mut().zip(times_ms) {
            head.time_ms = head.time_ms.min(time_ms.max(least));
        }
        let first_ms = heads.first().map_or(u64::MAX, |head| head.time_ms);
        let later = before.iter_mut().rev().take_while(|head| head.time_ms > first_ms);
        later.for_each(|head| head.time_ms = first_ms);
    }

    /// Its first `length` entries, unless that is outside of what it has.
    pub fn prefix(&self, length: u64) -> Option<Prefix> {
        let digest = match length.checked_sub(self.first.length)?.checked_sub(1) {
            None => self.first.digest,
            Some(last) => self.heads.get(last as usize)?.digest,
        };
        Some(Prefix { length, digest })
    }

    /// A copy with only these entries.
    pub fn part(&self, range: Range<u64>) -> Self {
        let first = self.prefix(range.start).expect("the range is within the log");
        let bytes = self.start(range.start)..self.start(range.end);
        let place = |index: u64| (index - self.first.length) as usize;
        let heads = self.heads[place(range.start)..place(range.end)].iter();
        let heads = heads.map(|head| Head { end: head.end - bytes.start, ..*head }).collect();
        Self { meta: self.meta, first, heads, payloads: self.payloads[bytes].into(), tip: None }
    }

    /// The first entry that a restart may read, if so many are settled.
    pub fn needed_from(&self, settled: u64) -> u64 {
        let first = self.first.length;
        let last = self.entries(settled.saturating_sub(1).max(first)..settled).next();
        last.map_or(first, |last| last.entry.replay_from.clamp(first, settled))
    }

    /// Forgets any entries below `first`.
    pub fn trim(&mut self, first: u64) {
        let Some(first) = self.prefix(first) else { return };
        let entries = (first.length - self.first.length) as usize;
        let bytes = self.start(first.length);
        let (most_entries, most_bytes) = (self.heads.len(), self.payloads.len());
        self.heads.drain(..entries);
        self.heads.iter_mut().for_each(|head| head.end -= bytes);
        self.payloads.drain(..bytes);
        self.first = first;
        // A catch-up fills one log at a time, and must not leave each with room for all of it.
        self.heads.shrink_to(2 * most_entries);
        self.payloads.shrink_to(2 * most_bytes);
    }

    /// Where the payload of entry `index` starts.
    fn start(&self, index: u64) -> usize {
        let before = (index - self.first.length).checked_sub(1);
        before.map_or(0, |before| self.heads[before as usize].end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5000, ..Default::default() })]

        #[test]
        fn a_changed_record_is_refused_or_leaves_whole_logs_with_their_settled_entries(
            changes in prop::collection::vec((any::<prop::sample::Index>(), prop_oneof![0..8u8, any::<u8>()]), 1..4),
            keep in 2..=3u64,
        ) {
            let batch = |keep: u64| {
                let meta = LogMeta { length: keep + 3, settled: keep + 1, ..LogMeta::default() };
                let chain = (0..keep + 3).scan(Digest::default(), |before, index| {
                    let from = if index < keep { 0 } else { keep };
                    let entry = Entry::after(*before, from, &[from as u8; 2]).owned();
                    *before = entry.digest;
                    Some(entry)
                });
                let entries = chain.skip(keep as usize).collect();
                Batch { changes: vec![quorum::Change { log: 0, keep, skip: None, entries, meta }], ..Batch::default() }
            };
            let mut state = State { logs: vec![Log::default(); 2], ..State::default() };
            state.apply(&state.record(&batch(0), 1, Form::Short)).unwrap();
            let mut record = state.record(&batch(keep), 2, Form::Short);
            changes.iter().for_each(|(at, byte)| *at.get_mut(&mut record) = *byte);
            if state.apply(&record).is_ok() {
                let first = (state.logs[0].first.length == 0).then(|| state.logs[0].entries(0..1).next());
                prop_assert!(first.is_none_or(|it| it.unwrap().entry.payload == [0; 2]));
                for log in &state.logs {
                    prop_assert_eq!(log.entries(log.first.length..log.meta.length).count(), log.heads.len());
                    prop_assert!(log.needed_from(log.meta.settled) <= log.meta.settled);
                }
            }
        }
    }
}
