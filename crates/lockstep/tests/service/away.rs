//! A watch of earlier plans' ticks, while the hosts that keep them are of no use.

use crate::hosts::Deployment;
use crate::support::eventually;
use client::watch::{Options, Watch};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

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

#[test]
#[ignore = "expected to fail: journal/bugs/n-lagging-watch-misses-a-stop.md"]
fn a_watch_that_is_still_in_an_earlier_plans_ticks_ends_after_a_stop() {
    let it = Deployment::new(3, false);
    it.make_change();
    let cluster = deploy::Cluster::open(&it.path("bundles/client")).unwrap();
    let mut watch = Watch::new(&cluster, &Options::default()).unwrap();
    watch.poll().unwrap();
    it.ok("stop --dir bundles/client");
    eventually("it ends", || (!matches!(watch.poll(), Ok(Some(_)))).then_some(()));
}
