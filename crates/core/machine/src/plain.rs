//! Channel A's arithmetic, which says what each operation means.

use crate::op::{Arithmetic, look_up};
use crate::{Op, Tables, Test, Word, processor as cpu};
use core::cmp::Ordering;

pub struct Plain;

impl Arithmetic for Plain {
    #[inline(always)]
    fn code(bits: u64) -> u64 {
        bits
    }

    #[inline(always)]
    fn compute(op: Op, a: u64, b: u64, c: impl FnOnce() -> u64, tables: &Tables) -> Option<u64> {
        const TWO_TO_63: f64 = (1u64 << 63) as f64;
        let (i, j) = (a as i64, b as i64);
        let (x, y) = (f64::from_bits(a), f64::from_bits(b));
        let real = |result: f64| result.is_finite().then(|| cpu::real(result.to_bits()));
        Some(match op {
            Op::Select => cpu::select(a == 0, c(), b),
            Op::Not => cpu::xor(a, 1),
            Op::And | Op::BitAnd => cpu::and(a, b),
            Op::Or | Op::BitOr => cpu::or(a, b),
            Op::Xor => cpu::xor(a, b),
            Op::Compare(test) => test.on(i.cmp(&j)),
            Op::CompareUnsigned(test) => test.on(a.cmp(&b)),
            Op::CompareReal(test) => x.partial_cmp(&y).map_or(0, |ordering| test.on(ordering)),
            Op::Index => (Test::Lt.on(a.cmp(&b)) != 0).then_some(a)?,
            Op::Lookup(table) => look_up(tables, table, cpu::add(a, b))?,

            Op::Div | Op::Mod | Op::WordDiv(_) | Op::WordRem(_) if b == 0 => return None,
            Op::Neg => cpu::checked_sub(0, a)?,
            Op::Add => cpu::checked_add(a, b)?,
            Op::Sub => cpu::checked_sub(a, b)?,
            Op::Mul => cpu::checked_mul(a, b)?,
            Op::Div if (i, j) == (i64::MIN, -1) => return None,
            Op::Div => cpu::div_euclid(a, b),
            Op::Mod => cpu::rem_euclid(a, b),

            Op::RealNeg => cpu::real((-x).to_bits()),
            Op::RealAdd => real(x + y)?,
            Op::RealSub => real(x - y)?,
            Op::RealMul => real(x * y)?,
            Op::RealDiv => real(x / y)?,

            Op::WordNeg(word) => word.wrap(cpu::sub(0, a)),
            Op::WordNot(word) => word.wrap(!a),
            Op::WordAdd(word) => word.wrap(cpu::add(a, b)),
            Op::WordSub(word) => word.wrap(cpu::sub(a, b)),
            Op::WordMul(word) => word.wrap(cpu::mul(a, b)),
            Op::WordDiv(word) if word.signed => word.wrap(cpu::signed_div(a, b)),
            Op::WordDiv(_) => cpu::div(a, b),
            Op::WordRem(word) if word.signed => cpu::signed_rem(a, b),
            Op::WordRem(_) => cpu::rem(a, b),
            Op::WordShl(word) => word.wrap(cpu::shl(a, b)),
            Op::WordShr(word) => word.shift_right(a, b),

            Op::IntToReal => cpu::real((i as f64).to_bits()),
            Op::RealToInt if !(-TWO_TO_63..TWO_TO_63).contains(&x) => return None,
            Op::RealToInt => cpu::real(floor(x) as u64),
            Op::UnsignedToInt => (i >= 0).then_some(a)?,
            Op::Wrap(word) => word.wrap(a),
        })
    }
}

impl Test {
    #[inline(always)]
    fn on(self, ordering: Ordering) -> u64 {
        (self as u64).wrapping_shr(cpu::compared(ordering) as u32) & 1
    }
}

impl Word {
    #[inline]
    fn wrap(self, bits: u64) -> u64 {
        let unused = 64u64.wrapping_sub(self.bits.into());
        self.shift_right(cpu::shl(bits, unused), unused)
    }

    #[inline]
    fn shift_right(self, bits: u64, by: u64) -> u64 {
        if self.signed { cpu::signed_shr(bits, by) } else { cpu::shr(bits, by) }
    }
}

/// For a value within the range of `i64`. `core` has no rounding.
fn floor(x: f64) -> i64 {
    let truncated = x as i64;
    truncated - i64::from(truncated as f64 > x)
}
