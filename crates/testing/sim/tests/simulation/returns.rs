//! A site that has been cut off comes back, link by link, on machines that stall.

use crate::hosts::Hosts;
use planner::Options;
use port::NodeId;
use railway::Kind;
use rand::prelude::*;
use rayon::prelude::*;
use sim::{MILLISECOND, SECOND};
use std::collections::BTreeMap;

const SITES: u32 = 3;

enum Step {
    Mend(NodeId, NodeId),
    MendMessages(NodeId, NodeId),
    Pause(NodeId, bool),
}

/// Each site has a recorder of every zone, one zone's homes and another's standbys.
struct Sites {
    hosts: Hosts,
    random: SmallRng,
}

fn is_recorder(node: NodeId) -> bool {
    matches!(node, NodeId::Recorder { .. })
}

impl Sites {
    fn new(seed: u64) -> Self {
        let hosts = Hosts::new(Kind::Line, 9, 3, &Options::default(), seed);
        Self { hosts, random: SmallRng::seed_from_u64(seed) }
    }

    fn eras(&mut self) -> Vec<Option<quorum::Epoch>> {
        (0..SITES).map(|zone| self.hosts.cluster.era(zone)).collect()
    }

    fn others(&self, site: u32) -> Vec<NodeId> {
        (0..SITES).filter(|&it| it != site).flat_map(|it| self.hosts.nodes(it)).collect()
    }

    /// Both ways between a site and the rest.
    fn links(&self, site: u32) -> Vec<(NodeId, NodeId)> {
        let (own, others) = (self.hosts.nodes(site), self.others(site));
        own.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)])).collect()
    }

    fn cut_off(&mut self, site: u32, for_ns: u64) {
        for (from, to) in self.links(site) {
            self.hosts.cluster.cut(from, to);
            self.hosts.cluster.cut_messages(from, to);
        }
        self.hosts.cluster.run_for(for_ns).unwrap();
    }

    /// The two recorders that serve zone 0 restart, so the site misses an era.
    fn open_an_era_without(&mut self, site: u32) {
        let before = self.eras();
        let mut two = self.others(site);
        two.retain(|it| matches!(it, NodeId::Recorder { zone: 0, .. }));
        two.iter().for_each(|&it| self.hosts.cluster.kill(it));
        two.iter().for_each(|&it| self.hosts.cluster.start(it));
        self.hosts.cluster.run_for(4 * SECOND).unwrap();
        assert!(self.eras().iter().zip(before).all(|(&now, then)| now > then));
    }

    /// Half of the links are mended at once. Each other node is reached at a time of its own, and a recorder's
    /// messages at yet another.
    fn uneven_heal(&mut self, site: u32) -> Vec<(u64, Step)> {
        let mut delay = || self.random.random_range(0..2) * self.random.random_range(0..5 * SECOND);
        let nodes = BTreeMap::from_iter(
            self.hosts.cluster.nodes().into_iter().map(|node| (node, (delay(), delay()))),
        );
        let own = self.hosts.nodes(site);
        let steps = self.links(site).into_iter().flat_map(|(from, to)| {
            let (cells, messages) = nodes[if own.contains(&from) { &to } else { &from }];
            [(cells, Step::Mend(from, to)), (messages, Step::MendMessages(from, to))]
        });
        steps.collect()
    }

    /// The site's recorders stand still for seconds, and any other for a good part of one.
    fn stalls(&mut self, site: u32) -> Vec<(u64, Step)> {
        let (own, mut steps) = (self.hosts.nodes(site), Vec::new());
        for node in self.hosts.cluster.nodes().into_iter().filter(|&it| is_recorder(it)) {
            let (longest, mut at) = (if own.contains(&node) { 3 * SECOND } else { SECOND / 2 }, 0);
            while at < 5 * SECOND {
                at += self.random.random_range(0..3 * SECOND);
                steps.push((at, Step::Pause(node, true)));
                at += self.random.random_range(0..longest);
                steps.push((at, Step::Pause(node, false)));
            }
        }
        steps
    }

    fn take(&mut self, mut steps: Vec<(u64, Step)>) {
        steps.sort_by_key(|it| it.0);
        let cluster = &mut self.hosts.cluster;
        let began = cluster.now_ns();
        for (at, step) in steps {
            cluster.run_for(began + at - cluster.now_ns()).unwrap();
            match step {
                Step::Mend(from, to) => cluster.mend(from, to),
                Step::MendMessages(from, to) => cluster.mend_messages(from, to),
                Step::Pause(node, is_paused) => cluster.pause(node, is_paused),
            }
        }
    }

    /// Returns the longest gap in any stream from the first step on, in milliseconds.
    #[track_caller]
    fn assert_return_opens_no_era(&mut self, steps: Vec<(u64, Step)>, what: &str) -> u64 {
        let (eras, from_ns) = (self.eras(), self.hosts.cluster.now_ns());
        self.take(steps);
        self.hosts.cluster.run_for(3 * SECOND).unwrap();
        assert_eq!(self.eras(), eras, "{what}");
        let cluster = &mut self.hosts.cluster;
        for node in cluster.nodes().into_iter().filter(|&it| is_recorder(it)) {
            assert!(cluster.is_serving(node), "{what}: {node:?} has not rejoined");
        }
        cluster.run_on(10, SECOND).unwrap();
        let gaps = cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(from_ns));
        gaps.max().unwrap() / MILLISECOND
    }
}

#[test]
fn a_deposed_leader_that_hears_its_neighbours_before_its_recorders_asks_for_no_audit() {
    let mut sites = Sites::new(0);
    sites.cut_off(1, 8 * SECOND);
    let steps = sites.links(1).into_iter().flat_map(|(from, to)| {
        let at = if is_recorder(from) || is_recorder(to) { 2 * SECOND } else { 0 };
        [(at, Step::Mend(from, to)), (at, Step::MendMessages(from, to))]
    });
    let gap_ms = sites.assert_return_opens_no_era(steps.collect(), "the recorders heal late");
    assert!(gap_ms < 100, "{gap_ms} ms");
    sites.hosts.check().unwrap();
}

fn storm(seed: u64) {
    let mut sites = Sites::new(seed);
    for _ in 0..2 {
        let site = sites.random.random_range(0..SITES);
        let is_long = sites.random.random_bool(0.7);
        let cut_ms = sites.random.random_range(if is_long { 6_000..8_000 } else { 100..6_000 });
        sites.cut_off(site, cut_ms * MILLISECOND);
        if is_long && sites.random.random_bool(0.4) {
            sites.open_an_era_without(site);
        }
        let (mut steps, is_starved) = (sites.uneven_heal(site), seed % 2 == 1);
        if is_starved {
            steps.extend(sites.stalls(site));
        }
        let gap_ms = sites.assert_return_opens_no_era(steps, &format!("seed {seed}"));
        // The two recorders that serve may stall by themselves.
        assert!(is_starved || gap_ms < 100, "seed {seed}: a gap of {gap_ms} ms");
    }
    sites.hosts.check().unwrap();
}

#[test]
fn no_uneven_heal_opens_an_era_even_on_machines_that_stall() {
    (0..12).into_par_iter().for_each(storm);
}

/// The site's recorders last said that they suspect every leader, and cannot finish their start.
#[test]
fn a_recorder_that_has_been_written_off_helps_to_depose_nobody() {
    let takeovers = |is_heard: bool| {
        let mut sites = Sites::new(0);
        sites.cut_off(1, 8 * SECOND);
        let links = sites.links(1).into_iter().filter(|it| is_recorder(it.0) && is_recorder(it.1));
        sites
            .take(links.filter(|_| is_heard).map(|(from, to)| (0, Step::Mend(from, to))).collect());
        let cluster = &mut sites.hosts.cluster;
        cluster.run_for(SECOND).unwrap();
        let epoch = cluster.writer(NodeId::Controller(6)).unwrap().epoch();
        // Only one of the two recorders that serve misses its beats.
        let link = (NodeId::Controller(6), NodeId::Recorder { zone: 2, seat: 1 });
        cluster.cut(link.0, link.1);
        cluster.run_for(100 * MILLISECOND).unwrap();
        cluster.mend(link.0, link.1);
        cluster.run_for(SECOND).unwrap();
        cluster.writer(NodeId::Controller(6)).unwrap().epoch().counter - epoch.counter
    };
    assert_eq!([false, true].map(takeovers), [0, 0]);
}
