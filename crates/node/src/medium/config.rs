//! What a medium is told at its start.

use crate::clock::Clock;
use port::{Layout, NodeId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::PathBuf;

/// It holds the deployment's key, so its file must be readable by its owner only.
#[derive(Clone, Serialize, Deserialize)]
pub struct Config {
    pub run: u64,
    pub key: [u8; 32],
    pub clock: Clock,
    /// This medium, as its peers reach it.
    pub station: Station,
    /// Where the socket is bound.
    pub listen: SocketAddr,
    /// The file through which a supervisor reads counts and sets cuts. It belongs with the ports.
    pub panel: PathBuf,
    pub ports: Vec<Attached>,
    /// Other segments. Those that share no cell with this one are ignored.
    pub peers: Vec<Peer>,
}

/// Who serves a segment, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Station {
    /// Unique in the run.
    pub segment: u32,
    /// The generation of the segment's host. A higher one replaces a lower one for good.
    pub generation: u32,
    pub address: SocketAddr,
}

/// A port on this segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attached {
    pub node: NodeId,
    pub path: PathBuf,
    pub layout: Layout,
}

/// Another segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    pub station: Station,
    /// Its nodes, or at least those that share a cell with this segment.
    pub nodes: Vec<NodeId>,
}
