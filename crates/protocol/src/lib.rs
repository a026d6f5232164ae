//! The controller and the feeder, as pure state machines: no clock, socket or file.

pub mod entry;
pub mod health;

pub use feeder::{Feeder, MAX_QUEUED_SETS, Refused, Supply};
pub use image::FeederImage;

mod feed;
mod feeder;
mod image;
