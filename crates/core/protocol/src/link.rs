//! The cells between two controllers.
//!
//! ```text
//!   | clock | ack | ack | first, rows, values.., digest, stamps | first, rows, .. | instalments | pongs, if pinged
//!     for the reader's exports            of the writer's exports
//! ```
//!
//! The runs hold committed rows. Each [instalment](crate::gate) has one more run of each export.
//!
//! `first` also tells whether the writer has forgotten rows that the reader asks for. In one history
//! that happens only with an old acknowledgement, and the reader then has those rows.
//!
//! Every run has a reserved share that holds `RESERVED_ROWS` of the longest values. Most values are
//! short, and the room that they leave goes to catching up.

pub(crate) mod ages;
mod encoding;
mod receivers;
mod senders;

pub use receivers::Receivers;
pub use senders::Senders;

use crate::rows::longest_row;
use ages::STAMPS_BYTES;
use alloc::vec::Vec;
use port::bytes::MAX_VARINT;
use serde::{Deserialize, Serialize};

const RESERVED_ROWS: usize = 4;
/// The count of a run's rows is one byte. This count stands for no rows, and the stamps of earlier ones.
const ONLY_STAMPS: u8 = u8::MAX;
/// Of a digest. Rows of another history fail every later check too, each by other bits.
const CHECK_BYTES: usize = size_of::<u32>();
pub const ACK_BYTES: usize = 4 * MAX_VARINT;

#[inline]
pub fn reserved_bytes(width: usize) -> usize {
    MAX_VARINT + 1 + RESERVED_ROWS * longest_row(width) + trailer_bytes(width)
}

/// A row without values has no age, and is the same in every history.
#[inline(always)]
fn trailer_bytes(width: usize) -> usize {
    if width == 0 { 0 } else { CHECK_BYTES + STAMPS_BYTES }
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
