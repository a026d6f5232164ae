//! The values of the last whole snapshot, from which later ones hold only the changes.
//!
//! They are each buffer's first row and each stage's state, in the order of a snapshot.

use super::{Engine, Source};
use crate::rows::{put_row, take_row};
use alloc::vec::Vec;
use machine::{Row, RowMut, Value, Words};

/// What a pass over the engine has left of the base.
pub struct Base<'a> {
    /// Empty if none is kept.
    values: &'a mut Words,
    passed: usize,
    /// Whether this snapshot is whole, and so becomes the base.
    is_whole: bool,
}

impl Engine {
    /// How many values a base has.
    pub fn base_values(&self) -> usize {
        let values = self.sources.iter().zip(self.rings.iter()).map(|(it, ring)| match it {
            Source::Mirror(_) => 0,
            Source::Sensor(_) => ring.width(),
            Source::Stage(stage) => ring.width() + stage.routine.states(),
        });
        values.sum()
    }
}

impl<'a> Base<'a> {
    pub fn new(values: &'a mut Words, is_whole: bool) -> Self {
        Self { values, passed: 0, is_whole }
    }

    fn next(&mut self, width: usize) -> Option<RowMut<'_>> {
        self.passed += width;
        (self.passed <= self.values.len())
            .then(|| self.values.row_mut(self.passed - width..self.passed))
    }

    pub(super) fn put(&mut self, out: &mut Vec<u8>, row: Row) {
        let (is_whole, base) = (self.is_whole, self.next(row.width()));
        put_row(out, (row.width(), |at| at), row, || {
            base.as_ref().filter(|_| !is_whole).map(RowMut::as_row)
        });
        if let Some(mut base) = base.filter(|_| is_whole) {
            base.fill(row.values());
        }
    }

    pub(super) fn take(&mut self, bytes: &mut &[u8], mut row: RowMut) -> Option<()> {
        let width = row.as_row().width();
        let mut base = self.next(width)?;
        take_row(bytes, width, |at, value| base.set(at, value))?;
        row.fill(base.as_row().values());
        Some(())
    }

    /// Passes a buffer that has no row.
    pub(super) fn skip(&mut self, width: usize) {
        if let (true, Some(mut base)) = (self.is_whole, self.next(width)) {
            base.fill(core::iter::repeat(Value::default()));
        }
    }
}
