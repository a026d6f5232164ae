//! Every route and hop that a medium may need, those of standbys included.
//!
//! A standby that leads has its home's flows. They take the home's routes with one end changed, so a
//! takeover moves no load to any relay. A link has two routes in different domains, so at most one of
//! them crosses the domain that has failed.

use super::flows::{Copied, Prompt, ordered};
use super::hops::{Relays, legs};
use super::with_routes;
use crate::Conditions;
use crate::stages::StageGraph;
use std::collections::{BTreeMap, BTreeSet};

/// The default has every two segments reach each other directly, at every refresh.
#[derive(Clone, Debug, Default)]
pub struct Table {
    /// By their ends, the lower first: the two routes of each link that has relays.
    routes: BTreeMap<[u32; 2], [Relays; 2]>,
    pub hops: BTreeMap<[u32; 2], HopPlan>,
    pub prompt: Prompt,
    pub copied: Copied,
    /// The segments on hosts that could not afford twice their datagrams.
    full: BTreeSet<u32>,
    /// For each segment, the longest wait at its host, for the processor and behind other datagrams.
    queues_ms: Vec<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HopPlan {
    pub period_ms: f64,
    /// By sender: whether it passes other segments' frames on by this hop.
    pub relays: [bool; 2],
    /// Whether both hosts could afford twice their datagrams. A small one never can.
    pub has_room: bool,
}

impl Table {
    pub fn new(stages: &StageGraph, conditions: &Conditions) -> Self {
        with_routes(stages, conditions, true, |flows, (prompt, copied), router, seconds| {
            let (hops, mut table) = (&router.hops, Self { prompt, copied, ..Self::default() });
            let queue_ms = |(segment, &host): (u32, &u32)| {
                super::queue_ms(stages, hops, segment)
                    + stages.hosts.hosts[host as usize].lateness_ms()
            };
            table.queues_ms = (0..).zip(hops.host_of).map(queue_ms).collect();
            let has_room = |segment: u32| {
                let host = hops.host_of[segment as usize] as usize;
                let own = &stages.hosts.hosts[host];
                !own.is_small()
                    && 2.0 * trace::TICK_HZ * hops.datagrams[host] <= own.datagram_budget()
            };
            table.full = (0..hops.host_of.len() as u32).filter(|&it| !has_room(it)).collect();
            // A hop that is idle in calm running is like the one that it stands in for.
            let plan = |like: [u32; 2], ends: [u32; 2]| {
                let like = hops.hops.get(&ends).or(hops.hops.get(&ordered(like[0], like[1])));
                let period_ms = like.map_or(super::RELAY_PERIODS_MS[0], |it| it.period_ms);
                HopPlan { period_ms, relays: [false; 2], has_room: ends.into_iter().all(has_room) }
            };
            let (mut known, direct) = (BTreeSet::new(), Relays::new());
            let standby = |segment: u32| stages.topology.standbys[segment as usize];
            for [moves_first, moves_last] in [[false; 2], [true, false], [false, true], [true; 2]] {
                for ((flow, first), second) in flows.iter().zip(&router.routes).zip(&seconds) {
                    let moves = [moves_first, moves_last];
                    let has_twin = flow.has_rows
                        || (0..2)
                            .all(|side| !moves[side] || flow.has_logs_of[side] && !moves[1 - side]);
                    let end = |side: usize| {
                        if moves[side] { standby(flow.ends[side]) } else { Some(flow.ends[side]) }
                    };
                    let (Some(a), Some(b), true) = (end(0), end(1), has_twin) else { continue };
                    if a != b && known.insert(ordered(a, b)) {
                        let is_outside = hops.is_outside([a, b]);
                        let routes = if is_outside { [first, second] } else { [&direct; 2] };
                        table.add([a, b], routes, |leg| {
                            let home = |it| {
                                [a, b]
                                    .iter()
                                    .position(|&end| end == it)
                                    .map_or(it, |at| flow.ends[at])
                            };
                            plan(leg.map(home), ordered(leg[0], leg[1]))
                        });
                    }
                }
            }
            table
        })
    }

    fn add(&mut self, [a, b]: [u32; 2], routes: [&Relays; 2], plan: impl Fn([u32; 2]) -> HopPlan) {
        // An end that was a relay is reached as it was then.
        let shorten = |relays: &Relays| {
            let from = relays.iter().position(|&it| it == a).map_or(0, |at| at + 1);
            let to = relays.iter().position(|&it| it == b).unwrap_or(relays.len());
            Relays::from(relays.get(from..to).unwrap_or(&[]))
        };
        let mut routes = routes.map(shorten);
        if routes.iter().any(Relays::is_empty) {
            routes = Default::default();
        }
        for [from, to] in routes.iter().flat_map(|relays| legs([a, b], relays)) {
            let hop = self.hops.entry(ordered(from, to)).or_insert_with(|| plan([from, to]));
            hop.relays[usize::from(from > to)] |= from != a;
            hop.relays[usize::from(to > from)] |= to != b;
        }
        if !routes[0].is_empty() {
            routes.iter_mut().filter(|_| a > b).for_each(|relays| relays.reverse());
            self.routes.insert(ordered(a, b), routes);
        }
    }

    /// The two routes from one segment to another, unless it reaches that directly.
    pub fn routes(&self, from: u32, to: u32) -> Option<[Vec<u32>; 2]> {
        let mut routes = self.routes.get(&ordered(from, to))?.each_ref().map(|it| it.to_vec());
        routes.iter_mut().filter(|_| from > to).for_each(|relays| relays.reverse());
        Some(routes)
    }

    /// None for two segments that send each other no datagram.
    pub fn hop(&self, a: u32, b: u32) -> Option<HopPlan> {
        let is_direct = !self.routes.contains_key(&ordered(a, b));
        let has_room = !self.full.contains(&a) && !self.full.contains(&b);
        let unplanned = HopPlan { period_ms: 0.0, relays: [false; 2], has_room };
        self.hops.get(&ordered(a, b)).copied().or(is_direct.then_some(unplanned))
    }

    /// The longest that a cell waits for periods, relays and queues on its first route, beyond one refresh.
    pub fn wait_ms(&self, from: u32, to: u32, refresh_ms: f64) -> f64 {
        let relays = self.routes(from, to).map_or(Vec::new(), |[first, _]| first);
        let periods = legs([from, to], &relays).filter_map(|[a, b]| self.hop(a, b));
        let queues =
            legs([from, to], &relays).flatten().filter_map(|it| self.queues_ms.get(it as usize));
        periods.map(|hop| hop.period_ms.max(refresh_ms)).chain(queues.copied()).sum::<f64>()
            - refresh_ms
    }
}
