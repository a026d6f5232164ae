//! The simulator's `change`: it gives a real [`Coordinator`] its events, and carries out its actions.

use super::log::{Plan, recorder_name};
use super::world::{Caller, Violation, World, burn, trace};
use crate::coordinator::*;
use deploy::Service;
use deploy::change::{Limit, Step, Succession, pack};
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

const NOTICE_TICKS: u64 = 5;
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Coordinators {
    pub all: Vec<Attempt>,
    /// A succession gives a place here as the reach of its volume's name.
    pub takeovers: Vec<Takeover>,
}

pub struct Takeover {
    pub absent: BTreeSet<u32>,
    /// Whether its coordinator has said that the old plan goes on.
    pub is_given_up: bool,
}

pub struct Attempt {
    /// None once it has finished or been killed.
    pub coordinator: Option<Coordinator>,
    pub outcome: Option<Outcome>,
    pub wakes_at: Duration,
    proposal: Proposal,
    takeover: Option<usize>,
    last_tick: u64,
    timer: Option<Duration>,
}

static BLANK: LazyLock<Succession> = LazyLock::new(|| {
    let (plan, turn, retired, keepers, signature) = Default::default();
    Succession { plan, turn, retired, takeover: pack(&(), Vec::new()).name(), keepers, signature }
});

fn services(plan: &Plan) -> Vec<[Service; 3]> {
    let zone = |(zone, hosts): (usize, &[u32; 3])| {
        let endpoint = |seat| net::Endpoint { host: hosts[seat], port: 1 };
        [0, 1, 2].map(|seat| Service { name: recorder_name(zone, seat), endpoint: endpoint(seat) })
    };
    plan.zones.iter().enumerate().map(zone).collect()
}

impl World {
    /// If it `may_move`, the next plan may give a recorder to another host, and retire the host that had it.
    pub fn begin_change(&mut self, may_move: bool) {
        let old = self.latest_plan().clone();
        let mut new = Plan { id: self.plans.len() as u64, ..old.clone() };
        new.earlier.push(old.id);
        let spares = old.members.iter().filter(|it| !old.zones.as_flattened().contains(it));
        let (spare, has_two) =
            (*spares.clone().choose(&mut self.random).unwrap(), spares.count() > 1);
        if may_move && self.chance(0.4) {
            let seat = new.zones.as_flattened_mut().iter_mut().choose(&mut self.random).unwrap();
            let former = std::mem::replace(seat, spare);
            if has_two && self.chance(0.5) {
                new.members.remove(&former);
                new.retired.insert(former);
            }
        }
        let standbys = new.members.iter().cycle().skip(1);
        let proposal = Proposal {
            plan: old.id,
            next: new.id,
            turn: old.earlier.len(),
            attempt: 0,
            hosts: old.members.iter().map(|&it| (it, net::Host::default())).collect(),
            newcomers: BTreeSet::from_iter(
                (may_move && self.chance(0.1) && !has_two).then_some(spare),
            ),
            old_zones: services(&old),
            zones: services(&new),
            controllers: new
                .members
                .iter()
                .zip(standbys)
                .map(|(&a, &b)| (format!("c{a}"), vec![a, b]))
                .collect(),
        };
        self.plans.push(new);
        self.attempt(proposal);
    }

    fn attempt(&mut self, proposal: Proposal) {
        let coordinator = Some(Coordinator::new(proposal.clone()));
        let (outcome, wakes_at, takeover, last_tick, timer) = Default::default();
        let all = &mut self.coordinators.all;
        all.push(Attempt { coordinator, outcome, wakes_at, proposal, takeover, last_tick, timer });
        self.coordinate(self.coordinators.all.len() - 1, Event::Timer);
    }

    fn coordinate(&mut self, id: usize, event: Event) {
        let attempt = &mut self.coordinators.all[id];
        let (Some(coordinator), wakes_at) = (&mut attempt.coordinator, attempt.wakes_at) else {
            return;
        };
        if wakes_at > self.now {
            return self.at(wakes_at, move |world| world.coordinate(id, event));
        }
        let mut actions = coordinator.step(event, self.now);
        if let Some(time) =
            coordinator.deadline().filter(|&it| attempt.timer.replace(it) != Some(it))
        {
            self.at(time, move |world| world.coordinate(id, Event::Timer));
        }
        if burn(&mut self.fuse) {
            trace!(self, "attempt {id} is killed");
            actions.truncate(self.random.random_range(0..=actions.len()));
            self.coordinators.all[id].coordinator = None;
        }
        for action in actions {
            match action {
                Action::Send { request, host, step, timeout } => {
                    let reply = move |world: &mut Self, reply| {
                        world.coordinate(id, Event::Reply(request, reply))
                    };
                    self.send(host, step, timeout, Caller::new(reply))
                }
                Action::Run(task, down) => self.work(id, task, down),
                Action::Tell(host, notice) => trace!(self, "attempt {id}: h{host} {notice:?}"),
                Action::Finish(outcome) => self.finish(id, outcome),
            }
        }
    }

    fn send(
        &mut self,
        host: u32,
        step: Step,
        timeout: Duration,
        caller: Caller<Result<u64, Failure>>,
    ) {
        let (receiver, timer) = ((host, self.machine(host).boots), caller.clone());
        if self.machine(host).process.is_none() {
            return self.after(1..10, move |world| {
                caller.answer(world, Err(Failure::Unsent("refused".into())))
            });
        }
        self.at(self.now + timeout.min(Duration::from_secs(40)), move |world| match timeout {
            // A connection breaks in the end, unless the other side has vanished.
            EVENTUALLY if world.machine(host).is_off => {}
            EVENTUALLY => timer.answer(world, Err(Failure::Broken("reset".into()))),
            _ => timer.answer(world, Err(Failure::TimedOut("no answer".into()))),
        });
        let back = Caller::new(move |world, reply: Result<_, _>| {
            world.carry(&[host], move |world| caller.answer(world, reply.map_err(Failure::Refused)))
        });
        let serve = move |world: &mut Self| world.request(host, step, timeout, back);
        self.carry(&[host], move |world| world.in_process(receiver, serve));
    }

    fn report(
        &mut self,
        id: usize,
        ms: Range<u64>,
        event: impl FnOnce(&mut Self) -> Event + 'static,
    ) {
        self.after(ms, move |world| {
            let can_read = world.quorum(world.coordinators.all[id].proposal.plan).is_some();
            let event = if can_read && !world.chance(world.noise) {
                event(world)
            } else {
                Event::TaskFailed
            };
            world.coordinate(id, event);
        });
    }

    fn work(&mut self, id: usize, task: Task, down: Down) {
        let next = self.coordinators.all[id].proposal.next as usize;
        trace!(self, "attempt {id} at plan {next}: {task:?}, without {down:?}");
        match task {
            Task::Prepare => self.report(id, 10..500, |world| Event::Prepared(world.volumes())),
            Task::Count => self.report(id, 1..100, move |world| {
                Event::Counted(
                    world.plans[next].members.iter().map(|&it| (it, BTreeMap::new())).collect(),
                    BTreeSet::new(),
                )
            }),
            Task::CatchUp => {
                if self.chance(0.3) {
                    let from = self.history.saved;
                    self.coordinate(
                        id,
                        Event::Pace(
                            deploy::change::Ramp { from, to: u64::MAX, ms_per_tick: 200 }.into(),
                        ),
                    );
                }
                self.report(id, 10..1_500, move |world| {
                    world.coordinators.all[id].last_tick = world.history.saved + NOTICE_TICKS;
                    Event::CaughtUp(Limit::at(world.coordinators.all[id].last_tick))
                })
            }
            Task::Close => self.close(id, down.into_keys().collect(), self.now + PATIENCE),
            Task::Confirm => self.report(id, 1..100, |_| Event::Confirmed),
        }
    }

    fn volumes(&self) -> Volumes {
        Volumes {
            all: (0..).zip(&self.plans[0].zones).map(|it| (it.0, Vec::new())).collect(),
            floor: 0,
        }
    }

    fn close(&mut self, id: usize, absent: BTreeSet<u32>, until: Duration) {
        let tally = self.coordinators.all[id].last_tick;
        if self.history.saved < tally && self.now < until {
            return self.after(50..51, move |world| world.close(id, absent, until));
        }
        self.report(id, 1..100, move |world| {
            if world.history.saved != tally {
                return Event::TaskFailed;
            }
            let Coordinators { all, takeovers } = &mut world.coordinators;
            let (place, plan) = (takeovers.len(), &world.plans[all[id].proposal.next as usize]);
            takeovers.push(Takeover { absent, is_given_up: false });
            all[id].takeover = Some(place);
            let mut succession = Succession {
                plan: plan.id,
                turn: plan.earlier.len(),
                retired: plan.retired.clone(),
                keepers: plan.zones[0].map(|it| (it, net::Host::default())).into(),
                ..BLANK.clone()
            };
            succession.takeover.reach = place as u64;
            let arrivals =
                plan.members.iter().map(|&it| (it, world.arrival(it, &succession))).collect();
            let mut volumes = world.volumes();
            volumes.all.push((0, succession.takeover.reach.to_le_bytes().into()));
            Event::Closed(volumes, Ending { succession, eras: Vec::new(), tally, arrivals }.into())
        })
    }

    fn finish(&mut self, id: usize, outcome: Outcome) {
        trace!(self, "attempt {id}: {outcome:?}");
        let attempt = &mut self.coordinators.all[id];
        (attempt.coordinator, attempt.outcome) = (None, Some(outcome.clone()));
        let (proposal, takeover) = (attempt.proposal.clone(), attempt.takeover);
        let is_decided = self.history.decisions.iter().any(|it| it.plan == proposal.next);
        match outcome {
            Outcome::Undecided(_) => return,
            Outcome::Made => return self.check(is_decided, Violation::WrongOutcome),
            _ => self.check(!is_decided, Violation::WrongOutcome),
        }
        takeover.into_iter().for_each(|it| self.coordinators.takeovers[it].is_given_up = true);
        if matches!(outcome, Outcome::TaskFailed | Outcome::Rejected(_)) && proposal.attempt < 4 {
            self.attempt(Proposal { attempt: proposal.attempt + 1, ..proposal });
        }
    }
}
