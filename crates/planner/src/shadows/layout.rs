//! Which controller holds a copy of which stage, and which copy each reader takes.

use super::{Recipe, cores, halos};
use crate::cycles::{component_of, components};
use crate::stages::{Channel, Regions, Role, StageGraph, StageId};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// What every trial starts from: the homes, their knots and the budgets.
pub struct Layout<'a> {
    pub homes: &'a StageGraph,
    pub regions: Regions,
    /// The strongly connected components that span controllers.
    pub knots: Vec<Vec<StageId>>,
    knot_of: Vec<usize>,
    /// The work that each controller may take on as shadows.
    budgets: Vec<u64>,
}

/// The copies of one trial.
pub struct Copies<'a> {
    pub layout: &'a Layout<'a>,
    /// For each stage, the controller whose copy others read.
    pub core_of: Vec<u32>,
    /// `(controller, stage)`, homes left out.
    held: BTreeSet<(u32, StageId)>,
    spent: Vec<u64>,
}

impl<'a> Layout<'a> {
    /// A controller may take `budget` times the mean work, or as much as its own if that is more.
    pub fn new(homes: &'a StageGraph, budget: u32) -> Self {
        let all = components(homes.stages.len(), homes.pairs());
        let knot_of = component_of(&all, homes.stages.len());
        let members = all.iter().map(|knot| knot.iter().map(|it| it.index() as StageId).collect());
        let mut knots: Vec<Vec<StageId>> = members.collect();
        knots.retain(|knot| knot.iter().any(|&stage| homes.is_hop(knot[0], stage)));
        knots.iter_mut().for_each(|knot| knot.sort_unstable());

        let mut budgets = vec![0; homes.controllers as usize];
        for id in homes.ids() {
            budgets[homes.stage(id).controller as usize] += homes.body(id).nodes.len() as u64;
        }
        let shared = u64::from(budget) * budgets.iter().sum::<u64>() / budgets.len().max(1) as u64;
        budgets.iter_mut().for_each(|own| *own = shared.max(*own));
        Self { homes, regions: homes.regions(), knots, knot_of, budgets }
    }

    pub fn home_of(&self, stage: StageId) -> u32 {
        self.homes.stage(stage).controller
    }

    /// The channels into a stage from its own knot.
    pub fn cyclic_inputs(&self, stage: StageId) -> impl Iterator<Item = &Channel> {
        let inputs = self.homes.stage(stage).inputs.iter();
        inputs.filter(move |it| self.knot_of[it.from as usize] == self.knot_of[stage as usize])
    }

    /// The stage graph with the shadows of each region's recipe.
    pub fn copy(&self, recipe_of_region: &[Option<Recipe>]) -> StageGraph {
        let mut copies = Copies {
            layout: self,
            core_of: self.homes.ids().map(|stage| self.home_of(stage)).collect(),
            held: BTreeSet::new(),
            spent: vec![0; self.budgets.len()],
        };
        for knot in &self.knots {
            if let Some(recipe) = recipe_of_region[self.regions.of_stage[knot[0] as usize]] {
                cores::gather(&mut copies, knot, recipe.core);
                halos::grow(&mut copies, knot, recipe.with_halo);
            }
        }
        copies.into_stages()
    }
}

impl Copies<'_> {
    pub fn holds(&self, controller: u32, stage: StageId) -> bool {
        self.layout.home_of(stage) == controller || self.held.contains(&(controller, stage))
    }

    /// Gives a controller all of `stages`, if it then uses at most `percent` of its budget.
    pub fn try_hold(&mut self, controller: u32, stages: &[StageId], percent: u32) -> bool {
        let new: Vec<_> = stages.iter().filter(|&&stage| !self.holds(controller, stage)).collect();
        let work = new.iter().map(|&&stage| self.layout.homes.body(stage).nodes.len() as u64);
        let spent = self.spent[controller as usize] + work.sum::<u64>();
        let budget = self.layout.budgets[controller as usize];
        let fits = new.is_empty() || spent * 100 <= budget * u64::from(percent);
        if fits {
            self.spent[controller as usize] = spent;
            self.held.extend(new.into_iter().map(|&stage| (controller, stage)));
        }
        fits
    }

    /// Makes the copies that some home comes to read, directly or not. A reader takes the
    /// copy on its own controller if there is one, and else the core's.
    fn into_stages(self) -> StageGraph {
        let mut stages = self.layout.homes.clone();
        let mut shadows: FxHashMap<(u32, StageId), StageId> = FxHashMap::default();
        let mut reader = 0;
        while reader < stages.stages.len() {
            let controller = stages.stages[reader].controller;
            for position in 0..stages.stages[reader].inputs.len() {
                let Channel { from, role, .. } = stages.stages[reader].inputs[position];
                let from = stages.stage(from).home;
                if role != Role::Data {
                    continue;
                }
                let holder = if self.holds(controller, from) {
                    controller
                } else {
                    self.core_of[from as usize]
                };
                stages.stages[reader].inputs[position].from =
                    match holder == self.layout.home_of(from) {
                        true => from,
                        false => *shadows
                            .entry((holder, from))
                            .or_insert_with(|| stages.add_shadow(from, holder)),
                    };
            }
            reader += 1;
        }
        stages
    }
}
