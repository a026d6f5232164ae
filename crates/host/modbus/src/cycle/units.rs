//! Which units of a device have timed out, and whose turn the spare slot is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

#[derive(Default)]
pub struct Units {
    /// In the order in which they get the spare slot.
    silent: VecDeque<u8>,
    /// Those that have fallen silent since any unit last answered. The connection may be to blame.
    struck: Vec<u8>,
    states: BTreeMap<u8, Unit>,
}

#[derive(Default)]
struct Unit {
    /// The first cycle in which it has been through a whole one since it was last silent.
    proven_from: u64,
    /// Whether it has left a read, and a write, unanswered. A serial line has no transaction
    /// numbers, so its gateway may pass the late answer off as that to the next such request.
    strays: [bool; 2],
    /// It is not read before then, so that the true answer after a stray one finds no request.
    quiet_until: Duration,
}

impl Units {
    pub fn is_silent(&self, unit: u8) -> bool {
        self.silent.contains(&unit)
    }

    pub fn silent(&self) -> impl Iterator<Item = u8> {
        self.silent.iter().copied()
    }

    /// Whether the last sound one of so many units has just fallen silent.
    pub fn has_lost_the_last(&self, units: usize) -> bool {
        self.silent.len() == units && !self.struck.is_empty()
    }

    pub fn may_read(&self, unit: u8, now: Duration) -> bool {
        self.states.get(&unit).is_none_or(|it| now >= it.quiet_until)
    }

    pub fn note_stray(&mut self, unit: u8, is_write: bool) {
        self.states.entry(unit).or_default().strays[usize::from(is_write)] = true;
    }

    /// A unit that has just lost one answer goes ahead of those that keep failing.
    pub fn note_miss(&mut self, unit: u8, is_write: bool, cycle: u64) {
        self.note_stray(unit, is_write);
        let (was_sound, state) = (!self.is_silent(unit), &self.states[&unit]);
        self.silent.retain(|&it| it != unit);
        self.struck.extend(was_sound.then_some(unit));
        match was_sound && cycle >= state.proven_from {
            true => self.silent.push_front(unit),
            false => self.silent.push_back(unit),
        }
    }

    /// For any answer, also one that says that a unit is not there.
    pub fn note_connection_works(&mut self) {
        self.struck.clear();
    }

    pub fn note_answer(&mut self, unit: u8, cycle: u64) {
        if self.is_silent(unit) {
            self.silent.retain(|&it| it != unit);
            self.states.entry(unit).or_default().proven_from = cycle + 2;
        }
    }

    /// Whether an answer that is no exception may be believed. If not, the unit's true answer comes by `quiet_until`.
    /// An exception may be the serial gateway's own, and so does not show that the unit is done with earlier requests.
    pub fn believe(&mut self, unit: u8, is_write: bool, quiet_until: Duration) -> bool {
        let state = self.states.entry(unit).or_default();
        let may_be_stray = std::mem::take(&mut state.strays[usize::from(is_write)]);
        if !may_be_stray {
            state.strays = [false; 2];
        } else if !is_write {
            state.quiet_until = quiet_until;
        }
        !may_be_stray
    }

    /// Gives their slots back to the units that timed out on a connection that has been given up.
    pub fn revive(&mut self) {
        self.silent.retain(|unit| !self.struck.contains(unit));
        self.struck.clear();
    }
}
