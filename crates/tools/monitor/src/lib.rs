//! What an operator sees: the cause of a stall, the live page, and the public HTTP API.
//!
//! ```text
//! supervisors, recorders --Surveyor--> Survey --Diagnosis--> Status, Why --> CLI, HTTP
//!                                                   \--> Frame, metrics --> HTTP, page
//! ```
//!
//! It is a client like any other. It reads what controllers write anyway, so none ever waits for it.

mod diagnosis;
mod events;
mod frame;
mod http;
mod links;
mod map;
mod metrics;
mod overview;
mod readings;
mod redundancy;
mod status;
mod survey;
mod why;

pub use diagnosis::Diagnosis;
pub use events::{Event, Events, Grouping, Lacks};
pub use http::{Console, RailwayConsole};
pub use overview::Overview;
pub use status::Status;
pub use survey::{Saved, Survey, Surveyor};
pub use why::Why;
