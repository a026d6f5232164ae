//! What earlier plans have saved.

pub mod outline;
pub mod past;
pub mod periods;
