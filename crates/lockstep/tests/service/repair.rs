//! Repair with nobody on duty.

use crate::change::{NEW, OLD, assert_sums, site_with_new_model};
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::net::TcpListener;

const REPAIR: &str = "repair --bundles bundles --after 1s";

/// Each of h1 to h3 has a recorder, a controller, and the standby of another. h4 is a spare.
fn deployment(model: &str) -> Deployment {
    with_spares(model, 1)
}

fn with_spares(model: &str, spares: usize) -> Deployment {
    let site = site_with_new_model();
    let keys = ["controllers = ['west']", "controllers = ['east']", ""];
    let keys = keys.into_iter().chain(std::iter::repeat_n("spare = true", spares));
    write_hosts(&site, "standby = true\n", keys);
    site.write("safe.csv", "signal,value\nsum,0\n");
    Deployment::begin(site, 3 + spares, &format!("{model} --random-inputs"))
}

fn write_hosts<'a>(site: &Sandbox, top: &str, keys: impl IntoIterator<Item = &'a str>) {
    let host = |(number, keys)| {
        format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n{keys}\n", site.subnet())
    };
    site.write("hosts.toml", &format!("{top}{}", String::from_iter((1..).zip(keys).map(host))));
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

fn await_redundancy(it: &Deployment) {
    eventually("all recorders serve", || {
        let status = it.status_of("client")?;
        let serves = |it: &&serde_json::Value| it["disk"].is_object() && it["starting"].is_null();
        (status["nodes"].as_array()?.iter().filter(serves).count() == 3).then_some(())
    });
}

/// Those by which a repair plans.
fn forge_settings(it: &Deployment, forge: fn(&mut deploy::FieldSettings)) {
    let dir = it.path("bundles/client");
    let deploy::Cluster { mut settings, network, .. } = deploy::Cluster::read(&dir).unwrap();
    forge(&mut settings.field);
    deploy::inventory::draft(&dir, &settings, &network).unwrap();
    deploy::inventory::tie(&dir).unwrap();
}

/// The stored limit stands for any that an earlier release has accepted, and that this one would refuse.
#[test]
fn a_repair_refuses_no_age_limit_that_the_railway_runs_with_already() {
    let mut it = deployment(&format!("{NEW} --safe safe.csv"));
    forge_settings(&it, |it| it.max_age_ms = 10);
    it.wipe(1);
    await_line(&it.spawn(REPAIR), "repaired at tick");
}

/// The stored time of the network stands for all that makes this release plan a link older than an earlier one did.
#[test]
fn a_map_that_was_accepted_for_the_stored_ages_of_links_bars_no_repair() {
    let site = Sandbox::new();
    let keys = ["controllers = ['a']", "controllers = ['b']", "controllers = []", "spare = true"];
    write_hosts(&site, "", keys);
    let model = "node m(track, beyond: bool) returns (busy, green: bool);
        let busy = track; green = not beyond; tel";
    site.write("m.lus", model);
    site.write("m.csv", "signal,controller\ntrack,a\nbusy,a\nbeyond,b\ngreen,b\n");
    site.write("safe.csv", "signal,value\nbeyond,true\ngreen,false\n");
    site.write("links.csv", "output,input\nbusy,beyond\n");
    let header = "signal,device,table,address,answer_ms,timeout_ms,watchdog_ms,route";
    site.write(
        "io.csv",
        &format!("{header}\ngreen,{}.99:5020,coil,0,10,40,4000,direct\n", site.subnet()),
    );
    let files = "m.lus --placement m.csv --safe safe.csv --links links.csv --max-age-ms 5000 --modbus io.csv";
    let mut it = Deployment::launch(site, 4, files);
    crate::await_more(&it, "client", "green", 25);
    let gateway = it.spawn("modbus --dir data-h2");
    eventually("it runs", || gateway.stderr().contains("cannot connect").then_some(()));
    forge_settings(&it, |it| it.links.network_ms = 1_000);
    await_redundancy(&it);
    it.wipe(3);
    let service = it.spawn(REPAIR);
    await_line(&service, "repaired at tick");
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
    let after = places(&it);
    assert_eq!([after["east"], after["east+standby"]], [before["east"], before["east+standby"]]);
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

#[test]
fn a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another() {
    let mut it = with_spares(NEW, 3);
    // No directory can be made for a recorder of h4, and h5 has no room above its own ports.
    it.write("data-h4/recorders", "");
    let address = format!("{}.5", it.subnet());
    let taken = Vec::from_iter((7401..7432).map(|port| TcpListener::bind((&*address, port))));
    it.wipe(1);
    let service = it.spawn(REPAIR);
    let mut said = String::new();
    while !said.contains("repaired at tick") {
        said += &service.line().expect("the service runs");
    }
    drop(taken);
    assert!(said.contains("the new plan needs host h4"), "{said}");
    assert!(said.contains("the new plan gives host h5 port 74"), "{said}");
    assert!(it.seats().contains(&6), "{said}");
}

#[test]
fn a_spare_and_a_retired_host_hear_of_a_change_that_has_retired_all_whom_they_know() {
    let mut it = with_spares(NEW, 2);
    it.hosts.resize_with(8, || None);
    [4, 5].into_iter().for_each(|host| it.kill(host));
    let host = |(number, keys)| {
        format!("[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\n{keys}\n", it.subnet())
    };
    it.write(
        "hosts.toml",
        &String::from_iter([(6, ""), (7, ""), (8, ""), (4, "spare = true")].map(host)),
    );
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
    (6..=8).for_each(|host| it.install(host));
    change.expect(0, "going on without host h4");
    (0..3).for_each(|host| drop(it.hosts[host].take().unwrap().expect(2, "retired")));

    [4, 5].into_iter().for_each(|host| it.start(host));
    it.hosts[4].take().unwrap().expect(2, "retired");
    await_line(&it.spawn(REPAIR), "spares that are ready: h4");
}

#[test]
#[ignore = "expected to fail: journal/bugs/k42-death-before-the-first-era.md"]
fn a_host_that_dies_before_its_zones_first_era_is_repaired() {
    let site = site_with_new_model();
    let host = |number| {
        let (subnet, is_spare) = (site.subnet(), number == 4);
        format!("[[host]]\nname = 'h{number}'\naddress = '{subnet}.{number}'\nspare = {is_spare}\n")
    };
    site.write("hosts.toml", &format!("standby = true\n{}", String::from_iter((1..=4).map(host))));
    site.ok(&format!("bundle {NEW} --random-inputs --hosts hosts.toml --out bundles"));
    let start = |host| site.spawn(&format!("host bundles/hosts/h{host} --data data-h{host}"));
    let [first, _second, _third, _spare] = [1, 2, 3, 4].map(start);
    // So its recorder cannot start before it dies.
    let address = format!("{}.1", site.subnet());
    let _taken = Vec::from_iter((7401..7432).map(|port| TcpListener::bind((&*address, port))));
    site.ok("begin --bundles bundles");
    drop(first);
    assert_eq!(site.saved("bundles/client"), None, "the zone has started");
    let service = site.spawn(REPAIR);
    await_line(&service, "moving a recorder");
    await_line(&service, "repaired at tick");
}
