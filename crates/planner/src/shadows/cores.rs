//! Splits a knot among as few of its controllers as the budget allows.
//!
//! A core grows from a seed, always by the stage that is tied to it most strongly. The next seed is
//! the best stage that did not fit, so cores follow each other along a line or a ring with no gap.

use super::layout::Copies;
use crate::stages::StageId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const TIE: u64 = 1 << 20;
/// A hop within a tick costs more than one that a delay pays for.
const SAME_TICK_TIES: u64 = 4;
const SAME_CONTROLLER_TIES: u64 = 16;

pub fn gather(copies: &mut Copies, knot: &[StageId], percent: u32) {
    if percent == 0 {
        return;
    }
    let ties = ties(copies, knot);
    let mut free: FxHashSet<StageId> = knot.iter().copied().collect();
    let mut seeds: Vec<StageId> = knot.iter().rev().copied().collect();
    while let Some(seed) = seeds.pop() {
        let host = copies.layout.home_of(seed);
        let mut pull: FxHashMap<StageId, u64> = FxHashMap::default();
        let mut frontier = BinaryHeap::from([(0, Reverse(seed))]);
        let mut left_out = None;
        while let Some((_, Reverse(stage))) = frontier.pop() {
            if !free.contains(&stage) {
                continue;
            }
            if !copies.try_hold(host, stage, percent) {
                left_out = Some(stage);
                break;
            }
            free.remove(&stage);
            copies.core_of[stage as usize] = host;
            for &(other, tie) in ties[&stage].iter().filter(|(other, _)| free.contains(other)) {
                let pull = pull.entry(other).or_default();
                *pull += tie;
                frontier.push((*pull, Reverse(other)));
            }
        }
        seeds.extend(left_out);
    }
}

/// Each stage's neighbours in the knot. A tie to a stage with many counts for little, so a core
/// follows a line rather than jump along it through a junction.
fn ties(copies: &Copies, knot: &[StageId]) -> FxHashMap<StageId, Vec<(StageId, u64)>> {
    let layout = copies.layout;
    let mut ties: FxHashMap<StageId, Vec<(StageId, u64)>> = FxHashMap::default();
    for &to in knot {
        for channel in layout.cyclic_inputs(to) {
            let tie = match channel.delay {
                _ if !layout.homes.is_hop(channel.from, to) => TIE * SAME_CONTROLLER_TIES,
                0 => TIE * SAME_TICK_TIES,
                delay => TIE / u64::from(delay),
            };
            ties.entry(to).or_default().push((channel.from, tie));
            ties.entry(channel.from).or_default().push((to, tie));
        }
    }
    let degree: FxHashMap<StageId, u64> =
        ties.iter().map(|(&stage, its)| (stage, its.len() as u64)).collect();
    for (stage, its) in &mut ties {
        its.iter_mut().for_each(|(other, tie)| *tie /= degree[stage].max(degree[other]));
    }
    ties
}
