//! The controller and the feeder, as pure state machines: no clock, socket or file.
//!
//! A value's way through a controller: `feeder` or `field` offers it, `process_io` takes the offer,
//! `engine` latches it and fires the stages that read it, `appender` has the log commit it with their outputs,
//! and `link` shows their rows to other controllers, whom the `gate` keeps from using them until that commit.
//! `offer` and `entry` are formats. `controller` states the order of a trigger.

#![cfg_attr(not(test), no_std)]
#![cfg(not(all(test, feature = "channel-b")))]

extern crate alloc;

pub mod age;
pub mod command;
pub mod entry;
pub mod field;
pub mod gate;
pub mod health;
pub mod knobs;
pub mod wiring;

pub use controller::{Controller, Witnessed};
pub use feeder::{Feeder, MAX_QUEUED_SETS, Refused, Supply};
pub use image::{ControllerImage, FeederImage, LogColumns, RecorderImage};
pub use program_parts::{ProgramPart, ROTATION};
pub use quorum::{Claim, Instance, Lacks};
pub use restraint::{Barred, MAX_GROUPS, Restraint};
pub use start::{Committed, Start, tally};

mod absence;
mod appender;
mod audit;
mod commit_time;
mod controller;
mod engine;
mod feeder;
mod homing;
mod image;
mod inviter;
mod link;
mod offer;
mod probe;
mod process_io;
mod program_parts;
mod restraint;
mod ring;
mod routes;
mod rows;
mod running;
mod scalar;
mod snapshots;
mod start;

/// Asks the cache for a queue's items, and for the place of the next unless the queue wraps round there.
#[inline(always)]
fn warm_queue<T>(queue: &alloc::collections::VecDeque<T>) {
    let items = queue.as_slices().0;
    port::cache::warm(items);
    port::cache::warm_at(items, items.len());
    port::cache::warm_at(items, items.len().wrapping_add(1));
}
