//! The event loop: triggers, deliveries and recorders' messages, in virtual time.

use crate::boot::{Boot, Machine, RecorderBoot};
use crate::carrier::{Carrier, Times};
use crate::changes::{self, Plans};
use crate::field::FieldCells;
use crate::gates::Moment;
use crate::medium::{Medium, Sample, SimCells, Traffic};
use crate::saved::{Column, Saved};
use crate::track::{Inputs, Track};
use crate::transcript::Transcript;
use crate::{MILLISECOND, Violation};
use machine::program::Program;
use node::clock::{Clock, Schedule};
use planner::Conditions;
use port::{Layout, NodeId, Sealed};
use protocol::age::Dial;
use protocol::entry::Births;
use protocol::wiring::{Standby, Wiring, wire};
use protocol::{Claim, Controller, ControllerImage, Feeder, RecorderImage, Witnessed};
use quorum::{MemoryStore, Recorder, Reply, Request, SEATS, Tuning, WriterPhase};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;
use trace::TICK_MS;

const RECORDER_PERIOD_MS: f64 = 4.0;
const RESEND_NS: u64 = 50 * MILLISECOND;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub conditions: Conditions,
    pub inputs: Inputs,
    pub tick_limit: Option<u64>,
    /// Each zone also has a feeder and a segment of the medium.
    pub controllers_per_zone: usize,
}

impl Setup {
    /// The standard conditions, and a run to the end of an input file.
    pub fn standard(seed: u64, rows: Vec<Vec<u64>>) -> Self {
        Self {
            seed,
            conditions: Conditions::default(),
            tick_limit: Some(rows.len() as u64),
            inputs: Inputs::File(rows),
            controllers_per_zone: 200,
        }
    }
}

enum Event {
    Trigger { boot: usize },
    Deliver { cell: u32, sample: Sample },
    Resend,
    Change,
    Request(Route, Request),
    Reply(Route, Reply),
}

#[derive(Clone, Copy)]
struct Route {
    from: NodeId,
    to: NodeId,
    /// The sender's.
    plan: usize,
}

pub struct Cluster {
    pub(crate) wiring: Wiring,
    pub(crate) conditions: Conditions,
    pub(crate) tick_limit: Option<u64>,
    pub(crate) track: Track,
    pub(crate) field_cells: BTreeMap<NodeId, FieldCells>,
    pub(crate) medium: Rc<RefCell<Medium>>,
    carrier: Option<Rc<RefCell<dyn Carrier>>>,
    pub(crate) random: SmallRng,
    /// Every boot there has been; `None` once it is dead.
    pub(crate) boots: Vec<Option<Boot>>,
    /// Each node's newest boot.
    pub(crate) newest: BTreeMap<NodeId, usize>,
    /// The disks of the recorders that are down.
    pub(crate) disks: BTreeMap<NodeId, MemoryStore>,
    /// What each controller had committed, as its host had noted it when it started.
    pub(crate) noted: Vec<Claim>,
    /// The disks that recorders have left while they were sure of them, for as long as their hosts are up.
    pub(crate) footprints: BTreeMap<NodeId, MemoryStore>,
    pub(crate) hardware: BTreeMap<NodeId, crate::Hardware>,
    seed: u64,
    pub(crate) plans: Plans,
    controllers_per_zone: u32,
    pub(crate) saved: Saved,
    /// False after a restore that may have lost some of that.
    pub(crate) follows_saved: bool,
    fsync_ns: u64,
    now_ns: u64,
    /// By time, and then by the order of scheduling.
    events: BTreeMap<(u64, u64), Event>,
    scheduled: u64,
}

impl Cluster {
    /// A new run with every node started.
    pub fn new(programs: Vec<Program>, setup: Setup) -> Self {
        Self::with_standbys(programs, setup, false)
    }

    /// With `standby`, every controller has one.
    pub fn with_standbys(programs: Vec<Program>, setup: Setup, standby: bool) -> Self {
        Self::with_some_standbys(programs, setup, |_| standby)
    }

    /// The standbys of a zone have a feeder of their own.
    pub fn with_some_standbys(
        programs: Vec<Program>,
        setup: Setup,
        has_standby: impl Fn(u32) -> bool,
    ) -> Self {
        let zone_of: Vec<_> =
            (0..programs.len()).map(|it| (it / setup.controllers_per_zone) as u32).collect();
        let zones = zone_of.last().map_or(0, |last| last + 1);
        let of_zone = |zone| Standby { feeder: zones + zone, route_wait: Duration::ZERO };
        let standbys = (0..).zip(zone_of.iter().map(of_zone));
        let standbys = standbys.filter(|it| has_standby(it.0)).collect();
        let wiring = wire(programs, &zone_of, &zone_of, &standbys);
        Self::wired(wiring, setup, None)
    }

    /// A `carrier` replaces the simulated medium's timing.
    pub fn wired(wiring: Wiring, setup: Setup, carrier: Option<Rc<RefCell<dyn Carrier>>>) -> Self {
        let controllers = wiring.controllers.len();
        let logs = || wiring.recorders.iter().step_by(SEATS).flat_map(|image| &image.logs);
        let inputs = logs().map(|log| log.inputs.len()).sum();
        let outputs = logs().map(|log| log.outputs.len()).sum();
        let mut cluster = Self {
            saved: Saved::new(inputs, outputs),
            wiring,
            conditions: setup.conditions,
            tick_limit: setup.tick_limit,
            track: Track::new(setup.inputs),
            field_cells: BTreeMap::new(),
            medium: Rc::default(),
            carrier,
            random: SmallRng::seed_from_u64(setup.seed),
            boots: Vec::new(),
            newest: BTreeMap::new(),
            disks: BTreeMap::new(),
            follows_saved: true,
            footprints: BTreeMap::new(),
            noted: vec![Claim::default(); controllers],
            hardware: BTreeMap::new(),
            seed: setup.seed,
            plans: Plans::default(),
            controllers_per_zone: setup.controllers_per_zone as u32,
            fsync_ns: MILLISECOND,
            now_ns: 0,
            events: BTreeMap::new(),
            scheduled: 0,
        };
        cluster.medium.borrow_mut().transcript = Transcript::new(setup.seed).into();
        cluster.medium.borrow_mut().has_carrier = cluster.carrier.is_some();
        for node in cluster.nodes() {
            cluster.medium.borrow_mut().add_port(node, cluster.layout(node));
            if let NodeId::Recorder { .. } = node {
                cluster.disks.insert(node, MemoryStore::whole());
            }
            cluster.start(node);
        }
        if cluster.carrier.is_none() {
            cluster.schedule(RESEND_NS, Event::Resend);
        }
        cluster
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        let Wiring { controllers, standbys, recorders, feeders } = &self.wiring;
        let controllers = controllers.iter().chain(standbys).map(ControllerImage::node);
        let recorders =
            recorders.iter().map(|it| NodeId::Recorder { zone: it.zone, seat: it.wiring.seat });
        controllers.chain(recorders).chain((0..feeders.len() as u32).map(NodeId::Feeder)).collect()
    }

    pub fn now_ns(&self) -> u64 {
        self.now_ns
    }

    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// How long each recorder waits for its disk, at each step that has something to show.
    pub fn set_fsync(&mut self, fsync_ns: u64) {
        self.fsync_ns = fsync_ns;
    }

    pub fn traffic(&self) -> Traffic {
        self.medium.borrow().traffic
    }

    /// Runs for a while, and returns the rate of the slowest stream in that time.
    pub fn slowest_hz(&mut self, duration_ns: u64) -> Result<f64, Violation> {
        let before = Vec::from_iter(self.saved.outputs.iter().map(|it| it.values.len()));
        self.run_for(duration_ns)?;
        let ticks = self.saved.outputs.iter().zip(before).map(|(it, then)| it.values.len() - then);
        Ok(ticks.min().unwrap_or(0) as f64 * 1e9 / duration_ns as f64)
    }

    /// Every `set` made so far, in order.
    pub fn requests(&self) -> impl Iterator<Item = &crate::SetRequest> {
        self.track.requests.iter()
    }

    /// Starts a client that tries for `patience_ns`, and returns its place among the requests.
    pub fn ask(&mut self, setting: protocol::command::Setting, patience_ns: u64) -> usize {
        self.track.ask(setting, self.now_ns(), patience_ns)
    }

    pub(crate) fn image(&self, instance: NodeId) -> &ControllerImage {
        match instance {
            NodeId::Controller(index) => &self.wiring.controllers[index as usize],
            NodeId::Standby(index) => {
                let at = self.wiring.standbys.binary_search_by_key(&index, |it| it.controller);
                &self.wiring.standbys[at.expect("it has a standby")]
            }
            _ => panic!("{instance:?} is no controller"),
        }
    }

    fn layout(&self, node: NodeId) -> &Layout {
        match node {
            NodeId::Controller(_) | NodeId::Standby(_) => &self.image(node).layout,
            NodeId::Recorder { zone, seat } => &recorder_image(&self.wiring, zone, seat).layout,
            NodeId::Feeder(index) => &self.wiring.feeders[index as usize].layout,
        }
    }

    /// It names the plan that the node's host follows.
    pub(crate) fn seal_of(&self, node: NodeId) -> u64 {
        self.seed + self.plans.of(node) as u64
    }

    pub(crate) fn schedule_change(&mut self) {
        self.schedule(self.now_ns + changes::STEP_NS, Event::Change);
    }

    /// Starts a new boot of a node. An older boot of a controller or feeder may still be alive.
    pub fn start(&mut self, node: NodeId) {
        let (nonce, plan) = (self.random.random(), self.plans.of(node));
        let Conditions { drift_ppm, jitter_ms, triggers_per_tick, .. } = self.conditions;
        let (machine, period_ms, jitter_ms) = match node {
            NodeId::Controller(index) | NodeId::Standby(index) => {
                let begun = self.plans.start(node, index).map(|start| {
                    let mut image = self.image(node).clone();
                    image.start = start.filling(&mut image.program);
                    image
                });
                let image = begun.as_ref().unwrap_or(self.image(node));
                let noted = Some(self.noted[index as usize]).filter(|_| plan == self.plans.latest);
                let witnessed = Witnessed::new(noted.unwrap_or_default(), self.health_of(node));
                let mut controller =
                    Box::new(Controller::new(image, nonce, self.tick_limit, witnessed));
                let field = self.field_cells.get(&node).map(|it| it.image.clone());
                controller.connect(
                    field.unwrap_or_else(|| self.field_image(node, |_| Default::default())),
                );
                (Machine::Controller(controller), TICK_MS / f64::from(triggers_per_tick), jitter_ms)
            }
            NodeId::Recorder { zone, seat } => {
                let image = recorder_image(&self.wiring, zone, seat);
                let times =
                    [TICK_MS / f64::from(triggers_per_tick), jitter_ms, self.conditions.medium_ms];
                let [trigger, jitter, refresh] = times.map(|ms| Duration::from_secs_f64(ms / 1e3));
                let tuning = Tuning::for_clocks(trigger, jitter, refresh);
                let mut store = self.disks.remove(&node).expect("the recorder is down");
                let recorder = Recorder::new(&image.wiring, tuning, nonce, &mut store)
                    .expect("a disk in memory can be read")
                    .auditing(
                        image.clone().beginning_at(|it| self.plans.start(node, it)).audit(),
                        0,
                    );
                let recorder = match &self.carrier {
                    Some(carrier) => image.among(recorder, |node| carrier.borrow().host_of(node)),
                    None => recorder,
                };
                let is_intact = self.footprints.remove(&node).is_some_and(|it| it == store);
                let recorder = if is_intact { recorder.intact() } else { recorder };
                let saved_before = image
                    .logs
                    .iter()
                    .map(|log| self.saved.entries_in(plan, log.controller))
                    .collect();
                let boot = RecorderBoot {
                    recorder,
                    store,
                    shown: vec![0; image.logs.len()],
                    saved_before,
                    dial: Dial::new(nonce),
                    births: vec![Births::new(seat); image.logs.len()],
                };
                (Machine::Recorder(Box::new(boot)), RECORDER_PERIOD_MS, 0.0)
            }
            NodeId::Feeder(index) => {
                let image = &self.wiring.feeders[index as usize];
                // A feeder triggers faster while a client waits. A storm would take too long so.
                let is_scripted =
                    matches!(&self.track.inputs, Inputs::Sets(rows) if rows.is_empty());
                let period_ms = if is_scripted { 5.0 } else { TICK_MS };
                (Machine::Feeder(Feeder::new(image), image.inputs().collect()), period_ms, 0.0)
            }
        };
        let milliseconds = |ms: f64| Duration::from_secs_f64(ms / 1e3);
        let (period, jitter) = (milliseconds(period_ms), milliseconds(jitter_ms));
        let clock = Clock { period, drift_ppm, jitter, seed: self.random.random() };
        let cells = self.field_cells.get(&node);
        let field = cells.map(FieldCells::controller_side);
        let mut schedule = cells.map_or(Schedule::new(clock, self.now_ns), |it| it.clock.clone());
        let layout = self.layout(node);
        let port = Sealed::new(
            SimCells::new(self.medium.clone(), node, layout),
            layout,
            self.seal_of(node),
        );
        let boot = self.boots.len();
        self.schedule(schedule.next_ns(self.now_ns), Event::Trigger { boot });
        self.boots.push(Some(Boot {
            node,
            plan,
            port,
            field,
            schedule,
            paused: false,
            lost_ns: None,
            frozen_ns: 0,
            machine,
        }));
        self.newest.insert(node, boot);
    }

    pub fn run_for(&mut self, duration_ns: u64) -> Result<(), Violation> {
        let end_ns = self.now_ns + duration_ns;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end_ns) {
            self.now_ns = next.key().0;
            match next.remove() {
                Event::Trigger { boot } => self.trigger(boot)?,
                Event::Deliver { cell, sample } => {
                    let reader = self.medium.borrow().reader(cell);
                    let arrived = self.machine_clock(reader, self.now_ns);
                    let (mut medium, clock) = (self.medium.borrow_mut(), |_| arrived);
                    medium.deliver(
                        cell,
                        sample,
                        Moment { now_ns: self.now_ns, clock },
                        &mut self.random,
                    )
                }
                Event::Resend => {
                    self.medium.borrow_mut().resend();
                    self.schedule(self.now_ns + RESEND_NS, Event::Resend);
                }
                Event::Change => {
                    self.step_change();
                    self.schedule_change();
                }
                Event::Request(route, request) => self.answer(route, &request),
                Event::Reply(route, reply) => {
                    if let Some(boot) = self.reach(route) {
                        boot.recorder.receive(reply);
                    }
                }
            }
            self.carry_written_cells();
        }
        self.now_ns = end_ns;
        if let Some(carrier) = self.carrier.as_ref().filter(|_| !self.field_cells.is_empty()) {
            let mut show = |instance, sample: &[u8]| {
                let at = Moment { now_ns: end_ns, clock: |ns| self.machine_clock(instance, ns) };
                self.medium.borrow_mut().carry_to_drivers(instance, sample, at)
            };
            carrier.borrow_mut().announcements(end_ns, &mut show);
        }
        Ok(())
    }

    /// Runs until every stream has ended or has `ticks` values, and fails if nothing at all moves
    /// towards that for `patience_ns`.
    pub fn run_to(&mut self, ticks: u64, patience_ns: u64) -> Result<(), Violation> {
        self.run_to_goals(|_| ticks, patience_ns)
    }

    /// The same until each has `ticks` more than now.
    pub fn run_on(&mut self, ticks: u64, patience_ns: u64) -> Result<(), Violation> {
        self.run_to_goals(|column| column.values.len() as u64 + ticks, patience_ns)
    }

    fn run_to_goals(
        &mut self,
        goal: impl Fn(&Column) -> u64,
        patience_ns: u64,
    ) -> Result<(), Violation> {
        let limit = self.tick_limit.unwrap_or(u64::MAX);
        let goals = Vec::from_iter(self.columns().map(|it| goal(it).min(limit) as usize));
        let (mut least_missing, mut since_ns) = (usize::MAX, self.now_ns);
        loop {
            let missing = self.columns().zip(&goals).map(|(column, goal)| match column.stop {
                Some(_) => 0,
                None => goal.saturating_sub(column.values.len()),
            });
            let missing = Vec::from_iter(missing);
            match missing.iter().sum() {
                0 => return Ok(()),
                sum if sum < least_missing => (least_missing, since_ns) = (sum, self.now_ns),
                _ if self.now_ns - since_ns > patience_ns => {
                    let behind =
                        missing.iter().position(|&it| it > 0).expect("something is missing");
                    return Err(Violation::Stuck(
                        match behind.checked_sub(self.saved.outputs.len()) {
                            None => format!("output {behind}"),
                            Some(input) => format!("input {input}"),
                        },
                    ));
                }
                _ => {}
            }
            self.run_for(50 * MILLISECOND)?;
        }
    }

    fn columns(&self) -> impl Iterator<Item = &Column> {
        self.saved.outputs.iter().chain(&self.saved.inputs)
    }

    fn schedule(&mut self, at_ns: u64, event: Event) {
        self.scheduled += 1;
        self.events.insert((at_ns, self.scheduled), event);
    }

    fn trigger(&mut self, index: usize) -> Result<(), Violation> {
        let now_ns = self.now_ns;
        let Some(boot) = &mut self.boots[index] else { return Ok(()) };
        if let Some(carrier) = self.carrier.clone() {
            let mut carrier = carrier.borrow_mut();
            let admitted_ns = carrier.admit(now_ns, boot.node);
            if admitted_ns > now_ns {
                self.schedule(admitted_ns, Event::Trigger { boot: index });
                return Ok(());
            }
            carrier.arrivals(boot.node, &mut |cell, sample| {
                let at = Moment { now_ns, clock: |ns| boot.clock(ns) };
                self.medium.borrow_mut().deliver(cell, sample.into(), at, &mut self.random)
            });
        }
        let count = boot.schedule.count(now_ns);
        let (node, mut next_ns) = (boot.node, boot.schedule.next_ns(now_ns));
        match (&mut boot.machine, node) {
            _ if boot.paused => {}
            (Machine::Controller(controller), _) => {
                let writer = controller.writer();
                let first = if writer.phase() == WriterPhase::Running { writer.len() } else { 0 };
                let (phase, own_ns) = (writer.phase(), now_ns - boot.frozen_ns);
                let clock = || boot.schedule.reading(own_ns);
                let hardware = self.hardware.entry(node).or_default();
                let allocations = allocation_counter::measure(|| {
                    hardware.compute(|| {
                        controller.trigger(&mut boot.port, boot.field.as_mut(), count, clock)
                    })
                });
                let is_steady = phase == WriterPhase::Running || controller.writer().stands_by();
                // A copy of a controller has none of the room that the original has reserved.
                if is_steady && boot.lost_ns.is_none() && allocations.count_total > 0 {
                    return Err(Violation::Allocated(node));
                }
                self.saved.latches.note(controller.writer(), first, now_ns);
            }
            (Machine::Channels(channels), _) => {
                let was_running =
                    channels.comparator.controller().writer().phase() == WriterPhase::Running;
                let (hardware, mut outcome) = (self.hardware.entry(node).or_default(), Ok(()));
                let times = (count, boot.schedule.reading(now_ns), now_ns);
                let allocations = allocation_counter::measure(|| {
                    outcome = channels.trigger(boot.port.cells(), hardware, times)
                });
                let is_steady =
                    was_running || channels.comparator.controller().writer().stands_by();
                if is_steady && allocations.count_total > 0 {
                    return Err(Violation::Allocated(node));
                }
                if let Err(fault) = outcome {
                    hardware.found.push(fault);
                    self.boots[index] = None;
                }
            }
            (Machine::Feeder(feeder, served), _) => self.track.feed(
                (feeder, boot.plan),
                served,
                &mut boot.port,
                &mut self.random,
                now_ns,
            ),
            (Machine::Recorder(it), NodeId::Recorder { zone, seat }) => {
                let clock = it.dial.at(boot.schedule.reading(now_ns));
                it.recorder.set_awaited(self.follows_saved);
                match it.recorder.step_with_clock(
                    &mut boot.port,
                    &mut it.store,
                    Duration::from_nanos(now_ns - boot.lost_ns.unwrap_or(0)),
                    |_| Some(clock),
                ) {
                    Ok(requests) => {
                        if self.medium.borrow().has_written() {
                            next_ns = next_ns.max(now_ns + self.fsync_ns);
                        }
                        let image = recorder_image(&self.wiring, zone, seat);
                        if self.follows_saved {
                            self.saved.read(it, (boot.plan, image), clock, now_ns)?;
                        }
                        let plan = boot.plan;
                        for request in requests {
                            let quorum::Address { zone, seat } = request.to();
                            let route =
                                Route { from: node, to: NodeId::Recorder { zone, seat }, plan };
                            self.send(|| Event::Request(route, request.clone()));
                        }
                    }
                    Err(_) => self.kill(node),
                }
            }
            (Machine::Recorder(_), _) => unreachable!("a recorder has a recorder's id"),
        }
        let is_paused = self.boots[index].as_ref().is_some_and(|it| it.paused);
        if let Some(carrier) = self.carrier.as_ref().filter(|_| !is_paused) {
            let written = self.medium.borrow_mut().take_written().into_iter();
            let cells = written.map(|(cell, _, sample)| (cell, sample)).collect();
            let fsync_ns = if matches!(node, NodeId::Recorder { .. }) { self.fsync_ns } else { 0 };
            let times = Times { ready_ns: now_ns + fsync_ns, next_ns };
            carrier.borrow_mut().triggered(node, cells, times);
        }
        self.schedule(next_ns, Event::Trigger { boot: index });
        Ok(())
    }

    fn answer(&mut self, route @ Route { from, to, .. }: Route, request: &Request) {
        let Some(boot) = self.reach(route) else { return };
        match boot.recorder.answer(&mut boot.store, request) {
            Ok(Some(reply)) => {
                self.send(|| Event::Reply(Route { from: to, to: from, ..route }, reply.clone()))
            }
            Ok(None) => {}
            Err(_) => self.kill(to),
        }
    }

    /// The recorder that a message arrives at, unless the message is lost.
    fn reach(&mut self, Route { from, to, plan }: Route) -> Option<&mut RecorderBoot> {
        self.carrier.iter().for_each(|it| it.borrow_mut().message(self.now_ns, from, to));
        let medium = self.medium.borrow();
        let is_cut = [&medium.cuts, &medium.message_cuts].iter().any(|it| it.contains(&(from, to)));
        if is_cut || self.random.random_bool(medium.noise.lost) {
            return None;
        }
        match &mut self.boots[self.newest[&to]] {
            Some(Boot { machine: Machine::Recorder(boot), paused: false, plan: own, .. })
                if *own == plan =>
            {
                Some(boot)
            }
            _ => None,
        }
    }

    fn send(&mut self, event: impl Fn() -> Event) {
        self.send_at(self.now_ns + MILLISECOND / 4, event);
    }

    /// Schedules an arrival, after the network's delay, and perhaps its echo.
    fn send_at(&mut self, sent_ns: u64, event: impl Fn() -> Event) {
        let at_ns = sent_ns + (self.conditions.network_ms * 1e6) as u64;
        self.schedule(at_ns, event());
        let noise = self.medium.borrow().noise;
        if self.random.random_bool(noise.echoed) {
            let late_ns = self.random.random_range(0..=noise.echo_ns);
            self.schedule(at_ns + late_ns, event());
        }
    }

    /// Each written cell leaves at the next refresh of its writer's segment.
    fn carry_written_cells(&mut self) {
        let written = self.medium.borrow_mut().take_written();
        for (cell, from, sample) in written {
            let (segment, ready_ns) = match from {
                NodeId::Controller(index) => (index / self.controllers_per_zone, self.now_ns),
                NodeId::Recorder { zone, seat } => {
                    (zone + u32::from(seat), self.now_ns + self.fsync_ns)
                }
                NodeId::Standby(index) => (index / self.controllers_per_zone + 1, self.now_ns),
                NodeId::Feeder(index) => (index, self.now_ns),
            };
            let period_ns =
                ((self.conditions.medium_ms * 1e6) as u64).max(1) + 97 * u64::from(segment % 7 + 1);
            let phase_ns = u64::from(segment) * 618_034 % period_ns;
            let refresh_ns = (ready_ns + phase_ns).next_multiple_of(period_ns) - phase_ns;
            let route = (from, self.medium.borrow().reader(cell));
            let delay_ns = self.medium.borrow().delays_ns.get(&route).map_or(0, |&it| it);
            self.send_at(refresh_ns + delay_ns, || Event::Deliver { cell, sample: sample.clone() });
        }
    }
}

fn recorder_image(wiring: &Wiring, zone: u32, seat: u8) -> &RecorderImage {
    &wiring.recorders[SEATS * zone as usize + usize::from(seat)]
}
