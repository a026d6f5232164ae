//! Data from after a change that was undone, and from before one that was not.

use super::{PLAN, await_word, change, copy, cut_power, deployment};
use crate::hosts::Deployment;
use crate::support::{Sandbox, eventually};
use std::fs;

/// The data of the four hosts, and the operator's files.
const ALL: [&str; 6] = ["data-h1", "data-h2", "data-h3", "data-h4", "bundles", "client"];

/// Keeps those under this name. The hosts must be down.
fn back_up(it: &Deployment, name: &str) {
    for dir in ALL {
        copy(it, dir, &format!("{name}-{dir}"));
    }
}

fn put_back(it: &Deployment, name: &str, dirs: &[&str]) {
    dirs.iter().for_each(|dir| copy(it, &format!("{name}-{dir}"), dir));
}

fn start_all(it: &mut Deployment) {
    (1..=4).for_each(|host| it.start(host));
    it.await_health();
}

/// It runs again, with a backup called `before`.
fn backed_up(mut it: Deployment) -> Deployment {
    cut_power(&mut it, 1..=4);
    back_up(&it, "before");
    start_all(&mut it);
    it
}

/// It runs, and has had a change since that backup.
fn changed() -> Deployment {
    let mut it = backed_up(deployment());
    plain_change(&mut it);
    it
}

fn await_notes(it: &Deployment) {
    let notes = |host| {
        let record = fs::read(it.path(&format!("data-h{host}/disk.json"))).unwrap();
        let record: serde_json::Value = serde_json::from_slice(&record).unwrap();
        (record["met"].clone(), record["starts"].clone())
    };
    eventually("each has noted the others' starts", || {
        let all = [1, 2, 3, 4].map(notes);
        let knows = |a: usize, b: usize| all[a].0.get(b.to_string()) == Some(&all[b].1);
        (0..4).all(|a| (0..4).all(|b| a == b || knows(a, b))).then_some(())
    });
}

/// It runs its first plan. `after-data-hN` is the very directory that a host had after `change`, and the
/// string has what has been saved since that was undone.
fn undone(change: impl FnOnce(&mut Deployment)) -> (Deployment, String) {
    let mut it = backed_up(deployment());
    change(&mut it);
    cut_power(&mut it, 1..=4);
    for dir in ALL {
        fs::rename(it.path(dir), it.path(&format!("after-{dir}"))).unwrap();
        put_back(&it, "before", &[dir]);
    }
    start_all(&mut it);
    it.await_more(5);
    await_notes(&it);
    let saved = it.ok("export --dir client");
    (it, saved)
}

fn plain_change(it: &mut Deployment) {
    change(it);
    it.await_health();
}

fn assert_goes_on(it: &Deployment, saved: &str, turn: usize) {
    it.await_health();
    it.await_more(5);
    // A stream that was behind the others has empty cells at its end.
    let now = it.ok("export --dir client");
    for name in saved.lines().next().unwrap().split(',') {
        let mut then = crate::column(saved, name);
        while then.pop_if(|it| it.is_empty()).is_some() {}
        assert!(crate::column(&now, name).starts_with(&then), "{name}");
    }
    assert_eq!(deploy::Cluster::read(&it.path("client")).unwrap().past.chapters.len(), turn);
}

#[test]
fn a_host_from_a_change_that_was_undone_stops_nobody_and_is_repaired() {
    let (mut it, saved) = undone(plain_change);
    // With a recorder or without, and while the others run or start too.
    for (host, down) in [(1, 1..=1), (4, 4..=4), (2, 1..=4), (1, 1..=4)] {
        cut_power(&mut it, down.clone());
        put_back(&it, "after", &[&format!("data-h{host}")]);
        down.for_each(|host| it.start(host));
        await_word(&it, host, "is from a change that was undone");
        assert_goes_on(&it, &saved, 0);
    }
    assert!(it.path("data-h1/recorders/rec-0a/abandoned-1/store").exists());

    // The true history now has a change of its own, as the same turn.
    plain_change(&mut it);
    cut_power(&mut it, [3]);
    put_back(&it, "after", &["data-h3"]);
    it.start(3);
    assert_goes_on(&it, &saved, 1);
}

#[test]
fn a_recorders_disk_from_a_change_that_was_undone_is_set_aside_and_repaired() {
    let (mut it, saved) = undone(plain_change);
    for (host, down) in [(1, 1..=1), (2, 1..=4)] {
        cut_power(&mut it, down.clone());
        put_back(&it, "after", &[&format!("data-h{host}/recorders")]);
        down.for_each(|host| it.start(host));
        await_word(&it, host, "abandoned-1 is from a change that was undone");
        assert_goes_on(&it, &saved, 0);
    }
}

#[test]
fn a_bundle_from_a_change_that_was_undone_is_refused_and_stops_nobody() {
    let (mut it, saved) = undone(plain_change);
    it.wipe(1);
    it.expect(2, "is from a change that was undone", "host after-bundles/hosts/h1 --data data-h1");
    it.wipe(1);
    it.start(1);
    assert_goes_on(&it, &saved, 0);
}

#[test]
fn a_host_that_an_undone_change_had_retired_outlives_one_from_that_change() {
    let (mut it, saved) = undone(|it| {
        let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
        let three = hosts.rsplit_once("[[host]]").unwrap().0.replace("controllers = []", "");
        it.write("three.toml", &three);
        it.ok(&format!("change --bundles bundles {PLAN} --hosts three.toml --yes"));
        it.await_health();
    });
    cut_power(&mut it, [1, 4]);
    put_back(&it, "after", &["data-h1"]);
    // It cannot give up its plan while it hears from no other.
    let peers = [2, 3].map(|host| it.hosts[host - 1].as_ref().unwrap().pid());
    peers.iter().for_each(|&it| crate::support::signal(it, rustix::process::Signal::STOP));
    [1, 4].into_iter().for_each(|host| it.start(host));
    assert_eq!(it.hosts[3].as_mut().unwrap().exit_code(), Some(2));
    assert!(peers.into_iter().all(crate::support::is_alive), "something has ended a paused host");
    peers.iter().for_each(|&it| crate::support::signal(it, rustix::process::Signal::CONT));
    await_word(&it, 1, "is from a change that was undone");
    it.start(4);
    assert_goes_on(&it, &saved, 0);
}

#[test]
fn two_hosts_or_disks_from_before_a_change_stop_their_zone_until_the_true_ones_are_back() {
    let mut it = changed();
    for (dirs, words) in [
        (["data-h2", "data-h3"], "does not run"),
        (["data-h1/recorders", "data-h2/recorders"], "3 disks are lost"),
    ] {
        let saved = it.ok("export --dir client");
        super::gathered::stop(&mut it);
        back_up(&it, "true");
        put_back(&it, "before", &dirs);
        (1..=4).for_each(|host| it.start(host));
        eventually("the cause is named", || {
            let status = String::from_utf8(it.output("status --dir client").stdout).unwrap();
            (status + &it.hosts[1].as_ref().unwrap().stderr()).contains(words).then_some(())
        });
        assert_eq!(it.saved("client"), None);
        cut_power(&mut it, 1..=4);
        put_back(&it, "true", &dirs);
        start_all(&mut it);
        assert_goes_on(&it, &saved, 1);
    }
}

/// Why the third cannot repair those two. Its disks are those of a power cut at the moment that the third host died.
#[test]
fn a_recorders_host_that_died_before_the_other_two_never_makes_their_ticks_anew() {
    let mut it = changed();
    cut_power(&mut it, [1]);
    it.await_more(100);
    cut_power(&mut it, 2..=4);
    assert_waits_if_put_back_beside_h1(it);
}

/// Its disks are those of a `stop`, with any note that the three could have made then.
#[test]
fn a_recorders_host_that_was_replaced_after_a_stop_never_makes_saved_ticks_anew() {
    let mut it = changed();
    super::gathered::stop(&mut it);
    it.ok("replace h1 --bundles bundles");
    it.hosts[0] = Some(it.spawn("host bundles/hosts/h1@1"));
    (2..=4).for_each(|host| it.start(host));
    Sandbox::await_more(&it, "bundles/client", 100);
    cut_power(&mut it, 1..=4);
    assert_waits_if_put_back_beside_h1(it);
}

/// An empty store of h3 would count as whole, and with that of h1 it would make the later ticks anew.
#[test]
fn a_host_that_had_missed_the_change_is_a_lost_disk_when_it_is_put_back() {
    let mut it = backed_up(deployment());
    cut_power(&mut it, [3]);
    change(&it);
    it.start(3);
    it.await_health();
    await_notes(&it);
    cut_power(&mut it, 1..=4);
    put_back(&it, "before", &["data-h3"]);
    [1, 3].into_iter().for_each(|host| it.start(host));
    let has_followed = || it.path("data-h3/opening.bin").exists();
    let waits = || it.hosts[2].as_ref().unwrap().stderr().contains("host h2 does not run");
    eventually("it waits, or follows", || (waits() || has_followed()).then_some(()));
    assert!(!has_followed());
}

fn assert_waits_if_put_back_beside_h1(mut it: Deployment) {
    put_back(&it, "before", &["data-h2", "data-h3", "data-h4"]);
    (1..=4).for_each(|host| it.start(host));
    let waits =
        |host: usize| it.hosts[host - 1].as_ref().unwrap().stderr().contains("does not run");
    let has_followed = |host| it.path(&format!("data-h{host}/opening.bin")).exists();
    eventually("they wait, or follow", || {
        [2, 3].into_iter().all(|host| waits(host) || has_followed(host)).then_some(())
    });
    // Long enough for several more tries to follow, and for the recorders to start.
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert_eq!(it.saved("client"), None);
}

#[test]
fn the_one_true_disk_in_hosts_that_are_put_back_is_never_set_aside() {
    let mut it = changed();
    cut_power(&mut it, 1..=4);
    back_up(&it, "true");
    put_back(&it, "before", &["data-h1", "data-h2", "data-h3", "data-h4"]);
    put_back(&it, "true", &["data-h1/recorders"]);
    for _ in 0..2 {
        (1..=4).for_each(|host| it.start(host));
        await_word(&it, 1, "rec-0a is from another run");
        cut_power(&mut it, 1..=4);
    }
    assert!(!it.path("data-h1/recorders/rec-0a/abandoned-1").exists());
}

/// All hosts are down, and have been started once on the backup from before a change. The backup `true` is from
/// after it, with these values.
fn tried_on_old_data() -> (Deployment, String) {
    let mut it = changed();
    let saved = it.ok("export --dir client");
    cut_power(&mut it, 1..=4);
    back_up(&it, "true");
    put_back(&it, "before", &ALL);
    start_all(&mut it);
    cut_power(&mut it, 1..=4);
    (it, saved)
}

fn assert_keeps_its_disk(it: &Deployment, host: usize) {
    let is_moved = || {
        let disks = fs::read_dir(it.path(&format!("data-h{host}/recorders"))).unwrap();
        disks.flatten().any(|it| it.path().join("abandoned-1").exists())
    };
    let said = || it.hosts[host - 1].as_ref().unwrap().stderr();
    // The first may come before any answer.
    let waits = || said().matches("other files have not had the change").count() > 1;
    eventually("it waits, or moves its disk", || (waits() || is_moved()).then_some(()));
    assert!(!is_moved(), "{}", said());
}

#[test]
fn the_true_disks_of_hosts_whose_other_files_are_put_back_are_never_set_aside() {
    let (mut it, saved) = tried_on_old_data();
    back_up(&it, "tried");
    for hosts in [1..=3, 1..=2] {
        put_back(&it, "tried", &ALL);
        hosts.clone().for_each(|host| put_back(&it, "true", &[&format!("data-h{host}/recorders")]));
        (1..=4).for_each(|host| it.start(host));
        hosts.for_each(|host| assert_keeps_its_disk(&it, host));
        cut_power(&mut it, 1..=4);
    }
    put_back(&it, "true", &ALL);
    start_all(&mut it);
    assert_goes_on(&it, &saved, 1);
}

#[test]
fn a_true_disk_beside_two_lost_disks_is_never_set_aside() {
    let (mut it, _) = tried_on_old_data();
    put_back(&it, "true", &["data-h1/recorders"]);
    for lost in ["data-h2/recorders", "data-h3/recorders"] {
        fs::remove_dir_all(it.path(lost)).unwrap();
    }
    (1..=4).for_each(|host| it.start(host));
    assert_keeps_its_disk(&it, 1);
}

/// The locks stand in for recorders that are slow to open their stores.
#[test]
fn a_true_disk_beside_two_disks_whose_damage_has_yet_to_be_found_is_never_set_aside() {
    let (mut it, _) = tried_on_old_data();
    put_back(&it, "true", &["data-h1/recorders"]);
    let _locks = [2, 3].map(|host| {
        let mut disks = fs::read_dir(it.path(&format!("data-h{host}/recorders"))).unwrap();
        let disk = disks.next().unwrap().unwrap().path();
        fs::remove_file(disk.join("store/journal-0")).unwrap();
        let lock = fs::File::create(disk.join("lock")).unwrap();
        lock.lock().map(|()| lock).unwrap()
    });
    (1..=4).for_each(|host| it.start(host));
    assert_keeps_its_disk(&it, 1);
}

fn repair(it: &mut Deployment, host: usize) {
    cut_power(it, [host]);
    it.wipe(host);
    it.start(host);
    it.await_health();
}

/// All hosts are down. h1 has its data from an undone change, after which it had been repaired.
fn with_a_repaired_stranger() -> (Deployment, String) {
    let (mut it, saved) = undone(|it| {
        plain_change(it);
        repair(it, 1);
    });
    cut_power(&mut it, 1..=4);
    back_up(&it, "true");
    put_back(&it, "after", &["data-h1"]);
    (it, saved)
}

/// As if no host had started under this version since the undo.
fn drop_notes(it: &Deployment, host: usize) {
    let path = it.path(&format!("data-h{host}/disk.json"));
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    ["checksum", "met"].iter().for_each(|&key| _ = record.as_object_mut().unwrap().remove(key));
    fs::write(path, record.to_string()).unwrap();
}

#[test]
fn hosts_that_believe_one_from_an_undone_change_keep_their_data_even_if_one_is_a_copy() {
    let (mut it, saved) = with_a_repaired_stranger();
    put_back(&it, "true", &["data-h2"]);
    (2..=4).for_each(|host| drop_notes(&it, host));
    // An image of its disk. They would leave a copy for others to judge.
    fs::rename(it.path("after-data-h1/disk.json"), it.path("data-h1/disk.json")).unwrap();
    (1..=4).for_each(|host| it.start(host));
    let says = |host: usize, words| it.hosts[host - 1].as_ref().unwrap().stderr().contains(words);
    let is_settled = || {
        says(2, "host h3 does not run") && says(3, "host h2 does not run")
            || it.path("data-h2/opening.bin").exists()
    };
    eventually("they wait, or follow", || is_settled().then_some(()));
    // Long enough for several more tries to follow.
    std::thread::sleep(std::time::Duration::from_secs(3));
    cut_power(&mut it, 1..=4);
    assert!([2, 3].iter().all(|host| !it.path(&format!("data-h{host}/opening.bin")).exists()));

    [1, 4].into_iter().for_each(|host| it.wipe(host));
    put_back(&it, "true", &["client"]);
    start_all(&mut it);
    assert_goes_on(&it, &saved, 0);
}

#[test]
fn a_host_that_was_repaired_before_a_change_was_undone_stops_nobody() {
    let (mut it, saved) = with_a_repaired_stranger();
    start_all(&mut it);
    assert_goes_on(&it, &saved, 0);
}

#[test]
fn a_host_from_an_undone_change_is_repaired_although_a_neighbour_was_between_two_later_changes() {
    let (mut it, saved) = undone(plain_change);
    plain_change(&mut it);
    repair(&mut it, 2);
    plain_change(&mut it);
    cut_power(&mut it, [1]);
    put_back(&it, "after", &["data-h1"]);
    it.start(1);
    assert_goes_on(&it, &saved, 2);
}

/// The mirror of those two: the host that was repaired is the only true one.
#[test]
fn images_from_before_a_change_never_overrule_a_host_that_was_repaired_after_it() {
    let mut it = deployment();
    for _ in 0..2 {
        cut_power(&mut it, 1..=4);
        start_all(&mut it);
    }
    await_notes(&it);
    cut_power(&mut it, 1..=4);
    back_up(&it, "before");
    let record = |host: usize| format!("data-h{host}/disk.json");
    let kept = |host: usize| format!("record-h{host}");
    (2..=4).for_each(|host| fs::hard_link(it.path(&record(host)), it.path(&kept(host))).unwrap());
    start_all(&mut it);
    plain_change(&mut it);
    (0..2).for_each(|_| repair(&mut it, 1));
    await_notes(&it);
    cut_power(&mut it, 1..=4);
    for host in 2..=4 {
        put_back(&it, "before", &[&format!("data-h{host}")]);
        fs::rename(it.path(&kept(host)), it.path(&record(host))).unwrap();
    }
    (1..=4).for_each(|host| it.start(host));
    [2, 3].into_iter().for_each(|host| await_word(&it, host, "cannot follow yet"));
    assert!(it.path("data-h1/opening.bin").exists() && !it.path("data-h1/abandoned-1").exists());
}

/// The four have been put back and started. h5, which the change had added, has been left running.
fn with_an_added_host_left_running() -> (Deployment, String) {
    let it = deployment();
    let saved = it.ok("export --dir client");
    let mut it = backed_up(it);
    let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
    let fifth = format!("[[host]]\nname = 'h5'\naddress = '{}.5'\n", it.subnet());
    it.write("five.toml", &format!("{hosts}{fifth}controllers = []\nrecorders = false\n"));
    let change = it.spawn(&format!("change --bundles bundles {PLAN} --hosts five.toml --yes"));
    eventually("it waits", || change.stderr().contains("waiting for host h5").then_some(()));
    it.install(5);
    change.expect(0, "");
    it.await_health();
    cut_power(&mut it, 1..=4);
    put_back(&it, "before", &ALL);
    (1..=4).for_each(|host| it.start(host));
    (it, saved)
}

/// Nothing but the operator's wish tells this from four hosts that were put back by mistake.
#[test]
fn hosts_stop_for_one_that_an_undone_change_had_added_and_go_on_once_that_is_gone() {
    let (mut it, saved) = with_an_added_host_left_running();
    (1..=3).for_each(|host| await_word(&it, host, "cannot follow yet"));
    let names_it = |host: &crate::support::Background| host.stderr().contains("host h5 knows");
    eventually("one names it", || it.hosts.iter().flatten().any(names_it).then_some(()));
    cut_power(&mut it, 1..=5);
    start_all(&mut it);
    assert_goes_on(&it, &saved, 0);
}

/// Undoes a change on these hosts, puts one disk of each of the first `zones` back from after it, each on
/// another host that has several, and sees them repaired.
fn assert_repairs_disks(site: Sandbox, count: usize, plan: &str, zones: u32) {
    let mut it = Deployment::launch(site, count, plan);
    let mut dirs = Vec::from_iter((1..=count).map(|host| format!("data-h{host}")));
    dirs.push("client".into());
    let await_saved = |it: &Deployment| {
        let is_well = |status: &serde_json::Value| {
            let serves = |it: &serde_json::Value| {
                it["role"] != "recorder" || it.get("starting").is_none() && it.get("disk").is_some()
            };
            status["state"] == "healthy" && status["nodes"].as_array().unwrap().iter().all(serves)
        };
        eventually("all is well", || it.status_of("client").filter(is_well));
        Sandbox::await_more(it, "client", 5);
    };
    let start = |it: &mut Deployment| {
        (1..=count).for_each(|host| it.start(host));
        await_saved(it);
    };
    await_saved(&it);
    cut_power(&mut it, 1..=count);
    dirs.iter().for_each(|dir| copy(&it, dir, &format!("before-{dir}")));
    start(&mut it);
    it.ok(&format!("change --bundles bundles {plan} --hosts hosts.toml --yes"));
    await_saved(&it);
    cut_power(&mut it, 1..=count);
    for dir in &dirs {
        copy(&it, dir, &format!("after-{dir}"));
        put_back(&it, "before", &[dir]);
    }
    start(&mut it);
    cut_power(&mut it, 1..=count);
    let all = deploy::Cluster::read(&it.path("client")).unwrap().manifest.zones;
    let seats = |host| all.as_flattened().iter().filter(|it| it.endpoint.host == host).count();
    let (mut taken, mut disks) = (Vec::new(), Vec::new());
    for zone in &all[..zones as usize] {
        let is_free = |host| seats(host) > 1 && !taken.contains(&host);
        let seat = zone.iter().find(|it| is_free(it.endpoint.host)).unwrap();
        taken.push(seat.endpoint.host);
        disks.push(format!("data-h{}/recorders/{}", seat.endpoint.host + 1, seat.name));
    }
    disks.iter().for_each(|disk| put_back(&it, "after", &[disk]));
    start(&mut it);
    assert!(disks.iter().all(|disk| it.path(disk).join("abandoned-1").exists()));
}

pub fn write_plain_hosts(site: &Sandbox, count: usize, head: &str, each: &str) {
    let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n{each}\n", site.subnet());
    site.write("hosts.toml", &format!("{head}\n{}", String::from_iter((1..=count).map(host))));
}

#[test]
fn a_disk_is_repaired_on_a_host_that_has_others_of_its_zone() {
    for count in [1, 2] {
        let site = super::site();
        write_plain_hosts(&site, count, "", "");
        assert_repairs_disks(site, count, PLAN, 1);
    }
}

#[test]
fn a_disk_is_repaired_in_each_of_two_zones_that_share_their_hosts() {
    let site = super::site();
    site.ok("generate junctions --controllers 12 --out rail");
    write_plain_hosts(&site, 4, "datagram_us = 1200", "cores = 1");
    assert_repairs_disks(
        site,
        4,
        "rail/model.lus --placement rail/placement.csv --random-inputs",
        2,
    );
}
