//! Disks that are changed under their recorders, or put back from old copies together.

use crate::fixture::{RUN, copy, sandbox};
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

const RECORDERS: [&str; 3] = ["rec-0a", "rec-0b", "rec-0c"];

fn disk(site: &Sandbox, recorder: &str) -> PathBuf {
    site.path("run/recorders").join(recorder)
}

fn start(site: &Sandbox) -> Background {
    let run = site.spawn(&format!("{RUN} --random-inputs"));
    site.await_more("run", 30);
    run
}

fn stop(site: &Sandbox, run: Background) {
    site.ok("stop --dir run");
    run.expect(0, "");
}

fn kill(run: Background) {
    let nodes = run.children();
    drop(run);
    eventually("its nodes are dead", || {
        (!nodes.iter().any(|&pid| crate::support::is_alive(pid))).then_some(())
    });
}

/// Copies each stopped recorder's disk to `name`.
fn back_up(site: &Sandbox, name: &str) {
    copy(&site.path("run/recorders"), &site.path(name));
}

fn restore(site: &Sandbox, name: &str, recorders: &[&str]) {
    for recorder in recorders {
        fs::remove_dir_all(disk(site, recorder)).unwrap();
        copy(&site.path(name).join(recorder), &disk(site, recorder));
    }
}

/// A running run, with a backup of its disks called `old`.
fn backed_up() -> (Sandbox, Background) {
    let site = sandbox();
    stop(&site, start(&site));
    back_up(&site, "old");
    let run = start(&site);
    (site, run)
}

fn await_serving(site: &Sandbox, recorder: &str) {
    eventually(&format!("{recorder} serves"), || {
        let node = site.node("run", recorder)?;
        (node.get("disk").is_some() && node.get("starting").is_none()).then_some(())
    });
}

/// Does `harm` to each recorder's disk in turn, with the path of an old copy of it.
fn survives(harm: impl Fn(&Path, &Path)) {
    let (site, run) = backed_up();
    for recorder in RECORDERS {
        let before = site.pid("run", recorder);
        harm(&disk(&site, recorder), &site.path("old").join(recorder));
        eventually(&format!("{recorder} has noticed"), || {
            site.pid("run", recorder).filter(|&pid| Some(pid) != before)
        });
        await_serving(&site, recorder);
        site.await_more("run", 10);
    }
    assert!(run.stderr().contains("changed by something else"));
    let saved = site.ok("export --dir run c");
    stop(&site, run);
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}

#[test]
fn a_recorder_whose_directory_is_taken_away_stops_and_is_filled_again() {
    survives(|disk, old| fs::rename(disk, old.join("taken")).unwrap());
}

#[test]
fn a_recorder_whose_checkpoint_is_deleted_stops_and_is_filled_again() {
    survives(|disk, _| fs::remove_file(disk.join("store/checkpoint")).unwrap());
}

#[test]
fn a_recorder_whose_journal_is_overwritten_by_an_old_one_stops_and_catches_up() {
    survives(|disk, old| {
        fs::copy(old.join("store/journal-0"), disk.join("store/journal-0")).unwrap();
    });
}

#[test]
fn two_old_disks_are_repaired_from_a_third_that_has_everything() {
    let (site, run) = backed_up();
    stop(&site, run);
    let saved = site.ok("export --dir run c");
    restore(&site, "old", &RECORDERS[..2]);
    stop(&site, start(&site));
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}

/// The stopped run is neither resumed nor read, until one good disk from `new` is back.
fn assert_refused(site: &Sandbox, saved: &str) {
    for command in [&format!("{RUN} --random-inputs"), "export --dir run", "verify --dir run"] {
        site.expect(1, "are older than what was saved", command);
    }
    assert_eq!(site.saved("run"), None);
    restore(site, "new", &RECORDERS[..1]);
    stop(site, start(site));
    assert!(site.ok("export --dir run c").starts_with(saved));
    site.ok("verify --dir run");
}

#[test]
fn a_stopped_run_with_three_old_disks_is_refused() {
    let (site, run) = backed_up();
    stop(&site, run);
    let saved = site.ok("export --dir run c");
    back_up(&site, "new");
    restore(&site, "old", &RECORDERS);
    assert_refused(&site, &saved);
}

#[test]
fn a_killed_run_with_two_old_disks_and_one_that_was_down_is_refused() {
    let (site, run) = backed_up();
    site.order("run", Action::Hold, "rec-0c");
    site.await_more("run", 100);
    let saved = site.ok("export --dir run c");
    kill(run);
    back_up(&site, "new");
    restore(&site, "old", &RECORDERS[..2]);
    assert_refused(&site, &saved);
}

#[test]
fn a_killed_run_with_one_old_disk_is_read_whole_or_refused_on_a_full_disk() {
    assert_whole_or_refused("old", |site| {
        site.on_a_full_disk("run", "$0 export --dir small/run --inputs")
    });
}

#[test]
fn a_killed_run_with_a_disk_from_its_last_start_is_read_whole_or_refused_by_another_user() {
    assert_whole_or_refused("recent", |site| {
        site.give_away("run/recorders").then(|| site.output("export --dir run --inputs"))
    });
}

fn assert_whole_or_refused(backup: &str, export: impl Fn(&Sandbox) -> Option<Output>) {
    // A kill may come just after the last saved tick has been noted as such.
    for _ in 0..5 {
        let (site, run) = backed_up();
        RECORDERS.iter().for_each(|it| await_serving(&site, it));
        RECORDERS.iter().for_each(|it| site.order("run", Action::Pause, it));
        back_up(&site, "recent");
        RECORDERS.iter().for_each(|it| site.order("run", Action::Resume, it));
        site.order("run", Action::Hold, "rec-0a");
        site.await_more("run", 10);
        kill(run);
        let saved = inputs_on_two_disks(&site);
        let is_whole = |it: &Output| it.status.success() && it.stdout.starts_with(saved.as_bytes());
        for _ in 0..2 {
            let Some(shown) = export(&site) else { return };
            assert!(is_whole(&shown), "{shown:?}");
        }
        restore(&site, backup, &["rec-0b"]);
        let shown = export(&site).unwrap();
        let said = String::from_utf8_lossy(&shown.stderr);
        let is_refused = !shown.status.success() && said.contains("may or may not have been saved");
        assert!(is_whole(&shown) || is_refused, "{said}");
    }
}

/// Those that outlast the loss of any one.
fn inputs_on_two_disks(site: &Sandbox) -> String {
    let without = |lost| {
        copy(&site.path("run"), &site.path(lost));
        fs::remove_dir_all(site.path(lost).join("recorders").join(lost)).unwrap();
        site.ok(&format!("export --dir {lost} --inputs"))
    };
    RECORDERS.map(without).into_iter().min_by_key(String::len).unwrap()
}

#[test]
fn a_running_zone_with_three_old_disks_refuses_even_once_its_controllers_restart() {
    let (site, _run) = backed_up();
    let saved = site.ok("export --dir run c");
    let order = |action, nodes: &[&str]| nodes.iter().for_each(|it| site.order("run", action, it));
    order(Action::Hold, &RECORDERS);
    back_up(&site, "new");
    restore(&site, "old", &RECORDERS);
    for nodes in [RECORDERS, ["c0", "c1", "c2"], RECORDERS] {
        order(Action::Restart, &nodes);
        eventually("the zone refuses", || {
            let refuses = site.ok("status --dir run").contains("are older than what was saved");
            (refuses && site.saved("run").is_none()).then_some(())
        });
    }
    // The first to be held lacks what the others went on to commit.
    order(Action::Hold, &RECORDERS[2..]);
    restore(&site, "new", &RECORDERS[2..]);
    order(Action::Restart, &RECORDERS[2..]);
    site.await_more("run", 30);
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}
