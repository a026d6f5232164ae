//! Decides which node of a plan runs where, and writes the files that [`deploy`] reads.
//!
//! ```text
//! Planned --blueprint--> a Manifest for clients, and a Share for each host
//! ```
//!
//! [`RunDir`] keeps both halves in one directory, for a run on one machine. [`bundles`] writes them
//! apart, for the hosts of a [`Deployment`].

pub mod areas;
mod arrangement;
mod begin;
mod blueprint;
pub mod bundles;
mod charter;
mod deployment;
mod feed;
mod layout;
mod local;
mod losses;
mod next_plan;
pub mod operators;
mod plan_info;
mod ports;
mod recipe;
pub mod repair;
mod replacement;
mod revocation;
mod roster;
mod run_options;

pub use arrangement::Arrangement;
pub use begin::begin;
pub use blueprint::{Blueprint, Planned};
pub use deployment::Deployment;
pub use local::{Origin, RunDir};
pub use losses::Losses;
pub use next_plan::NextPlan;
pub use recipe::Recipe;
pub use replacement::replace;
pub use revocation::{OldMachine, Parting, Revocation};
pub use roster::Roster;
pub use run_options::RunOptions;
