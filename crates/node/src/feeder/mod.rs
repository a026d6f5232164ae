//! The feeder.

pub mod api;
