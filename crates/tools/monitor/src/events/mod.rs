//! What has happened to a run, put together from what each host has observed.
//!
//! One host sees a leader fail, and another sees its standby take over. `events`, `status` and the page all
//! get their lists from [`Events::of`], and differ only in how many observations they give it.

mod causes;
mod context;
mod delays;
mod doubts;
mod event;
mod falls;
mod faults;
mod field;
mod follow;
mod gaps;
mod groups;
mod hosts;
mod leads;
mod leaps;
mod list;
mod models;
mod notices;
mod orders;
mod places;
mod read;
mod saved;
mod sets;
mod stalls;
mod story;
mod takeovers;
#[cfg(test)]
mod tests;
mod timeline;
mod words;

pub(crate) use context::Context;
pub(crate) use event::local_time;
pub use event::{Event, Events};
pub use groups::Grouping;
pub(crate) use models::Models;
pub use read::Lacks;
pub(crate) use takeovers::TAKEOVER_CAUSES;
pub(crate) use words::{controller_of, first_and_more, place};
