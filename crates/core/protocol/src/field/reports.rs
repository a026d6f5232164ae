//! The cells in which each instance passes its drivers' watches to the other. Both ends are here.
//!
//! ```text
//!   leader --- challenge: its clock, and the cells that it wants anew ---> other instance
//!          <-- reports: an echo of that, and the watches of 32 inputs ----
//! ```
//!
//! A report travels when it changes or is asked for. The leader asks once a second, and at every second
//! tick while the two drivers do not agree, or it borrows the readings. Each cell stands alone, so none waits for another.

use super::cells::{put_time, take_time};
use super::{FieldImage, MAX_INPUTS, NO_SEAT, Report, Watch};
use crate::age::{Lead, Stamp};
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Put, Take};
use port::{Cell, Layout, NodeId, Port};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const INPUTS_PER_REPORT: usize = 32;
const _: () = assert!(MAX_INPUTS / INPUTS_PER_REPORT <= u64::BITS as usize);
pub(crate) const CHALLENGE_BYTES: usize = 3 * MAX_VARINT;
/// Between two challenges: at most, and at least.
const CALM: Duration = Duration::from_secs(1);
const URGENT: Duration = Duration::from_millis(30);
/// What a report says of an input's reading, before its watch.
const UNREAD: u8 = 0;
const STALE: u8 = 1;
const GOOD: u8 = 2;
/// The reading then follows the watch, in the room that its two counts leave. Its driver's seat is added to this.
const LENT: u8 = 3;

/// The size of each report cell of a controller with so many inputs, any of which drivers may come to supply.
pub(crate) fn report_bytes(inputs: usize) -> impl Iterator<Item = usize> {
    let bytes = 5 * MAX_VARINT + inputs.min(INPUTS_PER_REPORT) * (1 + Watch::BYTES);
    core::iter::repeat_n(bytes, inputs.min(MAX_INPUTS).div_ceil(INPUTS_PER_REPORT))
}

#[derive(Clone, Debug)]
pub(super) struct Reports {
    /// The challenge cells. The report cells follow them.
    outgoing: usize,
    incoming: usize,
    /// A digest of the field inputs and their safe values, on which both hosts must agree.
    declared: u32,
    /// How long a report shows its source to be live. It outlasts a round trip.
    lease: Duration,
    parts: SmallVec<[Part; 1]>,
    /// Names this leader, and when it last challenged.
    term: u64,
    asked: Duration,
    /// The other's last challenge, and when that was first sampled.
    challenge: (u64, Duration),
    challenged: Duration,
    /// Of the clock in those challenges. An instance that stands by sees no other.
    lead: Lead,
    /// Whether the challenge, and the reports, are to be sampled even if their cells have not changed.
    resamples: [bool; 2],
    scratch: Vec<u8>,
}

/// One report cell, in each direction.
#[derive(Clone, Copy, Debug, Default)]
struct Part {
    must_show: bool,
    is_wanted: bool,
    asked: Duration,
    /// The oldest challenge that has no answer.
    awaited: Option<Duration>,
}

/// What the other instance says of one input.
pub(super) struct Told {
    pub report: Report,
    /// None if its driver has no good reading.
    pub live_until: Option<Duration>,
    pub lent: Option<Lent>,
}

/// A reading of the other instance's driver.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lent {
    pub bits: u64,
    pub seat: u8,
    /// It was taken after this time, on the leader's clock.
    pub scanned: Duration,
    /// The same for all reports of one trigger, and so for all readings of one scan.
    pub trigger: (Duration, Duration),
}

/// What an instance says of one input.
pub(super) struct Own {
    pub watch: Watch,
    /// When its scan was taken, if that is still good.
    pub taken: Option<Duration>,
    /// The reading, if that time is sure.
    pub bits: Option<u64>,
    pub seat: u8,
}

impl Reports {
    /// None if the plan has no cells between the two instances.
    pub fn new(layout: &Layout, other: NodeId, image: &FieldImage) -> Option<Self> {
        let first = |cells: &[Cell]| cells.iter().position(|cell| cell.peer == Some(other));
        let declared = image.inputs.iter().flat_map(|it| [Some(it.input.into()), it.declared.safe]);
        let declared =
            declared.flatten().fold(0, |all, it| xxh3_64_with_seed(&it.to_le_bytes(), all));
        Some(Self {
            outgoing: first(&layout.outgoing)?,
            incoming: first(&layout.incoming)?,
            declared: declared as u32,
            lease: image.feeder_lease * 5 / 2,
            parts: SmallVec::from_elem(
                Part::default(),
                image.inputs.len().div_ceil(INPUTS_PER_REPORT),
            ),
            term: 0,
            asked: Duration::ZERO,
            challenge: Default::default(),
            challenged: Duration::ZERO,
            lead: Lead::default(),
            resamples: [true; 2],
            scratch: Vec::with_capacity(port::MAX_PAYLOAD),
        })
    }

    /// For a new leader, whose `term` no other has had.
    pub fn lead(&mut self, term: u64) {
        self.term = term;
        self.parts.fill(Part::default());
        self.reseal();
    }

    /// For a new era, in which no earlier sample counts.
    pub fn reseal(&mut self) {
        self.resamples = [true; 2];
        self.parts.iter_mut().for_each(|it| (it.must_show, it.is_wanted) = (true, true));
    }

    /// This instance has something new to say of an input.
    pub fn note_change(&mut self, input: usize) {
        self.parts[input / INPUTS_PER_REPORT].must_show = true;
    }

    /// The leader needs a fresh report of an input.
    pub fn want(&mut self, input: usize) {
        self.parts[input / INPUTS_PER_REPORT].is_wanted = true;
    }

    /// Whether the other instance has left a challenge for this input unanswered for a lease.
    #[inline]
    pub fn is_overdue(&self, input: usize, now: Duration) -> bool {
        self.parts[input / INPUTS_PER_REPORT].awaited.is_some_and(|it| now >= it + self.lease)
    }

    /// For the leader: visits each input of each report that is new.
    #[inline]
    pub fn sample(
        &mut self,
        port: &mut impl Port,
        now: Duration,
        mut visit: impl FnMut(usize, Option<Told>) -> bool,
    ) {
        let resamples = core::mem::take(&mut self.resamples[1]);
        for part in 0..self.parts.len() {
            let cell = self.incoming + 1 + part;
            if (resamples || port.changed(cell))
                && let Some(bytes) = port.sample(cell)
            {
                self.take(part, bytes, now, &mut visit);
            }
        }
    }

    /// A report that `visit` refuses is asked for again.
    #[cold]
    #[inline(never)]
    fn take(
        &mut self,
        part: usize,
        mut bytes: &[u8],
        now: Duration,
        mut visit: impl FnMut(usize, Option<Told>) -> bool,
    ) -> Option<()> {
        (bytes.number() == Some(self.declared)).then_some(())?;
        let is_own = bytes.number::<u64>()? == self.term;
        let mut time = || take_time(&mut bytes).map(|it| it * u32::from(is_own));
        let (echo, held, age) = (time()?, time()?, time()?);
        // The two clocks' rates are trusted for two seconds, and to within 1%.
        let made = (echo + held.min(2 * CALM) * 99 / 100).min(now);
        let own = &mut self.parts[part];
        own.awaited.take_if(|asked| is_own && echo >= *asked);
        let mut boot = 0;
        for input in (part * INPUTS_PER_REPORT..).take(INPUTS_PER_REPORT) {
            let state = bytes.number::<u8>()?;
            let watch =
                if state == UNREAD { None } else { Some(Watch::take(&mut boot, &mut bytes)?) };
            let bits = if state >= LENT { Some(bytes.number::<i64>()? as u64) } else { None };
            let seat = state.saturating_sub(LENT).min(NO_SEAT - 1);
            // The age is that of the good readings only.
            let scanned = made.saturating_sub(age) * u32::from(state >= GOOD);
            let trigger = (echo, held);
            let told = watch.map(|watch| Told {
                report: Report { watch, echo, scanned },
                live_until: (state >= GOOD && is_own).then_some(made + self.lease),
                lent: bits.filter(|_| is_own).map(|bits| Lent { bits, seat, scanned, trigger }),
            });
            own.is_wanted |= !visit(input, told);
        }
        Some(())
    }

    /// For the leader, once it has said what it wants.
    #[inline]
    pub fn challenge(&mut self, port: &mut impl Port, now: Duration) {
        if self.parts.iter().any(|it| it.is_wanted || now >= it.asked + CALM)
            && now >= self.asked + URGENT
        {
            self.ask(port, now);
        }
    }

    #[cold]
    #[inline(never)]
    fn ask(&mut self, port: &mut impl Port, now: Duration) {
        let is_round_due = self.parts.iter().any(|part| now >= part.asked + CALM);
        let mut asked = 0u64;
        for (at, part) in self.parts.iter_mut().enumerate() {
            if core::mem::take(&mut part.is_wanted) || is_round_due {
                (part.asked, asked) = (now, asked | 1 << at);
                part.awaited.get_or_insert(now);
            }
        }
        self.asked = now;
        self.scratch.clear();
        self.scratch.put(self.term);
        put_time(&mut self.scratch, now);
        self.scratch.put(asked);
        port.show(self.outgoing, &self.scratch);
    }

    /// Samples the challenge. Call it before the drivers' scans are sampled, so that a report is no older than
    /// the challenge that it echoes. Returns for how long this machine's clock is found to have stood still.
    #[inline]
    pub fn listen(
        &mut self,
        port: &mut impl Port,
        clock: impl Fn() -> Duration,
    ) -> Option<Duration> {
        (core::mem::take(&mut self.resamples[0]) || port.changed(self.incoming)).then_some(())?;
        self.take_challenge(port, clock)
    }

    #[cold]
    #[inline(never)]
    fn take_challenge(
        &mut self,
        port: &mut impl Port,
        clock: impl Fn() -> Duration,
    ) -> Option<Duration> {
        let mut bytes = port.sample(self.incoming)?;
        let (term, time, asked) = (bytes.number()?, take_time(&mut bytes)?, bytes.number::<u64>()?);
        let last = core::mem::replace(&mut self.challenge, (term, time));
        (last != self.challenge).then_some(())?;
        self.challenged = clock();
        (0..).zip(&mut self.parts).for_each(|(at, it)| it.must_show |= asked >> at & 1 == 1);
        if last.0 != term {
            self.lead = Lead::default();
        }
        self.lead
            .has_leapt(time.as_millis() as i64, self.challenged, clock)
            .then(|| self.lead.gain())
    }

    /// An instance that `leads` reports only to another that takes itself for the leader.
    #[inline]
    pub fn are_due(&self, leads: bool, now: Duration) -> bool {
        !(leads && (self.challenged.is_zero() || now > self.challenged + 2 * CALM))
            && self.parts.iter().any(|it| it.must_show)
    }

    /// Shows the reports that [are due](Self::are_due).
    pub fn show<T>(
        &mut self,
        port: &mut impl Port,
        now: Duration,
        inputs: &[T],
        watch: impl Fn(&T) -> Option<Own>,
    ) {
        let parts = self.parts.iter_mut().zip(inputs.chunks(INPUTS_PER_REPORT));
        for (cell, (part, inputs)) in (self.outgoing + 1..).zip(parts) {
            if !core::mem::take(&mut part.must_show) {
                continue;
            }
            let (out, mut boot) = (&mut self.scratch, 0);
            let oldest = inputs.iter().filter_map(|it| watch(it)?.taken).min().unwrap_or(now);
            out.clear();
            out.put(self.declared);
            out.put(self.challenge.0);
            put_time(out, self.challenge.1);
            put_time(out, now.saturating_sub(self.challenged));
            let slip = Duration::from_millis(self.lead.slips.since(Stamp::at(oldest)) as u64);
            put_time(out, now.saturating_sub(oldest) + slip);
            for input in inputs.iter().map(&watch) {
                let Some(Own { watch, taken, bits, seat }) = input else {
                    out.put(UNREAD);
                    continue;
                };
                let has_room = (watch.lapses | watch.count) >> u32::BITS == 0;
                let bits = taken.and(bits).filter(|_| has_room);
                out.put(bits.map_or(taken.map_or(STALE, |_| GOOD), |_| LENT + seat));
                watch.put(&mut boot, out);
                bits.into_iter().for_each(|bits| out.put(bits as i64));
            }
            port.show(cell, out);
        }
    }
}
