//! Which segments share a zone, and where each zone's recorders sit.
//!
//! A commit waits for the second nearest recorder, and the three must be in different domains. So a
//! zone takes its hosts from those domains in turn, and its own hosts hold its recorders. Logs, receipts
//! and the recorders' words to each other then share the datagrams of a few direct hops
//! (journal/zones-by-geography.md).

use super::{Allotment, SEATS, SEGMENT_SIZE, Segment};
use crate::Conditions;
use crate::hosts::Hosts;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// With more, the usual commit would no longer fit one page (journal/commits-of-one-page.md).
pub(super) const ZONE_SIZE: usize = SEGMENT_SIZE;
/// What a zone's logs may grow by in a tick. Each recorder then writes about 150 GB a day.
const ZONE_BYTES: f64 = 60_000.0;
/// On one machine all zones fail together, and each costs its three recorders' fsyncs. This many
/// keep a recorder's threads under half a core each (journal/one-zone-a-machine.md).
pub(super) const LONE_ZONE_SIZE: usize = 3 * SEGMENT_SIZE;
/// A segment exchanges a datagram each way with a recorder for each of its controllers, in up to this
/// many turns a tick. With fewer, commits would wait for the turns.
const TURNS: usize = 5;
/// Larger zones save little, and load one host more (journal/small-hosts.md).
const MOST_TURNS: usize = 64;
/// Smaller zones would cost more between their recorders than they save.
const FEWEST_TURNS: usize = 9;
/// Hosts whose controllers differ by fewer are taken to be equally busy.
const FEW_CONTROLLERS: usize = 10;
/// Hosts are spread over this many zones even if fewer would do, as long as each has its own three.
const FEW_ZONES: usize = 5;
/// Delays that differ by less are taken to be equal.
const SAME_DELAY_MS: f64 = 2.0;

pub(super) struct Zoning<'a> {
    hosts: &'a [Allotment],
    all: &'a Hosts,
    conditions: &'a Conditions,
    /// The domains in which some host may hold recorders.
    keeping: BTreeSet<u32>,
}

/// What a zone holds so far.
#[derive(Default)]
pub(super) struct Zone {
    controllers: usize,
    bytes: f64,
    turns: usize,
    hosts: usize,
    /// Those of its first controller.
    neighbourhood: usize,
    domain: u32,
    /// Those of its hosts that may hold recorders.
    domains: BTreeSet<u32>,
}

fn turns(segment: &Segment) -> usize {
    segment.controllers.len().min(TURNS)
}

impl<'a> Zoning<'a> {
    pub fn new(hosts: &'a [Allotment], all: &'a Hosts, conditions: &'a Conditions) -> Self {
        let keeping = hosts.iter().filter(|it| it.recorders).map(|it| it.domain).collect();
        Self { hosts, all, conditions, keeping }
    }

    /// Up to three of `others`, the nearest to a domain first, each with its delay.
    fn nearest(&self, domain: u32, others: impl Iterator<Item = u32>) -> Vec<(f64, u32)> {
        let delay_ms = |other| self.all.domain_delay_ms(domain, other, self.conditions);
        let mut nearest = Vec::from_iter(others.map(|it| (delay_ms(it), it)));
        nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
        nearest.truncate(SEATS);
        nearest
    }

    /// Numbers the domains so that those with one number commit soonest at the same three domains.
    fn neighbourhoods(&self) -> BTreeMap<u32, usize> {
        let commit_ms = |nearest: &[(f64, u32)]| nearest.get(1).map_or(0.0, |it| it.0);
        let mut known = Vec::<Vec<(f64, u32)>>::new();
        let number = |domain: u32| {
            let best = self.nearest(domain, self.keeping.iter().copied());
            let is_as_good = |seats: &Vec<(f64, u32)>| {
                let seats = self.nearest(domain, seats.iter().map(|it| it.1));
                commit_ms(&seats) < commit_ms(&best) + SAME_DELAY_MS
            };
            let number = known.iter().position(is_as_good).unwrap_or(known.len());
            known.extend((number == known.len()).then_some(best));
            (domain, number)
        };
        BTreeSet::from_iter(self.hosts.iter().map(|it| it.domain)).into_iter().map(number).collect()
    }

    /// For each host, its neighbourhood and how far it is through its domain's hosts. Those that hold no recorder come
    /// last, in their own order, so that a zone keeps to one part of the model.
    fn ranks(&self) -> Vec<(usize, u64)> {
        let (neighbourhoods, mut sizes) = (self.neighbourhoods(), BTreeMap::<u32, u64>::new());
        let mut count = |host: &Allotment| {
            let size = sizes.entry(host.domain).or_default();
            std::mem::replace(size, *size + 1)
        };
        let places = Vec::from_iter(self.hosts.iter().map(|it| (it.domain, count(it))));
        let rank = |((domain, place), host): (_, &Allotment)| {
            let through = if host.recorders { (place << 32) / sizes[&domain] } else { u64::MAX };
            (neighbourhoods[&domain], through)
        };
        places.into_iter().zip(self.hosts).map(rank).collect()
    }

    /// Gives each segment its zone. A zone ends when it is full, or with its neighbourhood. It also ends when
    /// it has its share of the hosts and a domain for each recorder, and enough hosts are left for another.
    pub fn form(&self, segments: &mut [Segment], log_bytes: &[f64]) -> Vec<Zone> {
        let (hosts, ranks) = (self.hosts, self.ranks());
        let most = if hosts.len() == 1 { LONE_ZONE_SIZE } else { ZONE_SIZE };
        let keepers = || hosts.iter().filter(|host| host.recorders);
        let datagrams = keepers().map(|host| host.datagrams).fold(f64::INFINITY, f64::min);
        let most_turns = (datagrams.round() as usize / 2).clamp(FEWEST_TURNS, MOST_TURNS);
        let (mut keepers_left, mut turns_left) =
            (keepers().count(), segments.iter().map(turns).sum::<usize>());
        let mut order = Vec::from_iter(segments);
        order.sort_by_key(|segment| ranks[segment.host as usize]);
        let (mut zones, mut open, mut last_host) = (Vec::new(), Zone::default(), None);
        for segment in order {
            let (added, number) = (segment.controllers.len(), segment.host as usize);
            let (host, last) = (&hosts[number], last_host.replace(number));
            let is_new = last != Some(number);
            // The last zone may be a quarter larger, since a small one would cost two hosts a second recorder.
            let is_busy = open.hosts >= SEATS
                && open.turns + turns(segment) > most_turns
                && 4 * (open.turns + turns_left) > 5 * most_turns;
            let is_far = added > 0 && ranks[number].0 != open.neighbourhood;
            let is_seated = is_new
                && open.hosts >= hosts.len() / FEW_ZONES
                && open.domains.len().min(keepers_left) >= SEATS;
            let own = segment.controllers.iter().filter_map(|&it| log_bytes.get(it as usize));
            let bytes: f64 = own.sum();
            let is_full = open.controllers + added > most
                || is_new && hosts.len() > 1 && open.bytes + bytes > ZONE_BYTES;
            if (is_full || is_busy || is_far || is_seated) && open.controllers > 0 && added > 0 {
                zones.push(std::mem::take(&mut open));
            }
            if open.controllers == 0 {
                (open.domain, open.neighbourhood) = (host.domain, ranks[number].0);
            }
            open.controllers += added;
            open.bytes += bytes;
            open.turns += turns(segment);
            turns_left -= turns(segment);
            open.hosts += usize::from(is_new);
            if is_new && host.recorders {
                open.domains.insert(host.domain);
                keepers_left -= 1;
            }
            segment.zone = zones.len() as u32;
        }
        zones.push(open);
        zones
    }

    /// For each zone, the segment of each recorder. The zones that can seat their own choose first.
    pub fn seat(&self, segments: &[Segment], zones: &[Zone]) -> Vec<[u32; SEATS]> {
        let (mut seats, mut loads) = (vec![[0; SEATS]; zones.len()], vec![0; self.hosts.len()]);
        let mut order = Vec::from_iter(zones.iter().enumerate());
        order.sort_by_key(|(_, zone)| Reverse(zone.domains.len().min(SEATS)));
        for (number, zone) in order {
            seats[number] = self.seat_one(segments, (number as u32, zone), &mut loads);
        }
        seats
    }

    /// A recorder stays on its host if that may still hold it, since one that moves must copy all history.
    /// `loads` has the turns of each host's recorders.
    fn seat_one(
        &self,
        segments: &[Segment],
        (number, zone): (u32, &Zone),
        loads: &mut [usize],
    ) -> [u32; SEATS] {
        let (hosts, mut chosen) = (self.hosts, Vec::<usize>::new());
        let kept = self.all.seats.get(number as usize).map_or([None; SEATS], |seats| {
            seats.map(|it| it.filter(|&host| hosts[host as usize].recorders))
        });
        let nearest = self.nearest(zone.domain, self.keeping.iter().copied());
        let far_ms = nearest.last().map_or(0.0, |it| it.0) + SAME_DELAY_MS;
        std::array::from_fn(|seat| {
            let open = segments.iter().enumerate();
            let open =
                open.filter(|(at, it)| hosts[it.host as usize].recorders && !chosen.contains(at));
            let best = open.min_by_key(|(_, segment)| {
                let (host, load) = (&hosts[segment.host as usize], loads[segment.host as usize]);
                let later = kept[seat + 1..].iter().flatten().copied();
                let earlier = || chosen.iter().map(|&it| segments[it].host);
                let taken = || earlier().chain(later.clone());
                let is_beside = |&other: &u32| hosts[other as usize].domain == host.domain;
                let own_turns = if segment.zone == number { turns(segment) } else { 0 };
                let fill = 2.0 * (load + zone.turns - own_turns) as f64 / host.datagrams
                    + host.hub_share;
                (
                    kept[seat] != Some(segment.host) || earlier().any(|it| is_beside(&it)),
                    taken().filter(is_beside).count(),
                    taken().filter(|&it| it == segment.host).count(),
                    self.all.domain_delay_ms(zone.domain, host.domain, self.conditions) >= far_ms,
                    (4.0 * fill) as u64,
                    segment.zone != number,
                    load,
                    segment.zone.abs_diff(number),
                    host.controllers.len() / FEW_CONTROLLERS,
                )
            });
            let (at, segment) = best.expect("there are three segments for recorders");
            loads[segment.host as usize] += zone.turns;
            chosen.push(at);
            at as u32
        })
    }
}
