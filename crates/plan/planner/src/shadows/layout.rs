//! Which controller holds a copy of which stage.

use super::cores::Ties;
use super::gatherers::Gatherers;
use super::{Choice, centres, concentrators, cores, halos, hubs, paths, replicas, wiring};
use crate::cost;
use crate::cycles::{component_of, components};
use crate::stages::{Channel, Regions, StageGraph, StageId};
use crate::topology::{Adjacency, Topology};
use crate::{Conditions, Options};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// The operations that count as 100% in a recipe.
const USUAL_BUDGET: u64 = 5_000;

/// What every trial starts from: the homes, their SCCs and the budgets.
pub struct Layout<'a> {
    pub homes: &'a StageGraph,
    conditions: Conditions,
    pub regions: Regions,
    /// The copies that every trial has.
    pub claims: Vec<centres::Claim>,
    /// The strongly connected components that span controllers.
    pub sccs: Vec<Vec<StageId>>,
    pub scc_of: Vec<usize>,
    /// For each of `sccs`.
    ties: Vec<Ties>,
    enough_delays: Vec<u32>,
    /// For each home, the stages of its SCC that read it, with their delays.
    pub cyclic_readers: Vec<Vec<(StageId, u32)>>,
    /// The homes in same-tick order.
    pub order: Vec<StageId>,
    /// Whether each home is on a same-tick path whose hops may take longer than the reaction goal.
    pub is_on_long_path: Vec<bool>,
    /// For each controller, the work that a recipe's percents are of, and the most that it may take on.
    budgets: Vec<u64>,
    limits: Vec<u64>,
    /// For each controller: its neighbours if it is a hub, and else 0.
    pub ranks: Vec<usize>,
    /// For each controller, how busy its host is without a core, and the one that stands by for it.
    burdens: Vec<[u8; 2]>,
}

/// The copies of one trial.
pub struct Copies<'a> {
    pub layout: &'a Layout<'a>,
    /// For each stage, the controller whose copy others read.
    pub core_of: Vec<u32>,
    /// For each stage, the controllers whose copies race with the core's.
    pub added_replicas: Vec<Vec<u32>>,
    /// For each stage, whether it is in the hubs' core, all of whose replicas a cycle listens to.
    pub is_shared_hub: Vec<bool>,
    /// `(controller, stage)`.
    held: FxHashSet<(u32, StageId)>,
    spent: Vec<u64>,
    /// The same for each host, and for those that it stands by for.
    spent_on_host: Vec<[u64; 2]>,
}

impl<'a> Layout<'a> {
    /// A controller may take the work budget, or as much as its own work and links if that is more.
    pub fn new(homes: &'a StageGraph, options: &Options) -> Self {
        let all = components(homes.stages.len(), homes.pairs());
        let scc_of = component_of(&all, homes.stages.len());
        let members = all.iter().map(|scc| scc.iter().map(|it| it.index() as StageId).collect());
        let mut sccs: Vec<Vec<StageId>> = members.collect();
        sccs.retain(|scc| scc.iter().any(|&stage| homes.is_hop(scc[0], stage)));
        sccs.iter_mut().for_each(|scc| scc.sort_unstable());

        let nodes: usize = homes.bodies.iter().map(|body| cost::work(body.weight) as usize).sum();
        let mean = nodes as u64 / u64::from(homes.controllers);
        let budget = options
            .shadow_budget
            .map_or(options.shadow_operations.into(), |times| u64::from(times) * mean);
        let (demands, links) = cost::demands(homes);
        let at_least = |least: u64| demands.iter().map(|own| least.max(own.operations())).collect();
        let (budgets, limits) = (at_least(budget.min(USUAL_BUDGET)), at_least(budget));
        let links = Adjacency::from_links(demands.len(), links.iter().map(|it| (it.from, it.to)));
        let ranks = hubs::ranks(&links, homes);
        let burdens = burdens(homes, &ranks);

        let order = homes.same_tick_order();
        let most = crate::windows::hops_within(f64::from(options.reaction_ms), &options.conditions);
        let is_on_long_path =
            paths::lengths(homes, &order).into_iter().map(|it| it > most).collect();
        let enough = |scc: &Vec<StageId>| halos::enough_delays(homes, scc, &options.conditions);
        let enough_delays = sccs.iter().map(enough).collect();
        let mut cyclic_readers = vec![Vec::new(); order.len()];
        for (channel, to) in homes.channels() {
            if scc_of[channel.from as usize] == scc_of[to as usize] {
                cyclic_readers[channel.from as usize].push((to, channel.delay));
            }
        }
        let (regions, ties) = (homes.regions(), Vec::new());
        let layout = Self {
            homes,
            conditions: options.conditions,
            regions,
            claims: centres::claims(homes, &options.conditions),
            sccs,
            scc_of,
            ties,
            enough_delays,
            cyclic_readers,
            order,
            is_on_long_path,
            budgets,
            limits,
            ranks,
            burdens,
        };
        let ties = layout.sccs.par_iter().map(|scc| cores::ties(&layout, scc)).collect();
        Self { ties, ..layout }
    }

    pub fn budget(&self, controller: u32) -> u64 {
        self.budgets[controller as usize]
    }

    /// The work that a controller may take on within `percent` of its budget.
    pub fn allowance(&self, controller: u32, percent: u32) -> u64 {
        (self.budget(controller) * u64::from(percent) / 100).min(self.limits[controller as usize])
    }

    /// The sum of the network's delays from a controller to some others.
    pub fn distance_us(&self, from: u32, others: &[u32]) -> u64 {
        let hosts = &self.homes.hosts;
        let host = |controller: u32| hosts.of_controller[controller as usize];
        let delays =
            others.iter().map(|&it| hosts.delay_ms(host(from), host(it), &self.conditions));
        (1e3 * delays.sum::<f64>()) as u64
    }

    /// A controller's host, and its standby's or else its own again.
    fn hosts_of(&self, controller: u32) -> [usize; 2] {
        let Topology { segments, segment_of, standbys, .. } = &*self.homes.topology;
        let own = segment_of[controller as usize];
        [own, standbys[own as usize].unwrap_or(own)].map(|it| segments[it as usize].host as usize)
    }

    pub fn home_of(&self, stage: StageId) -> u32 {
        self.homes.stage(stage).controller
    }

    pub fn work(&self, stages: &[StageId]) -> u64 {
        stages.iter().map(|&stage| cost::work(self.homes.body(stage).copy.weight)).sum()
    }

    /// The channels into a stage from its own SCC.
    pub fn cyclic_inputs(&self, stage: StageId) -> impl Iterator<Item = &Channel> {
        let inputs = self.homes.stage(stage).inputs.iter();
        inputs.filter(move |it| self.scc_of[it.from as usize] == self.scc_of[stage as usize])
    }

    /// The stage graph with the shadows of each region's choice. It is not routed yet.
    pub fn copy(&self, choices: &[Choice]) -> StageGraph {
        let mut copies = Copies {
            layout: self,
            core_of: self.homes.ids().map(|stage| self.home_of(stage)).collect(),
            added_replicas: vec![Vec::new(); self.homes.stages.len()],
            is_shared_hub: vec![false; self.homes.stages.len()],
            held: FxHashSet::default(),
            spent: vec![0; self.budgets.len()],
            spent_on_host: vec![[0; 2]; self.homes.hosts.hosts.len()],
        };
        centres::hold(&mut copies, &self.claims);
        let choice = |stage: StageId| choices[self.regions.of_stage[stage as usize]];
        let mut has_recipe = vec![false; self.order.len()];
        for ((scc, ties), &enough) in self.sccs.iter().zip(&self.ties).zip(&self.enough_delays) {
            if let Some(recipe) = choice(scc[0]).recipe {
                cores::gather(&mut copies, scc, ties, recipe, enough + choice(scc[0]).reach);
                replicas::enter(&mut copies, scc, ties, recipe);
                scc.iter().for_each(|&stage| has_recipe[stage as usize] = true);
            }
        }
        paths::gather(&mut copies, |it| if has_recipe[it as usize] { 0 } else { choice(it).paths });
        let mut stages = wiring::stages(&copies);
        if self.homes.hosts.hosts.len() > 1 {
            let gatherers = Gatherers::new(&stages, self);
            gatherers.gather_sensors(&mut stages, self);
            gatherers.scatter_answers(&mut stages, self);
            concentrators::add(&mut stages, self);
            gatherers.gather_tethers(&mut stages);
        }
        stages
    }
}

impl Copies<'_> {
    pub fn holds(&self, controller: u32, stage: StageId) -> bool {
        self.layout.home_of(stage) == controller || self.held.contains(&(controller, stage))
    }

    /// For each controller that no cycle passes any more, the host of its core.
    pub fn patrons(&self) -> Vec<Option<u32>> {
        let mut patrons = vec![None; self.spent.len()];
        let members = || self.layout.sccs.iter().flatten();
        for &stage in members() {
            patrons[self.layout.home_of(stage) as usize] = Some(self.core_of[stage as usize]);
        }
        members()
            .flat_map(|&stage| self.replicas(stage))
            .for_each(|host| patrons[host as usize] = None);
        patrons
    }

    /// The stages of an SCC, by the host of their core.
    pub fn cores(&self, scc: &[StageId]) -> BTreeMap<u32, Vec<StageId>> {
        let mut cores: BTreeMap<u32, Vec<StageId>> = BTreeMap::new();
        for &stage in scc {
            cores.entry(self.core_of[stage as usize]).or_default().push(stage);
        }
        cores
    }

    /// The work that a controller may still take, within `percent` of its budget.
    pub fn room(&self, controller: u32, percent: u32) -> u64 {
        self.layout.allowance(controller, percent).saturating_sub(self.spent[controller as usize])
    }

    /// The work of those `stages` that a controller lacks.
    pub fn new_work(&self, controller: u32, stages: &[StageId]) -> u64 {
        stages
            .iter()
            .filter(|&&it| !self.holds(controller, it))
            .map(|&it| self.layout.work(&[it]))
            .sum()
    }

    /// How unfit a controller's host is for a further core. The largest host comes first.
    pub fn burden(&self, controller: u32) -> impl Ord + use<> {
        let hosts = &self.layout.homes.hosts;
        let host = hosts.of_controller[controller as usize] as usize;
        let size = Reverse(hosts.hosts[host].datagram_budget() as u64);
        let [own, standby] = self.layout.hosts_of(controller).map(|it| self.spent_on_host[it]);
        (size, own[0], self.layout.burdens[controller as usize], own[1] + standby[0])
    }

    /// Gives a controller all of `stages`, if it has room for them.
    pub fn try_hold(&mut self, controller: u32, stages: &[StageId], percent: u32) -> bool {
        let work = self.new_work(controller, stages);
        let fits = work <= self.room(controller, percent);
        if fits {
            self.spent[controller as usize] += work;
            let [own, standby] = self.layout.hosts_of(controller);
            self.spent_on_host[own][0] += work;
            // A small core matters less to a standby's host than its distance does to its readers.
            self.spent_on_host[standby][1] += if 2 * work > USUAL_BUDGET { work } else { 0 };
            self.held.extend(stages.iter().map(|&stage| (controller, stage)));
        }
        fits
    }

    /// The controllers whose copies of a stage others read, the core's first.
    pub fn replicas(&self, stage: StageId) -> impl Iterator<Item = u32> + Clone {
        let added = self.added_replicas[stage as usize].iter().copied();
        std::iter::once(self.core_of[stage as usize]).chain(added)
    }
}

/// For each controller, its segment's burden and its standby's: 1 for a recorder, and 2 for a hub or its standby.
fn burdens(homes: &StageGraph, ranks: &[usize]) -> Vec<[u8; 2]> {
    let Topology { segments, seats, segment_of, standbys } = &*homes.topology;
    let mut burdens = vec![0; segments.len()];
    seats.as_flattened().iter().for_each(|&it| burdens[it as usize] = 1);
    for (&segment, _) in segment_of.iter().zip(ranks).filter(|it| *it.1 > 0) {
        let both = standbys[segment as usize].into_iter().chain([segment]);
        both.for_each(|it| burdens[it as usize] = 2);
    }
    let of_pair = |&own: &u32| {
        [Some(own), standbys[own as usize]].map(|it| it.map_or(0, |it| burdens[it as usize]))
    };
    segment_of.iter().map(of_pair).collect()
}
