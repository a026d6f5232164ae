//! Refuses a map that needs more drivers at one controller than it has seats for, or more units than its heartbeat tells apart.

use crate::layout::Fault;
use crate::needs::{Fit, Output, Placed};
use field::{MAX_DRIVERS, UNITS_TOLD_APART};
use std::collections::{HashMap, HashSet};
use std::hash::Hash;

/// Each unit's inputs take a seat, and so do each device's outputs beside one instance of a pair.
pub fn check(devices: &[Fit]) -> Result<(), Fault> {
    let units = devices.iter().enumerate().flat_map(|(device, fit)| {
        fit.inputs.iter().map(move |((row, unit), it)| (&*it.controller, (device, unit), row.line))
    });
    let writers = devices.iter().enumerate().flat_map(|(device, fit)| {
        let shared = fit.outputs.iter().filter(|it| !it.1.is_sole);
        shared.map(move |(output, it)| (&*it.controller, device, output.row.line))
    });
    let remedy = "place some of them on another controller";
    if let Some((name, line)) = first_without_seat(units) {
        Err((
            line,
            format!("controller `{name}` takes inputs from at most {MAX_DRIVERS} units: {remedy}"),
        ))
    } else if let Some((name, line)) = first_without_seat(writers) {
        let cause = format!(
            "controller `{name}` has a standby, so its outputs may be on at most {MAX_DRIVERS} devices"
        );
        Err((line, format!("{cause}: {remedy}")))
    } else {
        Ok(())
    }
}

/// A unit that both hosts write needs one controller whose heartbeat no dead units can spoil. `all` has the devices of
/// all this host's gateways.
pub fn check_heartbeats<'a>(
    devices: &[Fit],
    all: impl Iterator<Item = &'a Fit<'a>>,
) -> Result<(), Fault> {
    let mut units = HashMap::<_, HashSet<_>>::new();
    for fit in all {
        for (output, it) in &fit.outputs {
            units.entry(&*it.controller).or_default().insert((&fit.needs.server, output.unit));
        }
    }
    let count = |it: &Placed| units.get(&*it.controller).map_or(0, HashSet::len);
    let on_unit = devices.iter().flat_map(|fit| {
        let outputs = fit.outputs.chunk_by(|a, b| a.0.unit == b.0.unit);
        outputs.filter(|it| fit.split_units.contains(&it[0].0.unit))
    });
    let with_lamps = on_unit.filter(|outputs| outputs.iter().any(|it| !it.0.holds));
    let mut smallest =
        with_lamps.filter_map(|outputs| outputs.iter().min_by_key(|it| count(&it.1)));
    let Some((Output { row, .. }, placed)) = smallest.find(|it| count(&it.1) > UNITS_TOLD_APART)
    else {
        return Ok(());
    };
    let cause = format!(
        "the lamps on the unit of `{}` would blink beside dead units: both hosts write it, and each of its \
         controllers has outputs on over {UNITS_TOLD_APART} units, which a heartbeat cannot tell apart. `{}` has {}. \
         Give this unit's outputs to one controller, or place some of those others elsewhere",
        row.name,
        placed.controller,
        count(placed)
    );
    Err((row.line, cause))
}

/// Each row has its controller, its driver and its line.
fn first_without_seat<'a>(
    mut rows: impl Iterator<Item = (&'a str, impl Hash + Eq, u64)>,
) -> Option<(&'a str, u64)> {
    let mut seats = HashMap::<_, HashSet<_>>::new();
    rows.find_map(|(controller, driver, line)| {
        let taken = seats.entry(controller).or_default();
        taken.insert(driver);
        (taken.len() > MAX_DRIVERS).then_some((controller, line))
    })
}
