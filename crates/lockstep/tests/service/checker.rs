//! The reference beside the railway, when something is in its way.

use crate::await_more;
use crate::hosts::Deployment;
use crate::support::{Sandbox, eventually, signal};
use client::Archive;
use recorder::api::Seal;
use rustix::process::Signal;
use std::fs;

/// Three stations that share no signal. Each has a memory, so its check needs all of its past.
fn stations() -> Sandbox {
    let site = Sandbox::new();
    site.write(
        "model.lus",
        "node main(a, b, c: int) returns (sum, mid, far: int); let
           sum = (0 -> pre sum) + a;
           mid = (0 -> pre mid) + b; assert mid < 100;
           far = (0 -> pre far) + c; assert far < 100;
         tel",
    );
    site.write("placement.csv", "signal,controller\na,A\nsum,A\nb,B\nmid,B\nc,C\nfar,C\n");
    site
}

const MODEL: &str = "model.lus --placement placement.csv";

/// Breaks the `assert` on this line, and waits for its alarm.
fn break_assert(site: &Sandbox, dir: &str, input: &str, line: u32) {
    let tick = site.ok(&format!("set --dir {dir} {input} 100"));
    let text = format!("model.lus:{line}: assert is broken, first at tick {} ", tick.trim());
    eventually(&format!("status says `{text}`"), || {
        site.status_of(dir)?["alarms"].to_string().contains(&text).then_some(())
    });
}

#[test]
fn each_region_is_checked_as_far_as_it_has_come() {
    let site = stations();
    let _run = site.start(MODEL);
    site.signal("A", Signal::STOP);
    await_more(&site, "run", "mid", 10);
    break_assert(&site, "run", "b", 3);
    site.signal("B", Signal::STOP);
    await_more(&site, "run", "far", 400);
    site.signal("A", Signal::CONT);
    break_assert(&site, "run", "c", 4);
    assert!(!site.status().unwrap()["alarms"].to_string().contains("wrong_value"));
}

/// Each station is on the first of `share` hosts.
fn deploy(share: usize) -> Deployment {
    let site = stations();
    let host = |n: usize| {
        let homes = (0..3).filter(|it| it * share + 1 == n).map(|it| ["'A'", "'B'", "'C'"][it]);
        let (subnet, homes) = (site.subnet(), String::from_iter(homes));
        format!("[[host]]\nname = 'h{n}'\naddress = '{subnet}.{n}'\ncontrollers = [{homes}]\n")
    };
    site.write("hosts.toml", &String::from_iter((1..=3 * share).map(host)));
    Deployment::begin(site, 3 * share, MODEL)
}

#[test]
fn a_checker_that_cannot_start_is_relieved_although_its_recorder_serves() {
    let it = deploy(1);
    let first = it.seats()[0];
    let manifest = it.path(&format!("h{first}/client/manifest.bin"));
    let checker = crate::keep::pause_checker(it.hosts[first - 1].as_ref().unwrap());
    fs::rename(&manifest, manifest.with_extension("away")).unwrap();
    signal(checker, Signal::KILL);
    break_assert(&it, "client", "c", 4);
}

#[test]
fn a_zone_that_is_down_does_not_keep_the_others_from_being_checked() {
    let mut it = deploy(3);
    let cluster = deploy::Cluster::open(&it.path("client")).unwrap();
    let zone = |input: usize| cluster.manifest.inputs[input].zone;
    let (up, down) = (usize::from(zone(1) != 0) + 1, usize::from(zone(1) == 0) + 1);
    assert!(zone(down) != 0 && zone(up) != zone(down));
    let (line, input) = (|input: usize| input as u32 + 2, |input: usize| ["a", "b", "c"][input]);
    break_assert(&it, "client", input(down), line(down));
    cluster.keepers(zone(down)).into_iter().for_each(|host| it.kill(host as usize + 1));
    break_assert(&it, "client", input(up), line(up));
}

#[test]
fn a_checkpoint_is_stored_whatever_its_size() {
    let site = stations();
    let _run = site.start(MODEL);
    let network = deploy::stored::read_json(&site.path("run/network.json")).unwrap();
    let cluster = deploy::Cluster::of_host(&site.path("run"), network).unwrap();
    let state = Seal::Checkpoint(1, vec![7; recorder::api::MAX_REQUEST_BYTES + 1]);
    eventually("it is sealed", || Archive::new(&cluster).seal(0..1, &state).ok());
}

#[test]
#[ignore = "expected to fail: journal/bugs/a4-checker-stands-still.md"]
fn old_ticks_of_one_region_are_dropped_while_another_is_down() {
    let site = stations();
    let _run = site.start(&format!("{MODEL} --keep 1s"));
    site.signal("A", Signal::STOP);
    let old = await_more(&site, "run", "far", 500) + 100;
    eventually("they are gone", || {
        let export = site.output(&format!("export --dir run far --from {old}"));
        (export.status.code() == Some(2)).then_some(())
    });
}
