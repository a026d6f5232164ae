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
}

impl Ride {
    pub fn new(lead: u32) -> Self {
        Self { lead, ..Self::default() }
    }

    /// No time is saved up, so a ride has no bursts.
    #[inline]
    pub fn wait(&mut self, triggers: u32, pacing: &Pacing) {
        if self.lead > 0 {
            let trigger = u64::from(Pacing::TRIGGER_TIME);
            let most = self.row_time(pacing) + trigger - 1;
            self.waited = most.min(self.waited + u64::from(triggers) * trigger);
        }
    }

    #[inline]
    pub fn is_ready(&self, pacing: &Pacing) -> bool {
        self.lead > 0 && self.waited >= self.row_time(pacing)
    }

    #[inline]
    pub fn make_row(&mut self, is_past_window: bool, pacing: &Pacing) {
        (self.waited, self.steps) = match self.steps {
            _ if is_past_window => (self.waited - self.row_time(pacing), self.steps + 1),
            0 => (0, 0),
            steps => (self.waited.saturating_sub(pacing.tick_time.into()), steps - 1),
        };
    }

    /// The time doubles in three quarters of the lead's square. A lead of 8 is then repaid in 28
    /// ticks, and one of 64 so gently that its stream keeps four fifths of its rate.
    #[inline(never)]
    fn row_time(&self, pacing: &Pacing) -> u64 {
        let tick = u64::from(pacing.tick_time);
        let doubles_after = (3 * u64::from(self.lead).pow(2)).div_ceil(4);
        tick + tick / 32 + tick * u64::from(self.steps) / doubles_after
    }
}
