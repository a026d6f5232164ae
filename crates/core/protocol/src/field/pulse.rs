//! How an instance with a standby knows its drivers of lamps. Both ends are here.
//!
//! A driver of sensors shows its life with each scan. One of lamps may have nothing to say for
//! years, and none at all beside a standby. So it shows a *pulse*: the lamps that it serves, which of
//! them it has written, and the time until which it may be counted on.
//!
//! Several drivers may follow one stream, each for a lamp of its own. So a stream counts as written
//! only once all of them have written it, and that relieves the other host only if its drivers have
//! the same [`Wiring`].

use super::cells::{Shape, put_time, take_time};
use super::{LEASE, MAX_DRIVERS, PROBATION, Role};
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::iter::Sum;
use core::ops::Range;
use core::time::Duration;
use port::bytes::{MAX_VARINT, Put, Take};
use port::{Kept, Port};
use quorum::{Lacks, Lamps};

/// Some of a controller's streams, by their places. A pulse has a cell for each such part.
type Places = [u64; WORDS];
const WORDS: usize = 16;
pub(super) const STREAMS_PER_PULSE: usize = WORDS * Lamps::BITS;

pub(super) fn pulse_bytes(streams: usize) -> usize {
    (6 + streams.div_ceil(Lamps::BITS).min(WORDS)) * MAX_VARINT
}

/// A digest of some lamps, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wiring(u64);

impl Wiring {
    const MASK: u64 = (1 << Lamps::WIRING_BITS) - 1;

    /// For a hash of a stream and of a place that shows it.
    pub fn of_place(hash: u64) -> Self {
        Self((hash & Self::MASK).max(1))
    }
}

impl Sum for Wiring {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self(0), |a, b| Self((a.0 + b.0) & Self::MASK))
    }
}

/// A driver's end. It must be the only one in its seat.
#[derive(Clone, Debug)]
pub struct Pulse {
    seat: usize,
    cells: Range<usize>,
    /// By their places among the controller's streams.
    streams: BTreeMap<usize, Followed>,
    /// What follows from those, unless they have changed.
    summary: Option<(Shown, Vec<Places>)>,
    next_at: Duration,
    margin: Duration,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Followed {
    is_lamp: bool,
    wiring: Option<Wiring>,
    /// The last epoch in which it was written.
    epoch: u64,
}

/// What each of a pulse's cells holds before its part of the lamps. Sets of streams have the bits of [`Lamps`].
#[derive(Clone, Copy, Debug, Default)]
struct Shown {
    until: Duration,
    wiring: Wiring,
    followed: u64,
    /// The last epoch in which it has written any, and those that it has not written in that one.
    epoch: u64,
    unwritten: u64,
    /// The age at which its lamps fall.
    limit_ms: u32,
}

impl Shown {
    fn put(self, lamps: &Places, out: &mut Vec<u8>) {
        put_time(out, self.until);
        out.put(self.limit_ms);
        let words = lamps.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
        let numbers = [self.wiring.0, self.followed, self.epoch, self.unwritten];
        numbers.iter().chain(&lamps[..words]).for_each(|&number| out.put(number));
    }

    fn take(mut bytes: &[u8]) -> Option<(Self, Places)> {
        let shown = Self {
            until: take_time(&mut bytes)?,
            limit_ms: bytes.number()?,
            wiring: Wiring(bytes.number()?),
            followed: bytes.number()?,
            epoch: bytes.number()?,
            unwritten: bytes.number()?,
        };
        Some((shown, core::array::from_fn(|_| bytes.number().unwrap_or(0))))
    }
}

impl Pulse {
    pub fn new(shape: Shape, seat: usize) -> Self {
        let (cells, (streams, summary, next_at, margin, scratch)) =
            (shape.pulse_cells(seat), Default::default());
        Self { seat, cells, streams, summary, next_at, margin, scratch }
    }

    /// Takes on the controller's stream number `place`. One with a safe value or a place is a lamp. One
    /// with no `wiring` plays no part in a handover.
    pub fn add(&mut self, place: usize, is_lamp: bool, wiring: Option<Wiring>) {
        self.streams.insert(place, Followed { is_lamp, wiring, epoch: 0 });
        (self.summary, self.next_at) = (None, Duration::ZERO);
    }

    /// Notes that the device has acknowledged a value of that stream, for the next [`Self::show`].
    pub fn note_written(&mut self, place: usize, epoch: u64) {
        if let Some(stream) = self.streams.get_mut(&place).filter(|it| it.epoch != epoch) {
            (stream.epoch, self.summary, self.next_at) = (epoch, None, Duration::ZERO);
        }
    }

    /// How long before the age limit it puts a lamp out.
    pub fn set_margin(&mut self, margin: Duration) {
        self.margin = margin;
    }

    /// A driver that looks less often than twice in `max_age` could not keep a lamp lit.
    pub fn show(&mut self, port: &mut impl Port, now: Duration, max_age: Duration) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + LEASE / 4;
        let (shown, lamps) = self.summary.take().unwrap_or_else(|| self.summarise());
        let shown = Shown {
            until: self.next_at + (max_age / 2).max(2 * LEASE),
            limit_ms: max_age.saturating_sub(self.margin).as_millis().min(u16::MAX.into()) as u32,
            ..shown
        };
        for (cell, lamps) in self.cells.clone().zip(&lamps) {
            self.scratch.clear();
            shown.put(lamps, &mut self.scratch);
            port.show(cell, &self.scratch);
        }
        self.summary = Some((shown, lamps));
    }

    fn summarise(&self) -> (Shown, Vec<Places>) {
        let epoch = self.streams.values().map(|it| it.epoch).max().unwrap_or(0);
        let those = |is_wanted: &dyn Fn(&Followed) -> bool| {
            let streams = self.streams.iter().filter(|(_, it)| is_wanted(it));
            streams.fold(0, |all, (&place, _)| all | 1 << Lamps::bit(place))
        };
        let mut lamps = vec![Places::default(); self.cells.len()];
        for (&place, _) in self.streams.iter().filter(|(_, it)| it.is_lamp) {
            lamps.as_flattened_mut()[place / Lamps::BITS] |= 1 << Lamps::bit(place);
        }
        let shown = Shown {
            wiring: self.streams.values().filter_map(|it| it.wiring).sum(),
            followed: those(&|it| it.wiring.is_some()),
            epoch,
            unwritten: those(&|it| it.wiring.is_some() && it.epoch != epoch),
            ..Shown::default()
        };
        (shown, lamps)
    }

    /// What of its instance's role holds for this driver's lamp of that stream. Nobody can be known
    /// to have written a lamp that has no wiring.
    pub fn view(&self, role: Role, place: usize) -> Role {
        let is_wired = self.streams.get(&place).is_some_and(|it| it.wiring.is_some());
        Role { alike: role.alike & u16::from(is_wired) << self.seat, ..role }
    }
}

/// The controller's end.
#[derive(Clone, Debug)]
pub(super) struct Pulses {
    /// No later seat has ever been taken. It has room for all.
    seats: Vec<Seat>,
    cells: Range<usize>,
    /// How many lamps there can be, and how many of them are not served.
    most: u32,
    lacks: u32,
    /// For each part, the lamps of each seat.
    lamps: Vec<[Places; MAX_DRIVERS]>,
    /// The same for the seats that count, less the lamps that an earlier seat with the same wiring has. So a
    /// driver that is being started again counts once.
    served: Vec<[Places; MAX_DRIVERS]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    shown: Shown,
    /// The part that was last sampled, and its bytes after the time.
    last: (usize, Kept<30>),
    is_alive: bool,
    counts: bool,
    trusted_from: Duration,
}

impl Pulses {
    pub fn new(shape: Shape) -> Self {
        let lamps = vec![Default::default(); shape.pulse_cells(0).len()];
        let cells = shape.pulse_cells(0).start..shape.pulse_cells(MAX_DRIVERS).start;
        let most = ((MAX_DRIVERS * shape.streams) as u32).min(Lacks::MOST_LAMPS);
        let seats = Vec::with_capacity(MAX_DRIVERS);
        Self { seats, cells, most, lacks: most, served: lamps.clone(), lamps }
    }

    #[inline]
    pub fn warm(&self) {
        port::cache::warm(&self.seats);
    }

    /// As a rule, a pulse differs from the last only in its time, and no driver has come or gone. Returns whether more has changed.
    #[inline(never)]
    pub fn sample(&mut self, port: &mut impl Port, now: Duration, stands_by: bool) -> bool {
        let (mut next, mut has_turned) = (self.cells.start, false);
        while let Some(cell) = port.first_changed(next..self.cells.end) {
            next = cell + 1;
            let Some(sample) = port.sample(cell) else { continue };
            let (at, parts, mut rest) = (cell - self.cells.start, self.lamps.len(), sample);
            let (number, part) = if parts == 1 { (at, 0) } else { (at / parts, at % parts) };
            match (take_time(&mut rest), self.seats.get_mut(number)) {
                (Some(until), Some(seat))
                    if seat.last.0 == part && seat.last.1.is(rest) && now < seat.shown.until =>
                {
                    seat.shown.until = until;
                }
                _ => has_turned |= self.take((number, part), (sample, rest), now).is_some(),
            }
        }
        for seat in &mut self.seats {
            let is_alive = now < seat.shown.until;
            let counts = is_alive && !(stands_by && now < seat.trusted_from);
            has_turned |= (seat.is_alive, seat.counts) != (is_alive, counts);
            (seat.is_alive, seat.counts) = (is_alive, counts);
        }
        if has_turned {
            self.count_lamps();
        }
        has_turned
    }

    #[cold]
    #[inline(never)]
    fn take(
        &mut self,
        (number, part): (usize, usize),
        (sample, rest): (&[u8], &[u8]),
        now: Duration,
    ) -> Option<()> {
        let (shown, lamps) = Shown::take(sample)?;
        self.seats.resize(self.seats.len().max(number + 1), Seat::default());
        let seat = &mut self.seats[number];
        if seat.shown.until <= now {
            seat.trusted_from = now + PROBATION;
        }
        (seat.shown, seat.last, self.lamps[part][number]) = (shown, (part, Kept::new(rest)), lamps);
        Some(())
    }

    #[cold]
    #[inline(never)]
    fn count_lamps(&mut self) {
        let seats = &self.seats;
        for (served, part) in self.served.iter_mut().zip(&self.lamps) {
            for (number, seat) in seats.iter().enumerate() {
                let mut own = if seat.counts { part[number] } else { Places::default() };
                for twin in (0..number).filter(|&it| seats[it].shown.wiring == seat.shown.wiring) {
                    own.iter_mut().zip(served[twin]).for_each(|(own, its)| *own &= !its);
                }
                served[number] = own;
            }
        }
        let words = self.served.iter().flat_map(|part| part[..seats.len()].as_flattened());
        self.lacks = self.most.saturating_sub(words.map(|it| it.count_ones()).sum());
    }

    #[inline]
    fn alive(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| seat.is_alive)
    }

    /// How many lamps it has fewer than the most, which is one for each stream and seat.
    #[inline]
    pub fn lacks(&self) -> u32 {
        self.lacks
    }

    /// The age at which each lamp of that stream falls.
    pub fn limits(&self, place: usize) -> impl Iterator<Item = Duration> {
        let seats = self.served[place / STREAMS_PER_PULSE].iter().zip(&self.seats);
        let own =
            seats.filter(move |it| it.0[place / Lamps::BITS % WORDS] >> Lamps::bit(place) & 1 == 1);
        own.map(|it| Duration::from_millis(it.1.shown.limit_ms.into()))
    }

    /// For each stream, how many drivers have a lamp of it.
    pub fn drivers(&self, shape: Shape) -> impl Iterator<Item = usize> {
        (0..shape.streams).map(|place| self.limits(place).count())
    }

    /// The streams that all of their drivers have written in this epoch, which is 0 for an instance that does not lead.
    #[inline]
    pub fn written(&self, epoch: u64) -> Lamps {
        if epoch == 0 {
            return Lamps::default();
        }
        let (mut followed, mut unwritten) = (0, 0);
        for Seat { shown, .. } in self.alive() {
            followed |= shown.followed;
            unwritten |= if shown.epoch == epoch { shown.unwritten } else { shown.followed };
        }
        let Wiring(wiring) = self.alive().map(|seat| seat.shown.wiring).sum();
        Lamps { epoch, streams: followed & !unwritten, wiring }
    }

    fn counted(&self, has_silent: bool) -> impl Iterator<Item = (usize, &Seat)> {
        let seats = self.seats.iter().enumerate();
        seats.filter(move |(_, seat)| seat.is_alive || has_silent)
    }

    fn has_wiring(&self, has_silent: bool, other: Lamps) -> bool {
        Wiring(other.wiring) == self.counted(has_silent).map(|(_, seat)| seat.shown.wiring).sum()
    }

    /// The seats whose lamps the other host's drivers have too. A driver that is silent here may
    /// have ended, or may only be paused, so the drivers are compared both with and without those.
    #[inline]
    pub fn alike(&self, other: Lamps) -> u16 {
        let mut alike = 0;
        for has_silent in [false, true].into_iter().filter(|_| other.streams != 0) {
            let is_alike = u16::from(self.has_wiring(has_silent, other));
            self.counted(has_silent).for_each(|(number, _)| alike |= is_alike << number);
        }
        alike
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::Lamp;

    /// Whether a standby's new driver writes its lamp within 2 s, if its host has so many of the leader's two drivers.
    fn is_written_beside_a_leader(drivers: usize) -> bool {
        let (shape, ms) = (Shape { inputs: 0, streams: 2, links: 0 }, Duration::from_millis);
        let host = |used| {
            let mut pulses = Pulses { seats: vec![Seat::default(); used], ..Pulses::new(shape) };
            for (number, seat) in (0..).zip(&mut pulses.seats) {
                let (wiring, followed) = (Wiring(1 + number), 1 << number);
                seat.shown = Shown { wiring, followed, epoch: 2, ..seat.shown };
                seat.is_alive = true;
            }
            pulses
        };
        let other = host(2).written(2);
        let role = Role { other, alike: host(drivers).alike(other), ..Role::default() };
        let (mut pulse, mut lamp) = (Pulse::new(shape, 0), Lamp::new(ms(500), Duration::ZERO));
        pulse.add(0, true, Some(Wiring(1)));
        (0..2_000).step_by(10).map(ms).any(|now| {
            lamp.follow(pulse.view(role, 0), 0, now);
            lamp.begin_write(Some(0), now)
        })
    }

    #[test]
    #[ignore = "expected to fail: journal/bugs/t-standbys-drivers-start-apart.md"]
    fn a_standbys_first_driver_leaves_the_leaders_lamp_alone_until_its_second_has_started() {
        assert_eq!([2, 1].map(is_written_beside_a_leader), [false, false]);
    }
}
