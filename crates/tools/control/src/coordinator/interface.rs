//! What a [coordinator](super::Coordinator) and its caller tell each other.

use crate::RequestId;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, string::String, vec::Vec};
use core::time::Duration;
use deploy::Service;
use deploy::change::{Arrival, Files, Limit, Refusal, Step, Succession};
use quorum::{Epoch, SEATS};

/// The hosts' parts in the plan that runs and in the plan that is to take over.
#[derive(Clone)]
pub struct Proposal {
    pub plan: u64,
    pub next: u64,
    /// How many plans came before the one that runs.
    pub turn: usize,
    /// How many attempts at the next plan came before this attempt.
    pub attempt: u32,
    /// Every host of either plan.
    pub hosts: BTreeMap<u32, net::Host>,
    /// The hosts that only the next plan has.
    pub newcomers: BTreeSet<u32>,
    pub old_zones: Vec<[Service; SEATS]>,
    pub zones: Vec<[Service; SEATS]>,
    /// Each controller of the next plan, with the hosts of its home and of any standby.
    pub controllers: Vec<(String, Vec<u32>)>,
}

impl Proposal {
    /// The next plan needs two recorders of each zone, and an instance of each controller.
    pub fn shortage(&self, down: &Down) -> Option<Outcome> {
        let lacks = |hosts: &[u32], needed: usize| {
            let mut lost = hosts.iter().filter_map(|host| down.get_key_value(host));
            (hosts.len() - lost.clone().count() < needed).then(|| lost.next()).flatten()
        };
        let Proposal { zones, controllers, .. } = self;
        let zones = zones.iter().enumerate().filter_map(|(zone, seats)| {
            let hosts = seats.each_ref().map(|it| it.endpoint.host);
            lacks(&hosts, 2).map(|it| (format!("zone {zone}"), it))
        });
        let controllers = controllers.iter().filter_map(|(name, hosts)| {
            lacks(hosts, 1).map(|it| (format!("controller {name}"), it))
        });
        let (what, (&host, cause)) = zones.chain(controllers).next()?;
        (!without!(EnoughHosts)).then(|| Outcome::Needs { what, host, cause: cause.clone() })
    }
}

/// The hosts that have failed a step, and why. They are asked no more.
pub type Down = BTreeMap<u32, String>;

/// Work that ends in the [`Event`] that is named here, or in [`Event::TaskFailed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Have the plan cross-checked, and the logs sealed: [`Event::Prepared`].
    Prepare,
    /// Note the drivers' counts, before any driver hears of the plan: [`Event::Counted`].
    Count,
    /// Replay to the present, and bring the regions together: [`Event::CaughtUp`].
    CatchUp,
    /// Wait for the last tick, and work out the state there: [`Event::Closed`].
    Close,
    /// Check that state against a second machine's: [`Event::Confirmed`].
    Confirm,
}

/// Volumes for the next plan's recorders, each with the old zone whose chain it is part of.
#[derive(Default)]
pub struct Volumes {
    pub all: Vec<(u32, Vec<u8>)>,
    pub floor: u64,
}

/// All that the hosts need of a plan that has reached its last tick.
pub struct Ending {
    pub succession: Succession,
    pub eras: Vec<Epoch>,
    pub tally: u64,
    /// For each host of the next plan.
    pub arrivals: BTreeMap<u32, Arrival>,
}

pub enum Event {
    /// The [deadline](Coordinator::deadline) may have come.
    Timer,
    /// A host answers with the last plan that it knows to be decided.
    Reply(RequestId, Result<u64, Failure>),
    Prepared(Volumes),
    /// With the files for each host of the next plan, and the hosts that count as faulty.
    Counted(BTreeMap<u32, Files>, BTreeSet<u32>),
    /// During [`Task::CatchUp`]: slow the controllers to this rising limit.
    Pace(Limit),
    /// With the limit at which to hold the controllers.
    CaughtUp(Limit),
    Closed(Volumes, Box<Ending>),
    Confirmed,
    TaskFailed,
}

#[derive(Debug)]
pub enum Failure {
    Refused(Refusal),
    /// The request was never sent.
    Unsent(String),
    /// In these two cases it may have taken effect.
    Broken(String),
    TimedOut(String),
}

impl Failure {
    pub(super) fn cause(self) -> String {
        match self {
            Self::Refused(refusal) => format!("{refusal}"),
            Self::Unsent(cause) | Self::Broken(cause) | Self::TimedOut(cause) => cause,
        }
    }
}

pub enum Action {
    /// It must lead to an [`Event::Reply`] within the time-out.
    Send {
        request: RequestId,
        host: u32,
        step: Step,
        timeout: Duration,
    },
    Run(Task, Down),
    Tell(u32, Notice),
    /// The last action.
    Finish(Outcome),
}

/// What the operator is to hear of a host.
#[derive(Debug)]
pub enum Notice {
    /// It is new, and has yet to start.
    Awaited,
    LeftBehind(String),
    NotSwitched(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Made,
    /// The recorders may or may not decide on it.
    Undecided(String),
    /// In all other cases the old plan has not been ended by this attempt, and never will be.
    Displaced,
    TaskFailed,
    /// A zone or a controller cannot do without this host.
    Needs {
        what: String,
        host: u32,
        cause: String,
    },
    Rejected(String),
    /// This host's machine does not have a port free that the next plan gives it.
    NoPort(u32, String),
}
