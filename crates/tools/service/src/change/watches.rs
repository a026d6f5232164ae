//! The side of [`deploy::change::watches`] that `change` has.
//!
//! No failure here stops a change. A host that gains an input then latches its safe value once.

use super::hosts::Hosts;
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

    /// Call it once the old `plan` has saved all that it will.
    pub fn hand_over(&self, hosts: &Hosts, plan: u64) {
        let marks = self.mark(hosts);
        let inputs = BTreeSet::from_iter(marks.values().flat_map(|it| it.moved.iter().cloned()));
        if inputs.is_empty() {
            return;
        }
        let survey = |host| (host, Request::Survey { plan, inputs: inputs.clone() });
        let reports = hosts.consult::<Vec<Report>>(hosts.up().into_iter().map(survey));
        let mut verdicts = BTreeMap::new();
        for Report { input, leads, is_held } in reports.into_iter().flat_map(|it| it.1) {
            let verdict = verdicts.entry(input).or_insert((leads, is_held));
            *verdict = (leads, is_held).max(*verdict);
        }
        let is_held = BTreeMap::from_iter(verdicts.into_iter().map(|(input, it)| (input, it.1)));
        hosts.consult::<()>(hosts.up().into_iter().map(|host| {
            let mark = marks.get(&host).map(|it| it.time);
            (host, Request::Settle { staged: self.staged, mark, is_held: is_held.clone() })
        }));
    }
}
