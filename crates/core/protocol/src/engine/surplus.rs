//! Lets a sensor fall back until its rows come just in time.
//!
//! Every sensor but the slowest gains on its readers until its windows are full, and each row then grows
//! old in a queue. Narrower windows would cost rate at every stall. So the windows stay wide, and a sensor
//! skips a trigger once all its consumers have had a row to spare for a while, as a router drains a
//! standing queue. No consumer waits any longer for that (journal/just-in-time.md).

use super::flow::Ack;
use crate::ring::Tick;

/// For how many rows in succession every consumer must have had one to spare, or two. A reader of many sensors is
/// often a tick late for one of them, and all others then seem early. Less patience would make them all fall back again and again.
const PATIENCE: [u32; 2] = [75, 25];

/// What a producer can tell of one mirror's queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    /// The most room that the mirror has shown, which it has when it is empty.
    most_room: Tick,
}

impl Queue {
    #[inline]
    pub fn note(&mut self, ack: Ack) {
        if !ack.replays {
            self.most_room = self.most_room.max(ack.limit - ack.got);
        }
    }

    /// The rows that it has and its readers have not taken.
    #[inline]
    pub fn spare_rows(&self, ack: Ack) -> Tick {
        self.most_room - (ack.limit - ack.got)
    }
}

/// For how many of a sensor's rows in succession its consumers have all had one to spare, and two.
#[derive(Clone, Copy, Debug, Default)]
pub struct Surplus([u32; 2]);

impl Surplus {
    /// Returns whether the sensor is now to skip a tick's time.
    #[inline]
    pub fn note(&mut self, spare_rows: Tick) -> bool {
        for (count, least) in self.0.iter_mut().zip(1..) {
            *count = if spare_rows >= least { *count + 1 } else { 0 };
        }
        let has_lasted = self.0.iter().zip(PATIENCE).any(|(&count, patience)| count >= patience);
        if has_lasted {
            *self = Self::default();
        }
        has_lasted
    }
}
