//! Neighbouring addresses, which a device reads or writes in one step. No request touches an address
//! that the map does not name, or parts a value of several registers. What belongs together is parted
//! only if it does not fit one request.

use crate::coding::Coding;
use crate::map::{Place, Row};
use std::collections::HashMap;
use std::fmt;
use trace::record_of;

/// One signal at one place.
pub struct Point<T> {
    pub name: String,
    pub line: u64,
    pub place: Place,
    pub coding: Coding,
    pub state: T,
}

impl<T> Point<T> {
    pub fn new(row: &Row, coding: Coding, state: T) -> Self {
        Self { name: row.signal.clone(), line: row.line, place: row.place, coding, state }
    }

    pub fn span(&self) -> Span {
        Span { first: self.place, count: self.coding.words() }
    }
}

/// A run of bits or registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: Place,
    pub count: usize,
}

impl Span {
    /// That of neighbouring points.
    pub(crate) fn of<T>(points: &[Point<T>]) -> Self {
        Self { first: points[0].place, count: points.iter().map(|it| it.coding.words()).sum() }
    }

    /// How many its values take in a frame.
    pub fn bytes(self) -> usize {
        if self.first.table.has_bits() { self.count.div_ceil(8) } else { 2 * self.count }
    }

    pub fn end(self) -> usize {
        usize::from(self.first.address) + self.count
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

/// Two reads whose answers look alike. A serial line has no transaction numbers, and an answer has no address. So a
/// late answer to one master may be passed off as the answer to another's read of the same unit, table and length.
pub fn twins(reads: impl IntoIterator<Item = Span>) -> Option<[usize; 2]> {
    let mut seen = HashMap::new();
    reads.into_iter().enumerate().find_map(|(at, span)| {
        Some([seen.insert((span.first.unit, span.first.table, span.bytes()), at)?, at])
    })
}

/// How closely two signals belong together: not at all, in one array, in one record, or as one.
fn bond(one: &str, other: &str) -> usize {
    let is_one_array = one.split('[').next() == other.split('[').next();
    let is_one_record = record_of(one).is_some() && record_of(one) == record_of(other);
    [is_one_array, is_one_record, one == other].iter().rposition(|&it| it).map_or(0, |it| it + 1)
}

/// Adds a point, which comes after all others, to a request of at most `most` addresses.
pub fn add<T>(requests: &mut Vec<Vec<Point<T>>>, point: Point<T>, most: usize) {
    let adjoins =
        |last: &&mut Vec<Point<T>>| last[last.len() - 1].span().gap_to(point.place) == Some(0);
    let end = point.span().end();
    let Some(last) = requests.last_mut().filter(adjoins) else { return requests.push(vec![point]) };
    last.push(point);
    let fits = |from: &usize| end - usize::from(last[*from].place.address) <= most;
    if !fits(&0) {
        let cuts = (1..last.len()).rev().take_while(fits);
        let cut = cuts.min_by_key(|&at| bond(&last[at - 1].name, &last[at].name));
        let rest = last.split_off(cut.unwrap_or(last.len() - 1));
        requests.push(rest);
    }
}
