//! A command deletes only what it made.

use super::{PLAN, deployment, site};
use crate::support::{Sandbox, eventually};
use std::fs;

const NAMES: [&str; 8] =
    ["backup", "past", "change", "checkpoints", "part", "volumes", "retired", "vote.bin"];

/// Runs until the supervisor has cleared away what a switch had put aside.
fn run_and_tidy(site: &Sandbox, dir: &str) {
    let aside = site.path(&format!("{dir}/retired/0123456789abcdef"));
    fs::create_dir_all(&aside).unwrap();
    let run = site.spawn(&format!("run {PLAN} --dir {dir}"));
    eventually("it has tidied", || (!aside.exists()).then_some(()));
    site.await_more(dir, 5);
    site.ok(&format!("stop --dir {dir}"));
    run.expect(0, "");
}

#[test]
fn a_first_start_a_resume_and_a_restore_leave_the_operators_folders() {
    let site = site();
    let notes = |dir: &str, names: &[&str]| {
        let notes =
            Vec::from_iter(names.iter().map(|it| site.path(&format!("{dir}/{it}/0/notes"))));
        for path in &notes {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "mine").unwrap();
        }
        notes
    };
    let mut all = notes("run", &[&NAMES[..], &["next", "taken"]].concat());
    run_and_tidy(&site, "run");
    all.extend(notes("run", &["feed"]));
    all.push(site.path("run/feed/inputs.csv"));
    site.write("run/feed/inputs.csv", "mine");
    run_and_tidy(&site, "run");

    site.ok("backup --dir run --out monday");
    all.extend(notes("monday", &NAMES[1..]));
    run_and_tidy(&site, "monday");
    all.iter().for_each(|path| assert!(path.exists(), "{}", path.display()));
    let left = volumes::Shelf::within(&site.path("monday")).files();
    assert!(left.into_iter().all(|it| it.ends_with("notes")));
}

#[test]
fn a_backup_in_a_runs_directory_outlives_a_change_and_a_resume() {
    let site = site();
    let run = site.start(PLAN);
    let back_up = |name: &&str| site.ok(&format!("backup --dir run --out run/{name}"));
    let change = format!("change --dir run {PLAN} --yes");
    let mut names = vec!["backup", "past", "volumes", "retired"];
    names.iter().map(back_up).for_each(drop);
    site.ok(&change);
    for name in ["next", "taken"] {
        back_up(&name);
        assert!(site.stderr(1, &change).contains("is in the way"));
        names.push(name);
    }
    site.ok("stop --dir run");
    run.expect(0, "");
    run_and_tidy(&site, "run");
    for name in names {
        assert!(site.ok(&format!("export --dir run/{name} sum")).contains("\n0,0\n"), "{name}");
    }
}

#[test]
fn a_backup_in_a_client_bundle_hides_nothing() {
    let it = deployment();
    for _ in 0..2 {
        it.ok("backup --dir client --out client/backup");
        assert!(it.ok("export --dir client sum").contains("\n20,20\n"));
    }
}
