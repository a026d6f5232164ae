//! Hands all leads over at once if the link to the host of their other instances is cut.
//!
//! Where two hosts stand by for each other, a leader at the boundary then misses the neighbour across the cut, and its
//! standby misses the neighbours on this side. No single takeover gains anything, but either host could run it all.
//!
//! The two hosts cannot talk, so they take turns by the clock: first the one with the higher number, and the other only if
//! that has not helped. The leaders merely resign, so the recorders still decide, and elect only an instance that answers.

use super::Host;
use deploy::api::{ControllerHealth, MediumReport};
use deploy::share::{Job, Share};
use protocol::health::OtherInstance;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(250);
const SILENCE_MS: u64 = 1_000;
/// The probes at the two ends of a cut end within this time of each other, and one takeover may be enough.
const FIRST_TURN: Duration = Duration::from_millis(1_500);
const TURN: Duration = Duration::from_secs(3);
/// A host hands over once, and again only after it has had no tie for this long. Neither host may be able to run it all.
const REST: Duration = Duration::from_secs(60);

/// A host that has the other instances of some of this one's controllers.
#[derive(Default)]
struct Partner {
    segments: BTreeSet<u32>,
    /// The names of this host's instances of those.
    instances: HashMap<u32, String>,
    turn: Turn,
}

fn partners(share: &Share) -> BTreeMap<u32, Partner> {
    let peers = share.members.iter().flat_map(|member| match &member.job {
        Job::Medium { peers, .. } => &peers[..],
        _ => &[],
    });
    let (mut partners, mut hosts) = (BTreeMap::<u32, Partner>::new(), BTreeMap::new());
    for peer in peers.filter(|it| it.endpoint.host != share.host) {
        partners.entry(peer.endpoint.host).or_default().segments.insert(peer.segment);
        hosts.extend(peer.nodes.iter().map(|&node| (node, peer.endpoint.host)));
    }
    for member in &share.members {
        if let Job::Controller { image, .. } = &member.job
            && let Some(&host) = image.other_node().and_then(|other| hosts.get(&other))
        {
            let instances = &mut partners.entry(host).or_default().instances;
            instances.insert(image.controller, member.node.name.clone());
        }
    }
    partners.retain(|_, it| !it.instances.is_empty());
    partners
}

impl Partner {
    fn is_silent(&self, media: &[MediumReport]) -> bool {
        let mut links = media.iter().flat_map(|it| &it.silent_ms);
        links.any(|(to, ms)| self.segments.contains(to) && ms.is_none_or(|it| it >= SILENCE_MS))
    }

    fn leaders(&self, reports: &[ControllerHealth]) -> Vec<(String, OtherInstance)> {
        let leader = |it: &ControllerHealth| {
            let health = it.health.as_ref().filter(|it| it.summary.running)?;
            Some((self.instances.get(&it.controller)?.clone(), health.other))
        };
        reports.iter().filter_map(leader).collect()
    }
}

/// One host's part in one cut.
#[derive(Default)]
struct Turn {
    tied_since: Option<Instant>,
    /// Once it has handed over: when it was last tied.
    spent: Option<Instant>,
}

impl Turn {
    /// Takes what each leader knows. A successor that lacks a driver would latch safe values, as if trains had come.
    fn has_come(&mut self, others: &[OtherInstance], is_first: bool, now: Instant) -> bool {
        if !others.iter().any(|it| it.is_no_better) {
            self.tied_since = None;
            self.spent.take_if(|it| now >= *it + REST);
            return false;
        }
        let turns = u32::from(!is_first) + 2 * u32::from(others.iter().any(|it| it.is_faulty));
        let has_come = now >= *self.tied_since.get_or_insert(now) + FIRST_TURN + TURN * turns
            && self.spent.is_none()
            && !others.iter().any(|it| it.lacks_more);
        self.spent = (has_come || self.spent.is_some()).then_some(now);
        has_come
    }
}

pub async fn keep_watching(host: Arc<Host>) -> anyhow::Result<()> {
    let mut partners = partners(&host.bundle.share);
    while !partners.is_empty() {
        tokio::time::sleep(PERIOD).await;
        let (media, mut reports) = (host.instruments().media(), None);
        for (&number, partner) in &mut partners {
            if !partner.is_silent(&media) {
                partner.turn = Turn::default();
                continue;
            }
            let reports = reports.get_or_insert_with(|| host.instruments().health());
            let (names, others): (Vec<_>, Vec<_>) = partner.leaders(reports).into_iter().unzip();
            if partner.turn.has_come(&others, host.bundle.share.host > number, Instant::now()) {
                let processes = host.processes();
                for index in names.iter().filter_map(|name| processes.find(name)) {
                    processes.signal(index, node::controller::RESIGN);
                }
            }
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a host hands over, whose leaders are tied in these seconds.
    fn turns(other: OtherInstance, is_first: bool, is_tied: fn(u64) -> bool) -> Vec<u64> {
        let (mut turn, began) = (Turn::default(), Instant::now());
        let has_come = |&second: &u64| {
            let boundary = OtherInstance { is_no_better: is_tied(second), ..Default::default() };
            turn.has_come(&[other, boundary], is_first, began + Duration::from_secs(second))
        };
        (0..300).filter(has_come).collect()
    }

    #[test]
    fn the_hosts_take_turns_and_a_faulty_one_is_tried_last_and_one_that_lacks_a_driver_never() {
        let fit = OtherInstance::default();
        let both = |other| [true, false].map(|is_first| turns(other, is_first, |_| true));
        assert_eq!(both(fit), [[2], [5]]);
        assert_eq!(both(OtherInstance { is_faulty: true, ..fit }), [[8], [11]]);
        assert!(both(OtherInstance { lacks_more: true, ..fit }).iter().all(Vec::is_empty));
    }

    #[test]
    fn leads_that_come_straight_back_stay_and_a_much_later_tie_is_a_new_one() {
        let fit = OtherInstance::default();
        assert_eq!(turns(fit, true, |it| !(3..20).contains(&it)), [2]);
        assert_eq!(turns(fit, true, |it| !(3..100).contains(&it)), [2, 102]);
        assert!(turns(fit, true, |it| it % 3 != 0).is_empty());
    }
}
