//! The rules of any directory: its files' names and bytes, its lock, and the step from one plan to the next.

pub mod birth;
pub mod handover;
pub mod inventory;
pub mod litter;
pub mod lock;
pub mod names;
pub mod post;
pub mod stored;
