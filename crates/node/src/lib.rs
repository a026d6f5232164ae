//! The controller, medium and feeder processes.

pub mod clock;
pub mod feeder;
pub mod medium;
