//! Which hosts of a deployment can be away together.

use super::Group;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use quorum::{Instance, SEATS};

#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub hosts: BTreeMap<u32, Member>,
    /// The hosts of each controller's home and standby.
    pub pairs: BTreeMap<u32, [u32; 2]>,
    /// The hosts of each zone's recorders.
    pub zones: Vec<[u32; SEATS]>,
}

#[derive(Clone, Debug, Default)]
pub struct Member {
    pub name: String,
    pub domain: String,
    /// One of its controllers that has no standby on another host.
    pub lone_controller: Option<String>,
}

impl Layout {
    pub fn name(&self, host: u32) -> &str {
        &self.hosts[&host].name
    }

    /// Why streams would stall while this host restarts.
    pub(super) fn why_indispensable(&self, host: u32) -> Option<String> {
        let Member { name, lone_controller, .. } = &self.hosts[&host];
        let has_two = |seats: &[u32; SEATS]| seats.iter().filter(|&&it| it == host).count() > 1;
        let cause = match lone_controller {
            Some(controller) => format!("{controller} has no standby on another host"),
            None => {
                format!("it has two recorders of zone {}", self.zones.iter().position(has_two)?)
            }
        };
        Some(format!("streams would stall while host {name} restarts, since {cause}"))
    }

    /// As many of the `pending` hosts of one domain as can be away together. Those that are `urgent` come first.
    pub(super) fn group(&self, pending: &Group, urgent: &Group) -> Group {
        let mut group = Group::new();
        let Some(first) = urgent.first().or(pending.first()) else { return group };
        let is_near = |it: &&u32| self.hosts[*it].domain == self.hosts[first].domain;
        for &host in urgent.iter().chain(pending).filter(is_near) {
            let pairs = self.pairs.values().map(|it| &it[..]);
            let mut spares = pairs.chain(self.zones.iter().map(|it| &it[..]));
            let clashes =
                spares.any(|it| it.contains(&host) && it.iter().any(|it| group.contains(it)));
            if !clashes {
                group.insert(host);
            }
        }
        group
    }

    /// The instances that must take over before `group` can restart, while the standbys of those `away` lead.
    pub(super) fn leaving(&self, group: &Group, away: &BTreeSet<u32>) -> BTreeMap<u32, Instance> {
        let goal = |(controller, hosts): (&u32, &[u32; 2])| {
            let leader = if away.contains(controller) { Instance::Standby } else { Instance::Home };
            group.contains(&hosts[leader as usize]).then_some((*controller, leader.other()))
        };
        self.pairs.iter().filter_map(goal).collect()
    }
}
