//! A signal's value as one bit, or as registers.

use crate::map::{Duty, Row, Spelling, number};
use std::ops::RangeInclusive;
use trace::{Kind, excerpt};

/// A value on the wire. A bit counts as a word that is 0 or 1, and unused words are 0.
pub type Words = [u16; 4];

#[derive(Clone, Debug)]
pub enum Coding {
    /// It is on for one value.
    Bit {
        on: u64,
    },
    Number(Format, Order),
    /// Each value with the device's code for it.
    Coded(Format, Order, Vec<(u64, i128)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Integer { is_signed: bool, words: usize },
    Float { words: usize },
}

/// The default is `ABCD`: the most significant byte comes first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Order {
    pub reverses_words: bool,
    pub swaps_bytes: bool,
}

impl Coding {
    pub fn new(row: &Row) -> Result<Self, String> {
        let (kind, is_input) = (&row.kind, row.duty == Duty::Input);
        let coding = match row.place.table.has_bits() && !matches!(row.duty, Duty::Spare(_)) {
            true => Self::bit(&row.spelling, kind, is_input),
            false => Self::registers(&row.spelling, kind, is_input),
        };
        coding.map_err(|cause| format!("`{}`: {cause}", row.signal))
    }

    fn bit(spelling: &Spelling, kind: &Kind, is_input: bool) -> Result<Self, String> {
        Order::parse(&spelling.order, 1)?;
        let on = match (kind, spelling.on.as_str()) {
            _ if !spelling.format.is_empty() => Err("a bit takes no `type`".into()),
            (_, "") if !spelling.codes.is_empty() => {
                let codes = parse_codes(&spelling.codes, kind, None, is_input)?;
                return Ok(Self::Coded(Format::BIT, Order::default(), codes));
            }
            _ if !spelling.codes.is_empty() => Err("a bit takes `on` or `codes`, not both".into()),
            (Kind::Bool, "") => Ok(1),
            _ if is_input && *kind != Kind::Bool => {
                Err("it is no boolean, so it needs a register, or `codes`".into())
            }
            (_, "") => {
                Err("it is no boolean, so `on` must say for which value the coil is on".into())
            }
            (_, on) => kind.parse(on).map_err(|cause| format!("column `on`: {cause}")),
        };
        Ok(Self::Bit { on: on? })
    }

    fn registers(spelling: &Spelling, kind: &Kind, is_input: bool) -> Result<Self, String> {
        let format = Format::parse(&spelling.format, kind)?;
        let order = Order::parse(&spelling.order, format.words())?;
        match (kind, spelling.codes.as_str()) {
            _ if !spelling.on.is_empty() => Err("a register takes no `on`".into()),
            (Kind::Enum(constructors), "") => {
                let example =
                    (0..).zip(&**constructors).map(|(code, name)| format!("{name}={code}"));
                let example = excerpt(&Vec::from_iter(example).join(" "));
                Err(format!(
                    "column `codes` must give the device's code for each value, like `{example}`"
                ))
            }
            (_, "") => Ok(Self::Number(format, order)),
            (_, codes) => {
                Ok(Self::Coded(format, order, parse_codes(codes, kind, Some(format), is_input)?))
            }
        }
    }

    pub fn words(&self) -> usize {
        match self {
            Self::Bit { .. } => 1,
            Self::Number(format, _) | Self::Coded(format, ..) => format.words(),
        }
    }

    /// For a coil: the values for which it is on, in their order.
    pub fn on_values(&self) -> Vec<u64> {
        let mut values = match self {
            Self::Bit { on } => vec![*on],
            Self::Coded(.., codes) => codes.iter().filter(|it| it.1 != 0).map(|it| it.0).collect(),
            Self::Number(..) => Vec::new(),
        };
        values.sort_unstable();
        values
    }

    /// None if it is no value of the signal's type.
    pub fn decode(&self, words: &[u16], kind: &Kind) -> Option<u64> {
        let bits = match *self {
            Self::Bit { on } => u64::from(u64::from(words[0]) == on),
            Self::Number(Format::Float { words: 2 }, order) => {
                f64::from(f32::from_bits(order.join(words) as u32)).to_bits()
            }
            Self::Number(Format::Float { .. }, order) => order.join(words),
            Self::Number(format, order) => {
                let number = format.number(order.join(words));
                Some(number as u64).filter(|&bits| integer(bits, kind) == number)?
            }
            Self::Coded(format, order, ref codes) => {
                let number = format.number(order.join(words));
                codes.iter().find(|&&(_, code)| code == number)?.0
            }
        };
        kind.contains(bits).then_some(bits)
    }

    /// None if the value does not fit.
    pub fn encode(&self, bits: u64, kind: &Kind) -> Option<Words> {
        match *self {
            Self::Bit { on } => Some([(bits == on).into(), 0, 0, 0]),
            Self::Number(Format::Float { words: 2 }, order) => {
                let single = Some(f64::from_bits(bits) as f32).filter(|it| it.is_finite())?;
                Some(order.split(single.to_bits().into(), 2))
            }
            Self::Number(Format::Float { words }, order) => Some(order.split(bits, words)),
            Self::Number(format, order) => format
                .range()
                .contains(&integer(bits, kind))
                .then(|| order.split(bits, format.words())),
            Self::Coded(format, order, ref codes) => {
                let &(_, code) = codes.iter().find(|&&(value, _)| value == bits)?;
                Some(order.split(code as u64, format.words()))
            }
        }
    }
}

/// An input may have several codes for one value, and values that the device never reports. A coil,
/// which has no `format`, has one code for several values.
fn parse_codes(
    text: &str,
    kind: &Kind,
    format: Option<Format>,
    is_input: bool,
) -> Result<Vec<(u64, i128)>, String> {
    if values(kind) == 0 {
        return Err("a number takes no `codes`".into());
    }
    let text = Vec::from_iter(text.split('=').map(str::trim)).join("=");
    let pairs = text.split(|it: char| it.is_whitespace() || it == ',' || it == ';');
    let mut codes = Vec::new();
    for pair in pairs.filter(|pair| !pair.is_empty()) {
        let malformed = || format!("column `codes`: `{}` is not NAME=CODE", excerpt(pair));
        let (name, code) = pair.split_once('=').ok_or_else(malformed)?;
        let bits = kind.parse(name).map_err(|cause| format!("column `codes`: {cause}"))?;
        let code = number("codes", code, format.map_or(0..=1, Format::range))?;
        if (is_input || format.is_some()) && codes.iter().any(|&(_, other)| other == code) {
            return Err(format!("column `codes` has the code {code} twice"));
        } else if !is_input && codes.iter().any(|&(other, _)| other == bits) {
            return Err(format!("column `codes` has two codes for `{name}`"));
        }
        codes.push((bits, code));
    }
    let uncoded = (0..values(kind) as u64).find(|&bits| codes.iter().all(|it| it.0 != bits));
    match uncoded {
        Some(bits) if !is_input || codes.is_empty() => {
            Err(format!("column `codes` has no code for `{}`", kind.format(bits)))
        }
        _ => Ok(codes),
    }
}

impl Format {
    const BIT: Self = Self::Integer { is_signed: false, words: 1 };

    /// With no text, it is one register if every value of the type fits that.
    fn parse(text: &str, kind: &Kind) -> Result<Self, String> {
        let integer = |is_signed, words| Self::Integer { is_signed, words };
        let format = match (text.to_ascii_lowercase().as_str(), kind) {
            ("", Kind::Real) => return Err("column `type` must say f32 or f64".into()),
            ("", &Kind::Int { min, max }) => Some(integer(min < 0, 1))
                .filter(|format| format.range().contains(&min) && format.range().contains(&max))
                .ok_or("its values may not fit one register, so column `type` must say how the device has it")?,
            ("" | "u16", _) => integer(false, 1),
            ("i16", _) => integer(true, 1),
            ("u32", _) => integer(false, 2),
            ("i32", _) => integer(true, 2),
            ("u64", _) => integer(false, 4),
            ("i64", _) => integer(true, 4),
            ("f32", _) => Self::Float { words: 2 },
            ("f64", _) => Self::Float { words: 4 },
            _ => {
                let text = excerpt(text);
                return Err(format!("`{text}` is no type: write u16, i16, u32, i32, u64, i64, f32 or f64"));
            }
        };
        if matches!(format, Self::Float { .. }) != (*kind == Kind::Real) {
            return Err(
                "it does not suit that `type`: reals, and only reals, are f32 or f64".into()
            );
        }
        Ok(format)
    }

    fn words(self) -> usize {
        let (Self::Integer { words, .. } | Self::Float { words }) = self;
        words
    }

    /// The integers that it holds.
    fn range(self) -> RangeInclusive<i128> {
        let count = 1 << (16 * self.words());
        let min = if let Self::Integer { is_signed: true, .. } = self { -count / 2 } else { 0 };
        min..=min + count - 1
    }

    /// The integer that these bits stand for.
    fn number(self, raw: u64) -> i128 {
        let (raw, (min, max)) = (i128::from(raw), self.range().into_inner());
        if raw > max { raw - (max - min + 1) } else { raw }
    }
}

impl Order {
    fn parse(text: &str, words: usize) -> Result<Self, String> {
        let (reverses_words, swaps_bytes) = match text.to_ascii_uppercase().as_str() {
            "" if words == 1 => (false, false),
            "ABCD" => (false, false),
            "CDAB" => (true, false),
            _ if words == 1 => {
                return Err("only a value of several registers takes an `order`".into());
            }
            "BADC" => (false, true),
            "DCBA" => (true, true),
            _ => {
                return Err("column `order` must say ABCD (the most significant register first), \
                            CDAB (the least), BADC or DCBA"
                    .into());
            }
        };
        Ok(Self { reverses_words, swaps_bytes })
    }

    /// From the wire's order to the most significant first, or back.
    fn arrange(self, words: &mut [u16]) {
        if self.reverses_words {
            words.reverse();
        }
        if self.swaps_bytes {
            words.iter_mut().for_each(|word| *word = word.swap_bytes());
        }
    }

    fn join(self, wire: &[u16]) -> u64 {
        let words = &mut Words::default()[..wire.len()];
        words.copy_from_slice(wire);
        self.arrange(words);
        words.iter().fold(0, |raw, &word| raw << 16 | u64::from(word))
    }

    fn split(self, raw: u64, count: usize) -> Words {
        let mut words = Words::default();
        (0..)
            .zip(words[..count].iter_mut().rev())
            .for_each(|(at, it)| *it = (raw >> (16 * at)) as u16);
        self.arrange(&mut words[..count]);
        words
    }
}

/// How many named values it has. A number has none.
fn values(kind: &Kind) -> usize {
    match kind {
        Kind::Bool => 2,
        Kind::Enum(constructors) => constructors.len(),
        Kind::Int { .. } | Kind::Real => 0,
    }
}

fn integer(bits: u64, kind: &Kind) -> i128 {
    let is_unsigned = matches!(*kind, Kind::Int { max, .. } if max > i64::MAX.into());
    if is_unsigned { bits.into() } else { (bits as i64).into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coding(format: &str, order: &str, codes: &str, kind: &Kind) -> Coding {
        let [format, order, codes] = [format, order, codes].map(String::from);
        Coding::registers(&Spelling { format, order, codes, on: String::new() }, kind, true)
            .unwrap()
    }

    fn enumeration(names: &str) -> Kind {
        Kind::Enum(names.split(' ').map(String::from).collect())
    }

    #[test]
    fn numbers_come_back_from_their_registers_in_each_order() {
        let speed = f64::from(12.7f32).to_bits();
        let cases: [(_, _, _, _, &[u16]); 9] = [
            ("i16", "", Kind::INT, -2i64 as u64, &[0xfffe]),
            ("u16", "", Kind::INT, 65_534, &[0xfffe]),
            ("i32", "ABCD", Kind::INT, -70_000i64 as u64, &[0xfffe, 0xee90]),
            ("f32", "ABCD", Kind::Real, speed, &[0x414b, 0x3333]),
            ("f32", "CDAB", Kind::Real, speed, &[0x3333, 0x414b]),
            ("u32", "BADC", Kind::INT, 0x0a0b_0c0d, &[0x0b0a, 0x0d0c]),
            ("u32", "dcba", Kind::INT, 0x0a0b_0c0d, &[0x0d0c, 0x0b0a]),
            ("i64", "CDAB", Kind::INT, 0x8001_0002_0003_0004, &[4, 3, 2, 0x8001]),
            ("f64", "DCBA", Kind::Real, 1.5f64.to_bits(), &[0, 0, 0, 0xf83f]),
        ];
        for (format, order, kind, bits, words) in cases {
            let coding = coding(format, order, "", &kind);
            assert_eq!(&coding.encode(bits, &kind).unwrap()[..words.len()], words);
            assert_eq!(coding.decode(words, &kind), Some(bits));
        }
    }

    #[test]
    fn numbers_never_wrap() {
        let encode = |format, bits, kind| coding(format, "ABCD", "", &kind).encode(bits, &kind);
        let decode = |format, words, kind| coding(format, "ABCD", "", &kind).decode(words, &kind);
        assert_eq!(encode("i16", 32_768, Kind::INT), None);
        assert_eq!(encode("u64", u64::MAX, Kind::INT), None);
        assert_eq!(encode("f32", 1e39f64.to_bits(), Kind::Real), None);
        assert_eq!(decode("u64", &[0xffff; 4], Kind::INT), None);
        assert_eq!(decode("u16", &[201], Kind::Int { min: 0, max: 200 }), None);
        assert_eq!(decode("u16", &[2], Kind::Bool), None);
        assert_eq!(decode("f32", &[0x7fc0, 0], Kind::Real), None);
    }

    #[test]
    fn a_code_goes_with_its_constructors_name() {
        for names in ["Normal Reverse", "Moving Reverse Normal"] {
            let kind = enumeration(names);
            let coding = coding("i16", "", "normal = 1, Reverse=0x10 Reverse=-1", &kind);
            let read = |word| coding.decode(&[word], &kind).map(|bits| kind.format(bits));
            assert_eq!(
                [1, 16, 0xffff].map(|it| read(it).unwrap()),
                ["Normal", "Reverse", "Reverse"]
            );
            assert_eq!(read(0), None);
        }
    }
}
