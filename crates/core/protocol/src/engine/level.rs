//! Keeps a region's sensors level with the latest of them, so that the reserve in its windows stays empty.
//!
//! Each row says when the `youngest` reading behind it was due. So the stages that a sensor *follows* tell it when
//! the others latch. A sensor that is ahead of the latest skips ticks, but never so many that it falls behind that one.
//! So does a sensor whose rows have come to wait for those stages. journal/draining.md has the numbers for each constant.

use super::{Engine, Source};
use crate::age::{Stamp, TICK_MS};
use crate::ring::Tick;
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::time::Duration;
use machine::program::{Pacing, Program};

/// What a `pre` adds to `youngest`. It is under a tick, so that an error fades on its way round a cycle.
pub const PRE_MS: i64 = TICK_MS - 1;
/// A sensor skips once it has led by this much at [`PATIENCE`] latches in succession.
const LEAD_MS: i64 = TICK_MS + 1;
const PATIENCE: u32 = 4;
/// It latches once between runs of so many skips, since its own lamps may have no rows to live on.
const MOST_SKIPS: i64 = 3;
/// A stage that has lost ticks for good has rows left over at every trigger. After so many, its sensors lose one too.
const QUEUE_PATIENCE: u32 = 100;
/// So many rows may wait for that, since they save the next stall from costing ticks. Any more go at once.
const KEPT_ROWS: Tick = 4;
/// The usual lead of a controller's sensors over its stages moves by a row in so many ticks.
const HABIT: Tick = 32;

/// When a controller's triggers are due: the earliest that they have lately come. No jitter or late wake moves it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Beat(Duration);

impl Beat {
    #[inline]
    fn follow(&mut self, triggers: u32, now: Duration, pacing: &Pacing) {
        let period = Duration::from_millis(TICK_MS as u64) / pacing.triggers_per_tick;
        let slowest = (period + period / 256) * triggers;
        self.0 = (self.0 + slowest).clamp(now.saturating_sub(period), now);
    }
}

/// A controller's part of one region.
#[derive(Clone, Debug)]
pub struct Level {
    sensors: Box<[Follower]>,
    stages: Box<[u32]>,
    /// The triggers in succession at which only its bucket has held one of those stages back.
    queued: u32,
    /// By how many rows the sensors are usually ahead of the last of those stages, times [`HABIT`].
    usual: Option<Tick>,
    credit: i64,
    head: Tick,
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
            usual: None, credit: 0, head: 0,
        };
        regions.into_iter().map(level).collect()
    }
}

impl Follower {
    /// Takes its lead if it has latched at the last trigger. Returns the ticks to skip, which are at least `least`.
    #[inline]
    fn skips(&mut self, lead_ms: Option<i64>, least: i64) -> i64 {
        let mut ticks = least;
        if let Some(lead_ms) = lead_ms {
            self.least_ms = if self.early == 0 { lead_ms } else { self.least_ms.min(lead_ms) };
            self.early += 1;
            if self.early >= PATIENCE && self.least_ms >= LEAD_MS {
                ticks = MOST_SKIPS.min(1 + (self.least_ms - LEAD_MS) / TICK_MS);
            }
        }
        self.least_ms = self.least_ms.saturating_sub(ticks * TICK_MS);
        if self.least_ms < LEAD_MS {
            self.early = 0;
        }
        ticks
    }
}

impl Engine {
    /// Call it once a trigger, when the neighbours' rows have been sampled and before tokens are earned.
    #[inline]
    pub(super) fn keep_level(&mut self, triggers: u32) {
        if !self.levels.is_empty() {
            self.beat.follow(triggers, self.now, &self.pacing);
            self.level_regions(triggers);
        }
    }

    /// The `youngest` of a sensor's next row. A sensor that is late, and is about to make that up, holds nobody back.
    #[inline]
    pub(super) fn due_time(&self, sensor: usize) -> Stamp {
        let flow = &self.flows[sensor];
        if !flow.keeps_level {
            return Stamp::UNKNOWN;
        }
        Stamp::at(self.beat.0)
            .earlier_by(i64::from(flow.bucket.spare_ticks(&self.pacing)) * TICK_MS)
    }

    #[inline(never)]
    fn level_regions(&mut self, triggers: u32) {
        let mut levels = core::mem::take(&mut self.levels);
        for Level { sensors, stages, queued, usual, credit, head } in &mut levels {
            let stages = || stages.iter().map(|&it| it as usize);
            let all = stages().chain(sensors.iter().map(|it| it.buffer));
            let latest = all.map(|it| self.phase(it)).fold(Stamp::UNKNOWN, Stamp::max);
            let is_queued = stages().any(|it| self.has_queue(it));
            *queued = if is_queued { *queued % crate::knobs::QUEUE_PATIENCE.get() as u32 + 1 } else { 0 };
            let now = self.rings[sensors[0].buffer].head();
            let lost = i64::from(triggers) - (now - core::mem::replace(head, now));
            *credit = (*credit + i64::from(triggers) - 50 * lost).clamp(-150, 750);
            let is_poor = *credit < 50;
            let (slack, kept) = if is_poor { (crate::knobs::Y.get(), crate::knobs::KEPT.get()) } else { (0, crate::knobs::LEFT.get()) };
            // While that stage stands still, the sensors ride on for the streams that do not need it.
            let last = stages().min_by_key(|&it| self.rings[it].head());
            let waiting_ms = last.filter(|&it| self.flows[it].has_fired).map(|last| {
                let ahead = self.rings[sensors[0].buffer].head() - self.rings[last].head();
                let usual = usual.get_or_insert(HABIT * (ahead + 2 * KEPT_ROWS));
                *usual += (HABIT * ahead - *usual).signum();
                (ahead - (*usual + HABIT / 2) / HABIT - kept - 1) * TICK_MS + LEAD_MS
            });
            for sensor in sensors {
                let lead_ms = latest.ms_after(self.phase(sensor.buffer)).map(|it| it - slack).max(waiting_ms);
                let flow = &mut self.flows[sensor.buffer];
                let drained = i64::from(*queued == crate::knobs::QUEUE_PATIENCE.get() as u32);
                if let ticks @ 1.. = sensor.skips(lead_ms.filter(|_| flow.has_fired), drained) {
                    flow.bucket.forgo(ticks as u32, &self.pacing);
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
    fn has_queue(&self, buffer: usize) -> bool {
        let head = self.rings[buffer].head();
        !self.flows[buffer].may_fire(head, &self.pacing)
            && matches!(&self.sources[buffer], Source::Stage(it) if it.missing(head + 1, &self.stages, &self.rings).is_none())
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
    fn the_beat_ignores_late_and_missed_triggers_and_follows_a_slow_timer() {
        let (mut beat, pacing) =
            (Beat::default(), Pacing { triggers_per_tick: 1, ..Pacing::default() });
        for count in (1..2_000).filter(|it| it % 9 != 0) {
            let due = Duration::from_micros(count * 20_020);
            let late = Duration::from_millis(if count % 4 == 0 { 0 } else { count % 17 });
            beat.follow(1 + u32::from(count % 9 == 1), due + late, &pacing);
            assert!(count < 4 || beat.0.abs_diff(due) < Duration::from_millis(1), "{count}");
        }
    }

    #[test]
    fn a_lead_that_keeps_vanishing_costs_no_tick() {
        let leads_ms = (0..1_000).map(|tick| if tick % PATIENCE == 0 { 0 } else { 200 });
        assert_eq!(skips(leads_ms).iter().sum::<i64>(), 0);
    }
}
