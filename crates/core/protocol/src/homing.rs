//! When a standby that leads gives the lead back.
//!
//! A plan's rate and ages are those of its homes. A host that leads for another too has twice the work, and over hours
//! every long stall would add one such host. So a home that has long been sound [notes](Timing::Ready) that, and its standby resigns.
//!
//! Neighbours that start together wait for each other. So each controller has its turn.

use core::time::Duration;

/// The longest gap that a return usually leaves in a stream.
const GAP: Duration = Duration::from_millis(130);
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
    /// A standby's wait after each return since the last that lasted.
    returns: BackOff,
    /// Its wait after each resignation that nobody has taken up. A home's last note outlives it.
    offers: BackOff,
}

#[derive(Clone, Copy, Debug, Default)]
struct BackOff {
    times: u32,
    /// The triggers that are left.
    wait: u32,
}

impl BackOff {
    fn begin(&mut self) {
        self.times = MOST_DOUBLINGS.min(self.times + 1);
        self.wait = REST << self.times;
    }
}

impl Homing {
    /// At each trigger. `is_sound_home` says whether it is a home that has no reason to stay away.
    #[inline]
    pub fn observe(&mut self, stands_by: bool, is_sound_home: impl FnOnce() -> bool) {
        self.stood_by = if stands_by { self.stood_by.saturating_add(1) } else { 0 };
        let is_rested = self.stood_by >= REST && is_sound_home();
        self.rested = if is_rested { self.rested.saturating_add(1) } else { 0 };
        if stands_by && core::mem::take(&mut self.offers).times > 0 {
            self.returns.begin();
        }
        for back_off in [&mut self.returns, &mut self.offers] {
            back_off.wait = back_off.wait.saturating_sub(1);
        }
        if self.stood_by >= LASTING {
            self.returns = BackOff::default();
        }
    }

    /// Whether the next [trigger](Self::observe) may ask if it is a sound home.
    #[inline]
    pub fn is_nearly_rested(&self) -> bool {
        self.stood_by >= REST - 1
    }

    /// For an instance that has just stood still, and would have lost the lead for that.
    pub fn rest_again(&mut self) {
        self.stood_by = 0;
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

    /// For a leader, at each trigger. Returns whether to resign now. Nothing is urgent, so it waits while a gap `costs_a_lamp`.
    #[inline]
    pub fn gives_way(
        &mut self,
        home_asks: bool,
        has_resigned: bool,
        costs_a_lamp: impl FnOnce(Duration) -> bool,
    ) -> bool {
        if !home_asks && !has_resigned {
            self.offers = BackOff::default();
        }
        let gives_way =
            home_asks && self.returns.wait == 0 && self.offers.wait == 0 && !costs_a_lamp(GAP);
        if gives_way {
            self.offers.begin();
        }
        gives_way
    }
}
