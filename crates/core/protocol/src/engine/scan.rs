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
use port::cache::warm;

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
    members: Vec<Member>,
    /// Those that are about to latch.
    cohort: Vec<Member>,
    /// Those that have something to latch.
    present: Vec<Scan>,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    input: Scanned,
    /// Its scan, and the next tick to be read. None if it has neither a reading nor a substitute.
    place: Option<(Scan, Tick)>,
    /// What its reading takes in the log.
    bytes: usize,
}

impl Scans {
    #[inline]
    pub fn warm(&self) {
        warm(&self.members);
        warm(&self.cohort);
        warm(&self.present);
    }
}

/// What the inputs have in common that take each tick together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Scan {
    seat: u8,
    trunk: Option<Trunk>,
}

/// So few readings fit an entry whatever their values.
const SMALL_COHORT: usize = 16;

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
            members: inputs
                .into_iter()
                .map(|input| Member { input, place: None, bytes: 0 })
                .collect(),
        };
    }

    /// Whether it is worth trying to latch them. A trigger's first try also notes what each waits for.
    #[inline(always)]
    pub(super) fn may_scan(&self, is_first_try: bool) -> bool {
        let has_time = |it: &Member| {
            let buffer = it.input.buffer;
            is_first_try || self.flows[buffer].may_fire(self.rings[buffer].head(), &self.pacing)
        };
        self.scans.members.iter().any(has_time)
    }

    /// Latches one tick of each driver's inputs, where it can. Returns whether it did.
    #[inline(never)]
    pub(super) fn latch_scans(&mut self, log: &mut Appender) -> bool {
        let mut scans = core::mem::take(&mut self.scans);
        scans.present.clear();
        for Member { input, place, .. } in &mut scans.members {
            if let Some(flagged) = input.flag_of {
                self.offer_flag(input.buffer, flagged);
            }
            *place = self.place_in_scan(input.buffer);
            if let Some((scan, _)) = place.filter(|it| !scans.present.contains(&it.0)) {
                scans.present.push(scan);
            }
        }
        let mut moved = false;
        for &scan in scans.present.iter().filter(|&&it| it != DRIVERLESS) {
            scans.cohort.clear();
            moved |= self.gather(&scans.members, scan, &mut scans.cohort, log)
                && self.latch_cohort(&mut scans.cohort, log);
        }
        if scans.present.contains(&DRIVERLESS) {
            moved |= self.latch_driverless(&mut scans, log);
        }
        self.scans = scans;
        moved
    }

    /// Inputs that no driver has are of no scan. Each waits only for the rest of its record or array, and its flag.
    #[cold]
    #[inline(never)]
    fn latch_driverless(&mut self, scans: &mut Scans, log: &mut Appender) -> bool {
        scans.cohort.clear();
        for variable in scans.members.chunk_by(|_, next| next.input.continues) {
            let others = scans.cohort.len();
            if !self.gather(variable, DRIVERLESS, &mut scans.cohort, log) {
                scans.cohort.truncate(others);
            }
        }
        !scans.cohort.is_empty() && self.latch_cohort(&mut scans.cohort, log)
    }

    /// An input that could wait must not keep the row from one that is due. Only a local reader can tell which
    /// an input is, so an input without one follows the others.
    #[inline]
    fn is_due(&self, cohort: &[Member]) -> bool {
        let mut is_read = false;
        for buffer in cohort.iter().map(|it| it.input.buffer) {
            if !self.flows[buffer].readers.is_empty() {
                if !self.is_too_early(buffer) {
                    return true;
                }
                is_read = true;
            }
        }
        !is_read
    }

    /// Whether a flag has taken this tick already, and is not known to be false at it.
    fn may_be_true_at(&self, flag: usize, tick: Tick) -> bool {
        let (Source::Sensor(sensor), ring) = (&self.sources[flag], &self.rings[flag]) else {
            return false;
        };
        match usize::try_from(tick - ring.head()) {
            Ok(ahead) => sensor.backlog.get(ahead).is_some_and(|&bits| bits != 0),
            Err(_) => tick < ring.tail() || self.rings.row(flag, tick).get(0) != Value::defined(0),
        }
    }

    /// A flag takes each tick with its input. It is false for any that a restore has left to it alone. If it is ahead,
    /// as it may be from when it was an ordinary input, its input takes only true readings where it is true.
    #[inline(never)]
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

    #[inline(always)]
    fn place_in_scan(&self, buffer: usize) -> Option<(Scan, Tick)> {
        let Source::Sensor(sensor) = &self.sources[buffer] else { return None };
        let tick = sensor.logged(&self.rings[buffer]);
        let scan = Scan { seat: sensor.seat?, trunk: sensor.trunk };
        Some((scan, tick)).filter(|_| sensor.offer.is_some() || sensor.substitute.is_some())
    }

    /// Adds those of a scan's `members` that are furthest behind to the `cohort`. Returns whether they may latch.
    #[inline(never)]
    fn gather(
        &mut self,
        members: &[Member],
        scan: Scan,
        cohort: &mut Vec<Member>,
        log: &Appender,
    ) -> bool {
        let own =
            || members.iter().filter_map(|it| Some((it, it.place.filter(|it| it.0 == scan)?.1)));
        let (others, Some(least)) = (cohort.len(), own().map(|it| it.1).min()) else {
            return false;
        };
        let mut waits_for = None;
        for (member, _) in own().filter(|it| it.1 == least) {
            cohort.push(*member);
            if waits_for.is_none() && !self.may_make_row(member.input.buffer, log) {
                waits_for = Some(member.input.buffer);
            }
        }
        let last = cohort[others].input.buffer;
        for (&Member { input: Scanned { buffer, .. }, .. }, tick) in own() {
            self.sensor(buffer).0.waits_for = match tick == least {
                true => waits_for.filter(|&it| it != buffer),
                false => waits_for.or(Some(last)),
            };
        }
        waits_for.is_none() && self.is_due(&cohort[others..])
    }

    /// A crash may keep one entry and lose the next. So the cohort goes into one entry if it fits,
    /// and otherwise each record or array does.
    #[inline(never)]
    fn latch_cohort(&mut self, cohort: &mut [Member], log: &mut Appender) -> bool {
        let is_small = cohort.len() <= SMALL_COHORT;
        for Member { input, bytes, .. } in &mut *cohort {
            let (sensor, ring) = self.sensor(input.buffer);
            // A sensor that is still replaying joins in when it has caught up.
            if !sensor.backlog.is_empty() {
                return false;
            }
            let reading = (!is_small).then(|| sensor.reading(ring.head())).flatten();
            *bytes = crate::entry::input_bytes(reading.map_or(i64::MAX as u64, |it| it.bits));
        }
        let bytes = |members: &[Member]| members.iter().map(|it| it.bytes).sum();
        if !log.has_room_for(bytes(cohort)) {
            return false;
        }
        log.date_inputs();
        log.keep_together(bytes(cohort));
        for variable in cohort.chunk_by(|_, next| next.input.continues) {
            log.keep_together(bytes(variable));
            variable.iter().for_each(|it| self.latch(it.input.buffer, log));
        }
        log.date_inputs();
        true
    }
}
