//! The deployment file: which hosts there are, and which controllers each holds.

mod areas;
mod planning;
mod ranges;

use deploy::Error;
use net::Host;
use planner::hosts::Standby;
use planner::topology::Adjacency;
use ranges::NaturalOrder;
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::Read;
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

const MAX_BYTES: u64 = 16 << 20;
const DEFAULT_BASE_PORT: u16 = 7400;
const DEFAULT_NETWORK_MS: f64 = 0.5;
const MAX_NETWORK_MS: f64 = 10_000.0;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    #[serde(skip)]
    path: PathBuf,
    /// By zone, the places in this file of the hosts of the running plan's recorders.
    #[serde(skip)]
    seats: Vec<[Option<u32>; 3]>,
    /// By name, the same for the two instances of each controller that is wired to drivers.
    #[serde(skip)]
    pub(crate) wired_pairs: HashMap<String, [u32; 2]>,
    /// For one area's part of the file: the keys by which the other areas know it.
    #[serde(skip)]
    pub(crate) authority: Option<net::Authority>,
    network_ms: Option<f64>,
    datagram_us: Option<f64>,
    base_port: Option<u16>,
    #[serde(default)]
    standby: bool,
    #[serde(default, rename = "host")]
    hosts: Vec<Entry>,
    #[serde(default, rename = "delay")]
    delays: Vec<planning::Delay>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    address: Option<String>,
    base_port: Option<u16>,
    /// Names, or ranges written `first..last`.
    controllers: Option<Vec<String>>,
    recorders: Option<bool>,
    /// It is given nothing until a repair needs it.
    #[serde(default)]
    spare: bool,
    /// Hosts of two areas share only links.
    area: Option<String>,
    /// What fails or is restored together.
    domain: Option<String>,
    /// The host on which this one's controllers stand by.
    standby: Option<String>,
    cores: Option<f64>,
    mbit_s: Option<f64>,
    disk_mb_s: Option<f64>,
    datagram_us: Option<f64>,
}

impl Deployment {
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut text = String::new();
        let read = std::fs::File::open(path)
            .and_then(|file| file.take(MAX_BYTES + 1).read_to_string(&mut text));
        match read {
            Ok(length) if length as u64 <= MAX_BYTES => Self::parse(&text, path),
            Ok(_) => Err(refusal(path, format!("it is over the limit of {} MiB", MAX_BYTES >> 20))),
            Err(cause) => Err(refusal(path, cause)),
        }
    }

    /// `path` names the text in errors.
    pub fn parse(text: &str, path: &Path) -> Result<Self, Error> {
        let parsed: Self =
            toml::from_str(text).map_err(|cause| refusal(path, cause.to_string().trim_end()))?;
        let mut deployment = Self { path: path.into(), ..parsed };
        for spare in deployment.hosts.iter_mut().filter(|it| it.spare) {
            spare.controllers.get_or_insert_default();
        }
        deployment.check().map_err(|cause| refusal(path, cause))?;
        Ok(deployment)
    }

    /// The expected one-way delay between two hosts.
    pub fn network_ms(&self) -> f64 {
        self.network_ms.unwrap_or(DEFAULT_NETWORK_MS)
    }

    /// How many hosts may hold recorders.
    fn keepers(&self) -> usize {
        self.hosts.iter().filter(|entry| entry.keeps_recorders()).count()
    }

    /// A warning, if the three copies of a saved value cannot lie apart.
    pub fn crowding(&self) -> Option<&str> {
        let keepers = self.hosts.iter().filter(|entry| entry.keeps_recorders());
        if self.keepers() < 3 {
            Some(
                "fewer than three hosts hold recorders, so losing one machine can lose saved ticks",
            )
        } else if keepers.map(Entry::domain).collect::<HashSet<_>>().len() < 3 {
            Some(
                "fewer than three domains hold recorders, so losing one domain can lose saved ticks",
            )
        } else {
            None
        }
    }

    /// Each host's domain, by name.
    pub fn domains(&self) -> impl Iterator<Item = &str> {
        self.hosts.iter().map(Entry::domain)
    }

    pub fn domains_by_host(&self) -> BTreeMap<&str, &str> {
        self.hosts.iter().map(|it| (&*it.name, it.domain())).collect()
    }

    /// By their places in the file, which in a new deployment are their numbers.
    pub(crate) fn hosts(&self) -> BTreeMap<u32, Host> {
        let host = |entry: &Entry| Host {
            name: entry.name.clone(),
            address: entry.address.clone().unwrap_or_else(|| entry.name.clone()),
            base_port: entry.base_port.or(self.base_port).unwrap_or(DEFAULT_BASE_PORT),
            ..Host::default()
        };
        (0..).zip(self.hosts.iter().map(host).map(with_plain_address)).collect()
    }

    fn check(&self) -> Result<(), String> {
        if self.keepers() == 0 {
            return Err("there is no [[host]] that may hold recorders".into());
        }
        if !(0.0..=MAX_NETWORK_MS).contains(&self.network_ms()) {
            return Err(format!("`network_ms` must be from 0 to {MAX_NETWORK_MS}"));
        }
        let mut names = HashSet::new();
        for host in self.hosts().into_values() {
            if !is_name(&host.name) {
                return Err(format!(
                    "`{}` cannot name a host: use letters, digits, `.`, `-` and `_`",
                    host.name
                ));
            }
            check_address(&host)?;
            if !names.insert(host.name.clone()) {
                return Err(format!("two hosts are named `{}`", host.name));
            }
        }
        if let Some(domain) = self.domains().find(|domain| !is_name(domain)) {
            return Err(format!(
                "`{domain}` cannot name a domain: use letters, digits, `.`, `-` and `_`"
            ));
        }
        self.check_spares()?;
        self.check_figures()?;
        self.check_areas()?;
        self.standbys().map(drop)
    }

    fn check_spares(&self) -> Result<(), String> {
        for Entry { name, controllers, .. } in self.hosts.iter().filter(|it| it.spare) {
            if controllers.iter().flatten().next().is_some() {
                return Err(format!("host `{name}` is a spare, so it takes no `controllers`"));
            } else if let Some(ward) =
                self.hosts.iter().find(|it| it.standby.as_ref() == Some(name))
            {
                return Err(format!(
                    "host `{name}` is a spare, so `{}` cannot stand by on it",
                    ward.name
                ));
            }
        }
        Ok(())
    }

    /// Gives each host that `repair` has moved all that the file says of the machine on which that host now runs.
    pub fn follow_repairs(&mut self, cluster: &deploy::Cluster) -> Result<(), Error> {
        let listed = Vec::from_iter(self.hosts().into_values().zip(self.hosts.clone()));
        let running = cluster.network.directory.all();
        for host in running.values().filter(|it| it.tenure().is_by_repair()) {
            let Some(entry) = self.hosts.iter_mut().find(|it| it.name == host.name) else {
                continue;
            };
            let Some((_, machine)) =
                listed.iter().find(|it| it.0.authority(0) == host.authority(0))
            else {
                let (name, place) = (&host.name, host.authority(0));
                let cause = format!(
                    "`repair` has moved host `{name}` to {place}; give it that machine's `address` and `domain`"
                );
                return Err(refusal(&self.path, cause));
            };
            let Entry { name, controllers, spare, area, standby, .. } = entry.clone();
            let (address, domain) = (Some(host.address.clone()), Some(machine.domain().into()));
            *entry = Entry {
                name,
                controllers,
                spare,
                area,
                standby,
                address,
                domain,
                ..machine.clone()
            };
        }
        Ok(())
    }

    /// A spare that an earlier release has given a recorder is a host like any other, so that its history stays there.
    pub(crate) fn keep_seats(&mut self, seats: Vec<[Option<u32>; 3]>) {
        seats.as_flattened().iter().flatten().for_each(|&it| self.hosts[it as usize].spare = false);
        self.seats = seats;
    }

    /// For each host.
    fn standbys(&self) -> Result<Vec<Standby>, String> {
        let names = || self.hosts.iter().map(|entry| entry.name.as_str());
        let numbers: HashMap<&str, u32> = names().zip(0..).collect();
        let working = self.hosts.iter().filter(|it| !it.spare);
        let is_one_domain = HashSet::<_>::from_iter(working.map(Entry::domain)).len() < 2;
        let standby = |Entry { name, standby, .. }: &Entry| match standby.as_deref() {
            None if self.standby && is_one_domain => {
                Err("`standby = true` needs hosts in two domains or more".into())
            }
            None => Ok(if self.standby { Standby::Elsewhere } else { Standby::None }),
            Some(other) if other == name => {
                Err(format!("host `{name}` cannot stand by for itself"))
            }
            Some(other) => numbers.get(other).map(|&host| Standby::On(host)).ok_or_else(|| {
                let hint = trace::Hint::new(other, names());
                format!("host `{name}`: there is no host `{other}` to stand by on{hint}")
            }),
        };
        self.hosts.iter().map(standby).collect()
    }

    /// Each host's controllers. Those that no host names are shared evenly among the hosts that name none.
    fn allot(
        &self,
        controllers: &[String],
        neighbours: &Adjacency,
    ) -> Result<Vec<Vec<u32>>, Error> {
        let order = NaturalOrder::of(controllers);
        let mut holder: Vec<Option<usize>> = vec![None; controllers.len()];
        let mut problems = Vec::new();
        for (host, entry) in self.hosts.iter().enumerate() {
            for item in entry.controllers.iter().flatten() {
                let named = order.range(item.trim());
                let Ok(named) =
                    named.map_err(|cause| problems.push(format!("host `{}`: {cause}", entry.name)))
                else {
                    continue;
                };
                let taken =
                    named.iter().filter_map(|&it| Some((it, holder[it as usize].replace(host)?)));
                if let Some((controller, other)) = taken.filter(|&(_, other)| other != host).last()
                {
                    let (controller, other) =
                        (&controllers[controller as usize], &self.hosts[other].name);
                    problems
                        .push(format!("`{controller}` is on both `{other}` and `{}`", entry.name));
                }
            }
        }

        let mut held = vec![Vec::new(); self.hosts.len()];
        let mut rest = Vec::new();
        for (holder, controller) in holder.into_iter().zip(0..) {
            holder.map_or(&mut rest, |host| &mut held[host]).push(controller);
        }
        let open: Vec<usize> =
            (0..held.len()).filter(|&host| self.hosts[host].controllers.is_none()).collect();
        if let (Some(&first), true) = (rest.first(), open.is_empty()) {
            problems.push(format!(
                "no host holds {} of the controllers, such as `{}`; name them, or leave `controllers` out of a host",
                rest.len(),
                controllers[first as usize],
            ));
        }
        if !problems.is_empty() {
            return Err(refusal(&self.path, problems.join("\n  ")));
        }
        for (&host, group) in open.iter().zip(neighbours.split(&rest, open.len())) {
            held[host] = group;
        }
        Ok(held)
    }
}

impl Entry {
    fn domain(&self) -> &str {
        self.domain.as_ref().unwrap_or(&self.name)
    }

    fn keeps_recorders(&self) -> bool {
        self.recorders != Some(false) && !self.spare
    }
}

/// `localhost` may resolve to either loopback address, and a host binds only one.
pub(crate) fn with_plain_address(host: Host) -> Host {
    let address =
        if host.address == "localhost" { Ipv4Addr::LOCALHOST.to_string() } else { host.address };
    Host { address, ..host }
}

pub(crate) fn check_address(Host { name, address, .. }: &Host) -> Result<(), String> {
    let usable = match address.parse::<IpAddr>() {
        Ok(ip) => !ip.is_unspecified() && !ip.is_multicast(),
        Err(_) => is_name(address) && address.contains(char::is_alphabetic),
    };
    usable.then_some(()).ok_or_else(|| {
        format!("host `{name}`: `{address}` is not one machine's IP address or DNS name; a port goes in `base_port`")
    })
}

fn is_name(name: &str) -> bool {
    name.len() <= 200
        && name.starts_with(|letter: char| letter.is_ascii_alphanumeric())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || ".-_".contains(letter))
}

fn refusal(path: &Path, cause: impl std::fmt::Display) -> Error {
    Error::Refused(format!("{}: {cause}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allot(text: &str) -> Result<Vec<Vec<u32>>, String> {
        let names: Vec<String> = (0..8).map(|number| format!("c{number}")).collect();
        let line = Adjacency::from_links(8, (1..8).map(|to| (to - 1, to)));
        let hosts =
            Deployment::parse(text, Path::new("hosts.toml")).and_then(|it| it.allot(&names, &line));
        hosts.map_err(|error| error.to_string())
    }

    #[test]
    fn controllers_that_no_host_names_are_shared_by_those_that_name_none() {
        let text = "\u{feff}[[host]]\r\nname = 'a'\r\n[[host]]\r\nname = 'b'\r\ncontrollers = ['c2..c4', 'c7']\r\n\
                    [[host]]\r\nname = 'c'\r\n[[host]]\r\nname = 'd'\r\ncontrollers = []\r\n";
        assert_eq!(allot(text).unwrap(), [vec![0, 1], vec![2, 3, 4, 7], vec![5, 6], vec![]]);
    }

    #[test]
    fn a_host_is_a_domain_of_its_own_and_stands_by_elsewhere_unless_it_says_otherwise() {
        let text = "standby = true\nhost = [{name = 'a'}, {name = 'b', domain = 'a', standby = 'c'}, {name = 'c'}]";
        let deployment = Deployment::parse(text, Path::new("hosts.toml")).unwrap();
        let hosts = deployment
            .hosts_for(&Default::default(), &planner::Placement::numbered(3, Vec::new()))
            .unwrap()
            .hosts;
        assert_eq!(
            Vec::from_iter(hosts.iter().map(|host| (host.domain, host.standby))),
            [(0, Standby::Elsewhere), (0, Standby::On(2)), (1, Standby::Elsewhere)]
        );
    }

    #[test]
    fn every_mistake_is_named() {
        for (text, cause) in [
            ("", "no [[host]]"),
            ("host = [{name = 'a', adress = 'x'}]", "unknown field `adress`"),
            ("host = [{name = 'a'}, {name = 'a'}]", "two hosts are named `a`"),
            ("host = [{name = '../a'}]", "cannot name a host"),
            ("host = [{name = 'a', address = 'a:7400'}]", "a port goes in `base_port`"),
            ("host = [{name = 'a', address = '10.0.0.256'}]", "not one machine's"),
            ("host = [{name = 'a', domain = ''}]", "cannot name a domain"),
            ("host = [{name = 'a', standby = 'a'}]", "cannot stand by for itself"),
            ("host = [{name = 'a', standby = 'b'}]", "no host `b` to stand by on"),
            ("standby = true\nhost = [{name = 'a'}]", "two domains or more"),
            ("host = [{name = 'a', spare = true}]", "no [[host]] that may hold recorders"),
            (
                "standby = true\nhost = [{name = 'a'}, {name = 'b', spare = true}]",
                "two domains or more",
            ),
            (
                "host = [{name = 'a', standby = 'b'}, {name = 'b', spare = true}]",
                "`a` cannot stand by on it",
            ),
            (
                "host = [{name = 'a'}, {name = 'b', spare = true, controllers = ['c0']}]",
                "takes no `controllers`",
            ),
            ("network_ms = nan\nhost = [{name = 'a'}]", "`network_ms` must be"),
            ("host = [{name = 'a', controllers = ['c0..c5']}]", "no host holds 2"),
            ("host = [{name = 'a', controllers = ['c5..c0']}]", "runs backwards"),
            ("host = [{name = 'a', controllers = ['c0..c9']}]", "no controller `c9`"),
            (
                "host = [{name = 'a', controllers = ['c0..c7']}, {name = 'b', controllers = ['c3']}]",
                "`c3` is on both",
            ),
        ] {
            let message = allot(text).unwrap_err();
            assert!(message.starts_with("hosts.toml: ") && message.contains(cause), "{message}");
        }
    }
}
