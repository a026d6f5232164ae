//! Checks a map against the model and the plan, before anything is deployed.

mod deadlines;
mod panels;
mod parts;
mod seats;

use crate::Error;
use crate::layout::Layout;
use crate::map::{Duty, Fault, Map, Mapped, Row};
use field::catalogue::Signal;
use std::collections::{HashMap, HashSet};
use std::time::Duration;
use trace::{Hint, excerpt, record_of};

/// What a model and its placement make of one input or output.
pub struct Known<'a> {
    pub signal: Signal,
    pub source: Source,
    pub controller: &'a str,
    /// The name by which a placement moves it.
    pub block: &'a str,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Model,
    Driver,
    Link,
    /// A file, `set` or the runtime.
    Other,
}

pub type Model<'a> = HashMap<&'a str, Known<'a>>;

/// What a plan adds to that.
pub struct Planned<'a> {
    pub model: &'a Model<'a>,
    pub max_age: Duration,
    /// Of each output, in calm running.
    pub ages: HashMap<&'a str, Duration>,
    /// The controllers that have standbys.
    pub paired: HashSet<&'a str>,
}

impl Map {
    /// Takes each signal's type and safe value from the `model`, and refuses what no timing can mend. Rows of signals that
    /// are `elsewhere`, in other areas, are left out. The map takes over from an `earlier` one, which may be empty.
    pub fn bind(
        &mut self,
        model: &Model,
        elsewhere: &dyn Fn(&str) -> bool,
        earlier: &Self,
    ) -> Result<(), Error> {
        let mut devices = std::mem::take(&mut self.devices);
        let bound = bind(&mut devices, model, elsewhere).and_then(|()| {
            let layouts = layouts(&devices)?;
            parts::check(&layouts)?;
            devices.iter().zip(&layouts).try_for_each(|(it, layout)| panels::check(it, layout))?;
            panels::check_kept(&earlier.devices, &devices)?;
            panels::check_controllers(&devices, model)?;
            devices.iter().try_for_each(deadlines::check_declared)
        });
        self.devices = devices;
        bound.map_err(|fault| self.refuse(fault))
    }

    /// Refuses a bound map that misses a deadline, or asks more of a controller than it has. Gives the warnings.
    pub fn check(&self, plan: &Planned) -> Result<Vec<String>, Error> {
        let warnings = layouts(&self.devices).and_then(|layouts| {
            seats::check(&self.devices, plan)?;
            deadlines::check(&self.devices, &layouts, plan)
        });
        let warnings = warnings.map_err(|fault| self.refuse(fault))?;
        Ok(warnings.into_iter().map(|it| self.refuse(it).to_string()).collect())
    }

    /// Refuses an output record whose fields could drift apart for good. `steps` gives each output its controller, and unless
    /// it is a constant, a number that it shares with all that keep step with it. It is told which inputs this map reads.
    pub fn check_records<'a>(
        &self,
        steps: impl FnOnce(&HashSet<&str>) -> HashMap<&'a str, (usize, Option<u32>)>,
    ) -> Result<(), Error> {
        let rows = || self.devices.iter().flat_map(|it| &it.rows);
        let fields = rows().filter(|it| it.duty.has_stream());
        let mut fields = fields.filter_map(|it| Some((record_of(&it.signal)?, it))).peekable();
        if fields.peek().is_none() {
            return Ok(());
        }
        let read = rows().filter(|it| it.duty == Duty::Input).map(|it| &*it.signal);
        let (steps, mut firsts) = (steps(&read.collect()), HashMap::new());
        for (record, row) in fields {
            let (controller, step) = steps[&*row.signal];
            let (first, home, wanted) = firsts.entry(record).or_insert((row, controller, step));
            if wanted.is_none() && controller == *home {
                (*first, *wanted) = (row, step);
            } else if controller != *home || step.is_some() && step != *wanted {
                let cause = format!(
                    "{}: compute them on one controller from a signal that they share, or from an input \
                     record that this map reads, or make them variables of their own",
                    field::Error::Adrift([*first, row].map(|it| it.signal.clone()))
                );
                return Err(self.refuse((row.line, cause)));
            }
        }
        Ok(())
    }
}

fn layouts(devices: &[Mapped]) -> Result<Vec<Layout>, Fault> {
    devices.iter().map(Layout::new).collect()
}

fn bind(
    devices: &mut Vec<Mapped>,
    model: &Model,
    elsewhere: &dyn Fn(&str) -> bool,
) -> Result<(), Fault> {
    for device in &mut *devices {
        let own = device.rows.iter_mut().filter(|it| !matches!(it.duty, Duty::Spare(_)));
        for row in own.filter(|it| !elsewhere(&it.signal)) {
            bind_row(row, model).map_err(|cause| (row.line, cause))?;
        }
        panels::leave_out(device, elsewhere)?;
    }
    devices.retain(|it| !it.rows.is_empty());
    let (mut inputs, mut fallbacks) = (HashMap::new(), HashMap::new());
    for Row { signal, duty, line, .. } in devices.iter().flat_map(|it| &it.rows) {
        let (name, holds) = (record_of(signal).unwrap_or(signal), *duty == Duty::Hold);
        if *duty == Duty::Input
            && let Some(other) = inputs.insert(signal, line)
        {
            return Err((*line, format!("`{signal}` is on line {other} too")));
        } else if duty.has_stream()
            && let Some((_, other)) =
                fallbacks.insert(name, (holds, line)).filter(|it| it.0 != holds)
        {
            // A spreadsheet's empty cell often means "as above".
            let remedy = "write hold on all of its rows, or on none";
            return Err((
                *line,
                format!("`{name}` has another `fallback` on line {other}: {remedy}"),
            ));
        }
    }
    Ok(())
}

fn bind_row(row: &mut Row, model: &Model) -> Result<(), String> {
    let name = &row.signal;
    let Some(Known { signal, source, .. }) = model.get(&**name) else {
        let (name, mut names) = (excerpt(name), Vec::from_iter(model.keys().copied()));
        names.sort_unstable();
        let hint = Hint::new(&name, names);
        return Err(format!("the model has no input or output `{name}`{hint}"));
    };
    row.kind = signal.column.kind.clone();
    row.duty = match (source, row.holds, signal.safe) {
        (Source::Link, ..) => return Err(field::Error::Linked(name.clone()).to_string()),
        (Source::Other, ..) => return Err(field::Error::NotField(name.clone()).to_string()),
        (Source::Driver, None, _) => Duty::Input,
        (Source::Driver, ..) => {
            return Err(format!("`{name}` is an input, so it takes no `fallback`"));
        }
        _ if !row.place.table.is_writable() => {
            return Err(format!("`{name}` is an output, so it needs a coil or a holding register"));
        }
        (_, Some(true), _) => Duty::Hold,
        (.., Some(safe)) => Duty::Lamp(safe),
        (.., None) => {
            return Err(format!(
                "`{name}` has no safe value to write during a stall: give it one with --safe, or \
                 write hold under `fallback` if it is to keep its last value"
            ));
        }
    };
    Ok(())
}
