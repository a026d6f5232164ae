//! The `lockstep` binary on real processes. Time limits here only turn a hang into a failure.

mod ages;
mod alarms;
mod commands;
mod console;
mod copies;
mod counts;
mod cursors;
mod diagnosis;
mod endings;
mod events;
mod far;
mod faulty_machines;
mod feed;
mod fixture;
mod histories;
mod hosts;
mod hygiene;
mod images;
mod liar;
mod one_host;
mod readers;
mod resume;
mod retyping;
mod rollback;
mod salvage;
mod shadows;
mod small_machine;
mod storage;
mod streams;
#[path = "../support/mod.rs"]
mod support;
