//! Wires the driven inputs and their lamps to Modbus devices, keeps a `lockstep modbus` running
//! for each instance, and records what the devices see of them.

use super::Clients;
use super::trains::Trains;
use crate::Result;
use crate::record::{self, Event, Time, TrackEvent};
use crate::wiring::{self, TIMEOUT_MS, Wiring};
use net::lock;
use remote_io::{Access, Device, Limits, Table, WATCHDOG};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::{thread, time::Duration};

const TURN: Duration = Duration::from_millis(5);
/// An input fails only 200 ms after its last scan began, less a trigger, and that spans three gaps between
/// reads at most. So a gateway whose last three are shorter than this in all has kept its watch.
const LONGEST_SPAN: Time = 180_000;
/// A gateway with no longer gap between two reads always has a good reading, and sees every train.
const LONGEST_GAP: Time = 60_000;
/// What the gateways said.
const LOG: &str = "gateways.log";

struct Gateway {
    /// One on each device.
    ports: Vec<u16>,
    arguments: Vec<String>,
    child: Option<Child>,
    /// Its last read of the inputs: when, and on which connection.
    last_read: (Time, Option<u64>),
    /// The times of the two reads before that.
    earlier_reads: [Time; 2],
}

#[derive(Clone, Default)]
struct Lamp {
    is_lit: bool,
    /// The last to write it.
    gateway: usize,
    /// For each gateway, the connection of its last write, unless that was the connection's first.
    answered_on: [Option<u64>; 2],
}

/// The writes to one port.
#[derive(Default)]
struct Writes {
    connection: Option<u64>,
    /// When the last two came.
    times: [Time; 2],
    /// When the last but one of the earlier connections came. A time-out ends a connection, so that one had none.
    answered: Time,
}

impl Writes {
    /// Returns whether it is its connection's first.
    fn note(&mut self, connection: u64, at: Time) -> bool {
        let is_first = Some(connection) > self.connection;
        if is_first {
            (self.connection, self.answered) = (Some(connection), self.times[0]);
        }
        self.times = [self.times[1], at];
        is_first
    }
}

pub fn run(clients: &Clients, seed: u64) -> Result<()> {
    let Clients { record, manifest, driven, .. } = clients;
    let homes = Vec::from_iter(manifest.streams.iter().map(|it| it.controller));
    let (wiring, watchdog) =
        (Wiring::new(driven, &homes), Duration::from_millis(driven.watchdog_ms));
    let limits = Limits { units: Wiring::units(), watchdog: Some(watchdog), ..Limits::default() };
    let devices = (0..=wiring.devices()).map(|_| Device::new(limits.clone()));
    let devices = devices.collect::<Result<Vec<_>, _>>()?;
    let stalls = devices[0].watch_stalls(Duration::from_millis(TIMEOUT_MS));
    let instances: &[_] =
        if manifest.standbys.is_empty() { &["home"] } else { &["home", "standby"] };
    let gateways = instances.iter().map(|it| Gateway::new(&devices, it));
    let mut gateways = gateways.collect::<Result<Vec<_>>>()?;
    *lock(&clients.drivers) = vec![None; gateways.len()];
    let mut trains = Trains::new(driven.inputs.len(), seed);
    let (mut events, mut lamps) = (Vec::new(), vec![Lamp::default(); driven.streams.len()]);
    let mut out = BufWriter::new(record.compressed(record::TRACK)?);
    let (mut ports, mut is_last) = (BTreeMap::<u16, Writes>::new(), false);
    while !is_last {
        thread::sleep(TURN);
        is_last = clients.is_ending.load(SeqCst);
        for (number, gateway) in gateways.iter_mut().enumerate() {
            gateway.keep_running(clients, number)?;
        }
        trains.advance(record, &devices[0], &lock(&clients.committed), &mut events);
        let accesses = Vec::from_iter(devices.iter().map(Device::take_record));
        let (now, clock) = (record.now(), field::since_boot());
        let time = |at| now.saturating_sub(clock.saturating_sub(at).as_micros() as Time);
        events.extend(stalls.try_iter().map(|it| TrackEvent::Stall(time(it.start)..time(it.end))));
        for (device, access) in
            (0..).zip(accesses).flat_map(|(at, all)| all.into_iter().map(move |it| (at, it)))
        {
            let at = time(access.at);
            if access.port == WATCHDOG {
                for &lamp in wiring.lamps(device, access.first.unit) {
                    let Lamp { is_lit, gateway, .. } = std::mem::take(&mut lamps[lamp]);
                    let fall =
                        TrackEvent::Lamp { at, gateway, lamp, is_lit: false, retry_since: None };
                    events.extend(is_lit.then_some(fall));
                }
                continue;
            }
            let number = gateways.iter().position(|it| it.ports[device] == access.port);
            let number = number.expect("each port is a gateway's");
            if access.is_write {
                let (port, coils) = (
                    ports.entry(access.port).or_default(),
                    wiring.lamps(device, access.first.unit),
                );
                events.extend(changes(&access, (at, number), port, coils, &mut lamps));
            } else if access.first == Table::Discrete.at(0) {
                events.extend(gateways[number].hear(number, at, Some(access.connection)));
            }
        }
        for (number, gateway) in gateways.iter_mut().enumerate().filter(|_| is_last) {
            events.extend(gateway.hear(number, now, None));
        }
        for event in events.drain(..) {
            serde_json::to_writer(&mut out, &event)?;
            writeln!(out)?;
        }
    }
    lock(&clients.drivers).clear();
    out.into_inner().map_err(|error| error.into_error())?.finish()?;
    Ok(())
}

/// The lamps that a write turns on or off.
fn changes(
    write: &Access,
    (at, gateway): (Time, usize),
    port: &mut Writes,
    coils: &[usize],
    lamps: &mut [Lamp],
) -> impl Iterator<Item = TrackEvent> {
    let answered_on = Some(write.connection).filter(|&it| !port.note(it, at));
    let written = coils[usize::from(write.first.address)..]
        .iter()
        .copied()
        .zip(write.words.iter().map(|&it| it != 0));
    written.filter_map(move |(lamp, is_lit)| {
        let last = std::mem::replace(&mut lamps[lamp].answered_on[gateway], answered_on);
        lamps[lamp].gateway = gateway;
        let retry_since = (last != Some(write.connection)).then_some(port.answered);
        let has_changed = std::mem::replace(&mut lamps[lamp].is_lit, is_lit) != is_lit;
        has_changed.then_some(TrackEvent::Lamp { at, gateway, lamp, is_lit, retry_since })
    })
}

impl Gateway {
    fn new(devices: &[Device], instance: &str) -> Result<Self> {
        let addresses = devices.iter().map(|it| it.listen(0)).collect::<Result<Vec<_>, _>>()?;
        let reach =
            (0..).zip(&addresses).map(|(at, it)| format!("--reach={}={it}", wiring::name(at)));
        let own = [format!("--instance={instance}"), format!("--parent={}", std::process::id())];
        let (arguments, ports) =
            (reach.chain(own).collect(), addresses.iter().map(|it| it.port()).collect());
        Ok(Self { ports, arguments, child: None, last_read: (0, None), earlier_reads: [0; 2] })
    }

    fn keep_running(&mut self, clients: &Clients, number: usize) -> Result<()> {
        // No signal is sent to an id that has been given up.
        let (record, mut drivers) = (clients.record, lock(&clients.drivers));
        if let Some(child) = &mut self.child {
            let Some(status) = child.try_wait()? else { return Ok(()) };
            if status.code().is_some() {
                let message = format!("modbus ended with {status}; see {LOG}");
                record.note(&Event::Crash { at: record.now(), message })?;
            }
        }
        let log = File::options().create(true).append(true).open(record.dir.join(LOG))?;
        let mut command = clients.program.command("modbus", &self.arguments);
        let child = self.child.insert(command.stdout(Stdio::null()).stderr(log).spawn()?);
        drivers[number] = Some(child.id());
        Ok(())
    }

    /// A new connection is a lapse however quickly it came, since the process may be new.
    fn hear(&mut self, gateway: usize, to: Time, connection: Option<u64>) -> Option<TrackEvent> {
        let (from, last) = std::mem::replace(&mut self.last_read, (to, connection));
        let has_lapsed =
            to.saturating_sub(from) > LONGEST_GAP || connection.is_some_and(|it| Some(it) != last);
        let [earliest, earlier] = self.earlier_reads;
        self.earlier_reads = [earlier, from];
        let may_break = to.saturating_sub(earliest) > LONGEST_SPAN || connection != last;
        has_lapsed.then_some(TrackEvent::Lapse { gateway, from, to, may_break })
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
