//! Clients that resume: with a cursor, or with an event's id.

use crate::console::Console;
use crate::fixture::{RUN, copy, sandbox, steps};
use crate::hosts::Deployment;
use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

fn tick(line: &str) -> u64 {
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

fn last_id(console: &Console, query: &str) -> String {
    let (_, lines) = console.send(&format!("GET /v1/values?streams={query}"), "", "");
    lines.filter_map(|line| Some(line.strip_prefix("id: ")?.to_owned())).last().unwrap()
}

#[test]
fn a_cursor_is_told_of_another_history_although_its_oldest_ticks_are_pruned() {
    let site = sandbox();
    site.write("one.csv", &steps(110));
    site.write("other.csv", &steps(110).replace("\n50,1\n", "\n50,9\n"));
    let run = |inputs, ticks| site.ok(&format!("{RUN} --inputs {inputs}.csv --ticks {ticks}"));
    run("one", 40);
    copy(&site.path("run"), &site.path("earlier"));
    run("one", 100);
    site.ok("watch --dir run c --cursor cursor");
    fs::copy(site.path("cursor"), site.path("same")).unwrap();
    site.ok("prune --dir run --before 10");
    site.expect(0, "", "watch --dir run c --cursor same");

    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("earlier"), site.path("run")).unwrap();
    site.ok("prune --dir run --before 10");
    run("other", 110);
    site.expect(1, "c now has other values", "watch --dir run c --cursor cursor");
}

#[test]
fn a_cursor_is_told_of_a_history_that_differs_only_in_the_oldest_kept_tick_or_in_a_pruned_tick() {
    for (differing, before) in [(10, 10), (7, 10), (100, 150)] {
        let site = Sandbox::new();
        site.write("model.lus", "node main(x: bool) returns (y: bool); let y = x; tel");
        let run = |odd: u64, ticks| {
            let rows = (0..160).map(|tick| format!("{tick},{}\n", tick == odd));
            site.write("inputs.csv", &format!("tick,x\n{}", String::from_iter(rows)));
            site.ok(&format!(
                "run model.lus --controllers 1 --dir run --inputs inputs.csv --ticks {ticks}"
            ));
        };
        run(999, 5);
        copy(&site.path("run"), &site.path("earlier"));
        run(999, 150);
        site.ok("watch --dir run --cursor cursor");
        fs::copy(site.path("cursor"), site.path("same")).unwrap();
        run(999, 160);
        site.ok(&format!("prune --dir run --before {before}"));
        let rest = site.ok("watch --dir run --cursor same");
        assert!(rest.starts_with("y 150 ") && rest.lines().count() == 10, "{rest}");

        fs::remove_dir_all(site.path("run")).unwrap();
        fs::rename(site.path("earlier"), site.path("run")).unwrap();
        run(differing, 160);
        site.ok(&format!("prune --dir run --before {before}"));
        let printed = site.spawn("watch --dir run --cursor cursor").expect(1, "it was made anew");
        assert_eq!(printed, "");
    }
}

#[test]
fn a_cursor_that_watched_a_live_run_from_its_latest_tick_through_a_change_is_told_of_another_history()
 {
    let site = Sandbox::new();
    site.write("model.lus", "node main(x: bool) returns (y: bool); let y = x; tel");
    let run = || site.spawn("run model.lus --controllers 1 --dir run");
    let stop = |run: Background| (site.ok("stop --dir run"), run.expect(0, ""));
    let change = || site.ok("change --dir run model.lus --controllers 1 --yes");
    let first = run();
    site.await_saved(5);
    let watch = site.spawn("watch --dir run --latest --cursor cursor --stall-ms 600000");
    watch.line().unwrap();
    change();
    stop(first);
    watch.expect(0, "");
    copy(&site.path("run"), &site.path("earlier"));

    // One history has a train, and the other none.
    let second = run();
    site.await_more("run", 1);
    let watch = site.spawn("watch --dir run --cursor cursor --stall-ms 600000");
    site.ok("set --dir run x true");
    let end = site.ok("set --dir run x false").trim().parse::<u64>().unwrap() + 1;
    site.await_saved(end + 20);
    stop(second);
    let seen = tick(watch.expect(0, "").lines().last().unwrap());
    let resume = |cursor: &str| {
        let run = run();
        site.await_saved(seen + 10);
        change();
        stop(run);
        site.ok(&format!("prune --dir run --before {end}"));
        site.spawn(&format!("watch --dir run --cursor {cursor}"))
    };
    fs::copy(site.path("cursor"), site.path("same")).unwrap();
    assert!(resume("same").expect(0, "").starts_with(&format!("y {} ", seen + 1)));
    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("earlier"), site.path("run")).unwrap();
    assert_eq!(resume("cursor").expect(1, "has another history"), "");
}

/// A cursor reads `s` through a change to each of the later `models`. It goes on in that history, and not in
/// one in which the first model has stayed.
fn assert_told_of_undone_changes(models: &[String]) {
    let site = Sandbox::new();
    let run_to = |ticks| {
        site.write("model.lus", &models[0]);
        site.ok(&format!("run model.lus --controllers 1 --dir run --ticks {ticks}"))
    };
    run_to(5);
    copy(&site.path("run"), &site.path("earlier"));
    let (run, mut seen) = (site.start("model.lus --controllers 1"), 0);
    site.await_more("run", 1);
    for model in &models[1..] {
        site.write("model.lus", model);
        let first = site.ok("change --dir run model.lus --controllers 1 --yes");
        seen = first.trim().parse::<u64>().unwrap() + 5;
        site.await_saved(seen + 1);
    }
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok(&format!("watch --dir run s --cursor cursor --to {seen}"));
    fs::copy(site.path("cursor"), site.path("same")).unwrap();
    let rest = site.ok("watch --dir run s --cursor same");
    assert!(rest.starts_with(&format!("s {seen} ")), "{rest}");

    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("earlier"), site.path("run")).unwrap();
    run_to(seen + 5);
    let watch = site.spawn("watch --dir run s --cursor cursor");
    assert_eq!(watch.expect(1, "s now has other values"), "");
}

#[test]
fn a_cursor_is_told_of_a_history_whose_values_have_the_same_bits_and_another_meaning() {
    let model = |(all, shown)| {
        format!("type A = enum {{ {all} }}; node m(x: bool) returns (s: A); let s = {shown}; tel")
    };
    assert_told_of_undone_changes(
        &[("Red, Green", "Green"), ("Red, Yellow, Green", "Yellow")].map(model),
    );
}

#[test]
fn a_cursor_is_told_of_a_history_that_differs_only_before_a_gap_in_its_stream() {
    let model =
        |(name, value)| format!("node m(x: bool) returns ({name}: int); let {name} = {value}; tel");
    assert_told_of_undone_changes(&[("s", 0), ("s", 7), ("t", 0), ("s", 0)].map(model));
}

#[test]
fn the_ticks_of_an_earlier_plan_need_no_sum() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    site.await_saved(60);
    let tick: u64 =
        site.ok("change --dir run model.lus --controllers 1 --yes").trim().parse().unwrap();
    site.await_saved(tick + 10);
    site.ok(&format!("watch --dir run c --cursor cursor --to {}", tick + 5));
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("prune --dir run --before 1");
    let rest = site.ok("watch --dir run c --cursor cursor");
    assert!(rest.starts_with(&format!("c {} ", tick + 5)), "{rest}");
}

/// As if the recorders had had no sums for its ticks, as in the volumes of release 0.4.0.
fn without_pedigree(text: &str) -> String {
    let (front, last) = text.rsplit_once('-').unwrap();
    format!("{}-{last}", front.rsplitn(4, '.').last().unwrap())
}

#[test]
fn a_cursor_and_an_id_are_each_told_of_the_kept_ticks_that_they_cannot_be_compared_with() {
    let site = sandbox();
    site.ok(&format!("{RUN} --inputs inputs.csv"));
    let process = site.spawn("console --dir run --controls");
    let console = Console::at(&process.line().unwrap());
    let id = last_id(&console, "c&from=0&to=59");
    site.ok("watch --dir run c --cursor cursor --to 59");
    site.ok("prune --dir run --before 10");
    site.write("bare", &without_pedigree(&fs::read_to_string(site.path("cursor")).unwrap()));

    let uncompared = [r#"{"event":"uncompared","stream":"c","tick":10,"to":22}"#];
    for (cursor, id, told) in
        [("bare", without_pedigree(&id), &uncompared[..]), ("cursor", id, &[])]
    {
        let watched = site.ok(&format!("watch --dir run c --cursor {cursor} --json"));
        let lines = Vec::from_iter(watched.lines());
        let (last, before) = lines.split_last().unwrap();
        assert!(before == told && last.contains(r#""tick": 59"#), "{watched}");
        let (_, sent) =
            console.send("GET /v1/values?streams=c", &format!("last-event-id: {id}\r\n"), "");
        let sent = sent.filter_map(|line| Some(format!("{{{}", line.strip_prefix("data: {")?)));
        assert_eq!(Vec::from_iter(sent), lines);
    }
}

#[test]
fn a_watch_does_not_go_on_into_a_history_that_was_restored_under_it() {
    let deployment = Deployment::new(" --random-inputs");
    let (site, hosts) = (&deployment.site, deployment.begin());
    site.await_more("client", 5);
    site.ok("backup --dir client --out backup");
    let later = format!("c {} ", eventually("there is a count", || site.saved("client")) + 10);
    let watch = site.spawn("watch --dir client c");
    assert!(std::iter::from_fn(|| watch.line()).any(|it| it.starts_with(&later)));
    drop(hosts);
    site.ok("bundle model.lus --placement placement.csv --hosts hosts.toml --from backup --out restored");
    signal(watch.pid(), Signal::STOP);
    copy(&site.path("restored/client/."), &site.path("client"));
    signal(watch.pid(), Signal::CONT);
    watch.expect(1, "saved ticks have been lost: c had");
}

#[test]
fn a_watch_that_is_killed_at_its_first_line_leaves_no_gap() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv");
    let watch = "watch --dir run c --latest --cursor cursor --stall-ms 600000";
    let mut first = site.spawn(watch);
    let line = first.line().unwrap();
    first.child.kill().unwrap();
    let printed = tick(&std::iter::from_fn(|| first.line()).last().unwrap_or(line));
    site.await_saved(printed + 10);
    assert!(tick(&site.spawn(watch).line().unwrap()) <= printed + 1);
}

#[test]
fn a_cursor_that_began_at_the_latest_tick_resumes_in_an_outage() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv");
    let command = "watch --dir run c --latest --cursor cursor";
    let has_value =
        |watch: &Background| std::iter::from_fn(|| watch.line()).any(|it| it.starts_with("c "));
    assert!(has_value(&site.spawn(command)));
    let recorders = ["rec-0a", "rec-0b", "rec-0c"]
        .map(|name| eventually("it has a process", || site.pid("run", name)));
    recorders.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let watch = site.spawn(command);
    let has_stalled = std::iter::from_fn(|| watch.line()).any(|it| it.ends_with("stalled"));
    assert!(has_stalled, "{}", watch.stderr());
    recorders.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert!(has_value(&watch));
}

#[test]
fn a_watch_that_must_ask_where_to_begin_waits_out_an_outage() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv");
    let recorders = ["rec-0a", "rec-0b", "rec-0c"]
        .map(|name| eventually("it has a process", || site.pid("run", name)));
    let saved = site.count("run");
    recorders.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let watches = ["--latest", "--from 2001-01-01T00:00:00Z"]
        .map(|start| site.spawn(&format!("watch --dir run c {start} --stall-ms 600000")));
    for watch in &watches {
        eventually("it says why", || watch.stderr().contains("cannot answer").then_some(()));
    }
    recorders.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let [latest, oldest] = watches.map(|watch| {
        let line = watch.line().unwrap_or_else(|| panic!("{}", watch.stderr()));
        line.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
    });
    assert!(latest + 1 >= saved && oldest == 0, "{latest} of {saved}, and {oldest}");
}

#[test]
fn a_cursor_keeps_up_with_a_reader_that_is_far_behind() {
    let site = Sandbox::new();
    site.write("model.lus", "node main(x: int) returns (y: int^900); let y = x^900; tel");
    site.ok("run model.lus --controllers 1 --dir run --ticks 60");
    let mut watch =
        site.command("watch --dir run --cursor cursor").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines();
    // At this pace, the last value is not printed before the wait has given up.
    eventually("the cursor has moved", || {
        lines.nth(30);
        fs::read_to_string(site.path("cursor")).ok().filter(|it| it.contains("-59\n"))
    });
    watch.kill().unwrap();
    watch.wait().unwrap();
}

#[test]
fn an_id_of_another_run_is_refused_after_a_change_too() {
    let (ours, other) = (sandbox(), sandbox());
    let runs = [&ours, &other].map(|it| it.start("model.lus --placement placement.csv"));
    let [console, others] = [Console::of(&ours, &runs[0]), Console::of(&other, &runs[1])];
    let [own, foreign] = [&console, &others].map(|it| last_id(it, "c&from=0&to=5"));
    let ids = [own, foreign, "41x".into()];
    ours.ok("change --dir run model.lus --controllers 1 --yes");
    let resume = |id: &String| {
        let header = format!("last-event-id: {id}\r\n");
        eventually("it answers", || {
            Some(console.send("GET /v1/values?streams=c", &header, "").0).filter(|&it| it != 503)
        })
    };
    assert_eq!(ids.each_ref().map(resume), [200, 409, 400]);
}

#[test]
fn an_id_stays_with_its_stream_when_the_name_becomes_an_arrays() {
    let site = Sandbox::new();
    site.write("model.lus", "node m(x: int) returns (s: int); let s = x; tel");
    let run = site.start("model.lus --controllers 1");
    let console = Console::of(&site, &run);
    let id = last_id(&console, "s&from=0&to=3");
    site.await_saved(5);
    site.write("model.lus", "node m(x: int) returns (s: int^2); let s = [x, x + 1]; tel");
    let change = site.ok("change --dir run model.lus --controllers 1 --yes");
    let end: u64 = change.trim().parse().unwrap();
    let get = |streams: &str, id: &str| {
        let request = format!("GET /v1/values?to={}&streams={streams}", end + 5);
        let (status, lines) = console.send(&request, &format!("last-event-id: {id}\r\n"), "");
        (status, Vec::from_iter(lines).join("\n"))
    };
    for id in [&id, "2"] {
        let (_, sent) = get("s", id);
        assert_eq!(sent.matches(r#""value""#).count() as u64, end - 3, "{sent}");
        assert!(sent.contains("no such stream now") && sent.contains("event: end"), "{sent}");
    }
    let (_, sent) = get("s&from=0", "");
    assert!(sent.contains("s[1]"), "{sent}");
    assert_eq!(get("s*", &id).0, 400);
}
