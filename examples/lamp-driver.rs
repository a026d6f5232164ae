//! Drives one lamp from one stream, and shows a declared safe value whenever the stream is not live.
//!
//!     cargo run --release --example lamp-driver -- run west_home Red
//!
//! A stalled stream's last value may be a green that is no longer true, so the choice to fall back
//! belongs to the device at the edge. The safe value goes only to the lamp, never into the stream,
//! which carries on at its next index. Here the lamp is stdout, with one line for each change.

use anyhow::Result;
use clap::Parser;
use client::watch::{Event, Options, Start, Watch};
use deploy::Cluster;
use std::{path::PathBuf, time::Duration};

#[derive(Parser)]
struct Args {
    /// A run's directory, or a client bundle.
    dir: PathBuf,
    stream: String,
    /// What the lamp shows while the stream is not live.
    safe: String,
    /// How long a value stays good.
    #[arg(long, default_value_t = 300)]
    stall_ms: u64,
}

struct Lamp {
    safe: String,
    /// The stream's value, if that is what is shown.
    live: Option<String>,
}

impl Lamp {
    fn show(&mut self, value: String, tick: u64) {
        if self.live.as_ref() != Some(&value) {
            println!("{value} (tick {tick})");
            self.live = Some(value);
        }
    }

    fn fall_back(&mut self, why: &str) {
        println!("{} (safe: {why})", self.safe);
        self.live = None;
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut lamp = Lamp { safe: args.safe.clone(), live: None };
    lamp.fall_back("starting");
    let outcome = drive(&mut lamp, &args);
    lamp.fall_back("ended");
    outcome
}

fn drive(lamp: &mut Lamp, args: &Args) -> Result<()> {
    let cluster = Cluster::open(&args.dir)?;
    let stream = client::find_stream(&cluster.manifest, &args.stream)?;
    let kind = &cluster.manifest.streams[stream as usize].column.kind;
    kind.parse(&args.safe)?;

    let stall_after = Duration::from_millis(args.stall_ms);
    let options =
        Options { streams: vec![args.stream.clone()], from: Start::Latest, to: None, stall_after };
    let mut watch = Watch::new(&cluster, &options)?;
    // What is read while catching up may be old. Only a value that comes after that is known to be new.
    let mut caught_up = false;
    while let Some(events) = watch.poll()? {
        for event in events {
            match event {
                Event::Values { first, values, behind, .. } => {
                    if let Some((tick, bits)) = (first..).zip(values).last().filter(|_| caught_up) {
                        lamp.show(kind.format(bits), tick);
                    }
                    caught_up = behind == 0;
                }
                Event::Stalled { tick, .. } => {
                    caught_up = false;
                    lamp.fall_back(&format!("waiting for tick {tick}"));
                }
                Event::Resumed { .. } | Event::Stopped { .. } => {}
            }
        }
    }
    Ok(())
}
