//! The model of a scenario, and its plan under random options.

use super::pick;
use flatten::Begins;
use planner::{Conditions, Options, Placement, Plan, RECIPES, Recipe, Windows};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use random_models::{Case, Network};

/// Recipes that the planner never chooses, and one with the least of each part.
const ODD_RECIPES: [(u32, u32, u32); 6] =
    [(100, 0, 1), (50, 100, 1), (0, 100, 1), (0, 0, 2), (0, 0, 5), (50, 100, 3)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// A small model that tries the language, placed at random.
    Language,
    /// A network of controllers, with shadows. Seeds take the [recipes](Self::recipes) in turn.
    Network,
    /// A network round hubs, with the recipes that give repeaters.
    Wheel,
}

impl Family {
    /// Every recipe that a network is forced to have. With none, the planner chooses.
    pub fn recipes() -> Vec<Option<Recipe>> {
        let planners = RECIPES.into_iter().flatten().copied();
        let forced = planners.chain(ODD_RECIPES.map(recipe)).map(Some);
        forced.chain([None; 4]).collect()
    }
}

pub struct Subject {
    pub case: Case,
    pub model: lustre::Model,
    pub graph: flatten::Graph,
    pub options: Options,
    pub plan: Plan,
    /// For the rest of the scenario.
    pub(super) random: SmallRng,
}

impl Subject {
    pub fn draw(family: Family, seed: u64) -> Self {
        Self::beginning(family, seed, Begins::Afresh)
    }

    /// With every memory beginning so.
    pub(super) fn beginning(family: Family, seed: u64, begins: Begins) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut options = options(&mut random);
        let (case, rows) = match family {
            Family::Language => (Case::new(seed), None),
            Family::Network | Family::Wheel => {
                let mut recipes = Family::recipes();
                let Network { case, placement } = if family == Family::Wheel {
                    recipes.retain(|it| it.is_some_and(|it| it.of_hubs > 0));
                    Network::wheel(seed)
                } else {
                    Network::new(seed)
                };
                options.shadows = true;
                options.shadow_recipe = recipes[seed as usize % recipes.len()];
                let rows = trace::read_placement(placement.as_bytes(), "random.csv".as_ref());
                (case, Some(rows.expect("the placement is valid")))
            }
        };
        let model = case.model();
        let memories = vec![begins; model.memory_offsets().concat().pop().unwrap_or(0) as usize];
        let graph =
            flatten::flatten_from(&model, &memories).expect("the model has no same-tick cycle");
        let placement = match rows {
            Some(rows) => {
                Placement::from_rows(&graph, &rows).expect("the placement is the model's")
            }
            None => {
                let (controllers, of_block) = case.placement(graph.blocks.len());
                Placement::numbered(controllers, of_block)
            }
        };
        let plan = planner::plan(&graph, &placement, &options).expect("any model can be planned");
        Self { case, model, graph, options, plan, random }
    }
}

fn recipe((core, with_halo, replicas): (u32, u32, u32)) -> Recipe {
    Recipe { core, with_halo, replicas, at_bridges: replicas, of_hubs: 0 }
}

fn options(random: &mut SmallRng) -> Options {
    let wild = Conditions {
        drift_ppm: pick(random, &[300.0, 300_000.0]),
        jitter_ms: pick(random, &[3.0, 10.0, 70.0]),
        medium_ms: pick(random, &[2.0, 20.0, 100.0]),
        network_ms: pick(random, &[0.0, 10.0]),
        triggers_per_tick: pick(random, &[1, 1, 2]),
    };
    let sized = Options::default().windows;
    let recipes = Vec::from_iter([None, None].into_iter().chain(ODD_RECIPES.map(Some)));
    Options {
        conditions: if random.random_bool(0.25) { wild } else { Conditions::default() },
        shadows: random.random(),
        windows: pick(random, &[sized, sized, Windows::Uniform(1)]),
        bank: pick(random, &[1, 4, 4]),
        ride: pick(random, &[0, 8, 64]),
        snapshot_interval: pick(random, &[2, 10, 50, 50]),
        shadow_operations: pick(random, &[1, 200, 5_000]),
        shadow_budget: None,
        reaction_ms: pick(random, &[1, 150]),
        shadow_recipe: pick(random, &recipes).map(recipe),
        reserve: Options::default().reserve,
    }
}
