//! Changes that leave hosts out, whether those run or are dead.

use crate::change::*;
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, Sandbox, eventually, signal};
use crate::{MODEL, PLACEMENT, await_more, column};
use deploy::api::Action;
use rustix::process::Signal;
use std::fs;

/// Writes `hosts.toml`. Each host is its number, and more of its keys.
fn list(site: &Sandbox, hosts: &[(usize, &str)]) {
    let host = |(n, keys): &(usize, &str)| {
        let address = format!("{}.{n}", site.subnet());
        format!("{{name = 'h{n}', address = '{address}', {keys}}},\n").replace(", }", "}")
    };
    site.write("hosts.toml", &format!("host = [{}]", String::from_iter(hosts.iter().map(host))));
}

fn host_names(it: &Deployment) -> Vec<String> {
    let status = it.status_of("client").unwrap();
    let hosts = status["hosts"].as_array().unwrap().iter();
    hosts.map(|it| it["name"].as_str().unwrap().into()).collect()
}

#[test]
fn hosts_are_retired_until_none_of_the_first_is_left_and_every_tick_keeps_three_copies() {
    let mut it = Deployment::new(3, true);
    it.hosts.resize_with(6, || None);
    let mut first = None;
    for leaving in 1..=3 {
        // The first is off already. The file's order is free.
        if leaving == 1 {
            it.kill(leaving);
        }
        let staying = [leaving + 3, leaving + 1, leaving + 2];
        list(&it, &staying.map(|host| (host, "")));
        let hosts = fs::read_to_string(it.path("hosts.toml")).unwrap();
        it.write("hosts.toml", &format!("standby = true\n{hosts}"));
        let change = it.spawn(CHANGE);
        eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
        it.install(leaving + 3);
        let tick = change.expect(0, &format!("hosts that are retired: 1\n  h{leaving}\n"));
        first.get_or_insert(tick.trim().parse().unwrap());
        if leaving == 1 {
            it.start(leaving);
        }
        it.hosts[leaving - 1].take().unwrap().expect(2, "retired");
        it.expect(2, "retired", &format!("host h{leaving} --data data-h{leaving}"));
        it.wipe(leaving);
        it.expect(2, "retired", &format!("host bundles/hosts/h{leaving} --data data-h{leaving}"));
        it.await_health();
    }
    assert_eq!(host_names(&it), ["h4", "h5", "h6"]);
    eventually("the events of the hosts that ran to the end have been handed on", || {
        let events = it.spawn("events --dir client --json").expect(1, "");
        let starts = Vec::from_iter(events.lines().filter(|it| it.contains(r#""kind":"start""#)));
        let has_start = |host| starts.iter().any(|it| it.contains(host));
        (events.matches(r#""kind":"change""#).count() == 3 && has_start("h2") && has_start("h3"))
            .then_some(())
    });
    let gap = it.await_event("client", "gap", &["what host h1 saw"]);
    assert!(it.events("client").iter().filter(|it| it["kind"] == "gap").eq([&gap]));
    it.ok("stop --dir client");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));

    // Any one disk may be missing from a stopped zone, and each has all earlier plans' volumes.
    let volumes = |host: usize| {
        let disks = fs::read_dir(it.path(&format!("data-h{host}/recorders"))).unwrap().flatten();
        Vec::from_iter(disks.map(|disk| volumes::Shelf::within(&disk.path())))
    };
    let past = deploy::Cluster::read(&it.path("client")).unwrap().past;
    for host in 4..=6 {
        let (sources, copy) = (volumes::Sources::new(volumes(host)), Sandbox::new());
        for &head in past.chapters.iter().flat_map(|it| &it.heads) {
            volumes::Shelf::within(&copy.path(".")).fetch(head, &sources, &mut |_| {}).unwrap();
        }
        it.copy(&format!("data-h{host}"), &format!("bundles/hosts/h{host}/data"));
    }
    assert!(assert_sums(&it, "bundles", first).len() > first.unwrap());
}

#[test]
fn recorders_that_are_all_retired_pass_on_a_change_whose_coordinator_dies() {
    let site = site_with_new_model();
    let (keeps, runs) = ("controllers = []", "recorders = false");
    list(&site, &[(1, keeps), (2, keeps), (3, keeps), (4, runs)]);
    let mut it = Deployment::begin(site, 4, &format!("{OLD} --random-inputs"));
    list(&it, &[(4, "")]);
    let change = it.spawn(CHANGE);
    await_step(&it, &change, &format!("data-h{}/recorders/rec-0a/successor", it.seats()[0]));
    assert!(change.stderr().contains("fewer than three hosts"));
    drop(change);
    (0..3).for_each(|host| _ = it.hosts[host].take().unwrap().expect(2, "retired"));
    it.await_health();
    let tick = changed_at(&it, "client").unwrap();
    it.await_more(10);
    assert!(assert_sums(&it, "client", Some(tick)).len() > tick);
}

/// A driver that reports `on` as true, and prints these lamps.
fn driver(site: &Sandbox, host: usize, lamps: &str) -> Background {
    let mut driver = site.command(&format!("field --dir data-h{host} {lamps}"));
    driver.stdin(std::process::Stdio::piped());
    let mut driver = Background::spawn(driver);
    let mut scans = driver.child.stdin.take().unwrap();
    std::thread::spawn(move || {
        let line = || crate::support::timed(r#"{"on": true}"#);
        while std::io::Write::write_all(&mut scans, line().as_bytes()).is_ok() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    });
    driver
}

/// The pair, h1 and h2, has the inputs and `sum`. The ring needs nothing of it, and runs on.
fn with_a_pair() -> Deployment {
    let site = site_with_new_model();
    site.write("safe.csv", "signal,value\non,false\nsum,0\n");
    let pair = [
        (1, "controllers = ['west'], standby = 'h2', recorders = false"),
        (2, "controllers = []"),
        (3, "controllers = ['east']"),
        (4, "controllers = ['r1']"),
    ];
    list(&site, &pair);
    Deployment::begin(site, 4, &format!("{OLD} --field on --safe safe.csv"))
}

const GO_ROUND: &str =
    "change --bundles bundles model.lus --placement one-ring.csv --hosts hosts.toml --yes";

/// Waits until `on` has been latched with this value, from now on.
fn await_input(it: &Deployment, value: &str) {
    it.await_more(1);
    eventually("the input has the value", || {
        let inputs = it.ok("export --dir client --inputs on");
        (column(&inputs, "on").last() == Some(&value)).then_some(())
    });
}

#[test]
fn a_change_goes_round_a_dead_pair_which_never_runs_again_until_it_is_added_anew() {
    let mut it = with_a_pair();
    let mut watch = watch(&it, "client", "sum ring");
    let drivers = [1, 2].map(|host| driver(&it, host, "sum --lamps west"));
    it.ok("set --dir client step 4");
    await_input(&it, "true");
    drop(drivers);
    [1, 2].into_iter().for_each(|host| it.kill(host));
    // So far that `change` replays it beforehand.
    await_more(&it, "client", "ring", 300);
    let saved = assert_sums(&it, "client", None);

    it.expect(1, "leave it out of the deployment file", GO_ROUND);
    let tick = it.install_new(5, &[(3, "controllers = ['west', 'east']"), (4, ""), (5, "")]);
    await_input(&it, "false");
    it.await_more(25);
    let sums = assert_sums(&it, "client", None);
    assert!(sums.starts_with(&saved) && sums.len() > saved.len());
    let changes =
        Vec::from_iter(it.events("client").into_iter().filter(|it| it["kind"] == "change"));
    assert!(matches!(&changes[..], [only] if only["tick"] == tick), "{changes:?}");
    assert_eq!(sums[sums.len() - 1] - sums[sums.len() - 2], 5, "the value that was set holds");

    // The pair is back, with its drivers. Those write the safe value if they wait for long, and never a live value.
    let drivers = [1, 2].map(|host| driver(&it, host, "sum --lamps west"));
    [1, 2].into_iter().for_each(|host| it.start(host));
    (0..2).for_each(|host| _ = it.hosts[host].take().unwrap().expect(2, "retired"));
    for driver in drivers {
        signal(driver.pid(), Signal::TERM);
        let lines = driver.expect(0, "");
        assert!(lines.lines().all(|it| !it.contains("value") || it.contains("safe")), "{lines}");
    }

    // One of them is mended, and comes back with the new model.
    it.wipe(1);
    list(&it, &[(1, "controllers = ['west']"), (3, ""), (4, ""), (5, "")]);
    let change = it.spawn(CHANGE);
    eventually("it waits", || {
        change.stderr().contains("start on bundles/hosts/h1@1").then_some(())
    });
    it.copy("bundles/hosts/h1@1", "h1");
    it.start(1);
    let tick = change.expect(0, "west, from h3 to h1").trim().parse().unwrap();
    let _driver = driver(&it, 1, "");
    await_input(&it, "true");
    let sums = assert_sums(&it, "client", Some(tick));
    it.ok("stop --dir client");
    assert_eq!(watch.exit_code(), Some(0));
    assert!(watched(&it, "sum").starts_with(&Vec::from_iter(sums.into_iter().enumerate())));
    assert!(watched(&it, "ring").iter().enumerate().all(|(tick, it)| tick == it.0));
}

impl Deployment {
    /// Goes round the dead pair, to these hosts, of which one is new. Gives the tick that is printed.
    fn install_new(&mut self, new: usize, hosts: &[(usize, &str)]) -> u64 {
        list(self, hosts);
        let change = self.spawn(GO_ROUND);
        eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
        self.install(new);
        change.expect(0, "stands still").trim().parse().unwrap()
    }
}

#[test]
fn a_pair_that_was_frozen_through_a_change_shows_no_value_when_it_wakes() {
    let mut it = with_a_pair();
    let drivers = [1, 2].map(|host| driver(&it, host, "sum --lamps west"));
    await_input(&it, "true");
    let hosts = it.hosts[..2].iter().flatten();
    let frozen = Vec::from_iter(hosts.flat_map(|it| [vec![it.pid()], it.children()].concat()));
    frozen.iter().for_each(|&pid| signal(pid, Signal::STOP));
    await_more(&it, "client", "ring", 50);
    let ended = assert_sums(&it, "client", None).len() as u64;

    it.install_new(5, &[(3, ""), (4, ""), (5, "")]);
    it.await_more(25);
    frozen.iter().for_each(|&pid| signal(pid, Signal::CONT));
    (0..2).for_each(|host| _ = it.hosts[host].take().unwrap().expect(2, "retired"));
    for driver in drivers {
        signal(driver.pid(), Signal::TERM);
        for line in driver.expect(0, "").lines() {
            let line: serde_json::Value = serde_json::from_str(line).unwrap();
            assert!(line["tick"].as_u64().is_none_or(|it| it < ended), "{line} after {ended}");
        }
    }
    it.await_more(25);
    assert_sums(&it, "client", None);
}

/// The controller wakes at some step, so the logs go on while `change` takes them to stand still.
#[test]
fn nothing_is_lost_if_the_streams_move_again_during_a_change_that_goes_round_them() {
    for step in ["next", "next/share.bin", "recorders/rec-0a/successor"] {
        let site = Sandbox::new();
        site.write("model.lus", MODEL);
        site.write("placement.csv", PLACEMENT);
        let _run = site.spawn(&format!("run {} --random-inputs --dir run", crate::RUN));
        await_more(&site, "run", "sum", 25);
        let mut watch = watch(&site, "run", "sum");
        site.order("run", Action::Pause, "west");
        await_more(&site, "run", "ring", 10);
        let west = site.pid("run", "west").unwrap();
        let change = site.spawn("change --dir run model.lus --controllers 2 --yes");
        await_step(&site, &change, &format!("run/{step}"));
        let _ = rustix::process::kill_process(
            rustix::process::Pid::from_raw(west as i32).unwrap(),
            Signal::CONT,
        );
        change.expect(0, "stands still");
        await_more(&site, "run", "sum", 25);
        let sums = assert_sums(&site, "run", None);
        site.ok("stop --dir run");
        assert_eq!(watch.exit_code(), Some(0));
        assert!(watched(&site, "sum").starts_with(&Vec::from_iter(sums.into_iter().enumerate())));
    }
}

#[test]
fn a_change_goes_round_a_pair_that_dies_after_it_has_planned() {
    let mut it = with_a_pair();
    list(&it, &[(3, ""), (4, ""), (5, "")]);
    let change = it.spawn(GO_ROUND);
    eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
    [1, 2].into_iter().for_each(|host| it.kill(host));
    it.install(5);
    change.expect(0, "stands still");
    it.await_more(25);
    assert_sums(&it, "client", None);
}
