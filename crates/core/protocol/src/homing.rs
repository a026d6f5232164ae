//! When a standby that leads gives the lead back.
//!
//! A plan's rate and ages are those of its homes. A host that leads for another too has twice the work, and over hours
//! every long stall would add one such host. So a home that has long been sound [notes](Timing::Ready) that, and its standby resigns.
//!
//! Neighbours that start together wait for each other. So each controller has its turn.

/// The triggers for which a home must have stood by: half a minute.
const REST: u32 = 1_500;
/// It then [probes](crate::probe) for this long, which outlasts the most rounds that it counts.
const PROBING: u32 = 150;
/// Controllers with close numbers are mostly neighbours, and have different turns.
const TURNS: u32 = 16;
const TURN: u32 = 25;
/// A standby resigns at most once a minute. That doubles with each return that does not last, up to about an hour.
const MOST_DOUBLINGS: u32 = 7;
/// A return has lasted after ten minutes.
const LASTING: u32 = 20 * REST;

#[derive(Clone, Copy, Debug, Default)]
pub struct Homing {
    /// Triggers in a row at which it has stood by, and at which it was a home that might lead again.
    stood_by: u32,
    rested: u32,
    /// A standby's resignations since the last that lasted, and the triggers until it may resign again.
    resignations: u32,
    wait: u32,
}

impl Homing {
    /// At each trigger. `is_sound_home` says whether it is a home that has no reason to stay away.
    #[inline]
    pub fn observe(&mut self, stands_by: bool, is_sound_home: impl FnOnce() -> bool) {
        self.stood_by = if stands_by { self.stood_by.saturating_add(1) } else { 0 };
        let is_rested = self.stood_by >= REST && is_sound_home();
        self.rested = if is_rested { self.rested.saturating_add(1) } else { 0 };
        self.wait = self.wait.saturating_sub(1);
        if self.stood_by >= LASTING {
            (self.resignations, self.wait) = (0, 0);
        }
    }

    /// Whether a home should find out if it reaches its neighbours.
    #[inline]
    pub fn probes(&self) -> bool {
        self.rested > 0
    }

    /// Whether a home that reaches them all may ask for the lead.
    #[inline]
    pub fn has_turn(&self, controller: u32) -> bool {
        self.rested >= PROBING + controller % TURNS * TURN
    }

    /// For a leader whose home asks for the lead. Returns whether to resign now.
    pub fn gives_way(&mut self) -> bool {
        if self.wait > 0 {
            return false;
        }
        self.resignations = MOST_DOUBLINGS.min(self.resignations + 1);
        self.wait = REST << self.resignations;
        true
    }
}
