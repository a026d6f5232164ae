//! A run's directory is resumed at the next index, or refused, and never begun again.

use crate::fixture::{MODEL, PLACEMENT, RUN, copy, sandbox, steps};
use crate::support::{Sandbox, eventually, is_alive, signal};
use rustix::process::Signal;
use std::fs;

fn site_with_20_ticks() -> Sandbox {
    let site = sandbox();
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 20 --seed 1"));
    assert_eq!(site.stopped_count("run"), 20);
    site
}

#[test]
fn a_finished_run_goes_on_with_a_longer_file_also_after_being_moved() {
    let site = site_with_20_ticks();
    fs::rename(site.path("run"), site.path("moved")).unwrap();
    site.write("inputs.csv", &steps(70));
    site.expect(
        0,
        "resuming",
        "run model.lus --placement placement.csv --dir moved --inputs inputs.csv --seed 1",
    );
    site.assert_equals_reference("moved");
}

#[test]
fn a_killed_run_keeps_what_it_saved_from_inputs_that_never_repeat() {
    let site = sandbox();
    let mut saved = String::new();
    for _ in 0..2 {
        let run = site.spawn(&format!("{RUN} --random-inputs --seed 1"));
        site.await_more("run", 60);
        let now = site.ok("export --dir run c");
        assert!(now.starts_with(&saved) && now.len() > saved.len());
        saved = now;
        signal(run.pid(), Signal::KILL);
    }
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}

#[test]
fn another_model_placement_or_history_is_refused_and_harms_nothing() {
    let site = site_with_20_ticks();
    site.write("other.lus", &MODEL.replace("31", "37"));
    site.expect(2, "a different model", "run other.lus --placement placement.csv --dir run");
    site.write("other.csv", &PLACEMENT.replace("c,c2", "c,c1"));
    site.expect(2, "a different placement", "run model.lus --placement other.csv --dir run");
    site.expect(2, "holds a local run", "host run");
    site.write("edited.csv", &steps(60).replace("\n19,4\n", "\n19,5\n"));
    site.expect(
        2,
        "at tick 19, `step` is 5 there, but 4 was committed",
        &format!("{RUN} --inputs edited.csv"),
    );
    site.write("broken.csv", &steps(60).replace("\n59,2\n", "\n59,10\n"));
    site.expect(2, "broken.csv", &format!("{RUN} --inputs broken.csv"));

    assert_eq!(site.stopped_count("run"), 20);
    site.ok(&format!("{RUN} --inputs inputs.csv --seed 1"));
    site.assert_equals_reference("run");
}

#[test]
fn a_file_is_compared_again_after_a_start_with_other_inputs() {
    let site = site_with_20_ticks();
    site.ok(&format!("{RUN} --ticks 30 --seed 1"));
    site.expect(2, "differs from the committed inputs", &format!("{RUN} --inputs inputs.csv"));
}

#[test]
fn one_lost_or_old_disk_is_repaired_and_two_lost_disks_never_mean_tick_0() {
    let site = site_with_20_ticks();
    let disk = |seat: &str| site.path(&format!("run/recorders/rec-0{seat}"));
    copy(&disk("b"), &site.path("old"));
    fs::remove_dir_all(disk("a")).unwrap();
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 40 --seed 1"));
    fs::remove_dir_all(disk("b")).unwrap();
    copy(&site.path("old"), &disk("b"));
    site.ok(&format!("{RUN} --inputs inputs.csv --seed 1"));
    site.assert_equals_reference("run");

    ["a", "c"].iter().for_each(|seat| fs::remove_dir_all(disk(seat)).unwrap());
    site.expect(1, "1 usable disks of 3", &format!("{RUN} --inputs inputs.csv"));
    fs::remove_dir_all(site.path("run/recorders")).unwrap();
    site.expect(1, "0 usable disks of 3", &format!("{RUN} --inputs inputs.csv"));
}

#[test]
fn a_run_that_has_lost_its_manifest_is_not_overwritten() {
    let site = site_with_20_ticks();
    fs::rename(site.path("run/manifest.bin"), site.path("aside")).unwrap();
    site.expect(2, "is in the way of a new run", RUN);
    fs::rename(site.path("aside"), site.path("run/manifest.bin")).unwrap();
    assert_eq!(site.stopped_count("run"), 20);
}

#[test]
fn a_kill_at_any_step_of_creating_a_directory_does_not_wedge_it() {
    let site = sandbox();
    let command = format!("{RUN} --inputs inputs.csv --ticks 3 --seed 1");
    for file in
        ["creating", "origin.bin", "share.bin", "recorders", "settings.json", "manifest.bin"]
    {
        let run = site.spawn(&command);
        while !site.path("run").join(file).exists() && is_alive(run.pid()) {
            std::thread::yield_now();
        }
        drop(run);
        site.ok(&command);
        assert_eq!(site.stopped_count("run"), 3, "after a kill at {file}");
        fs::remove_dir_all(site.path("run")).unwrap();
    }
}

#[test]
fn the_old_plan_goes_on_while_change_waits_for_a_recorder_that_was_to_decide() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    site.signal("rec-0a", Signal::STOP);
    let change = site.spawn("change --dir run model.lus --placement placement.csv --yes");
    let has_ended = || !is_alive(change.pid());
    eventually("the hold lapses", || {
        (run.stderr().contains("was given up") || has_ended()).then_some(())
    });
    // It says so only after 40 s.
    assert!(!change.stderr().contains("yet to decide"), "{}", change.stderr());
    site.await_more("run", 20);
}
