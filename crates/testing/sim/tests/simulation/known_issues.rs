//! Promises that do not hold yet, in virtual time. Each has its account in `journal/bugs`.

use crate::hosts::Hosts;
use planner::Options;
use port::NodeId;
use railway::Kind;
use sim::{MILLISECOND, SECOND};

const SLOW_FSYNC: u64 = 95 * MILLISECOND;

fn two_zones() -> Hosts {
    Hosts::new(Kind::Line, 12, 6, &Options::default(), 3)
}

#[track_caller]
fn assert_moves(hosts: &mut Hosts, when: &str) {
    hosts.cluster.run_on(100, 30 * SECOND).unwrap_or_else(|it| panic!("{when}: {it}"));
    hosts.check().unwrap();
}

fn on_slow_disks() -> Hosts {
    let mut hosts = two_zones();
    hosts.cluster.set_fsync(SLOW_FSYNC);
    assert_moves(&mut hosts, "on slow disks");
    hosts
}

/// It allows the longest time-out, three commits for the election, and one for the next value.
#[test]
#[ignore = "expected to fail: journal/bugs/n-switch-fails-on-slow-disks.md"]
fn slow_disks_do_not_stretch_the_time_out_for_a_paused_leader() {
    let mut hosts = on_slow_disks();
    let gap_ms = hosts.gap_after(|it| it.cluster.pause(NodeId::Controller(8), true)).unwrap();
    assert!(gap_ms <= 130 + 4 * SLOW_FSYNC / MILLISECOND, "{gap_ms} ms");
}
