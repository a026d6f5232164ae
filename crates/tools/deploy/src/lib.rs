//! The files of a run or a deployment, as its hosts and clients read them. `provision` makes them.
//!
//! ```text
//! Manifest ------------------------------> Cluster   (what clients open)
//! a Share for each host --> HostBundle --> Config    (what a node loads)
//! ```

pub mod api;
pub mod change;
mod client;
mod directory;
mod error;
pub mod events;
mod history;
pub mod host;
mod notes;
mod plan;
pub mod released;
pub mod upgrade;

pub use client::cluster::{Cluster, Form};
pub use client::imprint::Imprint;
pub use client::leaders::Pair;
pub use client::{gathered, moves, stopped, survivors};
pub use directory::birth::Birth;
pub use directory::lock::DirLock;
pub use directory::{handover, inventory, litter, names, post, stored};
pub use disk::DiskStanding;
pub use error::{At, Error};
pub use handover::Handover;
pub use history::{outline, past, periods};
pub use host::{Config, HostBundle};
pub use notes::witness::Witness;
pub use notes::{disk, faults, starts};
pub use plan::field::FieldSettings;
pub use plan::manifest::{
    Input, Manifest, Node, Role, STANDBY_SUFFIX, Service, Site, StandbyNode, Stream,
};
pub use plan::model_text::ModelText;
pub use plan::opening::Opening;
pub use plan::settings::{InputMode, Settings};
pub use plan::ties::Ties;
pub use plan::{alarms, areas, links, plan_info, safety, share, steps};
pub use plan_info::PlanInfo;
pub use quorum::Instance;
pub use stopped::ZoneDisks;
pub use stored::read;
