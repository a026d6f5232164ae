//! What a medium is told at its start.

use crate::Error;
use crate::clock::Clock;
use net::{Directory, Endpoint, Host, Key, Tenure};
use port::{Layout, NodeId};
use protocol::field::Shape;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

/// It holds its host's private key, so its file must be readable by its owner only.
#[derive(Clone, Serialize, Deserialize)]
pub struct Config {
    pub run: u64,
    pub key: Key,
    pub clock: Clock,
    /// Unique in the run.
    pub segment: u32,
    /// This medium, as its peers reach it.
    pub endpoint: Endpoint,
    /// Where the socket is bound.
    pub listen: SocketAddr,
    /// The hosts' addresses and public keys. This host's own tenure is the one in `hosts`.
    pub directory: Directory,
    /// The file through which a supervisor reads counts and sets cuts. It belongs with the ports.
    pub panel: PathBuf,
    pub ports: Vec<Attached>,
    /// The segments that share cells with this one, and its next hops.
    pub peers: Vec<Peer>,
}

/// A port on this segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attached {
    pub node: NodeId,
    pub path: PathBuf,
    pub layout: Layout,
    /// The port that a controller shares with its drivers, who are given its recorders' receipts there.
    pub lamps: Option<(PathBuf, Shape)>,
}

/// Another segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    pub segment: u32,
    pub endpoint: Endpoint,
    /// Its nodes, or at least those that share a cell with this segment.
    pub nodes: Vec<NodeId>,
    /// If datagrams go straight to it.
    pub next_hop: Option<NextHop>,
    /// Unless its own frames are in those: two routes, each with the segments of its one or two
    /// relays, from here on. Frames come back the same way.
    pub routes: Option<[Vec<u32>; 2]>,
    /// Writers here and readers there, in order, whose cells wait for no period.
    pub prompt: Vec<(NodeId, NodeId)>,
    #[serde(default)]
    pub copies: Copies,
}

/// Receipts that go straight from a recorder's medium to that of a far writer's readers, which then makes the proofs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    /// The writer of each that goes to the peer, and of each that comes from it. Both ends have them in one order.
    pub outgoing: Vec<NodeId>,
    pub incoming: Vec<NodeId>,
    /// The writers here, in order, whose proofs the peer makes itself.
    pub unannounced: Vec<NodeId>,
}

impl Peer {
    /// A peer that is reached directly, between hosts with time to spare.
    pub fn direct(segment: u32, endpoint: Endpoint, nodes: Vec<NodeId>) -> Self {
        let next_hop = NextHop { period: Duration::ZERO, is_relayed_to: false, repeats: true, follows_recorder: false };
        Self {
            segment,
            endpoint,
            nodes,
            next_hop: Some(next_hop),
            routes: None,
            prompt: Vec::new(),
            copies: Copies::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub struct NextHop {
    /// The least time between two sendings, if that is more than a refresh.
    pub period: Duration,
    /// Whether other media's frames may be passed on to it.
    pub is_relayed_to: bool,
    /// Whether both hosts can afford to send each cell twice while the network loses some.
    pub repeats: bool,
    /// Whether it also has a turn at each step of a recorder here, so that entries and receipts leave together.
    #[serde(default)]
    pub follows_recorder: bool,
}

/// Who serves a segment, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Station {
    pub segment: u32,
    /// Of the segment's host.
    pub tenure: Tenure,
    pub key: Key,
    /// None while the host's name does not resolve.
    pub address: Option<SocketAddr>,
}

impl Station {
    pub fn new(segment: u32, host: &Host, address: Option<SocketAddr>) -> Self {
        Self { segment, tenure: host.tenure(), key: host.key, address }
    }
}

impl Config {
    /// A segment's station as far as the configuration gives it, with no look-up.
    pub(super) fn station(&self, segment: u32, endpoint: Endpoint) -> Result<Station, Error> {
        let host = self.directory.hosts.get(&endpoint.host).ok_or(Error::NoHost(endpoint.host))?;
        let address = host.authority(endpoint.port).parse().ok();
        Ok(Station::new(segment, host, address))
    }
}
