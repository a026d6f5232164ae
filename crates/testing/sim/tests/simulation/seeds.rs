//! A fixed set of seeds. `cargo run -p sim --example seeds SEED` replays one.

use rayon::prelude::*;
use sim::scenario::{self, Family, SHAPES, Scenario, Subject};
use std::collections::BTreeSet;
use std::sync::LazyLock;

const NETWORKS_OF_A_KIND: usize = 3;

fn hold(family: Family, standby: bool, seeds: impl Iterator<Item = u64>) {
    let run = |seed| {
        let passed = scenario::run(Scenario { seed, family, standby }, false);
        passed.unwrap_or_else(|it| panic!("seed {seed}: {it}")).saved_values
    };
    assert!(Vec::from_iter(seeds).into_par_iter().map(run).sum::<u64>() > 0);
}

#[test]
fn every_promise_holds_under_faults() {
    hold(Family::Language, false, (0..300).chain([816, 1033]));
}

#[test]
fn every_promise_holds_under_faults_with_standbys() {
    hold(Family::Language, true, 0..150);
}

#[test]
fn every_promise_holds_on_networks_under_faults() {
    hold(Family::Network, false, networks().chain([133, 220, 906]));
}

#[test]
fn every_promise_holds_on_networks_under_faults_with_standbys() {
    hold(Family::Network, true, networks().chain([213, 2021]));
}

#[test]
fn nodes_that_go_back_with_their_memory_leave_one_history_or_a_zone_that_is_named() {
    let kinds = [(Family::Language, false), (Family::Language, true), (Family::Network, false)];
    let run = |seed: u64| {
        let (family, standby) = kinds[seed as usize % kinds.len()];
        let passed = scenario::run_with_images(Scenario { seed, family, standby }, false);
        passed.unwrap_or_else(|it| panic!("seed {seed}: {it}")).refused
    };
    assert!((0..120).into_par_iter().map(run).sum::<u64>() > 0);
}

/// In the first, recorders forget a takeover. In the second, one restarts beside a fork.
#[test]
fn rollbacks_leave_one_history_or_a_named_zone_on_the_seeds_that_once_failed() {
    for (seed, standby) in [(740_588, true), (800_212, false)] {
        let scenario = Scenario { seed, family: Family::Language, standby };
        scenario::run_with_images(scenario, false).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

#[test]
fn a_link_cell_that_late_ages_fill_has_room_for_its_annex() {
    let scenario = Scenario { seed: 7_310_142, family: Family::Language, standby: true };
    scenario::run(scenario, false).unwrap();
}

#[test]
fn no_column_shows_a_change_of_plan_under_any_faults() {
    let kinds = [(Family::Language, false), (Family::Language, true), (Family::Network, true)];
    let run = |seed: u64| {
        let (family, standby) = kinds[seed as usize % kinds.len()];
        let passed = scenario::run_with_changes(Scenario { seed, family, standby }, false);
        passed.unwrap_or_else(|it| panic!("seed {seed}: {it}")).changes
    };
    assert!((0..120).into_par_iter().map(run).sum::<u64>() > 200);
}

/// The first few networks that have each shape, and that have shadows by each recipe.
fn networks() -> impl Iterator<Item = u64> {
    static SEEDS: LazyLock<BTreeSet<u64>> = LazyLock::new(|| {
        let recipes = Family::recipes();
        let traits = |seed| {
            let Subject { plan, options, .. } = Subject::draw(Family::Network, seed);
            let shapes = SHAPES.iter().filter(|it| (it.is_in)(&plan)).map(|it| it.name.to_owned());
            let has_shadows = plan.stages.stages.len() > plan.stages.bodies.len();
            let recipe = has_shadows.then(|| format!("{:?}", options.shadow_recipe));
            Vec::from_iter(shapes.chain(recipe))
        };
        let drawn: Vec<_> = (0..400).into_par_iter().map(traits).collect();
        let shapes = SHAPES.iter().map(|it| it.name.to_owned());
        let first = |name: String| {
            let seeds = (0..).zip(&drawn).filter(|(_, traits)| traits.contains(&name));
            let seeds = Vec::from_iter(seeds.map(|(seed, _)| seed).take(NETWORKS_OF_A_KIND));
            assert_eq!(seeds.len(), NETWORKS_OF_A_KIND, "too few networks have {name}");
            seeds
        };
        shapes.chain(recipes.iter().map(|it| format!("{it:?}"))).flat_map(first).collect()
    });
    SEEDS.iter().copied()
}

#[test]
fn a_zone_whose_disks_are_put_back_after_a_change_goes_on_or_is_named_as_old() {
    let scenario = Scenario { seed: 8_810_153, family: Family::Network, standby: true };
    scenario::run_with_changes(scenario, false).unwrap_or_else(|it| panic!("{it}"));
}
