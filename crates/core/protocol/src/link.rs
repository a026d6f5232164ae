//! The cells between two controllers.
//!
//! ```text
//!   cell | greeting | ack | ack | run | run | names of tips, echo, pongs, flags |
//!   run  | head | length, row | length, row | .. | mark | mark | stamps | stamps |
//! ```
//!
//! A cell acknowledges the reader's exports, and has a run for each of the writer's. A run holds the rows that the reader lacks,
//! committed or not. Its marks say where the [gate](crate::gate) lets the reader stop.
//!
//! Every run has a reserved share that holds a few of the longest rows. Most values are short, and the room that they leave
//! goes to catching up.

pub(crate) mod ages;
mod format;
mod receivers;
mod senders;

pub(crate) use format::Ending;
pub use receivers::Receivers;
pub use senders::Senders;

use crate::rows::longest_row;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// What a cell reserves. Stored plans have cells of these sizes, so the format must make do with them.
pub const CLOCK_BYTES: usize = 7;
pub const ACK_BYTES: usize = 40;

#[inline]
pub fn reserved_bytes(width: usize) -> usize {
    if width == 0 { 11 } else { 55 + 4 * longest_row(width) }
}

/// All of one controller's cells to and from other controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    pub outgoing: Vec<Outgoing>,
    pub incoming: Vec<Incoming>,
}

/// One export of a buffer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportAt {
    pub buffer: usize,
    pub export: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub cell: usize,
    /// The most that the cell may hold.
    pub bytes: usize,
    /// The mirrors that acknowledge here.
    pub acks: Vec<usize>,
    /// Each with the buffer's columns that it carries.
    pub runs: Vec<(ExportAt, Vec<u32>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub cell: usize,
    pub acks: Vec<ExportAt>,
    /// The mirrors that are filled from here.
    pub runs: Vec<usize>,
}
