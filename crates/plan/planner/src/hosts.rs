//! The machines that controllers run on, and the network between them.

use crate::Conditions;
use crate::topology::Topology;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a datagram costs its sender, and again its receiver, on a rented virtual machine.
pub const DATAGRAM_US: f64 = 120.0;
/// The share of its cores that a host may spend on datagrams. Such a machine begins to stall at twice that.
const DATAGRAM_SHARE: f64 = 0.36;
/// The margin for such a machine with one core (journal/slack.md).
const SMALL_LATENESS_MS: f64 = 2.0;
/// How long such a machine often stands still (journal/small-machine-simulator.md).
const SMALL_STALL_MS: f64 = 35.0;
/// The time between two visits of such a machine to one peer, unless a cell is prompt (journal/fewer-visits.md).
const SMALL_PERIOD_MS: f64 = 10.0;
/// What a disk is taken to write in a second, in MB.
pub const DISK_MB_S: f64 = 200.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    pub domain: u32,
    pub cores: f64,
    /// What it can send, and what it can receive.
    pub mbit_s: f64,
    pub datagram_us: f64,
    /// Zero for a host that holds no recorder.
    pub disk_mb_s: f64,
    pub standby: Standby,
    /// The planner gives it no recorder and no standby, and it relays nothing.
    pub is_spare: bool,
}

/// Where a host's controllers have their second instances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standby {
    None,
    /// On any host in another domain.
    Elsewhere,
    /// On the host with this number.
    On(u32),
}

impl Host {
    /// A host whose cores and link are enough for any plan.
    pub fn ample(name: &str) -> Self {
        Self {
            name: name.into(),
            domain: 0,
            cores: f64::INFINITY,
            mbit_s: f64::INFINITY,
            datagram_us: DATAGRAM_US,
            disk_mb_s: DISK_MB_S,
            standby: Standby::None,
            is_spare: false,
        }
    }

    /// What a plan must be able to lose at this host, on each hop from it and to it.
    pub fn lateness_ms(&self) -> f64 {
        SMALL_LATENESS_MS * self.smallness()
    }

    /// A stall that a plan must be able to make up for, again and again.
    pub fn stall_ms(&self) -> f64 {
        SMALL_STALL_MS * self.smallness()
    }

    /// Whether it is often late enough to plan for.
    pub fn is_small(&self) -> bool {
        self.lateness_ms() > 0.5
    }

    /// The shortest period of its hops. It is late the more often the more it sends, however far below its budget.
    pub fn least_period_ms(&self) -> f64 {
        if self.is_small() { std::env::var("SP").map_or(SMALL_PERIOD_MS, |it| it.parse::<f64>().unwrap()) } else { std::env::var("LP").map_or(0.0, |it| it.parse::<f64>().unwrap()) }
    }

    fn smallness(&self) -> f64 {
        (self.datagram_us / DATAGRAM_US / self.cores).min(1.0)
    }

    /// How many datagrams it may send and receive in a second, together.
    pub fn datagram_budget(&self) -> f64 {
        DATAGRAM_SHARE * self.cores * 1e6 / self.datagram_us
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hosts {
    pub hosts: Vec<Host>,
    /// A position in `hosts` for each controller.
    pub of_controller: Vec<u32>,
    /// One way, between hosts in two domains, the lower first. Any other two hosts are
    /// `Conditions::network_ms` apart.
    pub delays_ms: BTreeMap<(u32, u32), f64>,
    /// For each zone of a plan that is running, its recorders' hosts, as far as they are still there.
    pub seats: Vec<[Option<u32>; 3]>,
    /// Where everything runs, if that is not for the planner to choose.
    pub topology: Option<Topology>,
}

impl Hosts {
    /// With no deployment file: one machine, or over a network a machine for each controller.
    pub fn assumed(controllers: &[String], conditions: &Conditions) -> Self {
        if conditions.network_ms == 0.0 {
            return Self::one(controllers.len());
        }
        let hosts = controllers.iter().map(|name| Host::ample(name)).collect();
        Self { hosts, of_controller: (0..controllers.len() as u32).collect(), ..Self::default() }
    }

    pub fn one(controllers: usize) -> Self {
        Self {
            hosts: vec![Host::ample("local")],
            of_controller: vec![0; controllers],
            ..Self::default()
        }
    }

    pub fn are_together(&self, a: u32, b: u32) -> bool {
        self.of_controller[a as usize] == self.of_controller[b as usize]
    }

    /// The network's delay from one host to another.
    pub fn delay_ms(&self, from: u32, to: u32, conditions: &Conditions) -> f64 {
        let [a, b] = [from, to].map(|host| self.hosts[host as usize].domain);
        if from == to { 0.0 } else { self.domain_delay_ms(a, b, conditions) }
    }

    /// The same between two different hosts, in these domains.
    pub fn domain_delay_ms(&self, a: u32, b: u32, conditions: &Conditions) -> f64 {
        self.delays_ms.get(&(a.min(b), a.max(b))).copied().unwrap_or(conditions.network_ms)
    }
}
