//! Brings regions that are far apart to one tick, and lets none stand still for that.
//!
//! Those that are ahead run at half the rate of the last, until that has caught up.

use super::hosts::Hosts;
use super::{Change, NOTICE_TICKS, PATIENCE, await_movement};
use crate::ends::Ends;
use crate::{Error, Tell};
use deploy::PlanInfo;
use deploy::change::Limit;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use trace::{TICK_HZ, TICK_MS};

/// A region that is no further ahead simply waits.
const SHORT_LEAD: u64 = 25;
/// Between two looks at how the last region is getting on.
const WINDOW: Duration = Duration::from_secs(1);
/// How far beyond what is saved a controller may have fired.
const UNSAVED_TICKS: u64 = 5;

/// How many ticks the furthest region is ahead of the last column. A region is as far as its last stream,
/// since a long path's first stream is ahead at any rate.
pub(super) fn lead(ends: &Ends, plan: &PlanInfo) -> u64 {
    let mut regions = BTreeMap::new();
    for (track, stream) in ends.streams.iter().zip(&plan.streams) {
        if track.stop().is_none() {
            let end = regions.entry(stream.region).or_insert(u64::MAX);
            *end = track.end().min(*end);
        }
    }
    regions.into_values().max().map_or(0, |furthest| furthest - ends.least())
}

impl Change<'_> {
    /// The limit at which every stream can end, from the moment at which this returns.
    pub(super) fn converge(&mut self, hosts: &mut Hosts, tell: Tell) -> Result<Limit, Error> {
        let last_tick = self.timeline.cluster.settings.tick_limit.unwrap_or(u64::MAX);
        let end = |most: u64, more: u64| last_tick.clamp(most, most + more);
        let first_lead = self.lead();
        if first_lead <= SHORT_LEAD || self.ends.most() >= last_tick {
            return Ok(Limit::at(end(self.ends.most(), NOTICE_TICKS)));
        }
        let (began, first) = (Instant::now(), self.ends.least());
        let (mut paced, mut gained) = (None::<(Limit, Instant)>, (first_lead, began));
        loop {
            std::thread::sleep(WINDOW);
            await_movement(&mut self.timeline, &mut self.ends, PATIENCE)?;
            self.keep_up(tell)?;
            hosts.check()?;
            let (lead, most) = (self.lead(), self.ends.most());
            let hz = self.ends.least().saturating_sub(first) as f64 / began.elapsed().as_secs_f64();
            let ms_per_tick = (2.0 * TICK_MS * TICK_HZ / hz.clamp(2.0, TICK_HZ)) as u64;
            let from = paced.map_or(most + UNSAVED_TICKS, |(it, since)| it.after(since.elapsed()));
            let limit = Limit { from: from.max(most), to: u64::MAX, ms_per_tick };
            if lead + SHORT_LEAD < gained.0 {
                gained = (lead, Instant::now());
            }
            // What is left of the lead may be the length of a path, which no pace shortens.
            if lead <= SHORT_LEAD || gained.1.elapsed() > PATIENCE {
                let notice = NOTICE_TICKS * TICK_MS as u64 / ms_per_tick;
                return Ok(Limit { to: end(most, limit.from - most + lead + notice), ..limit });
            }
            tell("slowing some streams, since the last is at", self.ends.least(), limit.from);
            hosts.hold(limit);
            paced = Some((limit, Instant::now()));
        }
    }
}
