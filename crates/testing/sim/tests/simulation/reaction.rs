//! How soon an output follows its input, in virtual time.

use planner::{Options, Placement};
use port::NodeId;
use railway::Kind;
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};

/// Only `total` stays on controller 0. The others leave it, or are made from what does.
const MODEL: &str = "
node main(x, y: int) returns (total, shared, far: int);
let
  total = (x + (0 -> pre total)) mod 1000;
  shared = (y + (0 -> pre shared)) mod 1000;
  far = shared + 1;
tel";

fn running() -> (Cluster, lustre::Model) {
    let model = lustre::load_text("local.lus", MODEL, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let placement = Placement::numbered(2, vec![0, 0, 0, 0, 1]);
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live((0..100).map(|value| vec![value, value]).collect());
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(7, Vec::new()) };
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.run_for(3 * SECOND).unwrap();
    (cluster, model)
}

#[test]
fn an_output_is_saved_with_its_controllers_input_and_a_neighbours_output_after_it() {
    let (cluster, _) = running();
    let [x, y] = &cluster.saved().inputs[..] else { panic!("there are two inputs") };
    let [total, shared, far] = &cluster.saved().outputs[..] else { panic!("and three streams") };
    assert_eq!(total.times_ns[..100], x.times_ns[..100]);
    assert_eq!(shared.times_ns[..100], y.times_ns[..100]);
    assert!(far.times_ns.iter().zip(&y.times_ns).all(|(output, input)| output > input));
}

#[test]
fn inputs_that_a_crash_takes_before_they_commit_leave_no_trace_in_any_stream() {
    let (mut cluster, model) = running();
    let victim = NodeId::Controller(0);
    let recorders = [0, 1, 2].map(|seat| NodeId::Recorder { zone: 0, seat });
    for round in 0..20 {
        recorders.into_iter().for_each(|recorder| cluster.kill(recorder));
        cluster.run_for((30 + 7 * round) * MILLISECOND).unwrap();
        cluster.kill(victim);
        cluster.wipe_port(victim);
        recorders.into_iter().chain([victim]).for_each(|node| cluster.start(node));
        let saved = cluster.saved().outputs[0].values.len() as u64;
        cluster.run_to(saved + 30, 5 * SECOND).unwrap();
    }
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn once_every_window_has_filled_a_signal_still_follows_its_sensor_by_one_trigger() {
    let (mut cluster, graph) = crate::support::railway(Kind::Line, 24, &Options::default());
    cluster.run_for(3 * SECOND).unwrap();
    cluster.kill(NodeId::Controller(12));
    cluster.start(NodeId::Controller(12));
    cluster.run_to(1_000, SECOND).unwrap();
    let times =
        |name: String| &cluster.saved().outputs[crate::support::stream(&graph, &name)].times_ns;
    let lags = (0..24).flat_map(|section| {
        let [track, signal] = ["occupied", "aspect"].map(|it| times(format!("{it}_{section}")));
        (500..1_000).map(|tick| signal[tick] - track[tick])
    });
    let late = lags.filter(|&lag| lag > 30 * MILLISECOND).count();
    assert!(late < 24 * 500 / 4, "{late}");
}

#[test]
fn in_calm_running_under_two_ticks_in_a_hundred_come_a_trigger_late() {
    for kind in [Kind::Line, Kind::Ring] {
        let (mut cluster, graph) = crate::support::railway(kind, 24, &Options::default());
        cluster.run_for(3 * SECOND).unwrap();
        cluster.kill(NodeId::Controller(12));
        cluster.start(NodeId::Controller(12));
        cluster.run_to(800, SECOND).unwrap();
        let signals = (0..24).map(|it| crate::support::stream(&graph, &format!("aspect_{it}")));
        let pairs = signals.flat_map(|it| cluster.saved().made_ns(it as u32)[300..800].windows(2));
        let late = pairs.filter(|it| it[1] - it[0] > 30 * MILLISECOND).count();
        assert!(late < 24 * 500 / 50, "{kind}: {late}");
    }
}
