//! The datagrams that flows cause on the hops that they take, and so at each host.

use super::flows::{Flow, ordered};
use crate::cost::DATAGRAM_BYTES;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trace::TICK_MS;

/// What a frame adds to its cells: an envelope, a header and a tag.
const FRAME_BYTES: f64 = 38.0;

/// A recorder's writes are evenly spaced, so they share a refresh less often than random ones would.
const UNEVEN: f64 = 1.18;

/// With more writes in a tick, no refresh is taken to be idle.
const MOST_WRITES: i32 = 512;

/// A flow's relays, from its lower end on.
pub type Relays = SmallVec<[u32; 2]>;

/// One direction of a hop.
#[derive(Clone, Debug, Default)]
pub struct Lane {
    pub bytes: f64,
    /// By the segment that they come from. One trigger's cells for many readers travel together.
    sources: SmallVec<[(u32, f64); 2]>,
    pub writes: f64,
    prompt_writes: f64,
}

#[derive(Clone, Debug)]
pub struct Hop {
    /// By sender, the lower segment first.
    pub lanes: [Lane; 2],
    flows: u32,
    pub urgent_flows: u32,
    pub period_ms: f64,
}

impl Hop {
    /// Whether it leads to a furthest recorder, and has nothing that anybody waits for.
    pub fn is_to_third_recorder(&self) -> bool {
        self.urgent_flows == 0 && self.lanes.iter().any(|it| it.prompt_writes > 0.5)
    }
}

#[derive(Clone)]
pub struct Hops<'a> {
    pub host_of: &'a [u32],
    /// For each segment, the most writes that it can add to a lane.
    most_writes: &'a [f64],
    pub refresh_ms: f64,
    /// For each number of writes in a tick, the share of refreshes that have none.
    idle: Vec<f64>,
    /// That of a hop with an urgent flow, until periods are chosen. Any other has a tick.
    period_ms: f64,
    pub hops: FxHashMap<[u32; 2], Hop>,
    /// For each segment, the other ends of its hops.
    pub neighbours: Vec<Vec<u32>>,
    /// For each host, what it sends and receives in a tick.
    pub datagrams: Vec<f64>,
}

/// Each hop of a route, in the direction from its first end to its last.
pub fn legs(ends: [u32; 2], relays: &[u32]) -> impl Iterator<Item = [u32; 2]> {
    let stops = [ends[0]].into_iter().chain(relays.iter().copied());
    stops.zip(relays.iter().copied().chain([ends[1]])).map(<[u32; 2]>::from)
}

impl<'a> Hops<'a> {
    pub fn new(
        host_of: &'a [u32],
        most_writes: &'a [f64],
        refresh_ms: f64,
        period_ms: f64,
    ) -> Self {
        let hosts = host_of.iter().max().map_or(0, |last| last + 1);
        Self {
            host_of,
            most_writes,
            refresh_ms,
            idle: (0..MOST_WRITES)
                .map(|it| (1.0 - refresh_ms / TICK_MS).max(0.0).powi(it))
                .collect(),
            period_ms: period_ms.max(refresh_ms),
            hops: FxHashMap::default(),
            neighbours: vec![Vec::new(); host_of.len()],
            datagrams: vec![0.0; hosts as usize],
        }
    }

    fn longest_period_ms(&self, is_urgent: bool) -> f64 {
        if is_urgent { self.period_ms } else { self.period_ms.max(TICK_MS) }
    }

    /// In how many of a tick's turns there is something to send. A prompt write makes a turn of its own.
    fn turns(&self, [writes, prompt_writes]: [f64; 2], period_ms: f64) -> f64 {
        let refreshes = TICK_MS / self.refresh_ms;
        let idle = self.idle.get(writes as usize).copied().unwrap_or(0.0);
        let most = (TICK_MS / period_ms + prompt_writes / 2.0).max(prompt_writes).min(refreshes);
        (UNEVEN * refreshes * (1.0 - idle)).min(writes).min(most)
    }

    /// A turn's last datagram is half full on average.
    fn datagrams(&self, writes: [f64; 2], bytes: f64, period_ms: f64) -> f64 {
        let turns = self.turns(writes, period_ms);
        turns.max(bytes / DATAGRAM_BYTES + turns / 2.0)
    }

    pub fn in_lane(&self, lane: &Lane, period_ms: f64) -> f64 {
        self.datagrams([lane.writes, lane.prompt_writes], lane.bytes, period_ms)
    }

    pub fn on(&self, hop: &Hop, period_ms: f64) -> f64 {
        hop.lanes.iter().map(|lane| self.in_lane(lane, period_ms)).sum()
    }

    /// What one end of a flow sends in a tick, with its frames.
    pub fn bytes(&self, flow: &Flow, side: usize) -> f64 {
        let period_ms = self.longest_period_ms(flow.is_urgent());
        let frames = self.turns([flow.writes[side], flow.prompt_writes[side]], period_ms);
        flow.bytes[side] + FRAME_BYTES * frames
    }

    /// The datagrams that a flow with no prompt cells would add to a leg of its route.
    pub fn added(&self, flow: &Flow, [from, to]: [u32; 2]) -> f64 {
        let (hop, idle) = (self.hops.get(&ordered(from, to)), Lane::default());
        let was_urgent = hop.is_some_and(|hop| hop.urgent_flows > 0);
        let [before_ms, after_ms] =
            [was_urgent, was_urgent || flow.is_urgent()].map(|it| self.longest_period_ms(it));
        let added = |side: usize| {
            let lane = hop.map_or(&idle, |hop| &hop.lanes[side ^ usize::from(from > to)]);
            let source = flow.ends[side];
            let own = lane.sources.iter().find(|it| it.0 == source).map_or(0.0, |it| it.1);
            let most = self.most_writes[source as usize];
            let writes = lane.writes + (own + flow.writes[side]).min(most) - own.min(most);
            self.datagrams(
                [writes, lane.prompt_writes],
                lane.bytes + self.bytes(flow, side),
                after_ms,
            ) - self.in_lane(lane, before_ms)
        };
        added(0) + added(1)
    }

    pub fn add(&mut self, flow: &Flow, relays: &[u32]) {
        legs(flow.ends, relays).for_each(|leg| self.shift(flow, leg, 1));
    }

    pub fn remove(&mut self, flow: &Flow, relays: &[u32]) {
        legs(flow.ends, relays).for_each(|leg| self.shift(flow, leg, -1));
    }

    fn shift(&mut self, flow: &Flow, [from, to]: [u32; 2], sign: i32) {
        let ends = ordered(from, to);
        let mut hop = self.hops.remove(&ends).unwrap_or_else(|| {
            self.neighbours[from as usize].push(to);
            self.neighbours[to as usize].push(from);
            Hop { lanes: Default::default(), flows: 0, urgent_flows: 0, period_ms: self.period_ms }
        });
        self.charge(ends, -self.on(&hop, hop.period_ms));
        hop.flows = hop.flows.strict_add_signed(sign);
        hop.urgent_flows = hop.urgent_flows.strict_add_signed(sign * i32::from(flow.is_urgent()));
        hop.period_ms = self.longest_period_ms(hop.urgent_flows > 0);
        for (side, source) in flow.ends.into_iter().enumerate() {
            let lane = &mut hop.lanes[side ^ usize::from(from > to)];
            lane.prompt_writes += f64::from(sign) * flow.prompt_writes[side];
            lane.bytes += f64::from(sign) * self.bytes(flow, side);
            let at = lane.sources.iter().position(|it| it.0 == source).unwrap_or_else(|| {
                lane.sources.push((source, 0.0));
                lane.sources.len() - 1
            });
            let (own, most) = (&mut lane.sources[at].1, self.most_writes[source as usize]);
            lane.writes -= own.min(most);
            *own += f64::from(sign) * flow.writes[side];
            lane.writes += own.min(most);
        }
        if hop.flows == 0 {
            self.neighbours[from as usize].retain(|&it| it != to);
            self.neighbours[to as usize].retain(|&it| it != from);
        } else {
            self.charge(ends, self.on(&hop, hop.period_ms));
            self.hops.insert(ends, hop);
        }
    }

    pub fn set_period(&mut self, ends: [u32; 2], period_ms: f64) {
        let hop = &self.hops[&ends];
        self.charge(ends, self.on(hop, period_ms) - self.on(hop, hop.period_ms));
        self.hops.get_mut(&ends).expect("it has just been read").period_ms = period_ms;
    }

    /// Whether a hop leaves its host. A hop that does not costs next to nothing.
    pub fn is_outside(&self, [a, b]: [u32; 2]) -> bool {
        self.host_of[a as usize] != self.host_of[b as usize]
    }

    fn charge(&mut self, ends: [u32; 2], datagrams: f64) {
        if self.is_outside(ends) {
            ends.iter()
                .for_each(|&it| self.datagrams[self.host_of[it as usize] as usize] += datagrams);
        }
    }
}
