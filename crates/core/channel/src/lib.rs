//! One of a controller's two channels: the state machine, with its own copy of the cells.
//!
//! This crate and those below it are compiled twice, and the `comparator` crate runs the two results side by side.
//! So that each channel keeps its own machine code, no public function here is generic or inlined. So that the
//! comparator can speak to both, they take and give only the language's own types.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

mod mailbox;
mod timekeeper;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use core::time::Duration;
use mailbox::Mailbox;
use port::Sealed;
use protocol::field::FieldImage;
use protocol::health::Health;
use protocol::{Claim, Controller, ControllerImage, ProgramPart, ROTATION, Start, Witnessed};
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
    ports: [Sealed<Mailbox>; PORTS],
    timekeeper: Timekeeper,
    parts: Box<[ProgramPart]>,
    /// Its place in the rotation through the parts.
    turn: usize,
}

impl Channel {
    /// `job` begins with a [`Job`] in postcard's format. `left` copies what the last boot left in an outgoing cell
    /// of a port, and gives its length. `nonce` is as for a [`Controller`]. None if the bytes do not decode.
    #[inline(never)]
    pub fn load(
        job: &[u8],
        nonce: u64,
        left: &dyn Fn(usize, usize, &mut [u8]) -> usize,
    ) -> Option<Self> {
        let Job { image, field, run, tick_limit, committed } = postcard::from_bytes(job).ok()?;
        let ports = [(0, &image.layout), (1, &field.shape().layout())].map(|(port, layout)| {
            Sealed::new(Mailbox::new(layout, |cell, into| left(port, cell, into)), layout, run)
        });
        let (observed, layout) = ports[0].raw().observed(&image.layout);
        let last = Health::sample(&mut Sealed::new(observed, &layout, run), image.health.clone());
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

    /// Asks the processor's cache for what the next trigger uses.
    #[inline(never)]
    pub fn warm(&self) {
        for port in &self.ports {
            port.warm();
            port.raw().warm();
        }
        self.controller.warm();
        self.ports.iter().for_each(|port| port.raw().warm_contents());
    }

    /// How many incoming and outgoing cells a port has.
    #[inline(never)]
    pub fn cells(&self, port: usize) -> (usize, usize) {
        self.ports[port].raw().cells()
    }

    /// Takes the new contents of an incoming cell. The channel checks their seal when it samples them.
    #[inline(never)]
    pub fn deliver(&mut self, port: usize, cell: usize, bytes: &[u8]) {
        self.ports[port].cells().deliver(cell, bytes);
    }

    #[inline(never)]
    pub fn delivered(&self, port: usize, cell: usize) -> &[u8] {
        self.ports[port].raw().delivered(cell)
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

    /// Whether a trigger's `count` and time agree with this channel's `own` readings, which were taken later: of
    /// the same clock, and then of the timer's.
    #[inline(never)]
    pub fn is_on_time(&mut self, count: u64, now: Duration, own: (Duration, u64)) -> bool {
        self.timekeeper.accepts(count, now, own)
    }

    /// As [`Controller::trigger`]. `now` was read after every sample that has been delivered.
    #[inline(never)]
    pub fn trigger(&mut self, count: u64, now: Duration) {
        self.ports.iter_mut().for_each(|port| port.cells().forget_written());
        let [port, field] = &mut self.ports;
        self.controller.trigger(port, Some(field), count, || now);
    }

    /// As [`Controller::has_dispute`].
    #[inline(never)]
    pub fn has_dispute(&self) -> bool {
        self.controller.has_dispute()
    }

    /// The `nth` of the cells of `port` that the last trigger wrote, and its sealed contents.
    #[inline(never)]
    pub fn written(&self, port: usize, nth: usize) -> Option<(usize, &[u8])> {
        self.ports[port].raw().written(nth)
    }

    /// As [`Sealed::may_hold`].
    #[inline(never)]
    pub fn may_hold(&self, port: usize, cell: usize, bytes: &[u8]) -> bool {
        self.ports[port].may_hold(cell, bytes)
    }

    /// A hash of the next parts of its program. [`ROTATION`] calls cover all of it.
    #[inline(never)]
    pub fn next_digest(&mut self) -> u64 {
        self.turn = (self.turn + 1) % ROTATION;
        let parts = self.parts.iter().skip(self.turn).step_by(ROTATION);
        parts.fold(0, |sum, &part| sum.rotate_left(1) ^ self.controller.digest(part))
    }

    /// For observers.
    pub fn controller(&self) -> &Controller {
        &self.controller
    }
}
