//! One of a controller's two channels: the state machine, with its own end of each port.
//!
//! This crate and those below it are compiled twice, and the `comparator` crate runs the two results side by side.
//! So that each channel keeps its own machine code, no public function here is generic or inlined. So that the
//! comparator can speak to both, they take and give only the language's own types.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

mod ports;
mod timekeeper;

pub use ports::{Place, Samples, take_written};

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;
use port::{Cells, Layout, Sealed};
use ports::End;
use protocol::field::FieldImage;
use protocol::health::Health;
use protocol::{Claim, Controller, ControllerImage, ProgramPart, Start, Witnessed};
use serde::{Deserialize, Serialize};
use timekeeper::Timekeeper;

/// A controller has the port that its medium carries, and then the port that it shares with drivers.
pub const PORTS: usize = 2;

/// What a channel loads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub image: ControllerImage,
    pub field: FieldImage,
    pub run: u64,
    /// No stage fires this tick or a later one.
    pub tick_limit: Option<u64>,
    /// How much of its log was known to be committed when its host started.
    pub committed: Claim,
}

#[derive(Clone, Debug)]
pub struct Channel {
    controller: Controller,
    ports: [End; PORTS],
    timekeeper: Timekeeper,
    parts: Box<[ProgramPart]>,
    /// Its place in the rotation through the parts.
    turn: usize,
}

/// A port whose incoming cells are the outgoing cells of the last boot.
struct Left<'a>(&'a dyn Fn(usize, &mut [u8]) -> usize);

impl Cells for Left<'_> {
    fn changed(&self, _: usize) -> bool {
        true
    }

    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize {
        self.0(cell, into)
    }

    fn write(&mut self, cell: usize, _: &[u8]) {
        unreachable!("it has no outgoing cell {cell}");
    }
}

impl Channel {
    /// `job` begins with a [`Job`] in postcard's format. `left` copies what the last boot left in an outgoing cell
    /// of the first port, and gives its length. `nonce` is as for a [`Controller`]. None if the bytes do not decode.
    #[inline(never)]
    pub fn load(job: &[u8], nonce: u64, left: &dyn Fn(usize, &mut [u8]) -> usize) -> Option<Self> {
        let Job { image, field, run, tick_limit, committed } = postcard::from_bytes(job).ok()?;
        let ports = [&image.layout, &field.shape().layout()].map(|layout| End::new(layout, run));
        let observed = Layout { outgoing: Vec::new(), incoming: image.layout.outgoing.clone() };
        let last =
            Health::sample(&mut Sealed::new(Left(left), &observed, run), image.health.clone());
        let witnessed = Witnessed::new(committed, last);
        let mut controller = Controller::new(&image, nonce, tick_limit, witnessed);
        controller.connect(field);
        let parts = ProgramPart::all(&image.program);
        Some(Self { controller, ports, timekeeper: Timekeeper::default(), parts, turn: 0 })
    }

    /// Before the first trigger. `starts` begins with a map from controllers to their [`Start`]s. None if it does not.
    #[inline(never)]
    pub fn begin(&mut self, starts: &[u8]) -> Option<()> {
        let starts: BTreeMap<u32, Start> = postcard::from_bytes(starts).ok()?;
        starts.get(&self.controller.number()).inspect(|start| self.controller.begin_at(start));
        Some(())
    }

    /// Before the first trigger. Trigger `k` is due within `jitter_ns` of period `k` after `origin_ns`.
    #[inline(never)]
    pub fn expect_triggers(&mut self, origin_ns: u64, period_ns: f64, jitter_ns: u64) {
        self.timekeeper = Timekeeper::new(origin_ns, period_ns, jitter_ns);
    }

    /// As [`Controller::is_idle`].
    #[inline(never)]
    pub fn is_idle(&self) -> bool {
        self.controller.is_idle()
    }

    /// Asks the processor's cache for what the next trigger uses, apart from the channel itself.
    #[inline(never)]
    pub fn warm(&self) {
        if !self.controller.is_idle() {
            self.ports[0].warm();
        }
        self.ports[1].warm();
        self.controller.warm();
    }

    /// How many incoming and outgoing cells a port has.
    #[inline(never)]
    pub fn cells(&self, port: usize) -> (usize, usize) {
        self.ports[port].seals.cells()
    }

    /// As [`Controller::resign`].
    #[inline(never)]
    pub fn resign(&mut self) {
        self.controller.resign();
    }

    /// As [`Controller::hold`].
    #[inline(never)]
    pub fn hold(&mut self, tick: Option<u64>, barred: &protocol::Barred) {
        self.controller.hold(tick);
        self.controller.bar(barred);
    }

    /// As [`Controller::keep_away`].
    #[inline(never)]
    pub fn keep_away(&mut self, is_kept_away: bool) {
        self.controller.keep_away(is_kept_away);
    }

    /// As [`Controller::mark_faulty`].
    #[inline(never)]
    pub fn mark_faulty(&mut self, is_faulty: bool) {
        self.controller.mark_faulty(is_faulty);
    }

    /// As [`Controller::mark_strained`].
    #[inline(never)]
    pub fn mark_strained(&mut self, is_strained: bool) {
        self.controller.mark_strained(is_strained);
    }

    /// Whether a trigger's `count` and time agree with this channel's `own` readings, which were taken later: of
    /// the same clock, and then of the timer's.
    #[inline(never)]
    pub fn is_on_time(&mut self, count: u64, now: Duration, own: (Duration, u64)) -> bool {
        self.timekeeper.accepts(count, now, own)
    }

    /// As [`Controller::trigger`]. `now` was read after all the `samples`.
    #[inline(never)]
    pub fn trigger(&mut self, samples: [Samples; PORTS], count: u64, now: Duration) {
        let [port, field] = &mut self.ports;
        let (mut port, mut field) = (port.open(samples[0]), field.open(samples[1]));
        self.controller.trigger(&mut port, Some(&mut field), count, || now);
    }

    /// As [`Controller::has_dispute`].
    #[inline(never)]
    pub fn has_dispute(&self) -> bool {
        self.controller.has_dispute()
    }

    /// What the last trigger wrote to each port, for [`take_written`].
    #[inline(never)]
    pub fn outboxes(&mut self) -> [&mut [u8]; PORTS] {
        self.ports.each_mut().map(End::outbox)
    }

    /// Whether it has shown an outgoing cell, in this boot and era.
    #[inline(never)]
    pub fn has_shown(&self, port: usize, cell: usize) -> bool {
        self.ports[port].seals.is_shown(cell)
    }

    /// Whether these bytes have that cell's seal.
    #[inline(never)]
    pub fn has_sealed(&self, port: usize, cell: usize, bytes: &[u8]) -> bool {
        self.ports[port].seals.open_own(cell, bytes).is_some()
    }

    /// A hash of the next parts of its program. So many `calls` cover all of it.
    #[inline(never)]
    pub fn next_digest(&mut self, calls: usize) -> u64 {
        self.turn = (self.turn + 1) % calls;
        let parts = self.parts.iter().skip(self.turn).step_by(calls);
        parts.fold(0, |sum, &part| sum.rotate_left(1) ^ self.controller.digest(part))
    }

    /// For observers.
    pub fn controller(&self) -> &Controller {
        &self.controller
    }
}
