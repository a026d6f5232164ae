//! Which cells a node has, and who is at the other end of each.

use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// A node that has a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeId {
    Controller(u32),
    /// `seat` is 0, 1 or 2.
    Recorder {
        zone: u32,
        seat: u8,
    },
    Feeder(u32),
    /// The second instance of a controller, whether or not it leads.
    Standby(u32),
}

impl NodeId {
    /// The number of the controller that it is an instance of.
    pub fn controller(self) -> Option<u32> {
        if let Self::Controller(number) | Self::Standby(number) = self {
            Some(number)
        } else {
            None
        }
    }

    pub fn is_standby(self) -> bool {
        matches!(self, Self::Standby(_))
    }
}

/// One end of a cell. A cell has one writer and at most one reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// The same at both ends, and unique in the run.
    pub id: u32,
    /// The other end. None for a cell that no medium carries, which observers read in place.
    pub peer: Option<NodeId>,
    /// The most that the cell holds, its seal included.
    pub bytes: u16,
}

/// The cells of one port. State machines name a cell by its position in one of the two lists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub outgoing: Vec<Cell>,
    pub incoming: Vec<Cell>,
}
