//! What it costs to make every controller's entries durable, for several designs of the store.
//!
//! Controllers append an entry at each 50 Hz trigger, and a snapshot once a second; one in a
//! hundred is a junction, with entries and snapshots to match. Each writer is a thread with its own
//! files. An entry has its receipt once two of its zone's three writers have synced it.
//!
//!     cargo run --release -p recorder --example commit_cost -- journal:4:5 redb-step:4:5 own-disk

use clap::{Parser, ValueEnum};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use recorder::store::Journal;
use redb::{Database, TableDefinition};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const PERIOD: Duration = Duration::from_millis(20);
/// Leaves out the time in which files are opened and first grown.
const WARM_UP: Duration = Duration::from_secs(2);
const ROWS: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("rows");

#[derive(Parser)]
struct Args {
    /// `DESIGN:ZONES:STEP_MS`, or `own-disk`.
    #[arg(required = true, value_parser = Case::parse)]
    cases: Vec<Case>,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    #[arg(long, default_value_t = 6)]
    seconds: u64,
    /// A directory on the disk to measure.
    #[arg(long, default_value = "target")]
    dir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Design {
    /// The product's write-ahead journal.
    Journal,
    /// redb with one row for each step.
    RedbStep,
    /// The same, with two-phase commit and a saved allocator, which a large file needs to open fast.
    RedbStepQuick,
    /// redb with one row for each entry, and the time first in the key.
    RedbTimeFirst,
    /// redb with one row for each entry, and the controller first in the key.
    RedbNodeFirst,
    /// No recorders: at each trigger, each controller syncs a journal of its own, with no replica.
    OwnDisk,
}

#[derive(Clone)]
struct Case {
    name: String,
    design: Design,
    zones: usize,
    step: Duration,
}

impl Case {
    fn parse(text: &str) -> Result<Self> {
        let mut parts = text.split(':');
        let design = Design::from_str(parts.next().unwrap_or_default(), false)?;
        let zones = parts.next().map_or(Ok(4), str::parse)?;
        let step = Duration::from_millis(parts.next().map_or(Ok(5), str::parse)?);
        Ok(Self { name: text.into(), design, zones, step })
    }
}

struct Entry {
    at: Duration,
    controller: u64,
    tick: u64,
    bytes: usize,
}

/// The entries of some controllers, in order of time.
fn traffic(controllers: impl Iterator<Item = usize>, length: Duration) -> Vec<Entry> {
    let mut entries = Vec::new();
    for controller in controllers.map(|controller| controller as u64) {
        let mut random = StdRng::seed_from_u64(controller);
        let phase = PERIOD.mul_f64(random.random());
        let scale = if controller % 100 == 0 { 20 } else { 1 };
        for tick in 0..length.div_duration_f64(PERIOD) as u64 {
            let jitter = Duration::from_micros(random.random_range(0..6000));
            let snapshot = if (tick + controller) % 50 == 0 { 1500 } else { 0 };
            let bytes = scale * (random.random_range(20..50) + snapshot);
            entries.push(Entry {
                at: phase + PERIOD * tick as u32 + jitter,
                controller,
                tick,
                bytes,
            });
        }
    }
    entries.sort_by_key(|entry| entry.at);
    entries
}

enum Disk {
    Journal(Box<Journal>),
    Redb(Database, Design),
}

impl Disk {
    fn create(design: Design, dir: &Path) -> Result<Self> {
        Ok(match design {
            Design::Journal | Design::OwnDisk => Self::Journal(Journal::create(dir, 1)?.into()),
            _ => Self::Redb(
                Database::builder().set_cache_size(8 << 20).create(dir.join("db"))?,
                design,
            ),
        })
    }

    fn commit(&mut self, entries: &[Entry], noise: &[u8], recycle_at: u64) -> Result<()> {
        let all = &noise[..entries.iter().map(|entry| entry.bytes).sum::<usize>().min(noise.len())];
        match self {
            Self::Journal(journal) => {
                journal.append(all)?;
                if journal.written() >= recycle_at {
                    journal.mark(u64::MAX)?;
                }
            }
            Self::Redb(database, design) => {
                let mut transaction = database.begin_write()?;
                transaction.set_quick_repair(*design == Design::RedbStepQuick);
                let mut rows = transaction.open_table(ROWS)?;
                if matches!(design, Design::RedbStep | Design::RedbStepQuick) {
                    rows.insert((entries[0].at.as_nanos() as u64, 0), all)?;
                } else {
                    for entry in entries {
                        let key = match design {
                            Design::RedbNodeFirst => (entry.controller, entry.tick),
                            _ => (entry.at.as_nanos() as u64, entry.controller),
                        };
                        rows.insert(key, &noise[..entry.bytes])?;
                    }
                }
                drop(rows);
                transaction.commit()?;
            }
        }
        Ok(())
    }
}

/// Commits `entries` as they come, and returns how long each waited.
fn write(
    case: &Case,
    mut disk: Disk,
    entries: &[Entry],
    start: Instant,
    noise: &[u8],
) -> Result<Vec<Duration>> {
    let alone = case.design == Design::OwnDisk;
    let mut waits = Vec::with_capacity(entries.len());
    let mut due = case.step.mul_f64(rand::random());
    while let Some(first) = entries.get(waits.len()) {
        due = if alone { first.at } else { (due + case.step).max(start.elapsed()) };
        std::thread::sleep((start + due).saturating_duration_since(Instant::now()));
        let (rest, now) = (&entries[waits.len()..], start.elapsed());
        let batch = &rest[..rest.partition_point(|entry| entry.at <= now)];
        if !batch.is_empty() {
            disk.commit(batch, noise, if alone { 64 << 10 } else { 512 << 10 })?;
            let done = start.elapsed();
            waits.extend(batch.iter().map(|entry| done - entry.at));
        }
    }
    Ok(waits)
}

/// This process's, so the part of an fsync that the kernel's own threads do is left out.
fn cpu_time() -> Result<Duration> {
    Ok(rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into()?)
}

fn measure(args: &Args, case: &Case, noise: &[u8]) -> Result<()> {
    let (zones, copies) =
        if case.design == Design::OwnDisk { (args.controllers, 1) } else { (case.zones, 3) };
    let measured = Duration::from_secs(args.seconds);
    let zone = |zone| traffic((zone..args.controllers).step_by(zones), WARM_UP + measured);
    let traffic: Vec<_> = (0..zones).map(zone).collect();
    let root = tempfile::tempdir_in(&args.dir)?;
    let disk = |_| Disk::create(case.design, &tempfile::tempdir_in(&root)?.keep());
    let disks = (0..zones * copies).map(disk).collect::<Result<Vec<_>>>()?;
    let start = Instant::now();
    let (cpu, waits) = std::thread::scope(|scope| -> Result<_> {
        let spawn = |(index, disk)| {
            let entries: &Vec<Entry> = &traffic[index / copies];
            scope.spawn(move || write(case, disk, entries, start, noise))
        };
        let writers: Vec<_> = disks.into_iter().enumerate().map(spawn).collect();
        std::thread::sleep(WARM_UP.saturating_sub(start.elapsed()));
        let before = cpu_time()?;
        std::thread::sleep(measured);
        let cpu = cpu_time()? - before;
        let waits = writers.into_iter().map(|writer| writer.join().expect("a writer panicked"));
        Ok((cpu, waits.collect::<Result<Vec<_>>>()?))
    })?;
    let mut receipts = Vec::new();
    for (entries, writers) in traffic.iter().zip(waits.chunks(copies)) {
        for (index, _) in entries.iter().enumerate().filter(|(_, entry)| entry.at >= WARM_UP) {
            let mut waits: Vec<_> = writers.iter().map(|waits| waits[index]).collect();
            waits.sort();
            receipts.push(waits[copies / 2]);
        }
    }
    receipts.sort();
    let percentile = |percent: usize| receipts[receipts.len() * percent / 100].as_secs_f64() * 1e3;
    let per_tick = cpu.as_secs_f64() * 1e6 / receipts.len() as f64;
    println!("{:22} {per_tick:6.1} {:7.1} {:7.1}", case.name, percentile(50), percentile(99));
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut noise = vec![0; 4 << 20];
    StdRng::seed_from_u64(0).fill_bytes(&mut noise);
    println!("case, CPU us a controller-tick, receipt p50 and p99 in ms");
    args.cases.iter().try_for_each(|case| measure(&args, case, &noise))
}
