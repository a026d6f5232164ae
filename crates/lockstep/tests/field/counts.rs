//! A driver's count has each train once, however fast its program writes, and whatever plans it misses.

use crate::support::{Background, Sandbox, eventually, signal, timed};
use crate::{CLEAR, DECLARED, Field, RUN, await_catalogue, sandbox};
use field::{Driver, Scan};
use rustix::process::Signal;
use std::io::Write;
use std::process::Stdio;
use std::sync::mpsc::channel;
use std::time::Duration;

fn start() -> (Sandbox, Background) {
    let site = sandbox("track,true\ntrain,0\n");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    await_catalogue(&site, "run");
    (site, run)
}

/// Waits until the track has been clear for half a second, at ticks after `from`. Gives its values from there.
fn await_clear(site: &Sandbox, from: usize) -> Vec<bool> {
    eventually("the track is clear", || {
        let rows =
            String::from_utf8(site.output("export --dir run --inputs track").stdout).unwrap();
        let values = Vec::from_iter(rows.lines().skip(1 + from).map(|row| row.ends_with("true")));
        values.ends_with(&[false; 25]).then_some(values)
    })
}

fn pulses(values: &[bool]) -> usize {
    values.chunk_by(|a, b| a == b).filter(|it| it[0]).count()
}

#[test]
fn a_program_that_never_sleeps_has_its_readings_latched_and_its_trains_counted() {
    let (site, _run) = start();
    let mut command = site.command("field --dir run");
    command.stdin(Stdio::piped());
    let (mut field, (trains, ordered)) = (Background::spawn(command), channel::<String>());
    let mut stdin = field.child.stdin.take().unwrap();
    let scan =
        |place| format!("{{\"track\":false,\"train.place\":{place}}}\n{}", "{}\n".repeat(50));
    let scans = String::from_iter((0..20).map(scan));
    std::thread::spawn(move || {
        loop {
            let lines = ordered.try_recv().unwrap_or_else(|_| scans.clone());
            if stdin.write_all(String::from_iter(lines.lines().map(timed)).as_bytes()).is_err() {
                return;
            }
        }
    });
    let from = await_clear(&site, 0).len();
    trains.send("{\"track\":true}\n{}\n{\"track\":false}\n".repeat(5)).unwrap();
    eventually("they are latched", || (pulses(&await_clear(&site, from)) >= 5).then_some(()));
}

#[test]
fn a_driver_that_has_missed_a_plan_repeats_none_of_its_earlier_trains() {
    const TRAINS: usize = 7;
    let (site, _run) = start();
    let mut driver = Driver::open(&site.path("run")).unwrap();
    let track = driver.input("track").unwrap();
    let mut latched = |trains: usize, from: usize| {
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| {
                site.await_more("run", 30);
                await_clear(&site, from)
            });
            for number in (0..).take_while(|_| !waiter.is_finished()) {
                let mut scan = Scan::begin();
                scan.set(track, (number < 2 * trains && number % 2 == 1).into());
                driver.write(&scan).unwrap();
                std::thread::sleep(Duration::from_millis(10));
            }
            waiter.join().unwrap()
        })
    };
    let before = latched(TRAINS, 0).len();
    for option in ["--unprotect track --no-field", "--field"] {
        site.ok(&format!(
            "change --dir run model.lus --placement placement.csv {option} track --yes"
        ));
    }
    let after = pulses(&latched(0, before));
    assert!((1..TRAINS).contains(&after), "{after} pulses for a break");
}

#[test]
fn a_successor_latches_just_those_trains_of_its_backlog_that_its_predecessor_has_not() {
    let (site, _run) = start();
    let [old, new] = [(); 2].map(|()| Field::start(&site, ""));
    signal(new.process.pid(), Signal::STOP);
    let pass_trains = |programs: &[&Field], count| {
        for line in [r#"{"track": true}"#, CLEAR].repeat(count) {
            programs.iter().for_each(|it| it.scan(line));
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    [&old, &new].into_iter().for_each(|it| it.scan(CLEAR));
    let from = await_clear(&site, 0).len();
    pass_trains(&[&old, &new], 3);
    let latched = await_clear(&site, from);
    assert!(pulses(&latched) >= 3);

    // With the controller paused, the break and the trains are all owed at once.
    site.signal("hut", Signal::STOP);
    drop(old);
    pass_trains(&[&new], 2);
    signal(new.process.pid(), Signal::CONT);
    std::thread::sleep(Duration::from_millis(300));
    site.signal("hut", Signal::CONT);
    site.await_more("run", 30);
    let more = pulses(&await_clear(&site, from + latched.len()));
    assert!((2..=3).contains(&more), "{more} pulses for two trains and a break");
}
