//! Wires the driven inputs and their lamps to one Modbus device, keeps a `lockstep modbus` running
//! for each instance, and records what the device sees of them.

use super::trains::Trains;
use super::{Clients, lock};
use crate::Result;
use crate::driven::lamp_values;
use crate::record::{self, Event, Time, TrackEvent};
use remote_io::{Access, Device, Limits, Table};
use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{self, File};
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
/// A write leaves out the lamps of controllers that the other host leads, so each controller may add
/// to a device's cycle. The lamps of so many share a port, and so a cycle.
const CONTROLLERS_A_PORT: u32 = 32;
/// The `timeout_ms` of the lamps.
const TIMEOUT_MS: u64 = 60;
/// What the gateways said.
const LOG: &str = "gateways.log";

struct Gateway {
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
    let device = Device::new(Limits::default())?;
    let stalls = device.watch_stalls(Duration::from_millis(TIMEOUT_MS));
    let instances: &[_] =
        if manifest.standbys.is_empty() { &["home"] } else { &["home", "standby"] };
    // Each controller's lamps are neighbours.
    let mut coils = Vec::from_iter(0..driven.streams.len());
    coils.sort_by_key(|&lamp| manifest.streams[driven.streams[lamp]].controller);
    let gateways = instances.iter().map(|it| Gateway::new(clients, &device, &coils, it));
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
        trains.advance(record, &device, &lock(&clients.committed), &mut events);
        let accesses = device.take_record();
        let (now, clock) = (record.now(), field::since_boot());
        let time = |at| now.saturating_sub(clock.saturating_sub(at).as_micros() as Time);
        events.extend(stalls.try_iter().map(|it| TrackEvent::Stall(time(it.start)..time(it.end))));
        for access in accesses {
            let at = time(access.at);
            let number = gateways.iter().position(|it| it.ports.contains(&access.port));
            let number = number.expect("each port is a gateway's");
            if access.is_write {
                let port = ports.entry(access.port).or_default();
                events.extend(changes(&access, (at, number), port, &coils, &mut lamps));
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
        let retry_since = (last != Some(write.connection)).then_some(port.answered);
        let has_changed = std::mem::replace(&mut lamps[lamp].is_lit, is_lit) != is_lit;
        has_changed.then_some(TrackEvent::Lamp { at, gateway, lamp, is_lit, retry_since })
    })
}

impl Gateway {
    /// Input n is the device's discrete input n. `coils` has each coil's lamp.
    fn new(clients: &Clients, device: &Device, coils: &[usize], instance: &str) -> Result<Self> {
        let (Clients { record, manifest, driven, .. }, address) = (clients, device.listen(0)?);
        let mut map =
            String::from("signal,device,table,address,on,answer_ms,timeout_ms,watchdog_ms\n");
        for (number, &input) in driven.inputs.iter().enumerate() {
            map += &format!(
                "{},{address},discrete,{number},,1,250,\n",
                manifest.inputs[input].column.name
            );
        }
        // The longest that the gateway accepts.
        let oldest = driven.streams.iter().filter_map(|&it| clients.lives_ms.get(it)).min();
        let watchdog = oldest.map_or(0, |life| life.saturating_sub(1)).min(60_000);
        let mut addresses = BTreeMap::new();
        for (number, &stream) in driven.streams.iter().enumerate() {
            let trace::Column { name, kind } = &manifest.streams[stream].column;
            let [_, lit] = lamp_values(kind).expect("it was chosen as a lamp");
            let address =
                match addresses.entry(manifest.streams[stream].controller / CONTROLLERS_A_PORT) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => *new.insert(device.listen(0)?),
                };
            let coil = coils.iter().position(|&it| it == number).expect("each lamp has a coil");
            map += &format!("{name},{address},coil,{coil},{lit},1,{TIMEOUT_MS},{watchdog}\n");
        }
        let ports = addresses.into_values().chain([address]).map(|it| it.port()).collect();
        let path = record.dir.join(format!("map-{instance}.csv"));
        fs::write(&path, map)?;
        let arguments = vec![
            format!("--map={}", path.display()),
            format!("--instance={instance}"),
            format!("--parent={}", std::process::id()),
        ];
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
