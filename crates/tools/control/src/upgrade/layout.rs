//! Which hosts of a deployment can be away together.

use super::Group;
use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use deploy::api::Away;
use deploy::upgrade::Look;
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

    pub(super) fn leads(&self, group: &Group, look: &Look) -> bool {
        self.pairs
            .iter()
            .any(|(it, hosts)| group.contains(&hosts[usize::from(look.away.contains(it))]))
    }

    /// Who is to lead while `group` restarts, where that is not so yet. A home in the group is kept away, or it might
    /// take the lead back while its drivers restart. A home that was switched away leads only while its standby cannot.
    pub(super) fn leaving(&self, group: &Group, look: &Look) -> BTreeMap<u32, Instance> {
        let goal = |(controller, [home, standby]): (&u32, &[u32; 2])| {
            let (is_away, mark) = (look.away.contains(controller), look.marks.get(controller));
            let (goal, is_reached) = if group.contains(home) {
                (Instance::Standby, is_away && mark.is_some())
            } else if group.contains(standby) {
                (Instance::Home, !is_away)
            } else {
                (Instance::Standby, is_away || mark != Some(&Away::Switch))
            };
            (!is_reached).then_some((*controller, goal))
        };
        self.pairs.iter().filter_map(goal).collect()
    }

    /// The same for the end, when every home leads that was not switched away.
    pub(super) fn returning(&self, look: &Look) -> BTreeMap<u32, Instance> {
        let mut goals = self.leaving(&Group::new(), look);
        let displaced = look.away.iter().chain(look.marks.keys());
        let free = displaced.filter(|it| look.marks.get(it) != Some(&Away::Switch));
        goals.extend(free.map(|&it| (it, Instance::Home)));
        goals
    }
}
