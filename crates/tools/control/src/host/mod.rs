//! One host under one plan: when its recorders may start, and when it takes up another plan.
//!
//! | Module | Decides |
//! |---|---|
//! | `disk` | what a start finds the host's data to be |
//! | `membership` | what the neighbours' answers allow |
//! | `change` | the host's part in a change of plan |

mod change;
mod disk;
mod membership;
mod votes;

pub use change::{Chore, Hold, Job, JobFailure, Stores};
pub use disk::{Found, Storage};
pub use membership::{Answer, PlanStatus, ROUND, Serving, Wait};

use crate::RequestId;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, string::String, vec::Vec};
use core::time::Duration;
use deploy::Error;
use deploy::api::{DiskStatus, Hello, Welcome};
use deploy::change::{Arrival, Files, Refusal, Step, Succession};
use quorum::SEATS;

/// What a host's files say of it and of its plan.
#[derive(Clone, Default)]
pub struct Profile {
    pub number: u32,
    pub name: String,
    pub tenure: net::Tenure,
    pub plan: u64,
    pub earlier_plans: Vec<u64>,
    /// By which the plan came, if a change has brought it.
    pub succession: Option<Succession>,
    /// Whether that change went on without this host.
    pub was_absent: bool,
    /// The hosts of each zone in which it has a recorder.
    pub seats: BTreeMap<u32, [u32; SEATS]>,
    /// The zone of each of its recorders, by the name that the recorder and its disk share.
    pub recorders: BTreeMap<String, u32>,
    /// The hosts that it greets.
    pub neighbours: BTreeSet<u32>,
}

impl Profile {
    /// How many plans came before its own.
    pub fn turn(&self) -> usize {
        self.earlier_plans.len()
    }

    fn has_had(&self, plan: u64) -> bool {
        plan == self.plan || self.earlier_plans.contains(&plan)
    }
}

/// How a host has come to start its plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It has found the plan on its disk.
    Boot,
    /// It ran this plan until a moment ago, when an upgrade replaced its process. So it has missed no change.
    Upgraded,
    /// It has just heard of the change from a recorder or from a neighbour.
    Followed,
    /// The coordinator has brought the news, and brings it to the other hosts too.
    Announced,
}

/// The caller has checked the signature of each [`Succession`] in it that is later than the host's plan.
pub enum Event {
    /// The [deadline](Host::deadline) may have come.
    Timer,
    /// From a coordinator. It leads to an [`Action::Reply`] or an [`Action::Serve`].
    Request(RequestId, Step),
    /// Nobody waits for that any more. This leads to no action.
    HungUp(RequestId),
    /// A [`Chore::Propose`] has succeeded.
    Decided(Succession),
    /// The outcome of an [`Action::Run`].
    Done(Result<(), JobFailure>),
    /// The outcome of an [`Action::Fetch`].
    Fetched(Result<(Option<Files>, Box<Arrival>), JobFailure>),
    /// From this host. It leads to an [`Action::Welcome`] in the same step.
    Hello(u32, Box<Hello>),
    /// To an [`Action::Greet`].
    Answer(u32, Answer),
    /// From `begin`, which lets the disk with this number begin at tick 0.
    Invitation(Option<u64>),
    /// The outcome of an [`Action::CheckLinks`].
    Silent(BTreeSet<u32>),
    /// The outcome of an [`Action::AskRecorders`].
    Recorders(BTreeMap<u32, [Option<Serving>; SEATS]>),
    /// This host, which is no neighbour, runs an earlier plan.
    Behind(u32, net::Host),
    /// It has learnt that another host has been replaced.
    PeerReplaced,
    /// It has itself been replaced, or a keeper has answered a [`Action::TakeLeave`] from the next plan.
    Replaced,
}

/// They are carried out in order.
#[expect(clippy::large_enum_variant, reason = "a step gives only a few")]
pub enum Action {
    Reply(RequestId, Result<(), Refusal>),
    /// Do this, and reply with its outcome.
    Serve(RequestId, Chore),
    /// Only one runs at a time.
    Run(Job),
    /// Get the host's part of a plan that has been decided on, from its own shelves or from the keepers.
    Fetch {
        succession: Succession,
        with_files: bool,
    },
    /// Show the controllers their hold. If it `is_new`, have them look at once.
    Hold {
        hold: Option<Hold>,
        is_new: bool,
    },
    /// End the nodes that were started ahead, and free the room that was set aside.
    Unstage,
    /// Have the drivers drop the inputs of a plan that was given up.
    DropStagedInputs,
    /// Let these recorders start, unless they already may. No other node waits for leave.
    StartRecorders(BTreeSet<String>),
    /// End the recorders for good.
    EndRecorders,
    /// The caller adds the replacements that it knows of, here and in the next three.
    Greet(u32, Box<Hello>),
    /// The caller also adds the zones that it knows to have begun.
    Welcome(Result<Box<Welcome>, Error>),
    /// Greet a keeper of the plan that has left this host out.
    TakeLeave(u32, net::Host, Box<Hello>),
    /// Greet a host that is no neighbour. Its answer does not count.
    Inform(u32, net::Host, Box<Hello>),
    /// Find the neighbours that no medium has heard for a [`ROUND`].
    CheckLinks,
    /// Ask the recorders of the host's zones whether they serve.
    AskRecorders,
    /// Have `status` show this for the recorders that have not been let start.
    Explain(Option<Wait>),
    Tell(Notice),
    /// The last action.
    End(End),
}

/// For the host's log.
#[derive(Debug)]
pub enum Notice {
    /// The host with this name knows of a later plan.
    LaterPlan(String),
    Waiting(Wait),
    /// Why it cannot take up the later plan yet.
    CannotFollow(String),
}

/// Why a host does not go on with its plan.
#[derive(Debug)]
pub enum End {
    /// The next plan's files are in place.
    Switched(Origin),
    /// It has been replaced or retired.
    Replaced,
    /// Its plan is from a change that was undone. Once its nodes have ended, call [`Host::give_up_plan`].
    Overruled,
    /// Its data is another host's, or another deployment's.
    ForeignData,
    /// These disks are of a plan that it has never had, and nothing can show that they are the wrong ones.
    ForeignDisks(Vec<String>),
    Failed(Error),
}

impl From<Error> for End {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub struct Host {
    profile: Profile,
    disk: disk::Disk,
    membership: membership::Membership,
    change: change::Change,
    has_ended: bool,
    now: Duration,
    actions: Vec<Action>,
}

impl Host {
    /// No two starts may have the same `seed`.
    pub fn start(
        profile: Profile,
        origin: Origin,
        seed: u64,
        now: Duration,
        storage: &mut dyn Storage,
    ) -> Result<Self, End> {
        Ok(Self {
            disk: disk::Disk::open(&profile, seed, storage)?,
            membership: membership::Membership::new(&profile, origin, now),
            change: change::Change::new(now),
            profile,
            has_ended: false,
            now,
            actions: Vec::new(),
        })
    }

    pub fn step(&mut self, event: Event, now: Duration, storage: &mut dyn Storage) -> Vec<Action> {
        self.now = now;
        if self.has_ended {
            return Vec::new();
        }
        if let Err(end) = self.take(event, storage) {
            self.has_ended = true;
            self.actions.push(Action::End(end));
        }
        core::mem::take(&mut self.actions)
    }

    fn take(&mut self, event: Event, storage: &mut dyn Storage) -> Result<(), End> {
        match event {
            Event::Timer => {
                self.look(storage);
                self.keep_in_touch(storage)?;
            }
            Event::Request(request, step) => self.take_request(request, step),
            Event::HungUp(request) => {
                self.change.withdraw(request);
                return Ok(());
            }
            // The coordinator is about to say the same, with all that the host needs.
            Event::Decided(succession) => _ = self.note_decision(&succession),
            Event::Done(outcome) => self.finish_job(outcome)?,
            Event::Fetched(outcome) => self.finish_fetch(outcome)?,
            Event::Hello(sender, hello) => self.welcome(sender, &hello, storage),
            Event::Answer(neighbour, answer) => self.take_answer(neighbour, answer, storage)?,
            Event::Invitation(number) => self.take_invitation(number, storage)?,
            Event::Silent(neighbours) => self.greet_again(&neighbours, storage),
            Event::Recorders(zones) => self.take_recorders(&zones, storage)?,
            Event::Behind(number, host) => self.inform(number, host, storage),
            Event::PeerReplaced => self.greet_all(storage),
            Event::Replaced => return Err(self.disk.retire(storage)),
        }
        self.start_job(storage);
        Ok(())
    }

    /// When it next needs an [`Event::Timer`]. The first is due at once.
    pub fn deadline(&self) -> Option<Duration> {
        (!self.has_ended).then(|| self.change.look_at.min(self.membership.deadline()))
    }

    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// By which its own plan came, or any later one that it has heard of.
    pub fn succession(&self) -> Option<&Succession> {
        self.change.decided.as_ref().or(self.profile.succession.as_ref())
    }

    /// The last plan that it knows to be decided.
    pub fn latest_plan(&self) -> u64 {
        self.succession().map_or(self.profile.plan, |it| it.plan)
    }

    /// Whether its data is a copy, and so may be from before a change.
    pub fn is_put_back(&self) -> bool {
        self.disk.record.is_put_back
    }

    pub fn disk_status(&self) -> DiskStatus {
        let record = &self.disk.record;
        DiskStatus { host: self.profile.number, disk: record.number, standing: record.standing }
    }

    /// For an orderly end: stores what it has noted of its neighbours.
    pub fn save(&mut self, storage: &mut dyn Storage) {
        self.disk.save(storage);
    }

    /// After [`End::Overruled`]. The next start finds the bundle's plan, and empty disks.
    pub fn give_up_plan(&mut self, storage: &mut dyn Storage) -> Result<(), Error> {
        self.disk.give_up_plan(storage)
    }
}
