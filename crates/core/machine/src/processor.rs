//! The few instructions from which both channels build the model's operations.
//!
//! Each function is one instruction of a sound processor. With the feature `defects`, a test can make one
//! of them wrong, and see that the two channels never agree on the result.

use core::cmp::Ordering;

#[cfg(any(test, feature = "defects"))]
use defects::{Unit, result};

/// `$value`, or what a defective `$unit` makes of it.
macro_rules! on {
    ($unit:ident, $value:expr) => {{
        #[cfg(any(test, feature = "defects"))]
        let value = result(Unit::$unit, $value);
        #[cfg(not(any(test, feature = "defects")))]
        let value = $value;
        value
    }};
}

macro_rules! instructions {
    ($($name:ident on $unit:ident: |$a:ident, $b:ident| $value:expr;)*) => {$(
        #[inline(always)]
        pub fn $name($a: u64, $b: u64) -> u64 {
            on!($unit, $value)
        }
    )*};
}

instructions! {
    and on And: |a, b| a & b;
    or on Or: |a, b| a | b;
    xor on Xor: |a, b| a ^ b;
    add on Add: |a, b| a.wrapping_add(b);
    sub on Sub: |a, b| a.wrapping_sub(b);
    mul on Mul: |a, b| a.wrapping_mul(b);
    div on Div: |a, b| a / b;
    rem on Div: |a, b| a % b;
    signed_div on Div: |a, b| (a as i64).wrapping_div(b as i64) as u64;
    signed_rem on Div: |a, b| (a as i64).wrapping_rem(b as i64) as u64;
    div_euclid on Div: |a, b| (a as i64).wrapping_div_euclid(b as i64) as u64;
    rem_euclid on Div: |a, b| (a as i64).wrapping_rem_euclid(b as i64) as u64;
    shl on Shift: |a, by| a.unbounded_shl(by.min(64) as u32);
    shr on Shift: |a, by| a.unbounded_shr(by.min(64) as u32);
    signed_shr on Shift: |a, by| (a as i64).unbounded_shr(by.min(64) as u32) as u64;
}

#[inline(always)]
pub fn checked_add(a: u64, b: u64) -> Option<u64> {
    (a as i64).checked_add(b as i64).map(|it| on!(Add, it as u64))
}

#[inline(always)]
pub fn checked_sub(a: u64, b: u64) -> Option<u64> {
    (a as i64).checked_sub(b as i64).map(|it| on!(Sub, it as u64))
}

#[inline(always)]
pub fn checked_mul(a: u64, b: u64) -> Option<u64> {
    (a as i64).checked_mul(b as i64).map(|it| on!(Mul, it as u64))
}

/// 0 for less, 1 for equal and 2 for greater.
#[inline(always)]
pub fn compared(ordering: Ordering) -> u64 {
    on!(Compare, (ordering as i8 + 1) as u64)
}

/// A conditional move.
#[inline(always)]
pub fn select(holds: bool, then: u64, otherwise: u64) -> u64 {
    on!(Select, core::hint::select_unpredictable(holds, then, otherwise))
}

/// A word on its way from memory to a register.
#[inline(always)]
pub fn stored(word: u64) -> u64 {
    #[cfg(feature = "defects")]
    let word = defects::stored(word);
    word
}

/// A result of the floating-point unit.
#[inline(always)]
pub fn real(bits: u64) -> u64 {
    on!(Real, bits)
}
