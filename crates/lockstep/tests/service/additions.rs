//! A host that a change adds, after a try that was given up or with an old copy of the bundles.

use crate::files::gathered::{gather, stop};
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, eventually};
use std::fs;

/// Begins to add a host at the fourth address or the fifth, and gives the bundle that it waits for.
fn add(it: &Deployment, host: usize) -> (Background, String) {
    add_at(it, host, host)
}

/// The change after which there is this host too.
fn with_host(it: &Deployment, host: usize, address: usize) -> String {
    let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
    let new = format!("[[host]]\nname = 'h{host}'\naddress = '{}.{address}'\n", it.subnet());
    it.write("added.toml", &(hosts + &new));
    CHANGE.replace("hosts.toml", "added.toml")
}

fn add_at(it: &Deployment, host: usize, address: usize) -> (Background, String) {
    let change = it.spawn(&with_host(it, host, address));
    let bundle = eventually("it waits", || {
        Some(change.stderr().split_once(" to start on ")?.1.split_once('\n')?.0.to_owned())
    });
    (change, bundle)
}

#[test]
fn a_host_that_was_given_up_never_shares_its_number_with_a_later_host_even_if_its_bundle_was_deleted()
 {
    let it = Deployment::new(3, false);
    let (_, bundle) = add(&it, 4);
    it.copy(&bundle, "abandoned");
    fs::remove_dir_all(it.path(&bundle)).unwrap();
    let (change, bundle) = add(&it, 5);
    it.copy(&bundle, "added");
    let _added = it.spawn("host added");
    change.expect(0, "");
    it.expect(2, "retired", "host abandoned");
    it.await_health();
}

#[test]
fn a_host_that_was_given_up_keeps_its_bundle_for_the_next_try_and_gets_another_after_a_change() {
    let it = Deployment::new(3, false);
    let (_, first) = add(&it, 4);
    assert_eq!(add(&it, 4).1, first);
    it.make_change();
    let (change, bundle) = add(&it, 4);
    it.copy(&bundle, "added");
    let _added = it.spawn("host added");
    change.expect(0, "");
    it.await_health();
}

/// Adds h4 for good, at this address.
fn complete(it: &Deployment, address: usize) -> Background {
    let (change, bundle) = add_at(it, 4, address);
    it.copy(&bundle, "added");
    let added = it.spawn("host added");
    change.expect(0, "");
    it.await_health();
    added
}

/// Gives h4 another machine, at this address.
fn replace(it: &Deployment, address: usize) -> Background {
    let said = it.ok(&format!("replace h4 --bundles bundles --address {}.{address}", it.subnet()));
    it.copy(said.split_once(": for ").unwrap().0, "successor");
    let successor = it.spawn("host successor");
    it.await_health();
    it.await_more(5);
    successor
}

#[test]
fn the_bundle_for_an_address_that_was_given_up_is_not_taken_for_the_hosts() {
    let it = Deployment::new(3, false);
    [4, 5].into_iter().for_each(|address| drop(add_at(&it, 4, address)));
    drop(complete(&it, 4));
    replace(&it, 4);
}

#[test]
fn a_host_that_got_its_second_bundle_must_keep_an_address_that_it_has_had() {
    let it = Deployment::new(3, false);
    drop(add_at(&it, 4, 4));
    let added = complete(&it, 5);
    [4, 6].iter().for_each(|&at| it.expect(2, "must keep its address", &with_host(&it, 4, at)));
    drop(added);
    let _successor = replace(&it, 6);
    [5, 6].iter().for_each(|&at| drop(it.ok(&with_host(&it, 4, at))));
}

#[test]
fn a_copy_of_the_bundles_from_before_a_host_came_changes_replaces_and_retires_it() {
    let it = Deployment::new(3, false);
    it.copy("bundles", "old");
    let added = complete(&it, 4);
    it.copy("old", "bundles");
    // As a reader of gathered data leaves it.
    fs::create_dir_all(it.path("bundles/hosts/h4/data")).unwrap();
    let said = it.stderr(0, &with_host(&it, 4, 4));
    assert!(!said.contains("host h4") && !said.contains("keep the old plan"), "{said}");
    it.await_more(5);
    drop(added);
    let successor = replace(&it, 4);
    it.copy("old", "bundles");
    it.make_change();
    successor.expect(2, "retired");
    it.await_health();
}

#[test]
fn an_old_copy_of_the_bundles_that_has_an_abandoned_bundle_for_a_host_still_manages_that_host() {
    let it = Deployment::new(3, false);
    let (_, bundle) = add(&it, 4);
    it.copy("bundles", "old");
    fs::remove_dir_all(it.path(&bundle)).unwrap();
    let _added = complete(&it, 4);
    it.copy("old", "bundles");
    assert!(!it.stderr(0, &with_host(&it, 4, 4)).contains("going on without"));
}

#[test]
fn an_old_copy_of_the_bundles_reads_the_gathered_data_with_or_without_an_added_hosts() {
    let mut it = Deployment::new(2, false);
    it.copy("bundles", "old");
    let (change, bundle) = add(&it, 3);
    it.copy(&bundle, "h3");
    it.start(3);
    change.expect(0, "");
    it.await_health();
    assert!(it.seats().contains(&3));
    let saved = it.ok("export --dir client sum");
    stop(&mut it);
    for hosts in [[1, 3], [1, 2]] {
        it.copy("old", "bundles");
        gather(&it, &hosts, "data");
        let export = format!("export --dir bundles sum --to {}", saved.lines().count() - 1);
        (0..2).for_each(|_| assert_eq!(it.ok(&export), saved));
    }
}

#[test]
fn an_added_host_that_was_given_up_and_still_waits_does_not_hide_a_stopped_deployment() {
    let mut it = Deployment::new(3, false);
    let (_, bundle) = add(&it, 4);
    it.copy(&bundle, "abandoned");
    let _waiting = it.spawn("host abandoned");
    stop(&mut it);
    gather(&it, &[1, 2, 3], "data");
    it.ok("export --dir bundles");
}
