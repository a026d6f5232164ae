//! What clients know of a cluster.

use net::Endpoint;
use serde::{Deserialize, Serialize};
use trace::Column;

pub use field::catalogue::STANDBY_SUFFIX;

/// Everything about a cluster that stays the same for its whole life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub run: u64,
    /// Whether this is a run on one machine, whose recorders' disks are in its directory.
    pub local: bool,
    /// In the order of the model's columns.
    pub inputs: Vec<Input>,
    pub streams: Vec<Stream>,
    /// Fault n stands for `sites[n - 1]`.
    pub sites: Vec<Site>,
    /// Controllers come first, so controller n is `nodes[n]`.
    pub nodes: Vec<Node>,
    pub zones: Vec<[Service; 3]>,
    pub feeders: Vec<Service>,
    /// How many hosts there are. Their numbers have gaps where hosts were retired.
    pub hosts: u32,
    pub blocks: u32,
    pub bound_hz: f64,
    /// In the order of their controllers.
    pub standbys: Vec<StandbyNode>,
    /// The text of a placement file that puts everything where this plan has it.
    pub placement: Option<String>,
    /// From the past, as [`crate::past::Past::gaps`] gives them.
    #[serde(skip)]
    pub gaps: std::collections::BTreeMap<usize, std::ops::Range<u64>>,
}

/// A controller's second instance.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StandbyNode {
    pub controller: u32,
    /// A position in [`Manifest::nodes`].
    pub node: u32,
    /// A position in [`Manifest::feeders`], if the controller has inputs.
    pub feeder: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Input {
    pub column: Column,
    pub controller: u32,
    pub zone: u32,
    /// A position in [`Manifest::feeders`].
    pub feeder: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub column: Column,
    pub controller: u32,
    pub zone: u32,
}

/// A place in the model where a value can become undefined, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub file: String,
    pub line: u32,
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub host: u32,
    /// The segment whose medium serves the node, or that the node is the medium of.
    pub segment: u32,
    /// For controllers and recorders.
    pub zone: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Controller,
    Medium,
    Recorder,
    Feeder,
    Standby,
}

impl Role {
    pub const ALL: [Self; 5] =
        [Self::Controller, Self::Standby, Self::Medium, Self::Recorder, Self::Feeder];

    /// Whether the node is either instance of a controller.
    pub fn fires(self) -> bool {
        matches!(self, Self::Controller | Self::Standby)
    }

    pub fn plural(self) -> &'static str {
        match self {
            Self::Controller => "controllers",
            Self::Standby => "standbys",
            Self::Medium => "media",
            Self::Recorder => "recorders",
            Self::Feeder => "feeders",
        }
    }
}

/// A node that answers HTTP.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Service {
    pub name: String,
    pub endpoint: Endpoint,
}
