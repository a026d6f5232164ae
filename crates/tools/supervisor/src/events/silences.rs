//! Finds when a neighbour falls silent and when it is heard again, from the waits that the host's media report.

use super::Host;
use deploy::Role;
use deploy::events::{Fact, STALL_MS};
use std::collections::{BTreeMap, BTreeSet};

/// No working link waits so long for a receipt.
const SUSPICIOUS_MS: u64 = 300;
/// The time that a neighbour gets to be heard at all, since hosts do not start together.
const FIRST_CONTACT_MS: u64 = 5_000;

/// By neighbour: how long its answer has been awaited, or None if it has never been heard.
pub type Waits = BTreeMap<String, Option<u64>>;

/// None unless the host's own media run, whose reports are stale otherwise.
pub fn waits(host: &Host) -> Option<Waits> {
    let bundle = &host.bundle;
    for member in bundle.share.members.iter().filter(|it| it.node.role == Role::Medium) {
        let processes = host.processes();
        let medium = processes.status(processes.find(&member.node.name)?);
        medium.pid.filter(|_| !medium.paused)?;
    }
    let (reports, mut waits) = (host.instruments().media(), Waits::new());
    for (segment, number) in bundle.hosts_by_segment() {
        let neighbour = bundle.network.directory.hosts.get(&number);
        let Some(neighbour) = neighbour.filter(|_| number != bundle.number()) else { continue };
        let links = Vec::from_iter(reports.iter().filter_map(|it| it.silent_ms.get(&segment)));
        // A link that is not reported owes no answer.
        let idle = links.is_empty().then_some(0);
        let shortest = waits.entry(neighbour.name.clone()).or_default();
        *shortest = links.into_iter().chain([&idle, &*shortest]).flatten().copied().min();
    }
    Some(waits)
}

/// It outlasts a change of plan, as a silence does.
#[derive(Default)]
pub struct Silences {
    /// Since when the host has listened without a break.
    listening: Option<u64>,
    /// The neighbours that were not heard at the last look: since when, and whether that is written down.
    unheard: BTreeMap<String, (u64, bool)>,
}

impl Silences {
    /// A host that could not listen has not found anybody silent.
    pub fn stop_listening(&mut self) {
        self.listening = None;
        self.unheard.retain(|_, &mut (_, is_noted)| is_noted);
    }

    /// The neighbours that were not heard at the last look.
    pub fn suspects(&self) -> BTreeSet<String> {
        self.unheard.keys().cloned().collect()
    }

    /// `keepers` has the host of each of its zone's recorders.
    pub fn look(
        &mut self,
        now: u64,
        waits: Option<Waits>,
        keepers: &[&String],
        mut note: impl FnMut(u64, Fact),
    ) {
        let Some(waits) = waits else { return self.stop_listening() };
        let listening = *self.listening.get_or_insert(now);
        let is_heard = |wait: &Option<u64>| wait.is_some_and(|ms| ms < SUSPICIOUS_MS);
        let lost = keepers.iter().filter(|&&it| waits.get(it).is_some_and(|it| !is_heard(it)));
        let is_cut_off = 2 * lost.count() > keepers.len();
        self.unheard.retain(|host, (since, is_noted)| {
            let wait = waits.get(host);
            let Some(wait) = wait.filter(|it| !is_heard(it)) else {
                if *is_noted {
                    note(now, Fact::SilenceEnded { host: host.clone(), is_heard: wait.is_some() });
                }
                return false;
            };
            let patience = if wait.is_some() { STALL_MS } else { FIRST_CONTACT_MS };
            if now >= *since + patience && !std::mem::replace(is_noted, true) {
                note(*since, Fact::Silent { host: host.clone(), is_cut_off });
            }
            true
        });
        for (host, wait) in waits.into_iter().filter(|it| !is_heard(&it.1)) {
            let since = now.saturating_sub(wait.unwrap_or(0)).max(listening);
            self.unheard.entry(host).or_insert((since, false));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a look each second. None stands for a look at which the host's own medium does not run.
    fn facts(waits: &[Option<Option<u64>>]) -> Vec<(u64, Fact)> {
        let (mut silences, mut facts) = (Silences::default(), Vec::new());
        for (second, wait) in (0..).zip(waits) {
            let waits = wait.map(|it| [("west".into(), it)].into());
            silences.look(1000 * second, waits, &[&"west".into()], |time, fact| {
                facts.push((time, fact))
            });
        }
        facts
    }

    #[test]
    fn a_silence_is_dated_from_its_start_and_outlasts_a_restart_of_the_own_medium() {
        let heard = |ms| Some(Some(ms));
        let waits = [heard(0), heard(600), heard(1600), None, Some(None), heard(2)];
        let host = || "west".to_owned();
        let ended = Fact::SilenceEnded { host: host(), is_heard: true };
        assert_eq!(
            facts(&waits),
            [(400, Fact::Silent { host: host(), is_cut_off: true }), (5000, ended)]
        );
    }

    #[test]
    fn a_neighbour_is_not_blamed_for_a_late_start_or_for_a_time_in_which_nobody_listened() {
        let late = [Some(None), Some(None), Some(None), Some(Some(0))];
        assert_eq!(
            facts(&[&late[..], &[None, None, Some(Some(2500)), Some(Some(0))]].concat()),
            []
        );
        assert_eq!(
            facts(&[Some(None); 6]),
            [(0, Fact::Silent { host: "west".into(), is_cut_off: true })]
        );
    }
}
