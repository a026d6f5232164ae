//! Why streams that move are slower than planned.
//!
//! A delay that costs no rate is no fault, so nothing here is blamed unless a stream is slow. What
//! cannot be hidden comes first, and then what only may matter.

use super::{Cause, lateness, source};
use crate::survey::Survey;
use node::medium::Strain;
use protocol::health::Speed;
use std::collections::{BTreeMap, BTreeSet};
use trace::{TICK_HZ, TICK_MS};

/// Of the planned rate. It leaves room for the prediction's error, and for a lead being given back.
const SLOW: f64 = 0.9;
/// Of a link's datagrams.
const NOTICEABLE_PERCENT: u8 = 10;
/// So many in a few seconds are over, and more are a way of being slow.
const FEW_FAULTS: std::ops::RangeInclusive<usize> = 1..=2;

/// A stream that is slower than planned.
#[derive(Clone, Debug, PartialEq)]
pub struct Slow {
    pub cause: Cause,
    pub hertz: f64,
    pub planned_hz: f64,
}

impl std::fmt::Display for Slow {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{:.1} Hz, where {:.1} Hz is planned", self.hertz, self.planned_hz)
    }
}

/// For each stream, whether it is slow and why. `late` is from [`lateness::all`].
pub fn slow_streams(survey: &Survey, late: &[Cause]) -> Vec<Option<Slow>> {
    let mut suspects = BTreeMap::new();
    let slow = |(stream, it): (usize, &deploy::plan_info::Stream)| {
        let at = source(survey, stream);
        let speed = speed(survey, at.controller as usize, Some(at.buffer))?;
        let planned_hz = survey.plan_info.predicted_hz[it.region as usize] * survey.slowest_clock;
        (speed.hertz() < SLOW * planned_hz).then_some(())?;
        let suspects =
            suspects.entry(it.region).or_insert_with(|| Suspects::of(survey, it.region, late));
        // A stall or a fault that has just ended is cause enough, and above the rate that its cycles
        // allow, a region may only be short of lucky phases.
        let cycle = survey.plan_info.cycles[it.region as usize].as_ref();
        let is_unlucky = cycle.is_some_and(|it| speed.hertz() >= SLOW * it.planned_hz);
        let is_explained = speed.has_stalled || !survey.recovered.is_empty();
        let likely = || (!is_explained && !is_unlucky).then(|| suspects.likely());
        let cause = suspects.sure().or_else(likely)?;
        Some(Slow { cause, hertz: speed.hertz(), planned_hz })
    };
    survey.plan_info.streams.iter().enumerate().map(slow).collect()
}

fn speed(survey: &Survey, controller: usize, buffer: Option<u32>) -> Option<Speed> {
    survey.health[controller].as_ref()?.speeds.iter().copied().find(|it| it.buffer == buffer)
}

/// The disks of a zone, if the second quickest takes longer than any plan allows for.
pub fn slow_disks(survey: &Survey, zone: u32) -> Option<Cause> {
    let ms = quorum_commit_ms(survey, zone);
    (f64::from(ms) > planner::SLOWEST_FSYNC_MS).then_some(Cause::SlowDisks { zone, ms })
}

/// Whether this recorder alone takes so long that its zone would stall without one of the others.
pub fn has_hung_disk(survey: &Survey, node: usize) -> bool {
    const HUNG_MS: u32 = 2_000;
    survey.saved.recorders.iter().any(|it| {
        it.disk.commit_ms >= HUNG_MS
            && crate::survey::recorder_name(&survey.manifest, it) == survey.name(node)
            && survey.saved.recorders.iter().all(|other| {
                other.zone != it.zone || other.seat == it.seat || other.disk.commit_ms < HUNG_MS
            })
    })
}

fn quorum_commit_ms(survey: &Survey, zone: u32) -> u32 {
    let recorders = survey.saved.recorders.iter().filter(|it| it.zone == zone);
    let mut times = Vec::from_iter(recorders.map(|it| it.disk.commit_ms));
    times.sort_unstable();
    times.get(1).copied().unwrap_or(0)
}

/// The worst of each kind among all that one region uses.
struct Suspects {
    triggers: Option<Cause>,
    slow_disks: Option<Cause>,
    link: Option<Cause>,
    /// A link or disks that lag where no host is late, which a late host does not explain.
    elsewhere: Option<Cause>,
    late: Option<Cause>,
    lagging_link: Option<Cause>,
    lagging_disks: Option<Cause>,
    region: u32,
}

impl Suspects {
    fn of(survey: &Survey, region: u32, late: &[Cause]) -> Self {
        let nodes = &survey.manifest.nodes;
        let controllers = controllers_of(survey, region);
        let zones = BTreeSet::from_iter(controllers.iter().filter_map(|&it| nodes[it].zone));
        let segments = segments_of(survey, region);
        let worst = zones.iter().map(|&zone| (quorum_commit_ms(survey, zone), zone)).max();
        let (ms, zone) = worst.unwrap_or_default();
        let is_calm = |segment: &u32| !is_late(survey, *segment);
        let seats = survey.recorders_of(zone);
        let lagging = survey.saved.recorders.iter().filter(|it| {
            it.zone == zone
                && f64::from(it.disk.commit_ms) > TICK_MS
                && seats.get(usize::from(it.seat)).is_some_and(|&it| is_calm(&nodes[it].segment))
        });
        let calm = segments.iter().copied().filter(is_calm).collect();
        let calm_disks = (lagging.count() >= 2).then_some(Cause::SlowDisks { zone, ms });
        Self {
            elsewhere: slow_link(survey, &calm, TICK_MS / 2.0).or(calm_disks),
            triggers: missed_triggers(survey, &controllers),
            slow_disks: slow_disks(survey, zone),
            // A medium that rests may keep a datagram waiting for a tick, each way.
            link: slow_link(survey, &segments, 2.0 * TICK_MS),
            lagging_link: slow_link(survey, &segments, TICK_MS / 2.0),
            late: late.iter().find(|it| lateness::touches(survey, it, &segments)).cloned(),
            lagging_disks: (f64::from(ms) > TICK_MS).then_some(Cause::SlowDisks { zone, ms }),
            region,
        }
    }

    fn sure(&self) -> Option<Cause> {
        [&self.triggers, &self.slow_disks, &self.link].into_iter().flatten().next().cloned()
    }

    fn likely(&self) -> Cause {
        let found = [&self.elsewhere, &self.late, &self.lagging_link, &self.lagging_disks]
            .into_iter()
            .flatten()
            .next();
        found.cloned().unwrap_or(Cause::SlowRegion(self.region))
    }
}

/// Those of the region's leaders, and of their recorders.
pub fn segments_of(survey: &Survey, region: u32) -> BTreeSet<u32> {
    let (nodes, controllers) = (&survey.manifest.nodes, controllers_of(survey, region));
    let zones = BTreeSet::from_iter(controllers.iter().filter_map(|&it| nodes[it].zone));
    let recorders = zones.into_iter().flat_map(|zone| survey.recorders_of(zone));
    controllers.into_iter().chain(recorders).map(|node| nodes[node].segment).collect()
}

/// Those with a stream in the region, and all that they hear, however indirectly.
fn controllers_of(survey: &Survey, region: u32) -> BTreeSet<usize> {
    let streams = survey.plan_info.streams.iter().zip(&survey.manifest.streams);
    let homes = streams.filter(|it| it.0.region == region).map(|it| it.1.controller as usize);
    let mut found = BTreeSet::from_iter(homes);
    let mut open = Vec::from_iter(found.iter().copied());
    while let Some(controller) = open.pop() {
        let heard = survey.plan_info.controllers[controller].hears.iter().map(|&it| it as usize);
        open.extend(heard.filter(|&it| found.insert(it)));
    }
    found
}

/// The controller with the fewest triggers, or its host if most controllers there lack some too.
fn missed_triggers(survey: &Survey, controllers: &BTreeSet<usize>) -> Option<Cause> {
    // Triggers are exact, and a lost one costs the streams more than its share.
    let least = (1.0 + SLOW) / 2.0 * TICK_HZ * survey.slowest_clock;
    let too_few = |controller: usize| {
        let speed = speed(survey, controller, None)?;
        let is_own = |node: &&String| crate::events::controller_of(node) == survey.name(controller);
        let is_over = || FEW_FAULTS.contains(&survey.recovered.iter().filter(is_own).count());
        (speed.hertz() < least && !is_over()).then_some((speed.millihertz, controller))
    };
    let (millihertz, node) = controllers.iter().filter_map(|&it| too_few(it)).min()?;
    let host = survey.manifest.nodes[node].host;
    let here = (0..survey.plan_info.controllers.len())
        .filter(|&it| survey.manifest.nodes[it].host == host);
    let (lacking, all) = (here.clone().filter_map(too_few).count(), here.count());
    Some(match lacking > 1 && 2 * lacking > all {
        true => Cause::BusyHost(host),
        false => {
            Cause::SlowController { node, percent: (f64::from(millihertz) / 10.0 / TICK_HZ) as u32 }
        }
    })
}

pub fn is_late(survey: &Survey, segment: u32) -> bool {
    survey.media.get(&segment).is_some_and(|it| it.strain.usual_us >= Strain::NOTABLE_US)
}

/// A link that is full, loses much, or takes `excess_ms` longer than planned. Within a host that
/// is the host's doing, unless the link is full.
fn slow_link(survey: &Survey, segments: &BTreeSet<u32>, excess_ms: f64) -> Option<Cause> {
    let reports = segments.iter().filter_map(|segment| survey.media.get(segment));
    let links = reports.flat_map(|report| {
        let used = report.links.iter().filter(|(peer, _)| segments.contains(peer));
        used.map(|(&peer, &link)| (link, [report.segment, peer].map(|it| survey.medium_of(it))))
    });
    let host = |node: usize| survey.manifest.nodes[node].host;
    let slow = links.filter(|&(link, [from, to])| {
        let is_late = f64::from(link.round_trip_ms) > 2.0 * survey.plan_info.network_ms + excess_ms;
        link.full_percent >= NOTICEABLE_PERCENT
            || host(from) != host(to) && (is_late || link.lost_percent >= NOTICEABLE_PERCENT)
    });
    slow.max().map(|(link, [from, to])| Cause::SlowLink { from, to, link })
}
