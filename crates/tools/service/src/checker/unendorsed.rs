//! The checkpoints that releases up to 0.5.0 have left in the present plan, each on one machine's word.
//!
//! No replay begins at them. So the checker's own passes them, and its first checkpoint says how far they are right.

use crate::Error;
use client::replay::{Replay, last_stored};
use client::timeline::Timeline;
use reference::Checkpoint;

pub struct Unendorsed {
    /// The tick of the last, or 0.
    last: u64,
    /// The replay's tick at the last comparison.
    passed: u64,
    /// As in an [`Endorsement`](client::replay::Endorsement).
    pub sound_below: u64,
}

impl Unendorsed {
    /// For a replay that begins at this tick.
    pub fn new(timeline: &mut Timeline, passed: u64) -> Result<Self, Error> {
        let last = last_stored(timeline, u64::MAX)?.filter(|it| it.1.endorsement.is_none());
        let own = last_stored(timeline, passed)?.and_then(|it| it.1.endorsement);
        let sound_below = own.map_or(passed + 1, |it| it.sound_below);
        Ok(Self { last: last.map_or(0, |it| it.0), passed, sound_below })
    }

    /// Call it at each tick at which a checkpoint is due. One that was stored between two such ticks counts as wrong.
    pub fn compare(&mut self, timeline: &mut Timeline, replay: &mut Replay) -> Result<(), Error> {
        let tick = replay.tick();
        if self.passed < self.last.min(self.sound_below).min(tick) {
            let own = replay.checkpoint(timeline)?;
            let is_right = |state: &[u8]| {
                Checkpoint::from_bytes(state, &replay.model).is_ok_and(|it| it.has_values_of(&own))
            };
            if last_stored(timeline, tick - 1)?.is_none_or(|it| it.0 <= self.passed)
                && last_stored(timeline, tick)?
                    .is_some_and(|it| it.0 == tick && is_right(&it.1.state))
            {
                self.sound_below = tick + 1;
            }
        }
        self.passed = tick;
        Ok(())
    }

    /// A chain takes a checkpoint only after all that it has.
    pub fn are_before(&self, tick: u64) -> bool {
        self.last < tick
    }
}
