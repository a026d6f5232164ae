//! Many units and devices on one gateway.

use super::*;
use crate::Field;
use std::process::Command;

#[test]
fn a_seventeenth_unit_is_refused_and_one_that_finds_no_seat_ends_no_other() {
    let model = "node main(a: bool^17) returns (x: bool); let x = a[0]; tel";
    let (site, options) = (files(model, "a x", "a,false\nx,false"), "--field a --max-age-ms 1500");
    let (device, address) = device(Limits { units: (1..=17).collect(), ..Limits::default() });
    let map = |count| {
        let rows = (0..count).map(|n| format!("\na[{n}],discrete,0,{}", n + 1));
        let header = "signal,table,address,unit,answer_ms,timeout_ms,watchdog_ms";
        format!("{header}\nx,coil,0,1,1,8,290{}", String::from_iter(rows))
    };
    assert_refused(
        &site,
        options,
        &map(17),
        &[":19: controller `hut` takes inputs from at most 16"],
    );
    let _run = launch(&site, options, &map(16));

    let other = Field::start(&site, "");
    other.scan(r#"{"a[16]": true}"#);
    let latched = || String::from_utf8(site.output("export --dir run --inputs a").stdout).unwrap();
    eventually("it has a seat", || latched().contains("true").then_some(()));
    let gateway = gateway(&site, address);
    await_told(&gateway, "has no room for another driver");
    // Which unit is left out depends on the timing.
    drop(other);
    device.set(Table::Discrete.at(0), &[1]);
    await_words(&device, RED, &[1]);
}

#[test]
fn a_gateway_raises_its_limit_of_open_files_before_it_opens_them() {
    let model = "node main() returns (x: bool^40); let x = true^40; tel";
    let device = Device::new(Limits::default()).unwrap();
    let rows = (0..40).map(|n| format!("\nx[{n}],{},coil,{n}", device.listen(0).unwrap()));
    let map = format!("signal,device,table,address{}", String::from_iter(rows));
    let (site, _run) = hut(model, "x", "x,false", "", &map);
    let mut gateway = Command::new("sh");
    gateway.args(["-c", r#"ulimit -Sn 32 && exec "$0" modbus --dir run"#]);
    gateway.arg(env!("CARGO_BIN_EXE_lockstep")).current_dir(site.path(""));
    let _gateway = Background::spawn(gateway);
    await_words(&device, RED, &[1; 40]);
}

#[test]
fn a_gateway_that_waits_for_a_device_still_counts_as_its_lamps_driver() {
    // A driver counts as gone after half the age limit, which is longer than a stall of this machine.
    let model = "node main() returns (x: bool); let x = true; tel";
    let map = "signal,table,address,answer_ms,timeout_ms,watchdog_ms\nx,coil,1,1,7500,500";
    let (site, _run) = hut(model, "x", "x,false", "--standby --max-age-ms 8000", map);
    let (device, address) = device(Limits::default());
    device.misbehave(|_| Some(Fault::Ignored));
    let _gateway = gateway_of(&site, 0, address);
    let is_only_driver = || {
        let status = site.output("status --dir run").stdout;
        String::from_utf8_lossy(&status).contains("no driver serves 1 lamp of hut+standby")
    };
    eventually("it is seen", || is_only_driver().then_some(()));
    site.await_more("run", 250);
    assert!(is_only_driver());
}

#[test]
fn a_seventeenth_device_is_refused_for_a_controller_with_a_standby() {
    let model = "node main() returns (x: bool^17); let x = true^17; tel";
    let rows = String::from_iter((0..17).map(|n| format!("\nx[{n}],127.0.0.1:{},coil,0", n + 1)));
    let map = format!("signal,device,table,address{rows}");
    assert_refused(&files(model, "x", "x,false"), "--standby", &map, &["on at most 16 devices"]);
}

#[test]
fn a_second_gateway_of_a_host_waits_for_each_device_that_the_first_serves() {
    let model = "node main() returns (x, y: bool); let x = true; y = true; tel";
    let [(near, first), (far, second)] = [(); 2].map(|()| device(Limits::default()));
    let map = format!("signal,device,table,address\nx,{first},coil,0\ny,{second},coil,0");
    let (site, _run) = hut(model, "x y", "x,false\ny,false", "", &map);
    let early = site.spawn(&format!("modbus --dir run --only {first}"));
    await_words(&near, RED, &[1]);
    assert_eq!(far.take_record(), []);
    let late = site.spawn("modbus --dir run");
    await_told(&late, &format!("{first}: waiting, since another gateway"));
    await_words(&far, RED, &[1]);
    assert!(near.take_record().iter().all(|it| it.connection == 0));
    drop(early);
    eventually("it takes over", || take_writes(&near).pop().filter(|it| it.connection > 0));
}
