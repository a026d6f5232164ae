//! Eras open, and zones start again, while some recorders are dead or cut off.

use crate::hosts::Hosts;
use planner::Options;
use port::NodeId;
use railway::Kind;
use sim::SECOND;

fn two_zones() -> Hosts {
    Hosts::new(Kind::Line, 12, 6, &Options::default(), 3)
}

fn recorder(zone: u32, seat: u8) -> NodeId {
    NodeId::Recorder { zone, seat }
}

fn part(hosts: &mut Hosts, one: NodeId, other: NodeId) {
    hosts.cluster.cut(one, other);
    hosts.cluster.cut(other, one);
}

#[track_caller]
fn assert_moves(hosts: &mut Hosts, when: &str) {
    hosts.cluster.run_on(100, 30 * SECOND).unwrap_or_else(|it| panic!("{when}: {it}"));
    hosts.check().unwrap();
}

#[test]
fn a_run_starts_after_a_power_cut_although_two_recorders_cannot_reach_each_other() {
    let mut hosts = two_zones();
    part(&mut hosts, recorder(0, 0), recorder(1, 1));
    assert_moves(&mut hosts, "after the cut");
    (0..hosts.count).for_each(|host| hosts.kill(host));
    (0..hosts.count).for_each(|host| hosts.start(host));
    assert_moves(&mut hosts, "after the power cut");
}

#[test]
fn a_recorder_that_is_cut_off_from_its_peers_keeps_no_other_zone_from_restarting() {
    let mut hosts = two_zones();
    let (lone, two) = (recorder(0, 0), [recorder(1, 0), recorder(1, 1)]);
    let restart = |hosts: &mut Hosts, when| {
        two.iter().for_each(|&it| hosts.cluster.kill(it));
        two.iter().for_each(|&it| hosts.cluster.start(it));
        assert_moves(hosts, when);
    };
    for node in hosts.cluster.nodes().into_iter().filter(|&it| it != lone) {
        part(&mut hosts, lone, node);
    }
    restart(&mut hosts, "while it reaches nobody");
    // It hears of the era that it has missed, and closes.
    hosts.cluster.mend_cuts();
    for peer in [1, 2] {
        part(&mut hosts, lone, recorder(0, peer));
    }
    hosts.cluster.run_for(4 * SECOND).unwrap();
    assert_moves(&mut hosts, "once it reaches the other zone");
    restart(&mut hosts, "after the second restart");
}

#[test]
fn every_zone_starts_after_a_power_cut_although_one_host_of_three_is_dead() {
    for dead in 0..3 {
        let mut hosts = Hosts::new(Kind::Line, 18, 6, &Options::default(), 3);
        hosts.kill(dead);
        hosts.cluster.run_for(7 * SECOND).unwrap();
        let living = || (0..3).filter(|&host| host != dead);
        for when in ["after a power cut", "after another"] {
            living().for_each(|host| hosts.kill(host));
            living().for_each(|host| hosts.start(host));
            assert_moves(&mut hosts, when);
        }
        hosts.start(dead);
        hosts.cluster.run_for(2 * SECOND).unwrap();
        hosts.kill((dead + 1) % 3);
        assert_moves(&mut hosts, "once it has taken another's place");
    }
}
