//! Brings regions that are far apart to one tick, and lets none stand still for that.
//!
//! Those that are ahead run at half the rate of the last, until that has caught up.

use super::hosts::Hosts;
use super::standstill::await_movement;
use super::{Change, NOTICE_TICKS, PATIENCE};
use crate::ends::Ends;
use crate::{Error, Tell};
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
/// In calm running, some streams are several ticks behind the sensors, and the first would stand still while those
/// catch up. So the last limit rises a little more slowly than the ticks do, and they catch up on the way.
const CLOSING_MS_PER_TICK: u64 = 30;
/// With so many ticks, the first streams meet that limit about 20 ticks before its end.
const HEAD_START: u64 = 22;

/// How many ticks the furthest region is ahead of the last column. A region is as far as its last stream,
/// since a long path's first stream is ahead at any rate.
pub(super) fn lead(ends: &Ends, region_of: &[u32]) -> u64 {
    let mut regions = BTreeMap::new();
    for (track, region) in ends.streams.iter().zip(region_of) {
        if track.stop().is_none() {
            let end = regions.entry(region).or_insert(u64::MAX);
            *end = track.end().min(*end);
        }
    }
    regions.into_values().max().map_or(0, |furthest| furthest - ends.least())
}

/// A limit with no end, and since when it has been rising.
pub(super) struct Pace(Limit, Instant);

impl Change<'_> {
    fn last_tick(&self) -> u64 {
        self.timeline.cluster.settings.tick_limit.unwrap_or(u64::MAX)
    }

    /// Returns once no region is far ahead, with any pace that is still set.
    pub(super) fn converge(&mut self, hosts: &Hosts, tell: Tell) -> Result<Option<Pace>, Error> {
        if self.lead() <= SHORT_LEAD || self.ends.most() >= self.last_tick() {
            return Ok(None);
        }
        let (began, first) = (Instant::now(), self.ends.least());
        let (mut pace, mut gained) = (None::<Pace>, (self.lead(), began));
        loop {
            std::thread::sleep(WINDOW);
            await_movement(&mut self.timeline, &mut self.ends, PATIENCE)?;
            self.keep_up(tell)?;
            let (lead, least, most) = (self.lead(), self.ends.least(), self.ends.most());
            if lead + SHORT_LEAD < gained.0 {
                gained = (lead, Instant::now());
            }
            // What is left of the lead may be the length of a path, which no pace shortens.
            if lead <= SHORT_LEAD || gained.1.elapsed() > PATIENCE {
                return Ok(pace);
            }
            let hz = least.saturating_sub(first) as f64 / began.elapsed().as_secs_f64();
            let ms_per_tick = (2.0 * TICK_MS * TICK_HZ / hz.clamp(2.0, TICK_HZ)) as u64;
            let from = pace.map_or(most + UNSAVED_TICKS, |it| it.now().max(most));
            let limit = Limit { from, to: u64::MAX, ms_per_tick };
            tell("slowing some streams, since the last is at", least, from);
            hosts.pace(limit)?;
            pace = Some(Pace(limit, Instant::now()));
        }
    }

    /// The limit at which every stream can end.
    pub(super) fn last_limit(&self, pace: Option<Pace>) -> Limit {
        let most = self.ends.most();
        let end = |tick: u64| self.last_tick().clamp(most, tick);
        match pace {
            // No column would come to a later tick.
            _ if self.ends.last().is_none() => Limit::at(most),
            None => {
                let to = end(most + NOTICE_TICKS);
                Limit { from: to.min(most + HEAD_START), to, ms_per_tick: CLOSING_MS_PER_TICK }
            }
            Some(pace) => {
                let (from, ms_per_tick) = (pace.now().max(most), pace.0.ms_per_tick);
                let notice = (NOTICE_TICKS * TICK_MS as u64).div_ceil(ms_per_tick);
                Limit { from, to: end(from + self.lead() + notice), ms_per_tick }
            }
        }
    }
}

impl Pace {
    fn now(&self) -> u64 {
        self.0.after(self.1.elapsed())
    }
}
