//! A standby that lacks some of its leader's drivers.

use crate::Field;
use crate::support::{Background, Sandbox, eventually};

/// One controller, `c`, with so many lamps in `a` and in `b`.
fn start(a: usize, b: usize, options: &str) -> (Sandbox, Background) {
    let site = Sandbox::new();
    let outputs = format!("(a: bool^{a}; b: bool^{b}); let a = s^{a}; b = t^{b}; tel");
    site.write("m.lus", &format!("node m(s, t: bool) returns {outputs}"));
    site.write("m.csv", "signal,controller\ns,c\nt,c\na,c\nb,c\n");
    site.write("safe.csv", "signal,value\ns,true\nt,true\na,true\nb,true\n");
    let run = site.start(&format!("m.lus --placement m.csv --safe safe.csv --standby {options}"));
    (site, run)
}

/// On a busy machine, the leader's driver may lapse too for a moment.
fn await_named(site: &Sandbox, cause: &str) {
    eventually(cause, || site.ok("status --dir run").contains(cause).then_some(()));
    eventually("a switch is refused", || {
        let said = String::from_utf8(site.output("switch --dir run c").stderr).unwrap();
        said.contains("lacks a driver that the leader has").then_some(())
    });
}

fn assert_missed_beside(lamps: usize) {
    let (site, _run) = start(lamps, 3, "--no-field * --max-age-ms 5000");
    let _drivers = ["a", "--instance home b --lamps b"].map(|it| Field::start(&site, it));
    await_named(&site, "no driver serves 3 lamps of c");
}

#[test]
fn a_dead_driver_is_missed_beside_a_driver_of_over_64_lamps() {
    assert_missed_beside(70);
}

#[test]
fn a_dead_driver_is_missed_beside_a_driver_of_over_255_lamps() {
    assert_missed_beside(260);
}

#[test]
fn a_dead_driver_beside_one_of_over_1024_lamps_causes_a_takeover() {
    let (site, _run) = start(1_030, 3, "--no-field * --max-age-ms 5000");
    let [_many, home] = ["a", "--instance home b --lamps b"].map(|it| Field::start(&site, it));
    await_named(&site, "no driver serves 3 lamps of c+standby");
    let spare = Field::start(&site, "--instance standby b --lamps b");
    drop(home);
    spare.until(|line| line["tick"].is_u64());
}

#[test]
fn a_driver_of_lamps_is_missed_although_the_leader_lacks_another() {
    let (site, _run) = start(1, 1, "--no-field * --max-age-ms 5000");
    let _drivers = ["--instance home a --lamps a", "--instance standby b --lamps b"]
        .map(|it| Field::start(&site, it));
    await_named(&site, "lacks a driver that the leader has");
}

#[test]
fn a_driver_of_sensors_is_missed_although_the_leader_lacks_another() {
    let (site, _run) = start(1, 1, "--field s --field t");
    let drivers = ["--instance home", "--instance standby"].map(|it| Field::start(&site, it));
    drivers[0].scan(r#"{"s": false}"#);
    drivers[1].scan(r#"{"t": false}"#);
    await_named(&site, "lacks a driver that the leader has");
}

#[test]
fn the_death_of_one_of_two_programs_with_lamps_of_one_stream_causes_a_takeover() {
    let (site, _run) = start(1, 1, "--no-field * --max-age-ms 5000");
    let program = |it: &str| Field::start(&site, &format!("a --instance {it}"));
    let [_west, east] = ["home --lamps west", "home --lamps east"].map(program);
    east.until(|line| line["tick"].is_u64());
    // A program that runs twice, as while it is started again, has no more lamps.
    let _twins = ["standby --lamps west"; 2].map(program);
    await_named(&site, "no driver serves 1 lamp of c+standby");
    let spare = program("standby --lamps east");
    drop(east);
    spare.until(|line| line["tick"].is_u64());
}
