//! Rates and placements of generated railways. Rates are simulated, so they do not vary.

use crate::support::railway;
use clap::ValueEnum;
use planner::report::Subject;
use planner::{Conditions, Options, Placement, Recipe, plan, predict};
use railway::Kind;

const CONTROLLERS: usize = 96;

fn options() -> Options {
    Options { shadows: false, ..Options::default() }
}

fn share_of_bound(kind: Kind, options: Options) -> f64 {
    let (graph, placement) = railway(kind, CONTROLLERS, 1);
    let plan = plan(&graph, &placement, &options).unwrap();
    predict::rates(&plan.stages, &options, predict::THOROUGH / 10).hertz / plan.bound_hz
}

#[test]
fn every_kind_keeps_the_promise_without_shadows() {
    for &kind in Kind::value_variants() {
        let share = share_of_bound(kind, options());
        assert!(share >= 0.8, "{kind}: {share}");
    }
}

#[test]
fn racing_copies_lift_what_no_budget_can_gather() {
    let conditions = Conditions { jitter_ms: 5.0, ..Conditions::default() };
    for kind in [Kind::Junctions, Kind::Mesh, Kind::Clique] {
        let [without, with] = [false, true]
            .map(|shadows| share_of_bound(kind, Options { shadows, conditions, ..options() }));
        assert!(without < 0.95 && with > 0.97, "{kind}: {without} {with}");
    }
}

#[test]
fn replicas_at_the_bridges_between_junctions_do_the_work_of_replicas_everywhere() {
    let (graph, placement) = railway(Kind::Junctions, 640, 1);
    let conditions = Conditions { network_ms: 4.0, ..Conditions::default() };
    let [few, graded, all] = [(2, 2), (2, 5), (5, 5)].map(|(replicas, at_bridges)| {
        let shadow_recipe =
            Some(Recipe { core: 0, with_halo: 0, replicas, at_bridges, of_hubs: 0 });
        let options = Options { conditions, shadow_recipe, ..Options::default() };
        let stages = plan(&graph, &placement, &options).unwrap().stages;
        (predict::rates(&stages, &options, predict::THOROUGH).hertz, stages.exports())
    });
    assert!(few.0 + 2.0 < graded.0 && graded.0 + 1.0 > all.0, "{few:?} {graded:?} {all:?}");
    assert!(10 * graded.1 < 7 * all.1, "{graded:?} {all:?}");
}

#[test]
fn paths_that_rejoin_collapse_without_sized_windows() {
    assert!(share_of_bound(Kind::Reconvergent, Options::textbook()) < 0.1);
    assert!(share_of_bound(Kind::Reconvergent, options()) > 0.99);
}

#[test]
fn a_long_cycle_beats_its_bound_however_its_delays_lie() {
    for kind in [Kind::Ring, Kind::BunchedRing] {
        assert!((1.4..2.0).contains(&share_of_bound(kind, options())), "{kind}");
    }
}

#[test]
fn the_longest_pause_outlasts_a_lap_of_a_bunched_ring() {
    let (graph, placement) = railway(Kind::BunchedRing, CONTROLLERS, 1);
    let plan = plan(&graph, &placement, &options()).unwrap();
    assert!(
        plan.programs.iter().all(|program| program.pacing.longest_pause as usize > CONTROLLERS)
    );
}

#[test]
fn a_broken_promise_is_reported_with_a_remedy_that_works() {
    let (graph, placement) = &railway(Kind::Mesh, CONTROLLERS, 1);
    let [one, two] = [1, 2].map(|triggers_per_tick| {
        let conditions = Conditions { medium_ms: 12.0, triggers_per_tick, ..Conditions::default() };
        let options = &Options { conditions, ..options() };
        let plan = &plan(graph, placement, options).unwrap();
        Subject { graph, placement, options, plan }.report(None).to_string()
    });
    assert!(
        one.contains("under 80% of the bound") && one.contains("--triggers-per-tick 2"),
        "{one}"
    );
    assert!(!two.contains("WARNING"), "{two}");
}

fn blocks_per_controller(placement: &Placement) -> Vec<usize> {
    let mut blocks = vec![0; placement.controllers.len()];
    placement.of_block.iter().for_each(|&controller| blocks[controller as usize] += 1);
    blocks
}

#[test]
fn automatic_placement_keeps_cycles_together() {
    for (kind, count, least_ratio) in [
        (Kind::Line, 96, 1.0),
        (Kind::Pairs, 48, 1.0),
        (Kind::Routes, 16, 1.0),
        (Kind::Ring, 96, 1.0 / 12.0),
        (Kind::Ring, 6, 1.0),
    ] {
        let (graph, _) = railway(kind, CONTROLLERS, 1);
        let placement = Placement::automatic(&graph, count).unwrap();
        let ratio = plan(&graph, &placement, &options()).unwrap().cycle_ratio;
        assert!(ratio >= least_ratio, "{kind} on {count}: {ratio}");
        assert!(!blocks_per_controller(&placement).contains(&0), "{kind} on {count}");
    }
}

#[test]
fn automatic_placement_is_even_where_no_cycle_objects() {
    let (graph, _) = railway(Kind::Line, CONTROLLERS, 1);
    let even = graph.blocks.len() / 8;
    let blocks = blocks_per_controller(&Placement::automatic(&graph, 8).unwrap());
    assert!(blocks.iter().all(|count| count.abs_diff(even) <= even / 5), "{blocks:?}");
}
