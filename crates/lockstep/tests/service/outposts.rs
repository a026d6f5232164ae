//! Hosts with no recorder, which few others know of.

use crate::hosts::Deployment;
use crate::support::{PATIENCE, Sandbox, eventually, signal};
use deploy::events::{Fact, Logbook, Observation, Page, unix_ms};
use deploy::{Cluster, HostBundle, api};
use rustix::process::Signal;

/// h4 and h5 have no recorder, and share no signal.
pub fn deployment() -> Deployment {
    let site = Sandbox::new();
    site.write("m.lus", "node m(a, b: int) returns (sum, y: int); let sum = a; y = b; tel");
    site.write("m.csv", "signal,controller\na,west\nsum,west\nb,east\ny,east\n");
    let host = |(number, controllers): (u8, &str)| {
        let (address, recorders) = (format!("{}.{number}", site.subnet()), controllers.is_empty());
        format!(
            "[[host]]\nname = 'h{number}'\naddress = '{address}'\nrecorders = {recorders}\ncontrollers = [{controllers}]\n"
        )
    };
    let hosts = (1..).zip(["", "", "", "'west'", "'east'"]).map(host);
    site.write("hosts.toml", &String::from_iter(hosts));
    Deployment::begin(site, 5, "m.lus --placement m.csv")
}

/// What h1 to h4 answer to the first machine of h5.
fn answers_to_first_h5(it: &Deployment) -> [u16; 4] {
    let stolen = HostBundle::open(&it.path("h5"), &it.path("nothing")).unwrap().network;
    let directory = Cluster::read(&it.path("client")).unwrap().network.directory;
    let client = net::Client::new(&net::Network { directory, ..stolen }).unwrap();
    let runtime = net::runtime().unwrap();
    [0, 1, 2, 3].map(|host| {
        match runtime.block_on(client.get(api::supervisor(host), api::TURN, PATIENCE)) {
            Ok(_) => 200,
            Err(net::Error::Refused { status, .. }) => status,
            Err(_) => 0,
        }
    })
}

#[test]
fn every_host_refuses_a_replaced_machine_whether_it_is_revoked_at_once_or_by_its_successor() {
    for option in ["--now", ""] {
        let it = deployment();
        assert_eq!(answers_to_first_h5(&it), [200; 4]);
        it.ok(&format!("replace h5 --bundles bundles --address {}.6 {option}", it.subnet()));
        let _successor = option.is_empty().then(|| it.spawn("host bundles/hosts/h5@1"));
        eventually("all refuse it", || (answers_to_first_h5(&it) == [410; 4]).then_some(()));
    }
}

/// Its neighbours' greetings time out, while the media hear each other.
#[test]
fn a_host_that_misses_a_replacement_is_told_once_it_answers_again() {
    let mut it = deployment();
    it.kill(5);
    let deaf = it.hosts[3].as_ref().unwrap().pid();
    signal(deaf, Signal::STOP);
    it.expect(0, "h4 will hear of it", "replace h5 --bundles bundles");
    // Longer than a greeting waits.
    it.await_more(400);
    signal(deaf, Signal::CONT);
    eventually("all refuse it", || (answers_to_first_h5(&it) == [410; 4]).then_some(()));
}

pub fn keeps(it: &Deployment, host: u8, text: &str) -> usize {
    let events = Logbook::within(&it.path(&format!("data-h{host}"))).latest(usize::MAX);
    events.iter().filter(|it| String::from_utf8(it.line()).unwrap().contains(text)).count()
}

#[test]
fn megabytes_of_events_reach_the_keepers() {
    let mut it = deployment();
    it.kill(4);
    let (now, host) = (unix_ms(), "x".repeat(1_000));
    let line = |n| {
        Observation { time_ms: now - n, host: host.clone(), fact: Fact::Stopped, stamp: None }
            .line()
    };
    let (page, lines) = (Page { day: Page::day_of(now), writer: 1 }, (0..2_500).flat_map(line));
    Logbook::within(&it.path("data-h4")).append(page, &Vec::from_iter(lines)).unwrap();
    it.start(4);
    eventually("each has all", || (1..=3).all(|at| keeps(&it, at, &host) == 2_500).then_some(()));
}

#[test]
fn the_last_events_before_a_stop_reach_the_keepers() {
    let mut it = deployment();
    it.ok("restart --dir client west");
    it.ok("stop --dir client");
    assert_last_events_are_kept(&mut it);
}

#[test]
fn the_last_events_of_a_host_that_takes_the_stop_two_seconds_late_reach_the_keepers() {
    eventually("it takes the stop in time", || {
        let mut it = deployment();
        let late = it.hosts[3].as_ref().unwrap().pid();
        signal(late, Signal::STOP);
        let mut stop = it.spawn("stop --dir client");
        eventually("a keeper has taken it", || (keeps(&it, 1, "stopped") > 0).then_some(()));
        std::thread::sleep(std::time::Duration::from_secs(2));
        signal(late, Signal::CONT);
        (stop.exit_code() == Some(0)).then(|| assert_last_events_are_kept(&mut it))
    });
}

#[test]
fn a_host_that_has_lost_its_disk_leaves_a_gap_and_one_that_has_only_crashed_none() {
    let mut it = deployment();
    eventually("their starts are kept", || {
        ["h4", "h5"].iter().all(|host| keeps(&it, 1, host) > 0).then_some(())
    });
    [4, 5].into_iter().for_each(|host| it.kill(host));
    eventually("it is deleted", || std::fs::remove_dir_all(it.path("data-h4")).ok());
    [4, 5].into_iter().for_each(|host| it.start(host));
    it.await_health();
    let gap = it.await_event("client", "gap", &["host h4", "may be missing"]);
    assert!(it.events("client").iter().filter(|it| it["kind"] == "gap").eq([&gap]));
    it.expect(1, "the list has a gap", "events --dir client");
}

#[test]
fn a_disk_that_is_put_back_after_a_crash_leaves_a_gap() {
    assert_an_unheard_start_is_told(|it| crate::files::cut_power(it, 1..=5), true);
}

/// If its disk were put back too, nothing anywhere would tell this history from one without that start.
#[test]
fn a_start_that_nobody_heard_after_a_stop_is_listed_if_the_hosts_disk_survives() {
    assert_an_unheard_start_is_told(crate::files::gathered::stop, false);
}

fn assert_an_unheard_start_is_told(end: impl Fn(&mut Deployment), is_put_back: bool) {
    let mut it = deployment();
    let starts = |it: &Deployment, at| {
        let all = Logbook::within(&it.path(&format!("data-h{at}"))).latest(usize::MAX);
        let is_start =
            |it: &Observation| it.host == "h4" && matches!(it.fact, Fact::Started { .. });
        Vec::from_iter(all.into_iter().filter(is_start))
    };
    eventually("its start is kept", || starts(&it, 1).pop());
    end(&mut it);
    crate::files::copy(&it, "data-h4", "old");
    let known = starts(&it, 4);
    it.start(4);
    let lost =
        eventually("it notes a start", || starts(&it, 4).pop().filter(|it| !known.contains(it)));
    crate::files::cut_power(&mut it, [4]);
    is_put_back.then(|| crate::files::copy(&it, "old", "data-h4"));
    (1..=5).for_each(|host| it.start(host));
    it.await_health();
    eventually("its next start is kept", || {
        starts(&it, 1).pop().filter(|it| it.time_ms > lost.time_ms)
    });
    let output = it.output("events --dir client");
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let tells = |line: &str| line.contains("host h4") && line.contains("may be missing");
    assert_eq!(said.lines().any(tells), is_put_back, "{said}");
    eventually("the start is kept", || {
        (is_put_back || starts(&it, 1).contains(&lost)).then_some(())
    });
}

#[test]
fn a_host_that_has_missed_a_stop_is_named_unless_its_data_is_gathered_too() {
    let mut it = deployment();
    crate::files::cut_power(&mut it, [4]);
    crate::files::copy(&it, "data-h4", "old");
    it.start(4);
    it.await_health();
    it.ok("restart --dir client west");
    eventually("a keeper has it", || (keeps(&it, 1, RESTART) > 0).then_some(()));
    it.kill(4);
    it.expect(1, "did not confirm", "stop --dir client");
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
    let said = |code, hosts: &[u8]| {
        let gather =
            |n| crate::files::copy(&it, &format!("data-h{n}"), &format!("bundles/hosts/h{n}/data"));
        hosts.iter().for_each(gather);
        it.stderr(code, "events --dir bundles")
    };
    assert!(said(1, &[1, 2, 3, 5]).contains(LACKS_H4));
    crate::files::copy(&it, "old", "bundles/hosts/h4/data");
    assert!(said(1, &[]).contains(LACKS_H4));
    assert_eq!(said(0, &[4]), "");
}

const RESTART: &str = r#""verb":"restart""#;
const LACKS_H4: &str = "what host h4 saw last may be missing";

#[test]
fn a_backup_names_a_host_that_was_silent_until_it_has_heard_from_that() {
    let mut it = deployment();
    it.kill(4);
    it.ok("backup --dir client --out copy");
    assert!(it.spawn("events --dir copy").expect(1, "gap").contains("what host h4 saw"));
    it.start(4);
    it.await_health();
    eventually("the backup lacks nothing", || {
        it.ok("backup --dir client --out copy");
        it.output("events --dir copy").status.success().then_some(())
    });
}

#[test]
fn a_gap_that_began_days_before_a_window_is_in_it() {
    let site = crate::site();
    site.ok(&format!("run {} --random-inputs --dir run --ticks 1", crate::RUN));
    let fact = Fact::Started {
        version: "1".into(),
        generation: 0,
        is_blank: true,
        is_put_back: false,
        last_ms: None,
        follows: None,
    };
    for day in [0, 9] {
        let start = Observation {
            time_ms: day * 86_400_000,
            host: "h4".into(),
            fact: fact.clone(),
            stamp: None,
        };
        Logbook::within(&site.path("run")).append(Page { day, writer: 1 }, &start.line()).unwrap();
    }
    site.expect(1, "the list has a gap", "events --dir run --from 1970-01-05T00:00");
    site.ok("events --dir run --from 1970-01-15T00:00");
}

#[test]
fn events_that_a_host_cannot_write_are_listed_and_reach_the_keepers() {
    let mut it = deployment();
    crate::files::cut_power(&mut it, [4]);
    std::fs::remove_dir_all(it.path("data-h4/events")).unwrap();
    it.write("data-h4/events", "");
    it.start(4);
    it.await_health();
    it.ok("restart --dir client west");
    it.await_event("client", "command", &["restart west"]);
    eventually("a keeper has it", || (keeps(&it, 1, RESTART) > 0).then_some(()));
}

#[test]
#[ignore = "expected to fail: journal/bugs/s-failed-disk-loses-events.md"]
fn events_that_reach_neither_a_failed_disk_nor_a_keeper_leave_a_gap() {
    let mut it = deployment();
    let (events, aside) = (it.path("data-h4/events"), it.path("aside"));
    eventually("its start is kept", || (keeps(&it, 1, "h4") > 0).then_some(()));
    crate::files::cut_power(&mut it, 1..=3);
    std::fs::rename(&events, &aside).unwrap();
    it.write("data-h4/events", "");
    it.ok("restart --dir bundles/client west");
    let is_listed = |it: &Deployment| {
        it.events("bundles/client")
            .iter()
            .any(|it| it["kind"] == "command" && it.to_string().contains("restart west"))
    };
    eventually("it is listed", || is_listed(&it).then_some(()));
    crate::files::cut_power(&mut it, [4]);
    std::fs::remove_file(&events).and_then(|()| std::fs::rename(&aside, &events)).unwrap();
    (1..=4).for_each(|host| it.start(host));
    it.await_health();
    assert!(is_listed(&it) || it.events("client").iter().any(|it| it["kind"] == "gap"));
}

/// Those of h4, once all hosts have ended.
fn assert_last_events_are_kept(it: &mut Deployment) {
    it.hosts.iter_mut().flatten().for_each(|host| assert_eq!(host.exit_code(), Some(0)));
    let own = Logbook::within(&it.path("data-h4")).latest(usize::MAX);
    let kept =
        [1, 2, 3].map(|at| Logbook::within(&it.path(&format!("data-h{at}"))).latest(usize::MAX));
    assert!(own.iter().any(|it| it.fact == Fact::Stopped));
    assert!(own.iter().all(|event| kept.iter().any(|it| it.contains(event))));
}
