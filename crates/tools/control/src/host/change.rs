//! A host's part in a change of plan.
//!
//! Before the decision, the host lends one coordinator at a time two leases: a *stage*, which keeps the next plan's
//! nodes waiting, and a *hold* on the controllers. After the decision, it follows that plan, whoever has told it.

use super::{Action, End, Host, Origin, Storage, disk};
use crate::RequestId;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use core::time::Duration;
use deploy::Error;
use deploy::api::Moves;
use deploy::change::{Arrival, Ballot, Files, LEASE, Limit, Refusal, Step, Succession};
use quorum::Epoch;

/// Nodes that were started ahead end if nothing is heard of their plan for this long.
const STAGE_LEASE: Duration = Duration::from_secs(60);
/// Longer than between two attempts at a change, through which a new driver's watch must last.
const LINGER: Duration = Duration::from_secs(15);
/// Between two looks at the leases, and at what the host's recorders have decided.
const LOOK: Duration = Duration::from_millis(500);

/// No controller is to pass a limit, which began to rise at `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub limit: Limit,
    pub since: Duration,
    pub until: Duration,
}

/// Work for one request. Any number may run at once.
pub enum Chore {
    /// Write to this recorder's disk.
    Probe(String),
    /// As in [`Step::Keep`]. If it `must_wait`, fail unless that recorder has been started ahead and lives.
    Keep { recorder: String, volume: Vec<u8>, floor: u64, sources: Moves, must_wait: bool },
    /// Give the host's events to these hosts.
    CopyEvents(Moves),
    /// Have the recorder at this port connect to all others.
    Connect(u16),
    /// Have it open the last era. A success leads to [`Decided`](super::Event::Decided) before the reply.
    Propose { port: u16, succession: Succession, eras: Vec<Epoch>, tally: u64 },
}

/// Work on the next plan's files.
pub enum Job {
    /// Store this plan's files in the place of any that are staged. If it is `ahead` of the decision, also set room
    /// aside for the switch, and start the plan's nodes.
    Stage { plan: u64, files: Files, stores: Stores, ahead: bool },
    /// Write what the staged plan and its nodes lack.
    Prime(Box<Arrival>),
    /// Write the same unless it `is_primed`, end this plan's nodes, and put the staged files in place. If it `needs_peers`
    /// and a disk has no store of that plan, fail unless the other hosts of the disk's zone run the plan.
    Switch { arrival: Box<Arrival>, is_primed: bool, needs_peers: bool },
}

/// Whether a staged plan's recorders get empty stores that count as whole.
pub enum Stores {
    None,
    /// They do, with the recorders of the `absent` hosts written off, and the standbys of the `away` controllers elected.
    Without {
        absent: BTreeSet<u32>,
        away: BTreeSet<u32>,
    },
    /// They do if each of the host's present recorders has a whole store.
    IfNoneIsLost,
}

pub struct JobFailure {
    pub cause: Refusal,
    /// Whether trying again cannot help.
    pub is_final: bool,
}

enum Running {
    Staging(RequestId, u64),
    /// A plan that has been decided on.
    Restaging(u64),
    Priming,
    Switching,
}

/// A plan whose files are in `next/`.
struct Staged {
    plan: u64,
    /// The succession whose opening those files may have.
    primed_for: Option<Succession>,
    /// Whether the files are sure to have that.
    is_primed: bool,
}

impl Staged {
    fn new(plan: u64) -> Self {
        Self { plan, primed_for: None, is_primed: false }
    }

    /// Two attempts at one plan begin it at different ticks, in different states.
    fn fits(&self, decided: &Succession) -> bool {
        self.plan == decided.plan
            && (self.primed_for.as_ref().is_none_or(|it| it == decided) || without!(OwnOpening))
    }
}

#[derive(Default)]
pub(super) struct Change {
    /// The latest that it has heard of, if that is later than its own plan.
    pub decided: Option<Succession>,
    /// Whether a neighbour has seen it start since its data was written, perhaps under that plan.
    pub may_have_run_it: bool,
    pub look_at: Duration,
    /// The plan of the one change that has the leases.
    owner: u64,
    /// By plan, the last round that its coordinator has been heard in.
    rounds: BTreeMap<u64, (u32, u32)>,
    hold: Option<Hold>,
    stage_ends: Option<Duration>,
    /// Until when drivers keep the inputs of a plan that was given up.
    lingers_until: Option<Duration>,
    /// Those of the owner's plan that this host has been told of.
    hosts: Moves,
    /// The requests that wait for the leases.
    queue: Vec<(RequestId, Step)>,
    job: Option<Running>,
    staged: Option<Staged>,
    may_fetch: bool,
    is_fetching: bool,
    /// What it has of the decided plan.
    files: Option<Files>,
    arrival: Option<Box<Arrival>>,
    /// The requests to switch that it has yet to answer.
    switchers: Vec<RequestId>,
    last_failure: Option<String>,
}

impl Change {
    pub fn new(now: Duration) -> Self {
        Self { look_at: now + LOOK, ..Self::default() }
    }

    pub fn withdraw(&mut self, request: RequestId) {
        self.queue.retain(|it| it.0 != request);
    }

    /// Whether a later message of the same coordinator has overtaken the one with this ballot.
    fn is_stale(&mut self, ballot: Ballot) -> bool {
        let last = self.rounds.entry(ballot.plan).or_default();
        *last = ballot.round.max(*last);
        ballot.round < *last && !without!(Rounds)
    }

    /// Gives the leases to the change that brings this plan, unless another change has any.
    fn claim(&mut self, plan: u64) -> Result<(), Refusal> {
        let is_taken = self.hold.is_some() || self.stage_ends.is_some();
        if self.owner != plan && is_taken && !without!(Owner) {
            return Err(Refusal::Displaced);
        }
        self.owner = plan;
        Ok(())
    }
}

impl Host {
    pub fn hold(&self) -> Option<Hold> {
        self.change.hold
    }

    /// The hosts that it knows to be in a plan which is about to be decided on.
    pub fn staged_hosts(&self) -> Moves {
        self.change.stage_ends.map(|_| self.change.hosts.clone()).unwrap_or_default()
    }

    /// Returns whether it is news.
    pub(super) fn note_decision(&mut self, succession: &Succession) -> bool {
        let own = &mut self.change;
        let is_news = succession.turn
            > own.decided.as_ref().map_or(self.profile.turn(), |it| it.turn)
            || without!(OnlyLater) && own.decided.is_none() && succession.plan != self.profile.plan;
        if is_news {
            (own.decided, own.files, own.arrival) = (Some(succession.clone()), None, None);
        }
        is_news
    }

    /// If a later plan has been decided on, this plan saves nothing more, and that plan is fetched. Returns
    /// whether it is news.
    pub(super) fn hear(&mut self, succession: &Succession) -> bool {
        let is_news = self.note_decision(succession);
        if is_news {
            self.actions.push(Action::EndRecorders);
            self.change.may_fetch = true;
        }
        is_news
    }

    pub(super) fn take_request(&mut self, request: RequestId, step: Step) {
        let chore = match step {
            Step::Ask => Ok(None),
            Step::Probe(recorder) => Ok(Some(Chore::Probe(recorder))),
            Step::Connect(port) => Ok(Some(Chore::Connect(port))),
            Step::Keep { recorder, volume, floor, sources, next } => {
                let must_wait = next.is_some() && !without!(KeeperWaits);
                let claimed = next.map_or(Ok(()), |plan| self.change.claim(plan));
                claimed.map(|()| Some(Chore::Keep { recorder, volume, floor, sources, must_wait }))
            }
            Step::Stage { .. } | Step::HandOver { .. } => {
                return self.change.queue.push((request, step));
            }
            Step::Hold { ballot, .. } | Step::Prime(ballot, _) | Step::Release(ballot)
                if self.change.is_stale(ballot) =>
            {
                Ok(None)
            }
            Step::Prime(ballot, arrival) => {
                self.prime(ballot.plan, arrival);
                Ok(None)
            }
            Step::Hold { plan, ballot, limit } => {
                let limit = limit.filter(|_| plan == self.profile.plan);
                self.renew(ballot.plan, limit.map(|it| *it)).map(|()| None)
            }
            Step::Release(ballot) => {
                if ballot.plan == self.change.owner || without!(Owner) {
                    self.end_leases(Duration::MAX);
                }
                Ok(None)
            }
            Step::Decide { port, succession, eras, tally } => {
                Ok(Some(Chore::Propose { port, succession, eras, tally }))
            }
            Step::Retire(succession) => {
                self.hear(&succession);
                Ok(None)
            }
            Step::Switch(arrival) => {
                self.note_decision(&arrival.succession);
                let own = &mut self.change;
                if own.decided.as_ref() == Some(&arrival.succession) {
                    own.switchers.push(request);
                    own.may_fetch = true;
                    // An opening that was damaged after the cross-check is fetched instead.
                    if arrival.opening.digest() == arrival.digest {
                        own.arrival = Some(arrival);
                    }
                    return;
                }
                Ok(None)
            }
        };
        self.actions.push(match chore {
            Ok(Some(chore)) => Action::Serve(request, chore),
            outcome => Action::Reply(request, outcome.map(drop)),
        });
    }

    /// It does so once, and only for the change whose nodes wait.
    fn prime(&mut self, plan: u64, arrival: Box<Arrival>) {
        let own = &mut self.change;
        let is_free = own.job.is_none() && own.decided.is_none();
        let is_awaited = own.owner == plan && own.stage_ends.is_some();
        let is_sound = arrival.opening.digest() == arrival.digest;
        let staged = own.staged.as_mut().filter(|it| it.plan == plan && it.primed_for.is_none());
        if let Some(staged) = staged.filter(|_| is_free && is_awaited && is_sound) {
            (staged.primed_for, own.job) =
                (Some(arrival.succession.clone()), Some(Running::Priming));
            self.actions.push(Action::Run(Job::Prime(arrival)));
        }
    }

    fn renew(&mut self, plan: u64, limit: Option<Limit>) -> Result<(), Refusal> {
        let (own, now) = (&mut self.change, self.now);
        own.claim(plan)?;
        own.stage_ends = own.stage_ends.map(|_| now + STAGE_LEASE);
        if let Some(limit) = limit {
            let since = own.hold.filter(|it| it.limit == limit).map(|it| it.since);
            // A controller finds a renewal by itself, but looks no more once its hold has lapsed.
            let has_lapsed = own.hold.is_some_and(|it| it.until <= now) && !without!(ShowAgain);
            own.hold = Some(Hold { limit, since: since.unwrap_or(now), until: now + LEASE });
            self.actions
                .push(Action::Hold { hold: own.hold, is_new: since.is_none() || has_lapsed });
        }
        Ok(())
    }

    /// Ends the leases that do not outlast `time`, unless the next plan has been decided on.
    fn end_leases(&mut self, time: Duration) {
        let own = &mut self.change;
        if own.decided.is_some() {
            return;
        }
        if own.stage_ends.take_if(|it| *it <= time).is_some() {
            own.lingers_until = Some(self.now + LINGER);
            self.actions.push(Action::Unstage);
        }
        if own.lingers_until.take_if(|it| *it <= self.now).is_some() && own.stage_ends.is_none() {
            self.actions.push(Action::DropStagedInputs);
        }
        if own.hold.take_if(|it| it.until <= time).is_some() {
            self.actions.push(Action::Hold { hold: None, is_new: true });
        }
    }

    /// Follows what its recorders have decided, and lets the old plan go on if the coordinator has fallen silent.
    pub(super) fn look(&mut self, storage: &mut dyn Storage) {
        if self.now < self.change.look_at {
            return;
        }
        if let Some(succession) = disk::stored_decision(&self.profile, storage)
            && !without!(AskOwnRecorders)
        {
            self.hear(&succession);
        }
        if !without!(LeasesLapse) {
            self.end_leases(self.now);
        }
        self.change.look_at = self.now + LOOK;
        self.change.may_fetch = self.change.decided.is_some();
    }

    pub(super) fn start_job(&mut self, storage: &mut dyn Storage) {
        for (request, step) in core::mem::take(&mut self.change.queue) {
            match self.take_leases(&step) {
                Ok(true) => self.stage(request, step, storage),
                Ok(false) => self.change.queue.push((request, step)),
                Err(refusal) => self.actions.push(Action::Reply(request, Err(refusal))),
            }
        }
        // A copy must first hear whether it has been seen under the later plan.
        if self.change.job.is_none() && !(self.is_put_back() && self.membership.awaits_answers()) {
            self.follow();
        }
    }

    /// Takes the leases from any other change. Returns false while that change holds the controllers, since it may be
    /// about to be decided. A change that only slows them is far from that.
    fn take_leases(&mut self, step: &Step) -> Result<bool, Refusal> {
        let (&Step::Stage { turn, ballot, .. } | &Step::HandOver { turn, ballot, .. }) = step
        else {
            unreachable!("no other step waits")
        };
        if self.succession().is_some_and(|it| it.turn > turn) || self.change.is_stale(ballot) {
            return Err(Refusal::Displaced);
        }
        let own = &mut self.change;
        let is_held = own.hold.is_some_and(|it| it.limit.has_end() && self.now < it.until);
        if own.job.is_some() || own.owner != ballot.plan && is_held && !without!(WaitForHold) {
            return Ok(false);
        }
        self.end_leases(self.now);
        (self.change.owner, self.change.stage_ends) = (ballot.plan, Some(self.now + STAGE_LEASE));
        Ok(true)
    }

    fn stage(&mut self, request: RequestId, step: Step, storage: &mut dyn Storage) {
        let action = match step {
            // It has vouched for none of their recorders under a later plan, since it knows of no such plan.
            Step::Stage {
                ballot: Ballot { plan, .. },
                files,
                hosts,
                absent,
                newly_seated,
                away,
                ..
            } => match self.disk.forget_disks(&newly_seated, storage) {
                Ok(()) => {
                    let own = &mut self.change;
                    (own.hosts, own.staged) = (hosts, None);
                    own.job = Some(Running::Staging(request, plan));
                    Action::Run(Job::Stage {
                        plan,
                        files,
                        stores: Stores::Without { absent, away },
                        ahead: true,
                    })
                }
                Err(error) => Action::Reply(request, Err(Refusal::Failed(format!("{error}")))),
            },
            Step::HandOver { keepers, .. } => {
                self.change.hosts.clone_from(&keepers);
                Action::Serve(request, Chore::CopyEvents(keepers))
            }
            _ => unreachable!("no other step waits"),
        };
        self.actions.push(action);
    }

    /// Takes the next step towards the plan that has been decided on: fetch, stage, switch.
    fn follow(&mut self) {
        let Self { change: own, profile, disk, actions, .. } = self;
        let Some(decided) = own.decided.as_ref().filter(|it| !it.retired.contains(&profile.number))
        else {
            return;
        };
        let (plan, staged) = (decided.plan, own.staged.as_ref().filter(|it| it.fits(decided)));
        let (is_staged, is_primed) = (staged.is_some(), staged.is_some_and(|it| it.is_primed));
        if let Some(arrival) = own.arrival.take_if(|_| is_staged) {
            // A recorder with no store of the plan gives up the store that it has only if both peers can fill a new
            // one. Otherwise the plan may be from an abandoned history. A host that has had no part in the plan and
            // has no recorder now has no such store.
            let is_unused = arrival.opening.was_absent && profile.recorders.is_empty();
            let needs_peers = !is_unused && !without!(PeersFirst);
            own.job = Some(Running::Switching);
            actions.push(Action::Run(Job::Switch { arrival, is_primed, needs_peers }));
        } else if let Some(arrival) = &own.arrival
            && let Some(files) = own.files.take()
        {
            // It has had no part in the plan, unless its data has since been put back or wiped.
            let has_run_it =
                disk.record.succession.as_ref() == Some(decided) && !without!(NoSecondStore);
            let had_no_part = arrival.opening.was_absent && !has_run_it && !own.may_have_run_it;
            let stores = match had_no_part || without!(OnlyAbsentFound) {
                true if without!(WipedDoNotFound) => {
                    Stores::Without { absent: BTreeSet::new(), away: BTreeSet::new() }
                }
                true => Stores::IfNoneIsLost,
                false => Stores::None,
            };
            (own.job, own.staged) = (Some(Running::Restaging(plan)), None);
            let job = Job::Stage { plan, files, stores, ahead: false };
            actions.extend([Action::EndRecorders, Action::Unstage, Action::Run(job)]);
        } else if !own.is_fetching && core::mem::take(&mut own.may_fetch) {
            own.is_fetching = true;
            actions.push(Action::Fetch { succession: decided.clone(), with_files: !is_staged });
        }
    }

    pub(super) fn finish_fetch(
        &mut self,
        outcome: Result<(Option<Files>, Box<Arrival>), JobFailure>,
    ) -> Result<(), End> {
        let own = &mut self.change;
        own.is_fetching = false;
        match outcome {
            Ok((files, arrival)) if own.decided.as_ref() == Some(&arrival.succession) => {
                (own.files, own.arrival) = (files, Some(arrival));
            }
            Err(failure) if own.job.is_none() => return self.fail_to_follow(failure),
            _ => {}
        }
        Ok(())
    }

    pub(super) fn finish_job(&mut self, outcome: Result<(), JobFailure>) -> Result<(), End> {
        let own = &mut self.change;
        match (own.job.take().expect("a job was running"), outcome) {
            (Running::Staging(request, plan), outcome) => {
                own.staged = outcome.is_ok().then(|| Staged::new(plan));
                own.stage_ends = own.stage_ends.map(|_| self.now + STAGE_LEASE);
                // The change may have been given up meanwhile.
                self.actions.extend(own.stage_ends.is_none().then_some(Action::Unstage));
                self.actions.push(Action::Reply(request, outcome.map_err(|it| it.cause)));
            }
            (Running::Priming, outcome) => own
                .staged
                .iter_mut()
                .for_each(|it| it.is_primed = outcome.is_ok() || without!(WriteAgain)),
            (_, Err(failure)) => return self.fail_to_follow(failure),
            (Running::Restaging(plan), Ok(())) => own.staged = Some(Staged::new(plan)),
            (Running::Switching, Ok(())) => {
                let origin =
                    if own.switchers.is_empty() { Origin::Followed } else { Origin::Announced };
                self.actions.extend(own.switchers.drain(..).map(|it| Action::Reply(it, Ok(()))));
                return Err(End::Switched(origin));
            }
        }
        Ok(())
    }

    /// A full disk or a silent peer must not end the host, and the next look tries again.
    fn fail_to_follow(&mut self, JobFailure { cause, is_final }: JobFailure) -> Result<(), End> {
        let own = &mut self.change;
        if (is_final && own.switchers.is_empty()) || without!(FollowAgain) {
            return Err(Error::Refused(format!("{cause}")).into());
        }
        (own.may_fetch, own.files, own.arrival) = (false, None, None);
        let refuse = |it| Action::Reply(it, Err(cause.clone()));
        self.actions.extend(own.switchers.drain(..).map(refuse));
        let cause = format!("{cause}");
        if own.last_failure.replace(cause.clone()).as_ref() != Some(&cause) {
            self.actions.push(Action::Tell(super::Notice::CannotFollow(cause)));
        }
        Ok(())
    }
}
