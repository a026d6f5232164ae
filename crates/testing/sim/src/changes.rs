//! Changes to a new plan of the same model and placement, as `change` and the hosts make them.
//!
//! Each node has a host of its own, which follows a plan once it has heard that it was decided on. The
//! holds, the last era, the stores that are made ahead and the starts at a tick are the real code.

use crate::boot::{Boot, Machine};
use crate::{Cluster, Disk, Driver, MILLISECOND, SECOND, Saved};
use machine::Value;
use machine::program::{Program, Source};
use port::NodeId;
use protocol::field::Ledger;
use protocol::{Committed, Start};
use quorum::{Claim, Ending, Epoch, Store};
use rand::Rng;
use rand::seq::IndexedRandom;
use reference::Interpreter;
use std::collections::{BTreeMap, BTreeSet};

/// Between two steps of the coordinator and of the hosts.
pub(crate) const STEP_NS: u64 = 10 * MILLISECOND;
const PATIENCE_NS: u64 = 5 * SECOND;

/// Plans are numbered in the order in which they are tried.
#[derive(Default)]
pub(crate) struct Plans {
    /// Each with every controller's start. Empty if the programs carry nothing.
    starts: Vec<Vec<Start>>,
    /// The plan that each host follows, unless that is the first.
    followed: BTreeMap<NodeId, usize>,
    /// The last that is known to have been decided on.
    pub latest: usize,
    /// How many have taken over.
    made: u64,
    attempt: Option<Attempt>,
    /// The boots of the recorders that were up when the last attempt began.
    staged: Vec<usize>,
    /// The reference, and the tick that it has reached.
    replay: Option<(Interpreter, u64)>,
    /// They never fail, and always give these readings.
    drivers: (Vec<Driver>, Vec<u64>),
}

struct Attempt {
    tick: u64,
    eras: Vec<Epoch>,
    until_ns: u64,
    is_proposed: bool,
}

impl Plans {
    pub fn of(&self, node: NodeId) -> usize {
        self.followed.get(&node).copied().unwrap_or(0)
    }

    pub fn start(&self, node: NodeId, controller: u32) -> Option<&Start> {
        self.starts.get(self.of(node))?.get(controller as usize)
    }
}

fn carried(program: &Program, state: &[reference::Value]) -> Vec<Value> {
    let value = |memory: u32| state[memory as usize].map_or(Value::undefined(1), Value::defined);
    program.clone().initial_values().filter_map(|(_, it)| it.memory()).map(value).collect()
}

impl Cluster {
    /// Call it before any time has passed, on programs in which every memory is
    /// [carried](flatten::Begins::Carried).
    pub fn allow_changes(&mut self, model: &lustre::Model) {
        let reference = Interpreter::new(model).expect("a planned model can be run");
        let programs = self.wiring.controllers.iter().map(|it| &it.program);
        let start = |it| Start { carried: carried(it, &reference.state()), ..Start::default() };
        self.plans.starts = vec![programs.map(start).collect()];
        self.plans.replay = Some((reference, 0));
        for node in self.nodes() {
            self.kill(node);
            self.start(node);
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
        let tick = starts.iter().flat_map(|it| &it.firsts).next().map_or(0, |&it| it as usize);
        let columns = saved.inputs.iter_mut().chain(&mut saved.outputs);
        for (column, whole) in columns.zip(self.saved.inputs.iter().chain(&self.saved.outputs)) {
            column.values = whole.values.iter().copied().take(tick).collect();
        }
        for (image, start) in self.wiring.controllers.iter().zip(starts) {
            for (stream, committed) in image.program.streams.iter().zip(&start.streams) {
                saved.outputs[stream.output as usize].stop = committed.stopped;
            }
        }
        saved
    }

    /// A disk of a zone, as it was made for a plan.
    pub(crate) fn founded_disk(&self, zone: u32, plan: usize) -> Disk {
        let logs = self.wiring.recorders[quorum::SEATS * zone as usize].logs.len();
        let mut disk = Disk::default();
        disk.commit(&quorum::founding(logs, plan as u64, None)).expect("it is new");
        disk
    }

    pub fn changes_made(&self) -> u64 {
        self.plans.made
    }

    /// Holds the controllers so many ticks beyond what is saved, and ends the plan there if it can.
    pub fn begin_change(&mut self, notice: u64) {
        let eras = (0..self.zones()).map(|zone| self.era(zone)).collect::<Option<_>>();
        let most = self.saved.inputs.iter().chain(&self.saved.outputs).map(|it| it.values.len());
        let tick =
            (most.max().unwrap_or(0) as u64 + notice).min(self.tick_limit.unwrap_or(u64::MAX));
        let until_ns = self.now_ns() + PATIENCE_NS;
        self.plans.staged =
            self.newest.values().copied().filter(|&it| self.boots[it].is_some()).collect();
        self.plans.attempt = eras.map(|eras| Attempt { tick, eras, until_ns, is_proposed: false });
    }

    /// The holds lapse.
    pub fn kill_coordinator(&mut self) {
        self.plans.attempt = None;
    }

    /// Puts a node's host back to the first plan, as a backup does. Its disk is for the caller to put back.
    pub fn forget_changes(&mut self, node: NodeId) {
        self.kill(node);
        self.plans.followed.remove(&node);
    }

    pub(crate) fn step_change(&mut self) {
        let (now_ns, latest) = (self.now_ns(), self.plans.latest);
        let (drivers, readings) = &mut self.plans.drivers;
        drivers.iter_mut().for_each(|it| it.scan(now_ns, |input| Some(readings[input as usize])));
        self.plans.attempt.take_if(|it| now_ns > it.until_ns);
        let hold = self.plans.attempt.as_ref().map(|it| it.tick);
        for boot in self.boots.iter_mut().flatten().filter(|it| it.plan == latest && !it.paused) {
            if let Machine::Controller(controller) = &mut boot.machine
                && self.random.random_bool(0.5)
            {
                controller.hold(hold);
            }
        }
        self.propose();
        let mut awake = self.nodes();
        awake.retain(|node| self.boots[self.newest[node]].as_ref().is_some_and(|it| !it.paused));
        for &node in &awake {
            let neighbour = *awake.choose(&mut self.random).expect("this one is awake");
            let is_heard = !self.medium.borrow().cuts.contains(&(neighbour, node));
            let heard = Some(self.plans.of(neighbour)).filter(|_| is_heard);
            let ending = self.recorder(node).and_then(|it| it.recorder.ending());
            let decided = ending.map(|it| usize::from(it.successor[0]));
            if let Some(plan) = decided.max(heard).filter(|&it| it > self.plans.of(node)) {
                self.follow(node, plan);
            }
        }
    }

    /// By input, once every column has come to the attempt's tick, and some recorder knows that of each log.
    fn last_ledgers(&mut self) -> Option<BTreeMap<u32, Ledger>> {
        let tick = self.plans.attempt.as_ref().filter(|it| !it.is_proposed)?.tick;
        let mut columns = self.saved.inputs.iter().chain(&self.saved.outputs);
        columns.all(|it| it.stop.is_some() || it.values.len() as u64 >= tick).then_some(())?;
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
                if found.iter().all(|it| it.1 >= tick) {
                    known.insert(image.logs[log].controller);
                    ledgers.extend(found.into_iter().map(|(input, _, ledger)| (input, ledger)));
                }
            }
        }
        (known.len() == self.wiring.controllers.len()).then_some(ledgers)
    }

    fn propose(&mut self) {
        let Some(ledgers) = self.last_ledgers() else { return };
        let Some(Attempt { tick, eras, is_proposed: is_proposed @ false, .. }) =
            &mut self.plans.attempt
        else {
            return;
        };
        let (tick, saved) = (*tick, &self.saved);
        let columns = saved.inputs.iter().chain(&saved.outputs);
        let (reference, next) = self.plans.replay.as_mut().expect("the cluster is changeable");
        for tick in std::mem::replace(next, tick) as usize..tick as usize {
            reference.step(&Vec::from_iter(saved.inputs.iter().map(|it| Some(it.values[tick]))));
        }
        let state = reference.state();
        let start = |program: &Program| {
            let held =
                |input: u32| saved.inputs[input as usize].values[..tick as usize].last().copied();
            let sensors = program.buffers.iter().filter_map(|it| match it.source {
                Source::Sensor { input, .. } => Some(Committed {
                    held: held(input),
                    ledger: ledgers.get(&input).copied(),
                    ..Committed::default()
                }),
                _ => None,
            });
            let streams = program.streams.iter().map(|it| saved.outputs[it.output as usize].stop);
            Start {
                firsts: vec![tick; program.buffers.len()],
                sensors: sensors.collect(),
                streams: streams
                    .map(|stopped| Committed { stopped, ..Committed::default() })
                    .collect(),
                carried: carried(program, &state),
            }
        };
        let tally = protocol::tally(columns.map(|it| (tick, it.stop.is_some())));
        let ending = Ending { tally, successor: vec![self.plans.starts.len() as u8] };
        self.plans
            .starts
            .push(self.wiring.controllers.iter().map(|it| start(&it.program)).collect());
        let (eras, latest) = (std::mem::take(eras), self.plans.latest);
        *is_proposed = true;
        let mut recorders =
            Vec::from_iter(self.boots.iter_mut().flatten().filter_map(|boot| match boot {
                Boot { machine: Machine::Recorder(it), plan, .. } if *plan == latest => {
                    Some(&mut it.recorder)
                }
                _ => None,
            }));
        if let Some(chosen) =
            (!recorders.is_empty()).then(|| self.random.random_range(0..recorders.len()))
        {
            recorders[chosen].propose(ending, eras);
        }
    }

    fn follow(&mut self, node: NodeId, plan: usize) {
        if plan > self.plans.latest {
            (self.plans.latest, self.plans.attempt) = (plan, None);
            self.plans.made += 1;
            self.noted.fill(Claim::default());
        }
        let was_staged =
            plan == self.plans.latest && self.plans.staged.contains(&self.newest[&node]);
        // A controller that has missed the change may live on, on a host that is cut off.
        if matches!(node, NodeId::Recorder { .. }) || self.random.random_bool(0.8) {
            self.kill(node);
            self.wipe_port(node);
        }
        self.plans.followed.insert(node, plan);
        let NodeId::Recorder { zone, .. } = node else { return self.start(node) };
        let was_whole = self.disk(node).disk().is_ok_and(|it| it.whole);
        *self.disk(node) = if was_whole { self.founded_disk(zone, plan) } else { Disk::default() };
        self.start(node);
        if let Some(boot) = self.recorder(node).filter(|_| was_whole && was_staged) {
            boot.recorder = boot.recorder.clone().founding();
        }
    }
}
