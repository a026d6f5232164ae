//! Which spare takes a dead host's share. Hosts are named by their places in the arrangement.

use crate::Arrangement;
use deploy::api::Presence;
use planner::topology::{Segment, Topology};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use trace::counted;

/// What counts of a machine when a spare is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// As the running plan numbers the domains.
    pub domain: u32,
    pub has_disk: bool,
}

/// The hosts of the running plan, and the machines that they run on now.
#[derive(Clone, Debug)]
pub struct Staff {
    pub plan: Arrangement,
    pub machines: Vec<Machine>,
    /// The controllers that need drivers beside them.
    pub wired: BTreeSet<u32>,
}

impl Staff {
    /// With each host on the machine that it was planned for.
    pub fn new(plan: Arrangement, wired: BTreeSet<u32>) -> Self {
        let machine =
            |it: &planner::hosts::Host| Machine { domain: it.domain, has_disk: it.disk_mb_s > 0.0 };
        Self { machines: plan.hosts.hosts.iter().map(machine).collect(), plan, wired }
    }

    pub fn name(&self, host: usize) -> &str {
        &self.plan.hosts.hosts[host].name
    }

    fn host_of(&self, segment: u32) -> usize {
        self.plan.topology.segments[segment as usize].host as usize
    }

    /// The hosts of each zone's recorders.
    pub fn zones(&self) -> impl Iterator<Item = [usize; 3]> {
        self.plan.topology.seats.iter().map(|it| it.map(|it| self.host_of(it)))
    }

    /// Each segment's controllers, with the hosts of their instances.
    pub fn pairs(&self) -> impl Iterator<Item = (&[u32], Vec<usize>)> {
        let Topology { segments, standbys, .. } = &self.plan.topology;
        let all = segments.iter().zip(standbys).filter(|it| !it.0.controllers.is_empty());
        all.map(|(Segment { host, controllers, .. }, standby)| {
            let standby = standby.map(|it| self.host_of(it));
            (&controllers[..], [*host as usize].into_iter().chain(standby).collect())
        })
    }

    fn instances_on(&self, host: usize) -> impl Iterator<Item = u32> {
        self.pairs().filter(move |it| it.1.contains(&host)).flat_map(|it| it.0).copied()
    }

    /// The alarm for a silent host, unless it holds nothing.
    pub(super) fn loss(&self, host: usize) -> Option<String> {
        let recorders = self.zones().flatten().filter(|&it| it == host).count();
        let instances = self.instances_on(host).count();
        (recorders + instances > 0).then(|| {
            format!(
                "host {} is silent, with {} and {} of controllers",
                self.name(host),
                counted(recorders, "recorder"),
                counted(instances, "instance")
            )
        })
    }

    /// One of a host's controllers that needs drivers.
    pub fn wired_on(&self, host: usize) -> Option<&str> {
        let controller = self.instances_on(host).find(|it| self.wired.contains(it))?;
        Some(&self.plan.controllers[controller as usize])
    }

    /// A controller that runs nowhere. Its streams stand still, and a person must decide how they go on.
    pub(super) fn stalled(&self, roll: &[Presence]) -> Option<&str> {
        let (controllers, _) =
            self.pairs().find(|it| !it.1.iter().any(|&it| roll[it].answers()))?;
        Some(&self.plan.controllers[controllers[0] as usize])
    }

    /// The spares that answer and hold nothing.
    pub(super) fn free(&self, roll: &[Presence]) -> Vec<usize> {
        let is_free = |&it: &usize| {
            roll[it] == Presence::Sound
                && self.plan.hosts.hosts[it].is_spare
                && self.loss(it).is_none()
        };
        (0..roll.len()).filter(is_free).collect()
    }

    /// One of the `free` that shares a domain with no other host of the dead host's zones and controllers, unless the
    /// dead host did so too. `blame` is as in the warden.
    pub(super) fn choose(
        &self,
        dead: usize,
        free: &[usize],
        blame: &BTreeMap<u32, u32>,
    ) -> Result<usize, String> {
        let groups = self.zones().map(Vec::from).chain(self.pairs().map(|it| it.1));
        let mut partners = BTreeSet::from_iter(groups.filter(|it| it.contains(&dead)).flatten());
        partners.remove(&dead);
        let (domain, needs_disk) =
            (|it: usize| self.machines[it].domain, self.zones().flatten().any(|it| it == dead));
        let is_fit = |&spare: &usize| {
            let is_apart = partners.iter().all(|&it| domain(it) != domain(spare));
            (is_apart || domain(spare) == domain(dead))
                && (self.machines[spare].has_disk || !needs_disk)
        };
        // The plan's routes and ages are for the domain that it was made with.
        let rank = |&it: &usize| {
            (blame.get(&self.plan.numbers[it]), domain(it) != self.plan.hosts.hosts[dead].domain)
        };
        free.iter().copied().filter(is_fit).min_by_key(rank).ok_or_else(|| {
            let partners = Vec::from_iter(partners.iter().map(|&it| self.name(it))).join(", ");
            format!(
                "no spare can take the place of host {}: it needs a free spare{} in another domain than {partners}",
                self.name(dead),
                if needs_disk { " that may hold recorders," } else { "" },
            )
        })
    }
}
