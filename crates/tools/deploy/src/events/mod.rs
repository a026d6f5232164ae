//! What hosts see happen. Each writes down only its own part, and `monitor` puts the parts together.

mod gather;
mod logbook;
mod notice;

pub use gather::Gathered;
pub use logbook::{Excerpts, Logbook, Page};
pub use notice::Notice;
pub use protocol::health::Failing;

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

/// A shorter standstill is no stall.
pub const STALL_MS: u64 = protocol::health::STALL.as_millis() as u64;

pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A host's part of a survey.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// The latest in its logbook, but for those that the asker's cursor covers.
    pub observations: Vec<Observation>,
    /// For the next survey.
    pub cursor: u64,
    /// Since the supervisor began.
    pub takeovers: u64,
    /// Each node here that is back from a fault so lately that its speeds still show it, as often as it is.
    pub recovered: Vec<String>,
    /// If this host has a checker.
    pub checking: Option<Checking>,
}

/// How one host's checker is getting on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checking {
    /// Since it last got through a round, or else since its supervisor began.
    pub idle: std::time::Duration,
    /// Why its last round failed, or its process ended.
    pub failure: Option<String>,
    pub findings: Vec<Finding>,
    /// The tick below which it has seen history dropped.
    pub floor: u64,
}

impl Checking {
    /// Whether the other hosts' checkers may stand by.
    pub fn gets_on(&self) -> bool {
        self.failure.is_none() && self.idle.as_secs() < 25
    }
}

/// What the reference has found wrong with the present plan's ticks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub flaw: Flaw,
    pub first_tick: u64,
    pub last_tick: u64,
}

impl Finding {
    /// Each flaw is listed once.
    pub fn add_to(self, findings: &mut Vec<Self>) {
        let Some(known) = findings.iter_mut().find(|it| it.flaw == self.flaw) else {
            return findings.push(self);
        };
        known.first_tick = known.first_tick.min(self.first_tick);
        known.last_tick = known.last_tick.max(self.last_tick);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flaw {
    BrokenAssert {
        file: String,
        line: u32,
    },
    /// A saved value that is not the reference's.
    WrongValue {
        stream: String,
    },
}

/// It is stored as JSON, which every later release must read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Observation {
    /// Unix milliseconds, on the host's clock.
    pub time_ms: u64,
    pub host: String,
    pub fact: Fact,
}

/// Names outlast a plan. A node's is its process's own, whichever instance leads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// The supervisor has.
    Started {
        version: String,
        generation: u32,
        /// Whether its disk had no logbook.
        #[serde(default)]
        is_blank: bool,
        /// Whether its data was a copy.
        #[serde(default)]
        is_put_back: bool,
        /// The time of the host's last observation that its disk had.
        #[serde(default)]
        last_ms: Option<u64>,
    },
    /// It has ended all nodes of its last plan.
    Replanned,
    /// It has gone on with the plan that follows so many others.
    Followed {
        turn: usize,
    },
    Command(Command),
    /// Only for a death, `how` is a phrase such as "exited with code 1".
    Mishap {
        node: String,
        mishap: Mishap,
        how: Option<String>,
    },
    Recovered {
        node: String,
        from: Mishap,
    },
    /// An instance here took the lead from the other.
    Takeover {
        node: String,
        term: Term,
    },
    /// An instance here that led has found that it does so no more.
    Deposed {
        node: String,
        #[serde(default)]
        failing: Option<Failing>,
    },
    /// Some streams of an instance that takes itself for the leader stand still, so many by now.
    Stalled {
        node: String,
        term: Term,
        streams: u32,
    },
    Moved {
        node: String,
    },
    /// Such an instance latches safe values, also for these inputs by now. One that lacked a reading only
    /// for a moment has no name here.
    Substituted {
        node: String,
        term: Term,
        inputs: Vec<String>,
    },
    Read {
        node: String,
    },
    /// A driver wrote a stream's safe value after a live one. `boot_ms` is the time since the machine booted,
    /// by which a fall that two starts have heard of is known for one.
    Fell {
        node: String,
        stream: String,
        boot_ms: u64,
    },
    /// So many more did, too close together for the drivers to name them.
    FellUnnamed {
        node: String,
        count: u64,
    },
    Stopped,
    /// A change or a backup has gone on without a host, which may have seen more than it has passed on.
    Unheard {
        host: String,
    },
    /// That backup now has all that the host has seen.
    Heard {
        host: String,
    },
    Notice(Notice),
}

/// The hosts of which nothing has been heard since they were found unheard, with the last time of that.
pub fn unheard(observations: &BTreeSet<Observation>) -> BTreeMap<&String, u64> {
    let mut all = BTreeMap::new();
    for Observation { time_ms, host, fact } in observations {
        all.remove(host);
        match fact {
            Fact::Unheard { host } => all.insert(host, *time_ms),
            Fact::Heard { host } => all.remove(host),
            _ => None,
        };
    }
    all
}

impl Fact {
    pub fn mishap(node: String, mishap: Mishap) -> Self {
        Self::Mishap { node, mishap, how: None }
    }
}

/// What an operator has asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Command {
    /// Such as "restart", or a whole phrase if it has no nodes.
    pub verb: String,
    pub nodes: Vec<String>,
    /// The name by which the operator knew its one node, if that is another: names go with the lead.
    #[serde(default)]
    pub alias: Option<String>,
}

impl Command {
    /// Its nodes are controllers, and it is told to the hosts that are to lead them.
    pub const SWITCH: &str = "switch";

    pub fn plain(verb: impl Into<String>) -> Self {
        Self { verb: verb.into(), nodes: Vec::new(), alias: None }
    }
}

/// When an instance led. Of one controller's terms in a plan, the later has the higher epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    pub plan: u64,
    /// Its counter and its nonce. Both instances may use one counter.
    pub epoch: [u64; 2],
}

impl Term {
    pub fn new(plan: u64, quorum::Epoch { counter, nonce }: quorum::Epoch) -> Self {
        Self { plan, epoch: [counter, nonce] }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mishap {
    Died,
    Paused,
    CutOff,
    Resigned,
}
