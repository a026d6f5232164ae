//! The rate of each region, from a seeded simulation of firing times. No value is computed.
//!
//! A marked graph needs no event queue: tick `k` of a stage fires at its controller's first
//! trigger after the rows that it reads, the acknowledgements that give it room, and its pace. So
//! the cost is ticks times channels, however slowly the model runs.

mod clock;
mod network;
mod surplus;

use crate::Options;
use crate::cycles::{Cycle, critical_cycles};
use crate::stages::{StageGraph, StageId};
use network::{Measured, Network};
use rayon::prelude::*;
use std::ops::RangeInclusive;

/// Steps for a report. A step is the work for one end of a channel at one tick.
pub const THOROUGH: usize = 200_000_000;

/// How late a real process wakes, often enough to matter.
const LATE_WAKE_MS: f64 = 0.5;

const TICKS: RangeInclusive<usize> = 300..=2_000;
/// A graph with more steps in a tick meets its worst luck soon enough in half the ticks.
const HUGE_TICK: usize = 500_000;
const FEW_DRAWS: usize = 4;
const MAX_TICKS_PER_LAP: u64 = 2_000;
const DRAWS: RangeInclusive<usize> = 1..=8;

#[derive(Clone, Debug, PartialEq)]
pub struct Prediction {
    /// The slowest stream's rate, as a mean over draws of the clocks.
    pub hertz: f64,
    /// The lowest and highest of the draws. They differ where a few phases decide the rate.
    pub range: (f64, f64),
    /// The mean rate of each region's slowest stage, numbered as in [`StageGraph::regions`].
    pub regions: Vec<f64>,
    /// For each region, the length of the gap between two ticks that a random moment falls in, at
    /// the stage where that is longest. It exceeds the period where ticks come in bursts.
    pub gaps_ms: Vec<f64>,
    /// For each stage with a stream, the 99th percentile from a change of the furthest sensor with
    /// a same-tick path to it until that tick is saved.
    pub reactions_ms: Vec<Option<f64>>,
    /// For each stage with a stream, what its age comes to before the next value is saved.
    pub ages_ms: Vec<f64>,
    /// The same, of the readings of that value's own tick.
    pub same_tick_ms: Vec<f64>,
}

/// Simulates about `steps` steps of a graph whose windows are set.
pub fn rates(stages: &StageGraph, options: &Options, steps: usize) -> Prediction {
    let margin_ms = |from, to, _| lateness_ms(stages, from, to);
    let network = Network::new(stages, options, margin_ms, |_| trace::TICK_MS);
    simulate(stages, &network, options, steps, ticks_per_lap(stages))
}

fn lateness_ms(stages: &StageGraph, from: StageId, to: StageId) -> f64 {
    stages.host_of(from).lateness_ms() + stages.host_of(to).lateness_ms()
}

/// A quick prediction with a margin, since a plan that is only just enough would fall short: every
/// hop wakes late, and one over a network also waits a refresh for a lost datagram to be repeated.
/// It may take one burst of a long, slow cycle for its rate.
pub fn trial<R: Into<crate::Reading>>(
    stages: &StageGraph,
    options: &Options,
    steps: usize,
    reading_ms: impl Fn(u32) -> R,
) -> Prediction {
    let margin_ms = |from: StageId, to: StageId, network_ms: f64| {
        LATE_WAKE_MS + network_ms.min(options.conditions.medium_ms) + lateness_ms(stages, from, to)
    };
    simulate(stages, &Network::new(stages, options, margin_ms, reading_ms), options, steps, 1)
}

fn simulate(
    stages: &StageGraph,
    network: &Network,
    options: &Options,
    steps: usize,
    lap: usize,
) -> Prediction {
    let per_tick = network.steps_per_tick();
    let fewest = if per_tick > HUGE_TICK { *TICKS.start() / 2 } else { *TICKS.start() };
    let ticks = (steps / per_tick / FEW_DRAWS).clamp(fewest, *TICKS.end());
    let draws = (steps / per_tick / ticks).clamp(*DRAWS.start(), *DRAWS.end());
    let ticks = ticks.next_multiple_of(5 * lap);

    let regions = stages.regions();
    let zeros = vec![0.0; regions.count];
    let mut prediction = Prediction {
        hertz: 0.0,
        range: (f64::MAX, 0.0),
        regions: zeros.clone(),
        gaps_ms: zeros,
        reactions_ms: vec![None; stages.stages.len()],
        ages_ms: vec![0.0; stages.stages.len()],
        same_tick_ms: vec![0.0; stages.stages.len()],
    };
    let run = |seed| network.run(options, ticks, seed);
    let runs: Vec<_> = (0..draws as u64).into_par_iter().map(run).collect();
    for run in runs {
        let mut in_region = vec![(f64::MAX, 0.0f64); regions.count];
        let mut slowest = None::<f64>;
        for Measured { stage, hertz, gap_ms, reaction_ms, age_ms, same_tick_ms } in run {
            prediction.same_tick_ms[stage as usize] += same_tick_ms / draws as f64;
            prediction.ages_ms[stage as usize] += age_ms / draws as f64;
            if let Some(ms) = reaction_ms {
                *prediction.reactions_ms[stage as usize].get_or_insert(0.0) += ms / draws as f64;
            }
            let region = &mut in_region[regions.of_stage[stage as usize]];
            *region = (region.0.min(hertz), region.1.max(gap_ms));
            if !stages.streams(stage).is_empty() {
                slowest = Some(slowest.map_or(hertz, |slowest| slowest.min(hertz)));
            }
        }
        let slowest = slowest.unwrap_or(trace::TICK_HZ);
        prediction.hertz += slowest / draws as f64;
        prediction.range = (prediction.range.0.min(slowest), prediction.range.1.max(slowest));
        for (region, (hertz, gap_ms)) in in_region.into_iter().enumerate() {
            prediction.regions[region] += hertz / draws as f64;
            prediction.gaps_ms[region] += gap_ms / draws as f64;
        }
    }
    prediction
}

/// The delays on the worst cycle that is slower than the clocks. Its ticks repeat a pattern that
/// long, which may be one burst and one pause, so the spans that are measured are whole laps.
fn ticks_per_lap(stages: &StageGraph) -> usize {
    let cycles = critical_cycles(stages.stages.len(), &stages.hop_arcs()).into_iter();
    let slow = cycles.map(|it| it.cycle).filter(|cycle| cycle.cost > cycle.delays);
    slow.max_by(Cycle::compare).map_or(1, |cycle| cycle.delays.min(MAX_TICKS_PER_LAP) as usize)
}
