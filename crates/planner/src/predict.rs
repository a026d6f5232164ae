//! The rate of each region, from a seeded simulation of firing times. No value is computed.
//!
//! A marked graph needs no event queue: tick `k` of a stage fires at its controller's first
//! trigger after the rows that it reads, the acknowledgements that give it room, and its pace. So
//! the cost is ticks times channels, however slowly the model runs.

use crate::cycles::{Cycle, critical_cycles};
use crate::stages::{StageGraph, StageId};
use crate::{Conditions, Options};
use std::ops::RangeInclusive;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Steps for a report. A step is the work for one end of a channel at one tick.
pub const THOROUGH: usize = 200_000_000;

const STEPS_PER_FIRING: usize = 10;
const TICKS: RangeInclusive<usize> = 300..=2_000;
const FEW_DRAWS: usize = 4;
const MAX_TICKS_PER_LAP: u64 = 2_000;
const DRAWS: RangeInclusive<usize> = 1..=16;
/// From a trigger, or a medium's refresh, until what it writes can be read.
const HANDLING_MS: f64 = 0.15;
/// A recorder's wait for its own clock and its fsync: mostly the least, now and then the most.
const RECORDER_MS: RangeInclusive<f64> = 2.0..=10.0;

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
}

/// Simulates about `steps` steps of a graph whose windows are set.
pub fn rates(stages: &StageGraph, options: &Options, steps: usize) -> Prediction {
    let network = Network::new(stages);
    let per_tick = STEPS_PER_FIRING * network.firers.len() + network.waits.len() + 1;
    let ticks = (steps / per_tick / FEW_DRAWS).clamp(*TICKS.start(), *TICKS.end());
    let draws = (steps / per_tick / ticks).clamp(*DRAWS.start(), *DRAWS.end());
    let ticks = ticks.next_multiple_of(5 * ticks_per_lap(stages));

    let regions = stages.regions();
    let zeros = vec![0.0; regions.count];
    let mut prediction =
        Prediction { hertz: 0.0, range: (f64::MAX, 0.0), regions: zeros.clone(), gaps_ms: zeros };
    for seed in 0..draws as u64 {
        let mut in_region = vec![(f64::MAX, 0.0f64); regions.count];
        let mut slowest = None::<f64>;
        for (firer, (hertz, gap_ms)) in network.firers.iter().zip(network.run(options, ticks, seed))
        {
            let region = &mut in_region[regions.of_stage[firer.stage as usize]];
            *region = (region.0.min(hertz), region.1.max(gap_ms));
            if !stages.streams(firer.stage).is_empty() {
                slowest = Some(slowest.map_or(hertz, |slowest| slowest.min(hertz)));
            }
        }
        let slowest = slowest.unwrap_or(crate::TICK_HZ);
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

/// A stage's latest firings, in a part of one long array.
#[derive(Clone, Copy, Default)]
struct Ring {
    first: u32,
    mask: u32,
}

impl Ring {
    /// Ticks before 0 wrap round to slots that are still unwritten, and so hold nothing back.
    fn slot(self, tick: u32) -> usize {
        (self.first + (tick & self.mask)) as usize
    }
}

/// Tick `k` waits for tick `k - back` of the stage with this ring.
#[derive(Clone, Copy)]
struct Wait {
    ring: Ring,
    back: u32,
}

struct Firer {
    stage: StageId,
    controller: u32,
    is_sensor: bool,
    ring: Ring,
    /// How many of `Network::waits` are its own: those on its controller, then the others.
    waits: [usize; 2],
    /// The hops on its longest same-tick path.
    depth: u32,
}

struct Network {
    /// In same-tick order.
    firers: Vec<Firer>,
    waits: Vec<Wait>,
    slots: usize,
    controllers: u32,
}

impl Network {
    fn new(stages: &StageGraph) -> Self {
        let mut awaited = vec![Vec::new(); stages.stages.len()];
        let mut furthest_back = vec![0; stages.stages.len()];
        for (channel, to) in stages.channels() {
            let room = channel.window - channel.delay;
            for (waiter, other, back) in
                [(to, channel.from, channel.delay), (channel.from, to, room)]
            {
                awaited[waiter as usize].push((other, back));
                furthest_back[other as usize] = back.max(furthest_back[other as usize]);
            }
        }
        let mut slots = 0;
        let ring = |back: u32| {
            let ring = Ring { first: slots, mask: (back + 1).next_power_of_two() - 1 };
            slots += ring.mask + 1;
            ring
        };
        let rings: Vec<Ring> = furthest_back.into_iter().map(ring).collect();
        let mut waits = Vec::new();
        let order = stages.same_tick_order();
        let mut depths = vec![0; order.len()];
        for &to in &order {
            let undelayed = stages.stage(to).inputs.iter().filter(|channel| channel.delay == 0);
            let depth = |from| depths[from as usize] + u32::from(stages.is_hop(from, to));
            depths[to as usize] = undelayed.map(|channel| depth(channel.from)).max().unwrap_or(0);
        }
        let firer = |stage: StageId| Firer {
            depth: depths[stage as usize],
            stage,
            controller: stages.stage(stage).controller,
            is_sensor: stages.is_sensor(stage),
            ring: rings[stage as usize],
            waits: [false, true].map(|remote| {
                let before = waits.len();
                let own = awaited[stage as usize].iter();
                let own = own.filter(|&&(other, _)| stages.is_hop(stage, other) == remote);
                waits.extend(own.map(|&(other, back)| Wait { ring: rings[other as usize], back }));
                waits.len() - before
            }),
        };
        let firers = order.into_iter().map(firer).collect();
        Self { firers, waits, slots: slots as usize, controllers: stages.controllers }
    }

    /// Each firer's rate and gap. The rate compares the mean times of two long runs of ticks,
    /// which evens out the bursts of a ring whose delays have bunched up.
    fn run(&self, options: &Options, ticks: usize, seed: u64) -> Vec<(f64, f64)> {
        let conditions = &options.conditions;
        let clock = |controller| Clock::new(conditions, seed << 32 | u64::from(controller));
        let mut clocks: Vec<Clock> = (0..self.controllers).map(clock).collect();
        let per_tick = f64::from(conditions.triggers_per_tick);
        let banked = f64::from(options.bank.saturating_sub(1)) * per_tick;
        // For each firing, its trigger's number and the time when other controllers can see it.
        let mut history = [vec![0.0; self.slots], vec![0.0; self.slots]];
        // A deep path takes thousands of ticks to stretch to its full latency, and looks slow until
        // it has. Starting each stage a trigger late for each hop skips that.
        let start = |firer: &Firer| Tally { earned_at: firer.depth.into(), ..Tally::default() };
        let mut tallies: Vec<Tally> = self.firers.iter().map(start).collect();
        let (warm_up, half) = (ticks as u32 / 5, ticks as u32 * 2 / 5);
        for tick in 0..warm_up + 2 * half {
            let sign = tick.checked_sub(warm_up).map_or(0.0, |t| if t < half { -1.0 } else { 1.0 });
            let mut waits = self.waits.as_slice();
            for (firer, tally) in self.firers.iter().zip(&mut tallies) {
                let [trigger, time] = [0, 1].map(|side| {
                    let own = waits.split_off(..firer.waits[side]).expect("counted with the waits");
                    let slot = |wait: &Wait| wait.ring.slot(tick.wrapping_sub(wait.back));
                    own.iter().map(|wait| history[side][slot(wait)]).fold(0.0, later)
                });
                let clock = &mut clocks[firer.controller as usize];
                let mut fired = clock.first_after(later(trigger, tally.earned_at), time);
                tally.earned_at = later(tally.earned_at, fired.number - banked) + per_tick;
                if firer.is_sensor {
                    fired = clock.first_after(fired.number + 1.0, fired.committed);
                }
                let slot = firer.ring.slot(tick);
                (history[0][slot], history[1][slot]) = (fired.number, fired.seen);
                let gap = sign * (fired.time - std::mem::replace(&mut tally.last_ms, fired.time));
                tally.squared_gaps += gap * gap;
                tally.elapsed += sign * fired.time;
            }
        }
        let half = f64::from(half);
        let measure = |tally: &Tally| {
            let period_ms = tally.elapsed / (half * half);
            (1e3 / period_ms, tally.squared_gaps / (2.0 * half * period_ms))
        };
        tallies.iter().map(measure).collect()
    }
}

/// One stage's pace, and what is measured of it.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// The trigger that earns its next tick.
    earned_at: f64,
    last_ms: f64,
    squared_gaps: f64,
    /// The sum of its times in the second half, less that in the first.
    elapsed: f64,
}

/// `f64::max` without its care for NaN.
fn later(a: f64, b: f64) -> f64 {
    if a > b { a } else { b }
}

/// One trigger, with times in milliseconds.
#[derive(Clone, Copy)]
struct Trigger {
    number: f64,
    time: f64,
    /// When other controllers can see what it wrote.
    seen: f64,
    /// When the receipts for what it latched are back.
    committed: f64,
}

/// A controller's crystal, and that of its medium.
struct Clock<'a> {
    conditions: &'a Conditions,
    seed: u64,
    period: f64,
    phase: f64,
    medium_period: f64,
    medium_phase: f64,
    /// The stages of a controller mostly ask for the same few triggers.
    recent: [Option<Trigger>; 8],
}

impl<'a> Clock<'a> {
    fn new(conditions: &'a Conditions, seed: u64) -> Self {
        let [drift, phase, medium_drift, medium_phase] = draws(seed, u64::MAX);
        let drifted =
            |ms: f64, draw: f64| ms / (1.0 + conditions.drift_ppm * 1e-6 * (2.0 * draw - 1.0));
        let period = drifted(conditions.trigger_ms(), drift);
        let medium_period = drifted(conditions.medium_ms, medium_drift);
        let (phase, medium_phase) = (phase * period, medium_phase * medium_period);
        Self { conditions, seed, period, phase, medium_period, medium_phase, recent: [None; 8] }
    }

    /// The first trigger from number `least` on that is not before `time`.
    fn first_after(&mut self, least: f64, time: f64) -> Trigger {
        let mut trigger = self.trigger(least);
        while trigger.time < time {
            let earliest = (time - self.phase - self.conditions.jitter_ms) / self.period;
            trigger = self.trigger(later(trigger.number, f64::from(earliest as i32)) + 1.0);
        }
        trigger
    }

    fn trigger(&mut self, number: f64) -> Trigger {
        let slot = &mut self.recent[number as usize % 8];
        if let Some(trigger) = slot.filter(|trigger| trigger.number == number) {
            return trigger;
        }
        let &Conditions { jitter_ms, medium_ms, network_ms, .. } = self.conditions;
        let [jitter, disk, way_back, _] = draws(self.seed, number as u64);
        let time = self.phase + number * self.period + jitter_ms * (2.0 * jitter - 1.0);
        let refreshes = ((time + HANDLING_MS - self.medium_phase) / self.medium_period).ceil();
        let seen = self.medium_phase + refreshes * self.medium_period + HANDLING_MS + network_ms;
        let recorder =
            RECORDER_MS.start() + (RECORDER_MS.end() - RECORDER_MS.start()) * disk.powi(8);
        let committed = seen + recorder + way_back * medium_ms + network_ms;
        *slot.insert(Trigger { number, time, seen, committed })
    }
}

/// Four numbers from 0 to 1, always the same for a seed and an index.
fn draws(seed: u64, index: u64) -> [f64; 4] {
    let bits = xxh3_64_with_seed(&index.to_le_bytes(), seed);
    [0, 16, 32, 48].map(|shift| f64::from((bits >> shift) as u16) / 65_536.0)
}
