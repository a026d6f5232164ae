//! The cost model: what a stage graph asks of each controller, host, link and disk.
//!
//! Work budgets, the prediction and the choice of shadows all take their figures from here. The
//! prices are measured ones (journal/cost-model.md), for a processor whose caches are cold at every
//! trigger. A controller's prices are for both of its channels together.

use crate::Conditions;
use crate::cycles::{component_of, components};
use crate::hosts::Host;
use crate::netlist::{Node, NodeKind};
use crate::stages::{Channel, Role, StageGraph, StageId};
use machine::Op;
use std::cmp::Reverse;
use trace::TICK_HZ;

const OPERATION_US: f64 = 0.004;
/// Firing a stage, apart from its operations.
const STAGE_US: f64 = 0.1;
/// Waking a controller, and its log's cells.
const TRIGGER_US: f64 = 60.0;
/// What the medium and three recorders spend on those cells.
const LOG_US: f64 = 18.0;
/// An input or output, at its controller and its recorders together.
const RECORD_US: f64 = 0.4;
/// Writing and sampling the cells for one neighbour.
const LINK_US: f64 = 0.6;
/// What the medium spends on them.
const MEDIUM_US: f64 = 0.2;
/// Sending or receiving one stage's row, and each value in it.
const ROW_US: f64 = 0.3;
const VALUE_US: f64 = 0.02;

/// A cell's seal and number.
const CELL_BYTES: f64 = 14.0;
/// Those of a log's cell, with the header of its entries.
pub(crate) const ENTRY_CELL_BYTES: f64 = 40.0;
/// A run's first tick, counts, digest and ages.
const RUN_BYTES: f64 = 23.0;
/// What a sensor's rows add to that, since they are shown before their commit too.
const INSTALMENT_BYTES: f64 = 16.0;
const ACK_BYTES: f64 = 16.0;
/// An input's or output's record, with its value.
const RECORD_BYTES: f64 = 3.5;
/// What the log adds to one trigger's records.
const ENTRY_BYTES: f64 = 8.0;
/// What a full datagram carries on average, and the headers round it.
pub(crate) const DATAGRAM_BYTES: f64 = 1_280.0;
pub(crate) const DATAGRAM_HEADER_BYTES: f64 = 42.0;
/// What one medium sends to another at most.
const MEDIUM_BYTES_PER_SECOND: f64 = 43.2e6;
/// A logged row with its records' headers and its share of the snapshots, in multiples of the row.
const LOGGED_ROW_TIMES: f64 = 1.25;
/// What each such row adds whatever its size, with its stage's share of the snapshots.
const LOGGED_STAGE_BYTES: f64 = 22.0;
/// A host begins to stall at this many times its budget of datagrams.
const STALLING_BUDGETS: f64 = 2.2;
/// A controller with more readers shows a row only at the trigger that has seen its commit.
pub(crate) const MOST_GATED_READERS: usize = 32;
const LOG_COPIES: f64 = 3.0;
/// Beyond this load a queue is as long as it gets, since a cell holds only its latest value.
const FULL_LOAD: f64 = 0.95;

/// How many operations a node counts for. Channel B computes reals in software.
pub(crate) fn weight(node: &Node) -> u64 {
    let NodeKind::Apply { op, .. } = node.kind else { return 1 };
    match op {
        Op::RealDiv => 65,
        Op::RealAdd | Op::RealSub | Op::RealMul => 15,
        Op::CompareReal(_) | Op::RealNeg | Op::IntToReal | Op::RealToInt => 9,
        _ => 1,
    }
}

/// What a stage whose nodes have this weight counts for in a work budget.
pub fn work(weight: u64) -> u64 {
    weight + (STAGE_US / OPERATION_US) as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// A controller's time between two triggers.
    Controller {
        controller: u32,
    },
    Cpu {
        host: u32,
    },
    Network {
        host: u32,
    },
    Medium {
        from: u32,
        to: u32,
    },
    /// The medium from a controller to a recorder.
    Log {
        controller: u32,
    },
    Disks,
}

/// One controller's share of the load, at every tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// Its stages and its links.
    pub work_us: f64,
    /// All that it causes on any host.
    pub total_us: f64,
    /// From its trigger until the medium has its cells, queues included.
    pub busy_ms: f64,
    /// To its neighbours, and to each of its recorders.
    pub link_bytes: f64,
    pub log_bytes: f64,
    pub neighbours: u64,
    /// How many times too much it asks of its scarcest resource, and at least 1.
    pub stretch: f64,
}

impl Demand {
    /// Its work and its links, as so many operations.
    pub fn operations(&self) -> u64 {
        (self.work_us / OPERATION_US) as u64
    }
}

/// A host's load at the full rate, in a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub cores: f64,
    pub datagrams_sent: f64,
    pub datagrams_received: f64,
    /// What the datagrams that it sends and receives count for.
    pub(crate) charged: f64,
    pub bytes_sent: f64,
    pub bytes_received: f64,
}

impl Traffic {
    /// Sent and received together, where a further one of a burst counts for less.
    pub fn datagrams(&self) -> f64 {
        self.charged
    }
}

pub struct Load {
    pub controllers: Vec<Demand>,
    pub hosts: Vec<Traffic>,
    /// The scarcest resource, and the share of it that the full rate takes.
    pub bottleneck: (Resource, f64),
}

/// What waits for a link's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    None,
    /// They go to a core, so all of that core's lamps are as old as they are.
    ToCore,
    /// The same for those that come from one. They are all written at one trigger.
    FromCore,
    /// A cycle, so a delay may cost rate.
    Cycle,
}

/// All that one controller shows another at a tick.
pub(crate) struct Link {
    pub from: u32,
    pub to: u32,
    /// Its cell but for the rows, and one tick's rows.
    pub framing_bytes: f64,
    pub row_bytes: f64,
    pub haste: Haste,
    /// Whether rows are shown before their commit, so that a proof follows them.
    pub is_gated: bool,
    /// What the rows cost at this end.
    rows_us: f64,
}

/// What each controller asks for by itself, wherever it is, and the links between them.
pub(crate) fn demands(stages: &StageGraph) -> (Vec<Demand>, Vec<Link>) {
    let mut controllers =
        vec![Demand { log_bytes: ENTRY_BYTES, ..Demand::default() }; stages.controllers as usize];
    for id in stages.ids() {
        let demand = &mut controllers[stages.stage(id).controller as usize];
        let records = (stages.streams(id).len() + usize::from(stages.is_sensor(id))) as f64;
        demand.work_us += OPERATION_US * work(stages.weight(id)) as f64;
        demand.total_us += RECORD_US * records;
        demand.log_bytes += RECORD_BYTES * records;
    }
    let links = links(stages);
    for link in &links {
        let demand = &mut controllers[link.from as usize];
        demand.work_us += LINK_US + link.rows_us;
        demand.total_us += MEDIUM_US;
        demand.link_bytes += link.framing_bytes + link.row_bytes;
        demand.neighbours += 1;
    }
    // A row is logged if another controller reads it.
    let mut logged = vec![0; stages.stages.len()];
    for (channel, to) in stages.channels().filter(|&(it, to)| stages.is_hop(it.from, to)) {
        let bytes = &mut logged[channel.from as usize];
        *bytes = size(stages, channel, to).1.max(*bytes);
    }
    for (stage, bytes) in stages.stages.iter().zip(logged).filter(|it| it.1 > 0) {
        controllers[stage.controller as usize].log_bytes +=
            LOGGED_STAGE_BYTES + LOGGED_ROW_TIMES * f64::from(bytes);
    }
    (controllers, links)
}

impl Load {
    pub fn new(stages: &StageGraph, conditions: &Conditions) -> Self {
        let hosts = &*stages.hosts;
        let mut load = Self {
            controllers: demands(stages).0,
            hosts: stages.routing.traffic.clone(),
            bottleneck: (Resource::Disks, 0.0),
        };
        load.hosts.resize(hosts.hosts.len(), Traffic::default());
        let wake_us = TRIGGER_US * f64::from(conditions.triggers_per_tick);
        let (mut log_bytes, mut held) = (0.0, vec![0.0; hosts.hosts.len()]);
        for (demand, &host) in load.controllers.iter_mut().zip(&hosts.of_controller) {
            demand.total_us += wake_us + LOG_US + demand.work_us;
            load.hosts[host as usize].cores += demand.total_us * TICK_HZ / 1e6;
            log_bytes += LOG_COPIES * TICK_HZ * demand.log_bytes;
            held[host as usize] += 1.0;
        }
        let datagram_cores =
            |(traffic, host): (&Traffic, &Host)| traffic.datagrams() * host.datagram_us / 1e6;
        let datagram_cores =
            Vec::from_iter(load.hosts.iter().zip(&hosts.hosts).map(datagram_cores));
        load.hosts
            .iter_mut()
            .zip(&datagram_cores)
            .for_each(|(traffic, cores)| traffic.cores += cores);
        for (demand, &host) in load.controllers.iter_mut().zip(&hosts.of_controller) {
            demand.total_us += datagram_cores[host as usize] * 1e6 / TICK_HZ / held[host as usize];
        }
        let (([from, to], bytes), mut shares) =
            (stages.routing.widest, vec![0.0; hosts.hosts.len()]);
        shares[from as usize] = bytes / MEDIUM_BYTES_PER_SECOND;
        load.note(Resource::Medium { from, to }, shares[from as usize]);
        let disks = log_bytes / (1e6 * hosts.hosts.iter().map(|it| it.disk_mb_s).sum::<f64>());
        load.note(Resource::Disks, disks);

        let mut waits_ms = Vec::new();
        for (host, number) in hosts.hosts.iter().zip(0..) {
            let traffic = load.hosts[number as usize];
            let stalling = STALLING_BUDGETS * host.datagram_budget();
            let cpu = (traffic.cores / host.cores).max(traffic.datagrams() / stalling);
            let network = traffic.bytes_sent.max(traffic.bytes_received) * 8e-6 / host.mbit_s;
            load.note(Resource::Cpu { host: number }, cpu);
            load.note(Resource::Network { host: number }, network);
            let share: &mut f64 = &mut shares[number as usize];
            *share = share.max(cpu).max(network);
            // The wait in a queue with one server, whose jobs are the work of one refresh.
            let busy = share.min(FULL_LOAD);
            waits_ms.push(conditions.medium_ms * busy * busy / (1.0 - busy));
        }
        for (&host, controller) in hosts.of_controller.iter().zip(0..) {
            let demand = &mut load.controllers[controller as usize];
            let own = (wake_us + demand.work_us) * TICK_HZ / 1e6;
            demand.busy_ms = demand.work_us / 1e3 + waits_ms[host as usize];
            let log = demand.log_bytes * TICK_HZ / MEDIUM_BYTES_PER_SECOND;
            demand.stretch = own.max(log).max(shares[host as usize]).max(disks).max(1.0);
            load.note(Resource::Controller { controller }, own);
            load.note(Resource::Log { controller }, log);
        }
        load
    }

    fn note(&mut self, resource: Resource, share: f64) {
        if share > self.bottleneck.1 {
            self.bottleneck = (resource, share);
        }
    }
}

/// The values and the bytes that a channel carries at a tick.
fn size(stages: &StageGraph, channel: &Channel, to: StageId) -> (u32, u32) {
    match channel.role {
        Role::Tether if channel.values == 0 => stages.body(to).copy.shown,
        _ => (channel.values, channel.bytes),
    }
}

/// Both ways between every two neighbours, in order.
fn links(stages: &StageGraph) -> Vec<Link> {
    let rows =
        || stages.channels().filter(|it| it.0.role == Role::Data).map(|(it, to)| (it.from, to));
    let count = stages.stages.len();
    let is_networked = stages.hosts.hosts.len() > 1;
    let scc = is_networked.then(|| component_of(&components(count, rows()), count));
    let hops = stages.channels().filter(|&(channel, to)| stages.is_hop(channel.from, to));
    let mut rows = Vec::from_iter(hops.map(|(channel, to)| {
        let haste = match &scc {
            Some(scc) if scc[channel.from as usize] == scc[to as usize] => Haste::Cycle,
            Some(_) if channel.role == Role::Data && stages.is_shadow(channel.from) => {
                Haste::FromCore
            }
            Some(_) if channel.role == Role::Data && stages.is_shadow(to) => Haste::ToCore,
            _ => Haste::None,
        };
        (channel.from, stages.stage(to).controller, Reverse((size(stages, channel, to), haste)))
    }));
    rows.sort_unstable();
    rows.dedup_by_key(|row| (row.0, row.1));
    let mut links = Vec::with_capacity(2 * rows.len());
    for (stage, to, Reverse(((values, bytes), haste))) in rows {
        let (from, row_bytes) = (stages.stage(stage).controller, f64::from(bytes));
        let rows_us = ROW_US + VALUE_US * f64::from(values);
        let framing_bytes =
            RUN_BYTES + if stages.is_sensor(stage) { INSTALMENT_BYTES } else { 0.0 };
        let is_gated = stages.is_sensor(stage) || stages.follows_own_sensors(stage);
        links.push(Link { from, to, framing_bytes, row_bytes, haste, is_gated, rows_us });
        links.push(Link {
            from: to,
            to: from,
            framing_bytes: ACK_BYTES,
            row_bytes: 0.0,
            haste: Haste::None,
            is_gated: false,
            rows_us,
        });
    }
    links.sort_unstable_by_key(|link| (link.from, link.to));
    links.dedup_by(|next, link| {
        let is_same = (next.from, next.to) == (link.from, link.to);
        if is_same {
            link.framing_bytes += next.framing_bytes;
            link.row_bytes += next.row_bytes;
            link.rows_us += next.rows_us;
            link.is_gated |= next.is_gated;
            link.haste = link.haste.max(next.haste);
        }
        is_same
    });
    links.iter_mut().for_each(|link| link.framing_bytes += CELL_BYTES);
    links
}
