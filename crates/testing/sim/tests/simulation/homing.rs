//! Leads go back to their homes by themselves, in virtual time.

use crate::hosts::Hosts;
use planner::Options;
use port::NodeId::{Controller, Standby};
use railway::Kind;
use sim::{MILLISECOND, SECOND};

/// The home of controller 1 has lost its lead by `fault`, and runs again.
fn away(fault: impl FnOnce(&mut Hosts)) -> Hosts {
    let mut hosts = Hosts::new(Kind::Line, 3, 3, &Options::default(), 3);
    fault(&mut hosts);
    hosts.cluster.run_for(SECOND).unwrap();
    hosts.cluster.wake_all();
    assert!(!is_home_after(&mut hosts, 1));
    hosts
}

fn stall(hosts: &mut Hosts) {
    hosts.cluster.pause(Controller(1), true);
    hosts.cluster.run_for(300 * MILLISECOND).unwrap();
    hosts.cluster.wake_all();
}

fn is_home_after(hosts: &mut Hosts, seconds: u64) -> bool {
    hosts.cluster.run_for(seconds * SECOND).unwrap();
    hosts.check().unwrap();
    hosts.cluster.writer(Standby(1)).unwrap().stands_by()
}

#[test]
fn a_restarted_host_gets_its_leads_back_in_turns_with_no_gap_over_100_ms() {
    let mut hosts = Hosts::new(Kind::Line, 18, 6, &Options::default(), 3);
    let leads = |hosts: &Hosts| {
        (0..6).filter(|&it| !hosts.cluster.writer(Controller(it)).unwrap().stands_by()).count()
    };
    hosts.gap_after(|it| it.kill(0)).unwrap();
    hosts.start(0);
    hosts.cluster.run_for(30 * SECOND).unwrap();
    assert_eq!(leads(&hosts), 0);
    let gap_ms = hosts.gap_after(|it| it.cluster.run_for(12 * SECOND).unwrap()).unwrap();
    assert!(leads(&hosts) == 6 && gap_ms <= 100, "{} lead, after {gap_ms} ms", leads(&hosts));
    hosts.check().unwrap();
}

#[test]
fn a_home_stays_away_for_as_long_as_an_operator_keeps_it_so() {
    let mut hosts = away(stall);
    hosts.cluster.keep_away(Controller(1), true);
    assert!(!is_home_after(&mut hosts, 60));
    hosts.cluster.keep_away(Controller(1), false);
    assert!(is_home_after(&mut hosts, 5));
}

#[test]
fn a_home_that_is_kept_away_gives_up_the_lead_of_a_new_era_and_keeps_that_of_an_election() {
    let mut hosts = away(stall);
    hosts.cluster.keep_away(Controller(1), true);
    assert!(!is_home_after(&mut hosts, 1));
    for _ in 0..2 {
        let recorders = [0, 1].map(|seat| port::NodeId::Recorder { zone: 0, seat });
        let era = hosts.cluster.writer(Controller(0)).unwrap().era();
        recorders.into_iter().for_each(|it| hosts.cluster.kill(it));
        recorders.into_iter().for_each(|it| hosts.cluster.start(it));
        assert!(!is_home_after(&mut hosts, 5));
        assert_ne!(hosts.cluster.writer(Controller(0)).unwrap().era(), era);
    }
    hosts.cluster.pause(Standby(1), true);
    hosts.cluster.run_for(300 * MILLISECOND).unwrap();
    hosts.cluster.wake_all();
    assert!(is_home_after(&mut hosts, 5));
}

#[test]
fn a_restarted_home_that_is_cut_off_from_a_neighbour_stays_away_until_the_cut_heals() {
    let mut hosts = away(|it| it.cluster.kill(Controller(1)));
    hosts.cluster.cut(Controller(1), Controller(2));
    hosts.cluster.start(Controller(1));
    let from_ns = hosts.cluster.now_ns();
    assert!(!is_home_after(&mut hosts, 60));
    let mut streams = hosts.cluster.saved().outputs.iter();
    assert!(streams.all(|it| it.longest_gap_ns(from_ns) < 100 * MILLISECOND));
    hosts.cluster.mend_cuts();
    assert!(is_home_after(&mut hosts, 5));
}

#[test]
fn a_home_that_stalls_every_few_seconds_stays_away() {
    let mut hosts = away(stall);
    for _ in 0..12 {
        stall(&mut hosts);
        assert!(!is_home_after(&mut hosts, 5));
    }
}

#[test]
fn a_home_that_loses_each_lead_again_waits_twice_as_long_each_time() {
    let mut hosts = away(stall);
    for seconds in [33, 60, 120] {
        assert!(!is_home_after(&mut hosts, seconds - 10) && is_home_after(&mut hosts, 12));
        stall(&mut hosts);
    }
}

#[test]
fn a_home_that_died_while_it_asked_for_its_lead_gets_it_half_a_minute_after_it_is_back() {
    let mut hosts = away(stall);
    assert!(is_home_after(&mut hosts, 35));
    stall(&mut hosts);
    assert!(!is_home_after(&mut hosts, 40));
    hosts.cluster.kill(Controller(1));
    assert!(!is_home_after(&mut hosts, 30));
    hosts.cluster.start(Controller(1));
    assert!(!is_home_after(&mut hosts, 25) && is_home_after(&mut hosts, 10));
}
