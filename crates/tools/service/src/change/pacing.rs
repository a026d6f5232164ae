//! Brings each group of regions to its last tick at the same moment, and lets none stand still for that.
//!
//! Within a group, the regions that are ahead first skip one tick in seven until the last has caught up.

use super::groups::{Division, spans};
use super::hosts::Hosts;
use super::standstill::await_movement;
use super::{Change, Course, NOTICE_TICKS, PATIENCE};
use crate::{Error, Tell};
use deploy::change::{Limit, MAX_GROUPS, Ramp};
use provision::Planned;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};
use trace::{TICK_HZ, TICK_MS};

/// The last limit makes up for a lead of no more than this.
const SHORT_LEAD: u64 = 25;
/// While the last region takes so many ticks, one that is slowed takes one tick less. That leaves it a little more than
/// the four fifths of its rate that are promised, since the last region's rate is only measured.
const TICKS_PER_SKIP: u64 = 7;
/// No pace keeps that promise beside a region that never comes to this rate. Those ahead then take only every other of
/// its ticks, so that they soon have their own rate again.
const SLOW_HZ: f64 = 0.8 * TICK_HZ;
/// A limit that holds nothing back.
const OPEN: Ramp = Ramp { from: u64::MAX, to: u64::MAX, ms_per_tick: 0 };
/// Between two looks at how the last region is getting on.
const WINDOW: Duration = Duration::from_secs(1);
/// How far beyond what is saved a controller may have fired.
const UNSAVED_TICKS: u64 = 5;
/// In calm running, some streams are several ticks behind the sensors, and the first would stand still while those
/// catch up. So the last limit rises a little more slowly than the ticks do, and they catch up on the way.
const CLOSING_MS_PER_TICK: u64 = 30;
/// With so many ticks, the first streams meet that limit about 20 ticks before its end.
const HEAD_START: u64 = 22;

/// How far the columns of one group have come.
struct Progress {
    least: u64,
    most: u64,
    /// How many ticks the furthest region is ahead of the last column. A region is as far as its last stream,
    /// since a long path's first stream is ahead at any rate.
    lead: u64,
}

/// How fast the last column of each group moves.
struct Rates {
    last_look: (Instant, BTreeMap<u8, Progress>),
    samples: BTreeMap<u8, Vec<f64>>,
}

impl Rates {
    fn new(now: BTreeMap<u8, Progress>) -> Self {
        Self { last_look: (Instant::now(), now), samples: BTreeMap::new() }
    }

    fn note(&mut self, now: BTreeMap<u8, Progress>) {
        let (then, before) = std::mem::replace(&mut self.last_look, (Instant::now(), now));
        for (&group, own) in &self.last_look.1 {
            let ticks = before.get(&group).map_or(0, |it| own.least.saturating_sub(it.least));
            let hz = ticks as f64 / then.elapsed().as_secs_f64();
            self.samples.entry(group).or_default().push(hz);
        }
    }

    /// It goes by the median of the last few looks, so that a short stall slows
    /// nothing afterwards.
    fn slowing(&self, group: u8, ticks: Range<u64>) -> Slowing {
        // Fewer looks have no median, and most regions have the full rate.
        let samples = Some(&self.samples[&group][..]).filter(|it| it.len() >= 3);
        let samples = samples.unwrap_or(&[TICK_HZ]);
        let mut last = Vec::from_iter(samples.iter().rev().take(5).copied());
        last.sort_by(f64::total_cmp);
        let period = TICK_MS * TICK_HZ / last[last.len() / 2].clamp(2.0, TICK_HZ);
        let per_skip = if samples.iter().all(|&it| it < SLOW_HZ) { 2 } else { TICKS_PER_SKIP };
        let ms_per_tick = (period * per_skip as f64) as u64 / (per_skip - 1);
        Slowing { ramp: Ramp { from: ticks.start, to: ticks.end, ms_per_tick }, per_skip }
    }
}

/// A limit on which the last region gains one tick in so many of its own.
#[derive(Clone, Copy)]
pub(super) struct Slowing {
    ramp: Ramp,
    per_skip: u64,
}

/// How long a hold may take to reach the controllers of several groups, without any of them waiting for it.
const DELIVERY_MS: u64 = 250;

/// How the streams move before the last hold.
pub(super) enum Pace {
    Free,
    /// By a limit with no end, which has been rising since then.
    Slowed(Slowing, Instant),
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

    /// By group. With no division, all columns are of one group.
    fn progress(&self, division: Option<&Division>) -> BTreeMap<u8, Progress> {
        let group_of = |column: usize| division.map_or(0, |it| it.old[column]);
        let inputs = self.ends.inputs.len();
        // Inputs are of no region here.
        let region_of = |column: usize| column.checked_sub(inputs).map(|it| self.regions[it]);
        let regions = spans(&self.ends, (0..).map(|it| (group_of(it), region_of(it))));
        let groups = match division {
            Some(division) => spans(&self.ends, division.old.iter().copied()),
            None => [(0, self.ends.least()..self.ends.most())].into(),
        };
        let progress = |(group, Range { start: least, end: most })| {
            let own = regions.range((group, Some(0))..=(group, Some(u32::MAX)));
            let lead = own.map(|it| it.1.start - least).fold(0, u64::max);
            (group, Progress { least, most, lead })
        };
        groups.into_iter().map(progress).collect()
    }

    /// The greatest of any group.
    fn lead(&self, division: Option<&Division>) -> u64 {
        self.progress(division).values().map(|it| it.lead).fold(0, u64::max)
    }

    pub fn outlook(&self, planned: &Planned) -> Outlook {
        let time = |ticks: u64| Duration::from_millis(ticks * TICK_MS as u64);
        let (division, is_even) = (self.divide(planned), matches!(self.course, Course::Even(_)));
        let lead = time(self.lead(division.as_ref())) * is_even.into();
        let (ticks, wait) = match division {
            Some(it) => (it.starts.len() + it.resting.iter().len(), Duration::ZERO),
            None => (1, time(self.spread()) * is_even.into() - lead),
        };
        Outlook { ticks, lead, slowed_for: lead * TICKS_PER_SKIP as u32, wait }
    }

    /// Returns once no region is far ahead of another of its group, with the groups that there then are.
    pub(super) fn bring_together(
        &mut self,
        planned: &Planned,
        hosts: &Hosts,
        tell: Tell,
    ) -> Result<(Option<Division>, Pace), Error> {
        let mut division = self.divide(planned);
        self.check_ticks_in(planned, division.as_ref())?;
        if division.is_some() && !self.converge(division.as_ref(), hosts, tell)?.0.is_empty() {
            // Each such limit ends short of the next group, so it could not last.
            hosts.pace(OPEN.into())?;
            division = self.divide(planned);
            self.check_ticks_in(planned, division.as_ref())?;
        }
        let pace = match &division {
            Some(division) => self.measure(division)?,
            None => {
                let (mut ramps, since) = self.converge(None, hosts, tell)?;
                ramps.remove(&0).map_or(Pace::Free, |it| Pace::Slowed(it, since))
            }
        };
        Ok((division, pace))
    }

    fn measure(&mut self, division: &Division) -> Result<Pace, Error> {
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

    /// Slows the regions that are far ahead of their groups, until none is. Gives the limit of each group that is
    /// still slowed, and since when those have been rising.
    fn converge(
        &mut self,
        division: Option<&Division>,
        hosts: &Hosts,
        tell: Tell,
    ) -> Result<(BTreeMap<u8, Slowing>, Instant), Error> {
        let (began, mut rates) = (Instant::now(), Rates::new(self.progress(division)));
        let (mut ramps, mut since) = (BTreeMap::<u8, Slowing>::new(), began);
        let mut gained = (self.lead(division), began);
        if gained.0 <= SHORT_LEAD || self.ends.most() >= self.last_tick() {
            return Ok((ramps, since));
        }
        loop {
            std::thread::sleep(WINDOW);
            await_movement(&mut self.timeline, &mut self.ends, PATIENCE)?;
            rates.note(self.progress(division));
            self.keep_up(tell)?;
            let (now, lead) = (self.progress(division), self.lead(division));
            if lead + TICKS_PER_SKIP < gained.0 {
                gained = (lead, Instant::now());
            }
            // What is left of the lead may be the length of a path, which no pace shortens.
            if lead <= SHORT_LEAD || gained.1.elapsed() > PATIENCE {
                return Ok((ramps, since));
            }
            let ramp = |(&group, own): (&u8, &Progress)| {
                let reached = ramps.get(&group).map(|it| it.ramp.after(since.elapsed()));
                // The limit has gone on rising through any stall of all streams.
                let near = |tick: u64| tick.clamp(own.most, own.most + SHORT_LEAD);
                let from = reached.map_or(own.most + UNSAVED_TICKS, near);
                let next = now.range(group + 1..).next();
                let to = next.map_or(u64::MAX, |it| it.1.least.saturating_sub(1));
                // A group that is about to overtake the next is better brought together with that.
                let has_room = from + NOTICE_TICKS < to;
                (own.lead > SHORT_LEAD && has_room).then(|| (group, rates.slowing(group, from..to)))
            };
            let next = BTreeMap::from_iter(now.iter().filter_map(ramp));
            let Some((group, first)) = next.first_key_value() else { return Ok((ramps, since)) };
            tell("slowing some streams, since the last is at", now[group].least, first.ramp.from);
            let mut all = Vec::from_iter(next.values().map(|it| it.ramp));
            all.extend(all.iter().all(|it| it.to < u64::MAX).then_some(OPEN));
            hosts.pace(Limit::of_groups(&all))?;
            (ramps, since) = (next, Instant::now());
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
                let to = end(most + NOTICE_TICKS + 2 * self.lead(None).min(SHORT_LEAD));
                Ramp { from: to.min(most + HEAD_START), to, ms_per_tick: CLOSING_MS_PER_TICK }
                    .into()
            }
            Pace::Slowed(Slowing { ramp: ramp @ Ramp { ms_per_tick, .. }, per_skip }, since) => {
                let from = ramp.after(since.elapsed()).max(most);
                let notice = (NOTICE_TICKS * TICK_MS as u64).div_ceil(ms_per_tick);
                let to = end(from + (per_skip - 1) * self.lead(None) + notice);
                Ramp { from, to, ms_per_tick }.into()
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
    fn the_pace_follows_the_last_region_but_not_through_a_short_stall() {
        let ms_per_tick = |hz: &[f64]| {
            let rates = Rates { samples: [(0, hz.into())].into(), ..Rates::new(BTreeMap::new()) };
            rates.slowing(0, 0..1).ramp.ms_per_tick
        };
        assert_eq!(ms_per_tick(&[50.0, 52.0, 49.0, 0.0, 10.0]), 23);
        assert_eq!(ms_per_tick(&[50.0, 25.0, 25.0]), 46);
        assert_eq!(ms_per_tick(&[25.0, 25.0]), 23);
        assert_eq!(ms_per_tick(&[25.0; 3]), 80);
    }

    #[test]
    fn regions_that_are_five_seconds_apart_get_their_own_ticks() {
        assert_eq!(gather(vec![361..364, 100..102, 110..111]), [100..111, 361..364]);
    }
}
