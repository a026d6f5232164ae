//! Routes for hosts that share their domains, or are far too small.

use crate::support::railway;
use planner::hosts::{Host, Standby};
use planner::routing::Table;
use planner::{Conditions, Hosts, Options, plan_for};
use railway::Kind;
use std::collections::BTreeSet;

#[test]
fn no_domain_holds_both_routes_of_a_link() {
    const HOSTS: u32 = 30;
    let two_sites_and_a_witness = |host| if host == 7 { 2 } else { host % 2 };
    let layouts: [fn(u32) -> u32; 3] = [two_sites_and_a_witness, |it| it % 2, |it| it % 3];
    let (graph, placement) = railway(Kind::Mesh, 4 * HOSTS as usize, 1);
    let conditions = Conditions { network_ms: 1.0, ..Conditions::default() };
    let options = Options { conditions, shadows: false, ..Options::default() };
    for (layout, domain_of) in layouts.into_iter().enumerate() {
        let small = Host { cores: 0.5, standby: Standby::Elsewhere, ..Host::ample("") };
        let hosts = Hosts {
            hosts: (0..HOSTS).map(|it| Host { domain: domain_of(it), ..small.clone() }).collect(),
            of_controller: (0..4 * HOSTS).map(|it| it / 4).collect(),
            ..Hosts::default()
        };
        let stages = plan_for(&graph, &placement, hosts, &options).unwrap().stages;
        let table = Table::new(&stages, &conditions);
        let domain = |it: u32| domain_of(stages.topology.segments[it as usize].host);
        let links = (0..HOSTS).flat_map(|from| (0..from).map(move |to| (from, to)));
        let routes = Vec::from_iter(links.filter_map(|(from, to)| table.routes(from, to)));
        assert!(routes.len() > 100, "layout {layout}: {}", routes.len());
        for routes in routes {
            let [first, second] = routes.map(|it| BTreeSet::from_iter(it.into_iter().map(domain)));
            assert!(first.is_disjoint(&second), "layout {layout}: {first:?} and {second:?}");
        }
    }
}

#[test]
fn a_host_that_is_far_too_small_does_not_widen_windows_without_bound() {
    let (graph, placement) = railway(Kind::Junctions, 30, 1);
    let [slow, slower] = [1e5, 1e6].map(|datagram_us| {
        let host = |domain| Host { domain, cores: 1.0, datagram_us, ..Host::ample("") };
        let hosts = Hosts {
            hosts: (0..3).map(host).collect(),
            of_controller: (0..30).map(|it| it / 10).collect(),
            ..Hosts::default()
        };
        let options = Options { shadows: false, ..Options::default() };
        let stages = plan_for(&graph, &placement, hosts, &options).unwrap().stages;
        stages.channels().map(|(it, _)| it.window).max().unwrap()
    });
    assert_eq!(slow, slower);
}

#[test]
fn a_small_host_far_below_its_budget_still_packs_its_cells_and_repeats_none() {
    let (graph, placement) = railway(Kind::Line, 12, 1);
    let options = Options::default();
    let [small, large] = [1.0, 8.0].map(|cores| {
        let hosts = Hosts {
            hosts: (0..3).map(|domain| Host { domain, cores, ..Host::ample("") }).collect(),
            of_controller: (0..12).map(|it| it / 4).collect(),
            ..Hosts::default()
        };
        let stages = plan_for(&graph, &placement, hosts, &options).unwrap().stages;
        let hop = Table::new(&stages, &options.conditions).hop(0, 1).unwrap();
        (hop.period_ms, hop.has_room)
    });
    assert_eq!([small, large], [(10.0, false), (2.0, true)]);
}

#[test]
fn a_small_host_visits_its_furthest_recorder_once_a_tick() {
    let (graph, placement) = railway(Kind::Line, 12, 1);
    let server = |domain| Host { domain, cores: 8.0, ..Host::ample("") };
    let lineside = Host { cores: 1.0, disk_mb_s: 0.0, ..server(3) };
    let hosts = Hosts {
        hosts: (0..3).map(server).chain([lineside]).collect(),
        of_controller: vec![3; 12],
        delays_ms: [((0, 3), 5.0), ((1, 3), 9.0), ((2, 3), 6.0)].into(),
        ..Hosts::default()
    };
    let options = Options::default();
    let stages = plan_for(&graph, &placement, hosts, &options).unwrap().stages;
    let table = Table::new(&stages, &options.conditions);
    assert_eq!([0, 1, 2].map(|it| table.hop(3, it).unwrap().period_ms), [10.0, 20.0, 10.0]);
}
