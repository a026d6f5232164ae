//! The controller's side of its log. It never waits, and once running it never allocates.
//!
//! A start takes three triggers when each round trip fits in one: ask for promises, which bring
//! the read-back with them; adopt the best log and offer it; see it committed. The third is not
//! needed if all of that log was settled. A standby waits at the first until the recorders elect it.

mod adoption;
mod clocks;
mod outlook;
mod restarts;
mod showing;
mod standby;

use crate::SEATS;
use crate::beat::Beats;
use crate::chain::{Digest, Prefix};
use crate::claim::Claim;
use crate::entry::{Entry, MAX_ENTRY, MAX_FRAMED};
use crate::entry_cells::EntryCells;
use crate::epoch::{Epoch, EraTag, Rank};
use crate::frames::{FrameEncoder, Status};
use crate::note::Note;
use crate::proof::Tip;
use crate::suspects::Suspects;
use crate::tail::Tail;
use crate::wiring::WriterWiring;
use outlook::{Outlook, Setting};
use port::Port;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriterPhase {
    /// Waits for promises from two recorders.
    Electing,
    /// Reads back the end of the best of their logs.
    Reading,
    /// Waits for two recorders to hold that log under its own epoch.
    Committing,
    Running,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The adopted log is committed. Read [`Writer::replay`], and then append.
    Started,
    /// Another epoch has taken over, and uncommitted entries may be lost. The controller must
    /// forget its state. The same writer starts again by itself, and gives `Started` once more.
    Superseded,
}

/// The best log of two recorders that have promised (rule 4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Adopted {
    rank: Rank,
    digest: Digest,
    era: EraTag,
    /// How much of it was known to be committed.
    settled: u64,
    /// The other recorder's log, if it is of the same epoch and so must be a prefix (rule 16).
    includes: Option<Prefix>,
    /// Those of the two recorders, unless the writer waits for ever.
    seats: Option<[usize; 2]>,
    /// The shorter of their two silences.
    silent_ms: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    wiring: WriterWiring,
    epoch: Epoch,
    phase: WriterPhase,
    /// The latest sample from each recorder.
    statuses: [Option<Status>; SEATS],
    settings: [Setting; SEATS],
    outlook: Outlook,
    /// How the annex of each began.
    annexes: [Option<[u8; 8]>; SEATS],
    /// The highest promise that it has ever known of, if it has a twin. Recorders that go back with their memory
    /// forget a takeover, and its neighbours do not.
    highest: Epoch,
    adopted: Adopted,
    /// What is known to be committed (rule 15).
    known: Claim,
    /// Whether it has met a sign of two histories in this epoch, and waits for an audit (rule 17).
    doubts: bool,
    tail: Tail,
    replay_from: u64,
    /// Triggers since the start or the log last made progress, and how many a start may take.
    waited: u32,
    patience: Option<u32>,
    suspects: Suspects,
    entry_cells: [EntryCells; SEATS],
    beats: Beats,
    note: Note,
    other_note: Option<Note>,
    /// Whether its demand may have changed since it was shown.
    must_show_control: bool,
    /// Its clock at this trigger, and when it first showed its present request or offer. They serve ages alone.
    clock: Option<u32>,
    asked_at: Option<u32>,
    encoder: FrameEncoder,
}

impl Writer {
    /// `nonce` must differ from that of every other writer of this log, past ones included.
    /// `known` is any earlier one's [`claim`](Self::claim), or the default.
    pub fn new(wiring: &WriterWiring, nonce: u64, known: Claim) -> Self {
        let nonce = wiring.instance.map_or(nonce, |instance| instance.mark(nonce));
        Self {
            wiring: wiring.clone(),
            epoch: Epoch { counter: 0, nonce },
            phase: WriterPhase::Electing,
            statuses: [None; SEATS],
            settings: Default::default(),
            outlook: Outlook::default(),
            annexes: [None; SEATS],
            highest: Epoch::default(),
            adopted: Adopted::default(),
            known,
            doubts: false,
            tail: Tail::with_room(&wiring.limits),
            replay_from: 0,
            waited: 0,
            patience: wiring.limits.patience,
            suspects: Suspects::default(),
            entry_cells: wiring.links.each_ref().map(|link| EntryCells::new(&link.entries)),
            beats: Beats::default(),
            note: Note::default(),
            other_note: None,
            must_show_control: true,
            clock: None,
            asked_at: None,
            encoder: FrameEncoder::new(),
        }
    }

    /// Asks the processor's cache for the end of the log.
    #[inline]
    pub fn warm(&self) {
        self.tail.warm();
        self.encoder.warm();
    }

    pub fn phase(&self) -> WriterPhase {
        self.phase
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Stops writing, and asks for an audit that replays the logs. The controller must forget its
    /// state. [`Event::Started`] comes again if the audit passes.
    pub fn doubt(&mut self) {
        self.doubts = true;
        self.enter(WriterPhase::Electing);
    }

    /// The index of the next entry. It has a meaning only while running.
    #[expect(clippy::len_without_is_empty, reason = "this is an index")]
    pub fn len(&self) -> u64 {
        self.tail.end()
    }

    /// The end of its log, which has a meaning only while running.
    #[inline]
    pub fn tip(&self) -> Tip {
        Tip::new(self.adopted.era, self.epoch, self.tail.tip())
    }

    /// Every entry below this index is committed. It is 0 unless running.
    pub fn committed(&self) -> u64 {
        if self.phase == WriterPhase::Running { self.tail.settled } else { 0 }
    }

    /// The most entries that it has ever known to be committed, and the epoch in which they were.
    pub fn claim(&self) -> Claim {
        self.known
    }

    /// The era in which it runs. Cells between controllers count only within one.
    pub fn era(&self) -> EraTag {
        self.adopted.era
    }

    /// The entries from the last one's `replay_from` to the end, with their indices. They are all
    /// there from [`Event::Started`] until the next [`append`](Self::append).
    pub fn replay(&self) -> impl Iterator<Item = (u64, Entry<&[u8]>)> {
        (self.tail.first()..).zip(self.tail.entries())
    }

    /// How many more entries, of any size, may be appended now. It is 0 unless running, and while it hands over.
    #[inline]
    pub fn room(&self) -> usize {
        if self.phase != WriterPhase::Running || self.beats.has_ended() {
            return 0;
        }
        self.room_after(self.tail.settled)
    }

    /// The room that there would be if the tail began at `first`.
    #[inline]
    fn room_after(&self, first: u64) -> usize {
        let limits = &self.wiring.limits;
        let entries = limits.tail_entries.saturating_sub((self.len() - first) as usize);
        entries.min(limits.tail_bytes.saturating_sub(self.tail.bytes_from(first)) / MAX_FRAMED)
    }

    /// Adds an entry, and returns its index.
    ///
    /// # Panics
    /// If there is no [`room`](Self::room), the payload is longer than [`MAX_ENTRY`], or
    /// `replay_from` is below the last entry's or beyond the new end of the log.
    #[inline]
    pub fn append(&mut self, payload: &[u8], replay_from: u64) -> u64 {
        let index = self.len();
        assert!(self.room() > 0, "the log has no room");
        assert!(payload.len() <= MAX_ENTRY, "an entry of {} bytes is too long", payload.len());
        assert!(
            (self.replay_from..=index + 1).contains(&replay_from),
            "entry {index} replays from {replay_from}, and the one before from {}",
            self.replay_from
        );
        let needed = (0..SEATS).map(|seat| self.needed_by(seat).unwrap_or(0));
        self.tail.drop_before(needed.fold(self.tail.settled, u64::min));
        while self.room_after(self.tail.first()) == 0 {
            self.tail.drop_before(self.tail.first() + 1);
        }
        self.tail.push(Entry::after(self.tail.tip().digest, replay_from, payload));
        self.replay_from = replay_from;
        index
    }

    /// Takes the promises and receipts. The commit index and the room grow only here.
    #[inline]
    pub fn sample(&mut self, port: &mut impl Port) -> Option<Event> {
        self.sample_statuses(port);
        if !self.suspects.is_empty() {
            self.age_strikes();
        }
        let was_running = self.phase == WriterPhase::Running;
        let is_outdated = self.outlook.is_outdated || self.is_rolled_back();
        if is_outdated || self.epoch.counter == 0 || self.out_of_patience() {
            self.restart(is_outdated);
            return was_running.then_some(Event::Superseded);
        }
        if !was_running && !self.has_adopted(port) {
            return None;
        }
        let is_settled = self.adopted.settled == self.adopted.rank.length;
        let receipts = self.count_receipts();
        let committed = receipts.or(is_settled.then_some(self.adopted.rank.length))?;
        if was_running && committed > self.tail.settled {
            self.waited = 0;
        }
        self.tail.settled = self.tail.settled.max(committed).min(self.len());
        if receipts >= Some(self.adopted.rank.length) {
            invariant!(self.tail.settled >= self.known.length, "the commit index never falls");
            let (epoch, length) = (self.epoch, self.tail.settled);
            self.known = Claim { epoch, length, digest: self.tail.digest(length) };
        }
        if was_running || committed < self.adopted.rank.length {
            return None;
        }
        self.start();
        Some(Event::Started)
    }

    #[cold]
    #[inline(never)]
    fn restart(&mut self, is_outdated: bool) {
        self.blame_restart(is_outdated);
        (self.doubts, self.asked_at) = (false, self.clock);
        let highest = self.epoch.max(self.outlook.latest);
        self.epoch = highest.next(self.epoch.nonce);
        invariant!(self.epoch > highest, "an election asks for more than any promise");
        self.enter(WriterPhase::Electing);
    }

    /// Takes a start as far as it can. Returns whether it has a whole log to offer.
    #[cold]
    #[inline(never)]
    fn has_adopted(&mut self, port: &mut impl Port) -> bool {
        if self.phase == WriterPhase::Electing && !self.doubts {
            self.adopt();
        }
        if self.phase == WriterPhase::Reading {
            self.read_back(port);
        }
        self.phase == WriterPhase::Committing
    }

    #[cold]
    #[inline(never)]
    fn start(&mut self) {
        invariant!(self.tail.epoch == self.epoch, "a writer appends under its own epoch");
        invariant!(self.tail.settled == self.len(), "a writer starts on a committed log");
        self.tail.drop_before(self.replay_from);
        self.enter(WriterPhase::Running);
        self.patience = self.wiring.limits.patience;
    }

    fn enter(&mut self, phase: WriterPhase) {
        (self.phase, self.waited) = (phase, 0);
        self.review();
    }

    /// Whether its log is seen not to begin with `prefix`.
    #[inline]
    fn lacks(&self, prefix: Prefix, by_length: bool) -> bool {
        prefix.length > self.len()
            || self.tail.digest(prefix.length).is_some_and(|it| it != prefix.digest && !by_length)
    }
}

#[cfg(test)]
impl Writer {
    pub(crate) fn shown_claim(&self) -> Claim {
        Claim::of_length(if self.phase == WriterPhase::Committing { self.tail.settled } else { 0 })
    }

    /// Shows all its cells, as a medium does that has come back with the writer's memory, or has lost them.
    pub(crate) fn show_again(&mut self, port: &mut impl Port) {
        self.must_show_control = true;
        self.show(port);
    }

    /// Drops what the next trigger can sample afresh, so that the model check meets fewer states.
    pub(crate) fn forget_samples(&mut self) {
        (self.statuses, self.settings, self.other_note, self.entry_cells) = Default::default();
        self.review();
        self.adopted.includes.take_if(|_| self.phase != WriterPhase::Reading);
    }
}
