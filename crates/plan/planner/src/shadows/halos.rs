//! Finds the stages round a core that it must also hold.
//!
//! A cycle that leaves a core and comes back has two hops at least. If it has too few delays to pay
//! for the slowest two, the core's host needs a copy of the whole cycle. Every hop into that
//! controller then has enough delays behind it.

use super::layout::{Copies, Layout};
use crate::Conditions;
use crate::stages::{StageGraph, StageId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use trace::TICK_MS;

/// A search finds this many times the stages that the host's budget could hold, at most.
const SEARCHED_BUDGETS: u64 = 6;

/// The fewest delays that pay for two hops in an SCC, the first of which just misses its trigger. A
/// cycle has a delay to spare beyond those, with which it makes up for a stall.
pub fn enough_delays(homes: &StageGraph, scc: &[StageId], conditions: &Conditions) -> u32 {
    let delays = |&to: &StageId| {
        let ends = move |from| {
            [from, to].map(|it| homes.topology.segment_of[homes.stage(it).controller as usize])
        };
        homes.stage(to).inputs.iter().map(move |it| ends(it.from))
    };
    let delays =
        scc.iter().flat_map(delays).map(|[from, to]| homes.network_between(from, to, conditions));
    delays_for_round_trip(delays.fold(0.0, f64::max), conditions)
}

/// The same for two hops with this network delay.
pub fn delays_for_round_trip(network_ms: f64, conditions: &Conditions) -> u32 {
    let hop_ms = conditions.medium_ms + network_ms;
    let wait_ms = conditions.trigger_ms() + 2.0 * conditions.jitter_ms;
    ((2.0 * hop_ms + wait_ms) / TICK_MS).ceil() as u32 + 1
}

/// The stages on cycles through `core` with fewer than `enough` delays, the shortest first. Those of
/// larger hubs are left out, as such a one holds the cycle itself. `room` is the most work that could be held.
pub fn needed(
    layout: &Layout,
    host: u32,
    core: &[StageId],
    enough: u32,
    room: u64,
) -> Vec<StageId> {
    let search = Search { layout, host, core, room };
    let readers = |stage: StageId| layout.cyclic_readers[stage as usize].iter().copied();
    let out = search.run(readers, |_, delays| delays < enough);
    let sources = |stage| layout.cyclic_inputs(stage).map(|it| (it.from, it.delay));
    let back = search
        .run(sources, |stage, delays| out.get(&stage).is_some_and(|it| it.0 + delays < enough));
    let round_trip = |(stage, (delays, distance)): (StageId, (u32, u32))| {
        (delays + out.get(&stage).map_or(0, |it| it.0), distance, stage)
    };
    let mut halo = Vec::from_iter(back.into_iter().map(round_trip));
    halo.sort_unstable();
    halo.into_iter().map(|it| it.2).collect()
}

/// Spends the rest of a host's budget on what its halo reads in the same tick, the nearest first.
/// That takes hops out of long cycles which wind through many small cores.
pub fn deepen(copies: &mut Copies, host: u32, halo: &[StageId]) {
    let mut seen = FxHashSet::from_iter(halo.iter().copied());
    let mut open = VecDeque::from_iter(halo.iter().copied());
    while let Some(stage) = open.pop_front() {
        if copies.try_hold(host, &[stage], 100) {
            let undelayed = copies.layout.cyclic_inputs(stage).filter(|it| it.delay == 0);
            open.extend(undelayed.map(|it| it.from).filter(|&from| seen.insert(from)));
        }
    }
}

struct Search<'a> {
    layout: &'a Layout<'a>,
    host: u32,
    core: &'a [StageId],
    room: u64,
}

impl Search<'_> {
    /// The wanted stages near the core, each with its fewest delays, and those plus its hops.
    fn run<Steps: Iterator<Item = (StageId, u32)>>(
        &self,
        steps: impl Fn(StageId) -> Steps,
        is_wanted: impl Fn(StageId, u32) -> bool,
    ) -> FxHashMap<StageId, (u32, u32)> {
        let &Self { layout, host, core, room } = self;
        let is_small =
            |stage| layout.ranks[layout.home_of(stage) as usize] <= layout.ranks[host as usize];
        let mut room = SEARCHED_BUDGETS * room;
        let mut found = FxHashMap::from_iter(core.iter().map(|&stage| (stage, (0, 0))));
        let mut frontier = BinaryHeap::from_iter(core.iter().map(|&it| Reverse((0, 0, it))));
        while let Some(Reverse((distance, delays, stage))) = frontier.pop().filter(|_| room > 0) {
            for (next, delay) in steps(stage) {
                let delays = delays + delay;
                let is_nearer = found.get(&next).is_none_or(|it| delays < it.0);
                if is_nearer && is_wanted(next, delays) && is_small(next) {
                    let distance = distance + delay + u32::from(layout.homes.is_hop(stage, next));
                    found.insert(next, (delays, distance));
                    frontier.push(Reverse((distance, delays, next)));
                    room = room.saturating_sub(layout.work(&[next]));
                }
            }
        }
        found
    }
}
