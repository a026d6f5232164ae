//! `lockstep modbus`, against a server that shares no code with it.

mod bad_bits;
mod changes;
mod crowds;
mod deadlines;
mod devices;
mod faults;
mod handovers;
mod heads;
mod holds;
mod lost_writes;
mod maps;
mod ordinary;
mod pairs;
mod panels;
mod random;
mod records;
mod routes;
mod sound_machines;
mod timing;
mod units;
mod veterans;

use crate::support::{Background, Sandbox, eventually, signal};
use crate::{RUN, sandbox};
use remote_io::{Access, Delays, Device, Fault, Limits, Place, Table, WATCHDOG};
use rustix::process::Signal;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::Receiver;
use std::time::Duration;

/// Where [`STATION`] has them. The track relay is up while the track is clear.
const CLEAR: Place = Table::Discrete.at(3);
const RED: Place = Table::Coil.at(0);
const GREEN: Place = Table::Coil.at(1);
const SENSORS: &str = "--field track --field train";
const STATION: &str = "signal,table,address,on
track,discrete,3,false
aspect,coil,0,Red
aspect,coil,1,Green";

const WIRED: &str = "--safe safe.csv --modbus map.csv";
const CHANGE: &str = "change model.lus --placement placement.csv --dir run --yes";
/// The device of a map that names none. Each gateway is told where to reach it.
const DEVICE: &str = "127.0.0.1:1";

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The files of a run with all of these variables on one controller.
fn files(model: &str, variables: &str, safe: &str) -> Sandbox {
    let site = Sandbox::new();
    let rows = String::from_iter(variables.split(' ').map(|name| format!("{name},hut\n")));
    site.write("model.lus", model);
    site.write("placement.csv", &format!("signal,controller\n{rows}"));
    site.write("safe.csv", &format!("signal,value\n{safe}\n"));
    site
}

/// That run, with a [map](write_map).
fn hut(
    model: &str,
    variables: &str,
    safe: &str,
    options: &str,
    map: &str,
) -> (Sandbox, Background) {
    let site = files(model, variables, safe);
    let run = launch(&site, options, map);
    (site, run)
}

fn launch(site: &Sandbox, options: &str, map: &str) -> Background {
    write_map(site, map);
    let mut run = site.spawn(&format!("{RUN} {WIRED} {options}"));
    eventually("the run starts", || {
        assert!(run.child.try_wait().unwrap().is_none(), "{}", run.stderr());
        site.path("run/field.json").exists().then_some(())
    });
    run
}

/// What `plan` says on stderr of a [map](write_map), with this exit code.
fn plan(site: &Sandbox, code: i32, options: &str, map: &str) -> String {
    write_map(site, map);
    site.stderr(code, &format!("plan model.lus --placement placement.csv {WIRED} {options}"))
}

/// With --standby, which `plan` lacks, it is `run` that refuses.
#[track_caller]
fn assert_refused(site: &Sandbox, options: &str, map: &str, causes: &[&str]) {
    write_map(site, map);
    let told = match options.contains("--standby") {
        true => site.stderr(2, &format!("{RUN} {WIRED} {options}")),
        false => plan(site, 2, options, map),
    };
    assert!(causes.iter().all(|cause| told.contains(cause)), "{causes:?}: {told}");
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
    let device =
        Device::new(Limits { addresses: 100, units: vec![1, 2], ..Limits::default() }).unwrap();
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

/// Writes `map.csv`. Unless the map says otherwise, its rows are on [`DEVICE`], with the usual times and a direct route.
fn write_map(site: &Sandbox, map: &str) {
    let (header, rows) = map.split_once('\n').unwrap();
    let times = if header.contains("unit") { TIMES_OF_UNITS } else { TIMES };
    let usual = [
        ("device", "device", DEVICE),
        ("answer_ms", "answer_ms,timeout_ms,watchdog_ms", times),
        ("route", "route", "direct"),
    ];
    let lacking = usual.into_iter().filter(|it| !header.contains(it.0));
    let (columns, cells): (String, String) =
        lacking.map(|(_, columns, cells)| (format!("{columns},"), format!("{cells},"))).unzip();
    let rows = String::from_iter(rows.lines().map(|row| format!("\n{cells}{row}")));
    site.write("map.csv", &format!("{columns}{header}{rows}"));
}

/// It reaches [`DEVICE`] at this address.
fn gateway(site: &Sandbox, device: SocketAddr) -> Background {
    site.spawn(&format!("modbus --dir run --reach {DEVICE}={device}"))
}

/// The same for one instance: the home is 0.
fn gateway_of(site: &Sandbox, side: usize, device: SocketAddr) -> Background {
    let instance = ["home", "standby"][side];
    site.spawn(&format!("modbus --dir run --reach {DEVICE}={device} --instance {instance}"))
}

/// A device whose units have watchdogs.
fn watched(watchdog_ms: u64) -> Limits {
    Limits { watchdog: Some(ms(watchdog_ms)), ..Limits::default() }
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
    let map = "signal,table,address,type,order,on,unit,answer_ms,timeout_ms,watchdog_ms
track,discrete,3,,,false,1,1,60,290
train.speed,input,0,,,,1
train.place,input,1,i32,ABCD,,1
aspect,coil,0,,,Red,1
aspect,coil,1,,,Green,1
place,holding,7,i32,ABCD,,2";
    let _run = launch(&site, SENSORS, map);
    let gateway = gateway(&site, ([127, 0, 0, 1], port).into());
    let tells = |text: &str| eventually(text, || gateway.stderr().contains(text).then_some(()));
    tells("cannot connect");

    let device = start(port);
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    // The track relay is up while the track is clear.
    device.set(Table::Discrete.at(3), &[1]);
    await_words(&device, Table::Coil.at(0), &[0, 1]);
    device.set(Table::Input.at(0), &[30, 1, 2]);
    await_words(&device, Table::Holding.at(7).of_unit(2), &[1, 32]);

    device.set(Table::Input.at(0), &[201]);
    tells("`train.speed` is outside its type");
    await_words(&device, Table::Coil.at(0), &[1, 0]);
    await_words(&device, Table::Holding.at(7).of_unit(2), &[0xffff, 0xffff]);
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
fn an_address_that_a_device_refuses_is_named_and_holds_up_no_other_unit() {
    let (site, (port, _reserved)) = (sandbox("place,-1\n"), reserve_port());
    let map = "signal,table,address,on,type,unit\naspect,coil,500,Red,,1\nplace,holding,7,,i16,2";
    let _run = launch(&site, SENSORS, map);
    let (device, gateway) = (start(port), gateway(&site, ([127, 0, 0, 1], port).into()));
    await_words(&device, Table::Holding.at(7).of_unit(2), &[0xffff]);
    eventually("it is named", || {
        gateway.stderr().contains("refuses coil 500 to 500").then_some(())
    });
}
