//! Both channels read JSON, turn numbers into text, and turn text into numbers with the same library code and tables.
//! One bad bit there would mislead them alike. So channel B also holds each result against its text, with other code.

use rustc_apfloat::ieee::Double;
use rustc_apfloat::{Float, Round};
use trace::Kind;

/// No digit beyond so many decides how a real is rounded, and the second reading takes quadratic time.
const LONGEST_REAL: usize = 800;

/// Whether `json` is an object with just these names and values, or an array with just these values.
pub fn has_parts<'a>(json: &[u8], parts: impl Iterator<Item = (Option<&'a str>, &'a str)>) -> bool {
    let walk = || {
        let (&opening, mut rest) = json.split_first()?;
        for (at, (name, value)) in parts.enumerate() {
            rest = after(rest, if at == 0 { b"" } else { b"," })?;
            if let Some(name) = name {
                rest = after(after_string(rest, name)?, b":")?;
            }
            rest = after(rest, value.as_bytes())?;
        }
        after(rest, if opening == b'{' { b"}" } else { b"]" })
    };
    walk().is_some_and(|rest| rest.trim_ascii().is_empty())
}

/// Whether `json` is a string that stands for `text`.
pub fn is_string(json: &str, text: &str) -> bool {
    after_string(json.as_bytes(), text).is_some_and(<[u8]>::is_empty)
}

#[inline(always)]
fn after<'a>(json: &'a [u8], token: &[u8]) -> Option<&'a [u8]> {
    json.trim_ascii_start().strip_prefix(token)
}

fn after_string<'a>(json: &'a [u8], text: &str) -> Option<&'a [u8]> {
    let mut rest = after(json, b"\"")?;
    for letter in text.chars() {
        rest = match rest {
            [b'\\', b'u', ..] => {
                letter.encode_utf16(&mut [0; 2]).iter().try_fold(rest, |rest, &unit| {
                    let (digits, rest) = rest.strip_prefix(b"\\u")?.split_at_checked(4)?;
                    (u16::from_str_radix(str::from_utf8(digits).ok()?, 16) == Ok(unit))
                        .then_some(rest)
                })?
            }
            [b'\\', sign, rest @ ..] => {
                let place = b"\"\\/bfnrt".iter().position(|it| it == sign)?;
                (char::from(b"\"\\/\x08\x0c\n\r\t"[place]) == letter).then_some(rest)?
            }
            [b'"', ..] => return None,
            _ => rest.strip_prefix(letter.encode_utf8(&mut [0; 4]).as_bytes())?,
        };
    }
    rest.strip_prefix(b"\"")
}

/// Whether `text` is what [`Kind::format`] should give.
pub fn is_printed(text: &str, kind: &Kind, bits: u64) -> bool {
    match kind {
        Kind::Int { .. } => text.parse::<i128>().is_ok_and(|it| it as u64 == bits),
        Kind::Real => text.parse::<f64>().is_ok_and(|it| it.to_bits() == bits || it.is_nan()),
        Kind::Bool | Kind::Enum(_) => true,
    }
}

/// Whether these are the numbers in `text`.
pub fn has_numbers<const N: usize>(text: &str, numbers: [u128; N]) -> bool {
    let all = text.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
    all.map(|it| it.parse().ok()).eq(numbers.map(Some))
}

/// Whether a text that [`Kind::parse`] has accepted stands for these bits.
pub fn is_parsed(text: &str, kind: &Kind, bits: u64) -> bool {
    fn essence(text: &str) -> (bool, &str) {
        let whole = text.split('.').next().unwrap_or_default().trim();
        let digits = whole.trim_start_matches(['+', '-', '−', '0']);
        (whole.starts_with(['-', '−']) && !digits.is_empty(), digits)
    }
    match kind {
        Kind::Int { .. } => essence(text) == essence(&kind.format(bits)),
        Kind::Real if text.len() > LONGEST_REAL => true,
        Kind::Real => Double::from_str_r(&text.trim().replace('−', "-"), Round::NearestTiesToEven)
            .is_ok_and(|it| it.value.to_bits() == bits.into()),
        // Each channel has its own code for these.
        Kind::Bool | Kind::Enum(_) => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    #[test]
    fn a_part_that_is_cut_short_left_out_or_misnamed_does_not_pass() {
        let json = br#"{ "a" : 15,"b\u005f":[1, 2] }"#;
        let has =
            |parts: &[(&str, &str)]| has_parts(json, parts.iter().map(|it| (Some(it.0), it.1)));
        assert!(has(&[("a", "15"), ("b_", "[1, 2]")]));
        assert!(!has(&[("a", "1"), ("b_", "[1, 2]")]) && !has(&[("a", "5"), ("b_", "[1, 2]")]));
        assert!(!has(&[("a", "15"), ("b", "[1, 2]")]) && !has(&[("a", "15")]) && !has(&[]));
        assert!(has_parts(b"[ 1 ,2]", ["1", "2"].map(|it| (None, it)).into_iter()));
        assert!(has_parts(b"{ }", [].into_iter()));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 4_096, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_real_that_is_accepted_passes_and_its_neighbour_does_not(
            text in r" ?[-+−]?0{0,3}[0-9]{0,25}(\.0{0,3}[0-9]{0,25})?([eE][-+]?(0{0,2}[0-9]{1,2}|3[0-4][0-9]|[0-9]{1,22}))? ?"
        ) {
            if let Ok(bits) = Kind::Real.parse(&text) {
                prop_assert!(is_parsed(&text, &Kind::Real, bits) && !is_parsed(&text, &Kind::Real, bits ^ 1));
            }
        }

        #[test]
        fn every_string_passes_however_it_is_escaped(text in "(?s)[\\x00-\\x7f−😀]{0,8}") {
            let escaped = String::from_iter(text.encode_utf16().map(|it| format!("\\u{it:04X}")));
            for json in [serde_json::to_string(&text).unwrap(), format!("\"{escaped}\"")] {
                prop_assert!(is_string(&json, &text) && !is_string(&json, &(text.clone() + "a")));
            }
        }
    }

    #[test]
    fn every_way_to_write_a_number_passes_and_no_other_number_does() {
        let wide = Kind::Int { min: 0, max: u64::MAX.into() };
        let texts = ["0", "-0", "+5", " 007 ", "−12", "50.0", "0.00", "-9223372036854775808"];
        let cases = texts.map(|it| (it, Kind::INT)).into_iter();
        for (text, kind) in cases.chain([("18446744073709551615", wide)]) {
            let bits = kind.parse(text).unwrap();
            assert!(is_parsed(text, &kind, bits) && !is_parsed(text, &kind, bits ^ 1), "{text}");
            let printed = kind.format(bits);
            assert!(is_printed(&printed, &kind, bits) && !is_printed(&printed, &kind, bits ^ 1));
        }
        for real in [0.0, -0.0, 0.1, 1e300, 5e-324, f64::INFINITY, f64::NAN] {
            assert!(is_printed(&Kind::Real.format(real.to_bits()), &Kind::Real, real.to_bits()));
        }
    }
}
