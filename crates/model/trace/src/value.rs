//! Values as text.
//!
//! Parsing what was formatted gives the same bits, and only bits that the kind contains are parsed.

use crate::wording::{excerpt, some_of};
use crate::{Hint, Kind};
use std::fmt::Write;
use std::num::IntErrorKind;

/// Why some text is not a value of a kind.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValueError {
    #[error("the value is empty")]
    Empty,
    #[error("`{0}` is not a boolean: write true, false, 1 or 0")]
    NotBool(String),
    #[error("`{0}` is not an integer: write plain digits, with no separators or exponent")]
    NotInt(String),
    #[error("{text} is outside the range [{min}, {max}]")]
    OutOfRange { text: String, min: i128, max: i128 },
    #[error("`{0}` is not a finite decimal number: write it like 1234.5")]
    NotReal(String),
    #[error("`{text}` is not one of {constructors}{hint}")]
    NotConstructor { text: String, constructors: String, hint: Hint },
}

impl Kind {
    /// The model's `int`.
    pub const INT: Kind = Kind::Int { min: i64::MIN as i128, max: i64::MAX as i128 };

    /// False, 0, the first constructor, or the bound nearest to 0.
    pub fn zero(&self) -> u64 {
        match *self {
            Kind::Int { min, max } => 0.max(min).min(max) as u64,
            Kind::Bool | Kind::Real | Kind::Enum(_) => 0,
        }
    }

    /// Whether an input of this kind may take these bits.
    pub fn contains(&self, bits: u64) -> bool {
        match self {
            Kind::Bool => bits <= 1,
            &Kind::Int { min, max } => (min..=max).contains(&integer(bits, max)),
            Kind::Real => f64::from_bits(bits).is_finite(),
            Kind::Enum(constructors) => bits < constructors.len() as u64,
        }
    }

    /// Reads a value as a trace holds it or as a person types it.
    // This and the other conversions are inlined, so that each of a driver's channels has its own machine code.
    #[inline(always)]
    pub fn parse(&self, text: &str) -> Result<u64, ValueError> {
        let text = text.trim();
        if text.is_empty() {
            return Err(ValueError::Empty);
        }
        // Spreadsheets in some languages write a typographic minus sign.
        let negative = text.strip_prefix('−').map(|magnitude| format!("-{magnitude}"));
        let text = negative.as_deref().unwrap_or(text);
        match self {
            Kind::Bool if text == "0" || text.eq_ignore_ascii_case("false") => Ok(0),
            Kind::Bool if text == "1" || text.eq_ignore_ascii_case("true") => Ok(1),
            Kind::Bool => Err(ValueError::NotBool(excerpt(text))),
            &Kind::Int { min, max } => parse_integer(text, min, max),
            Kind::Real => match text.parse::<f64>() {
                Ok(real) if real.is_finite() => Ok(real.to_bits()),
                _ => Err(ValueError::NotReal(excerpt(text))),
            },
            Kind::Enum(constructors) => parse_constructor(text, constructors),
        }
    }

    /// The value as a trace holds it.
    pub fn format(&self, bits: u64) -> String {
        let mut text = String::new();
        self.format_into(bits, &mut text);
        text
    }

    /// Appends what [`Kind::format`] gives. A position that no constructor has is shown as a number.
    #[inline(always)]
    pub fn format_into(&self, bits: u64, text: &mut String) {
        let mut digits = itoa::Buffer::new();
        text.push_str(match self {
            Kind::Bool if bits == 0 => "false",
            Kind::Bool => "true",
            &Kind::Int { max, .. } if is_unsigned(max) => digits.format(bits),
            Kind::Int { .. } => digits.format(bits as i64),
            Kind::Real => {
                return write!(text, "{:?}", f64::from_bits(bits))
                    .expect("a String takes any text");
            }
            Kind::Enum(constructors) => match constructors.get(bits as usize) {
                Some(name) => name,
                None => digits.format(bits),
            },
        });
    }
}

fn is_unsigned(max: i128) -> bool {
    max > i64::MAX.into()
}

fn integer(bits: u64, max: i128) -> i128 {
    if is_unsigned(max) { bits.into() } else { (bits as i64).into() }
}

/// A spreadsheet may show 5 as `5.0` or `5.00`. `5.000` could be five thousand, so it is refused.
#[inline(always)]
fn parse_integer(text: &str, min: i128, max: i128) -> Result<u64, ValueError> {
    let digits = text.strip_suffix(".0").or_else(|| text.strip_suffix(".00")).unwrap_or(text);
    match digits.parse::<i128>().map_err(|error| *error.kind()) {
        Ok(number) if (min..=max).contains(&number) => Ok(number as u64),
        Ok(_) | Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            Err(ValueError::OutOfRange { text: excerpt(text), min, max })
        }
        Err(_) => Err(ValueError::NotInt(excerpt(text))),
    }
}

/// Letter case may differ, as long as only one constructor fits.
#[inline(always)]
fn parse_constructor(text: &str, constructors: &[String]) -> Result<u64, ValueError> {
    if let Some(position) = constructors.iter().position(|name| name == text) {
        return Ok(position as u64);
    }
    let mut alike = (0..).zip(constructors).filter(|(_, name)| name.eq_ignore_ascii_case(text));
    match (alike.next(), alike.next()) {
        (Some((position, _)), None) => Ok(position),
        _ => Err(ValueError::NotConstructor {
            text: excerpt(text),
            constructors: some_of(constructors),
            hint: Hint::new(text, constructors.iter().map(String::as_str)),
        }),
    }
}
