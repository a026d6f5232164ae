//! A trial's directory: the binary, the railway, its bundles, and what `plan` predicted.

use crate::Place;
use crate::deployment::{self, Addresses, Host};
use crate::program::output;
use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

/// The length of the generated trace, which the drivers repeat.
pub const TRACE_TICKS: u64 = 150;

#[derive(clap::Args)]
pub struct Recipe {
    /// A kind of `lockstep generate`.
    kind: String,
    #[arg(long, default_value_t = 640, value_name = "N")]
    controllers: usize,
    /// A deployment file, or a number of hosts with standbys [default: the file that `generate`
    /// writes for this kind, or else 16].
    #[arg(long, value_name = "TOML|N")]
    hosts: Option<String>,
    /// Add so many spare hosts.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub spares: usize,
    /// Give no controller a standby.
    #[arg(long)]
    no_standby: bool,
    /// Of the model, the trains and the clocks [default: a fresh one].
    #[arg(long)]
    seed: Option<u64>,
    /// The lamps' age limit.
    #[arg(long, default_value_t = 500, value_name = "MS")]
    max_age_ms: u64,
    /// The binary to measure [default: the `lockstep` beside this program].
    #[arg(long, value_name = "PATH")]
    lockstep: Option<PathBuf>,
    /// Further options of both `plan` and `bundle`.
    #[arg(last = true)]
    options: Vec<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setup {
    /// Tells the records of one trial from those of another.
    pub id: u32,
    pub title: String,
    pub seed: u64,
    pub controllers: usize,
    pub max_age_ms: u64,
    pub hosts: Vec<Host>,
    pub planned_hz: f64,
    /// The greatest age that `plan` gives for any lamp.
    pub planned_age_ms: Option<f64>,
    pub bundle_seconds: f64,
    /// What `plan` and `bundle` were given, but for the model.
    pub planning: Vec<String>,
}

#[derive(Deserialize)]
struct Plan {
    predicted_hz: f64,
    ages: Vec<PlannedAge>,
}

#[derive(Deserialize)]
struct PlannedAge {
    stream: String,
    age_ms: Option<f64>,
}

/// The signals that have safe values. Those that are streams are the lamps.
pub struct SafeSignals(Vec<String>);

impl SafeSignals {
    pub fn read(dir: &Path) -> Result<Self> {
        let rows = csv::Reader::from_path(dir.join("safe.csv"))?.into_records();
        Ok(Self(rows.map(|row| Ok(row?[0].to_owned())).collect::<Result<_>>()?))
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|it| it.strip_suffix('*').map_or(it == name, |it| name.starts_with(it)))
    }
}

impl Recipe {
    pub fn prepare(&self, dir: &Path, addresses: Addresses) -> Result<()> {
        ensure!(!dir.exists(), "{} exists, and each trial needs a new directory", dir.display());
        let beside = std::env::current_exe()?.with_file_name("lockstep");
        let binary = std::path::absolute(self.lockstep.as_ref().unwrap_or(&beside))?;
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        output(Command::new(&binary).args(["generate", &self.kind, "--out"]).arg(dir).args([
            format!("--controllers={}", self.controllers),
            format!("--seed={seed}"),
            format!("--ticks={TRACE_TICKS}"),
        ]))?;
        fs::copy(&binary, dir.join("lockstep"))?;
        let mut file = self.deployment(&dir.join("hosts.toml"))?;
        if self.no_standby {
            file.insert("standby".into(), false.into());
        }
        deployment::add_spares(&mut file, self.spares);
        let hosts = deployment::place(&mut file, addresses)?;
        fs::write(dir.join("hosts.toml"), file.to_string())?;

        let limit = format!("--max-age-ms={}", self.max_age_ms);
        let files = ["--placement=placement.csv", "--hosts=hosts.toml", "--safe=safe.csv"];
        let options = files.into_iter().chain(["--field=*", &limit]).map(String::from);
        let options = Vec::from_iter(options.chain(self.options.iter().cloned()));
        let planning = |verb: &str| {
            let mut command = Command::new(&binary);
            command.current_dir(dir).args([verb, "model.lus"]).args(&options);
            command
        };
        let title = format!(
            "{}, {} controllers on {} hosts, seed {seed}, limit {} ms, {} {}",
            self.kind,
            self.controllers,
            hosts.len(),
            self.max_age_ms,
            binary.display(),
            self.options.join(" ")
        );
        eprintln!("preparing {title}");
        let began = Instant::now();
        output(planning("bundle").args(["--out=bundles", &format!("--seed={seed}")]))?;
        let bundle_seconds = began.elapsed().as_secs_f64();
        let plan: Plan = serde_json::from_slice(&output(planning("plan").arg("--json"))?)?;
        let safe = SafeSignals::read(dir)?;
        let ages = plan.ages.iter().filter(|it| safe.has(&it.stream)).filter_map(|it| it.age_ms);
        let setup = Setup {
            id: rand::random(),
            title,
            seed,
            controllers: self.controllers,
            max_age_ms: self.max_age_ms,
            hosts,
            planned_hz: plan.predicted_hz,
            planned_age_ms: ages.reduce(f64::max),
            bundle_seconds,
            planning: options,
        };
        Ok(fs::write(dir.join("setup.json"), serde_json::to_vec(&setup)?)?)
    }

    fn deployment(&self, generated: &Path) -> Result<toml::Table> {
        let path = match self.hosts.as_deref().map(|it| it.parse().map_err(|_| Path::new(it))) {
            Some(Ok(count)) => return Ok(deployment::plain(count)),
            Some(Err(path)) => path,
            None if generated.exists() => generated,
            None => return Ok(deployment::plain(self.controllers.min(16))),
        };
        let file = fs::read_to_string(path).map_err(anyhow::Error::from);
        file.and_then(|text| deployment::parse(&text))
            .with_context(|| format!("cannot read {}", path.display()))
    }
}

/// What the benchmark reads of `status --json`.
#[derive(Deserialize)]
pub struct Status {
    pub summary: String,
    pub nodes: Vec<Node>,
    pub streams: Vec<Stream>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub host: String,
    pub up: Option<bool>,
    pub ready: Option<bool>,
    pub starting: Option<serde_json::Value>,
}

#[derive(Deserialize)]
pub struct Stream {
    pub name: String,
    pub saved: Option<u64>,
}

pub struct Trial {
    pub setup: Setup,
    pub dir: PathBuf,
    pub data: PathBuf,
    pub records: PathBuf,
}

impl Trial {
    pub(crate) fn open(Place { dir, data, records }: Place) -> Result<Self> {
        let setup = fs::read(dir.join("setup.json"))
            .with_context(|| format!("{} was not written by `prepare`", dir.display()))?;
        for dir in [&data, &records] {
            fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        }
        Ok(Self { setup: serde_json::from_slice(&setup)?, dir, data, records })
    }

    pub fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(self.dir.join("lockstep"));
        command.arg(verb).stdin(Stdio::null());
        command
    }

    pub fn client(&self, verb: &str) -> Command {
        let mut command = self.command(verb);
        command.arg("--dir").arg(self.dir.join("bundles/client"));
        command
    }

    pub fn status(&self) -> Result<Status> {
        Ok(serde_json::from_slice(&output(self.client("status").arg("--json"))?)?)
    }
}
