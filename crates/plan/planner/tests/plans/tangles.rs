//! Properties of the plans for thousands of small random graphs.

use crate::support::{run_graph, run_programs, tangle};
use flatten::{Def, Graph};
use planner::cycles::{TimedArc, critical_cycles};
use planner::report::Subject;
use planner::{Options, Placement, RECIPES, plan};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::collections::HashSet;

const SEEDS: u64 = 3_000;
pub const TICKS: usize = 24;

#[test]
fn programs_compute_what_the_graph_does() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let (graph, placement) = tangle(seed);
        // Choosing shadows takes simulations, so fewer plans have them.
        let standard = Options { shadows: seed % 5 == 0, ..Options::default() };
        let recipes = RECIPES.concat();
        let shadow_recipe = Some(recipes[seed as usize % recipes.len()]);
        let forced = Options { shadow_recipe, ..Options::default() };
        for options in [Options::textbook(), standard, forced] {
            let plan = plan(&graph, &placement, &options).unwrap_or_else(|e| panic!("{seed}: {e}"));
            assert_eq!(
                run_programs(&plan.programs, TICKS, None),
                run_graph(&graph, TICKS),
                "{seed}"
            );
        }
    });
}

#[test]
fn grouping_makes_no_cycle_worse_than_the_models_worst() {
    for seed in 0..SEEDS {
        let (graph, placement) = tangle(seed);
        let plan = plan(&graph, &placement, &Options::textbook()).unwrap();
        for critical in critical_cycles(plan.stages.stages.len(), &plan.stages.hop_arcs()) {
            let (ours, models) = (critical.cycle, &plan.cycles[0]);
            assert!(ours.cost * models.delays <= models.hops * ours.delays, "{seed}");
        }
    }
}

/// How many ticks of each output the model can compute with nothing from `down`.
pub fn ticks_without(graph: &Graph, placement: &Placement, down: u32) -> Vec<usize> {
    let mut ticks = vec![TICKS; graph.signals.len()];
    let mut before = Vec::new();
    while before != ticks {
        before.clone_from(&ticks);
        for (signal, id) in graph.signals.iter().zip(0..) {
            let delay = usize::from(matches!(signal.def, Def::Pre { .. }));
            let fed = signal.def.operands().iter().map(|&of| ticks[of as usize] + delay);
            let own = if placement.of_signal(graph, id) == down { 0 } else { TICKS };
            ticks[id as usize] = fed.fold(own, usize::min);
        }
    }
    graph.outputs.iter().map(|output| ticks[output.signal as usize]).collect()
}

#[test]
fn no_stream_waits_for_a_controller_sooner_than_the_model_does() {
    for seed in 0..SEEDS {
        let (graph, placement) = tangle(seed);
        let options = Options { shadows: false, ..Options::default() };
        let plan = plan(&graph, &placement, &options).unwrap();
        for down in 0..placement.controllers.len() {
            let streams = run_programs(&plan.programs, TICKS, Some(down));
            let owed = ticks_without(&graph, &placement, down as u32);
            assert!(streams.iter().zip(owed).all(|(saved, owed)| saved.len() >= owed), "{seed}");
        }
    }
}

/// The most cost per delay over all simple cycles, by trying each.
fn worst_by_search(arcs: &[TimedArc], path: &mut Vec<u32>, cost: u32, delays: u32) -> f64 {
    let mut worst = 0.0f64;
    let at = path[path.len() - 1];
    for arc in arcs.iter().filter(|arc| arc.from == at) {
        let (cost, delays) = (cost + arc.cost, delays + arc.delay);
        if arc.to == path[0] {
            worst = worst.max(f64::from(cost) / f64::from(delays));
        } else if !path.contains(&arc.to) {
            path.push(arc.to);
            worst = worst.max(worst_by_search(arcs, path, cost, delays));
            path.pop();
        }
    }
    worst
}

#[test]
fn howard_finds_the_cycle_that_trying_all_finds() {
    for seed in 0..SEEDS {
        let mut rng = StdRng::seed_from_u64(seed);
        let vertices = rng.random_range(1..9);
        let arcs: Vec<TimedArc> = (0..rng.random_range(0..20))
            .map(|_| {
                let [from, to] = [(); 2].map(|()| rng.random_range(0..vertices));
                let delay = rng.random_range(u32::from(to <= from)..4);
                TimedArc { from, to, cost: rng.random_range(0..6), delay }
            })
            .collect();
        let searched = (0..vertices).map(|start| worst_by_search(&arcs, &mut vec![start], 0, 0));
        let found = critical_cycles(vertices as usize, &arcs)
            .into_iter()
            .map(|critical| critical.cycle.cost as f64 / critical.cycle.delays as f64);
        assert_eq!(found.fold(0.0, f64::max), searched.fold(0.0, f64::max), "{seed}");
    }
}

#[test]
fn automatic_placement_uses_every_controller_that_it_can() {
    for seed in 0..SEEDS / 4 {
        let (graph, _) = tangle(seed);
        let count = 1 + seed as usize % 24;
        let placement = Placement::automatic(&graph, count as u32).unwrap();
        let used: HashSet<u32> = placement.of_block.iter().copied().collect();
        assert_eq!(used.len(), count.min(graph.blocks.len()), "{seed}");
        plan(&graph, &placement, &Options::textbook()).unwrap();
    }
}

#[test]
fn every_plan_can_be_reported() {
    for seed in 0..40 {
        let (graph, placement) = &tangle(seed);
        let options = &Options::default();
        let plan = &plan(graph, placement, options).unwrap();
        let report = Subject { graph, placement, options, plan }.report(Some(0));
        let down = report.down.as_ref().unwrap();
        let listed = down.downstream.len() + down.held_back.len() + down.unaffected.len();
        assert_eq!(listed, graph.outputs.len(), "{seed}");
        assert!(report.keeps_promise && report.predicted_hz < 50.5, "{seed}: {report}");
    }
}
