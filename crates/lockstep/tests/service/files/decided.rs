//! A run that was killed between the decision of a change and its switch.

use super::{MODEL, PLAN, copy, site};
use crate::support::{Sandbox, eventually};
use client::watch::{Event, Options, Watch};
use std::fs;

/// It is in `killed`. Also gives the first tick of the new plan.
fn killed_run() -> (Sandbox, u64) {
    let site = site();
    let run = site.start(PLAN);
    site.write("new.lus", &MODEL.replace("+ 1", "+ 2"));
    fs::create_dir(site.path("killed")).unwrap();
    for file in fs::read_dir(site.path("run")).unwrap().flatten() {
        if file.path().extension().is_some_and(|it| it == "bin" || it == "json") {
            fs::copy(file.path(), site.path("killed").join(file.file_name())).unwrap();
        }
    }
    let tick =
        site.migrate("change --dir run new.lus --controllers 1 --yes").trim().parse().unwrap();
    site.await_more("run", 5);
    site.ok("stop --dir run");
    run.expect(0, "");

    // Each disk has kept the old plan's store, and that has the decision.
    copy(&site, "run/recorders", "killed/recorders");
    let next =
        format!("next-{:016x}", deploy::Cluster::read(&site.path("run")).unwrap().manifest.run);
    for disk in fs::read_dir(site.path("killed/recorders")).unwrap().flatten() {
        fs::rename(disk.path().join("store"), disk.path().join(&next)).unwrap();
        fs::rename(disk.path().join("earlier"), disk.path().join("store")).unwrap();
    }
    fs::create_dir(site.path("killed/next")).unwrap();
    (site, tick)
}

#[test]
fn a_decided_change_is_completed_although_a_disk_is_in_use_at_first() {
    let (site, _) = killed_run();
    let resume = "run model.lus --controllers 1 --dir killed";
    site.spawn_with_busy_disk("killed/recorders/rec-0b", resume).expect(2, "different model");
    assert!(site.path("killed/opening.bin").exists());
}

#[test]
fn a_watch_of_the_old_plan_sees_the_change_through_and_gives_every_tick() {
    let (site, changed) = killed_run();
    // As it was opened before the change: `open` would complete that.
    let cluster = deploy::Cluster::read(&site.path("killed")).unwrap();
    let streams = vec![cluster.manifest.streams[0].column.name.clone()];
    let mut watch = Watch::new(&cluster, &Options { streams, ..Options::default() }).unwrap();
    let mut ticks = Vec::new();
    eventually("it ends", || {
        let Some(events) = watch.poll().unwrap() else { return Some(()) };
        for event in events {
            let Event::Values { first, values, .. } = event else { panic!("{event:?}") };
            ticks.extend((first..).take(values.len()));
        }
        None
    });
    assert!(ticks.len() as u64 > changed && ticks.iter().copied().eq(0..ticks.len() as u64));
}

#[test]
fn a_reader_that_meets_a_switch_of_its_files_finds_that_the_plan_has_changed() {
    let (site, _) = killed_run();
    let cluster = deploy::Cluster::read(&site.path("killed")).unwrap();
    fs::create_dir(site.path("killed/taken")).unwrap();
    fs::copy(site.path("run/past.bin"), site.path("killed/taken/past.bin")).unwrap();
    assert!(cluster.model().is_err() && cluster.has_changed());
}
