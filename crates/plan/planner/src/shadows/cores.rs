//! Splits an SCC among as few of its controllers as the budget allows.
//!
//! A core takes whole *parts*: all that one controller has of the SCC, since a split part would
//! add hops. It grows from its host's own part, always by the part that is tied to it most
//! strongly. The hosts with the largest budgets begin. The next host is the first part that did not fit, so cores follow each other along a
//! line or a ring with no gap. A core that is to have a halo shrinks until that fits too.

use super::layout::{Copies, Layout};
use super::{Recipe, halos, hubs};
use crate::stages::StageId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

const TIE: u64 = 1 << 20;
/// A hop within a tick costs more than one that a delay pays for.
const SAME_TICK_TIES: u64 = 16;
/// A copy on its home's host sends no datagrams for its tether and its sensors.
const SAME_HOST_TIES: u64 = 2;

/// A weaker tie, such as that of a small junction, is not worth the datagrams of a further host.
const WEAK_TIE: u64 = TIE * 3 / 10;

/// By controller and neighbour.
pub type Ties = FxHashMap<u32, BTreeMap<u32, u64>>;

pub fn gather(copies: &mut Copies, scc: &[StageId], ties: &Ties, recipe: Recipe, enough: u32) {
    let layout = copies.layout;
    // So far each part is a core of its own.
    let mut free = copies.cores(scc);
    let is_hub = |&it: &u32, _: &mut _| recipe.with_halo > 0 && layout.ranks[it as usize] > 0;
    let hubs = Vec::from_iter(free.extract_if(.., is_hub));
    if recipe.of_hubs == 0 {
        hubs::give_halos(copies, &hubs, enough);
    }
    let mut hosts: Vec<u32> = free.keys().rev().copied().collect();
    hosts.sort_by_key(|&host| layout.budget(host));
    let mut holders = Vec::new();
    while let Some(host) = hosts.pop() {
        if !free.contains_key(&host) {
            continue;
        }
        let (mut owners, mut left_out) = grow(copies, host, &free, ties, recipe.core);
        let stages =
            |owners: &[u32]| Vec::from_iter(owners.iter().flat_map(|it| &free[it]).copied());
        let mut halo = Vec::new();
        loop {
            if recipe.with_halo > 0 {
                halo = halos::needed(
                    layout,
                    host,
                    &stages(&owners),
                    enough,
                    copies.room(host, recipe.with_halo.max(100)),
                );
            }
            if owners.len() == 1
                || copies.new_work(host, &halo) <= copies.room(host, recipe.with_halo)
            {
                break;
            }
            left_out = owners.drain(owners.len() * 3 / 4..).next();
        }
        let core = stages(&owners);
        let has_room =
            |&it: &u32| it == host || copies.new_work(it, &core) <= copies.room(it, recipe.core);
        let mut fittest = owners.clone();
        if layout.homes.hosts.hosts.len() > 1 {
            fittest.sort_by_cached_key(|&it| (copies.burden(it), layout.distance_us(it, &owners)));
        }
        let host = fittest.into_iter().find(has_room).expect("the first owner has");
        assert!(copies.try_hold(host, &core, recipe.core));
        holders.push(host);
        core.iter().for_each(|&stage| copies.core_of[stage as usize] = host);
        halo.iter().for_each(|&stage| _ = copies.try_hold(host, &[stage], recipe.with_halo));
        if recipe.replicas == 1 && recipe.with_halo < 100 {
            halos::deepen(copies, host, &halo);
        }
        owners.iter().for_each(|owner| _ = free.remove(owner));
        // A controller that is larger than the rest goes on before them.
        let is_next =
            |&next: &u32| hosts.last().is_none_or(|&it| layout.budget(it) <= layout.budget(next));
        hosts.extend(left_out.filter(is_next));
    }
    match recipe.of_hubs {
        Recipe::BESIDE_EVERY_CORE => hubs::copy_to_cores(copies, &hubs, &holders),
        replicas => hubs::share_core(copies, scc, &hubs, replicas),
    }
}

/// The owners of the free parts that fit in `percent` of the host's budget, and the first that is left out.
/// A core stops short where few ties leave it, as at the end of a station or of a host.
fn grow(
    copies: &Copies,
    host: u32,
    free: &BTreeMap<u32, Vec<StageId>>,
    ties: &Ties,
    percent: u32,
) -> (Vec<u32>, Option<u32>) {
    let (mut owners, mut left_out, mut room) = (Vec::new(), None, copies.room(host, percent));
    let (mut pull, mut seen) = (FxHashMap::<u32, u64>::default(), FxHashSet::default());
    let mut frontier = BinaryHeap::from([(u64::MAX, Reverse(host))]);
    // The ties from the owners to other free parts, and the best place to stop so far.
    let (mut cut, mut stop) = (0, (f64::INFINITY, 0));
    // Over a network, few cores matter more than whole ones. So one that is hemmed in takes parts from the next hosts.
    let hosts = &copies.layout.homes.hosts;
    let mut further = Vec::from_iter(free.keys().copied().filter(|_| hosts.hosts.len() > 1));
    let after =
        |it: u32| hosts.of_controller[it as usize].wrapping_sub(hosts.of_controller[host as usize]);
    further.sort_by_key(|&it| Reverse(after(it)));
    loop {
        let is_hemmed_in = frontier.peek().is_none_or(|it| it.0 < WEAK_TIE);
        let next = further.pop_if(|_| is_hemmed_in && left_out.is_none());
        let Some(owner) = next.or_else(|| frontier.pop().map(|it| it.1.0)) else { break };
        if !seen.insert(owner) {
            continue;
        }
        let Some(left) = room.checked_sub(copies.new_work(host, &free[&owner])) else {
            left_out.get_or_insert(owner);
            continue;
        };
        room = left;
        owners.push(owner);
        let inner = pull.get(&owner).copied().unwrap_or(0);
        for (&other, tie) in ties[&owner].iter().filter(|(other, _)| free.contains_key(other)) {
            let pull = pull.entry(other).or_default();
            (*pull, cut) = (*pull + tie, cut + tie);
            frontier.push((*pull, Reverse(other)));
        }
        cut -= 2 * inner;
        let price = (cut + TIE) as f64 / (owners.len() as f64).sqrt();
        if price < stop.0 {
            stop = (price, owners.len());
        }
    }
    let left_out = owners.drain(stop.1..).next().or(left_out);
    (owners, left_out)
}

/// How strongly each part is tied to each of its neighbours. A tie to a part with many neighbours
/// counts for little, so a core follows a line rather than jump along it through a junction.
pub fn ties(layout: &Layout, scc: &[StageId]) -> Ties {
    let mut ties = Ties::default();
    for &to in scc {
        for channel in layout.cyclic_inputs(to).filter(|it| layout.homes.is_hop(it.from, to)) {
            let tie = TIE.checked_div(channel.delay.into()).unwrap_or(TIE * SAME_TICK_TIES);
            let (from, to) = (layout.home_of(channel.from), layout.home_of(to));
            let tie =
                if layout.homes.hosts.are_together(from, to) { SAME_HOST_TIES * tie } else { tie };
            *ties.entry(to).or_default().entry(from).or_default() += tie;
            *ties.entry(from).or_default().entry(to).or_default() += tie;
        }
    }
    let degree: FxHashMap<u32, u64> =
        ties.iter().map(|(&part, its)| (part, its.len() as u64)).collect();
    for (part, its) in &mut ties {
        its.iter_mut().for_each(|(other, tie)| *tie /= degree[part].max(degree[other]));
    }
    ties
}
