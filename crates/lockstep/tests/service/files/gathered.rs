//! A stopped deployment whose hosts' data has been copied into its bundles.

use super::{PLAN, copy, deployment};
use crate::hosts::Deployment;
use crate::support::eventually;
use std::fs;

pub fn stop(it: &mut Deployment) {
    it.ok("stop --dir client");
    it.hosts.iter_mut().filter_map(Option::take).for_each(|host| drop(host.expect(0, "")));
}

pub fn gather(it: &Deployment, hosts: &[usize], place: &str) {
    for host in hosts {
        fs::create_dir_all(it.path(&format!("bundles/hosts/h{host}"))).unwrap();
        copy(it, &format!("data-h{host}"), &format!("bundles/hosts/h{host}/{place}"));
    }
}

/// The recorders' hosts have been gathered once, and it has saved more since.
fn with_old_copies() -> Deployment {
    let mut it = deployment();
    stop(&mut it);
    gather(&it, &[1, 2, 3], "data");
    (1..=4).for_each(|host| it.start(host));
    it.await_more(25);
    stop(&mut it);
    it
}

fn readers() -> [String; 2] {
    let bundle = format!("bundle {PLAN} --hosts hosts.toml --from bundles --out new");
    ["export --dir bundles".into(), bundle]
}

#[test]
fn the_witness_of_a_host_with_no_recorder_refuses_old_disks() {
    let it = with_old_copies();
    gather(&it, &[4], "data");
    readers().iter().for_each(|command| it.expect(1, "zone 0", command));
    gather(&it, &[1, 2, 3], "data");
    let saved = it.ok("export --dir bundles");
    let ticks = saved.lines().skip(1).filter(|row| !row.split(',').any(str::is_empty)).count();
    it.expect(0, &format!("from tick {ticks}"), &readers()[1]);
}

#[test]
fn a_copy_that_has_landed_inside_an_earlier_one_is_refused() {
    let it = with_old_copies();
    for place in ["data/data", "data/data-h1"] {
        gather(&it, &[1], place);
        readers().iter().for_each(|command| it.expect(2, place, command));
        fs::remove_dir_all(it.path(&format!("bundles/hosts/h1/{place}"))).unwrap();
    }
}

#[test]
fn the_draft_of_a_bundle_is_no_host() {
    let mut it = deployment();
    stop(&mut it);
    gather(&it, &[1, 2, 3], "data");
    fs::create_dir_all(it.path("bundles/hosts/.tmpAb12Cd/draft")).unwrap();
    readers().iter().for_each(|command| drop(it.ok(command)));
}

#[test]
fn old_copies_do_not_answer_for_hosts_that_run() {
    let mut it = with_old_copies();
    it.expect(1, "did not confirm", "stop --dir bundles");
    (1..=4).for_each(|host| it.start(host));
    it.await_more(5);
    let saved = eventually("the recorders vouch", || it.saved("client"));
    it.ok("backup --dir bundles --out monday");
    assert!(it.ok("export --dir monday sum").lines().count() as u64 > saved);
    it.expect(2, "each stopped host's data", &readers()[1]);
    it.ok("stop --dir bundles");
    it.hosts.iter_mut().filter_map(Option::take).for_each(|host| drop(host.expect(0, "")));
}

#[test]
fn status_of_the_bundles_does_not_wait_for_a_silent_host() {
    let mut it = deployment();
    super::cut_power(&mut it, 2..=4);
    crate::support::signal(it.hosts[0].as_ref().unwrap().pid(), rustix::process::Signal::STOP);
    let start = std::time::Instant::now();
    it.status_of("bundles");
    assert!(start.elapsed().as_secs() < 4);
}
