//! What an instance needs around it in order to take the lead with no gap.

use super::{Survey, Surveyor};
use crate::diagnosis::{Cause, Faults, lateness};
use deploy::api::Away;
use deploy::{FieldSettings, Instance, Manifest};
use std::collections::{BTreeMap, BTreeSet};

impl Surveyor {
    /// Why each of these instances could not take over from the other, as far as that lies outside of it.
    pub async fn hindrances(
        &mut self,
        goals: &BTreeMap<u32, Instance>,
    ) -> BTreeMap<u32, &'static str> {
        let mut survey = self.look().await;
        if goals.iter().any(|(&it, &goal)| survey.is_silent(&self.manifest, (it, goal))) {
            // Its host may only be far away.
            let usual = std::mem::replace(&mut self.patience, super::PATIENT);
            survey = self.look().await;
            self.patience = usual;
        }
        survey.hindrances((&self.manifest, &self.cluster.settings.field), goals)
    }

    /// The controllers whose homes are kept away.
    pub async fn marks(&mut self) -> BTreeMap<u32, Away> {
        self.look().await.marks()
    }
}

impl Survey {
    /// Whether the host of this instance of a controller has not answered, and so may be faulty or cut off.
    fn is_silent(&self, manifest: &Manifest, (controller, instance): (u32, Instance)) -> bool {
        let node = manifest.instances(controller).map(|it| &manifest.nodes[it[instance as usize]]);
        node.is_some_and(|it| self.hosts[it.host as usize].answer.is_err())
    }

    /// In that `manifest`, each home has its controller's place, whoever leads.
    pub(crate) fn hindrances(
        &self,
        (manifest, field): (&Manifest, &FieldSettings),
        goals: &BTreeMap<u32, Instance>,
    ) -> BTreeMap<u32, &'static str> {
        let faults = Faults::new(self);
        let strains = lateness::strains(self);
        let strains = |host| strains.get(&host).copied().unwrap_or_default();
        let flags = BTreeSet::from_iter(field.valid.values());
        let fed = manifest
            .inputs
            .iter()
            .filter(|it| !field.is_field(&it.column.name) && !flags.contains(&it.column.name));
        let feeders = BTreeMap::from_iter(fed.map(|it| (it.controller, it.feeder)));
        let mut neighbours = BTreeMap::<usize, BTreeSet<usize>>::new();
        for (reader, it) in self.plan_info.controllers.iter().enumerate() {
            for &writer in &it.hears {
                neighbours.entry(reader).or_default().insert(writer as usize);
                neighbours.entry(writer as usize).or_default().insert(reader);
            }
        }

        let hindrance = |standby: &deploy::StandbyNode| {
            let goal = *goals.get(&standby.controller)?;
            let is_faulty = |instance: Instance| {
                let node = [standby.controller, standby.node][instance as usize];
                self.hosts[manifest.nodes[node as usize].host as usize]
                    .faults
                    .why_faulty()
                    .is_some()
            };
            // In a survey, whichever instance leads has the controller's place.
            let (leader, successor) = (standby.controller as usize, standby.node as usize);
            let has_cut_link =
                |to| matches!(faults.of_path(successor, to), Some(Cause::LinkDown(..)));
            let loses = |&it: &usize| has_cut_link(it) && faults.of_path(leader, it).is_none();
            let lacks_feeder = |&of_home: &u32| {
                let feeder = &manifest.feeders[[of_home, standby.feeder][goal as usize] as usize];
                faults.of_node(self.node_named(&feeder.name)).is_some()
            };
            let [(segment, host), (leaders_segment, leaders_host)] = [successor, leader]
                .map(|it| (self.manifest.nodes[it].segment, self.manifest.nodes[it].host));
            let has_fault =
                |from, to| self.media.get(&from).is_some_and(|it| it.faults.contains_key(&to));
            let lags = |&it: &usize| {
                let to = self.manifest.nodes[it].segment;
                !goals.contains_key(&(it as u32))
                    && has_fault(segment, to)
                    && !has_fault(leaders_segment, to)
            };
            // Its host would hand the lead straight back. A home that is left is kept away, so a standby's cannot.
            let would_bounce = || {
                strains(host).gross_excess_us(strains(leaders_host)) > 0
                    || has_fault(segment, leaders_segment)
                    || neighbours.get(&leader).is_some_and(|it| it.iter().any(lags))
            };
            Some(if is_faulty(goal) && !is_faulty(goal.other()) {
                "is on a faulty host, until `lockstep clear`"
            } else if faults.is_cut_off(successor)
                || self.is_silent(manifest, (standby.controller, goal))
            {
                "is down, paused or cut off"
            } else if has_cut_link(leader) {
                // The leader's drivers would not hear that their lamps are served, and would write safe values.
                "has no link to the leader"
            } else if neighbours.get(&leader).is_some_and(|it| it.iter().any(loses)) {
                "has no link to a controller that it exchanges values with"
            } else if goal == Instance::Home && would_bounce() {
                "is on a host that is late or has a bad link, which `lockstep status` names"
            } else {
                feeders
                    .get(&standby.controller)
                    .is_some_and(lacks_feeder)
                    .then_some("has a feeder that is down, paused or cut off")?
            })
        };
        manifest.standbys.iter().filter_map(|it| Some((it.controller, hindrance(it)?))).collect()
    }

    pub(crate) fn marks(&self) -> BTreeMap<u32, Away> {
        let mark = |it: &deploy::StandbyNode| {
            let [one, other] = [it.controller, it.node].map(|node| self.nodes[node as usize].away);
            Some((it.controller, one.or(other)?))
        };
        self.manifest.standbys.iter().filter_map(mark).collect()
    }
}
