//! One attempt at a change of plan. It goes on without any host that it can spare.
//!
//! ```text
//! Meet -> Gather -> Stage -> Connect -> (hold) -> Keep -> Decide -> Announce
//! `------------- any failure leads to Release -----------'
//! ```
//!
//! Between those rounds of messages it has its caller do the [`Task`]s that need the model and the logs.

mod interface;

pub use interface::{
    Action, Down, Ending, Event, Failure, Notice, Outcome, Proposal, Task, Volumes,
};

use crate::RequestId;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, string::String, vec, vec::Vec};
use core::time::Duration;
use deploy::change::{Ballot, Files, LEASE, Limit, Refusal, Step};
use net::Endpoint;
use quorum::SEATS;

/// For a host to answer at all, for a step that writes its disk, and for a step that may copy years of history.
pub const PROMPTLY: Duration = Duration::from_secs(4);
const SOON: Duration = Duration::from_secs(30);
pub const EVENTUALLY: Duration = Duration::from_secs(24 * 60 * 60);
/// For a host that is copying history to show that it and its disk still work.
pub const MEANWHILE: Duration = Duration::from_secs(12);
const POLL: Duration = Duration::from_millis(200);
const REMINDER: Duration = Duration::from_secs(3);
/// While the streams stand still, the first decider's host gets this much longer than the volumes' keepers.
const STRAGGLERS: Duration = Duration::from_millis(20);

enum Phase {
    /// For the first of the newcomers, of which the operator is told again at this time.
    Await(Duration),
    Meet,
    Task,
    Gather,
    Stage,
    /// So many deciders have failed to.
    Connect(usize),
    /// The first so many requests bring volumes. The others look for a decider's host that answers.
    Keep(usize),
    /// With the cause for which the first decider has failed, if it has.
    Decide(Option<String>),
    /// The decider has given no answer, for this cause, so all hosts are asked for the outcome.
    Inquire(String),
    Announce,
    Release(Outcome),
    Finished,
}

/// A request that is sent again a `pause` after each reply.
struct Repeat {
    host: u32,
    step: Step,
    timeout: Duration,
    pause: Duration,
    /// None while it is under way.
    due: Option<Duration>,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// At this place among the phase's requests.
    Phase(usize),
    Repeat(usize),
}

pub struct Coordinator {
    proposal: Proposal,
    phase: Phase,
    /// When the phase ends without the replies that it lacks.
    phase_ends: Option<Duration>,
    /// Which of the phase's requests have succeeded.
    succeeded: Vec<bool>,
    repeats: Vec<Repeat>,
    pending: BTreeMap<RequestId, (u32, Purpose)>,
    requests: RequestId,
    ballot: Ballot,
    down: Down,
    /// The old plan's recorders, in the order in which they are asked to decide.
    deciders: VecDeque<Endpoint>,
    ending: Option<Box<Ending>>,
    now: Duration,
    actions: Vec<Action>,
}

impl Coordinator {
    /// It begins at its first step.
    pub fn new(proposal: Proposal) -> Self {
        let mut coordinator = Self {
            phase: Phase::Meet,
            phase_ends: None,
            succeeded: Vec::new(),
            repeats: Vec::new(),
            pending: BTreeMap::new(),
            requests: 0,
            ballot: Ballot { plan: proposal.next, round: (proposal.attempt, 0) },
            down: Down::new(),
            deciders: proposal.old_zones.as_flattened().iter().map(|it| it.endpoint).collect(),
            ending: None,
            now: Duration::ZERO,
            actions: Vec::new(),
            proposal,
        };
        coordinator.meet();
        coordinator
    }

    /// When it next needs an [`Event::Timer`].
    pub fn deadline(&self) -> Option<Duration> {
        self.repeats.iter().filter_map(|it| it.due).chain(self.phase_ends).min()
    }

    pub fn step(&mut self, event: Event, now: Duration) -> Vec<Action> {
        self.now = now;
        match event {
            Event::Timer => {}
            Event::Reply(request, reply) => self.take_reply(request, reply),
            // It has given up meanwhile.
            _ if !matches!(self.phase, Phase::Task) => {}
            Event::Prepared(volumes) => self.gather(&volumes),
            Event::Counted(files, faulty) => self.stage(files, self.away(&faulty)),
            Event::Pace(limit) => self.renew(Some(limit)),
            Event::CaughtUp(limit) => {
                self.renew(Some(limit));
                self.run(Task::Close);
            }
            Event::Closed(volumes, ending) => self.keep(&volumes, ending),
            Event::Confirmed => self.decide(None),
            Event::TaskFailed => self.release(Outcome::TaskFailed),
        }
        while self.is_phase_over() {
            self.end_phase();
        }
        for place in 0..self.repeats.len() {
            if self.repeats[place].due.take_if(|due| *due <= now).is_some() {
                let Repeat { host, ref step, timeout, .. } = self.repeats[place];
                self.send(host, step.clone(), timeout, Some(Purpose::Repeat(place)));
            }
        }
        core::mem::take(&mut self.actions)
    }

    fn send(&mut self, host: u32, step: Step, timeout: Duration, purpose: Option<Purpose>) {
        self.requests += 1;
        self.pending.extend(purpose.map(|it| (self.requests, (host, it))));
        self.actions.push(Action::Send { request: self.requests, host, step, timeout });
    }

    /// Begins a phase with these requests. A request to a host that is down counts as failed.
    fn enter(&mut self, phase: Phase, requests: Vec<(u32, Step)>, timeout: Duration) {
        self.pending.retain(|_, it| matches!(it.1, Purpose::Repeat(_)));
        (self.phase, self.phase_ends, self.succeeded) = (phase, None, vec![false; requests.len()]);
        for (place, (host, step)) in requests.into_iter().enumerate() {
            if !self.down.contains_key(&host) {
                self.send(host, step, timeout, Some(Purpose::Phase(place)));
            }
        }
    }

    fn wait_in(&mut self, phase: Phase) {
        self.enter(phase, Vec::new(), Duration::ZERO);
    }

    /// Repeats these requests in the place of any others, for the first time after `delay`.
    fn repeat(&mut self, requests: Vec<(u32, Step)>, [delay, pause, timeout]: [Duration; 3]) {
        self.pending.retain(|_, it| matches!(it.1, Purpose::Phase(_)));
        let due = Some(self.now + delay);
        let repeat = |(host, step)| Repeat { host, step, timeout, pause, due };
        self.repeats = requests.into_iter().map(repeat).collect();
    }

    fn stop_repeating(&mut self) {
        self.repeat(Vec::new(), Default::default());
    }

    fn to_each(&self, mut step: impl FnMut(u32) -> Step) -> Vec<(u32, Step)> {
        self.proposal.hosts.keys().map(|&host| (host, step(host))).collect()
    }

    fn take_reply(&mut self, request: RequestId, reply: Result<u64, Failure>) {
        let Some((host, purpose)) = self.pending.remove(&request) else { return };
        match purpose {
            Purpose::Phase(place) => self.succeeded[place] = reply.is_ok(),
            Purpose::Repeat(place) => {
                self.repeats[place].due = Some(self.now + self.repeats[place].pause)
            }
        }
        let is_repeat = matches!(purpose, Purpose::Repeat(_));
        match (&mut self.phase, reply) {
            (Phase::Await(_), Ok(_)) => {
                self.proposal.newcomers.remove(&host);
                self.meet();
            }
            (Phase::Await(reminder), Err(_)) if *reminder <= self.now => {
                *reminder = self.now + REMINDER;
                self.actions.push(Action::Tell(host, Notice::Awaited));
            }
            (Phase::Decide(first_cause), reply) => {
                let first_cause = first_cause.take();
                self.take_decision(reply, first_cause);
            }
            (Phase::Inquire(_), Ok(plan)) if plan == self.proposal.next => self.announce(),
            // A host that switches may just hang up.
            (Phase::Announce, Err(failure @ (Failure::Refused(_) | Failure::TimedOut(_)))) => {
                self.actions.push(Action::Tell(host, Notice::NotSwitched(failure.cause())));
            }
            (Phase::Announce | Phase::Release(_), _) | (_, Ok(_)) => {}
            (Phase::Connect(_), _) if !is_repeat => {}
            // A host that has staged nothing for this change may still have another's plan.
            (_, Err(Failure::Refused(Refusal::Displaced))) if !self.down.contains_key(&host) => {
                self.release(Outcome::Displaced);
            }
            (_, Err(Failure::Refused(Refusal::NoPort(cause)))) => {
                self.release(Outcome::NoPort(host, cause))
            }
            (Phase::Gather, Err(failure)) if is_repeat => {
                let before = self.pending.len();
                self.pending.retain(|_, it| it.0 != host || matches!(it.1, Purpose::Repeat(_)));
                if self.pending.len() < before {
                    self.down.insert(host, failure.cause());
                }
            }
            (_, Err(_)) if is_repeat => {}
            (_, Err(failure)) => _ = self.down.insert(host, failure.cause()),
        }
        if let (Phase::Keep(count), false) = (&self.phase, is_repeat) {
            let has_two = |seats: &[bool]| seats.iter().filter(|&&it| it).count() >= 2;
            if self.succeeded[..*count].chunks(SEATS).all(has_two) || without!(TwoKeepers) {
                let has_decider = self.succeeded.get(*count) == Some(&true);
                self.phase_ends =
                    Some(self.now + if has_decider { Duration::ZERO } else { STRAGGLERS });
            }
        }
    }

    fn is_phase_over(&self) -> bool {
        use Phase::*;
        let is_answered = || self.pending.values().all(|it| matches!(it.1, Purpose::Repeat(_)));
        self.phase_ends.is_some_and(|it| it <= self.now)
            || !matches!(self.phase, Await(_) | Task | Decide(_) | Inquire(_) | Finished)
                && is_answered()
    }

    fn end_phase(&mut self) {
        let shortage = self.proposal.shortage(&self.down);
        match (core::mem::replace(&mut self.phase, Phase::Finished), shortage) {
            (Phase::Inquire(cause), _) => self.finish(Outcome::Undecided(cause)),
            (Phase::Announce, _) => self.finish(Outcome::Made),
            (Phase::Release(outcome), _) => self.finish(outcome),
            (_, Some(shortage)) => self.release(shortage),
            (Phase::Meet, _) => self.run(Task::Prepare),
            (Phase::Gather, _) => {
                self.stop_repeating();
                self.run(Task::Count);
            }
            (Phase::Stage, _) => {
                let tell = |(&host, cause): (_, &String)| {
                    Action::Tell(host, Notice::LeftBehind(cause.clone()))
                };
                self.actions.extend(self.down.iter().map(tell));
                self.deciders.retain(|it| !self.down.contains_key(&it.host));
                self.renew(None);
                self.connect(0);
            }
            (Phase::Keep(count), _) => {
                let first = self.succeeded[count..].iter().position(|&it| it);
                self.deciders.drain(..first.unwrap_or(0));
                self.deciders.retain(|it| !self.down.contains_key(&it.host));
                self.run(Task::Confirm);
            }
            (Phase::Connect(failed), _) if self.succeeded[0] => {
                self.deciders.drain(..failed);
                self.run(Task::CatchUp);
            }
            (Phase::Connect(failed), _) => self.connect(failed + 1),
            (Phase::Await(_) | Phase::Task | Phase::Decide(_) | Phase::Finished, _) => {
                unreachable!("only a reply or a task ends these")
            }
        }
    }

    fn run(&mut self, task: Task) {
        self.wait_in(Phase::Task);
        self.actions.push(Action::Run(task, self.down.clone()));
    }

    /// Waits for the hosts that are new, and then finds out which hosts are up.
    fn meet(&mut self) {
        if let Some(&host) = self.proposal.newcomers.first() {
            self.wait_in(Phase::Await(Duration::ZERO));
            self.repeat(vec![(host, Step::Ask)], [Duration::ZERO, POLL, PROMPTLY]);
        } else {
            self.stop_repeating();
            self.enter(Phase::Meet, self.to_each(|_| Step::Ask), PROMPTLY);
        }
    }

    /// Three requests for each volume, by seat, to the recorders that will keep its chain.
    fn deliveries(&self, volumes: &Volumes, next: Option<u64>) -> Vec<(u32, Step)> {
        let Proposal { hosts, old_zones, zones, .. } = &self.proposal;
        let mut requests = Vec::new();
        for (zone, volume) in &volumes.all {
            let [old, new] = [old_zones, zones].map(|it| &it[*zone as usize % it.len()]);
            let sources = old.iter().map(|it| (it.endpoint.host, hosts[&it.endpoint.host].clone()));
            requests.extend(new.iter().map(|seat| {
                let (recorder, volume) = (seat.name.clone(), volume.clone());
                let (floor, sources) = (volumes.floor, sources.clone().collect());
                (seat.endpoint.host, Step::Keep { recorder, volume, floor, sources, next })
            }));
        }
        requests
    }

    /// Has the next plan's recorders get its files, and any history that they lack.
    fn gather(&mut self, volumes: &Volumes) {
        self.enter(Phase::Gather, self.deliveries(volumes, None), EVENTUALLY);
        let seats = self.proposal.zones.as_flattened().iter().filter(|_| !without!(Probe));
        let probes = seats.map(|it| (it.endpoint.host, Step::Probe(it.name.clone())));
        self.repeat(probes.collect(), [REMINDER, REMINDER, MEANWHILE]);
    }

    /// The controllers whose standbys are to lead first. A home that is down would keep the new plan waiting for an
    /// election, and a faulty home would lead until its standby had been found fit.
    fn away(&self, faulty: &BTreeSet<u32>) -> BTreeSet<u32> {
        let unfitness = |host| (self.down.contains_key(host), faulty.contains(host));
        let controllers = (0..).zip(&self.proposal.controllers);
        let away = controllers.filter(
            |(_, it)| matches!(&it.1[..], [home, standby] if unfitness(home) > unfitness(standby)),
        );
        away.map(|it| it.0).collect()
    }

    fn stage(&mut self, mut files: BTreeMap<u32, Files>, away: BTreeSet<u32>) {
        let Self { proposal: Proposal { hosts, old_zones, zones, turn, .. }, ballot, .. } = &*self;
        let absent = BTreeSet::from_iter(self.down.keys().copied());
        let keepers = zones[0].iter().map(|it| it.endpoint.host).filter(|it| !absent.contains(it));
        let keepers = BTreeMap::from_iter(keepers.map(|it| (it, hosts[&it].clone())));
        let [before, after] = [old_zones, zones].map(|zones| {
            BTreeSet::from_iter(zones.as_flattened().iter().map(|it| it.endpoint.host))
        });
        let (turn, ballot, newly_seated) = (*turn, *ballot, &after - &before);
        let requests = self.to_each(|host| match files.remove(&host) {
            Some(files) => Step::Stage {
                turn,
                ballot,
                files,
                hosts: if keepers.contains_key(&host) { hosts.clone() } else { keepers.clone() },
                absent: absent.clone(),
                newly_seated: newly_seated.clone(),
                away: away.clone(),
            },
            None => Step::HandOver { turn, ballot, keepers: keepers.clone() },
        });
        self.enter(Phase::Stage, requests, SOON);
    }

    /// Passes over the recorders that do not answer, while that keeps no stream waiting.
    fn connect(&mut self, failed: usize) {
        match self.deciders.get(failed).filter(|_| failed < SEATS && !without!(LiveDecider)) {
            Some(&Endpoint { host, port }) => {
                self.enter(Phase::Connect(failed), vec![(host, Step::Connect(port))], PROMPTLY)
            }
            None => self.run(Task::CatchUp),
        }
    }

    /// Keeps the staged plan's nodes waiting, and the controllers short of any `limit`.
    fn renew(&mut self, limit: Option<Limit>) {
        self.ballot.round.1 += 1;
        let (plan, ballot) = (self.proposal.plan, self.ballot);
        let mut requests =
            self.to_each(|_| Step::Hold { plan, ballot, limit: limit.map(Box::new) });
        let decider = self.deciders.front().filter(|_| limit.is_some_and(Limit::has_end));
        requests.extend(decider.map(|it| (it.host, Step::Connect(it.port))));
        self.repeat(requests, [Duration::ZERO, LEASE / 5, LEASE / 2]);
    }

    fn keep(&mut self, volumes: &Volumes, ending: Box<Ending>) {
        let mut requests = self.deliveries(volumes, Some(self.proposal.next));
        let count = requests.len();
        // A decider that has fallen silent would leave the outcome unknown until the hold lapses.
        requests.extend(self.deciders.iter().take(SEATS).map(|it| (it.host, Step::Ask)));
        self.enter(Phase::Keep(count), requests, SOON);
        // Nothing waits for these. A host that has not been primed does that work at the switch.
        for (&host, arrival) in &ending.arrivals {
            if !self.down.contains_key(&host) {
                self.send(host, Step::Prime(self.ballot, arrival.clone().into()), SOON, None);
            }
        }
        self.ending = Some(ending);
    }

    /// Puts the decision to the next recorder.
    fn decide(&mut self, first_cause: Option<String>) {
        // What is left of the hold outlasts a decision. If the decider dies, the streams must not wait for it.
        self.stop_repeating();
        let Some(Endpoint { host, port }) = self.deciders.pop_front() else {
            return self.release(Outcome::Rejected(first_cause.unwrap_or_default()));
        };
        let Ending { succession, eras, tally, .. } = self.ending.as_deref().expect("it has closed");
        let (succession, eras, tally) = (succession.clone(), eras.clone(), *tally);
        let step = Step::Decide { port, succession, eras, tally };
        self.enter(Phase::Decide(first_cause), vec![(host, step)], SOON);
    }

    fn take_decision(&mut self, reply: Result<u64, Failure>, first_cause: Option<String>) {
        let Err(failure) = reply else { return self.announce() };
        let is_certain =
            matches!(failure, Failure::Unsent(_) | Failure::Refused(Refusal::NotDecided(_)));
        match first_cause {
            _ if without!(DecideFirst) => self.announce(),
            _ if !is_certain && !without!(UnknownOutcome) => {
                self.wait_in(Phase::Inquire(failure.cause()));
                self.repeat(self.to_each(|_| Step::Ask), [Duration::ZERO, POLL, PROMPTLY]);
                self.phase_ends = Some(self.now + 2 * LEASE);
            }
            // The first may be a recorder that is starting.
            None => self.decide(Some(failure.cause())),
            Some(cause) => self.release(Outcome::Rejected(cause)),
        }
    }

    fn announce(&mut self) {
        let Ending { succession, mut arrivals, .. } = *self.ending.take().expect("it has closed");
        let requests = self.to_each(|host| match arrivals.remove(&host) {
            Some(arrival) => Step::Switch(arrival.into()),
            None => Step::Retire(succession.clone()),
        });
        self.stop_repeating();
        self.enter(Phase::Announce, requests, SOON);
    }

    /// Lets the old plan go on. A host that is down may have had the hold too, but is not waited for.
    fn release(&mut self, outcome: Outcome) {
        self.ballot.round.1 += 1;
        let step = Step::Release(self.ballot);
        self.stop_repeating();
        self.enter(Phase::Release(outcome), self.to_each(|_| step.clone()), PROMPTLY);
        for host in self.down.clone().into_keys().filter(|_| !without!(ReleaseAll)) {
            self.send(host, step.clone(), PROMPTLY, None);
        }
    }

    fn finish(&mut self, outcome: Outcome) {
        self.stop_repeating();
        self.wait_in(Phase::Finished);
        self.actions.push(Action::Finish(outcome));
    }
}
