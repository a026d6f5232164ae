//! A release's manifest, and its list of what earlier plans saved.

use crate::past::{Edition, Ended, FirstState, Kept};
use crate::{Error, Input, Manifest, ModelText, Node, Role, Service, Site, Stream, names, stored};
use lustre::{Dialect, Prover, Reading, Rules};
use net::Endpoint;
use released::chapters::{OldChapter, OldColumn, OldKept, column};
use serde::Deserialize;
use std::path::Path;

/// The last format of a release's binary files.
pub const FORMAT: u32 = 3;

fn read<T: for<'a> Deserialize<'a>>(path: &Path) -> Result<T, Error> {
    stored::read_up_to(path, FORMAT, |_, body| postcard::from_bytes(body))
}

/// In 0.3 the standbys follow, which only its plan needs.
#[derive(Deserialize)]
struct OldManifest {
    run: u64,
    local: bool,
    /// Each with its controller, zone and feeder.
    inputs: Vec<(OldColumn, u32, u32, u32)>,
    streams: Vec<(OldColumn, u32, u32)>,
    sites: Vec<OldSite>,
    /// Name, role, host, segment and zone.
    nodes: Vec<(String, OldRole, u32, u32, Option<u32>)>,
    zones: Vec<[OldService; 3]>,
    feeders: Vec<OldService>,
    hosts: u32,
    blocks: u32,
    bound_hz: f64,
}

/// Name, host and port.
type OldService = (String, u32, u16);
/// File, line and cause.
type OldSite = (String, u32, String);

#[derive(Deserialize)]
enum OldRole {
    Controller,
    Medium,
    Recorder,
    Feeder,
    Standby,
}

fn site((file, line, cause): OldSite) -> Site {
    Site { file, line, cause }
}

pub fn manifest(dir: &Path) -> Result<Manifest, Error> {
    let old: OldManifest = read(&dir.join(names::MANIFEST))?;
    let service = |(name, host, port)| Service { name, endpoint: Endpoint { host, port } };
    let input =
        |(old, controller, zone, feeder)| Input { column: column(old), controller, zone, feeder };
    let stream = |(old, controller, zone)| Stream { column: column(old), controller, zone };
    let node = |(name, role, host, segment, zone)| {
        let role = match role {
            OldRole::Controller => Role::Controller,
            OldRole::Medium => Role::Medium,
            OldRole::Recorder => Role::Recorder,
            OldRole::Feeder => Role::Feeder,
            OldRole::Standby => return None,
        };
        Some(Node { name, role, host, segment, zone })
    };
    Ok(Manifest {
        run: old.run,
        local: old.local,
        inputs: old.inputs.into_iter().map(input).collect(),
        streams: old.streams.into_iter().map(stream).collect(),
        sites: old.sites.into_iter().map(site).collect(),
        nodes: old.nodes.into_iter().filter_map(node).collect(),
        zones: old.zones.into_iter().map(|seats| seats.map(service)).collect(),
        feeders: old.feeders.into_iter().map(service).collect(),
        hosts: old.hosts,
        blocks: old.blocks,
        bound_hz: old.bound_hz,
        standbys: Vec::new(),
        placement: None,
        gaps: Default::default(),
    })
}

/// The main node, and the name and text of each file.
type OldText = (String, Vec<(String, String)>);

#[derive(Deserialize)]
enum OldReading {
    Agreed,
    Of(OldProver),
    Version02,
}

#[derive(Deserialize)]
enum OldProver {
    Kind2V2,
    Kind2V3,
    JKind,
}

fn text(((main, files), reading): (OldText, OldReading)) -> ModelText {
    let rules = if let OldReading::Version02 = reading { Rules::V02 } else { Rules::V03 };
    let reading = match reading {
        OldReading::Agreed | OldReading::Version02 => Reading::Agreed,
        OldReading::Of(OldProver::Kind2V2) => Reading::Of(Prover::Kind2V2),
        OldReading::Of(OldProver::Kind2V3) => Reading::Of(Prover::Kind2V3),
        OldReading::Of(OldProver::JKind) => Reading::Of(Prover::JKind),
    };
    ModelText { main, files, dialect: Dialect { reading, rules } }
}

/// The file of 0.2 ends before the reading.
pub fn model(dir: &Path) -> Result<ModelText, Error> {
    let decode = |_, body: &[u8]| match postcard::take_from_bytes(body)? {
        (old, []) => Ok((old, OldReading::Version02)),
        _ => postcard::from_bytes(body),
    };
    stored::read_up_to(&dir.join(names::MODEL), FORMAT, decode).map(text)
}

#[derive(Default, Deserialize)]
pub struct OldPast {
    /// First tick, model, restarted equations, and time.
    editions: Vec<(u64, (OldText, OldReading), Vec<String>, u64)>,
    _turns: u32,
    /// A backup's plan is there twice once it has been restored.
    pub plans: Vec<u64>,
    pub chapters: Vec<OldChapter>,
    sites: Vec<OldSite>,
}

impl OldPast {
    pub fn read(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(names::PAST);
        if path.exists() { read(&path) } else { Ok(Self::default()) }
    }

    pub fn take_editions(&mut self) -> Vec<Edition> {
        let edition = |(number, (from, model, restarted, time_ms))| {
            let state =
                if number == 0 { FirstState::Initial } else { FirstState::ByName { restarted } };
            Edition { from, model: text(model), state, time_ms }
        };
        self.editions.drain(..).enumerate().map(edition).collect()
    }

    pub fn take_sites(&mut self) -> Vec<Site> {
        self.sites.drain(..).map(site).collect()
    }
}

impl From<OldKept> for Kept {
    fn from(OldKept { column: old, ticks, stop, .. }: OldKept) -> Self {
        let stop = stop.map(|(tick, site)| Ended { tick, site });
        Self { column: column(old), zone: 0, ticks, stop }
    }
}

/// By controller, the entries that a host had seen committed. A note that cannot be read says nothing.
pub fn witnessed(data: &Path, plan: u64) -> Vec<(u32, u64)> {
    let decode = |format, body: &[u8]| {
        if format == 1 {
            return postcard::from_bytes(body);
        }
        let (plan, ranks): (u64, Vec<(u32, released::store::Rank)>) = postcard::from_bytes(body)?;
        Ok((plan, ranks.into_iter().map(|(of, rank)| (of, rank.length)).collect()))
    };
    let note = |half| stored::read_up_to(&data.join(names::WITNESS).join(half), 2, decode).ok();
    let notes: [Option<(u64, Vec<(u32, u64)>)>; 2] = ["0", "1"].map(note);
    notes.into_iter().flatten().filter(|it| it.0 == plan).flat_map(|it| it.1).collect()
}
