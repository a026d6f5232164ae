//! Encodes the rows of a run. Wide rows cost a comparison with the row before, so mirrors that lack the same ones share that.

use super::{ONLY_STAMPS, RESERVED_ROWS};
use crate::ring::{Rows, Tick};
use crate::rows::{longest_row, put_row};
use alloc::boxed::Box;
use alloc::vec;
use core::ops::Range;
use port::bytes::Pen;

const MAX_ROWS: Tick = ONLY_STAMPS as Tick - 1;

/// Puts as many of the `wanted` rows as fit before `end`, and returns those. The first `follows` a row that the reader has,
/// or else is whole.
#[inline(always)]
pub fn put_rows(
    out: &mut Pen,
    end: usize,
    (rows, columns): (Rows, &[u32]),
    wanted: Range<Tick>,
    follows: bool,
) -> Range<Tick> {
    let (mut tick, last) = (wanted.start, wanted.end.min(wanted.start + MAX_ROWS));
    while tick < last && out.at + longest_row(columns.len()) <= end {
        let before = || (tick > wanted.start || follows).then(|| rows.row(tick - 1));
        put_row(out, (columns.len(), |at| columns[at] as usize), rows.row(tick), before);
        tick += 1;
    }
    wanted.start..tick
}

/// The last rows that were encoded of one choice of columns. A row never changes, so the same rows give the same bytes.
#[derive(Clone, Debug)]
pub struct Memo {
    /// The arguments `wanted` and `follows`.
    key: (Range<Tick>, bool),
    length: usize,
    bytes: Box<[u8]>,
}

impl Memo {
    pub fn new(width: usize) -> Self {
        let bytes = vec![0; (RESERVED_ROWS - 1) * longest_row(width)].into();
        Self { key: Default::default(), length: 0, bytes }
    }

    /// As [`put_rows`].
    #[inline(never)]
    pub fn put_rows(
        &mut self,
        out: &mut Pen,
        end: usize,
        (rows, columns): (Rows, &[u32]),
        wanted: Range<Tick>,
        follows: bool,
    ) -> Range<Tick> {
        let (start, key) = (out.at, (wanted.clone(), follows));
        if key == self.key && start + self.length + longest_row(columns.len()) <= end {
            out.at += self.length;
            out.bytes[start..out.at].copy_from_slice(&self.bytes[..self.length]);
            return wanted;
        }
        let shown = put_rows(out, end, (rows, columns), wanted, follows);
        if let Some(kept) = self.bytes.get_mut(..out.at - start).filter(|_| shown == key.0) {
            kept.copy_from_slice(&out.bytes[start..out.at]);
            (self.key, self.length) = (key, kept.len());
        }
        shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::Rings;
    use alloc::vec::Vec;
    use machine::Value;

    #[test]
    fn a_memo_changes_no_byte_whatever_the_room_and_the_run_before() {
        let columns = Vec::from_iter(0..12);
        let mut rings = Rings::new([[12, 0, 8]].into_iter());
        for tick in 0..8 {
            rings.push(0).fill((0..12).map(|column| Value::defined((tick / (column + 1)) << 40)));
        }
        let (source, mut memo) = ((rings.rows(0), &columns[..]), Memo::new(12));
        let runs = [(1..2, true), (1..2, false), (1..4, false), (2..8, true), (1..2, false)];
        for (wanted, follows) in runs {
            for end in [2000, 2000, longest_row(12) + 3, 2000, 3] {
                let (mut plain, mut shared) = ([0; 2048], [0; 2048]);
                let mut plain = Pen { bytes: &mut plain, at: 3 };
                let mut shared = Pen { bytes: &mut shared, at: 3 };
                assert_eq!(
                    memo.put_rows(&mut shared, end, source, wanted.clone(), follows),
                    put_rows(&mut plain, end, source, wanted.clone(), follows)
                );
                assert_eq!(shared.bytes[..shared.at], plain.bytes[..plain.at]);
            }
        }
        assert_eq!(memo.key, (1..2, false));
    }
}
