//! A log entry, and its bytes in a cell.

use crate::chain::{Digest, Prefix};
use alloc::vec::Vec;
use port::bytes::{MAX_VARINT, Put, Take};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The longest payload. Any entry fits one cell.
pub const MAX_ENTRY: usize = 1_024;

/// The longest entry with its framing.
pub(crate) const MAX_FRAMED: usize = MAX_VARINT + 2 + MAX_ENTRY;

/// A usual trigger's one entry lies inline, so a recorder takes it in without allocating.
pub type Bytes = SmallVec<[u8; 40]>;
pub type Entries = SmallVec<[Entry; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry<Payload = Bytes> {
    /// The first entry that a restart must read if the log ends with this one. It never falls.
    pub replay_from: u64,
    /// Of the log up to and including this entry. Cells leave it out.
    pub digest: Digest,
    pub payload: Payload,
}

impl Entry {
    pub fn borrowed(&self) -> Entry<&[u8]> {
        Entry { replay_from: self.replay_from, digest: self.digest, payload: &self.payload }
    }
}

impl<'a> Entry<&'a [u8]> {
    /// The entry that follows those which `before` names.
    #[inline]
    pub fn after(before: Digest, replay_from: u64, payload: &'a [u8]) -> Self {
        Self { replay_from, digest: before.and(replay_from, payload), payload }
    }

    /// Whether its digest is that of its bytes, after the entries that `before` names.
    #[inline]
    pub fn follows(&self, before: Digest) -> bool {
        before.and(self.replay_from, self.payload) == self.digest
    }

    /// About the bytes that it takes in a message.
    pub(crate) fn cost(&self) -> usize {
        32 + self.payload.len()
    }

    pub fn owned(&self) -> Entry {
        let Self { replay_from, digest, payload } = *self;
        Entry { replay_from, digest, payload: Bytes::from_slice(payload) }
    }

    #[inline]
    pub(crate) fn frame(&self, into: &mut Vec<u8>) {
        into.put(self.replay_from);
        into.put(self.payload.len());
        into.extend_from_slice(self.payload);
    }

    /// The entries framed in `bytes`, which follow `before`, up to the first that is malformed.
    pub(crate) fn unframe(mut before: Digest, mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        core::iter::from_fn(move || {
            let replay_from = bytes.number()?;
            let length = bytes.number().filter(|length| *length <= MAX_ENTRY)?;
            let entry = Entry::after(before, replay_from, bytes.run(length)?);
            before = entry.digest;
            Some(entry)
        })
        .fuse()
    }
}

/// Why some entries do not continue a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Break {
    /// They begin after its end, or end before it (rule 3).
    Gap,
    /// They follow other entries than it has.
    Fork,
}

impl Prefix {
    /// What is new among `entries`, which follow `before`, for a log that is this prefix.
    #[inline]
    pub(crate) fn continued_by<'a, I: Iterator<Item = Entry<&'a [u8]>>>(
        self,
        before: Self,
        mut entries: I,
    ) -> Result<I, Break> {
        let digest = match self.length.checked_sub(before.length) {
            None if without!(NoGaps) => return Ok(entries),
            None => return Err(Break::Gap),
            Some(0) => before.digest,
            Some(known) => entries.nth(known as usize - 1).ok_or(Break::Gap)?.digest,
        };
        if digest == self.digest || without!(Chain) { Ok(entries) } else { Err(Break::Fork) }
    }
}
