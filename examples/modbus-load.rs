//! Plays the remote I/O of a generated `telemetry` railway, and times a gateway from the devices' side.
//! `scripts/bench-modbus` runs it.
//!
//! Each section has 16 inputs and 5 coils, on a port of its own, since a unit has the lamps of one controller.
//! Trains come and go on all tracks, and the coil for
//! `occupied_N` shows how long that takes to come back.

use anyhow::{Result, ensure};
use clap::Parser;
use field::since_boot;
use remote_io::{Access, Device, Limits, Table};
use std::fmt::Write;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

const COUNTERS: usize = 14;
const REGISTERS: usize = 1 + 2 * COUNTERS;
const ASPECTS: [&str; 4] = ["Red", "Yellow", "DoubleYellow", "Green"];
const COILS: usize = 1 + ASPECTS.len();
/// The time for which a track is clear, and then occupied. It is no multiple of a tick.
const HALF_ROUND: Duration = Duration::from_millis(503);

#[derive(Parser)]
struct Args {
    /// Where to write the map, once the devices listen.
    map: PathBuf,
    #[arg(long)]
    sections: usize,
    #[arg(long)]
    devices: usize,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let each = args.sections / args.devices;
    ensure!(each * args.devices == args.sections, "the devices must share the sections evenly");
    let mut map =
        "device,signal,table,address,type,order,on,answer_ms,timeout_ms,watchdog_ms,route\n"
            .to_string();
    let mut devices = Vec::new();
    for first in (0..args.sections).step_by(each) {
        let device = Device::new(Limits::default())?;
        for (place, n) in (first..first + each).enumerate() {
            let address = device.listen(0)?;
            writeln!(map, "{address},,,,,,,1,100,200,direct")?;
            let (register, coil) = (place * REGISTERS, place * COILS);
            writeln!(map, "{address},track_{n},discrete,{place}")?;
            writeln!(map, "{address},speed_{n},input,{register}")?;
            for (part, at) in (0..COUNTERS).zip((register + 1..).step_by(2)) {
                writeln!(map, "{address},train_{n}[{part}],input,{at},i32,ABCD")?;
            }
            writeln!(map, "{address},occupied_{n},coil,{coil}")?;
            for (aspect, at) in ASPECTS.iter().zip(coil + 1..) {
                writeln!(map, "{address},aspect_{n},coil,{at},,,{aspect}")?;
            }
        }
        devices.push(device);
    }
    let draft = args.map.with_extension("draft");
    std::fs::write(&draft, &map)?;
    std::fs::rename(draft, &args.map)?;

    while devices[0].take_record().is_empty() {
        sleep(Duration::from_millis(1));
    }
    let began = since_boot();
    for device in &devices {
        while device.take_record().is_empty() {
            sleep(Duration::from_millis(1));
        }
    }
    let (points, waited) =
        (map.lines().count() - 1 - args.sections, (since_boot() - began).as_millis());
    println!("{points} points on {} servers: all were asked within {waited} ms", devices.len());
    sleep(4 * HALF_ROUND);

    let (mut reactions, mut gaps, mut missed) = (Vec::new(), Vec::new(), 0);
    let end = since_boot() + Duration::from_secs(args.seconds);
    while since_boot() < end {
        devices.iter().for_each(|device| device.set(Table::Discrete.at(0), &vec![0; each]));
        sleep(HALF_ROUND);
        let enter = |device: &Device| {
            device.take_record();
            device.set(Table::Discrete.at(0), &vec![1; each]);
            since_boot()
        };
        let entered = Vec::from_iter(devices.iter().map(enter));
        sleep(HALF_ROUND);
        for (device, entered) in devices.iter().zip(entered) {
            let (writes, reads): (Vec<_>, Vec<_>) =
                device.take_record().into_iter().partition(|access| access.is_write);
            let scans = Vec::from_iter(reads.iter().filter(|it| it.first == Table::Discrete.at(0)));
            gaps.extend(scans.windows(2).map(|pair| pair[1].at - pair[0].at));
            for coil in (0..each).map(|place| Table::Coil.at((place * COILS) as u16)) {
                let shows = |write: &&Access| write.word(coil) == Some(1);
                match writes.iter().find(shows) {
                    Some(write) => reactions.push(write.at.saturating_sub(entered)),
                    None => missed += 1,
                }
            }
        }
    }
    report("from one scan to the next", gaps);
    report("from a track to its coil", reactions);
    println!("trains that never showed: {missed}");
    Ok(())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let at = |percent: usize| times.get(times.len().saturating_sub(1) * percent / 100);
    let [median, p99, worst] =
        [50, 99, 100].map(|it| at(it).map_or(f64::NAN, |it| it.as_secs_f64() * 1e3));
    println!("{what}: p50 {median:.1} ms, p99 {p99:.1} ms, worst {worst:.1} ms");
}
