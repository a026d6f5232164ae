//! What a recorder tells its operator.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// What a recorder is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecorderPhase {
    /// It cannot start until the peers in these seats answer (rule 7).
    Waiting {
        seats: Vec<u8>,
    },
    /// The same, since the peer in this seat has written it off (rule 19).
    WrittenOff {
        seat: u8,
    },
    /// Only the disks in these seats are whole, and it takes two (rule 9).
    Refused {
        whole: Vec<u8>,
    },
    /// It has about this many entries still to copy.
    Merging {
        entries: u64,
    },
    Serving,
    /// Its store failed.
    Stopped,
    /// An era has yet to open, and too few recorders of these zones answer (rule 13).
    Opening {
        silent: Vec<u32>,
    },
    /// These zones have failed the audit (rule 14).
    Outdated {
        zones: Vec<u32>,
    },
    /// In each of these zones a log has two branches, and either may have been committed (rule 16).
    Undecided {
        zones: Vec<u32>,
    },
    /// Another plan has taken over (rule 18).
    Ended,
    /// Its machine is new, and the one before it may hold a write-off (rule 23).
    Barred,
}

impl RecorderPhase {
    /// A line for a status report. `name` says which zone a number is, and where.
    pub fn describe(&self, name: impl Fn(u32) -> String) -> String {
        let names = |zones: &[u32]| Vec::from_iter(zones.iter().map(|&it| name(it))).join(" and ");
        match self {
            Self::Waiting { seats } => {
                let who = match seats[..] {
                    [seat] => format!("the recorder in seat {seat}"),
                    _ => "both other recorders".into(),
                };
                format!("waiting for {who} of its zone: mend any cut link, `restart` a recorder that hangs, and start a host that is down, on an empty disk if need be, or `replace` it")
            }
            Self::WrittenOff { seat } => format!(
                "waiting for the recorder in seat {seat} of its zone, which wrote it off while it was away: start that one's host, or `replace` it"
            ),
            Self::Barred => "refusing to start: the machine before this one went on without a third recorder, and its data could still start the zone: once that data is nowhere but here, end this host and run `replace` again with --wiped".into(),
            Self::Refused { whole } => {
                format!("refusing to start: {} of its zone's 3 disks are lost", 3 - whole.len())
            }
            Self::Opening { silent } if silent.is_empty() => "opening a new era: if that lasts, stop one recorder's host at a time, since one may keep computing wrongly".into(),
            Self::Opening { silent } => {
                format!("waiting for the recorders of {}, to open a new era", names(silent))
            }
            Self::Outdated { zones } => format!(
                "refusing to start: the disks of {} are older than what was saved, or are of another history",
                names(zones)
            ),
            Self::Undecided { zones } => format!(
                "refusing to start: the disks of {} hold two versions of the last ticks, and either may have been saved",
                names(zones)
            ),
            Self::Merging { entries } => format!("copying {entries} entries from its peers"),
            Self::Serving => "serving".into(),
            Self::Ended => "making way for the next plan".into(),
            Self::Stopped => "stopped by a disk error".into(),
        }
    }
}
