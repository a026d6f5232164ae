//! Clients of a deployment that has been changed, while the hosts that keep its volumes are of no use.

use crate::hosts::Deployment;
use crate::support::{eventually, signal};
use client::watch::{Options, Watch};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::time::{Duration, Instant};

/// `disable` takes every host's copy out of reach, and `mend` brings them back.
fn assert_waits(disable: impl Fn(&mut Deployment, usize), mend: impl Fn(&mut Deployment, usize)) {
    let mut it = Deployment::new(3, false);
    let end = it.make_change() + 5;
    it.await_more(10);
    it.await_health();
    (1..=3).for_each(|host| disable(&mut it, host));
    let watch = it.spawn(&format!("watch --dir bundles/client sum --to {end}"));
    assert_eq!(watch.line().as_deref(), Some("# sum 0 stalled"), "{}", watch.stderr());
    (1..=3).for_each(|host| mend(&mut it, host));
    assert_eq!(watch.expect(0, "").lines().filter(|it| it.starts_with("sum ")).count(), end);
}

#[test]
fn hosts_that_are_down_cost_a_stall() {
    assert_waits(Deployment::kill, Deployment::start);
}

#[test]
fn a_disk_that_cannot_be_read_is_not_taken_for_one_that_lacks_a_volume() {
    let paths = |it: &Deployment, host| {
        ["recorders", "aside"].map(|dir| it.path(&format!("data-h{host}/{dir}")))
    };
    let fail = |it: &mut Deployment, host: usize| {
        let nodes = it.hosts[host - 1].as_ref().unwrap().children();
        // One of the old plan may have ended meanwhile.
        let nodes = nodes.into_iter().filter_map(|node| Pid::from_raw(node as i32));
        nodes.for_each(|node| kill_process(node, Signal::STOP).unwrap_or(()));
        let [disks, aside] = paths(it, host);
        fs::rename(&disks, aside).unwrap();
        // A link to itself gives an error for everything below it.
        std::os::unix::fs::symlink("recorders", disks).unwrap();
    };
    assert_waits(fail, |it, host| {
        it.kill(host);
        let [disks, aside] = paths(it, host);
        fs::remove_file(&disks).unwrap();
        fs::rename(aside, disks).unwrap();
        it.start(host);
    });
}

/// One, two and all three of those that keep the new plan are paused. Each has 5 s to give a volume.
#[test]
fn a_bundle_that_has_missed_a_change_does_not_wait_for_silent_hosts() {
    let it = Deployment::new(4, false);
    it.copy("client", "old");
    it.make_change();
    it.await_health();
    let mut seats = it.seats();
    seats.sort();
    for (paused, host) in (1..).zip(seats) {
        signal(it.hosts[host - 1].as_ref().unwrap().pid(), Signal::STOP);
        eventually("`status` is prompt", || {
            it.copy("old", "copy");
            let began = Instant::now();
            it.status_of("copy").filter(|_| began.elapsed() < Duration::from_secs(4))?;
            let plans = deploy::Cluster::read(&it.path("copy")).unwrap().past.chapters.len();
            (plans == usize::from(paused < seats.len())).then_some(())
        });
    }
}

/// It begins under the first plan or the second, and is not read from its first events until the hosts have ended.
fn assert_ends_after_a_stop(begins_after_the_change: bool) {
    let mut it = Deployment::new(3, false);
    begins_after_the_change.then(|| it.make_change());
    let cluster = deploy::Cluster::open(&it.path("bundles/client")).unwrap();
    let mut watch = Watch::new(&cluster, &Options::default()).unwrap();
    watch.poll().unwrap();
    (!begins_after_the_change).then(|| it.make_change());
    it.await_more(25);
    it.ok("stop --dir bundles/client");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
    let failure = eventually("it ends", || match watch.poll() {
        Ok(Some(_)) => None,
        Ok(None) => panic!("it has left values out, and does not say so"),
        Err(error) => Some(error.to_string()),
    });
    assert!(failure.contains("have stopped") || failure.contains("cannot answer"), "{failure}");
}

#[test]
fn a_watch_that_is_still_in_an_earlier_plans_ticks_ends_after_a_stop() {
    assert_ends_after_a_stop(true);
}

#[test]
fn a_watch_that_has_yet_to_follow_a_change_ends_after_a_stop() {
    assert_ends_after_a_stop(false);
}
