//! How fast a producer may run past the window of a consumer that has stalled.
//!
//! A consumer is paced too, so it hardly catches up by itself: every tick of lead is a tick of
//! staleness until the producer has run slower. One rule both takes the lead and gives it back:
//! **each row past the window takes a little longer than the one before**, from a tick's time up.
//!
//! So a stall is ridden at nearly the full rate, and the producer falls back into the window in the
//! end, however slow its consumer has become. Each row inside the window undoes one step. Once all are
//! undone, the time counts from the last row, so a consumer that misses one trigger starts no ride.

use machine::program::Pacing;

#[derive(Clone, Copy, Debug, Default)]
pub struct Ride {
    /// The most rows that it may be past its consumers' `due`.
    pub lead: u32,
    /// How often the rows have become slower.
    steps: u32,
    /// The time since the last row was due, in the units of [`Pacing::tick_time`].
    waited: u64,
    /// What the next row past the window takes.
    row_time: u64,
}

impl Ride {
    pub fn new(lead: u32, pacing: &Pacing) -> Self {
        let mut ride = Self { lead, ..Self::default() };
        if lead > 0 {
            ride.take_step(0, pacing);
        }
        ride
    }

    /// No time is saved up, so a ride has no bursts.
    #[inline(always)]
    pub fn wait(&mut self, triggers: u32) {
        let trigger = u64::from(Pacing::TRIGGER_TIME);
        let most = self.row_time + trigger - 1;
        self.waited = most.min(self.waited + u64::from(triggers) * trigger);
    }

    #[inline(always)]
    pub fn is_ready(&self) -> bool {
        self.lead > 0 && self.waited >= self.row_time
    }

    #[inline(always)]
    pub fn make_row(&mut self, is_past_window: bool, pacing: &Pacing) {
        if is_past_window {
            self.waited -= self.row_time;
            self.take_step(self.steps + 1, pacing);
        } else if self.steps > 0 {
            self.waited = self.waited.saturating_sub(pacing.tick_time.into());
            self.take_step(self.steps - 1, pacing);
        } else {
            self.waited = 0;
        }
    }

    /// The time doubles in three quarters of the lead's square. A lead of 8 is then repaid in 28
    /// ticks, and one of 64 so gently that its stream keeps four fifths of its rate.
    #[cold]
    #[inline(never)]
    fn take_step(&mut self, steps: u32, pacing: &Pacing) {
        let tick = u64::from(pacing.tick_time);
        let doubles_after = (3 * u64::from(self.lead).pow(2)).div_ceil(4);
        (self.steps, self.row_time) =
            (steps, tick + tick / 32 + tick * u64::from(steps) / doubles_after);
    }
}
