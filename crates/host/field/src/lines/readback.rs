//! Both channels turn numbers into text, and text into numbers, with the same library code and tables. One bad bit
//! there would mislead them alike. So channel B also converts each number back, which takes other code.

use trace::Kind;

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

/// Whether an integer that [`Kind::parse`] has accepted has the sign and the digits of its text.
pub fn is_parsed(text: &str, kind: &Kind, bits: u64) -> bool {
    fn essence(text: &str) -> (bool, &str) {
        let whole = text.split('.').next().unwrap_or_default().trim();
        let digits = whole.trim_start_matches(['+', '-', '−', '0']);
        (whole.starts_with(['-', '−']) && !digits.is_empty(), digits)
    }
    !matches!(kind, Kind::Int { .. }) || essence(text) == essence(&kind.format(bits))
}

#[cfg(test)]
mod tests {
    use super::*;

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
