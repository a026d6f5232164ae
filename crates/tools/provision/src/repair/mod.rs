//! Decides when a dead host's recorders and standbys go to spare hosts, and to which. docs/internals/repair.md has the rules.
//!
//! A [`Warden`] is a state machine with no clock, socket or file. Its caller calls the roll, and makes the change.

mod moves;
#[cfg(test)]
mod tests;

use crate::Arrangement;
use deploy::api::Presence;
use moves::Moves;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A longer time between two roll calls that count may hide a host's return, so all silences begin again.
const LONGEST_GAP: Duration = Duration::from_secs(15);
/// A host's neighbours still hear it for a moment after its death. So no shorter doubt is an alarm.
const BRIEF_DOUBT: Duration = Duration::from_secs(2);
/// A failed change may have paused the streams. So the wait before the next doubles, at most this often.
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
    pub repair: Option<Repair>,
}

/// A change to make now.
#[derive(Clone, Debug)]
pub struct Repair {
    pub arrangement: Arrangement,
    /// A sentence for each thing that moves.
    pub moves: Vec<String>,
    /// The numbers of the hosts that they move to.
    pub spares: BTreeSet<u32>,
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

    /// `roll` has each host of `running`, by its place there. The `wired` controllers stay where they are.
    pub fn step(
        &mut self,
        (running, wired): (&Arrangement, &BTreeSet<u32>),
        roll: &[Presence],
        now: Duration,
    ) -> Decision {
        let silent = running.numbers.iter().zip(roll).filter(|it| *it.1 == Presence::Silent);
        let silent = BTreeSet::from_iter(silent.map(|it| *it.0));
        self.silent_since.retain(|it, _| silent.contains(it) && now <= self.called + LONGEST_GAP);
        if let Some(cause) = why_blind(running, roll) {
            let mut alarms = self.alarms.clone();
            if now >= *self.blind_since.get_or_insert(now) + BRIEF_DOUBT {
                alarms.insert(format!("nothing is repaired while {cause}"));
            }
            return Decision { alarms, spares: None, repair: None };
        }
        (self.called, self.blind_since) = (now, None);
        silent.into_iter().for_each(|it| _ = self.silent_since.entry(it).or_insert(now));

        let (mut moves, mut alarms) =
            (Moves::new(running, wired, roll, &self.blame), BTreeSet::new());
        let spares = Some(moves.spares());
        for (host, number) in (0..).zip(&running.numbers) {
            let Some(&since) = self.silent_since.get(number) else { continue };
            alarms.extend(moves::loss(running, host));
            if now >= since + self.patience {
                moves.relieve(host, &mut alarms);
            }
        }
        let stalled = moves::stalled(running, roll);
        alarms.extend(
            stalled.map(|name| {
                format!("nothing is repaired while no host of controller {name} answers")
            }),
        );
        let repair = moves.finish().filter(|_| stalled.is_none() && now >= self.resting_until);
        if alarms.is_empty() {
            self.failures = 0;
            self.blame.clear();
        }
        self.alarms.clone_from(&alarms);
        Decision { alarms, spares, repair }
    }

    /// This host has made a repair fail, so any other spare comes before it.
    pub fn blame(&mut self, host: u32) {
        *self.blame.entry(host).or_default() += 1;
    }

    /// The change of its last decision has ended. Returns how long it will rest after a failure.
    pub fn note_outcome(&mut self, is_made: bool, now: Duration) -> Duration {
        self.failures = if is_made { 0 } else { self.failures + 1 };
        let rest = self.failures.checked_sub(1).map(|it| self.patience * (1 << it.min(DOUBLINGS)));
        self.resting_until = now + rest.unwrap_or_default();
        rest.unwrap_or_default()
    }
}

/// A silence tells of the silent host only if the caller reaches all that the deciding recorders reach.
fn why_blind(
    Arrangement { hosts, topology, .. }: &Arrangement,
    roll: &[Presence],
) -> Option<String> {
    let answers = |&&seat: &&u32| roll[topology.segments[seat as usize].host as usize].answers();
    if let Some(zone) = topology.seats.iter().position(|it| it.iter().filter(answers).count() < 2) {
        return Some(format!(
            "two recorders of zone {zone} do not answer: they are down, or this machine is cut off"
        ));
    }
    let name = &hosts.hosts[roll.iter().position(|it| *it == Presence::OutOfReach)?].name;
    Some(format!("host {name} runs and does not answer this machine, which may be cut off"))
}
