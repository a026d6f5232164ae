//! Where the hosts are. A host keeps its number for ever; its replacement has a greater [`Tenure`].

use crate::{Key, Tenure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::{fs, io, path::PathBuf};

/// One server: a port on a numbered host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Endpoint {
    pub host: u32,
    /// Counted from the host's `base_port`.
    pub port: u16,
}

impl Endpoint {
    /// It is the same under every plan.
    pub fn supervisor(host: u32) -> Self {
        Self { host, port: 0 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    /// An IP address or a DNS name.
    pub address: String,
    pub base_port: u16,
    pub generation: u32,
    /// See [`Tenure`].
    #[serde(default)]
    pub serial: u64,
    /// The public key of its media.
    #[serde(default)]
    pub key: Key,
    /// For a replacement, the authority's, over all the rest.
    #[serde(default, with = "hex")]
    pub signature: Vec<u8>,
}

impl Host {
    pub fn tenure(&self) -> Tenure {
        Tenure { generation: self.generation, serial: self.serial }
    }

    /// What the authority signs.
    pub(crate) fn statement(&self, number: u32) -> Vec<u8> {
        let unsigned = Self { signature: Vec::new(), ..self.clone() };
        postcard::to_stdvec(&("lockstep host", number, unsigned)).expect("a vector has room")
    }

    /// Where an [`Endpoint`]'s port is, at one of the host's addresses.
    pub fn socket(&self, address: IpAddr, port: u16) -> SocketAddr {
        SocketAddr::new(address, self.base_port.saturating_add(port))
    }

    /// The address and the true number of an [`Endpoint`]'s port, as a URL has them.
    pub fn authority(&self, port: u16) -> String {
        let port = self.base_port.saturating_add(port);
        if self.address.contains(':') {
            format!("[{}]:{port}", self.address)
        } else {
            format!("{}:{port}", self.address)
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    /// The hosts that this process may talk to, as they were when its bundle was made.
    pub hosts: BTreeMap<u32, Host>,
    /// The hosts that a change has left out. They are refused, and their numbers are never given again.
    #[serde(default)]
    pub retired: BTreeSet<u32>,
    /// What shows that to other areas.
    #[serde(default)]
    pub retirement: Option<crate::linking::Retirement>,
    /// The plan that says what is at each port. Callers that go by another are refused.
    #[serde(default)]
    pub plan: u64,
    /// The host of each recorder of one zone. They are asked which bundles have been [revoked](crate::revocations).
    #[serde(default)]
    pub keepers: Vec<u32>,
    /// A file of the replacements heard of since. It is read at every look-up, which is how one
    /// process's news reaches the others on its machine.
    pub moves: Option<PathBuf>,
}

impl Directory {
    pub fn of(hosts: BTreeMap<u32, Host>) -> Self {
        Self {
            hosts,
            retired: BTreeSet::new(),
            retirement: None,
            plan: 0,
            keepers: Vec::new(),
            moves: None,
        }
    }

    /// What a bundle gets that is to know only these hosts.
    pub fn part(&self, known: BTreeSet<u32>) -> Self {
        let hosts = known.into_iter().map(|it| (it, self.hosts[&it].clone())).collect();
        Self {
            retired: self.retired.clone(),
            retirement: self.retirement.clone(),
            ..Self::of(hosts)
        }
    }

    /// The latest that is known of a host.
    pub fn find(&self, host: u32) -> Option<Host> {
        self.latest(host, &self.moved())
    }

    /// The latest that is known of every host.
    pub fn all(&self) -> BTreeMap<u32, Host> {
        let moved = self.moved();
        self.hosts.keys().filter_map(|&host| Some((host, self.latest(host, &moved)?))).collect()
    }

    /// The hosts that are known to be replacements, whether or not this process may talk to them.
    pub fn replacements(&self) -> BTreeMap<u32, Host> {
        let all = self.moved().into_iter().chain(self.all());
        all.filter(|(_, host)| host.generation > 0).collect()
    }

    /// The latest that is known of any host. A machine with a lower one has been replaced.
    pub fn tenure(&self, host: u32) -> Option<Tenure> {
        let moved = self.moved();
        self.latest(host, &moved).as_ref().or(moved.get(&host)).map(Host::tenure)
    }

    /// Whether `host` replaces what is known of the host with this number. Two copies of the bundles may
    /// have given that to different hosts.
    pub fn is_news(&self, number: u32, host: &Host) -> bool {
        self.hosts.get(&number).is_none_or(|known| known.name == host.name)
            && self.tenure(number).map_or(host.generation > 0, |known| known < host.tenure())
    }

    /// Records replacements in one durable step, and gives the numbers of those that were news. Replacements that come
    /// from another machine go through [`crate::Network::learn`].
    pub fn learn(&self, moves: &BTreeMap<u32, Host>) -> io::Result<Vec<u32>> {
        let mut news = moves.clone();
        news.retain(|&number, host| self.is_news(number, host));
        let Some(path) = self.moves.as_ref().filter(|_| !news.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut moved = self.moved();
        moved.extend(news.clone());
        crate::files::write_private(path, &serde_json::to_vec_pretty(&moved)?)?;
        Ok(news.into_keys().collect())
    }

    fn latest(&self, host: u32, moved: &BTreeMap<u32, Host>) -> Option<Host> {
        let first = self.hosts.get(&host)?;
        Some(
            moved
                .get(&host)
                .filter(|later| later.name == first.name && later.tenure() > first.tenure())
                .unwrap_or(first)
                .clone(),
        )
    }

    fn moved(&self) -> BTreeMap<u32, Host> {
        let text = self.moves.as_ref().and_then(|path| fs::read(path).ok());
        text.and_then(|text| serde_json::from_slice(&text).ok()).unwrap_or_default()
    }
}
