//! Readers beside recorders that are slow, or that are yet to resume.

use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use std::io::Read;
use std::process::{Command, Stdio};

const RUN: &str = "run m.lus --controllers 1 --dir run";

fn stopped_run() -> Sandbox {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (y: int^2000); let y = (x + 1000000)^2000; tel");
    site.ok(&format!("{RUN} --ticks 50"));
    site
}

#[test]
fn a_run_resumes_beside_a_reader_that_is_suspended() {
    let site = stopped_run();
    let whole = site.ok("export --dir run");
    let mut export = site.command("export --dir run").stdout(Stdio::piped()).spawn().unwrap();
    let mut start = vec![0; 40_000];
    export.stdout.as_mut().unwrap().read_exact(&mut start).unwrap();
    signal(export.id(), Signal::STOP);
    let mut run = site.spawn(&format!("{RUN} --ticks 60"));
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run.exit_code()));
    signal(export.id(), Signal::CONT);
    let rest = export.wait_with_output().unwrap();
    assert_eq!(outcome.ok(), Some(Some(0)));
    assert!(rest.status.success() && [start, rest.stdout].concat() == whole.as_bytes());
}

#[test]
fn a_run_resumes_beside_a_reader_that_is_suspended_while_it_opens_the_disks() {
    let site = stopped_run();
    let whole = site.ok("export --dir run");
    let export = export_suspended_with_all_disks(&site);
    site.expect(0, "", &format!("{RUN} --ticks 60"));
    signal(export.pid(), Signal::CONT);
    assert!(export.expect(0, "") == whole);
}

#[test]
fn a_reader_that_has_opened_the_disks_needs_nothing_of_a_run_that_is_slow_to_start() {
    let site = stopped_run();
    let whole = site.ok("export --dir run");
    let export = export_suspended_with_all_disks(&site);
    let _starting = deploy::DirLock::take(&site.path("run")).unwrap();
    signal(export.pid(), Signal::CONT);
    assert!(export.expect(0, "") == whole);
}

/// The owner could not wake it, so it must hold no disk.
#[test]
fn a_run_resumes_beside_another_users_reader_that_is_suspended_while_it_copies_the_disks() {
    let site = stopped_run();
    let whole = site.ok("export --dir run");
    if !site.give_away("run/recorders") {
        return;
    }
    let export = export_suspended_in_a_store(&site);
    assert_eq!(locked_disks(&site), 0);
    site.expect(0, "", &format!("{RUN} --ticks 60"));
    signal(export.pid(), Signal::CONT);
    assert!(export.expect(0, "") == whole);
}

fn locked_disks(site: &Sandbox) -> usize {
    let disks = std::fs::read_dir(site.path("run/recorders")).unwrap().flatten();
    let locks = disks.map(|disk| std::fs::File::open(disk.path().join("lock")).unwrap());
    locks.filter(|lock| lock.try_lock().map(|()| lock.unlock()).is_err()).count()
}

fn export_suspended_with_all_disks(site: &Sandbox) -> Background {
    eventually("it has all three", || {
        Some(export_suspended_in_a_store(site)).filter(|_| locked_disks(site) == 3)
    })
}

/// It runs in short steps, until it has a file of one open.
fn export_suspended_in_a_store(site: &Sandbox) -> Background {
    let store = site.path("run/recorders/rec-0b/store").canonicalize().unwrap();
    eventually("a reader is caught with a disk", || {
        let mut export = site.spawn("export --dir run --to 50");
        let pid = export.pid();
        let all =
            |dir| std::fs::read_dir(format!("/proc/{pid}/{dir}")).into_iter().flatten().flatten();
        let runs = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|it| !it.contains(") T "))
        };
        loop {
            signal(pid, Signal::STOP);
            while all("task").any(runs) {
                export.child.try_wait().unwrap().is_none().then_some(())?;
            }
            if all("fd").any(|it| it.path().read_link().is_ok_and(|it| it.starts_with(&store))) {
                return Some(export);
            }
            signal(pid, Signal::CONT);
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    })
}

#[test]
fn a_client_that_outlives_a_resume_reads_the_disks_again() {
    let site = stopped_run();
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let mut archive = client::Archive::new(&cluster);
    let mut saved = || archive.progress(&[volumes::Column::Output(0)]).unwrap()[0].next;
    assert_eq!(saved(), Some(50));
    site.ok(&format!("{RUN} --ticks 60"));
    assert_eq!(saved(), Some(60));
}

#[test]
fn a_reader_goes_on_while_another_opens_the_disks() {
    let site = stopped_run();
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let (mut archive, column) = (client::Archive::new(&cluster), volumes::Column::Output(0));
    archive.progress(&[column]).unwrap();
    site.ok("export --dir run --to 1");
    let lock = std::fs::File::open(site.path("run/recorders/rec-0a/lock")).unwrap();
    lock.lock().unwrap();
    let series = archive
        .read(&[recorder::api::Span { column, from: 0, to: Some(50) }], client::Detail::None);
    assert_eq!(series.unwrap()[0].values, [1_000_000; 50]);
    assert_eq!(archive.progress(&[column]).unwrap()[0].next, Some(50));
}

#[test]
fn a_reader_who_does_not_own_the_disks_leaves_no_file_of_its_own_there() {
    let site = stopped_run();
    let whole = site.ok("export --dir run");
    std::fs::remove_dir_all(site.path("run/recorders/rec-0b")).unwrap();
    let disks = site.path("run/recorders");
    if !site.give_away("run/recorders") {
        return;
    }
    assert!(site.ok("export --dir run") == whole);
    site.ok("backup --dir run --out copy");
    let strays = Command::new("find").arg(&disks).args(["!", "-uid", "65534"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&strays.stdout), "");
}

#[test]
fn verify_waits_for_recorders_that_take_longer_than_other_readers_do() {
    let site = crate::site();
    let _run = site.start(&format!("{} --random-inputs", crate::RUN));
    let pid = |name| crate::support::eventually("it is up", || site.pid("run", name));
    let recorders = ["rec-0a", "rec-0b", "rec-0c"].map(pid);
    recorders.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let verify = site.spawn("verify --dir run");
    (0..2).for_each(|_| site.expect(1, "cannot answer", "export --dir run"));
    recorders.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert!(verify.expect(0, "").contains("equal the reference"));
}
