//! The controller's side of its log. It never waits, and once running it never allocates.
//!
//! A start takes three triggers when each round trip fits in one: ask for promises, which bring
//! the read-back with them; adopt the best log and offer it; see it committed. The third is not
//! needed if all of that log was settled. A standby waits at the first until the recorders elect it.

mod adoption;
mod clocks;
mod restarts;
mod standby;

use crate::SEATS;
use crate::beat::{Beat, Beats};
use crate::chain::{Digest, Prefix};
use crate::claim::Claim;
use crate::entry::{Entry, MAX_ENTRY, MAX_FRAMED};
use crate::entry_cells::EntryCells;
use crate::epoch::{Epoch, EraTag, Rank, Vote, mark};
use crate::frames::{Control, Demand, FrameEncoder, Status, decode};
use crate::note::Note;
use crate::proof::Tip;
use crate::suspects::Suspects;
use crate::tail::Tail;
use crate::wiring::WriterWiring;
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

    /// For how many entries of this epoch each of those statuses is a receipt.
    #[inline]
    pub fn receipt_lengths(&self) -> [u64; SEATS] {
        self.votes(true).map(|vote| vote.map_or(0, |it| it.rank.length))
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

    /// How many more entries, of any size, may be appended now. It is 0 unless running.
    #[inline]
    pub fn room(&self) -> usize {
        if self.phase != WriterPhase::Running {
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
        let unwanted = needed.fold(self.tail.settled, u64::min);
        while self.tail.first() < unwanted || self.room_after(self.tail.first()) == 0 {
            self.tail.drop_first();
        }
        self.tail.push(Entry::after(self.tail.tip().digest, replay_from, payload));
        self.replay_from = replay_from;
        index
    }

    /// Takes the promises and receipts. The commit index and the room grow only here.
    pub fn sample(&mut self, port: &mut impl Port) -> Option<Event> {
        let seats = self.statuses.iter_mut().zip(&mut self.annexes);
        for ((status, annex), link) in seats.zip(&self.wiring.links) {
            if status.is_none() || port.changed(link.status) {
                let (sample, noted) = port.sample_with_annex(link.status);
                let sample = sample.and_then(decode::<Status>);
                if sample.is_some_and(|it| it.is_coherent() || without!(Coherence)) {
                    (*status, *annex) = (sample, noted.first_chunk().copied());
                }
            }
        }
        self.shun();
        if self.wiring.instance.is_some() {
            self.other_note = self.agreed_note().or(self.other_note);
        }
        let was_running = self.phase == WriterPhase::Running;
        let promised = self.statuses.iter().flatten().map(Status::promised);
        let highest = promised.fold(self.epoch, Epoch::max);
        let is_outdated = highest > self.epoch || self.is_rolled_back() || self.has_lost_era();
        if is_outdated || self.epoch.counter == 0 || self.out_of_patience() {
            self.blame_restart(is_outdated);
            (self.doubts, self.asked_at) = (false, self.clock);
            self.epoch = highest.next(self.epoch.nonce);
            invariant!(self.epoch > highest, "an election asks for more than any promise");
            self.enter(WriterPhase::Electing);
            return was_running.then_some(Event::Superseded);
        }
        if self.phase == WriterPhase::Electing && !self.doubts {
            self.adopt();
        }
        if self.phase == WriterPhase::Reading {
            self.read_back(port);
        }
        if !matches!(self.phase, WriterPhase::Committing | WriterPhase::Running) {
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
        invariant!(self.tail.epoch == self.epoch, "a writer appends under its own epoch");
        invariant!(self.tail.settled == self.len(), "a writer starts on a committed log");
        (self.tail.first()..self.replay_from).for_each(|_| self.tail.drop_first());
        self.enter(WriterPhase::Running);
        self.patience = self.wiring.limits.patience;
        Some(Event::Started)
    }

    /// Shows each recorder the entries that it lacks, and beats once.
    pub fn show(&mut self, port: &mut impl Port) {
        if self.stands_by() {
            self.asked_at = self.clock.filter(|_| !self.is_idle());
        }
        let read = |from| Demand::Read { from, committed: self.known, clock: self.asked_at };
        let demand = match self.phase {
            WriterPhase::Electing if self.doubts => Demand::Audit { committed: self.known },
            WriterPhase::Electing => read(None),
            WriterPhase::Reading => read(Some(self.len())),
            _ => {
                let Adopted { rank, digest, settled, era, .. } = self.adopted;
                Demand::Write { adopted: rank, digest, settled, era }
            }
        };
        if self.wiring.instance.is_some() {
            let earlier = self.highest.max(self.known.epoch);
            self.highest =
                if without!(TakeoverIsKept) { self.latest() } else { self.latest().max(earlier) };
        }
        let latest = self.highest;
        let alerts: [_; SEATS] = core::array::from_fn(|seat| {
            self.beats.answer(seat, self.statuses[seat].and_then(|it| Some(it.alert()?.0)))
        });
        let control = |alert| Control { epoch: self.epoch, demand, note: self.note, alert, latest };
        let cells = self.wiring.links.each_ref().map(|link| link.control);
        // Encoding is most of the work, and the three seldom differ.
        if alerts == [alerts[0]; SEATS] {
            self.encoder.put(&control(alerts[0])).show_in_each(port, cells);
        } else {
            for (alert, cell) in alerts.into_iter().zip(cells) {
                self.encoder.put(&control(alert)).show(port, cell);
            }
        }
        let beats = match (self.wiring.instance, demand) {
            (Some(_), Demand::Write { .. }) => self.beats.next(
                self.echoes(),
                self.statuses.each_ref().map(|it| it.as_ref().map(Status::vote)),
            ),
            _ => [Beat::None; SEATS],
        };
        for (seat, link) in self.wiring.links.iter().enumerate() {
            if let (Demand::Write { .. }, Some(first)) = (demand, self.needed_by(seat)) {
                let cells = &mut self.entry_cells[seat];
                cells.show(
                    (port, &link.entries),
                    &mut self.encoder,
                    &self.tail,
                    first,
                    beats[seat],
                );
            }
        }
    }

    fn enter(&mut self, phase: WriterPhase) {
        (self.phase, self.waited) = (phase, 0);
    }

    /// Whether its log is seen not to begin with `prefix`.
    #[inline]
    fn lacks(&self, prefix: Prefix, by_length: bool) -> bool {
        prefix.length > self.len()
            || self.tail.digest(prefix.length).is_some_and(|it| it != prefix.digest && !by_length)
    }

    /// The recorders' promises or receipts for this epoch.
    #[inline]
    fn votes(&self, receipts: bool) -> [Option<Vote>; SEATS] {
        self.statuses.map(|status| {
            let status = status.filter(|status| status.promised() == self.epoch)?;
            (status.promise.is_none() == receipts).then(|| status.vote())
        })
    }

    #[inline]
    fn count_receipts(&self) -> Option<u64> {
        if without!(CommitAdopted) && self.phase == WriterPhase::Committing {
            return Some(self.adopted.rank.length);
        }
        mark(self.votes(true)).map(|mark| mark.length)
    }

    /// The first entry that a recorder lacks, if it has promised this epoch.
    #[inline]
    fn needed_by(&self, seat: usize) -> Option<u64> {
        let status = self.statuses[seat].filter(|status| status.promised() == self.epoch)?;
        let held = status.promise.map_or(status.rank.length, |promise| {
            let is_prefix = self.tail.digest(status.rank.length) == Some(status.digest);
            promise.settled.max(promise.gathered).max(if is_prefix {
                status.rank.length
            } else {
                0
            })
        });
        Some(held.min(self.len()))
    }
}

#[cfg(test)]
impl Writer {
    pub(crate) fn shown_claim(&self) -> Claim {
        Claim::of_length(if self.phase == WriterPhase::Committing { self.tail.settled } else { 0 })
    }

    /// Drops what the next trigger can sample afresh, so that the model check meets fewer states.
    pub(crate) fn forget_samples(&mut self) {
        (self.statuses, self.other_note, self.entry_cells) = Default::default();
        self.adopted.includes.take_if(|_| self.phase != WriterPhase::Reading);
    }
}
