//! A processor that always gets one operation wrong, for tests. No product build contains this crate.

use std::cell::Cell;

/// A part of a processor that computes one kind of result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    And,
    Or,
    Xor,
    Add,
    Sub,
    Mul,
    Div,
    Shift,
    Compare,
    Real,
}

impl Unit {
    pub const ALL: [Self; 10] = {
        use Unit::*;
        [And, Or, Xor, Add, Sub, Mul, Div, Shift, Compare, Real]
    };
}

/// What a defective unit does to each of its results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slip {
    Adds(u64),
    /// These three name a bit.
    Flips(u8),
    Sets(u8),
    Clears(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Defect {
    pub unit: Unit,
    pub slip: Slip,
}

thread_local! {
    static PRESENT: Cell<Option<Defect>> = const { Cell::new(None) };
}

/// Does `work` on a processor that has `defect`. It strikes both channels alike.
pub fn with<T>(defect: Option<Defect>, work: impl FnOnce() -> T) -> T {
    let before = PRESENT.replace(defect);
    let outcome = work();
    PRESENT.set(before);
    outcome
}

/// What `unit` gives in place of the `right` result.
#[inline]
pub fn result(unit: Unit, right: u64) -> u64 {
    match PRESENT.get().filter(|it| it.unit == unit).map(|it| it.slip) {
        None => right,
        Some(Slip::Adds(error)) => right.wrapping_add(error),
        Some(Slip::Flips(bit)) => right ^ 1 << bit,
        Some(Slip::Sets(bit)) => right | 1 << bit,
        Some(Slip::Clears(bit)) => right & !(1 << bit),
    }
}
