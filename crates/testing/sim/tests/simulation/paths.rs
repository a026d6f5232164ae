//! Reaction over long same-tick paths, in virtual time, against what the planner predicts.

use planner::report::Subject;
use planner::{Options, Placement};
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, SECOND, Setup, check};

/// The rate, the reaction of the path's last stream, and the longest predicted reaction.
fn emergency_stop(hops: usize, shadows: bool) -> (f64, f64, f64) {
    let railway = Railway::new(Kind::Emergency, hops + 1, 1).unwrap();
    let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
    let graph = &flatten::flatten(&model).unwrap();
    let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref());
    let placement = &Placement::from_rows(graph, &rows.unwrap()).unwrap();
    let options = &Options { shadows, ..Options::default() };
    let plan = &planner::plan(graph, placement, options).unwrap();
    let predicted = Subject { graph, placement, options, plan }.report(None).longest_reaction;

    let inputs = Inputs::Sets(random_models::Case::new(1).inputs(&model.inputs(), 50));
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(5, Vec::new()) };
    let mut cluster = Cluster::new(plan.programs.clone(), setup);
    cluster.run_to(100, 10 * SECOND).unwrap();
    let from_ns = cluster.now_ns();
    cluster.run_for(8 * SECOND).unwrap();
    check::equals_reference(&cluster, &model).unwrap();
    let last = graph.outputs.iter().position(|it| it.column.name == format!("stop_{hops}"));
    let rates = cluster.saved().outputs.iter().map(|it| it.rate_hz(from_ns));
    let ms = sim::reaction_ms(&cluster, graph, last.unwrap(), from_ns);
    (rates.fold(f64::MAX, f64::min), ms as f64, predicted.unwrap().ms)
}

#[test]
fn an_emergency_stop_arrives_in_time_and_costs_no_rate() {
    for (hops, most_ms) in [(25, 150.0), (300, 400.0)] {
        let (hertz, ms, predicted_ms) = emergency_stop(hops, true);
        assert!(
            hertz > 49.5 && ms <= most_ms && ms < 1.2 * predicted_ms,
            "{hops}: {hertz} Hz, {ms} ms, not {predicted_ms}"
        );
    }
    assert!(emergency_stop(25, false).1 > 250.0);
}
