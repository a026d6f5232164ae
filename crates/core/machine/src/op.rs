//! The operations on scalars.
//!
//! An operation never panics, whatever bits it is given. Unless it says otherwise, an undefined
//! argument is its result, the first such argument if there are several.

use crate::Value;
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// Constant arrays, by their numbers in the whole model.
pub type Tables = BTreeMap<u32, Arc<Vec<u64>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Not,
    /// False if either argument is false, even if the other is undefined.
    And,
    /// True if either argument is true, even if the other is undefined.
    Or,
    /// The second argument if the first is true, else the third. The other may be undefined.
    Select,
    Xor,
    BitAnd,
    BitOr,
    /// Compares as `i64`, which also serves for booleans and enums.
    Compare(Test),
    CompareUnsigned(Test),
    CompareReal(Test),
    /// The first argument, which is undefined unless it is at least 0 and less than the second.
    Index,
    /// The entry of this table at the sum of the arguments, which is undefined if there is none.
    Lookup(u32),

    // On `i64`. A result that does not fit is undefined.
    Neg,
    Add,
    Sub,
    Mul,
    /// Euclidean. A zero divisor is undefined at the instruction's site, an overflow at the next.
    Div,
    Mod,

    // On `f64`. A result that is not finite is undefined.
    RealNeg,
    RealAdd,
    RealSub,
    RealMul,
    /// Takes two sites, like [`Op::Div`].
    RealDiv,

    // On machine integers. The result wraps, and only a zero divisor is undefined.
    WordNeg(Word),
    WordNot(Word),
    WordAdd(Word),
    WordSub(Word),
    WordMul(Word),
    /// Rounds towards zero.
    WordDiv(Word),
    WordRem(Word),
    /// A shift by the word's size or more shifts every bit out.
    WordShl(Word),
    WordShr(Word),

    IntToReal,
    /// The floor, which is undefined if it does not fit.
    RealToInt,
    /// Undefined above `i64::MAX`.
    UnsignedToInt,
    Wrap(Word),
}

/// A comparison. Its bits say whether it holds for greater, equal and less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Test {
    Lt = 0b001,
    Eq = 0b010,
    Le = 0b011,
    Gt = 0b100,
    Ne = 0b101,
    Ge = 0b110,
}

/// A machine integer of 1 to 64 bits, held sign-extended if `signed` and zero-extended if not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Word {
    pub signed: bool,
    pub bits: u8,
}

impl Op {
    /// How many of an instruction's arguments the operation reads.
    pub fn arity(self) -> usize {
        use Op::*;
        match self {
            Not | Neg | RealNeg | WordNeg(_) | WordNot(_) => 1,
            IntToReal | RealToInt | UnsignedToInt | Wrap(_) => 1,
            Select => 3,
            _ => 2,
        }
    }

    /// The result, which has the fault `site` if this operation is what makes it undefined.
    #[inline(always)]
    pub fn apply(self, args: [Value; 3], site: u32, tables: &Tables) -> Value {
        self.apply_in::<Own>(args, site, tables)
    }

    #[inline(always)]
    pub(crate) fn apply_in<A: Arithmetic>(
        self,
        [a, b, c]: [Value; 3],
        site: u32,
        tables: &Tables,
    ) -> Value {
        let (no, yes) = (Value::defined(0), Value::defined(1));
        let b = if self.arity() == 1 { no } else { b };
        match self {
            Op::Select if a.is_defined() => {
                let pick = |b, c| {
                    A::compute(self, A::code(a.bits), A::code(b), || A::code(c), tables)
                        .map(A::code)
                };
                let picked = pick(b.bits, c.bits).zip(pick(b.fault.into(), c.fault.into()));
                picked.map_or(Value::DISPUTED, |(bits, fault)| Value { bits, fault: fault as u32 })
            }
            _ if a.fault | b.fault == 0 => {
                let (x, y) = (A::code(a.bits), A::code(b.bits));
                let overflows = match self {
                    Op::Div => b.bits != 0,
                    Op::RealDiv => b.bits << 1 != 0,
                    _ => false,
                };
                match A::compute(self, x, y, || 0, tables) {
                    Some(word) => Value::defined(A::code(word)),
                    None if !A::confirms_undefined(self, x, y, tables) => Value::DISPUTED,
                    None => Value::undefined(site.saturating_add(overflows.into())),
                }
            }
            Op::And if a == no || b == no => no,
            Op::Or if a == yes || b == yes => yes,
            _ if !a.is_defined() => a,
            _ => b,
        }
    }
}

/// How a channel holds values in its registers, and computes on them.
pub trait Arithmetic {
    /// Turns a value's bits into a register's word, or that word back into the bits.
    fn code(bits: u64) -> u64;

    /// The word of the result, from the words of defined arguments. None if it is undefined or disputed.
    fn compute(op: Op, a: u64, b: u64, c: impl FnOnce() -> u64, tables: &Tables) -> Option<u64>;

    /// Whether an operation that has given no result is undefined, and not disputed.
    fn confirms_undefined(_op: Op, _a: u64, _b: u64, _tables: &Tables) -> bool {
        true
    }
}

/// That of the channel for which this crate is compiled.
#[cfg(not(feature = "channel-b"))]
pub type Own = crate::plain::Plain;
#[cfg(feature = "channel-b")]
pub type Own = crate::complemented::Complemented;

#[inline]
pub fn look_up(tables: &Tables, table: u32, at: u64) -> Option<u64> {
    tables.get(&table)?.get(usize::try_from(at).ok()?).copied()
}

/// `registers[result] = op(registers[args])`. Arguments past the arity name any valid register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Instruction {
    pub op: Op,
    pub result: u32,
    pub args: [u32; 3],
    /// The fault of the result, when this operation is what makes it undefined.
    pub site: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    const SITE: u32 = 7;
    const I8: Word = Word { signed: true, bits: 8 };
    const U8: Word = Word { signed: false, bits: 8 };

    fn int(number: i64) -> Value {
        Value::defined(number as u64)
    }

    fn real(number: f64) -> Value {
        Value::defined(number.to_bits())
    }

    #[test]
    fn arithmetic_at_the_edges_is_exact_or_undefined() {
        let (here, next) = (Value::undefined(SITE), Value::undefined(SITE + 1));
        for (op, a, b, expected) in [
            (Op::Div, int(-7), int(2), int(-4)),
            (Op::Mod, int(-7), int(-2), int(1)),
            (Op::Div, int(1), int(0), here),
            (Op::Div, int(i64::MIN), int(-1), next),
            (Op::Mod, int(i64::MIN), int(-1), int(0)),
            (Op::Add, int(i64::MAX), int(1), here),
            (Op::RealDiv, real(1.0), real(-0.0), here),
            (Op::RealDiv, real(1e300), real(1e-300), next),
            (Op::CompareReal(Test::Eq), real(0.0), real(-0.0), int(1)),
            (Op::RealToInt, real(-0.5), int(0), int(-1)),
            (Op::RealToInt, real(i64::MAX as f64), int(0), here),
            (Op::Index, int(-1), int(3), here),
            (Op::WordAdd(I8), int(127), int(1), int(-128)),
            (Op::WordDiv(I8), int(-128), int(-1), int(-128)),
            (Op::WordSub(U8), int(0), int(1), int(255)),
            (Op::WordShl(U8), int(1), int(200), int(0)),
            (Op::WordShr(I8), int(-2), int(200), int(-1)),
        ] {
            assert_eq!(op.apply([a, b, a], SITE, &Tables::new()), expected, "{op:?} {a:?} {b:?}");
        }
    }

    #[test]
    fn an_undefined_value_does_no_harm_where_it_decides_nothing() {
        let (no, yes, u, v) = (int(0), int(1), Value::undefined(1), Value::undefined(2));
        for (op, args, expected) in [
            (Op::And, [u, no, u], no),
            (Op::And, [yes, u, v], u),
            (Op::Or, [u, yes, u], yes),
            (Op::Or, [u, v, no], u),
            (Op::Select, [yes, no, u], no),
            (Op::Select, [no, u, yes], yes),
            (Op::Select, [u, yes, yes], u),
            (Op::Not, [no, u, u], yes),
            (Op::Mul, [no, v, u], v),
        ] {
            assert_eq!(op.apply(args, SITE, &Tables::new()), expected, "{op:?} {args:?}");
        }
    }
}
