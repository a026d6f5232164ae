//! Which of a device's units may be asked, and which of their answers believed.
//!
//! A unit that leaves a request unanswered is *silent* until it answers. It is asked only when it is
//! given a turn, after all the others, so that it costs them one wait in a cycle at most.
//!
//! A serial line has no transaction numbers, so a gateway may pass an old answer off as that to a
//! later request. Each request that is unaccounted for is a *stray*, and the unit's next answer to
//! one of its kind is not believed.

use field::{LEASE, since_boot};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How seldom a silent unit with no lamp to put out is asked, while others answer.
const PROBE: Duration = Duration::from_secs(1);

/// A unit, and whether it was asked to write.
pub type Request = (u8, bool);

pub struct Units {
    silences: BTreeMap<u8, Silence>,
    /// The silent unit that may be asked once.
    turn: Option<u8>,
    strays: BTreeSet<Request>,
    /// Until when each is not read, so that the true answer that follows a stray finds no request.
    rests: BTreeMap<u8, Duration>,
    /// In this cycle.
    has_answer: bool,
    has_silence: bool,
}

struct Silence {
    since: Duration,
    /// When it last had a turn.
    asked: Duration,
}

impl Units {
    /// An earlier gateway may have left a read with any of them.
    pub fn new(units: impl Iterator<Item = u8>) -> Self {
        let (silences, rests) = Default::default();
        let strays = units.map(|unit| (unit, false)).collect();
        Self { silences, turn: None, strays, rests, has_answer: false, has_silence: false }
    }

    pub fn begin_cycle(&mut self) {
        (self.turn, self.has_answer, self.has_silence) = (None, false, false);
    }

    pub fn may_ask(&self, (unit, is_write): Request) -> bool {
        let is_resting = self.rests.get(&unit).is_some_and(|&until| since_boot() < until);
        (is_write || !is_resting) && (!self.is_silent(unit) || self.turn == Some(unit))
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
        let gap = |unit, silence: &Silence| match owed(unit) {
            _ if !self.has_answer || now < silence.since + LEASE => Duration::ZERO,
            Some(deadline) if now < deadline => Duration::ZERO,
            Some(_) => 4 * wait,
            None => PROBE,
        };
        let due = self.silences.iter_mut().filter(|(unit, it)| now >= it.asked + gap(**unit, it));
        let (&unit, silence) = due.min_by_key(|(_, it)| it.asked).filter(|_| !self.has_silence)?;
        (silence.asked, self.turn) = (now, Some(unit));
        self.turn
    }

    pub fn note_stray(&mut self, request: Request) {
        self.strays.insert(request);
    }

    pub fn note_silence(&mut self, unit: u8, asked: Duration) {
        self.silences.entry(unit).or_insert(Silence { since: asked, asked });
        (self.turn, self.has_silence) = (None, true);
    }

    /// Returns whether to believe it. Another answer takes up to `slowest`.
    pub fn note_answer(&mut self, request @ (unit, is_write): Request, slowest: Duration) -> bool {
        self.silences.remove(&unit);
        self.has_answer = true;
        let may_be_stray = self.strays.remove(&request);
        if may_be_stray && !is_write {
            self.rests.insert(unit, since_boot() + slowest.min(LEASE / 2));
        }
        !may_be_stray
    }

    /// For an answer to a request that was given up, with that request's own number.
    pub fn note_late_answer(&mut self, request: Request, is_last: bool) {
        self.silences.remove(&request.0);
        if is_last {
            self.strays.remove(&request);
        }
    }
}
