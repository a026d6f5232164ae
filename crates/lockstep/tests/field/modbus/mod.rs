//! `lockstep modbus`, against a server that shares no code with it.

mod bad_bits;
mod changes;
mod crowds;
mod deadlines;
mod devices;
mod handovers;
mod heads;
mod holds;
mod lost_writes;
mod maps;
mod ordinary;
mod pairs;
mod random;
mod records;
mod rivals;
mod sound_machines;
mod timing;
mod units;
mod veterans;
mod watchdogs;

use crate::support::{Background, Sandbox, eventually, signal};
use crate::{DECLARED, RUN, sandbox};
use remote_io::{Access, Delays, Device, Fault, Limits, Place, Table};
use rustix::process::Signal;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// Where [`STATION`] has them. The track relay is up while the track is clear.
const CLEAR: Place = Table::Discrete.at(3);
const RED: Place = Table::Coil.at(0);
const GREEN: Place = Table::Coil.at(1);
const STATION: &str = "signal,table,address,on
track,discrete,3,false
aspect,coil,0,Red
aspect,coil,1,Green";

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A run with all of these variables on one controller.
fn hut(model: &str, variables: &str, safe: &str, options: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    let rows = String::from_iter(variables.split(' ').map(|name| format!("{name},hut\n")));
    site.write("model.lus", model);
    site.write("placement.csv", &format!("signal,controller\n{rows}"));
    site.write("safe.csv", &format!("signal,value\n{safe}\n"));
    let run = site.spawn(&format!("{RUN} --safe safe.csv {options}"));
    await_start(&site);
    (site, run)
}

/// Both lamps are lit while `a` is false. Their planned ages are 80 and 94 ms.
fn near_and_far() -> Sandbox {
    let site = Sandbox::new();
    site.write(
        "model.lus",
        "node main(a: bool) returns (near, far: bool); let near = not a; far = false -> pre near; tel",
    );
    site.write("placement.csv", "signal,controller\na,hut\nnear,hut\nfar,post\n");
    site.write("safe.csv", "signal,value\nnear,false\nfar,false\n");
    site
}

pub fn await_start(site: &Sandbox) {
    crate::await_catalogue(site, "run");
}

/// Gives their ids, from one look at the run: two instances swap their names when the lead moves.
pub fn pause(site: &Sandbox, names: [&str; 2]) -> [u32; 2] {
    let pids = eventually("both are up", || {
        let status = site.status()?;
        let pid = |name| {
            status["nodes"].as_array()?.iter().find(|it| it["name"] == name)?["pid"].as_u64()
        };
        Some([pid(names[0])? as u32, pid(names[1])? as u32])
    });
    pids.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    pids
}

/// It refuses connections, and no other test is given it while the socket is kept.
fn reserve_port() -> (u16, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    (socket.local_addr().unwrap().port(), socket)
}

fn start(port: u16) -> Device {
    let device = Device::new(Limits { addresses: 100, ..Limits::default() }).unwrap();
    device.listen(port).unwrap();
    device
}

fn device(limits: Limits) -> (Device, SocketAddr) {
    let device = Device::new(limits).unwrap();
    let address = device.listen(0).unwrap();
    (device, address)
}

/// The times of a device that has room for a busy machine, and that fit the default age limit.
const TIMES: &str = "1,150,290";
/// Several units must time out within the lease.
const TIMES_OF_UNITS: &str = "1,60,290";

/// Gives each device of a map the usual times, unless the map has any.
fn timed(map: &str) -> String {
    let (header, rows) = map.split_once('\n').unwrap();
    if header.contains("answer_ms") {
        return map.into();
    }
    let times = if header.contains("unit") { TIMES_OF_UNITS } else { TIMES };
    let rows = String::from_iter(rows.lines().map(|row| format!("\n{times},{row}")));
    format!("answer_ms,timeout_ms,watchdog_ms,{header}{rows}")
}

/// Writes a map whose rows are all on one device, and gives its name.
fn write_map(site: &Sandbox, device: SocketAddr, map: &str) -> String {
    let (header, rows) = map.split_once('\n').unwrap();
    let rows = String::from_iter(rows.lines().map(|row| format!("{device},{row}\n")));
    let name = format!("{}.csv", device.port());
    site.write(&name, &timed(&format!("device,{header}\n{rows}")));
    name
}

fn gateway(site: &Sandbox, device: SocketAddr, map: &str) -> Background {
    await_start(site);
    site.spawn(&format!("modbus --dir run --map {}", write_map(site, device, map)))
}

fn await_told(gateway: &Background, text: &str) {
    eventually(text, || gateway.stderr().contains(text).then_some(()));
}

fn await_words(device: &Device, first: Place, wanted: &[u16]) {
    eventually(&format!("{first:?} has {wanted:?}"), || {
        (device.get(first, wanted.len()) == wanted).then_some(())
    });
}

fn await_late_writes(device: &Device) {
    eventually("they are carried out", || (!device.holds_a_write()).then_some(()));
}

fn next(requests: &Receiver<Access>, is_wanted: impl Fn(&Access) -> bool) -> Access {
    eventually("the request comes", || requests.try_iter().find(&is_wanted))
}

fn take_writes(device: &Device) -> Vec<Access> {
    device.take_record().into_iter().filter(|access| access.is_write).collect()
}

#[test]
fn a_device_drives_the_model_and_its_lamps_fall_to_red_at_any_failure() {
    let site = sandbox("place,-1\n");
    let (port, _reserved) = reserve_port();
    let rows = [
        "track,discrete,3,,,false",
        "train.speed,input,0,,,",
        "train.place,input,1,i32,ABCD,",
        "aspect,coil,0,,,Red",
        "aspect,coil,1,,,Green",
        "place,holding,7,i32,ABCD,",
    ];
    let rows = rows.map(|row| format!("127.0.0.1:{port},{row}\n")).concat();
    site.write("map.csv", &timed(&format!("device,signal,table,address,type,order,on\n{rows}")));
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    await_start(&site);
    let gateway = site.spawn("modbus --dir run --map map.csv");
    let tells = |text: &str| eventually(text, || gateway.stderr().contains(text).then_some(()));
    tells("cannot connect");

    let device = start(port);
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    // The track relay is up while the track is clear.
    device.set(Table::Discrete.at(3), &[1]);
    await_words(&device, Table::Coil.at(0), &[0, 1]);
    device.set(Table::Input.at(0), &[30, 1, 2]);
    await_words(&device, Table::Holding.at(7), &[1, 32]);

    device.set(Table::Input.at(0), &[201]);
    tells("`train.speed` is outside its type");
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    await_words(&device, Table::Holding.at(7), &[0xffff, 0xffff]);
    device.set(Table::Input.at(0), &[0]);
    await_words(&device, Table::Coil.at(0), &[0, 1]);

    site.signal("hut", Signal::STOP);
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    site.signal("hut", Signal::CONT);
    await_words(&device, Table::Coil.at(0), &[0, 1]);

    device.delay(Delays { read: Duration::from_secs(5), ..Delays::default() });
    tells("no answer");
    device.delay(Delays::default());
    site.await_more("run", 30);
    await_words(&device, Table::Coil.at(0), &[0, 1]);
    signal(gateway.pid(), Signal::TERM);
    gateway.expect(0, "");
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    site.ok("verify --dir run");
}

#[test]
fn an_address_that_a_device_refuses_is_named_and_holds_up_no_other() {
    let (site, (port, _reserved)) = (sandbox("place,-1\n"), reserve_port());
    let rows = ["aspect,coil,500,Red,", "place,holding,7,,i16"]
        .map(|row| format!("127.0.0.1:{port},{row}\n"));
    site.write(
        "map.csv",
        &timed(&format!("device,signal,table,address,on,type\n{}", rows.concat())),
    );
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    await_start(&site);
    let (device, gateway) = (start(port), site.spawn("modbus --dir run --map map.csv"));
    await_words(&device, Table::Holding.at(7), &[0xffff]);
    eventually("it is named", || {
        gateway.stderr().contains("refuses coil 500 to 500").then_some(())
    });
}
