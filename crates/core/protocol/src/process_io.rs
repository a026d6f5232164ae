//! The controller's end of all that brings it inputs: its feeder's cells, and its drivers'.
//!
//! A cell keeps its last value for ever, so a live offer counts only for a lease. The controller
//! shows its own time as a challenge, and the lease runs from the time that the feeder echoes. So an
//! old sample says how old it is, and no clock is compared with another.

use crate::appender::Appender;
use crate::command::Leader;
use crate::engine::Engine;
use crate::field::{FieldImage, Inputs, LEASE, Outputs};
use crate::image::ControllerImage;
use crate::offer::{Echo, FeedCells, Offer, PROBING, TIMELESS, challenged_at};
use crate::probe::ROUND_LEASES;
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::Put;
use port::cache::warm_at;
use port::{MAX_PAYLOAD, Port};
use quorum::{Lacks, Note, Writer};
use smallvec::SmallVec;

/// A challenge is shown for at least this long, so it changes at every second tick.
const RENEWAL: Duration = Duration::from_millis(30);

#[derive(Clone, Debug)]
pub struct ProcessIo {
    /// One for each pair of cells.
    leases: SmallVec<[Lease; 1]>,
    /// What a challenge adds to twice the time in microseconds, so that no two boots share one.
    offset: u64,
    /// The time of the latest challenge. None while standing by.
    challenged: Option<Duration>,
    /// For each of the feeder's inputs that has a safe value, the triggers in a row with no offer.
    unoffered: Vec<u32>,
    /// Whether the running engine has sampled the cells once.
    sampled: bool,
    /// The running engine's triggers in a row at which some lease has been missing.
    unleased: u32,
    /// Whether it shows a challenge even to a feeder of a file's rows.
    pub probes: bool,
    is_paired: bool,
    /// Whether the feeder supplies any input.
    has_feeder: bool,
    /// [`Self::lacked`], until a driver comes, goes or changes.
    lacked: Option<(u32, u32)>,
    feeder_lease: Duration,
    round: u32,
    stands_by: bool,
    scratch: Vec<u8>,
    field: Box<FieldImage>,
    inputs: Inputs,
    outputs: Outputs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lease {
    None,
    /// The offers were true at this time or later.
    Since(Duration),
    /// The offers are a file's rows.
    Timeless,
    /// Drivers supply all of the pair's sensors.
    Unused,
}

impl ProcessIo {
    pub fn field(&self) -> &FieldImage {
        &self.field
    }

    /// `nonce` is random.
    pub fn new(image: &ControllerImage, nonce: u64) -> Self {
        let field = FieldImage::new(&image.program, LEASE, |_| Default::default());
        Self {
            leases: SmallVec::from_elem(Lease::None, image.feed.len()),
            offset: 2 * (1 + (nonce >> 17)),
            challenged: None,
            unoffered: Vec::new(),
            sampled: false,
            unleased: 0,
            probes: false,
            stands_by: false,
            is_paired: image.log.writer.instance.is_some(),
            has_feeder: true,
            lacked: None,
            feeder_lease: field.feeder_lease,
            round: ROUND_LEASES * field.lease_triggers,
            scratch: Vec::with_capacity(MAX_PAYLOAD),
            inputs: Inputs::new(image, &field),
            outputs: Outputs::new(&field),
            field: Box::new(field),
        }
    }

    /// Before the first trigger.
    pub fn connect(&mut self, image: &ControllerImage, field: FieldImage) {
        for (cells, lease) in image.feed.iter().zip(&mut self.leases) {
            let is_field = |&buffer: &u32| {
                field.inputs.iter().any(|it| it.buffer == buffer || it.flag == Some(buffer))
            };
            if cells.sensors.iter().all(is_field) {
                *lease = Lease::Unused;
            }
        }
        self.inputs = Inputs::new(image, &field);
        self.outputs = Outputs::new(&field);
        self.unoffered = alloc::vec![0; field.fed_safe.len()];
        self.has_feeder =
            self.leases.iter().any(|&it| it != Lease::Unused) || !field.fed_safe.is_empty();
        (self.feeder_lease, self.round) = (field.feeder_lease, ROUND_LEASES * field.lease_triggers);
        *self.field = field;
    }

    /// As [`FieldImage::linked`].
    pub fn linked(&self) -> &[usize] {
        &self.field.linked
    }

    /// Asks the cache for what any instance uses.
    #[inline]
    pub fn warm(&self) {
        self.inputs.warm();
        self.outputs.warm_role();
    }

    /// The same for what only a leader uses.
    #[inline]
    pub fn warm_outputs(&self) {
        if self.has_feeder {
            warm_at(&self.scratch, 0);
        }
        self.inputs.warm_leads();
        self.outputs.warm();
    }

    /// Call it for each new engine, before [`Self::sample`].
    pub fn start(&mut self, engine: &mut Engine, log: &Writer, now: Duration) {
        if self.outputs.has_drivers() {
            engine.expect_drivers();
        }
        self.inputs.connect(engine, &self.field, log, self.offset + now.as_micros() as u64);
        (self.sampled, self.unleased) = (false, 0);
        self.unoffered.fill(0);
        engine.open_commands(log.epoch(), self.field.feeder_lease, self.offset, now);
    }

    /// In place of a trigger's other calls, while another instance leads. It asks for no lease.
    #[inline]
    pub fn stand_by(&mut self, pairs: &[FeedCells], port: &mut impl Port) {
        if !core::mem::replace(&mut self.stands_by, true) {
            self.challenged = None;
            self.show_needs(pairs, port, None, TIMELESS);
        }
    }

    #[inline]
    pub fn sample(
        &mut self,
        pairs: &[FeedCells],
        port: &mut impl Port,
        engine: &mut Engine,
        now: Duration,
    ) {
        if self.has_feeder {
            self.sample_offers(pairs, port, engine, now);
        }
    }

    #[inline(never)]
    fn sample_offers(
        &mut self,
        pairs: &[FeedCells],
        port: &mut impl Port,
        engine: &mut Engine,
        now: Duration,
    ) {
        let (length, sampled) = (self.feeder_lease, core::mem::replace(&mut self.sampled, true));
        let latest = self.challenged.unwrap_or_default();
        for (cells, lease) in pairs.iter().zip(&mut self.leases) {
            let has_run_out = matches!(*lease, Lease::Since(since) if now >= since + length);
            if has_run_out {
                *lease = Lease::None;
            }
            let mut offers = None;
            if *lease != Lease::Unused
                && (!sampled || port.changed(cells.incoming))
                && let Some(mut sample) = port.sample(cells.incoming)
                && let Some(echo) = Echo::take(&mut sample)
            {
                let since = challenged_at(echo.challenge, self.offset);
                let is_overtaken = matches!(*lease, Lease::Since(known) if since < known);
                if echo.is_timeless && !self.field.is_manual {
                    (*lease, offers) = (Lease::Timeless, Some(sample));
                } else if since <= latest && now < since + length && !is_overtaken {
                    (*lease, offers) = (Lease::Since(since), Some(sample));
                }
            }
            if has_run_out || offers.is_some() {
                let since = if let Lease::Since(since) = *lease { Some(since) } else { None };
                for &buffer in &cells.sensors {
                    let offer = offers.as_mut().and_then(Offer::take);
                    let offer = offer
                        .filter(|it| !self.field.is_manual || matches!(it, Offer::Commands(_)));
                    let sensor = engine.sensor(buffer as usize).0;
                    if sensor.seat.is_none() {
                        (sensor.offer, sensor.offered_at) = (offer, since);
                    }
                }
            }
        }
        self.unleased =
            if self.leases.contains(&Lease::None) { self.unleased.saturating_add(1) } else { 0 };
        // As with a driver, only this controller's own triggers count against its feeder.
        for (fed, unoffered) in self.field.fed_safe.iter().zip(&mut self.unoffered) {
            let sensor = engine.sensor(fed.buffer as usize).0;
            if fed.lacks_source {
                (sensor.offer, *unoffered) = (None, u32::MAX);
            }
            *unoffered = if sensor.offer.is_some() { 0 } else { unoffered.saturating_add(1) };
            sensor.substitute = (*unoffered > self.field.lease_triggers).then_some(fed.safe);
        }
    }

    /// The triggers of a [probe's](crate::probe) round.
    #[inline]
    pub fn round(&self) -> u32 {
        self.round
    }

    #[inline]
    pub fn is_unfed(&self) -> bool {
        self.unleased >= self.round()
    }

    /// Whether the feeder has echoed a challenge from `since` on, or is not needed.
    pub fn is_fed(&mut self, pairs: &[FeedCells], port: &mut impl Port, since: Duration) -> bool {
        // The cells will no longer count as changed.
        self.sampled = false;
        let recent = since..=self.challenged.unwrap_or_default();
        pairs.iter().zip(&self.leases).filter(|it| *it.1 != Lease::Unused).all(|(cells, _)| {
            let echo = port.sample(cells.incoming).and_then(|mut it| Echo::take(&mut it));
            echo.is_some_and(|echo| recent.contains(&challenged_at(echo.challenge, self.offset)))
        })
    }

    /// A controller that is starting shows its challenge alone, so the answer is there in time.
    #[inline]
    pub fn show(
        &mut self,
        pairs: &[FeedCells],
        port: &mut impl Port,
        engine: Option<(&mut Engine, &mut Appender)>,
        now: Duration,
    ) {
        if !self.has_feeder {
            return;
        }
        self.stands_by = false;
        let latest = self.challenged.get_or_insert(now);
        if now >= *latest + RENEWAL
            || engine.as_ref().is_some_and(|(it, _)| it.tickets().1 > *latest)
        {
            *latest = now;
        }
        let challenge =
            self.offset + 2 * latest.as_micros() as u64 + PROBING * u64::from(self.probes);
        self.show_needs(pairs, port, engine, challenge);
    }

    #[inline(never)]
    fn show_needs(
        &mut self,
        pairs: &[FeedCells],
        port: &mut impl Port,
        mut engine: Option<(&mut Engine, &mut Appender)>,
        challenge: u64,
    ) {
        for (cells, &lease) in pairs.iter().zip(&self.leases).filter(|it| *it.1 != Lease::Unused) {
            self.scratch.clear();
            let is_timeless = lease == Lease::Timeless && !self.probes;
            self.scratch.put(if is_timeless { TIMELESS } else { challenge });
            let leader = engine.as_ref().filter(|_| !is_timeless);
            let leader =
                leader.map(|(it, _)| Leader::new(it.tickets().0, it.ticket_series(), challenge));
            Leader::put(leader, &mut self.scratch);
            if let Some((engine, log)) = &mut engine {
                for &buffer in &cells.sensors {
                    engine.need(buffer as usize, log).put(&mut self.scratch);
                }
            }
            port.show(cells.outgoing, &self.scratch);
        }
    }

    /// Its end of the drivers' scans, and of the other instance's reports.
    #[inline]
    pub fn inputs(&mut self) -> &mut Inputs {
        &mut self.inputs
    }

    /// For the recorders and the other instance.
    #[inline]
    pub fn note(&self) -> Note {
        let lacks = Lacks { inputs: self.inputs.lacks(), lamps: self.outputs.lacks() };
        Note { lacks, lamps: self.outputs.written(), ..Note::default() }
    }

    /// A digest of the inputs that have no driver, and of how many drivers each stream has. With it, [`Self::undriven`].
    #[inline]
    pub fn lacked(&mut self) -> (u32, u32) {
        if self.inputs.take_turn() | self.outputs.take_turn() {
            self.lacked = None;
        }
        *self.lacked.insert(self.lacked.unwrap_or_else(|| (self.digest_drivers(), self.undriven())))
    }

    #[cold]
    #[inline(never)]
    fn digest_drivers(&self) -> u32 {
        let lamps = self.outputs.drivers().enumerate().map(|(at, count)| (2 * at + 1, count));
        let all = self.inputs.lacked().map(|at| (2 * at, 1)).chain(lamps.filter(|it| it.1 > 0));
        all.fold(0, |sum, (key, count)| {
            let hash = xxhash_rust::xxh3::xxh3_64(&(key as u64).to_le_bytes());
            sum.wrapping_add((hash as u32).wrapping_mul(count as u32))
        })
    }

    /// How many lamps have no driver.
    #[cold]
    #[inline(never)]
    fn undriven(&self) -> u32 {
        self.field().lamps.iter().filter(|&&place| !self.outputs.is_driven(place)).count() as u32
    }

    /// Whether a lamp that is lit would fall in a `gap` of its stream.
    pub fn would_fall(&self, now: Duration, gap: Duration) -> bool {
        self.outputs.would_fall(now, now + gap)
    }

    pub fn falls(&self) -> u64 {
        self.outputs.falls()
    }

    #[inline]
    pub fn show_role(&mut self, port: &mut impl Port, log: &Writer, now: Duration) {
        if self.is_paired {
            self.outputs.show_role(port, log, now, self.feeder_lease);
        }
    }

    /// The same for an idle standby, whose log has no news. Returns whether a driver of lamps has come, gone or changed.
    #[inline]
    pub fn keep_role(&mut self, port: &mut impl Port, log: &Writer, now: Duration) -> bool {
        self.outputs.keep_role(port, log, now, self.feeder_lease)
    }

    pub fn show_field(&mut self, port: &mut impl Port, engine: &mut Engine, log: &Appender) {
        self.outputs.show(port, engine, log);
    }
}
