//! Cuts each block of a crowded controller into a few *layers*.
//!
//! Every route of a station's control table needs its own field controllers at its own delays, so the
//! exact rules leave thousands of parts. Here the parts of one block merge if the same controllers
//! are upstream of them and they lie equally many hops deep. A stream may then stall some ticks
//! sooner than the model needs, but waits for no further controller. No cycle between controllers
//! appears outside the model's SCCs, and no SCC's worst cycle gets worse.

use super::{Link, Parts};
use crate::cycles::{Cycle, TimedArc, component_of, components, critical_cycles};
use fixedbitset::FixedBitSet;
use rustc_hash::{FxHashMap, FxHashSet};
use std::hash::Hash;

/// A controller is crowded if its parts, times the controllers that it reads, are more than this.
const CROWD: usize = 20_000;

/// The leader of each part. None if no controller is crowded.
pub fn leaders(parts: &Parts) -> Option<Vec<u32>> {
    let is_crowded = Some(crowded(parts)).filter(|it| !it.is_empty())?;
    let places = places(parts);
    let layers = first_with_key(parts, |part| {
        let it = parts.parts[part];
        (!it.is_sensor && is_crowded.contains(&it.controller)).then_some((it.block, places[part]))
    });
    let mut leaders = without_same_tick_cycles(parts, &layers);

    let singles = Vec::from_iter(0..leaders.len() as u32);
    let worst = |leaders| worst_cycles(parts, &places, leaders);
    let (before, after) = rayon::join(|| worst(&singles), || worst(&leaders));
    for (part, place) in (0..).zip(&places) {
        if place.scc.is_some_and(|scc| after[&scc].compare(&before[&scc]).is_gt()) {
            leaders[part as usize] = part;
        }
    }
    Some(leaders)
}

fn crowded(parts: &Parts) -> FxHashSet<u32> {
    let ends = |link: &Link| (parts.controller(link.from), parts.controller(link.to));
    let hops = FxHashSet::from_iter(parts.links.iter().map(ends).filter(|(from, to)| from != to));
    let mut counts = FxHashMap::<u32, [usize; 2]>::default();
    parts.parts.iter().for_each(|part| counts.entry(part.controller).or_default()[0] += 1);
    hops.iter().for_each(|&(_, reader)| counts.entry(reader).or_default()[1] += 1);
    counts.into_iter().filter(|(_, [own, read])| own * read > CROWD).map(|it| it.0).collect()
}

/// Where a part lies in the flow of values between controllers.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Place {
    /// Its SCC, if that spans controllers.
    scc: Option<usize>,
    /// The most hops on a path to it. Entering or leaving such an SCC counts as one.
    depth: u32,
    /// Numbers the set of the controllers that it needs, at any delay.
    upstream: usize,
}

fn places(parts: &Parts) -> Vec<Place> {
    let sccs = components(parts.parts.len(), parts.links.iter().map(|it| (it.from, it.to)));
    let scc_of = component_of(&sccs, parts.parts.len());
    let mut sources = vec![Vec::new(); sccs.len()];
    for link in &parts.links {
        sources[scc_of[link.to as usize]].push(scc_of[link.from as usize]);
    }
    let controllers = parts.parts.iter().map(|it| it.controller as usize + 1).max().unwrap_or(0);
    let home = |scc: usize| parts.parts[sccs[scc][0].index()].controller;
    let (mut sets, mut numbers) = (Vec::<FixedBitSet>::new(), FxHashMap::default());
    let mut places = vec![Place::default(); sccs.len()];
    for (scc, members) in sccs.iter().enumerate().rev() {
        let mut set = FixedBitSet::with_capacity(controllers);
        set.extend(members.iter().map(|it| parts.parts[it.index()].controller as usize));
        let (spans, mut depth) = (set.count_ones(..) > 1, 0);
        for &source in sources[scc].iter().filter(|&&it| it != scc) {
            let is_hop = spans || places[source].scc.is_some() || home(source) != home(scc);
            depth = depth.max(places[source].depth + u32::from(is_hop));
            set.union_with(&sets[places[source].upstream]);
        }
        let upstream = *numbers.entry(set).or_insert_with_key(|set| {
            sets.push(set.clone());
            sets.len() - 1
        });
        places[scc] = Place { scc: spans.then_some(scc), depth, upstream };
    }
    scc_of.iter().map(|&scc| places[scc]).collect()
}

/// Splits the layers that would wait for themselves within a tick, by how many times a same-tick
/// path to each part has passed from one layer to another.
fn without_same_tick_cycles(parts: &Parts, layers: &[u32]) -> Vec<u32> {
    let count = layers.len();
    let undelayed = || parts.links.iter().filter(|it| it.delay == 0).map(|it| (it.from, it.to));
    let layer = |part: u32| layers[part as usize];
    let knots = components(count, undelayed().map(|(from, to)| (layer(from), layer(to))));
    let knot_of = component_of(&knots, count);

    let from_the_end = component_of(&components(count, undelayed()), count);
    let mut in_order = Vec::from_iter(undelayed());
    in_order.sort_unstable_by_key(|&(from, _)| std::cmp::Reverse(from_the_end[from as usize]));
    let mut passes = vec![0; count];
    for (from, to) in in_order {
        let through = passes[from as usize] + u32::from(layer(from) != layer(to));
        passes[to as usize] = through.max(passes[to as usize]);
    }
    first_with_key(parts, |part| {
        let is_knotted = knots[knot_of[layers[part] as usize]].len() > 1;
        Some((layers[part], is_knotted.then_some(passes[part])))
    })
}

/// By SCC, once each part has joined its leader.
fn worst_cycles(parts: &Parts, places: &[Place], leaders: &[u32]) -> FxHashMap<usize, Cycle> {
    let scc = |part: u32| places[part as usize].scc;
    let inner =
        parts.links.iter().filter(|it| scc(it.from).is_some() && scc(it.from) == scc(it.to));
    let arcs = Vec::from_iter(inner.map(|&Link { from, to, delay }| TimedArc {
        from: leaders[from as usize],
        to: leaders[to as usize],
        cost: u32::from(parts.controller(from) != parts.controller(to)),
        delay,
    }));
    let cycles = critical_cycles(leaders.len(), &arcs).into_iter().map(|it| it.cycle);
    cycles.filter_map(|cycle| Some((scc(arcs[cycle.arcs[0]].from)?, cycle))).collect()
}

/// For each part, the first with the same key. A part with no key leads itself.
fn first_with_key<Key: Eq + Hash>(parts: &Parts, key: impl Fn(usize) -> Option<Key>) -> Vec<u32> {
    let mut firsts = FxHashMap::default();
    let leader = |part| key(part as usize).map_or(part, |key| *firsts.entry(key).or_insert(part));
    (0..parts.parts.len() as u32).map(leader).collect()
}
