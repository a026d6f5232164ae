//! What the deployment file tells the planner: where controllers run, what each host can do, and
//! how far apart domains are.

use super::{Deployment, Entry, MAX_NETWORK_MS, refusal};
use deploy::Error;
use flatten::Graph;
use planner::hosts::{DATAGRAM_US, DISK_MB_S, Host, Standby};
use planner::topology::Adjacency;
use planner::{Hosts, Placement};
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

/// A host that does not state its cores is taken to have one for this many controllers.
const CONTROLLERS_PER_CORE: usize = 20;
/// A datagram that never leaves its machine passes no driver and no tunnel.
const LOOPBACK_DATAGRAM_US: f64 = 5.0;

/// The one-way delay between hosts in two domains, or in one if it is named twice.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Delay {
    pub between: [String; 2],
    pub ms: f64,
}

impl Deployment {
    /// The hosts, as the planner needs them.
    pub fn hosts_for(&self, graph: &Graph, placement: &Placement) -> Result<Hosts, Error> {
        let names = &placement.controllers;
        let held =
            self.allot(names, &Adjacency::from_links(names.len(), placement.links(graph)))?;
        let mut of_controller = vec![0; names.len()];
        for (controllers, host) in held.iter().zip(0..) {
            controllers.iter().for_each(|&it| of_controller[it as usize] = host);
        }
        let mut domains = HashMap::new();
        for domain in self.domains() {
            let next = domains.len() as u32;
            domains.entry(domain).or_insert(next);
        }
        let delay = |Delay { between, ms }: &Delay| {
            let [a, b] = between.each_ref().map(|name| domains[name.as_str()]);
            ((a.min(b), a.max(b)), *ms)
        };
        let standbys = self.standbys().map_err(|cause| refusal(&self.path, cause))?;
        let host = |(at, net): (usize, net::Host)| {
            let (entry, cores) =
                (&self.hosts[at], held[at].len().div_ceil(CONTROLLERS_PER_CORE).max(1));
            let is_loopback = net.address.parse().is_ok_and(|it: IpAddr| it.is_loopback());
            let datagram_us = if is_loopback { LOOPBACK_DATAGRAM_US } else { DATAGRAM_US };
            Host {
                name: net.name,
                domain: domains[entry.domain()],
                cores: entry.cores.unwrap_or(cores as f64),
                mbit_s: entry.mbit_s.unwrap_or(f64::INFINITY),
                datagram_us: entry.datagram_us.or(self.datagram_us).unwrap_or(datagram_us),
                disk_mb_s: if entry.recorders != Some(false) {
                    entry.disk_mb_s.unwrap_or(DISK_MB_S)
                } else {
                    0.0
                },
                standby: match (standbys[at], self.wired_partner(at as u32, &held[at], names)) {
                    (Standby::Elsewhere, Some(partner)) => Standby::On(partner),
                    (declared, _) => declared,
                },
                is_spare: entry.spare,
            }
        };
        Ok(Hosts {
            hosts: self.hosts().into_values().enumerate().map(host).collect(),
            of_controller,
            delays_ms: self.delays.iter().map(delay).collect(),
            seats: self.seats.clone(),
            topology: None,
        })
    }

    /// The host that has the drivers of this one's wired controllers too, if it may still stand by for them. Of several,
    /// it is the one that has the most.
    fn wired_partner(&self, host: u32, controllers: &[u32], names: &[String]) -> Option<u32> {
        let mut counts = BTreeMap::<u32, usize>::new();
        for pair in controllers.iter().filter_map(|&it| self.wired_pairs.get(&names[it as usize])) {
            if let Some(at) = pair.iter().position(|&it| it == host) {
                *counts.entry(pair[1 - at]).or_default() += 1;
            }
        }
        let entry = |host: u32| &self.hosts[host as usize];
        counts.retain(|&it, _| !entry(it).spare && entry(it).domain() != entry(host).domain());
        counts.into_iter().max_by_key(|it| it.1).map(|it| it.0)
    }

    pub(super) fn check_figures(&self) -> Result<(), String> {
        for Entry { name, cores, mbit_s, disk_mb_s, datagram_us, .. } in &self.hosts {
            let datagram_us = &datagram_us.or(self.datagram_us);
            for (key, figure) in [
                ("cores", cores),
                ("mbit_s", mbit_s),
                ("disk_mb_s", disk_mb_s),
                ("datagram_us", datagram_us),
            ] {
                if figure.is_some_and(|it| !(0.001..=1e9).contains(&it)) {
                    return Err(format!("host `{name}`: `{key}` must be from 0.001 to 1e9"));
                }
            }
        }
        let (mut pairs, domains) =
            (BTreeMap::new(), std::collections::HashSet::<&str>::from_iter(self.domains()));
        for Delay { between: [a, b], ms } in &self.delays {
            if let Some(name) = [a, b].into_iter().find(|name| !domains.contains(name.as_str())) {
                let hint = trace::Hint::new(name, self.domains());
                return Err(format!("[[delay]]: there is no domain `{name}`{hint}"));
            } else if !(0.0..=MAX_NETWORK_MS).contains(ms) {
                return Err(format!(
                    "the delay between `{a}` and `{b}` must be from 0 to {MAX_NETWORK_MS} ms"
                ));
            } else if pairs.insert((a.min(b), a.max(b)), ms).is_some() {
                return Err(format!("the delay between `{a}` and `{b}` is given twice"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use planner::Conditions;

    fn parse(text: &str) -> Result<Deployment, String> {
        let hosts =
            "host = [{name = 'a', domain = 'north', cores = 4}, {name = 'b', domain = 'north'},
                             {name = 'c', mbit_s = 10}, {name = 'd'}]\n";
        Deployment::parse(&format!("{hosts}{text}"), "hosts.toml".as_ref())
            .map_err(|it| it.to_string())
    }

    #[test]
    fn each_hop_gets_the_delay_of_its_domains() {
        let text = "delay = [{between = ['c', 'north'], ms = 9}, {between = ['north', 'north'], ms = 0.1}]";
        let placement = Placement::numbered(8, Vec::new());
        let hosts = parse(text).unwrap().hosts_for(&Graph::default(), &placement).unwrap();
        let conditions = Conditions { network_ms: 3.0, ..Conditions::default() };
        assert_eq!([0, 1, 2, 3].map(|to| hosts.delay_ms(0, to, &conditions)), [0.0, 0.1, 9.0, 3.0]);
        assert_eq!(hosts.delay_ms(2, 0, &conditions), 9.0);
        assert_eq!(
            (hosts.hosts[0].cores, hosts.hosts[1].cores, hosts.hosts[2].mbit_s),
            (4.0, 1.0, 10.0)
        );
    }

    #[test]
    fn a_wrong_delay_is_named() {
        for (text, cause) in [
            ("delay = [{between = ['c', 'nort'], ms = 1}]", "no domain `nort`"),
            ("delay = [{between = ['c', 'd'], ms = -1}]", "must be from 0"),
            ("delay = [{between = ['c', 'd'], ms = 1}, {between = ['d', 'c'], ms = 2}]", "twice"),
        ] {
            assert!(parse(text).unwrap_err().contains(cause), "{text}");
        }
    }
}
