//! One recorder's copy of one log, and the only code that changes it.
//!
//! The stored entries are always a prefix of the log of `meta.epoch`, and the settled ones are
//! never dropped. A later epoch's entries wait in memory until they can replace the rest.

use crate::chain::{Digest, Prefix};
use crate::entry::{Break, Entries, Entry};
use crate::epoch::{Epoch, Rank};
use crate::store::{Change, LogMeta, Store, look_up, read_all};
use alloc::boxed::Box;
use smallvec::{SmallVec, smallvec};

/// A log that a writer or a peer offers.
#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub epoch: Epoch,
    /// So many of its entries include all that the epoch adopted.
    pub covers: u64,
    /// This many of its entries were committed in `epoch` or before.
    pub settled: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    meta: LogMeta,
    /// Of the settled entries, and then of each longer prefix.
    digests: SmallVec<[Digest; 4]>,
    /// What the next group commit must write. With no entries, it writes just the metadata.
    unsaved: Option<Splice>,
    /// A later epoch's log, while it is gathered.
    gathering: Option<Box<(Epoch, Splice)>>,
    /// A log with all that any recorder served before this one started, once one is known.
    owed: Option<Rank>,
}

/// A log made of the entries `kept`, and then these.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Splice {
    kept: Prefix,
    /// Whether those are the archive's, and not the stored log's.
    skips: bool,
    entries: Entries,
}

impl Splice {
    fn at(kept: Prefix) -> Self {
        Self { kept, skips: false, entries: Entries::new() }
    }

    fn tip(&self) -> Prefix {
        let digest = self.entries.last().map_or(self.kept.digest, |entry| entry.digest);
        Prefix { length: self.kept.length + self.entries.len() as u64, digest }
    }
}

impl Replica {
    pub fn read<S: Store>(store: &mut S, log: usize) -> Result<Self, S::Error> {
        let meta = store.meta(log)?;
        let settled =
            look_up(store, log, meta.settled)?.expect("only settled entries are archived");
        let mut digests = smallvec![settled.1];
        digests.extend(read_all(store, log, meta.settled..meta.length)?.iter().map(|it| it.digest));
        Ok(Self { meta, digests, unsaved: None, gathering: None, owed: None })
    }

    /// The whole log, even if it is partial.
    #[inline]
    pub fn tip(&self) -> Prefix {
        Prefix { length: self.meta.length, digest: self.digests[self.digests.len() - 1] }
    }

    pub fn settled(&self) -> Prefix {
        Prefix { length: self.meta.settled, digest: self.digests[0] }
    }

    /// What its [rank](LogMeta::rank) counts.
    #[inline]
    pub fn ranked(&self) -> Prefix {
        if self.meta.rank().length == 0 { Prefix::default() } else { self.tip() }
    }

    /// Of its first `length` entries, if those are at least the settled ones.
    #[inline]
    pub fn digest(&self, length: u64) -> Option<Digest> {
        self.digests.get(length.checked_sub(self.meta.settled)? as usize).copied()
    }

    /// The same for any prefix that the store has not archived.
    pub fn stored_digest<S: Store>(
        &self,
        store: &mut S,
        log: usize,
        length: u64,
    ) -> Result<Option<Digest>, S::Error> {
        if length >= self.meta.settled {
            return Ok(self.digest(length));
        }
        Ok(match &self.unsaved {
            Some(Splice { kept, entries, .. }) if length > kept.length => {
                Some(entries[(length - kept.length - 1) as usize].digest)
            }
            Some(Splice { kept, skips: true, .. }) => {
                (length == kept.length).then_some(kept.digest)
            }
            _ => look_up(store, log, length)?.map(|(_, digest)| digest),
        })
    }

    /// Whether it is seen not to begin with `prefix`.
    pub fn lacks<S: Store>(
        &self,
        store: &mut S,
        log: usize,
        prefix: Prefix,
    ) -> Result<bool, S::Error> {
        let digest = self.stored_digest(store, log, prefix.length)?;
        Ok(prefix.length > self.meta.length || digest.is_some_and(|it| it != prefix.digest))
    }

    pub fn meta(&self) -> &LogMeta {
        &self.meta
    }

    /// The latest epoch whose log this has begun to copy, and how much of that log it has.
    pub fn gathered(&self) -> Rank {
        match self.gathering.as_deref() {
            Some((epoch, splice)) => Rank { epoch: *epoch, length: splice.tip().length },
            None => Rank { epoch: self.meta.epoch, length: self.meta.length },
        }
    }

    pub fn promise(&mut self, epoch: Epoch) {
        if epoch > self.meta.promised || (without!(KeepPromise) && epoch >= self.meta.epoch) {
            self.meta.promised = epoch;
            self.save();
        }
    }

    /// Takes what is new among `entries`, which follow `before` in the offered log.
    pub fn accept<'a>(
        &mut self,
        offer: Offer,
        before: Prefix,
        entries: impl Iterator<Item = Entry<&'a [u8]>>,
    ) -> Result<(), Break> {
        self.join(offer, before, false, entries)
    }

    /// The same, if the store's archive has the entries `before`.
    pub fn accept_after_archive<'a>(
        &mut self,
        offer: Offer,
        before: Prefix,
        entries: impl Iterator<Item = Entry<&'a [u8]>>,
    ) -> Result<(), Break> {
        self.join(offer, before, true, entries)
    }

    #[inline]
    fn join<'a>(
        &mut self,
        offer: Offer,
        before: Prefix,
        may_skip: bool,
        entries: impl Iterator<Item = Entry<&'a [u8]>>,
    ) -> Result<(), Break> {
        if offer.epoch < self.gathered().epoch {
            return Ok(());
        }
        self.promise(offer.epoch);
        let same_epoch = offer.epoch == self.meta.epoch;
        let mut splice = match self.gathering.take().map(|gathering| *gathering) {
            Some((epoch, it)) if epoch == offer.epoch && it.kept.length >= self.meta.settled => it,
            _ => Splice::at(if same_epoch { self.tip() } else { self.settled() }),
        };
        if before.length > splice.tip().length {
            let has_it = self.digest(before.length) == Some(before.digest);
            if has_it || may_skip {
                splice = Splice { skips: !has_it, ..Splice::at(before) };
            }
        }
        let mut joined = splice.tip().continued_by(before, entries);
        if !same_epoch && offer.covers < self.meta.settled {
            joined = Err(Break::Fork);
        }
        let joined = joined.map(|new| splice.entries.extend(new.map(|entry| entry.owned())));

        let length = splice.tip().length;
        let complete = length >= offer.covers
            || (same_epoch && !self.meta.partial)
            || without!(SwitchWhenComplete);
        // An entry beyond this log was committed without it, so both peers hold a better log,
        // and this one can make way. That bounds what waits in memory.
        let outrun = length.min(offer.settled) > self.meta.length || without!(Outrun);
        if joined.is_err() || !(complete || outrun || self.meta.partial) {
            self.gathering = (!same_epoch).then(|| Box::new((offer.epoch, splice)));
            return joined;
        }
        let meta = LogMeta { epoch: offer.epoch, length, partial: !complete, ..self.meta };
        invariant!(meta.length >= self.meta.settled, "no settled entry is dropped");
        invariant!(meta.epoch >= self.meta.epoch, "a log gives way only to a later one");
        invariant!(meta.epoch <= meta.promised, "a log's epoch has been promised");
        invariant!(!same_epoch || meta.length >= self.meta.length, "an epoch's log only grows");
        if meta != self.meta {
            self.replace(splice, meta);
        }
        if complete {
            self.bound_owed();
        }
        self.settle(Rank { epoch: offer.epoch, length: offer.settled });
        Ok(())
    }

    fn replace(&mut self, mut splice: Splice, meta: LogMeta) {
        self.meta = meta;
        if splice.skips {
            (self.meta.settled, self.digests[0]) = (splice.kept.length, splice.kept.digest);
        }
        self.digests.truncate((splice.kept.length - self.meta.settled) as usize + 1);
        self.digests.extend(splice.entries.iter().map(|entry| entry.digest));
        match &mut self.unsaved {
            Some(unsaved) if !splice.skips && unsaved.kept.length <= splice.kept.length => {
                unsaved.entries.truncate((splice.kept.length - unsaved.kept.length) as usize);
                unsaved.entries.append(&mut splice.entries);
            }
            unsaved => *unsaved = Some(splice),
        }
    }

    /// A partial copy is complete once it is as long as any log of its epoch, even one that it has
    /// outgrown and so cannot be joined to.
    pub fn complete(&mut self, Offer { epoch, covers, .. }: Offer) {
        if self.meta.partial && epoch == self.meta.epoch && covers <= self.meta.length {
            self.meta.partial = false;
            self.bound_owed();
            self.save();
        }
    }

    /// Takes note of a mark (rule 6), of a log that is known to agree with this one as far as both
    /// go. It reaches the disk with the log's next change, unless no receipt could bring it back
    /// after a restart.
    pub fn settle(&mut self, mark: Rank) {
        let length = mark.length.min(self.meta.length);
        if length > self.meta.settled && (self.meta.epoch >= mark.epoch || without!(MarkEpoch)) {
            self.digests.drain(..(length - self.meta.settled) as usize);
            self.meta.settled = length;
            if !self.meta.is_receipt() {
                self.save();
            }
        }
    }

    /// `best` is the best log of the zone, so it has every committed entry. A partial copy that
    /// goes beyond it has lost its source, and falls back to what was settled.
    pub fn begin_merge(&mut self, best: Rank) {
        self.gathering = None;
        if self.meta.partial && self.gathered() > best && self.meta.settled <= best.length {
            let meta = LogMeta { epoch: best.epoch, length: self.meta.settled, ..self.meta };
            self.replace(Splice::at(self.settled()), meta);
        }
    }

    /// Takes note of a serving peer's log, as it was after this recorder started. One of the two
    /// has every entry that was committed by then. A merge cannot tell as much: if it is slow, it
    /// may meet each peer in turn on a disk that has just been lost.
    pub fn compare(&mut self, peers: Rank) {
        self.owed.get_or_insert(self.meta.rank().max(peers));
    }

    /// A whole log of a later epoch has all that was committed in the one that is owed.
    fn bound_owed(&mut self) {
        let LogMeta { epoch, length, .. } = self.meta;
        if let Some(owed) = self.owed.as_mut().filter(|owed| owed.epoch < epoch) {
            *owed = Rank { epoch, length: owed.length.min(length) };
        }
    }

    pub fn vouches(&self) -> bool {
        self.owed.is_some_and(|owed| self.meta.settled >= owed.length)
    }

    /// Whether it knows that it has yet to settle some entries before it vouches.
    pub fn is_owing(&self) -> bool {
        self.owed.is_some() && !self.vouches()
    }

    pub fn is_about_to_skip(&self) -> bool {
        self.unsaved.as_ref().is_some_and(|splice| splice.skips)
    }

    /// Has the next commit store the metadata.
    pub fn save(&mut self) {
        let tip = self.tip();
        self.unsaved.get_or_insert(Splice::at(tip));
    }

    pub fn is_unsaved(&self) -> bool {
        self.unsaved.is_some()
    }

    pub fn take_change(&mut self, log: usize) -> Option<Change> {
        let splice = self.unsaved.take()?;
        invariant!(splice.tip() == self.tip(), "the disk gets every entry that a receipt counts");
        let Splice { kept, skips, entries } = splice;
        let skip = skips.then_some(kept.digest);
        Some(Change { log, keep: kept.length, skip, entries, meta: self.meta })
    }
}

#[cfg(test)]
impl Replica {
    pub fn forget_comparison(&mut self) {
        self.owed = None;
    }
}
