//! Where each controller's second instance runs.
//!
//! A segment's controllers all stand by on one other segment, so that the links between them stay
//! off the network after a takeover, and few media have to know each other.

use super::{Adjacency, Allotment, SEATS, Segment};
use crate::hosts::Standby;
use std::collections::BTreeSet;

/// For each segment, the one on which its controllers stand by. It is no smaller if one is as
/// large, and a hub's is no host that is busy itself.
pub(super) fn place(
    segments: &[Segment],
    seats: &[[u32; SEATS]],
    hosts: &[Allotment],
    neighbours: &Adjacency,
) -> Vec<Option<u32>> {
    let has_hub = |it: &Segment| it.controllers.iter().any(|&it| neighbours.is_hub(it));
    let has_hub = Vec::from_iter(segments.iter().map(has_hub));
    let mut is_busy = has_hub.clone();
    seats.as_flattened().iter().for_each(|&it| is_busy[it as usize] = true);
    let size = |segment: usize| hosts[segments[segment].host as usize].datagrams as u64;
    let mut kept = vec![BTreeSet::new(); hosts.len()];
    for (zone, seats) in seats.iter().enumerate() {
        seats.iter().for_each(|&it| _ = kept[segments[it as usize].host as usize].insert(zone));
    }
    let zones_kept = |segment: usize| &kept[segments[segment].host as usize];
    let mut guests = vec![0; segments.len()];
    let mut place = |from: usize| {
        let (home, host) = (&segments[from], &hosts[segments[from].host as usize]);
        let is_fit = |&to: &usize| match host.standby {
            Standby::None => false,
            Standby::On(named) => segments[to].host == named,
            Standby::Elsewhere => {
                let other = &hosts[segments[to].host as usize];
                hosts.len() == 1 || other.domain != host.domain && !other.is_spare
            }
        };
        // A zone's segments already hear its recorders.
        let ahead = (from + 1..segments.len()).chain(0..from).filter(is_fit);
        let burden = |&to: &usize| {
            (
                size(to) < size(from),
                guests[to],
                has_hub[from] && is_busy[to],
                // A change can go round a dead pair only if every zone still has two recorders.
                hosts.len() > 1 && !zones_kept(from).is_disjoint(zones_kept(to)),
                segments[to].zone != home.zone,
            )
        };
        let to = ahead.min_by_key(burden)?;
        guests[to] += home.controllers.len();
        Some(to as u32)
    };
    let mut order = Vec::from_iter(0..segments.len());
    order.retain(|&it| hosts[segments[it].host as usize].standby != Standby::None);
    order.sort_by_key(|&it| (std::cmp::Reverse(size(it)), !has_hub[it], zones_kept(it).is_empty()));
    let mut standbys = vec![None; segments.len()];
    order.into_iter().for_each(|from| standbys[from] = place(from));
    standbys
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::tests::{holding, topology};

    /// Hosts of two cores, with ten controllers in a line. Returns the host that stands by for each segment.
    fn hosts_of_standbys(hosts: &[(u32, Standby)]) -> Vec<Option<u32>> {
        let count = 10 * hosts.len() as u32;
        let mut all =
            holding(&Vec::from_iter((0..count).step_by(10).map(|it| (it..it + 10).collect())));
        all.hosts.iter_mut().zip(hosts).for_each(|(host, it)| (host.domain, host.standby) = *it);
        all.hosts.iter_mut().for_each(|host| host.cores = 2.0);
        let line = Adjacency::from_links(count as usize, (1..count).map(|to| (to - 1, to)));
        let topology = topology(&line, &all);
        let host = |segment: u32| topology.segments[segment as usize].host;
        topology.standbys.iter().map(|segment| segment.map(host)).collect()
    }

    #[test]
    fn every_host_stands_by_for_one_other_of_its_zone_unless_both_have_its_recorders() {
        let hosts = Vec::from_iter((0..30).map(|domain| (domain, Standby::Elsewhere)));
        assert_eq!(hosts_of_standbys(&hosts)[..6], [3, 4, 5, 0, 1, 2].map(Some), "one zone");
        assert_eq!(hosts_of_standbys(&hosts[..6]), [3, 4, 5, 0, 1, 2].map(Some), "two zones");
    }

    #[test]
    fn a_standby_is_in_another_domain_unless_its_host_is_named() {
        let hosts = [
            (0, Standby::Elsewhere),
            (0, Standby::On(0)),
            (1, Standby::None),
            (2, Standby::Elsewhere),
        ];
        assert_eq!(hosts_of_standbys(&hosts), [Some(2), Some(0), None, Some(1)]);
    }
}
