//! Refuses a map that needs more drivers at one controller than it has seats for.

use crate::layout::Fault;
use crate::needs::Fit;
use field::MAX_DRIVERS;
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
