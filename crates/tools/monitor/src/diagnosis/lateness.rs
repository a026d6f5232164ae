//! The hosts, links and disks that are late, by the measure that moves the leads.
//!
//! Most of the time they cost nothing. They are causes once streams are slow, or lamps have just fallen.

use super::Cause;
use crate::survey::Survey;
use node::medium::Strain;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// One stall that is long enough to make a lamp fall leaves more usual strain than this, for as long as that fall counts.
const TRACE_US: u32 = 300;
/// A link whose receipt is this overdue is down, and not late.
const DOWN_MS: u32 = 400;
/// Of a link's frames. So much loss is a fault even if nothing waits for the link.
const LOSSY_PERCENT: u8 = 10;

/// By host, that of its worst medium.
pub fn strains(survey: &Survey) -> BTreeMap<u32, Strain> {
    let mut strains = BTreeMap::<u32, Strain>::new();
    for node in survey.manifest.nodes.iter().filter(|it| it.role == deploy::Role::Medium) {
        if let Some(report) = survey.media.get(&node.segment) {
            let worst = strains.entry(node.host).or_default();
            *worst = report.strain.max(*worst);
        }
    }
    strains
}

/// The worst come first: what no lead can escape, then links, hosts and disks.
pub fn all(survey: &Survey) -> Vec<Cause> {
    let mut hosts = strains(survey);
    let least_us = if survey.has_fresh_falls { TRACE_US } else { Strain::NOTABLE_US };
    hosts.retain(|_, it| it.usual_us >= least_us);
    let mut singles = Vec::from_iter(hosts.iter().map(|(&host, it)| (Reverse(it.usual_us), host)));
    singles.sort_unstable();
    let singles = singles.into_iter().map(|(Reverse(us), host)| Cause::LateHost { host, us });
    hosts.retain(|_, it| it.usual_us >= Strain::NOTABLE_US);
    let traps = traps(survey, &hosts).into_iter();
    traps.chain(links(survey)).chain(singles).chain(disks(survey)).collect()
}

/// Those of [`all`] that are faults, whatever the streams' rate.
pub fn faults<'a>(survey: &Survey, all: &'a [Cause]) -> impl Iterator<Item = &'a Cause> {
    let is_lossy = |it: &Cause| matches!(it, Cause::LateLink { lost_percent: LOSSY_PERCENT.., .. });
    let has_fresh_falls = survey.has_fresh_falls;
    (0..)
        .zip(all)
        .filter(move |&(at, it)| is_lossy(it) || has_fresh_falls && at == 0)
        .map(|it| it.1)
}

/// Two late hosts that have both instances of a controller, or two recorders of a zone.
fn traps(survey: &Survey, late: &BTreeMap<u32, Strain>) -> BTreeSet<Cause> {
    let two_late = |nodes: &[usize]| {
        let hosts = nodes.iter().map(|&it| survey.manifest.nodes[it].host);
        let mut hosts = BTreeSet::from_iter(hosts.filter(|it| late.contains_key(it))).into_iter();
        Some([hosts.next()?, hosts.next()?])
    };
    let pairs =
        survey.manifest.standbys.iter().map(|it| [it.controller as usize, it.node as usize]);
    let pairs = pairs.filter_map(|it| Some(Cause::LateHosts { hosts: two_late(&it)?, zone: None }));
    let zones =
        (0..survey.manifest.zones.len() as u32).filter(|_| late.len() > 1).filter_map(|zone| {
            Some(Cause::LateHosts {
                hosts: two_late(&survey.recorders_of(zone))?,
                zone: Some(zone),
            })
        });
    pairs.chain(zones).collect()
}

/// Each once, although both of its ends may report it.
fn links(survey: &Survey) -> Vec<Cause> {
    let mut links = Vec::new();
    for (&own, report) in &survey.media {
        for (&peer, fault) in report.faults.iter().filter(|it| it.1.overdue_ms < DOWN_MS) {
            let lost_percent = report.links.get(&peer).map_or(0, |it| it.lost_percent);
            links.push((Reverse(fault.late_ms), lost_percent, [own.min(peer), own.max(peer)]));
        }
    }
    links.sort_unstable();
    let mut seen = BTreeSet::new();
    links.retain(|it| seen.insert(it.2));
    let cause = |(Reverse(ms), lost_percent, ends): (_, _, [u32; 2])| Cause::LateLink {
        ends: ends.map(|it| survey.medium_of(it)),
        ms,
        lost_percent,
    };
    links.into_iter().map(cause).collect()
}

/// The zones in which two recorders have each lately had a commit that took longer than any plan allows for.
fn disks(survey: &Survey) -> Vec<Cause> {
    let mut zones = BTreeMap::<u32, Vec<u32>>::new();
    for it in &survey.saved.recorders {
        if f64::from(it.disk.longest_commit_ms) > planner::SLOWEST_FSYNC_MS {
            zones.entry(it.zone).or_default().push(it.disk.longest_commit_ms);
        }
    }
    let stalling = zones.into_iter().filter(|it| it.1.len() > 1);
    let cause = |(zone, all): (_, Vec<u32>)| {
        Some(Cause::StallingDisks { zone, ms: all.into_iter().max()? })
    };
    stalling.filter_map(cause).collect()
}

/// Whether a cause lies on any of these segments.
pub fn touches(survey: &Survey, cause: &Cause, segments: &BTreeSet<u32>) -> bool {
    let is_used = |node: usize| segments.contains(&survey.manifest.nodes[node].segment);
    match cause {
        Cause::LateLink { ends, .. } => ends.iter().all(|&it| is_used(it)),
        _ => cause.nodes(survey).into_iter().any(is_used),
    }
}
