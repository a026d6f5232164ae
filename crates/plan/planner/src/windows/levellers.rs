//! Lets the sensors that feed a core keep level with each other.
//!
//! Along a line, each stage may be a tick ahead of the next. So a tick that is lost at one place leaves a slope
//! on both sides of it. Every row on that slope is used as soon as it comes, yet each lamp waits for its later neighbour, and
//! is as old as its earlier one. A *leveller* is a stage that only waits for all of a core's sensors. The rows that queue
//! there show a sensor that it is ahead, and it falls back. No value waits for a leveller (journal/levellers.md).

use super::offsets::{Constraint, soonest};
use super::{Latencies, TICK_US, Tempo, between};
use crate::cycles::{component_of, components};
use crate::stages::{Channel, Role, StageGraph, StageId};
use crate::{Conditions, Options};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// A sensor whose rows would wait for longer in a level schedule may fall back behind the others. They
/// would follow it, again and again, and the region would lose rate.
const LONGEST_WAIT_US: i64 = TICK_US * 3 / 5;
/// A core with the sensors of fewer controllers has little room for a slope.
const FEWEST_CONTROLLERS: usize = 4;

/// The sensors that one controller's shadows of one SCC read in the same tick.
struct Core {
    shadow: StageId,
    feeds: BTreeMap<StageId, Feed>,
}

/// Times are those of a schedule in which all sensors latch at 0.
struct Feed {
    arrives: i64,
    is_used_at: i64,
    window: u32,
}

/// Call it once windows and rides are set. It changes none of those.
pub fn add(stages: &mut StageGraph, tempos: &[Tempo], options: &Options) {
    let (cores, regions) = (cores(stages, tempos, &options.conditions), stages.regions().of_stage);
    let mut waits = FxHashMap::<StageId, i64>::default();
    for Core { feeds, .. } in &cores {
        let last = feeds.values().map(|it| it.arrives).fold(0, i64::max);
        for (&sensor, feed) in feeds {
            let wait = waits.entry(sensor).or_insert(i64::MAX);
            *wait = (last.max(feed.is_used_at) - feed.arrives).min(*wait);
        }
    }
    waits.retain(|&it, wait| *wait > LONGEST_WAIT_US || tempos[it as usize].quick_period > TICK_US);
    let sloping = BTreeSet::from_iter(waits.into_keys().map(|it| regions[it as usize]));
    for Core { shadow, feeds } in cores {
        if !sloping.contains(&regions[shadow as usize]) {
            let (home, controller) = (stages.stage(shadow).home, stages.stage(shadow).controller);
            let leveller = stages.add_concentrator(home, controller, &BTreeSet::new());
            // A stalled sensor is not to stop the others during a takeover.
            let read = |(sensor, feed): (StageId, Feed)| Channel {
                window: feed.window + options.ride,
                ..Channel::new(sensor, Role::Throttle, 0)
            };
            stages.stages[leveller as usize].inputs = feeds.into_iter().map(read).collect();
        }
    }
}

fn cores(stages: &StageGraph, tempos: &[Tempo], conditions: &Conditions) -> Vec<Core> {
    let logs = stages.log_delays(conditions);
    let way = |from, to| {
        let hop = between(stages, from, to, conditions).mean_hop;
        let log = logs[stages.stage(from).controller as usize];
        match stages.is_sensor(from) {
            // A core's own sensor keeps a row of lead, which is about a hop's time.
            true if hop == 0 => Latencies::over(log, conditions).commit + TICK_US / 2,
            true => Latencies::over(log, conditions).commit + hop,
            false => hop,
        }
    };
    let data = || stages.channels().filter(|it| it.0.role == Role::Data);
    let constraints = data().map(|(&Channel { from, delay, .. }, to)| {
        let gap = way(from, to) - i64::from(delay) * tempos[to as usize].quick_period;
        Constraint { from, to, gap, weight: 1 }
    });
    let offsets = soonest(&stages.same_tick_order(), &Vec::from_iter(constraints));

    let arcs = stages.bodies.iter().zip(0..);
    let arcs = arcs.flat_map(|(body, to)| body.copy.inputs.iter().map(move |it| (it.from, to)));
    let scc_of = component_of(&components(stages.bodies.len(), arcs), stages.bodies.len());
    let mut cores = BTreeMap::new();
    for (&Channel { from, delay, window, .. }, shadow) in data() {
        let reader = stages.stage(shadow);
        if stages.is_sensor(from) && delay == 0 && stages.is_shadow(shadow) && !reader.is_repeater {
            let core = cores.entry((reader.controller, scc_of[reader.home as usize]));
            let feeds = &mut core.or_insert(Core { shadow, feeds: BTreeMap::new() }).feeds;
            let new = Feed { arrives: way(from, shadow), is_used_at: i64::MAX, window };
            let feed = feeds.entry(from).or_insert(new);
            feed.is_used_at = feed.is_used_at.min(offsets[shadow as usize]);
            feed.window = feed.window.max(window);
        }
    }
    let is_large = |core: &Core| {
        let controllers = core.feeds.keys().map(|&it| stages.stage(it).controller);
        BTreeSet::from_iter(controllers).len() >= FEWEST_CONTROLLERS
    };
    cores.into_values().filter(is_large).collect()
}
