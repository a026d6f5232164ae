//! Whether a deployment can do without a domain, for `lockstep upgrade`.
//!
//! That is less than health. A dead sensor, a slow stream or a full disk is no reason to keep a security fix out.

use crate::diagnosis::{Cause, Diagnosis, StreamState};
use crate::survey::Survey;
use deploy::upgrade::{Look, Trouble, Vitals};
use std::collections::{BTreeMap, BTreeSet};

/// The alarms that cast doubt on the values themselves.
const GRAVE: [&str; 3] = ["shadow_differs", "values_differ", "wrong_value"];

impl Survey {
    pub fn redundancy(&self) -> Look {
        let number = |position: u32| self.hosts[position as usize].number;
        let host_of = |node: usize| number(self.manifest.nodes[node].host);
        let mut hosts = BTreeMap::from_iter(self.hosts.iter().filter_map(|it| {
            let vitals = Vitals { build: it.build.clone()?, boot: it.boot, ..Vitals::default() };
            Some((it.number, vitals))
        }));
        for (node, status) in self.nodes.iter().enumerate() {
            if let Some(vitals) = hosts.get_mut(&host_of(node)) {
                let health = self.health.get(node).and_then(Option::as_ref);
                vitals.restarts += u64::from(status.restarts);
                vitals.falls += health.map_or(0, |it| it.summary.falls);
            }
        }

        let mut troubles = Vec::new();
        for host in &self.hosts {
            let silence = host.answer.as_ref().err().map(|it| format!("does not answer: {it}"));
            let fault = || host.faults.why_faulty().map(|it| format!("is faulty: {it}"));
            if let Some(what) = silence.or_else(fault) {
                let text = format!("host {} {what}", host.host.name);
                troubles.push(Trouble { hosts: [host.number].into(), text });
            }
        }
        let diagnosis = Diagnosis::of(self);
        let faults = &diagnosis.chains.faults;
        let mut causes = BTreeSet::from_iter(faults.all());
        causes.extend(faults.lost_standbys().filter_map(|it| faults.of_node(it)));
        causes.extend(diagnosis.stream_states.iter().filter_map(|it| match it {
            StreamState::Waiting { cause, .. } => Some(cause),
            _ => None,
        }));
        troubles.extend(causes.into_iter().map(|cause| {
            let mut nodes = cause.nodes(self);
            // A log that commits nothing is no single host's trouble.
            nodes.retain(|_| !matches!(cause, Cause::NoQuorum { .. }));
            let text = cause.describe(self).text;
            Trouble { hosts: nodes.into_iter().map(host_of).collect(), text }
        }));
        let alarms = diagnosis.alarms().into_iter().filter(|it| GRAVE.contains(&it.kind));
        troubles.extend(alarms.map(|it| Trouble { hosts: BTreeSet::new(), text: it.text }));
        Look { hosts, away: self.away.clone(), troubles }
    }
}
