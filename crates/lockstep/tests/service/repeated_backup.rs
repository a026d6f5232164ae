//! A backup that is brought up to date keeps all that it had, and can be restored.

use crate::change::{OLD, site_with_new_model};
use crate::column;
use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use std::fs;
use std::path::Path;

fn run_to(site: &Sandbox, ticks: u64) {
    site.expect(
        1,
        "stopped early",
        &format!("run {OLD} --random-inputs --ticks {ticks} --dir run"),
    );
}

/// Runs and prunes, so that a volume ends at `ticks` on every disk. A prune seals only the ticks that a disk knows to be
/// committed, and a recorder may end before it has stored that of its last ones. The next start tells it.
fn run_and_prune(site: &Sandbox, ticks: u64, before: u64) {
    let has_sealed = |disk: &Path| volumes::Shelf::within(disk).names().any(|it| it.reach == ticks);
    // A disk that is behind its peers may not seal at all, and then takes their volume.
    for _ in 0..10 {
        run_to(site, ticks);
        site.ok(&format!("prune --dir run --before {before}"));
        let mut disks = fs::read_dir(site.path("run/recorders")).unwrap();
        if disks.all(|it| has_sealed(&it.unwrap().path())) {
            return;
        }
    }
}

fn run_for_three_volumes(site: &Sandbox) {
    for ticks in [25, 40] {
        run_and_prune(site, ticks, 0);
    }
    run_to(site, 50);
}

#[test]
fn a_backup_keeps_the_outputs_that_the_run_has_pruned_since() {
    let site = site_with_new_model();
    run_for_three_volumes(&site);
    site.ok("backup --dir run --out copy");
    site.ok("prune --dir run --before 30");
    run_to(&site, 60);
    site.ok("backup --dir run --out copy");
    let kept = site.ok("export --dir copy sum");
    assert_eq!(column(&kept, "sum").len(), 60);

    // These prunes take the run's copy of the ticks in the backup's last volume.
    for ticks in [61, 80] {
        run_and_prune(&site, ticks, 0);
        run_and_prune(&site, ticks + 10, 100);
        site.expect(2, "has pruned", "backup --dir run --out copy");
        assert_eq!(site.ok("export --dir copy sum"), kept);
    }
}

#[test]
fn a_run_that_was_restored_from_a_live_backup_is_backed_up_after_a_prune() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let first = site.spawn("run m.lus --controllers 1 --dir first");
    site.await_more("first", 5);
    let end = eventually("a backup's volume has a tick beyond its chapter", || {
        let _ = fs::remove_dir_all(site.path("run"));
        site.ok("backup --dir first --out run");
        let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
        let chapter = &cluster.past.chapters[0];
        let head = client::Libraries::new(&cluster).of(0).head(chapter.heads[0]).unwrap();
        head.extents().last().map(|it| it.next).filter(|&it| it > chapter.streams[0].ticks.end)
    });
    drop(first);
    site.ok(&format!("run m.lus --controllers 1 --dir run --ticks {}", end + 30));
    site.ok(&format!("prune --dir run --before {}", end + 20));
    site.ok("backup --dir run --out copy");
    assert_eq!(site.ok("export --dir copy"), site.ok("export --dir run"));
    site.ok("verify --dir copy");
}

#[test]
fn a_backup_makes_good_its_own_lost_and_damaged_files_or_fails_and_verify_finds_them() {
    let site = site_with_new_model();
    run_for_three_volumes(&site);
    site.ok("backup --dir run --out copy");
    let shelf = volumes::Shelf::within(&site.path("copy"));
    for (file, sound) in Vec::from_iter(shelf.files().map(|it| (it.clone(), fs::read(it).unwrap())))
    {
        let mut damaged = sound.clone();
        *damaged.last_mut().unwrap() ^= 1;
        for harm in [None, Some(&damaged)] {
            harm.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            site.expect(1, "missing or damaged", "verify --dir copy");
            if site.output("backup --dir run --out copy").status.success() {
                assert!(fs::read(&file).is_ok_and(|it| it == sound), "{}", file.display());
            }
            fs::write(&file, &sound).unwrap();
        }
    }
}

#[test]
fn a_backup_with_the_prune_of_release_0_4_on_its_shelf_is_brought_up_to_date() {
    let site = site_with_new_model();
    run_to(&site, 25);
    site.ok("backup --dir run --out copy");
    volumes::Shelf::within(&site.path("copy")).note_prune(10, &[]).unwrap();
    run_to(&site, 30);
    site.ok("backup --dir run --out copy");
    assert_eq!(column(&site.ok("export --dir copy sum"), "sum").len(), 20);
}

/// Damages the index of a backup's last volume, or else all of its parts.
fn damage_last_volume(site: &Sandbox, backup: &str, is_index: bool) {
    let past = deploy::Cluster::open(&site.path(backup)).unwrap().past;
    let shelf = volumes::Shelf::within(&site.path(backup));
    let file = shelf.path(past.chapters.last().unwrap().heads[0]);
    let mut bytes = fs::read(&file).unwrap();
    let from = if is_index { 0 } else { 8 + usize::from(u16::from_le_bytes([bytes[4], bytes[5]])) };
    bytes[from..].fill(0);
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_backup_whose_last_volume_is_damaged_is_brought_up_to_date() {
    let site = site_with_new_model();
    run_for_three_volumes(&site);
    site.ok("backup --dir run --out copy");
    for (is_index, ticks) in [(true, 60), (false, 70)] {
        damage_last_volume(&site, "copy", is_index);
        run_to(&site, ticks);
        site.ok("backup --dir run --out copy");
        site.ok("verify --dir copy");
        assert_eq!(site.ok("export --dir copy"), site.ok("export --dir run"));
    }
}

/// The inputs differ at tick 10 alone. One model remembers that, and the other has it in a sound volume.
#[test]
fn a_damaged_backup_is_not_brought_up_to_date_from_another_history() {
    for (equation, is_sealed) in [("x + (0 -> pre y)", false), ("x", true)] {
        let site = Sandbox::new();
        site.write("m.lus", &format!("node m(x: int) returns (y: int); let y = {equation}; tel"));
        let run = |dir: &str, odd: u64, ticks: u64| {
            let rows = (0..40).map(|tick| format!("{tick},{}\n", if tick == 10 { odd } else { 0 }));
            site.write("x.csv", &format!("tick,x\n{}", String::from_iter(rows)));
            site.ok(&format!(
                "run m.lus --controllers 1 --inputs x.csv --ticks {ticks} --dir {dir}"
            ));
        };
        run("run", 1, 5);
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.current_dir(site.path("."))
                .args(["-a", "run", "other"])
                .status()
                .unwrap()
                .success()
        );
        run("other", 2, 20);
        is_sealed.then(|| site.ok("prune --dir other --before 0"));
        run("other", 2, 30);
        site.ok("backup --dir other --out copy");
        damage_last_volume(&site, "copy", true);
        run("run", 1, 40);
        site.expect(2, "does not go on from", "backup --dir run --out copy");
    }
}

/// A backup of `run` that has been suspended while it waited for the lock of `copy`.
fn waiting_backup(site: &Sandbox) -> Background {
    let copy = site.path("copy").canonicalize().unwrap();
    let _lock = deploy::DirLock::take(&copy).unwrap();
    eventually("a backup is caught as it waits", || {
        let mut backup = site.spawn("backup --dir run --out copy");
        let process = std::path::PathBuf::from(format!("/proc/{}", backup.pid()));
        while backup.child.try_wait().unwrap().is_none() {
            let mut files = fs::read_dir(process.join("fd")).ok()?.flatten();
            if files.any(|it| it.path().read_link().is_ok_and(|it| it == copy)) {
                signal(backup.pid(), Signal::STOP);
                return Some(backup);
            }
        }
        None
    })
}

#[test]
fn a_backup_that_has_waited_for_another_goes_by_what_that_one_has_left() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int); let y = x; tel");
    let run_to = |dir: &str, ticks: u64| {
        site.ok(&format!("run m.lus --controllers 1 --random-inputs --ticks {ticks} --dir {dir}"));
    };
    run_to("run", 10);
    site.ok("backup --dir run --out copy");
    site.ok("backup --dir copy --out restored");
    run_to("run", 20);
    run_to("restored", 30);

    let mut second = waiting_backup(&site);
    site.ok("backup --dir restored --out copy");
    signal(second.pid(), Signal::CONT);
    assert_ne!(second.exit_code(), Some(0));
    assert_eq!(site.ok("export --dir copy"), site.ok("export --dir restored"));
}

#[test]
fn a_backup_mends_a_damaged_line_of_its_events_and_names_a_damaged_file_that_it_cannot_mend() {
    let site = site_with_new_model();
    run_to(&site, 25);
    site.ok("backup --dir run --out copy");
    let events = site.ok("events --dir copy");
    let flip = |path: std::path::PathBuf| {
        let mut bytes = fs::read(&path).unwrap();
        bytes[30] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    fs::read_dir(site.path("copy/events")).unwrap().for_each(|it| flip(it.unwrap().path()));
    site.ok("backup --dir run --out copy");
    assert_eq!(site.ok("events --dir copy"), events);
    flip(site.path("copy/manifest.bin"));
    site.expect(2, "manifest.bin is damaged", "backup --dir run --out copy");
}
