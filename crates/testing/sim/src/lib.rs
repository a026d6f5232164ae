//! A seeded virtual-time cluster that drives the real protocol code.
//!
//! [`Cluster`] runs the controllers, recorders and feeders of any plan, and takes faults.
//! [`scenario::run`] makes a model, a fault phase and a healed phase from one seed, and checks each
//! promise.

pub mod check;
pub mod scenario;
pub mod traced;

pub use ages::{Stated, readings};
pub use carrier::{Carrier, Times};
pub use channels::Hardware;
pub use cluster::{Cluster, Setup};
pub use faults::Disk;
pub use field::Driver;
pub use images::Image;
pub use medium::{Noise, Sample, Traffic};
pub use reaction::reaction_ms;
pub use saved::{Column, Saved};
pub use track::{Inputs, SetRequest};

mod ages;
mod boot;
mod carrier;
mod changes;
mod channels;
mod cluster;
#[path = "../../../core/quorum/src/tests/even_fork.rs"]
mod even_fork;
mod faults;
mod field;
mod gates;
mod images;
mod medium;
mod reaction;
mod restores;
mod saved;
mod track;
mod transcript;

pub const MILLISECOND: u64 = 1_000_000;
pub const SECOND: u64 = 1_000 * MILLISECOND;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("output {output} differs from the reference at tick {tick}")]
    WrongValue { output: u32, tick: u64 },
    #[error("entry {index} of controller {controller}'s log has a gap or a repeat")]
    OutOfOrder { controller: u32, index: u64 },
    #[error("saved entry {index} of controller {controller}'s log has changed")]
    Changed { controller: u32, index: u64 },
    #[error("a recorder vouches for controller {controller}'s log without saved entry {index}")]
    Lost { controller: u32, index: u64 },
    #[error("input {input} has a value at tick {tick} that it was not given for that tick")]
    WrongInput { input: u32, tick: u64 },
    #[error("the command of request {request} is not latched {promise}")]
    Command { request: usize, promise: &'static str },
    #[error("output {output} reached tick {tick} sooner than its clock allows")]
    TooFast { output: u32, tick: u64 },
    #[error("input {input} was read for tick {tick} sooner than its clock allows")]
    ReadTooFast { input: u32, tick: u64 },
    #[error("output {output} is said to be younger at tick {tick} than its readings are")]
    TooYoung { output: u32, tick: u64 },
    #[error("{0:?} has allocated in a trigger while it was running or standing by")]
    Allocated(port::NodeId),
    #[error("an audit that replays the logs refuses sound disks")]
    Refused,
    #[error("{0} does not move although every node is up")]
    Stuck(String),
}
