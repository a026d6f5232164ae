//! Bounds each host's datagrams, whatever its number of peers.
//!
//! A *flow* is all that two segments exchange. It goes over one *hop*, or over two or three by way
//! of *relays*. A hop sends at most once in its *period*, so flows that share it share datagrams. Hosts
//! that can afford it get direct hops at every refresh.

mod flows;
mod hops;
mod periods;
mod router;
mod table;

pub use hops::Relays;
pub use table::{HopPlan, Table};

use crate::Conditions;
use crate::cost::{DATAGRAM_HEADER_BYTES, Traffic};
use crate::hosts::Host;
use crate::stages::{StageGraph, StageId};
use flows::{Copied, Flow, Prompt, ordered};
use hops::{Hops, legs};
use router::Router;
use rustc_hash::FxHashMap;
use trace::TICK_HZ;

/// The share of its budget that a host is to use in calm running. The rest is for second routes, for
/// standbys that lead, and for clients.
const CALM_SHARE: f64 = 0.85;
/// The share of a host's datagrams of a tick that one may have to wait behind, since they come in bursts.
const QUEUED_SHARE: f64 = 0.25;
/// A relay's longest wait, in its host's lateness. It is late both in taking a frame and in sending it on.
const RELAY_LATENESS: f64 = 4.0;
/// Links shed their load after this long. Windows follow the wait, so it must have a bound.
const LONGEST_QUEUE_MS: f64 = 100.0;
/// Where some host must miss its budget, the load may be this many times the least, for quicker routes.
const TOLERATED_EXCESS: f64 = 1.3;
/// Relays are chosen as if every urgent hop had the first of these periods, or if that is not enough, the second.
const RELAY_PERIODS_MS: [f64; 2] = [10.0, 20.0];

/// What the routes cost. The default is for direct hops whose datagrams cost nothing.
#[derive(Clone, Debug, Default)]
pub struct Routing {
    /// By sending and receiving segment.
    delays: FxHashMap<[u32; 2], Way>,
    prompt: Prompt,
    copied: Copied,
    /// For each host.
    pub traffic: Vec<Traffic>,
    /// The two hosts between which the most bytes a second go, and those bytes.
    pub widest: ([u32; 2], f64),
}

#[derive(Clone, Copy, Debug)]
struct Way {
    delay: Delay,
    /// The part of the wait that is for periods.
    periods_ms: f64,
    is_direct: bool,
}

/// From a refresh of the sending medium until a cell has arrived.
#[derive(Clone, Copy, Debug, Default)]
pub struct Delay {
    /// The network's, on every hop.
    pub network_ms: f64,
    /// The longest wait for periods, for relays' refreshes and in queues. The mean is half of it.
    pub wait_ms: f64,
}

impl Delay {
    pub fn mean_ms(&self) -> f64 {
        self.network_ms + self.wait_ms / 2.0
    }
}

impl Routing {
    pub fn new(stages: &StageGraph, conditions: &Conditions) -> Self {
        if stages.hosts.hosts.len() == 1 {
            return Self::default();
        }
        with_routes(stages, conditions, false, |flows, (prompt, copied), router, _| {
            let mut routing =
                Self { traffic: traffic(&router.hops), prompt, copied, ..Self::default() };
            let queue_ms = |segment| queue_ms(stages, &router.hops, segment);
            let relay_ms = |&segment: &u32| {
                let host = &stages.hosts.hosts[router.hops.host_of[segment as usize] as usize];
                conditions.medium_ms + RELAY_LATENESS * host.lateness_ms()
            };
            for (flow, relays) in flows.iter().zip(&router.routes) {
                for side in 0..2 {
                    let turned = |[a, b]: [u32; 2]| if side == 0 { [a, b] } else { [b, a] };
                    let legs = legs(flow.ends, relays).map(turned);
                    let mut delay =
                        Delay { network_ms: 0.0, wait_ms: relays.iter().map(relay_ms).sum() };
                    let mut periods_ms = 0.0;
                    for [from, to] in legs {
                        delay.network_ms += stages.network_between(from, to, conditions);
                        periods_ms += wait_ms(&router.hops, from, to);
                        delay.wait_ms += queue_ms(from) + queue_ms(to);
                    }
                    delay.wait_ms += periods_ms;
                    routing.delays.insert(
                        turned(flow.ends),
                        Way { delay, periods_ms, is_direct: relays.is_empty() },
                    );
                    let bytes = TICK_HZ * flow.bytes[side];
                    if bytes > routing.widest.1 && router.hops.is_outside(flow.ends) {
                        routing.widest =
                            (turned(flow.ends).map(|it| router.hops.host_of[it as usize]), bytes);
                    }
                }
            }
            routing
        })
    }

    pub fn delay(&self, from: u32, to: u32) -> Option<Delay> {
        self.delays.get(&[from, to]).map(|it| it.delay)
    }

    /// The same for a recorder's receipts, which are prompt where no relay passes them on.
    pub fn delay_of_receipts(&self, from: u32, to: u32) -> Option<Delay> {
        let &Way { delay, periods_ms, is_direct } = self.delays.get(&[from, to])?;
        Some(Delay { wait_ms: delay.wait_ms - if is_direct { periods_ms } else { 0.0 }, ..delay })
    }

    /// The same between two controllers, given with their segments.
    pub fn delay_of_link(&self, controllers: (u32, u32), segments: [u32; 2]) -> Option<Delay> {
        let &Way { delay, periods_ms, .. } = self.delays.get(&segments)?;
        let saved_ms = if self.prompt.contains(&controllers) { periods_ms } else { 0.0 };
        Some(Delay { wait_ms: delay.wait_ms - saved_ms, ..delay })
    }
}

/// By how much a stage's rows reach another stage sooner than their commit and then their way would have them.
pub fn saved_by_copies_ms(
    stages: &StageGraph,
    (from, to): (StageId, StageId),
    conditions: &Conditions,
) -> f64 {
    let (routing, topology) = (&stages.routing, &stages.topology);
    let [writer, reader] = [from, to].map(|it| stages.stage(it).controller);
    let [own, other] = [writer, reader].map(|it| topology.segment_of[it as usize]);
    let is_copied = routing.copied.contains(&(writer, other));
    if !(is_copied && (stages.is_sensor(from) || stages.follows_own_sensors(from))) {
        return 0.0;
    }
    let ms = |delay: Option<Delay>| delay.unwrap_or_default().mean_ms();
    let proved_ms = |at| {
        let trip = |it| ms(routing.delay(own, it)) + ms(routing.delay_of_receipts(it, at));
        flows::second(topology.seats[topology.zone_of(writer) as usize].map(trip))
    };
    let way_ms = stages.delay(from, to, conditions).mean_ms();
    (proved_ms(own) + way_ms - proved_ms(other)).max(0.0)
}

/// Routes every flow and sets the periods, and hands the result to `then`, with second routes if wanted.
fn with_routes<T>(
    stages: &StageGraph,
    conditions: &Conditions,
    wants_second_routes: bool,
    then: impl FnOnce(&[Flow], (Prompt, Copied), &Router, Vec<Relays>) -> T,
) -> T {
    let ((flows, prompt, copied), writes) =
        (flows::of(stages, conditions), flows::writes_by_segment(stages, conditions));
    let host_of = Vec::from_iter(stages.topology.segments.iter().map(|it| it.host));
    let hosts = stages.hosts.hosts.iter();
    let targets = Vec::from_iter(hosts.map(|it| CALM_SHARE * it.datagram_budget() / TICK_HZ));
    let route = |period_ms, scale: f64| {
        let hops = Hops::new(&host_of, &writes, conditions.medium_ms, period_ms);
        Router::run(stages, conditions, &flows, hops, targets.iter().map(|it| scale * it).collect())
    };
    let most = |router: &Router| {
        let loads = router.hops.datagrams.iter().zip(&targets);
        loads.map(|(it, target)| it / target).fold(0.0, f64::max)
    };
    let (mut router, mut scale) = (route(RELAY_PERIODS_MS[0], 1.0), 1.0);
    if most(&router) > 1.0 {
        let slow = route(RELAY_PERIODS_MS[1], 1.0);
        router = std::cmp::min_by(router, slow, |a, b| most(a).total_cmp(&most(b)));
    }
    // Relays that bring no host within its budget would only delay values.
    if most(&router) * CALM_SHARE > 1.0 {
        let tolerated = TOLERATED_EXCESS * most(&router);
        let quick = route(RELAY_PERIODS_MS[0], tolerated);
        if most(&quick) <= tolerated {
            (scale, router) = (most(&quick), quick);
        }
    }
    let seconds = if wants_second_routes { router.second_routes() } else { Vec::new() };
    periods::choose(&mut router.hops, &targets, scale, &stages.hosts.hosts);
    then(&flows, (prompt, copied), &router, seconds)
}

/// The longest wait behind other datagrams, at a segment's host.
fn queue_ms(stages: &StageGraph, hops: &Hops, segment: u32) -> f64 {
    let host = hops.host_of[segment as usize] as usize;
    let Host { datagram_us, cores, .. } = stages.hosts.hosts[host];
    (QUEUED_SHARE * hops.datagrams[host] * datagram_us / cores / 1e3).min(LONGEST_QUEUE_MS)
}

/// Beyond a refresh. A lane with one writer is quiet for most of a tick, so its cells never wait.
fn wait_ms(hops: &Hops, from: u32, to: u32) -> f64 {
    let hop = &hops.hops[&ordered(from, to)];
    if hop.lanes[usize::from(from > to)].writes > 1.0 {
        hop.period_ms - hops.refresh_ms
    } else {
        0.0
    }
}

fn traffic(hops: &Hops) -> Vec<Traffic> {
    let mut traffic = vec![Traffic::default(); hops.datagrams.len()];
    for (&ends, hop) in hops.hops.iter().filter(|it| hops.is_outside(*it.0)) {
        for (side, lane) in hop.lanes.iter().enumerate() {
            let datagrams = TICK_HZ * hops.in_lane(lane, hop.period_ms);
            let bytes = TICK_HZ * lane.bytes + DATAGRAM_HEADER_BYTES * datagrams;
            let [from, to] = [side, 1 - side].map(|it| hops.host_of[ends[it] as usize] as usize);
            traffic[from].datagrams_sent += datagrams;
            traffic[from].bytes_sent += bytes;
            traffic[to].datagrams_received += datagrams;
            traffic[to].bytes_received += bytes;
        }
    }
    traffic
}
