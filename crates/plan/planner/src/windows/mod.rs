//! How far each producer may run ahead of each reader, and each shadow ahead of its home.
//!
//! In a steady schedule stage `v` fires tick `k` at `offset[v] + k * period`. A window is wide
//! enough when the reader's acknowledgement gets back before that schedule needs the room, so no
//! acknowledgement is on a critical cycle. Any more than that only makes values older.

pub mod offsets;
pub mod reserve;
mod throttles;

use crate::cost::MOST_GATED_READERS;
use crate::cycles::{TimedArc, critical_cycles};
use crate::routing::Delay;
use crate::stages::{Channel, Role, StageGraph, StageId};
use crate::{Conditions, Options, Windows};
use offsets::Constraint;
use rustc_hash::FxHashSet;
pub use throttles::prompt_stages;
use trace::TICK_MS;

const TICK_US: i64 = (TICK_MS * 1000.0) as i64;
/// What the log adds to a sensor's two trips through the medium, nearly always.
const USUAL_RECORDER_MS: f64 = 4.0;
/// The share of a stall that a window covers if its rows can grow old in it (journal/just-in-time.md).
const AGEING_STALL_SHARE: f64 = 0.6;
/// How much more a row of lead matters between a sensor and its own controller's output.
const PROMPT_WEIGHT: i64 = 64;

/// Times to plan with, in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Latencies {
    /// From a firing to the firing that it allows on another controller, with room for bad luck.
    pub hop: i64,
    /// The same on average, which is what sets the rate of a long cycle.
    pub mean_hop: i64,
    /// From latching a sensor until what is made of the row may leave its controller.
    pub commit: i64,
}

impl Latencies {
    pub fn new(conditions: &Conditions) -> Self {
        Self::over(Delay { network_ms: conditions.network_ms, wait_ms: 0.0 }, conditions)
    }

    fn over(delay: Delay, conditions: &Conditions) -> Self {
        let &Conditions { jitter_ms, medium_ms, .. } = conditions;
        let trigger_ms = conditions.trigger_ms();
        let mean_hop_ms = (trigger_ms + medium_ms) / 2.0 + delay.mean_ms();
        let network_ms = delay.network_ms + delay.wait_ms;
        let hop_ms = trigger_ms.max(trigger_ms / 2.0 + medium_ms + network_ms + jitter_ms / 2.0);
        let commit_ms = medium_ms + 2.0 * delay.mean_ms() + USUAL_RECORDER_MS;
        let [hop, mean_hop, commit] = [hop_ms, mean_hop_ms, commit_ms].map(|ms| (ms * 1e3) as i64);
        Self { hop, mean_hop, commit }
    }
}

/// The triggers after which a controller has nearly always seen a commit, if its recorders are so far away.
pub fn commit_triggers(log_ms: f64, conditions: &Conditions) -> f64 {
    let round_trip_ms = 2.0 * (conditions.medium_ms + log_ms + conditions.jitter_ms);
    ((round_trip_ms + USUAL_RECORDER_MS) / conditions.trigger_ms()).ceil()
}

/// The most hops that a same-tick path can have and be sure to react within `ms`. Apart from them,
/// a change waits a tick to be latched and a commit to be used, and its output a commit to be saved.
pub fn hops_within(ms: f64, conditions: &Conditions) -> u32 {
    let hop = Latencies::new(conditions).hop;
    let commit =
        (1e3 * conditions.trigger_ms() * commit_triggers(conditions.network_ms, conditions)) as i64;
    (((ms * 1e3) as i64 - TICK_US - 2 * commit) / hop).max(2) as u32
}

/// The latencies from one stage to another, with no hop if they share a controller.
pub fn between(
    stages: &StageGraph,
    from: StageId,
    to: StageId,
    conditions: &Conditions,
) -> Latencies {
    // The first of n racers has waited 1 / (n + 1) of a trigger on average, where one alone waits a half.
    let gain_ms = conditions.trigger_ms() * (0.5 - 1.0 / f64::from(stages.stage(from).racers + 1));
    let over = |delay: Delay| {
        Latencies::over(Delay { network_ms: delay.network_ms - gain_ms, ..delay }, conditions)
    };
    let mut delays = stages.delays(from, to, conditions);
    let at_home = over(delays.next().unwrap_or_default());
    // Windows must also hold the rate after a takeover.
    let latencies =
        Latencies { hop: delays.map(|it| over(it).hop).fold(at_home.hop, i64::max), ..at_home };
    if stages.is_hop(from, to) { latencies } else { Latencies { hop: 0, mean_hop: 0, ..latencies } }
}

/// The steady schedule of one region, in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Tempo {
    /// The time of a tick when every hop is slow.
    pub period: i64,
    /// The time of a tick when hops take their mean. Windows must keep up with this.
    pub quick_period: i64,
    /// The longest pause on a cycle whose delays have bunched up: the time of a lap, less that of
    /// firing a tick for each delay. A cycle that keeps up with the clocks has none.
    pub pause: i64,
}

/// The tempo of each stage's region.
pub fn tempos(stages: &StageGraph, conditions: &Conditions) -> Vec<Tempo> {
    let regions = stages.regions();
    let mut tempos =
        vec![Tempo { period: TICK_US, quick_period: TICK_US, pause: 0 }; regions.count];
    let arcs = stages.hop_arcs();
    let latencies = |arc: &TimedArc| between(stages, arc.from, arc.to, conditions);
    let worst = |hop: fn(Latencies) -> i64| {
        let timed = arcs.iter().map(|arc| TimedArc { cost: hop(latencies(arc)) as u32, ..*arc });
        critical_cycles(stages.stages.len(), &Vec::from_iter(timed))
    };
    let (slow, quick) = rayon::join(|| worst(|it| it.hop), || worst(|it| it.mean_hop));
    for cycle in slow.into_iter().chain(quick).map(|critical| critical.cycle) {
        let tempo = &mut tempos[regions.of_stage[arcs[cycle.arcs[0]].from as usize]];
        let hops = cycle.arcs.iter().map(|&arc| latencies(&arcs[arc]));
        let (lap, mean_lap) =
            hops.fold((0, 0), |(lap, mean), it| (lap + it.hop, mean + it.mean_hop));
        let per_delay = |lap: i64| (lap as u64).div_ceil(cycle.delays) as i64;
        tempo.period = tempo.period.max(per_delay(lap));
        tempo.quick_period = tempo.quick_period.max(per_delay(mean_lap));
        if per_delay(mean_lap) > TICK_US {
            tempo.pause = tempo.pause.max(lap - cycle.delays as i64 * TICK_US);
        }
    }
    regions.of_stage.iter().map(|&region| tempos[region]).collect()
}

/// For each stage, the ticks by which it fires after the sensors if every hop is slow, and no stage waits needlessly.
///
/// The windows keep a sensor back that is needed only late. So among the `compared` stages of one controller and region,
/// each is also as much later as it is kept back more than the others.
pub fn lateness(stages: &StageGraph, conditions: &Conditions, compared: &[StageId]) -> Vec<u32> {
    let tempos = tempos(stages, conditions);
    let data = stages.channels().filter(|it| it.0.role == Role::Data);
    let constraints = data.map(|(&Channel { from, delay, .. }, to)| {
        let hop = between(stages, from, to, conditions).hop;
        let gap = hop - i64::from(delay) * tempos[to as usize].period;
        Constraint { from, to, gap, weight: 1 }
    });
    let mut offsets = offsets::soonest(&stages.same_tick_order(), &Vec::from_iter(constraints));
    let period = |id| tempos[id as usize].period;
    let kept = solve_offsets(stages, conditions, |it| it.hop, period, &prompt_stages(stages));
    let regions = stages.regions().of_stage;
    let group = |id: StageId| (stages.stage(id).controller, regions[id as usize]);
    let delay = |id: StageId| kept[id as usize] - offsets[id as usize];
    let mut delays = Vec::from_iter(compared.iter().map(|&id| (group(id), delay(id), id)));
    delays.sort_unstable();
    for group in delays.chunk_by(|one, other| one.0 == other.0) {
        group.iter().for_each(|&(_, delay, id)| offsets[id as usize] += delay - group[0].1);
    }
    let ticks = |(offset, tempo): (i64, Tempo)| (offset as u64).div_ceil(tempo.quick_period as u64);
    offsets.into_iter().zip(tempos).map(|it| ticks(it) as u32).collect()
}

/// Sets every window and every tether's delay, and returns the tempo of each stage.
pub fn size(stages: &mut StageGraph, options: &Options) -> Vec<Tempo> {
    let conditions = &options.conditions;
    let prompt = prompt_stages(stages);
    if matches!(options.windows, Windows::Sized { .. }) {
        throttles::add(stages, &prompt);
    }
    let tempos = tempos(stages, conditions);
    let solve = |hop, period: fn(&Tempo) -> i64| {
        solve_offsets(stages, conditions, hop, |id| period(&tempos[id as usize]), &prompt)
    };
    // A region that beats its bound keeps another schedule, in which delays are worth less.
    let is_slow = |tempo: &Tempo| tempo.period > TICK_US;
    let (offsets, quick) = rayon::join(
        || solve(|it| it.hop, |tempo| tempo.period),
        || tempos.iter().any(is_slow).then(|| solve(|it| it.mean_hop, |tempo| tempo.quick_period)),
    );

    let commits = awaited_commits(stages, conditions);
    for to in stages.ids() {
        let mut inputs = std::mem::take(&mut stages.stages[to as usize].inputs);
        let ticks =
            |time: i64| (time.max(1) as u64).div_ceil(tempos[to as usize].quick_period as u64);
        for channel in &mut inputs {
            let from = channel.from;
            // The acknowledgement's.
            let hop = between(stages, to, from, conditions).hop;
            let quick = quick.as_ref().filter(|_| is_slow(&tempos[to as usize]));
            let [slow_lag, quick_lag] = [&offsets, quick.unwrap_or(&offsets)]
                .map(|offsets| offsets[to as usize] - offsets[from as usize]);
            let spare = match options.windows {
                Windows::Sized { sensor_spare, .. } if hop == 0 && stages.is_sensor(from) => {
                    sensor_spare
                }
                Windows::Sized { spare, .. } => spare,
                Windows::Uniform(_) => 0,
            };
            let stall = if spare > 0 { stall_margin(stages, channel, to) } else { 0 };
            let commit =
                if hop > 0 && channel.role == Role::Data { commits[from as usize] } else { 0 };
            let margin = hop + i64::from(spare) * TICK_US + stall + commit;
            if channel.role == Role::Tether {
                channel.delay = ticks(margin - slow_lag.min(quick_lag)) as u32;
            }
            let rows = match options.windows {
                Windows::Uniform(rows) => rows.max(1),
                Windows::Sized { .. } => ticks(margin + slow_lag.max(quick_lag)) as u32,
            };
            channel.window = channel.delay + rows;
        }
        stages.stages[to as usize].inputs = inputs;
        share_widest_windows(stages, to);
    }
    tempos
}

/// For each stage, how long its rows may wait for their commit before they cross a network. The schedule has
/// that wait before a stage fires, but one that needs only its own sensors fires at once.
fn awaited_commits(stages: &StageGraph, conditions: &Conditions) -> Vec<i64> {
    let logs = stages.longest_log_delays(conditions);
    let commit = |id| match stages.hosts.hosts.len() > 1 && stages.follows_own_sensors(id) {
        true => Latencies::over(logs[stages.stage(id).controller as usize], conditions).commit,
        false => 0,
    };
    stages.ids().map(commit).collect()
}

/// What a window adds, so that its two ends can make up for the stalls of small hosts.
fn stall_margin(stages: &StageGraph, channel: &Channel, to: StageId) -> i64 {
    let from = channel.from;
    // A home follows its core at once, so room between the two makes no value older.
    let share = if channel.role == Role::Tether || stages.is_shadow(from) && !stages.is_shadow(to) {
        1.0
    } else if stages.is_sensor(from) || stages.is_hop(from, to) {
        AGEING_STALL_SHARE
    } else {
        0.0
    };
    (1e3 * share * stages.host_of(from).stall_ms().max(stages.host_of(to).stall_ms())) as i64
}

/// The replicas of a race fill one mirror, so they have one window.
fn share_widest_windows(stages: &mut StageGraph, reader: StageId) {
    let widest = |race: &[Channel]| {
        std::iter::repeat_n(race.iter().map(|channel| channel.window).fold(0, u32::max), race.len())
    };
    let windows: Vec<u32> = stages.races(reader).flat_map(widest).collect();
    let inputs = stages.stages[reader as usize].inputs.iter_mut();
    inputs.zip(windows).for_each(|(channel, window)| channel.window = window);
}

fn solve_offsets(
    stages: &StageGraph,
    conditions: &Conditions,
    hop: fn(Latencies) -> i64,
    period: impl Fn(StageId) -> i64,
    prompt: &[bool],
) -> Vec<i64> {
    let logs = stages.log_delays(conditions);
    let readers = reading_controllers(stages);
    let commit = |id| {
        let controller = stages.stage(id).controller as usize;
        let ungated_ms =
            if readers[controller] > MOST_GATED_READERS { conditions.trigger_ms() } else { 0.0 };
        let commit = Latencies::over(logs[controller], conditions).commit;
        (commit as u64).next_multiple_of(((1e3 * ungated_ms) as u64).max(1)) as i64
    };
    let constraint = |from: StageId, to: StageId, delay: u32| {
        let hop = hop(between(stages, from, to, conditions));
        let commit = if stages.is_sensor(from) { commit(from) } else { 0 };
        let is_prompt = commit > 0 && hop == 0 && prompt[to as usize];
        let gap = commit + hop - i64::from(delay) * period(to);
        Constraint { from, to, gap, weight: if is_prompt { PROMPT_WEIGHT } else { 1 } }
    };
    let binding = stages.channels().filter(|(channel, _)| channel.role != Role::Tether);
    let constraints = binding.map(|(channel, to)| constraint(channel.from, to, channel.delay));
    let together = scanned_together(stages).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]);
    let together = together.map(|(from, to)| Constraint { from, to, gap: 0, weight: 1 });
    offsets::solve(&stages.same_tick_order(), &Vec::from_iter(constraints.chain(together)))
}

/// For each controller, how many others read its rows.
fn reading_controllers(stages: &StageGraph) -> Vec<usize> {
    let ends = stages.pairs().map(|(from, to)| [from, to].map(|it| stages.stage(it).controller));
    let mut readers = vec![0; stages.controllers as usize];
    FxHashSet::from_iter(ends.filter(|[a, b]| a != b))
        .into_iter()
        .for_each(|[from, _]| readers[from as usize] += 1);
    readers
}

/// Pairs of sensors that need one offset. A controller latches a driver's scan whole, so a sensor with a narrow
/// window would hold back another that is needed early. That matters where other controllers read both, and
/// another host one of them.
fn scanned_together(stages: &StageGraph) -> Vec<(StageId, StageId)> {
    let controller = |id| stages.stage(id).controller;
    let travels = |&(from, to): &(StageId, StageId)| {
        stages.is_sensor(from) && !stages.hosts.are_together(controller(from), controller(to))
    };
    let regions = stages.regions().of_stage;
    let scan = |(sensor, _): (StageId, _)| ((controller(sensor), regions[sensor as usize]), sensor);
    let scans = FxHashSet::from_iter(stages.pairs().filter(travels).map(|it| scan(it).0));
    let exported =
        stages.pairs().filter(|&(from, to)| stages.is_sensor(from) && stages.is_hop(from, to));
    let mut sensors = Vec::from_iter(exported.map(scan).filter(|it| scans.contains(&it.0)));
    sensors.sort_unstable();
    sensors.dedup();
    sensors.windows(2).filter(|it| it[0].0 == it[1].0).map(|it| (it[0].1, it[1].1)).collect()
}
