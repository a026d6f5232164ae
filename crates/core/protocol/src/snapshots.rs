//! When a snapshot is taken, how it gets into the log, and how it comes back.
//!
//! A snapshot is copied within one trigger. Its pieces then follow each trigger's inputs and
//! outputs into the log, spread over half an interval, so that they hold neither back.
//!
//! Large state is seldom saved whole. The snapshots in between hold what differs from the last full snapshot, and
//! a restart reads the log from there on.

use crate::age::Bridge;
use crate::appender::Appender;
use crate::engine::{Base, Engine};
use crate::entry::{Record, decode};
use crate::image::ControllerImage;
use crate::ring::Tick;
use alloc::vec::Vec;
use machine::Words;

/// A smaller base is not kept: its pieces go at the slowest pace anyway.
const LEAST_BASE_VALUES: usize = 2_048;
/// A snapshot is whole once the log has grown by the last whole one's size over this. That bounds
/// what a restart reads.
const GROWTH_DIVISOR: u64 = 4;

#[derive(Clone, Debug)]
pub struct Snapshots {
    bytes: Vec<u8>,
    base: Words,
    /// Whether the snapshot in hand is whole.
    is_whole: bool,
    /// The size of the log at which the next one is.
    whole_at: u64,
    state: State,
    triggers_since: u32,
    interval_triggers: u32,
    interval_rows: Tick,
    pieces_per_trigger: usize,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Idle,
    Sending { first_entry: u64, sent: usize },
    Committing { last_entry: u64 },
}

/// The pace at which so many pieces are in the log within half an interval.
pub fn pieces_per_trigger(pieces: usize, interval: u32) -> usize {
    (2 * pieces).div_ceil(interval.max(1) as usize).max(2)
}

impl Snapshots {
    /// `stagger` is random, so that controllers that start together do not snapshot together.
    pub fn new(image: &ControllerImage, engine: &mut Engine, stagger: u64) -> Self {
        let pacing = image.program.pacing;
        let values = engine.base_values();
        Self {
            base: Words::new(if values < LEAST_BASE_VALUES { 0 } else { values }),
            is_whole: true,
            whole_at: 0,
            bytes: Vec::with_capacity(
                image.log.longest_snapshot
                    + engine.replay_bytes()
                    + engine.ledger_bytes()
                    + engine.recent_bytes(),
            ),
            state: State::Idle,
            triggers_since: (stagger % u64::from(pacing.snapshot_interval.max(1))) as u32,
            interval_triggers: pacing.snapshot_interval,
            interval_rows: (pacing.snapshot_interval / pacing.triggers_per_tick).into(),
            pieces_per_trigger: image.log.pieces_per_trigger,
        }
    }

    #[inline]
    pub fn note_commit(&mut self, engine: &mut Engine, log: &Appender) {
        if matches!(self.state, State::Committing { last_entry } if last_entry < log.committed()) {
            engine.snapshot_committed();
            self.state = State::Idle;
        }
    }

    /// Returns whether a snapshot has begun.
    #[inline]
    pub fn step(&mut self, engine: &mut Engine, log: &mut Appender) -> bool {
        self.triggers_since = self.triggers_since.saturating_add(1);
        // A controller that is stalled or replaying takes snapshots too: its producers may be
        // waiting for one.
        let begins = matches!(self.state, State::Idle)
            && engine.has_moved()
            && log.has_room()
            && (self.triggers_since >= self.interval_triggers
                || engine.consumed_since_snapshot() >= self.interval_rows);
        if begins {
            self.take(engine, log.bytes());
            self.triggers_since = 0;
            self.state = State::Sending { first_entry: log.next_index(), sent: 0 };
        }
        if let State::Sending { .. } = self.state {
            self.send(log);
        }
        begins
    }

    #[inline(never)]
    fn send(&mut self, log: &mut Appender) {
        let pieces = self.bytes.len().div_ceil(Appender::MAX_PIECE);
        for _ in 0..pieces_per_trigger(pieces, self.interval_triggers).min(self.pieces_per_trigger)
        {
            let State::Sending { first_entry, sent } = self.state else { return };
            if !log.has_room() {
                return;
            }
            let end = self.bytes.len().min(sent + Appender::MAX_PIECE);
            let last = end == self.bytes.len();
            let piece = Record::Piece { first: sent == 0, last, bytes: &self.bytes[sent..end] };
            let entry = log.piece(piece, (last && self.is_whole).then_some(first_entry));
            self.state = match last {
                true => State::Committing { last_entry: entry },
                false => State::Sending { first_entry, sent: end },
            };
        }
    }

    /// Takes the changes if the log has room for them before the next whole snapshot is due.
    #[inline(never)]
    fn take(&mut self, engine: &mut Engine, logged: u64) {
        for is_whole in [self.base.is_empty() || logged >= self.whole_at, true] {
            self.is_whole = is_whole;
            self.bytes.clear();
            engine.take_snapshot(&mut self.bytes, Base::new(&mut self.base, is_whole));
            let size = self.bytes.len() as u64;
            if is_whole {
                self.whole_at = logged + size + size / GROWTH_DIVISOR;
            }
            if logged + size <= self.whole_at {
                return;
            }
        }
    }
}

/// Brings a new engine to the end of a log, given the entries from the log's `replay_from`. They
/// begin with the newest whole snapshot, if there is one. `None` if they are not this program's.
pub fn recover<'a>(
    engine: &mut Engine,
    entries: impl Iterator<Item = &'a [u8]>,
    bridge: Bridge,
) -> Option<()> {
    let entries = entries.map(|entry| decode(entry).collect());
    let entries: Vec<Vec<_>> = entries.collect::<Result<_, _>>().ok()?;
    let ends = |entry: &Vec<Record>| matches!(entry[..], [.., Record::Piece { last: true, .. }]);
    let begins = |entry: &Vec<Record>| matches!(entry[..], [.., Record::Piece { first: true, .. }]);
    let (whole, newest) = (entries.iter().position(ends), entries.iter().rposition(ends));
    let (mut base, mut since) = (Words::new(engine.base_values()), 0);
    for end in whole.into_iter().chain(newest.filter(|_| newest != whole)) {
        since = entries[..=end].iter().rposition(begins)?;
        let mut snapshot = Vec::new();
        for record in entries[since..=end].iter().flatten() {
            if let Record::Piece { bytes, .. } = record {
                snapshot.extend_from_slice(bytes);
            }
        }
        engine.restore(&snapshot, Base::new(&mut base, false))?;
    }
    let entries = &entries[since..];
    engine.recall_rows(entries, bridge)?;
    engine.recall_dates(entries, bridge);
    engine.replay(entries.iter().flatten().copied())
}
