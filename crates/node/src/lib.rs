//! The controller, medium and feeder processes.
