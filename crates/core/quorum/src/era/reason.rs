//! Why an era is opened. Every era stops all linked zones, so none opens without a reason (rule 13).

use crate::address::Address;
use alloc::format;
use alloc::string::String;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reason {
    /// The recorder that has had it first.
    pub by: Address,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// Its zone has not kept two recorders serving.
    Stopped,
    /// The same, and it has been written off (rule 22).
    Recall,
    /// It has proposed to end the plan (rule 18).
    Change,
    /// It has met a sign of two histories (rule 17).
    Doubt(Sign),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sign {
    /// The writer of this log has asked for an audit, or has other entries than the recorder.
    Writer(usize),
    /// A peer has other entries than the recorder, or than the other peer.
    Peer,
    /// Another recorder has quoted a time that its clock has yet to reach.
    Clock,
    /// Its disk says that an earlier boot has met one.
    Stored,
}

impl Reason {
    pub(crate) fn is_doubt(&self) -> bool {
        matches!(self.cause, Cause::Doubt(_))
    }

    /// A clause for the operator. `recorder` says who is at an address, and `writer` who writes a log of a zone.
    pub fn describe(
        &self,
        recorder: impl Fn(Address) -> String,
        writer: impl Fn(u32, usize) -> String,
    ) -> String {
        let (who, zone) = (recorder(self.by), self.by.zone);
        match self.cause {
            Cause::Stopped => format!("{who} saw fewer than two recorders serving that zone"),
            Cause::Recall => {
                format!("{who} had been written off, and came back to find only one peer serving")
            }
            Cause::Change => {
                format!("{who} closed the zones for a change, which did not go through")
            }
            Cause::Doubt(sign) => {
                let sign = match sign {
                    Sign::Writer(log) => format!("from {}", writer(zone, log)),
                    Sign::Peer => "in a peer's log".into(),
                    Sign::Clock => "in its own clock, which had gone back".into(),
                    Sign::Stored => "before it last started".into(),
                };
                format!("{who} had a sign of two histories {sign}")
            }
        }
    }
}
