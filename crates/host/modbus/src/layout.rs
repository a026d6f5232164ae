//! Refuses maps on which something that belongs together could be seen in parts.
//!
//! A head whose coils take several writes goes through the states between: the old value's coils go
//! off one by one, and then the new one's go on. None of those states may be another unsafe value.
//! Only its own gateway keeps to that order, and no field of a record may wait for it.

use crate::coding::Coding;
use crate::heads::{At, Head};
use crate::map::Table;
use crate::requests::Point;
use field::catalogue::Signal;
use std::collections::{BTreeMap, BTreeSet};
use trace::{Kind, record_of};

/// A line of the map, and what is wrong.
pub type Fault = (u64, String);

/// Each of an output's coils, by the values for which it is on.
type Coils = BTreeSet<Vec<u64>>;

const NEIGHBOURS: &str =
    "at neighbouring addresses of one table, within what the device takes at once";

/// What the devices so far have of each output and each record.
#[derive(Default)]
pub struct Layout {
    outputs: BTreeMap<String, Parts<Vec<u64>>>,
    records: BTreeMap<String, Parts<String>>,
    /// The same for its coils, each of which has only a part of a field.
    record_coils: BTreeMap<String, Parts<(String, Vec<u64>)>>,
}

/// Each part has a line of the map.
struct Parts<T>(Vec<(u64, BTreeSet<T>)>);

impl<T> Default for Parts<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Ord> Parts<T> {
    /// The lines of two parts, unless one part has all that the others have.
    fn split(&self) -> Option<[u64; 2]> {
        let (line, largest) = self.0.iter().max_by_key(|(_, part)| part.len())?;
        let (other, _) = self.0.iter().find(|(_, part)| !part.is_subset(largest))?;
        Some([*line.max(other), *line.min(other)])
    }
}

impl Layout {
    /// For points that are always read, or written, by one request.
    pub fn add_request<T>(&mut self, points: &[Point<T>]) {
        let mut records = BTreeMap::new();
        for point in points {
            let Some(record) = record_of(&point.name) else { continue };
            let (_, fields) = records.entry(record).or_insert((point.line, BTreeSet::new()));
            fields.insert(point.name.clone());
        }
        for (record, part) in records {
            self.records.entry(record.into()).or_default().0.push(part);
        }
    }

    /// For points that are always written by one request, and are of one record if of any.
    pub fn add_write<T>(&mut self, points: &[Point<T>]) {
        self.add_request(points);
        let Point { name, line, place, .. } = &points[0];
        if let Some(record) = record_of(name).filter(|_| place.table == Table::Coil) {
            let coils = points.iter().map(|it| (it.name.clone(), it.coding.on_values())).collect();
            self.record_coils.entry(record.into()).or_default().0.push((*line, coils));
        }
    }

    /// Parts an output's points on one device into heads. Its coils are one head, unless one unit
    /// has a coil of each kind, and the other units only repeat those. Coils that are all alike
    /// repeat each other. `is_sole` says that no other gateway takes turns with this one.
    pub fn add_output<T>(
        &mut self,
        signal: &Signal,
        points: &[(At, &Point<T>)],
        requests: &[Vec<Point<T>>],
        is_sole: bool,
    ) -> Result<Vec<Head>, Fault> {
        let alone = |&(at, _): &(At, _)| Head { points: vec![at], ..Head::default() };
        let (coils, registers): (Vec<_>, Vec<_>) =
            points.iter().copied().partition(|(_, point)| point.place.table == Table::Coil);
        let mut heads = Vec::from_iter(registers.iter().map(alone));
        if coils.is_empty() {
            return Ok(heads);
        }
        check_unnamed(signal, &coils)?;
        let part = |coils: &[(At, &Point<T>)]| {
            (coils[0].1.line, Coils::from_iter(coils.iter().map(|(_, it)| it.coding.on_values())))
        };
        self.outputs.entry(signal.column.name.clone()).or_default().0.push(part(&coils));
        let units = Vec::from_iter(coils.chunk_by(|a, b| a.1.place.unit == b.1.place.unit));
        let is_one = Parts(units.iter().map(|unit| part(unit)).collect()).split().is_some();
        for head in if is_one { vec![&coils[..]] } else { units } {
            if part(head).1.len() == 1 {
                heads.extend(head.iter().map(alone));
                continue;
            }
            let is_split = !share_each_write(requests, head[0].0, head[head.len() - 1].0);
            if is_split {
                check_steps(signal, head, is_sole)?;
            }
            heads.push(Head {
                points: head.iter().map(|it| it.0).collect(),
                is_split,
                ..Head::default()
            });
        }
        Ok(heads)
    }

    /// For when all devices have been added.
    pub fn check(&self) -> Result<(), Fault> {
        for (name, parts) in &self.outputs {
            if let Some([line, other]) = parts.split() {
                let cause = format!(
                    "`{name}` has a coil for another value on another device, on line {other}, so \
                     both could be on at once: put all of its coils on one device; any other may \
                     repeat them"
                );
                return Err((line, cause));
            }
        }
        let fields = self.records.iter().map(|(name, parts)| (name, parts.split()));
        let coils = self.record_coils.iter().map(|(name, parts)| (name, parts.split()));
        for (name, lines) in fields.chain(coils) {
            if let Some([line, other]) = lines {
                let cause = format!(
                    "the record `{name}` takes another request for line {other}, so it could be \
                     torn: put its fields {NEIGHBOURS}, or make them variables of their own"
                );
                return Err((line, cause));
            }
        }
        Ok(())
    }
}

/// A request leaves out any lamp that is the other host's, even between two coils of a head.
fn share_each_write<T>(
    requests: &[Vec<Point<T>>],
    (request, first): At,
    (other, last): At,
) -> bool {
    let lamp = |at: usize| {
        let name = &requests[request][at].name;
        record_of(name).unwrap_or(name)
    };
    request == other && (first..=last).all(|at| lamp(at) == lamp(first))
}

/// Refuses coils that are all off for several constructors, none of which is the safe one. With a
/// coil for red alone, a new yellow would show as green.
fn check_unnamed<T>(signal: &Signal, points: &[(At, &Point<T>)]) -> Result<(), Fault> {
    let trace::Column { name, kind: kind @ Kind::Enum(names) } = &signal.column else {
        return Ok(());
    };
    let is_unnamed = |&bits: &u64| {
        points.iter().all(|(_, it)| matches!(it.coding, Coding::Bit { on, .. } if on != bits))
    };
    let unnamed = Vec::from_iter((0..names.len() as u64).filter(is_unnamed));
    match unnamed[..] {
        [one, other, ..] if unnamed.iter().all(|&bits| Some(bits) != signal.safe) => {
            let [one, other] = [one, other].map(|bits| kind.format(bits));
            let cause = format!(
                "`{name}` would show {one} and {other} alike; if that is meant, give a coil `codes` \
                 of 0 and 1 in place of `on`"
            );
            Err((points[0].1.line, cause))
        }
        _ => Ok(()),
    }
}

/// For a head whose coils take several writes.
fn check_steps<T>(signal: &Signal, coils: &[(At, &Point<T>)], is_sole: bool) -> Result<(), Fault> {
    let (trace::Column { name, kind }, line) = (&signal.column, coils[coils.len() - 1].1.line);
    let risk = match record_of(name) {
        Some(record) => Some(format!("so the record `{record}` could be torn")),
        None if is_sole => None,
        None => Some("and the other host's gateway could light a second coil between two".into()),
    };
    if let Some(risk) = risk {
        return Err((
            line,
            format!("`{name}` takes several writes, {risk}: put its coils {NEIGHBOURS}"),
        ));
    }
    let on_values = Vec::from_iter(coils.iter().map(|(_, coil)| coil.coding.on_values()));
    let lit = |value: Option<u64>| {
        let is_on = |&coil: &usize| value.is_some_and(|bits| on_values[coil].contains(&bits));
        BTreeSet::from_iter((0..coils.len()).filter(is_on))
    };
    // None stands for all the numbers that have no coil.
    let values = match kind {
        Kind::Bool => vec![Some(0), Some(1)],
        Kind::Enum(names) => (0..names.len() as u64).map(Some).collect(),
        _ => on_values.iter().flatten().copied().map(Some).chain([None]).collect(),
    };
    let states = BTreeMap::from_iter(values.into_iter().map(|value| (lit(value), value)));
    let is_on_the_way = |state: &BTreeSet<usize>| {
        *state != lit(signal.safe) && states.keys().any(|it| it != state && state.is_subset(it))
    };
    match states.iter().find(|(state, _)| is_on_the_way(state)) {
        Some((_, value)) if states.len() > 2 => {
            let value = value.map_or("another number".into(), |bits| kind.format(bits));
            let cause = format!(
                "`{name}` takes several writes, and could show {value} between two: put its coils \
                 {NEIGHBOURS}, or give each value a coil of its own"
            );
            Err((line, cause))
        }
        _ => Ok(()),
    }
}
