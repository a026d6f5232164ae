//! The recorder process: disk, peers and history.

pub mod api;
mod error;
pub mod journal;

pub use error::Error;
