//! Keeps a stage's ticks even when a neighbour's rows arrive at about the time of its triggers.
//!
//! Jitter then decides whether a row meets a trigger. A stage that always fired as early as it could would miss one
//! trigger after another, and pass its uneven rows on, with gaps that grow from hop to hop. So a stage fires twice at a
//! trigger only to make up a tick, and a stage that keeps missing triggers stays a tick later, as a jitter buffer does.
//!
//! Round a cycle, a tick that is not made up may be lost. So a stage makes up all that a stall has cost it. The journal
//! has the numbers for each constant (journal/even-ticks.md).

use super::surplus::Consumer;
use super::{Engine, Source};
use crate::ring::Tick;

/// A tick of lag. Each firing takes one more off, so a lag that cannot be made up is forgotten.
const TICK: u32 = 32;
/// Two misses that are so many triggers apart are put down to jitter. Closer ones follow from one delay.
const JITTER: core::ops::Range<u8> = 4..16;
/// For so many triggers after a lag of two ticks, every miss is put down to that stall.
const AFTER_STALL: u8 = 32;
/// A stage moves a tick earlier once it has had its neighbours' next rows at so many triggers in succession.
/// [Sensors](super::surplus) have more patience, or they would fall back first.
const PATIENCE: u8 = 25;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cadence {
    /// How far the stage is behind one tick for each trigger.
    lag: u32,
    /// The triggers since the last at which it did not fire.
    since_miss: u8,
    /// What is left of [`AFTER_STALL`].
    after_stall: u8,
    /// The triggers in succession at which it has had its neighbours' rows for two ticks.
    early: u8,
    /// Whether it has made a new row at this trigger.
    has_fired: bool,
}

impl Cadence {
    /// Once a trigger, when the neighbours' rows have been sampled. The stage `is_early` if it has those for two ticks.
    #[inline]
    pub fn begin_trigger(&mut self, triggers: u32, is_early: bool, burst: u32) {
        self.early = if is_early { self.early.saturating_add(1) } else { 0 };
        let has_stalled = triggers > 1 || self.lag >= TICK + TICK / 2;
        self.after_stall =
            if has_stalled { AFTER_STALL } else { self.after_stall.saturating_sub(1) };
        self.since_miss = self.since_miss.saturating_add(1);
        if !core::mem::take(&mut self.has_fired) {
            if JITTER.contains(&self.since_miss) && self.after_stall == 0 {
                self.lag = 0;
            }
            self.since_miss = 0;
        }
        self.lag = (self.lag + triggers.min(burst) * TICK).min(burst * TICK);
    }

    #[inline]
    pub fn fire(&mut self) {
        self.lag = self.lag.saturating_sub(TICK + 1);
        if core::mem::replace(&mut self.has_fired, true) {
            self.early = 0;
        }
    }

    #[inline]
    fn rests(&self) -> bool {
        self.has_fired && self.lag < TICK / 2 && self.early < PATIENCE
    }
}

impl Engine {
    /// Gives a cadence to each paced stage that reads a mirror and whose values go on to another controller. Any other
    /// stage follows what it reads. In a region that takes several triggers for a tick, a missed trigger matters little.
    pub(super) fn with_cadences(mut self, kinds: &[Consumer]) -> Self {
        for buffer in (0..self.sources.len()).filter(|_| self.pacing.triggers_per_tick == 1) {
            let is_kept = kinds[buffer] != Consumer::Final
                && crate::knobs::CADENCE.get() != 0
                && self.flows[buffer].is_paced()
                && self.lacks_mirror_row(buffer, Tick::MAX);
            if let Source::Stage(stage) = &mut self.sources[buffer] {
                stage.cadence = is_kept.then(Cadence::default);
            }
        }
        self
    }

    /// Whether a stage is to leave its next tick for the next trigger.
    #[inline(always)]
    pub(super) fn rests(&self, buffer: usize) -> bool {
        matches!(&self.sources[buffer], Source::Stage(it) if it.cadence.is_some_and(|it| it.rests()))
            && !self.flows[buffer].was_made(self.rings[buffer].head())
    }

    /// Whether a stage lacks a neighbour's row for `tick`.
    #[inline(always)]
    pub(super) fn lacks_mirror_row(&self, buffer: usize, tick: Tick) -> bool {
        matches!(&self.sources[buffer], Source::Stage(it) if it.lacks_mirror_row(tick, &self.stages, &self.rings))
    }
}
