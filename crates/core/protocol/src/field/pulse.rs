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
use alloc::vec::Vec;
use core::iter::Sum;
use core::time::Duration;
use port::Port;
use port::bytes::{MAX_VARINT, Put, Take};
use quorum::Lamps;

/// Streams by their places. Only those from 1,024 on share a bit with another.
type Places = [u64; WORDS];
const WORDS: usize = 16;

pub(super) fn pulse_bytes(streams: usize) -> usize {
    (5 + streams.div_ceil(Lamps::BITS).min(WORDS)) * MAX_VARINT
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
    cell: usize,
    /// By their places among the controller's streams.
    streams: BTreeMap<usize, Followed>,
    next_at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Followed {
    is_lamp: bool,
    wiring: Option<Wiring>,
    /// The last epoch in which it was written.
    epoch: u64,
}

/// What a pulse's cell holds. Each other set of streams than `lamps` has the bits of [`Lamps`].
#[derive(Clone, Copy, Debug, Default)]
struct Shown {
    until: Duration,
    wiring: Wiring,
    followed: u64,
    lamps: Places,
    /// The last epoch in which it has written any, and those that it has not written in that one.
    epoch: u64,
    unwritten: u64,
}

impl Shown {
    fn put(self, out: &mut Vec<u8>) {
        put_time(out, self.until);
        let words = self.lamps.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1);
        let numbers = [self.wiring.0, self.followed, self.epoch, self.unwritten];
        numbers.iter().chain(&self.lamps[..words]).for_each(|&number| out.put(number));
    }

    fn take(mut bytes: &[u8]) -> Option<Self> {
        Some(Self {
            until: take_time(&mut bytes)?,
            wiring: Wiring(bytes.number()?),
            followed: bytes.number()?,
            epoch: bytes.number()?,
            unwritten: bytes.number()?,
            lamps: core::array::from_fn(|_| bytes.number().unwrap_or(0)),
        })
    }
}

impl Pulse {
    pub fn new(shape: Shape, seat: usize) -> Self {
        let (cell, (streams, next_at)) = (shape.pulse_cells().start + seat, Default::default());
        Self { seat, cell, streams, next_at }
    }

    /// Takes on the controller's stream number `place`. Only one with a safe value is a lamp. One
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

    /// A driver that looks less often than twice in `max_age` could not keep a lamp lit.
    pub fn show(&mut self, port: &mut impl Port, now: Duration, max_age: Duration) {
        if now < self.next_at {
            return;
        }
        self.next_at = now + LEASE / 4;
        let epoch = self.streams.values().map(|it| it.epoch).max().unwrap_or(0);
        let those = |is_wanted: &dyn Fn(&Followed) -> bool| {
            let streams = self.streams.iter().filter(|(_, it)| is_wanted(it));
            streams.fold(0, |all, (&place, _)| all | 1 << Lamps::bit(place))
        };
        let mut lamps = Places::default();
        for (&place, _) in self.streams.iter().filter(|(_, it)| it.is_lamp) {
            lamps[place / Lamps::BITS % WORDS] |= 1 << Lamps::bit(place);
        }
        let shown = Shown {
            until: self.next_at + (max_age / 2).max(2 * LEASE),
            wiring: self.streams.values().filter_map(|it| it.wiring).sum(),
            followed: those(&|it| it.wiring.is_some()),
            lamps,
            epoch,
            unwritten: those(&|it| it.wiring.is_some() && it.epoch != epoch),
        };
        let mut payload = Vec::new();
        shown.put(&mut payload);
        port.show(self.cell, &payload);
    }

    /// What of its instance's role holds for this driver's lamp of that stream. Nobody can be known
    /// to have written a lamp that has no wiring.
    pub fn view(&self, role: Role, place: usize) -> Role {
        let is_wired = self.streams.get(&place).is_some_and(|it| it.wiring.is_some());
        Role { alike: role.alike & u16::from(is_wired) << self.seat, ..role }
    }
}

/// The controller's end.
#[derive(Clone, Debug, Default)]
pub(super) struct Pulses {
    seats: [Seat; MAX_DRIVERS],
    /// No later seat has ever been taken.
    used: usize,
    /// The lamps that have a driver.
    served: Places,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seat {
    shown: Shown,
    is_alive: bool,
    trusted_from: Duration,
}

impl Pulses {
    pub fn sample(&mut self, shape: Shape, port: &mut impl Port, now: Duration, stands_by: bool) {
        for (number, cell) in shape.pulse_cells().enumerate() {
            if let Some(shown) = port.news(cell).and_then(Shown::take) {
                let seat = &mut self.seats[number];
                if seat.shown.until <= now {
                    seat.trusted_from = now + PROBATION;
                }
                (seat.shown, self.used) = (shown, self.used.max(number + 1));
            }
        }
        self.seats[..self.used].iter_mut().for_each(|seat| seat.is_alive = now < seat.shown.until);
        let counts = |seat: &&Seat| !(stands_by && now < seat.trusted_from);
        let add = |all: Places, it: &Seat| core::array::from_fn(|at| all[at] | it.shown.lamps[at]);
        self.served = self.alive().filter(counts).fold(Places::default(), add);
    }

    fn alive(&self) -> impl Iterator<Item = &Seat> {
        self.seats[..self.used].iter().filter(|seat| seat.is_alive)
    }

    /// How many streams have no driver of their lamp. A note has room to count only 255 that have one.
    pub fn lacks(&self, shape: Shape) -> u8 {
        let served = self.served.iter().map(|it| it.count_ones() as usize).sum();
        shape.streams.min(u8::MAX.into()).saturating_sub(served) as u8
    }

    /// The places of those streams, if it counts any.
    pub fn lacked(&self, shape: Shape) -> impl Iterator<Item = usize> {
        let places = 0..if self.lacks(shape) > 0 { shape.streams } else { 0 };
        places.filter(|&it| self.served[it / Lamps::BITS % WORDS] >> Lamps::bit(it) & 1 == 0)
    }

    /// The streams that all of their drivers have written in this epoch.
    pub fn written(&self, epoch: u64) -> Lamps {
        let (mut followed, mut unwritten) = (0, 0);
        for Seat { shown, .. } in self.alive() {
            followed |= shown.followed;
            unwritten |= if shown.epoch == epoch { shown.unwritten } else { shown.followed };
        }
        let Wiring(wiring) = self.alive().map(|seat| seat.shown.wiring).sum();
        Lamps { epoch, streams: followed & !unwritten, wiring }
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
}
