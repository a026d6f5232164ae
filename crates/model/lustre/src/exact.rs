//! Constants as the provers have them: a real is a fraction, and is rounded only when it is used
//! with something that varies.

use crate::{Binary, Cause, Num, Rules, Unary, limits};
use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{Pow, ToPrimitive, Zero};
use std::rc::Rc;

/// One scalar of a constant.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leaf {
    pub bits: u64,
    /// The real number to which `bits` is nearest. Without it, operations round as at run time.
    pub fraction: Option<Rc<BigRational>>,
}

impl From<u64> for Leaf {
    fn from(bits: u64) -> Self {
        Leaf { bits, fraction: None }
    }
}

/// `None` if the result is too long to hold, which leaves the operation to run time.
pub type Folded = Option<Result<Leaf, Cause>>;

fn real(fraction: BigRational) -> Folded {
    if fraction.numer().bits().max(fraction.denom().bits()) > limits::FRACTION_BITS {
        return None;
    }
    let nearest = fraction.to_f64().filter(|real| real.is_finite()).ok_or(Cause::Overflow);
    Some(nearest.map(|nearest| Leaf { bits: nearest.to_bits(), fraction: Some(fraction.into()) }))
}

impl Leaf {
    /// Reads a real literal such as `2.`, `.5e-3` or `0x3.1f4p-5`, unless it is too long to hold.
    pub fn parse(text: &str) -> Option<Leaf> {
        let (text, radix, base, places_per_digit, marks) = match text.strip_prefix("0x") {
            Some(text) => (text, 16, 2, 4, ['p', 'p']),
            None => (text, 10, 10, 1, ['e', 'E']),
        };
        let (digits, exponent) = text.split_once(marks).unwrap_or((text, "0"));
        let (whole, part) = digits.split_once('.').unwrap_or((digits, ""));
        let exponent =
            i64::from(exponent.parse::<i32>().ok()?) - places_per_digit * part.len() as i64;
        if exponent.unsigned_abs().max(digits.len() as u64) > limits::FRACTION_BITS {
            return None;
        }
        let mantissa = BigInt::parse_bytes(format!("0{whole}{part}").as_bytes(), radix)?;
        let scale = Pow::pow(BigInt::from(base), exponent.unsigned_abs());
        let fraction = if exponent < 0 {
            BigRational::new(mantissa, scale)
        } else {
            (mantissa * scale).into()
        };
        real(fraction)?.ok()
    }

    /// Without its fraction, for rules that have none.
    pub fn under(self, rules: Rules) -> Leaf {
        if rules == Rules::V02 { self.bits.into() } else { self }
    }

    /// What an operation on this costs beyond one on an ordinary number, counted as leaves are.
    pub fn extra_work(&self) -> u64 {
        self.fraction
            .as_ref()
            .map_or(0, |it| ((it.numer().bits() + it.denom().bits()) / 256).pow(2))
    }

    pub fn unary(&self, op: Unary) -> Folded {
        match (op, &self.fraction) {
            (Unary::Cast { from: Num::Int, to: Num::Real }, _) => {
                real(BigInt::from(self.bits as i64).into())
            }
            (Unary::Cast { .. }, Some(fraction)) => {
                let floor = fraction.floor().to_integer().to_i64().ok_or(Cause::Overflow);
                Some(floor.map(|floor| (floor as u64).into()))
            }
            (_, fraction) => {
                let negated = fraction.as_ref().map(|fraction| Rc::new(-&**fraction));
                Some(op.apply(self.bits).map(|bits| Leaf { bits, fraction: negated }))
            }
        }
    }

    pub fn binary(&self, op: Binary, other: &Leaf) -> Folded {
        let (Some(a), Some(b)) = (self.fraction.as_deref(), other.fraction.as_deref()) else {
            return Some(op.apply(self.bits, other.bits).map(Leaf::from));
        };
        match op {
            Binary::Add(_) => real(a + b),
            Binary::Sub(_) => real(a - b),
            Binary::Mul(_) => real(a * b),
            Binary::Div(_) if b.is_zero() => Some(Err(Cause::ZeroDivisor)),
            Binary::Div(_) => real(a / b),
            // A comparison holds of the two just when it holds of their order and zero.
            _ => Some(op.apply(f64::from(a.cmp(b) as i8).to_bits(), 0).map(Leaf::from)),
        }
    }
}
