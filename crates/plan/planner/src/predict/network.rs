//! The marked graph laid out for speed, and one run of it.

use super::clock::{Clock, draws, earlier, later};
use super::surplus::{Queue, Surplus};
use crate::cost::{Demand, Load};
use crate::cycles::{TimedArc, component_of, components, critical_cycles};
use crate::hosts::Host;
use crate::routing::{Delay, saved_by_copies_ms};
use crate::stages::{Channel, Role, StageGraph, StageId};
use crate::windows::offsets::{Constraint, soonest};
use crate::{Conditions, Options};
use rayon::prelude::*;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const STEPS_PER_FIRING: usize = 10;
/// Fewer are not worth waking another thread for.
const STEPS_PER_TASK: usize = 25_000;
const TASKS_PER_LEVEL: usize = 6;
/// Sensors fall back after each of these parts of the warm-up, but for the first and the last.
const WARM_UP_ROUNDS: u32 = 6;
/// Standard deviations from the mean to the 99th percentile.
const P99: f64 = 2.33;

/// What an echo adds to an age, beyond its way through the media and the network.
const DATING_MS: f64 = 3.0;
/// The share of a route's longest wait that its quickest echoes have.
const ECHO_WAIT_SHARE: f64 = 0.25;

/// A stage's latest firings, in a part of one long array.
#[derive(Clone, Copy, Default)]
struct Ring {
    first: u32,
    mask: u32,
}

impl Ring {
    fn shifted(self, slots: u32) -> Self {
        Self { first: self.first + slots, ..self }
    }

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
    /// The network's delay, and any margin.
    delay_ms: f32,
    /// The most that periods and relays add to that.
    wait_ms: f32,
    /// Whether the next wait is a replica in the same race, so that the earlier of the two counts.
    has_next_replica: bool,
}

/// A stage whose readings a firer's age covers: one that it reads in the same tick, or through one `pre`.
#[derive(Clone, Copy)]
struct Source {
    stage: StageId,
    ring: Ring,
    is_delayed: bool,
    /// What the echo that dates a row adds to its age. It is 0 only within a controller.
    dating_ms: f32,
    /// What a row usually takes on its way.
    way_ms: f32,
}

/// What one controller's clock depends on.
pub struct Setting {
    pub demand: Demand,
    /// One way to its recorders.
    pub log_ms: f64,
    /// How long its host stands still from time to time.
    pub stall_ms: f64,
}

struct Firer {
    stage: StageId,
    controller: u32,
    /// For a sensor, the age of a reading at its latch.
    reading: Option<crate::Reading>,
    ring: Ring,
    /// Its own among `Network::waits`: on its controller, on others, and in races.
    waits: [Range<usize>; 3],
    depth: u32,
    /// Its own among `Network::sources`.
    sources: Range<usize>,
    has_stream: bool,
}

/// What one run shows of a stage.
pub struct Measured {
    pub stage: StageId,
    pub hertz: f64,
    /// The length of the gap between two ticks that a random moment falls in.
    pub gap_ms: f64,
    /// For a stage with a stream and a sensor on a same-tick path to it.
    pub reaction_ms: Option<f64>,
    /// For a stage with a stream, the most that its latest saved value is said to be old.
    pub age_ms: f64,
    /// The same, of the readings of that value's own tick.
    pub same_tick_ms: f64,
}

pub struct Network {
    /// In same-tick order.
    levels: Vec<Vec<Firer>>,
    /// The firers that a thread takes at once, where none waits for its own level within a tick.
    /// A graph too narrow for that is one level, for one thread.
    per_task: Option<usize>,
    steps: usize,
    waits: Vec<Wait>,
    slots: usize,
    sources: Vec<Source>,
    stages: usize,
    settings: Vec<Setting>,
    surplus: Surplus,
}

impl Network {
    /// `margin_ms` gives what to add to a hop between two stages, with its network delay.
    /// `reading_ms` gives the age of each input at its latch.
    pub fn new<R: Into<crate::Reading>>(
        stages: &StageGraph,
        options: &Options,
        margin_ms: impl Fn(StageId, StageId, f64) -> f64,
        reading_ms: impl Fn(u32) -> R,
    ) -> Self {
        let conditions = &options.conditions;
        let saved_ms = |from, to| saved_by_copies_ms(stages, (from, to), conditions);
        let mut awaited = vec![[const { Vec::new() }; 3]; stages.stages.len()];
        let mut furthest_back = vec![0; stages.stages.len()];
        let mut wait = |waiter: StageId, other: StageId, back: u32, place: usize, of, is_ack| {
            let kind = if of > 1 { 2 } else { usize::from(stages.is_hop(waiter, other)) };
            let Delay { network_ms, wait_ms } = stages.delay(other, waiter, conditions);
            let saved_ms = if is_ack { 0.0 } else { saved_ms(other, waiter) };
            let fixed_ms = network_ms + margin_ms(other, waiter, network_ms) - saved_ms;
            let delay_ms = [fixed_ms, wait_ms].map(|ms| ms as f32);
            awaited[waiter as usize][kind].push((
                other,
                back,
                delay_ms,
                place < of,
                is_ack && kind > 0,
            ));
            furthest_back[other as usize] = back.max(furthest_back[other as usize]);
        };
        for to in stages.ids() {
            for race in stages.races(to) {
                for (channel, place) in race.iter().zip(1..) {
                    wait(to, channel.from, channel.delay, place, race.len(), false);
                    wait(channel.from, to, channel.window - channel.delay, 1, 1, true);
                }
            }
        }
        let mut slots = 0;
        let ring = |back: u32| {
            let ring = Ring { first: slots, mask: (back + 1).next_power_of_two() - 1 };
            slots += ring.mask + 1;
            ring
        };
        let rings: Vec<Ring> = furthest_back.into_iter().map(ring).collect();
        let depths = depths(stages);
        let (mut levels, mut waits) = (Vec::<Vec<Firer>>::new(), Vec::new());
        let mut sources = Vec::new();
        let steps = STEPS_PER_FIRING * awaited.len()
            + awaited.iter().flatten().map(Vec::len).sum::<usize>()
            + 1;
        let mut order = in_levels(stages);
        let height = order.iter().map(|it| it.0 + 1).max().unwrap_or(1);
        let is_wide = steps / height >= TASKS_PER_LEVEL * STEPS_PER_TASK;
        match is_wide {
            true => order.sort_unstable(),
            false => order.iter_mut().for_each(|it| it.0 = 0),
        }
        let per_task = is_wide.then(|| (STEPS_PER_TASK * order.len()).div_ceil(steps));
        for (level, stage) in order {
            let first = waits.len();
            let ends = awaited[stage as usize].each_ref().map(|own| {
                waits.extend(own.iter().map(
                    |&(other, back, [delay_ms, wait_ms], has_next_replica, is_ack)| Wait {
                        delay_ms,
                        wait_ms,
                        ring: rings[other as usize].shifted(if is_ack { slots } else { 0 }),
                        back,
                        has_next_replica,
                    },
                ));
                waits.len()
            });
            let first_source = sources.len();
            let is_near = |it: &&Channel| it.delay <= 1 && it.role == Role::Data;
            sources.extend(stages.races(stage).map(|it| &it[0]).filter(is_near).map(|it| {
                let (way, back) = (
                    stages.delay(it.from, stage, conditions),
                    stages.delay(stage, it.from, conditions),
                );
                let echo_ms = conditions.medium_ms
                    + back.network_ms
                    + ECHO_WAIT_SHARE * back.wait_ms
                    + DATING_MS;
                let way_ms = way.mean_ms() + margin_ms(it.from, stage, way.network_ms) - saved_ms(it.from, stage);
                Source {
                    stage: it.from,
                    ring: rings[it.from as usize],
                    is_delayed: it.delay > 0,
                    dating_ms: if stages.is_hop(it.from, stage) { echo_ms as f32 } else { 0.0 },
                    way_ms: if stages.is_hop(it.from, stage) { way_ms as f32 } else { 0.0 },
                }
            }));
            levels.resize_with(level + 1, Vec::new);
            levels[level].push(Firer {
                depth: depths[stage as usize],
                stage,
                sources: first_source..sources.len(),
                has_stream: !stages.streams(stage).is_empty(),
                controller: stages.stage(stage).controller,
                reading: stages.body(stage).sensor.map(|input| reading_ms(input).into()),
                ring: rings[stage as usize],
                waits: [first..ends[0], ends[0]..ends[1], ends[1]..ends[2]],
            });
        }
        Self {
            levels,
            per_task,
            steps,
            waits,
            slots: slots as usize,
            sources,
            stages: stages.stages.len(),
            settings: settings(stages, conditions),
            surplus: Surplus::new(stages),
        }
    }

    pub fn steps_per_tick(&self) -> usize {
        self.steps
    }

    /// Lets the sensors skip the ticks for which their rows have waited.
    fn fall_back(&self, queued: &History, per_tick: f64, tallies: &mut [Vec<Tally>]) {
        let firers = || self.levels.iter().flatten();
        let queues = firers().rev().flat_map(|firer| {
            firer.sources.clone().map(|at| Queue {
                from: self.sources[at].stage,
                to: firer.stage,
                rows: (queued.get(at) / trace::TICK_MS).floor().max(0.0),
            })
        });
        let mut triggers = vec![0.0; self.stages];
        firers()
            .zip(tallies.iter().flatten())
            .for_each(|(it, tally)| triggers[it.stage as usize] = tally.number);
        let timely = self.surplus.timely(queues, &triggers, per_tick);
        for (firer, tally) in firers().zip(tallies.iter_mut().flatten()) {
            if let Some(number) = timely[firer.stage as usize].filter(|&it| it > tally.number) {
                tally.earned_at = number + per_tick;
            }
        }
    }

    /// The rate compares the mean times of two long runs of ticks,
    /// which evens out the bursts of a ring whose delays have bunched up.
    pub fn run(&self, options: &Options, ticks: usize, seed: u64) -> Vec<Measured> {
        let conditions = &options.conditions;
        let clock = |(setting, controller): (&Setting, u64)| {
            Clock::new(conditions, setting, seed << 32 | controller)
        };
        let clocks: Vec<Clock> = self.settings.iter().zip(0..).map(clock).collect();
        let per_tick = f64::from(conditions.triggers_per_tick);
        let burst = f64::from(options.bank.saturating_sub(1)) * per_tick;
        // For each firing, its trigger's number and the time of its oldest reading in the same tick.
        let [numbers, births] = [(); 2].map(|()| History::new(self.slots));
        // When other controllers can use its row, and in a second half when they see its acknowledgements.
        let times = History::new(2 * self.slots);
        // For each stage, the time of the earliest change of a sensor that its last tick first shows,
        // that of its oldest reading, and when its own controller's readings in it are committed.
        let [changes, oldest, commits] = [(); 3].map(|()| History::new(self.stages));
        // A deep path takes thousands of ticks to stretch to its full latency, and looks slow until
        // it has. Starting each stage a trigger late for each hop, with a full token bucket, skips
        // that.
        let start =
            |firer: &Firer| Tally { earned_at: f64::from(firer.depth) - burst, ..Tally::default() };
        let mut tallies: Vec<Vec<Tally>> =
            self.levels.iter().map(|level| level.iter().map(start).collect()).collect();
        let (warm_up, half) = (ticks as u32 / 5, ticks as u32 * 2 / 5);
        // For each source, the shortest time for which a row has waited since the sensors last fell back.
        let (queued, patience) = (History::new(self.sources.len()), warm_up / WARM_UP_ROUNDS);
        for tick in 0..warm_up + 2 * half {
            let (round, is_first) = (tick / patience, tick.is_multiple_of(patience));
            let is_watched = self.surplus.applies() && (1..WARM_UP_ROUNDS - 1).contains(&round);
            if self.surplus.applies() && is_first && (2..WARM_UP_ROUNDS).contains(&round) {
                self.fall_back(&queued, per_tick, &mut tallies);
            }
            let sign = tick.checked_sub(warm_up).map_or(0.0, |t| if t < half { -1.0 } else { 1.0 });
            let [moment, ..] = draws(seed << 32, tick.into());
            let fire = |(firer, tally): (&Firer, &mut Tally)| {
                let [local, remote, races] = firer.waits.clone().map(|own| &self.waits[own]);
                let trigger = local.iter().map(|wait| wait.end(&numbers, tick)).fold(0.0, later);
                let time =
                    later(end_of_all(remote, &times, tick), end_of_races(races, &times, tick));
                let clock = &clocks[firer.controller as usize];
                let fired = clock.first_after(later(trigger, tally.earned_at), time);
                tally.number = fired.number;
                tally.earned_at = later(tally.earned_at, fired.number - burst) + per_tick;
                let (mut change, mut committed) = (f64::MAX, 0.0);
                let (mut born, mut eldest) = (fired.time, tally.born_ms);
                for (source, at) in
                    self.sources[firer.sources.clone()].iter().zip(firer.sources.start..)
                {
                    let (stage, dating_ms) = (source.stage as usize, f64::from(source.dating_ms));
                    let slot = source.ring.slot(tick.wrapping_sub(source.is_delayed.into()));
                    if is_watched {
                        let ms = fired.time - times.get(slot) - f64::from(source.way_ms);
                        queued.set(at, if is_first { ms } else { earlier(ms, queued.get(at)) });
                    }
                    if source.is_delayed {
                        eldest = earlier(eldest, births.get(slot) - dating_ms);
                        continue;
                    }
                    born = earlier(born, births.get(slot) - dating_ms);
                    eldest = earlier(eldest, oldest.get(stage) - dating_ms);
                    change = earlier(change, changes.get(stage));
                    if dating_ms == 0.0 {
                        committed = later(committed, commits.get(stage));
                    }
                }
                if let Some(reading) = firer.reading {
                    let before = std::mem::replace(&mut tally.latched_ms, fired.time);
                    change = before + moment * (fired.time - before) - conditions.medium_ms / 2.0;
                    (born, committed) = (fired.time - reading.age_ms, clock.committed(&fired));
                    eldest -= reading.lag_ms;
                }
                let stage = firer.stage as usize;
                if firer.has_stream && sign != 0.0 {
                    tally.age_ms = later(tally.age_ms, clock.committed(&fired) - oldest.get(stage));
                    tally.same_tick_ms =
                        later(tally.same_tick_ms, clock.committed(&fired) - tally.born_ms);
                }
                tally.born_ms = born;
                births.set(firer.ring.slot(tick), born);
                oldest.set(stage, earlier(eldest, born));
                commits.set(stage, committed);
                changes.set(stage, change);
                if firer.has_stream && sign != 0.0 && change < f64::MAX {
                    let ms = clock.saved(&fired) - change;
                    let [sum, squares, most] = tally.reactions;
                    tally.reactions = [sum + ms, squares + ms * ms, later(most, ms)];
                }
                numbers.set(firer.ring.slot(tick), fired.number);
                times.set(firer.ring.slot(tick), later(fired.seen, committed));
                times.set(self.slots + firer.ring.slot(tick), fired.seen);
                let gap = sign * (fired.time - std::mem::replace(&mut tally.last_ms, fired.time));
                tally.squared_gaps += gap * gap;
                tally.elapsed += sign * fired.time;
            };
            for (level, tallies) in self.levels.iter().zip(&mut tallies) {
                match self.per_task {
                    Some(least) => level.par_iter().zip(tallies).with_min_len(least).for_each(fire),
                    None => level.iter().zip(tallies).for_each(fire),
                }
            }
        }
        let half = f64::from(half);
        let measure = |(firer, tally): (&Firer, &Tally)| {
            let period_ms = tally.elapsed / (half * half);
            let [sum, squares, most] = tally.reactions;
            let mean = sum / (2.0 * half);
            let deviation = (squares / (2.0 * half) - mean * mean).max(0.0).sqrt();
            Measured {
                stage: firer.stage,
                hertz: 1e3 / period_ms,
                gap_ms: tally.squared_gaps / (2.0 * half * period_ms),
                reaction_ms: (most > 0.0).then(|| most.min(mean + P99 * deviation)),
                age_ms: tally.age_ms,
                same_tick_ms: tally.same_tick_ms,
            }
        };
        self.levels.iter().flatten().zip(tallies.iter().flatten()).map(measure).collect()
    }
}

fn settings(stages: &StageGraph, conditions: &Conditions) -> Vec<Setting> {
    let demands = Load::new(stages, conditions).controllers.into_iter();
    let hosts = stages.hosts.of_controller.iter().map(|&it| &stages.hosts.hosts[it as usize]);
    let setting = |((demand, log), host): ((Demand, Delay), &Host)| Setting {
        demand,
        log_ms: log.mean_ms(),
        stall_ms: host.stall_ms(),
    };
    demands.zip(stages.log_delays(conditions)).zip(hosts).map(setting).collect()
}

/// A number for each slot of each ring. No firer reads a slot that another of its level writes.
struct History(Vec<AtomicU64>);

impl History {
    fn new(slots: usize) -> Self {
        Self((0..slots).map(|_| AtomicU64::new(0.0f64.to_bits())).collect())
    }

    fn get(&self, slot: usize) -> f64 {
        f64::from_bits(self.0[slot].load(Relaxed))
    }

    fn set(&self, slot: usize, value: f64) {
        self.0[slot].store(value.to_bits(), Relaxed);
    }
}

impl Wait {
    fn end(&self, history: &History, tick: u32) -> f64 {
        history.get(self.ring.slot(tick.wrapping_sub(self.back)))
    }

    fn arrival(&self, times: &History, tick: u32) -> f64 {
        let sent = self.end(times, tick);
        if self.wait_ms == 0.0 {
            return sent + f64::from(self.delay_ms);
        }
        // The low bits of a time are as good as a draw, and the same for all that one trigger sends.
        let share = f32::from((sent.to_bits() >> 16) as u16) / 65_536.0;
        sent + f64::from(self.delay_ms + share * self.wait_ms)
    }
}

fn end_of_all(waits: &[Wait], history: &History, tick: u32) -> f64 {
    waits.iter().map(|wait| wait.arrival(history, tick)).fold(0.0, later)
}

/// When every race has a winner.
fn end_of_races(waits: &[Wait], history: &History, tick: u32) -> f64 {
    let (mut end, mut first) = (0.0, f64::MAX);
    for wait in waits {
        let time = wait.arrival(history, tick);
        first = if time < first { time } else { first };
        if !wait.has_next_replica {
            (end, first) = (later(end, first), f64::MAX);
        }
    }
    end
}

/// One stage's pace, and what is measured of it.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// The trigger that earns its next tick.
    earned_at: f64,
    /// The trigger of its last tick.
    number: f64,
    last_ms: f64,
    latched_ms: f64,
    /// The time of the oldest reading of its last tick itself.
    born_ms: f64,
    age_ms: f64,
    same_tick_ms: f64,
    /// The sum of its reaction times, that of their squares, and the longest.
    reactions: [f64; 3],
    squared_gaps: f64,
    /// The sum of its times in the second half, less that in the first.
    elapsed: f64,
}

/// For each stage, the most hops beyond delays on a path to it. Within an SCC, a delay is worth the
/// hops that it has on the worst cycle, so that going round gains nothing.
fn depths(stages: &StageGraph) -> Vec<u32> {
    const PARTS: i64 = 1_000;
    let (count, arcs) = (stages.stages.len(), stages.hop_arcs());
    let scc = component_of(&components(count, arcs.iter().map(|it| (it.from, it.to))), count);
    let mut worth = vec![PARTS; count];
    for cycle in critical_cycles(count, &arcs).into_iter().map(|it| it.cycle) {
        let parts = (cycle.cost * PARTS as u64).div_ceil(cycle.delays) as i64;
        worth[scc[arcs[cycle.arcs[0]].from as usize]] = parts.max(PARTS);
    }
    let constraint = |&TimedArc { from, to, cost, delay }: &TimedArc| {
        let (source, own) = (scc[from as usize], scc[to as usize]);
        let worth = if source == own { worth[own] } else { PARTS };
        Constraint { from, to, gap: PARTS * i64::from(cost) - worth * i64::from(delay), weight: 1 }
    };
    let offsets = soonest(&stages.same_tick_order(), &Vec::from_iter(arcs.iter().map(constraint)));
    offsets.into_iter().map(|parts| (parts / PARTS) as u32).collect()
}

/// Every stage in same-tick order, with a level above those of all that it reads undelayed.
fn in_levels(stages: &StageGraph) -> Vec<(usize, StageId)> {
    let mut levels = vec![0; stages.stages.len()];
    let level = |to: StageId| {
        let undelayed = stages.stage(to).inputs.iter().filter(|it| it.delay == 0);
        levels[to as usize] = undelayed.map(|it| levels[it.from as usize] + 1).max().unwrap_or(0);
        (levels[to as usize], to)
    };
    stages.same_tick_order().into_iter().map(level).collect()
}
