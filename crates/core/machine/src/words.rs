//! Values in eight bytes each. Nearly all are defined, so their faults lie in a table apart, which few triggers touch.

use crate::Value;
use alloc::boxed::Box;
use alloc::vec;
use core::ops::{Deref, DerefMut, Range};

/// The word of an undefined value, and of the defined value with these very bits. The table of faults tells which.
const ESCAPE: u64 = 1 << 63;

/// As a slice, it also holds words that are no values.
#[derive(Clone, Debug, Default)]
pub struct Words {
    words: Box<[u64]>,
    faults: Faults,
}

#[derive(Clone, Debug, Default)]
struct Faults(Box<[u32]>);

/// Some consecutive values.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    words: &'a [u64],
    faults: &'a Faults,
    first: usize,
}

pub struct RowMut<'a> {
    words: &'a mut [u64],
    faults: &'a mut Faults,
    first: usize,
}

impl Faults {
    #[cold]
    #[inline(never)]
    fn get(&self, first: usize, column: usize) -> Value {
        match self.0[first + column] {
            0 => Value::defined(ESCAPE),
            fault => Value::undefined(fault),
        }
    }

    #[cold]
    #[inline(never)]
    fn set(&mut self, first: usize, column: usize, fault: u32) -> u64 {
        self.0[first + column] = fault;
        ESCAPE
    }
}

impl Words {
    /// So many zeros.
    pub fn new(count: usize) -> Self {
        Self { words: vec![0; count].into(), faults: Faults(vec![0; count].into()) }
    }

    pub fn of(values: &[Value]) -> Self {
        let mut words = Self::new(values.len());
        words.row_mut(0..values.len()).fill(values.iter().copied());
        words
    }

    #[inline(always)]
    pub fn row(&self, places: Range<usize>) -> Row<'_> {
        Row { first: places.start, words: &self.words[places], faults: &self.faults }
    }

    /// A row that follows `N` words which are no values.
    #[inline(always)]
    pub fn headed_row<const N: usize>(&self, place: usize, width: usize) -> (&[u64; N], Row<'_>) {
        let all = &self.words[place..place + N + width];
        let (head, words) = all.split_first_chunk().expect("it has as many");
        (head, Row { first: place + N, words, faults: &self.faults })
    }

    #[inline(always)]
    pub fn row_mut(&mut self, places: Range<usize>) -> RowMut<'_> {
        RowMut { first: places.start, words: &mut self.words[places], faults: &mut self.faults }
    }

    /// Copies values to the places from `to` on.
    pub fn copy_values(&mut self, from: Range<usize>, to: usize) {
        if self.words[from.clone()].contains(&ESCAPE) {
            self.faults.0.copy_within(from.clone(), to);
        }
        self.words.copy_within(from, to);
    }
}

impl Deref for Words {
    type Target = [u64];

    #[inline(always)]
    fn deref(&self) -> &[u64] {
        &self.words
    }
}

impl DerefMut for Words {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [u64] {
        &mut self.words
    }
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn width(self) -> usize {
        self.words.len()
    }

    #[inline(always)]
    pub fn get(self, column: usize) -> Value {
        match self.words[column] {
            ESCAPE => self.faults.get(self.first, column),
            bits => Value::defined(bits),
        }
    }

    /// The bits of a value, unless it is undefined or has those of the escape.
    #[inline(always)]
    pub(crate) fn plain(self, column: usize) -> Option<u64> {
        Some(self.words[column]).filter(|&it| it != ESCAPE)
    }

    #[inline(always)]
    pub fn values(self) -> impl ExactSizeIterator<Item = Value> + use<'a> {
        (0..self.width()).map(move |column| self.get(column))
    }
}

impl RowMut<'_> {
    #[inline(always)]
    pub fn as_row(&self) -> Row<'_> {
        Row { words: self.words, faults: self.faults, first: self.first }
    }

    #[inline(always)]
    pub fn set(&mut self, column: usize, Value { bits, fault }: Value) {
        let is_plain = fault == 0 && bits != ESCAPE;
        self.words[column] =
            if is_plain { bits } else { self.faults.set(self.first, column, fault) };
    }

    /// From its first column on.
    #[inline(always)]
    pub fn fill(&mut self, values: impl Iterator<Item = Value>) {
        (0..self.words.len()).zip(values).for_each(|(column, value)| self.set(column, value));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_value_comes_back_in_place_of_any_other_and_from_a_copy() {
        let values = [0, 1, ESCAPE, u64::MAX].map(Value::defined).into_iter();
        let values = values.chain([1, 7].map(Value::undefined));
        for (old, new) in values.clone().flat_map(|old| values.clone().map(move |it| (old, it))) {
            let mut words = Words::of(&[old; 4]);
            words.row_mut(1..2).set(0, new);
            words.copy_values(0..2, 2);
            assert_eq!(Vec::from_iter(words.row(0..4).values()), [old, new, old, new]);
        }
    }
}
