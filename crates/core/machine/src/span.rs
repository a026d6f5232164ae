//! Many short lists share one table, so that going through them all reads memory in order.

use alloc::vec::Vec;
use core::ops::Range;

/// One list's part of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    start: u32,
    len: u32,
}

impl Span {
    /// Adds a list to a table.
    pub fn push<T>(table: &mut Vec<T>, list: impl IntoIterator<Item = T>) -> Self {
        let start = table.len();
        table.extend(list);
        let end = u32::try_from(table.len()).expect("a program has under 2^32 of anything");
        Self { start: start as u32, len: end - start as u32 }
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        self.len as usize
    }

    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    #[inline(always)]
    pub fn range(self) -> Range<usize> {
        self.start as usize..self.start as usize + self.len()
    }

    #[inline(always)]
    pub fn of<T>(self, table: &[T]) -> &[T] {
        &table[self.range()]
    }
}
