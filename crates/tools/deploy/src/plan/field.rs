//! What the user has declared of the field, and what a host makes of it for controllers and drivers.
//!
//! Signals are named by patterns, as the user gave them, so the settings hold for any plan.

use super::patterns::{unknown, unmatched};
use crate::alarms::Alarms;
use crate::error::{At, Error};
use crate::links::Links;
use crate::plan::steps::Steps;
use crate::share::Job;
use crate::{HostBundle, InputMode};
use field::catalogue::{self, Catalogue, Signal};
use field::owners;
use protocol::field::{Declared, FieldImage, FieldInput, Shape, Trunk, feeder_lease};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use trace::{Column, Kind, Row};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldSettings {
    /// The inputs that drivers supply.
    pub inputs: BTreeSet<String>,
    /// Of inputs and outputs, as text. The longest pattern that names a column counts.
    pub safe: BTreeMap<String, String>,
    /// For some patterns of `safe`, the boolean input that says whether the row's input is true.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub valid: BTreeMap<String, String>,
    /// The inputs that are meant to have no driver, even if they have a safe value. These are whole names, since a
    /// pattern would also excuse a sensor that a later model adds.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub undriven: BTreeSet<String>,
    /// Drivers get no older value.
    pub max_age_ms: u64,
    /// Their inputs are field inputs too, whose driver is the host's linker.
    #[serde(default, skip_serializing_if = "Links::is_default")]
    pub links: Links,
    /// The driven inputs that an earlier release has left far ahead of others on their controller. Each has the number of
    /// its *part*, and only the inputs of one part are latched together.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub apart: BTreeMap<String, u16>,
    /// The signals that Modbus gateways read and write.
    #[serde(default, skip_serializing_if = "modbus::Map::is_empty")]
    pub modbus: modbus::Map,
    #[serde(default, skip_serializing_if = "Alarms::is_empty")]
    pub alarms: Alarms,
}

impl Default for FieldSettings {
    fn default() -> Self {
        let (inputs, safe, valid, undriven, links, apart, modbus, alarms) = Default::default();
        Self { inputs, safe, valid, undriven, max_age_ms: 500, links, apart, modbus, alarms }
    }
}

impl FieldSettings {
    pub fn is_field(&self, input: &str) -> bool {
        self.is_linked(input) || self.has_driver(input)
    }

    /// Whether anything is judged by the outputs' planned ages.
    pub fn needs_ages(&self) -> bool {
        !self.safe.is_empty() || !self.links.by_input.is_empty() || !self.modbus.is_empty()
    }

    pub fn is_linked(&self, input: &str) -> bool {
        self.links.by_input.contains_key(input)
    }

    fn trunk_of(&self, input: &str) -> Option<Trunk> {
        let part = || self.apart.get(input).copied().map(Trunk::of_part);
        self.links.by_input.get(input).map(|it| it.output.trunk()).or_else(part)
    }

    pub fn has_driver(&self, input: &str) -> bool {
        !self.inputs.is_empty() && trace::patterns_of(input).any(|it| self.inputs.contains(&it))
    }

    /// Whether an input has a safe value, and is declared neither to have a driver nor to follow `set`. Such a plan is
    /// refused, but an earlier release may have deployed it.
    pub fn lacks_source(&self, input: &str) -> bool {
        self.safe_row(input).is_some() && !self.is_field(input) && !self.undriven.contains(input)
    }

    /// The flag that says whether a field input is true.
    pub fn flag_of(&self, input: &str) -> Option<&String> {
        self.valid.get(self.safe_row(input)?.0)
    }

    /// The pattern of the row whose flag an input is.
    pub fn flagged_by(&self, flag: &str) -> Option<&String> {
        self.valid.iter().find_map(|(pattern, it)| (it == flag).then_some(pattern))
    }

    /// For settings that have passed [`Self::check`].
    pub fn safe_value(&self, column: &Column) -> Option<u64> {
        column.kind.parse(self.safe_row(&column.name)?.1).ok()
    }

    /// The pattern that gives a column its safe value, and that value as text.
    pub fn safe_row(&self, name: &str) -> Option<(&String, &String)> {
        let patterns = (!self.safe.is_empty()).then(|| trace::patterns_of(name));
        patterns?.find_map(|pattern| self.safe.get_key_value(&pattern))
    }

    /// Takes the safe values from a file with the header `signal,value` or `signal,value,valid`. Rows for signals that
    /// are only `elsewhere`, in other areas, are left out.
    pub fn read_safe(
        &mut self,
        (path, elsewhere): (&Path, &dyn Fn(&str) -> bool),
        inputs: &[&Column],
        outputs: &[&Column],
    ) -> Result<(), Error> {
        let columns = &[inputs, outputs].concat();
        let refuse = |line, cause| Error::Refused(format!("{}:{line}: {cause}", path.display()));
        let mut lines = BTreeMap::new();
        (self.safe, self.valid) = Default::default();
        let sheet = trace::open_sheet(path, ["signal", "value", "valid"], 2)?;
        let is_row = |Row { cells: [signal, value, _], .. }: &&Row<3>| {
            !value.is_empty() && columns.iter().any(|it| trace::matches(signal, &it.name))
        };
        if let Some(row) = sheet.title.iter().find(is_row) {
            return Err(row.above_header(path).into());
        }
        for row in sheet.rows.into_iter().filter(|row| !elsewhere(&row.cells[0])) {
            let value =
                row.value(1, "value").map_err(|cause| refuse(row.line, cause.to_string()))?;
            let Row { line, cells: [signal, _, flag], .. } = row;
            if signal.is_empty() {
                return Err(refuse(line, "column `signal` is empty".into()));
            }
            let first = *lines.entry(signal.clone()).or_insert(line);
            if self.safe.insert(signal.clone(), value.clone()).is_some_and(|it| it != value) {
                let signal = trace::excerpt(&signal);
                return Err(refuse(line, format!("`{signal}` has another value on line {first}")));
            }
            if !flag.is_empty()
                && self.valid.insert(signal.clone(), flag.clone()).is_some_and(|it| it != flag)
            {
                let signal = trace::excerpt(&signal);
                return Err(refuse(
                    line,
                    format!("`{signal}` has another flag on an earlier line"),
                ));
            }
        }
        self.check_safe(inputs, outputs).map_err(|(signal, cause)| refuse(lines[signal], cause))
    }

    /// Refuses a pattern that names nothing in the model, a safe value of the wrong type, and a flag that could lie.
    pub fn check(&self, inputs: &[&Column], outputs: &[&Column]) -> Result<(), Error> {
        if let Some(pattern) = unmatched(self.inputs.iter(), inputs) {
            return Err(Error::Refused(format!("--field: {}", unknown("input", pattern, inputs))));
        }
        self.check_links()?;
        let checked = self.check_safe(inputs, outputs);
        checked.map_err(|(_, cause)| Error::Refused(format!("--safe: {cause}")))
    }

    fn check_links(&self) -> Result<(), Error> {
        for link in self.links.incoming() {
            let input = &link.input.signal;
            let cause = if self.has_driver(input) {
                "has another source, since --field gives it to a driver"
            } else if self.flagged_by(input).is_some() {
                "has another source, since it is a `valid` flag, which the runtime sets"
            } else if self.safe_row(input).is_none() {
                "has no safe value to fall to; give it a row in --safe"
            } else {
                continue;
            };
            return Err(Error::Refused(format!("{}: `{input}` {cause}", link.place)));
        }
        Ok(())
    }

    /// Gives the pattern that is at fault, and why.
    fn check_safe(&self, inputs: &[&Column], outputs: &[&Column]) -> Result<(), (&String, String)> {
        let columns = &[inputs, outputs].concat();
        if let Some(pattern) = unmatched(self.safe.keys(), columns) {
            return Err((pattern, unknown("input or output", pattern, columns)));
        }
        self.check_flags(inputs)?;
        columns.iter().try_for_each(|Column { name, kind }| {
            let Some((pattern, text)) = self.safe_row(name) else { return Ok(()) };
            Kind::parse(kind, text).map(drop).map_err(|it| (pattern, format!("`{name}`: {it}")))
        })
    }

    /// A flag is a boolean input that serves one field input, and that only the runtime gives a value.
    fn check_flags(&self, inputs: &[&Column]) -> Result<(), (&String, String)> {
        if self.valid.is_empty() {
            return Ok(());
        }
        let kinds = HashMap::<_, _>::from_iter(inputs.iter().map(|it| (&it.name, &it.kind)));
        let (mut of_row, mut served) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for Column { name, .. } in inputs {
            self.safe_row(name).inspect(|row| of_row.entry(row.0).or_default().push(name));
        }
        for (pattern, flag) in &self.valid {
            let Some(names) = of_row.get(pattern) else {
                let cause = format!(
                    "`{pattern}` is the row of no input, and only a field input can have a `valid` flag"
                );
                return Err((pattern, cause));
            };
            let (input, other) =
                (names[0], served.insert(flag, names[0]).or(names.get(1).copied()));
            let cause = if !kinds.contains_key(flag) {
                format!("column `valid`: {}", unknown("input", flag, inputs))
            } else if *kinds[flag] != Kind::Bool {
                format!("the flag `{flag}` must be an input of type bool")
            } else if let Some(other) = other {
                format!(
                    "the flag `{flag}` would serve both `{input}` and `{other}`; give each a row with a flag of its own"
                )
            } else if let Some((row, _)) = self.safe_row(flag) {
                format!(
                    "the row `{row}` gives the flag `{flag}` a safe value, but the runtime sets a flag; rename the flag, or make the row leave it out"
                )
            } else if self.has_driver(flag) {
                format!(
                    "--field gives the flag `{flag}` to a driver, but the runtime sets a flag; rename the flag, or make --field leave it out"
                )
            } else if !self.is_field(input) {
                format!(
                    "`{input}` has the flag `{flag}`, which only a driver's report makes true; give --field {input}"
                )
            } else {
                continue;
            };
            return Err((pattern, cause));
        }
        Ok(())
    }
}

/// The port that an instance of a controller shares with its drivers.
pub(crate) fn port_path(memory: &Path, node: &str) -> PathBuf {
    memory.join(format!("{node}.field"))
}

impl HostBundle {
    /// `inputs` has at least the program's, and `outputs` just those of its streams.
    pub(crate) fn field_image(
        &self,
        program: &machine::program::Program,
        inputs: &BTreeMap<u32, &Column>,
        outputs: &[Column],
    ) -> FieldImage {
        let (settings, field) = (&self.settings, &self.settings.field);
        let lease = feeder_lease(settings.medium_ms, settings.jitter_ms, settings.drift_ppm);
        // A file's rows are never late, only not there yet.
        let is_live = !matches!(settings.inputs, InputMode::File { .. });
        let sensors = program.buffers.iter().filter_map(|it| match it.source {
            machine::program::Source::Sensor { input, .. } => Some((&inputs[&input].name, input)),
            _ => None,
        });
        let positions = HashMap::<_, _>::from_iter(sensors);
        let mut image = FieldImage::new(program, lease, |input| Declared {
            is_field: field.is_field(&inputs[&input].name),
            safe: field.safe_value(inputs[&input]).filter(|_| is_live),
            valid: field.flag_of(&inputs[&input].name).and_then(|it| positions.get(it).copied()),
            continues: false,
            link_limit: field.is_linked(&inputs[&input].name).then_some(field.links.limit),
            trunk: field.trunk_of(&inputs[&input].name),
        });
        image.linked = field.links.places(outputs);
        let is_lamp = |place: &usize| {
            field.safe_row(&outputs[*place].name).is_some() && !image.linked.contains(place)
        };
        image.lamps = (0..outputs.len()).filter(is_lamp).collect();
        image.trunks = field.links.trunks_of(outputs);
        image.is_manual = settings.inputs == InputMode::Manual;
        for fed in &mut image.fed_safe {
            fed.lacks_source = image.is_manual && field.lacks_source(&inputs[&fed.input].name);
        }
        // The model's column before it may be no field input of this controller.
        let variable = |it: &FieldInput| trace::variable_of(&inputs[&it.input].name);
        for parts in image.inputs.chunk_by_mut(|a, b| variable(a) == variable(b)) {
            parts[1..].iter_mut().for_each(|it| it.declared.continues = true);
        }
        image
    }

    /// The port that each instance shares with its drivers, and its inputs' names, in the order of the share's members.
    pub fn field_ports(
        &self,
        memory: &Path,
    ) -> impl Iterator<Item = (PathBuf, Shape, Vec<String>)> {
        let columns = self.input_columns();
        self.share.members.iter().filter_map(move |member| {
            let Job::Controller { image, outputs, .. } = &member.job else { return None };
            let field = self.field_image(&image.program, &columns, outputs);
            let names = field.inputs.iter().map(|it| columns[&it.input].name.clone());
            Some((port_path(memory, &member.node.name), field.shape(), names.collect()))
        })
    }

    /// Refuses a plan of an earlier release in which some leader could not hear its standby's drivers.
    pub fn check_report_cells(&self) -> Result<(), Error> {
        let columns = self.input_columns();
        for member in &self.share.members {
            if let Job::Controller { image, outputs, .. } = &member.job
                && image.lacks_report_cells()
                && self.field_image(&image.program, &columns, outputs).counts_trains()
            {
                return Err(Error::Refused(format!(
                    "an earlier release made this plan, in which the two instances of {} cannot compare their trains; stop all hosts, and make new bundles with `lockstep bundle --from`, as for an upgrade",
                    member.node.name
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn input_columns(&self) -> BTreeMap<u32, &Column> {
        self.share.inputs().map(|(input, column)| (*input, column)).collect()
    }

    /// Makes the controllers' field ports in `memory`, and gives the text of their catalogue.
    pub fn make_field(&self, memory: &Path) -> Result<Vec<u8>, Error> {
        cells::chime::create(memory).at(memory)?;
        let (field, columns) = (&self.settings.field, self.input_columns());
        let (mut inputs, mut streams, mut ports) = (List::default(), List::default(), Vec::new());
        for member in &self.share.members {
            let Job::Controller { image, outputs, .. } = &member.job else { continue };
            let FieldImage { inputs: driven, linked, .. } =
                self.field_image(&image.program, &columns, outputs);
            let saved = image.program.streams.iter().zip(outputs);
            let mut steps = Steps::new(&image.program, |input| {
                let name = &columns[&input].name;
                trace::record_of(name).filter(|_| !field.is_field(name))
            });
            let port = catalogue::Port {
                controller: member.node.name.clone(),
                path: port_path(memory, &member.node.name),
                instance: image.instance().unwrap_or_default(),
                is_paired: image.instance().is_some(),
                inputs: Vec::from_iter(
                    driven.iter().map(|it| inputs.position(it.input, columns[&it.input], field)),
                ),
                streams: saved
                    .map(|(it, column)| streams.position(it.output, column, field))
                    .collect(),
                steps: image.program.streams.iter().map(|it| steps.of_stream(it.buffer)).collect(),
                input_steps: driven.iter().map(|it| steps.of(it.buffer)).collect(),
                linked,
            };
            cells::Observer::open(&port.path, &port.shape().layout())
                .map_err(std::io::Error::other)
                .at(&port.path)?;
            ports.push(port);
        }
        let flags = HashSet::<_>::from_iter(field.valid.values());
        let fed = columns.iter().filter(|(input, it)| {
            !inputs.positions.contains_key(input) && !flags.contains(&it.name)
        });
        let names = inputs.signals.iter().map(|it| it.column.name.as_str());
        let here = inputs.signals.iter().chain(&streams.signals);
        let here = HashSet::<_>::from_iter(here.map(|it| it.column.name.as_str()));
        let catalogue = Catalogue {
            numbers: owners::enrol(&self.data, names).at(&self.data.join(owners::FILE))?,
            format: catalogue::FORMAT,
            links: self.catalogue_links(&inputs.signals, &streams.signals),
            run: self.share.run,
            follows: self.opening.earlier_plans.last().copied().or(self.staged_on),
            staged: None,
            clock_offsets: catalogue::clock_offsets(),
            max_age_ms: field.max_age_ms,
            fed: fed.map(|(_, column)| column.name.clone()).collect(),
            modbus: field.modbus.for_gateways(|name| here.contains(name)),
            inputs: inputs.signals,
            streams: streams.signals,
            ports,
        };
        Ok(serde_json::to_vec(&catalogue).expect("paths are UTF-8"))
    }

    /// Gives this machine's drivers a catalogue. No earlier controller may still latch inputs, since the
    /// drivers leave those.
    pub fn open_field(&self, json: &[u8]) -> Result<(), Error> {
        self.publish_field(json)?.wait().at(&self.data)
    }

    fn publish_field(&self, json: &[u8]) -> Result<catalogue::Joining, Error> {
        let path = self.data.join(catalogue::FILE);
        let text = catalogue::text(&self.data, json).at(&self.data)?;
        let write = |error| link_from_memory(&path, json, &text).map_err(|_| error);
        catalogue::publish(&path, || replace_at_once(&path, &text).or_else(write)).at(&path)
    }

    /// Tells this machine's drivers that it runs no controller, and never will. They would take its end for a stop, and go on
    /// writing safe values to lamps that another host now has.
    pub fn close_field(&self) -> Result<(), Error> {
        let catalogue = Catalogue {
            format: catalogue::FORMAT,
            run: self.share.run,
            follows: None,
            staged: None,
            clock_offsets: catalogue::clock_offsets(),
            max_age_ms: self.settings.field.max_age_ms,
            inputs: Vec::new(),
            numbers: Vec::new(),
            fed: Vec::new(),
            streams: Vec::new(),
            modbus: Vec::new(),
            ports: Vec::new(),
            links: None,
        };
        self.publish_field(&serde_json::to_vec(&catalogue).expect("it has no paths")).map(drop)
    }

    /// Gives it to them again, if it has been deleted, damaged or put back.
    pub fn mend_field(&self, json: &[u8]) -> Result<(), Error> {
        if catalogue::is_lost(&self.data, json) { self.open_field(json) } else { Ok(()) }
    }
}

/// The new controllers wait for the drivers to read it, so the sync comes last. It has a checksum, and each start replaces it.
fn replace_at_once(path: &Path, text: &[u8]) -> std::io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(path.parent().expect("it is in `data`"))?;
    std::io::Write::write_all(&mut draft, text)?;
    draft.persist(path)?.sync_all()
}

/// For a full disk: keeps the `text` of a catalogue beside its ports, and puts a symbolic link at `path`, which takes no block.
fn link_from_memory(path: &Path, json: &[u8], text: &[u8]) -> std::io::Result<()> {
    let Catalogue { ports, .. } = serde_json::from_slice(json)?;
    let port = ports.first().ok_or(std::io::ErrorKind::NotFound)?;
    let (file, draft) = (port.path.with_file_name(catalogue::FILE), path.with_extension("link"));
    // In place, since a supervisor takes a replaced file for the loss of its ports.
    if !std::fs::read(&file).is_ok_and(|it| it == text) {
        std::io::Write::write_all(&mut net::files::create_private(&file)?, text)?;
    }
    let _ = std::fs::remove_file(&draft);
    std::os::unix::fs::symlink(file, &draft)?;
    std::fs::rename(draft, path)
}

/// A catalogue's signals, each once however many instances have it.
#[derive(Default)]
struct List {
    signals: Vec<Signal>,
    positions: BTreeMap<u32, usize>,
}

impl List {
    fn position(&mut self, number: u32, column: &Column, field: &FieldSettings) -> usize {
        *self.positions.entry(number).or_insert_with(|| {
            self.signals.push(Signal { column: column.clone(), safe: field.safe_value(column) });
            self.signals.len() - 1
        })
    }
}
