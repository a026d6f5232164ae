//! What a host's supervisor answers. Bodies are JSON.

use crate::Role;
use net::Endpoint;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// `GET`: a [`HostStatus`].
pub const NODES: &str = "/v1/nodes";
/// `GET`: a list of [`ControllerHealth`].
pub const HEALTH: &str = "/v1/health";
/// `POST` an [`Order`]: answers, once it is carried out, with the nodes' [`NodeStatus`]es.
pub const ORDER: &str = "/v1/order";
/// `POST`: ends the host's share of the run.
pub const STOP: &str = "/v1/stop";
/// `GET`: a stream that is silent until the run ends, and then sends one line. From that line on
/// nothing more is saved, and the recorders stay up until every such stream has been closed by
/// its client, or for [`LINGER`] at most.
pub const ENDING: &str = "/v1/ending";

pub const LINGER: std::time::Duration = std::time::Duration::from_secs(10);

pub fn supervisor(host: u32) -> Endpoint {
    Endpoint { host, port: 0 }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStatus {
    pub host: net::Host,
    pub pid: u32,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    /// None while the node is down.
    pub pid: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// Whether the process is stopped by a signal.
    pub paused: bool,
    /// Whether an order has cut the node off from the medium.
    pub cut: bool,
    pub restarts: u32,
    /// How the node last ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_exit: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControllerHealth {
    pub controller: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub action: Action,
    pub nodes: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Ends the node if it is running, and starts it.
    Restart,
    /// Kills the node as a crash would, so that it is restarted unless restarts are off.
    Kill,
    /// Kills the node and keeps it down until `Restart`.
    Hold,
    Pause,
    Resume,
    /// The medium stops carrying what the node writes, what it samples, or both.
    Cut {
        outgoing: bool,
        incoming: bool,
    },
    Heal,
}
