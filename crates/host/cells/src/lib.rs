//! Wait-free cells in shared memory.
//!
//! A *port* is a mapped file with one node's cells. The node writes the outgoing ones and samples
//! the incoming ones; its medium does the opposite. Whoever comes first creates the file, since
//! all zeros is a port with empty cells. Keep ports on a memory file system such as `/dev/shm`:
//! on a disk, write-back can hold up a store.

mod bank;
mod cell;
pub mod chime;
mod claim;
pub mod code;
mod driver;
mod file;
mod fuse;
mod heir;
pub mod lock;
pub mod priority;
pub mod punctual;
pub mod ration;
mod sides;
mod unread;

pub use bank::Place;
pub use driver::DriverSide;
pub use file::Error;
pub use sides::{MediumSide, NodeSide, Observer};
pub use unread::{since_last_bytes, unread_bytes};

/// The atomics under [`cell`]. The loom test supplies its own.
mod sync {
    pub use std::sync::atomic::{AtomicU64, fence};
}
