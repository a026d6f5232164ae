//! Chooses each flow's relays, by congestion pricing as in routers for circuits.
//!
//! A datagram's price at a host rises steeply with that host's load. Each flow in turn takes the
//! cheapest route, and later passes take each out and route it again at the prices that the others
//! have made. So a hub's first neighbours are reached directly, and then become its relays.

use super::flows::{Flow, ordered};
use super::hops::{Hops, Relays};
use crate::Conditions;
use crate::cost::DATAGRAM_BYTES;
use crate::stages::StageGraph;
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::collections::BTreeMap;

/// A datagram's price grows by a factor of e with each further share of this size of a host's target.
pub const PRICE_STEP: f64 = 1.0 / 6.0;
/// What a route pays more for it at a small host, however idle. So flows share hops there (journal/fewer-visits.md).
const SMALL_PRICE: f64 = 0.3;
/// What a millisecond of delay costs a flow, in datagrams at a host that is just on its target.
const URGENT_MS_PRICE: f64 = 0.3;
pub const MS_PRICE: f64 = 0.05;
/// What a relay adds to the network's delay: its refresh, its queues and a further period.
const RELAY_MS: f64 = 6.0;
/// A route through two relays is sought among this many of the cheapest at each end.
const PAIRED_RELAYS: usize = 16;
const PASSES: usize = 3;

pub struct Router<'a> {
    stages: &'a StageGraph,
    conditions: &'a Conditions,
    flows: &'a [Flow],
    pub hops: Hops<'a>,
    /// For each host, in datagrams a tick.
    targets: Vec<f64>,
    /// For each host, what its hops do not show yet: its own flows that have no route, or the room
    /// that it keeps for a busy host whose standby it is.
    reserved: Vec<f64>,
    /// For each flow.
    pub routes: Vec<Relays>,
    flow_of: FxHashMap<[u32; 2], usize>,
    /// The segments of each domain.
    domains: Vec<Vec<u32>>,
    /// For each host, the load at which its price was last worked out, and that price.
    prices: Vec<Cell<(f64, f64)>>,
}

fn ms_price(flow: &Flow) -> f64 {
    if flow.is_urgent() { URGENT_MS_PRICE } else { MS_PRICE }
}

impl<'a> Router<'a> {
    /// Relays the flows of those hosts that would miss their targets with direct ones. `hops` is empty.
    pub fn run(
        stages: &'a StageGraph,
        conditions: &'a Conditions,
        flows: &'a [Flow],
        hops: Hops<'a>,
        targets: Vec<f64>,
    ) -> Self {
        let mut domains = BTreeMap::<u32, Vec<u32>>::new();
        for (segment, &host) in (0..).zip(hops.host_of) {
            domains.entry(stages.hosts.hosts[host as usize].domain).or_default().push(segment);
        }
        let mut router = Self {
            domains: domains.into_values().collect(),
            prices: vec![Cell::new((f64::NAN, 0.0)); targets.len()],
            stages,
            conditions,
            flows,
            hops,
            reserved: vec![0.0; targets.len()],
            targets: targets.clone(),
            routes: vec![Relays::new(); flows.len()],
            flow_of: flows.iter().map(|flow| flow.ends).zip(0..).collect(),
        };
        flows.iter().for_each(|flow| router.hops.add(flow, &[]));
        let is_busy =
            Vec::from_iter(router.hops.datagrams.iter().zip(&targets).map(|(it, most)| it > most));
        let is_movable = |&at: &usize| {
            let ends = flows[at].ends;
            !flows[at].must_be_direct
                && router.hops.is_outside(ends)
                && ends.iter().any(|&it| is_busy[router.host(it)])
        };
        let mut movable = Vec::from_iter((0..flows.len()).filter(is_movable));
        let bytes = |at: usize| flows[at].bytes[0] + flows[at].bytes[1];
        movable.sort_by(|&a, &b| {
            flows[b].is_tight.cmp(&flows[a].is_tight).then(bytes(b).total_cmp(&bytes(a)))
        });
        for (ward, standby) in (0..).zip(&stages.topology.standbys) {
            let (ward, Some(host)) = (router.host(ward), standby.map(|it| router.host(it))) else {
                continue;
            };
            if is_busy[ward] && !is_busy[host] {
                router.reserved[host] += targets[ward].min(targets[host]) / 2.0;
            }
        }
        for &at in &movable {
            router.hops.remove(&flows[at], &[]);
            router.reserve(&flows[at], 1.0);
        }
        for pass in 0..PASSES {
            for &at in &movable {
                match pass {
                    0 => router.reserve(&flows[at], -1.0),
                    _ => router.hops.remove(&flows[at], &router.routes[at]),
                }
                let shunned = router.shunned_by_logs(&flows[at]);
                let relayed = router.cheapest(&flows[at], |host| !shunned.contains(&host));
                let direct = router.cost(&flows[at], flows[at].ends);
                router.routes[at] =
                    relayed.filter(|it| it.0 < direct).map_or(Relays::new(), |it| it.1);
                router.hops.add(&flows[at], &router.routes[at]);
            }
        }
        router
    }

    fn host(&self, segment: u32) -> usize {
        self.hops.host_of[segment as usize] as usize
    }

    fn domain(&self, segment: u32) -> u32 {
        self.stages.hosts.hosts[self.host(segment)].domain
    }

    fn reserve(&mut self, flow: &Flow, sign: f64) {
        let datagrams = (self.hops.bytes(flow, 0) + self.hops.bytes(flow, 1)) / DATAGRAM_BYTES;
        flow.ends
            .map(|it| self.host(it))
            .iter()
            .for_each(|&it| self.reserved[it] += sign * datagrams);
    }

    fn load(&self, segment: u32) -> f64 {
        let host = self.host(segment);
        (self.hops.datagrams[host] + self.reserved[host]) / self.targets[host]
    }

    fn price(&self, segment: u32) -> f64 {
        let (load, known) = (self.load(segment), &self.prices[self.host(segment)]);
        if known.get().0 != load {
            known.set((load, libm::exp(((load - 1.0) / PRICE_STEP).min(100.0))));
        }
        let is_small = self.stages.hosts.hosts[self.host(segment)].is_small();
        known.get().1 + if is_small { SMALL_PRICE } else { 0.0 }
    }

    fn cost(&self, flow: &Flow, leg: [u32; 2]) -> f64 {
        let network_ms = self.stages.network_between(leg[0], leg[1], self.conditions);
        self.hops.added(flow, leg) * (self.price(leg[0]) + self.price(leg[1]))
            + ms_price(flow) * network_ms
    }

    /// The hosts that the same logs need for their other recorders. With one of those as its relay, a
    /// single death would cut a leader off from two recorders, and look like its own.
    fn shunned_by_logs(&self, flow: &Flow) -> Vec<usize> {
        let (topology, mut shunned) = (&self.stages.topology, Vec::new());
        for writer in (0..2).filter(|&side| flow.has_logs_of[side]).map(|side| flow.ends[side]) {
            for seat in topology.seats[topology.segments[writer as usize].zone as usize] {
                let other =
                    self.flow_of.get(&ordered(writer, seat)).filter(|_| !flow.ends.contains(&seat));
                let relays = other.into_iter().flat_map(|&at| self.routes[at].iter().copied());
                shunned.extend(relays.chain([seat]).map(|it| self.host(it)));
            }
        }
        shunned
    }

    /// The cheapest route through one or two relays on hosts that `is_allowed`, with its cost.
    fn cheapest(&self, flow: &Flow, is_allowed: impl Fn(usize) -> bool) -> Option<(f64, Relays)> {
        let [a, b] = flow.ends;
        let delay = ms_price(flow) * RELAY_MS;
        let may_relay = |&it: &u32| {
            let host = self.host(it);
            let is_spare = self.stages.hosts.hosts[host].is_spare;
            host != self.host(a) && host != self.host(b) && !is_spare && is_allowed(host)
        };
        let near = |end: u32| self.hops.neighbours[end as usize].iter().copied().filter(may_relay);
        let firsts = Vec::from_iter(near(a).map(|it| (it, self.cost(flow, [a, it]) + delay)));
        let lasts = Vec::from_iter(near(b).map(|it| (it, self.cost(flow, [it, b]) + delay)));
        let mut idlest = None::<(u32, f64)>;
        for segment in 0..self.hops.host_of.len() as u32 {
            let load = self.load(segment);
            if idlest.is_none_or(|it| load < it.1) && may_relay(&segment) {
                idlest = Some((segment, load));
            }
        }
        let idlest = idlest.map(|it| it.0);
        // Relays in two domains must leave a third for the other route.
        let may_span = self.domains.iter().filter(|it| it.iter().any(may_relay)).nth(2).is_some();
        let may_follow = |first: u32, last: u32| {
            self.host(first) != self.host(last)
                && (may_span || self.domain(first) == self.domain(last))
        };

        let mut best = None::<(f64, Relays)>;
        let mut offer = |known: f64, leg: [u32; 2], relays: &[u32]| {
            let least = best.as_ref().map_or(f64::INFINITY, |it| it.0);
            let cost = if known < least { known + self.cost(flow, leg) } else { known };
            if cost < least {
                best = Some((cost, relays.into()));
            }
        };
        firsts.iter().for_each(|&(it, cost)| offer(cost, [it, b], &[it]));
        lasts.iter().for_each(|&(it, cost)| offer(cost, [a, it], &[it]));
        idlest.into_iter().for_each(|it| offer(self.cost(flow, [a, it]) + delay, [it, b], &[it]));
        let [firsts, lasts] = [firsts, lasts].map(|mut relays| {
            relays.sort_by(|a, b| a.1.total_cmp(&b.1));
            relays.truncate(PAIRED_RELAYS);
            relays
        });
        for &(first, to_first) in &firsts {
            for &(last, from_last) in lasts.iter().filter(|it| may_follow(first, it.0)) {
                offer(to_first + from_last, [first, last], &[first, last]);
            }
        }
        best
    }

    /// For each flow, a route that needs none of its first one's domains. If the only domain that can
    /// relay is an end's own, other hosts will do. A flow that has no such route is made direct. The
    /// flows of one relay are priced together, so that its death overloads no other.
    pub fn second_routes(&mut self) -> Vec<Relays> {
        let mut by_relay = BTreeMap::<u32, Vec<usize>>::new();
        for (at, relays) in self.routes.iter().enumerate() {
            relays
                .iter()
                .min()
                .into_iter()
                .for_each(|&it| by_relay.entry(it).or_default().push(at));
        }
        let (mut seconds, hosts) =
            (vec![Relays::new(); self.flows.len()], &self.stages.hosts.hosts);
        for together in by_relay.into_values() {
            for &at in &together {
                let first = Vec::from_iter(self.routes[at].iter().map(|&it| self.host(it)));
                let is_apart =
                    |host: usize| first.iter().all(|&it| hosts[it].domain != hosts[host].domain);
                let flow = &self.flows[at];
                let own = flow.ends.map(|it| self.domain(it));
                let is_beside =
                    |host: usize| !first.contains(&host) && own.contains(&hosts[host].domain);
                match self.cheapest(flow, is_apart).or_else(|| self.cheapest(flow, is_beside)) {
                    Some((_, relays)) => seconds[at] = relays,
                    None => {
                        self.hops.remove(&self.flows[at], &std::mem::take(&mut self.routes[at]))
                    }
                }
                self.hops.add(&self.flows[at], &seconds[at]);
            }
            let relayed = together.into_iter().filter(|&at| !seconds[at].is_empty());
            relayed.for_each(|at| self.hops.remove(&self.flows[at], &seconds[at]));
        }
        seconds
    }
}
