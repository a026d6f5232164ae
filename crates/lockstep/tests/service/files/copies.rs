//! Hosts whose data is wiped or put back, and a `begin` from a copy of the bundles.

use super::{PLAN, await_word, change, copy, cut_power, deployment, move_data, site, write_hosts};
use crate::hosts::Deployment;
use crate::support::eventually;
use std::fs;

#[test]
fn a_wiped_host_that_had_missed_the_last_change_counts_as_a_lost_disk() {
    let mut it = deployment();
    cut_power(&mut it, [3]);
    change(&it);
    it.start(3);
    it.await_health();
    cut_power(&mut it, 1..=4);
    [2, 3]
        .into_iter()
        .for_each(|host| fs::remove_dir_all(it.path(&format!("data-h{host}"))).unwrap());
    it.start(3);
    let stores = || fs::read_dir(it.path("data-h3/recorders")).into_iter().flatten().flatten();
    eventually("the old plan's recorder has run", || {
        stores().find(|it| it.path().join("store").exists())
    });
    [1, 2, 4].into_iter().for_each(|host| it.start(host));
    let has_followed = |host| it.path(&format!("data-h{host}/opening.bin")).exists();
    let is_stuck =
        |host: usize| it.hosts[host - 1].as_ref().unwrap().stderr().contains("cannot follow");
    eventually("they have heard of the change", || {
        [2, 3].into_iter().all(|host| has_followed(host) || is_stuck(host)).then_some(())
    });
    let status = eventually("it refuses or saves", || {
        let status = it.status_of("client")?;
        let is_refused = status.to_string().contains("refusing to start");
        (is_refused || is_stuck(3) || it.saved("client").is_some()).then_some(status)
    });
    assert_eq!(it.saved("client"), None, "{status}");
}

/// h1, h2 and h4 have the recorders, by a change that h4 has missed, and h4 is still down.
fn with_a_first_recorder_for_an_absent_host() -> Deployment {
    with_a_first_recorder_after(4, |_| ())
}

/// The controller is on h5, if there are so many hosts.
fn with_a_first_recorder_after(count: usize, first: impl FnOnce(&mut Deployment)) -> Deployment {
    let site = site();
    let host = |n, part: &str| {
        format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n{part}\n", site.subnet())
    };
    let [idle, two, three] = [1, 2, 3].map(|n| host(n, "controllers = []"));
    let (one, five) = if count == 5 {
        (idle, host(5, "recorders = false"))
    } else {
        (host(1, ""), String::new())
    };
    let [without, with] =
        ["recorders = false", ""].map(|it| host(4, &format!("controllers = []\n{it}")) + &five);
    site.write("hosts.toml", &format!("{one}{two}{three}{without}"));
    let spare = host(3, "controllers = []\nrecorders = false");
    site.write("swapped.toml", &format!("{one}{two}{spare}{with}"));
    site.write("moved.toml", &format!("{one}{two}{with}"));
    let mut it = Deployment::begin(site, count, PLAN);
    first(&mut it);
    cut_power(&mut it, [4]);
    it.ok(&format!("change --bundles bundles {PLAN} --hosts moved.toml --yes"));
    it.await_more(25);
    it
}

#[test]
fn a_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk() {
    assert_outlives_a_lost_disk(with_a_first_recorder_for_an_absent_host());
}

#[test]
fn a_host_with_moved_data_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk() {
    assert_outlives_a_lost_disk(with_a_first_recorder_after(4, move_spare_host));
}

#[test]
fn a_former_recorders_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk() {
    assert_outlives_a_lost_disk(with_a_first_recorder_after(5, |it| {
        for hosts in ["swapped", "hosts"] {
            it.ok(&format!("change --bundles bundles {PLAN} --hosts {hosts}.toml --yes"));
            it.await_health();
        }
        move_spare_host(it);
    }));
}

/// A spare greets only the first zone's hosts. Here h5 is none of those, like a host of another zone.
#[test]
fn a_host_that_misses_the_change_which_gives_it_a_recorder_is_no_lost_disk_to_a_host_that_it_has_not_greeted()
 {
    let mut it = with_a_moved_spare_that_had_a_recorder();
    cut_power(&mut it, [4]);
    change(&it);
    assert_outlives_a_lost_disk(it);
}

#[test]
fn a_host_that_fails_while_the_plan_which_gives_it_a_recorder_is_staged_is_no_lost_disk() {
    let mut it = with_a_moved_spare_that_had_a_recorder();
    it.write("data-h4/next", "in the way");
    let change = format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes");
    it.expect(0, "going on without host h4", &change);
    cut_power(&mut it, [4]);
    fs::remove_file(it.path("data-h4/next")).unwrap();
    it.await_more(5);
    assert_outlives_a_lost_disk(it);
}

/// If it served unknown to one peer, and it and the other were then wiped, it would pass for whole.
#[test]
fn a_new_recorder_whose_host_had_made_its_store_when_it_failed_waits_for_both_peers() {
    let mut it = with_a_first_recorder_for_an_absent_host();
    cut_power(&mut it, [2]);
    it.start(4);
    await_word(&it, 4, "has missed the change");
    cut_power(&mut it, [4]);
    // As staging does, just before it answers.
    deploy::HostBundle::open(&it.path("h4"), &it.path("data-h4")).unwrap().create_disks().unwrap();
    it.start(4);
    await_word(&it, 4, "has missed the change");
    it.start(2);
    it.await_health();
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-first-recorder-counts-as-lost.md"]
fn a_host_that_has_missed_the_change_which_gives_it_a_recorder_serves_beside_a_dead_host() {
    let mut it = with_a_first_recorder_for_an_absent_host();
    cut_power(&mut it, [2]);
    it.start(4);
    it.await_more(5);
}

/// That is h4, and `hosts.toml` gives it one again, beside h2 and h5.
fn with_a_moved_spare_that_had_a_recorder() -> Deployment {
    let site = site();
    for (file, zone) in [("hosts", [2, 4, 5]), ("swapped", [1, 2, 3])] {
        let host = |n| {
            let (subnet, has_recorder) = (site.subnet(), zone.contains(&n));
            let idle = if n == 1 { "" } else { "controllers = []" };
            format!(
                "[[host]]\nname = 'h{n}'\naddress = '{subnet}.{n}'\nrecorders = {has_recorder}\n{idle}\n"
            )
        };
        site.write(&format!("{file}.toml"), &String::from_iter((1..=5).map(host)));
    }
    let mut it = Deployment::begin(site, 5, PLAN);
    it.ok(&format!("change --bundles bundles {PLAN} --hosts swapped.toml --yes"));
    it.await_health();
    move_spare_host(&mut it);
    it
}

fn move_spare_host(it: &mut Deployment) {
    cut_power(it, [4]);
    move_data(it, 4);
    it.start(4);
    it.await_health();
    let record = |host| {
        let record = fs::read(it.path(&format!("data-h{host}/disk.json"))).unwrap();
        serde_json::from_slice::<serde_json::Value>(&record).unwrap()
    };
    eventually("it no longer doubts", || (record(4)["is_put_back"] == false).then_some(()));
}

fn assert_outlives_a_lost_disk(mut it: Deployment) {
    let saved = eventually("it counts", || it.saved("client"));
    cut_power(&mut it, [2]);
    it.wipe(2);
    it.start(4);
    await_word(&it, 4, "has missed the change");
    it.start(2);
    it.await_health();
    assert!(eventually("it counts", || it.saved("client")) >= saved);
    it.await_more(5);
    it.ok("verify --dir client");
}

#[test]
fn a_new_recorders_host_is_a_lost_disk_once_it_has_served_and_been_wiped_or_put_back() {
    for is_wiped in [true, false] {
        let mut it = with_a_first_recorder_for_an_absent_host();
        copy(&it, "data-h4", "old");
        it.start(4);
        it.await_health();
        cut_power(&mut it, 1..=4);
        [2, 4].into_iter().for_each(|host| it.wipe(host));
        if !is_wiped {
            copy(&it, "old", "data-h4");
        }
        // The wiped h2 knows of no change, and so vouches for the copy.
        [2, 4].into_iter().for_each(|host| it.start(host));
        eventually("it has no doubt", || {
            let record = fs::read_to_string(it.path("data-h4/disk.json")).ok()?;
            let is_new = fs::read_to_string(it.path("old/disk.json")).unwrap() != record;
            (is_new && record.contains("\"is_put_back\": false")).then_some(())
        });
        cut_power(&mut it, [4]);
        [1, 4].into_iter().for_each(|host| it.start(host));
        let status = eventually("it refuses or saves", || {
            let status = it.status_of("client")?;
            let is_refused = status.to_string().contains("3 disks are lost");
            (is_refused || it.saved("client").is_some()).then_some(status)
        });
        assert_eq!(it.saved("client"), None, "{status}");
    }
}

/// All hosts are down. `old-hN` has the recorders' hosts' data from before a change, and `record-hN`
/// is the very file that was their `disk.json`.
fn changed() -> Deployment {
    let mut it = deployment();
    cut_power(&mut it, 1..=4);
    (1..=3).for_each(|host| copy(&it, &format!("data-h{host}"), &format!("old-h{host}")));
    copy(&it, "client", "old-client");
    for host in 1..=3 {
        let record = it.path(&format!("data-h{host}/disk.json"));
        fs::hard_link(record, it.path(&format!("record-h{host}"))).unwrap();
    }
    (1..=4).for_each(|host| it.start(host));
    it.await_health();
    change(&it);
    it.await_health();
    cut_power(&mut it, 1..=4);
    it
}

fn assert_no_recorder_has_run(it: &Deployment, host: usize) {
    for disk in fs::read_dir(it.path(&format!("old-h{host}/recorders"))).unwrap().flatten() {
        let then = disk.path().join("store/journal-0");
        let now = then.to_str().unwrap().replace("old-h", "data-h");
        assert!(fs::read(then).unwrap() == fs::read(now).unwrap());
    }
}

#[test]
fn hosts_that_are_put_back_wait_for_a_silent_one_which_may_know_of_a_change() {
    let mut it = changed();
    (1..=3).for_each(|host| copy(&it, &format!("old-h{host}"), &format!("data-h{host}")));
    // What they have found out outlasts another start.
    for _ in 0..2 {
        cut_power(&mut it, 1..=3);
        (1..=3).for_each(|host| it.start(host));
        (1..=3).for_each(|host| await_word(&it, host, "wait to hear from h4"));
    }
    let says_why =
        |it: &serde_json::Value| it["starting"].as_str().is_some_and(|it| it.contains("from h4"));
    eventually("status says why", || it.node("old-client", "rec-0a").filter(says_why));
    it.start(4);
    for host in 1..=3 {
        await_word(&it, host, "cannot follow yet");
        assert_no_recorder_has_run(&it, host);
    }
}

#[test]
fn hosts_whose_data_is_put_back_by_renaming_wait_for_a_silent_host_which_may_know_of_a_change() {
    let mut it = changed();
    for host in 1..=3 {
        let [old, data] = ["aside", "data"].map(|it| format!("{it}-h{host}"));
        copy(&it, &format!("old-h{host}"), &old);
        fs::rename(it.path(&format!("record-h{host}")), it.path(&old).join("disk.json")).unwrap();
        // The clock of a file's times ticks every few milliseconds.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::remove_dir_all(it.path(&data)).unwrap();
        fs::rename(it.path(&old), it.path(&data)).unwrap();
        it.start(host);
    }
    (1..=3).for_each(|host| await_word(&it, host, "wait to hear from h4"));
    (1..=3).for_each(|host| assert_no_recorder_has_run(&it, host));
}

#[test]
fn hosts_that_are_put_back_as_images_stop_the_old_model_once_they_hear_one_that_knows_better() {
    let mut it = changed();
    for host in 1..=3 {
        copy(&it, &format!("old-h{host}"), &format!("data-h{host}"));
        let record = it.path(&format!("data-h{host}/disk.json"));
        fs::rename(it.path(&format!("record-h{host}")), record).unwrap();
        it.start(host);
    }
    eventually("they serve, as after a power cut that has killed h4", || it.saved("old-client"));
    it.start(4);
    (1..=3).for_each(|host| await_word(&it, host, "cannot follow yet"));
    eventually("they serve no longer", || it.saved("old-client").is_none().then_some(()));
}

#[test]
fn a_power_cut_with_a_dead_host_holds_up_no_recorder_even_if_one_host_is_put_back() {
    let mut it = deployment();
    for put_back in [None, Some(1), Some(2)] {
        cut_power(&mut it, 1..=4);
        put_back.into_iter().for_each(|host| move_data(&it, host));
        (1..=3).for_each(|host| it.start(host));
        eventually("the recorders vouch", || it.saved("client"));
    }
}

#[test]
fn data_from_before_begin_or_with_a_damaged_record_is_filled_from_the_peers() {
    let mut it = deployment();
    let record = it.path("data-h1/disk.json");
    let first: serde_json::Value = serde_json::from_slice(&fs::read(&record).unwrap()).unwrap();
    let (run, number) = (&first["run"], &first["number"]);
    let unbegun = serde_json::json!({
        "run": run, "host": 0, "generation": 0, "number": number, "standing": "unknown", "neighbours": {}
    });
    let damaged = fs::read_to_string(&record).unwrap().replace("\"host\": 0", "\"host\": 1");
    for text in [unbegun.to_string(), damaged] {
        cut_power(&mut it, [1]);
        fs::remove_dir_all(it.path("data-h1/recorders")).unwrap();
        fs::write(&record, text).unwrap();
        it.start(1);
        it.await_health();
        assert!(fs::read_to_string(&record).unwrap().contains("later"));
    }
}

#[test]
fn a_new_deployment_begins_on_bundles_that_are_copied_over_installed_ones() {
    let mut it = deployment();
    cut_power(&mut it, 1..=4);
    it.write("h1/started", "");
    it.ok(&format!("bundle {PLAN} --hosts hosts.toml --out new"));
    for host in 1..=4 {
        fs::remove_dir_all(it.path(&format!("data-h{host}"))).unwrap();
        let places = [format!("new/hosts/h{host}/."), format!("h{host}")].map(|to| it.path(&to));
        assert!(
            std::process::Command::new("cp").arg("-r").args(places).status().unwrap().success()
        );
        it.start(host);
    }
    it.ok("begin --bundles new");
    let record = fs::read_to_string(it.path("data-h1/disk.json")).unwrap();
    assert!(record.contains("first"));
}

#[test]
fn begin_refuses_a_zone_with_two_hosts_that_are_replacements() {
    let site = site();
    write_hosts(&site);
    site.ok(&format!("bundle {PLAN} --hosts hosts.toml --out bundles"));
    ["h1", "h2"].iter().for_each(|it| drop(site.ok(&format!("replace {it} --bundles bundles"))));
    let _hosts =
        ["h1@1", "h2@1", "h3", "h4"].map(|it| site.spawn(&format!("host bundles/hosts/{it}")));
    site.expect(2, "cannot begin", "begin --bundles bundles");
}

#[test]
fn begin_refuses_a_copy_of_the_bundles_unless_it_is_told_that_they_have_moved() {
    let site = site();
    write_hosts(&site);
    site.ok(&format!("bundle {PLAN} --hosts hosts.toml --out bundles"));
    copy(&site, "bundles", "copy");
    fs::rename(site.path("bundles"), site.path("renamed")).unwrap();
    let boot = |data| {
        [1, 2, 3, 4].map(|host| {
            copy(&site, &format!("copy/hosts/h{host}"), &format!("{data}-h{host}"));
            site.spawn(&format!("host {data}-h{host}"))
        })
    };
    let first = boot("first");
    site.expect(0, "has begun", "begin --bundles renamed");
    site.ok("stop --dir renamed/client");
    first.into_iter().for_each(|host| drop(host.expect(0, "")));

    let _wiped = boot("wiped");
    site.expect(2, "is a copy", "begin --bundles copy");
    fs::remove_file(site.path("renamed/roll.json")).unwrap();
    site.expect(2, "roll.json", "begin --bundles renamed");
    assert_eq!(site.saved("copy/client"), None);
    site.expect(0, "has begun", "begin --bundles copy --moved");
    site.await_more("copy/client", 1);
}

#[test]
fn a_host_that_starts_again_needs_no_room_on_its_disk() {
    let mut it = deployment();
    cut_power(&mut it, [4]);
    let later = crate::await_more(&it, "client", "sum", 0) + 50;
    let watch =
        format!("watch --dir client sum --from {later} --to {} --stall-ms 600000", later + 1);
    let script = format!(
        r#""$0" host h4 --data small/data-h4 >&2 & timeout 60 "$0" {watch} || true; kill $!; wait"#
    );
    let Some(output) = it.on_a_full_disk("data-h4", &script) else { return };
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.stdout, format!("sum {later} {later}\n").as_bytes(), "{said}");
}
