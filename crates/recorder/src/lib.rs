//! The recorder process: disk, peers and history.

pub mod api;
