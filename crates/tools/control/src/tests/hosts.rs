//! The simulator's supervisor: it gives a real [`Host`] its events, and carries out its actions.

use super::files::{Brought, Bundle, Data, Effects, Files, RecordFile};
use super::log::Recorder;
use super::world::{Caller, Violation, World, burn, trace};
use crate::host::*;
use crate::{Host, RequestId};
use deploy::Opening;
use deploy::api::{Hello, Welcome};
use deploy::change::{Arrival, Refusal, Step, Succession};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

#[derive(Default)]
pub struct Machine {
    pub data: Data,
    pub bundle: Bundle,
    pub process: Option<Process>,
    /// How many processes it has had.
    pub boots: u32,
    pub is_cut_off: bool,
    pub is_full: bool,
    /// Whether it is not started again when it ends.
    pub is_off: bool,
    /// Its supervisor is paused until then. Its nodes run on.
    pub wakes_at: Duration,
}

impl Machine {
    pub fn has_volume(&self, takeover: u64) -> bool {
        self.data.disks.values().any(|it| it.shelf.contains(&takeover))
    }
}

pub struct Process {
    /// None during a step.
    pub host: Option<Host>,
    pub profile: Rc<Profile>,
    pub recorder: Recorder,
    /// The plan whose nodes have been started ahead.
    pub waiting: Option<u64>,
    /// The succession whose opening the staged files and those nodes have.
    pub opening: Option<Succession>,
    /// As the controllers know it.
    pub hold: Option<Hold>,
    /// The attempts that have told it that they have given up, each with its plan.
    released: BTreeSet<(u64, u32)>,
    timer: Option<Duration>,
    callers: Vec<Caller<Result<u64, Refusal>>>,
}

fn failure<T>(cause: &str) -> Result<T, JobFailure> {
    Err(JobFailure { cause: Refusal::Failed(cause.into()), is_final: false })
}

impl World {
    pub fn machine(&self, host: u32) -> &Machine {
        &self.machines[host as usize]
    }

    pub fn machine_mut(&mut self, host: u32) -> &mut Machine {
        &mut self.machines[host as usize]
    }

    pub fn process(&mut self, host: u32) -> &mut Process {
        self.machine_mut(host).process.as_mut().unwrap()
    }

    /// The first tick that a host's controllers do not fire.
    pub fn limit(&self, host: u32) -> Option<u64> {
        let hold = self.machine(host).process.as_ref()?.hold.filter(|it| self.now < it.until)?;
        Some(hold.limit.after(self.now - hold.since).end)
    }

    fn answers(&self, asker: u32, host: u32) -> Option<&Process> {
        let machine = self.machine(host);
        let is_heard =
            !machine.is_cut_off && !self.machine(asker).is_cut_off && machine.wakes_at <= self.now;
        machine.process.as_ref().filter(|_| is_heard || asker == host)
    }

    /// Does that once the host's supervisor is awake, unless its process has ended by then.
    pub fn in_process(&mut self, (host, boot): (u32, u32), then: impl FnOnce(&mut Self) + 'static) {
        let machine = self.machine(host);
        if machine.wakes_at > self.now {
            self.at(machine.wakes_at, move |world| world.in_process((host, boot), then));
        } else if machine.boots == boot && machine.process.is_some() {
            then(self)
        }
    }

    fn later(&mut self, host: u32, ms: Range<u64>, then: impl FnOnce(&mut Self) + 'static) {
        let boot = self.machine(host).boots;
        self.after(ms, move |world| world.in_process((host, boot), then));
    }

    fn step_later(
        &mut self,
        host: u32,
        ms: Range<u64>,
        event: impl FnOnce(&mut Self) -> Event + 'static,
    ) {
        self.later(host, ms, move |world| {
            let event = event(world);
            world.step(host, event);
        });
    }

    /// Gives None if the host has crashed meanwhile.
    fn with_files<T>(
        &mut self,
        profile: &Profile,
        work: impl FnOnce(&mut Files) -> T,
    ) -> Option<T> {
        let Machine { data, bundle, process, is_full, .. } =
            &mut self.machines[profile.number as usize];
        let has_opened_store = process.as_ref().is_some_and(|it| it.recorder != Recorder::Waiting);
        let (fuse, effects) = (&mut self.fuse, Effects::default());
        let mut files =
            Files { profile, data, bundle, is_full: *is_full, has_opened_store, fuse, effects };
        let (outcome, effects) = (work(&mut files), files.effects);
        if effects.has_founded {
            self.check_founding(profile);
        }
        let is_true =
            effects.set_aside.iter().any(|it| it.plan == self.latest_plan().id && it.is_whole);
        self.check(!is_true, Violation::TrueDiskSetAside);
        if effects.has_crashed {
            self.crash(profile.number);
        }
        (!effects.has_crashed).then_some(outcome)
    }

    fn check_founding(&mut self, profile: &Profile) {
        let has_served = self.history.has_served.contains(&(profile.plan, profile.number));
        self.check(!has_served, Violation::LostDiskCounts);
    }

    /// A kill or a power cut. A service manager starts the host again.
    pub fn crash(&mut self, host: u32) {
        trace!(self, "h{host} is down");
        let (loses_record, tears_stamps) = (self.chance(0.5), self.chance(0.1));
        let machine = self.machine_mut(host);
        if let Some(earlier) = machine.data.earlier_record.take_if(|_| loses_record) {
            machine.data.record = earlier;
        }
        if tears_stamps && !machine.is_off {
            machine.data.disks.values_mut().for_each(|it| it.stamp = None);
        }
        (machine.process, machine.wakes_at) = (None, Duration::ZERO);
        self.after(10..8_000, move |world| world.boot(host));
    }

    /// As the supervisor does it. The order may have come before a change that has begun since.
    pub fn upgrade(&mut self, host: u32) {
        let Some(Process { host: Some(it), profile, recorder, .. }) = &self.machine(host).process
        else {
            return;
        };
        let was_current = it.plan_status() == PlanStatus::Confirmed
            && it.latest_plan() == profile.plan
            && (profile.recorders.is_empty() || *recorder != Recorder::Waiting);
        trace!(self, "h{host} is upgraded");
        self.launch(host, if was_current { Origin::Upgraded } else { Origin::Boot }, false);
    }

    pub fn boot(&mut self, host: u32) {
        if self.machine(host).process.is_none() && !self.machine(host).is_off {
            self.launch(host, Origin::Boot, false);
        }
    }

    fn launch(&mut self, number: u32, origin: Origin, is_ahead: bool) {
        let Machine { data, bundle, is_full, .. } = self.machine(number);
        let first = bundle.plan.as_ref().map_or(0, |it| it.succession.plan);
        let follows =
            |it: &&Brought| self.plans[it.succession.plan as usize].earlier.contains(&first);
        let files = data
            .brought
            .as_ref()
            .filter(|it| !it.is_damaged)
            .filter(follows)
            .or(bundle.plan.as_ref());
        let profile = Rc::new(Profile {
            succession: files.map(|it| it.succession.clone()),
            was_absent: files.is_some_and(|it| it.was_absent),
            ..self.plans[files.map_or(0, |it| it.succession.plan as usize)].profile(number)
        });
        // A record that is new, or that says that the host has had no recorder, must be written first.
        let needs_no_room = matches!(&data.record, RecordFile::Sound { record, .. }
            if !record.is_unused && record.standing != deploy::DiskStanding::Unknown);
        let (may_fail, seed, now) = (*is_full && !needs_no_room, self.random.random(), self.now);
        trace!(self, "h{number} starts plan {}: {origin:?}, ahead: {is_ahead}", profile.plan);
        let machine = self.machine_mut(number);
        let (host, recorder, waiting, opening, hold, released, timer, callers) = Default::default();
        let process = Process {
            host,
            profile: profile.clone(),
            recorder,
            waiting,
            opening,
            hold,
            released,
            timer,
            callers,
        };
        (machine.process, machine.boots) = (Some(process), machine.boots + 1);
        // The switch has let the nodes go, so they may save ticks before the host has noted its start.
        if is_ahead {
            self.start_recorder(number, true);
            self.commit();
        }
        match self
            .with_files(&profile, |files| Host::start((*profile).clone(), origin, seed, now, files))
        {
            None => {}
            Some(Err(End::Failed(_))) => {
                self.check(may_fail, Violation::HostEnds);
                self.crash(number);
            }
            Some(Err(end)) => self.end(number, end),
            Some(Ok(host)) => {
                self.process(number).host = Some(host);
                self.step(number, Event::Timer);
            }
        }
    }

    fn end(&mut self, number: u32, end: End) {
        trace!(self, "h{number} ends: {end:?}");
        match end {
            End::Switched(origin) => {
                let plan = self.machine(number).data.brought.as_ref().map(|it| it.succession.plan);
                let is_ahead = self.process(number).waiting == plan;
                self.launch(number, origin, is_ahead)
            }
            End::Overruled => {
                let Process { host, profile, .. } =
                    self.machine_mut(number).process.take().unwrap();
                self.with_files(&profile, |files| host.unwrap().give_up_plan(files));
                self.boot(number);
            }
            End::Failed(cause) if cause.to_string() == "the disk is full" => self.crash(number),
            _ => {
                self.check(self.latest_plan().retired.contains(&number), Violation::HostEnds);
                self.machine_mut(number).process = None;
            }
        }
    }

    pub fn invite(&mut self, host: u32) {
        let disk = self.process(host).host.as_ref().unwrap().disk_status().disk;
        self.step(host, Event::Invitation(Some(disk)));
    }

    pub fn request(
        &mut self,
        host: u32,
        step: Step,
        timeout: Duration,
        caller: Caller<Result<u64, Refusal>>,
    ) {
        let process = self.process(host);
        let (request, before) = (process.callers.len() as RequestId, process.hold);
        process.callers.push(caller);
        let is_late = match step {
            Step::Hold { ballot, .. } => process.released.contains(&(ballot.plan, ballot.round.0)),
            Step::Release(ballot) => {
                process.released.insert((ballot.plan, ballot.round.0));
                false
            }
            Step::Stage { .. } => {
                let ms = timeout.as_millis() as u64;
                self.step_later(host, ms..ms + 1, move |_| Event::HungUp(request));
                false
            }
            _ => false,
        };
        self.step(host, Event::Request(request, step));
        let hold = self.machine(host).process.as_ref().and_then(|it| it.hold);
        self.check(!is_late || hold.is_none() || hold == before, Violation::NeedlessHold);
    }

    fn step(&mut self, number: u32, event: Event) -> Option<Box<Welcome>> {
        let (now, process) = (self.now, self.machine_mut(number).process.as_mut()?);
        let (mut host, profile) = (process.host.take().unwrap(), process.profile.clone());
        let mut actions = self.with_files(&profile, |files| host.step(event, now, files))?;
        let (boot, process) = (self.machine(number).boots, self.process(number));
        let deadline = process.host.insert(host).deadline();
        if let Some(time) = deadline.filter(|&it| process.timer.replace(it) != Some(it)) {
            let ring = move |world: &mut Self| _ = world.step(number, Event::Timer);
            self.at(time, move |world| world.in_process((number, boot), ring));
        }
        let (crashes, mut welcome) = (burn(&mut self.fuse), None);
        if crashes {
            actions.truncate(self.random.random_range(0..=actions.len()));
        }
        for action in actions {
            match action {
                Action::Welcome(answer) => welcome = answer.ok(),
                action => self.act(&profile, action),
            }
        }
        if crashes {
            self.crash(number);
        }
        welcome
    }

    fn act(&mut self, profile: &Rc<Profile>, action: Action) {
        let (host, profile) = (profile.number, profile.clone());
        match action {
            Action::Reply(request, reply) => self.reply(host, request, reply),
            Action::Serve(request, chore) => {
                self.later(host, 1..20, move |world| world.serve(host, request, chore))
            }
            Action::Run(job) => {
                self.step_later(host, 5..300, move |world| Event::Done(world.run(&profile, job)))
            }
            Action::Fetch { succession, with_files } => {
                self.step_later(host, 5..500, move |world| {
                    let has_it = |&it: &u32| {
                        world.answers(host, it).is_some()
                            && world.machine(it).has_volume(succession.takeover.reach)
                    };
                    Event::Fetched(match succession.keepers.keys().chain([&host]).any(has_it) {
                        true => Ok((
                            with_files.then(BTreeMap::new),
                            world.arrival(host, &succession).into(),
                        )),
                        false => failure("no keeper has it"),
                    })
                })
            }
            Action::Hold { hold, is_new } => {
                self.check(is_new || self.limit(host).is_some(), Violation::UnseenHold);
                self.process(host).hold = hold;
            }
            Action::Unstage => self.process(host).waiting = None,
            Action::StartRecorders(names) if !names.is_empty() => self.start_recorder(host, false),
            Action::EndRecorders => self.process(host).recorder = Recorder::Ended,
            Action::Greet(to, hello) => {
                self.greet(host, to, hello, move |it| Some(Event::Answer(to, it)))
            }
            Action::Inform(..) => unreachable!("no host is found to be behind"),
            Action::TakeLeave(to, _, hello) => self.greet(host, to, hello, |it| {
                matches!(it, Answer::Retired).then_some(Event::Replaced)
            }),
            Action::CheckLinks => self.step_later(host, 0..1, move |world| {
                let is_heard = |it: &Machine| {
                    !it.is_cut_off
                        && it.process.as_ref().is_some_and(|it| it.profile.plan == profile.plan)
                };
                let is_silent =
                    |&it: &u32| !is_heard(world.machine(it)) || !is_heard(world.machine(host));
                Event::Silent(profile.neighbours.iter().copied().filter(is_silent).collect())
            }),
            Action::AskRecorders => self.step_later(host, 1..20, move |world| {
                let mut ask = |it| {
                    let serves = world.recorder(it, profile.plan) == Recorder::Serving;
                    serves.then(|| Serving { written_off: world.store(it).written_off })
                };
                Event::Recorders(
                    profile
                        .seats
                        .iter()
                        .map(|(&zone, hosts)| (zone, hosts.map(&mut ask)))
                        .collect(),
                )
            }),
            Action::Tell(notice) => trace!(self, "h{host}: {notice:?}"),
            Action::End(end) => self.end(host, end),
            Action::StartRecorders(_)
            | Action::DropStagedInputs
            | Action::Explain(_)
            | Action::Welcome(_) => {}
        }
    }

    fn reply(&mut self, host: u32, request: RequestId, reply: Result<(), Refusal>) {
        if let Some(process) = &self.machine(host).process {
            let reply = reply.map(|()| process.host.as_ref().unwrap().latest_plan());
            process.callers[request as usize].clone().answer(self, reply);
        }
    }

    fn greet(
        &mut self,
        from: u32,
        to: u32,
        hello: Box<Hello>,
        event: impl FnOnce(Answer) -> Option<Event> + 'static,
    ) {
        let [sender, receiver] = [from, to].map(|it| (it, self.machine(it).boots));
        let caller = Caller::new(move |world, answer| {
            world.in_process(sender, move |world| _ = event(answer).map(|it| world.step(from, it)))
        });
        let (timer, is_refused) =
            (caller.clone(), self.machine(to).process.is_none() && self.chance(0.5));
        self.after(if is_refused { 1..10 } else { 5_000..5_001 }, move |world| {
            timer.answer(world, Answer::Silence)
        });
        let serve = move |world: &mut Self| {
            let plan = world.process(to).profile.plan;
            let answer = if world.plans[plan as usize].retired.contains(&from) {
                Answer::Retired
            } else if let Some(mut welcome) = world.step(to, Event::Hello(from, hello)) {
                let zone = to % world.plans[0].zones.len() as u32;
                welcome
                    .begun
                    .extend((world.machine(to).data.witness == Some(plan)).then_some(zone));
                Answer::Welcome(welcome, true)
            } else {
                Answer::Silence
            };
            world.carry(&[from, to], move |world| caller.answer(world, answer));
        };
        self.carry(&[from, to], move |world| world.in_process(receiver, serve));
    }

    fn serve(&mut self, host: u32, request: RequestId, chore: Chore) {
        let (is_full, process) = (self.machine(host).is_full, self.process(host));
        let fail = |cause: &str| Err(Refusal::Failed(cause.into()));
        let reply = match chore {
            Chore::Probe(_) | Chore::Keep { .. } if is_full => fail("the disk is full"),
            Chore::Keep { must_wait: true, .. } if process.waiting.is_none() => {
                fail("its recorder has ended")
            }
            Chore::Keep { recorder, volume, .. } => {
                let shelf =
                    &mut self.machine_mut(host).data.disks.entry(recorder).or_default().shelf;
                shelf.extend(volume.try_into().map(u64::from_le_bytes));
                Ok(())
            }
            Chore::Connect(_) | Chore::Propose { .. } if process.recorder == Recorder::Hung => {
                return;
            }
            Chore::Connect(_) if process.recorder != Recorder::Serving => fail("it does not serve"),
            Chore::Propose { succession, tally, .. } => {
                match self.propose(host, &succession, tally) {
                    true => {
                        self.step(host, Event::Decided(succession));
                        Ok(())
                    }
                    false => Err(Refusal::NotDecided("a log has moved".into())),
                }
            }
            Chore::Probe(_) | Chore::CopyEvents(_) | Chore::Connect(_) => Ok(()),
        };
        self.reply(host, request, reply);
    }

    pub fn arrival(&self, host: u32, succession: &Succession) -> Arrival {
        let was_absent =
            self.coordinators.takeovers[succession.takeover.reach as usize].absent.contains(&host);
        let opening = Opening { was_absent, ..Opening::default() };
        Arrival { succession: succession.clone(), digest: opening.digest(), opening, past: None }
    }

    fn run(&mut self, own: &Profile, job: Job) -> Result<(), JobFailure> {
        let (host, machine) = (own.number, self.machine(own.number));
        let store =
            |disk: &String, plan| machine.data.disks.get(disk).and_then(|it| it.store_of(plan));
        match job {
            _ if machine.is_full => return failure("it has no room"),
            Job::Stage { plan, stores, ahead, .. } => {
                let is_whole = |disk| store(disk, own.plan).is_some_and(|it| it.is_whole);
                let absent = match stores {
                    Stores::Without { absent, .. } => Some(absent),
                    Stores::IfNoneIsLost => own.recorders.keys().any(is_whole).then(BTreeSet::new),
                    Stores::None => None,
                };
                trace!(
                    self,
                    "h{host} stages plan {plan}, ahead: {ahead}, founding without {absent:?}"
                );
                if let Some(absent) = absent {
                    let next = self.plans[plan as usize].profile(host);
                    self.check_founding(&next);
                    self.machine_mut(host).data.found(&next, &absent);
                }
                let process = self.process(host);
                (process.waiting, process.opening) = (ahead.then_some(plan), None);
            }
            Job::Prime(arrival) => self.process(host).opening = Some(arrival.succession),
            Job::Switch { arrival, is_primed, needs_peers } => {
                let Arrival { succession, opening: Opening { was_absent, .. }, .. } = *arrival;
                let next = self.plans[succession.plan as usize].profile(host);
                let is_bare = |disk| {
                    machine.data.disks.contains_key(disk) && store(disk, next.plan).is_none()
                };
                let runs = |&it: &u32| {
                    it == host
                        || self
                            .answers(host, it)
                            .is_some_and(|it| it.profile.turn() >= succession.turn)
                };
                if needs_peers
                    && next.recorders.keys().any(is_bare)
                    && !next.seats.values().flatten().all(runs)
                {
                    return failure("a peer does not run the new plan");
                }
                self.check(self.history.decisions.contains(&succession), Violation::UndecidedPlan);
                self.check(succession.turn > own.turn(), Violation::OlderPlan);
                let opening = self.process(host).opening.take();
                self.check(
                    opening.map_or(!is_primed, |it| it == succession),
                    Violation::WrongOpening,
                );
                self.machine_mut(host).data.brought =
                    Some(Brought { succession, was_absent, is_damaged: false });
            }
        }
        Ok(())
    }
}
