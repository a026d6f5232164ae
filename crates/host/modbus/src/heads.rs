//! What each lamp is to show, and what it may be showing.
//!
//! A *head* is the points that show one value together: a register, or an output's coils on one unit.
//! An output with several heads has repeaters, and each head is kept safe by itself.

use crate::coding::Words;
use crate::doubts::{Delivery, Doubts, Write};
use crate::requests::Point;
use std::time::Duration;

/// The least time between two safe writes of a gateway that may have lost the lead. No doubt is shorter.
const RESPITE: Duration = crate::link::ANSWER;

/// A point's request, and its position there.
pub type At = (usize, usize);

#[derive(Default)]
pub struct Setting {
    /// Its head's number.
    pub head: usize,
    /// None while the point must be left alone.
    pub wanted: Option<Words>,
    /// None unless the device has acknowledged its last write.
    pub shown: Option<Words>,
    /// Whether it is [cut](crate::cuts) from the point before it.
    pub is_cut: bool,
    /// When its last write began.
    pub tried: Duration,
}

impl Setting {
    pub fn has_changed(&self) -> bool {
        self.wanted != self.shown
    }

    /// For a coil: whether it has yet to go on, or off.
    pub fn goes(&self, on: bool) -> bool {
        self.has_changed() && self.wanted == Some([on.into(), 0, 0, 0])
    }
}

#[derive(Default)]
pub struct Head {
    pub points: Vec<At>,
    /// Whether they may take several writes.
    pub is_split: bool,
    /// The value that it is to show.
    pub aim: Option<u64>,
    /// When that value is too old, unless it is the safe one.
    pub aim_until: Option<Duration>,
    /// Whether the device has acknowledged all of that, and since when.
    pub is_done: bool,
    pub done_at: Duration,
    /// When the first value that it may be showing is too old. It counts as lit from when another
    /// value than the safe one is sent, and until the safe one is acknowledged.
    pub lit_until: Option<Duration>,
    /// Whether it has a point to write, and whether a write has failed since it last had none.
    pub is_behind: bool,
    pub has_failed: bool,
    pub doubts: Doubts,
}

impl Head {
    pub fn aims_at_safety(&self) -> bool {
        self.aim.is_some() && self.aim_until.is_none()
    }

    /// Whether a write that is in doubt could undo its aim.
    pub fn is_in_doubt(&self) -> bool {
        self.doubts.against(self.aim).next().is_some()
    }

    /// The same, of the writes that this gateway has lost.
    pub fn has_lost_a_write(&self) -> bool {
        self.doubts.against(self.aim).any(|it| it != Write::Foreign)
    }

    /// Takes nothing to be known of what its points show.
    pub fn forget(&self, requests: &mut [Vec<Point<Setting>>]) {
        self.points.iter().for_each(|&(request, at)| requests[request][at].state.shown = None);
    }

    pub fn note_if_done(&mut self, now: Duration) {
        if !self.is_done && !self.is_behind {
            (self.is_done, self.done_at) = (true, now);
        }
    }

    /// Returns whether it must be written anew, since a doubt is over. If that `may_fight` with the next
    /// leader's gateway, a doubt of another's writes outlasts the last safe write by [`RESPITE`].
    pub fn end_doubts(&mut self, delivery: Delivery, now: Duration, may_fight: bool) -> bool {
        let has_just_fallen = self.aims_at_safety() && self.is_done && now < self.done_at + RESPITE;
        let waits = may_fight && has_just_fallen && !self.has_lost_a_write();
        self.doubts.end(self.aim, delivery, if waits { Duration::ZERO } else { now })
    }

    /// Whether it may be left as it is for good.
    pub fn is_settled(&self) -> bool {
        self.aim.is_none() || self.is_done && !self.is_in_doubt()
    }

    /// When a value that it may be showing has to be replaced, if a write is due for that.
    pub fn owed(&self) -> Option<Duration> {
        self.lit_until.filter(|_| self.is_behind)
    }

    /// Whether the next write must be of the safe value, since there is no time to try another.
    pub fn has_run_out(&self, time: Duration) -> bool {
        self.has_failed && self.lit_until.is_some_and(|until| until < time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lamp_that_the_next_leader_may_have_lit_is_put_out_again_but_not_at_once() {
        let ms = Duration::from_millis;
        for (write, fell, may_fight, again) in [
            (Write::Foreign, 480, true, 730),
            (Write::Foreign, 100, true, 510),
            (Write::Foreign, 480, false, 510),
            (Write::Of(1), 480, true, 510),
        ] {
            let mut head = Head { aim: Some(0), ..Head::default() };
            head.doubts.add(write, ms(250));
            let is_written = |&now: &u64| {
                head.is_behind = now < fell;
                head.note_if_done(ms(now));
                head.end_doubts(Delivery { flushed: ms(now), takes: ms(250) }, ms(now), may_fight)
            };
            assert_eq!(Vec::from_iter((0..2_000).step_by(10).filter(is_written)), [again]);
        }
    }
}
