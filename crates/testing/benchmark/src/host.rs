//! One host: `lockstep host`, a `lockstep field` with the host's sensors and lamps, and their record.

use crate::observer::{Observer, is_echo};
use crate::program::Process;
use crate::record::{self, Entry, Record, await_multiple, now_ms};
use crate::sensors::{SCAN_MS, Sensors, TAKEN};
use crate::trial::{SafeSignals, Trial};
use crate::usage::Meter;
use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{ChildStdin, ChildStdout, Stdio};
use std::sync::Mutex;
use std::time::Duration;

/// The sensors and streams of the controllers that a host runs or stands by for.
#[derive(Default)]
pub struct Wiring {
    sensors: Sensors,
    /// Each with whether it is a lamp.
    streams: Vec<(String, bool)>,
}

/// The wiring of each of these hosts.
pub fn wire(trial: &Trial, hosts: &[&str]) -> Result<Vec<Wiring>> {
    let (status, safe) = (trial.status()?, SafeSignals::read(&trial.dir)?);
    let mut instances = HashMap::<_, Vec<_>>::new();
    for node in &status.nodes {
        let places = instances.entry(node.name.trim_end_matches("+standby")).or_default();
        places.extend(hosts.iter().position(|it| *it == node.host));
    }
    let placement = csv::Reader::from_path(trial.dir.join("placement.csv"))?.into_deserialize();
    let placement = placement.collect::<Result<HashMap<String, String>, _>>()?;
    let places_of = |column: &str| {
        let variable = column.split(['[', '.']).next().unwrap_or(column);
        // A block has one row, and this stream comes from the block of its section's signal.
        let variable = variable.replace("confirmed_", "aspect_");
        let controller = placement.get(column).or(placement.get(&variable));
        let places = controller.and_then(|it| instances.get(it.as_str()));
        places.with_context(|| format!("the placement has no row for `{column}`"))
    };

    let mut wirings = Vec::from_iter(hosts.iter().map(|_| Wiring::default()));
    for name in status.streams.iter().map(|it| &it.name).filter(|it| safe.has(it) || is_echo(it)) {
        for &place in places_of(name)? {
            wirings[place].streams.push((name.clone(), safe.has(name)));
        }
    }
    for (name, readings) in Sensors::all(trial)?.0 {
        for &place in places_of(&name)? {
            wirings[place].sensors.0.push((name.clone(), readings.clone()));
        }
    }
    Ok(wirings)
}

/// The file that lists the processes to kill for a host to die whole, while its record goes on.
pub fn pid_file(trial: &Trial, name: &str) -> PathBuf {
    trial.data.join(format!("{name}.pids"))
}

/// Runs a host until it is stopped or killed.
pub fn run(trial: &Trial, name: &str, wiring: &Wiring) -> Result<()> {
    let (data, log_path) = (trial.data.join(name), trial.records.join(format!("{name}.log")));
    let log = File::options().create(true).append(true).open(&log_path)?;
    let failed = |what| format!("the {what} of {name} has failed: see {}", log_path.display());
    let mut command = trial.command("host");
    command.arg(trial.dir.join("bundles/hosts").join(name)).arg("--data").arg(&data);
    let mut host = Process::spawn(command.stdout(log.try_clone()?).stderr(log.try_clone()?))?;

    let field = || {
        let mut command = trial.command("field");
        command.arg("--dir").arg(&data);
        command
    };
    let is_timed = String::from_utf8(field().arg("--help").output()?.stdout)?.contains(TAKEN);
    let (mut driver, mut pipes) = (None, None);
    if !wiring.sensors.0.is_empty() || !wiring.streams.is_empty() {
        // A driver with nothing to do succeeds as soon as the host has started.
        while !field().output()?.status.success() {
            ensure!(host.child.try_wait()?.is_none(), failed("supervisor"));
            std::thread::sleep(Duration::from_millis(100));
        }
        let mut command = field();
        command.args(wiring.streams.iter().map(|it| &it.0));
        command.args(wiring.streams.first().map(|_| "--lamps=lamps"));
        let (mut process, outputs) = Process::piped(command.stdin(Stdio::piped()).stderr(log))?;
        pipes = process.child.stdin.take().zip(Some(outputs));
        driver = Some(process);
    }
    let pids = [&host].into_iter().chain(&driver).map(|it| format!("{}\n", it.child.id()));
    fs::write(pid_file(trial, name), String::from_iter(pids))?;

    let (record, setup) = (Record::create(trial, name)?, &trial.setup);
    let mut meter = Meter::new(host.child.id(), driver.as_ref().map(|it| it.child.id()));
    let observer = &Mutex::new(Observer::new(name, &wiring.streams, setup.max_age_ms, setup.seed));
    let ended = std::thread::scope(|scope| {
        // The driver's end, on any way out of here, ends both threads.
        let mut driver = driver;
        let reader = pipes.map(|(scans, outputs)| {
            scope.spawn(|| scan(scans, (&wiring.sensors, is_timed), observer));
            scope.spawn(|| observe(outputs, observer))
        });
        let has_failed = |status: std::process::ExitStatus| status.code().is_some_and(|it| it != 0);
        loop {
            let second = await_multiple(1_000) - 1;
            let mut entries = observer.lock().unwrap().end_second(second, now_ms());
            if second.is_multiple_of(2) {
                let (time, usage) = (now_ms(), meter.sample());
                entries.push(Entry::Usage { host: name.into(), time, usage });
            }
            record.write(entries)?;
            if let Some(driver) = &mut driver {
                ensure!(!driver.child.try_wait()?.is_some_and(has_failed), failed("driver"));
            }
            if let Some(status) = host.child.try_wait()? {
                fs::remove_file(pid_file(trial, name))?;
                ensure!(!has_failed(status), failed("supervisor"));
                drop(driver);
                reader.map(|it| it.join().expect("the reader panicked")).transpose()?;
                return Ok(second);
            }
        }
    })?;
    record.write(observer.lock().unwrap().end_second(ended + 1, now_ms()))?;
    record.write([Entry::HostEnded { host: name.into(), time: ended * 1_000 }])
}

/// Writes scans until the driver has ended.
fn scan(mut pipe: ChildStdin, (sensors, is_timed): (&Sensors, bool), observer: &Mutex<Observer>) {
    let mut before = None;
    loop {
        let scan = await_multiple(SCAN_MS);
        let taken = Duration::try_from(clock_gettime(ClockId::Boottime)).ok().filter(|_| is_timed);
        observer.lock().unwrap().note_scan(scan, now_ms());
        if pipe.write_all(sensors.line(scan, before.replace(scan), taken).as_bytes()).is_err() {
            return;
        }
    }
}

fn observe(pipe: ChildStdout, observer: &Mutex<Observer>) -> Result<()> {
    let (mut pipe, mut line) = (BufReader::with_capacity(1 << 16, pipe), String::new());
    while pipe.read_line(&mut line)? > 0 && line.ends_with('\n') {
        // In this order, a pause between the two readings can only add to an age.
        let (now, uptime) = (record::now(), Duration::try_from(clock_gettime(ClockId::Boottime))?);
        let [now, booted] = [now, now - uptime].map(|it| it.as_millis() as u64);
        observer.lock().unwrap().read(&line, now, booted)?;
        line.clear();
    }
    observer.lock().unwrap().close(now_ms());
    Ok(())
}
