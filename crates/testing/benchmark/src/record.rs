//! What each step writes down: JSON lines, compressed with zstd, and readable up to a crash.
//!
//! Times are Unix milliseconds on the writer's clock, and a `second` is such a time over 1,000.

use crate::histogram::Histogram;
use crate::trial::{Setup, Trial};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

const SUFFIX: &str = ".jsonl.zst";
pub const MILESTONE_TICKS: u64 = 50;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The first line of each record.
    Trial(u32),
    /// The measured seconds, of which `to` is the first after the last.
    Window {
        setup: Setup,
        from: u64,
        to: u64,
        begin_ms: u64,
    },
    /// A fault of the benchmark's own making, or its repair.
    Phase {
        second: u64,
        label: String,
        is_fault: bool,
    },
    /// How many values of inputs that were saved in this second were substitutes with no train behind them, and how many were
    /// marked as substitutes whatever the cause.
    Substitutes {
        second: u64,
        needless: u64,
        marked: u64,
    },
    Client {
        verb: String,
        ms: u64,
        failure: Option<String>,
    },
    Lamps {
        second: u64,
        seen: Seen,
    },
    Lit {
        host: String,
        lamp: String,
        time: u64,
    },
    /// `last` is when the last live value came, and `until` when that was too old.
    Unlit {
        lamp: String,
        last: u64,
        until: u64,
        wrote_safe: bool,
    },
    /// A driver was given this value at each of these ticks.
    Shown {
        stream: String,
        first: u64,
        last: u64,
        value: String,
    },
    Usage {
        host: String,
        time: u64,
        usage: Usage,
    },
    HostEnded {
        host: String,
        time: u64,
    },
    Machine(Sample),
    /// Each tick at which a stream that drivers follow changes in the reference, with its new value.
    Expected {
        stream: String,
        changes: Vec<(u64, String)>,
        ticks: u64,
    },
    /// How many ticks of a stream were saved in each second of the window.
    Saved {
        stream: String,
        ticks: Vec<u16>,
        /// For a stream that drivers follow, when each tick was saved that is a multiple of [`MILESTONE_TICKS`].
        milestones: Vec<u64>,
    },
    /// The longest wait between two saved ticks of any stream that ended in this second.
    Gap {
        second: u64,
        ms: u64,
    },
    Event(Event),
    Compared {
        values: u64,
        wrong: u64,
        first_wrong: Option<String>,
    },
}

/// What one machine did in one second.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    pub name: String,
    pub second: u64,
    /// The worst delay of each [`Probe`].
    pub late_ms: [u64; 3],
    pub packets: u64,
    /// What this program took.
    pub own_cpu_ms: u64,
    pub cpu: Cpu,
}

impl Sample {
    pub fn late_ms(&self, probe: Probe) -> u64 {
        self.late_ms[probe as usize]
    }
}

#[derive(Clone, Copy)]
pub enum Probe {
    Timer,
    Fsync,
    Network,
}

impl Probe {
    pub const ALL: [Self; 3] = [Self::Timer, Self::Fsync, Self::Network];

    pub fn name(self) -> &'static str {
        ["timer", "fsync", "network"][self as usize]
    }
}

/// The time of all of a machine's cores, as the kernel divides it.
#[derive(Serialize, Deserialize)]
pub struct Cpu {
    pub processes_ms: u64,
    pub interrupts_ms: u64,
    /// Idle while a process waits for the disk.
    pub disk_ms: u64,
    pub idle_ms: u64,
    /// Given to others by a hypervisor while this machine had work.
    pub stolen_ms: u64,
}

impl Cpu {
    pub fn busy_ms(&self) -> u64 {
        self.processes_ms + self.interrupts_ms
    }

    pub fn all_ms(&self) -> u64 {
        self.busy_ms() + self.disk_ms + self.idle_ms + self.stolen_ms
    }
}

/// What one host's driver saw in one second.
#[derive(Default, Serialize, Deserialize)]
pub struct Seen {
    /// Each lamp's greatest age.
    pub ages: Histogram,
    pub gap_ms: u64,
    pub reactions: BTreeMap<Path, Histogram>,
}

/// The way from a sensor to a driver.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Path {
    Local,
    Clearing,
    SharedStage,
    Hop,
    Centre,
}

/// What a host's processes used in the `ms` before a sample.
#[derive(Default, Serialize, Deserialize)]
pub struct Usage {
    pub ms: u64,
    /// By role.
    pub cpu_ms: BTreeMap<String, u64>,
    /// By the recorder's process.
    pub written_bytes: BTreeMap<i32, u64>,
}

/// A line of `events --json`.
#[derive(Serialize, Deserialize)]
pub struct Event {
    pub kind: String,
    pub text: String,
    pub time_ms: u64,
    #[serde(default)]
    pub controllers: Vec<String>,
    #[serde(default)]
    pub cause: Option<String>,
}

impl Event {
    /// Whether a takeover's old leader gave up its lead, so that no time-out was waited for.
    pub fn is_handover(&self) -> bool {
        let causes = ["handed_over", "went_home", "switched", "no_driver", "faulty_host"];
        self.cause.as_deref().is_some_and(|it| causes.contains(&it))
    }
}

pub fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now_ms() -> u64 {
    now().as_millis() as u64
}

/// Sleeps until the time is the next multiple of the period, and returns which multiple that is.
pub fn await_multiple(period_ms: u64) -> u64 {
    let next = now_ms() / period_ms + 1;
    std::thread::sleep(Duration::from_millis(next * period_ms).saturating_sub(now()));
    next.max(now_ms() / period_ms)
}

pub struct Record(Mutex<zstd::stream::AutoFinishEncoder<'static, File>>);

impl Record {
    pub fn create(trial: &Trial, name: &str) -> Result<Self> {
        let path = trial.records.join(format!("{name}-{}{SUFFIX}", now_ms()));
        let file =
            File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let record = Self(Mutex::new(zstd::Encoder::new(file, 3)?.auto_finish()));
        record.write([Entry::Trial(trial.setup.id)])?;
        Ok(record)
    }

    pub fn write(&self, entries: impl IntoIterator<Item = Entry>) -> Result<()> {
        let mut file = self.0.lock().unwrap();
        for entry in entries {
            writeln!(file, "{}", serde_json::to_string(&entry)?)?;
        }
        Ok(file.flush()?)
    }
}

/// Reads every record under these directories. Of several copies of a record, the longest counts.
pub fn read_all(dirs: &[PathBuf]) -> Result<Vec<Entry>> {
    let (mut dirs, mut files) = (dirs.to_vec(), BTreeSet::new());
    while let Some(dir) = dirs.pop() {
        for item in dir.read_dir().with_context(|| format!("cannot list {}", dir.display()))? {
            let item = item?;
            if item.file_type()?.is_dir() {
                dirs.push(item.path());
            } else if item.file_name().to_string_lossy().ends_with(SUFFIX) {
                files.insert((item.file_name(), item.metadata()?.len(), item.path()));
            }
        }
    }
    let mut entries = Vec::new();
    for path in BTreeMap::from_iter(files.into_iter().map(|it| (it.0, it.2))).values() {
        let damaged = || format!("{} is damaged", path.display());
        for line in BufReader::new(zstd::Decoder::new(File::open(path)?)?).lines() {
            if line.as_ref().is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof) {
                break;
            }
            entries.push(serde_json::from_str(&line.with_context(damaged)?).with_context(damaged)?);
        }
    }
    let trials = BTreeSet::from_iter(select!(entries, Entry::Trial(id) => id)).len();
    ensure!(trials == 1, "these are the records of {trials} trials, and not of one");
    Ok(entries)
}

/// Iterates over the entries that match a pattern.
macro_rules! select {
    ($entries:expr, $pattern:pat $(if $guard:expr)? => $value:expr) => {
        $entries.iter().filter_map(|entry| match entry {
            $pattern $(if $guard)? => Some($value),
            _ => None,
        })
    };
}
pub(crate) use select;

/// The latest probe of these samples: its delay in milliseconds, its name, and its machine.
pub fn worst_probe<'a>(
    samples: impl Iterator<Item = &'a Sample>,
) -> Option<(u64, &'static str, &'a str)> {
    samples.flat_map(|it| Probe::ALL.map(|by| (it.late_ms(by), by.name(), &*it.name))).max()
}

pub fn samples<'a>(entries: &'a [Entry], seconds: &Range<u64>) -> impl Iterator<Item = &'a Sample> {
    select!(entries, Entry::Machine(it) if seconds.contains(&it.second) => it)
}

pub fn events<'a>(entries: &'a [Entry], seconds: &Range<u64>) -> impl Iterator<Item = &'a Event> {
    select!(entries, Entry::Event(it) if seconds.contains(&(it.time_ms / 1_000)) => it)
}

/// How much of each `amount` each host used in a millisecond, by its samples that lie wholly within these seconds.
pub fn use_per_ms<'a, K: Ord>(
    entries: &'a [Entry],
    seconds: &Range<u64>,
    amounts: impl Fn(&'a Usage) -> &'a BTreeMap<K, u64>,
) -> Vec<(&'a str, &'a K, f64)> {
    let mut hosts = BTreeMap::<&str, (u64, BTreeMap<&K, u64>)>::new();
    for (host, time, usage) in
        select!(entries, Entry::Usage { host, time, usage } => (host, *time, usage))
    {
        if (time - usage.ms) / 1_000 >= seconds.start && time / 1_000 < seconds.end {
            let (span_ms, totals) = hosts.entry(host).or_default();
            *span_ms += usage.ms;
            amounts(usage).iter().for_each(|(key, it)| *totals.entry(key).or_default() += it);
        }
    }
    let rates = hosts.into_iter().flat_map(|(host, (span_ms, totals))| {
        totals.into_iter().map(move |(key, total)| (host, key, total as f64 / span_ms as f64))
    });
    rates.collect()
}
