//! Makes sure that every write to a unit can set all its lamps, in one request, from one controller's leader.
//!
//! A unit has one watchdog, and any write feeds it. A write that left a lamp out would keep that lamp lit. The outputs of
//! a unit with lamps are its *panel*.

use super::Model;
use crate::layout::{Layout, Point, Span};
use crate::map::{Duty, Fault, Mapped, Row};
use petgraph::unionfind::UnionFind;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

const WHY: &str = "Any write feeds a unit's watchdog, so each write must set all its lamps";
/// A longer gap is hardly meant to be written.
const MOST_SPARES_SHOWN: usize = 32;

fn has_lamp(unit: &[Row]) -> bool {
    unit.iter().any(|it| it.duty.safe().is_some())
}

/// Takes the rows of other areas out of a device. Nothing here tells whether one of those is an output.
pub fn leave_out(device: &mut Mapped, elsewhere: &dyn Fn(&str) -> bool) -> Result<(), Fault> {
    let mut written = BTreeSet::new();
    for unit in device.units() {
        let own = unit.iter().find(|it| it.duty.has_stream());
        let other = unit.iter().find(|it| it.place.table.is_writable() && elsewhere(&it.signal));
        let spare = unit.iter().find(|it| matches!(it.duty, Duty::Spare(_)));
        match (own, other, spare) {
            (Some(own), Some(other), _) if has_lamp(unit) => {
                let cause = format!(
                    "`{}` is of another area than `{}` on line {}, whose unit has lamps. {WHY}: give each \
                     area units of its own",
                    other.signal, own.signal, own.line
                );
                return Err((other.line, cause));
            }
            (None, None, Some(spare)) => {
                return Err((spare.line, "this unit has no output, so nothing writes it".into()));
            }
            _ => written.extend(own.map(|it| it.place.unit)),
        }
    }
    device.rows.retain(|it| match it.duty {
        Duty::Spare(_) => written.contains(&it.place.unit),
        _ => !elsewhere(&it.signal),
    });
    Ok(())
}

/// Refuses a panel that takes several requests, or whose lamps could not be written without an output that holds.
pub fn check(device: &Mapped, layout: &Layout) -> Result<(), Fault> {
    let units = layout.writes.chunk_by(|a, b| a[0].place.unit == b[0].place.unit);
    for unit in units.filter(|it| it.iter().flatten().any(|it| it.duty.safe().is_some())) {
        if let [first, next, ..] = unit {
            return Err((next[0].line, parted(device, first, &next[0])));
        }
        let mut inner = unit[0].chunk_by(|a, b| (a.duty == Duty::Hold) == (b.duty == Duty::Hold));
        inner.next_back();
        if let Some([point, ..]) = inner.skip(1).find(|it| it[0].duty == Duty::Hold) {
            let cause = format!(
                "`{}` holds, and lies between lamps, which could not be written while it has no value. \
                 {WHY}: put it before or after them all, or on another unit",
                point.signal
            );
            return Err((point.line, cause));
        }
    }
    Ok(())
}

fn parted(device: &Mapped, first: &[Point], next: &Point) -> String {
    let (span, last, table) = (Span::of(first), &first[first.len() - 1], next.place.table);
    let gap = span.end()..usize::from(next.place.address);
    let is_between = |it: &Row| last.place < it.place && it.place < next.place;
    let remedy = match span.gap_to(next.place) {
        None => "put all its outputs in one table, or some on another unit".into(),
        Some(0) => format!(
            "the device takes at most {} at once, so put some outputs on another unit",
            trace::counted(device.limits.most_written(table), "value")
        ),
        _ if gap.len() > MOST_SPARES_SHOWN || device.rows.iter().any(is_between) => {
            "put its outputs at neighbouring addresses, or some on another unit".into()
        }
        _ => {
            let row = |at| format!("\n0,{},{table},{at},{}", device.server, next.place.unit);
            format!(
                "put its outputs at neighbouring addresses. If those in between may be switched off, add \
                 these rows, whose columns are signal, device, table, address and unit:{}",
                String::from_iter(gap.map(row))
            )
        }
    };
    format!(
        "`{}` would need another request than `{}` on line {}, and their unit has lamps. {WHY}: {remedy}",
        next.signal, last.signal, last.line
    )
}

/// Refuses a map that writes a unit, and leaves out an address that the `earlier` one may have left lit there.
pub fn check_kept(earlier: &[Mapped], devices: &[Mapped]) -> Result<(), Fault> {
    for old in earlier {
        let Ok(at) = devices.binary_search_by_key(&&old.server, |it| &it.server) else { continue };
        let (before, after) = (Layout::new(old)?, Layout::new(&devices[at])?);
        let lamps = before.writes.iter().flatten().filter(|it| matches!(it.duty, Duty::Lamp(_)));
        let (mut lost, mut rows) = (None, String::new());
        for lamp in lamps {
            let unit = lamp.place.unit;
            let Some(write) = after.writes.iter().find(|it| it[0].place.unit == unit) else {
                continue;
            };
            let words = lamp.duty.safe().and_then(|it| lamp.encode(it)).into_iter().flatten();
            for (address, word) in (lamp.place.address..=u16::MAX).zip(words) {
                let place = crate::Place { address, ..lamp.place };
                if !write.iter().any(|it| it.duty.safe().is_some() && it.span().has(place)) {
                    lost.get_or_insert((write[0].line, lamp));
                    rows += &format!("\n{word},{},{},{address},{unit}", old.server, place.table);
                }
            }
        }
        if let Some((line, lamp)) = lost {
            let cause = format!(
                "this write would keep `{}` lit at {}, which the last map had. Keep such addresses at their \
                 safe values for one change, with these rows, whose columns are signal, device, table, \
                 address and unit:{rows}",
                lamp.signal, lamp.place
            );
            return Err((line, cause));
        }
    }
    Ok(())
}

/// Refuses a panel with outputs of several controllers, and gives the rows of a placement that mend all such panels.
pub fn check_controllers(devices: &[Mapped], model: &Model) -> Result<(), Fault> {
    let units = devices.iter().flat_map(Mapped::units).filter(|it| has_lamp(it));
    let panels = units.map(|unit| Vec::from_iter(unit.iter().filter(|it| it.duty.has_stream())));
    let (panels, known) = (Vec::from_iter(panels), |row: &Row| &model[&*row.signal]);
    let split = panels.iter().find_map(|panel| {
        let other = panel.iter().find(|it| known(it).controller != known(panel[0]).controller)?;
        Some((panel[0], *other))
    });
    let Some((first, other)) = split else { return Ok(()) };
    // A repeater joins its panel to that of its head.
    let (mut joined, mut panel_of) = (UnionFind::new(panels.len()), HashMap::new());
    for (number, panel) in panels.iter().enumerate() {
        for row in panel {
            joined.union(number, *panel_of.entry(known(row).block).or_insert(number));
        }
    }
    let mut groups = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
    for (number, panel) in panels.iter().enumerate() {
        let group = groups.entry(joined.find(number)).or_default();
        for it in panel.iter().map(|row| known(row)) {
            group.entry(it.controller).or_default().insert(it.block);
        }
    }
    let mut rows = String::new();
    for group in groups.values() {
        let most = group.iter().min_by_key(|it| Reverse(it.1.len()));
        let (home, _) = most.expect("a panel has an output");
        let moved = group.iter().filter(|it| it.0 != home).flat_map(|it| it.1);
        rows.extend(moved.map(|block| format!("\n{block},{home}")));
    }
    let cause = format!(
        "`{}` is on controller `{}`, and `{}` on line {} is on `{}`, but their unit has lamps. {WHY}, and so \
         come from one controller. Give these signals these rows in --placement, or put them on other units:{rows}",
        other.signal,
        known(other).controller,
        first.signal,
        first.line,
        known(first).controller
    );
    Err((other.line, cause))
}
