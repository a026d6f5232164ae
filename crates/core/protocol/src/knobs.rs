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
pub static KEPT: Knob = Knob(AtomicI64::new(4));
pub static LONG_MS: Knob = Knob(AtomicI64::new(80));
pub static PRE: Knob = Knob(AtomicI64::new(19));
pub static JIT: Knob = Knob(AtomicI64::new(0));
pub static X: Knob = Knob(AtomicI64::new(1));
pub static Y: Knob = Knob(AtomicI64::new(0));
pub static BEAT: Knob = Knob(AtomicI64::new(0));
pub static OVER: Knob = Knob(AtomicI64::new(100));
pub static LEFT: Knob = Knob(AtomicI64::new(4));
pub fn named(name: &str) -> &'static Knob {
    match name { "beat" => &BEAT, "over" => &OVER, "left" => &LEFT, "kept" => &KEPT, "long_ms" => &LONG_MS, "pre" => &PRE, "jit" => &JIT, "x" => &X, "y" => &Y,
    "lead" => &LEAD_MS, "patience" => &PATIENCE, "qp" => &QUEUE_PATIENCE, "hop" => &HOP_MS, "cadence" => &CADENCE, "deep" => &DEEP_QUEUE, "long" => &LONG_LEAD, "gated" => &MOST_GATED_CELLS, _ => panic!() }
}
pub static MOST_GATED_CELLS: Knob = Knob(AtomicI64::new(32));
