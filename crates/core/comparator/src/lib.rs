//! Runs a controller's two channels on the same samples, and lets out only what they agree on.
//!
//! Each outgoing cell gets channel A's payload and channel B's seal. So its reader compares the channels once
//! more, and a fault in this crate can lose a cell, but cannot forge one.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

mod fault;
mod inbox;

pub use channel::{Job, PORTS};
pub use fault::Fault;

use channel::take_written;
use core::time::Duration;
use inbox::Inbox;
use port::cache::warm;
use port::{Cells, MAX_SAMPLE, SEAL_BYTES};
use protocol::Controller;

/// The checks that go round in rotation take so many turns at once, once in so many counts of the timer. Their code is then
/// fetched less often, and their cache misses overlap. A node that drops triggers checks as often as any other.
const TURNS_AT_ONCE: usize = 8;
/// So many such triggers cover the program.
pub const CHECKS: usize = protocol::ROTATION / TURNS_AT_ONCE;

const USUAL_SAMPLE: usize = 128;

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
#[repr(C)]
pub struct Comparator {
    a: channel::Channel,
    b: channel_b::Channel,
    inboxes: [Inbox; PORTS],
    /// The timer's count at the last trigger, whether that made the checks, and how many have.
    count: u64,
    has_checked: bool,
    checks: usize,
    scratch: [u8; MAX_SAMPLE],
}

/// Both channels, before they know where their plan begins.
pub struct Loaded(Comparator);

impl Loaded {
    /// None if the job does not decode. `port` is the one that the medium carries.
    pub fn new([a, b]: Copies, Boot { nonce, timetable }: Boot, port: &dyn Cells) -> Option<Self> {
        let left = |cell, into: &mut [u8]| port.read_back(cell, into);
        let mut a = channel::Channel::load(a, nonce, &left)?;
        let mut b = channel_b::Channel::load(b, nonce, &left)?;
        let Timetable { origin_ns, period_ns, jitter_ns } = timetable;
        a.expect_triggers(origin_ns, period_ns, jitter_ns);
        b.expect_triggers(origin_ns, period_ns, jitter_ns);
        let inboxes = core::array::from_fn(|port| Inbox::new(a.cells(port).0));
        Some(Self(Comparator {
            a,
            b,
            inboxes,
            count: 0,
            has_checked: false,
            checks: 0,
            scratch: [0; _],
        }))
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

    /// As [`Controller::is_idle`].
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.a.is_idle()
    }

    /// Asks the processor's cache for itself, as far as a usual trigger uses that.
    #[inline]
    pub fn warm(&self) {
        warm(core::slice::from_ref(&self.inboxes));
        warm(core::slice::from_ref(&self.b));
        warm(&self.scratch[..USUAL_SAMPLE]);
        warm(core::slice::from_ref(&self.a));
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

    /// As [`Controller::mark_strained`].
    #[inline]
    pub fn mark_strained(&mut self, is_strained: bool) {
        self.a.mark_strained(is_strained);
        self.b.mark_strained(is_strained);
    }

    /// One trigger of both channels. `count` is the timer's. After a fault, the caller must not go on.
    #[inline]
    pub fn trigger(
        &mut self,
        mut ports: [&mut (impl Cells + ?Sized); PORTS],
        count: u64,
        host: &mut impl Host,
    ) -> Result<(), Fault> {
        let span = |count: u64| count / TURNS_AT_ONCE as u64;
        self.has_checked = span(core::mem::replace(&mut self.count, count)) != span(count);
        self.checks = self.checks.wrapping_add(self.has_checked.into());
        self.inboxes.iter().for_each(Inbox::warm);
        self.inboxes.iter_mut().zip(&ports).for_each(|(inbox, cells)| inbox.look(*cells));
        self.b.warm();
        for (inbox, cells) in self.inboxes.iter_mut().zip(&mut ports) {
            inbox.sample(*cells, &mut self.scratch);
        }
        if self.has_checked() {
            self.reread(&mut ports);
        }
        let (samples, now) = (self.inboxes.each_ref().map(Inbox::samples), host.now());

        Fault::Timer.unless(self.b.is_on_time(count, now, (host.now(), host.timer_ns())))?;
        self.b.trigger(samples, count, now);
        self.a.warm();
        // Damage from before this check is found by it. Later damage has not touched channel B's results.
        // While B writes nothing, no cell can leave, and the damage is still there when one could.
        if self.has_checked() || self.b.outboxes().iter().any(|it| !it.is_empty()) {
            Fault::Code.unless(host.is_shared_code_intact())?;
        }
        Fault::Timer.unless(self.a.is_on_time(count, now, (host.now(), host.timer_ns())))?;
        self.a.trigger(samples, count, now);

        Fault::ChannelsDiffer.unless(!self.b.has_dispute())?;
        let (of_a, of_b) = (self.a.outboxes(), self.b.outboxes());
        Fault::ChannelsDiffer.unless(
            of_a.iter().zip(&of_b).all(|(a, b)| a.len() == b.len() && (a.is_empty() || a == b)),
        )?;
        for ((mut of_a, mut of_b), cells) in of_a.into_iter().zip(of_b).zip(&mut ports) {
            while let Some(((cell, sample), (_, sealed))) =
                take_written(&mut of_a).zip(take_written(&mut of_b))
            {
                sample[..SEAL_BYTES].copy_from_slice(&sealed[..SEAL_BYTES]);
                cells.write(cell, sample);
            }
        }

        if self.has_checked() {
            Fault::Program.unless(self.a.next_digest(CHECKS) == self.b.next_digest(CHECKS))?;
            Fault::Cell.unless(self.are_next_cells_intact(&ports))?;
        }
        Ok(())
    }

    /// Whether the latest trigger is one of the [`CHECKS`].
    #[inline]
    pub fn has_checked(&self) -> bool {
        self.has_checked
    }

    fn turns(&self) -> impl Iterator<Item = usize> + use<> {
        let first = self.checks.wrapping_mul(TURNS_AT_ONCE);
        first..=first + (TURNS_AT_ONCE - 1)
    }

    #[inline(never)]
    fn reread(&mut self, ports: &mut [&mut (impl Cells + ?Sized); PORTS]) {
        for (port, cells) in ports.iter_mut().enumerate() {
            self.turns()
                .for_each(|turn| self.inboxes[port].reread(*cells, turn, &mut self.scratch));
        }
    }

    /// A steady cell is never written again, and only its writer can tell that it is damaged.
    #[inline(never)]
    fn are_next_cells_intact(&mut self, ports: &[&mut (impl Cells + ?Sized); PORTS]) -> bool {
        ports.iter().enumerate().all(|(port, cells)| {
            let count = self.a.cells(port).1;
            self.turns().take(count).map(|turn| turn % count).all(|cell| {
                !self.a.has_shown(port, cell) || {
                    let length = cells.read_back(cell, &mut self.scratch);
                    self.a.has_sealed(port, cell, &self.scratch[..length])
                }
            })
        })
    }
}
