//! The medium.

mod config;

pub use config::{Attached, Config, Peer, Station};
