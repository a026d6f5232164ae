//! Plans for crowded controllers, and for their satellites.

use crate::support::{railway, run_graph, run_programs, tangle};
use crate::tangles::{TICKS, ticks_without};
use flatten::{Block, Def, Graph, Output, Signal};
use machine::{Op, Value};
use planner::cycles::critical_cycles;
use planner::{Options, Placement, RECIPES, plan};
use railway::Kind;
use std::collections::BTreeSet;

/// A tangle whose first controller also saves hundreds of streams from sixty further controllers.
fn crowded_tangle(seed: u64) -> (Graph, Placement) {
    let (mut graph, Placement { controllers, mut of_block, .. }) = tangle(seed);
    let mut add = |graph: &mut Graph, def, controller| {
        let block = graph.blocks.len() as u32;
        graph.blocks.push(Block { names: vec![format!("b{block}")], is_input: false });
        of_block.push(controller);
        graph.signals.push(Signal { def, block });
        (graph.signals.len() as u32 - 1, block)
    };
    let others = controllers.len() as u32..controllers.len() as u32 + 60;
    for controller in others.clone() {
        let memory = Def::Pre { of: graph.signals.len() as u32, initial: Value::defined(1) };
        let (source, _) = add(&mut graph, memory, controller);
        for _ in 0..6 {
            let (signal, block) =
                add(&mut graph, Def::Apply { op: Op::Xor, args: [source; 3], site: 0 }, 0);
            let column = trace::Column { name: format!("s{signal}"), kind: trace::Kind::INT };
            graph.outputs.push(Output { column, signal, block });
        }
    }
    (graph, Placement::numbered(others.end, of_block))
}

#[test]
fn layers_change_no_value_worsen_no_cycle_and_make_no_stream_need_another_controller() {
    let mut coarser = 0;
    for seed in 0..500 {
        let ((graph, placement), (small, its_placement)) = (crowded_tangle(seed), tangle(seed));
        let exact = plan(&small, &its_placement, &Options::textbook()).unwrap();
        let plan = plan(&graph, &placement, &Options::textbook()).unwrap();
        coarser += usize::from(plan.stages.stages.len() < exact.stages.stages.len() + 120);
        assert_eq!(run_programs(&plan.programs, TICKS, None), run_graph(&graph, TICKS), "{seed}");
        for critical in critical_cycles(plan.stages.stages.len(), &plan.stages.hop_arcs()) {
            assert!(
                critical.cycle.cost * plan.cycles[0].delays
                    <= plan.cycles[0].hops * critical.cycle.delays,
                "{seed}"
            );
        }
        for down in 0..its_placement.controllers.len() {
            let streams = run_programs(&plan.programs, TICKS, Some(down));
            let owed = ticks_without(&graph, &placement, down as u32);
            let runs_on = |(saved, owed): (&Vec<_>, usize)| owed < TICKS || saved.len() == TICKS;
            assert!(streams.iter().zip(owed).all(runs_on), "{seed}");
        }
    }
    assert!(coarser >= 20, "only {coarser} tangles were cut into layers");
}

#[test]
fn an_interlocking_has_a_few_stages_for_each_field_controller_whatever_its_routes() {
    let (graph, placement) = railway(Kind::Country, 400, 1);
    let stages = plan(&graph, &placement, &Options::textbook()).unwrap().stages;
    let name = |it: u32| &placement.controllers[it as usize];
    let central = stages.stages.iter().filter(|it| name(it.controller).starts_with("ixl"));
    let (count, reads) =
        (central.clone().count(), central.map(|it| it.inputs.len()).sum::<usize>());
    assert!(count < 5 * 400 && reads < 20 * 400, "{count} stages, {reads} reads");
}

#[test]
fn no_cycle_passes_a_field_controller_and_its_sensors_travel_as_one_row() {
    for seed in 1..=3 {
        let (graph, placement) = railway(Kind::Country, 200, seed);
        let stages = plan(&graph, &placement, &Options::default()).unwrap().stages;
        let controller = |stage| stages.stage(stage).controller;
        let is_field = |stage| placement.controllers[controller(stage) as usize].starts_with('c');
        let arcs = stages.hop_arcs();
        let reports = arcs.iter().filter(|it| is_field(it.from) && it.cost > 0);
        let reports = BTreeSet::from_iter(reports.map(|it| it.from));
        let field = placement.controllers.iter().filter(|it| it.starts_with('c'));
        assert_eq!(reports.len(), field.count());
        for report in reports {
            assert!(stages.stage(report).inputs.iter().all(|it| stages.is_sensor(it.from)));
        }
        for critical in critical_cycles(stages.stages.len(), &arcs) {
            assert!(
                critical.cycle.cost < critical.cycle.delays,
                "interlockings have time to spare"
            );
        }
    }
}

/// Checks the cycles within each group of so many interlockings.
fn assert_two_delays_for_each_hop(group_size: u32) {
    let mut crossing = 0;
    for seed in 1..=4 {
        let (graph, placement) = railway(Kind::Country, 400, seed);
        let stages = plan(&graph, &placement, &Options::default()).unwrap().stages;
        let bit = |stage| {
            let name = &placement.controllers[stages.stage(stage).controller as usize];
            name.strip_prefix("ixl").map_or(0, |number| 1 << number.parse::<u32>().unwrap())
        };
        let all: u32 = stages.ids().map(bit).fold(0, |all, it| all | it);
        for group in (0..=all).filter(|it| it.count_ones() == group_size) {
            let mut arcs = stages.hop_arcs();
            arcs.retain(|it| bit(it.from) & group != 0 && bit(it.to) & group != 0);
            for critical in critical_cycles(stages.stages.len(), &arcs) {
                let (hops, delays) = (critical.cycle.cost, critical.cycle.delays);
                assert!(delays >= 2 * hops, "seed {seed}: {hops} hops have {delays} delays");
                crossing += usize::from(hops > 0);
            }
        }
    }
    assert!(crossing > 0, "no cycle passes two interlockings");
}

#[test]
fn a_cycle_between_two_interlockings_has_two_delays_for_each_hop() {
    assert_two_delays_for_each_hop(2);
}

#[test]
fn a_cycle_through_three_interlockings_has_two_delays_for_each_hop() {
    assert_two_delays_for_each_hop(3);
}

#[test]
fn every_recipe_can_be_laid_over_the_shadows_of_centres() {
    let (graph, placement) = railway(Kind::Country, 50, 1);
    for recipe in RECIPES.concat() {
        let options = Options { shadow_recipe: Some(recipe), ..Options::default() };
        plan(&graph, &placement, &options).unwrap_or_else(|error| panic!("{recipe:?}: {error}"));
    }
}
