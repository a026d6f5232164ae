//! Latches a driver's scan whole: the inputs that it has on this controller take each tick together.
//!
//! Inputs that are not at one tick yet, as when one has had no reading for a while, come together
//! because those ahead wait, however far ahead they are. That cannot deadlock, since a tick needs no input
//! of a later tick.
//!
//! A linker is no one driver here: each trunk is a scan of its own.

use super::{Engine, Source};
use crate::appender::Appender;
use crate::field::{NO_SEAT, Trunk};
use crate::health::Wait;
use crate::offer::Offer;
use crate::ring::Tick;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::cmp::Ordering;
use machine::Value;

/// A field input, or its flag.
#[derive(Clone, Copy, Debug)]
pub struct Scanned {
    pub buffer: usize,
    /// Whether it is a later part of the same record or array as the one before it.
    pub continues: bool,
    /// For a flag, the buffer of the input of which it says whether that is true.
    pub flag_of: Option<usize>,
}

#[derive(Clone, Debug, Default)]
pub struct Scans {
    inputs: Vec<Scanned>,
    /// Those that are about to latch.
    cohort: Vec<Scanned>,
    /// Those that have something to latch.
    present: Vec<Scan>,
}

/// What the inputs have in common that take each tick together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Scan {
    seat: u8,
    trunk: Option<Trunk>,
}

/// That of the inputs which are of no scan.
const DRIVERLESS: Scan = Scan { seat: NO_SEAT, trunk: None };

impl Engine {
    pub fn connect_field(&mut self, inputs: Vec<Scanned>) {
        let scanned = BTreeSet::from_iter(inputs.iter().map(|it| it.buffer as u32));
        for group in &mut self.surplus.groups {
            group.is_scanned = group.sensors.iter().any(|it| scanned.contains(it));
        }
        self.scans = Scans {
            cohort: Vec::with_capacity(inputs.len()),
            present: Vec::with_capacity(inputs.len()),
            inputs,
        };
    }

    /// Latches one tick of each driver's inputs, where it can. Returns whether it did.
    #[inline]
    pub(super) fn latch_scans(&mut self, log: &mut Appender) -> bool {
        if self.scans.inputs.is_empty() {
            return false;
        }
        let mut scans = core::mem::take(&mut self.scans);
        for (flag, input) in scans.inputs.iter().filter_map(|it| Some((it.buffer, it.flag_of?))) {
            self.offer_flag(flag, input);
        }
        scans.present.clear();
        for (scan, _) in scans.inputs.iter().filter_map(|it| self.place_in_scan(it.buffer)) {
            if !scans.present.contains(&scan) {
                scans.present.push(scan);
            }
        }
        let mut moved = false;
        for &scan in scans.present.iter().filter(|&&it| it != DRIVERLESS) {
            scans.cohort.clear();
            moved |= self.gather(&scans.inputs, scan, &mut scans.cohort, log)
                && self.latch_cohort(&scans.cohort, log);
        }
        if scans.present.contains(&DRIVERLESS) {
            moved |= self.latch_driverless(&mut scans, log);
        }
        self.scans = scans;
        moved
    }

    /// Inputs that no driver has are of no scan. Each waits only for the rest of its record or array, and its flag.
    #[cold]
    fn latch_driverless(&mut self, scans: &mut Scans, log: &mut Appender) -> bool {
        scans.cohort.clear();
        for variable in scans.inputs.chunk_by(|_, next| next.continues) {
            let others = scans.cohort.len();
            if !self.gather(variable, DRIVERLESS, &mut scans.cohort, log) {
                scans.cohort.truncate(others);
            }
        }
        !scans.cohort.is_empty() && self.latch_cohort(&scans.cohort, log)
    }

    /// An input that could wait must not keep the row from one that is due. Only a local reader can tell which
    /// an input is, so an input without one follows the others.
    #[inline]
    fn is_due(&self, cohort: &[Scanned]) -> bool {
        let mut read = cohort.iter().filter(|it| !self.readers[it.buffer].is_empty()).peekable();
        read.peek().is_none() || read.any(|it| !self.is_too_early(it.buffer))
    }

    /// Whether a flag has taken this tick already, and is not known to be false at it.
    fn may_be_true_at(&self, flag: usize, tick: Tick) -> bool {
        let (Source::Sensor(sensor), ring) = (&self.sources[flag], &self.rings[flag]) else {
            return false;
        };
        match usize::try_from(tick - ring.head()) {
            Ok(ahead) => sensor.backlog.get(ahead).is_some_and(|&bits| bits != 0),
            Err(_) => tick < ring.tail() || self.rings.row(flag, tick) != [Value::defined(0)],
        }
    }

    /// A flag takes each tick with its input. It is false for any that a restore has left to it alone. If it is ahead,
    /// as it may be from when it was an ordinary input, its input takes only true readings where it is true.
    fn offer_flag(&mut self, flag: usize, input: usize) {
        let (sensor, ring) = self.sensor(input);
        let tick = sensor.logged(ring);
        let (must_be_read, (input, _)) = (self.may_be_true_at(flag, tick), self.sensor(input));
        input.must_be_read = must_be_read;
        let (seat, trunk, offered_at) = (input.seat, input.trunk, input.offered_at);
        // A link's flag says that the value is young enough now, which is no older news than this trigger.
        let offered_at = offered_at.filter(|_| input.lag_ms.is_none());
        let is_true = input.reading(tick).map(|it| !it.is_substitute);
        let (flag, ring) = self.sensor(flag);
        let is_true = match flag.logged(ring).cmp(&tick) {
            Ordering::Less => Some(false),
            Ordering::Equal => is_true,
            Ordering::Greater => None,
        };
        (flag.seat, flag.trunk, flag.offered_at) = (seat, trunk, offered_at);
        flag.offer = is_true.map(|it| Offer::Level(it.into()));
    }

    /// The other input of its scan that a field input waits for.
    pub(super) fn wait_for_scan(&self, buffer: usize) -> Option<Wait> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let other = sensor.waits_for?;
        let is_catching_up =
            self.rings[other].head() < self.rings[buffer].head() && self.idle[other].1 == 0;
        Some(match &self.sources[other] {
            Source::Sensor(behind) if is_catching_up => Wait::Scan(behind.input),
            _ => self.wait_for(other, self.rings[other].head()),
        })
    }

    /// Its scan, and the next tick to be read. None if it has neither a reading nor a substitute.
    fn place_in_scan(&self, buffer: usize) -> Option<(Scan, Tick)> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let tick = sensor.logged(&self.rings[buffer]);
        let scan = Scan { seat: sensor.seat?, trunk: sensor.trunk };
        Some((scan, tick)).filter(|_| sensor.offer.is_some() || sensor.substitute.is_some())
    }

    /// Adds those of a scan's `inputs` that are furthest behind to the `cohort`. Returns whether they may latch.
    fn gather(
        &mut self,
        inputs: &[Scanned],
        scan: Scan,
        cohort: &mut Vec<Scanned>,
        log: &Appender,
    ) -> bool {
        let (others, mut least) = (cohort.len(), None);
        for &input in inputs {
            let place = self.place_in_scan(input.buffer);
            let Some((_, tick)) = place.filter(|it| it.0 == scan) else { continue };
            if least.is_none_or(|least| tick < least) {
                least = Some(tick);
                cohort.truncate(others);
            }
            cohort.extend((least == Some(tick)).then_some(input));
        }
        let cohort = &cohort[others..];
        let Some(last) = cohort.first().map(|it| it.buffer) else { return false };
        let waits_for = cohort.iter().map(|it| it.buffer).find(|&it| !self.may_make_row(it, log));
        let mut members = cohort.iter().peekable();
        for &Scanned { buffer, .. } in inputs {
            if members.next_if(|it| it.buffer == buffer).is_some() {
                self.sensor(buffer).0.waits_for = waits_for.filter(|&it| it != buffer);
            } else if self.place_in_scan(buffer).is_some_and(|it| it.0 == scan) {
                self.sensor(buffer).0.waits_for = waits_for.or(Some(last));
            }
        }
        waits_for.is_none() && self.is_due(cohort)
    }

    /// A crash may keep one entry and lose the next. So the cohort goes into one entry if it fits,
    /// and otherwise each record or array does.
    fn latch_cohort(&mut self, cohort: &[Scanned], log: &mut Appender) -> bool {
        let bytes = |engine: &Self, inputs: &[Scanned]| {
            let values = inputs.iter().map(|it| match &engine.sources[it.buffer] {
                Source::Sensor(sensor) if sensor.backlog.is_empty() => {
                    sensor.reading(engine.rings[it.buffer].head()).map(|it| it.bits)
                }
                _ => None,
            });
            values.map(|bits| bits.map(crate::entry::input_bytes)).sum::<Option<usize>>()
        };
        // A sensor that is still replaying joins in when it has caught up.
        let Some(total) = bytes(self, cohort).filter(|&total| log.has_room_for(total)) else {
            return false;
        };
        log.date_inputs();
        log.keep_together(total);
        for variable in cohort.chunk_by(|_, next| next.continues) {
            log.keep_together(bytes(self, variable).unwrap_or(0));
            for input in variable {
                self.make_row(input.buffer, log);
            }
        }
        log.date_inputs();
        true
    }
}
