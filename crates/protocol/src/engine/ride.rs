//! How far a producer may run past a consumer that has stalled.
//!
//! The producer follows an *edge* that moves on its own clock: at the consumer's usual rate during
//! a stall, and a little slower afterwards, until the consumer has caught up. So it feels neither
//! the stall nor the uneven pace at which a large model gets going again.

use crate::ring::Tick;
use machine::program::Pacing;

/// The share of its usual rate that a producer keeps while its lead drains. It falls towards the
/// second only as far as it must for the lead to be gone in `DRAIN_TICKS`' time.
const DRAINING: f64 = 0.92;
const LEAST_DRAINING: f64 = 0.84;
const DRAIN_TICKS: u32 = 650;
/// The usual rate is a mean over about this many ticks' time.
const MEMORY_TICKS: u32 = 512;

#[derive(Clone, Copy, Debug, Default)]
pub struct Ride {
    /// Rows below may be made, whatever the windows say.
    edge: f64,
    /// Ticks by which `due` advances in a trigger, stalls apart.
    usual: f32,
    /// How many triggers `usual` is the mean of.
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
        let advance = (due - before).min(pacing.bank.max(2).into()) as f64;
        if advance > 0.0 {
            (self.still, self.held) = (0, 0);
        } else {
            self.still = self.still.saturating_add(1);
            self.held = self.held.saturating_add(at.held_back.into());
        }
        if self.still < pacing.patience {
            self.samples = (self.samples + 1).min(MEMORY_TICKS * pacing.triggers_per_tick);
            self.usual += (advance as f32 - self.usual) / self.samples as f32;
        }

        let full_rate = 1.0 / f64::from(pacing.triggers_per_tick);
        let usual = if self.usual > 0.0 { full_rate.min(self.usual.into()) } else { full_rate };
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
                self.edge += DRAINING * advance;
            }
        } else if is_stalled {
            if self.edge < at.head as f64 {
                self.edge = at.head as f64 + f64::from(self.held) * usual;
            }
            self.edge += usual;
        } else if lead > 0.0 {
            let in_time = usual - lead / f64::from(self.deadline);
            self.edge += in_time.clamp(LEAST_DRAINING * usual, DRAINING * usual);
        }
        // Room that the producer cannot use now would only have to drain later.
        let furthest = (due + Tick::from(self.most)).min(at.made + Tick::from(pacing.bank) + 1);
        self.edge = self.edge.min(furthest as f64);
    }
}
