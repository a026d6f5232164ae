//! What each host carries at the full rate, and which resource is scarcest.

use super::Subject;
use crate::cost::{Load, Resource, Traffic};
use crate::hosts::Host;
use serde::Serialize;

const HELD_HZ: f64 = 0.97 * trace::TICK_HZ;

#[derive(Clone, Debug, Serialize)]
pub struct Bottleneck {
    pub resource: String,
    /// What the full rate takes of it. Over 1, it sets the rate.
    pub share: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct HostLoad<'a> {
    pub name: &'a str,
    pub busy_cores: f64,
    /// What it sends to other hosts.
    pub datagrams_per_second: u64,
    pub bytes_per_second: u64,
    pub datagrams_received_per_second: u64,
    /// By all of its recorders.
    pub written_bytes_per_day: u64,
}

/// A host that sends and receives more datagrams than its budget, even with relays.
#[derive(Clone, Debug, Serialize)]
pub struct SmallHost<'a> {
    pub name: &'a str,
    pub datagrams_per_second: u64,
    pub budget: u64,
    pub cores_needed: u32,
    /// The host that takes its load when it fails.
    pub standby: Option<&'a str>,
}

/// The most overloaded first. A plan that falls short is judged by the one that larger hosts would get.
pub(super) fn too_small(subject: Subject<'_>, predicted_hz: f64) -> Vec<SmallHost<'_>> {
    let stages = &subject.plan.stages;
    let homes =
        subject.plan.homes.as_ref().filter(|_| subject.options.shadows && predicted_hz < HELD_HZ);
    let wanted = homes.map(|homes| crate::shadows::traffic_of_whole_cores(homes, subject.options));
    let (hosts, segments) = (&stages.hosts.hosts, &stages.topology.segments);
    let over = hosts.iter().zip(wanted.as_ref().unwrap_or(&stages.routing.traffic)).zip(0..);
    let over = over.filter(|((host, traffic), _)| traffic.datagrams() > host.datagram_budget());
    let mut small = Vec::from_iter(over.map(|((host, traffic), number)| {
        let own = segments.iter().position(|it| it.host == number);
        let standby = own.and_then(|it| stages.topology.standbys[it]);
        SmallHost {
            name: &host.name,
            datagrams_per_second: traffic.datagrams() as u64,
            budget: host.datagram_budget() as u64,
            cores_needed: (host.cores * traffic.datagrams() / host.datagram_budget()).ceil() as u32,
            standby: standby.map(|it| &*hosts[segments[it as usize].host as usize].name),
        }
    }));
    small.sort_by_key(|it| std::cmp::Reverse(1_000 * it.datagrams_per_second / it.budget.max(1)));
    small
}

/// `written` has what one recorder of each zone writes in a day.
pub(super) fn describe<'a>(
    subject: Subject<'a>,
    written: &[u64],
) -> (Bottleneck, Vec<HostLoad<'a>>) {
    let (stages, hosts) = (&subject.plan.stages, &subject.plan.stages.hosts.hosts);
    let load = Load::new(stages, &subject.options.conditions);
    let name = |host: u32| &hosts[host as usize].name;
    let (resource, share) = load.bottleneck;
    let resource = match resource {
        Resource::Controller { controller } => {
            format!("the time of controller {}", subject.controller(controller))
        }
        Resource::Cpu { host } => format!("the CPU of host {}", name(host)),
        Resource::Network { host } => format!("the network link of host {}", name(host)),
        Resource::Medium { from, to } => {
            format!("the medium from host {} to {}", name(from), name(to))
        }
        Resource::Log { controller } => {
            format!("the medium that carries the log of {}", subject.controller(controller))
        }
        Resource::Disks => "the recorders' disk bandwidth".into(),
    };
    let describe = |(host, traffic): (&'a Host, Traffic)| HostLoad {
        name: &host.name,
        busy_cores: traffic.cores,
        datagrams_per_second: traffic.datagrams_sent as u64,
        bytes_per_second: traffic.bytes_sent as u64,
        datagrams_received_per_second: traffic.datagrams_received as u64,
        written_bytes_per_day: 0,
    };
    let mut loads = Vec::from_iter(hosts.iter().zip(load.hosts).map(describe));
    for (seats, bytes) in stages.topology.seats.iter().zip(written) {
        for segment in seats.map(|it| &stages.topology.segments[it as usize]) {
            loads[segment.host as usize].written_bytes_per_day += bytes;
        }
    }
    (Bottleneck { resource, share }, loads)
}
