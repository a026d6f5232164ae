//! What hosts see happen. Each writes down only its own part, and `monitor` puts the parts together.

mod asking;
mod boots;
mod fact;
mod gather;
mod logbook;
mod notice;

pub use asking::Index;
pub use boots::{Boot, boots, unheard};
pub use fact::{
    Awaited, Command, Fact, Fall, Lamp, Lateness, Mishap, Part, Placement, Standing, Term,
};
pub use gather::Gathered;
pub use logbook::{Excerpts, Lengths, Logbook, Page};
pub use net::unix_ms;
pub use notice::{AlarmTurn, Attempt, Notice};
pub use protocol::health::Failing;

use serde::{Deserialize, Serialize};

/// A shorter standstill is no stall.
pub const STALL_MS: u64 = protocol::health::STALL.as_millis() as u64;

/// A host's part of a survey.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// The latest in its logbook, but for those that the asker's cursor covers.
    pub observations: Vec<Observation>,
    /// Whether it has had to leave out some that are older.
    pub is_partial: bool,
    /// As in [`Id`].
    pub boot: u64,
    /// For the next survey.
    pub cursor: u64,
    /// How long ago a lamp here last fell.
    pub fell_ms: Option<u64>,
    /// Since the supervisor began.
    pub takeovers: u64,
    /// Each node here that is back from a fault so lately that its speeds still show it, as often as it is.
    pub recovered: Vec<String>,
    /// If this host has a checker.
    pub checking: Option<Checking>,
    /// Such as "cannot reach host west: ...", for each neighbour that it has no address or no route for.
    pub unreached: Vec<String>,
    /// The last turn of each declared alarm that this host watches.
    pub alarms: Vec<AlarmTurn>,
}

/// How one host's checker is getting on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checking {
    /// Since it or a checker that relieves it last got through a round, or else since its supervisor began.
    pub idle: std::time::Duration,
    /// Why its last round failed, or its process ended.
    pub failure: Option<String>,
    pub findings: Vec<Finding>,
    /// The tick below which it has seen history dropped.
    pub floor: u64,
}

impl Checking {
    /// Whether the other hosts' checkers may stand by. With many zones, a round waits long for its seconder.
    pub fn gets_on(&self, zones: usize) -> bool {
        self.failure.is_none() && self.idle.as_secs() < 25 + zones.saturating_sub(1).min(20) as u64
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

/// Checkpoints store it by position, so a new variant goes last.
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
    /// `property` is such as "guarantee `safe` in `north`".
    BrokenProperty {
        file: String,
        line: u32,
        property: String,
    },
    /// A property or an `assert` that had no value.
    UndefinedProperty {
        file: String,
        line: u32,
        property: String,
        reason: String,
    },
    /// One that cannot be evaluated at all. Its finding's ticks are 0.
    SkippedProperty {
        file: String,
        line: u32,
        property: String,
        reason: String,
    },
}

impl Flaw {
    /// The kind of alarm that it raises. A property that was not evaluated raises none.
    pub fn alarm(&self) -> Option<&'static str> {
        match self {
            Flaw::BrokenAssert { .. } => Some("broken_assert"),
            Flaw::WrongValue { .. } => Some("wrong_value"),
            Flaw::BrokenProperty { .. } => Some("broken_property"),
            Flaw::UndefinedProperty { .. } | Flaw::SkippedProperty { .. } => None,
        }
    }

    /// A sentence, in which `when` gives the ticks.
    pub fn describe(&self, when: &str) -> String {
        match self {
            Flaw::BrokenAssert { file, line } => {
                format!("{file}:{line}: assert is broken, {when}, which voids the proof")
            }
            Flaw::WrongValue { stream } => format!("{stream} differs from the reference, {when}"),
            Flaw::BrokenProperty { file, line, property } => {
                format!("{file}:{line}: {property} is broken, {when}")
            }
            Flaw::UndefinedProperty { file, line, property, reason } => {
                format!("{file}:{line}: {property} is not evaluated, {when}: {reason}")
            }
            Flaw::SkippedProperty { file, line, property, reason } => {
                format!("{file}:{line}: {property} is not evaluated: {reason}")
            }
        }
    }
}

/// It is stored as JSON, which every later release must read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Observation {
    /// Unix milliseconds, on the host's clock.
    pub time_ms: u64,
    pub host: String,
    pub fact: Fact,
    /// Earlier releases wrote none.
    #[serde(default)]
    pub stamp: Option<Stamp>,
}

/// What orders and times an observation, whatever is done to the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub boot: u64,
    pub sequence: u64,
    /// Since the machine booted. Nobody can set this clock.
    pub steady_ms: u64,
    /// How far the host's wall clock was ahead of the median clock of its zone's recorders, as far as it knew.
    pub ahead_ms: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    /// Each supervisor process draws one at random.
    pub boot: u64,
    /// It counts that boot's observations, from 0 for its start.
    pub sequence: u64,
}

impl Observation {
    /// One that a command writes down by itself, outside any supervisor.
    pub fn lone(host: String, fact: Fact) -> Self {
        let stamp = Stamp { boot: rand::random(), sequence: 0, steady_ms: 0, ahead_ms: 0 };
        Self { time_ms: unix_ms(), host, fact, stamp: Some(stamp) }
    }

    pub fn is_lone(&self) -> bool {
        self.id().is_some_and(|it| it.sequence == 0) && !matches!(self.fact, Fact::Started { .. })
    }

    pub fn id(&self) -> Option<Id> {
        self.stamp.map(|Stamp { boot, sequence, .. }| Id { boot, sequence })
    }
}
