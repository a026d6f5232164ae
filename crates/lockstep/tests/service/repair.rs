//! Repair with nobody on duty.

use crate::change::{NEW, OLD, assert_sums, site_with_new_model};
use crate::hosts::Deployment;
use crate::support::{Background, eventually, signal};
use rustix::process::Signal;
use std::collections::BTreeMap;

const REPAIR: &str = "repair --bundles bundles --after 1s";

/// Each of h1 to h3 has a recorder, a controller, and the standby of another. h4 is a spare.
fn deployment(model: &str) -> Deployment {
    let site = site_with_new_model();
    let keys = ["controllers = ['west']", "controllers = ['east']", "", "spare = true"];
    let host = |(number, keys)| {
        format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n{keys}\n", site.subnet())
    };
    let hosts = String::from_iter((1..).zip(keys).map(host));
    site.write("hosts.toml", &format!("standby = true\n{hosts}"));
    site.write("safe.csv", "signal,value\nsum,0\n");
    Deployment::begin(site, 4, &format!("{model} --random-inputs"))
}

fn await_line(service: &Background, words: &str) {
    eventually(words, || service.line().expect("the service runs").contains(words).then_some(()));
}

/// The number of the host of each recorder and each instance of a controller.
fn places(it: &Deployment) -> BTreeMap<String, u32> {
    let nodes = deploy::Cluster::read(&it.path("bundles/client")).unwrap().manifest.nodes;
    let nodes = nodes.into_iter().filter(|it| it.zone.is_some());
    nodes.map(|it| (it.name, it.host + 1)).collect()
}

fn await_lost_redundancy(it: &Deployment, words: Option<&str>) {
    eventually("the status shows how much redundancy there is", || {
        let status = it.status_of("client").filter(|it| it["running"] == true)?;
        let alarms = status["alarms"].as_array()?.iter();
        let mut texts =
            alarms.filter(|it| it["kind"] == "redundancy_lost").map(|it| it["text"].as_str());
        if words.is_some() { texts.any(|it| it == words) } else { texts.next().is_none() }
            .then_some(())
    });
}

#[test]
fn after_a_repair_a_second_host_of_the_zone_dies_and_no_stream_stalls_or_loses_a_tick() {
    let mut it = deployment(NEW);
    let before = places(&it);
    assert!(before.values().all(|&host| host != 4), "{before:?}");
    let saved = assert_sums(&it, "client", Some(0));
    it.wipe(1);
    await_lost_redundancy(&it, Some("zone 0 lacks rec-0a on h1"));

    // It needs none of the operator's files.
    ["new.lus", "new.csv", "hosts.toml"].into_iter().for_each(|name| it.write(name, "edited"));
    let service = it.spawn(REPAIR);
    await_line(&service, "ALARM host h1 is silent, with 1 recorder");
    await_line(&service, "repaired at tick");
    await_line(&service, "over: host h1 is silent");
    await_lost_redundancy(&it, None);
    let mut expected = before.clone();
    expected.values_mut().filter(|host| **host == 1).for_each(|host| *host = 4);
    expected.extend([("west".into(), before["west+standby"]), ("west+standby".into(), 4)]);
    assert_eq!(places(&it), expected);

    it.wipe(before["west+standby"] as usize);
    await_line(&service, "ALARM no spare can take a recorder of zone 0");
    for stream in ["sum", "done", "ring"] {
        crate::await_more(&it, "client", stream, 25);
    }
    assert!(assert_sums(&it, "client", Some(0)).starts_with(&saved));
    assert_eq!(it.status_of("client").unwrap()["hosts"].as_array().unwrap().len(), 4);
}

#[test]
fn a_repair_waits_for_hosts_that_are_out_of_reach_and_leaves_a_wired_controller_to_its_hosts() {
    let model = format!("{NEW} --safe safe.csv --max-age-ms 5000");
    let mut it = deployment(&model);
    let (before, other) = (places(&it), it.hosts[1].as_ref().unwrap().pid());
    let dead = before["east+standby"] as usize;
    signal(other, Signal::STOP);
    it.kill(dead);
    let service = it.spawn(REPAIR);
    await_line(&service, "ALARM nothing is repaired while");
    it.await_more(100);
    assert_eq!(places(&it), before);

    signal(other, Signal::CONT);
    await_line(&service, "ALARM controllers such as east are wired");
    await_line(&service, "repaired at tick");
    drop(service);
    let after = places(&it);
    assert_eq!([after["east"], after["east+standby"]], [before["east"], before["east+standby"]]);

    // The host was not retired, and the operator's next change leaves the history where it is.
    it.start(dead);
    it.await_health();
    it.ok(&format!("change --bundles bundles {NEW} --hosts hosts.toml --yes"));
    assert!(it.seats().contains(&4) && !it.seats().contains(&dead));
    assert_sums(&it, "client", Some(0));
}

#[test]
fn a_repair_does_not_let_a_stream_go_on_that_has_ended() {
    let mut it = deployment(OLD);
    let before = places(&it);
    eventually("`broken` has ended", || {
        it.status_of("client")?["alarms"].to_string().contains("stream_stopped").then_some(())
    });
    it.kill(1);
    await_line(&it.spawn(REPAIR), "broken has ended");
    assert_eq!(places(&it), before);
}
