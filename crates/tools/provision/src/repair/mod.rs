//! Decides when a spare takes a dead host's place, and has it do so. docs/internals/repair.md has the rules.
//!
//! A [`Warden`] is a state machine with no clock, socket or file. Its caller calls the roll, and makes the [`exchange`].

mod exchange;
mod spares;
#[cfg(test)]
mod tests;

pub use exchange::{Outcome, exchange, hand_out};
pub use spares::{Machine, Staff};

use deploy::api::Presence;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A longer time between two roll calls that count may hide a host's return, so all silences begin again.
const LONGEST_GAP: Duration = Duration::from_secs(15);
/// A host's neighbours still hear it for a moment after its death. So no shorter doubt is an alarm.
const BRIEF_DOUBT: Duration = Duration::from_secs(2);
/// A failed repair may leave bundles behind. So the wait before the next doubles, at most this often.
const DOUBLINGS: u32 = 6;

#[derive(Clone, Debug)]
pub struct Warden {
    /// How long a host must be silent to count as dead.
    patience: Duration,
    /// By hosts' numbers: since when each has been silent at every roll call.
    silent_since: BTreeMap<u32, Duration>,
    /// The last roll call that counted.
    called: Duration,
    /// The alarms of that roll call. They stand until another counts.
    alarms: BTreeSet<String>,
    blind_since: Option<Duration>,
    failures: u32,
    resting_until: Duration,
    /// By hosts' numbers: how many repairs in a row each spare has made fail.
    blame: BTreeMap<u32, u32>,
}

#[derive(Clone, Debug, Default)]
pub struct Decision {
    /// A sentence for each loss, or for the cause that keeps the warden from acting.
    pub alarms: BTreeSet<String>,
    /// The spares that could serve now. None if the roll call did not count, since the caller may be cut off or may know an
    /// old plan.
    pub spares: Option<Vec<String>>,
    /// Those that may be made now. Once one is made, the others are void.
    pub repairs: Vec<Repair>,
}

/// Two hosts that are to exchange their machines now, by their places in the arrangement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Repair {
    pub dead: usize,
    pub spare: usize,
}

impl Warden {
    pub fn new(patience: Duration) -> Self {
        let (silent_since, called, alarms, blind_since, resting_until, blame) = Default::default();
        Self {
            patience,
            silent_since,
            called,
            alarms,
            blind_since,
            failures: 0,
            resting_until,
            blame,
        }
    }

    /// `roll` has each host, by its place in the arrangement.
    pub fn step(&mut self, staff: &Staff, roll: &[Presence], now: Duration) -> Decision {
        let running = &staff.plan;
        let silent = running.numbers.iter().zip(roll).filter(|it| *it.1 == Presence::Silent);
        let silent = BTreeSet::from_iter(silent.map(|it| *it.0));
        self.silent_since.retain(|it, _| silent.contains(it) && now <= self.called + LONGEST_GAP);
        if let Some(cause) = why_blind(staff, roll) {
            let mut alarms = self.alarms.clone();
            if now >= *self.blind_since.get_or_insert(now) + BRIEF_DOUBT {
                alarms.insert(format!("nothing is repaired while {cause}"));
            }
            return Decision { alarms, spares: None, repairs: Vec::new() };
        }
        (self.called, self.blind_since) = (now, None);
        silent.into_iter().for_each(|it| _ = self.silent_since.entry(it).or_insert(now));

        let (free, mut alarms, mut repairs) = (staff.free(roll), BTreeSet::new(), Vec::new());
        let spares = Some(free.iter().map(|&it| staff.name(it).into()).collect());
        for (dead, number) in running.numbers.iter().enumerate() {
            let Some(&since) = self.silent_since.get(number) else { continue };
            let Some(loss) = staff.loss(dead) else { continue };
            alarms.insert(loss);
            match (now >= since + self.patience).then(|| staff.choose(dead, &free, &self.blame)) {
                Some(Ok(spare)) => repairs.push(Repair { dead, spare }),
                Some(Err(alarm)) => _ = alarms.insert(alarm),
                None => {}
            }
        }
        let stalled = staff.stalled(roll);
        alarms.extend(
            stalled.map(|name| {
                format!("nothing is repaired while no host of controller {name} answers")
            }),
        );
        repairs.retain(|_| stalled.is_none() && now >= self.resting_until);
        if alarms.is_empty() {
            self.failures = 0;
            self.blame.clear();
        }
        self.alarms.clone_from(&alarms);
        Decision { alarms, spares, repairs }
    }

    /// This host has made a repair fail, so any other spare comes before it.
    pub fn blame(&mut self, host: u32) {
        *self.blame.entry(host).or_default() += 1;
    }

    /// This host has another machine now, which gets the whole time to answer.
    pub fn note_repair(&mut self, host: u32) {
        self.silent_since.remove(&host);
        self.failures = 0;
    }

    /// Returns how long it will rest.
    pub fn note_failure(&mut self, now: Duration) -> Duration {
        let rest = self.patience * (1 << self.failures.min(DOUBLINGS));
        (self.failures, self.resting_until) = (self.failures + 1, now + rest);
        rest
    }
}

/// A silence tells of the silent host only if the caller reaches all that the deciding recorders reach.
fn why_blind(staff: &Staff, roll: &[Presence]) -> Option<String> {
    let answers = |&&host: &&usize| roll[host].answers();
    if let Some(zone) = staff.zones().position(|it| it.iter().filter(answers).count() < 2) {
        return Some(format!(
            "two recorders of zone {zone} do not answer: they are down, or this machine is cut off"
        ));
    }
    let name = staff.name(roll.iter().position(|it| *it == Presence::OutOfReach)?);
    Some(format!("host {name} runs and does not answer this machine, which may be cut off"))
}
