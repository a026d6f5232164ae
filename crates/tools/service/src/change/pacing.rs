//! Brings each group of regions to its last tick at the same moment, and lets none stand still for that.
//!
//! Within a group, the regions that are ahead run more slowly until the last has caught up.

use super::groups::{Division, spans};
use super::hosts::Hosts;
use super::standstill::await_movement;
use super::{Change, NOTICE_TICKS, PATIENCE};
use crate::ends::Ends;
use crate::{Error, Tell};
use deploy::change::{Limit, MAX_GROUPS, Ramp};
use provision::Planned;
use std::collections::BTreeMap;
use std::ops::Range;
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

/// How long a hold may take to reach the controllers of several groups, without any of them waiting for it.
const DELIVERY_MS: u64 = 250;

/// How the streams move before the last hold.
pub(super) enum Pace {
    Free,
    /// By a limit with no end, which has been rising since then.
    Slowed(Ramp, Instant),
    /// Each of several groups takes so many ms for a tick.
    InGroups(Vec<f64>),
}

/// What a change would do to the streams' rates, if it were made now.
pub struct Outlook {
    /// At how many different ticks the regions change.
    pub ticks: usize,
    /// By how much regions that must share a tick are apart, and for how long the first are slowed for that.
    pub lead: Duration,
    pub slowed_for: Duration,
    /// For how long the first stream of a long path waits for the last.
    pub wait: Duration,
}

/// For how long a group with these ends runs at two thirds of its rate, so that its last column catches up.
fn closing_ms(span: &Range<u64>) -> u64 {
    (NOTICE_TICKS + 2 * (span.end - span.start)) * CLOSING_MS_PER_TICK
}

/// Merges the spans of regions into groups, in rising order. A hold tells groups apart only by their ticks, so each
/// must end well before the tick at which the next is now.
pub(super) fn gather(mut spans: Vec<Range<u64>>) -> Vec<Range<u64>> {
    spans.sort_by_key(|it| it.start);
    for crowding in 0.. {
        let (count, longest) = (spans.len(), spans.iter().map(closing_ms).fold(0, u64::max));
        let mut room = (longest + DELIVERY_MS) / TICK_MS as u64 + 2 * SHORT_LEAD;
        if count > MAX_GROUPS {
            room = room.saturating_mul(2u64.saturating_pow(crowding));
        }
        spans.dedup_by(|next, group| {
            let is_near = next.start < group.end.saturating_add(room);
            group.end = if is_near { group.end.max(next.end) } else { group.end };
            is_near
        });
        if spans.len() == count && count <= MAX_GROUPS {
            break;
        }
    }
    spans
}

/// For groups with these ends and these ms for a tick. Each runs freely until its own closing begins.
fn ramps(groups: &[(Range<u64>, f64)]) -> Vec<Ramp> {
    let longest = groups.iter().map(|it| closing_ms(&it.0)).fold(0, u64::max);
    let ramp = |(span, period): &(Range<u64>, f64)| {
        let ms_per_tick = (period * CLOSING_MS_PER_TICK as f64 / TICK_MS) as u64;
        let free = ((longest - closing_ms(span) + DELIVERY_MS) as f64 / period) as u64;
        let to = span.end + free.max(UNSAVED_TICKS) + closing_ms(span) / ms_per_tick;
        Ramp { from: to.saturating_sub(longest / ms_per_tick), to, ms_per_tick }
    };
    groups.iter().map(ramp).collect()
}

impl Change<'_> {
    fn last_tick(&self) -> u64 {
        self.timeline.cluster.settings.tick_limit.unwrap_or(u64::MAX)
    }

    pub fn outlook(&self, planned: &Planned) -> Outlook {
        let time = |ticks: u64| Duration::from_millis(ticks * TICK_MS as u64);
        let Some(division) = self.divide(planned) else {
            let is_even = matches!(self.course, super::Course::Even(_));
            let [lead, spread] = [self.lead(), self.spread()].map(|it| time(it) * is_even.into());
            return Outlook { ticks: 1, lead, slowed_for: 2 * lead, wait: spread - lead };
        };
        let spans = spans(&self.ends, division.old.iter());
        let widest = spans.values().max_by_key(|it| it.end - it.start).expect("one group moves");
        Outlook {
            ticks: spans.len() + division.resting.iter().len(),
            lead: time(widest.end - widest.start),
            slowed_for: Duration::from_millis(closing_ms(widest)),
            wait: Duration::ZERO,
        }
    }

    pub(super) fn measure(&mut self, division: &Division) -> Result<Pace, Error> {
        let groups = &division.old;
        self.ends.refresh(&mut self.timeline)?;
        let (began, before) = (Instant::now(), spans(&self.ends, groups.iter()));
        std::thread::sleep(WINDOW);
        self.ends.refresh(&mut self.timeline)?;
        let (ms, after) = (began.elapsed().as_millis() as f64, spans(&self.ends, groups.iter()));
        if after.len() < division.starts.len() {
            return Err(Error::Overrun(self.ends.most()));
        }
        let ticks =
            before.values().zip(after.values()).map(|it| it.1.start.saturating_sub(it.0.start));
        Ok(Pace::InGroups(ticks.map(|it| (ms / it.max(2) as f64).max(TICK_MS)).collect()))
    }

    /// For one group. Returns once no region is far ahead.
    pub(super) fn converge(&mut self, hosts: &Hosts, tell: Tell) -> Result<Pace, Error> {
        if self.lead() <= SHORT_LEAD || self.ends.most() >= self.last_tick() {
            return Ok(Pace::Free);
        }
        let (began, first) = (Instant::now(), self.ends.least());
        let (mut pace, mut gained) = (Pace::Free, (self.lead(), began));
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
            let from = match pace {
                Pace::Slowed(ramp, since) => ramp.after(since.elapsed()).max(most),
                _ => most + UNSAVED_TICKS,
            };
            let ramp = Ramp { from, to: u64::MAX, ms_per_tick };
            tell("slowing some streams, since the last is at", least, from);
            hosts.pace(ramp.into())?;
            pace = Pace::Slowed(ramp, Instant::now());
        }
    }

    /// The limit at which every stream can end.
    pub(super) fn last_limit(&self, pace: Pace) -> Result<Limit, Error> {
        let most = self.ends.most();
        let end = |tick: u64| self.last_tick().clamp(most, tick);
        Ok(match pace {
            Pace::InGroups(periods) => {
                let spans = spans(&self.ends, self.groups.iter().flat_map(|it| it.of_columns()));
                let groups = Vec::from_iter(spans.into_values().zip(periods.iter().copied()));
                let ramps = ramps(&groups);
                // A group may have caught up with the next meanwhile, or all its streams may have stopped.
                let are_apart =
                    ramps.iter().zip(groups.iter().skip(1)).all(|it| it.0.to < it.1.0.start);
                if !are_apart || groups.len() < periods.len() {
                    return Err(Error::Overrun(most));
                }
                Limit::of_groups(&ramps)
            }
            // No column would come to a later tick.
            _ if self.ends.last().is_none() => Limit::at(most),
            Pace::Free => {
                let to = end(most + NOTICE_TICKS);
                Ramp { from: to.min(most + HEAD_START), to, ms_per_tick: CLOSING_MS_PER_TICK }
                    .into()
            }
            Pace::Slowed(ramp @ Ramp { ms_per_tick, .. }, since) => {
                let from = ramp.after(since.elapsed()).max(most);
                let notice = (NOTICE_TICKS * TICK_MS as u64).div_ceil(ms_per_tick);
                Ramp { from, to: end(from + self.lead() + notice), ms_per_tick }.into()
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_end_at_one_moment_and_short_of_each_other_however_the_regions_lie() {
        for step in [1, 40, 160, 170, 1_000, 1_000_000] {
            let spans = Vec::from_iter((1..100).map(|it| it * it * step..it * it * step + it % 7));
            let groups = gather(spans.clone());
            assert!((1..=MAX_GROUPS).contains(&groups.len()));
            let has =
                |it: &Range<u64>| groups.iter().any(|g| g.start <= it.start && it.end <= g.end);
            assert!(spans.iter().all(has));
            let periods = [20.0, 21.3, 60.0].into_iter().cycle();
            let ramps = ramps(&Vec::from_iter(groups.iter().cloned().zip(periods)));
            let ms = |it: &Ramp| (it.to - it.from) * it.ms_per_tick;
            assert!(ramps.iter().all(|it| ms(it).abs_diff(ms(&ramps[0])) < 90));
            assert!(ramps.iter().zip(&groups).all(|(ramp, own)| ramp.from > own.end));
            assert!(ramps.iter().zip(&groups[1..]).all(|(ramp, next)| ramp.to < next.start));
        }
    }

    #[test]
    fn regions_that_are_five_seconds_apart_get_their_own_ticks() {
        assert_eq!(gather(vec![361..364, 100..102, 110..111]), [100..111, 361..364]);
    }
}
