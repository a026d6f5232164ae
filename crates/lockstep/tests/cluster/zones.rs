//! A run of two zones, of which one is put back from a backup with no host's note left.

use crate::fixture::{RUN, copy};
use crate::support::{Sandbox, eventually};
use std::fs;

/// One more than a zone holds.
const CONTROLLERS: usize = 241;
const ZONE: [&str; 3] = ["rec-0a", "rec-0b", "rec-0c"];

/// A line of controllers that passes on a hash of the one sensor. The last saves it as `end`.
fn line() -> Sandbox {
    let last = CONTROLLERS - 1;
    let locals = Vec::from_iter((0..last).map(|at| format!("s{at}"))).join(", ");
    let copies = String::from_iter((1..last).map(|at| format!("s{at} = s{} + 1; ", at - 1)));
    let model = format!(
        "node main(step: subrange [0, 9] of int) returns (end: int); var {locals}: int;
        let s0 = ((0 -> pre s0) * 31 + step) mod 1000003; {copies} end = s{} + 1; tel",
        last - 1
    );
    let rows = String::from_iter((0..last).map(|at| format!("s{at},c{at:03}\n")));
    let site = Sandbox::new();
    site.write("model.lus", &model);
    site.write("placement.csv", &format!("signal,controller\nstep,c000\nend,c{last}\n{rows}"));
    site
}

fn run_until_saved(site: &Sandbox, step: u8) {
    let run = site.spawn(RUN);
    site.await_more("run", 1);
    let tick: u64 = site.ok(&format!("set --dir run step {step}")).trim().parse().unwrap();
    site.await_saved(tick + 1);
    site.ok("stop --dir run");
    run.expect(0, "");
}

fn restore_zone(site: &Sandbox, backup: &str) {
    fs::remove_dir_all(site.path("run/witness")).unwrap();
    for recorder in ZONE {
        let disk = site.path("run/recorders").join(recorder);
        fs::remove_dir_all(&disk).unwrap();
        copy(&site.path(backup).join(recorder), &disk);
    }
}

#[test]
fn a_restored_zone_stops_however_far_its_sensor_is_from_the_next_and_goes_on_with_its_true_disks() {
    let site = line();
    for (backup, step) in [("old", 1), ("new", 2)] {
        run_until_saved(&site, step);
        copy(&site.path("run/recorders"), &site.path(backup));
    }
    let saved = site.ok("export --dir run end");
    restore_zone(&site, "old");

    let run = site.spawn(RUN);
    eventually("the zone refuses", || {
        let status = String::from_utf8(site.output("status --dir run").stdout).unwrap();
        status.contains("are older than what was saved").then_some(())
    });
    site.ok("stop --dir run");
    run.expect(0, "");
    site.expect(1, "are older than what was saved", RUN);

    restore_zone(&site, "new");
    run_until_saved(&site, 3);
    assert!(site.ok("export --dir run end").starts_with(&saved));
    site.ok("verify --dir run");
}
