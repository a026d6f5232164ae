//! Gives each core rivals: copies on other controllers, whose clocks have other phases.
//!
//! A reader of many stages waits at every tick for the one whose trigger came least conveniently.
//! With two copies of each it waits only for the earlier, and both are seldom late together.

use super::Recipe;
use super::cores::Ties;
use super::layout::Copies;
use crate::stages::StageId;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

/// The controllers that are asked to hold one core, nearest first.
const MAX_CANDIDATES: usize = 256;

/// Large cores choose first, since few controllers have room for them.
///
/// The first rival is a near one. Where cores are single, further rivals are spread evenly over the
/// knot's controllers, so that they mostly write through other media and from other hosts.
pub fn enter(copies: &mut Copies, knot: &[StageId], ties: &Ties, recipe: Recipe) {
    let mut controllers = Vec::from_iter(ties.keys().copied());
    controllers.sort_unstable();
    let mut cores = Vec::from_iter(copies.cores(knot));
    cores.sort_by_cached_key(|(_, core)| Reverse(copies.layout.work(core)));
    let count = recipe.racers as usize - 1;
    for (host, core) in cores {
        let mut rivals = Vec::new();
        for number in 0..count {
            let start = if number == 0 || recipe.core > 0 {
                core.iter().map(|&stage| copies.layout.home_of(stage)).collect()
            } else {
                let own = controllers.partition_point(|&other| other < host);
                let far = (own + controllers.len() * number / count) % controllers.len();
                BTreeSet::from([controllers[far]])
            };
            let others =
                nearest(start, ties).filter(|other| *other != host && !rivals.contains(other));
            let willing =
                others.take(MAX_CANDIDATES).find(|&other| copies.try_hold(other, &core, 100));
            rivals.extend(willing);
        }
        core.iter().for_each(|&stage| copies.rivals_of[stage as usize] = rivals.clone());
    }
}

/// The members, and then always the controller with the strongest tie to one before it. A near
/// controller already hears much of what the core needs, so its copy adds few links.
fn nearest(members: BTreeSet<u32>, ties: &Ties) -> impl Iterator<Item = u32> {
    let mut frontier = BinaryHeap::from_iter(members.iter().map(|&it| (u64::MAX, Reverse(it))));
    let mut seen = BTreeSet::new();
    let mut last = None;
    std::iter::from_fn(move || {
        let onward = last.iter().flat_map(|last| &ties[last]);
        frontier.extend(onward.map(|(&other, &tie)| (tie, Reverse(other))));
        last = std::iter::from_fn(|| frontier.pop()).map(|it| it.1.0).find(|&it| seen.insert(it));
        last
    })
}
