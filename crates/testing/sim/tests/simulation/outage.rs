//! What an outage stops and what it does not, in virtual time.

use planner::{Options, Placement};
use port::NodeId;
use railway::Kind;
use sim::{Cluster, MILLISECOND, SECOND, Setup, check};

/// A chain 0 -> 1 -> 2 -> 3, a bystander on controller 3, and a region of its own on controller 4.
const MODEL: &str = "
node main(x: int) returns (a, b, c, d, late, bystander, apart: int);
let
  a = x + 1;
  b = a + 1;
  c = b + 1;
  d = c + 1;
  late = 0 -> pre (0 -> pre c);
  bystander = 0 -> pre bystander + 1;
  apart = 0 -> pre apart + 2;
tel";
const A: usize = 0;
const C: usize = 2;
const D: usize = 3;
const LATE: usize = 4;
const BYSTANDER: usize = 5;
const APART: usize = 6;
const VICTIM: NodeId = NodeId::Controller(2);
const LEAD: usize = 8;

fn running() -> (Cluster, lustre::Model) {
    let (mut cluster, model) = chain(LEAD);
    cluster.run_for(5 * SECOND).unwrap();
    (cluster, model)
}

fn chain(lead: usize) -> (Cluster, lustre::Model) {
    let model = lustre::load_text("chain.lus", MODEL, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let placement = Placement::numbered(5, vec![0, 0, 1, 2, 3, 3, 3, 4]);
    let options = Options { shadows: false, ride: lead as u32, ..Options::default() };
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let rows = (0..5_000).map(|tick| vec![tick]).collect();
    (Cluster::new(plan.programs, Setup::standard(7, rows)), model)
}

fn saved(cluster: &Cluster) -> Vec<usize> {
    cluster.saved().outputs.iter().map(|column| column.values.len()).collect()
}

#[test]
fn dependants_stop_after_what_they_can_compute_and_the_rest_runs_on() {
    let (mut cluster, model) = running();
    let before = saved(&cluster);
    cluster.kill(VICTIM);
    cluster.run_for(10 * SECOND).unwrap();
    let after = saved(&cluster);
    assert!(after[D] <= after[C] + 1 && after[C] <= before[C] + 2, "{before:?} {after:?}");
    assert_eq!(after[LATE], after[D] + 2);
    assert!(after[BYSTANDER] >= before[BYSTANDER] + 498 && after[APART] >= before[APART] + 498);
    let lead = after[A] - after[C];
    assert!((LEAD..2 * LEAD).contains(&lead), "one lead for the whole chain, not {lead}");

    cluster.start(VICTIM);
    cluster.run_to(1_000, SECOND).unwrap();
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn with_a_long_lead_upstream_rides_through_a_second_and_then_gives_it_back() {
    let (mut cluster, _) = chain(64);
    cluster.run_for(5 * SECOND).unwrap();
    let before = saved(&cluster);
    cluster.kill(VICTIM);
    cluster.run_for(SECOND).unwrap();
    cluster.start(VICTIM);
    assert!(saved(&cluster)[A] >= before[A] + 48);
    for _ in 0..15 {
        let earlier = saved(&cluster)[A];
        cluster.run_for(SECOND).unwrap();
        assert!(saved(&cluster)[A] >= earlier + 40);
    }
    let after = saved(&cluster);
    assert!(after[A] <= after[D] + 15, "{after:?}");
}

#[test]
fn a_restart_replays_faster_than_the_clock() {
    let (mut cluster, _) = running();
    for _ in 0..20 {
        let from_ns = cluster.now_ns();
        cluster.kill(VICTIM);
        cluster.start(VICTIM);
        cluster.run_for(1_130 * MILLISECOND).unwrap();
        let gaps = cluster.saved().outputs.iter().map(|column| column.longest_gap_ns(from_ns));
        assert!(gaps.max().unwrap() <= 250 * MILLISECOND);
    }
}

#[test]
fn a_sensor_beside_a_cycle_rides_through_after_a_cold_start_too() {
    let mut cluster = cycles(LEAD);
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.wipe_port(node);
    }
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(5 * SECOND).unwrap();
    cluster.kill(VICTIM);
    cluster.run_for(5 * SECOND).unwrap();
    let [a, .., echo] = saved(&cluster)[..] else { panic!("there are four streams") };
    assert!(echo >= a + LEAD, "{echo} {a}");
}

/// Controller 0 has a sensor and its echo, and is on a cycle with 1, which is on one with 2.
fn cycles(lead: usize) -> Cluster {
    let text = "
node main(x: int) returns (a, b, c, echo: int);
let
  a = x + (0 -> pre b mod 7);
  b = 0 -> pre a + pre c mod 7;
  c = 0 -> pre b;
  echo = x;
tel";
    let graph = flatten::flatten(&lustre::load_text("cycle.lus", text, None).unwrap()).unwrap();
    let placement = Placement::numbered(3, vec![0, 0, 1, 2, 0]);
    let options = Options { shadows: false, ride: lead as u32, ..Options::default() };
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let mut cluster = Cluster::new(plan.programs, Setup::standard(7, vec![vec![1]; 5_000]));
    cluster.run_for(60 * SECOND).unwrap();
    cluster
}

#[test]
fn a_restart_keeps_the_lead_taken_in_an_earlier_outage() {
    for (lead, after_ms) in [(LEAD, 250), (LEAD, 1_000), (64, 1_000)] {
        let mut cluster = cycles(lead);
        cluster.kill(VICTIM);
        cluster.run_for(2 * SECOND).unwrap();
        cluster.start(VICTIM);
        cluster.run_for(after_ms * MILLISECOND).unwrap();
        let from_ns = cluster.now_ns();
        cluster.kill(NodeId::Controller(0));
        cluster.start(NodeId::Controller(0));
        cluster.run_for(15 * SECOND).unwrap();
        let gaps = cluster.saved().outputs.iter().map(|column| column.longest_gap_ns(from_ns));
        assert!(gaps.max().unwrap() <= 250 * MILLISECOND, "{lead} {after_ms}");
        let gap_ns = cluster.saved().outputs[3].longest_gap_ns(from_ns + 20 * MILLISECOND);
        assert!(gap_ns <= 160 * MILLISECOND, "{lead} {after_ms}: {gap_ns}");
        let [a, .., echo] = saved(&cluster)[..] else { panic!("there are four streams") };
        assert!(echo <= a + 5, "{lead} {after_ms}: {echo} {a}");
    }
}

#[test]
fn sensors_ride_through_after_the_restart_of_a_controller_with_a_cycle_of_shadows() {
    let (mut cluster, graph) = crate::support::railway(Kind::Routes, 12, &Options::default());
    cluster.run_for(40 * SECOND).unwrap();
    for controller in (0..12).map(NodeId::Controller) {
        cluster.kill(controller);
        cluster.start(controller);
    }
    cluster.run_for(5 * SECOND).unwrap();
    cluster.kill(VICTIM);
    cluster.run_for(5 * SECOND).unwrap();
    let saved = saved(&cluster);
    let stream = |name| crate::support::stream(&graph, name);
    assert!(saved[stream("occupied_1")] >= saved[stream("check_2")] + LEAD, "{saved:?}");
}

#[test]
fn upstream_runs_its_whole_lead_at_its_usual_rate_however_soon_after_a_start_or_restart() {
    for (is_restart, after_ms) in [(false, 0), (false, 400), (true, 0), (true, 150), (true, 2_000)]
    {
        let (mut cluster, _) = chain(LEAD);
        if is_restart {
            cluster.run_for(20 * SECOND).unwrap();
            for controller in (0..4).map(NodeId::Controller) {
                cluster.kill(controller);
                cluster.start(controller);
            }
        }
        cluster.run_for(after_ms * MILLISECOND).unwrap();
        cluster.kill(VICTIM);
        cluster.run_for(2 * SECOND).unwrap();
        let saved = saved(&cluster);
        assert!(saved[A] >= saved[C] + LEAD, "{is_restart} {after_ms}: {saved:?}");
        let times = &cluster.saved().outputs[A].times_ns[saved[A] - LEAD..];
        let time_ms = (times[LEAD - 1] - times[0]) / MILLISECOND;
        assert!(time_ms <= 20 * LEAD as u64 + 10, "{is_restart} {after_ms}: {time_ms} ms");
    }
}

#[test]
fn restarts_beside_a_dead_consumer_add_no_lead() {
    let (mut cluster, _) = running();
    cluster.kill(VICTIM);
    cluster.run_for(SECOND).unwrap();
    let before = saved(&cluster)[A];
    for controller in [1, 0, 1, 1, 0].map(NodeId::Controller) {
        cluster.kill(controller);
        cluster.wipe_port(controller);
        cluster.start(controller);
        cluster.run_for(3 * SECOND).unwrap();
    }
    assert_eq!(saved(&cluster)[A], before);
}

#[test]
fn after_a_stall_of_any_length_streams_keep_four_fifths_and_no_lead_is_left_in_two_seconds() {
    let bare = Options { shadows: false, ..Options::default() };
    let plans = [Kind::Line, Kind::Junctions, Kind::Reconvergent, Kind::Ring, Kind::BunchedRing]
        .map(|kind| (kind, Options::default(), 50.0));
    let plans = plans.into_iter().chain([(Kind::Routes, bare, 12.5)]);
    for ((kind, options, bound_hz), size) in plans.flat_map(|it| [(it, 40), (it, 96)]) {
        let (mut cluster, graph) = crate::support::railway(kind, size, &options);
        // Far along a line, the stall itself arrives as seconds of short gaps.
        let share = if kind == Kind::Line && size > 40 { 0.75 } else { 0.8 };
        cluster.run_for(5 * SECOND).unwrap();
        for outage_ms in [100, 1_000, 4_000] {
            let from_ns = cluster.now_ns();
            cluster.pause(VICTIM, true);
            cluster.run_for(outage_ms * MILLISECOND).unwrap();
            cluster.pause(VICTIM, false);
            cluster.run_for(2 * SECOND).unwrap();
            let saved = saved(&cluster);
            for section in 0..size {
                let [track, signal] = ["occupied", "aspect"].map(|stem| {
                    saved[crate::support::stream(&graph, &format!("{stem}_{section}"))]
                });
                assert!(track <= signal + 5, "{kind} {outage_ms}: {track} {signal}");
            }
            cluster.run_for(2 * SECOND).unwrap();
            for stream in &cluster.saved().outputs {
                let ticks = stream.fewest_in(2 * SECOND, stream.resumed_ns(from_ns));
                let keeps_up = ticks.is_none_or(|ticks| ticks as f64 >= share * 2.0 * bound_hz);
                assert!(keeps_up, "{kind} {outage_ms}: {ticks:?}");
            }
        }
    }
}

#[test]
fn triggers_that_are_slept_through_cost_no_tick_as_far_as_the_bank_holds_them() {
    let ticks_after_pauses = |pause_ms| {
        let (mut cluster, _) = crate::support::railway(Kind::Line, 12, &Options::default());
        cluster.run_for(2 * SECOND).unwrap();
        for _ in 0..20 {
            cluster.pause(VICTIM, true);
            cluster.run_for(pause_ms * MILLISECOND).unwrap();
            cluster.pause(VICTIM, false);
            cluster.run_for((500 - pause_ms) * MILLISECOND).unwrap();
        }
        saved(&cluster).into_iter().min().unwrap()
    };
    let calm = ticks_after_pauses(0);
    assert!(ticks_after_pauses(40) + 1 >= calm);
    // Each pause takes ten triggers, and the bank holds three beside the one that ends it.
    assert!(ticks_after_pauses(200) + 20 * 7 <= calm + 5);
}

#[test]
fn a_short_stall_of_many_controllers_opens_no_longer_gap_anywhere() {
    for kind in [Kind::Line, Kind::Junctions, Kind::Reconvergent] {
        let (mut cluster, _) = crate::support::railway(kind, 96, &Options::default());
        cluster.run_for(6 * SECOND).unwrap();
        let from_ns = cluster.now_ns();
        for (is_paused, time_ms) in [(true, 100), (false, 3_000)] {
            (40..46).for_each(|it| cluster.pause(NodeId::Controller(it), is_paused));
            cluster.run_for(time_ms * MILLISECOND).unwrap();
        }
        let gaps = cluster.saved().outputs.iter().map(|column| column.longest_gap_ns(from_ns));
        // The paused controllers' own gap also has the wait for their next trigger and commit.
        let gap_ms = gaps.max().unwrap() / MILLISECOND;
        assert!(gap_ms <= 150, "{kind}: {gap_ms}");
    }
}

#[test]
fn a_lead_drains_no_faster_than_leaves_every_stream_four_fifths_of_its_bound() {
    let options = Options { shadows: false, ..Options::default() };
    let (mut cluster, _) = crate::support::railway(Kind::Clique, 72, &options);
    cluster.run_for(5 * SECOND).unwrap();
    for victim in 0..36 {
        cluster.kill(NodeId::Controller(victim));
        cluster.run_for(u64::from(victim % 4) * 60 * MILLISECOND).unwrap();
        cluster.start(NodeId::Controller(victim));
        cluster.run_for(150 * MILLISECOND).unwrap();
    }
    cluster.run_for(SECOND).unwrap();
    for _ in 0..2 {
        let before = saved(&cluster);
        cluster.run_for(5 * SECOND).unwrap();
        let fewest = saved(&cluster).iter().zip(before).map(|(after, before)| after - before).min();
        assert!(fewest >= Some(200), "{fewest:?}");
    }
}

#[test]
fn a_region_with_no_rate_to_spare_has_no_lead_left_after_an_outage_or_a_cold_start() {
    let options = Options { shadows: false, ..Options::default() };
    let (mut cluster, graph) = crate::support::railway(Kind::Clique, 128, &options);
    let [track, signal] =
        ["occupied_9", "aspect_9"].map(|name| crate::support::stream(&graph, name));
    cluster.run_for(4 * SECOND).unwrap();
    for victims in [vec![VICTIM], cluster.nodes()] {
        victims.iter().for_each(|&node| cluster.kill(node));
        victims.iter().for_each(|&node| cluster.wipe_port(node));
        cluster.run_for(2 * SECOND).unwrap();
        victims.iter().for_each(|&node| cluster.start(node));
        cluster.run_for(2 * SECOND).unwrap();
        let saved = saved(&cluster);
        assert!(saved[track] <= saved[signal] + 3, "{} {}", saved[track], saved[signal]);
    }
}
