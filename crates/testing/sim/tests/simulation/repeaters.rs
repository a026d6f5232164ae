//! Random models whose plans have repeaters, which those of the other families never do.

use rayon::prelude::*;
use sim::scenario::{self, Family, Scenario, Subject};

#[test]
fn every_promise_holds_with_repeaters_under_faults_and_changes() {
    let family = Family::Wheel;
    let has_repeater = |&seed: &u64| {
        Subject::draw(family, seed).plan.stages.stages.iter().any(|stage| stage.is_repeater)
    };
    let seeds = Vec::from_iter((0..40).filter(has_repeater).take(12));
    assert_eq!(seeds.len(), 12);
    seeds.into_par_iter().enumerate().for_each(|(at, seed)| {
        let scenario = Scenario { seed, family, standby: at % 2 == 1 };
        let outcome = match at % 3 {
            0 => scenario::run_with_changes(scenario, false).map(drop),
            _ => scenario::run(scenario, false).map(drop),
        };
        outcome.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    });
}
