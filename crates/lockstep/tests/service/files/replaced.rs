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

#[test]
fn replace_refuses_until_the_old_machine_is_wiped() {
    let mut it = with_a_dead_host();
    it.expect(2, "still answers", &format!("{REPLACE} --wiped"));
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
    let is_barred = || Some(it.status_of("client")?.to_string().contains("--wiped"));
    let saved = eventually("it refuses or saves", || match is_barred()? {
        true => Some(None),
        false => it.saved("client").map(Some),
    });
    let set = saved.map(|_| it.ok("set --dir client track true"));

    cut_power(&mut it, 1..=4);
    images.iter().for_each(|dir| copy(&it, &format!("old-{dir}"), dir));
    records.iter().for_each(|[own, kept]| fs::rename(it.path(kept), it.path(own)).unwrap());
    [1, 2, 4].into_iter().for_each(|host| it.start(host));
    it.await_more(5);
    let inputs = it.ok("export --dir client --inputs");
    assert_eq!(inputs.contains("true"), set.is_some(), "the input of tick {set:?} is lost");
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
