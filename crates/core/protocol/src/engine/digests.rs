//! A digest of all the rows that have crossed each link, kept at both its ends.
//!
//! A tick names a row only while the run has one history. So a run of rows comes with the digest up
//! to its end, and snapshots have each link's. A digest is a sum over rows, and a producer keeps it with each row.

use super::{Engine, Mirror, Source};
use crate::ring::{Rings, Rows, Tick};
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use machine::program::Program;
use machine::{Span, Value};
use port::bytes::{Put, Take};
use port::cache::warm;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a snapshot takes for one digest, beside its tick.
pub const DIGEST_BYTES: usize = size_of::<u64>();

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
}

#[derive(Clone, Copy, Debug)]
pub struct Choice {
    pub buffer: u32,
    columns: Span,
    /// Its number among the sums of its buffer's rows. Rows without values need none.
    sum: u32,
}

impl Choice {
    #[inline(always)]
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// Of the rows below `end`, which is among those that its buffer keeps, or follows them.
    #[inline(always)]
    pub fn sum(&self, rows: Rows, end: Tick) -> u64 {
        rows.sum(end.wrapping_sub(1), self.sum)
    }
}

impl Choices {
    /// With those of each buffer that have columns.
    pub fn of(program: &Program) -> (Self, Vec<Span>) {
        let (mut choices, mut columns, mut summed) = (Vec::new(), Vec::new(), Vec::new());
        for (buffer, it) in (0..).zip(&program.buffers) {
            let mut all = BTreeSet::from_iter(it.exports.iter().map(|it| &it.columns[..]));
            choices.extend(all.take(&[][..]).map(|_| Choice {
                buffer,
                columns: Span::default(),
                sum: 0,
            }));
            let choice = |(sum, own): (u32, &[u32])| Choice {
                buffer,
                columns: Span::push(&mut columns, own.iter().copied()),
                sum,
            };
            summed.push(Span::push(&mut choices, (0..).zip(all).map(choice)));
        }
        (Self { choices: choices.into(), columns: columns.into() }, summed)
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
    pub fn warm(&self) {
        warm(&self.choices);
        warm(&self.columns);
    }

    #[inline(always)]
    fn hash(&self, choice: &Choice, rows: Rows, tick: Tick) -> u64 {
        let row = rows.row(tick);
        hash(tick, self.columns(choice).iter().map(|&column| row.get(column as usize)))
    }

    /// For a buffer that has these choices, and has just got a row.
    #[inline(never)]
    pub(super) fn sum_last_row(&self, choices: Span, rings: &mut Rings) {
        for choice in choices.of(&self.choices) {
            let rows = rings.rows(choice.buffer as usize);
            let tick = rows.head() - 1;
            let sum = choice.sum(rows, tick).wrapping_add(self.hash(choice, rows, tick));
            rings.set_sum(choice.buffer as usize, (tick, choice.sum), sum);
        }
    }

    /// For a snapshot: a buffer's digests up to its head.
    pub(super) fn put(&self, choices: Span, out: &mut Vec<u8>, rings: &Rings) {
        for choice in choices.of(&self.choices) {
            let rows = rings.rows(choice.buffer as usize);
            out.put_array(choice.sum(rows, rows.head()).to_le_bytes());
        }
    }

    pub(super) fn take(&self, choices: Span, bytes: &mut &[u8], rings: &mut Rings) -> Option<()> {
        for choice in choices.of(&self.choices) {
            let (buffer, mut sum) = (choice.buffer as usize, take_sum(bytes)?);
            for tick in (rings[buffer].tail()..rings[buffer].head()).rev() {
                rings.set_sum(buffer, (tick, choice.sum), sum);
                sum = sum.wrapping_sub(self.hash(choice, rings.rows(buffer), tick));
            }
            rings.set_sum(buffer, (rings[buffer].tail() - 1, choice.sum), sum);
        }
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
        if choice.width() == 0 {
            0
        } else {
            choice.sum(self.rings.rows(choice.buffer as usize), end)
        }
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
