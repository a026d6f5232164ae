//! What `events` and `status` say of hosts that died, froze or were stopped.

use crate::hosts::Deployment;
use crate::support::{Sandbox, eventually, signal};
use deploy::events::unix_ms;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeSet;

const PLAN: &str = "m.lus --placement m.csv";

/// The only controller is at home on h1, and its standby is on h2. All hosts but h2 have a recorder.
fn deployment() -> Deployment {
    let site = Sandbox::new();
    site.write("m.lus", "node m(a: int) returns (sum: int); let sum = a; tel");
    site.write("m.csv", "signal,controller\na,post\nsum,post\n");
    let host = |(number, rest): (u8, &str)| {
        format!(
            "[[host]]\nname = 'h{number}'\naddress = '{}.{number}'\ncontrollers = {rest}\n",
            site.subnet()
        )
    };
    let hosts =
        (1..).zip(["['post']\nstandby = 'h2'", "[]\nrecorders = false", "[]", "[]"]).map(host);
    site.write("hosts.toml", &String::from_iter(hosts));
    let it = Deployment::begin(site, 4, PLAN);
    it.await_health();
    it.ok("switch --dir client --home post");
    it.await_health();
    it
}

/// Waits for an event about a host that has ended, and that went on at this time.
fn await_ended(it: &Deployment, kind: &str, host: &str, time_ms: u64) -> Value {
    eventually(&format!("the {kind} of {host} is listed"), || {
        it.events("client").into_iter().find(|it| {
            let [began, ms] = ["time_ms", "duration_ms"].map(|key| it[key].as_u64().unwrap_or(0));
            it["kind"] == kind
                && it["hosts"] == json!([host])
                && (began..began + ms).contains(&time_ms)
        })
    })
}

#[test]
fn an_outage_that_takes_the_leader_and_the_quorum_keeps_its_span_and_cause_through_a_change() {
    let mut it = deployment();
    crate::files::cut_power(&mut it, [1]);
    it.await_more(100);
    let takeover = it.await_event("client", "takeover", &["post went from host h1 to host h2"]);
    assert_eq!(takeover["cause"], "host_silent");
    crate::files::cut_power(&mut it, [2, 3]);
    it.await_event("client", "stall", &["1 stream stalled until now, after host h2 fell silent"]);
    it.await_event("client", "silence", &["host h3 was silent", "until now"]);
    let middle = unix_ms();
    (1..=3).for_each(|host| it.start(host));
    it.await_health();
    let record = || {
        [("stall", "h2"), ("silence", "h1"), ("silence", "h3")]
            .map(|(kind, host)| await_ended(&it, kind, host, middle))
    };
    record();
    it.ok(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
    record();
    assert!(it.events("client").contains(&takeover));
    eventually("status has it too", || {
        it.status_of("client")?["incidents"].as_array()?.contains(&takeover).then_some(())
    });
}

#[test]
fn an_outage_is_seen_by_a_host_whose_recorder_has_restarted_in_it() {
    let mut it = deployment();
    let recorders = it.status_of("client").unwrap()["nodes"].as_array().unwrap().clone();
    let on_h4 = recorders.iter().find(|it| it["role"] == "recorder" && it["host"] == "h4").unwrap();
    let pid = it.pid("client", on_h4["name"].as_str().unwrap()).unwrap();
    signal(pid, Signal::STOP);
    crate::files::cut_power(&mut it, [1, 2, 3]);
    signal(pid, Signal::KILL);
    it.await_event("client", "stall", &["1 stream stalled until now, after host h1 fell silent"]);
}

#[test]
fn a_stall_ends_although_the_hosts_cells_were_deleted_in_it() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(a: int) returns (sum: int); let sum = a; tel");
    site.write("m.csv", "signal,controller\na,post\nsum,post\n");
    let _run = site.start(PLAN);
    site.await_more("run", 50);
    let pid = site.pid("run", "post").unwrap();
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let cells = maps.split_whitespace().find(|it| it.starts_with("/dev/shm/")).unwrap();
    signal(pid, Signal::STOP);
    site.await_event("run", "stall", &["until now"]);
    std::fs::remove_dir_all(std::path::Path::new(cells).parent().unwrap()).unwrap();
    site.await_more("run", 25);
    eventually("the stall has ended", || {
        let stalls =
            Vec::from_iter(site.events("run").into_iter().filter(|it| it["kind"] == "stall"));
        stalls.iter().all(|it| it["duration_ms"].is_u64()).then_some(())
    });
}

#[test]
fn a_backup_that_a_change_overtakes_gets_the_events_and_fails_if_no_host_answers() {
    let mut it = deployment();
    let overtaken = deploy::Cluster::open(&it.path("client")).unwrap();
    it.ok(&format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes"));
    it.await_health();
    assert_eq!(overtaken.back_up_events(&it.path("backup")).unwrap(), [].into());
    let kept = deploy::events::Logbook::within(&it.path("backup"));
    let hosts = BTreeSet::from_iter(kept.latest(usize::MAX).into_iter().map(|it| it.host));
    assert_eq!(hosts, ["h1", "h2", "h3", "h4"].map(String::from).into());
    crate::files::cut_power(&mut it, [1, 2, 3, 4]);
    let refusal = overtaken.back_up_events(&it.path("backup")).unwrap_err();
    assert!(refusal.to_string().contains("no host has given its events"), "{refusal}");
    assert!(!refusal.is_bad_input());
}

#[test]
fn a_frozen_host_is_named_as_the_cause_of_its_stall() {
    let mut it = deployment();
    crate::files::cut_power(&mut it, [2]);
    it.await_more(50);
    let host = it.hosts[0].as_ref().unwrap();
    let processes = [vec![host.pid()], host.children()].concat();
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let middle = unix_ms() + 1_000;
    it.await_event("client", "stall", &["until now, after host h1 fell silent"]);
    processes.iter().rev().for_each(|&pid| signal(pid, Signal::CONT));
    await_ended(&it, "standstill", "h1", middle);
    let stall = await_ended(&it, "stall", "h1", middle);
    let text = stall["text"].as_str().unwrap();
    assert!(
        text.starts_with("1 stream stalled") && text.ends_with("after host h1 stood still"),
        "{text}"
    );
}

#[test]
fn hosts_that_are_stopped_one_after_the_other_have_a_line_each() {
    let mut it = deployment();
    for host in [2, 3] {
        signal(it.hosts[host - 1].as_ref().unwrap().pid(), Signal::TERM);
        it.hosts[host - 1].take().unwrap().expect(0, "");
        it.start(host);
        it.await_more(25);
    }
    for text in ["host h2 stopped", "host h3 stopped"] {
        it.await_event("client", "stop", &[text]);
    }
}

#[test]
fn status_follows_a_takeover_onto_a_host_whose_supervisor_is_paused() {
    let mut it = deployment();
    signal(it.hosts[1].as_ref().unwrap().pid(), Signal::STOP);
    crate::files::cut_power(&mut it, [1]);
    it.await_more(100);
    let status = eventually("the stream is seen to move", || {
        it.status_of("client").filter(|it| it["streams"][0]["state"] == "moving")
    });
    assert_eq!([&status["state"], &status["nodes"][0]["host"]], ["degraded", "h2"], "{status:#}");
    assert!(
        status["alarms"].as_array().unwrap().iter().any(|it| it["kind"] == "supervisor_silent")
    );
}

#[test]
#[ignore = "expected to fail: journal/bugs/k157-page-shows-false-faults.md"]
fn a_planned_change_shows_no_fault() {
    let it = deployment();
    std::thread::scope(|scope| {
        let change = format!("change --bundles bundles {PLAN} --hosts hosts.toml --yes");
        let (site, mut kinds): (&Sandbox, _) = (&it, BTreeSet::new());
        let change = scope.spawn(move || site.ok(&change));
        while !change.is_finished() {
            let causes = it.status_of("client").and_then(|it| it["causes"].as_array().cloned());
            kinds.extend(causes.iter().flatten().map(|it| it["kind"].as_str().unwrap().to_owned()));
        }
        kinds.remove("changing");
        assert_eq!(kinds, [].into());
    });
}

#[test]
#[ignore = "expected to fail: journal/bugs/k35-command-with-no-event.md"]
fn a_confirmed_command_keeps_its_operator_if_the_host_that_took_it_loses_its_disk_at_once() {
    let mut it = deployment();
    it.ok("set --dir client a 7");
    it.wipe(1);
    assert_eq!(it.await_event("client", "command", &["a to 7 at tick"])["operator"], "client");
}

#[test]
#[ignore = "expected to fail: journal/bugs/k35-command-with-no-event.md"]
fn a_command_keeps_its_operator_if_all_hosts_crash_before_any_has_noted_it() {
    let mut it = deployment();
    let cluster = deploy::Cluster::open(&it.path("client")).unwrap();
    let setter = client::Setter::new(&cluster).unwrap();
    it.hosts[..2].iter().flatten().for_each(|host| signal(host.pid(), Signal::STOP));
    setter.set("a", "7", crate::support::PATIENCE).unwrap();
    crate::files::cut_power(&mut it, [1, 2, 3, 4]);
    (1..=4).for_each(|host| it.start(host));
    assert_eq!(it.await_event("client", "command", &["a to 7 at tick"])["operator"], "client");
}

#[test]
fn a_line_that_is_damaged_in_the_copy_that_is_read_first_comes_from_another() {
    let it = deployment();
    it.ok("restart --dir client post+standby");
    let command = it.await_event("client", "command", &["restart post"]);
    let page_of = |host: u8| {
        let pages = std::fs::read_dir(it.path(&format!("data-h{host}/events"))).ok()?.flatten();
        let texts =
            pages.filter_map(|it| Some((it.path(), std::fs::read_to_string(it.path()).ok()?)));
        texts.into_iter().find(|it| it.1.contains(r#""verb":"restart""#))
    };
    eventually("a keeper has it", || page_of(1));
    let (path, text) = page_of(2).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let place = text.find("restart").unwrap() as u64;
    std::os::unix::fs::FileExt::write_all_at(&file, b"x", place).unwrap();
    assert!(it.events("client").contains(&command));
}
