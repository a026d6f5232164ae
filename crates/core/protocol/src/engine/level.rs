//! Keeps a region's sensors level with the latest of them, so that the reserve in its windows stays empty.
//!
//! Each row says when the `youngest` reading behind it was latched. So the stages that a sensor *follows* tell it when
//! the others latch. A sensor that has long been ahead of the latest skips ticks, but never so many that it falls
//! behind that one. journal/reserve.md has the numbers for each constant.

use super::{Engine, Source};
use crate::age::{Stamp, TICK_MS};
use crate::knobs;
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use machine::program::Program;

/// What a `pre` adds to `youngest`. It is under a tick, so that one late latch fades on its way round a cycle.
pub const PRE_MS: i64 = TICK_MS - 1;
/// A sensor skips once it has led by this much at [`PATIENCE`] latches in succession.
#[cfg(test)]
const LEAD_MS: i64 = 22;
#[cfg(test)]
const PATIENCE: u32 = 16;
/// It latches once between runs of so many skips, since its own lamps may have no rows to live on.
const MOST_SKIPS: i64 = 3;

/// A controller's part of one region.
#[derive(Clone, Debug)]
pub struct Level {
    sensors: Box<[Follower]>,
    stages: Box<[u32]>,
    /// The triggers in succession at which only its bucket has held one of those stages back.
    queued: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Follower {
    buffer: usize,
    /// The latches in succession at which it has led by [`LEAD_MS`].
    early: u32,
    /// Its least lead at those, less what it has skipped since.
    least_ms: i64,
}

impl Level {
    pub fn of_each_region(program: &Program) -> Box<[Self]> {
        let mut regions = BTreeMap::<_, Vec<Follower>>::new();
        let follows = program.buffers.iter().map(|it| it.source.follows()).enumerate();
        for (buffer, stages) in follows.filter(|it| !it.1.is_empty()) {
            regions.entry(stages).or_default().push(Follower { buffer, ..Follower::default() });
        }
        let level = |(stages, sensors): (&[u32], Vec<_>)| Self {
            sensors: sensors.into(),
            stages: stages.into(),
            queued: 0,
        };
        regions.into_iter().map(level).collect()
    }
}

impl Follower {
    /// Takes its lead if it has latched at the last trigger. Returns the ticks to skip, which are at least `least`.
    #[inline]
    fn skips(&mut self, lead_ms: Option<i64>, least: i64) -> i64 {
        let (mut ticks, enough_ms) = (least, knobs::LEAD_MS.get());
        if let Some(lead_ms) = lead_ms {
            self.least_ms = if self.early == 0 { lead_ms } else { self.least_ms.min(lead_ms) };
            self.early += if self.least_ms >= 80 { knobs::LONG_LEAD.get() as u32 } else { 1 };
            if self.early >= knobs::PATIENCE.get() as u32 && self.least_ms >= enough_ms {
                ticks = MOST_SKIPS.min(1 + (self.least_ms - enough_ms) / TICK_MS);
            }
        }
        self.least_ms = self.least_ms.saturating_sub(ticks * TICK_MS);
        if self.least_ms < enough_ms {
            self.early = 0;
        }
        ticks
    }
}

impl Engine {
    /// Call it once a trigger, when the neighbours' rows have been sampled and before tokens are earned.
    #[inline]
    pub(super) fn keep_level(&mut self) {
        if !self.levels.is_empty() {
            self.level_regions();
        }
    }

    #[inline(never)]
    fn level_regions(&mut self) {
        let patience = knobs::QUEUE_PATIENCE.get() as u32;
        let mut levels = core::mem::take(&mut self.levels);
        for Level { sensors, stages, queued } in &mut levels {
            let stages = || stages.iter().map(|&it| it as usize);
            let all = stages().chain(sensors.iter().map(|it| it.buffer));
            let latest = all.map(|it| self.phase(it)).fold(Stamp::UNKNOWN, Stamp::max);
            let is_queued = stages().any(|it| self.has_queue(it, 1));
            let is_deep = is_queued && stages().any(|it| self.has_queue(it, 3));
            let weight = if is_deep { knobs::DEEP_QUEUE.get() as u32 } else { 1 };
            *queued = if is_queued { patience.min(*queued % patience + weight) } else { 0 };
            for sensor in sensors {
                let lead_ms = latest.ms_after(self.phase(sensor.buffer));
                let flow = &mut self.flows[sensor.buffer];
                let drained = i64::from(*queued == patience);
                if let ticks @ 1.. = sensor.skips(lead_ms.filter(|_| flow.has_fired), drained) {
                    flow.skip(ticks as u32, &self.pacing);
                }
            }
        }
        self.levels = levels;
    }

    /// The `youngest` of a buffer's last row, counted back to tick 0. A sensor is judged by its present phase, and not
    /// by when it latched that row, so it never gives up again the time for which it has since stood still.
    #[inline]
    fn phase(&self, buffer: usize) -> Stamp {
        let last = self.rings[buffer].head() - 1;
        self.rings.rows(buffer).any_label(last).youngest.earlier_by(last * TICK_MS)
    }

    /// Whether a stage has the rows for two ticks, and will have the tokens for only one.
    #[inline]
    fn has_queue(&self, buffer: usize, rows: i64) -> bool {
        let head = self.rings[buffer].head();
        !self.flows[buffer].may_fire(head, &self.pacing)
            && matches!(&self.sources[buffer], Source::Stage(it) if it.missing(head + rows, &self.stages, &self.rings).is_none())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks that it skips after each latch, if the others keep their pace.
    fn skips(leads_ms: impl Iterator<Item = i64>) -> Vec<i64> {
        let (mut sensor, mut skipped) = (Follower::default(), 0);
        let latch = |lead_ms| {
            let ticks = sensor.skips(Some(lead_ms - skipped * TICK_MS), 0);
            skipped += ticks;
            ticks
        };
        leads_ms.map(latch).collect()
    }

    #[test]
    fn a_sensor_comes_within_a_tick_of_the_latest_in_short_pauses_and_never_falls_behind_it() {
        for lead_ms in -50..400 {
            let skips = skips(core::iter::repeat_n(lead_ms, 30));
            let left_ms = lead_ms - skips.iter().sum::<i64>() * TICK_MS;
            assert!((lead_ms.min(0)..LEAD_MS).contains(&left_ms), "{lead_ms}: {skips:?}");
            assert!(skips.iter().all(|&it| it <= MOST_SKIPS), "{lead_ms}: {skips:?}");
        }
    }

    #[test]
    fn a_lead_that_keeps_vanishing_costs_no_tick() {
        let leads_ms = (0..1_000).map(|tick| if tick % PATIENCE == 0 { 0 } else { 200 });
        assert_eq!(skips(leads_ms).iter().sum::<i64>(), 0);
    }
}
