//! Which of a device's units may be asked, and which of their answers believed.
//!
//! A unit that leaves a request unanswered is *silent* until it answers. It is asked only when it is
//! given a turn, after all the others, so that the silent ones cost them one wait in a cycle. Several
//! may fall silent at once, so each new silence shortens the wait for the rest of that cycle. A unit
//! that was only late is known by its answer, when that comes.
//!
//! A serial line has no transaction numbers, so a gateway may pass an old answer off as that to a
//! later request. Each request that is unaccounted for is a *stray*, and the unit's next answer to
//! one of its kind is not believed.
//!
//! Such a line also carries one request at a time, and each to a dead unit takes it for a whole
//! time-out. A unit that misses on a free line is a *suspect*. Others may only be queued behind it, so
//! a suspect has no turn that could take the time in which their lamps must be put out.

use crate::map::Place;
use crate::peak::Peak;
use field::since_boot;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

/// The least that a unit gets, until another has fallen silent. The others' leases outlast that.
pub const TURN: Duration = Duration::from_millis(30);
/// So many can all be asked, with the shortest wait, before a sound one's inputs fail.
pub const MOST_UNITS: usize = 32;
/// How seldom a silent unit with no lamp to put out is asked, while others answer.
const PROBE: Duration = Duration::from_secs(1);
/// Until a unit has missed so many requests in a row, it has a turn in each cycle.
const MISSES: u32 = 4;

/// Where it begins, and whether it is a write.
pub type Request = (Place, bool);
/// The same with only the unit, which is all that every answer tells of its request.
type Kind = (u8, bool);

pub fn kind((first, is_write): Request) -> Kind {
    (first.unit, is_write)
}

pub struct Units {
    silences: BTreeMap<u8, Silence>,
    /// The silent unit that may be asked once.
    turn: Option<u8>,
    strays: BTreeSet<Kind>,
    /// How long each request's last few answers took, and each unit's slowest of late.
    times: BTreeMap<Request, Duration>,
    peaks: BTreeMap<u8, Peak>,
    /// Those of this cycle, and those of the last if over two of them have lasted.
    new_silences: u32,
    /// In this cycle.
    has_answer: bool,
    has_silence: bool,
    /// How long a request to a suspect may take the line. Zero if it can hold up no other unit's lamp.
    pub time_out: Duration,
    /// When the line is surely done with the requests since the last answer.
    busy_until: Duration,
}

struct Silence {
    misses: u32,
    is_suspect: bool,
    /// Whether it began in this cycle.
    is_fresh: bool,
    /// When it last had a turn.
    asked: Duration,
}

impl Units {
    /// An earlier gateway may have left a read with any of them.
    pub fn new(units: impl Iterator<Item = u8>) -> Self {
        let (silences, times, peaks) = Default::default();
        let strays = units.map(|unit| (unit, false)).collect();
        Self {
            silences,
            turn: None,
            strays,
            times,
            peaks,
            new_silences: 0,
            has_answer: false,
            has_silence: false,
            time_out: Duration::ZERO,
            busy_until: Duration::ZERO,
        }
    }

    pub fn begin_cycle(&mut self) {
        (self.turn, self.has_answer, self.has_silence) = (None, false, false);
        // A blip that began in mid-cycle has yet to show on the units that were asked before it.
        let fresh = self.silences.values_mut().map(|it| u32::from(take(&mut it.is_fresh)));
        self.new_silences = Some(fresh.sum::<u32>()).filter(|&it| it > 2).unwrap_or(0);
    }

    pub fn may_ask(&self, unit: u8) -> bool {
        !self.is_silent(unit) || self.turn == Some(unit)
    }

    pub fn is_silent(&self, unit: u8) -> bool {
        self.silences.contains_key(&unit)
    }

    pub fn is_suspect(&self, unit: u8) -> bool {
        self.silences.get(&unit).is_some_and(|it| it.is_suspect)
    }

    /// How long a request may have to wait for those that were given up.
    pub fn backlog(&self) -> Duration {
        self.busy_until.saturating_sub(since_boot())
    }

    pub fn silent(&self) -> impl Iterator<Item = u8> {
        self.silences.keys().copied()
    }

    /// Whether to wait for this unit keeps one that answers from its next cycle.
    pub fn is_in_the_way(&self, unit: u8) -> bool {
        self.has_answer && self.is_silent(unit)
    }

    /// The most that a request gets, for the silences that have just begun. One that has never
    /// been answered is taken to be as slow as the `slowest`.
    pub fn haste(&self, request: Request, slowest: Duration) -> Duration {
        let unit = request.0.unit;
        if self.new_silences == 0 || self.is_silent(unit) {
            return Duration::MAX;
        }
        let usual = match self.times.get(&request) {
            None => slowest,
            // One silence is most likely a lost answer, for which no other unit should pay.
            Some(&time) if self.new_silences == 1 => time.max(self.peaks[&unit].get()),
            Some(&time) => time,
        };
        (TURN / 2u32.saturating_pow(self.new_silences)).max(usual * 3 / 2)
    }

    /// Lets one silent unit be asked. A turn takes up to `wait`. `owed` gives the time by which a
    /// unit's lamps must be replaced, if any must. A suspect must leave the line free within `room`.
    pub fn give_turn(
        &mut self,
        wait: Duration,
        room: Duration,
        owed: impl Fn(u8) -> Option<Duration>,
    ) -> Option<u8> {
        let (now, backlog) = (since_boot(), self.backlog());
        let has_room = backlog + self.time_out <= room;
        // No other unit is being asked, so no answer would ever show that the line is free.
        let is_idle = !self.has_answer && self.silences.values().all(|it| it.is_suspect);
        let due = self.silences.iter_mut().filter_map(|(&unit, silence)| {
            let owed = owed(unit);
            let (is_new, is_urgent) = (silence.misses == 1, owed.is_some_and(|it| now < it));
            let gap = match owed {
                _ if is_urgent || !self.has_answer || silence.misses < MISSES => Duration::ZERO,
                Some(_) => 4 * wait,
                None => PROBE,
            };
            // One that has missed only once has most likely just lost an answer, so it goes first.
            let is_due = is_new || !self.has_silence && now >= silence.asked + gap;
            // It may be sound, and its own lamps have only one time-out in hand.
            let is_free = backlog <= if is_urgent { self.time_out } else { Duration::ZERO };
            let is_harmless = !silence.is_suspect || has_room && (is_new || is_free || is_idle);
            (is_due && is_harmless).then_some(((!is_new, !is_urgent, silence.asked), unit, silence))
        });
        let (_, unit, silence) = due.min_by_key(|&(rank, ..)| rank)?;
        (silence.asked, self.turn) = (now, Some(unit));
        self.turn
    }

    pub fn note_stray(&mut self, request: Request) {
        self.strays.insert(kind(request));
    }

    pub fn note_silence(&mut self, unit: u8, asked: Duration) {
        let new = Silence { misses: 0, is_suspect: false, is_fresh: true, asked };
        let silence = self.silences.entry(unit).or_insert(new);
        silence.is_suspect |= asked >= self.busy_until;
        // A unit is waited for twice as long as it takes. To count no more lets every backlog end.
        let usual = self.peaks.get(&unit).map_or(Duration::MAX, Peak::get);
        let usual = usual.min((since_boot() - asked) / 2);
        let takes = if silence.is_suspect { self.time_out } else { usual };
        self.busy_until = self.busy_until.max(asked) + takes;
        self.new_silences += u32::from(silence.misses == 0);
        silence.misses = MISSES.min(silence.misses + 1);
        (self.turn, self.has_silence) = (None, true);
    }

    /// The suspect or a later request has been answered, if only by the gateway.
    fn note_free_line(&mut self) {
        self.busy_until = Duration::ZERO;
    }

    /// The gateway has given the unit up.
    pub fn note_absence(&mut self, unit: u8, asked: Duration) {
        self.note_silence(unit, asked);
        self.silences.entry(unit).and_modify(|it| it.is_suspect = true);
        self.note_free_line();
    }

    /// Returns whether to believe it.
    pub fn note_answer(&mut self, request: Request, took: Duration) -> bool {
        self.hear(request, took);
        self.has_answer = true;
        self.note_free_line();
        !self.strays.remove(&kind(request))
    }

    /// For an answer to a request that was given up, with that request's own number.
    pub fn note_late_answer(&mut self, request: Request, took: Duration, is_last: bool) {
        if self.is_suspect(request.0.unit) {
            self.note_free_line();
        }
        self.hear(request, took);
        if is_last {
            self.strays.remove(&kind(request));
        }
    }

    fn hear(&mut self, request: Request, took: Duration) {
        self.silences.remove(&request.0.unit);
        self.peaks.entry(request.0.unit).or_default().add(took);
        let time = self.times.entry(request).or_default();
        *time = took.max(*time * 3 / 4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Table;

    fn read(unit: u8) -> Request {
        (Place { unit, table: Table::Coil, address: 0 }, false)
    }

    #[test]
    fn quick_answers_do_not_take_a_slow_ones_time_away() {
        let (ms, mut units) = (Duration::from_millis, Units::new(1..=4));
        let others = [(read(3).0, true), (Place { address: 8, ..read(3).0 }, false)];
        for (slow, quick) in [(read(3), others), (read(4), [read(4); 2])] {
            units.note_answer(slow, ms(22));
            quick.repeat(10).into_iter().for_each(|it| _ = units.note_answer(it, ms(1)));
        }
        units.note_silence(1, Duration::ZERO);
        assert_eq!([3, 4].map(|it| units.haste(read(it), ms(22))), [ms(33); 2]);
        units.note_silence(2, Duration::ZERO);
        assert_eq!([3, 4].map(|it| units.haste(read(it), ms(22))), [ms(33), TURN / 4]);
    }

    #[test]
    fn units_that_fall_silent_together_share_less_than_a_lease_and_a_slow_one_keeps_its_time() {
        let (ms, last) = (Duration::from_millis, MOST_UNITS as u8);
        let mut units = Units::new(1..=last);
        (1..=last)
            .for_each(|it| _ = units.note_answer(read(it), ms(if it == last { 20 } else { 1 })));
        let waits = (1..last).map(|unit| {
            let wait = units.haste(read(unit), ms(20)).min(TURN);
            units.note_silence(unit, Duration::ZERO);
            wait
        });
        assert!(waits.sum::<Duration>() < field::LEASE);
        assert_eq!(units.haste(read(last), ms(20)), ms(30));
        // They may have been only the later ones of a blip.
        units.begin_cycle();
        assert_eq!(units.haste(read(last), ms(20)), ms(30));
        units.begin_cycle();
        assert_eq!(units.haste(read(last), ms(20)), Duration::MAX);
        units.note_answer(read(1), ms(1));
        units.note_silence(1, Duration::ZERO);
        units.begin_cycle();
        assert_eq!(units.haste(read(last), ms(20)), Duration::MAX);
    }

    #[test]
    fn a_unit_that_has_missed_once_has_its_turn_in_that_cycle_and_ahead_of_lit_ones() {
        let mut units = Units::new(1..=9);
        let miss = |units: &mut Units, unit| units.note_silence(unit, Duration::ZERO);
        (0..2).for_each(|_| (1..9).for_each(|dead| miss(&mut units, dead)));
        units.begin_cycle();
        miss(&mut units, 9);
        let owed = |unit| (unit < 9).then_some(Duration::MAX);
        assert_eq!(units.give_turn(Duration::ZERO, Duration::MAX, owed), Some(9));
        // In a later cycle it still comes first, until it misses again.
        units.begin_cycle();
        assert_eq!(units.give_turn(Duration::ZERO, Duration::MAX, owed), Some(9));
        miss(&mut units, 9);
        units.begin_cycle();
        assert_eq!(units.give_turn(Duration::ZERO, Duration::MAX, owed), Some(1));
    }
}
