//! What a plan says, to its clients and to each of its hosts.

pub mod alarms;
pub mod areas;
pub mod field;
pub mod links;
pub mod manifest;
pub mod model_text;
pub mod opening;
mod patterns;
pub mod plan_info;
pub mod safety;
pub mod settings;
pub mod share;
pub mod steps;
pub mod ties;
