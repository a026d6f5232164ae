//! The marked graph of stages: the form that every pass between grouping and emitting works on.
//!
//! A *body* is a sensor, or a group of nodes. Each body has one *home* stage, with the same
//! number, on the controller where its blocks were placed. Later stages are *shadows*, which run
//! a body elsewhere. A stage reads each other body that its own needs from that body's home or
//! from any of its shadows. It may read several remote copies, which then *race*: it takes each row
//! from whichever is first. The channels of a race are neighbours, and share a delay and a window.
//! All stages of a controller read the same copies of a body.

use crate::cost::{time_us, weight};
use crate::cycles::{TimedArc, digraph};
use crate::hosts::Host;
use crate::netlist::{Netlist, NodeId, NodeKind, value_bytes};
use crate::routing::{Delay, Routing};
use crate::topology::Topology;
use crate::{Conditions, Hosts};
use petgraph::unionfind::UnionFind;
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::sync::Arc;

pub type StageId = u32;

#[derive(Clone, Debug)]
pub struct StageGraph {
    pub controllers: u32,
    pub hosts: Arc<Hosts>,
    /// Empty until [`Self::locate`].
    pub topology: Arc<Topology>,
    pub routing: Arc<Routing>,
    pub stages: Vec<Stage>,
    pub bodies: Arc<[Body]>,
    pub body_of_node: Arc<[StageId]>,
}

#[derive(Clone, Debug, Default)]
pub struct Body {
    /// The input column, for a sensor.
    pub sensor: Option<u32>,
    /// In same-tick order.
    pub nodes: Vec<NodeId>,
    /// How many operations those nodes count for.
    pub weight: u64,
    /// The mean time of one of those.
    pub operation_us: f64,
    /// The output columns that the home saves.
    pub streams: Vec<u32>,
    pub copy: Slice,
}

/// What a shadow runs of a body: the nodes whose values reach another controller.
#[derive(Clone, Debug, Default)]
pub struct Slice {
    pub nodes: Vec<NodeId>,
    /// How many operations those nodes count for.
    pub weight: u64,
    /// From homes.
    pub inputs: Vec<Channel>,
    /// The most values, and bytes, that one stage reads of the body.
    pub shown: (u32, u32),
}

#[derive(Clone, Debug, Hash)]
pub struct Stage {
    pub controller: u32,
    /// Its body and that body's home stage.
    pub home: StageId,
    pub inputs: Vec<Channel>,
    /// Ticks that it may run past a stalled reader.
    pub ride: u32,
    /// For a sensor whose region has a reserve, the stages on its controller that tell it when the other sensors latch.
    pub follows: Vec<StageId>,
    /// How many copies of it, itself included, race to every reader on a cycle.
    pub racers: u32,
    /// A *repeater* computes nothing, and only passes another copy's rows on to further readers.
    pub is_repeater: bool,
    /// A *concentrator* is a repeater of several bodies. Its `home` only gives it a name and an SCC.
    pub is_concentrator: bool,
    /// Each concentrator that it reads, with each body that it takes from there.
    pub concentrated: Vec<(StageId, StageId)>,
}

/// At tick `k` the reader needs row `k - delay` of `from`, which may run `window` rows past that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Channel {
    pub from: StageId,
    pub role: Role,
    pub delay: u32,
    pub window: u32,
    /// How many values the reader takes from a row.
    pub values: u32,
    /// What they take on the way.
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Data,
    /// From a home to its shadow. The windows pass chooses its delay.
    Tether,
    /// It carries nothing. Its window keeps a sensor close to an output's stage.
    #[serde(rename = "leash")]
    Throttle,
}

impl Channel {
    pub fn new(from: StageId, role: Role, delay: u32) -> Self {
        Self { from, role, delay, window: delay + 1, values: 0, bytes: 0 }
    }
}

impl StageGraph {
    pub fn new(netlist: &Netlist, body_of_node: Vec<StageId>, hosts: Arc<Hosts>) -> Self {
        let count = body_of_node.iter().max().map_or(0, |last| last + 1);
        let mut bodies = vec![Body::default(); count as usize];
        (0..).zip(&body_of_node).for_each(|(id, &home)| bodies[home as usize].nodes.push(id));
        let travels = travelling(netlist);
        let home_stage = |(body, home): (&mut Body, StageId)| {
            let first = &netlist.nodes[body.nodes[0] as usize];
            if let NodeKind::Input(input) = first.kind {
                body.sensor = Some(input);
            }
            let inputs = channels(netlist, &body_of_node, &body.nodes);
            body.copy.nodes.extend(body.nodes.iter().filter(|&&node| travels[node as usize]));
            [body.weight, body.copy.weight] = [&body.nodes, &body.copy.nodes]
                .map(|nodes| nodes.iter().map(|&it| weight(&netlist.nodes[it as usize])).sum());
            let times_us = body.nodes.iter().map(|&it| time_us(&netlist.nodes[it as usize]));
            body.operation_us = times_us.sum::<f64>() / body.weight as f64;
            body.copy.inputs = match body.copy.nodes.len() == body.nodes.len() {
                true => inputs.clone(),
                false => channels(netlist, &body_of_node, &body.copy.nodes),
            };
            Stage {
                controller: first.controller,
                home,
                inputs,
                ride: 0,
                follows: Vec::new(),
                racers: 1,
                is_repeater: false,
                is_concentrator: false,
                concentrated: Vec::new(),
            }
        };
        let stages: Vec<Stage> = bodies.par_iter_mut().zip(0..count).map(home_stage).collect();
        for (&node, output) in netlist.outputs.iter().zip(0..) {
            bodies[body_of_node[node as usize] as usize].streams.push(output);
        }
        for channel in stages.iter().flat_map(|stage| &stage.inputs) {
            let shown = &mut bodies[channel.from as usize].copy.shown;
            *shown = (channel.values, channel.bytes).max(*shown);
        }
        let (controllers, (topology, routing)) =
            (hosts.of_controller.len() as u32, Default::default());
        let (bodies, body_of_node) = (bodies.into(), body_of_node.into());
        Self { controllers, hosts, topology, routing, stages, bodies, body_of_node }
    }

    pub fn locate(&mut self, topology: Topology, conditions: &Conditions) {
        self.topology = topology.into();
        self.route(conditions);
    }

    /// Call it whenever stages have been added.
    pub fn route(&mut self, conditions: &Conditions) {
        self.routing = Routing::new(self, conditions).into();
    }

    /// The nodes that a stage runs, in same-tick order.
    pub fn nodes(&self, id: StageId) -> &[NodeId] {
        match self.stage(id) {
            Stage { is_repeater: true, .. } => &[],
            _ if self.is_shadow(id) => &self.body(id).copy.nodes,
            _ => &self.body(id).nodes,
        }
    }

    /// How many operations those nodes count for.
    pub fn weight(&self, id: StageId) -> u64 {
        match self.stage(id) {
            Stage { is_repeater: true, .. } => 0,
            _ if self.is_shadow(id) => self.body(id).copy.weight,
            _ => self.body(id).weight,
        }
    }

    /// What the way from one stage to another adds to a refresh of the medium.
    pub fn delay(&self, from: StageId, to: StageId, conditions: &Conditions) -> Delay {
        self.delays(from, to, conditions).next().unwrap_or_default()
    }

    /// The same, and then that while either one's standby leads. There is none on one machine.
    pub fn delays(
        &self,
        from: StageId,
        to: StageId,
        conditions: &Conditions,
    ) -> impl Iterator<Item = Delay> {
        let controllers = (self.stage(from).controller, self.stage(to).controller);
        let is_networked = self.hosts.hosts.len() > 1 && controllers.0 != controllers.1;
        let ways = is_networked.then(|| {
            let Topology { segment_of, standbys, .. } = &*self.topology;
            let [a, b] = [controllers.0, controllers.1].map(|it| segment_of[it as usize]);
            [
                Some([a, b]),
                standbys[a as usize].map(|it| [it, b]),
                standbys[b as usize].map(|it| [a, it]),
            ]
        });
        ways.into_iter().flatten().flatten().map(move |segments| {
            let routed = self.routing.delay_of_link(controllers, segments);
            routed.unwrap_or_else(|| self.delay_between(segments[0], segments[1], conditions))
        })
    }

    /// The same from one segment to another.
    fn delay_between(&self, from: u32, to: u32, conditions: &Conditions) -> Delay {
        let direct =
            || Delay { network_ms: self.network_between(from, to, conditions), wait_ms: 0.0 };
        self.routing.delay(from, to).unwrap_or_else(direct)
    }

    /// The network's own delay between two segments.
    pub fn network_between(&self, from: u32, to: u32, conditions: &Conditions) -> f64 {
        let [from, to] = [from, to].map(|it| self.topology.segments[it as usize].host);
        self.hosts.delay_ms(from, to, conditions)
    }

    /// For each controller, half the round trip to the second nearest of its recorders.
    pub fn log_delays(&self, conditions: &Conditions) -> Vec<Delay> {
        self.topology
            .segment_of
            .iter()
            .map(|&own| self.log_trips(own, own, conditions)[1])
            .collect()
    }

    /// The same while a nearer recorder is down, from whichever instance is then further.
    pub fn longest_log_delays(&self, conditions: &Conditions) -> Vec<Delay> {
        let longest = |&own: &u32| {
            let from = |it| self.log_trips(own, it, conditions)[2];
            let standby = self.topology.standbys[own as usize].map(from);
            standby.filter(|it| it.mean_ms() > from(own).mean_ms()).unwrap_or_else(|| from(own))
        };
        self.topology.segment_of.iter().map(longest).collect()
    }

    /// Half the round trips from `leader` to the recorders of `home`, the shortest first.
    fn log_trips(&self, home: u32, leader: u32, conditions: &Conditions) -> [Delay; 3] {
        let seats = self.topology.seats[self.topology.segments[home as usize].zone as usize];
        let mut trips = seats.map(|seat| {
            let up = self.delay_between(leader, seat, conditions);
            let down = self.routing.delay_of_receipts(seat, leader).unwrap_or(up);
            Delay { network_ms: up.network_ms, wait_ms: (up.wait_ms + down.wait_ms) / 2.0 }
        });
        trips.sort_by(|a, b| a.mean_ms().total_cmp(&b.mean_ms()));
        trips
    }

    /// Whether a stage reads only sensors of its own controller, and so fires as soon as they are latched.
    pub fn follows_own_sensors(&self, id: StageId) -> bool {
        let inputs = &self.stage(id).inputs;
        !inputs.is_empty()
            && inputs.iter().all(|it| self.is_sensor(it.from) && !self.is_hop(it.from, id))
    }

    pub fn stage(&self, id: StageId) -> &Stage {
        &self.stages[id as usize]
    }

    pub fn host_of(&self, id: StageId) -> &Host {
        &self.hosts.hosts[self.hosts.of_controller[self.stage(id).controller as usize] as usize]
    }

    pub fn body(&self, id: StageId) -> &Body {
        &self.bodies[self.stage(id).home as usize]
    }

    pub fn ids(&self) -> std::ops::Range<StageId> {
        0..self.stages.len() as StageId
    }

    pub fn is_shadow(&self, id: StageId) -> bool {
        self.stage(id).home != id
    }

    pub fn is_sensor(&self, id: StageId) -> bool {
        self.body(id).sensor.is_some()
    }

    /// The output columns that this stage saves.
    pub fn streams(&self, id: StageId) -> &[u32] {
        if self.is_shadow(id) { &[] } else { &self.body(id).streams }
    }

    /// Whether a channel between the two crosses the medium.
    pub fn is_hop(&self, from: StageId, to: StageId) -> bool {
        self.stage(from).controller != self.stage(to).controller
    }

    /// Every channel, with its reader.
    pub fn channels(&self) -> impl Iterator<Item = (&Channel, StageId)> + Clone {
        (self.stages.iter().zip(0..))
            .flat_map(|(stage, to)| stage.inputs.iter().map(move |channel| (channel, to)))
    }

    /// A stage's inputs, split by the body that they come from.
    pub fn races(&self, id: StageId) -> impl Iterator<Item = &[Channel]> {
        self.stage(id).inputs.chunk_by(|a, b| self.original(a.from) == self.original(b.from))
    }

    /// The first of the stages whose rows are interchangeable with this one's.
    pub fn original(&self, id: StageId) -> StageId {
        if self.stage(id).is_concentrator { id } else { self.stage(id).home }
    }

    /// The bodies whose values a stage takes from one that it reads.
    pub fn bodies_read(&self, from: StageId, to: StageId) -> impl Iterator<Item = StageId> {
        let own = self.stage(to).concentrated.iter().filter(move |it| it.0 == from);
        let Stage { is_concentrator, home, .. } = *self.stage(from);
        own.map(|it| it.1).chain((!is_concentrator).then_some(home))
    }

    /// Every channel, as `(from, to)`.
    pub fn pairs(&self) -> impl Iterator<Item = (StageId, StageId)> {
        self.channels().map(|(channel, to)| (channel.from, to))
    }

    /// For each stage, whether its values reach another controller, other than for a tether.
    pub fn feeds_a_hop(&self) -> Vec<bool> {
        let sources =
            |to| self.stage(to).inputs.iter().filter(|it| it.role == Role::Data).map(|it| it.from);
        let remote = |to| sources(to).filter(move |&from| self.is_hop(from, to));
        let mut found = Vec::from_iter(self.ids().flat_map(remote));
        let mut feeds = vec![false; self.stages.len()];
        while let Some(stage) = found.pop() {
            if !std::mem::replace(&mut feeds[stage as usize], true) {
                found.extend(sources(stage));
            }
        }
        feeds
    }

    /// How many pairs of controllers exchange cells.
    pub fn links(&self) -> usize {
        let ends = self.pairs().map(|(from, to)| [from, to].map(|it| self.stage(it).controller));
        let links = ends.filter(|[a, b]| a != b).map(|[a, b]| (a.min(b), a.max(b)));
        links.collect::<rustc_hash::FxHashSet<_>>().len()
    }

    /// How many runs of rows cross the medium: one from a stage to each controller that reads it.
    pub fn exports(&self) -> usize {
        let hops = self.pairs().filter(|&(from, to)| self.is_hop(from, to));
        let exports = hops.map(|(from, to)| (from, self.stage(to).controller));
        exports.collect::<rustc_hash::FxHashSet<_>>().len()
    }

    /// The data channels, each costing its hops.
    pub fn hop_arcs(&self) -> Vec<TimedArc> {
        let data = self.channels().filter(|(channel, _)| channel.role == Role::Data);
        data.map(|(&Channel { from, delay, .. }, to)| TimedArc {
            from,
            to,
            cost: u32::from(self.is_hop(from, to)),
            delay,
        })
        .collect()
    }

    /// Copies a home stage that is no sensor to `controller`. The caller gives it its inputs.
    pub fn add_shadow(&mut self, home: StageId, controller: u32) -> StageId {
        assert!(!self.is_shadow(home) && !self.is_sensor(home));
        self.stages.push(Stage {
            controller,
            home,
            inputs: Vec::new(),
            ride: 0,
            follows: Vec::new(),
            racers: 1,
            is_repeater: false,
            is_concentrator: false,
            concentrated: Vec::new(),
        });
        self.stages.len() as StageId - 1
    }

    /// Adds a concentrator of `members`, which is named after `home`.
    pub fn add_concentrator(
        &mut self,
        home: StageId,
        controller: u32,
        members: &BTreeSet<StageId>,
    ) -> StageId {
        let id = self.add_shadow(home, controller);
        let channel = |&it: &StageId| {
            let (values, bytes) = self.body(it).copy.shown;
            Channel { values, bytes, ..Channel::new(it, Role::Data, 0) }
        };
        let inputs = members.iter().map(channel).collect();
        let stage = &mut self.stages[id as usize];
        (stage.is_repeater, stage.is_concentrator) = (true, true);
        stage.inputs = inputs;
        id
    }

    /// Every stage after those that it reads undelayed.
    pub fn same_tick_order(&self) -> Vec<StageId> {
        let undelayed = self.channels().filter(|(channel, _)| channel.delay == 0);
        let graph = digraph(self.stages.len(), undelayed.map(|(channel, to)| (channel.from, to)));
        let order = petgraph::algo::toposort(&graph, None).expect("stages invent no cycle");
        order.iter().map(|stage| stage.index() as StageId).collect()
    }

    /// Regions are joined by no channel, so each has a rate of its own.
    pub fn regions(&self) -> Regions {
        let mut sets = UnionFind::new(self.stages.len());
        for (from, to) in self.pairs() {
            sets.union(from, to);
        }
        let mut number = vec![None; self.stages.len()];
        let mut count = 0;
        let region = |leader: u32| {
            *number[leader as usize].get_or_insert_with(|| {
                count += 1;
                count - 1
            })
        };
        Regions { of_stage: sets.into_labeling().into_iter().map(region).collect(), count }
    }
}

/// One channel from each other body that these nodes of one body read, at the least delay.
fn channels(netlist: &Netlist, body_of_node: &[StageId], nodes: &[NodeId]) -> Vec<Channel> {
    let wires = nodes.iter().flat_map(|&node| &netlist.nodes[node as usize].wires);
    let reads = wires.filter_map(|wire| {
        let (node, own) = (wire.node()?, body_of_node[nodes[0] as usize]);
        let from = body_of_node[node as usize];
        (from != own).then_some((from, node, wire.delay()))
    });
    let mut reads = Vec::from_iter(reads);
    reads.sort_unstable();
    reads.dedup_by_key(|read| read.1);
    let channel = |reads: &[(StageId, NodeId, u32)]| {
        let delay = reads.iter().map(|read| read.2).fold(u32::MAX, u32::min);
        let bytes = reads.iter().map(|read| value_bytes(netlist, read.1)).sum();
        Channel { bytes, values: reads.len() as u32, ..Channel::new(reads[0].0, Role::Data, delay) }
    };
    reads.chunk_by(|a, b| a.0 == b.0).map(channel).collect()
}

/// Whether each node's value reaches another controller, directly or through other nodes.
fn travelling(netlist: &Netlist) -> Vec<bool> {
    let node = |id: NodeId| &netlist.nodes[id as usize];
    let operands = |id| node(id).wires.iter().filter_map(|wire| wire.node());
    let remote =
        |to| operands(to).filter(move |&from| node(from).controller != node(to).controller);
    let mut found = Vec::from_iter((0..netlist.nodes.len() as NodeId).flat_map(remote));
    let mut travels = vec![false; netlist.nodes.len()];
    while let Some(id) = found.pop() {
        if !std::mem::replace(&mut travels[id as usize], true) {
            found.extend(operands(id));
        }
    }
    travels
}

#[derive(Clone, Debug)]
pub struct Regions {
    pub of_stage: Vec<usize>,
    pub count: usize,
}
