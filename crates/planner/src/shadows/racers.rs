//! Gives each core rivals: copies on other controllers, whose clocks have other phases.
//!
//! A reader of many stages waits at every tick for the one whose trigger came least conveniently.
//! With two copies of each it waits only for the earlier, and both are seldom late together.

use super::cores::Ties;
use super::layout::Copies;
use crate::stages::StageId;
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

/// The controllers that are asked to hold one core, nearest first.
const MAX_CANDIDATES: usize = 256;

/// Large cores choose first, since few controllers have room for them.
pub fn enter(copies: &mut Copies, knot: &[StageId], ties: &Ties, racers: u32) {
    let mut cores = Vec::from_iter(copies.cores(knot));
    cores.sort_by_cached_key(|(_, core)| Reverse(copies.layout.work(core)));
    for (host, core) in cores {
        let members = core.iter().map(|&stage| copies.layout.home_of(stage)).collect();
        let others = nearest(members, ties).filter(|&other| other != host).take(MAX_CANDIDATES);
        let willing = others.filter(|&other| copies.try_hold(other, &core, 100));
        let rivals = Vec::from_iter(willing.take(racers as usize - 1));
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
