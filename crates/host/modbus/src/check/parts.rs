//! Refuses maps on which something that belongs together could be seen in parts.

use crate::coding::Coding;
use crate::layout::{Layout, Point, heads};
use crate::map::{Fault, Table};
use std::collections::{BTreeMap, BTreeSet};
use trace::{Kind, record_of};

const NEIGHBOURS: &str =
    "at neighbouring addresses of one table, within what the device takes at once";

/// What the devices so far have of each output and each record.
#[derive(Default)]
struct Found {
    records: BTreeMap<String, Parts<String>>,
    /// Each coil, by its signal and the values for which it is on.
    coils: BTreeMap<String, Parts<(String, Vec<u64>)>>,
}

/// Each part has a line of the map.
struct Parts<T>(Vec<(u64, BTreeSet<T>)>);

impl<T> Default for Parts<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Ord> Parts<T> {
    /// The lines of two parts, each of which has something that the other lacks. A third that has all does not help.
    fn split(&self) -> Option<[u64; 2]> {
        let mut parts = Vec::from_iter(&self.0);
        parts.sort_by_key(|(_, part)| part.len());
        let pair = parts.windows(2).find(|it| !it[0].1.is_subset(&it[1].1))?;
        Some([pair[0].0.max(pair[1].0), pair[0].0.min(pair[1].0)])
    }
}

pub fn check(devices: &[Layout]) -> Result<(), Fault> {
    let mut found = Found::default();
    for Layout { reads, writes, .. } in devices {
        reads.values().flatten().for_each(|read| found.add_request(read));
        let shown = writes.iter().flat_map(|it| heads(it)).filter(|it| it[0].duty.has_stream());
        let mut coils = BTreeMap::<_, Vec<_>>::new();
        for head in shown {
            found.add_head(head);
            for coil in head.iter().filter(|it| it.place.table == Table::Coil) {
                coils.entry(&coil.signal).or_default().push(coil);
            }
        }
        coils.values().try_for_each(|coils| check_unnamed(coils))?;
    }
    found.check()
}

impl Found {
    /// For points that are always read, or written, by one request.
    fn add_request(&mut self, points: &[Point]) {
        let mut records = BTreeMap::new();
        for point in points {
            let Some(record) = record_of(&point.signal) else { continue };
            let (_, fields) = records.entry(record).or_insert((point.line, BTreeSet::new()));
            fields.insert(point.signal.clone());
        }
        for (record, part) in records {
            self.records.entry(record.into()).or_default().0.push(part);
        }
    }

    /// For the points of one head, which are of one output or one record. Of any two heads, one must only
    /// repeat some of the other's coils.
    fn add_head(&mut self, points: &[Point]) {
        self.add_request(points);
        let (name, line) = (points[0].lamp(), points[0].line);
        if points[0].place.table == Table::Coil {
            let coils =
                points.iter().map(|it| (it.signal.clone(), it.coding.on_values())).collect();
            self.coils.entry(name.into()).or_default().0.push((line, coils));
        }
    }

    /// For when all devices have been added.
    fn check(&self) -> Result<(), Fault> {
        if let Some((name, [line, other])) = first_split(&self.records) {
            let cause = format!(
                "the record `{name}` takes another request for line {other}, so it could be \
                 torn: put its fields {NEIGHBOURS}, or make them variables of their own"
            );
            return Err((line, cause));
        }
        let Some((name, [line, other])) = first_split(&self.coils) else { return Ok(()) };
        let cause = format!(
            "`{name}` has coils apart, here and on line {other}, so it could be torn, and show \
             two values or a third: put its coils {NEIGHBOURS}, or show it in one register"
        );
        Err((line, cause))
    }
}

fn first_split<T: Ord>(all: &BTreeMap<String, Parts<T>>) -> Option<(&str, [u64; 2])> {
    all.iter().find_map(|(name, parts)| Some((name.as_str(), parts.split()?)))
}

/// Refuses coils that are all off for several constructors, none of which is the safe one. With a
/// coil for red alone, a new yellow would show as green.
fn check_unnamed(points: &[&Point]) -> Result<(), Fault> {
    let (name, safe) = (&points[0].signal, points[0].duty.safe());
    let kind @ Kind::Enum(names) = &points[0].kind else { return Ok(()) };
    let is_unnamed =
        |&bits: &u64| points.iter().all(|it| matches!(it.coding, Coding::Bit { on } if on != bits));
    let unnamed = Vec::from_iter((0..names.len() as u64).filter(is_unnamed));
    match unnamed[..] {
        [one, other, ..] if unnamed.iter().all(|&bits| Some(bits) != safe) => {
            let [one, other] = [one, other].map(|bits| kind.format(bits));
            let cause = format!(
                "`{name}` would show {one} and {other} alike; if that is meant, give a coil `codes` \
                 of 0 and 1 in place of `on`"
            );
            Err((points[0].line, cause))
        }
        _ => Ok(()),
    }
}
