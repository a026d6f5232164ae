//! Whether a deployment can do without a domain, for `lockstep upgrade` and `lockstep repair`.
//!
//! That is less than health. A dead sensor, a slow stream or a full disk is no reason to keep a security fix out.

use crate::diagnosis::{Cause, Diagnosis, Faults, StreamState};
use crate::links::LinkState;
use crate::survey::Survey;
use deploy::Settings;
use deploy::upgrade::{Look, Loss, Trouble, Vitals, laggard};
use std::collections::{BTreeMap, BTreeSet};
use trace::counted;

/// The alarms that cast doubt on the values themselves.
const GRAVE: [&str; 3] = ["shadow_differs", "values_differ", "wrong_value"];

impl Survey {
    pub fn redundancy(&self, settings: &Settings) -> Look {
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

        for controller in 0..self.plan_info.controllers.len() {
            for node in [controller].into_iter().chain(self.standby_of(controller)) {
                if let Some((vitals, it)) =
                    hosts.get_mut(&host_of(node)).zip(self.health[node].as_ref())
                {
                    vitals.lacks.insert(controller as u32, it.summary.lacks);
                }
            }
        }

        let name = |node: usize| crate::events::controller_of(self.name(node)).to_owned();
        let mut troubles = Vec::new();
        for host in &self.hosts {
            let silence = host.answer.as_ref().err();
            let silence = silence.map(|it| (Loss::Service, format!("does not answer: {it}")));
            let fault =
                || host.faults.why_faulty().map(|it| (Loss::Margin, format!("is faulty: {it}")));
            if let Some((loss, what)) = silence.or_else(fault) {
                let text = format!("host {} {what}", host.host.name);
                troubles.push(Trouble {
                    hosts: [host.number].into(),
                    nodes: BTreeSet::new(),
                    loss,
                    text,
                });
            }
        }
        let diagnosis = Diagnosis::of(self);
        let faults = &diagnosis.chains.faults;
        let lost = faults.all().chain(faults.lost_standbys().filter_map(|it| faults.of_node(it)));
        let mut causes = BTreeMap::from_iter(lost.map(|cause| match cause {
            Cause::Undriven { .. } => (cause, Loss::Margin),
            _ => (cause, Loss::Part),
        }));
        causes.extend(diagnosis.stream_states.iter().filter_map(|it| match it {
            StreamState::Waiting { cause: cause @ Cause::NoReading(_), .. } => {
                Some((cause, Loss::Sensors))
            }
            StreamState::Waiting { cause, .. } => Some((cause, Loss::Service)),
            _ => None,
        }));
        troubles.extend(causes.into_iter().map(|(cause, loss)| {
            let mut nodes = cause.nodes(self);
            // A log that commits nothing is no single host's trouble.
            nodes.retain(|_| !matches!(cause, Cause::NoQuorum { .. }));
            let text = cause.describe(self).text;
            let hosts = nodes.iter().map(|&it| host_of(it)).collect();
            Trouble { hosts, nodes: nodes.into_iter().map(name).collect(), loss, text }
        }));
        let of_node = |loss, node, what: String| {
            let host = &self.hosts[self.manifest.nodes[node as usize].host as usize];
            let text = format!("{} on host {} {what}", self.name(node as usize), host.host.name);
            Trouble { hosts: [host.number].into(), nodes: [name(node as usize)].into(), loss, text }
        };
        troubles.extend(self.laggards(settings).map(|(node, ms)| {
            of_node(
                Loss::Margin,
                node as u32,
                format!("takes {ms} ms to commit, so its zone cannot do without another recorder"),
            )
        }));
        for leader in 0..self.plan_info.controllers.len() {
            if let count @ 1.. = self.lacks(leader).inputs {
                let what = format!("has no reading of {}", counted(count.into(), "sensor"));
                troubles.push(of_node(Loss::Sensors, leader as u32, what));
            }
        }
        let alarms = diagnosis.alarms().into_iter().filter(|it| GRAVE.contains(&it.kind));
        troubles.extend(alarms.map(|it| Trouble {
            hosts: BTreeSet::new(),
            nodes: BTreeSet::new(),
            loss: Loss::Service,
            text: it.text,
        }));
        let links = self.link_statuses().into_iter().filter(|it| it.state != LinkState::Live);
        let unlinked = links.map(|it| it.input.signal).collect();
        Look { hosts, away: self.away.clone(), marks: self.marks(), troubles, unlinked }
    }

    /// By the hosts' numbers.
    pub fn presences(&self) -> BTreeMap<u32, deploy::api::Presence> {
        let hosts = self.hosts.iter().zip(0..);
        hosts.map(|(host, at)| (host.number, crate::diagnosis::presence(self, at))).collect()
    }

    /// What keeps a node of these hosts, or a live host's recorder in one of their zones, from doing its part. Drivers
    /// are left aside.
    pub fn why_unready(&self, hosts: &BTreeSet<u32>) -> Option<String> {
        let is_chosen =
            |node: &deploy::Node| hosts.contains(&self.hosts[node.host as usize].number);
        let mut chosen = self.hosts.iter().filter(|it| hosts.contains(&it.number));
        if let Some(host) = chosen.find(|it| it.answer.is_err()) {
            return Some(format!("host {} does not answer", host.host.name));
        }
        let (faults, nodes) = (Faults::new(self), &self.manifest.nodes);
        let seats = (0..self.manifest.zones.len() as u32).map(|zone| self.recorders_of(zone));
        let seats = seats.filter(|it| it.iter().any(|&it| is_chosen(&nodes[it]))).flatten();
        let seats = seats.flat_map(|it| [it, self.medium_of(nodes[it].segment)]);
        let own = (0..nodes.len()).filter(|&it| is_chosen(&nodes[it]));
        let mut causes = own.chain(seats).filter_map(|it| faults.of_node(it));
        Some(
            causes
                .find(|it| !matches!(it, Cause::HostSilent(_) | Cause::Undriven { .. }))?
                .describe(self)
                .text,
        )
    }

    /// Each recorder that is a [`laggard`], with the time of its commits.
    fn laggards(&self, settings: &Settings) -> impl Iterator<Item = (usize, u32)> {
        let mut zones = vec![[None; quorum::SEATS]; self.manifest.zones.len()];
        for it in &self.saved.recorders {
            zones[it.zone as usize][usize::from(it.seat)] = Some(it.disk.commit_ms);
        }
        zones.into_iter().zip(&self.manifest.zones).filter_map(|(times, seats)| {
            let seat = laggard(times, settings)?;
            Some((self.node_named(&seats[seat].name), times[seat]?))
        })
    }
}
