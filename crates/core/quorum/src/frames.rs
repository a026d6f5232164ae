//! What the log's cells hold. Each sample stands alone, and stays true however old it is.

use crate::beat::Beat;
use crate::chain::{Digest, Prefix};
use crate::claim::Claim;
use crate::entry::{Entry, MAX_FRAMED};
use crate::epoch::{Epoch, EraTag, Instance, MAX_COUNTER, Rank, Starts, Vote};
use crate::note::Note;
use crate::tail::Tail;
use crate::wiring::RUN_BYTES;
use alloc::vec::Vec;
use core::ops::Range;
use port::Port;
use port::bytes::{Pen, Put, Take};
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// From a writer to a recorder. Every demand also asks for a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Control {
    pub epoch: Epoch,
    pub demand: Demand,
    pub note: Note,
    /// The last [`Call::Alert`] that the writer has seen.
    pub alert: u8,
    /// With a standby, the highest promise that the writer has seen.
    pub latest: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Demand {
    /// Read the log back from this index, or else from [`Promise::read_from`].
    /// `committed` is what the writer knew of before this epoch, and `clock` is for a [`Call::Answer`].
    Read { from: Option<u64>, committed: Claim, clock: Option<u32> },
    /// This epoch's log begins with the log `adopted`, which has this digest. Its first `settled`
    /// entries were committed before. It was promised in `era`.
    Write { adopted: Rank, digest: Digest, settled: u64, era: EraTag },
    /// The writer has met a sign of two histories (rule 17).
    Audit { committed: Claim },
}

impl Demand {
    /// The committed entries that the writer knows of, and cannot supply (rule 15).
    pub fn committed(self) -> Claim {
        match self {
            Self::Read { committed, .. } | Self::Audit { committed } => committed,
            Self::Write { settled, .. } => Claim::of_length(settled),
        }
    }
}

/// From a recorder to a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Status {
    pub starts: Starts,
    pub rank: Rank,
    pub digest: Digest,
    /// None makes this a receipt: the recorder has promised its log's epoch and no higher one.
    pub promise: Option<Promise>,
    /// The count of the last [`Beat`].
    pub echo: u8,
    /// What the recorder's clock read, no later than this was shown. It serves ages alone.
    pub clock: Option<i64>,
    pub call: Call,
    /// The other instance's.
    pub note: Note,
}

/// The fields of a [`Status`] that move from one receipt to the next.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Progress {
    length: u64,
    digest: Digest,
    echo: u8,
    clock: i64,
}

impl Progress {
    /// Finds it in postcard's bytes of a receipt that has a clock, with the bytes before and after it.
    #[inline(always)]
    pub fn split(sample: &[u8]) -> Option<(&[u8], Self, &[u8])> {
        let mut rest = sample;
        (0..=crate::SEATS).try_for_each(|_| rest.number::<u64>().map(drop))?;
        rest.array::<8>()?;
        let head = &sample[..sample.len() - rest.len()];
        let (length, digest) = (rest.number()?, Digest(u64::from_le_bytes(rest.array()?)));
        let [0, echo, 1] = rest.array()? else { return None };
        Some((head, Self { length, digest, echo, clock: rest.number()? }, rest))
    }
}

/// What a writer is told until it writes. The instance that stands by is told the recorder's era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Call {
    None,
    Rest(EraTag),
    /// The leader is overdue. It has a nonce to echo.
    Alert(u8, EraTag),
    /// The recorder had seen this reading of the writer's clock before it read its own.
    Answer(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub epoch: Epoch,
    /// The era in which the recorder is open.
    pub era: EraTag,
    /// Where a replay of the recorder's log begins.
    #[serde(with = "postcard::fixint::le")]
    pub replay_from: u64,
    /// How many entries it knows to be committed.
    #[serde(with = "postcard::fixint::le")]
    pub settled: u64,
    /// How much of the promised epoch's log it has gathered.
    pub gathered: u64,
    /// For at least so many milliseconds before this promise, its log had not changed. It serves pacing alone.
    pub silent_ms: u8,
}

impl Promise {
    /// A starting writer needs the replay, and all that another recorder may hold otherwise.
    pub fn read_from(&self) -> u64 {
        self.replay_from.min(self.settled)
    }
}

impl Status {
    /// For the instance that stands by. Nothing of its log is gathered, which leaves room for the call.
    pub fn calling(self, call: Call, note: Note) -> Self {
        Self { call, note, promise: self.promise.map(|it| Promise { gathered: 0, ..it }), ..self }
    }

    #[inline(always)]
    pub fn advance(&mut self, Progress { length, digest, echo, clock }: Progress) {
        (self.rank.length, self.digest, self.echo, self.clock) =
            (length, digest, echo, Some(clock));
    }

    /// Whether its numbers can all be true of one log (rule 25).
    #[inline]
    pub fn is_coherent(&self) -> bool {
        self.promise.is_none_or(|promise| {
            let is_partial = self.rank == Rank::default();
            self.rank.epoch <= promise.epoch
                && promise.replay_from <= self.rank.length
                && (promise.settled <= self.rank.length || is_partial)
        })
    }

    pub fn alert(&self) -> Option<(u8, EraTag)> {
        if let Call::Alert(nonce, era) = self.call { Some((nonce, era)) } else { None }
    }

    pub fn tip(&self) -> Prefix {
        Prefix { length: self.rank.length, digest: self.digest }
    }

    pub fn promised(&self) -> Epoch {
        self.promise.map_or(self.rank.epoch, |promise| promise.epoch)
    }

    pub fn vote(&self) -> Vote {
        Vote { starts: self.starts, rank: self.rank }
    }
}

/// What a recorder tells its peers of one log. A cell holds its era and [`Starts`], then a row of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Holding {
    pub rank: Rank,
    /// [`Digest::short`].
    pub digest: u32,
    pub is_receipt: bool,
    /// Whose epoch it has promised.
    pub leader: Instance,
    /// Whether the leader is overdue.
    pub suspects: bool,
}

/// Postcard's bytes, without its cost: a recorder handles all of a zone's at every step.
impl Holding {
    /// All that an election goes by.
    #[inline]
    pub fn vote(&self) -> (Epoch, Instance, bool) {
        (self.rank.epoch, self.leader, self.suspects)
    }

    #[inline(always)]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.put(self.rank.epoch.counter);
        out.extend_from_slice(&self.rank.epoch.nonce.to_le_bytes());
        out.put(self.rank.length);
        out.extend_from_slice(&self.digest.to_le_bytes());
        out.push(
            u8::from(self.is_receipt) | (self.leader as u8) << 1 | u8::from(self.suspects) << 2,
        );
    }

    #[inline(always)]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let counter = bytes.number().filter(|&counter| counter <= MAX_COUNTER)?;
        let nonce = u64::from_le_bytes(*bytes.run(size_of::<u64>())?.first_chunk()?);
        let rank = Rank { epoch: Epoch { counter, nonce }, length: bytes.number()? };
        let digest = u32::from_le_bytes(*bytes.run(size_of::<u32>())?.first_chunk()?);
        let flags = bytes.run(1)?[0];
        let leader = if flags & 2 == 0 { Instance::Home } else { Instance::Standby };
        Some(Self { rank, digest, is_receipt: flags & 1 != 0, leader, suspects: flags & 4 != 0 })
    }
}

/// Heads some consecutive entries of one epoch's log, in an entry cell or a read-back cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub epoch: Epoch,
    pub before: Prefix,
    /// At least this many entries are committed.
    pub settled: u64,
    /// [`Run::seal`]. A cell's checksum ends where the sample is copied out, and this lasts until the entries
    /// have their digests (rule 24).
    #[serde(with = "postcard::fixint::le")]
    pub seal: u32,
    pub rest: Rest,
    /// Only in the first entry cell.
    pub beat: Beat,
}

/// Where the entries after a run are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rest {
    NotShown,
    /// From this place in the ring of entry cells on.
    Ring(u32),
    /// They have left the writer's tail.
    WithPeers,
}

/// A run of up to so many entries is decoded without allocating.
const USUAL_RUN: usize = 4;
/// The longest [`Run`].
pub(crate) const RUN_HEAD: usize = 59;
/// What a cell has left for entries.
pub(crate) const RUN_ROOM: usize = RUN_BYTES - RUN_HEAD;
const _: () = assert!(RUN_HEAD + MAX_FRAMED <= RUN_BYTES);

#[inline]
pub(crate) fn decode<'a, T: Deserialize<'a>>(sample: &'a [u8]) -> Option<T> {
    postcard::from_bytes(sample).ok()
}

/// Encodes cells, in a buffer that is allocated once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FrameEncoder(Vec<u8>);

impl FrameEncoder {
    pub fn new() -> Self {
        Self(Vec::with_capacity(RUN_BYTES))
    }

    #[inline]
    pub fn warm(&self) {
        port::cache::warm_at(&self.0, 0);
    }

    #[inline]
    pub fn put(&mut self, value: &impl Serialize) -> &mut Self {
        postcard::serialize_with_flavor(value, &mut *self).expect("a frame encodes into memory");
        self
    }

    #[inline]
    pub fn put_row(&mut self, row: impl Iterator<Item = Holding>) {
        row.for_each(|holding| holding.put(&mut self.0));
    }

    /// A run of the `entries` of `tail`, which are `framed`.
    #[inline]
    pub fn put_run(
        &mut self,
        tail: &Tail,
        entries: Range<u64>,
        rest: Rest,
        beat: Beat,
        framed: &[u8],
    ) -> &mut Self {
        // A run that has left the tail is empty, and its digest goes unread.
        let digest = tail.digest(entries.start).unwrap_or_default();
        let before = Prefix { length: entries.start, digest };
        let settled = tail.settled.min(entries.end);
        let seal = Run::seal(entries.start, settled, tail.digest(entries.end).unwrap_or_default());
        let mut head = Pen { bytes: &mut [0; RUN_HEAD], at: 0 };
        Run { epoch: tail.epoch, before, settled, seal, rest, beat }.put(&mut head);
        self.0.extend_from_slice(head.written());
        self.0.extend_from_slice(framed);
        self
    }

    /// Shows all that was put since the last call.
    pub fn show(&mut self, port: &mut impl Port, cell: usize) {
        port.show(cell, &self.0);
        self.0.clear();
    }

    pub fn show_with_annex(&mut self, port: &mut impl Port, cell: usize, annex: &[u8]) {
        port.show_with_annex(cell, &self.0, annex);
        self.0.clear();
    }

    #[inline]
    pub fn show_in_each(&mut self, port: &mut impl Port, cells: &[usize]) {
        port.show_in_each(cells, &self.0);
        self.0.clear();
    }
}

/// Byte by byte, since a call of `memcpy` for each field is slower.
impl Flavor for &mut FrameEncoder {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Run {
    /// Postcard's bytes, without its cost.
    #[inline(always)]
    pub fn put(&self, out: &mut Pen) {
        out.put(self.epoch.counter);
        out.put_array(self.epoch.nonce.to_le_bytes());
        out.put(self.before.length);
        out.put_array(self.before.digest.0.to_le_bytes());
        out.put(self.settled);
        out.put_array(self.seal.to_le_bytes());
        match self.rest {
            Rest::NotShown => out.put_byte(0),
            Rest::Ring(place) => [1, place].into_iter().for_each(|it| out.put(it)),
            Rest::WithPeers => out.put_byte(2),
        }
        match self.beat {
            Beat::None => out.put_byte(0),
            Beat::Count(count) => out.put_array([1, count]),
            Beat::Late(count, late) => out.put_array([2, count, late]),
            Beat::Resign(count) => out.put_array([3, count]),
            Beat::Replaying(count) => out.put_array([4, count]),
        }
    }

    /// Of where a run begins, what is settled, and the digest of its last entry.
    #[inline]
    fn seal(first: u64, settled: u64, last: Digest) -> u32 {
        last.and(settled, &first.to_le_bytes()).short()
    }

    /// None unless the entries are the ones that their sender has sealed.
    pub fn decode(sample: &[u8]) -> Option<(Self, impl Iterator<Item = Entry<&[u8]>>)> {
        let (run, framed): (Self, _) = postcard::take_from_bytes(sample).ok()?;
        // Each digest is worked out once, so the ones that are used are the ones that were checked.
        let entries =
            SmallVec::<[_; USUAL_RUN]>::from_iter(Entry::unframe(run.before.digest, framed));
        run.ends_with(entries.last().copied()).then(|| (run, entries.into_iter()))
    }

    /// The same for a writer, which may not allocate. It checks the digests again when it has all entries.
    pub fn decode_in_place(sample: &[u8]) -> Option<(Self, impl Iterator<Item = Entry<&[u8]>>)> {
        let (run, framed): (Self, _) = postcard::take_from_bytes(sample).ok()?;
        let entries = || Entry::unframe(run.before.digest, framed);
        run.ends_with(entries().last()).then(|| (run, entries()))
    }

    #[inline]
    fn ends_with(&self, last: Option<Entry<&[u8]>>) -> bool {
        let last = last.map_or(self.before.digest, |entry| entry.digest);
        self.seal == Self::seal(self.before.length, self.settled, last) || without!(RunSeal)
    }
}

/// The cells that show a log to a starting writer, and how many of them are in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RunCells {
    used: usize,
}

impl RunCells {
    /// Shows as much of `tail` as fits, from `first` on.
    pub fn show(
        &mut self,
        port: &mut impl Port,
        cells: &Range<usize>,
        encoder: &mut FrameEncoder,
        tail: &Tail,
        mut first: u64,
    ) {
        for cell in cells.clone() {
            let (end, framed) = tail.fit(first, RUN_ROOM);
            encoder.put_run(tail, first..end, Rest::NotShown, Beat::None, framed).show(port, cell);
            first = end;
            if end >= tail.end() || cell + 1 == cells.end {
                return self.keep(port, cells, cell + 1 - cells.start);
            }
        }
    }

    /// Empties all but the first `used` cells, so that a medium has less to send again.
    pub fn keep(&mut self, port: &mut impl Port, cells: &Range<usize>, used: usize) {
        (used..self.used).for_each(|stale| port.show(cells.start + stale, &[]));
        self.used = used;
    }
}
