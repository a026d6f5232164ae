//! Ordinary maps at the default settings, with pymodbus as the device.

use super::*;
use crate::support::{skip, until_met};
use field::since_boot;
use std::collections::HashMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const HEADS: usize = 16;
const AGE_LIMIT: Duration = ms(500);
const ASPECTS: [&str; 3] = ["Red", "Yellow", "Green"];

#[test]
fn a_device_with_16_heads_and_64_inputs_that_answers_in_20_ms_drops_no_lamp_when_the_lead_moves() {
    assert_no_lamp_falls(1, 1, 20, 60);
}

#[test]
fn a_gateway_with_four_units_that_time_out_in_30_ms_drops_no_lamp_when_the_lead_moves() {
    assert_no_lamp_falls(1, 4, 5, 30);
}

#[test]
fn such_a_gateway_drops_no_lamp_either_when_the_leads_of_its_units_controllers_part() {
    assert_no_lamp_falls(4, 4, 5, 30);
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

fn assert_no_lamp_falls(controllers: usize, units: usize, answer: u64, timeout: u64) {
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
    let places = (0..HEADS).flat_map(|head| {
        let name = ["hut", "post", "box", "cabin"][head * controllers / HEADS];
        let tracks = (4 * head..4 * head + 4).map(|it| format!("track[{it}]"));
        tracks.chain([format!("aspect[{head}]")]).map(move |it| format!("{it},{name}\n"))
    });
    let site = Sandbox::new();
    site.write("model.lus", &model);
    site.write("placement.csv", &format!("signal,controller\n{}", String::from_iter(places)));
    site.write("safe.csv", "signal,value\ntrack,true\naspect,Red\n");
    let run = launch(&site, "--field track --standby", &map(units, answer, timeout));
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
            let gateways =
                [0, 1].map(|side| gateway_of(&site, side, ([127, 0, 0, 1], port).into()));
            let stalls = stalls_during(&site, [&run, &server, &gateways[0], &gateways[1]], || {
                await_greens(&server);
                site.await_more("run", 50);
                move_the_lead(&site);
                site.await_more("run", 50);
                signal(server.pid(), Signal::KILL);
            });
            let changes = std::iter::from_fn(|| next_change(&server));
            let changes = Vec::from_iter(changes);
            let told = run.stderr() + &gateways.map(|it| it.stderr()).concat();
            assert!(!told.contains("may fall"), "{told}");
            // A stall explains only the falls of values that were under way in it.
            let is_excused = |fall: &Change| {
                stalls.iter().any(|stall| (stall.start..stall.end + AGE_LIMIT).contains(&fall.at))
            };
            let mut falls = changes.iter().filter(|it| !it.shows_green);
            assert!(falls.all(is_excused), "{changes:?} beside {stalls:?}: {told}");
            changes.is_empty()
        });
    }
}

#[derive(Debug)]
struct Change {
    /// Its unit and its address.
    coil: (u64, u64),
    /// Whether the coil is now as on a Green head.
    shows_green: bool,
    at: Duration,
}

fn next_change(server: &Background) -> Option<Change> {
    let numbers = Vec::from_iter(server.line()?.split(' ').map(|it| it.parse::<u64>().unwrap()));
    let [unit, coil, on, at] = numbers[..] else { panic!("{numbers:?}") };
    Some(Change { coil: (unit, coil), shows_green: on == u64::from(coil % 3 == 2), at: ms(at) })
}

fn await_greens(server: &Background) {
    let mut coils = HashMap::new();
    while coils.len() < 3 * HEADS || coils.values().any(|shows_green: &bool| !shows_green) {
        let Change { coil, shows_green, .. } = next_change(server).expect("the server runs");
        coils.insert(coil, shows_green);
    }
}

/// The times in which the kernel kept a thread of these `processes` or their children waiting for 25 ms, or a sleep or an
/// fsync took that much too long. Nothing that the product says or does counts.
fn stalls_during(
    site: &Sandbox,
    processes: [&Background; 4],
    act: impl FnOnce(),
) -> Vec<Range<Duration>> {
    const LOOK: Duration = ms(50);
    const LONGEST: Duration = ms(25);
    let (pids, is_over) = (processes.map(Background::pid), AtomicBool::new(false));
    let (file, began) = (std::fs::File::create(site.path("probe")).unwrap(), since_boot());
    let is_slow = |usual: Duration, step: &dyn Fn()| {
        let start = since_boot();
        step();
        since_boot() > start + usual + LONGEST
    };
    std::thread::scope(|scope| {
        let watch = scope.spawn(|| {
            let (mut waits, mut last, mut stalls) = (time_in_queues(&pids), began, Vec::new());
            while !is_over.load(Relaxed) && last < began + crate::support::PATIENCE {
                let sync = || file.write_all_at(b"x", 0).and_then(|()| file.sync_data()).unwrap();
                let was_slow =
                    is_slow(LOOK, &|| std::thread::sleep(LOOK)) | is_slow(Duration::ZERO, &sync);
                let earlier = std::mem::replace(&mut waits, time_in_queues(&pids));
                let waited = waits.iter().map(|(thread, time)| {
                    time.saturating_sub(earlier.get(thread).copied().unwrap_or_default())
                });
                let (waited, before) = (waited.max().unwrap_or_default(), last);
                last = since_boot();
                // The kernel counts a wait when it ends.
                stalls.extend((was_slow || waited > LONGEST).then(|| before - waited..last));
            }
            stalls
        });
        act();
        is_over.store(true, Relaxed);
        watch.join().unwrap()
    })
}

/// For how long each thread has been ready with no processor.
fn time_in_queues(pids: &[u32]) -> HashMap<PathBuf, Duration> {
    let (mut pids, mut times) = (pids.to_vec(), HashMap::new());
    while let Some(pid) = pids.pop() {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten()
        {
            let read = |name| std::fs::read_to_string(thread.path().join(name)).unwrap_or_default();
            pids.extend(read("children").split(' ').flat_map(str::parse::<u32>));
            let waited = read("schedstat").split(' ').nth(1).and_then(|it| it.parse().ok());
            times.extend(waited.map(|it| (thread.path(), Duration::from_nanos(it))));
        }
    }
    times
}
