//! History in files that never change, named by their hashes.
//!
//! ```text
//! a zone's chain:   1 <- 2 <- 3 <- 4 <- 5      each volume has the next ticks of every column
//!                        ^---------'    |
//!                                  ^----'      and links to earlier ones by name
//! ```
//!
//! A name stands for a volume and for all that it links to. A [`Shelf`] stores a volume only after
//! those, so a copy that is cut short goes on where it was. [`Shelf::fetch`] is the one way in which
//! volumes are copied: to repair a disk, to move a recorder, to back up, and to hand out a plan.
//! Whoever is about to rely on a copy reads it first, with [`Shelf::secure`]. A [`Library`] reads
//! from whichever copy is sound.
//!
//! History may have a *floor*: a tick below which it has been dropped. A name says how far its volume
//! reaches, so a link that leads below the floor is known as such without being followed.

mod chain;
mod columns;
mod commands;
mod file;
mod inventory;
mod library;
mod lulls;
mod mending;
mod shelf;
mod sources;
mod sum;
mod summary;

pub use chain::{Contents, Cut, Head, Marks};
pub use columns::{Column, Extent, Run, Stop};
pub use commands::{Command, Commands};
pub use file::{Name, Volume};
pub use inventory::Inventory;
pub use library::{Latch, Library};
pub use lulls::{Earlier, Lull, Lulls};
pub use shelf::{Shelf, walk};
pub use sources::{PEER_ROUTE, ROUTE, Sources, serve};
pub use sum::Sum;
pub use summary::{Excerpt, Summary};

use std::path::{Path, PathBuf};

/// The version of a volume's bytes. Raise it with any change to them, unless that only appends what an
/// earlier reader passes over. A recorder's journal and log entries have a version of their own.
pub const FORMAT: u32 = 5;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Every place that should have a copy has answered.
    #[error("every copy of volume {0} is missing or damaged")]
    Lost(Name),
    #[error("no sound copy of volume {name} is within reach: {cause}")]
    Unreachable { name: Name, cause: net::Error },
    #[error("{column:?} has no tick {tick} in the volumes of {head}")]
    NoTick { head: Name, column: Column, tick: u64 },
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: std::io::Error },
}

fn at(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    |cause| Error::File { path: path.into(), cause }
}
