//! Measures the time from a driver's write to the driver's output, on a generated `telemetry` railway
//! whose inputs are all field inputs. `scripts/bench-field` runs it.
//!
//! Every input changes at every scan. Each counter of `train_N` holds the scan's number, which the
//! next section's `relay` stream gives back, or -1 if the counters differ. So it also tells which
//! scan the other streams of section N show at that tick.

use anyhow::{Result, ensure};
use clap::Parser;
use field::{Driver, Output, Scan, since_boot};
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Duration;

/// With the section after N at which each shows the scans of section N.
const PATHS: [(&str, usize, &str); 3] = [
    ("occupied", 0, "one controller"),
    ("aspect", 0, "one controller, through a stage that others read"),
    ("relay", 1, "one hop"),
];
const RELAY: usize = 2;
const POLL: Duration = Duration::from_millis(1);
/// Left out at each end.
const EDGE: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Args {
    /// A run's directory.
    dir: PathBuf,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 20)]
    scan_ms: u64,
}

/// A stream's values by tick, with the times at which they came.
type Arrivals = BTreeMap<u64, (u64, Duration)>;

fn main() -> Result<()> {
    let args = Args::parse();
    let mut driver = Driver::open(&args.dir)?;
    driver.only_watch();
    let (tracks, speeds) = (driver.inputs("track_*")?, driver.inputs("speed_*")?);
    let (counters, sections) = (driver.inputs("train_*")?, tracks.len());
    let mut places = HashMap::new();
    for section in 0..sections {
        for (path, (name, after, _)) in PATHS.into_iter().enumerate() {
            let name = format!("{name}_{}", (section + after) % sections);
            places.insert(driver.listen(&name)?, (section, path));
        }
    }

    let mut arrivals = vec![[const { Arrivals::new() }; PATHS.len()]; sections];
    let (began, period) = (since_boot(), Duration::from_millis(args.scan_ms));
    let span = began + EDGE..began + EDGE + Duration::from_secs(args.seconds);
    let (mut written, mut due, mut falls) = (Vec::new(), began, 0);
    while since_boot() < span.end + EDGE {
        if since_boot() >= due {
            let (mut scan, number) = (Scan::begin(), written.len() as u64);
            written.push(since_boot());
            tracks.iter().for_each(|&input| scan.set(input, number % 2));
            speeds.iter().for_each(|&input| scan.set(input, number % 200));
            counters.iter().for_each(|&input| scan.set(input, number));
            driver.write(&scan)?;
            due = (due + period).max(since_boot());
        }
        driver.poll(|stream, output| match (output, places[&stream], since_boot()) {
            (Output::Live { tick, bits, .. }, (section, path), now) => {
                arrivals[section][path].insert(tick, (bits, now));
            }
            (_, _, now) => falls += u32::from(span.contains(&now)),
        })?;
        std::thread::sleep(POLL.min(due.saturating_sub(since_boot())));
    }

    let relayed = arrivals.iter().flat_map(|section| section[RELAY].values());
    let torn = relayed.filter(|(bits, _)| (*bits as i64) < 0).count();
    println!(
        "{} inputs, {} scans: {torn} torn, {falls} falls to safe",
        counters.len() + 2 * sections,
        written.len()
    );
    ensure!(torn == 0, "a record was torn");
    for (path, (_, _, what)) in PATHS.into_iter().enumerate() {
        let mut times = Vec::new();
        for section in &arrivals {
            // A scan counts as shown by the first value that shows it or a later one.
            let mut waiting = written.iter().zip(0..).filter(|it| span.contains(it.0)).peekable();
            for (tick, &(_, came)) in &section[path] {
                let Some(&(shown, _)) = section[RELAY].get(tick) else { continue };
                while let Some((&sent, _)) = waiting.next_if(|it| it.1 <= shown) {
                    times.push(came - sent);
                }
            }
            ensure!(waiting.next().is_none(), "a scan was never shown");
        }
        times.sort_unstable();
        let [median, p99, worst] = [50, 99, 100]
            .map(|percent| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3);
        println!("{what}: p50 {median:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms");
    }
    let ticks = |stream: &Arrivals| stream.values().filter(|it| span.contains(&it.1)).count();
    let slowest = arrivals.iter().flatten().map(ticks).min().unwrap_or(0);
    println!("slowest stream: {:.2} Hz", slowest as f64 / args.seconds as f64);
    Ok(())
}
