//! Drives one lamp from one stream, on the machine of the stream's controller.
//!
//!     lockstep run model.lus --placement placement.csv --safe safe.csv --dir run &
//!     cargo run --release --example lamp-driver -- run west_home
//!
//! The lamp shows a saved value only while the readings behind it are younger than the run's
//! `--max-age-ms`, and else the declared safe value. Here it is stdout, with one line for each change.

use anyhow::{Context, Result};
use clap::Parser;
use field::{Driver, Output};
use std::{path::PathBuf, thread, time::Duration};

#[derive(Parser)]
struct Args {
    /// A run's directory, or a host's data directory.
    dir: PathBuf,
    stream: String,
    /// What the lamp shows while the stream is not live [default: its value in the run's --safe].
    safe: Option<String>,
    /// How old a value may be, if that is less than the run's --max-age-ms.
    #[arg(long)]
    stall_ms: Option<u64>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut driver = Driver::open(&args.dir)?;
    let stream = driver.listen(&args.stream)?;
    // With standbys, the same program on the other host then takes the lamp over as it is.
    driver.wire(stream, "lamp")?;
    let signal = driver.stream_signal(stream).clone();
    let given = args.safe.map(|text| signal.column.kind.parse(&text)).transpose()?;
    let safe =
        given.or(signal.safe).context("the stream needs a safe value: give the run --safe")?;
    let limit = args.stall_ms.map_or(Duration::MAX, Duration::from_millis);
    let show = |(bits, why)| println!("{} ({why})", signal.column.kind.format(bits));
    // As a real lamp is when it is powered up.
    let mut lit = (safe, "safe");
    show(lit);
    loop {
        let sampled = driver.sample();
        let margin = match driver.output(stream) {
            Output::Live { born, until, .. } => (until - born).saturating_sub(limit),
            _ => Duration::ZERO,
        };
        if sampled.is_err() {
            driver.put_out();
        }
        // Asking just before lighting is what keeps a pause of this very process safe.
        if let Some(output) = driver.due(stream, margin) {
            let shown = match output {
                Output::Live { bits, .. } => (bits, "live"),
                _ => (safe, "safe"),
            };
            if std::mem::replace(&mut lit, shown) != shown {
                show(shown);
            }
            driver.acknowledge(stream, output)?;
        }
        sampled?;
        thread::sleep(Duration::from_millis(2));
    }
}
