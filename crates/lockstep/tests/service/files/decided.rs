//! A run that was killed between the decision of a change and its switch.

use super::{MODEL, PLAN, copy, site};
use std::fs;

#[test]
fn a_decided_change_is_completed_although_a_disk_is_in_use_at_first() {
    let site = site();
    let run = site.start(PLAN);
    site.write("new.lus", &MODEL.replace("+ 1", "+ 2"));
    fs::create_dir(site.path("killed")).unwrap();
    for file in fs::read_dir(site.path("run")).unwrap().flatten() {
        if file.path().extension().is_some_and(|it| it == "bin" || it == "json") {
            fs::copy(file.path(), site.path("killed").join(file.file_name())).unwrap();
        }
    }
    site.ok("change --dir run new.lus --controllers 1 --yes");
    site.await_more("run", 5);
    site.ok("stop --dir run");
    run.expect(0, "");

    // Each disk has kept the old plan's store, and that has the decision.
    copy(&site, "run/recorders", "killed/recorders");
    for disk in fs::read_dir(site.path("killed/recorders")).unwrap().flatten() {
        fs::rename(disk.path().join("store"), disk.path().join("later")).unwrap();
        fs::rename(disk.path().join("earlier"), disk.path().join("store")).unwrap();
    }
    fs::create_dir(site.path("killed/next")).unwrap();
    let resume = "run model.lus --controllers 1 --dir killed";
    site.spawn_with_busy_disk("killed/recorders/rec-0b", resume).expect(2, "different model");
    assert!(site.path("killed/opening.bin").exists());
}
