//! The `lockstep` binary on real processes. Time limits here only turn a hang into a failure.

mod ages;
mod console;
mod copies;
mod counts;
mod cursors;
mod diagnosis;
mod endings;
mod events;
mod far;
mod fixture;
mod histories;
mod hosts;
mod hygiene;
mod images;
mod late_sets;
mod one_host;
mod readers;
mod resume;
mod retyping;
mod rollback;
mod shadows;
mod storage;
mod streams;
#[path = "../support/mod.rs"]
mod support;
