//! Generated railway models: Lustre text, its placement, and sensor inputs with moving trains.
//!
//! Controller `i` runs track section `i`. It has the sensors `track_i` and `speed_i`, and at least
//! the streams `occupied_i`, `aspect_i` and `check_i`. Invariants:
//!
//! - There are exactly [`BLOCKS_PER_CONTROLLER`] blocks a controller on average. A [`Kind::Country`]
//!   has about as many, and its last few controllers are interlockings, which run no section.
//! - `occupied_i` equals `track_i` in the same tick, and depends on nothing else.
//! - Every value that one block reads from another is sealed into a `check` stream in that tick,
//!   but for the arrays of a [`Load`].
//! - No value is ever undefined, whatever the inputs.
//! - The same kind, size and seed give the same files.

mod areas;
mod country;
mod load;
mod sections;
mod shapes;
mod text;
mod topology;
mod trains;

pub use load::Load;
pub use topology::Kind;

use rand::{SeedableRng, rngs::StdRng};
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use text::Model;
use trains::Sensor;

pub const BLOCKS_PER_CONTROLLER: usize = 5;
/// The sizes that can be generated.
pub const CONTROLLERS: RangeInclusive<usize> = 2..=10_000;
/// How a generated model begins, which marks it as safe to replace.
pub const BANNER: &str = "-- A generated railway";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a railway has from {min} to {max} controllers, not {0}", min = CONTROLLERS.start(), max = CONTROLLERS.end())]
    Size(usize),
    #[error("a railway has from 1 to {max} areas, and no more than it has controllers", max = areas::MAX_AREAS)]
    Areas,
    #[error(
        "only a railway whose sections share nothing but telegrams can be divided into areas, such as `line`"
    )]
    Indivisible,
    #[error("{} exists and was not generated; choose another directory", .0.display())]
    Occupied(PathBuf),
    #[error("cannot write {}", path.display())]
    Write { path: PathBuf, source: io::Error },
}

/// One generated railway.
pub struct Railway {
    model: Model,
    sections: usize,
    sensors: Vec<(String, Sensor)>,
    safe_values: String,
    deployment: Option<String>,
    links: Option<String>,
    seed: u64,
}

/// Where [`Railway::write`] put the files.
pub struct Files {
    pub model: PathBuf,
    pub placement: PathBuf,
    pub inputs: PathBuf,
    pub safe: PathBuf,
    pub hosts: Option<PathBuf>,
}

impl Railway {
    pub fn new(kind: Kind, controllers: usize, seed: u64) -> Result<Self, Error> {
        Self::with_load(kind, kind.load(), controllers, seed)
    }

    /// A railway of that shape with any load. A load of many blocks may exceed their usual number.
    /// A country carries no load.
    pub fn with_load(kind: Kind, load: Load, controllers: usize, seed: u64) -> Result<Self, Error> {
        if !CONTROLLERS.contains(&controllers) {
            return Err(Error::Size(controllers));
        }
        let mut rng = StdRng::seed_from_u64(seed);
        let title = format!("{BANNER}: {kind}, {controllers} controllers, seed {seed}.");
        let Some(links) = kind.links(controllers, &mut rng) else {
            return Ok(country::railway(title, controllers, seed, &mut rng));
        };
        let counters = if load.counters > 0 { "train_*,0\n" } else { "" };
        Ok(Self {
            model: sections::model(title, &links, &kind.stops(controllers), load, &mut rng),
            sections: controllers,
            sensors: trains::plain_sensors(controllers, load.counters),
            safe_values: format!(
                "signal,value\ntrack_*,true\nspeed_*,200\n{counters}aspect_*,Red\n"
            ),
            deployment: None,
            links: None,
            seed,
        })
    }

    /// The same railway as [`Self::new`] gives, in so many areas, with its links and its deployment file.
    pub fn in_areas(
        kind: Kind,
        controllers: usize,
        areas: usize,
        seed: u64,
    ) -> Result<Self, Error> {
        let mut railway = Self::new(kind, controllers, seed)?;
        if !(1..=controllers.min(areas::MAX_AREAS)).contains(&areas) {
            return Err(Error::Areas);
        }
        let heard = kind.links(controllers, &mut StdRng::seed_from_u64(seed));
        let has_only_telegrams =
            kind.load() == Load::default() && kind.stops(controllers).is_empty();
        areas::divide(
            &mut railway,
            &heard.filter(|_| has_only_telegrams).ok_or(Error::Indivisible)?,
            areas,
        );
        Ok(railway)
    }

    /// How many controllers run a section of track. The others are a country's interlockings.
    pub fn sections(&self) -> usize {
        self.sections
    }

    pub fn blocks(&self) -> usize {
        self.model.controllers.iter().map(|it| it.blocks.len()).sum()
    }

    /// The deployment file, for a kind that comes with its machines.
    pub fn deployment(&self) -> Option<&str> {
        self.deployment.as_deref()
    }

    /// The Lustre text.
    pub fn model(&self) -> String {
        self.model.to_string()
    }

    /// The placement, as CSV.
    pub fn placement(&self) -> String {
        self.model.placement()
    }

    /// Writes a trace of sensor inputs. A longer trace begins with every shorter one.
    pub fn write_inputs(&self, ticks: u64, out: &mut impl Write) -> io::Result<()> {
        trains::write_trace(
            self.sections,
            &self.sensors,
            ticks,
            &mut StdRng::seed_from_u64(!self.seed),
            out,
        )
    }

    /// The safe values of its sensors and signals, as CSV: a train is there, and fast.
    pub fn safe_values(&self) -> String {
        self.safe_values.clone()
    }

    /// Writes `model.lus`, `placement.csv`, `inputs.csv`, `safe.csv` and any `hosts.toml` and `links.csv` into `dir`,
    /// creating it if need be. It replaces an earlier generated railway, and nothing else.
    pub fn write(&self, dir: &Path, ticks: u64) -> Result<Files, Error> {
        let paths =
            ["model.lus", "placement.csv", "inputs.csv", "safe.csv"].map(|name| dir.join(name));
        let begins = |path, banner: &str| {
            fs::read(path).is_ok_and(|text| text.starts_with(banner.as_bytes()))
        };
        let generated = begins(&paths[0], BANNER);
        if let Some(path) = paths.iter().find(|path| !generated && path.exists()) {
            return Err(Error::Occupied(path.clone()));
        }
        let hosts = dir.join("hosts.toml");
        if self.deployment.is_some() && hosts.exists() && !begins(&hosts, country::HOSTS_BANNER) {
            return Err(Error::Occupied(hosts));
        }
        let links = dir.join("links.csv");
        if self.links.is_some() && links.exists() && !begins(&hosts, country::HOSTS_BANNER) {
            return Err(Error::Occupied(links));
        }
        let [model, placement, inputs, safe] = paths;
        fs::create_dir_all(dir).map_err(|source| Error::Write { path: dir.into(), source })?;
        if let Some(text) = &self.links {
            write_file(links, |out| out.write_all(text.as_bytes()))?;
        }
        Ok(Files {
            model: write_file(model, |out| write!(out, "{}", self.model))?,
            placement: write_file(placement, |out| out.write_all(self.placement().as_bytes()))?,
            inputs: write_file(inputs, |out| self.write_inputs(ticks, out))?,
            safe: write_file(safe, |out| out.write_all(self.safe_values.as_bytes()))?,
            hosts: self
                .deployment()
                .map(|text| write_file(hosts, |out| out.write_all(text.as_bytes())))
                .transpose()?,
        })
    }
}

/// The names of a section's track sensor and of the stream that shows it in the same tick.
pub fn reaction_pair(section: usize) -> (String, String) {
    (format!("track_{section}"), format!("occupied_{section}"))
}

/// In a country, the names of a section's track sensor and of the stream that shows it on the same
/// controller once it has been to the interlocking and back, in that tick or the next.
pub fn central_reaction_pair(section: usize) -> (String, String) {
    (format!("track_{section}"), format!("confirmed_{section}"))
}

fn write_file(
    path: PathBuf,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<PathBuf, Error> {
    let written = File::create(&path).map(BufWriter::new).and_then(|mut out| {
        fill(&mut out)?;
        out.flush()
    });
    match written {
        Ok(()) => Ok(path),
        Err(source) => Err(Error::Write { path, source }),
    }
}
