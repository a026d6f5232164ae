//! Drives some inputs through `lockstep field`, and records its scans and the lamps that depend on
//! them. Each change of an input is a stop that is pressed, whatever is down at that moment.

use super::Clients;
use crate::Result;
use crate::record::{self, Event};
use rand::prelude::*;
use rustix::time::{ClockId, clock_gettime};
use std::io::{self, BufWriter, ErrorKind::WouldBlock, Read, Write};
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::{thread, time::Duration};
use trace::{Column, Kind};

const TURN: Duration = Duration::from_millis(10);
/// The mean number of scans between two changes. An input of few values must not soon come back to
/// one, or an old reading could pass for a new one.
const SCANS_A_STEP: u32 = 4;
const SCANS_A_FLIP: u32 = 150;
/// A number counts through this many values at most.
const SPAN: i128 = 1_000;

/// Starts another driver whenever one ends.
pub fn run(clients: &Clients, seed: u64) -> Result<()> {
    let Clients { record, manifest, driven, .. } = clients;
    let columns = Vec::from_iter(driven.inputs.iter().map(|&it| &manifest.inputs[it].column));
    let lamps = Vec::from_iter(driven.streams.iter().map(|&it| &manifest.streams[it].column.name));
    let mut sensors = Sensors {
        values: columns.iter().map(|it| it.kind.zero()).collect(),
        columns,
        rng: StdRng::seed_from_u64(seed),
    };
    let mut out = BufWriter::new(record.compressed(record::FIELD)?);
    while !clients.is_ending.load(SeqCst) {
        let mut command = clients.program.command("field", &lamps);
        let mut child = command.stdin(Stdio::piped()).spawn()?;
        writeln!(out, "+")?;
        *net::lock(&clients.drivers) = vec![Some(child.id())];
        let outcome = converse(clients, &mut child, &mut sensors, &mut out);
        net::lock(&clients.drivers).clear();
        child.kill()?;
        let ended = child.wait_with_output()?;
        outcome?;
        if ended.status.code().is_some() || !ended.stderr.is_empty() {
            let message = format!("field: {}", String::from_utf8_lossy(&ended.stderr).trim());
            record.note(&Event::Crash { at: record.now(), message })?;
            thread::sleep(100 * TURN);
        }
    }
    out.into_inner().map_err(|error| error.into_error())?.finish()?;
    Ok(())
}

struct Sensors<'a> {
    columns: Vec<&'a Column>,
    values: Vec<u64>,
    rng: StdRng,
}

impl Sensors<'_> {
    fn scan(&mut self) -> Vec<u8> {
        let mut fields = vec![format!("\"@taken_ms\": {}", now() / 1_000)];
        for (Column { name, kind }, bits) in self.columns.iter().zip(&mut self.values) {
            let (next, count) = step(kind, *bits);
            if self.rng.random_ratio(1, if count < 50 { SCANS_A_FLIP } else { SCANS_A_STEP }) {
                *bits = next;
            }
            let quote = if matches!(kind, Kind::Enum(_)) { "\"" } else { "" };
            fields.push(format!("\"{name}\": {quote}{}{quote}", kind.format(*bits)));
        }
        format!("{{{}}}\n", fields.join(", ")).into()
    }
}

/// The next value in a cycle, and that cycle's length.
fn step(kind: &Kind, bits: u64) -> (u64, i128) {
    match *kind {
        Kind::Bool => (bits ^ 1, 2),
        Kind::Enum(ref names) => ((bits + 1) % names.len() as u64, names.len() as i128),
        Kind::Real => (((f64::from_bits(bits) + 1.0) % SPAN as f64).to_bits(), SPAN),
        Kind::Int { min, max } => {
            let zero = 0.clamp(min, max);
            let (least, most) = (min.max(zero - SPAN / 2), max.min(zero + SPAN / 2));
            (
                if bits == most as u64 { least as u64 } else { bits.wrapping_add(1) },
                most - least + 1,
            )
        }
    }
}

fn converse(
    clients: &Clients,
    child: &mut Child,
    sensors: &mut Sensors,
    out: &mut impl Write,
) -> io::Result<()> {
    let (mut scans, mut lamps) =
        child.stdin.take().zip(child.stdout.take()).expect("both are piped");
    rustix::io::ioctl_fionbio(&scans, true)?;
    rustix::io::ioctl_fionbio(&lamps, true)?;
    let (mut unsent, mut heard, mut quiet) = (Vec::new(), Vec::new(), now());
    while !clients.is_ending.load(SeqCst) {
        if unsent.is_empty() {
            unsent = sensors.scan();
        }
        // A full pipe and a dead driver both take nothing.
        unsent.drain(..scans.write(&unsent).unwrap_or(0));
        if unsent.is_empty() {
            write!(out, ">{}", now())?;
            sensors.values.iter().try_for_each(|bits| write!(out, " {bits}"))?;
            writeln!(out)?;
        }
        let (asked, has_ended) = match (now(), lamps.read_to_end(&mut heard)) {
            (_, Err(error)) if error.kind() != WouldBlock => return Err(error),
            (asked, read) => (asked, read.is_ok()),
        };
        if let Some(last) = heard.iter().rposition(|&byte| byte == b'\n') {
            writeln!(out, "@{quiet}")?;
            out.write_all(heard.drain(..=last).as_slice())?;
        }
        if has_ended {
            break;
        }
        quiet = if heard.is_empty() { asked } else { quiet };
        thread::sleep(TURN);
    }
    // It must not see the end of its scans before it is killed.
    child.kill()
}

/// In microseconds, on the clock of `until_ms`.
fn now() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}
