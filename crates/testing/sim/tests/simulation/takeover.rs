//! Hosts with standbys die, in virtual time.

use crate::hosts::Hosts;
use planner::{Conditions, Options};
use port::NodeId;
use railway::Kind;
use sim::{MILLISECOND, Noise, SECOND};

fn hosts(kind: Kind) -> Hosts {
    Hosts::new(kind, 60, 15, &Options::default(), 3)
}

fn epochs(hosts: &Hosts) -> Vec<u64> {
    let health = (0..60).map(|controller| hosts.cluster.health(controller).unwrap());
    health.map(|it| it.summary.latest.counter).collect()
}

/// Each host in turn dies, starts and is switched back to.
fn assert_gaps_are_short(mut hosts: Hosts, kind: Kind) {
    for host in 0..hosts.count {
        let gap_ms = hosts.gap_after(|it| it.kill(host)).unwrap();
        assert!(gap_ms <= 200, "{gap_ms} ms as host {host} of {kind} dies");
        hosts.cluster.run_for(SECOND).unwrap();
        let hertz = hosts.cluster.slowest_hz(4 * SECOND).unwrap();
        assert!(hertz >= 48.5, "{hertz} Hz without host {host} of {kind}");
        let gap_ms = hosts.gap_after(|it| it.start(host)).unwrap();
        assert!(gap_ms <= 70, "{gap_ms} ms as host {host} of {kind} starts");
        // As for a death, less the time-out.
        let gap_ms = hosts.gap_after(|it| it.fail_back(host)).unwrap();
        assert!(gap_ms <= 150, "{gap_ms} ms as host {host} of {kind} gets its controllers back");
    }
    hosts.check().unwrap();
}

#[test]
fn a_host_leaves_no_gap_over_200_ms_as_it_dies_70_as_it_starts_or_150_as_it_is_switched_back_to() {
    for kind in [Kind::Line, Kind::Junctions, Kind::Ring] {
        assert_gaps_are_short(hosts(kind), kind);
    }
}

#[test]
fn with_no_jitter_no_start_in_a_ring_leaves_a_gap_over_70_ms() {
    let conditions = Conditions { jitter_ms: 0.0, ..Conditions::default() };
    let hosts = Hosts::new(Kind::Ring, 60, 15, &Options { conditions, ..Options::default() }, 3);
    assert_gaps_are_short(hosts, Kind::Ring);
}

#[test]
fn the_streams_make_up_some_of_the_ticks_that_a_takeover_has_cost() {
    let mut hosts = hosts(Kind::Line);
    for host in 0..hosts.count {
        let ticks = |hosts: &Hosts| {
            hosts.cluster.saved().outputs.iter().map(|it| it.times_ns.len() as u64).min().unwrap()
        };
        let (from_ns, before) = (hosts.cluster.now_ns(), ticks(&hosts));
        let gap_ms = hosts.gap_after(|it| it.kill(host)).unwrap();
        let spent_ms = (hosts.cluster.now_ns() - from_ns) / MILLISECOND;
        let lost_ms = spent_ms.saturating_sub(20 * (ticks(&hosts) - before));
        assert!(lost_ms + 40 <= gap_ms, "{lost_ms} ms are lost to a gap of {gap_ms} ms");
        hosts.gap_after(|it| it.start(host)).unwrap();
        hosts.gap_after(|it| it.fail_back(host)).unwrap();
    }
    hosts.check().unwrap();
}

#[test]
fn a_leader_that_wakes_holds_nobody_back() {
    let mut hosts = hosts(Kind::Junctions);
    let paused = hosts.nodes(1);
    hosts.gap_after(|it| paused.iter().for_each(|&node| it.cluster.pause(node, true))).unwrap();
    hosts.cluster.run_for(3 * SECOND).unwrap();
    let gap_ms = hosts.gap_after(|it| it.cluster.wake_all()).unwrap();
    assert!(gap_ms <= 70, "{gap_ms} ms");
    assert!(hosts.cluster.health(20).unwrap().summary.stands_by);
    hosts.check().unwrap();
}

#[test]
fn a_standby_that_dies_during_its_takeover_gives_way_to_the_restarted_home() {
    for delay_ms in (40..160).step_by(15) {
        let mut hosts = hosts(Kind::Line);
        hosts.cluster.kill(NodeId::Controller(7));
        hosts.cluster.run_for(delay_ms * MILLISECOND).unwrap();
        hosts.cluster.kill(NodeId::Standby(7));
        hosts.cluster.start(NodeId::Controller(7));
        hosts.cluster.run_on(100, SECOND).unwrap();
        hosts.check().unwrap();
    }
}

#[test]
fn neither_lost_samples_nor_a_slow_disk_cause_a_takeover() {
    let mut hosts = hosts(Kind::Junctions);
    let before = epochs(&hosts);
    hosts.cluster.set_noise(Noise { lost: 0.01, ..Noise::default() });
    hosts.cluster.run_for(10 * SECOND).unwrap();
    hosts.cluster.set_noise(Noise::default());
    hosts.cluster.set_fsync(400 * MILLISECOND);
    hosts.cluster.run_for(5 * SECOND).unwrap();
    assert_eq!(epochs(&hosts), before);
}

fn slow(kind: Kind) -> Hosts {
    let mut options = Options::default();
    (options.conditions.medium_ms, options.conditions.network_ms) = (20.0, 20.0);
    Hosts::new(kind, 60, 15, &options, 3)
}

#[test]
fn calm_running_writes_no_cell_for_a_standby_and_none_twice_for_one_trigger() {
    for mut hosts in [hosts(Kind::Junctions), slow(Kind::Line)] {
        let writes = hosts.cluster.writes_in(10 * SECOND).unwrap();
        for (ends @ [from, to], count) in writes {
            let most = match ends {
                _ if from.is_standby() || to.is_standby() => 0,
                // That cell is for all the zone's logs.
                [NodeId::Recorder { .. }, NodeId::Recorder { .. }] => 15 * 502,
                _ => 502,
            };
            assert!(count <= most, "{from:?} has written {count} times to {to:?}");
        }
    }
}

#[test]
fn a_round_trip_of_60_ms_causes_no_takeover_even_after_the_recorders_have_stalled() {
    let mut hosts = slow(Kind::Line);
    let before = epochs(&hosts);
    let two = [0, 1].map(|seat| NodeId::Recorder { zone: 1, seat });
    for stall_ms in [60, 150, 300, 2_000] {
        two.iter().for_each(|&node| hosts.cluster.pause(node, true));
        hosts.cluster.run_for(stall_ms * MILLISECOND).unwrap();
        hosts.cluster.wake_all();
        hosts.cluster.run_for(2 * SECOND).unwrap();
    }
    assert_eq!(epochs(&hosts), before);
}

#[test]
fn a_pause_of_70_ms_costs_no_takeover_once_the_standby_has_died() {
    let mut hosts = hosts(Kind::Line);
    hosts.cluster.kill(NodeId::Standby(7));
    hosts.cluster.run_for(3 * SECOND).unwrap();
    let pause = |hosts: &mut Hosts| {
        hosts.cluster.pause(NodeId::Controller(7), true);
        hosts.cluster.run_for(70 * MILLISECOND).unwrap();
        hosts.cluster.wake_all();
    };
    let gap_ms = hosts.gap_after(pause).unwrap();
    assert!(gap_ms <= 120, "{gap_ms} ms");
}

/// Without the rows that it invites before its election, a standby takes 280 ms at best.
#[test]
fn a_takeover_over_round_trips_of_60_ms_leaves_no_gap_over_270_ms() {
    let mut hosts = slow(Kind::Line);
    for controller in (3..60).step_by(7).map(NodeId::Controller) {
        let gap_ms = hosts.gap_after(|it| it.cluster.kill(controller)).unwrap();
        assert!(gap_ms <= 270, "{gap_ms} ms without {controller:?}");
    }
    hosts.check().unwrap();
}

#[test]
fn a_leader_that_resigns_is_replaced_on_slow_disks() {
    let (mut hosts, fsync) =
        (Hosts::new(Kind::Line, 12, 6, &Options::default(), 3), 95 * MILLISECOND);
    hosts.cluster.set_fsync(fsync);
    hosts.cluster.run_on(100, 30 * SECOND).unwrap();
    let stays = Vec::from_iter((0..12).filter(|&controller| {
        // Each resigns in another phase of the recorders' steps.
        hosts.cluster.run_for(fsync / 12).unwrap();
        hosts.cluster.resign(NodeId::Controller(controller));
        hosts.cluster.run_for(5 * SECOND).unwrap();
        !hosts.cluster.health(controller).unwrap().summary.stands_by
    }));
    assert!(stays.is_empty(), "the homes of {stays:?} still lead");
}
