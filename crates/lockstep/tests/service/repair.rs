//! Repair with nobody on duty.

use crate::change::{NEW, OLD, assert_sums, site_with_new_model};
use crate::files::copy;
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, Sandbox, eventually, signal};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::Signal;
use std::net::TcpListener;
use std::process::Command;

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

/// The machine of each host, by the number of the host that it began as.
fn machines(it: &Deployment) -> Vec<usize> {
    let hosts = deploy::Cluster::open(&it.path("bundles/client")).unwrap().network.directory.all();
    hosts.values().map(|it| it.address.rsplit('.').next().unwrap().parse().unwrap()).collect()
}

fn plan(it: &Deployment) -> u64 {
    deploy::Cluster::open(&it.path("bundles/client")).unwrap().manifest.run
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
    let (before, saved) = (plan(&it), assert_sums(&it, "client", Some(0)));
    it.wipe(1);
    await_lost_redundancy(&it, Some("zone 0 lacks rec-0a on h1"));

    // It needs none of the operator's files.
    ["new.lus", "new.csv", "hosts.toml"].into_iter().for_each(|name| it.write(name, "edited"));
    let service = it.spawn(REPAIR);
    await_line(&service, "ALARM host h1 is silent, with 1 recorder");
    await_line(&service, "repaired host h1");
    await_lost_redundancy(&it, None);
    assert_eq!((machines(&it), plan(&it)), (vec![4, 2, 3, 1], before));

    it.wipe(2);
    await_line(&service, "ALARM no spare can take the place of host h2");
    for stream in ["sum", "done", "ring"] {
        crate::await_more(&it, "client", stream, 25);
    }
    assert!(assert_sums(&it, "client", Some(0)).starts_with(&saved));
}

#[test]
fn a_repair_waits_for_hosts_that_are_out_of_reach_and_the_dead_machine_returns_as_a_spare() {
    let mut it = deployment(&format!("{NEW} --safe safe.csv --max-age-ms 5000"));
    let other = it.hosts[0].as_ref().unwrap().pid();
    signal(other, Signal::STOP);
    it.kill(2);
    let service = it.spawn(REPAIR);
    await_line(&service, "ALARM nothing is repaired while");
    it.await_more(300);
    assert_eq!(machines(&it), [1, 2, 3, 4]);

    signal(other, Signal::CONT);
    await_line(&service, "repaired host h2; controllers such as east need their drivers");
    it.start(2);
    await_line(&service, "spares that are ready: h4");
    assert!(it.path("data-h2/post/former/recorders/rec-0b").exists());
    it.await_event("client", "stop", &["host h2 stopped"]);
    it.ok("events --dir client");

    // The deployment file still has each host's first machine.
    it.ok(&format!("change --bundles bundles {NEW} --hosts hosts.toml --yes"));
    assert_eq!((machines(&it), it.seats()), (vec![1, 4, 3, 2], [1, 2, 3]));
    write_hosts(&it, "standby = true\n", ["controllers = ['west']", "controllers = ['east']", ""]);
    it.expect(2, "`repair` has moved host `h2`", CHANGE);
    assert_sums(&it, "client", Some(0));
}

#[test]
fn a_repair_does_not_let_a_stream_go_on_that_has_ended() {
    let mut it = deployment(OLD);
    let has_ended = |it: &Deployment| {
        it.status_of("client")?["alarms"].to_string().contains("stream_stopped").then_some(())
    };
    eventually("`broken` has ended", || has_ended(&it));
    let saved = it.output("export --dir client broken").stdout;
    it.kill(1);
    await_line(&it.spawn(REPAIR), "repaired host h1");
    eventually("`broken` stays ended", || has_ended(&it));
    assert_eq!(it.output("export --dir client broken").stdout, saved);
}

#[test]
fn a_repair_fails_on_a_spare_whose_disk_or_ports_it_cannot_use_and_takes_another() {
    let mut it = with_spares(NEW, 3);
    let fill = r#"head -c 30M /dev/zero > small/filler; exec "$0" host h4 --data small/data"#;
    let Some(nearly_full) = it.with_a_small_disk(fill) else { return };
    it.kill(4);
    it.hosts[3] = Some(Background::spawn(nearly_full));
    let address = format!("{}.5", it.subnet());
    let _taken = Vec::from_iter((7401..7432).map(|port| TcpListener::bind((&*address, port))));
    let service = it.spawn(REPAIR);
    await_line(&service, "spares that are ready: h4, h5, h6");
    it.wipe(1);
    await_line(&service, "MiB of disk, and has");
    await_line(&service, "spare h5 is unfit: it needs port 74");
    await_line(&service, "repaired host h1");
    assert_eq!(machines(&it), [6, 2, 3, 4, 5, 1]);
}

/// The silent host and the disk that is put back may be the only two with the last saved ticks.
#[test]
fn no_host_is_given_up_while_its_zone_waits_for_it() {
    let mut it = deployment(NEW);
    it.kill(2);
    copy(&it, "data-h2", "old");
    it.start(2);
    it.await_health();
    it.kill(3);
    it.await_more(25);
    let saved = it.ok("export --dir client sum");
    (1..=2).for_each(|host| it.kill(host));
    copy(&it, "old", "data-h2");
    (2..=3).for_each(|host| it.start(host));
    let service = it.spawn(REPAIR);
    await_line(&service, "ALARM host h1 is not repaired, since its zone's other recorders");
    drop(service);
    it.start(1);
    it.await_health();
    assert_eq!(machines(&it), [1, 2, 3, 4]);
    assert!(it.ok("export --dir client sum").starts_with(&saved));
}

/// The service opens the deployment twice a second while it cannot repair.
#[test]
fn no_thread_goes_on_asking_the_hosts_for_a_deployment_that_is_no_longer_open() {
    let site = site_with_new_model();
    write_hosts(&site, "", [""; 3]);
    site.ok(&format!("bundle {NEW} --hosts hosts.toml --out bundles"));
    let mut cluster = provision::bundles::cluster(&site.path("bundles")).unwrap();
    deploy::moves::follow(&mut cluster, deploy::moves::Whom::Most).unwrap();
    let held = std::sync::Arc::downgrade(&cluster.refresh);
    drop(cluster);
    eventually("both threads have ended", || (held.strong_count() == 0).then_some(()));
}

/// Is killed just before it renames a file for that many times, which is how it takes each durable step.
fn spawn_until(it: &Deployment, step: usize, threads: &str, arguments: &str) -> Background {
    let (mut command, usual) = (Command::new("strace"), it.command(arguments));
    command.args([threads, "-o/dev/null", "-etrace=/^rename"]).current_dir(it.path("."));
    command.arg(format!("-einject=/^rename:signal=KILL:when={step}"));
    command.arg(usual.get_program()).args(usual.get_args());
    Background::spawn(command)
}

/// `STRIDE=1` leaves out no step, and `SEED` draws others.
#[test]
fn a_repair_is_finished_whenever_its_service_or_a_machine_crashes_or_is_put_back() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (mut dice, stride) = (StdRng::seed_from_u64(setting("SEED", 1)), setting("STRIDE", 8));
    let mut it = deployment(NEW);
    copy(&it, "data-h4", "spare");
    it.kill(1);
    let mut step = 0;
    let mut next = |step: &mut usize| {
        *step += dice.random_range(1..=stride) as usize;
        *step
    };
    while machines(&it)[0] == 1 {
        let mut service =
            spawn_until(&it, next(&mut step), "-Df", "repair --bundles bundles --after 1s");
        eventually("the service has crashed or has moved the host", || {
            (service.child.try_wait().unwrap().is_some() || machines(&it)[0] == 4).then_some(())
        });
    }
    assert!(step > stride as usize, "the service has not crashed");

    // The spare's data is put back from before the repair, and the dead machine returns with its own.
    it.kill(4);
    copy(&it, "spare", "data-h4");
    let service = it.spawn(REPAIR);
    for machine in [4, 1] {
        let (data, mut step) = (format!("data-h{machine}"), 0);
        while !it.path(&data).join("post").exists() {
            let mut host =
                spawn_until(&it, next(&mut step), "-D", &format!("host h{machine} --data {data}"));
            eventually("the machine has crashed or has its post", || {
                (host.child.try_wait().unwrap().is_some() || it.path(&data).join("post").exists())
                    .then_some(())
            });
        }
        it.start(machine);
    }
    await_line(&service, "spares that are ready: h4");
    it.await_health();
    it.wipe(4);
    it.start(4);
    it.await_health();
    let saved = assert_sums(&it, "client", Some(0));
    it.wipe(2);
    it.await_more(25);
    assert!(assert_sums(&it, "client", Some(0)).starts_with(&saved));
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
    await_line(&service, "repaired host h1");
}
