//! Ages between controllers. A cell with acknowledgements begins with its writer's clock. A cell with rows hands the reader's
//! clock back as an [echo](Echo), and gives each row's stamps in one word:
//!
//! ```text
//!   | since | gap | spread |
//! ```
//!
//! `since` leads from the echo to the row's `same_tick`, `gap` back from there to its `oldest`, and `spread` on to its `youngest`.
//! The reader translates those of the rows that it takes. A row that there is no room for has no known age.
//!
//! Rows do not wait for the roll call that a new reader's clock needs. Their stamps follow them, in the next few cells.

use super::{ExportAt, Links};
use crate::age::{
    Arrival, Code, Dial, Echo, HORIZON_MS, Interval, Peer, Recent, Slips, Stamp, Stamps,
};
use crate::entry::LogAges;
use crate::ring::{Label, Rings, Tick};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use machine::program::Program;
use port::cache::warm;

pub type StampBytes = [u8; 8];

/// At so many triggers the late stamps are shown, since a reader may miss a cell.
const REPEATS: u8 = 3;
const GAP_BITS: u32 = HORIZON_MS.ilog2();
const SPREAD_BITS: u32 = u64::BITS - 1 - 2 * GAP_BITS;
/// Each stands for a stamp that is unknown, or further away.
const NO_SINCE: i64 = -HORIZON_MS;
const NO_GAP: i64 = HORIZON_MS - 1;
const NO_SPREAD: i64 = -1 << (SPREAD_BITS - 1);

#[derive(Clone, Debug)]
pub struct LinkAges {
    dial: Dial,
    now: Stamp,
    interval: Interval,
    /// One for each controller that reads this one.
    readers: Box<[Peer]>,
    /// For each of those, its instance that last [invited](crate::routes).
    guests: Box<[Peer]>,
    /// For each reader, the triggers at which it is still to be shown late stamps.
    repeats: Box<[u8]>,
    /// The rings' count of late stamps, and the triggers at which all readers are still to look for those.
    late_stamps: (u64, u8),
    /// Whether a reader has shown that this controller's clock has stood still.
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

/// Writes the stamps in one cell.
pub struct Dating<'a> {
    /// The reader's half of the echo.
    pub echo: Code,
    /// The writer's half.
    heard: i64,
    recent: Recent,
    slips: &'a Slips,
}

impl Dating<'_> {
    #[inline(always)]
    pub fn bytes(&self, Label { stamps, youngest, .. }: Label) -> StampBytes {
        let [same_tick, oldest, youngest] =
            [stamps.same_tick, stamps.oldest, youngest].map(|it| it.word() as i64);
        // A difference with an unknown stamp is out of range, or has an unknown `since`.
        let within = |from: i64, to: i64, range: core::ops::Range<i64>, none| {
            Some(to.wrapping_sub(from)).filter(|it| range.contains(it)).unwrap_or(none)
        };
        let gap = within(oldest, same_tick, 0..NO_GAP, NO_GAP);
        let earliest = if gap == NO_GAP { stamps.same_tick } else { stamps.oldest };
        let slipped = self.recent.or(earliest, |it| self.slips.since(it));
        let since =
            within(self.heard.wrapping_add(slipped), same_tick, NO_SINCE..HORIZON_MS, NO_SINCE);
        let spread = within(same_tick, youngest, NO_SPREAD..-NO_SPREAD, NO_SPREAD);
        ((since << GAP_BITS | gap) << SPREAD_BITS | spread.wrapping_sub(NO_SPREAD)).to_le_bytes()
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
            interval: Interval::new(Stamp::UNKNOWN, Duration::ZERO),
            late_stamps: (0, 0),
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
        (self.interval, self.now) = (Interval::new(self.now, now), Stamp::at(now));
    }

    /// It moves only with `got`, so it makes no idle cell busy.
    #[inline(always)]
    pub fn clock(&mut self, link: usize, got: Tick) -> Code {
        let shown = &mut self.outgoing[link];
        if shown.got != got {
            (shown.clock, shown.got) = (self.dial.reading(self.now), got);
        }
        shown.clock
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
        // Its echo would be true, but so late that no lamp could use it. The next sample's would then wait for a roll call.
        if arrival.is_some_and(|it| self.interval.has_waited(it)) {
            return;
        }
        let arrived = arrival.and_then(|it| self.interval.stamp(it));
        let at = self.incoming[link].0 as usize;
        if !self.readers[at].goes_on(theirs) && self.guests[at].goes_on(theirs) {
            core::hint::cold_path();
            (self.readers[at], self.repeats[at]) = (core::mem::take(&mut self.guests[at]), REPEATS);
        }
        self.has_thawed |= self.readers[at].hear(theirs, self.dial, (arrived, self.now), &clock);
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
        self.has_thawed |= guest.hear(theirs, self.dial, (None, self.now), &clock);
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
    pub fn follow(&mut self, log: &mut LogAges, rings: &Rings) {
        let (count, left) = self.late_stamps;
        let left = if count < rings.late_stamps { REPEATS } else { left.saturating_sub(1) };
        self.late_stamps = (rings.late_stamps, left);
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

    /// Whether rows that a cell has shown before may have better stamps now.
    #[inline(always)]
    pub fn has_late_stamps(&self) -> bool {
        self.late_stamps.1 > 0
    }

    /// For a cell with runs. None while its reader's clock is unknown.
    #[inline(always)]
    pub fn dating(&self, link: usize) -> Option<Dating<'_>> {
        let reader = &self.readers[self.outgoing[link].reader as usize];
        let (echo, slips) = (reader.echo.filter(|_| !self.has_thawed)?, &reader.lead.slips);
        Some(Dating {
            echo: echo.reader,
            heard: echo.writer.wrapping_sub(self.dial.reading(Stamp::from_word(0))),
            recent: Recent::new(self.now, |it| slips.since(it)),
            slips,
        })
    }

    /// A row's stamps and its `youngest`, from a cell with this `echo`.
    #[inline(always)]
    pub fn read(&self, echo: Code, bytes: StampBytes) -> (Stamps, Stamp) {
        let word = i64::from_le_bytes(bytes);
        let (since, gap) = (word >> (GAP_BITS + SPREAD_BITS), word >> SPREAD_BITS & NO_GAP);
        let spread = (word & !(-1 << SPREAD_BITS)) + NO_SPREAD;
        if since == NO_SINCE {
            return (Stamps::UNKNOWN, Stamp::UNKNOWN);
        }
        let stamp = |it| self.dial.stamp(Echo { reader: echo, writer: 0 }.translate(it), self.now);
        let same_tick = stamp(since);
        let oldest = if gap == NO_GAP { Stamp::UNKNOWN } else { stamp(since - gap) };
        let youngest = if spread == NO_SPREAD {
            Stamp::UNKNOWN
        } else {
            same_tick.later_by(spread + crate::knobs::HOP_MS.get())
        };
        (Stamps { same_tick, oldest: oldest.min(same_tick) }, youngest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    const NOW_MS: i64 = 1 << 30;

    fn age_ms() -> impl Strategy<Value = Option<i64>> {
        let edge = HORIZON_MS - 3_000..HORIZON_MS + 3_000;
        prop::option::of(prop_oneof![0..2_000i64, 0..40_000i64, edge, 0..4 * HORIZON_MS])
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5_000, ..Default::default() })]

        /// Both clocks read the same, and the echo has taken no time.
        #[test]
        fn no_stamp_crosses_as_a_later_one_and_a_recent_one_loses_little(
            ages_ms in [age_ms(), age_ms(), age_ms()],
            echo_ms in 0..900i64,
        ) {
            let stamp = |age| Stamp::from_word((NOW_MS - age) as u64);
            let [same_tick, oldest, youngest] = ages_ms.map(|it| it.map_or(Stamp::UNKNOWN, stamp));
            let oldest = oldest.min(same_tick);
            let program = Program {
                buffers: vec![],
                streams: vec![],
                pacing: Default::default(),
                tables: Default::default(),
            };
            let mut reader = LinkAges::new(&Links::default(), &program, Dial::new(7));
            reader.begin_trigger(Duration::from_millis(NOW_MS as u64));
            let (echo, slips) = (reader.dial.reading(stamp(echo_ms)), &Slips::default());
            let dating = Dating { echo, heard: NOW_MS - echo_ms, recent: Recent::NONE, slips };
            let label = Label { stamps: Stamps { same_tick, oldest }, youngest, needs: 0 };
            let (read, read_youngest) = reader.read(echo, dating.bytes(label));
            let is_recent = ages_ms.iter().all(|it| it.is_some_and(|age| age < 2_000));
            for (sent, read) in [(same_tick, read.same_tick), (oldest, read.oldest), (youngest, read_youngest)] {
                prop_assert!(read <= sent && (!is_recent || read >= sent.earlier_by(7)), "{sent:?} {read:?}");
            }
        }
    }
}
