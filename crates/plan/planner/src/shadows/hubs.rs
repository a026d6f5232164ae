//! Keeps hubs out of the cores of the controllers round them.
//!
//! No core can keep a hub's links inside, and no halo can afford a copy of a hub with all that it
//! reads. So either each hub holds the short cycles through it, or all hubs share one core. Every
//! cycle between cores then passes the shared core, and its replicas race to answer.

use super::halos;
use super::layout::Copies;
use crate::stages::{StageGraph, StageId};
use crate::topology::Adjacency;
use rustc_hash::FxHashSet;

/// A controller with fewer neighbours is cheap to copy, however few those have.
const HUB_LINKS: usize = 12;
/// But it is a small hub if, apart from hubs, its neighbours are on this many hosts and theirs are not.
const HUB_HOSTS: usize = 5;

/// A hub, and its stages in an SCC.
pub type Hub = (u32, Vec<StageId>);

/// For each controller: its neighbours if it is a hub, and else 0.
pub fn ranks(links: &Adjacency, homes: &StageGraph) -> Vec<usize> {
    let controllers = 0..homes.controllers;
    let is_large = Vec::from_iter(
        controllers.clone().map(|it| links.links(it) >= HUB_LINKS && links.is_hub(it)),
    );
    let plain =
        |of: u32| links.of_controller(of).iter().map(|&it| it as usize).filter(|&it| !is_large[it]);
    let hosts =
        |of: u32| FxHashSet::from_iter(plain(of).map(|it| homes.hosts.of_controller[it])).len();
    let hosts = Vec::from_iter(controllers.clone().map(hosts));
    let rank = |it: u32| {
        let own = hosts[it as usize];
        let is_small = own >= HUB_HOSTS
            && 2 * plain(it).filter(|&other| own > hosts[other] + 1).count() > plain(it).count();
        if is_large[it as usize] || is_small && is_large.contains(&true) {
            links.links(it)
        } else {
            0
        }
    };
    controllers.map(rank).collect()
}

pub fn give_halos(copies: &mut Copies, hubs: &[Hub], enough: u32) {
    for (hub, core) in hubs {
        let halo = halos::needed(copies.layout, *hub, core, enough, copies.room(*hub, u32::MAX));
        halo.iter().for_each(|&stage| _ = copies.try_hold(*hub, &[stage], u32::MAX));
    }
}

/// Puts `replicas` copies of all hubs on the least burdened controllers of the SCC.
pub fn share_core(copies: &mut Copies, scc: &[StageId], hubs: &[Hub], replicas: u32) {
    let core = Vec::from_iter(hubs.iter().flat_map(|hub| hub.1.iter().copied()));
    let mut holders = Vec::new();
    for _ in 0..replicas {
        let others =
            scc.iter().map(|&it| copies.layout.home_of(it)).filter(|it| !holders.contains(it));
        let fittest = others.min_by_key(|&it| copies.burden(it));
        holders.extend(fittest.filter(|&it| copies.try_hold(it, &core, u32::MAX)));
    }
    let Some((&first, others)) = holders.split_first() else { return };
    for &stage in &core {
        copies.core_of[stage as usize] = first;
        copies.added_replicas[stage as usize] = others.to_vec();
        copies.is_shared_hub[stage as usize] = true;
    }
}

/// Puts a copy of all hubs beside each core. A cycle through a hub then has one hop where it had two.
pub fn copy_to_cores(copies: &mut Copies, hubs: &[Hub], holders: &[u32]) {
    for (number, (_, stages)) in hubs.iter().enumerate() {
        let holders = holders.iter().filter(|&&it| copies.try_hold(it, stages, u32::MAX));
        let holders = Vec::from_iter(holders);
        if let Some(&&holder) = holders.iter().cycle().nth(number) {
            stages.iter().for_each(|&stage| copies.core_of[stage as usize] = holder);
        }
    }
}
