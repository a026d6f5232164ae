//! Changes to a new plan of the same model and placement.
//!
//! The [coordinator and the hosts](control_plane) are the real ones, as are the holds, the last era and the starts at a
//! tick. This file stands in for the coordinator's reading of the logs.

mod control_plane;
mod regions;

use crate::{Cluster, Disk, Driver, MILLISECOND, Saved};
use control_plane::ControlPlane;
use machine::Value;
use machine::program::{Program, Source};
use port::NodeId;
use protocol::field::Ledger;
use protocol::{Committed, Start};
use quorum::{Claim, Store};
use rand::Rng;
use reference::Interpreter;
use std::collections::{BTreeMap, BTreeSet};

/// Between two steps of the coordinator and of the hosts.
pub(crate) const STEP_NS: u64 = 10 * MILLISECOND;

/// Plans are numbered in the order in which they are tried.
#[derive(Default)]
pub(crate) struct Plans {
    /// Each with every controller's start. Empty if the programs carry nothing.
    starts: Vec<Vec<Start>>,
    /// The plan that each host follows, unless that is the first.
    followed: BTreeMap<NodeId, usize>,
    /// The last that a host has switched to.
    pub latest: usize,
    /// The plans before that.
    earlier: Vec<u64>,
    control: ControlPlane,
    model: Option<lustre::Model>,
    has_own_ticks: bool,
    /// They never fail, and always give these readings.
    drivers: (Vec<Driver>, Vec<u64>),
}

impl Plans {
    pub fn of(&self, node: NodeId) -> usize {
        self.followed.get(&node).copied().unwrap_or(0)
    }

    pub fn start(&self, node: NodeId, controller: u32) -> Option<&Start> {
        self.starts.get(self.of(node))?.get(controller as usize)
    }
}

/// `state` gives a memory's value before a buffer's first tick.
fn carried(program: &Program, state: impl Fn(usize, usize) -> reference::Value) -> Vec<Value> {
    let mut program = program.clone();
    let values = program
        .initial_values()
        .filter_map(|(buffer, it)| Some(state(buffer, it.memory()? as usize)));
    values.map(|it| it.map_or(Value::undefined(1), Value::defined)).collect()
}

impl Cluster {
    /// Call it before any time has passed, on programs in which every memory is
    /// [carried](flatten::Begins::Carried).
    pub fn allow_changes(&mut self, model: &lustre::Model) {
        let state = Interpreter::new(model).expect("a planned model can be run").state();
        let programs = self.wiring.controllers.iter().map(|it| &it.program);
        let start =
            |it| Start { carried: carried(it, |_, memory| state[memory]), ..Start::default() };
        self.plans.starts = vec![programs.map(start).collect()];
        self.plans.model = Some(model.clone());
        for node in self.nodes() {
            self.kill(node);
            self.start(node);
            self.reset_host(node);
        }
        self.schedule_change();
    }

    /// Gives every instance a driver that scans these readings at each step of the hosts.
    pub fn drive(&mut self, readings: Vec<u64>) {
        let is_instance = |it: &NodeId| matches!(it, NodeId::Controller(_) | NodeId::Standby(_));
        let instances = self.nodes().into_iter().filter(is_instance);
        self.plans.drivers = (instances.map(|it| self.driver(it, 0)).collect(), readings);
    }

    /// What earlier plans had saved when the latest began.
    pub(crate) fn saved_before_plan(&self) -> Saved {
        let mut saved = Saved::new(self.saved.inputs.len(), self.saved.outputs.len());
        let starts = self.plans.starts.get(self.plans.latest).map_or(&[][..], |it| it);
        let ticks = self.by_column(&Vec::from_iter(starts.iter().map(|it| it.firsts.clone())));
        let columns = saved.inputs.iter_mut().chain(&mut saved.outputs);
        let wholes = self.saved.inputs.iter().chain(&self.saved.outputs);
        for ((column, whole), tick) in columns.zip(wholes).zip(ticks) {
            column.values = whole.values.iter().copied().take(tick as usize).collect();
        }
        for (image, start) in self.wiring.controllers.iter().zip(starts) {
            for (stream, committed) in image.program.streams.iter().zip(&start.streams) {
                saved.outputs[stream.output as usize].stop = committed.stopped;
            }
        }
        saved
    }

    /// A disk of a zone, as it was made for a plan.
    pub(crate) fn founded_disk(&self, zone: u32, plan: usize, away: &BTreeSet<u32>) -> Disk {
        let logs = &self.wiring.recorders[quorum::SEATS * zone as usize].logs;
        let (mut disk, mut founding) =
            (Disk::default(), quorum::founding(logs.len(), plan as u64, None));
        quorum::elect_standbys(
            &mut founding,
            (0..logs.len()).filter(|&it| away.contains(&logs[it].controller)),
        );
        disk.commit(&founding).expect("it is new");
        disk
    }

    pub fn changes_made(&self) -> u64 {
        self.plans.earlier.len() as u64
    }

    /// Puts a node's host back to the first plan, as a backup does. Its disk is for the caller to put back.
    pub fn forget_changes(&mut self, node: NodeId) {
        self.kill(node);
        self.plans.followed.remove(&node);
        self.reset_host(node);
    }

    pub(crate) fn step_change(&mut self) {
        let now_ns = self.now_ns();
        let (drivers, readings) = &mut self.plans.drivers;
        drivers.iter_mut().for_each(|it| it.scan(now_ns, |input| Some(readings[input as usize])));
        self.step_control_plane();
    }

    /// By input, once every column has come to its own of these ticks, and some recorder knows that of each log.
    fn last_ledgers(&mut self, ticks: &[u64]) -> Option<BTreeMap<u32, Ledger>> {
        let mut columns = self.saved.inputs.iter().chain(&self.saved.outputs).zip(ticks);
        columns
            .all(|(it, &tick)| it.stop.is_some() || it.values.len() as u64 >= tick)
            .then_some(())?;
        let (mut ledgers, mut known) = (BTreeMap::new(), BTreeSet::new());
        for node in self.nodes() {
            let NodeId::Recorder { zone, .. } = node else { continue };
            let is_current = self.plans.of(node) == self.plans.latest;
            let Some(recorder) =
                self.recorder(node).filter(|_| is_current).map(|it| it.recorder.clone())
            else {
                continue;
            };
            let image = self.wiring.recorders[quorum::SEATS * zone as usize].clone();
            let image = image.beginning_at(|it| self.plans.start(node, it));
            for log in (0..image.logs.len()).filter(|&log| recorder.servable(log).is_some()) {
                let Ok((_, replay)) = recorder.committed_replay(self.disk(node), log, None) else {
                    continue;
                };
                let found = image.ledgers(log, &replay).expect("the log is its program's");
                if found.iter().all(|it| it.1 >= ticks[it.0 as usize]) {
                    known.insert(image.logs[log].controller);
                    ledgers.extend(found.into_iter().map(|(input, _, ledger)| (input, ledger)));
                }
            }
        }
        (known.len() == self.wiring.controllers.len()).then_some(ledgers)
    }

    /// Works out where a plan begins, once the old one's buffers have come to these ticks. Returns the old plan's tally.
    fn close(&mut self, plan: usize, buffers: &[Vec<u64>]) -> Option<u64> {
        let ticks = self.by_column(buffers);
        let (ledgers, saved) = (self.last_ledgers(&ticks)?, &self.saved);
        let columns = saved.inputs.iter().chain(&saved.outputs).zip(&ticks);
        let model = self.plans.model.as_ref().expect("the cluster is changeable");
        let mut reference = Interpreter::new(model).expect("a planned model can be run");
        let (mut states, mut next) = (BTreeMap::new(), 0);
        for &first in BTreeSet::from_iter(buffers.iter().flatten()) {
            for tick in std::mem::replace(&mut next, first) as usize..first as usize {
                reference.step(&Vec::from_iter(
                    saved.inputs.iter().map(|it| it.values.get(tick).copied()),
                ));
            }
            states.insert(first, reference.state());
        }
        let start = |program: &Program, firsts: &Vec<u64>| {
            let held = |input: u32| {
                saved.inputs[input as usize].values[..ticks[input as usize] as usize]
                    .last()
                    .copied()
            };
            let sensors = program.buffers.iter().filter_map(|it| match it.source {
                Source::Sensor { input, .. } => Some(Committed {
                    commanded: None,
                    held: held(input),
                    ledger: ledgers.get(&input).copied(),
                    ..Committed::default()
                }),
                _ => None,
            });
            let streams = program.streams.iter().map(|it| saved.outputs[it.output as usize].stop);
            Start {
                firsts: firsts.clone(),
                sensors: sensors.collect(),
                streams: streams
                    .map(|stopped| Committed { stopped, ..Committed::default() })
                    .collect(),
                carried: carried(program, |buffer, memory| states[&firsts[buffer]][memory]),
            }
        };
        self.plans.starts[plan] = self
            .wiring
            .controllers
            .iter()
            .zip(buffers)
            .map(|it| start(&it.0.program, it.1))
            .collect();
        Some(protocol::tally(columns.map(|(it, &tick)| (tick, it.stop.is_some()))))
    }

    /// Starts a node under another plan. A recorder's store may have been made, and its process started, ahead.
    fn switch(
        &mut self,
        node: NodeId,
        plan: usize,
        (store, is_ahead): (Option<BTreeSet<u32>>, bool),
    ) {
        if plan > self.plans.latest {
            self.plans.earlier.push(std::mem::replace(&mut self.plans.latest, plan) as u64);
            self.noted.fill(Claim::default());
        }
        // A controller that has missed the change may live on, on a host that is cut off.
        if matches!(node, NodeId::Recorder { .. }) || self.random.random_bool(0.8) {
            self.kill(node);
            self.wipe_port(node);
        }
        self.plans.followed.insert(node, plan);
        let NodeId::Recorder { zone, .. } = node else { return self.start(node) };
        let is_whole = store.is_some() && self.disk(node).disk().is_ok_and(|it| it.whole);
        *self.disk(node) = if is_whole {
            self.founded_disk(zone, plan, &store.unwrap_or_default())
        } else {
            Disk::default()
        };
        self.start(node);
        if let Some(boot) = self.recorder(node).filter(|_| is_whole && is_ahead) {
            boot.recorder = boot.recorder.clone().founding();
        }
    }
}
