//! The side of [`deploy::change::watches`] that `change` has.
//!
//! No failure here stops a change. It only leaves some safe values to be latched once.

use super::hosts::Hosts;
use deploy::change::watches::{Mark, Report, Request};
use std::collections::{BTreeMap, BTreeSet};

/// The hosts to which the new plan gives inputs that they do not have.
pub struct Gainers {
    hosts: Vec<u32>,
    staged: u64,
}

impl Gainers {
    /// Call it once the plan is staged, so that a change that moves no input has no longer a gap.
    pub fn find(hosts: &Hosts, staged: u64) -> Self {
        let all = Self { hosts: hosts.up(), staged };
        Self { hosts: all.mark(hosts).into_iter().map(|it| it.0).collect(), staged }
    }

    fn mark(&self, hosts: &Hosts) -> Vec<(u32, Mark)> {
        hosts.consult(self.hosts.iter().map(|&host| (host, Request::Mark { staged: self.staged })))
    }

    /// Call it once the old `plan` has saved all that it will.
    pub fn hand_over(&self, hosts: &Hosts, plan: u64) {
        let marks = self.mark(hosts);
        if marks.is_empty() {
            return;
        }
        let inputs = BTreeSet::from_iter(marks.iter().flat_map(|it| it.1.gained.iter().cloned()));
        let survey = |host| (host, Request::Survey { plan, inputs: inputs.clone() });
        let reports = hosts.consult::<Vec<Report>>(hosts.up().into_iter().map(survey));
        let mut verdicts = BTreeMap::new();
        for Report { input, leads, is_held } in reports.into_iter().flat_map(|it| it.1) {
            let verdict = verdicts.entry(input).or_insert((leads, is_held));
            *verdict = (leads, is_held).max(*verdict);
        }
        hosts.consult::<()>(marks.into_iter().map(|(host, Mark { time, mut gained })| {
            gained.retain(|input| verdicts.get(input).is_some_and(|&(_, is_held)| !is_held));
            (host, Request::Settle { staged: self.staged, mark: time, clear: gained })
        }));
    }
}
