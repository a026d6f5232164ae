//! The side of [`deploy::change::watches`] that `change` has.
//!
//! No failure here stops a change. A host that gains an input then latches its safe value once.

use super::hosts::Hosts;
use deploy::Cluster;
use deploy::change::watches::{Mark, Report, Request};
use protocol::field::Verdict;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// The inputs that hosts gain or lose by the new plan, as they have said in any attempt.
#[derive(Default)]
pub struct Movers {
    moved: BTreeSet<String>,
    staged: u64,
    /// The hosts that have staged it in any attempt. One that falls silent may hold a train.
    took_part: BTreeSet<u32>,
}

fn mark(hosts: &Hosts, staged: u64) -> BTreeMap<u32, Mark> {
    let asked = hosts.up().into_iter().map(|host| (host, Request::Mark { staged }));
    hosts.consult(asked).into_iter().collect()
}

/// Whether each input holds anything, by reports that were all made `within` so long. One that has an
/// `unheard` instance may hold a train of which the other knows nothing.
fn judge<'a>(
    reports: &'a mut [Report],
    within: Duration,
    unheard: impl Iterator<Item = &'a String>,
) -> BTreeMap<&'a String, Verdict> {
    reports.sort_by(|a, b| a.input.cmp(&b.input));
    let verdicts = reports.chunk_by(|a, b| a.input == b.input).map(|all| {
        let is_unlogged = |age| !all.iter().any(|it| it.covers(age, within));
        let words = all.iter().map(|it| (it.train.is_some_and(is_unlogged), it.leads, it.is_held));
        let is_held = words.max().is_none_or(|(.., is_held)| is_held);
        let clear_for = all.iter().filter_map(|it| it.logged).min().unwrap_or(Duration::MAX);
        (&all[0].input, if is_held { Verdict::Held } else { Verdict::Clear(clear_for) })
    });
    let mut verdicts = BTreeMap::from_iter(verdicts);
    verdicts.extend(unheard.map(|input| (input, Verdict::Held)));
    verdicts
}

impl Movers {
    /// Call it once the plan is staged, so that a change that moves no input has no longer a gap.
    pub fn find(&mut self, hosts: &Hosts, staged: u64) {
        self.moved.extend(mark(hosts, staged).into_values().flat_map(|it| it.moved));
        self.staged = staged;
        self.took_part.extend(hosts.up());
    }

    /// Call it once the `old` plan has saved all that it will. `inputs` has the name of each new input, and
    /// the position of the old one that it is, if that is known.
    pub fn hand_over<'a>(
        &self,
        hosts: &Hosts,
        old: &Cluster,
        inputs: impl Iterator<Item = (&'a String, Option<usize>)>,
    ) {
        if self.moved.is_empty() {
            return;
        }
        let marks = mark(hosts, self.staged);
        let moved = BTreeSet::from_iter(marks.values().flat_map(|it| &it.moved).chain(&self.moved));
        let (plan, field, columns) = (old.manifest.run, &old.settings.field, &old.manifest.inputs);
        let watched = columns.iter().map(|it| &it.column);
        let watched =
            watched.filter(|it| field.is_field(&it.name) && field.safe_value(it).is_some());
        let watched = BTreeSet::from_iter(watched.map(|it| &it.name));
        let sources =
            Vec::from_iter(inputs.filter(|it| moved.contains(it.0)).map(|(name, old)| {
                (name, watched.get(old.map_or(name, |it| &columns[it].column.name)).copied())
            }));
        let inputs = BTreeSet::from_iter(sources.iter().filter_map(|it| it.1.cloned()));
        let survey = |host| (host, Request::Survey { plan, inputs: inputs.clone() });
        let began = Instant::now();
        let reports = hosts.consult::<Vec<Report>>(hosts.up().into_iter().map(survey));
        let within = began.elapsed();
        let heard = BTreeSet::from_iter(reports.iter().map(|it| it.0));
        let mut reports = Vec::from_iter(reports.into_iter().flat_map(|it| it.1));
        let silent = &self.took_part - &heard;
        let unheard = columns.iter().filter(|input| {
            let mut instances = old.manifest.instances(input.controller).into_iter().flatten();
            instances.any(|it| silent.contains(&old.manifest.nodes[it].host))
        });
        let verdicts = judge(&mut reports, within, unheard.map(|it| &it.column.name));
        // Nothing is held for an input that no driver was to watch, and no train is logged.
        let unwatched = Some(Verdict::Clear(Duration::MAX));
        let verdicts = BTreeMap::from_iter(sources.into_iter().filter_map(|(name, source)| {
            Some((name.clone(), source.map_or(unwatched, |it| verdicts.get(it).copied())?))
        }));
        hosts.consult::<()>(hosts.up().into_iter().map(|host| {
            let (mark, was_heard) = (marks.get(&host).map(|it| it.time), heard.contains(&host));
            (
                host,
                Request::Settle {
                    staged: self.staged,
                    mark,
                    verdicts: verdicts.clone(),
                    was_heard,
                },
            )
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_holds_nothing_does_not_speak_for_a_standby_that_has_not_answered() {
        let (input, leads) = (String::from("track"), Some(Default::default()));
        let mut reports =
            [Report { input: input.clone(), leads, is_held: false, train: None, logged: None }];
        for unheard in [None, Some(&input)] {
            let verdicts = judge(&mut reports, Duration::ZERO, unheard.into_iter());
            assert_eq!(verdicts[&input] == Verdict::Held, unheard.is_some());
        }
    }
}
