//! The sensors of one host. A reading depends only on the time of day, so both of its drivers agree.

use crate::trial::{TRACE_TICKS, Trial};
use std::fmt::Write;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SCAN_MS: u64 = 20;
/// The key of a line's time.
pub const TAKEN: &str = "@taken_ms";

/// The trains on one track circuit, which is occupied for the first quarter of each headway.
#[derive(Clone, Copy)]
pub struct Timetable {
    headway_scans: u64,
    offset: u64,
}

impl Timetable {
    /// One track in eight has a train every 3 to 6 s, and the others every 8 to 16 s.
    pub fn of(track: &str, seed: u64) -> Self {
        let hash = xxh3_64_with_seed(track.as_bytes(), seed);
        let least = if hash.is_multiple_of(8) { 150 } else { 400 };
        Self { headway_scans: least + (hash >> 8) % least, offset: hash >> 32 }
    }

    pub fn is_occupied(self, scan: u64) -> bool {
        (scan + self.offset) % self.headway_scans < self.headway_scans / 4
    }
}

#[derive(Clone)]
pub enum Readings {
    Track(Timetable),
    /// The ticks of the generated trace at which the reading changes, from tick 0.
    Trace(Vec<(u64, Box<str>)>),
}

impl Readings {
    pub fn at(&self, scan: u64) -> &str {
        match self {
            Self::Track(trains) if trains.is_occupied(scan) => "true",
            Self::Track(_) => "false",
            Self::Trace(changes) => {
                &changes[changes.partition_point(|it| it.0 <= scan % TRACE_TICKS) - 1].1
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct Sensors(pub Vec<(String, Readings)>);

impl Sensors {
    /// Those of the whole railway.
    pub fn all(trial: &Trial) -> anyhow::Result<Self> {
        let mut trace = csv::Reader::from_path(trial.dir.join("inputs.csv"))?;
        let rows = trace.records().collect::<Result<Vec<_>, _>>()?;
        let sensor = |(column, name): (usize, &str)| {
            let readings = if name.starts_with("track_") {
                Readings::Track(Timetable::of(name, trial.setup.seed))
            } else {
                let mut cells = Vec::from_iter((0..).zip(rows.iter().map(|row| &row[column])));
                cells.dedup_by_key(|it| it.1);
                Readings::Trace(cells.into_iter().map(|(tick, it)| (tick, it.into())).collect())
            };
            (name.into(), readings)
        };
        Ok(Self(trace.headers()?.iter().enumerate().skip(1).map(sensor).collect()))
    }

    /// A line for `lockstep field`, with the readings that differ from those of the scan before. Releases up
    /// to 0.6.0 take no time.
    pub fn line(&self, scan: u64, before: Option<u64>, taken: Option<Duration>) -> String {
        let time = |it: Duration| {
            format!(r#""{TAKEN}":{}.{:03},"#, it.as_millis(), it.as_micros() % 1_000)
        };
        let mut members = taken.map(time).unwrap_or_default();
        for (name, readings) in &self.0 {
            let reading = readings.at(scan);
            if before.is_none_or(|before| readings.at(before) != reading) {
                write!(members, r#""{name}":"{reading}","#).expect("a String takes any text");
            }
        }
        format!("{{{}}}\n", members.trim_end_matches(','))
    }
}
