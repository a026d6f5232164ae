//! Watching across a change of plan.

use crate::support::{Background, Sandbox, eventually, signal};
use crate::{RUN, await_more, site};
use client::watch::{Event, Options, Watch};
use rustix::process::Signal;
use serde_json::Value;

#[test]
fn a_reading_that_is_carried_over_a_change_is_not_taken_for_new() {
    let site = Sandbox::new();
    let model =
        "node main(x: int) returns (near, far: int); let near = 0 -> pre x; far = 1 -> pre x; tel";
    site.write("model.lus", model);
    site.write("placement.csv", "signal,controller\nx,west\nnear,west\nfar,east\n");
    let plan = "model.lus --placement placement.csv --dir run";
    let _run = site.spawn(&format!("run {plan}"));
    await_more(&site, "run", "far", 5);
    let watches = ["near", "far"].map(|it| site.spawn(&format!("watch --dir run {it} --json")));
    watches.iter().for_each(|watch| drop(watch.line()));
    let changed: u64 = site.ok(&format!("change {plan} --yes")).trim().parse().unwrap();
    for watch in watches {
        let lines = std::iter::from_fn(|| watch.line());
        let mut lines = lines.map(|line| serde_json::from_str::<Value>(&line).unwrap());
        let first = lines.find(|line| line["tick"] == changed && line["event"].is_null()).unwrap();
        assert!(first["age_ms"].is_null(), "{first}");
    }
}

/// A watch of a run that has been stopped while the watch was suspended, and its first line.
fn suspended_at_a_stop(site: &Sandbox, run: Background) -> (Background, String) {
    let watch = site.spawn("watch --dir run y --stall-ms 600000");
    let first = watch.line().unwrap();
    signal(watch.pid(), Signal::STOP);
    site.await_more("run", 5);
    site.ok("stop --dir run");
    run.expect(0, "");
    (watch, first)
}

const ECHO: &str = "node m(x: int) returns (y: int); let y = x; tel";

#[test]
fn a_watch_that_has_missed_a_stop_follows_the_resumed_run_to_other_ports() {
    let site = Sandbox::new();
    site.write("m.lus", ECHO);
    let first = site.start("m.lus --controllers 1");
    let port = site.status().unwrap()["hosts"][0]["base_port"].as_u64().unwrap() as u16;
    let (watch, line) = suspended_at_a_stop(&site, first);
    // If this fails, another program has it.
    let _taken = std::net::TcpListener::bind(("127.0.0.1", port));
    let _second = site.start("m.lus --controllers 1");
    site.await_more("run", 5);
    signal(watch.pid(), Signal::CONT);
    let goal = await_more(&site, "run", "y", 0) + 100;
    let lines = std::iter::once(line).chain(std::iter::from_fn(|| watch.line()));
    assert!(lines.take(goal as usize).eq((0..goal).map(|tick| format!("y {tick} 0"))));
}

#[test]
fn a_watch_that_has_missed_a_stop_does_not_follow_into_another_history() {
    let site = Sandbox::new();
    site.write("m.lus", ECHO);
    site.ok("run m.lus --controllers 1 --dir run --ticks 5");
    crate::files::copy(&site, "run", "earlier");
    let first = site.start("m.lus --controllers 1");
    let tick = site.ok("set --dir run x 7");
    let watch = site.spawn("watch --dir run y --stall-ms 600000");
    assert!(std::iter::from_fn(|| watch.line()).any(|it| it == format!("y {} 7", tick.trim())));
    signal(watch.pid(), Signal::STOP);
    drop(first);
    eventually("it is deleted", || std::fs::remove_dir_all(site.path("run")).ok());
    std::fs::rename(site.path("earlier"), site.path("run")).unwrap();
    let _second = site.start("m.lus --controllers 1");
    site.await_more("run", 5);
    signal(watch.pid(), Signal::CONT);
    watch.expect(1, "saved ticks have been lost");
}

#[test]
fn a_cursor_in_a_zone_that_is_down_holds_up_no_poll() {
    let site = Sandbox::new();
    site.write("m.lus", ECHO);
    let _run = site.start("m.lus --controllers 1");
    site.ok("watch --dir run --cursor cursor --to 1");
    let cursor = std::fs::read_to_string(site.path("cursor")).unwrap();
    let bookmarks = [("y".into(), cursor[2..].trim().parse().unwrap())].into();
    let recorders =
        ["rec-0a", "rec-0b", "rec-0c"].map(|it| eventually("it is up", || site.pid("run", it)));
    recorders.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let mut watch = Watch::resuming(&cluster, &Options::default(), &bookmarks).unwrap();
    // A question to those recorders fails after five seconds. A poll waits for 10 ms.
    for _ in 0..100 {
        let began = std::time::Instant::now();
        watch.poll().unwrap();
        assert!(began.elapsed().as_secs() < 5);
    }
}

#[test]
fn a_watch_that_began_just_before_a_resume_follows_the_run_and_its_changes() {
    for is_changed in [false, true] {
        let site = site();
        let run = site.spawn(&format!("run {RUN} --dir run"));
        await_more(&site, "run", "sum", 5);
        site.ok("stop --dir run");
        drop(run);
        let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
        let options = Options { streams: vec!["sum".into()], ..Options::default() };
        let mut watch = Watch::new(&cluster, &options).unwrap();

        let _run = site.spawn(&format!("run {RUN} --dir run"));
        await_more(&site, "run", "sum", 5);
        if is_changed {
            site.ok("change --dir run model.lus --controllers 1 --yes");
        }
        let mut next = 0;
        // The second goal lies beyond all that was saved when the watch first looked.
        for _ in 0..2 {
            let goal = await_more(&site, "run", "sum", 0) + 10;
            eventually("the watch gets there", || {
                for event in watch.poll().unwrap().expect("the run goes on") {
                    if let Event::Values { first, values, .. } = event {
                        assert_eq!(first, next);
                        next += values.len() as u64;
                    }
                }
                (next >= goal).then_some(())
            });
        }
    }
}

#[test]
fn a_watch_on_a_copy_of_the_bundle_hurries_the_next_plan_into_that_copy() {
    let it = crate::hosts::Deployment::new(3, false);
    // No thread of its own asks for a later plan.
    let cluster = deploy::Cluster::read(&it.path("client")).unwrap();
    let mut watch = Watch::new(&cluster, &Options::default()).unwrap();
    eventually("it has values", || watch.poll().unwrap().filter(|it| !it.is_empty()));
    it.make_change();
    let runtime = net::runtime().unwrap();
    let due = async { tokio::time::timeout(crate::support::PATIENCE, cluster.refresh.due()).await };
    std::thread::scope(|scope| {
        let due = scope.spawn(|| runtime.block_on(due));
        while !due.is_finished() {
            watch.poll().unwrap();
        }
        due.join().unwrap().unwrap();
    });
}
