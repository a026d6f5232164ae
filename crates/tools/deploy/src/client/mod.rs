//! How a client opens a cluster, whether that runs or has stopped.

pub mod cluster;
pub mod gathered;
pub mod imprint;
pub mod leaders;
pub mod moves;
pub mod stopped;
pub mod survivors;
