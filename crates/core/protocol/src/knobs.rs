//! The constants of levelling as variables, for trials in the simulator (journal/where-the-age-goes.md).

use core::sync::atomic::{AtomicI64, Ordering::Relaxed};

pub struct Knob(AtomicI64);

impl Knob {
    #[inline]
    pub fn get(&self) -> i64 {
        self.0.load(Relaxed)
    }

    pub fn set(&self, value: i64) {
        self.0.store(value, Relaxed);
    }
}

pub static LEAD_MS: Knob = Knob(AtomicI64::new(22));
pub static PATIENCE: Knob = Knob(AtomicI64::new(16));
pub static QUEUE_PATIENCE: Knob = Knob(AtomicI64::new(100));
/// What each hop gives back to `youngest`, of what its echo has taken.
pub static HOP_MS: Knob = Knob(AtomicI64::new(0));
pub static CADENCE: Knob = Knob(AtomicI64::new(1));
/// For how many triggers one counts at which a queue has four rows, and for how many latches a lead of 80 ms.
pub static DEEP_QUEUE: Knob = Knob(AtomicI64::new(1));
pub static LONG_LEAD: Knob = Knob(AtomicI64::new(1));
pub static MOST_GATED_CELLS: Knob = Knob(AtomicI64::new(32));
