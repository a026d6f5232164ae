//! Simulates a railway with standbys and drivers on small machines, and prints what the standbys' reports
//! cost in datagrams.

use anyhow::Result;
use clap::{Parser, ValueEnum};
use port::NodeId;
use protocol::field::Declared;
use railway::{Kind, Railway};
use sim::{MILLISECOND, SECOND, check};
use small_machines::{Hardware, Site, Trial, one_core_hosts};

const SCAN_MS: u64 = 20;
const WARM_UP_MS: u64 = 4_000;
/// A track is occupied for a quarter of this time.
const HEADWAY_MS: u64 = 8_000;

#[derive(Parser)]
struct Args {
    kind: Kind,
    tracks: Tracks,
    #[arg(long, default_value_t = 640)]
    controllers: usize,
    #[arg(long, default_value_t = 64)]
    hosts: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Tracks {
    /// Trains pass, but no input has a safe value, so nothing is reported.
    Uncounted,
    Empty,
    Busy,
    /// Every standby's sensors are stuck at occupied, so each leader asks as often as it can.
    Stuck,
}

fn main() -> Result<()> {
    let Args { kind, tracks, controllers, hosts, seed } = Args::parse();
    let railway = Railway::new(kind, controllers, seed)?;
    let trial = Trial {
        model: &railway.model(),
        placement: &railway.placement(),
        hosts: &one_core_hosts(hosts, 1.0),
        options: Default::default(),
        hardware: Hardware::QUIET,
        seed,
    };
    let mut site = Site::new(&trial, trial.plan()?)?;
    let is_track =
        Vec::from_iter(site.model.inputs().iter().map(|it| it.name.starts_with("track")));
    site.cluster.declare(|input| {
        let is_field = is_track[input as usize];
        let safe = (is_field && tracks != Tracks::Uncounted).then_some(1);
        Declared { is_field, safe, ..Declared::default() }
    });
    let instances =
        (0..controllers as u32).flat_map(|it| [NodeId::Controller(it), NodeId::Standby(it)]);
    let mut drivers = Vec::from_iter(instances.map(|it| (it, site.cluster.driver(it, 0))));
    let mut before = Vec::new();
    for ms in (0..WARM_UP_MS + HEADWAY_MS).step_by(SCAN_MS as usize) {
        if ms == WARM_UP_MS {
            before = site.datagrams();
        }
        for (instance, driver) in &mut drivers {
            let is_occupied = |input: u32| match tracks {
                Tracks::Empty => false,
                Tracks::Stuck => instance.is_standby(),
                _ => (ms + u64::from(input) * 7_919) % HEADWAY_MS < HEADWAY_MS / 4,
            };
            driver.scan(site.cluster.now_ns(), |input| Some(is_occupied(input).into()));
        }
        site.cluster.run_for(SCAN_MS * MILLISECOND)?;
    }
    let per_second = |(after, before)| (after - before) * SECOND / (HEADWAY_MS * MILLISECOND);
    let rates: Vec<u64> = site.datagrams().into_iter().zip(before).map(per_second).collect();
    let hertz = site.cluster.saved().outputs.iter().map(|it| it.rate_hz(WARM_UP_MS * MILLISECOND));
    println!(
        "{kind}, {tracks:?}: datagrams a second, {} at the mean host and {} at the busiest; {:.1} Hz",
        rates.iter().sum::<u64>() / hosts as u64,
        rates.iter().max().unwrap_or(&0),
        hertz.fold(f64::MAX, f64::min),
    );
    Ok(check::equals_reference(&site.cluster, &site.model)?)
}
