//! Goes over a medium's links, to [measure](super::strain) its host and to [ask and answer](super::bulletin).

use super::bulletin::{Bulletin, MOST_QUESTIONS, Relation};
use super::link::Link;
use super::strain::{FEWEST_LINKS, HostMeter};
use super::{Config, MILLISECOND_NS, Peer};
use port::NodeId;
use rustc_hash::FxHashMap;

/// An idle host probes so many links in a span, since its strain decides whether its leads come back.
const PROBED_LINKS: usize = 3;

pub fn relation(config: &Config, peer: &Peer) -> Relation {
    let mut own = config.ports.iter().filter_map(|it| it.node.controller());
    let is_partner = own.any(|it| {
        [NodeId::Controller(it), NodeId::Standby(it)].iter().any(|it| peer.nodes.contains(it))
    });
    let has_recorder = peer.nodes.iter().any(|it| matches!(it, NodeId::Recorder { .. }));
    match (peer.endpoint.host != config.endpoint.host, is_partner, has_recorder) {
        (true, true, _) => Relation::Partner,
        (true, false, true) => Relation::Witness,
        _ => Relation::Other,
    }
}

/// Ends the span, if that is due.
pub fn measure(
    now_ns: u64,
    meter: &mut HostMeter,
    links: &mut [Link],
    alarms_ns: impl Iterator<Item = u64>,
) {
    let Some(length_ns) = meter.take_span(now_ns) else { return };
    let is_networked = links.iter().filter(|it| it.is_remote).count() >= FEWEST_LINKS;
    let averages = links.iter_mut().filter_map(|link| {
        let rests_ns = meter.rest_ns() + link.exchange.rest_ns();
        link.meter.end_span(length_ns, rests_ns).filter(|_| link.is_remote || !is_networked)
    });
    let averages = averages.collect();
    let averages = if links.len() < FEWEST_LINKS { meter.own_delays_ns() } else { averages };
    if meter.judge(now_ns, averages, alarms_ns)
        && links.iter().any(|it| it.relation == Relation::Partner)
    {
        let helpers = links.iter_mut().filter(|it| it.relation != Relation::Other);
        let heard = helpers.filter(|it| !it.is_stalled(now_ns));
        heard.take(PROBED_LINKS).for_each(|it| it.outbox.probe(now_ns));
    }
}

/// Gives each link its next bulletin, and has those links watched that anybody is in doubt about.
pub fn confer(
    now_ns: u64,
    meter: &mut HostMeter,
    links: &mut [Link],
    link_of_segment: &FxHashMap<u32, usize>,
) {
    let strain = meter.strain();
    let mut faults = Vec::new();
    for link in links.iter_mut() {
        let fault = link.fault(now_ns, strain).filter(|_| link.is_remote);
        link.is_watched = fault.is_some();
        faults.extend(fault.map(|it| (it.late_ms, link.peer().segment, link.relation)));
    }
    meter.has_fault = !faults.is_empty();
    // The longest silences are those of the dead.
    faults.sort_unstable_by_key(|it| it.0);
    for at in 0..links.len() {
        let (asked, relation) = (links[at].peer().segment, links[at].relation);
        let questions = faults.iter().filter(|&&(_, segment, about)| match relation {
            _ if segment == asked => false,
            Relation::Partner => true,
            Relation::Witness => about == Relation::Partner,
            Relation::Other => false,
        });
        let mut answers = Vec::new();
        for (segment, since_ns) in links[at].exchange.questions(now_ns).to_vec() {
            let Some(&about) = link_of_segment.get(&segment) else { continue };
            links[about].is_watched = true;
            answers.extend(links[about].answer(now_ns, since_ns).map(|it| (segment, it)));
        }
        links[at].exchange.post(Bulletin {
            strain,
            rest_ms: (meter.rest_ns() / MILLISECOND_NS).try_into().unwrap_or(u8::MAX),
            questions: questions.map(|it| it.1).take(MOST_QUESTIONS).collect(),
            answers,
        });
    }
}
