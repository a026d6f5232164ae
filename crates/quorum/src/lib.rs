//! A single-writer log on three recorders, as pure state machines.
