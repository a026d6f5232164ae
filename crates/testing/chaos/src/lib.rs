//! Breaks a real cluster under load, records what its clients sent and saw, and checks that record.
//!
//! ```text
//! faults --> cluster <--> clients --> record (files) --> check --> Report
//! ```
//!
//! The check reads the record and nothing else, so it can be repeated later or elsewhere. It knows
//! the model and the reference, and nothing of the plan or the protocol. No verdict depends on
//! speed unless that is asked for, except that streams must move again within [`PATIENCE`].

pub mod check;
mod clients;
mod damaged;
mod driven;
mod failing_disk;
mod faults;
mod kinds;
pub mod memory;
mod options;
mod program;
pub mod record;
mod report;
mod session;
mod shape;
mod subject;
mod tracee;
mod unsynced;
mod verdicts;
mod vitals;
mod wait;
mod wiring;

pub use check::{Promise, Speed, check};
pub use driven::Driven;
pub use faults::Campaign;
pub use kinds::Fault;
pub use options::{Launch, Options};
pub use report::Report;
pub use session::{observe, torment};
pub use wait::PATIENCE;

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is not empty; choose another directory", .0.display())]
    Occupied(PathBuf),
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: String },
    #[error("`lockstep {command}` failed: {message}")]
    Command { command: String, message: String },
    #[error("the supervisor did not carry out an order: {0}")]
    Order(#[from] net::Error),
    #[error("the run refused to start: {0}")]
    OldDisks(String),
    #[error("cannot trace a recorder's writes, which needs the right to debug it: {0}")]
    Trace(io::Error),
    #[error("gave up waiting until {0}")]
    Impatient(String),
    #[error(transparent)]
    Model(#[from] lustre::Error),
    #[error(transparent)]
    Cluster(#[from] deploy::Error),
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

type Result<T, E = Error> = std::result::Result<T, E>;
