//! `lockstep events`. A busy machine may add stalls and takeovers of its own, so each test looks for those
//! that it has caused.

use crate::fixture::{MODEL, RUN, await_standstill, sandbox};
use crate::support::{Background, Sandbox, eventually, signal};
use deploy::api::Action;
use deploy::events::unix_ms;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

const CUT: Action = Action::Cut { outgoing: true, incoming: true };

fn of_kind(events: &[Value], kind: &str) -> Vec<String> {
    let events = events.iter().filter(|it| it["kind"] == kind);
    events.map(|it| it["text"].as_str().unwrap().into()).collect()
}

fn sha256(site: &Sandbox, file: &str) -> String {
    let output = std::process::Command::new("sha256sum").arg(site.path(file)).output().unwrap();
    String::from_utf8(output.stdout).unwrap()[..64].into()
}

fn date(event: &Value) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(event["time_ms"].as_i64().unwrap()).unwrap()
}

/// Whether a host has written this down, or has a copy of it.
fn has_observed(data: &Path, text: &str) -> bool {
    let mut pages = fs::read_dir(data.join("events")).into_iter().flatten().flatten();
    pages.any(|it| fs::read_to_string(it.path()).is_ok_and(|page| page.contains(text)))
}

fn await_nothing_goes_on(site: &Sandbox) {
    eventually("nothing goes on", || {
        let all = site.ok("events --dir run");
        (!all.lines().any(|it| it.contains("until now") && !it.contains("ms late"))).then_some(())
    })
}

#[test]
fn all_that_happens_on_one_machine_outlives_a_crash_a_stop_a_backup_and_a_restore() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    for _ in 0..9 {
        let pid = eventually("it runs", || site.pid("run", "c1"));
        signal(pid, Signal::KILL);
        eventually("it runs again", || site.pid("run", "c1").filter(|&it| it != pid));
    }
    let tick = site.ok("set --dir run step 3");
    site.ok("restart --dir run rec-0b");
    site.await_more("run", 10);
    site.write("new.lus", &MODEL.replace("b + 1", "b + 2"));
    let change = site.migrate("change --dir run new.lus --placement placement.csv --yes");
    site.await_more("run", 10);
    site.order("run", Action::Hold, "c2");
    await_standstill(&site);
    site.await_event("run", "stall", &["until now"]);
    site.await_event("run", "exit", &["c2 was ended by signal 9"]);
    drop(run);

    let crashed = eventually("it is seen to have ended", || {
        Some(site.events("run")).filter(|it| of_kind(it, "stall").concat().contains("for at least"))
    });
    let run = site.start("new.lus --placement placement.csv");
    site.ok("backup --dir run --out backup");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("backup --dir run --out backup");

    let all = site.events("run");
    assert!(all.is_sorted_by_key(date) && all.starts_with(&crashed), "{all:#?}");
    let crashes = of_kind(&all, "restart").into_iter().filter(|it| it.starts_with("c1 "));
    assert_eq!(crashes.count(), 9);
    let set = format!("set step to 3 at tick {}", tick.trim());
    let mut commands = of_kind(&all, "command");
    // A starved machine may keep it waiting for that long.
    commands.retain(|it| !it.starts_with("set step to 3, "));
    assert_eq!(commands[0].split(" (attempt ").next(), Some(&*set));
    assert_eq!(commands[1..], ["restart rec-0b", "hold c2", "stop"]);
    let [old, new] = ["model.lus", "new.lus"].map(|file| sha256(&site, file));
    let changed = site.await_event("run", "change", &[&new[..12]]);
    assert_eq!((&changed["model"], changed["tick"].to_string() + "\n"), (&new.into(), change));
    assert_eq!((&all[0]["model"], of_kind(&all, "change").len()), (&old.into(), 1));
    assert!(of_kind(&all, "start")[1].ends_with("after a crash"));
    assert!(
        of_kind(&all, "era")[0].ends_with("fewer than two recorders serving that zone"),
        "{all:#?}"
    );
    assert_eq!(all.last().unwrap()["text"], "the run stopped");
    assert_eq!(site.events("backup"), all);
    let mut listed = site.status().unwrap()["incidents"].as_array().unwrap().clone();
    listed.reverse();
    assert_eq!(listed, all);

    let (from, to) = (date(&changed), date(all.last().unwrap()));
    let window = site.ok(&format!("events --dir backup --from {from} --to {to}"));
    let inside = all.iter().filter(|it| (from..to).contains(&date(it)));
    assert_eq!(window.lines().count(), inside.count());
    assert!(window.lines().next().unwrap().contains(" change     a new plan holds from tick "));
    site.expect(2, "--from is after --to", &format!("events --dir run --from {to} --to {from}"));
    site.expect(2, "expected a time such as", "events --dir run --from 17");

    let restored = site.spawn("run new.lus --placement placement.csv --dir backup");
    site.await_more("backup", 1);
    assert!(site.events("backup").starts_with(&all));
    drop(restored);
}

#[test]
fn an_outage_that_no_supervisor_has_seen_has_its_length_after_a_change_and_a_prune() {
    let (site, model) = (sandbox(), "model.lus --placement placement.csv --random-inputs");
    let run = site.start(model);
    site.await_more("run", 100);
    let pid = site.pid("run", "c2").unwrap();
    [run.pid(), pid].into_iter().for_each(|it| signal(it, Signal::STOP));
    let middle = unix_ms() + 1_000;
    sleep(Duration::from_secs(2));
    signal(pid, Signal::CONT);
    sleep(Duration::from_secs(1));
    signal(run.pid(), Signal::CONT);
    site.await_more("run", 25);
    let tick = site.ok("change --dir run model.lus --placement placement.csv --yes");
    site.await_more("run", 25);
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok(&format!("prune --dir run --before {}", tick.trim()));
    let events = site.events("run");
    let is_it = |it: &Value| {
        let [began, ms] = ["time_ms", "duration_ms"].map(|key| it[key].as_u64().unwrap_or(0));
        it["kind"] == "stall"
            && it["controllers"].as_array().unwrap().contains(&"c2".into())
            && began < middle - 500
            && middle + 500 < began + ms
    };
    assert!(events.iter().any(is_it), "{events:#?}");
}

#[test]
fn the_retries_of_a_set_in_a_stall_push_nothing_out_of_the_live_list() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv --no-restart");
    site.order("run", Action::Hold, "c1");
    await_standstill(&site);
    site.await_event("run", "stall", &["until now"]);
    site.stderr(1, "set --dir run step 3 --timeout 6");
    let status = site.status().unwrap();
    let live = status["incidents"].as_array().unwrap();
    assert_eq!(status["incidents_are_partial"], false);
    assert!(["start", "exit", "stall"].iter().all(|it| !of_kind(live, it).is_empty()), "{live:#?}");
}

#[test]
fn a_follower_is_told_each_event_once_and_a_stall_again_at_its_end() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv --no-restart");
    site.await_more("run", 5);
    let mut follower = site.spawn("events --dir run --follow --json");
    let mut all = Vec::<Value>::new();
    let mut await_line = |kind: &str, words: &str| {
        while !all.iter().any(|it| it["kind"] == kind && it["text"].to_string().contains(words)) {
            all.push(serde_json::from_str(&follower.line().unwrap()).unwrap());
        }
    };
    await_line("start", "the run started");
    site.order("run", Action::Hold, "c1");
    await_line("stall", "until now, after c1 died");
    site.ok("restart --dir run c1");
    await_line("stall", " s, after c1 died");
    site.ok("stop --dir run");
    await_line("stop", "the run stopped");
    assert_eq!(of_kind(&all, "command"), ["hold c1", "restart c1", "stop"]);
    assert_eq!(follower.exit_code(), Some(0));
}

#[test]
fn a_stall_is_put_down_to_the_pause_that_lasted_and_not_to_one_that_was_over() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv --random-inputs");
    // On a busy machine the first pause may itself be long enough to begin the stall.
    eventually("the first pause is a short one", || {
        await_nothing_goes_on(&site);
        site.order("run", Action::Pause, "c0");
        site.order("run", Action::Resume, "c0");
        site.order("run", Action::Pause, "c2");
        let stall = site.await_event("run", "stall", &["until now"]);
        site.order("run", Action::Resume, "c2");
        (stall["nodes"][0] == "c2").then_some(())
    });
    let stall = site.await_event("run", "stall", &["stalled for", "after c2 was paused"]);
    assert!(stall["duration_ms"].as_u64().unwrap() >= 1000);
    site.await_event("run", "pause", &["c2 was paused for"]);
}

/// Stops a supervisor with all its nodes until `meanwhile` is done. The nodes go on first, so that it sees no pause.
fn freeze(machine: &Background, meanwhile: impl FnOnce()) {
    signal(machine.pid(), Signal::STOP);
    let nodes = machine.children();
    nodes.iter().for_each(|&node| signal(node, Signal::STOP));
    meanwhile();
    nodes.iter().for_each(|&node| signal(node, Signal::CONT));
    // Long enough for each to report again, on a machine with time to spare.
    sleep(Duration::from_millis(300));
    signal(machine.pid(), Signal::CONT);
}

#[test]
#[ignore = "needs an idle machine, since the stall is dated from the supervisor's last look"]
fn a_machine_that_stood_still_with_its_supervisor_has_a_stall_for_that_time() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv --random-inputs");
    site.await_more("run", 50);
    let mut middle = 0;
    freeze(&run, || {
        sleep(Duration::from_secs(1));
        middle = unix_ms();
        sleep(Duration::from_secs(1));
    });
    eventually("the stall is listed", || {
        site.events("run").into_iter().find(|it| {
            let [began, ms] = ["time_ms", "duration_ms"].map(|key| it[key].as_u64().unwrap_or(0));
            it["kind"] == "stall" && began + 800 < middle && middle + 800 < began + ms
        })
    });
}

#[test]
fn the_takeovers_from_a_frozen_host_keep_their_cause_once_it_is_back() {
    let site = sandbox();
    let host = |it| format!("[[host]]\nname = 'h{it}'\naddress = '{}.{it}'\n", site.subnet());
    site.write("hosts.toml", &format!("standby = true\n{}", String::from_iter((1..=3).map(host))));
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --out b");
    let hosts = [1, 2, 3].map(|host| site.spawn(&format!("host b/hosts/h{host}")));
    site.ok("begin --bundles b");
    let leader = || site.node("b/client", "c0").map(|it| it["host"].as_str().unwrap().to_owned());
    // A busy machine may have moved the lead just before, for a cause of its own.
    eventually("the cause has lasted", || {
        site.status_of("b/client").filter(|it| it["state"] == "healthy")?;
        site.await_more("b/client", 50);
        let (frozen, began) = (leader()?, unix_ms());
        let takeover = || {
            let is_it = |it: &Value| {
                it["time_ms"].as_u64() >= Some(began)
                    && it["text"].as_str().unwrap().contains(&format!("from host {frozen} "))
            };
            site.events("b/client").into_iter().find(is_it)
        };
        let mut seen = None;
        freeze(&hosts[frozen[1..].parse::<usize>().unwrap() - 1], || {
            site.await_more("b/client", 50);
            seen = takeover();
        });
        eventually("it is back", || {
            site.status_of("b/client").filter(|it| it["state"] == "healthy")
        });
        (seen?["cause"] == "host_silent" && takeover()?["cause"] == "host_silent").then_some(())
    });
}

#[test]
fn a_leader_that_is_cut_off_and_replaced_sees_a_stall_that_is_not_listed() {
    let site = sandbox();
    site.write("safe.csv", "signal,value\nstep,0\n");
    let run = site.spawn(&format!("{RUN} --standby --random-inputs --safe safe.csv"));
    eventually("all is well", || site.status().filter(|it| it["state"] == "healthy"));
    site.order("run", CUT, "c0");
    site.await_event("run", "takeover", &["c0"]);
    eventually("its host sees it stall", || has_observed(&site.path("run"), "waits").then_some(()));
    await_nothing_goes_on(&site);
    let from = unix_ms();
    site.await_more("run", 100);
    let to = unix_ms();
    site.ok("stop --dir run");
    run.expect(0, "");
    for event in site.events("run") {
        let [began, ms] = ["time_ms", "duration_ms"].map(|it| event[it].as_u64().unwrap_or(0));
        assert!(event["kind"] != "stall" || began > from || began + ms < to, "{event}");
    }
}

#[test]
fn what_a_host_saw_outlives_its_disk_and_those_of_its_keepers_one_after_another() {
    let site = sandbox();
    let [low, high, ..] = std::process::id().to_le_bytes();
    let host =
        |it| format!("[[host]]\nname = 'h{it}'\naddress = '127.{}.{low}.23{it}'\n", 1 + high % 250);
    site.write("hosts.toml", &format!("standby = true\n{}", String::from_iter((0..4).map(host))));
    let plan = "model.lus --placement placement.csv --hosts hosts.toml";
    site.ok(&format!("bundle {plan} --out b"));
    let boot = |bundles: &str, host| site.spawn(&format!("host {bundles}/hosts/h{host}"));
    let mut hosts = [0, 1, 2, 3].map(|host| Some(boot("b", host)));
    site.ok("begin --bundles b");
    let await_health = || {
        eventually("all is well", || {
            site.status_of("b/client").filter(|it| it["state"] == "healthy")
        })
    };
    await_health();
    site.ok("restart --dir b/client c0");
    let command = site.await_event("b/client", "command", &["restart c0"]);

    let data = |host: usize| site.path(&format!("b/hosts/h{host}/data"));
    let has_it = |host| has_observed(&data(host), r#""verb":"restart""#);
    let keepers = deploy::Cluster::read(&site.path("b/client")).unwrap().keepers(0);
    for (host, machine) in hosts.iter_mut().enumerate() {
        eventually("each keeper has it", || {
            keepers.iter().all(|&it| has_it(it as usize)).then_some(())
        });
        await_health();
        *machine = None;
        eventually("its nodes have ended", || fs::remove_dir_all(data(host)).ok());
        site.expect(
            1,
            &format!("what host h{host} saw last may be missing"),
            "events --dir b/client",
        );
        assert_eq!(site.await_event("b/client", "command", &["restart c0"]), command);
        eventually("status lists it too", || {
            site.status_of("b/client")
                .filter(|it| it["incidents"].as_array().unwrap().contains(&command))
        });
        *machine = Some(boot("b", host));
    }
    await_health();
    site.ok("backup --dir b/client --out backup");
    site.ok("stop --dir b/client");
    hosts.into_iter().flatten().for_each(|host| drop(host.expect(0, "")));
    site.expect(1, "no host answers", "events --dir b/client");
    assert!(site.events("backup").contains(&command));
    let all = site.events("b");
    assert!(all.contains(&command) && !of_kind(&all, "stop").is_empty(), "{all:#?}");

    let status = site.status_of("b").unwrap();
    assert!(
        status["state"] == "stopped" && status["incidents"].as_array().unwrap().contains(&command)
    );

    site.ok(&format!("bundle {plan} --from b --out again"));
    let _hosts = [0, 1, 2, 3].map(|host| boot("again", host));
    assert_eq!(site.await_event("again/client", "command", &["restart c0"]), command);
}

#[test]
fn commands_that_no_host_has_noted_are_listed_from_the_saved_inputs() {
    let (site, model) = (sandbox(), "model.lus --placement placement.csv");
    let run = site.start(model);
    site.await_more("run", 10);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let setter = client::Setter::new(&cluster).unwrap();
    signal(run.pid(), Signal::STOP);
    let expected = [("set", "3"), ("pulse", "4"), ("set", "5")].map(|(verb, value)| {
        let give = if verb == "set" { client::Setter::set } else { client::Setter::pulse };
        let tick = give(&setter, "step", value, crate::support::PATIENCE).unwrap();
        let input = cluster.manifest.inputs.iter().position(|it| it.column.name == "step");
        let column = [volumes::Column::Input(input.unwrap() as u32)];
        eventually("the next tick is saved", || {
            let progress = client::Archive::new(&cluster).progress(&column).ok()?;
            progress[0].next.filter(|&it| it > tick + 1)
        });
        format!("{verb} step to {value} at tick {tick}")
    });
    drop(run);
    let await_them = |when| {
        eventually(when, || (of_kind(&site.events("run"), "command") == expected).then_some(()))
    };
    await_them("the disks have them");
    let _run = site.start(model);
    await_them("the recorders have them");
    site.ok(&format!("change --dir run {model} --yes"));
    await_them("the earlier plan has them");
}

#[test]
fn a_command_that_came_after_a_backups_last_tick_has_no_tick_in_the_restored_run() {
    let (site, model) = (sandbox(), "model.lus --placement placement.csv");
    let run = site.start(model);
    let tick = site.ok("set --dir run step 3");
    site.await_more("run", 25);
    site.ok("backup --dir run --out backup");
    site.ok("set --dir run step 4");
    site.await_event("run", "command", &["set step to 4 at tick"]);
    site.ok("stop --dir run");
    run.expect(0, "");
    // A backup takes the events last, which may be minutes after the ticks.
    deploy::Cluster::open(&site.path("run")).unwrap().back_up_events(&site.path("backup")).unwrap();
    let _restored = site.spawn(&format!("run {model} --dir backup"));
    site.await_more("backup", 1);
    site.await_event("backup", "command", &[&format!("set step to 3 at tick {}", tick.trim())]);
    let commands = of_kind(&site.events("backup"), "command").join("\n");
    assert!(commands.contains("set step to 4, ") && !commands.contains("4 at tick"), "{commands}");
}
