//! The side of [`deploy::change::watches`] that `change` has.
//!
//! No failure here stops a change. A host that gains an input then latches its safe value once.

use super::hosts::Hosts;
use deploy::Cluster;
use deploy::change::watches::{Mark, Report, Request};
use std::collections::{BTreeMap, BTreeSet};

/// The hosts that gain or lose inputs by the new plan.
pub struct Movers {
    hosts: Vec<u32>,
    staged: u64,
}

impl Movers {
    /// Call it once the plan is staged, so that a change that moves no input has no longer a gap.
    pub fn find(hosts: &Hosts, staged: u64) -> Self {
        let all = Self { hosts: hosts.up(), staged };
        Self { hosts: all.mark(hosts).into_keys().collect(), staged }
    }

    fn mark(&self, hosts: &Hosts) -> BTreeMap<u32, Mark> {
        let asked = self.hosts.iter().map(|&host| (host, Request::Mark { staged: self.staged }));
        hosts.consult(asked).into_iter().collect()
    }

    /// Call it once the `old` plan has saved all that it will. `inputs` has the name of each new input, and
    /// the position of the old one that it is, if that is known.
    pub fn hand_over<'a>(
        &self,
        hosts: &Hosts,
        old: &Cluster,
        inputs: impl Iterator<Item = (&'a String, Option<usize>)>,
    ) {
        let marks = self.mark(hosts);
        let moved = BTreeSet::from_iter(marks.values().flat_map(|it| &it.moved));
        if moved.is_empty() {
            return;
        }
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
        let reports = hosts.consult::<Vec<Report>>(hosts.up().into_iter().map(survey));
        let mut verdicts = BTreeMap::new();
        for Report { input, leads, is_held, has_train } in reports.into_iter().flat_map(|it| it.1) {
            let word = ((has_train, leads), is_held);
            let verdict = verdicts.entry(input).or_insert(word);
            *verdict = word.max(*verdict);
        }
        // Nothing is held for an input that no driver was to watch.
        let is_held = BTreeMap::from_iter(sources.into_iter().filter_map(|(name, source)| {
            Some((name.clone(), source.map_or(Some(false), |it| Some(verdicts.get(it)?.1))?))
        }));
        hosts.consult::<()>(hosts.up().into_iter().map(|host| {
            let mark = marks.get(&host).map(|it| it.time);
            (host, Request::Settle { staged: self.staged, mark, is_held: is_held.clone() })
        }));
    }
}
