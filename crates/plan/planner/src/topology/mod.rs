//! Segments, zones and feeders.
//!
//! A segment lies on one host and has its own feeder. A zone is a set of whole segments. Its
//! recorders sit on three different segments, its own or the nearest, and in as many different domains
//! and on as many different hosts as there are. So a lost medium costs any zone one recorder at most, and a lost medium or feeder
//! stops only its own segment's controllers.

mod adjacency;
mod standbys;
mod zones;

pub use adjacency::Adjacency;

use crate::Conditions;
use crate::hosts::{Hosts, Standby};
use serde::{Deserialize, Serialize};
use zones::Zoning;

/// A zone's recorders.
pub const SEATS: usize = 3;
/// The most controllers. Media cost by the pair that share cells, so few large segments are cheap.
const SEGMENT_SIZE: usize = 220;
/// The share of a host's datagrams that the logs of its recorder may take.
const ZONE_SHARE: f64 = 0.6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub host: u32,
    pub zone: u32,
    pub controllers: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub segments: Vec<Segment>,
    /// For each zone, the segment of each recorder.
    pub seats: Vec<[u32; SEATS]>,
    /// For each controller.
    pub segment_of: Vec<u32>,
    /// For each segment, the one on which its controllers stand by.
    pub standbys: Vec<Option<u32>>,
}

/// What a host is given to run.
#[derive(Clone, Debug)]
struct Allotment {
    controllers: Vec<u32>,
    /// Whether it may hold recorders. At least one host may.
    recorders: bool,
    is_spare: bool,
    domain: u32,
    standby: Standby,
    /// Sent and received in a tick, by its recorder.
    datagrams: f64,
    /// The share of those that a hub is taken to fill, its own or that of a host which names it as its standby.
    hub_share: f64,
}

fn allot(hosts: &Hosts, neighbours: &Adjacency) -> Vec<Allotment> {
    let mut allotments = Vec::from_iter(hosts.hosts.iter().map(|host| Allotment {
        controllers: Vec::new(),
        recorders: host.disk_mb_s > 0.0 && !host.is_spare,
        is_spare: host.is_spare,
        domain: host.domain,
        standby: host.standby,
        datagrams: ZONE_SHARE * host.datagram_budget() / trace::TICK_HZ,
        hub_share: 0.0,
    }));
    for (&host, controller) in hosts.of_controller.iter().zip(0..) {
        allotments[host as usize].controllers.push(controller);
        if neighbours.is_hub(controller) {
            allotments[host as usize].hub_share = knob!("HS", 0.5);
            if let Standby::On(other) = hosts.hosts[host as usize].standby {
                let share = &mut allotments[other as usize].hub_share;
                *share = share.max(0.5);
            }
        }
    }
    allotments
}

impl Topology {
    /// For controllers whose logs are all small.
    pub fn new(neighbours: &Adjacency, all: &Hosts, conditions: &Conditions) -> Self {
        Self::for_logs(neighbours, &[], all, conditions)
    }

    /// `log_bytes` has what each controller logs in a tick.
    pub(crate) fn for_logs(
        neighbours: &Adjacency,
        log_bytes: &[f64],
        all: &Hosts,
        conditions: &Conditions,
    ) -> Self {
        if let Some(given) = &all.topology {
            return given.clone();
        }
        let hosts = &allot(all, neighbours);
        let mut segments = Vec::new();
        for ((host, allotment), count) in (0..).zip(hosts).zip(segment_counts(hosts)) {
            let groups = neighbours.split(&allotment.controllers, count);
            segments.extend(groups.into_iter().map(|controllers| Segment {
                host,
                zone: 0,
                controllers,
            }));
        }

        let mut segment_of = vec![0; all.of_controller.len()];
        let zoning = Zoning::new(hosts, all, conditions);
        let zones = zoning.form(&mut segments, log_bytes);
        for (segment, number) in segments.iter().zip(0..) {
            segment.controllers.iter().for_each(|&it| segment_of[it as usize] = number);
        }
        let seats = zoning.seat(&segments, &zones);
        let standbys = standbys::place(&segments, &seats, hosts, neighbours);
        Self { segments, seats, segment_of, standbys }
    }

    pub fn zone_of(&self, controller: u32) -> u32 {
        self.segments[self.segment_of[controller as usize] as usize].zone
    }
}

/// Every host has one at least, and the hosts that take recorders have three between them.
fn segment_counts(hosts: &[Allotment]) -> Vec<usize> {
    let count = |host: &Allotment| host.controllers.len().div_ceil(SEGMENT_SIZE).max(1);
    let mut counts: Vec<usize> = hosts.iter().map(count).collect();
    let keepers = || (0..hosts.len()).filter(|&host| hosts[host].recorders);
    let seats: usize = keepers().map(|host| counts[host]).sum();
    keepers().cycle().take(SEATS.saturating_sub(seats)).for_each(|host| counts[host] += 1);
    counts
}

#[cfg(test)]
mod tests {
    use super::adjacency::HUB_LINKS;
    use super::*;
    use crate::hosts::Host;
    use proptest::prelude::*;
    use std::collections::BTreeSet;
    use zones::{LONE_ZONE_SIZE, ZONE_SIZE};

    pub(super) fn topology(neighbours: &Adjacency, hosts: &Hosts) -> Topology {
        Topology::new(neighbours, hosts, &Conditions::default())
    }

    /// Hosts of one core, each a domain of its own.
    pub(super) fn holding(groups: &[Vec<u32>]) -> Hosts {
        let mut of_controller = vec![0; groups.iter().map(Vec::len).sum()];
        for (group, host) in groups.iter().zip(0..) {
            group.iter().for_each(|&it| of_controller[it as usize] = host);
        }
        let host = |domain| Host { domain, cores: 1.0, ..Host::ample("") };
        Hosts {
            hosts: (0..groups.len() as u32).map(host).collect(),
            of_controller,
            ..Hosts::default()
        }
    }

    /// Each host's number of controllers, and whether it may hold recorders.
    fn sized(sizes: &[(u32, bool)]) -> Hosts {
        let mut next = 0;
        let group = |&(size, _): &(u32, bool)| {
            next += size;
            Vec::from_iter(next - size..next)
        };
        let mut hosts = holding(&Vec::from_iter(sizes.iter().map(group)));
        let barred = hosts.hosts.iter_mut().zip(sizes).filter(|it| !it.1.1);
        barred.for_each(|(host, _)| host.disk_mb_s = 0.0);
        hosts
    }

    #[test]
    fn a_shuffled_line_with_a_junction_is_cut_in_few_places() {
        let at = |place: u32| place * 277 % 640;
        let line: Vec<_> = (1..640).map(|place| (at(place - 1), at(place))).collect();
        let junction = (1..100).map(|spoke| (at(0), at(spoke * 6)));
        let neighbours = Adjacency::from_links(640, line.iter().copied().chain(junction));
        let topology = topology(&neighbours, &sized(&[(640, true)]));
        let segment = |controller: u32| topology.segment_of[controller as usize];
        let cuts = line.iter().filter(|&&(from, to)| segment(from) != segment(to)).count();
        assert!(cuts <= 2 * topology.segments.len(), "{cuts} cuts");
        assert_eq!(topology.seats, [[0, 1, 2]]);
    }

    /// A line with a junction of 100 links for every `spacing` controllers, on hosts of 40.
    fn junctions(hosts: usize, spacing: usize) -> (Adjacency, Hosts) {
        let count = 40 * hosts as u32;
        let spokes = |hub: u32| (1..=100).map(move |it| (hub, (hub + it * 61) % count));
        let line = (1..count).map(|to| (to - 1, to));
        let links = line.chain((7..count).step_by(spacing).flat_map(spokes));
        let neighbours = Adjacency::from_links(count as usize, links);
        let hosts = holding(&neighbours.split(&Vec::from_iter(0..count), hosts));
        (neighbours, hosts)
    }

    fn hub_links(neighbours: &Adjacency, host: &Allotment) -> usize {
        host.controllers.iter().map(|&it| neighbours.links(it)).filter(|&it| it >= 100).sum()
    }

    #[test]
    fn a_few_hubs_share_one_host_which_holds_no_recorder() {
        let (neighbours, hosts) = junctions(16, 80);
        assert!(
            allot(&hosts, &neighbours)[..15].iter().all(|host| hub_links(&neighbours, host) == 0)
        );
        let mut seats = topology(&neighbours, &hosts).seats;
        seats.iter_mut().for_each(|zone| zone.sort_unstable());
        assert_eq!(seats, [[0, 1, 2], [3, 4, 5], [6, 7, 8], [9, 10, 11], [12, 13, 14]]);
    }

    #[test]
    fn the_busiest_host_does_not_grow_with_the_number_of_hubs() {
        for hosts in [16, 64, 250] {
            let (neighbours, hosts) = junctions(hosts, 40);
            let most = allot(&hosts, &neighbours)
                .iter()
                .map(|host| hub_links(&neighbours, host))
                .max()
                .unwrap();
            assert!(most < HUB_LINKS + 120, "{most} links on one of {} hosts", hosts.hosts.len());
        }
    }

    #[test]
    fn a_hub_finds_a_place_when_there_are_more_groups_than_members() {
        let star = Adjacency::from_links(6, (1..6).map(|spoke| (0, spoke)));
        assert!(star.is_hub(0));
        for (members, groups) in [(vec![0], 3), (Vec::from_iter(0..6), 8)] {
            let mut placed = star.split(&members, groups).concat();
            placed.sort_unstable();
            assert_eq!(placed, members);
        }
    }

    #[test]
    fn eight_hosts_of_80_controllers_form_four_equal_zones() {
        let line = Adjacency::from_links(640, (1..640).map(|to| (to - 1, to)));
        let topology = topology(&line, &sized(&[(80, true); 8]));
        let mut sizes = vec![0; topology.seats.len()];
        (0..640).for_each(|controller| sizes[topology.zone_of(controller) as usize] += 1);
        assert_eq!(sizes, [160; 4]);
    }

    #[test]
    fn a_zone_has_no_more_hosts_than_a_small_machine_can_hear() {
        let line = Adjacency::from_links(640, (1..640).map(|to| (to - 1, to)));
        for (hosts, zones) in [(16, 5), (64, 21), (320, 36), (640, 36)] {
            let hosts = sized(&vec![(640 / hosts, true); hosts as usize]);
            let seats = topology(&line, &hosts).seats;
            assert_eq!(BTreeSet::from_iter(seats.as_flattened()).len(), zones * SEATS);
        }
    }

    /// Ten controllers on each host, and as many hosts in each domain, in the order of a deployment file.
    fn sites(domains: u32, each: u32, delay_ms: fn(u32, u32) -> f64) -> Topology {
        let mut hosts = sized(&vec![(10, true); (domains * each) as usize]);
        (0..).zip(&mut hosts.hosts).for_each(|(number, host)| host.domain = number / each);
        let pairs = (0..domains).flat_map(|b| (0..=b).map(move |a| (a, b)));
        hosts.delays_ms = pairs.map(|(a, b)| ((a, b), delay_ms(a, b))).collect();
        topology(&Adjacency::from_links(hosts.of_controller.len(), std::iter::empty()), &hosts)
    }

    #[test]
    fn at_three_sites_each_small_host_exchanges_logs_with_only_two_others() {
        let topology = sites(3, 21, |a, b| if a == b { 1.0 } else { 5.0 });
        for (number, segment) in (0..).zip(&topology.segments) {
            assert!(topology.seats[segment.zone as usize].contains(&number), "{number}");
        }
        assert_eq!(topology.seats.len(), 21);
    }

    #[test]
    fn no_log_crosses_an_ocean_that_has_three_domains_on_each_side() {
        let topology = sites(6, 4, |a, b| if a % 2 == b % 2 { 2.0 } else { 40.0 });
        let side = |segment: u32| topology.segments[segment as usize].host / 4 % 2;
        for (number, segment) in (0..).zip(&topology.segments) {
            assert_eq!(topology.seats[segment.zone as usize].map(side), [side(number); SEATS]);
        }
    }

    #[test]
    fn recorders_stay_where_they_are_unless_their_host_has_gone() {
        let line = Adjacency::from_links(60, (1..60).map(|to| (to - 1, to)));
        let seats = vec![[Some(4), None, Some(0)], [Some(3), Some(1), Some(5)]];
        let topology = topology(&line, &Hosts { seats, ..sized(&[(10, true); 6]) });
        assert_eq!(topology.seats, [[4, 1, 0], [3, 1, 5]]);
    }

    #[test]
    fn a_spare_gets_no_recorder_and_no_standby() {
        let line = Adjacency::from_links(30, (1..30).map(|to| (to - 1, to)));
        let mut hosts = sized(&[(0, true), (15, true), (15, true)]);
        hosts.hosts.iter_mut().for_each(|it| it.standby = Standby::Elsewhere);
        hosts.hosts[0].is_spare = true;
        let Topology { segments, seats, standbys, .. } = topology(&line, &hosts);
        let mut used = seats.as_flattened().iter().chain(standbys.iter().flatten());
        assert!(used.all(|&it| segments[it as usize].host != 0));
    }

    #[test]
    fn a_dense_group_has_no_hub() {
        let pairs = (0..200).flat_map(|from| (0..from).map(move |to| (from, to)));
        let neighbours = Adjacency::from_links(640, pairs.chain((200..640).map(|it| (it - 1, it))));
        assert!((0..640).all(|it| !neighbours.is_hub(it)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn recorders_are_as_far_apart_as_the_hosts_allow(
            first in 1..700u32,
            rest in prop::collection::vec((0..300u32, any::<bool>()), 0..12),
            domains in prop::collection::vec(0..5u32, 13),
        ) {
            let mut all = sized(&[vec![(first, true)], rest].concat());
            all.hosts.iter_mut().zip(domains).for_each(|(host, domain)| host.domain = domain);
            let hosts = allot(&all, &Adjacency::from_links(all.of_controller.len(), std::iter::empty()));
            let keepers = hosts.iter().filter(|host| host.recorders);
            let domains = BTreeSet::from_iter(keepers.map(|host| host.domain)).len();
            let total: usize = hosts.iter().map(|host| host.controllers.len()).sum();
            let line = (1..total as u32).map(|to| (to - 1, to));
            let topology = topology(&Adjacency::from_links(total, line), &all);

            let keepers = hosts.iter().filter(|host| host.recorders).count();
            for (seats, zone) in topology.seats.iter().zip(0..) {
                let on = BTreeSet::from(seats.map(|seat| topology.segments[seat as usize].host));
                prop_assert_eq!(BTreeSet::from(*seats).len(), SEATS);
                prop_assert_eq!(on.len(), keepers.min(SEATS));
                let within = BTreeSet::from_iter(on.iter().map(|&it| hosts[it as usize].domain));
                prop_assert_eq!(within.len(), domains.min(SEATS));
                prop_assert!(on.iter().all(|&host| hosts[host as usize].recorders));
                let size = (0..total as u32).filter(|&it| topology.zone_of(it) == zone).count();
                let most = if hosts.len() == 1 { LONE_ZONE_SIZE } else { ZONE_SIZE };
                prop_assert!((1..=most).contains(&size));
            }
            for (host, allotment) in (0..).zip(&hosts) {
                let own = topology.segments.iter().filter(|segment| segment.host == host);
                let mut held: Vec<u32> = own.flat_map(|it| it.controllers.clone()).collect();
                held.sort_unstable();
                prop_assert_eq!(&held, &allotment.controllers);
            }
        }
    }
}
