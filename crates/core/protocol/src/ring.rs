//! Bounded FIFOs of rows, addressed by tick.
//!
//! ```text
//!   forgotten | tail .. kept .. head | not made yet          head - tail <= capacity
//! ```
//!
//! A controller's rings are all near the same tick. Those of like capacity therefore share one
//! table, with a line for each tick, and a trigger touches a few short stretches of memory.
//!
//! ```text
//!   tick k      | ring 0 | ring 1    | ring 4 |
//!   tick k + 1  | ring 0 | ring 1    | ring 4 |
//!                       /       \
//!                      | label | values |
//! ```

use crate::age::{Stamp, Stamps, WORTH_TELLING_MS};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::{Deref, DerefMut, Range};
use machine::{Row, RowMut, Words};
use port::cache::warm_at;

/// A tick index. Signed, because a reader with a delay starts below zero.
pub type Tick = i64;

/// A label outlasts its row until its line is used again.
const LEAST_LINES: u32 = 8;
/// Delays, tethers and rows that lack an acknowledgement usually reach so far back.
const WARMED_ROWS: Tick = 3;

/// Which rows of one buffer are kept, and where.
#[derive(Clone, Debug)]
pub struct Ring {
    tail: Tick,
    head: Tick,
    /// Where its row of the first line starts, the length of a line, and the number of the last line.
    start: u32,
    stride: u32,
    mask: u32,
    width: u32,
    capacity: u32,
    /// How many rows from the head on an earlier boot made and logged. They may be shown.
    recalled: u32,
}

/// What few triggers need to know of a ring.
#[derive(Clone, Copy, Debug, Default)]
struct Past {
    /// The first row that it has had, forgotten or not.
    first: Tick,
    /// The count of [`Rings::late_stamps`] when one of its rows last got one.
    late_stamps: u64,
}

/// What is known of the readings behind a row.
#[derive(Clone, Copy, Debug)]
pub struct Label {
    pub stamps: Stamps,
    /// When the latest of them was latched, or earlier. Only a sensor's pace depends on it, and no log holds it.
    pub youngest: Stamp,
    /// How many entries of this controller's log must be committed before another machine may use the row. It never
    /// falls from one row to the next, unless those entries are committed.
    pub needs: u64,
}

impl Label {
    /// For a row that is made from committed inputs of any age.
    const UNKNOWN: Self = Self { stamps: Stamps::UNKNOWN, youngest: Stamp::UNKNOWN, needs: 0 };
    const WORDS: usize = 4;

    #[inline(always)]
    fn at(words: &[u64], place: usize) -> Self {
        Self::from_words(*words[place..place + Self::WORDS].first_chunk().expect("it has as many"))
    }

    #[inline(always)]
    fn from_words([needs, same_tick, oldest, youngest]: [u64; Self::WORDS]) -> Self {
        let stamps =
            Stamps { same_tick: Stamp::from_word(same_tick), oldest: Stamp::from_word(oldest) };
        Self { stamps, youngest: Stamp::from_word(youngest), needs }
    }

    #[inline(always)]
    fn put(self, words: &mut [u64], place: usize) {
        let Self { stamps: Stamps { same_tick, oldest }, youngest, needs } = self;
        words[place..place + Self::WORDS].copy_from_slice(&[
            needs,
            same_tick.word(),
            oldest.word(),
            youngest.word(),
        ]);
    }
}

impl Ring {
    #[inline(always)]
    pub fn tail(&self) -> Tick {
        self.tail
    }

    #[inline(always)]
    pub fn head(&self) -> Tick {
        self.head
    }

    #[inline(always)]
    pub fn recalled(&self) -> Tick {
        self.recalled.into()
    }

    #[inline(always)]
    pub fn width(&self) -> usize {
        self.width as usize
    }

    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.head.wrapping_sub(self.tail) == Tick::from(self.capacity)
    }

    #[inline(always)]
    pub fn forget_below(&mut self, tick: Tick) {
        self.tail = tick.min(self.head).max(self.tail);
    }

    /// Keeps the rows from `tick` on as recalled ones, which are still to be made.
    pub fn rewind_to(&mut self, tick: Tick) {
        (self.recalled, self.head) = ((self.head - tick) as u32, tick);
    }

    /// Where a row's line has it, whether or not that has been used again since.
    #[inline(always)]
    fn place(&self, tick: Tick) -> usize {
        (tick as u32 & self.mask).wrapping_mul(self.stride).wrapping_add(self.start) as usize
    }

    #[inline(always)]
    fn kept_place(&self, tick: Tick) -> usize {
        assert!(
            self.tail <= tick && tick < self.head.wrapping_add(self.recalled()),
            "a row is not kept"
        );
        self.place(tick)
    }

    #[inline(always)]
    fn label_place(&self, tick: Tick) -> Option<usize> {
        let back =
            self.head.wrapping_add(self.recalled()).wrapping_sub(tick).wrapping_sub(1) as u64;
        (tick >= 0 && back <= self.mask.into()).then(|| self.place(tick))
    }

    #[inline(always)]
    fn values(&self, place: usize) -> Range<usize> {
        place + Label::WORDS..place + Label::WORDS + self.width()
    }
}

/// A slice of rings, with their rows.
#[derive(Clone, Debug)]
pub struct Rings {
    rings: Box<[Ring]>,
    words: Words,
    pasts: Box<[Past]>,
    /// How often a row has got its age after it was made.
    pub late_stamps: u64,
}

/// One ring, with its rows.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    ring: &'a Ring,
    words: &'a Words,
}

impl<'a> Rows<'a> {
    #[inline(always)]
    pub fn row(self, tick: Tick) -> Row<'a> {
        self.words.row(self.values(self.kept_place(tick)))
    }

    /// The row before the head, even if it is forgotten.
    pub fn last_row(self) -> Row<'a> {
        self.words.row(self.values(self.place(self.head - 1)))
    }

    #[inline(always)]
    pub fn label(self, tick: Tick) -> Label {
        Label::at(self.words, self.kept_place(tick))
    }

    #[inline(always)]
    pub fn labelled(self, tick: Tick) -> (Label, Row<'a>) {
        let (label, row) = self.words.headed_row(self.kept_place(tick), self.width());
        (Label::from_words(*label), row)
    }

    /// That of any row, even a forgotten one.
    #[inline(always)]
    pub fn any_label(self, tick: Tick) -> Label {
        self.label_place(tick).map_or(Label::UNKNOWN, |place| Label::at(self.words, place))
    }

    /// What a kept row [needs](Label::needs).
    #[inline(always)]
    pub fn needs(self, tick: Tick) -> u64 {
        self.words[self.place(tick)]
    }

    /// The first row that needs more than `committed` entries of the log, or is not there yet.
    #[inline(always)]
    pub fn committed_end(self, committed: u64) -> Tick {
        let mut end = self.head;
        while end > self.tail && self.needs(end - 1) > committed {
            end -= 1;
        }
        if end == self.head { end.wrapping_add(self.recalled()) } else { end }
    }
}

impl Deref for Rows<'_> {
    type Target = Ring;

    #[inline(always)]
    fn deref(&self) -> &Ring {
        self.ring
    }
}

impl Rings {
    /// One ring for each width and capacity.
    pub fn new(shapes: impl Iterator<Item = [u32; 2]>) -> Self {
        let (mut rings, mut tables) = (Vec::new(), BTreeMap::<u32, Vec<_>>::new());
        for [width, capacity] in shapes {
            let lines = capacity.next_power_of_two().max(LEAST_LINES);
            tables.entry(lines).or_default().push((rings.len(), Label::WORDS as u32 + width));
            let (start, stride, mask) = (0, 0, lines - 1);
            rings.push(Ring {
                tail: 0,
                head: 0,
                start,
                stride,
                mask,
                width,
                capacity,
                recalled: 0,
            });
        }
        let mut end = 0u32;
        for (lines, table) in tables {
            let (stride, mut start) = (table.iter().map(|it| it.1).sum::<u32>(), end);
            for (ring, words) in table {
                (rings[ring].start, rings[ring].stride, start) = (start, stride, start + words);
            }
            end = lines.checked_mul(stride).and_then(|it| it.checked_add(end)).expect("rings fit");
        }
        let (words, pasts) = (Words::new(end as usize), vec![Past::default(); rings.len()].into());
        let mut rings = Self { rings: rings.into(), words, pasts, late_stamps: 0 };
        rings.forget_stamps();
        rings
    }

    #[inline(always)]
    pub fn rows(&self, ring: usize) -> Rows<'_> {
        Rows { ring: &self.rings[ring], words: &self.words }
    }

    #[inline(always)]
    pub fn row(&self, ring: usize, tick: Tick) -> Row<'_> {
        self.rows(ring).row(tick)
    }

    /// Those of any row, even a forgotten one.
    #[inline]
    pub fn stamps(&self, ring: usize, tick: Tick) -> Stamps {
        self.rows(ring).any_label(tick).stamps
    }

    /// Empties a ring, so that its next row is `tick`.
    pub fn restart_at(&mut self, ring: usize, tick: Tick) {
        (self.rings[ring].tail, self.rings[ring].head, self.pasts[ring].first) = (tick, tick, tick);
    }

    /// Drops the rows from `tick` on, which nothing has read.
    pub fn take_back(&mut self, ring: usize, tick: Tick) {
        self.rings[ring].head = tick;
        // They may have overwritten the row before, if that was forgotten.
        self.pasts[ring].first = self.rings[ring].tail;
    }

    /// Whether the row before the head, forgotten or not, was ever in this ring.
    pub fn has_last(&self, ring: usize) -> bool {
        self.pasts[ring].first < self.rings[ring].head
    }

    /// The count of [`Self::late_stamps`] when one of a ring's rows last got one.
    pub fn late_stamps_of(&self, ring: usize) -> u64 {
        self.pasts[ring].late_stamps
    }

    /// For a row that has just been [pushed](Self::push).
    #[inline(always)]
    pub fn restamp(&mut self, ring: usize, tick: Tick, stamps: Stamps, youngest: Stamp) {
        Label { stamps, youngest, needs: 0 }.put(&mut self.words, self.rings[ring].place(tick));
    }

    /// Gives any row these stamps, if they are much better than its own.
    #[cold]
    #[inline(never)]
    pub fn stamp_late(&mut self, ring: usize, tick: Tick, stamps: Stamps) {
        let Some(place) = self.rings[ring].label_place(tick) else { return };
        let known = Label::at(&self.words, place);
        let betters = |new: Stamp, old| new.earlier_by(WORTH_TELLING_MS) > old;
        if betters(stamps.same_tick, known.stamps.same_tick)
            || betters(stamps.oldest, known.stamps.oldest)
        {
            Label { stamps: known.stamps.or_later(stamps), ..known }.put(&mut self.words, place);
            self.late_stamps += 1;
            self.pasts[ring].late_stamps = self.late_stamps;
        }
    }

    pub fn forget_stamps(&mut self) {
        for ring in &self.rings {
            for place in (0..=ring.mask.into()).map(|line| ring.place(line)) {
                let needs = Label::at(&self.words, place).needs;
                Label { needs, ..Label::UNKNOWN }.put(&mut self.words, place);
            }
        }
    }

    /// Adds a committed row of unknown age, for the caller to fill.
    #[inline(always)]
    pub fn push(&mut self, ring: usize) -> RowMut<'_> {
        self.push_labelled(ring, Label::UNKNOWN)
    }

    #[inline(always)]
    pub fn push_labelled(&mut self, ring: usize, mut label: Label) -> RowMut<'_> {
        let ring = &mut self.rings[ring];
        assert!(!ring.is_full(), "a row would be overwritten");
        let place = ring.place(ring.head);
        if ring.recalled > 0 {
            core::hint::cold_path();
            ring.recalled -= 1;
            label.stamps = label.stamps.or_later(Label::at(&self.words, place).stamps);
        }
        ring.head = ring.head.wrapping_add(1);
        label.put(&mut self.words, place);
        self.words.row_mut(ring.values(place))
    }

    /// Has the next [`push`](Self::push) begin as a copy of the last row, if the ring is not full.
    pub fn repeat_last(&mut self, ring: usize) {
        let ring = &self.rings[ring];
        if !ring.is_full() {
            let [last, next] = [ring.head - 1, ring.head].map(|it| ring.values(ring.place(it)));
            self.words.copy_values(last, next.start);
        }
    }

    /// Asks the cache for each ring's last rows and its next. The processor fetches the middle of a wide row by itself.
    #[inline]
    pub fn warm_rows(&self) {
        for (number, ring) in self.rings.iter().enumerate() {
            (0..=WARMED_ROWS).for_each(|back| self.warm_row(number, ring.head.wrapping_sub(back)));
        }
    }

    #[inline(always)]
    pub fn warm_row(&self, ring: usize, tick: Tick) {
        let place = self.rings[ring].place(tick);
        warm_at(&self.words, place);
        warm_at(&self.words, self.rings[ring].values(place).end);
    }
}

impl Deref for Rings {
    type Target = [Ring];

    #[inline(always)]
    fn deref(&self) -> &[Ring] {
        &self.rings
    }
}

impl DerefMut for Rings {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [Ring] {
        &mut self.rings
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use machine::Value;

    #[test]
    fn full_rings_that_share_a_table_keep_their_own_rows() {
        let shapes = [(2, 3), (0, 3), (3, 8), (1, 9), (5, 1), (4, 16)];
        let mut rings = Rings::new(shapes.into_iter().map(|(width, rows)| [width, rows]));
        let row = |ring: usize, tick: Tick| {
            let value = |column| Value::defined(tick as u64 * 100 + ring as u64 * 10 + column);
            (0..u64::from(shapes[ring].0)).map(value).collect::<Vec<_>>()
        };
        for (ring, (_, capacity)) in shapes.into_iter().enumerate() {
            for tick in 0..40 + ring as Tick {
                rings[ring].forget_below(tick + 1 - Tick::from(capacity));
                rings.push(ring).fill(row(ring, tick).into_iter());
            }
        }
        for ring in 0..rings.len() {
            assert!(rings[ring].is_full());
            for tick in rings[ring].tail()..rings[ring].head() {
                assert_eq!(Vec::from_iter(rings.row(ring, tick).values()), row(ring, tick));
            }
        }
    }
}
