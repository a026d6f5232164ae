//! Trains that obey the signals of a generated railway, and whose track circuits drive those signals.
//!
//!     lockstep generate line --controllers 24 --out rail
//!     lockstep run rail/model.lus --placement rail/placement.csv --field '*' --safe rail/safe.csv --dir run &
//!     cargo run --release --example trains -- run --seconds 60
//!
//! The line is a circle of 200 m sections, each with a signal at its start. Pause or kill any node,
//! and the signals that depend on it go to red and their trains stop.

use anyhow::{Result, ensure};
use clap::Parser;
use field::{Driver, Input, Output, Scan, Stream};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const SCAN: Duration = Duration::from_millis(10);
const SECTION_METRES: f64 = 200.0;
const TRAIN_METRES: f64 = 80.0;
const SECTIONS_PER_TRAIN: usize = 4;
/// How far before a signal a train means to stop.
const MARGIN_METRES: f64 = 10.0;
/// In m/s^2.
const ACCELERATION: f64 = 2.0;
const SERVICE_BRAKE: f64 = 2.0;
const EMERGENCY_BRAKE: f64 = 4.0;

#[derive(Parser)]
struct Args {
    /// A run's directory.
    dir: PathBuf,
    /// How long the trains run [default: until Ctrl-C].
    #[arg(long)]
    seconds: Option<u64>,
}

struct Section {
    track: Input,
    speed: Input,
    aspect: Stream,
}

struct Train {
    /// From the start of section 0, over all laps.
    nose_metres: f64,
    metres_a_second: f64,
}

#[derive(Default)]
struct Tally {
    signals_passed: u64,
    passed_at_red: u64,
    falls_to_safe: u64,
}

impl Train {
    /// `is_red` is asked about the signal at the start of a section.
    fn advance(&mut self, seconds: f64, is_red: impl Fn(usize) -> bool, tally: &mut Tally) {
        let next = section_at(self.nose_metres) + 1;
        let stop = if is_red(next) { next } else { next + 1 };
        let room = (stop as f64 * SECTION_METRES - MARGIN_METRES - self.nose_metres).max(0.0);
        let (speed, wanted) = (self.metres_a_second, (2.0 * SERVICE_BRAKE * room).sqrt());
        self.metres_a_second =
            wanted.clamp(speed - EMERGENCY_BRAKE * seconds, speed + ACCELERATION * seconds);
        self.nose_metres += self.metres_a_second * seconds;
        if section_at(self.nose_metres) >= next {
            tally.signals_passed += 1;
            tally.passed_at_red += u64::from(stop == next);
        }
    }
}

fn section_at(metres: f64) -> usize {
    (metres / SECTION_METRES) as usize
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut driver = Driver::open(&args.dir)?;
    driver.only_watch();
    let mut line = Vec::new();
    for number in 0..driver.inputs("track_*")?.len() {
        line.push(Section {
            track: driver.input(&format!("track_{number}"))?,
            speed: driver.input(&format!("speed_{number}"))?,
            aspect: driver.listen(&format!("aspect_{number}"))?,
        });
    }
    let red = driver.stream_signal(line[0].aspect).column.kind.parse("Red")?;
    let train = |section: usize| Train {
        nose_metres: (section + 1) as f64 * SECTION_METRES - MARGIN_METRES,
        metres_a_second: 0.0,
    };
    let mut trains = Vec::from_iter((0..line.len()).step_by(SECTIONS_PER_TRAIN).map(train));
    let (mut tally, mut was_live) = (Tally::default(), std::collections::HashSet::new());

    let (began, mut last) = (Instant::now(), Instant::now());
    while args.seconds.is_none_or(|seconds| began.elapsed().as_secs() < seconds) {
        let mut scan = Scan::begin();
        let mut occupants = vec![None; line.len()];
        for (number, train) in trains.iter().enumerate() {
            for end in [train.nose_metres, train.nose_metres - TRAIN_METRES] {
                let section = section_at(end) % line.len();
                let other = occupants[section].replace(number);
                ensure!(other.is_none_or(|it| it == number), "two trains are in section {section}");
            }
        }
        for (section, occupant) in line.iter().zip(occupants) {
            scan.set(section.track, occupant.is_some().into());
            let kmh = occupant.map_or(0.0, |train| trains[train].metres_a_second * 3.6);
            scan.set(section.speed, kmh as u64);
        }
        driver.write(&scan)?;

        std::thread::sleep(SCAN);
        driver.poll(|stream, output| match output {
            Output::Live { .. } => drop(was_live.insert(stream)),
            _ => tally.falls_to_safe += u64::from(was_live.remove(&stream)),
        })?;
        // A dark signal counts as red.
        let is_red = |section: usize| {
            driver.output(line[section % line.len()].aspect).bits().is_none_or(|it| it == red)
        };
        // Trains do not jump ahead after a pause of this process.
        let seconds = std::mem::replace(&mut last, Instant::now()).elapsed().min(5 * SCAN);
        trains.iter_mut().for_each(|it| it.advance(seconds.as_secs_f64(), is_red, &mut tally));
    }
    let Tally { signals_passed, passed_at_red, falls_to_safe } = tally;
    println!(
        "{} trains passed {signals_passed} signals, {passed_at_red} at red; lamps fell to their safe value {falls_to_safe} times",
        trains.len()
    );
    Ok(())
}
