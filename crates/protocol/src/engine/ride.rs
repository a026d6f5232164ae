//! How far a producer may run past a consumer that has stalled.
//!
//! The producer follows an *edge* that moves on its own clock: at the consumer's usual rate during
//! a stall, and a little slower afterwards, until the consumer has caught up. So it feels neither
//! the stall nor the uneven pace at which a large model gets going again.
//!
//! Rates are in ticks a trigger.

use crate::ring::Tick;
use machine::program::Pacing;

/// The share of its usual rate that a producer keeps while its lead drains. It falls towards the
/// second only as far as it must for the lead to be gone in `DRAIN_TICKS`' time.
const DRAINING: f64 = 0.92;
const LEAST_DRAINING: f64 = 0.84;
const DRAIN_TICKS: u32 = 650;
/// Every stream is promised 80% of its bound, which is the clocks' rate at most. So draining stops
/// at this share of the clocks' rate, unless that would leave too little to drain by.
const PROMISED: f64 = 0.82;
const SLOWEST_DRAINING: f64 = 0.985;
/// A region under this share of the clocks' rate is held back by a cycle, and is above its bound.
const HELD_BY_A_CYCLE: f64 = 0.72;
/// The usual rate is a mean over about this many ticks' time. Faults drag that down, so it counts as
/// no less than `RECENT_SHARE` of the mean over a much shorter time.
const MEMORY_TICKS: [u32; 2] = [512, 48];
const RECENT_SHARE: f32 = 0.97;

#[derive(Clone, Copy, Debug, Default)]
pub struct Ride {
    /// Rows below may be made, whatever the windows say.
    edge: f64,
    /// The rate of `due`, stalls apart, over each of `MEMORY_TICKS`.
    means: [f32; 2],
    /// How many triggers those have seen.
    samples: u32,
    /// The highest `due` seen, since a consumer's restart takes its `due` back for a moment.
    due: Option<Tick>,
    /// Triggers for which `due` has stood still.
    still: u32,
    /// Those of them in which the producer was held back.
    held: u32,
    /// Triggers left in which to drain.
    deadline: u32,
    most: u32,
}

/// A buffer at the start of a trigger.
#[derive(Clone, Copy)]
pub struct Position {
    pub due: Tick,
    pub head: Tick,
    /// Rows below have been made, in this boot or an earlier one.
    pub made: Tick,
    /// Whether a window keeps it from its next row.
    pub held_back: bool,
}

impl Ride {
    pub fn new(most: u32) -> Self {
        Self { most, ..Self::default() }
    }

    pub fn is_granted(&self) -> bool {
        self.most > 0
    }

    /// Whether `due` is no news.
    pub fn stands_at(&self, due: Tick) -> bool {
        self.due >= Some(due)
    }

    pub fn allows(&self, row: Tick) -> bool {
        ((row + 1) as f64) <= self.edge
    }

    /// Moves the edge, once a trigger.
    #[inline]
    pub fn observe(&mut self, at: Position, pacing: &Pacing) {
        let is_first = self.due.is_none();
        let before = self.due.unwrap_or(at.due);
        let due = *self.due.insert(before.max(at.due));
        // A replay moves `due` faster than any clock.
        let advance = (due - before).min(pacing.bank.max(2).into());
        self.count(advance, at.held_back, pacing);

        let lead = self.edge - due as f64;
        let is_stalled = self.held >= pacing.patience;
        self.deadline = match is_stalled || pacing.warm_up > 0 {
            true => DRAIN_TICKS * pacing.triggers_per_tick,
            false => self.deadline.saturating_sub(1).max(1),
        };
        if pacing.warm_up > 0 {
            // Consumers are still starting, so no new lead is taken. One from before the start is
            // kept, or the buffer would stand still until they had made up all of it.
            if is_first || at.made > at.head {
                self.edge = self.edge.max(at.made as f64);
            } else if lead > 0.0 {
                self.edge += self.share_kept(lead, pacing) * advance as f64;
            }
        } else if is_stalled {
            if self.edge < at.head as f64 {
                self.edge = at.head as f64 + f64::from(self.held) * self.usual(pacing);
            }
            self.edge += self.usual(pacing);
        } else if lead > 0.0 {
            self.edge += self.share_kept(lead, pacing) * self.usual(pacing);
        }
        // Room that the producer cannot use now would only have to drain later.
        let furthest = (due + Tick::from(self.most)).min(at.made + Tick::from(pacing.bank) + 1);
        self.edge = self.edge.min(furthest as f64);
    }

    fn count(&mut self, advance: Tick, held_back: bool, pacing: &Pacing) {
        if advance > 0 {
            (self.still, self.held) = (0, 0);
        } else {
            self.still = self.still.saturating_add(1);
            self.held = self.held.saturating_add(held_back.into());
        }
        if self.still < pacing.patience {
            self.samples = self.samples.saturating_add(1);
            for (mean, ticks) in self.means.iter_mut().zip(MEMORY_TICKS) {
                let samples = self.samples.min(ticks * pacing.triggers_per_tick);
                *mean += (advance as f32 - *mean) / samples as f32;
            }
        }
    }

    /// The consumer's usual rate. Of one that has never moved, it is that of the clocks.
    fn usual(&self, pacing: &Pacing) -> f64 {
        let clocks = 1.0 / f64::from(pacing.triggers_per_tick);
        let [long, recent] = self.means;
        if long > 0.0 { clocks.min(long.max(RECENT_SHARE * recent).into()) } else { clocks }
    }

    /// The share of the usual rate at which to drain `lead`.
    fn share_kept(&self, lead: f64, pacing: &Pacing) -> f64 {
        let usual = self.usual(pacing);
        let in_time = 1.0 - lead / (usual * f64::from(self.deadline));
        let share = in_time.clamp(LEAST_DRAINING, DRAINING);
        let clocks = 1.0 / f64::from(pacing.triggers_per_tick);
        let best = f64::from(self.means[0].max(self.means[1]));
        if best < HELD_BY_A_CYCLE * clocks {
            return share;
        }
        share.max((PROMISED * clocks).min(SLOWEST_DRAINING * best) / usual)
    }
}
