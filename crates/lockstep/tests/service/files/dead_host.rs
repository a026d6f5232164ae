//! Recorders start again while the host of the third is dead.

use super::{PLAN, change, copy, cut_power, deployment, move_data};
use crate::hosts::Deployment;
use crate::interruptions::signal_host;
use crate::support::{eventually, signal};
use rustix::process::Signal;
use std::fs;

/// The recorder on host 1.
fn recorder(it: &Deployment) -> String {
    let seat = it.seats().iter().position(|&host| host == 1).unwrap();
    format!("rec-0{}", ["a", "b", "c"][seat])
}

fn pause_recorder(it: &Deployment) -> u32 {
    let pid = eventually("it runs", || it.pid("client", &recorder(it)));
    signal(pid, Signal::STOP);
    pid
}

/// Up to a tick that is saved, on the inputs that were committed.
pub fn assert_equals_reference(it: &Deployment) {
    it.ok("verify --dir client");
    it.await_more(5);
    let end = eventually("it counts", || it.saved("client")) - 2;
    it.write("inputs.csv", &it.ok(&format!("export --dir client --inputs --to {end}")));
    let saved = it.ok(&format!("export --dir client --to {end}"));
    assert_eq!(saved, it.ok("reference model.lus --inputs inputs.csv"));
}

pub fn write_off(it: &mut Deployment) {
    write_off_among(it, 3, [1, 2, 3]);
}

/// Cuts the power of one of a zone's hosts, and waits until the other two have stored that.
fn write_off_among(it: &mut Deployment, dead: usize, zone: [usize; 3]) {
    let count = |it: &Deployment, host: usize| {
        it.hosts[host - 1].as_ref().unwrap().stderr().matches("has written off").count()
    };
    let before = zone.map(|host| (host, count(it, host)));
    cut_power(it, [dead]);
    let has_stored = |&(host, before): &_| host == dead || count(it, host) > before;
    eventually("it is written off", || before.iter().all(has_stored).then_some(()));
}

pub fn with_a_dead_host() -> Deployment {
    let mut it = deployment();
    write_off(&mut it);
    it
}

fn restart_the_living(it: &mut Deployment) {
    cut_power(it, 1..=4);
    [1, 2, 4].into_iter().for_each(|host| it.start(host));
}

#[test]
fn a_zone_starts_after_each_power_cut_while_a_recorders_host_is_dead() {
    let mut it = with_a_dead_host();
    for _ in 0..2 {
        let saved = eventually("it counts", || it.saved("client"));
        restart_the_living(&mut it);
        assert!(eventually("it counts again", || it.saved("client")) >= saved);
        it.await_more(5);
    }
    it.start(3);
    it.await_health();
    assert_equals_reference(&it);
}

#[test]
fn a_recorder_restarts_although_another_ones_host_has_only_just_died() {
    let mut it = deployment();
    let name = recorder(&it);
    // So it never writes the third off.
    let pid = pause_recorder(&it);
    cut_power(&mut it, [3]);
    signal(pid, Signal::KILL);
    eventually("it has restarted", || it.pid("client", &name).filter(|&it| it != pid));
    it.await_more(5);
    assert_equals_reference(&it);
}

#[test]
fn a_store_from_before_the_write_off_waits_for_the_third_recorder() {
    let mut it = deployment();
    let name = recorder(&it);
    let store = format!("data-h1/recorders/{name}/store");
    cut_power(&mut it, [1]);
    copy(&it, &store, "old");
    it.start(1);
    it.await_health();
    write_off(&mut it);
    let pid = pause_recorder(&it);
    copy(&it, "old", &store);
    signal(pid, Signal::KILL);
    let waits = || it.node("client", &name)?["starting"].as_str()?.contains("seat").then_some(());
    eventually("it waits", waits);
    // A slow machine can only hide a fault here.
    std::thread::sleep(2 * quorum::Tuning::default().third_peer);
    eventually("it still waits", waits);
    it.start(3);
    it.await_health();
    assert_equals_reference(&it);
}

#[test]
fn a_hosts_data_gets_a_new_mode_or_is_moved_while_another_host_is_dead() {
    let mut it = with_a_dead_host();
    let is_confirmed = |it: &Deployment| {
        let record = fs::read_to_string(it.path("data-h2/disk.json")).unwrap();
        record.contains("\"is_put_back\": false").then_some(())
    };
    for is_moved in [false, true] {
        let saved = eventually("it counts", || it.saved("client"));
        cut_power(&mut it, [2]);
        if is_moved {
            move_data(&it, 2);
        } else {
            let mode = std::os::unix::fs::PermissionsExt::from_mode(0o750);
            fs::set_permissions(it.path("data-h2"), mode).unwrap();
        }
        it.start(2);
        eventually("it goes on", || it.saved("client").filter(|&it| it > saved + 25));
        it.await_more(5);
        eventually("it no longer doubts", || is_confirmed(&it));
    }
    restart_the_living(&mut it);
    it.await_more(5);
    assert_equals_reference(&it);
}

#[test]
fn the_data_of_a_host_whose_other_zone_is_sound_can_be_moved_while_a_host_is_dead() {
    let site = super::site();
    site.ok("generate junctions --controllers 12 --out rail");
    super::undone::write_plain_hosts(&site, 4, "datagram_us = 1200", "cores = 1");
    let plan = "rail/model.lus --placement rail/placement.csv --random-inputs";
    let mut it = Deployment::launch(site, 4, plan);
    let cluster = deploy::Cluster::read(&it.path("client")).unwrap();
    let [first, second] = [0, 1].map(|zone| cluster.keepers(zone).map(|host| host as usize + 1));
    let (shared, own): (Vec<usize>, _) = first.into_iter().partition(|it| second.contains(it));
    let (moved, dead) = (shared[0], own[0]);
    let await_service = |it: &Deployment| {
        let serves = |it: &&serde_json::Value| {
            it["host"] == format!("h{moved}") && it["disk"].is_object() && it["starting"].is_null()
        };
        let count =
            || Some(it.status_of("client")?["nodes"].as_array()?.iter().filter(serves).count());
        eventually("both its recorders serve", || count().filter(|&it| it == 2));
    };
    crate::support::Sandbox::await_more(&it, "client", 5);
    write_off_among(&mut it, dead, first);
    cut_power(&mut it, [moved]);
    move_data(&it, moved);
    it.start(moved);
    await_service(&it);
}

#[test]
#[ignore = "expected to fail: journal/bugs/h14-put-back-hosts-and-a-second-begin.md"]
fn a_hosts_data_can_be_moved_while_one_host_of_its_zone_is_dead_and_the_third_is_stopped() {
    let mut it = with_a_dead_host();
    cut_power(&mut it, 1..=4);
    move_data(&it, 2);
    restart_the_living(&mut it);
    it.await_more(5);
}

#[test]
#[ignore = "expected to fail: journal/bugs/h14-put-back-hosts-and-a-second-begin.md"]
fn the_data_of_two_hosts_can_be_moved_while_a_host_with_no_recorder_is_dead() {
    let mut it = deployment();
    cut_power(&mut it, 1..=4);
    (1..=2).for_each(|host| move_data(&it, host));
    (1..=3).for_each(|host| it.start(host));
    eventually("the recorders vouch", || it.saved("client"));
}

/// Its reminders come five seconds apart.
fn assert_holds_its_recorder(it: &Deployment, host: usize) {
    let said = || it.hosts[host - 1].as_ref().unwrap().stderr();
    let waits = || said().matches("may be from before a change").count() > 1;
    eventually("it waits for its neighbours", || waits().then_some(()));
    let store = |data| {
        let disk = fs::read_dir(it.path(&format!("{data}-h{host}/recorders"))).unwrap().next();
        fs::read(disk.unwrap().unwrap().path().join("store/journal-0")).unwrap()
    };
    assert!(store("old") == store("data"));
}

#[test]
fn a_host_that_is_put_back_waits_beside_one_that_has_slept_through_a_change() {
    let mut it = deployment();
    cut_power(&mut it, [2]);
    copy(&it, "data-h2", "old-h2");
    it.start(2);
    it.await_health();
    signal_host(&it, 1, Signal::STOP);
    change(&it);
    cut_power(&mut it, 2..=4);
    copy(&it, "old-h2", "data-h2");
    signal_host(&it, 1, Signal::CONT);
    it.start(2);
    assert_holds_its_recorder(&it, 2);
}

#[test]
fn a_host_that_is_put_back_waits_beside_an_old_disk_whose_write_off_had_ended_before_the_change() {
    let mut it = with_a_dead_host();
    cut_power(&mut it, 1..=4);
    copy(&it, "data-h1/recorders", "old-recorders");
    copy(&it, "data-h2", "old-h2");
    (1..=4).for_each(|host| it.start(host));
    it.await_health();
    cut_power(&mut it, [1]);
    change(&it);
    cut_power(&mut it, 2..=4);
    copy(&it, "old-recorders", "data-h1/recorders");
    copy(&it, "old-h2", "data-h2");
    [1, 2].into_iter().for_each(|host| it.start(host));
    assert_holds_its_recorder(&it, 2);
}

#[test]
fn a_zone_starts_after_a_power_cut_that_follows_a_change_at_once() {
    let mut it = deployment();
    cut_power(&mut it, [3]);
    it.ok(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
    restart_the_living(&mut it);
    it.await_more(5);
    it.start(3);
    it.await_health();
    assert_equals_reference(&it);
}

#[test]
fn a_recorder_that_was_long_paused_takes_the_place_of_one_that_has_died() {
    let mut it = deployment();
    let pid = pause_recorder(&it);
    // A slow machine can only hide a fault here.
    std::thread::sleep(2 * quorum::Tuning::default().write_off);
    cut_power(&mut it, [3]);
    signal(pid, Signal::CONT);
    it.await_more(20);
    assert_equals_reference(&it);
}

#[test]
#[ignore = "expected to fail: journal/bugs/d9-second-recorder-cannot-restart.md"]
fn a_host_restarts_while_another_ones_recorder_has_long_hung() {
    let mut it = deployment();
    pause_recorder(&it);
    std::thread::sleep(2 * quorum::Tuning::default().write_off);
    cut_power(&mut it, [2]);
    it.start(2);
    it.await_more(20);
}
