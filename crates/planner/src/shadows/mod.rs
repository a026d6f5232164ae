//! Copies stages to other controllers, so that cycles cross the medium less often.
//!
//! Each controller holds a *core* and a *halo*. The cores split a knot of cycles among fewer
//! controllers, and every stage is read from its core. A halo adds copies of what a controller
//! would otherwise read from elsewhere, so that a short cycle across the edge of a core has a copy
//! with no hop. A [`Recipe`] shares the budget between the two. Each region gets the cheapest recipe
//! that is predicted to reach the full rate, or else the fastest.
//!
//! A copy goes only to a controller that has a stage in the same knot, so no stream comes to
//! depend on a controller that was not upstream of it.

mod cores;
mod halos;
mod layout;

use crate::stages::StageGraph;
use crate::{Options, predict, windows};
use layout::Layout;
use serde::{Deserialize, Serialize};

/// A region that is predicted to run this fast needs nothing more.
const ENOUGH_HZ: f64 = 49.3;
/// A dearer recipe must be faster by this factor, since copies cost CPU and a prediction can err.
const WORTHWHILE: f64 = 1.02;
/// What each link of the mean controller adds to a hop, in controllers and media together. It keeps
/// a recipe from winning by traffic that would cost more time than it saves.
const MS_PER_LINK: f64 = 0.04;
const STEPS_PER_TRIAL: usize = 8_000_000;

/// Shares of a controller's budget, in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// What a core may take. With none, every stage's home is its core.
    pub core: u32,
    /// What a core and its halo may take together.
    pub with_halo: u32,
}

/// In rising order of cost. The cheap ones are tried first, all at once.
const RECIPES: [&[Recipe]; 2] = [
    &[
        Recipe { core: 100, with_halo: 0 },
        Recipe { core: 75, with_halo: 100 },
        Recipe { core: 50, with_halo: 100 },
    ],
    &[
        Recipe { core: 25, with_halo: 100 },
        Recipe { core: 0, with_halo: 50 },
        Recipe { core: 0, with_halo: 100 },
    ],
];

pub fn add(stages: StageGraph, options: &Options) -> StageGraph {
    let layout = Layout::new(&stages, options.shadow_budget);
    if layout.knots.is_empty() {
        return stages;
    }
    let mut chosen = vec![options.shadow_recipe; layout.regions.count];
    if options.shadow_recipe.is_none() {
        let mut rates = predicted(stages.clone(), options);
        // Halos cannot surround controllers that have far more neighbours than the budget copies.
        let dense = stages.links() > options.shadow_budget as usize * stages.controllers as usize;
        for recipes in &RECIPES[..if dense { 1 } else { 2 }] {
            let wanting: Vec<bool> = rates.iter().map(|&hertz| hertz < ENOUGH_HZ).collect();
            for (recipe, trial) in trials(&layout, recipes, &wanting, options) {
                for (region, hertz) in trial.into_iter().enumerate() {
                    let enough = hertz >= ENOUGH_HZ && hertz >= rates[region] * WORTHWHILE.sqrt();
                    if rates[region] < ENOUGH_HZ && (enough || hertz >= rates[region] * WORTHWHILE)
                    {
                        (chosen[region], rates[region]) = (Some(recipe), hertz);
                    }
                }
            }
        }
    }
    layout.copy(&chosen)
}

/// Each region's predicted rate when all the `wanting` ones follow one recipe.
fn trials(
    layout: &Layout,
    recipes: &[Recipe],
    wanting: &[bool],
    options: &Options,
) -> Vec<(Recipe, Vec<f64>)> {
    if !wanting.contains(&true) {
        return Vec::new();
    }
    let trial = |recipe| {
        let choice: Vec<_> = wanting.iter().map(|wants| wants.then_some(recipe)).collect();
        (recipe, predicted(layout.copy(&choice), options))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            recipes.iter().map(|&recipe| scope.spawn(move || trial(recipe))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a trial panicked")).collect()
    })
}

/// Shadows join their homes' regions, so the regions keep their numbers.
fn predicted(mut stages: StageGraph, options: &Options) -> Vec<f64> {
    let tempos = windows::size(&mut stages, options);
    let mut loaded = *options;
    loaded.conditions.network_ms +=
        MS_PER_LINK * stages.links() as f64 / f64::from(stages.controllers);
    let mut rates = predict::rates_over_laps(&stages, &loaded, STEPS_PER_TRIAL, 1).regions;
    // No region outruns its worst cycle at the mean hop, whatever a short trial shows.
    for (region, tempo) in stages.regions().of_stage.into_iter().zip(tempos) {
        rates[region] = rates[region].min(1e6 / tempo.quick_period as f64);
    }
    rates
}
