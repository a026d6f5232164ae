//! A host that a change was to add, when that change has been given up.

use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, eventually};
use std::fs;

/// Begins to add a host at the fourth address or the fifth, and gives the bundle that it waits for.
fn add(it: &Deployment, host: usize) -> (Background, String) {
    let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
    let new = format!("[[host]]\nname = 'h{host}'\naddress = '{}.{host}'\n", it.subnet());
    it.write("added.toml", &(hosts + &new));
    let change = it.spawn(&CHANGE.replace("hosts.toml", "added.toml"));
    let bundle = eventually("it waits", || {
        Some(change.stderr().split_once(" to start on ")?.1.split_once('\n')?.0.to_owned())
    });
    (change, bundle)
}

#[test]
fn it_never_shares_its_number_with_a_later_host_even_if_its_bundle_was_deleted() {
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
fn it_keeps_its_bundle_for_the_next_try_and_gets_another_after_a_change() {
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
