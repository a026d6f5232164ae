//! Latches a driver's scan whole: the inputs that it has on this controller take each tick together.
//!
//! Inputs that are not at one tick yet, as when one has had no reading for a while, come together
//! because those ahead wait. That cannot deadlock, since a tick needs no input of a later tick.

use super::{Engine, Source};
use crate::appender::Appender;
use crate::health::Wait;
use crate::ring::Tick;
use alloc::vec::Vec;

/// A field input.
#[derive(Clone, Copy, Debug)]
pub struct Scanned {
    pub buffer: usize,
    /// Whether it is a later part of the same record or array as the one before it.
    pub continues: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Scans {
    inputs: Vec<Scanned>,
    /// Those that are about to latch.
    cohort: Vec<Scanned>,
}

impl Engine {
    pub fn connect_field(&mut self, inputs: Vec<Scanned>) {
        self.scans = Scans { cohort: Vec::with_capacity(inputs.len()), inputs };
    }

    /// Latches one tick of each driver's inputs, where it can. Returns whether it did.
    #[inline]
    pub(super) fn latch_scans(&mut self, log: &mut Appender) -> bool {
        if self.scans.inputs.is_empty() {
            return false;
        }
        let mut scans = core::mem::take(&mut self.scans);
        let places = scans.inputs.iter().filter_map(|it| self.place_in_scan(it.buffer));
        let seats = places.fold(0u32, |seats, (seat, _)| seats | 1 << seat);
        let mut moved = false;
        for seat in (0..u32::BITS as u8).filter(|seat| seats >> seat & 1 != 0) {
            let mut from = 0;
            while let Some(tick) = self.gather(&mut scans, seat, from) {
                let last = scans.cohort[0].buffer;
                let unready = scans.cohort.iter().find(|it| !self.may_make_row(it.buffer, log));
                let waits_for = unready.map(|it| it.buffer);
                // An input that is further ahead than a buffer is long meets these in no stage.
                from = tick + 1 + self.rings[last].capacity();
                for &Scanned { buffer, .. } in &scans.inputs {
                    let place = self.place_in_scan(buffer);
                    if place.is_some_and(|it| it.0 == seat && (tick..from).contains(&it.1)) {
                        self.sensor(buffer).0.waits_for = waits_for.filter(|&it| it != buffer);
                    }
                }
                // An input that could wait must not keep the row from one that is due.
                let is_due = scans.cohort.iter().any(|it| !self.is_too_early(it.buffer));
                moved |= waits_for.is_none() && is_due && self.latch_cohort(&scans.cohort, log);
            }
        }
        self.scans = scans;
        moved
    }

    /// The other input of its scan that a field input waits for.
    pub(super) fn wait_for_scan(&self, buffer: usize) -> Option<Wait> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        sensor.waits_for.map(|other| self.wait_for(other, self.rings[other].head()))
    }

    /// Its driver's seat, and the next tick to be read. None if it has nothing to latch.
    fn place_in_scan(&self, buffer: usize) -> Option<(u8, Tick)> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let tick = sensor.logged(&self.rings[buffer]);
        Some((sensor.seat?, tick)).filter(|_| sensor.reading(tick).is_some())
    }

    /// Makes a cohort of a seat's inputs that are furthest behind, of those at `from` or later.
    fn gather(&self, scans: &mut Scans, seat: u8, from: Tick) -> Option<Tick> {
        let mut least = None;
        for &input in &scans.inputs {
            let place = self.place_in_scan(input.buffer);
            let Some((_, tick)) = place.filter(|it| it.0 == seat && it.1 >= from) else { continue };
            if least.is_none_or(|least| tick < least) {
                least = Some(tick);
                scans.cohort.clear();
            }
            scans.cohort.extend((least == Some(tick)).then_some(input));
        }
        least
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
        // One that is still replaying joins in when it has caught up.
        let Some(total) = bytes(self, cohort).filter(|&total| log.has_room_for(total)) else {
            return false;
        };
        log.keep_together(total);
        for variable in cohort.chunk_by(|_, next| next.continues) {
            log.keep_together(bytes(self, variable).unwrap_or(0));
            for input in variable {
                self.make_row(input.buffer, log);
            }
        }
        true
    }
}
