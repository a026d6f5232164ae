//! Bulk data and slow disks, in virtual time: the rate holds, comes back, and values stay right.

use planner::{Options, Placement};
use port::NodeId;
use railway::{Kind, Load, Railway};
use sim::{Cluster, Inputs, MILLISECOND, Noise, SECOND, Setup, check};

const CONTROLLERS: usize = 4;

fn running(load: Load, fsync_ms: u64) -> (Cluster, lustre::Model) {
    running_with(load, fsync_ms, false)
}

fn running_with(load: Load, fsync_ms: u64, standby: bool) -> (Cluster, lustre::Model) {
    let railway = Railway::with_load(Kind::Line, load, CONTROLLERS, 1).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref());
    let placement = Placement::from_rows(&graph, &rows.unwrap()).unwrap();
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live(random_models::Case::new(1).inputs(&model.inputs(), 50));
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(7, Vec::new()) };
    let mut cluster = Cluster::with_standbys(plan.programs, setup, standby);
    cluster.set_fsync(fsync_ms * MILLISECOND);
    cluster.run_for(4 * SECOND).unwrap();
    (cluster, model)
}

fn holds_the_rate(load: Load, fsync_ms: u64) {
    let (mut cluster, model) = running(load, fsync_ms);
    let hertz = cluster.slowest_hz(6 * SECOND).unwrap();
    assert!(hertz >= 48.5, "{hertz} Hz");
    let from_ns = cluster.now_ns();
    for victim in [0, 1].map(NodeId::Controller) {
        cluster.kill(victim);
        cluster.start(victim);
        cluster.run_on(50, 2 * SECOND).unwrap();
    }
    let gap_ns = cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(from_ns)).max();
    assert!(gap_ns <= Some((300 + 6 * fsync_ms) * MILLISECOND), "{gap_ns:?}");
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn slow_disks_cost_no_rate() {
    [30, 100].into_iter().for_each(|fsync_ms| holds_the_rate(Load::default(), fsync_ms));
}

#[test]
fn wide_rows_cost_no_rate_even_on_slow_disks() {
    [1, 100].into_iter().for_each(|fsync_ms| holds_the_rate(Kind::Wide.load(), fsync_ms));
}

#[test]
fn thousands_of_outputs_on_one_controller_cost_no_rate() {
    holds_the_rate(Load { width: 640 * 8 / CONTROLLERS, ..Kind::FanIn.load() }, 1);
}

#[test]
fn a_table_that_a_neighbour_reads_costs_no_rate_and_only_its_changes_cross_the_link() {
    holds_the_rate(Kind::Table.load(), 1);
    let (mut cluster, _) = running(Kind::Table.load(), 1);
    let before = cluster.traffic().links;
    cluster.run_for(SECOND).unwrap();
    let per_tick = (cluster.traffic().links - before) / 50;
    assert!(per_tick < 2 * Kind::Table.load().width as u64, "{per_tick}");
}

#[test]
fn a_megabyte_of_state_costs_no_rate_and_mostly_its_changes_are_logged() {
    let load = Load { width: 125_000, receivers: 0, ..Kind::Table.load() };
    let (mut cluster, _) = running(load, 1);
    let before = cluster.traffic().logs;
    assert!(cluster.slowest_hz(2 * SECOND).unwrap() >= 48.5);
    assert!(cluster.traffic().logs - before < 1 << 20);
}

/// A reader that restarts meets old runs that build on rows which it has never had, and the table's
/// home restarts from whole snapshots and from changes to them.
#[test]
fn changes_to_a_table_stay_right_through_restarts_on_a_medium_that_repeats_old_samples() {
    [false, true].into_iter().for_each(survives_restarts);
}

fn survives_restarts(standby: bool) {
    let load = Load { width: 1_500, is_saved: true, receivers: 2, ..Kind::Table.load() };
    let (mut cluster, model) = running_with(load, 1, standby);
    cluster.set_noise(Noise { lost: 0.1, echoed: 0.5, echo_ns: SECOND, ..Noise::default() });
    for round in 0..60 {
        let instance = if standby && round % 2 == 1 { NodeId::Standby } else { NodeId::Controller };
        let victim = instance(round % 3);
        cluster.kill(victim);
        cluster.run_for(u64::from(round % 4) * 50 * MILLISECOND).unwrap();
        cluster.start(victim);
        cluster.run_for(u64::from(round) * 17 * MILLISECOND).unwrap();
    }
    cluster.set_noise(Noise::default());
    cluster.run_on(50, 5 * SECOND).unwrap();
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn a_controller_reports_the_rates_of_its_streams_and_triggers_and_a_pause_does_not_show() {
    for (fsync_ms, expected) in [(1, 48.0..52.0), (400, 10.0..25.0)] {
        let (mut cluster, _) = running(Load::default(), fsync_ms);
        cluster.run_for(10 * SECOND).unwrap();
        cluster.pause(NodeId::Controller(0), true);
        cluster.run_for(700 * MILLISECOND).unwrap();
        cluster.pause(NodeId::Controller(0), false);
        cluster.run_for(SECOND).unwrap();
        let speeds = cluster.health(1).unwrap().speeds;
        let (triggers, streams) = speeds.split_first().unwrap();
        assert!(triggers.buffer.is_none() && (49.0..51.0).contains(&triggers.hertz()));
        let slowest = streams.iter().map(|it| it.hertz()).fold(f64::MAX, f64::min);
        assert!(expected.contains(&slowest), "{speeds:?}");
    }
}

#[test]
fn rows_that_are_logged_for_a_standby_cost_no_rate() {
    for kind in [Kind::Wide, Kind::Table] {
        let hertz = running_with(kind.load(), 1, true).0.slowest_hz(4 * SECOND).unwrap();
        assert!(hertz >= 48.5, "{kind}: {hertz} Hz");
    }
}
