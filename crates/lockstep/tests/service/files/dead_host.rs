//! Recorders start again while the host of the third is dead.

use super::{await_word, copy, cut_power, deployment};
use crate::hosts::Deployment;
use crate::support::{eventually, signal};
use rustix::process::Signal;

/// The recorder on host 1.
fn recorder(it: &Deployment) -> String {
    let seat = it.seats().iter().position(|&host| host == 1).unwrap();
    format!("rec-0{}", ["a", "b", "c"][seat])
}

/// Up to a tick that is saved, on the inputs that were committed.
fn assert_equals_reference(it: &Deployment) {
    it.ok("verify --dir client");
    it.await_more(5);
    let end = eventually("it counts", || it.saved("client")) - 2;
    it.write("inputs.csv", &it.ok(&format!("export --dir client --inputs --to {end}")));
    let saved = it.ok(&format!("export --dir client --to {end}"));
    assert_eq!(saved, it.ok("reference model.lus --inputs inputs.csv"));
}

fn await_write_off(it: &Deployment) {
    [1, 2].into_iter().for_each(|host| await_word(it, host, "has written off"));
}

#[test]
fn a_zone_starts_after_each_power_cut_while_a_recorders_host_is_dead() {
    let mut it = deployment();
    cut_power(&mut it, [3]);
    await_write_off(&it);
    for _ in 0..2 {
        let saved = eventually("it counts", || it.saved("client"));
        cut_power(&mut it, 1..=4);
        [1, 2, 4].into_iter().for_each(|host| it.start(host));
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
    let pid = eventually("it runs", || it.pid("client", &name));
    // So it never writes the third off.
    signal(pid, Signal::STOP);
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
    cut_power(&mut it, [3]);
    await_write_off(&it);
    let pid = eventually("it runs", || it.pid("client", &name));
    signal(pid, Signal::STOP);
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
