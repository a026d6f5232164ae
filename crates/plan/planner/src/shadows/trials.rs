//! Chooses each region's shadows: those with the least penalty, for lost rate, for old values, for a late reaction
//! and for CPU time. Having none is always a candidate, on the same hosts.

use super::layout::Layout;
use super::{Choice, RECIPES, Recipe};
use crate::cost::Load;
use crate::hosts::Host;
use crate::stages::StageGraph;
use crate::{Options, predict, windows};
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashSet};
use std::hash::BuildHasher;
use trace::TICK_HZ;

/// Losing this share of the rate is as bad as using the model's own CPU time once more. A trial is
/// short, and cannot tell a smaller loss from none.
const RATE_PER_CPU: f64 = 0.01;
/// So is making a region's oldest value this much older.
const AGE_MS_PER_CPU: f64 = 50.0;
/// No plan has younger values than this. A plan with older than half a lamp's usual limit is worth more trials,
/// if small hosts may be the cause.
const LEAST_AGE_MS: f64 = 50.0;
const OLD_MS: f64 = 250.0;
/// No further round begins once the candidates so far have had this many channels, counted without shadows.
const TRIED_CHANNELS: usize = 1_000_000;
/// What it costs, in that CPU time, if some host has e times its budget of datagrams.
const OVERLOAD_PRICE: f64 = 20.0;
const STEPS_PER_TRIAL: usize = 8_000_000;
/// Planning time follows the channels of the candidates. Up to this many are quick to try. Larger
/// ones wait for the smaller, which may rule them out.
const FEW_CHANNELS: usize = 200_000;
/// One that is this many times too large for that is not tried.
const MOST_CHANNELS: usize = 3;
/// The deeper halos that each round tries.
const REACHES: [&[u32]; 3] = [&[], &[1, 2], &[4]];
/// Percents of a budget for the cores of long paths.
const PATH_SHARES: [u32; 2] = [25, 100];

/// What is predicted for one region.
#[derive(Clone, Copy)]
struct Outcome {
    choice: Choice,
    /// Each is in multiples of the region's CPU time without shadows.
    slowness: f64,
    lateness: f64,
    staleness: f64,
    cpu: f64,
}

impl Outcome {
    fn beats(&self, other: &Self) -> bool {
        let penalty = |it: &Self| it.slowness + it.lateness + it.staleness + it.cpu;
        self.choice != other.choice && penalty(self) < penalty(other)
    }
}

struct Trials<'a> {
    layout: &'a Layout<'a>,
    options: &'a Options,
    /// By region.
    plain_us: Vec<f64>,
    has_path: &'a [bool],
}

/// A layout, with the least penalties that it can have so far.
struct Candidate {
    stages: StageGraph,
    channels: usize,
    outcomes: Vec<Outcome>,
}

pub fn choose(layout: &Layout, options: &Options) -> Vec<Choice> {
    let (regions, none) = (&layout.regions, vec![Choice::default(); layout.regions.count]);
    let [mut has_scc, mut has_path] = [(); 2].map(|()| vec![false; regions.count]);
    layout.sccs.iter().for_each(|scc| has_scc[regions.of_stage[scc[0] as usize]] = true);
    for (&region, &is_long) in regions.of_stage.iter().zip(&layout.is_on_long_path) {
        has_path[region] |= is_long;
    }
    if !has_scc.contains(&true) && !has_path.contains(&true) {
        return none;
    }
    let has_hubs = layout.ranks.iter().any(|&rank| rank > 0);
    let plain_us = cpu_us(layout.homes, layout, options);
    let trials = Trials { layout, options, has_path: &has_path, plain_us };
    let plain = layout.copy(&none);
    let mut seen = FxHashSet::from_iter([FxBuildHasher.hash_one(&plain.stages)]);
    let mut best = trials.run(trials.candidate(&none, plain), None).expect("nothing is better yet");

    let has_small_hosts = layout.homes.hosts.hosts.iter().any(Host::is_small);
    let mut tried = 0;
    for (round, recipes) in RECIPES.into_iter().enumerate() {
        let vary = |change: &dyn Fn(usize, &Outcome) -> Option<Choice>| {
            let varied =
                best.iter().enumerate().map(|(at, it)| change(at, it).unwrap_or(it.choice));
            Vec::from_iter(varied)
        };
        let is_first = round == 0;
        let wants = |region: usize, best: &Outcome| {
            best.slowness > 0.0
                || has_small_hosts && best.staleness > OLD_MS / AGE_MS_PER_CPU
                || is_first && has_path[region] && best.lateness > 1.0
        };
        let with_recipe = |recipe, reach| {
            vary(&|region, best| {
                let paths = if is_first && has_path[region] { 100 } else { best.choice.paths };
                (has_scc[region] && wants(region, best)).then_some(Choice {
                    recipe: Some(recipe),
                    paths,
                    reach,
                })
            })
        };
        let with_paths = |paths| {
            vary(&|region, best| {
                (has_path[region] && (is_first || wants(region, best)))
                    .then_some(Choice { paths, ..best.choice })
            })
        };
        let mut choices = Vec::from_iter(
            recipes
                .iter()
                .filter(|it| has_hubs || it.of_hubs == 0)
                .map(|&recipe| with_recipe(recipe, 0)),
        );
        choices.extend(PATH_SHARES.map(with_paths));
        for &reach in REACHES[round] {
            choices.extend(
                [(50, 200), (100, 400), (200, 800)]
                    .map(|(core, all)| with_recipe(Recipe::new(core, all, 1), reach)),
            );
        }
        choices.retain(|choices| choices.iter().zip(&best).any(|(new, best)| *new != best.choice));
        trials.improve(&mut best, &choices, &mut seen);
        tried += choices.len() * layout.homes.channels().count();
        if tried > TRIED_CHANNELS {
            break;
        }
    }
    best.iter().map(|outcome| outcome.choice).collect()
}

impl Trials<'_> {
    /// Many recipes give a small model the same shadows. `seen` has the hashes of those that have been tried.
    fn improve(&self, best: &mut [Outcome], choices: &[Vec<Choice>], seen: &mut FxHashSet<u64>) {
        let lay_out = |choices| {
            let stages = self.layout.copy(choices);
            let is_small_enough = stages.channels().count() <= MOST_CHANNELS * self.few_channels();
            is_small_enough.then(|| (FxBuildHasher.hash_one(&stages.stages), choices, stages))
        };
        let mut layouts: Vec<_> =
            choices.par_iter().map(Vec::as_slice).filter_map(lay_out).collect();
        layouts.retain(|it| seen.insert(it.0));
        let candidates: Vec<_> = layouts
            .into_par_iter()
            .map(|(_, choices, stages)| self.candidate(choices, stages))
            .collect();
        let few = self.few_channels();
        let (small, large): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|it| it.channels <= few);
        for wave in [small, large] {
            let trial = |candidate| self.run(candidate, Some(best));
            for outcomes in wave.into_par_iter().filter_map(trial).collect::<Vec<_>>() {
                for (best, outcome) in best.iter_mut().zip(outcomes) {
                    if outcome.beats(best) {
                        *best = outcome;
                    }
                }
            }
        }
    }

    fn few_channels(&self) -> usize {
        FEW_CHANNELS.max(2 * self.layout.homes.channels().count())
    }

    fn candidate(&self, choices: &[Choice], mut stages: StageGraph) -> Candidate {
        let channels = stages.channels().count();
        stages.route(&self.options.conditions);
        let cpu = cpu_us(&stages, self.layout, self.options).into_iter().zip(&self.plain_us);
        let hosts = stages.routing.traffic.iter().zip(&stages.hosts.hosts);
        let excess =
            hosts.map(|(it, host)| it.datagrams() / host.datagram_budget()).fold(0.0, f64::max);
        let outcome = |(&choice, (us, plain_us))| Outcome {
            choice,
            slowness: 0.0,
            lateness: 0.0,
            staleness: LEAST_AGE_MS / AGE_MS_PER_CPU,
            cpu: us / plain_us + overload(excess / knob!("TT", 1.0)),
        };
        let outcomes = choices.iter().zip(cpu).map(outcome).collect();
        Candidate { channels, stages, outcomes }
    }

    /// None if it cannot beat `best` in any region, whatever a simulation would show.
    fn run(&self, candidate: Candidate, best: Option<&[Outcome]>) -> Option<Vec<Outcome>> {
        let (Self { layout, options, has_path, .. }, Candidate { mut stages, mut outcomes, .. }) =
            (self, candidate);
        let has_hope = |outcomes: &[Outcome]| {
            best.is_none_or(|best| outcomes.iter().zip(best).any(|(it, best)| it.beats(best)))
                .then_some(())
        };
        has_hope(&outcomes)?;
        // No region outruns its worst cycle at the mean hop, whatever a short simulation shows.
        let tempos = windows::size(&mut stages, options);
        for (&region, tempo) in layout.regions.of_stage.iter().zip(tempos) {
            outcomes[region].slowness = slowness(1e6 / tempo.quick_period as f64);
        }
        has_hope(&outcomes)?;
        let prediction = predict::trial(&stages, options, STEPS_PER_TRIAL, |_| trace::TICK_MS);
        for (outcome, hertz) in outcomes.iter_mut().zip(prediction.regions) {
            outcome.slowness = outcome.slowness.max(slowness(hertz));
        }
        let is_networked = stages.hosts.hosts.len() > 1;
        let times = prediction.reactions_ms.into_iter().zip(prediction.ages_ms);
        for (&region, (reaction_ms, age_ms)) in layout.regions.of_stage.iter().zip(times) {
            let outcome = &mut outcomes[region];
            let reaction_ms = reaction_ms.filter(|_| has_path[region]).unwrap_or(0.0);
            outcome.lateness =
                outcome.lateness.max(lateness(reaction_ms / f64::from(options.reaction_ms)));
            // On one machine, ages follow the reaction.
            let age_ms = if is_networked { age_ms } else { 0.0 };
            outcome.staleness = outcome.staleness.max(age_ms / AGE_MS_PER_CPU);
        }
        Some(outcomes)
    }
}

/// A host has room for a little more than its budget, and stalls at over twice that.
fn overload(budgets: f64) -> f64 {
    let excess = libm::log(budgets.max(1.0));
    OVERLOAD_PRICE * excess * (0.1 + 0.9 * excess)
}

fn slowness(hertz: f64) -> f64 {
    (libm::log(TICK_HZ / hertz) / RATE_PER_CPU - 1.0).max(0.0)
}

/// Sooner is always better. Missing the goal costs 1 more, and so does each further factor of e.
fn lateness(times_the_goal: f64) -> f64 {
    if times_the_goal > 1.0 { 2.0 + libm::log(times_the_goal) } else { times_the_goal }
}

/// By region. A controller's time is shared evenly among its stages.
fn cpu_us(stages: &StageGraph, layout: &Layout, options: &Options) -> Vec<f64> {
    let load = Load::new(stages, &options.conditions);
    let mut counts = vec![0.0; load.controllers.len()];
    stages.stages.iter().for_each(|stage| counts[stage.controller as usize] += 1.0);
    let mut cpu = vec![0.0; layout.regions.count];
    for stage in &stages.stages {
        let controller = stage.controller as usize;
        cpu[layout.regions.of_stage[stage.home as usize]] +=
            load.controllers[controller].total_us / counts[controller];
    }
    cpu
}
