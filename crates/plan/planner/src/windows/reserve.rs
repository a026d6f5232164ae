//! Widens a region's windows, so that a late delivery stops no sensor.
//!
//! Rows would fill that *reserve* and grow old in it, unless the sensors keep level with each other. They learn when the
//! others latch from the rows that reach their controllers. So a region gets a reserve only if the news of every sensor
//! reaches every other, and if nothing but a late host keeps it from the clocks' rate (journal/reserve.md).

use super::{TICK_US, Tempo};
use crate::cycles::{component_of, components};
use crate::stages::{Role, StageGraph, StageId};
use crate::{Options, predict};
use rustc_hash::{FxHashMap, FxHashSet};

/// Between large hosts that are nearer than this, narrow windows hold the rate and react sooner.
const FAR_MS: f64 = 2.0;
/// The sensors of a region that is predicted to be slower would outrun it.
const LEAST_HERTZ: f64 = 48.5;
/// No reserve takes a sensor further ahead of a stream beside it. With the scan, a `pre`, the dating and the stream's commit,
/// which come to about 160 ms, that leaves a fifth of the default age limit (journal/draining.md).
const MOST_LEAD: u32 = 12;
const STEPS: usize = 8_000_000;

/// A controller and a region.
type Part = (u32, usize);

/// Call it once windows and rides are set.
pub fn add(stages: &mut StageGraph, tempos: &[Tempo], options: &Options) {
    let regions = stages.regions();
    let parts = stages.stages.iter().zip(&regions.of_stage).map(|(it, &at)| (it.controller, at));
    let parts = Vec::from_iter(parts);
    let mut gains = vec![false; regions.count];
    for (from, to) in stages.pairs().filter(|&(from, to)| stages.is_hop(from, to)) {
        gains[parts[to as usize].1] |= tempos[to as usize].quick_period <= TICK_US
            && ([from, to].iter().any(|&it| stages.host_of(it).is_small())
                || stages.delay(from, to, &options.conditions).network_ms >= FAR_MS);
    }
    let informed = informed_stages(stages, &parts);
    let in_touch = are_in_touch(stages, &parts, &informed, regions.count);
    let is_chosen = |region: usize| gains[region] && in_touch[region];
    if options.reserve == 0 || !(0..regions.count).any(is_chosen) {
        return;
    }

    // A sensor that only paced stages beside it read has no late delivery to outlast. Its narrow window keeps it fresh.
    let passes_on = |to| stages.is_shadow(to) || stages.follows_own_sensors(to);
    let travels =
        |&(from, to): &_| stages.is_sensor(from) && (stages.is_hop(from, to) || passes_on(to));
    let travelling =
        FxHashSet::from_iter(stages.pairs().filter(travels).map(|it| parts[it.0 as usize]));
    let is_wide = |from| !stages.is_sensor(from) || travelling.contains(&parts[from as usize]);
    let mut wide = stages.clone();
    for ((stage, part), id) in wide.stages.iter_mut().zip(&parts).zip(0..) {
        if !is_chosen(part.1) {
            continue;
        }
        if stages.is_sensor(id) {
            stage.follows = informed[part].clone();
        }
        for channel in stage.inputs.iter_mut().filter(|it| is_wide(it.from)) {
            let longer = if channel.role == Role::Tether { options.reserve } else { 0 };
            let is_lead = stages.is_sensor(channel.from)
                && !stages.is_hop(channel.from, id)
                && !stages.streams(id).is_empty();
            let room = std::env::var("CAP").map_or(MOST_LEAD, |it| it.parse().unwrap()).saturating_sub(channel.window - channel.delay);
            channel.delay += longer;
            channel.window += longer + options.reserve.min(if is_lead { room } else { u32::MAX });
        }
    }
    let hertz = predict::rates(&wide, options, STEPS).regions;
    for ((stage, wide), part) in stages.stages.iter_mut().zip(wide.stages).zip(parts) {
        if hertz[part.1] >= LEAST_HERTZ {
            *stage = wide;
        }
    }
}

/// The channels whose rows pass on when their readings were latched.
fn news(stages: &StageGraph) -> impl Iterator<Item = (StageId, StageId)> {
    let near = stages.channels().filter(|(it, _)| it.role == Role::Data && it.delay <= 1);
    near.map(|(it, to)| (it.from, to))
}

/// The stages that have such news from another controller.
fn informed_stages(stages: &StageGraph, parts: &[Part]) -> FxHashMap<Part, Vec<StageId>> {
    let mut informed = FxHashMap::<_, Vec<_>>::default();
    for (_, to) in news(stages).filter(|&(from, to)| stages.is_hop(from, to)) {
        informed.entry(parts[to as usize]).or_default().push(to);
    }
    informed.values_mut().for_each(Vec::dedup);
    informed
}

/// For each region, whether it has sensors, each of those would come to follow any other, and each controller that could
/// lose ticks has one, which then drains its queue.
fn are_in_touch(
    stages: &StageGraph,
    parts: &[Part],
    informed: &FxHashMap<Part, Vec<StageId>>,
    regions: usize,
) -> Vec<bool> {
    let sensors = || stages.ids().filter(|&it| stages.is_sensor(it));
    let firsts = FxHashMap::from_iter(sensors().map(|it| (parts[it as usize], it)));
    let beside = sensors().map(|it| (it, firsts[&parts[it as usize]]));
    let told = firsts.iter().flat_map(|(part, &sensor)| {
        informed.get(part).into_iter().flatten().map(move |&stage| (stage, sensor))
    });
    let arcs = news(stages).chain(told).chain(beside.flat_map(|(a, b)| [(a, b), (b, a)]));
    let circle_of = component_of(&components(parts.len(), arcs), parts.len());
    let (mut circles, mut in_touch) = (vec![None; regions], vec![true; regions]);
    for (part, &sensor) in &firsts {
        let circle = circle_of[sensor as usize];
        in_touch[part.1] &=
            *circles[part.1].get_or_insert(circle) == circle && informed.contains_key(part);
    }
    for (_, home) in
        stages.pairs().filter(|&(from, to)| !stages.is_shadow(to) && !stages.is_sensor(from))
    {
        in_touch[parts[home as usize].1] &= firsts.contains_key(&parts[home as usize]);
    }
    in_touch.into_iter().zip(circles).map(|(it, circle)| it && circle.is_some()).collect()
}
