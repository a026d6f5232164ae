//! Ages between controllers. A cell with acknowledgements begins with its writer's clock, and each
//! run of rows ends with their stamps, already on the reader's clock.
//!
//! ```text
//!   | count | gap, step, spread | gap, step, spread | ..        the newest row first
//! ```
//!
//! `step` leads to the row's `same_tick` from the one before in the cell, and `gap` from there to
//! its `oldest`. `spread` leads from there to its `youngest`, or is zero if that is unknown. A row that there is no room for has no known age.
//!
//! Rows do not wait for the roll call that a new reader's clock needs. Their stamps follow them, in the next few cells.

use super::{ExportAt, Links};
use crate::age::{Arrival, Code, Dial, Echo, HORIZON_MS, Peer, Slips, Stamp, Stamps};
use crate::entry::LogAges;
use crate::ring::{Label, Rings, Rows, Tick};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use machine::program::Program;
use port::bytes::{Pen, Put, Take};
use port::cache::warm;

/// A code has 48 bits.
pub const CLOCK_BYTES: usize = 7;
/// The least room for the stamps of a run: about seven rows.
pub const STAMPS_BYTES: usize = 40;
/// At so many triggers the late stamps are shown, since a reader may miss a cell.
const REPEATS: u8 = 3;
const LONGEST_ROW: usize = 4 + 8 + 3;
/// In place of a gap, which is never negative.
const NO_STAMPS: u32 = 0;
const NO_OLDEST: u32 = 1;
const NO_GAP: u32 = 2;

#[derive(Clone, Debug)]
pub struct LinkAges {
    dial: Dial,
    now: Stamp,
    /// When the last trigger began, and exactly when this one did.
    since: (Stamp, Duration),
    /// One for each controller that reads this one.
    readers: Box<[Peer]>,
    /// For each of those, its instance that last [invited](crate::routes).
    guests: Box<[Peer]>,
    /// For each reader, the triggers at which it is still to be shown late stamps.
    repeats: Box<[u8]>,
    /// Whether one of those has shown that its own clock has stood still.
    pub has_thawed: bool,
    /// For each incoming cell, a position in `readers`, and the clock in its last sample.
    incoming: Box<[(u32, Code)]>,
    outgoing: Box<[Outgoing]>,
}

#[derive(Clone, Copy, Debug)]
struct Outgoing {
    reader: u32,
    /// The clock that the cell shows, and the sum of the acknowledgements that it came with.
    clock: Code,
    got: Tick,
}

/// From this controller's stamps to one reader's clock.
struct Translation<'a> {
    dial: Dial,
    slips: &'a Slips,
    echo: Echo,
}

impl Translation<'_> {
    #[inline(always)]
    fn code(&self, stamp: Stamp) -> Option<Code> {
        Some(self.echo.translate(self.dial.code(stamp.earlier_by(self.slips.since(stamp)))?))
    }
}

impl LinkAges {
    pub fn new(links: &Links, program: &Program, dial: Dial) -> Self {
        let reader =
            |at: &ExportAt| program.buffers[at.buffer].exports[at.export].mirror.controller;
        let heard = || links.incoming.iter().map(|link| link.acks.first().map(reader));
        let mut readers = Vec::from_iter(heard().flatten());
        readers.sort_unstable();
        readers.dedup();
        let position = |reader| readers.partition_point(|&it| Some(it) < reader) as u32;
        let outgoing = links.outgoing.iter().map(|link| {
            let reader = position(link.runs.first().map(|(at, _)| reader(at)));
            Outgoing { reader, clock: 0, got: Tick::MIN }
        });
        Self {
            dial,
            now: Stamp::UNKNOWN,
            since: (Stamp::UNKNOWN, Duration::ZERO),
            incoming: heard().map(|reader| (position(reader), 0)).collect(),
            outgoing: outgoing.collect(),
            readers: vec![Peer::default(); readers.len()].into(),
            guests: vec![Peer::default(); readers.len()].into(),
            repeats: vec![0; readers.len()].into(),
            has_thawed: false,
        }
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.readers);
        warm(&self.incoming);
        warm(&self.outgoing);
    }

    /// Makes unknown the ages of all rows that are on their way here. Their writers take up the new dial
    /// with the next acknowledgement.
    pub fn forget(&mut self) {
        (self.dial, self.has_thawed) = (self.dial.next(), false);
        self.readers.iter_mut().chain(&mut self.guests).for_each(Peer::forget_echoes);
        self.incoming.iter_mut().for_each(|(_, clock)| *clock = 0);
    }

    #[inline]
    pub fn begin_trigger(&mut self, now: Duration) {
        (self.since, self.now) = ((self.now, now), Stamp::at(now));
    }

    #[inline(always)]
    fn now(&self) -> Code {
        self.dial.code(self.now).expect("a trigger has begun")
    }

    /// The clock moves only with `got`, so it makes no idle cell busy.
    #[inline(always)]
    pub fn put_clock(&mut self, link: usize, got: Tick, out: &mut Pen) {
        let (now, shown) = (self.now(), &mut self.outgoing[link]);
        if shown.got != got {
            (shown.clock, shown.got) = (now, got);
        }
        out.put(shown.clock);
    }

    /// Has a cell show the present time, for a reader that has had none.
    pub fn renew_clock(&mut self, link: usize) {
        self.outgoing[link].got = Tick::MIN;
    }

    #[inline(always)]
    pub fn is_news(&mut self, link: usize, theirs: Code) -> bool {
        core::mem::replace(&mut self.incoming[link].1, theirs) != theirs
    }

    #[inline(always)]
    pub fn hear_clock(
        &mut self,
        link: usize,
        theirs: Code,
        arrival: Option<Arrival>,
        clock: impl Fn() -> Duration,
    ) {
        let (last, now) = self.since;
        // Its echo would be true, but so late that no lamp could use it. The next sample's would then wait for a roll call.
        if arrival.is_some_and(|it| it.has_waited(now)) {
            return;
        }
        let arrived = arrival.and_then(|it| it.time(last, now));
        let at = self.incoming[link].0 as usize;
        if !self.readers[at].goes_on(theirs) && self.guests[at].goes_on(theirs) {
            (self.readers[at], self.repeats[at]) = (core::mem::take(&mut self.guests[at]), REPEATS);
        }
        self.has_thawed |= self.readers[at].hear(theirs, self.dial, (arrived, now), clock);
    }

    /// The guest's echo gets its roll call while the leader's stays in use, and takes that one's place at the guest's start.
    pub fn hear_guest(
        &mut self,
        link: usize,
        theirs: Code,
        log: &mut LogAges,
        clock: impl Fn() -> Duration,
    ) {
        let guest = &mut self.guests[self.incoming[link].0 as usize];
        if !guest.goes_on(theirs) {
            *guest = Peer::default();
        }
        self.has_thawed |= guest.hear(theirs, self.dial, (None, self.since.1), clock);
        guest.believe(&mut log.calls);
    }

    /// For a guest that was heard before the start.
    pub fn keep_guest(&mut self, link: usize, mut guest: Peer, log: &mut LogAges) {
        guest.believe(&mut log.calls);
        self.guests[self.incoming[link].0 as usize] = guest;
    }

    /// Has rows be dated for the guest of an incoming cell's writer, or for that writer again.
    pub fn swap_guest(&mut self, link: usize) {
        let at = self.incoming[link].0 as usize;
        core::mem::swap(&mut self.readers[at], &mut self.guests[at]);
    }

    /// Call it before rows are shown.
    #[inline]
    pub fn follow(&mut self, log: &mut LogAges) {
        for (reader, repeats) in self.readers.iter_mut().zip(&mut self.repeats) {
            let last = reader.echo;
            reader.believe(&mut log.calls);
            *repeats =
                if reader.has_news_since(last) { REPEATS } else { repeats.saturating_sub(1) };
        }
    }

    /// Whether a cell's reader may have rows that it has no stamps for, and can now be told those.
    #[inline(always)]
    pub fn owes_stamps(&self, link: usize) -> bool {
        self.repeats[self.outgoing[link].reader as usize] > 0
    }

    /// Puts as many as fit before `end`. `last` is the code before, in this cell.
    #[inline(always)]
    pub fn put_stamps(
        &self,
        link: usize,
        (rows, ticks): (Rows, Range<Tick>),
        last: &mut Code,
        (out, end): (&mut Pen, usize),
    ) {
        let (count_at, mut count) = (out.at, 0);
        out.at += 1;
        let reader = &self.readers[self.outgoing[link].reader as usize];
        if let Some(echo) = reader.echo.filter(|_| !self.has_thawed) {
            let way = Translation { dial: self.dial, slips: &reader.lead.slips, echo };
            for tick in ticks.rev() {
                if out.at + LONGEST_ROW > end {
                    break;
                }
                count += 1;
                let Label { stamps: Stamps { same_tick, oldest }, youngest, .. } =
                    rows.any_label(tick);
                let Some(code) = way.code(same_tick) else {
                    out.put(NO_STAMPS);
                    continue;
                };
                let gap = way.code(oldest).map(|it| code - it).filter(|&gap| gap < HORIZON_MS);
                out.put(gap.map_or(NO_OLDEST, |gap| NO_GAP + gap as u32));
                out.put(code - core::mem::replace(last, code));
                let spread = youngest.ms_after(same_tick).and_then(|it| i16::try_from(it).ok());
                out.put(spread.map_or(0, |it| if it == 0 { -1 } else { Code::from(it) }));
            }
        }
        out.bytes[count_at] = count;
    }

    /// Stamps the rows from `new` on, of a run that ended before `end`, and earlier rows a second time.
    #[inline(always)]
    pub fn take_stamps(
        &self,
        (rings, mirror): (&mut Rings, usize),
        (new, end): (Tick, Tick),
        last: &mut Code,
        bytes: &mut &[u8],
    ) -> Option<()> {
        let taken = new..rings[mirror].head();
        for tick in (end - Tick::from(bytes.run(1)?[0])..end).rev() {
            let gap: u32 = bytes.number()?;
            if gap == NO_STAMPS {
                continue;
            }
            *last += bytes.number::<Code>()?;
            let stamp = |gap: u32| self.dial.stamp(*last - Code::from(gap), self.now);
            let oldest = gap.checked_sub(NO_GAP).map_or(Stamp::UNKNOWN, stamp);
            let stamps = Stamps { same_tick: stamp(0), oldest };
            let youngest = match bytes.number()? {
                0 => Stamp::UNKNOWN,
                spread => stamps.same_tick.later_by(spread),
            };
            match taken.contains(&tick) {
                true => rings.restamp(mirror, tick, stamps, youngest),
                false => rings.stamp_late(mirror, tick, stamps),
            }
        }
        Some(())
    }
}
