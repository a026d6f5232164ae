//! The facts that a host can observe. A field with a default is absent from the logbooks of earlier releases.

use super::{Attempt, Failing, Id, Notice};
use serde::{Deserialize, Serialize};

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
        /// That observation.
        #[serde(default)]
        follows: Option<Id>,
    },
    /// The instances that the host has under a plan. Each page repeats this, since later plans forget it.
    Placed {
        plan: u64,
        instances: Vec<Placement>,
    },
    /// A comparison has changed [`Stamp::ahead_ms`](super::Stamp::ahead_ms). The result also holds for the
    /// observations from the sequence number `since` on.
    ClockCompared {
        since: u64,
    },
    /// The supervisor has not run for so long, from this time on.
    StoodStill {
        duration_ms: u64,
    },
    /// The media here get no answer from those of a neighbour.
    Silent {
        host: String,
        /// Whether most hosts with its zone's recorders were silent too, so that the observer may be the one to blame.
        #[serde(default)]
        is_cut_off: bool,
    },
    /// It is heard again, or else it is no longer a neighbour.
    SilenceEnded {
        host: String,
        is_heard: bool,
    },
    /// Up to 0.6.0: the recorders save nothing of a controller whose leader is on a silent host.
    Unsaved {
        controller: u32,
        term: Term,
        host: String,
        streams: u32,
        is_sure: bool,
    },
    Saved {
        controller: u32,
    },
    /// It has ended all nodes of its last plan.
    Replanned,
    /// It has gone on with the plan that follows so many others.
    Followed {
        turn: usize,
    },
    Command(Command),
    Denied(net::Denial),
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
    /// Up to 0.6.0: some streams of an instance that takes itself for the leader stand still.
    Stalled {
        node: String,
        term: Term,
        streams: u32,
        #[serde(default)]
        spell: u32,
        #[serde(default)]
        awaited: Option<Awaited>,
    },
    Moved {
        node: String,
        #[serde(default)]
        spell: u32,
    },
    /// An instance that takes itself for the leader latches safe values, also for these inputs by now. One that lacked a reading only
    /// for a moment has no name here.
    Substituted {
        node: String,
        term: Term,
        inputs: Vec<String>,
    },
    /// These inputs have readings again, or all if none is named.
    Read {
        node: String,
        #[serde(default)]
        inputs: Vec<String>,
    },
    /// Up to 0.6.0: one [`Fall`].
    Fell {
        node: String,
        stream: String,
        boot_ms: u64,
    },
    /// Up to 0.6.0: those with no name.
    FellUnnamed {
        node: String,
        count: u64,
    },
    Stopped,
    /// A change or a backup has gone on without a host, which may have seen more than it has passed on.
    Unheard {
        host: String,
    },
    /// A backup now has all that the host has seen, which settles these observations of `Unheard`.
    Heard {
        host: String,
        #[serde(default)]
        settles: Vec<Id>,
    },
    Notice(Notice),
    /// An operator is about to change to this plan, after so many others.
    Intent {
        turn: usize,
        plan: u64,
        operator: Option<String>,
    },
    /// Up to 0.6.0: an instance here has begun to run with so many streams.
    Leading {
        node: String,
        term: Term,
        streams: u32,
    },
    /// A feeder here has passed this command on, and the host has not learnt what became of it. The log tells.
    Relayed(Attempt),
    /// The recorders of a zone that has one here save no more of these streams.
    StreamsStood {
        plan: u64,
        controllers: Vec<Standing>,
        /// The other recorders' hosts, if this one has not heard two recorders all along. It may then have been cut off.
        unheard: Vec<String>,
    },
    /// These are saved again, or have ended.
    StreamsMoved {
        streams: Vec<u32>,
    },
    /// Instances that take themselves for leaders have waited for this for a second.
    Waits {
        nodes: Vec<String>,
        awaited: Awaited,
    },
    /// Drivers wrote safe values after live ones, from this time on and within ten seconds.
    Falls {
        falls: Vec<Fall>,
        /// The latest of this host, its links and its neighbours just then.
        suspect: Option<Lateness>,
    },
    /// A part of this host has begun to hold values up, by so much at first.
    Late {
        part: Part,
        late_ms: u32,
    },
    OnTime {
        part: Part,
        worst_ms: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// Its processors, its medium, or most of its links.
    Host,
    /// To this host.
    Link(String),
    /// A recorder's.
    Disk,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lateness {
    pub host: String,
    pub part: Part,
    pub late_ms: u32,
}

impl Lateness {
    /// How likely it is to be a cause. A late host makes the links to it late too, and a disk is only one of three.
    pub fn weight(&self) -> u32 {
        self.late_ms.saturating_mul(if self.part == Part::Host { 4 } else { 1 })
    }
}

/// An instance, one of its lamps, how often that fell, and when it last did since the machine booted. By that time, a
/// fall that two starts have heard of is known for one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fall(pub String, pub Lamp, pub u64, pub u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lamp {
    Safe(String),
    /// The stream has no safe value, so its driver was only told that it is stale.
    Stale(String),
    /// The falls were too close together for the drivers to name them.
    Unnamed,
}

/// A controller, whether its standby leads, and those of its streams that stand still.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing(pub u32, pub bool, pub Vec<u32>);

impl Fact {
    pub fn mishap(node: String, mishap: Mishap) -> Self {
        Self::Mishap { node, mishap, how: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    pub node: String,
    pub controller: u32,
    pub segment: u32,
}

/// What a stalled instance waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// The instance does not run.
    Itself,
    Recorders,
    /// Up to 0.6.0: for its values, or for room there.
    Controller(u32),
    Input(String),
    Change,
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
    /// The name of the bundle that it came from, as the host has found it.
    #[serde(default)]
    pub operator: Option<String>,
}

impl Command {
    /// Its nodes are controllers, and it is told to the hosts that are to lead them.
    pub const SWITCH: &str = "switch";
    pub const STOP: &str = "stop";
    pub const CLEAR: &str = "clear";

    pub fn plain(verb: impl Into<String>) -> Self {
        Self { verb: verb.into(), nodes: Vec::new(), alias: None, operator: None }
    }

    pub fn by(self, operator: &net::Operator) -> Fact {
        Fact::Command(Self { operator: operator.name(), ..self })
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

    pub fn instance(self) -> quorum::Instance {
        let [counter, nonce] = self.epoch;
        quorum::Epoch { counter, nonce }.instance()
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
