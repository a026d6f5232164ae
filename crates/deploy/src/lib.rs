//! Which node runs where, and the files that it starts from.

pub mod api;
mod error;
mod manifest;
mod stored;

pub use error::Error;
pub use manifest::{
    Cluster, Input, InputMode, Manifest, ModelText, Node, Role, Service, Site, Stream,
};
