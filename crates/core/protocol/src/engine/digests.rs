//! A digest of all the rows that have crossed each link, kept at both its ends.
//!
//! A tick names a row only while the run has one history. So a run of rows comes with the digest up
//! to its end, and snapshots have each link's. A digest is a sum over rows, and a producer keeps it with each row.
//!
//! It keeps the row's bytes there too, so a row is encoded once, however many cells show it and however often.
//!
//! ```text
//!   tick k      | sum, length, row | sum, length, row | ..      one slot for each choice of columns
//!   tick k + 1  | sum, length, row | sum, length, row | ..
//! ```

use super::{Engine, Mirror, Source};
use crate::ring::{Rings, Rows, Tick};
use crate::rows::{longest_row, put_row};
use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec;
use alloc::vec::Vec;
use machine::program::{MAX_EXPORT_WIDTH, Program};
use machine::{Span, Value};
use port::bytes::{Pen, Put, Take};
use port::cache::{warm, warm_at};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a snapshot takes for one digest, beside its tick.
pub const DIGEST_BYTES: usize = size_of::<u64>();

const _: () = assert!(longest_row(MAX_EXPORT_WIDTH) <= u8::MAX as usize);

/// Of all rows below `end`, since the plan began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowDigest {
    pub end: Tick,
    pub sum: u64,
}

#[inline(always)]
fn hash(tick: Tick, row: impl Iterator<Item = Value>) -> u64 {
    row.fold(tick as u64, |seed, Value { bits, fault }| {
        xxh3_64_with_seed(&bits.to_le_bytes(), seed ^ u64::from(fault) << 32)
    })
}

impl RowDigest {
    pub fn empty_at(end: Tick) -> Self {
        Self { end, sum: 0 }
    }

    /// Takes in a row, unless it has that already.
    #[inline(always)]
    pub fn add(&mut self, tick: Tick, row: impl Iterator<Item = Value>) {
        if tick == self.end {
            (self.end, self.sum) = (tick + 1, self.sum.wrapping_add(hash(tick, row)));
        }
    }
}

/// The different choices of columns that a controller exports, in the order of their buffers.
#[derive(Clone, Debug)]
pub struct Choices {
    choices: Box<[Choice]>,
    columns: Box<[u32]>,
    slots: Box<[u8]>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Choice {
    pub buffer: u32,
    columns: Span,
    /// Where its slot of the first line starts, the length of a line, and the number of the last line. There are more lines
    /// than its buffer has rows, so the sum of the last row that was forgotten is still there. Rows without values have no slots.
    start: u32,
    stride: u32,
    mask: u32,
    /// Of a slot.
    bytes: u32,
}

impl Choice {
    #[inline(always)]
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    #[inline(always)]
    fn place(&self, tick: Tick) -> usize {
        (tick as u32 & self.mask) as usize * self.stride as usize + self.start as usize
    }
}

impl Choices {
    /// With those of each buffer that have columns.
    pub fn of(program: &Program) -> (Self, Vec<Span>) {
        let (mut choices, mut columns, mut summed) = (Vec::new(), Vec::new(), Vec::new());
        for (buffer, it) in (0..).zip(&program.buffers) {
            let mut all = BTreeSet::from_iter(it.exports.iter().map(|it| &it.columns[..]));
            choices.extend(all.take(&[][..]).map(|_| Choice { buffer, ..Choice::default() }));
            let choice = |own: &[u32]| Choice {
                buffer,
                columns: Span::push(&mut columns, own.iter().copied()),
                mask: (it.capacity + 1).next_power_of_two() - 1,
                bytes: (DIGEST_BYTES + 1 + longest_row(own.len())) as u32,
                ..Choice::default()
            };
            summed.push(Span::push(&mut choices, all.into_iter().map(choice)));
        }
        let (mut tables, mut end) = (BTreeMap::<_, Vec<_>>::new(), 0);
        choices.iter_mut().for_each(|it| tables.entry(it.mask).or_default().push(it));
        for (mask, table) in tables {
            let (stride, mut start) = (table.iter().map(|it| it.bytes).sum(), end);
            for choice in table {
                (choice.start, choice.stride, start) = (start, stride, start + choice.bytes);
            }
            end += (mask + 1) * stride;
        }
        let slots = vec![0; end as usize + DIGEST_BYTES].into();
        (Self { choices: choices.into(), columns: columns.into(), slots }, summed)
    }

    /// That of an export.
    pub fn find(&self, buffer: usize, columns: &[u32]) -> Choice {
        let first = self.choices.partition_point(|it| (it.buffer as usize) < buffer);
        *self.choices[first..]
            .iter()
            .find(|it| self.columns(it) == columns)
            .expect("it is exported")
    }

    #[inline(always)]
    pub fn columns(&self, choice: &Choice) -> &[u32] {
        choice.columns.of(&self.columns)
    }

    #[inline]
    pub fn warm(&self, rings: &Rings) {
        warm(&self.columns);
        for choice in &self.choices {
            let head = rings[choice.buffer as usize].head();
            (0..2).for_each(|back| warm_at(&self.slots, choice.place(head.wrapping_sub(back))));
        }
    }

    #[inline(always)]
    pub(super) fn warm_slots(&self, choices: Span, head: Tick) {
        for choice in choices.of(&self.choices) {
            (0..2).for_each(|back| warm_at(&self.slots, choice.place(head.wrapping_sub(back))));
        }
    }

    /// Of the rows below `end`, which is among those that its buffer keeps, or follows them.
    #[inline(always)]
    pub fn sum(&self, choice: &Choice, end: Tick) -> u64 {
        let slot = &self.slots[choice.place(end.wrapping_sub(1))..];
        u64::from_le_bytes(*slot.first_chunk().expect("a slot has a sum"))
    }

    /// A row's length and its bytes, and then others. A wide row may need the one before, unless that was forgotten when it was made.
    #[inline(always)]
    pub fn encoded(&self, choice: &Choice, tick: Tick) -> &[u8] {
        &self.slots[choice.place(tick) + DIGEST_BYTES..]
    }

    #[inline(always)]
    fn hash(&self, choice: &Choice, rows: Rows, tick: Tick) -> u64 {
        let row = rows.row(tick);
        hash(tick, self.columns(choice).iter().map(|&column| row.get(column as usize)))
    }

    /// For a buffer that has these choices, and has got this row after all earlier ones.
    #[inline(never)]
    pub(super) fn add_row(&mut self, choices: Span, rows: Rows, tick: Tick) {
        for choice in choices.of(&self.choices) {
            let sum = self.sum(choice, tick).wrapping_add(self.hash(choice, rows, tick));
            let slot = &mut self.slots[choice.place(tick)..][..choice.bytes as usize];
            let ([digest @ .., length], bytes) =
                slot.split_first_chunk_mut::<{ DIGEST_BYTES + 1 }>().expect("a slot has a sum");
            let (mut out, columns) = (Pen { bytes, at: 0 }, choice.columns.of(&self.columns));
            let before = || (tick > rows.tail()).then(|| rows.row(tick - 1));
            put_row(&mut out, (columns.len(), |at| columns[at] as usize), rows.row(tick), before);
            (*digest, *length) = (sum.to_le_bytes(), out.at as u8);
        }
    }

    /// For a snapshot: a buffer's digests up to its head.
    pub(super) fn put(&self, choices: Span, out: &mut Vec<u8>, head: Tick) {
        choices
            .of(&self.choices)
            .iter()
            .for_each(|it| out.put_array(self.sum(it, head).to_le_bytes()));
    }

    pub(super) fn take(&mut self, choices: Span, bytes: &mut &[u8], rows: Rows) -> Option<()> {
        let kept = rows.tail()..rows.head();
        for choice in choices.of(&self.choices) {
            let hashes = kept.clone().map(|tick| self.hash(choice, rows, tick));
            let sum = hashes.fold(take_sum(bytes)?, u64::wrapping_sub);
            self.slots[choice.place(kept.start - 1)..][..DIGEST_BYTES]
                .copy_from_slice(&sum.to_le_bytes());
        }
        kept.for_each(|tick| self.add_row(choices, rows, tick));
        Some(())
    }
}

fn take_sum(bytes: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.run(DIGEST_BYTES)?.first_chunk()?))
}

/// For a snapshot: what a mirror has had, although it keeps none of the rows.
pub(super) fn put_had(out: &mut Vec<u8>, rings: &Rings, mirror: usize, had: RowDigest) {
    if rings[mirror].width() > 0 {
        out.put(had.end - rings[mirror].tail());
        out.extend(had.sum.to_le_bytes());
    }
}

pub(super) fn take_had(bytes: &mut &[u8], rings: &Rings, mirror: usize) -> Option<RowDigest> {
    let tail = rings[mirror].tail();
    if rings[mirror].width() == 0 {
        return Some(RowDigest::empty_at(tail));
    }
    Some(RowDigest { end: tail.checked_add(bytes.number()?)?, sum: take_sum(bytes)? })
}

impl Engine {
    #[inline(always)]
    pub fn choices(&self) -> &Choices {
        &self.choices
    }

    /// The sum of a choice's rows below `end`, which is among the rows that its buffer keeps, or follows them.
    pub fn exported_sum(&self, choice: &Choice, end: Tick) -> u64 {
        if choice.width() == 0 { 0 } else { self.choices.sum(choice, end) }
    }

    /// Of all the rows that a mirror has had, in this boot or before the snapshot that it began from.
    #[inline(always)]
    pub fn had(&mut self, mirror: usize) -> RowDigest {
        self.mirror(mirror).had
    }

    /// Keeps the rows that a mirror has just been given, which bring its digest to `had`.
    #[inline(always)]
    pub fn take_rows(&mut self, mirror: usize, had: RowDigest) {
        let mirror = self.mirror(mirror);
        (mirror.had, mirror.has_forked) = (had, false);
    }

    /// Drops those from `first` on instead, since they do not follow the rows that it had before.
    #[cold]
    pub fn refuse_rows(&mut self, mirror: usize, first: Tick) {
        self.rings.take_back(mirror, first);
        self.mirror(mirror).has_forked = true;
        self.fork = Some((mirror, self.had(mirror).end));
    }

    #[cold]
    pub fn note_gap(&mut self, mirror: usize) {
        self.mirror(mirror).has_gap = true;
    }

    /// The buffer and the tick of the latest sign of two histories: rows that a mirror has refused,
    /// an output that differs from the log's, or rows that are gone although they are needed.
    #[inline]
    pub fn take_fork(&mut self) -> Option<(usize, Tick)> {
        self.fork.take()
    }

    #[inline(always)]
    fn mirror(&mut self, buffer: usize) -> &mut Mirror {
        match &mut self.sources[buffer] {
            Source::Mirror(mirror) => mirror,
            _ => panic!("the buffer is not a mirror"),
        }
    }
}
