//! The links that have an end in one area, as its settings keep them.

use crate::{Error, HostBundle};
use field::catalogue::{self, LinkNetwork, LinkOutput, LinkSource, Signal};
use net::linking::{Notice, Railway, Trust};
use protocol::field::{LinkLimit, Producer, TRUNK_SLACK, Trunk, TrunkOutput};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use trace::{Column, Hint, Kind, Row};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    /// None if the railway is one area.
    pub area: Option<String>,
    /// By the name of the input.
    pub by_input: BTreeMap<String, Link>,
    /// No input of this area takes an older value from its link.
    pub limit: LinkLimit,
    /// The longest one-way delay to a linked area.
    pub network_ms: u64,
    /// The address and base port of each host that may have an end of its links.
    pub peers: BTreeSet<(String, u16)>,
    /// Whom its linkers believe.
    #[serde(default, skip_serializing_if = "Railway::is_unknown")]
    pub railway: Railway,
}

/// Of one column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub output: End,
    pub input: End,
    /// The engineer raises it when the link comes to mean something else.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub version: u32,
    /// The file and line of its row.
    pub place: String,
    /// How many links in a row lead to its output with no `pre`.
    pub depth: u32,
    /// How old its value gets in calm running, by its output's plan or a later one that its reader expects. Zero until
    /// that is worked out.
    pub age_ms: u64,
    /// How much of that age is only of readings from behind a `pre`.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub lag_ms: u32,
    /// How many ticks its output may come after its area's first stages.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub lateness: u32,
    /// For how many ticks more its value waits for the last link of its trunk.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub wait: u32,
}

impl Link {
    /// Whether two plans have the same row for one input.
    pub fn is_same(&self, other: &Self) -> bool {
        let [one, other] = [self, other].map(|it| (&it.output.signal, &it.output.area, it.version));
        one == other
    }

    /// How old the value that its input latches gets in calm running.
    pub fn latched_age_ms(&self) -> u64 {
        self.age_ms + u64::from(self.wait) * trace::TICK_MS as u64
    }

    /// Its output's controller and its input's. The links that have the same show one tick.
    pub fn trunk(&self) -> [&str; 2] {
        [&self.output.controller, &self.input.controller]
    }

    /// Makes each of its two times at least as old at the latch as `other`'s.
    pub fn raise_to(&mut self, other: &Self) {
        let own_tick_ms = |it: &Self| it.latched_age_ms().saturating_sub(it.lag_ms.into());
        let own_tick_ms = own_tick_ms(self).max(own_tick_ms(other));
        self.age_ms += other.latched_age_ms().saturating_sub(self.latched_age_ms());
        self.lag_ms = (self.latched_age_ms() - own_tick_ms) as u32;
    }

    /// Takes what a plan has worked out of it, if that is all that is known.
    pub fn learn(&mut self, planned: Option<&Self>) {
        if let Some(it) = planned.filter(|_| self.age_ms == 0) {
            (self.age_ms, self.lag_ms, self.lateness) = (it.age_ms, it.lag_ms, it.lateness);
        }
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub signal: String,
    pub controller: String,
    pub area: Option<String>,
}

impl End {
    /// That of the links which this is the output of.
    pub(crate) fn trunk(&self) -> Trunk {
        let area = self.area.as_deref().unwrap_or_default();
        Producer::of(&catalogue::describe_producer(area, &self.controller)).trunk()
    }
}

impl Links {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Those whose inputs are in this area.
    pub fn incoming(&self) -> impl Iterator<Item = &Link> {
        self.by_input.values().filter(|it| it.input.area == self.area)
    }

    /// Those whose outputs are in this area.
    pub fn outgoing(&self) -> impl Iterator<Item = &Link> {
        self.by_input.values().filter(|it| it.output.area == self.area)
    }

    /// This area, and all that have the other end of one of its links.
    pub fn areas(&self) -> BTreeSet<&Option<String>> {
        let ends = self.by_input.values().flat_map(|it| [&it.output.area, &it.input.area]);
        ends.chain([&self.area]).collect()
    }

    /// The places of those of a controller's outputs that a link carries.
    pub(crate) fn places(&self, outputs: &[Column]) -> Vec<usize> {
        let linked = BTreeSet::from_iter(self.outgoing().map(|it| &it.output.signal));
        (0..outputs.len()).filter(|&at| linked.contains(&outputs[at].name)).collect()
    }

    /// The outputs of this area, by their controller and their reader's. Each has the ticks by which it is ahead of the
    /// last of those in calm running, which is the one whose values are oldest, and the most by which it may be.
    pub fn trunks(&self) -> BTreeMap<[&str; 2], BTreeMap<&str, [u32; 2]>> {
        let mut trunks = BTreeMap::<_, Vec<_>>::new();
        self.outgoing().for_each(|it| trunks.entry(it.trunk()).or_default().push(it));
        fn leads(links: Vec<&Link>) -> BTreeMap<&str, [u32; 2]> {
            let oldest = links.iter().map(|it| it.age_ms).fold(0, u64::max);
            let latest = links.iter().map(|it| it.lateness).fold(0, u32::max);
            let leads = links.into_iter().map(|it| {
                let lead = (oldest - it.age_ms).div_ceil(trace::TICK_MS as u64) as u32;
                // A later output may be made from this one, and a tighter hold would then slow both.
                (&*it.output.signal, [lead, (lead + TRUNK_SLACK).max(latest - it.lateness + 2)])
            });
            leads.collect()
        }
        trunks.into_iter().map(|(ends, links)| (ends, leads(links))).collect()
    }

    /// Those that have several of a controller's outputs.
    pub(crate) fn trunks_of(&self, outputs: &[Column]) -> Vec<Vec<TrunkOutput>> {
        let places = HashMap::<_, _>::from_iter(outputs.iter().map(|it| &*it.name).zip(0..));
        let member = |(name, [lead, most]): (&str, [u32; 2])| {
            Some(TrunkOutput { place: *places.get(name)?, lead, most })
        };
        let trunks = self.trunks().into_values();
        let trunks = trunks.map(|it| Vec::from_iter(it.into_iter().filter_map(member)));
        trunks.filter(|it| it.len() > 1).collect()
    }

    /// From which they can be made again, for another model or placement.
    pub fn rows(&self) -> Vec<LinkRow> {
        let row = |it: &Link| LinkRow {
            output: it.output.signal.clone(),
            input: it.input.signal.clone(),
            version: it.version,
            place: it.place.clone(),
        };
        self.by_input.values().map(row).collect()
    }
}

/// Each end is a column, or a whole record or array.
#[derive(Clone, Debug)]
pub struct LinkRow {
    pub output: String,
    pub input: String,
    pub version: u32,
    /// Its file and line.
    pub place: String,
}

/// One column of a row, by its positions among the model's outputs and inputs.
#[derive(Clone, Copy, Debug)]
pub struct Pair<'a> {
    pub output: usize,
    pub input: usize,
    pub version: u32,
    pub place: &'a str,
}

/// Reads a file with the header `output,input`, and perhaps `version`.
pub fn read(path: &Path) -> Result<Vec<LinkRow>, Error> {
    let sheet = trace::open_sheet(path, ["output", "input", "version"], 2)?;
    let is_name = |cell: &String| !cell.is_empty() && !cell.contains(' ');
    if let Some(row) = sheet.title.iter().find(|row| row.cells[..2].iter().all(is_name)) {
        return Err(row.above_header(path).into());
    }
    let row = |Row { line, cells: [output, input, version], .. }: Row<3>| {
        let place = format!("{}:{line}", path.display());
        let number = if version.is_empty() { Ok(0) } else { version.parse() };
        let cause =
            || format!("a version is a whole number, and not `{}`", trace::excerpt(&version));
        let version = number.map_err(|_| Error::Refused(format!("{place}: {}", cause())))?;
        Ok(LinkRow { output, input, version, place })
    };
    sheet.rows.into_iter().map(row).collect()
}

/// Refuses a name that the model lacks, ends of two types, and a second link to one input.
pub fn pairs<'a>(
    rows: &'a [LinkRow],
    outputs: &[&Column],
    inputs: &[&Column],
) -> Result<Vec<Pair<'a>>, Error> {
    let (from, to) = (Side::new("output", outputs), Side::new("input", inputs));
    let mut pairs = BTreeMap::new();
    for LinkRow { output, input, version, place } in rows {
        let refuse = |cause: String| Error::Refused(format!("{place}: {cause}"));
        let (sources, targets) =
            (from.find(output).map_err(refuse)?, to.find(input).map_err(refuse)?);
        let parts = sources.iter().map(|&it| &outputs[it].name[output.len()..]);
        if !parts.eq(targets.iter().map(|&it| &inputs[it].name[input.len()..])) {
            return Err(refuse(format!(
                "`{output}` and `{input}` must have the same type, and their parts differ"
            )));
        }
        for (output, input) in sources.into_iter().zip(targets) {
            let (source, target) = (outputs[output], inputs[input]);
            if source.kind != target.kind {
                let [one, other] =
                    [source, target].map(|it| format!("`{}` is {}", it.name, describe(&it.kind)));
                return Err(refuse(format!(
                    "a link's ends must have the same type, but {one}, and {other}"
                )));
            }
            let pair = Pair { output, input, version: *version, place };
            let first = *pairs.entry(input).or_insert(pair);
            if (first.output, first.version) != (output, *version) {
                let (name, other) = (&target.name, &outputs[first.output].name);
                return Err(refuse(format!(
                    "`{name}` has another source: the link from `{other}` at {}",
                    first.place
                )));
            }
        }
    }
    Ok(pairs.into_values().collect())
}

fn describe(kind: &Kind) -> String {
    match kind {
        Kind::Bool => "a bool".into(),
        Kind::Int { min, max } => format!("an integer from {min} to {max}"),
        Kind::Real => "a real".into(),
        Kind::Enum(names) => format!("an enum of {}", names.join(", ")),
    }
}

/// The model's inputs, or its outputs.
struct Side<'a> {
    what: &'static str,
    columns: &'a [&'a Column],
    by_variable: HashMap<&'a str, Vec<usize>>,
}

impl<'a> Side<'a> {
    fn new(what: &'static str, columns: &'a [&'a Column]) -> Self {
        let mut by_variable = HashMap::<_, Vec<_>>::new();
        for (at, column) in columns.iter().enumerate() {
            by_variable.entry(trace::variable_of(&column.name)).or_default().push(at);
        }
        Self { what, columns, by_variable }
    }

    fn find(&self, name: &str) -> Result<Vec<usize>, String> {
        let Self { what, columns, by_variable } = self;
        if name.is_empty() {
            return Err(format!("column `{what}` is empty"));
        } else if name.ends_with('*') {
            return Err(format!("a link has one {what}, so it takes no `*`"));
        }
        let mut found = by_variable.get(trace::variable_of(name)).cloned().unwrap_or_default();
        found.retain(|&it| trace::matches(name, &columns[it].name));
        if found.is_empty() {
            let name = trace::excerpt(name);
            let hint = Hint::new(&name, columns.iter().map(|it| it.name.as_str()));
            return Err(format!("the model has no {what} `{name}`{hint}"));
        }
        Ok(found)
    }
}

impl HostBundle {
    /// For a host with these field inputs and streams. Its linker has the UDP port beside the supervisor's TCP port.
    pub(crate) fn catalogue_links(
        &self,
        inputs: &[Signal],
        streams: &[Signal],
    ) -> Option<catalogue::Links> {
        let links = &self.settings.field.links;
        let sources = BTreeMap::from_iter(inputs.iter().filter_map(|input| {
            let link = links.by_input.get(&input.column.name)?;
            let End { signal: output, area, .. } = link.output.clone();
            let source =
                LinkSource { output, area: area.unwrap_or_default(), version: link.version };
            Some((input.column.name.clone(), source))
        }));
        let streams =
            HashMap::<_, _>::from_iter(streams.iter().map(|it| (&it.column.name, &it.column)));
        let outputs = Vec::from_iter(links.outgoing().filter_map(|it| {
            let column = Column::clone(streams.get(&it.output.signal)?);
            Some(LinkOutput { column, input: it.input.signal.clone(), version: it.version })
        }));
        if sources.is_empty() && outputs.is_empty() {
            return None;
        }
        let area = links.area.clone().unwrap_or_default();
        let linked = links.areas().into_iter().flatten().cloned().collect();
        let mut directory = self.network.directory.clone();
        let moves = directory.moves.take();
        // A run holds that port itself, and its linker has no peer to be found by.
        let port = if links.peers.is_empty() { 0 } else { self.host().base_port };
        let network = LinkNetwork {
            trust: vec![text(&Trust {
                area: area.clone(),
                linked,
                railway: links.railway.clone(),
            })],
            notices: Notice::all_in(&directory, &area).iter().map(text).collect(),
            moves,
            listen: (self.listen, port).into(),
            own: (self.host().address.clone(), port),
            peers: links.peers.clone(),
        };
        Some(catalogue::Links { area, sources, outputs, limit: links.limit, network })
    }
}

fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("stored types serialize")
}
