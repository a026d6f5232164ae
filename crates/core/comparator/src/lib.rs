//! Runs a controller's two channels on the same samples, and lets out only what they agree on.
//!
//! Each outgoing cell gets channel A's payload and channel B's seal. So its reader compares the channels once
//! more, and a fault in this crate can lose a cell, but cannot forge one.

#![no_std]

mod fault;

pub use channel::{Job, PORTS};
pub use fault::Fault;

use core::time::Duration;
use port::{Cells, MAX_PAYLOAD, SEAL_BYTES};
use protocol::Controller;

/// A file's bytes for each channel, from a read of its own.
pub type Copies<'a> = [&'a [u8]; 2];

/// What both channels are told of a boot.
#[derive(Clone, Copy)]
pub struct Boot {
    /// As for [`Controller::new`].
    pub nonce: u64,
    pub timetable: Timetable,
}

/// Trigger `k` is due within `jitter_ns` of period `k` after `origin_ns`, on the timer's clock.
#[derive(Clone, Copy)]
pub struct Timetable {
    pub origin_ns: u64,
    pub period_ns: f64,
    pub jitter_ns: u64,
}

/// The machine on which the channels run.
pub trait Host {
    /// The clock for leases and ages.
    fn now(&self) -> Duration;
    /// The clock on which the timer runs.
    fn timer_ns(&self) -> u64;
    /// Whether the few routines that both channels call are as they were at the start.
    fn is_shared_code_intact(&mut self) -> bool;
}

#[derive(Clone, Debug)]
pub struct Comparator {
    a: channel::Channel,
    b: channel_b::Channel,
    triggers: usize,
    scratch: [u8; SEAL_BYTES + MAX_PAYLOAD],
}

/// Both channels, before they know where their plan begins.
pub struct Loaded(Comparator);

impl Loaded {
    /// None if the job does not decode.
    pub fn new(
        [a, b]: Copies,
        Boot { nonce, timetable }: Boot,
        ports: [&dyn Cells; PORTS],
    ) -> Option<Self> {
        let left = |port: usize, cell, into: &mut [u8]| ports[port].read_back(cell, into);
        let mut a = channel::Channel::load(a, nonce, &left)?;
        let mut b = channel_b::Channel::load(b, nonce, &left)?;
        let Timetable { origin_ns, period_ns, jitter_ns } = timetable;
        a.expect_triggers(origin_ns, period_ns, jitter_ns);
        b.expect_triggers(origin_ns, period_ns, jitter_ns);
        Some(Self(Comparator { a, b, triggers: 0, scratch: [0; _] }))
    }

    /// As [`channel::Channel::begin`].
    pub fn begin(mut self, [a, b]: Copies) -> Option<Comparator> {
        self.0.a.begin(a).and(self.0.b.begin(b)).map(|()| self.0)
    }
}

impl Comparator {
    /// Channel A's, for observers.
    pub fn controller(&self) -> &Controller {
        self.a.controller()
    }

    /// As [`Controller::resign`].
    pub fn resign(&mut self) {
        self.a.resign();
        self.b.resign();
    }

    /// As [`Controller::hold`].
    pub fn hold(&mut self, restraint: Option<protocol::Restraint>) {
        let (end, barred) = (restraint.map(|it| it.end), restraint.unwrap_or_default().barred);
        self.a.hold(end, &barred);
        self.b.hold(end, &barred);
    }

    /// As [`Controller::keep_away`].
    pub fn keep_away(&mut self, is_kept_away: bool) {
        self.a.keep_away(is_kept_away);
        self.b.keep_away(is_kept_away);
    }

    /// As [`Controller::mark_faulty`].
    pub fn mark_faulty(&mut self, is_faulty: bool) {
        self.a.mark_faulty(is_faulty);
        self.b.mark_faulty(is_faulty);
    }

    /// One trigger of both channels. `count` is the timer's. After a fault, the caller must not go on.
    #[inline]
    pub fn trigger(
        &mut self,
        mut ports: [&mut (impl Cells + ?Sized); PORTS],
        count: u64,
        host: &mut impl Host,
    ) -> Result<(), Fault> {
        self.b.warm();
        (0..PORTS).for_each(|port| self.sample(port, ports[port]));
        let now = host.now();

        Fault::Timer.unless(self.b.is_on_time(count, now, (host.now(), host.timer_ns())))?;
        self.b.trigger(count, now);
        self.a.warm();
        // Damage from before this check is found by it. Later damage has not touched channel B's results.
        Fault::Code.unless(host.is_shared_code_intact())?;
        Fault::Timer.unless(self.a.is_on_time(count, now, (host.now(), host.timer_ns())))?;
        self.a.trigger(count, now);

        Fault::ChannelsDiffer.unless(!self.b.has_dispute())?;
        Fault::ChannelsDiffer.unless((0..PORTS).all(|port| self.agree(port)))?;
        ports.iter_mut().enumerate().for_each(|(port, cells)| self.show(port, *cells));

        Fault::Program.unless(self.a.next_digest() == self.b.next_digest())?;
        self.triggers = self.triggers.wrapping_add(1);
        Fault::Cell.unless((0..PORTS).all(|port| self.is_next_cell_intact(port, ports[port])))
    }

    #[inline]
    fn sample(&mut self, port: usize, cells: &mut (impl Cells + ?Sized)) {
        let (incoming, _) = self.a.cells(port);
        // One cell in rotation is read although it has not changed, in case its last read was faulty.
        let again = self.triggers.checked_rem(incoming);
        for cell in 0..incoming {
            let has_changed = cells.changed(cell);
            if has_changed || Some(cell) == again {
                let length = cells.read(cell, &mut self.scratch);
                let bytes = &self.scratch[..length];
                if has_changed || bytes != self.a.delivered(port, cell) {
                    self.a.deliver(port, cell, bytes);
                    self.b.deliver(port, cell, bytes);
                }
            }
        }
    }

    #[inline]
    fn agree(&self, port: usize) -> bool {
        let pairs = (0..).map(|nth| (self.a.written(port, nth), self.b.written(port, nth)));
        pairs.take_while(|(a, b)| a.is_some() || b.is_some()).all(|(a, b)| a == b)
    }

    #[inline]
    fn show(&mut self, port: usize, cells: &mut (impl Cells + ?Sized)) {
        let pairs = (0..).map_while(|nth| self.a.written(port, nth).zip(self.b.written(port, nth)));
        for ((cell, of_a), (_, of_b)) in pairs {
            let (seal, payload) = self.scratch[..of_a.len()].split_at_mut(SEAL_BYTES);
            seal.copy_from_slice(&of_b[..SEAL_BYTES]);
            payload.copy_from_slice(&of_a[SEAL_BYTES..]);
            cells.write(cell, &self.scratch[..of_a.len()]);
        }
    }

    /// A steady cell is never written again, and only its writer can tell that it is damaged.
    #[inline]
    fn is_next_cell_intact(&mut self, port: usize, cells: &(impl Cells + ?Sized)) -> bool {
        self.triggers.checked_rem(self.a.cells(port).1).is_none_or(|cell| {
            let length = cells.read_back(cell, &mut self.scratch);
            self.a.may_hold(port, cell, &self.scratch[..length])
        })
    }
}
