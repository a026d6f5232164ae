//! A field driver for one host of a generated railway, to measure a deployment on separate machines.
//!
//!     host-driver DATA_DIR [--offset-ms MS]
//!
//! It prints a line when a lamp falls to its safe value, and each second the greatest age of any.
//! On `telemetry`, it also writes the time of each scan into `train_N`, and prints how long scans
//! took to come back as the next section's `relay`.
//! That section may be on another machine, so the times are of day.

use anyhow::Result;
use clap::Parser;
use field::{Driver, Output, Scan, since_boot};
use std::collections::HashMap;
use std::mem::take;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const SCAN_MS: u64 = 20;
const POLL: Duration = Duration::from_millis(2);
/// A section is occupied for a quarter of this time.
const HEADWAY_MS: u64 = 8_000;

#[derive(Parser)]
struct Args {
    /// The host's data directory.
    dir: PathBuf,
    /// What to add to this machine's clock for it to agree with the others.
    #[arg(long, default_value_t = 0, allow_hyphen_values = true)]
    offset_ms: i64,
}

/// The N of `track_N`, so that both of a section's hosts read the same.
fn section(name: &str) -> u64 {
    name.rsplit('_').next().and_then(|number| number.parse().ok()).unwrap_or(0)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let now_ms = || {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (time.as_millis() as u64).saturating_add_signed(args.offset_ms)
    };
    let mut driver = Driver::open(&args.dir)?;
    let (tracks, speeds) = (driver.inputs("track_*")?, driver.inputs("speed_*")?);
    let counters = driver.inputs("train_*").unwrap_or_default();
    let relays = driver.listen_to_all("relay_*").unwrap_or_default();
    let lamps = driver.listen_to_all("aspect_*")?;
    relays.iter().chain(&lamps).try_for_each(|&stream| driver.wire(stream, "lamps"))?;

    let (mut next_scan, mut next_report, mut oldest) = (0, 0, Duration::ZERO);
    let (mut last_shown, mut reactions, mut fallen) = (HashMap::new(), Vec::new(), Vec::new());
    loop {
        if now_ms() >= next_scan {
            let (mut scan, time) = (Scan::begin(), now_ms() / SCAN_MS * SCAN_MS);
            for &track in &tracks {
                let phase = time + 700 * section(&driver.input_signal(track).column.name);
                scan.set(track, (phase % HEADWAY_MS < HEADWAY_MS / 4).into());
            }
            speeds.iter().for_each(|&speed| scan.set(speed, time / SCAN_MS % 100));
            counters.iter().for_each(|&counter| scan.set(counter, time));
            driver.write(&scan)?;
            next_scan = time + SCAN_MS;
        }
        driver.poll(|stream, output| match output {
            Output::Live { bits: shown, .. } if relays.contains(&stream) && shown > 0 => {
                // A scan counts as shown by the first value that shows it or a later one.
                let before = last_shown.insert(stream, shown).unwrap_or(shown);
                let scans = (before + SCAN_MS..=shown).step_by(SCAN_MS as usize);
                reactions.extend(scans.map(|scan| now_ms().saturating_sub(scan)));
            }
            Output::Live { .. } => {}
            _ => {
                last_shown.remove(&stream);
                fallen.extend(lamps.contains(&stream).then_some(stream));
            }
        })?;
        for lamp in fallen.drain(..).filter(|&lamp| !driver.stands_by(lamp)) {
            println!("{} fell {}", now_ms(), driver.stream_signal(lamp).column.name);
        }
        for &lamp in &lamps {
            if let Output::Live { born, .. } = driver.output(lamp) {
                oldest = oldest.max(since_boot().saturating_sub(born));
            }
        }
        if now_ms() >= next_report {
            let (age, reactions) = (take(&mut oldest).as_millis(), take(&mut reactions));
            println!("{} oldest {age} reactions {reactions:?}", now_ms());
            next_report = now_ms() + 1_000;
        }
        std::thread::sleep(POLL);
    }
}
