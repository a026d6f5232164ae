//! A processor that always gets one operation wrong, and memory that flips a bit. They are for tests, and an installed
//! program does not contain this crate.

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
    Select,
    Real,
}

impl Unit {
    pub const ALL: [Self; 11] = {
        use Unit::*;
        [And, Or, Xor, Add, Sub, Mul, Div, Shift, Compare, Select, Real]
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
    /// Each result becomes some other number, by this seed, of which only the bits of the mask differ.
    Garbles {
        seed: u64,
        mask: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Defect {
    pub unit: Unit,
    pub slip: Slip,
}

/// One bit of a state, a constant or an input, which is inverted as one channel loads that for one firing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flip {
    /// How many words are loaded before it.
    pub after: u32,
    pub bit: u8,
}

thread_local! {
    static COMING: Cell<Option<Flip>> = const { Cell::new(None) };
    static PRESENT: Cell<Option<Defect>> = const { Cell::new(None) };
}

/// Does `work` on a processor that has `defect`. It strikes both channels alike.
pub fn with<T>(defect: Option<Defect>, work: impl FnOnce() -> T) -> T {
    let before = PRESENT.replace(defect);
    let outcome = work();
    PRESENT.set(before);
    outcome
}

/// Counts `flip` down during `work`, and empties it once it has happened.
pub fn with_flip<T>(flip: &mut Option<Flip>, work: impl FnOnce() -> T) -> T {
    COMING.set(*flip);
    let outcome = work();
    *flip = COMING.take();
    outcome
}

/// What memory gives in place of the `right` word.
#[inline]
pub fn stored(right: u64) -> u64 {
    let Some(Flip { after, bit }) = COMING.get() else { return right };
    COMING.set(after.checked_sub(1).map(|after| Flip { after, bit }));
    right ^ u64::from(after == 0) << bit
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
        Some(Slip::Garbles { seed, mask }) => {
            let mixed = (right ^ seed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            right ^ (mixed ^ mixed >> 32) & mask
        }
    }
}
