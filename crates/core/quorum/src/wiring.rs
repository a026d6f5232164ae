//! Which cells of a port carry a log. Sizes are payloads: a cell also needs room for its seal.

use crate::SEATS;
use crate::epoch::Instance;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use serde::{Deserialize, Serialize};

pub const CONTROL_BYTES: usize = 136;
pub const STATUS_BYTES: usize = 176;
/// The size of each entry cell and each read-back cell.
pub const RUN_BYTES: usize = port::MAX_PAYLOAD;
pub const RECEIPTS_BYTES: usize = 1_096;

pub(crate) const LOGS_PER_CELL: usize = 32;

/// How many cells carry the receipts for `logs` logs from one recorder to one peer.
pub fn receipt_cells(logs: usize) -> usize {
    logs.div_ceil(LOGS_PER_CELL)
}

/// The cells between one controller and one recorder, by their positions in the port of either.
/// Each range has at least one cell.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    /// To the recorder.
    pub control: usize,
    /// To the recorder. Together they hold what one round trip can commit.
    pub entries: Range<usize>,
    /// To the controller.
    pub status: usize,
    /// To the controller. Together they hold what a restart reads back in one round trip.
    pub read_back: Range<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WriterWiring {
    /// By seat.
    pub links: [Link; SEATS],
    pub limits: Limits,
    /// None if the log has no standby.
    pub instance: Option<Instance>,
}

/// Bounds on a writer. Its tail holds every uncommitted entry, and as many committed ones as fit
/// while a recorder lacks them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    pub tail_bytes: usize,
    pub tail_entries: usize,
    /// How many triggers a start may go without progress before it begins again, with twice the
    /// patience. None waits for ever.
    pub patience: Option<u32>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { tail_bytes: 128 << 10, tail_entries: 1_024, patience: Some(12) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecorderWiring {
    pub zone: u32,
    pub seat: u8,
    /// The zones that are linked to this one, directly or not, and itself, in rising order.
    pub linked: Vec<u32>,
    /// How many zones the plan has.
    pub zones: u32,
    /// By log. The three recorders of a zone number its logs alike.
    pub logs: Vec<Link>,
    pub standbys: Vec<StandbyLink>,
    pub peers: [PeerLink; 2],
}

/// A log's second instance.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StandbyLink {
    pub log: usize,
    pub link: Link,
    /// What the route from either instance may add to [`crate::Tuning::beat_gap`].
    pub route_wait: Duration,
}

/// The cells between two recorders: [`receipt_cells`] each way.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerLink {
    pub seat: u8,
    pub outgoing: Range<usize>,
    pub incoming: Range<usize>,
}
