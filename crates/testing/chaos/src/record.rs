//! The files of a record. Times are microseconds since it began, all on one clock.

use crate::{Driven, Error, Fault, Result};
use deploy::{InputMode, ModelText};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Instant, UNIX_EPOCH};

pub const FORMAT: u32 = 2;
/// An [`About`].
pub const ABOUT: &str = "about.json";
/// An [`Event`] on each line.
pub const EVENTS: &str = "events.jsonl";
/// What `watch --json` printed. A line `@TIME` says when the lines after it came, and a line
/// `+TICK` that a new `watch` began there.
pub const WATCH: &str = "watch.txt.zst";
/// What `field` printed. A line `@TIME` says that the lines after it were written later than that, a
/// line `>TIME BITS...` that a scan had been written by then, and `+` that a new driver began. These
/// times are those of `CLOCK_BOOTTIME`.
pub const FIELD: &str = "field.txt.zst";
/// A [`TrackEvent`] on each line.
pub const TRACK: &str = "track.jsonl.zst";
/// The last exports, from tick 0.
pub const OUTPUTS: &str = "outputs.csv.zst";
pub const INPUTS: &str = "inputs.csv.zst";
/// The user's own, if any: on each line the Unix time at which a fault ended, and its name.
pub const HEALS: &str = "heals.txt";

pub type Time = u64;
/// Each stream's `saved`, as `status` gave it.
pub type Counts = Vec<Option<u64>>;

#[derive(Serialize, Deserialize)]
pub struct About {
    pub format: u32,
    pub seed: u64,
    /// The Unix time of the record's time 0.
    #[serde(default)]
    pub began: f64,
    pub model: ModelText,
    pub inputs: InputMode,
    pub controllers: usize,
    pub bound_hz: f64,
    pub drift_ppm: f64,
    pub jitter_ms: f64,
    pub bank: u32,
    /// The plan's lead, if the record has outages.
    pub ride: u32,
    /// The controller of each block, if the run began with this record and has no other clients.
    pub placement: Option<Vec<u32>>,
    /// The rows that it was made from, which may split blocks.
    pub placement_rows: Vec<trace::PlacementRow>,
    /// In the order of the scans, and of the device's addresses.
    pub driven: Driven,
    pub max_age_ms: u64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Set(Set),
    Status {
        asked: Time,
        answered: Time,
        saved: Counts,
    },
    /// `file` holds the ticks `from..to`, as far as they were saved.
    Export {
        asked: Time,
        inputs: bool,
        from: u64,
        to: u64,
        file: String,
    },
    /// A `status` or `export` that gave no answer, as it may while nodes are down.
    Unanswered {
        at: Time,
        message: String,
    },
    /// A `watch` ended, though its run had not.
    WatchEnded {
        at: Time,
        message: String,
    },
    Fault {
        at: Time,
        fault: Fault,
        nodes: Vec<String>,
    },
    /// A time in which nothing else was done to the cluster.
    Phase {
        from: Time,
        to: Time,
        fault: Option<Fault>,
    },
    /// All was healed at `from`, and every stream had until `to` to save `ticks` more.
    Recovery {
        from: Time,
        to: Time,
        ticks: u64,
        /// All but this, whose standbys had to take over.
        #[serde(default)]
        without: Option<String>,
    },
    /// A time after the last fault, with every node up.
    Aftermath {
        from: Time,
        to: Time,
    },
    Vitals(Vitals),
    Outage(Outage),
    Starvation(Starvation),
    Orphaning(Orphaning),
    /// Disks of one zone were put back together, and it refused them or was repaired.
    Rollback {
        refused: bool,
    },
    /// A power cut or a failed fsync undid the unsynced writes to so much of one journal.
    LostWrites {
        sectors: u64,
    },
    Restore(Restore),
    Rewind(Rewind),
    /// `change` was called, and ended with this refusal, if any.
    Change {
        is_disturbed: bool,
        is_made: bool,
        refusal: Option<String>,
    },
    /// A node or the run ended with no fault to cause it.
    Crash {
        at: Time,
        message: String,
    },
    Verify {
        passed: bool,
        message: String,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Set {
    pub sent: Time,
    pub answered: Time,
    pub input: usize,
    pub bits: u64,
    pub answer: Answer,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Tick(u64),
    NotSet(String),
    Unconfirmed(String),
}

/// What happened at the Modbus device. Inputs and lamps are positions in [`About::driven`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrackEvent {
    Spell(Spell),
    /// A gateway did not read the inputs in this time, or lost its connection. Each begins with one.
    Lapse {
        gateway: usize,
        from: Time,
        to: Time,
        /// Whether it is long enough to break the watch.
        may_break: bool,
    },
    /// A write changed a lamp.
    Lamp {
        at: Time,
        gateway: usize,
        lamp: usize,
        is_lit: bool,
        /// Set if the lamp's write before was on another connection, or was the first on this one, as at a time-out. It is
        /// when the last write came that cannot have timed out.
        #[serde(default)]
        retry_since: Option<Time>,
    },
    /// The device stood still for about as long as the time-out that its map declares, or longer.
    Stall(Range<Time>),
}

/// Some ticks of one input. They were all committed by the end of `time`, and those before them by
/// its start.
#[derive(Debug, Serialize, Deserialize)]
pub struct Spell {
    pub input: usize,
    pub ticks: Range<u64>,
    pub time: Range<Time>,
    /// When the input was occupied, if it was.
    pub train: Option<Range<Time>>,
}

/// One reading of a cluster's health, in a calm trial.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vitals {
    pub at: Time,
    /// Of each process that has had any.
    pub restarts: BTreeMap<String, u32>,
    /// How many controllers their standbys lead.
    pub away: usize,
    pub substitutes: u64,
    pub lamp_falls: u64,
    /// By role. Empty for a cluster that others run.
    pub memory_bytes: BTreeMap<String, u64>,
}

/// Disks of the recorded run were put back.
#[derive(Debug, Serialize, Deserialize)]
pub struct Restore {
    pub what: String,
    /// Those that the disks belong to.
    pub zones: Vec<u32>,
    /// Whether every zone kept two true disks.
    pub is_sound: bool,
    /// The zones that the run called old, until each got its true disks.
    pub named: Vec<u32>,
}

/// Disks of a copy of the run were put back, with its host's notes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Rewind {
    pub what: String,
    /// Whether all came from one moment.
    pub is_whole: bool,
    pub is_refused: bool,
    /// Whether values that a client had seen were then missing, or different.
    pub is_gone: bool,
    /// What `verify` objected to.
    pub wrong: Option<String>,
    /// How that client's `watch` failed when it resumed.
    pub told: Option<String>,
}

/// One controller was held down.
#[derive(Debug, Serialize, Deserialize)]
pub struct Outage {
    pub controller: u32,
    /// Just before it was held.
    #[serde(default)]
    pub before: Option<Sample>,
    pub midway: Sample,
    pub end: Sample,
    /// Each of its inputs with its count of committed ticks, read after `end`.
    pub committed: Vec<(usize, u64)>,
    /// Just before the order to start it again.
    #[serde(default)]
    pub released: Option<Time>,
}

/// One feeder was held down.
#[derive(Debug, Serialize, Deserialize)]
pub struct Starvation {
    pub midway: Sample,
    pub end: Sample,
    /// Each of its inputs with its count of committed ticks: at once, after `midway` and after `end`.
    pub committed: Vec<(usize, [u64; 3])>,
    pub released: Time,
}

/// A controller was stalled, so that its sensors ran ahead of its blocks. It was then held down, and
/// the cause of the stall was ended. Only their tether now holds its shadows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Orphaning {
    pub controller: u32,
    /// The longest that `plan` prints for this home, or 0 if it has no shadow.
    pub tether: u64,
    /// A while before it was held down.
    pub before: Sample,
    pub end: Sample,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Sample {
    pub at: Time,
    pub saved: Counts,
    /// Whether `status` names the held node as a cause.
    pub is_blamed: bool,
    /// Of all nodes together, without what they share.
    pub memory_bytes: u64,
}

impl Sample {
    pub fn saved(&self, stream: usize) -> u64 {
        self.saved[stream].unwrap_or(0)
    }
}

/// A line of `watch --json`.
#[derive(Deserialize)]
pub(crate) struct WatchLine<'a> {
    pub stream: &'a str,
    pub tick: u64,
    #[serde(borrow)]
    pub value: Option<&'a RawValue>,
    pub event: Option<&'a str>,
}

/// A record that is being written.
pub(crate) struct Record {
    pub dir: PathBuf,
    began: Instant,
    events: Mutex<File>,
}

impl Record {
    pub fn create(dir: PathBuf) -> Result<Self> {
        fs::create_dir_all(&dir)?;
        let events = Mutex::new(File::create_new(dir.join(EVENTS))?);
        Ok(Self { dir, began: Instant::now(), events })
    }

    pub fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    /// The Unix time of its time 0.
    pub fn began(&self) -> f64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(self.began.elapsed()).as_secs_f64()
    }

    pub fn note(&self, event: &Event) -> Result<()> {
        let line = serde_json::to_string(event)? + "\n";
        Ok(net::lock(&self.events).write_all(line.as_bytes())?)
    }

    pub fn describe(&self, about: &About) -> Result<()> {
        Ok(fs::write(self.dir.join(ABOUT), serde_json::to_vec(about)?)?)
    }

    /// The caller finishes the encoder.
    pub fn compressed(&self, name: &str) -> io::Result<zstd::Encoder<'static, File>> {
        zstd::Encoder::new(File::create(self.dir.join(name))?, 1)
    }
}

/// Calls `each` on every line of a file, which is decompressed if its name says so.
pub(crate) fn read_lines(
    path: &Path,
    mut each: impl FnMut(&str) -> Result<(), Box<dyn std::error::Error>>,
) -> Result<()> {
    let mut read = || -> Result<(), Box<dyn std::error::Error>> {
        let file = File::open(path)?;
        let source: Box<dyn io::Read> = match path.extension() {
            Some(extension) if extension == "zst" => Box::new(zstd::Decoder::new(file)?),
            _ => Box::new(file),
        };
        let (mut source, mut line) = (BufReader::with_capacity(1 << 16, source), String::new());
        while source.read_line(&mut line)? > 0 {
            each(line.trim_end_matches('\n'))?;
            line.clear();
        }
        Ok(())
    };
    read().map_err(|cause| Error::Unreadable { path: path.into(), cause: cause.to_string() })
}
