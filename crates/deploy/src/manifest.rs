//! What a client learns from `--dir`, which is a run's directory or a client bundle.

use crate::{Error, stored};
use net::{Endpoint, Network};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use trace::Column;

pub(crate) const MANIFEST: &str = "manifest.bin";
pub(crate) const MODEL: &str = "model.bin";
pub(crate) const NETWORK: &str = "network.json";
pub(crate) const MOVES: &str = "moves.json";

/// A cluster as its clients see it, whether or not it runs.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub dir: PathBuf,
    pub manifest: Manifest,
    /// With a client's credentials.
    pub network: Network,
}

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
    /// How many hosts there are. Each has a supervisor, at [`crate::api::supervisor`].
    pub hosts: u32,
    pub blocks: u32,
    pub bound_hz: f64,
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
#[derive(Clone, Debug, Serialize, Deserialize)]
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
}

/// A node that answers HTTP.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Service {
    pub name: String,
    pub endpoint: Endpoint,
}

/// The model as it was when the run began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelText {
    pub main: String,
    /// The name and text of the model's file, then of each file that it includes.
    pub files: Vec<(String, String)>,
}

/// Where inputs come from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputMode {
    File(PathBuf),
    Random,
    /// They start at their type's zero and follow `set`.
    Manual,
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Self, Error> {
        if !dir.join(MANIFEST).exists() {
            return Err(Error::NoRun(dir.into()));
        }
        let mut network = read_network(dir)?;
        network.credentials = network.credentials.of_client();
        Ok(Self { dir: dir.into(), manifest: stored::read(&dir.join(MANIFEST))?, network })
    }

    pub fn client(&self) -> Result<net::Client, Error> {
        Ok(net::Client::new(&self.network)?)
    }

    pub fn model(&self) -> Result<ModelText, Error> {
        stored::read(&self.dir.join(MODEL))
    }
}

pub(crate) fn read_network(dir: &Path) -> Result<Network, Error> {
    let mut network: Network = stored::read_json(&dir.join(NETWORK))?;
    network.directory.moves = Some(dir.join(MOVES));
    Ok(network)
}
