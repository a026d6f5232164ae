//! When a deployment's clients take its run for ended.

use crate::console::Console;
use crate::hosts::Deployment;
use crate::support::{Background, PATIENCE, Sandbox, eventually, signal};
use deploy::api;
use rustix::process::Signal;

/// What a `stop` does that misses all other hosts.
fn stop_only(site: &Sandbox, hosts: &[u32]) {
    let client = deploy::Cluster::open(&site.path("client")).unwrap().client().unwrap();
    let runtime = net::runtime().unwrap();
    for &host in hosts {
        runtime.block_on(client.post(api::supervisor(host), api::STOP, "", PATIENCE)).unwrap();
    }
}

/// Waits until a watch of `c` has printed a tick that is yet to be saved.
#[track_caller]
fn assert_goes_on(site: &Sandbox, watch: &Background) {
    let line = format!("c {} ", eventually("there is a count", || site.saved("client")) + 25);
    let has_it = std::iter::from_fn(|| watch.line()).any(|it| it.starts_with(&line));
    assert!(has_it, "the watch has ended: {}", watch.stderr());
}

#[test]
fn a_watch_outlives_a_stop_that_missed_a_host_and_a_later_restart_of_that_host() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, [east, north, west]) = (&deployment.site, deployment.begin());
    let watch = site.spawn("watch --dir client c");
    assert_goes_on(site, &watch);
    stop_only(site, &[0, 1]);
    [east, north].into_iter().for_each(|host| drop(host.expect(0, "")));
    let _back = ["east", "north"].map(|name| deployment.boot(name));
    assert_goes_on(site, &watch);
    drop(west);
    let _west = deployment.boot("west");
    assert_goes_on(site, &watch);
}

#[test]
fn a_watch_that_has_slept_through_a_stop_goes_on_with_the_next_start() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, hosts) = (&deployment.site, deployment.begin());
    let watches = [(); 4].map(|()| site.spawn("watch --dir client c"));
    watches.iter().for_each(|watch| assert_goes_on(site, watch));
    watches.iter().for_each(|watch| signal(watch.pid(), Signal::STOP));
    site.ok("stop --dir client");
    hosts.into_iter().for_each(|host| drop(host.expect(0, "")));
    let _back = ["east", "north", "west"].map(|name| deployment.boot(name));
    site.await_more("client", 10);
    watches.iter().for_each(|watch| signal(watch.pid(), Signal::CONT));
    // The first time, a watch that is slow to wake may still be reading what it takes for the rest.
    watches.iter().chain(&watches).for_each(|watch| assert_goes_on(site, watch));
    site.ok("stop --dir client");
    watches.into_iter().for_each(|watch| drop(watch.expect(0, "")));
}

#[test]
fn one_hosts_farewell_ends_the_run_neither_for_a_watch_nor_for_the_console() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, [east, north, west]) = (&deployment.site, deployment.begin());
    let process = site.spawn("console --dir client --controls");
    let console = Console::at(&process.line().unwrap());
    let watch = site.spawn("watch --dir client c");
    assert_goes_on(site, &watch);
    stop_only(site, &[0]);
    east.expect(0, "");
    let await_status = |part: &str| {
        eventually(part, || Some(console.get("/v1/status").1).filter(|it| it.contains(part)))
    };
    assert!(await_status("host_silent").contains(r#""state":"stalled""#));
    drop((north, west));
    assert!(await_status(r#""running":false"#).contains(r#""state":"unknown""#));
    let _back = ["east", "north", "west"].map(|name| deployment.boot(name));
    assert_goes_on(site, &watch);
    site.ok("stop --dir client");
    watch.expect(0, "");
    await_status("the run has stopped");
}

#[test]
fn a_watch_ends_with_the_last_tick_of_an_input_file() {
    let deployment = Deployment::new(" --inputs inputs.csv");
    let _hosts = deployment.begin();
    let watched = deployment.site.spawn("watch --dir client c").expect(0, "");
    assert_eq!(watched.lines().filter(|it| it.starts_with("c ")).count(), 60);
}
