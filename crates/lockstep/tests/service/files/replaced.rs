//! Host 1 is replaced, after it and host 2 have gone on without host 3.

use super::dead_host::{assert_equals_reference, with_a_dead_host, write_off};
use super::{change, copy, cut_power, deployment};
use crate::hosts::Deployment;
use crate::interruptions::signal_host;
use crate::support::eventually;
use rustix::process::Signal;
use std::fs;

const REPLACE: &str = "replace h1 --bundles bundles";

fn start_new_machine(it: &mut Deployment, generation: u32) {
    cut_power(it, [1]);
    it.wipe(1);
    it.copy(&format!("bundles/hosts/h1@{generation}"), "h1");
    it.start(1);
}

/// The tick of an input that the zone saves with the new machine, if it goes on with that.
fn set_unless_barred(it: &Deployment) -> Option<String> {
    let is_barred = eventually("it refuses or saves", || {
        let status = it.status_of("client")?;
        let is_barred = status.to_string().contains("--wiped");
        (is_barred || status["state"] == "healthy").then_some(is_barred)
    });
    (!is_barred).then(|| it.ok("set --dir client track true"))
}

fn assert_kept(it: &Deployment, set: Option<String>) {
    it.await_more(5);
    let inputs = it.ok("export --dir client --inputs");
    assert_eq!(inputs.contains("true"), set.is_some(), "the input of tick {set:?} is lost");
}

#[test]
fn replace_refuses_until_the_old_machine_is_wiped() {
    let mut it = with_a_dead_host();
    it.expect(2, "still answers", &format!("{REPLACE} --wiped"));
    it.expect(2, "start or replace `h3` first", REPLACE);
    signal_host(&it, 1, Signal::STOP);
    it.start(3);
    it.expect(2, "`h1` went on without `h3`", REPLACE);
    cut_power(&mut it, [1]);
    it.expect(2, "`h1` went on without `h3`", REPLACE);
    assert!(!it.path("bundles/hosts/h1@1").exists());
    it.expect(0, "will wait", &format!("{REPLACE} --now"));
    it.ok(&format!("{REPLACE} --wiped"));
    start_new_machine(&mut it, 2);
    it.await_health();
    assert_equals_reference(&it);
}

#[test]
fn a_replaced_machine_beside_an_image_of_its_partner_makes_no_tick_anew() {
    let mut it = with_a_dead_host();
    cut_power(&mut it, 1..=4);
    let images = ["h1", "data-h1", "data-h2", "data-h4", "client"];
    images.iter().for_each(|dir| copy(&it, dir, &format!("old-{dir}")));
    // An image keeps this file's time of birth.
    let records = [1, 2, 4].map(|n| [format!("data-h{n}/disk.json"), format!("record-{n}")]);
    records.iter().for_each(|[own, kept]| fs::hard_link(it.path(own), it.path(kept)).unwrap());

    // Nobody can be asked.
    it.ok(REPLACE);
    start_new_machine(&mut it, 1);
    (2..=4).for_each(|host| it.start(host));
    let set = set_unless_barred(&it);

    cut_power(&mut it, 1..=4);
    images.iter().for_each(|dir| copy(&it, &format!("old-{dir}"), dir));
    records.iter().for_each(|[own, kept]| fs::rename(it.path(kept), it.path(own)).unwrap());
    [1, 2, 4].into_iter().for_each(|host| it.start(host));
    assert_kept(&it, set);
}

#[test]
fn a_replaced_machine_that_wakes_with_its_write_off_beside_a_copy_makes_no_tick_anew() {
    let mut it = with_a_dead_host();
    cut_power(&mut it, [2]);
    copy(&it, "data-h2", "old-h2");
    copy(&it, "client", "old-client");
    it.start(2);
    it.await_more(25);
    cut_power(&mut it, [4]);
    copy(&it, "data-h4", "old-h4");
    signal_host(&it, 1, Signal::STOP);
    [3, 4].into_iter().for_each(|host| it.start(host));
    it.ok(&format!("{REPLACE} --address {}.9 --now", it.subnet()));
    let new = it.spawn("host bundles/hosts/h1@1");
    let set = set_unless_barred(&it);
    drop(new);
    cut_power(&mut it, 2..=4);
    copy(&it, "old-client", "client");
    signal_host(&it, 1, Signal::CONT);
    for host in [2, 4] {
        copy(&it, &format!("old-h{host}"), &format!("data-h{host}"));
        it.start(host);
    }
    assert_kept(&it, set);
}

#[test]
fn a_replacement_that_has_served_is_not_barred_by_its_own_write_off() {
    let mut it = deployment();
    cut_power(&mut it, [1]);
    it.ok(REPLACE);
    start_new_machine(&mut it, 1);
    it.await_health();
    write_off(&mut it);
    change(&it);
    start_new_machine(&mut it, 1);
    it.start(3);
    it.await_health();
    assert_equals_reference(&it);
}
