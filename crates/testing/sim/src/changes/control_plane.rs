//! Runs a real [`Coordinator`], and a real [`Host`] for each node, over the cluster's controllers and recorders.
//!
//! A host answers while its node runs. The faults of its own files are for the simulator in `control`.

use super::regions::LastTicks;
use crate::Cluster;
use crate::boot::Machine;
use control::coordinator::{self, Ending, Failure, Proposal, Task, Volumes};
use control::host::{
    Action, Answer, Chore, End, Event, Found, Job, Origin, Profile, Storage, Stores,
};
use control::{Coordinator, Host, RequestId};
use deploy::api::Welcome;
use deploy::change::{Arrival, Refusal, Succession, pack};
use deploy::disk::{Record, Stamp};
use deploy::{Error, Opening, Service};
use port::NodeId;
use quorum::Epoch;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ControlPlane {
    hosts: BTreeMap<NodeId, Host>,
    attempt: Option<Attempt>,
    /// Each request's plan and number, by the number that a host knows it by.
    requests: Vec<(u64, RequestId)>,
    /// The recorders that have been asked to decide, each with its boot.
    proposers: Vec<(NodeId, usize, RequestId, Succession)>,
    /// By plan, the hosts that its change has gone on without.
    absent: BTreeMap<u64, coordinator::Down>,
    /// The plans whose stores each host has made, each with the controllers whose standbys lead first.
    stores: BTreeMap<(NodeId, u64), BTreeSet<u32>>,
    /// The boots beside which a node has been started ahead.
    waiting: BTreeSet<usize>,
}

struct Attempt {
    coordinator: Coordinator,
    /// For its next step.
    events: Vec<coordinator::Event>,
    succession: Succession,
    eras: Vec<Epoch>,
    notice: u64,
    /// Each buffer's last tick, and until when it waits for those.
    closing: Option<(Vec<Vec<u64>>, Duration)>,
}

impl Cluster {
    fn now(&self) -> Duration {
        Duration::from_nanos(self.now_ns())
    }

    fn number(&self, node: NodeId) -> u32 {
        self.newest.keys().position(|&it| it == node).expect("it has been started") as u32
    }

    fn node(&self, number: u32) -> NodeId {
        *self.newest.keys().nth(number as usize).expect("it is a host's")
    }

    fn is_awake(&self, node: NodeId) -> bool {
        self.boots[self.newest[&node]].as_ref().is_some_and(|it| !it.paused)
    }

    fn is_reachable(&self, node: NodeId) -> bool {
        let reaches =
            |&other: &NodeId| other != node && !self.medium.borrow().cuts.contains(&(other, node));
        self.is_awake(node) && self.newest.keys().any(reaches)
    }

    pub(crate) fn is_held(&self) -> bool {
        self.plans.control.hosts.values().filter_map(Host::hold).any(|it| self.now() < it.until)
    }

    fn seats(&self, zone: u32) -> [u32; quorum::SEATS] {
        [0, 1, 2].map(|seat| self.number(NodeId::Recorder { zone, seat }))
    }

    pub(super) fn reset_host(&mut self, node: NodeId) {
        self.start_host(node, None, Origin::Boot);
    }

    fn start_host(&mut self, node: NodeId, succession: Option<Succession>, origin: Origin) {
        let (number, recorders) =
            (self.number(node), (0..self.zones()).flat_map(|it| self.seats(it)));
        let (plan, turn) = succession.as_ref().map_or((0, 0), |it| (it.plan, it.turn));
        let neighbours = recorders.filter(|&it| it != number).collect();
        let earlier_plans = self.plans.earlier[..turn].into();
        let profile =
            Profile { number, plan, earlier_plans, succession, neighbours, ..Profile::default() };
        // With one seed, all its starts look alike, so that it needs no record.
        let host = Host::start(profile, origin, 0, self.now(), &mut Files(None));
        self.plans.control.hosts.insert(node, host.expect("its files are sound"));
    }

    /// Holds the controllers so many ticks beyond what is saved, and ends the plan there if it can.
    pub fn begin_change(&mut self, notice: u64) {
        let (next, turn) = (self.plans.starts.len() as u64, self.plans.earlier.len());
        self.plans.starts.push(Vec::new());
        let service =
            |host| Service { name: String::new(), endpoint: net::Endpoint { host, port: 0 } };
        let zones = Vec::from_iter((0..self.zones()).map(|zone| self.seats(zone).map(service)));
        let instances = |index| {
            let both = [NodeId::Controller(index), NodeId::Standby(index)].into_iter();
            (
                String::new(),
                both.filter(|it| self.newest.contains_key(it)).map(|it| self.number(it)).collect(),
            )
        };
        let coordinator = Coordinator::new(Proposal {
            plan: self.plans.latest as u64,
            next,
            turn,
            attempt: 0,
            hosts: (0..self.newest.len() as u32).map(|it| (it, net::Host::default())).collect(),
            newcomers: BTreeSet::new(),
            old_zones: zones.clone(),
            zones,
            controllers: (0..self.wiring.controllers.len() as u32).map(instances).collect(),
        });
        let ((retired, keepers, signature), takeover) =
            (Default::default(), pack(&(), Vec::new()).name());
        let succession =
            Succession { plan: next, turn: turn + 1, retired, takeover, keepers, signature };
        let eras = (0..self.zones()).map(|zone| self.era(zone)).collect::<Option<_>>();
        self.plans.control.attempt = eras.map(|eras| Attempt {
            coordinator,
            events: Vec::new(),
            succession,
            eras,
            notice,
            closing: None,
        });
    }

    /// The holds lapse.
    pub fn kill_coordinator(&mut self) {
        self.plans.control.attempt = None;
    }

    pub(super) fn step_control_plane(&mut self) {
        let (now, attempt) = (self.now(), self.plans.control.attempt.as_mut());
        let events = attempt.map(|it| std::mem::take(&mut it.events)).unwrap_or_default();
        events
            .into_iter()
            .chain([coordinator::Event::Timer])
            .for_each(|it| self.step_coordinator(it));
        self.finish_closing();
        for (node, boot, request, succession) in std::mem::take(&mut self.plans.control.proposers) {
            let is_same_boot = self.newest[&node] == boot;
            match self.recorder(node).filter(|_| is_same_boot).map(|it| &it.recorder) {
                None => self.reply(request, Err(Refusal::Failed("it has ended".into()))),
                Some(it) if it.is_proposing() => {
                    self.plans.control.proposers.push((node, boot, request, succession))
                }
                Some(it) if it.ending().is_some_and(|it| it.successor == succession.bytes()) => {
                    self.reply(request, Ok(succession.plan));
                    self.step_host(node, Event::Decided(succession));
                }
                Some(_) => self.reply(request, Err(Refusal::NotDecided("a log has moved".into()))),
            }
        }
        for node in self.nodes() {
            if self.is_awake(node) && self.plans.control.hosts[&node].deadline() <= Some(now) {
                self.step_host(node, Event::Timer);
            }
        }
        for boot in self.boots.iter_mut().flatten() {
            let host = &self.plans.control.hosts[&boot.node];
            if let Machine::Controller(controller) = &mut boot.machine
                && host.profile().plan == boot.plan as u64
                && self.random.random_bool(0.5)
            {
                let hold = host.hold().filter(|it| now < it.until);
                let restraint = hold.map(|it| it.limit.after(now - it.since));
                controller.hold(restraint.map(|it| it.end));
                controller.bar(&restraint.unwrap_or_default().barred);
            }
        }
    }

    fn step_coordinator(&mut self, event: coordinator::Event) {
        let (now, attempt) = (self.now(), self.plans.control.attempt.as_mut());
        let Some(Attempt { coordinator, succession, notice, .. }) = attempt else { return };
        let (plan, notice) = (succession.plan, *notice);
        for action in coordinator.step(event, now) {
            use coordinator::{Action::*, Event::*};
            match action {
                Send { request, host, .. } if !self.is_reachable(self.node(host)) => {
                    self.tell(plan, Reply(request, Err(Failure::Unsent("it is down".into()))))
                }
                Send { request, host, step, .. } => {
                    let number = self.plans.control.requests.len() as RequestId;
                    self.plans.control.requests.push((plan, request));
                    self.step_host(self.node(host), Event::Request(number, step));
                }
                Run(Task::Prepare, _) => self.step_coordinator(Prepared(Volumes::default())),
                Run(Task::Count, _) => {
                    let files = (0..self.newest.len() as u32).map(|it| (it, BTreeMap::new()));
                    self.step_coordinator(Counted(files.collect(), BTreeSet::new()))
                }
                Run(Task::CatchUp, absent) => {
                    let LastTicks { limit, buffers } = self.last_ticks(notice);
                    self.plans.control.absent.insert(plan, absent);
                    self.plans
                        .control
                        .attempt
                        .iter_mut()
                        .for_each(|it| it.closing = Some((buffers.clone(), now + PATIENCE)));
                    self.step_coordinator(CaughtUp(limit))
                }
                Run(Task::Confirm, _) => self.step_coordinator(Confirmed),
                Run(Task::Close, _) | Tell(..) => {}
                Finish(_) => self.kill_coordinator(),
            }
        }
    }

    /// It leaves it to the recorders to notice a column that has gone past the last tick.
    fn finish_closing(&mut self) {
        let Some(mut attempt) = self.plans.control.attempt.take_if(|it| it.closing.is_some())
        else {
            return;
        };
        let Attempt { succession, eras, events, closing, .. } = &mut attempt;
        let (ticks, until) = closing.take().expect("it has just been seen");
        if let Some(tally) = self.close(succession.plan as usize, &ticks) {
            let arrivals = (0..self.newest.len() as u32)
                .map(|it| (it, self.arrival(it, succession)))
                .collect();
            let ending =
                Ending { succession: succession.clone(), eras: eras.clone(), tally, arrivals };
            let volumes =
                Volumes { all: (0..self.zones()).map(|it| (it, Vec::new())).collect(), floor: 0 };
            events.push(coordinator::Event::Closed(volumes, ending.into()));
        } else if self.now() > until {
            events.push(coordinator::Event::TaskFailed);
        } else {
            *closing = Some((ticks, until));
        }
        self.plans.control.attempt = Some(attempt);
    }

    fn arrival(&self, host: u32, succession: &Succession) -> Arrival {
        let was_absent = self.plans.control.absent[&succession.plan].contains_key(&host);
        let opening = Opening { was_absent, ..Opening::default() };
        Arrival { succession: succession.clone(), digest: opening.digest(), opening, past: None }
    }

    fn tell(&mut self, plan: u64, event: coordinator::Event) {
        if let Some(attempt) =
            self.plans.control.attempt.as_mut().filter(|it| it.succession.plan == plan)
        {
            attempt.events.push(event);
        }
    }

    fn reply(&mut self, request: RequestId, reply: Result<u64, Refusal>) {
        let (plan, request) = self.plans.control.requests[request as usize];
        self.tell(plan, coordinator::Event::Reply(request, reply.map_err(Failure::Refused)));
    }

    /// Returns the answer to a greeting.
    fn step_host(&mut self, node: NodeId, event: Event) -> Option<Box<Welcome>> {
        let (now, number, mut events, mut welcome) =
            (self.now(), self.number(node), vec![event], None);
        while let Some(event) = events.pop() {
            let ending = self.recorder(node).and_then(|it| it.recorder.ending());
            let mut files = Files(ending.and_then(|it| Succession::of(&it.successor)));
            let host = self.plans.control.hosts.get_mut(&node).expect("each node has one");
            for action in host.step(event, now, &mut files) {
                let (control, boot) = (&mut self.plans.control, self.newest[&node]);
                match action {
                    Action::Reply(request, reply) => {
                        let plan = control.hosts[&node].latest_plan();
                        self.reply(request, reply.map(|()| plan))
                    }
                    Action::Serve(request, Chore::Propose { succession, eras, tally, .. }) => {
                        let ending = quorum::Ending { tally, successor: succession.bytes() };
                        control.proposers.push((node, boot, request, succession));
                        self.recorder(node).expect("it is awake").recorder.propose(ending, eras);
                    }
                    Action::Serve(request, Chore::Keep { must_wait: true, .. })
                        if !control.waiting.contains(&boot) =>
                    {
                        self.reply(
                            request,
                            Err(Refusal::Failed("its new recorder has ended".into())),
                        )
                    }
                    Action::Serve(request, _) => self.reply(request, Ok(0)),
                    Action::Run(Job::Stage { plan, stores, ahead, .. }) => {
                        let away = match stores {
                            Stores::None => None,
                            Stores::Without { away, .. } => Some(away),
                            Stores::IfNoneIsLost => Some(BTreeSet::new()),
                        };
                        control.stores.extend(away.map(|it| ((node, plan), it)));
                        control.waiting.extend(ahead.then_some(boot));
                        events.push(Event::Done(Ok(())));
                    }
                    Action::Run(Job::Prime(_) | Job::Switch { .. }) => {
                        events.push(Event::Done(Ok(())))
                    }
                    Action::Unstage => _ = control.waiting.remove(&boot),
                    Action::Fetch { succession, .. } => events.push(Event::Fetched(Ok((
                        Some(BTreeMap::new()),
                        self.arrival(number, &succession).into(),
                    )))),
                    Action::End(End::Switched(origin)) => {
                        let (succession, plan) = (
                            control.hosts[&node].succession().cloned(),
                            control.hosts[&node].latest_plan(),
                        );
                        let ahead = (
                            control.stores.get(&(node, plan)).cloned(),
                            control.waiting.remove(&boot),
                        );
                        self.switch(node, plan as usize, ahead);
                        self.start_host(node, succession, origin);
                        return welcome;
                    }
                    Action::End(end) => unreachable!("{node:?} has ended: {end:?}"),
                    Action::Greet(to, hello) => {
                        let other = self.node(to);
                        let is_heard = self.is_awake(other)
                            && !self.medium.borrow().cuts.contains(&(other, node));
                        let answer = is_heard
                            .then(|| self.step_host(other, Event::Hello(number, hello)))
                            .flatten();
                        events.insert(
                            0,
                            Event::Answer(
                                to,
                                answer.map_or(Answer::Silence, |it| Answer::Welcome(it, true)),
                            ),
                        );
                    }
                    Action::Welcome(answer) => welcome = answer.ok(),
                    Action::CheckLinks => {
                        let others = self
                            .nodes()
                            .into_iter()
                            .filter(|&it| self.plans.of(it) != self.plans.of(node));
                        events.insert(0, Event::Silent(others.map(|it| self.number(it)).collect()));
                    }
                    _ => {}
                }
            }
        }
        welcome
    }
}

/// Files that keep nothing, beside a recorder that has seen this decided.
struct Files(Option<Succession>);

#[rustfmt::skip]
impl Storage for Files {
    fn read_record(&mut self) -> Result<Found, Error> { Ok(Found::Nothing) }
    fn write_record(&mut self, _: &Record) -> Result<(), Error> { Ok(()) }
    fn sync_record(&mut self) -> Result<(), Error> { Ok(()) }
    fn first_plan(&mut self) -> Result<u64, Error> { Ok(0) }
    fn has_started(&mut self) -> bool { true }
    fn mark_started(&mut self) -> Result<(), Error> { Ok(()) }
    fn read_stamps(&mut self) -> BTreeMap<String, Stamp> { BTreeMap::new() }
    fn write_stamps(&mut self, _: &Stamp) {}
    fn has_store(&mut self, _: &str) -> bool { true }
    fn has_whole_store(&mut self, _: &str) -> bool { true }
    fn lost_seats(&mut self) -> Vec<u32> { Vec::new() }
    fn create_stores(&mut self) -> Result<(), Error> { Ok(()) }
    fn set_aside(&mut self, _: &str) -> Result<(), Error> { Ok(()) }
    fn set_plan_aside(&mut self) -> Result<(), Error> { Ok(()) }
    fn discarded_succession(&mut self) -> Option<Succession> { None }
    fn successors(&mut self) -> Vec<(String, Succession)> {
        Vec::from_iter(self.0.clone().map(|it| (String::new(), it)))
    }
}
