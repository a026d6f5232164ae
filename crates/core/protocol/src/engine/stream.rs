//! Output streams: each row goes to the log once, and is compared if it is made again.

use super::Engine;
use crate::age::{Allowance, Stamp};
use crate::appender::Appender;
use crate::entry::{Record, StopCause};
use crate::ring::Tick;
use alloc::collections::VecDeque;
use core::time::Duration;
use machine::{Value, program};
use port::bytes::MAX_VARINT;

/// The most values of a stream that wait for their commit to be shown to drivers. Any more are late.
const MAX_UNCOMMITTED: usize = 64;
/// How many of the last values that it finds in the log, or in its snapshot, a new leader shows again.
const REPLAYS_SHOWN: usize = 8;

/// A committed value of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Saved {
    pub tick: u64,
    pub bits: u64,
    /// No reading that it shows was taken before this. None if that is not known.
    pub born: Option<Duration>,
    /// No reading of its own tick was taken until so long after that. See [`crate::age::Stamps`].
    pub lag_ms: u16,
}

#[derive(Clone, Debug)]
pub struct Stream {
    pub program: program::Stream,
    /// The first row that has been neither logged nor compared in this boot.
    pub next: Tick,
    /// What the log already holds for the rows from `next`.
    pub expected: VecDeque<u64>,
    pub stopped: Option<StopCause>,
    /// An earlier plan made its rows below this. That one's stages may have read fewer inputs for them.
    pub given: Tick,
    /// The values that drivers have not been given as committed.
    uncommitted: VecDeque<Unsaved>,
    has_drivers: bool,
    /// If a link carries it: its last values before `next`.
    pub recent: Option<VecDeque<u64>>,
}

impl Stream {
    pub fn new(&program: &program::Stream) -> Self {
        let (expected, uncommitted) = (VecDeque::new(), VecDeque::with_capacity(MAX_UNCOMMITTED));
        Self {
            program,
            next: 0,
            expected,
            stopped: None,
            given: 0,
            uncommitted,
            has_drivers: false,
            recent: None,
        }
    }

    #[inline]
    fn keep_for_drivers(&mut self, value: Unsaved) {
        if self.uncommitted.len() < MAX_UNCOMMITTED {
            self.uncommitted.push_back(value);
        }
    }

    /// Asks the cache for the values that wait for their commit, and for the place of the next.
    #[inline]
    pub fn warm(&self) {
        crate::warm_queue(&self.uncommitted);
    }

    pub fn forget_ages(&mut self) {
        self.uncommitted.iter_mut().for_each(|it| it.born = Stamp::UNKNOWN);
    }

    /// The first row that the stream still needs.
    pub fn next_row(&self) -> Option<Tick> {
        self.stopped.is_none().then_some(self.next)
    }

    /// How many of its values the log holds.
    pub fn logged(&self) -> Tick {
        self.next + self.expected.len() as Tick
    }
}

/// A value that waits for its commit.
#[derive(Clone, Copy, Debug)]
struct Unsaved {
    /// How many entries of the log it needs.
    needs: u64,
    tick: u64,
    bits: u64,
    born: Stamp,
    lag_ms: u16,
}

impl Unsaved {
    /// One that an earlier boot has logged.
    fn logged(tick: u64, bits: u64) -> Self {
        Self { needs: 0, tick, bits, born: Stamp::UNKNOWN, lag_ms: 0 }
    }

    #[inline(always)]
    fn slipped(&self, slips: &Allowance<{ quorum::SEATS }>) -> Saved {
        let Self { tick, bits, born, lag_ms, .. } = *self;
        Saved { tick, bits, born: slips.applied_to(born).time(), lag_ms }
    }
}

impl Engine {
    /// Keeps the ages of the first trigger's values too, for drivers that have asked before the start.
    pub fn expect_drivers(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.has_drivers = true);
    }

    /// Has snapshots keep the last values of these streams, which links carry. Those that the restored snapshot has
    /// are shown again, since the last leader may have died before it showed them.
    pub fn keep_recent(&mut self, linked: &[usize]) {
        for &number in linked {
            let stream = &mut self.streams[number];
            let mut recent = stream.recent.take().unwrap_or_default();
            let shown =
                recent.iter().rev().take(REPLAYS_SHOWN.saturating_sub(stream.expected.len()));
            for (tick, &bits) in (stream.next as u64 - shown.len() as u64..).zip(shown.rev()) {
                stream.keep_for_drivers(Unsaved::logged(tick, bits));
            }
            recent.reserve(REPLAYS_SHOWN + 1);
            stream.recent = Some(recent);
        }
    }

    /// The most that those values add to a snapshot.
    pub fn recent_bytes(&self) -> usize {
        self.streams.iter().filter(|it| it.recent.is_some()).count()
            * (2 + REPLAYS_SHOWN)
            * MAX_VARINT
    }

    /// Hands over each value of a stream that has been logged since the first call, once it is committed.
    #[inline]
    pub fn take_saved(&mut self, stream: usize, committed: u64, mut take: impl FnMut(Saved)) {
        let stream = &mut self.streams[stream];
        stream.has_drivers = true;
        while let Some(saved) = stream.uncommitted.pop_front_if(|it| it.needs <= committed) {
            take(saved.slipped(&self.slips));
        }
    }

    /// The values that are left after that, each with how many entries of the log it needs.
    #[inline]
    pub fn unsaved(&self, stream: usize) -> impl Iterator<Item = (u64, Saved)> {
        self.streams[stream].uncommitted.iter().map(|it| (it.needs, it.slipped(&self.slips)))
    }

    /// Logs the new rows of a buffer's streams. Returns whether there were any.
    #[inline(never)]
    pub(super) fn log_streams(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let (rows, mut moved) = (self.rings.rows(buffer), false);
        // Its streams are mostly at one tick.
        let mut dated = (Tick::MIN, Stamp::UNKNOWN, Stamp::UNKNOWN, 0);
        for &number in self.flows[buffer].streams.of(&self.stream_numbers) {
            let stream = &mut self.streams[number as usize];
            while stream.next_row().is_some_and(|row| row < rows.head()) && log.has_room() {
                let value = rows.row(stream.next).get(stream.program.column as usize);
                if value.is_defined() && stream.expected.is_empty() {
                    if dated.0 != stream.next {
                        let stamps = rows.label(stream.next).stamps;
                        let slipped = self.slips.applied_to(stamps.oldest);
                        dated = (stream.next, stamps.oldest, slipped, stamps.lag_ms());
                    }
                    let ((_, born, slipped, lag_ms), tick, bits) =
                        (dated, stream.next as u64, value.bits);
                    let needs = log.output((stream.program.output, tick, bits), slipped) + 1;
                    // A link needs the first tick too, which is made before anyone has asked.
                    let born = if stream.has_drivers { born } else { Stamp::UNKNOWN };
                    stream.keep_for_drivers(Unsaved { needs, tick, bits, born, lag_ms });
                } else if stream.compare_or_stop(value, log) == Some(StopCause::Differs) {
                    self.fork = Some((buffer, stream.next));
                }
                if stream.recent.is_some() {
                    stream.note_recent(value.bits);
                }
                stream.next += 1;
                moved = true;
            }
        }
        self.flows[buffer].owes_streams = !log.has_room();
        moved
    }
}

impl Stream {
    /// For a next value that the log holds already, or that is undefined.
    #[cold]
    #[inline(never)]
    fn compare_or_stop(&mut self, value: Value, log: &mut Appender) -> Option<StopCause> {
        let (output, tick) = (self.program.output, self.next as u64);
        let cause = match self.expected.pop_front() {
            Some(bits) if value == Value::defined(bits) => {
                // The last leader may have died before it showed this tick, and a link must miss none.
                if self.expected.len() < REPLAYS_SHOWN {
                    self.keep_for_drivers(Unsaved::logged(tick, bits));
                }
                return None;
            }
            Some(_) => StopCause::Differs,
            None => StopCause::Undefined(value.fault),
        };
        log.record(Record::Stop { output, tick, cause });
        self.stopped = Some(cause);
        self.stopped
    }

    #[inline(never)]
    fn note_recent(&mut self, bits: u64) {
        let Some(recent) = &mut self.recent else { return };
        recent.push_back(bits);
        let kept = if self.stopped.is_none() { REPLAYS_SHOWN } else { 0 };
        recent.drain(..recent.len().saturating_sub(kept));
    }
}
