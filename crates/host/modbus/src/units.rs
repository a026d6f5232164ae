//! Which of a device's units may be asked, and which of their answers believed.
//!
//! A unit that leaves a request unanswered is *silent* until it answers. It is asked only when it is
//! given a turn, after all the others, so that the silent ones cost them one wait in a cycle.
//!
//! A serial line has no transaction numbers, so a gateway may pass an old answer off as that to a
//! later request. Each request that is unaccounted for is a *stray*, and the unit's next answer to
//! one of its kind is not believed.

use field::since_boot;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How seldom a silent unit with no lamp to put out is asked, while others answer.
const PROBE: Duration = Duration::from_secs(1);
/// Until a unit has missed so many requests in a row, it has a turn in each cycle.
const MISSES: u32 = 4;

/// A unit, and whether it was asked to write.
pub type Request = (u8, bool);

pub struct Units {
    silences: BTreeMap<u8, Silence>,
    /// The silent unit that may be asked once.
    turn: Option<u8>,
    strays: BTreeSet<Request>,
    /// In this cycle.
    has_answer: bool,
    has_silence: bool,
}

struct Silence {
    misses: u32,
    /// When it last had a turn.
    asked: Duration,
}

impl Units {
    /// An earlier gateway may have left a read with any of them.
    pub fn new(units: impl Iterator<Item = u8>) -> Self {
        let silences = BTreeMap::new();
        let strays = units.map(|unit| (unit, false)).collect();
        Self { silences, turn: None, strays, has_answer: false, has_silence: false }
    }

    pub fn begin_cycle(&mut self) {
        (self.turn, self.has_answer, self.has_silence) = (None, false, false);
    }

    pub fn may_ask(&self, unit: u8) -> bool {
        !self.is_silent(unit) || self.turn == Some(unit)
    }

    pub fn is_silent(&self, unit: u8) -> bool {
        self.silences.contains_key(&unit)
    }

    pub fn silent(&self) -> impl Iterator<Item = u8> {
        self.silences.keys().copied()
    }

    /// Whether to wait for this unit keeps one that answers from its next cycle.
    pub fn is_in_the_way(&self, unit: u8) -> bool {
        self.has_answer && self.is_silent(unit)
    }

    /// Lets one silent unit be asked. A turn takes up to `wait`. `owed` gives the time by which a
    /// unit's lamps must be replaced, if any must.
    pub fn give_turn(
        &mut self,
        wait: Duration,
        owed: impl Fn(u8) -> Option<Duration>,
    ) -> Option<u8> {
        let now = since_boot();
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
            is_due.then_some(((!is_new, !is_urgent, silence.asked), unit, silence))
        });
        let (_, unit, silence) = due.min_by_key(|&(rank, ..)| rank)?;
        (silence.asked, self.turn) = (now, Some(unit));
        self.turn
    }

    pub fn note_stray(&mut self, request: Request) {
        self.strays.insert(request);
    }

    pub fn note_silence(&mut self, unit: u8, asked: Duration) {
        let silence = self.silences.entry(unit).or_insert(Silence { misses: 0, asked });
        silence.misses = MISSES.min(silence.misses + 1);
        (self.turn, self.has_silence) = (None, true);
    }

    /// Returns whether to believe it.
    pub fn note_answer(&mut self, request: Request) -> bool {
        self.silences.remove(&request.0);
        self.has_answer = true;
        !self.strays.remove(&request)
    }

    /// For an answer to a request that was given up, with that request's own number.
    pub fn note_late_answer(&mut self, request: Request, is_last: bool) {
        self.silences.remove(&request.0);
        if is_last {
            self.strays.remove(&request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_unit_that_has_missed_once_has_its_turn_in_that_cycle_and_ahead_of_lit_ones() {
        let mut units = Units::new(1..=9);
        let miss = |units: &mut Units, unit| units.note_silence(unit, Duration::ZERO);
        (0..2).for_each(|_| (1..9).for_each(|dead| miss(&mut units, dead)));
        units.begin_cycle();
        miss(&mut units, 9);
        let owed = |unit| (unit < 9).then_some(Duration::MAX);
        assert_eq!(units.give_turn(Duration::ZERO, owed), Some(9));
        // In a later cycle it still comes first, until it misses again.
        units.begin_cycle();
        assert_eq!(units.give_turn(Duration::ZERO, owed), Some(9));
        miss(&mut units, 9);
        units.begin_cycle();
        assert_eq!(units.give_turn(Duration::ZERO, owed), Some(1));
    }
}
