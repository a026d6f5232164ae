//! Measures reaction time on a generated railway whose inputs follow `set`: from sending a change
//! of `track_N` to seeing that tick of `occupied_N` and of `aspect_N`.
//!
//!     cargo run --release --example reaction -- run --seconds 30
//!
//! It follows only the sections that it changes, so it adds little load of its own, unless it is
//! told to `--watch-all`.

use anyhow::{Context, Result, ensure};
use clap::Parser;
use client::Setter;
use client::watch::{Event, Options, Start, Watch};
use deploy::Cluster;
use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const SECTIONS: usize = 64;
const SETTERS: usize = 4;
const OUTPUTS: [&str; 2] = ["occupied", "aspect"];
/// A signal on a ring without shadows may wait for more than a lap, which takes 11 s at 1,000.
const PATIENCE: Duration = Duration::from_secs(40);

#[derive(Parser)]
struct Args {
    /// A run's directory, or a client bundle.
    dir: PathBuf,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Follows every stream of the railway.
    #[arg(long)]
    watch_all: bool,
}

struct Change {
    section: usize,
    sent: Instant,
    tick: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let cluster = Cluster::open(&args.dir)?;
    let count =
        cluster.manifest.inputs.iter().filter(|it| it.column.name.starts_with("track_")).count();
    let sections: Vec<usize> = (0..count).step_by(count.div_ceil(SECTIONS).max(1)).collect();
    let names = sections.iter().flat_map(|it| OUTPUTS.map(|output| format!("{output}_{it}")));
    let names: Vec<_> = names.collect();
    let timed = names.iter().map(|name| client::find_stream(&cluster.manifest, name));
    let timed = timed.collect::<Result<HashSet<_>, _>>()?;
    let streams = if args.watch_all { Vec::new() } else { names };
    let options =
        Options { streams, from: Start::Latest, stall_after: PATIENCE, ..Options::default() };
    let mut watch = Watch::new(&cluster, &options)?;
    let end = Instant::now() + Duration::from_secs(args.seconds);

    let mut arrivals = HashMap::new();
    let mut follow = |arrivals: &mut HashMap<_, _>| -> Result<()> {
        for event in watch.poll()?.context("the run ended")? {
            if let Event::Values { stream, first, values, .. } = event
                && timed.contains(&stream)
            {
                let ticks = (first..).take(values.len());
                arrivals.extend(ticks.map(|tick| ((stream, tick), Instant::now())));
            }
        }
        Ok(())
    };
    let changes = std::thread::scope(|scope| -> Result<Vec<_>> {
        let shares = sections.chunks(sections.len().div_ceil(SETTERS).max(1));
        let setters: Vec<_> =
            shares.map(|share| scope.spawn(|| toggle(&cluster, share, end))).collect();
        while !setters.iter().all(|setter| setter.is_finished()) {
            follow(&mut arrivals)?;
        }
        setters.into_iter().map(|setter| setter.join().expect("a setter panicked")).collect()
    })?;

    for output in OUTPUTS {
        let mut times = Vec::new();
        for Change { section, sent, tick } in changes.iter().flatten() {
            let name = format!("{output}_{section}");
            let value = (client::find_stream(&cluster.manifest, &name)?, *tick);
            while !arrivals.contains_key(&value) {
                ensure!(sent.elapsed() < PATIENCE, "tick {tick} of {name} never arrived");
                follow(&mut arrivals)?;
            }
            times.push(arrivals[&value] - *sent);
        }
        times.sort_unstable();
        let last = times.len().checked_sub(1).context("nothing was set")?;
        let [median, p99, worst] =
            [50, 99, 100].map(|percent| times[last * percent / 100].as_millis());
        println!("{output}: p50 {median} ms, p99 {p99} ms, worst {worst} ms, of {}", times.len());
    }
    Ok(())
}

fn toggle(cluster: &Cluster, sections: &[usize], end: Instant) -> Result<Vec<Change>> {
    let setter = Setter::new(cluster)?;
    let mut changes = Vec::new();
    for (round, &section) in (0..).flat_map(|round| sections.iter().map(move |it| (round, it))) {
        let sent = Instant::now();
        if sent >= end {
            break;
        }
        let value = if round % 2 == 0 { "true" } else { "false" };
        changes.push(Change {
            section,
            sent,
            tick: setter.set(&format!("track_{section}"), value, PATIENCE)?,
        });
        // So that a change does not follow the last one's trigger at a fixed time.
        std::thread::sleep(Duration::from_micros(changes.len() as u64 * 7_919 % 20_000));
    }
    Ok(changes)
}
