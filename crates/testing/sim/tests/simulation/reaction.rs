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
    // The first row that leaves a controller waits until its reader has started too.
    assert_eq!(shared.times_ns[1..101], y.times_ns[1..101]);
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

/// Runs `count` controllers for 16 s, with an early restart that fills the windows. Each has the inputs `x` and `wide`, and an
/// output `y` with this equation, in which `#` stands for its own number and `@` for its partner's. Returns the times
/// from the latch of an `x`, its own or its partner's, to the firing of each `y`.
fn waits_ns(count: usize, equation: &str, sensor_of: fn(usize) -> usize) -> Vec<u64> {
    let each = |text: &str, between| {
        let own =
            |it: usize| text.replace('#', &it.to_string()).replace('@', &(it ^ 1).to_string());
        Vec::from_iter((0..count).map(own)).join(between)
    };
    let (inputs, outputs) = (each("x#: int; wide#: bool^20", "; "), each("y#: int", "; "));
    let text = format!("node main({inputs}) returns ({outputs}); let {} tel", each(equation, " "));
    let graph = flatten::flatten(&lustre::load_text("pairs.lus", &text, None).unwrap()).unwrap();
    let rows = format!("signal,controller\n{}", each("x#,c#\nwide#,c#\ny#,c#", "\n"));
    let rows = trace::read_placement(rows.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    let options = Options { shadows: false, ..Options::default() };
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    let setup = Setup::standard(7, vec![vec![0; graph.inputs.len()]; 1_000]);
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.run_for(SECOND).unwrap();
    for node in (0..count as u32).map(NodeId::Controller) {
        cluster.kill(node);
        cluster.start(node);
        cluster.run_for(100 * MILLISECOND).unwrap();
    }
    cluster.run_to(800, SECOND).unwrap();
    let waits = (0..count).flat_map(|own| {
        let name = format!("x{}", sensor_of(own));
        let input = graph.inputs.iter().position(|it| it.column.name == name).unwrap();
        let made =
            cluster.saved().made_ns(crate::support::stream(&graph, &format!("y{own}")) as u32);
        let latched = &cluster.saved().inputs[input].latched_ns;
        (400..800).map(move |tick| made[tick] - latched[tick])
    });
    waits.collect()
}

#[test]
fn a_stage_that_reads_many_sensors_of_one_neighbour_follows_its_own_by_one_trigger() {
    let equation = "y# = x# + (0 -> if pre wide@ = true^20 then 1 else pre y@);";
    let waits = waits_ns(8, equation, |own| own);
    let long = waits.iter().filter(|&&it| it > 30 * MILLISECOND).count();
    assert!(long < waits.len() / 50, "{long} of {} readings waited for two triggers", waits.len());
}

#[test]
fn a_stage_that_passes_nothing_on_follows_a_neighbour_sooner_than_one_that_keeps_a_cadence() {
    let equations = ["y# = x@ + 1;", "y# = x@ + (0 -> pre (0 -> pre (0 -> pre y@)));"];
    let [last, passed_on] = equations.map(|equation| {
        let waits = waits_ns(24, equation, |own| own ^ 1);
        waits.iter().filter(|&&it| it > 28 * MILLISECOND).count()
    });
    assert!(3 * last < 2 * passed_on, "{last} and {passed_on} readings waited for over 28 ms");
}
