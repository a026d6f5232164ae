//! Fills one recorder's store with hours of history as fast as it will go, and leaves it as a kill
//! does. A second run on the same directory shows what a start and some reads then cost.
//!
//!     cargo run --release -p recorder --example long_history -- target/history --hours 24
//!     cargo run --release -p recorder --example long_history -- target/history

use clap::Parser;
use protocol::entry::{Encoder, Record};
use quorum::{Batch, Change, Entry, LogMeta, Store as _};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use recorder::api::{Column, History, Read, Span};
use recorder::store::{CHECKPOINT_BYTES, Identity, Readiness, Settings, Store};
use std::path::PathBuf;
use std::time::Instant;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// One of the three zones of 640 controllers. Each has two inputs and three outputs.
const LOGS: u32 = 214;
const TICKS_PER_SECOND: u64 = 50;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    /// Add this much history.
    #[arg(long, default_value_t = 0)]
    hours: u64,
}

fn columns(log: u32) -> Vec<Column> {
    let inputs = (0..2).map(|column| Column::Input(2 * log + column));
    inputs.chain((0..3).map(|column| Column::Output(3 * log + column))).collect()
}

/// One second of a log: a snapshot, then ticks whose last output is 16 bits of noise.
fn second(log: u32, old: LogMeta, random: &mut SmallRng) -> Change {
    let first_tick = old.length / (TICKS_PER_SECOND + 1) * TICKS_PER_SECOND;
    let mut encoder = Encoder::default();
    let mut entry = |records: &[Record]| {
        encoder.clear();
        records.iter().for_each(|&record| encoder.push(record));
        Entry {
            replay_from: old.length,
            digest: Default::default(),
            payload: encoder.bytes().into(),
        }
    };
    let mut entries = vec![entry(&[Record::Piece { first: true, last: true, bytes: &[1; 1000] }])];
    let level = random.random_range(0..200);
    for tick in first_tick..first_tick + TICKS_PER_SECOND {
        let input = |column, bits| Record::Input {
            input: 2 * log + column,
            tick,
            bits,
            set: None,
            is_substitute: false,
        };
        let output = |column, bits| Record::Output { output: 3 * log + column, tick, bits };
        let noise = random.random::<u16>().into();
        entries.push(entry(&[
            input(0, level % 2),
            input(1, level),
            output(0, level % 2),
            output(1, level % 3),
            output(2, noise),
        ]));
    }
    let length = old.length + entries.len() as u64;
    Change {
        log: log as usize,
        keep: old.length,
        skip: None,
        entries: entries.into(),
        meta: LogMeta { length, settled: length, ..old },
    }
}

fn resident_memory() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    Ok(status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))
        .unwrap_or_default()
        .trim()
        .into())
}

fn timed<T>(name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let outcome = work()?;
    println!("{name}: {:.1} ms", start.elapsed().as_secs_f64() * 1e3);
    Ok(outcome)
}

fn main() -> Result<()> {
    let Args { dir, hours } = Args::parse();
    let identity = Identity { run: 1, zone: 0, seat: 0 };
    let columns = (0..LOGS).map(columns).collect();
    let settings = Settings {
        floor: 0,
        dir,
        identity,
        controllers: (0..LOGS).collect(),
        columns,
        origins: Default::default(),
        inherited: Vec::new(),
        earlier_plans: Vec::new(),
        trail: None,
        checkpoint_bytes: CHECKPOINT_BYTES,
    };
    let mut store = timed("open", || Ok(Store::open(&settings)?))?;
    store.announce(Readiness::recovered(LOGS as usize));
    let reader = store.reader().clone();

    let mut random = SmallRng::seed_from_u64(1);
    for hour in 1..=hours {
        for _ in 0..3600 {
            let changes =
                (0..LOGS).map(|log| Ok(second(log, store.meta(log as usize)?, &mut random)));
            let changes = changes.collect::<Result<_>>()?;
            store.commit(&Batch { lineage: None, disk: None, changes })?;
        }
        let megabytes = reader.status()?.disk.used_bytes / 1_000_000;
        println!("hour {hour}: {megabytes} MB on disk, {} resident", resident_memory()?);
    }

    let ticks = timed("first status", || Ok(reader.status()?))?.columns[0].next.unwrap_or(0);
    let read = |name: &str, columns: &[Column], length: u64, times| {
        let span = |&column| Span { column, from: ticks / 2, to: Some(ticks / 2 + length) };
        timed(name, || {
            Ok(reader.read(&Read {
                spans: columns.iter().map(span).collect(),
                times,
                pedigrees: false,
            })?)
        })
    };
    println!("{ticks} ticks; from the middle:");
    let all = settings.columns.concat();
    read("one tick of all 1,070 columns, with times", &all, 1, true)?;
    read("1,900 ticks of all columns", &all, 1900, false)?;
    read("an hour of one column", &all[4..5], 3600 * TICKS_PER_SECOND, false)?;
    // Without closing the store.
    std::process::exit(0)
}
