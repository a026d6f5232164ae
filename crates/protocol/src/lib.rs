//! The controller and the feeder, as pure state machines.
