//! A value as bytes: small integers of either sign, booleans and enums take one.

use machine::Value;
use port::bytes::{MAX_VARINT, Put, Take};

/// The most bytes that one value takes.
pub const MAX_VALUE: usize = MAX_VARINT;

/// Stands for an undefined value, or for `i64::MIN` when the fault after it is zero.
const ESCAPE: i64 = 0;

#[inline(always)]
pub fn put_value(out: &mut impl Put, value: Value) {
    // Shifting the negative numbers and zero down by one frees zero for the escape.
    match value.bits as i64 {
        number if !value.is_defined() || number == i64::MIN => {
            core::hint::cold_path();
            out.put(ESCAPE);
            out.put(value.fault);
        }
        number => out.put(number - i64::from(number <= 0)),
    }
}

#[inline(always)]
pub fn take_value(bytes: &mut &[u8]) -> Option<Value> {
    Some(match bytes.number::<i64>()? {
        ESCAPE => {
            core::hint::cold_path();
            match bytes.number()? {
                0 => Value::defined(i64::MIN as u64),
                fault => Value::undefined(fault),
            }
        }
        number => Value::defined((number + i64::from(number < 0)) as u64),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_value_comes_back_within_the_size_limit() {
        let numbers = [0, 1, -1, 63, -64, i64::MAX, i64::MIN, i64::MIN + 1];
        let defined = numbers.map(|number| Value::defined(number as u64));
        for value in defined.into_iter().chain([1, u32::MAX].map(Value::undefined)) {
            let mut bytes = Vec::new();
            put_value(&mut bytes, value);
            assert!(bytes.len() <= MAX_VALUE);
            assert_eq!(take_value(&mut &bytes[..]), Some(value));
        }
    }
}
