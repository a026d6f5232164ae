//! What a client does with a cluster: follow, export and verify its streams, and set its inputs.
//!
//! Every call but those of a [`feed`] blocks its thread, so async code calls it through `spawn_blocking`.

mod archive;
mod columns;
mod disks;
pub mod ending;
mod error;
pub mod export;
pub mod feed;
mod gaps;
mod libraries;
pub mod moment;
mod outvoted;
pub mod replay;
pub mod rows;
mod set;
mod signal;
pub mod timeline;
pub mod verify;
pub mod watch;

pub use archive::{Archive, Detail};
pub use columns::{describe_stop, find_input, find_stream};
pub use error::Error;
pub use gaps::{Gaps, gaps};
pub use libraries::Libraries;
pub use net::at_once;
pub use set::{CommandLog, Doubt, Latched, Setter};
pub use signal::Signal;
pub use watch::legend::find_signal;

/// How long a running recorder gets to learn of a commit that a controller has already acted on.
pub const COMMIT_SPREAD: std::time::Duration = std::time::Duration::from_millis(50);
