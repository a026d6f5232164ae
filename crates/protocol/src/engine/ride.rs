//! How far a producer may run past a consumer that has fallen behind, and how it gives that back.
//!
//! A consumer is paced too, so it never catches up by itself: each tick of lead is paid for later
//! by running slower. A producer therefore takes a lead only as fast as it can give it back without
//! breaking the promised rate. It may run up to the further of two edges:
//!
//! - One moves on its own clock, so it feels neither a stall nor the uneven pace after one.
//! - One stays a shrinking lead ahead of the consumer. So if the consumer's rate has been
//!   underestimated, the producer still loses no more against it than was meant.
//!
//! Rates are in ticks a trigger.

use crate::ring::Tick;
use machine::program::Pacing;

/// The share of the bound that every stream is promised.
const PROMISED: f64 = 0.8;
/// The most that draining takes of the rate above that.
const SLACK_USED: f64 = 0.6;
/// The lead from a stall of the first time, in ticks, is given back within the second. Where the
/// slack allows, any lead is.
const STALL_TICKS: f64 = 50.0;
const DRAIN_TICKS: f64 = 700.0;
/// Shares of a producer's own rate. It can spare the first even with no slack, and so creeps on in a
/// stall. It never spares more than the second, however low the bound.
const LEAST_SPARE: f64 = 0.0025;
const MOST_SPARE: f64 = 0.16;
/// A consumer's rate is a mean over this many ticks' time, and at least this many of its pauses.
const MEMORY_TICKS: u32 = 400;
const MEMORY_PAUSES: u32 = 8;
/// After a stall, the consumer's rate says nothing for this many ticks' time.
const UNSETTLED_TICKS: u32 = 100;
/// Ticks' time by which a consumer may be late before the producer goes on by its own clock.
const GRACE_TICKS: f64 = 2.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct Ride {
    /// The edge that moves on the producer's clock.
    steady: f64,
    /// How far the other edge is past `due`.
    lead: f64,
    /// Rows below may be made, whatever the windows say.
    edge: Tick,
    usual: Usual,
    /// The highest `due` seen, since a consumer's restart takes its `due` back for a moment.
    due: Option<Tick>,
    /// Triggers in which the producer was held back since `due` last moved.
    held: u32,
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
        row < self.edge
    }

    /// Moves the edges, once a trigger. `cycle_ratio` is the bound's share of the clocks' rate.
    #[inline]
    pub fn observe(&mut self, at: Position, pacing: &Pacing, cycle_ratio: f64) {
        let is_first = self.due.is_none();
        let before = self.due.unwrap_or(at.due);
        let due = *self.due.insert(before.max(at.due));
        self.usual.count(due - before, pacing);
        self.held = if due > before { 0 } else { self.held.saturating_add(at.held_back.into()) };

        let clocks = 1.0 / f64::from(pacing.triggers_per_tick);
        let usual = self.usual.rate(clocks);
        let spare = self.usual.spare(usual, cycle_ratio * clocks, pacing);
        let drain = spare.min(f64::from(self.most) * clocks / DRAIN_TICKS);
        let riding = usual.min(spare * DRAIN_TICKS / STALL_TICKS);
        let grace = GRACE_TICKS * usual / clocks;
        let (due, head, made) = (due as f64, at.head as f64, at.made as f64);
        // Room that the producer cannot use now would only have to drain later.
        let furthest = (due + f64::from(self.most)).min(made + f64::from(pacing.bank) + 1.0);

        self.steady = self.steady.max(head - grace);
        self.lead -= drain;
        if pacing.warm_up > 0 {
            // Consumers are still starting, so no new lead is taken. One from before the start is
            // kept, or the buffer would stand still until they had made up all of it.
            if is_first || made > head {
                self.lead = self.lead.max(made - due);
            }
        } else if self.held >= pacing.patience {
            self.steady += riding + if self.held == pacing.patience { grace } else { 0.0 };
            self.lead = self.steady.max(head) - due;
        } else {
            self.steady += riding.min(usual - drain);
        }
        self.steady = self.steady.min(furthest);
        self.lead = self.lead.min(furthest - due).max(0.0);
        let following = if self.lead >= 1.0 { due + self.lead } else { 0.0 };
        self.edge = self.steady.max(following) as Tick;
    }
}

/// The rate of a consumer while nothing is wrong.
#[derive(Clone, Copy, Debug, Default)]
struct Usual {
    mean: f32,
    /// How many triggers the mean is over.
    samples: u32,
    /// Triggers for which the consumer has stood still.
    still: u32,
    /// Triggers until the last stall is forgotten.
    unsettled: u32,
}

impl Usual {
    fn count(&mut self, advance: Tick, pacing: &Pacing) {
        self.unsettled = self.unsettled.saturating_sub(1);
        self.still = self.still.saturating_add(1);
        if advance == 0 {
            return;
        }
        let gap = std::mem::take(&mut self.still);
        if gap > pacing.patience {
            // The wait for a consumer's first move is no stall.
            self.unsettled = self.samples.min(UNSETTLED_TICKS * pacing.triggers_per_tick);
        } else if self.unsettled == 0 {
            // A replay moves a consumer faster than any clock.
            let ticks = advance.min(pacing.bank.max(2).into()) as f32;
            self.samples = (self.samples + gap).min(memory(pacing));
            self.mean += (ticks - gap as f32 * self.mean) / self.samples as f32;
        }
    }

    /// Of a consumer that has never moved, it is that of the clocks.
    fn rate(&self, clocks: f64) -> f64 {
        if self.samples == 0 { clocks } else { clocks.min(self.mean.into()) }
    }

    /// How much of the `usual` rate may go to giving back a lead.
    fn spare(&self, usual: f64, bound: f64, pacing: &Pacing) -> f64 {
        let above = usual - PROMISED * bound;
        // A consumer that has long been under the promise leaves none to keep.
        let slack = if self.samples == memory(pacing) { above.abs() } else { above };
        // A count of ticks is off by one at either end.
        let doubt = 2.0 / f64::from(self.samples.max(1));
        (SLACK_USED * (slack - doubt)).clamp(LEAST_SPARE * usual, MOST_SPARE * usual)
    }
}

/// In triggers.
fn memory(pacing: &Pacing) -> u32 {
    (MEMORY_TICKS * pacing.triggers_per_tick).max(MEMORY_PAUSES * pacing.patience)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u32 = 50;
    const WINDOW: Tick = 2;

    /// A producer that fires at most once a trigger, and its consumer.
    struct Pair {
        ride: Ride,
        cycle_ratio: f64,
        head: Tick,
        consumed: f64,
    }

    impl Pair {
        /// After 20 s with a consumer that runs at `hertz`.
        fn new(bound_hz: f64, hertz: f64) -> Self {
            let cycle_ratio = bound_hz / f64::from(SECOND);
            let mut pair = Self { ride: Ride::new(64), cycle_ratio, head: 0, consumed: 0.0 };
            pair.run(20, hertz);
            pair
        }

        /// Returns the producer's rate.
        fn run(&mut self, seconds: u32, consumer_hz: f64) -> f64 {
            let pacing = Pacing {
                triggers_per_tick: 1,
                bank: 4,
                snapshot_interval: 20,
                patience: 6,
                warm_up: 0,
            };
            let first = self.head;
            for _ in 0..seconds * SECOND {
                self.consumed += consumer_hz / f64::from(SECOND);
                let (head, due) = (self.head, self.consumed as Tick + WINDOW);
                let at = Position { due, head, made: head, held_back: head >= due };
                self.ride.observe(at, &pacing, self.cycle_ratio);
                self.head += Tick::from(head < due || self.ride.allows(head));
            }
            (self.head - first) as f64 / f64::from(seconds)
        }

        fn lead(&self) -> Tick {
            self.head - (self.consumed as Tick + WINDOW)
        }
    }

    #[test]
    fn draining_keeps_four_fifths_of_any_bound_however_little_there_is_to_spare() {
        for (bound_hz, hertz) in [(50.0, 49.0), (50.0, 42.0), (50.0, 40.3), (25.0, 21.0)] {
            for stall in [1, 3, 60] {
                let mut pair = Pair::new(bound_hz, hertz);
                assert!(pair.run(stall, 0.0) > 0.0);
                for _ in 0..6 {
                    let rate = pair.run(10, hertz);
                    assert!(rate >= 0.8 * bound_hz, "{rate} of {hertz} after {stall} s");
                }
            }
        }
    }

    #[test]
    fn a_seconds_lead_is_gone_in_fifteen_whatever_the_slack() {
        for (bound_hz, hertz) in
            [(50.0, 49.0), (50.0, 42.0), (50.0, 40.3), (50.0, 31.0), (12.5, 17.0)]
        {
            let mut pair = Pair::new(bound_hz, hertz);
            pair.run(1, 0.0);
            pair.run(15, hertz);
            assert!(pair.lead() <= 0, "{} at {hertz} Hz", pair.lead());
        }
    }

    #[test]
    fn a_consumer_that_seemed_slow_during_a_storm_is_followed_at_its_true_rate_afterwards() {
        let mut pair = Pair::new(50.0, 40.4);
        for _ in 0..40 {
            pair.run(1, 0.0);
            pair.run(1, 30.0);
        }
        assert!(pair.lead() > 32);
        assert!(pair.run(10, 40.4) >= 40.0);
    }

    #[test]
    fn a_consumer_that_slows_for_good_is_left_no_lead_for_good() {
        let mut pair = Pair::new(50.0, 49.0);
        pair.run(90, 30.0);
        assert!(pair.lead() <= 0, "{}", pair.lead());
    }
}
