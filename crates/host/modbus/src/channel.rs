//! The first channel's view of a device: its rows, checked against the model, and the drivers of their signals.

use crate::Error;
use crate::cycle::{Head, Plan};
use crate::inputs::Inputs;
use crate::layout::Layout;
use crate::map::{Mapped, Row, fault, host_of};
use crate::needs::{Fit, Latched, Needs, Whereabouts};
use crate::outputs::Outputs;
use crate::requests::Span;
use field::Driver;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;
use trace::record_of;

pub struct Channel {
    pub outputs: Outputs,
    pub units: BTreeMap<u8, Inputs>,
}

/// What the devices so far have taken.
#[derive(Default)]
struct Taken {
    /// The line of each input.
    inputs: HashMap<String, u64>,
    /// Whether each output or record holds its last value, with a line that says so.
    fallbacks: HashMap<String, (bool, u64)>,
    layout: Layout,
}

/// Returns at once unless all of the map's signals may be another host's, so that waiting leaves nothing here unserved.
/// A name that the whole model lacks may be misspelt, and is waited for only by a gateway that `is_ahead` of a change.
pub fn await_signals(
    map: &Path,
    devices: &[Mapped],
    driver: &mut Driver,
    is_ahead: bool,
    tell: fn(String),
) -> Result<(), Error> {
    let (rows, mut told) = (|| devices.iter().flat_map(|it| &it.rows), None);
    let may_come = |driver: &Driver, Row { signal, .. }: &Row| {
        driver.may_come(signal)
            || is_ahead && !driver.has_stream(signal) && driver.input(signal).is_err()
    };
    if !rows().all(|row| may_come(driver, row)) {
        return Ok(());
    }
    while let Some(Row { line, signal, .. }) = rows().find(|row| may_come(driver, row)) {
        if told.replace(line) != Some(line) {
            let cause = driver.input(signal).err().map(|it| unknown(driver, it).to_string());
            let text = format!("waiting for a change, since {}", cause.unwrap_or_default());
            tell(fault(map, *line, text).to_string());
        }
        std::thread::sleep(Duration::from_millis(20));
        driver.sample()?;
    }
    Ok(())
}

/// A channel for each device. Each unit's inputs get [another](Driver::another) driver like `first`,
/// and so a lease of their own.
pub fn load(map: &Path, devices: &[Mapped], first: &Driver) -> Result<Vec<Channel>, Error> {
    let signals = devices.iter().flat_map(|it| &it.rows).map(|it| it.signal.clone());
    let (signals, mut taken) = (HashSet::from_iter(signals), Taken::default());
    let refuse = |(line, cause): (u64, String)| fault(map, line, cause);
    let mut channels = Vec::new();
    for device in devices {
        let mut channel = Channel::new(map, device, first, &mut taken)?;
        channel.outputs.arrange(&mut taken.layout, &signals).map_err(refuse)?;
        channel
            .units
            .values()
            .flat_map(|it| &it.requests)
            .for_each(|it| taken.layout.add_request(it));
        channels.push(channel);
    }
    taken.layout.check().map_err(refuse)?;
    Ok(channels)
}

impl Channel {
    fn new(
        map: &Path,
        Mapped { server, limits, rows, .. }: &Mapped,
        first: &Driver,
        taken: &mut Taken,
    ) -> Result<Self, Error> {
        let another = |is_wanted: &dyn Fn(&Row) -> bool| {
            first.another(rows.iter().filter(|row| is_wanted(row)).map(|row| row.signal.clone()))
        };
        let is_output = |row: &Row| first.has_stream(&row.signal);
        let (mut outputs, mut units) = (Outputs::new(another(&is_output)?), BTreeMap::new());
        let mut last: Option<(Span, u64)> = None;
        for row in rows {
            let refuse = |cause| fault(map, row.line, cause);
            let (name, table) = (&row.signal, row.place.table);
            let (span, most) = if is_output(row) {
                taken.add_fallback(row).map_err(refuse)?;
                let (stream, most) = (outputs.driver.listen(name)?, limits.most_written(table));
                // Each gateway must allow the other's writes as long.
                let host = host_of(server);
                outputs.driver.wire_to_unit(
                    stream,
                    row.place.unit,
                    (host, row.place, limits.timeout_ms, row.holds == Some(true)),
                )?;
                (outputs.add(row, stream, most).map_err(refuse)?, most)
            } else if let Err(no_input) = first.input(name).map_err(|cause| unknown(first, cause)) {
                return Err(refuse(no_input.to_string()));
            } else if let Some(line) = taken.inputs.insert(name.clone(), row.line) {
                return Err(refuse(format!("`{name}` is on line {line} too")));
            } else {
                let inputs = match units.entry(row.place.unit) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        let is_its =
                            |other: &Row| other.place.unit == row.place.unit && !is_output(other);
                        new.insert(Inputs::new(another(&is_its)?))
                    }
                };
                let most = limits.most_read(table);
                (inputs.add(row, most).map_err(refuse)?, most)
            };
            if span.end() > 1 << u16::BITS {
                return Err(refuse(format!("`{name}` runs past the last address")));
            } else if span.count > most {
                let cause = "which is more than the device takes at once, so it could be torn";
                return Err(refuse(format!("`{name}` has {} registers, {cause}", span.count)));
            } else if let Some((other, line)) = last.replace((span, row.line))
                && other.gap_to(row.place).is_some_and(|gap| gap < 0)
            {
                return Err(refuse(format!(
                    "`{name}` shares its address with line {line}, at {other}"
                )));
            }
        }
        Ok(Self { outputs, units })
    }

    /// The device under the plan that its drivers have joined.
    pub fn fit<'a>(&self, needs: &'a Needs) -> Fit<'a> {
        let mut streams = self.outputs.whereabouts();
        let mut inputs = self.units.values().flat_map(|Inputs { driver, requests }| {
            requests.iter().flatten().map(|point| {
                let controller = driver.controller(point.state)?.into();
                let has_safe_value = driver.input_signal(point.state).safe.is_some();
                Some(Latched {
                    controller,
                    is_sole: driver.is_sole_source(point.state),
                    has_safe_value,
                })
            })
        });
        let place = |_: &str| streams.next().unwrap_or(Whereabouts::Dropped);
        needs.fit(self.outputs.driver.max_age(), place, |_| inputs.next()?)
    }

    /// It rises whenever one of its drivers joins a start of the controllers.
    pub fn starts(&self) -> u64 {
        self.units.values().map(|it| it.driver.starts()).sum::<u64>() + self.outputs.driver.starts()
    }

    pub fn plan(&self, Fit { timing, blocks, .. }: Fit, has_single_writes: bool) -> Plan {
        let heads = self.outputs.heads.iter().enumerate();
        Plan {
            timing,
            heads: heads.map(|(at, head)| Head::new(head.span, self.outputs.holds(at))).collect(),
            blocks,
            scans: self.units.keys().copied().collect(),
            has_single_writes,
        }
    }

    /// Lets each driver join a change of model, and show that it is alive. Gives their notices.
    pub fn review(&mut self) -> Result<Vec<field::Error>, field::Error> {
        let (inputs, mut notices) = (self.units.values_mut().map(|it| &mut it.driver), Vec::new());
        for driver in inputs.chain([&mut self.outputs.driver]) {
            match driver.sample() {
                // A change has put too many units on one controller. The unit's next scan says so.
                Err(field::Error::Crowded(_)) => {}
                outcome => outcome?,
            }
            notices.extend(driver.take_notices());
        }
        Ok(notices)
    }
}

impl Taken {
    /// A spreadsheet's empty cell often means "as above".
    fn add_fallback(&mut self, row: &Row) -> Result<(), String> {
        let (name, holds) =
            (record_of(&row.signal).unwrap_or(&row.signal), row.holds == Some(true));
        match self.fallbacks.insert(name.into(), (holds, row.line)) {
            Some((other, line)) if other != holds => Err(format!(
                "`{name}` has another `fallback` on line {line}: write hold on all of its rows, or on none"
            )),
            _ => Ok(()),
        }
    }
}

/// For a name that is no stream either.
fn unknown(driver: &Driver, no_input: field::Error) -> field::Error {
    let field::Error::Unknown { name, hint, .. } = no_input else { return no_input };
    let hint = trace::Hint(hint.0.or_else(|| driver.nearest_stream(&name).0));
    field::Error::Unknown { what: "field input or stream", name, hint }
}
