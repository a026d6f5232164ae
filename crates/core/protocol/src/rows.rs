//! A row as bytes. A wide one leaves out the values that are as in the row before.
//!
//! ```text
//!   narrow | value, value, ..
//!   wide   | a bit for each of 64 columns, the values whose bits are set | the next 64 ..
//! ```
//!
//! A wide row with every bit set is *whole*: it can be read without the row before.

use crate::scalar::{MAX_VALUE, put_value, take_value};
use machine::{Row, Value};
use port::bytes::{Put, Take};

/// In a narrower row, the bits would cost about what they save.
const WIDE: usize = 8;
const GROUP: usize = u64::BITS as usize;
const BITS_PER_BYTE: usize = 7;

/// The most bytes that a row takes.
#[inline]
pub const fn longest_row(width: usize) -> usize {
    let masks = if width < WIDE { 0 } else { width / BITS_PER_BYTE + width.div_ceil(GROUP) };
    masks + width * MAX_VALUE
}

fn all_bits(columns: usize) -> u64 {
    u64::MAX >> (GROUP - columns)
}

/// Puts `width` values of `row`. `column` says where each lies, there and in the row `before`.
#[inline(always)]
pub fn put_row<'a>(
    out: &mut impl Put,
    (width, column): (usize, impl Fn(usize) -> usize),
    row: Row,
    before: impl FnOnce() -> Option<Row<'a>>,
) {
    match is_wide(width) {
        true => put_wide(out, (width, column), row, before()),
        false => (0..width).for_each(|at| put_value(out, row.get(column(at)))),
    }
}

#[inline(never)]
fn put_wide(
    out: &mut impl Put,
    (width, column): (usize, impl Fn(usize) -> usize),
    row: Row,
    before: Option<Row>,
) {
    for first in (0..width).step_by(GROUP) {
        let count = GROUP.min(width - first);
        let mask = before.map_or(all_bits(count), |before| {
            let differs = |bit| row.get(column(first + bit)) != before.get(column(first + bit));
            (0..count).fold(0, |mask, bit| mask | u64::from(differs(bit)) << bit)
        });
        out.put(mask);
        set_bits(mask).for_each(|bit| put_value(out, row.get(column(first + bit))));
    }
}

/// Whether the row at the front of `bytes` needs the row before. It has at most 64 columns.
#[inline(always)]
pub fn is_partial(mut bytes: &[u8], width: usize) -> bool {
    width >= WIDE && bytes.number() != Some(all_bits(width))
}

/// Whether [`take_row`] must be given a copy of the row before.
#[inline(always)]
pub fn is_wide(width: usize) -> bool {
    width >= WIDE
}

/// Takes a row, and hands each value that it holds to `set`, with its column.
#[inline(always)]
pub fn take_row(bytes: &mut &[u8], width: usize, mut set: impl FnMut(usize, Value)) -> Option<()> {
    if is_wide(width) {
        *bytes = take_wide(bytes, width, set)?;
        return Some(());
    }
    for at in 0..width {
        set(at, take_value(bytes)?);
    }
    Some(())
}

/// Returns the bytes after the row.
#[inline(never)]
fn take_wide(mut bytes: &[u8], width: usize, mut set: impl FnMut(usize, Value)) -> Option<&[u8]> {
    for first in (0..width).step_by(GROUP) {
        let mask = bytes.number().filter(|&it: &u64| it <= all_bits(GROUP.min(width - first)))?;
        for bit in set_bits(mask) {
            set(first + bit, take_value(&mut bytes)?);
        }
    }
    Some(bytes)
}

#[inline(always)]
fn set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let lowest = core::num::NonZero::new(mask)?.trailing_zeros();
        mask &= mask - 1;
        Some(lowest as usize)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use machine::Words;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn value() -> impl Strategy<Value = Value> {
        prop_oneof![any::<u64>().prop_map(Value::defined), (1..3u32).prop_map(Value::undefined)]
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_row_comes_back_whole_or_from_the_one_before_within_its_size_limit(
            columns in prop::collection::vec((value(), prop::option::of(value())), 0..200),
            has_before: bool,
        ) {
            let before = Vec::from_iter(columns.iter().map(|it| it.0));
            let row = Vec::from_iter(columns.iter().map(|it| it.1.unwrap_or(it.0)));
            let mut bytes = Vec::new();
            let words = [&row, &before].map(|it| Words::of(it));
            let [new, old] = words.each_ref().map(|it| it.row(0..row.len()));
            put_row(&mut bytes, (row.len(), |at| at), new, || has_before.then_some(old));
            prop_assert!(bytes.len() <= longest_row(row.len()));
            let stands_alone = !has_before || row.len() <= GROUP && !is_partial(&bytes, row.len());
            let mut taken = if stands_alone { vec![Value::default(); row.len()] } else { before };
            let mut rest = &bytes[..];
            take_row(&mut rest, row.len(), |at, value| taken[at] = value).unwrap();
            prop_assert_eq!((taken, rest.len()), (row, 0));
        }
    }

    #[test]
    fn the_longest_values_fit_the_limit_and_an_unchanged_group_takes_one_byte() {
        for width in 0..200 {
            let words = Words::of(&vec![Value::defined(i64::MAX as u64); width]);
            let row = words.row(0..width);
            let [whole, same] = [None, Some(row)].map(|before| {
                let mut bytes = Vec::new();
                put_row(&mut bytes, (width, |at| at), row, || before);
                bytes.len()
            });
            assert!(whole <= longest_row(width), "{width}");
            assert_eq!(same, if is_wide(width) { width.div_ceil(GROUP) } else { whole });
        }
    }
}
