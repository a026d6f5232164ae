//! The files of a run or a deployment, as its hosts and clients read them. `provision` makes them.
//!
//! ```text
//! Manifest ------------------------------> Cluster   (what clients open)
//! a Share for each host --> HostBundle --> Config    (what a node loads)
//! ```

pub mod api;
pub mod areas;
mod birth;
pub mod change;
mod cluster;
pub mod disk;
mod error;
pub mod events;
pub mod faults;
mod field;
mod fingerprints;
pub mod gathered;
pub mod handover;
pub mod host;
mod imprint;
pub mod inventory;
mod leaders;
pub mod links;
pub mod litter;
mod lock;
mod manifest;
mod model_text;
pub mod moves;
pub mod names;
mod opening;
pub mod outline;
pub mod past;
pub mod plan_info;
pub mod released;
mod settings;
pub mod share;
pub mod starts;
mod steps;
pub mod stopped;
pub mod stored;
pub mod upgrade;
mod witness;

pub use birth::Birth;
pub use cluster::{Cluster, Form};
pub use disk::DiskStanding;
pub use error::{At, Error};
pub use field::FieldSettings;
pub use handover::Handover;
pub use host::{Config, HostBundle};
pub use imprint::Imprint;
pub use leaders::Pair;
pub use lock::DirLock;
pub use manifest::{
    Input, Manifest, Node, Role, STANDBY_SUFFIX, Service, Site, StandbyNode, Stream,
};
pub use model_text::ModelText;
pub use opening::Opening;
pub use plan_info::PlanInfo;
pub use quorum::Instance;
pub use settings::{InputMode, Settings};
pub use stopped::ZoneDisks;
pub use stored::read;
pub use witness::Witness;
