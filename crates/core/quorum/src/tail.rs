//! The end of one epoch's log in memory, framed as it goes into cells.

use crate::chain::{Digest, Prefix};
use crate::entry::{Entry, MAX_FRAMED};
use crate::epoch::Epoch;
use crate::wiring::Limits;
use alloc::vec::Vec;
use port::cache::warm_at;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tail {
    pub epoch: Epoch,
    /// How many entries of the log are known to be committed.
    pub settled: u64,
    /// The entries before the first.
    before: Prefix,
    /// Where each entry begins in `bytes`, and its digest. So many at the front of both are `dropped`.
    heads: Vec<(usize, Digest)>,
    dropped: usize,
    bytes: Vec<u8>,
}

impl Tail {
    /// A tail that never allocates again while it stays within `limits`.
    pub fn with_room(limits: &Limits) -> Self {
        Self {
            heads: Vec::with_capacity(2 * limits.tail_entries + 1),
            bytes: Vec::with_capacity(2 * limits.tail_bytes + MAX_FRAMED),
            ..Self::default()
        }
    }

    /// Empties the tail, to go on after the entries `before` in the log of `epoch`.
    pub fn reset(&mut self, epoch: Epoch, before: Prefix, settled: u64) {
        (self.epoch, self.before, self.settled, self.dropped) = (epoch, before, settled, 0);
        self.heads.clear();
        self.bytes.clear();
    }

    #[inline]
    pub fn warm(&self) {
        warm_at(&self.heads, self.dropped);
        warm_at(&self.bytes, self.bytes.len());
    }

    #[inline(always)]
    pub fn first(&self) -> u64 {
        self.before.length
    }

    #[inline(always)]
    pub fn end(&self) -> u64 {
        self.first() + self.heads().len() as u64
    }

    #[inline(always)]
    fn heads(&self) -> &[(usize, Digest)] {
        &self.heads[self.dropped..]
    }

    /// The whole log.
    #[inline]
    pub fn tip(&self) -> Prefix {
        let digest = self.heads().last().map_or(self.before.digest, |head| head.1);
        Prefix { length: self.end(), digest }
    }

    /// Of the log's first `length` entries, if it has the last of those or the one after.
    #[inline]
    pub fn digest(&self, length: u64) -> Option<Digest> {
        match length.checked_sub(self.first())?.checked_sub(1) {
            None => Some(self.before.digest),
            Some(place) => Some(self.heads().get(place as usize)?.1),
        }
    }

    #[inline]
    fn offset(&self, index: u64) -> usize {
        let place = index.saturating_sub(self.first()) as usize;
        self.heads().get(place).map_or(self.bytes.len(), |head| head.0)
    }

    /// The framed size of the entries from `index` on.
    #[inline]
    pub fn bytes_from(&self, index: u64) -> usize {
        self.bytes.len() - self.offset(index)
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<&[u8]>> {
        Entry::unframe(self.before.digest, &self.bytes[self.offset(self.first())..])
    }

    /// The longest run from `first` that fits in `room` bytes, and the index after it.
    #[inline]
    pub fn fit(&self, first: u64, room: usize) -> (u64, &[u8]) {
        let start = self.offset(first);
        let is_all =
            (self.first()..=self.end()).contains(&first) && self.bytes.len() - start <= room;
        let mut end = if is_all { self.end() } else { first };
        while (self.first()..self.end()).contains(&end) && self.offset(end + 1) - start <= room {
            end += 1;
        }
        (end, &self.bytes[start..self.offset(end)])
    }

    #[inline]
    pub fn push(&mut self, entry: Entry<&[u8]>) {
        let start = self.offset(self.first());
        if start > self.bytes.len() / 2 || self.dropped > self.heads.len() / 2 {
            self.bytes.copy_within(start.., 0);
            self.bytes.truncate(self.bytes.len() - start);
            let kept = self.heads().len();
            for at in 0..kept {
                let (offset, digest) = self.heads[self.dropped + at];
                self.heads[at] = (offset - start, digest);
            }
            self.heads.truncate(kept);
            self.dropped = 0;
        }
        self.heads.push((self.bytes.len(), entry.digest));
        entry.frame(&mut self.bytes);
    }

    /// Drops the entries that it has before `index`.
    #[inline]
    pub fn drop_before(&mut self, index: u64) {
        let count = index.min(self.end()).saturating_sub(self.first()) as usize;
        if let Some(&(_, digest)) = self.heads()[..count].last() {
            self.before = Prefix { length: self.first() + count as u64, digest };
            self.dropped += count;
        }
    }
}
