//! `stop`, while the plan or the set of hosts is in flux.

use crate::hosts::{CHANGE, Deployment};
use crate::interruptions::pause_in_hold;
use crate::support::{Background, Sandbox, eventually, signal};
use rustix::fs::{Mode, OFlags};
use rustix::process::Signal;
use std::io::Write;

/// It has nothing to run, and so is no host's neighbour.
fn add_spare(it: &mut Deployment) -> Background {
    let hosts = std::fs::read_to_string(it.path("more.toml")).unwrap();
    it.write("hosts.toml", &(hosts + "controllers = []\nrecorders = false\n"));
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host h4").then_some(()));
    it.install(4);
    change
}

#[test]
fn a_stop_during_a_change_ends_the_host_that_is_added() {
    let mut it = Deployment::new(3, false);
    let change = add_spare(&mut it);
    pause_in_hold(&it, &change, 1);
    it.ok("stop --dir client");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
}

/// A directory in the way of the new plan keeps the bundle from following, as a read-only mount does.
#[test]
fn a_stop_from_a_bundle_that_cannot_follow_the_change_ends_the_host_that_is_added() {
    let mut it = Deployment::new(3, false);
    it.copy("client", "stale");
    std::fs::create_dir_all(it.path("stale/next/something")).unwrap();
    let change = add_spare(&mut it);
    change.expect(0, "");
    it.await_health();
    it.ok("stop --dir stale");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
}

#[test]
fn a_stop_ends_a_watch_that_has_yet_to_learn_where_to_begin() {
    let it = Deployment::new(3, false);
    let recorders = ["rec-0a", "rec-0b", "rec-0c"]
        .map(|name| eventually("it has a process", || it.pid("client", name)));
    recorders.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let watches = ["--latest", "--from 2001-01-01T00:00:00Z"]
        .map(|start| it.spawn(&format!("watch --dir client sum {start}")));
    for watch in &watches {
        eventually("it waits", || watch.stderr().contains("waiting to learn").then_some(()));
    }
    it.ok("stop --dir client");
    for watch in watches {
        watch.expect(1, "error: the recorders of zone 0 cannot answer");
    }
}

/// A host that is started late stands in for one that is between two plans.
#[test]
fn a_stop_asks_again_a_host_that_does_not_listen_yet() {
    let mut it = Deployment::new(3, false);
    eventually("one that started meanwhile is stopped", || {
        it.kill(3);
        let mut stop = it.spawn("stop --dir client");
        let runs = |pid| std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
        let is_controller = |pid| runs(pid).is_ok_and(|it| it.contains("\0controller\0"));
        let has_controller =
            || it.hosts[0].as_ref().unwrap().children().into_iter().any(is_controller);
        eventually("the others have the order", || (!has_controller()).then_some(()));
        it.start(3);
        let is_stopped = stop.exit_code() == Some(0);
        if !is_stopped {
            (1..=2).for_each(|host| (it.kill(host), it.start(host)).1);
            it.await_more(1);
        }
        is_stopped.then_some(())
    });
    assert_eq!(it.hosts[2].as_mut().unwrap().exit_code(), Some(0));
}

#[test]
fn a_machine_that_runs_on_after_its_replacement_is_written_can_be_stopped() {
    let it = Deployment::new(3, true);
    it.expect(0, "still answers", "replace h1 --bundles bundles");
    it.ok("stop --dir bundles/client");
}

/// A pipe in the place of its safe values holds the restore up.
#[test]
fn a_stop_ends_a_restore_that_was_still_being_planned() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: bool) returns (y: bool); let y = x; tel");
    site.ok("run m.lus --controllers 1 --dir run --ticks 5");
    site.ok("backup --dir run --out copy");
    rustix::fs::mkfifoat(rustix::fs::CWD, site.path("pipe.csv"), Mode::RWXU).unwrap();
    let run = site.spawn("run m.lus --controllers 1 --dir copy --safe pipe.csv");
    let mut pipe = eventually("`run` waits for its safe values", || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        rustix::fs::open(site.path("pipe.csv"), flags, Mode::empty()).ok().map(std::fs::File::from)
    });
    let stop = site.spawn("stop --dir copy");
    eventually("`stop` has looked", || (!stop.stderr().is_empty()).then_some(()));
    pipe.write_all(b"signal,value\ny,false\n").unwrap();
    drop(pipe);
    stop.expect(0, "");
    run.expect(0, "");
}
