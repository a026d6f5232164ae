//! Copies stages to other controllers, so that cycles and long paths cross the medium less often.
//!
//! Each controller holds a *core* and a *halo*. The cores split a strongly connected component
//! (SCC) among fewer controllers, and every stage is read from its core. A halo adds copies of what
//! a controller would otherwise read from elsewhere, so that a short cycle across the edge of a
//! core has a copy with no hop. A core may also have more *replicas*, copies that race with it,
//! which shortens the hops that are left. A [`Recipe`] shares the budget among these. Long
//! same-tick paths get cores too.
//!
//! A copy goes only to a controller that is upstream of its home, so no stream comes to depend on
//! another.

mod centres;
mod concentrators;
mod cores;
mod gatherers;
mod halos;
mod hubs;
mod layout;
mod paths;
mod replicas;
mod trials;
mod wiring;

use crate::cost::Traffic;
use crate::routing::Routing;
use crate::stages::StageGraph;
use crate::{Options, Recipe};
use layout::Layout;

impl Recipe {
    /// In place of a number of copies of the hubs.
    pub const BESIDE_EVERY_CORE: u32 = u32::MAX;
    /// One core for a whole SCC, which no cycle then leaves.
    const WHOLE: Self = Self::new(u32::MAX, 0, 1);

    const fn new(core: u32, with_halo: u32, replicas: u32) -> Self {
        Self { core, with_halo, replicas, at_bridges: replicas, of_hubs: 0 }
    }

    const fn race(replicas: u32, at_bridges: u32) -> Self {
        Self { core: 0, with_halo: 0, replicas, at_bridges, of_hubs: 0 }
    }

    const fn star(core: u32, of_hubs: u32) -> Self {
        Self { of_hubs, ..Self::new(core, 4 * core, 1) }
    }
}

/// Rounds in rising order of cost. The recipes of a round are tried all at once.
pub const RECIPES: [&[Recipe]; 3] = [
    &[
        Recipe::new(25, 0, 1),
        Recipe::new(100, 0, 1),
        Recipe::new(100, 100, 1),
        Recipe::race(2, 2),
        Recipe::new(100, 0, 2),
        Recipe::new(20, 100, 1),
        Recipe::new(35, 100, 1),
        Recipe::new(50, 200, 1),
        Recipe::star(75, 3),
        Recipe::star(150, Recipe::BESIDE_EVERY_CORE),
    ],
    &[
        Recipe::new(25, 100, 1),
        Recipe::new(70, 70, 1),
        Recipe::new(45, 45, 1),
        Recipe::new(25, 0, 2),
        Recipe::new(50, 50, 2),
        Recipe::new(100, 100, 2),
        Recipe::race(2, 3),
        Recipe::new(30, 0, 3),
        Recipe::new(100, 0, 4),
        Recipe::new(50, 0, 5),
        Recipe::new(100, 400, 1),
        Recipe::new(200, 800, 1),
        Recipe::star(40, 3),
        Recipe::star(100, 3),
        Recipe::star(150, 3),
        Recipe::star(100, 5),
        Recipe::star(60, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(110, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(200, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(270, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(380, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(520, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(750, Recipe::BESIDE_EVERY_CORE),
        Recipe::star(1_100, Recipe::BESIDE_EVERY_CORE),
    ],
    &[
        Recipe::new(100, 0, 8),
        Recipe::race(3, 3),
        Recipe::race(2, 5),
        Recipe::race(4, 8),
        Recipe::new(300, 900, 1),
        Recipe::new(400, 1_200, 1),
        Recipe::new(550, 1_600, 1),
        Recipe::new(800, 1_600, 1),
        Recipe::new(1_200, 2_400, 1),
        Recipe::star(200, 5),
        Recipe::star(150, 8),
        Recipe::WHOLE,
    ],
];

/// The shadows of one region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Choice {
    /// For its SCCs.
    recipe: Option<Recipe>,
    /// The percent of a budget that a core on a long path may take.
    paths: u32,
    /// Halos also hold cycles with this many more delays, which may cross more than two cores.
    reach: u32,
}

/// The load of each host if every SCC had one core. Where nothing else holds the rate, that does
/// once those hosts are large enough.
pub fn traffic_of_whole_cores(homes: &StageGraph, options: &Options) -> Vec<Traffic> {
    let layout = Layout::new(homes, options);
    let choice = Choice { recipe: Some(Recipe::WHOLE), ..Choice::default() };
    Routing::new(&layout.copy(&vec![choice; layout.regions.count]), &options.conditions).traffic
}

pub fn add(stages: StageGraph, options: &Options) -> StageGraph {
    let layout = Layout::new(&stages, options);
    if let Some(stages) = centres::if_enough(&layout, options) {
        return stages;
    }
    let choices = match options.shadow_recipe {
        recipe @ Some(_) => vec![Choice { recipe, paths: 100, reach: 0 }; layout.regions.count],
        None => trials::choose(&layout, options),
    };
    if layout.claims.is_empty() && choices.iter().all(|&choice| choice == Choice::default()) {
        return stages;
    }
    let mut stages = layout.copy(&choices);
    stages.route(&options.conditions);
    stages
}
