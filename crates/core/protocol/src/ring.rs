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
//! ```
//!
//! Each row's [`Label`] lies in tables of the same shape, one to a row.

use crate::age::{Stamp, Stamps, WORTH_TELLING_MS};
use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::{Deref, DerefMut};
use machine::Value;
use port::cache::{warm, warm_at};

/// A tick index. Signed, because a reader with a delay starts below zero.
pub type Tick = i64;

/// Capacities are rounded up to a multiple of this, so that tables are few.
const LINES_STEP: u32 = 8;
/// Delays, tethers and rows that lack an acknowledgement usually reach so far back.
const WARMED_ROWS: u32 = 3;
/// The processor fetches the rest of a wider row by itself.
const WARMED_COLUMNS: usize = 32;

/// Which rows of one buffer are kept, and where.
#[derive(Clone, Debug)]
pub struct Ring {
    tail: Tick,
    head: Tick,
    values: Column,
    labels: Column,
    lines: u32,
    /// The line of the row `head`.
    line: u32,
    /// How many rows from the head on an earlier boot made and logged. They may be shown.
    recalled: u32,
    capacity: u32,
    /// Whether the row before the head, forgotten or not, was ever in this ring.
    has_last: bool,
    width: u32,
    /// The count of [`Rings::late_stamps`] when one of its rows last got one.
    pub late_stamps: u64,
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
}

/// A ring's part of a table.
#[derive(Clone, Copy, Debug, Default)]
struct Column {
    /// Where its row of the first line starts.
    start: u32,
    /// The length of a line.
    stride: u32,
}

impl Column {
    #[inline(always)]
    fn place(self, line: u32) -> usize {
        self.start as usize + line as usize * self.stride as usize
    }
}

impl Ring {
    pub fn tail(&self) -> Tick {
        self.tail
    }

    pub fn head(&self) -> Tick {
        self.head
    }

    #[inline]
    pub fn recalled(&self) -> Tick {
        self.recalled.into()
    }

    /// Keeps the rows from `tick` on as recalled ones, which are still to be made.
    pub fn rewind_to(&mut self, tick: Tick) {
        self.recalled = (self.head - tick) as u32;
        (self.head, self.line) = (tick, self.line_before(self.recalled));
    }

    /// Drops the rows from `tick` on, which nothing has read.
    pub fn take_back(&mut self, tick: Tick) {
        self.rewind_to(tick);
        // They may have overwritten the row before, if that was forgotten.
        (self.recalled, self.has_last) = (0, self.tail < tick);
    }

    pub fn has_last(&self) -> bool {
        self.has_last
    }

    pub fn width(&self) -> usize {
        self.width as usize
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.head - self.tail == Tick::from(self.capacity)
    }

    #[inline]
    pub fn forget_below(&mut self, tick: Tick) {
        self.tail = tick.min(self.head).max(self.tail);
    }

    /// Empties the ring, so that the next row is `tick`.
    pub fn restart_at(&mut self, tick: Tick) {
        (self.tail, self.head, self.has_last) = (tick, tick, false);
        self.line = tick.rem_euclid(self.lines.into()) as u32;
    }

    /// The line of the row `back` before the head, up to `lines` back.
    #[inline(always)]
    fn line_before(&self, back: u32) -> u32 {
        let (line, wrapped) = self.line.overflowing_sub(back);
        line.wrapping_add(if wrapped { self.lines } else { 0 })
    }

    #[inline(always)]
    fn line_of(&self, tick: Tick) -> u32 {
        if self.tail <= tick && tick < self.head {
            self.line_before(self.head.wrapping_sub(tick) as u32)
        } else {
            self.line_of_recalled(tick)
        }
    }

    #[cold]
    #[inline(never)]
    fn line_of_recalled(&self, tick: Tick) -> u32 {
        assert!((self.head..self.head + self.recalled()).contains(&tick), "row {tick} is not kept");
        (self.line + (tick - self.head) as u32) % self.lines
    }
}

/// A slice of rings, with their rows.
#[derive(Clone, Debug)]
pub struct Rings {
    rings: Box<[Ring]>,
    values: Box<[Value]>,
    labels: Box<[Label]>,
    /// How often a row has got its age after it was made.
    pub late_stamps: u64,
}

impl Rings {
    /// One ring for each `(width, capacity)`.
    pub fn new(shapes: impl Iterator<Item = (u32, u32)>) -> Self {
        let ring = |(width, capacity): (u32, u32)| {
            let lines = capacity.max(1).next_multiple_of(LINES_STEP);
            Ring {
                tail: 0,
                head: 0,
                values: Column::default(),
                labels: Column::default(),
                lines,
                line: 0,
                recalled: 0,
                capacity,
                has_last: false,
                width,
                late_stamps: 0,
            }
        };
        let mut rings: Box<[Ring]> = shapes.map(ring).collect();
        let mut tables = BTreeMap::<u32, Vec<&mut Ring>>::new();
        rings.iter_mut().for_each(|ring| tables.entry(ring.lines).or_default().push(ring));
        let (mut values, mut labels) = (0, 0);
        let narrow = |place: usize| u32::try_from(place).expect("the rings fit in memory");
        for (lines, table) in tables {
            let (stride, count) = (table.iter().map(|ring| ring.width).sum(), table.len());
            let mut start = values;
            for (index, ring) in table.into_iter().enumerate() {
                ring.values = Column { start: narrow(start), stride };
                ring.labels = Column { start: narrow(labels + index), stride: narrow(count) };
                start += ring.width();
            }
            values += lines as usize * stride as usize;
            labels += lines as usize * count;
        }
        let values = vec![Value::default(); values].into();
        Self { rings, values, labels: vec![Label::UNKNOWN; labels].into(), late_stamps: 0 }
    }

    #[inline(always)]
    pub fn row(&self, ring: usize, tick: Tick) -> &[Value] {
        let ring = &self.rings[ring];
        &self.values[ring.values.place(ring.line_of(tick))..][..ring.width()]
    }

    #[inline(always)]
    pub fn label(&self, ring: usize, tick: Tick) -> Label {
        let ring = &self.rings[ring];
        self.labels[ring.labels.place(ring.line_of(tick))]
    }

    #[inline(always)]
    pub fn labelled_row(&self, ring: usize, tick: Tick) -> (Label, &[Value]) {
        let ring = &self.rings[ring];
        let line = ring.line_of(tick);
        (
            self.labels[ring.labels.place(line)],
            &self.values[ring.values.place(line)..][..ring.width()],
        )
    }

    /// The first row that needs more than `committed` entries of the log, or is not there yet.
    #[inline(always)]
    pub fn committed_end(&self, ring: usize, committed: u64) -> Tick {
        let ring = &self.rings[ring];
        let needs = |back| self.labels[ring.labels.place(ring.line_before(back))].needs;
        let (kept, mut waiting) = ((ring.head - ring.tail) as u32, 0);
        while waiting < kept && needs(waiting + 1) > committed {
            waiting += 1;
        }
        ring.head + if waiting == 0 { ring.recalled() } else { -Tick::from(waiting) }
    }

    #[inline(always)]
    pub fn restamp(&mut self, ring: usize, tick: Tick, stamps: Stamps, youngest: Stamp) {
        let ring = &self.rings[ring];
        let label = &mut self.labels[ring.labels.place(ring.line_of(tick))];
        (label.stamps, label.youngest) = (stamps, youngest);
    }

    /// A row's label outlasts the row, until its line is used again.
    #[inline(always)]
    fn label_place(&self, ring: usize, tick: Tick) -> Option<usize> {
        let ring = &self.rings[ring];
        let back = ring.head.wrapping_sub(tick);
        let line = match back {
            1.. if tick >= 0 && back <= Tick::from(ring.lines) - ring.recalled() => {
                ring.line_before(back as u32)
            }
            ..=0 if back > -ring.recalled() => ring.line_of_recalled(tick),
            _ => return None,
        };
        Some(ring.labels.place(line))
    }

    /// That of any row, even a forgotten one.
    #[inline]
    pub fn any_label(&self, ring: usize, tick: Tick) -> Label {
        self.label_place(ring, tick).map_or(Label::UNKNOWN, |at| self.labels[at])
    }

    #[inline]
    pub fn stamps(&self, ring: usize, tick: Tick) -> Stamps {
        self.any_label(ring, tick).stamps
    }

    /// Gives any row these stamps, if they are much better than its own.
    #[inline(always)]
    pub fn stamp_late(&mut self, ring: usize, tick: Tick, stamps: Stamps) {
        let Some(at) = self.label_place(ring, tick) else { return };
        let known = &mut self.labels[at].stamps;
        let betters = |new: Stamp, old| new.earlier_by(WORTH_TELLING_MS) > old;
        if betters(stamps.same_tick, known.same_tick) || betters(stamps.oldest, known.oldest) {
            (*known, self.late_stamps) = (known.or_later(stamps), self.late_stamps + 1);
            self.rings[ring].late_stamps = self.late_stamps;
        }
    }

    pub fn forget_stamps(&mut self) {
        self.labels.iter_mut().for_each(|it| *it = Label { needs: it.needs, ..Label::UNKNOWN });
    }

    /// Adds a committed row of unknown age, for the caller to fill.
    #[inline(always)]
    pub fn push(&mut self, ring: usize) -> &mut [Value] {
        self.push_labelled(ring, Label::UNKNOWN)
    }

    #[inline(always)]
    pub fn push_labelled(&mut self, ring: usize, mut label: Label) -> &mut [Value] {
        let ring = &mut self.rings[ring];
        assert!(!ring.is_full(), "a row would be overwritten");
        let line = ring.line;
        if ring.recalled > 0 {
            ring.recalled -= 1;
            label.stamps = label.stamps.or_later(self.labels[ring.labels.place(line)].stamps);
        }
        (ring.head, ring.has_last) = (ring.head + 1, true);
        ring.line = if line + 1 == ring.lines { 0 } else { line + 1 };
        self.labels[ring.labels.place(line)] = label;
        &mut self.values[ring.values.place(line)..][..ring.width()]
    }

    /// The row before the head, even if it is forgotten.
    pub fn last_row(&self, ring: usize) -> &[Value] {
        let ring = &self.rings[ring];
        &self.values[ring.values.place(ring.line_before(1))..][..ring.width()]
    }

    /// Has the next [`push`](Self::push) begin as a copy of the last row, if the ring is not full.
    pub fn repeat_last(&mut self, ring: usize) {
        let ring = &self.rings[ring];
        if !ring.is_full() {
            let last = ring.values.place(ring.line_before(1));
            self.values.copy_within(last..last + ring.width(), ring.values.place(ring.line));
        }
    }

    /// Asks the cache for each ring's last rows and its next.
    #[inline]
    pub fn warm_rows(&self) {
        for ring in &self.rings {
            for line in (0..=WARMED_ROWS).map(|back| ring.line_before(back)) {
                warm(&self.values[ring.values.place(line)..][..ring.width().min(WARMED_COLUMNS)]);
                warm_at(&self.labels, ring.labels.place(line));
            }
        }
    }
}

impl Deref for Rings {
    type Target = [Ring];

    fn deref(&self) -> &[Ring] {
        &self.rings
    }
}

impl DerefMut for Rings {
    fn deref_mut(&mut self) -> &mut [Ring] {
        &mut self.rings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_rings_that_share_a_table_keep_their_own_rows() {
        let shapes = [(2, 3), (0, 3), (3, 8), (1, 9), (5, 1), (4, 16)];
        let mut rings = Rings::new(shapes.into_iter());
        let row = |ring: usize, tick: Tick| {
            let value = |column| Value::defined(tick as u64 * 100 + ring as u64 * 10 + column);
            (0..u64::from(shapes[ring].0)).map(value).collect::<Vec<_>>()
        };
        for (ring, (_, capacity)) in shapes.into_iter().enumerate() {
            for tick in 0..40 + ring as Tick {
                rings[ring].forget_below(tick + 1 - Tick::from(capacity));
                rings.push(ring).copy_from_slice(&row(ring, tick));
            }
        }
        for ring in 0..rings.len() {
            assert!(rings[ring].is_full());
            for tick in rings[ring].tail()..rings[ring].head() {
                assert_eq!(rings.row(ring, tick), row(ring, tick));
            }
        }
    }
}
