//! Refuses a map that needs more drivers at one controller than it has seats for.

use super::Planned;
use crate::map::{Duty, Fault, Mapped};
use field::MAX_DRIVERS;
use std::collections::{HashMap, HashSet};

/// Each unit's inputs take a seat. So do each device's outputs, if their controller has a standby.
pub fn check(devices: &[Mapped], plan: &Planned) -> Result<(), Fault> {
    let mut seats = HashMap::<_, HashSet<_>>::new();
    for (server, row) in devices.iter().flat_map(|it| it.rows.iter().map(|row| (&it.server, row))) {
        let Some(name) = plan.model.get(&*row.signal).map(|it| it.controller) else { continue };
        let is_input = row.duty == Duty::Input;
        let taken = seats.entry((name, is_input)).or_default();
        taken.insert((server, is_input.then_some(row.place.unit)));
        if taken.len() > MAX_DRIVERS && (is_input || plan.paired.contains(name)) {
            let cause = match is_input {
                true => format!("takes inputs from at most {MAX_DRIVERS} units"),
                false => {
                    format!("has a standby, so its outputs may be on at most {MAX_DRIVERS} devices")
                }
            };
            let remedy = "place some of them on another controller";
            return Err((row.line, format!("controller `{name}` {cause}: {remedy}")));
        }
    }
    Ok(())
}
