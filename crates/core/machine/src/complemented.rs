//! Channel B's arithmetic, which gives the results of channel A's by other means.
//!
//! A register holds `!x`, which is `-x - 1`, for the value `x`. Each operation uses another instruction
//! than channel A does, or the same on other operands, and reals are computed in software. So a processor
//! that is wrong in the same way twice still makes the two channels differ.
//!
//! That holds for one operation. In a formula, a bad unit may strike the channels at different operations, with the same
//! effect. So channel B also does each operation in the plain way, and disputes the result unless the two agree.
//!
//! `black_box` keeps the compiler from finding channel A's instruction again.

use crate::op::{Arithmetic, look_up};
use crate::plain::Plain;
use crate::{Op, Tables, Test, Word, processor as cpu};
use core::cmp::Ordering;
use core::hint::black_box;
use rustc_apfloat::ieee::Double;
use rustc_apfloat::{Float, Round, Status, StatusAnd};

/// The word for 0.
const ZERO: u64 = !0;
const SIGN: u64 = 1 << 63;

pub struct Complemented;

impl Arithmetic for Complemented {
    #[inline(always)]
    fn code(bits: u64) -> u64 {
        !bits
    }

    #[inline(always)]
    fn compute(op: Op, a: u64, b: u64, c: impl FnOnce() -> u64, tables: &Tables) -> Option<u64> {
        let c = if matches!(op, Op::Select) { c() } else { ZERO };
        let word = Self::by_other_means(op, a, b, c, tables)?;
        (Plain::compute(op, plain(a), !b, || !c, tables) == Some(!word)).then_some(word)
    }

    #[cold]
    fn confirms_undefined(op: Op, a: u64, b: u64, tables: &Tables) -> bool {
        Self::by_other_means(op, a, b, ZERO, tables).is_none()
            && Plain::compute(op, plain(a), !b, || 0, tables).is_none()
    }
}

impl Complemented {
    #[inline(always)]
    fn by_other_means(op: Op, a: u64, b: u64, c: u64, tables: &Tables) -> Option<u64> {
        Some(match op {
            Op::Select => c ^ (b ^ c) & black_box(u64::from(a != ZERO).wrapping_neg()),
            Op::Not => !differing_bits(a, !1),
            Op::And | Op::BitAnd => cpu::or(a, b),
            Op::Or | Op::BitOr => cpu::and(a, b),
            Op::Xor => !differing_bits(a, b),
            Op::Compare(test) => compare(test, a ^ SIGN, b ^ SIGN),
            Op::CompareUnsigned(test) => compare(test, a, b),
            Op::Index => (compare(Test::Lt, a, b) != ZERO).then_some(a)?,
            Op::Lookup(table) => !look_up(tables, table, !cpu::sub(a, plain(b)))?,

            Op::Div | Op::Mod | Op::WordDiv(_) | Op::WordRem(_) if b == ZERO => return None,
            Op::Neg => cpu::checked_add(ZERO, plain(a))?,
            Op::Add => cpu::checked_sub(a, !b)?,
            Op::Sub => cpu::checked_add(a, !b)?,
            Op::Mul => checked_product(a, !b)?,
            Op::Mod if b == 0 => ZERO,
            Op::Div => euclidean_division(a, !b)?.0,
            Op::Mod => euclidean_division(a, !b)?.1,

            Op::WordNeg(word) => wrap(word, cpu::add(ZERO, plain(a))),
            Op::WordNot(word) => wrap(word, cpu::sub(black_box(ZERO), a)),
            Op::WordAdd(word) => wrap(word, cpu::sub(a, plain(b))),
            Op::WordSub(word) => wrap(word, cpu::add(a, plain(b))),
            Op::WordMul(word) => wrap(word, product(a, !b)?),
            Op::WordDiv(word) if word.signed => wrap(word, truncated_division(word, a, b)?.0),
            Op::WordDiv(word) => truncated_division(word, a, b)?.0,
            Op::WordRem(word) => truncated_division(word, a, b)?.1,
            Op::WordShl(word) => wrap(word, multiplied(a, power_of_two(!b))),
            Op::WordShr(word) if word.signed && (a as i64) >= 0 => halved(a, !b),
            Op::WordShr(_) => !halved(!a, !b),

            Op::UnsignedToInt => ((a as i64) < 0).then_some(a)?,
            Op::Wrap(word) => wrap(word, a),

            Op::CompareReal(_) | Op::IntToReal | Op::RealToInt | Op::RealNeg => !real(op, !a, !b)?,
            Op::RealAdd | Op::RealSub | Op::RealMul | Op::RealDiv => !real(op, !a, !b)?,
        })
    }
}

#[inline(always)]
fn plain(word: u64) -> u64 {
    black_box(!word)
}

#[inline(always)]
fn differing_bits(a: u64, b: u64) -> u64 {
    cpu::sub(cpu::or(a, b), black_box(cpu::and(a, b)))
}

/// By the borrow of a subtraction, and not by the processor's flags. Complements are in the opposite order.
#[inline(always)]
fn compare(test: Test, a: u64, b: u64) -> u64 {
    let borrow = |a: u64, b: u64| cpu::or(!a & b, (!a | b) & cpu::sub(a, b)) >> 63;
    let (is_less, is_greater) = (borrow(b, a), borrow(a, b));
    let (holds, is_equal) = (test as u64, (is_less | is_greater) ^ 1);
    !(holds & is_less | holds >> 1 & is_equal | holds >> 2 & is_greater)
}

/// By shifts and sums, one for each bit of the smaller factor. A multiplier whose errors follow no pattern could spoil
/// any two products alike.
#[inline(always)]
fn whole_product(x: u64, y: u64) -> u128 {
    let (mut bits, larger, mut high, mut low) = (x.min(y), x.max(y), 0, 0);
    while bits != 0 {
        let by = u64::from(bits.trailing_zeros());
        let part = cpu::shl(larger, by);
        low = cpu::add(low, part);
        high = cpu::add(cpu::add(high, cpu::shr(larger, 64 - by)), (low < part).into());
        bits &= bits - 1;
    }
    u128::from(high) << 64 | u128::from(low)
}

/// Channel A multiplies words, and then cuts the product to size by shifts. So this has one way without either unit.
#[inline(always)]
fn product(a: u64, y: u64) -> Option<u64> {
    Some(!(whole_product(!a, y) as u64)).filter(|&it| it == multiplied(a, y))
}

/// A product that does not pass through the shifter. `-xy - 1` is `(-x - 1)y + y - 1`.
#[inline(always)]
fn multiplied(a: u64, y: u64) -> u64 {
    cpu::add(black_box(cpu::mul(a, y)), y.wrapping_sub(1))
}

#[inline(always)]
fn checked_product(a: u64, y: u64) -> Option<u64> {
    let (x, y) = (!a as i64, y as i64);
    let size = whole_product(x.unsigned_abs(), y.unsigned_abs()) as i128;
    i64::try_from(if (x < 0) == (y < 0) { size } else { size.wrapping_neg() })
        .ok()
        .map(|it| !it as u64)
}

#[inline(always)]
fn wide(bits: u64) -> i128 {
    (bits as i64).into()
}

/// The words of the quotient and the remainder. If `x` is `qy + r`, then `-x - 1` is
/// `(-q - sign y)y + (|y| - 1 - r)`. The quotient is multiplied back, so that a wrong one is undefined, as is
/// one that does not fit.
#[inline(always)]
fn euclidean_division(a: u64, y: u64) -> Option<(u64, u64)> {
    let quotient = cpu::div_euclid(a, y).wrapping_sub(if (y as i64) < 0 { 2 } else { 0 });
    let rest = wide(!a).wrapping_sub(wide(!quotient).wrapping_mul(wide(y)));
    ((rest as u128) < (y as i64).unsigned_abs().into()).then_some((quotient, !(rest as u64)))
}

/// The same for a quotient that is rounded towards zero, by way of the magnitudes.
fn truncated_division(Word { signed, .. }: Word, a: u64, b: u64) -> Option<(u64, u64)> {
    let is_negative = |word: u64| signed && (word as i64) >= 0;
    let word = |size: u64, is_negative| if is_negative { size.wrapping_sub(1) } else { !size };
    let [x, y] = [a, b].map(|it| if is_negative(it) { it.wrapping_add(1) } else { !it });
    let quotient = black_box(cpu::div(x, y));
    let rest = x.checked_sub(quotient.checked_mul(y)?).filter(|&rest| rest < y)?;
    Some((word(quotient, is_negative(a) != is_negative(b)), word(rest, is_negative(a))))
}

/// Zero from 2 to the 64 on. It is looked up, and so does not pass through the shifter.
#[inline]
fn power_of_two(exponent: u64) -> u64 {
    static POWERS: [u64; 65] = {
        let (mut powers, mut exponent) = ([0; 65], 0);
        while exponent < 64 {
            powers[exponent] = 1 << exponent;
            exponent += 1;
        }
        powers
    };
    black_box(POWERS[exponent.min(64) as usize])
}

/// `bits`, halved so many `times`.
fn halved(bits: u64, times: u64) -> u64 {
    Some(power_of_two(times)).filter(|&it| it != 0).map_or(0, |power| cpu::div(bits, power))
}

#[inline]
fn wrap(Word { signed, bits }: Word, a: u64) -> u64 {
    let low = power_of_two(bits.into()).wrapping_sub(1);
    let is_negative = signed && a & power_of_two(u64::from(bits).wrapping_sub(1)) == 0;
    if is_negative { cpu::and(a, low) } else { cpu::or(a, !low) }
}

/// An operation on reals, from and to plain bits.
#[inline(never)]
fn real(op: Op, a: u64, b: u64) -> Option<u64> {
    let [x, y] = [a, b].map(|bits| Double::from_bits(bits.into()));
    let bits = |number: Double| number.to_bits() as u64;
    let finite =
        |StatusAnd { value, .. }: StatusAnd<Double>| value.is_finite().then(|| bits(value));
    match op {
        Op::CompareReal(test) => {
            let holds = |ordering: Ordering| !compare(test, !((ordering as i64 + 1) as u64), !1);
            Some(x.partial_cmp(&y).map_or(0, holds))
        }
        Op::RealNeg => Some(bits(-x)),
        Op::RealAdd => finite(x + y),
        Op::RealSub => finite(x - y),
        Op::RealMul => finite(x * y),
        Op::RealDiv => finite(x / y),
        Op::IntToReal => finite(Double::from_i128((a as i64).into())),
        Op::RealToInt => {
            let StatusAnd { status, value } = x.to_i128_r(64, Round::TowardNegative, &mut false);
            (!status.contains(Status::INVALID_OP)).then_some(value as u64)
        }
        _ => unreachable!("{op:?} takes no real and gives none"),
    }
}

#[cfg(test)]
mod tests;
