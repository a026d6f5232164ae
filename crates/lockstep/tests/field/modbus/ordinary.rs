//! Ordinary maps at the default settings, with pymodbus as the device.

use super::*;
use crate::support::{skip, until_met};
use field::{Driver, Output, since_boot};
use std::collections::HashMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const HEADS: usize = 16;
const ASPECTS: [&str; 3] = ["Red", "Yellow", "Green"];

#[test]
fn a_device_with_16_heads_and_64_inputs_that_answers_in_20_ms_drops_no_lamp_when_the_lead_moves() {
    assert_no_lamp_falls(1, 20, 60);
}

#[test]
fn a_gateway_with_four_units_that_time_out_in_30_ms_drops_no_lamp_when_the_lead_moves() {
    assert_no_lamp_falls(4, 5, 30);
}

fn map(units: usize, answer: u64, timeout: u64) -> String {
    let mut map = format!(
        "signal,table,address,unit,on,answer_ms,timeout_ms,watchdog_ms\n,,,,,{answer},{timeout},300"
    );
    for head in 0..HEADS {
        let (unit, place) = (1 + head / (HEADS / units), head % (HEADS / units));
        for track in 0..4 {
            map += &format!("\ntrack[{}],discrete,{},{unit}", 4 * head + track, 4 * place + track);
        }
        for (coil, aspect) in (3 * place..).zip(ASPECTS) {
            map += &format!("\naspect[{head}],coil,{coil},{unit},{aspect}");
        }
    }
    map
}

fn assert_no_lamp_falls(units: usize, answer: u64, timeout: u64) {
    let check =
        Command::new("python3").args(["-c", "from pymodbus.simulator import SimDevice"]).output();
    if !check.is_ok_and(|it| it.status.success()) {
        return skip("pymodbus 3.17 is not installed");
    }
    let aspect = |head| {
        let [a, b, c, d] = [0, 1, 2, 3].map(|it| format!("track[{}]", 4 * head + it));
        format!("if {a} or {b} then Red else if {c} or {d} then Yellow else Green")
    };
    let model = format!(
        "type Aspect = enum {{ Red, Yellow, Green }};
        node main(track: bool^64) returns (aspect: Aspect^16); let aspect = [{}]; tel",
        Vec::from_iter((0..HEADS).map(aspect)).join(", ")
    );
    let (site, _run) =
        hut(&model, "track aspect", "track,true\naspect,Red", "--field track --standby");
    let kill = |site: &Sandbox| site.signal("hut", Signal::KILL);
    for move_the_lead in [pairs::switch, kill] {
        until_met("this machine keeps time while the lead moves", || {
            let (port, _reserved) = reserve_port();
            let mut server = Command::new("python3");
            server.args(["-c", include_str!("pymodbus_device.py")]);
            // The library takes the rest of the time.
            server.args([port.into(), units as u64, answer - 2].map(|it| it.to_string()));
            let server = Background::spawn(server);
            assert_eq!(server.line().as_deref(), Some("ready"));
            let map = write_map(&site, ([127, 0, 0, 1], port).into(), &map(units, answer, timeout));
            let gateways = ["home", "standby"]
                .map(|it| site.spawn(&format!("modbus --dir run --map {map} --instance {it}")));
            await_greens(&server);
            let is_calm = is_calm_during(&site, || {
                site.await_more("run", 50);
                move_the_lead(&site);
                site.await_more("run", 50);
            });
            signal(server.pid(), Signal::KILL);
            let changes = Vec::from_iter(std::iter::from_fn(|| server.line()));
            let told = gateways.map(|it| it.stderr()).concat();
            assert!(!told.contains("may fall"), "{told}");
            // A starved server is not the device that the map describes.
            let is_calm = is_calm && !told.contains("waited") && !told.contains("slow");
            assert!(changes.is_empty() || !is_calm, "{changes:?}: {told}");
            changes.is_empty()
        });
    }
}

fn await_greens(server: &Background) {
    let mut coils = HashMap::new();
    while coils.len() < 3 * HEADS
        || coils.iter().any(|(&(_, coil), &on)| on != u16::from(coil % 3 == 2))
    {
        let line = server.line().expect("the server runs");
        let numbers = Vec::from_iter(line.split(' ').map(|it| it.parse::<u16>().unwrap()));
        coils.insert((numbers[0], numbers[1]), numbers[2]);
    }
}

/// Whether the streams kept to their planned age and the 200 ms of a takeover, and this thread never stood still.
fn is_calm_during(site: &Sandbox, act: impl FnOnce()) -> bool {
    let (mut observer, is_over) =
        (Driver::open(&site.path("run")).unwrap(), AtomicBool::new(false));
    observer.only_watch();
    let (lamp, began) = (observer.listen("aspect[0]").unwrap(), since_boot());
    std::thread::scope(|scope| {
        let watch = scope.spawn(|| {
            let (mut last, mut newest) = (began, began);
            while !is_over.load(Relaxed) && last < began + crate::support::PATIENCE {
                std::thread::sleep(ms(2));
                observer.sample().unwrap();
                if let Output::Live { born, .. } = observer.output(lamp) {
                    newest = born;
                }
                let before = std::mem::replace(&mut last, since_boot());
                if last > before + ms(25) || last > newest + observer.planned_age(lamp) + ms(200) {
                    return false;
                }
            }
            true
        });
        act();
        is_over.store(true, Relaxed);
        watch.join().unwrap()
    })
}
