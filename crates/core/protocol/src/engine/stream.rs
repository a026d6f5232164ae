//! Output streams: each row goes to the log once, and is compared if it is made again.

use super::Engine;
use crate::age::{Slips, Stamp};
use crate::appender::Appender;
use crate::entry::{Record, StopCause};
use crate::ring::Tick;
use alloc::collections::VecDeque;
use core::time::Duration;
use machine::program;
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
    /// The values that drivers have not been given as committed, each with how many entries it needs.
    uncommitted: VecDeque<(u64, Saved)>,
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
    fn keep_for_drivers(&mut self, needs: u64, saved: Saved) {
        if self.uncommitted.len() < MAX_UNCOMMITTED {
            self.uncommitted.push_back((needs, saved));
        }
    }

    /// Asks the cache for the values that wait for their commit, and for the place of the next.
    #[inline]
    pub fn warm(&self) {
        crate::warm_queue(&self.uncommitted);
    }

    pub fn forget_ages(&mut self) {
        self.uncommitted.iter_mut().for_each(|(_, saved)| saved.born = None);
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

impl Saved {
    #[inline]
    fn slipped(self, slips: &[Slips]) -> Self {
        let born = self.born.map_or(Stamp::UNKNOWN, Stamp::at);
        Self { born: born.earlier_by(Slips::most_since(slips, born)).time(), ..self }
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
                stream.keep_for_drivers(0, Saved { tick, bits, ..Saved::default() });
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
        while let Some((_, saved)) = stream.uncommitted.pop_front_if(|it| it.0 <= committed) {
            take(saved.slipped(&self.slips));
        }
    }

    /// The values that are left after that, each with how many entries of the log it needs.
    #[inline]
    pub fn unsaved(&self, stream: usize) -> impl Iterator<Item = (u64, Saved)> {
        self.streams[stream].uncommitted.iter().map(|&(needs, it)| (needs, it.slipped(&self.slips)))
    }

    /// Logs the new rows of a buffer's streams. Returns whether there were any.
    #[inline(never)]
    pub(super) fn log_streams(&mut self, buffer: usize, log: &mut Appender) -> bool {
        let (rows, mut moved) = (self.rings.rows(buffer), false);
        for &number in self.flows[buffer].streams.of(&self.stream_numbers) {
            let stream = &mut self.streams[number as usize];
            while stream.next_row().is_some_and(|row| row < rows.head()) && log.has_room() {
                let value = rows.row(stream.next).get(stream.program.column as usize);
                let (output, tick) = (stream.program.output, stream.next as u64);
                stream.stopped = match stream.expected.pop_front() {
                    Some(bits) if value.is_defined() && bits == value.bits => {
                        core::hint::cold_path();
                        // The last leader may have died before it showed this tick, and a link must miss none.
                        if stream.expected.len() < REPLAYS_SHOWN {
                            stream.keep_for_drivers(0, Saved { tick, bits, ..Saved::default() });
                        }
                        None
                    }
                    Some(_) => {
                        self.fork = Some((buffer, stream.next));
                        Some(StopCause::Differs)
                    }
                    None if value.is_defined() => {
                        let bits = value.bits;
                        let stamps = rows.label(stream.next).stamps;
                        let (born, lag_ms) = (stamps.oldest, stamps.lag_ms());
                        let record = Record::Output { output, tick, bits };
                        let slip = Slips::most_since(&self.slips, born);
                        let entry = log.output(record, born.earlier_by(slip));
                        // A link needs the first tick too, which is made before anyone has asked.
                        let saved = Saved {
                            tick,
                            bits,
                            born: born.time().filter(|_| stream.has_drivers),
                            lag_ms,
                        };
                        stream.keep_for_drivers(entry + 1, saved);
                        None
                    }
                    None => Some(StopCause::Undefined(value.fault)),
                };
                if let Some(cause) = stream.stopped {
                    core::hint::cold_path();
                    log.record(Record::Stop { output, tick, cause });
                }
                if let Some(recent) = &mut stream.recent {
                    recent.push_back(value.bits);
                    let kept = if stream.stopped.is_none() { REPLAYS_SHOWN } else { 0 };
                    recent.drain(..recent.len().saturating_sub(kept));
                }
                stream.next += 1;
                moved = true;
            }
        }
        moved
    }
}
