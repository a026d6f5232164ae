//! How an instance with a standby knows its drivers of lamps. Both ends are here.
//!
//! A driver of sensors shows its life with each scan. One of lamps may have nothing to say for
//! years, and none at all beside a standby. So it shows a *pulse*: the lamps that it serves, which of
//! them it has written, and the time until which it may be counted on.
//!
//! Several drivers may follow one stream, each for a lamp of its own. So a stream counts as written
//! only once all of them have written it, and that relieves the other host only if its drivers have
//! the same [`Wiring`].
//!
//! A driver whose device has one watchdog for several lamps also *vouches*: it shows when it
//! was last able to put out whatever it has lit, but for the lamps that it *doubts*.

use super::cells::{Shape, put_time, take_time};
use super::heartbeat::heartbeat;
use super::{LEASE, MAX_DRIVERS, PROBATION, Role};
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::iter::Sum;
use core::ops::Range;
use core::time::Duration;
use port::Port;
use port::bytes::{MAX_VARINT, Put, Take};
use quorum::{Lacks, Lamps};

/// Some of a controller's streams, by their places. A pulse has a cell for each such part.
type Places = [u64; WORDS];
const WORDS: usize = 16;
pub(super) const STREAMS_PER_PULSE: usize = WORDS * Lamps::BITS;

pub(super) fn pulse_bytes(streams: usize) -> usize {
    (7 + streams.div_ceil(Lamps::BITS).min(WORDS)) * MAX_VARINT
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

/// Three bits that stand for some lamps among a driver's doubts, from a `hash` of them. Marks that overlap can
/// only make sound lamps seem doubted.
pub fn mark(mut hash: u64) -> u16 {
    let mut bits = Vec::from_iter(0..Lamps::DOUBT_BITS);
    (0..3).fold(0, |mark, _| {
        let (count, rest) = (bits.len() as u64, hash);
        hash /= count;
        mark | 1 << bits.swap_remove((rest % count) as usize)
    })
}

/// A driver's end. It must be the only one in its seat.
#[derive(Clone, Debug)]
pub struct Pulse {
    seat: usize,
    cells: Range<usize>,
    /// By their places among the controller's streams.
    streams: BTreeMap<usize, Followed>,
    next_at: Duration,
    vouched: Duration,
    doubts: u16,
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
    /// Zero for a driver that need not vouch.
    vouched: Duration,
    doubts: u16,
}

impl Shown {
    fn put(self, lamps: &Places, out: &mut Vec<u8>) {
        put_time(out, self.until);
        put_time(out, self.vouched);
        out.put(u32::from(self.doubts));
        let words = lamps.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
        let numbers = [self.wiring.0, self.followed, self.epoch, self.unwritten];
        numbers.iter().chain(&lamps[..words]).for_each(|&number| out.put(number));
    }

    fn take(mut bytes: &[u8]) -> Option<(Self, Places)> {
        let shown = Self {
            until: take_time(&mut bytes)?,
            vouched: take_time(&mut bytes)?,
            doubts: bytes.number::<u32>()? as u16,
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
        let (cells, (streams, next_at, vouched)) = (shape.pulse_cells(seat), Default::default());
        Self { seat, cells, streams, next_at, vouched, doubts: 0 }
    }

    /// Takes on the controller's stream number `place`. One with a safe value or a place is a lamp. One
    /// with no `wiring` plays no part in a handover.
    pub fn add(&mut self, place: usize, is_lamp: bool, wiring: Option<Wiring>) {
        self.streams.insert(place, Followed { is_lamp, wiring, epoch: 0 });
        self.next_at = Duration::ZERO;
    }

    /// Notes that the device has acknowledged a value of that stream, for the next [`Self::show`].
    pub fn note_written(&mut self, place: usize, epoch: u64) {
        if let Some(stream) = self.streams.get_mut(&place).filter(|it| it.epoch != epoch) {
            (stream.epoch, self.next_at) = (epoch, Duration::ZERO);
        }
    }

    /// When the driver last vouched, for the next [`Self::show`]. None if it need not.
    pub fn set_vouched(&mut self, time: Option<Duration>) {
        self.vouched = time.map_or(Duration::ZERO, |it| it.max(Duration::from_millis(1)));
    }

    /// The marks of the lamps for which that does not hold.
    pub fn set_doubts(&mut self, marks: u16) {
        self.doubts = marks & ((1 << Lamps::DOUBT_BITS) - 1);
    }

    /// Whether [`Self::show`] would write.
    #[inline]
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_at
    }

    /// A driver that looks less often than twice in `max_age` could not keep a lamp lit.
    pub fn show(&mut self, port: &mut impl Port, now: Duration, max_age: Duration) {
        if !self.is_due(now) {
            return;
        }
        self.next_at = now + LEASE / 4;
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
            until: self.next_at + (max_age / 2).max(2 * LEASE),
            vouched: self.vouched,
            doubts: self.doubts,
            wiring: self.streams.values().filter_map(|it| it.wiring).sum(),
            followed: those(&|it| it.wiring.is_some()),
            epoch,
            unwritten: those(&|it| it.wiring.is_some() && it.epoch != epoch),
        };
        for (cell, lamps) in self.cells.clone().zip(&lamps) {
            let mut payload = Vec::new();
            shown.put(lamps, &mut payload);
            port.show(cell, &payload);
        }
    }

    /// What of its instance's role holds for this driver's lamp of that stream. Nobody can be known
    /// to have written a lamp that has no wiring.
    pub fn view(&self, role: Role, place: usize) -> Role {
        let is_wired = self.streams.get(&place).is_some_and(|it| it.wiring.is_some());
        Role { alike: role.alike & u16::from(is_wired) << self.seat, ..role }
    }

    /// When this driver's counterpart on the other host last vouched for the lamps with this `mark`, if the role says so.
    pub fn other_vouched(&self, role: Role, mark: u16) -> Option<Duration> {
        let is_doubted = role.other.doubts & mark == mark;
        (role.vouched_seats >> self.seat & 1 == 1 && !is_doubted).then_some(role.vouched)
    }
}

/// The controller's end.
#[derive(Clone, Debug)]
pub(super) struct Pulses {
    seats: [Seat; MAX_DRIVERS],
    /// No later seat has ever been taken.
    used: usize,
    /// For each part, the lamps of each seat.
    lamps: Vec<[Places; MAX_DRIVERS]>,
    /// The same for the seats that count, less the lamps that an earlier seat with the same wiring has. So a
    /// driver that is being started again counts once.
    served: Vec<[Places; MAX_DRIVERS]>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    shown: Shown,
    is_alive: bool,
    trusted_from: Duration,
}

impl Pulses {
    pub fn new(shape: Shape) -> Self {
        let lamps = vec![Default::default(); shape.pulse_cells(0).len()];
        Self { seats: Default::default(), used: 0, served: lamps.clone(), lamps }
    }

    pub fn sample(&mut self, shape: Shape, port: &mut impl Port, now: Duration, stands_by: bool) {
        let (first, parts) = (shape.pulse_cells(0).start, self.lamps.len());
        for at in 0..MAX_DRIVERS * parts {
            let Some(news) = port.news(first + at).and_then(Shown::take) else { continue };
            let (number, part) = (at / parts, &mut self.lamps[at % parts]);
            let seat = &mut self.seats[number];
            if seat.shown.until <= now {
                seat.trusted_from = now + PROBATION;
            }
            ((seat.shown, part[number]), self.used) = (news, self.used.max(number + 1));
        }
        let seats = &mut self.seats[..self.used];
        seats.iter_mut().for_each(|seat| seat.is_alive = now < seat.shown.until);
        let counts = |seat: &Seat| seat.is_alive && !(stands_by && now < seat.trusted_from);
        for (served, part) in self.served.iter_mut().zip(&self.lamps) {
            for (number, seat) in seats.iter().enumerate() {
                let mut own = if counts(seat) { part[number] } else { Places::default() };
                for twin in (0..number).filter(|&it| seats[it].shown.wiring == seat.shown.wiring) {
                    own.iter_mut().zip(served[twin]).for_each(|(own, its)| *own &= !its);
                }
                served[number] = own;
            }
        }
    }

    fn alive(&self) -> impl Iterator<Item = &Seat> {
        self.seats[..self.used].iter().filter(|seat| seat.is_alive)
    }

    /// How many lamps it has fewer than the most, which is one for each stream and seat.
    pub fn lacks(&self, shape: Shape) -> u32 {
        let words = self.served.iter().flat_map(|part| part[..self.used].as_flattened());
        let most = ((MAX_DRIVERS * shape.streams) as u32).min(Lacks::MOST_LAMPS);
        most.saturating_sub(words.map(|it| it.count_ones()).sum())
    }

    /// For each stream, how many drivers have a lamp of it.
    pub fn drivers(&self, shape: Shape) -> impl Iterator<Item = usize> {
        (0..shape.streams).map(|place| {
            let seats = self.served[place / STREAMS_PER_PULSE][..self.used].iter();
            seats.filter(|it| it[place / Lamps::BITS % WORDS] >> Lamps::bit(place) & 1 == 1).count()
        })
    }

    /// The streams that all of their drivers have written in this epoch, and vouch for if they must. The
    /// epoch is 0 for an instance that does not lead, whose drivers only vouch.
    pub fn written(&self, epoch: u64, now: Duration) -> Lamps {
        let (mut followed, mut unwritten) = (0, 0);
        let vouches = |shown: &Shown| !shown.vouched.is_zero() && now < shown.vouched + LEASE;
        let vouched = self.alive().filter(|it| vouches(&it.shown)).map(|it| it.shown.vouched).min();
        if epoch == 0 && vouched.is_none() {
            return Lamps::default();
        }
        for Seat { shown, .. } in self.alive() {
            followed |= shown.followed;
            unwritten |= match epoch {
                _ if !shown.vouched.is_zero() && !vouches(shown) => shown.followed,
                0 => 0,
                _ if shown.epoch == epoch => shown.unwritten,
                _ => shown.followed,
            };
        }
        let Wiring(wiring) = self.alive().map(|seat| seat.shown.wiring).sum();
        Lamps {
            epoch,
            streams: followed & !unwritten,
            wiring,
            heartbeat: vouched.map_or(0, heartbeat),
            doubts: self.alive().fold(0, |all, seat| all | seat.shown.doubts),
        }
    }

    /// The seats whose lamps the other host's drivers have too. A driver that is silent here may
    /// have ended, or may only be paused, so the drivers are compared both with and without those.
    pub fn alike(&self, other: Lamps) -> u16 {
        let mut alike = 0;
        for has_silent in [false, true].into_iter().filter(|_| other.streams != 0) {
            let seats = self.seats[..self.used].iter().enumerate();
            let seats = seats.filter(|(_, seat)| seat.is_alive || has_silent);
            let Wiring(own) = seats.clone().map(|(_, seat)| seat.shown.wiring).sum();
            seats.for_each(|(number, _)| alike |= u16::from(own == other.wiring) << number);
        }
        alike
    }

    /// Those of these seats whose counterparts vouch. A stream is noted only while all its drivers do.
    pub fn vouched_for(&self, other: Lamps) -> u16 {
        let seats = self.seats[..self.used].iter().enumerate();
        let noted = seats.filter(|(_, seat)| seat.shown.followed & other.streams != 0);
        noted.fold(0, |all, (number, _)| all | 1 << number) & self.alike(other)
    }
}
