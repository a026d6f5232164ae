//! The facts that are each a whole event, with no end or cause to look up elsewhere.
//!
//! To add a kind, add a variant here, its wording in `monitor`'s `events/notices.rs`, and a row in
//! `docs/reference/events.md`. A variant is stored as JSON, so its name and fields are fixed once it is released.
//! It also travels as postcard, which allows no `skip_serializing_if`.

use crate::faults::Found;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// The host's wall clock has been set forward, or back if this is negative.
    ClockStepped {
        by_ms: i64,
    },
    /// The checker has found this, first at that tick.
    Found {
        flaw: super::Flaw,
        tick: u64,
    },
    /// A node has found that it computes wrongly, and this counts against its machine.
    MachineFault(Found),
    /// From now on the host leads only where nothing else can.
    HostFaulty {
        why: String,
    },
    /// The channels have differed in the controller's other instance too.
    SoftwareSuspected(Found),
    /// A client has had other values from this recorder than from both of its peers.
    Outvoted {
        node: String,
    },
    /// The two drivers of each of these inputs have differed for longer than sound sensors do.
    SensorsDisagreed {
        inputs: Vec<String>,
    },
    /// More trains were waiting to be latched on each than are kept.
    TrainsDropped {
        inputs: Vec<String>,
    },
    /// A client has sent this command, and has had no verdict.
    InDoubt(Attempt),
    /// Its controller has said that it was latched at this tick, or never.
    Settled {
        attempt: Attempt,
        tick: Option<u64>,
    },
    /// `revoke` has told the host of this.
    Revoked(net::Badge),
    /// The host has had so many leaders resign, since its cells were so late, its link to that host had a fault, so many
    /// hundredths of its time were stolen, or else it was full.
    Left {
        to: String,
        leads: u32,
        late_ms: Option<u32>,
        link: Option<String>,
        stolen: Option<u8>,
    },
    /// A recorder here serves in this era, whose reason arose in its zone.
    EraOpened {
        era: [u64; 2],
        why: String,
    },
    /// The writes to these Modbus units have begun to fail, or have ceased to.
    Unwritten {
        units: Vec<modbus::DeviceFault>,
        has_ended: bool,
    },
    Alarm(AlarmTurn),
}

/// An output that is declared to be an alarm has had this saved value since this tick.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AlarmTurn {
    pub signal: String,
    pub text: String,
    pub severity: String,
    pub tick: u64,
    /// When that tick was saved, in Unix milliseconds.
    pub saved_ms: u64,
    pub is_on: bool,
}

/// One attempt to set or pulse an input, with all that it takes to find that attempt in the log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// Such as "set track_2 to true".
    pub what: String,
    pub plan: u64,
    pub zone: u32,
    /// The input's position in that plan's model.
    pub input: u32,
    /// As in [`protocol::entry::SetId`].
    pub number: u64,
    pub id: u64,
    /// As in [`Command`](super::Command).
    #[serde(default)]
    pub operator: Option<String>,
}

impl Attempt {
    /// [`Self::what`] and the tick, of a report such as "set track_2 to true at tick 7".
    pub fn split(report: &str) -> Option<(&str, u64)> {
        let (what, tick) = report.rsplit_once(" at tick ")?;
        Some((what, tick.parse().ok().filter(|it: &u64| it.to_string() == tick)?))
    }

    /// For [`Self::what`].
    pub fn phrase(input: &trace::Column, setting: protocol::command::Setting) -> String {
        let verb = if setting.is_pulse { "pulse" } else { "set" };
        format!("{verb} {} to {}", input.name, input.kind.format(setting.bits))
    }
}
