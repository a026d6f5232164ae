//! A device's rows as requests. No request touches an address that the map does not name, or parts a value of
//! several registers. What belongs together is parted only if it does not fit one request.

use crate::coding::Coding;
use crate::cycle::Timing;
use crate::map::{Duty, Fault, Mapped, Place, Row};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;
use trace::record_of;

/// The requests of one cycle.
pub struct Layout {
    /// Those of each unit that has inputs.
    pub reads: BTreeMap<u8, Vec<Vec<Point>>>,
    /// A unit with lamps has one, if the map has been [checked](crate::check).
    pub writes: Vec<Vec<Point>>,
    pub timing: Timing,
}

/// A row, with the coding of its value.
pub struct Point {
    row: Row,
    pub coding: Coding,
}

impl Layout {
    pub fn new(device: &Mapped) -> Result<Self, Fault> {
        let (mut reads, mut writes, mut last) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), None);
        for row in &device.rows {
            let coding = Coding::new(row).map_err(|cause| (row.line, cause))?;
            let (point, table) = (Point { row: row.clone(), coding }, row.place.table);
            let (requests, most) = match row.duty {
                Duty::Input => {
                    (reads.entry(row.place.unit).or_default(), device.limits.most_read(table))
                }
                _ => (&mut writes, device.limits.most_written(table)),
            };
            point
                .check(most, last.replace((point.span(), row.line)))
                .map_err(|it| (row.line, it))?;
            add(requests, point, most);
        }
        let timing = device.timing([writes.len(), reads.values().map(Vec::len).sum()]);
        Ok(Self { reads, writes, timing })
    }
}

impl Deref for Point {
    type Target = Row;

    fn deref(&self) -> &Row {
        &self.row
    }
}

impl Point {
    pub fn span(&self) -> Span {
        Span { first: self.place, count: self.coding.words() }
    }

    /// The output or record of which it is a part.
    pub fn lamp(&self) -> &str {
        record_of(&self.signal).unwrap_or(&self.signal)
    }

    /// None if the value does not fit.
    pub fn encode(&self, bits: u64) -> Option<impl Iterator<Item = u16>> {
        Some(self.coding.encode(bits, &self.kind)?.into_iter().take(self.coding.words()))
    }

    /// `last` has the addresses and the line of the point before it.
    fn check(&self, most: usize, last: Option<(Span, u64)>) -> Result<(), String> {
        let (name, span) = (&self.signal, self.span());
        let overlapped = last.filter(|it| it.0.gap_to(self.place).is_some_and(|gap| gap < 0));
        if span.end() > 1 << u16::BITS {
            Err(format!("`{name}` runs past the last address"))
        } else if span.count > most {
            let cause = "which is more than the device takes at once, so it could be torn";
            Err(format!("`{name}` has {} registers, {cause}", span.count))
        } else if let Some((other, line)) = overlapped {
            Err(format!("`{name}` shares its address with line {line}, at {other}"))
        } else if self.duty.safe().is_some_and(|safe| self.encode(safe).is_none()) {
            Err(format!("the safe value of `{name}` does not fit its register"))
        } else {
            Ok(())
        }
    }
}

/// A *head* is the neighbouring points of a write that show one output or one record. No write parts a head.
pub fn heads(write: &[Point]) -> impl Iterator<Item = &[Point]> {
    write.chunk_by(|a, b| a.lamp() == b.lamp())
}

/// A run of bits or registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: Place,
    pub count: usize,
}

impl Span {
    /// That of neighbouring points.
    pub(crate) fn of(points: &[Point]) -> Self {
        Self { first: points[0].place, count: points.iter().map(|it| it.coding.words()).sum() }
    }

    /// How many its values take in a frame.
    pub fn bytes(self) -> usize {
        if self.first.table.has_bits() { self.count.div_ceil(8) } else { 2 * self.count }
    }

    pub fn end(self) -> usize {
        usize::from(self.first.address) + self.count
    }

    pub fn has(self, place: Place) -> bool {
        self.first <= place && self.gap_to(place).is_some_and(|gap| gap < 0)
    }

    /// How many addresses lie between it and a later place, if that is in the same table.
    pub fn gap_to(self, next: Place) -> Option<isize> {
        let is_same_table = (self.first.unit, self.first.table) == (next.unit, next.table);
        is_same_table.then(|| next.address as isize - self.end() as isize)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {} to {}", self.first.table, self.first.address, self.end() - 1)
    }
}

/// How closely two signals belong together: not at all, in one array, in one record, or as one.
fn bond(one: &str, other: &str) -> usize {
    let is_one_array = one.split('[').next() == other.split('[').next();
    let is_one_record = record_of(one).is_some() && record_of(one) == record_of(other);
    [is_one_array, is_one_record, one == other].iter().rposition(|&it| it).map_or(0, |it| it + 1)
}

/// Adds a point, which comes after all others, to a request of at most `most` addresses.
fn add(requests: &mut Vec<Vec<Point>>, point: Point, most: usize) {
    let adjoins =
        |last: &&mut Vec<Point>| last[last.len() - 1].span().gap_to(point.place) == Some(0);
    let end = point.span().end();
    let Some(last) = requests.last_mut().filter(adjoins) else { return requests.push(vec![point]) };
    last.push(point);
    let fits = |from: &usize| end - usize::from(last[*from].place.address) <= most;
    if !fits(&0) {
        let cuts = (1..last.len()).rev().take_while(fits);
        let cut = cuts.min_by_key(|&at| bond(&last[at - 1].signal, &last[at].signal));
        let rest = last.split_off(cut.unwrap_or(last.len() - 1));
        requests.push(rest);
    }
}
