//! A single-writer log on three recorders, as pure state machines: no clock, socket or file.
//!
//! A controller holds a [`Writer`], and each of its zone's recorders a [`Recorder`] and a
//! [`Store`]. Writers and recorders talk through cells, and recorders also exchange [`Request`]s
//! and [`Reply`]s. Any sample or message may be lost, repeated or of any age. Comments cite the
//! rules by their numbers, of which `docs/internals/log.md` has an index.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;
#[cfg(test)]
extern crate self as quorum;

#[macro_use]
mod rules;

mod address;
mod beat;
mod chain;
mod checksum;
mod claim;
mod entry;
mod entry_cells;
mod epoch;
mod era;
mod frames;
mod lineage;
mod memory;
mod message;
mod note;
mod proof;
mod recorder;
mod recover;
mod standing;
mod store;
mod suspects;
mod tail;
#[cfg(test)]
mod tests;
mod wiring;
mod writer;

pub use address::Address;
pub use chain::{Digest, Prefix};
pub use checksum::checksum;
pub use claim::Claim;
pub use entry::{Entry, MAX_ENTRY};
pub use epoch::{Epoch, EraTag, Instance};
pub use era::auditor::{Audit, Auditor, Finding, Findings, LogEnd, Replay, Step};
pub use era::ending::{Setback, settle_ending};
pub use era::reason::{Cause, Reason, Sign};
pub use lineage::{Ending, Lineage};
pub use memory::{DiskFault, MemoryStore};
pub use message::{MAX_MESSAGE, Reply, Request};
pub use note::{Lacks, Lamps, Note, Timing, Unheard};
pub use proof::{Position, Proof, Receipt, Tip, TipName};
pub use recorder::{ABSENCE, Done, Job, Recorder, RecorderPhase, Tuning, longest_time_out};
pub use recover::{RecoverError, StoppedZone, recover, recover_linked};
pub use standing::{Machine, Standing, is_written_off, write_off_holders};
pub use store::{Batch, Change, DiskMeta, LogMeta, Store, elect_standbys, founding};
pub use wiring::{
    CONTROL_BYTES, Limits, Link, PeerLink, RECEIPTS_BYTES, RUN_BYTES, RecorderWiring, STATUS_BYTES,
    StandbyLink, WriterWiring, receipt_cells,
};
pub use writer::{Event, Writer, WriterPhase};

/// How many recorders a zone has. Each is named by its seat: 0, 1 or 2.
pub const SEATS: usize = 3;
