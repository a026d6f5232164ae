//! What a state machine sees of its cells, and the bytes in them.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

pub mod annex;
pub mod bytes;
pub mod cache;
mod kept;
mod layout;
mod sealed;
mod seals;

use core::ops::Range;
pub use kept::Kept;
pub use layout::{Cell, Layout, NodeId};
pub use sealed::Sealed;
pub use seals::{SEAL_BYTES, Seals, hash, put_sample};

/// Builds with the same number run side by side. Builds with different numbers refuse each other's requests and hear
/// nothing of each other's cells. `scripts/record-protocol` raises it when a message has changed.
pub const PROTOCOL: u32 = 8;

/// The most that a state machine may write in one cell. With its seal, the cell's number and a
/// datagram's header and tag, it fits 1,200 bytes.
pub const MAX_PAYLOAD: usize = 1_120;
/// The same with its seal.
pub const MAX_SAMPLE: usize = SEAL_BYTES + MAX_PAYLOAD;

/// The most full cells that a medium sends to one other medium in a tick.
pub const MAX_CELLS_A_TICK: usize = 640;

/// Raw cells, numbered as in a [`Layout`]. No call waits or allocates.
pub trait Cells {
    /// Whether incoming `cell` may have been written since it was last read.
    fn changed(&self, cell: usize) -> bool;
    /// A bit for each of these incoming `cells`, of which there are up to 64, that has [changed](Self::changed).
    /// They are about to be read.
    fn changes(&self, cells: Range<usize>) -> u64 {
        cells.rev().fold(0, |bits, cell| bits << 1 | u64::from(self.changed(cell)))
    }
    /// Asks the processor's cache for incoming `cell`.
    fn warm_incoming_cell(&self, _cell: usize) {}
    /// Copies the latest contents of incoming `cell` and returns their length; 0 if there are none.
    fn read(&mut self, cell: usize, into: &mut [u8]) -> usize;
    fn write(&mut self, cell: usize, bytes: &[u8]);
    /// As [`Self::read`], for an outgoing cell.
    fn read_back(&self, _cell: usize, _into: &mut [u8]) -> usize {
        0
    }
    /// Between two triggers. Says whether the cells' own tables are intact, if it is to be thorough.
    fn check(&mut self, _is_thorough: bool) -> bool {
        true
    }
}

/// Cells whose samples are known to come whole from their writer in this run. A sample may still
/// be of any age, also older than the one before, and from any boot of the writer.
pub trait Port {
    /// Whether incoming `cell` may have been written since it was last sampled.
    fn changed(&self, cell: usize) -> bool;
    /// The latest sample of incoming `cell`, unless it is empty, torn, damaged or foreign.
    fn sample(&mut self, cell: usize) -> Option<&[u8]>;
    /// Shows `payload` in outgoing `cell`. Showing what is already there costs no write.
    fn show(&mut self, cell: usize, payload: &[u8]);
    /// As [`Self::sample`], and the sample's [annex](annex), whatever its seal.
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        (self.sample(cell), &[])
    }
    /// As [`Self::show`]. The [annex](annex) must follow from the payload, and may be lost.
    fn show_with_annex(&mut self, cell: usize, payload: &[u8], _annex: &[u8]) {
        self.show(cell, payload);
    }
    /// As [`Self::show`], for each of the `cells`.
    fn show_in_each(&mut self, cells: &[usize], payload: &[u8]) {
        cells.iter().for_each(|&cell| self.show(cell, payload));
    }
    /// The first of these incoming `cells` that has [changed](Self::changed).
    fn first_changed(&self, mut cells: Range<usize>) -> Option<usize> {
        cells.find(|&cell| self.changed(cell))
    }
    /// Asks the processor's cache for what a sample of incoming `cell` takes.
    fn warm_sample(&self, _cell: usize) {}
    /// What outgoing `cell` shows, whoever wrote that, if the port can tell.
    fn recall(&mut self, _cell: usize) -> Option<&[u8]> {
        None
    }
    /// From now on, a sample from a controller counts only if that was in the same era.
    fn enter_era(&mut self, _era: [u8; 8]) {}

    /// The latest sample, if the cell has changed.
    fn news(&mut self, cell: usize) -> Option<&[u8]> {
        if self.changed(cell) { self.sample(cell) } else { None }
    }
}
