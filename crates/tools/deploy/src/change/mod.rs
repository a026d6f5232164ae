//! What `change` asks of the hosts, and how one plan comes to follow another.
//!
//! ```text
//! Keep, Stage  ->  Hold K  ->  all is saved up to K  ->  Keep, Prime  ->  Decide  ->  Switch
//! `------ if `change` dies here, the old plan goes on -----------------'  `- an era -'
//! ```
//!
//! The recorders decide, by an era of all zones that ends the old plan's logs and names a [`Succession`].
//! A host may hear of that from `change`, from its own recorder or from any other host. It finds all
//! that it then needs in the volumes of the first zone's recorders.

pub mod crosscheck;
mod host;

pub(crate) use host::write_files;
pub use host::{Files, install_client, write_client};
pub use node::hold::{Limit, Ramp};
pub use protocol::MAX_GROUPS;

use crate::{Error, Opening};
use net::{Authority, Host, Network};
use quorum::Epoch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use volumes::{Name, Shelf, Sources, Volume};

/// A hold that is not renewed for this long ends.
pub const LEASE: Duration = Duration::from_secs(5);
/// The largest [`Step`]. One has the files of all hosts, with any input file.
pub const MAX_STEP_BYTES: usize = 2 << 30;

/// Says which change a step is of, and puts that change's steps in order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ballot {
    /// The plan that is to come.
    pub plan: u64,
    /// The attempt, and how often that attempt has altered its hold.
    pub round: (u32, u32),
}

/// Why a host has not taken a step.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("another change has taken this one's place")]
    Displaced,
    /// A [`Step::Decide`] has certainly failed.
    #[error("{0}")]
    NotDecided(String),
    /// The plan of a [`Step::Stage`] gives the host a port that it cannot bind.
    #[error("{0}")]
    NoPort(String),
    #[error("{0}")]
    Failed(String),
}

/// What a coordinator asks of a host, which takes part in one change at a time.
///
/// Postcard. The answer, in JSON, is a `Result` of the last plan that the host knows to be decided, or a [`Refusal`].
#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Ask,
    /// Fail unless this recorder's disk takes a write.
    Probe(String),
    /// Put a volume on a recorder's shelf, with all that it links to above the floor, which these hosts have.
    Keep {
        recorder: String,
        volume: Vec<u8>,
        floor: u64,
        sources: BTreeMap<u32, Host>,
        /// For the last volumes: fail unless that recorder of this plan has been started ahead.
        next: Option<u64>,
    },
    /// Make the disks of the plan with these files, and start its nodes ahead, in place of any other's. It
    /// waits while another change holds, and fails if more plans than `turn` have come before the host's.
    Stage {
        turn: usize,
        ballot: Ballot,
        files: Files,
        /// Of that plan, for a `stop` that comes meanwhile: all for a keeper, and otherwise the keepers.
        hosts: BTreeMap<u32, Host>,
        /// Those that the change goes on without.
        absent: BTreeSet<u32>,
        /// Those that get a recorder by it, and have none now. Any of them may yet fail this step.
        newly_seated: BTreeSet<u32>,
        /// The controllers whose standbys lead first.
        away: BTreeSet<u32>,
    },
    /// Instead of that, for a host that is left out: give its events to these, while they still let it.
    HandOver {
        turn: usize,
        ballot: Ballot,
        keepers: BTreeMap<u32, Host>,
    },
    /// Keeps the nodes that were started ahead. No controller of `plan` is to pass any `limit`, for a [`LEASE`].
    Hold {
        plan: u64,
        ballot: Ballot,
        limit: Option<Box<Limit>>,
    },
    /// Ends this plan's hold, and its nodes that were started ahead.
    Release(Ballot),
    /// Write the staged plan's opening, in case that plan is decided on. It is only to save
    /// time, so a host may ignore it. Its succession is no word of a decision.
    Prime(Ballot, Box<Arrival>),
    /// Have the recorder at this port connect to all others, for the next step.
    Connect(u16),
    /// Have the recorder at this port open the era, if each zone is still in the one that is given here, and the logs
    /// still have this [tally](protocol::tally).
    Decide {
        port: u16,
        succession: Succession,
        eras: Vec<Epoch>,
        tally: u64,
    },
    /// The era has opened.
    Switch(Box<Arrival>),
    /// The same for a host that is left out.
    Retire(Succession),
}

impl Step {
    pub fn succession(&self) -> Option<&Succession> {
        match self {
            Self::Decide { succession, .. } | Self::Retire(succession) => Some(succession),
            Self::Prime(_, arrival) | Self::Switch(arrival) => Some(&arrival.succession),
            _ => None,
        }
    }
}

/// One plan's taking over from another. Only `change` can make one, and hosts pass it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub plan: u64,
    /// How many plans came before.
    pub turn: usize,
    /// The hosts that this or an earlier change has left out.
    pub retired: BTreeSet<u32>,
    /// The volume with its [`Takeover`], and the hosts that keep that.
    pub takeover: Name,
    pub keepers: BTreeMap<u32, Host>,
    /// The authority's, over all the rest. A run on one machine has none.
    pub signature: Vec<u8>,
}

/// All that any host or client needs in order to follow a [`Succession`].
#[derive(Serialize, Deserialize)]
pub struct Takeover {
    /// The volumes with the [`Files`] of every host, and with those of a client.
    pub hosts: Name,
    pub client: Name,
    pub openings: BTreeMap<u32, Opening>,
    /// The bytes of its file.
    pub past: Vec<u8>,
}

/// What a host that has a plan's [`Files`] still needs at the switch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Arrival {
    pub succession: Succession,
    pub opening: Opening,
    /// What a second machine has worked out for that.
    pub digest: u128,
    /// If it has a client's files.
    pub past: Option<Vec<u8>>,
}

const CONTENTS: &str = "contents";

/// A volume of one value, which [`unpack`] gives back.
pub fn pack(value: &impl Serialize, links: Vec<Name>) -> Volume {
    let bytes = postcard::to_stdvec(value).expect("a vector has room");
    Volume::of_files(&[(CONTENTS.into(), bytes)].into(), links)
}

fn contents<T: DeserializeOwned>(volume: &Volume) -> Option<T> {
    postcard::from_bytes(&volume.files().remove(CONTENTS)?).ok()
}

impl Takeover {
    pub fn of(volume: &Volume) -> Option<Self> {
        contents(volume)
    }
}

fn unpack<T: DeserializeOwned>(sources: &Sources, name: Name) -> Result<T, Error> {
    let value = contents(&sources.volume(name)?);
    value.ok_or_else(|| Error::Refused(format!("another version of lockstep made volume {name}")))
}

/// A machine's network, with some hosts that it may not know.
pub fn reaching(network: &Network, hosts: &BTreeMap<u32, Host>) -> Network {
    let mut network = network.clone();
    crate::moves::merge(&mut network.directory.hosts, hosts.clone());
    network
}

/// A machine's shelves, and then some hosts.
pub fn sources(shelves: Vec<Shelf>, network: &Network, hosts: &BTreeMap<u32, Host>) -> Sources {
    let network = reaching(network, hosts);
    let own = network.credentials.member.as_ref().map(|own| own.host);
    Sources::new(shelves).over(&network).on(hosts.keys().copied().filter(|&it| Some(it) != own))
}

impl Succession {
    /// All hosts of its plan if these shelves have its takeover, and otherwise its keepers.
    pub fn hosts(&self, shelves: Vec<Shelf>) -> BTreeMap<u32, Host> {
        let all = || {
            let sources = Sources::new(shelves);
            let Takeover { client, .. } = unpack(&sources, self.takeover).ok()?;
            let files: Files = unpack(&sources, client).ok()?;
            serde_json::from_slice::<net::Directory>(files.get(crate::names::DIRECTORY)?).ok()
        };
        all().map_or_else(|| self.keepers.clone(), |directory| directory.hosts)
    }

    fn statement(&self) -> Vec<u8> {
        let unsigned = Self { signature: Vec::new(), ..self.clone() };
        postcard::to_stdvec(&("lockstep succession", unsigned)).expect("a vector has room")
    }

    pub fn signed_by(self, authority: &Authority) -> Result<Self, Error> {
        Ok(Self { signature: authority.sign(&self.statement())?, ..self })
    }

    /// Whether it is of this network's deployment, and comes after so many plans.
    pub fn is_news(&self, network: &Network, turn: usize) -> bool {
        let credentials = &network.credentials;
        self.turn > turn
            && (credentials.certificate.is_none()
                || credentials.is_signed(&self.statement(), &self.signature))
    }

    /// Whether it claims to come after so many plans, and is not of this network's deployment.
    pub fn is_forged(&self, network: &Network, turn: usize) -> bool {
        self.turn > turn && !self.is_news(network, turn)
    }

    /// As the recorders store it.
    pub fn bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector has room")
    }

    pub fn of(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
