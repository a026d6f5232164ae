//! Inputs and outputs for many clients, from one read of each.

use crate::console::Console;
use crate::fixture::{RUN, assert_watched_all, copy, sandbox, steps};
use crate::support::{Sandbox, eventually};
use client::feed::{Feed, News, Request, Subscription};
use serde_json::{Value, json};
use std::fs;

const MODEL: &str = "model.lus --placement placement.csv";

/// The lines of `watch --json` among these, and the last id.
fn messages(lines: impl Iterator<Item = String>) -> (String, String) {
    let (mut values, mut id) = (String::new(), String::new());
    for line in lines {
        values.extend(line.strip_prefix("data: {").map(|it| format!("{{{it}\n")));
        line.strip_prefix("id: ").into_iter().for_each(|it| id = it.into());
    }
    (values, id)
}

fn after(id: &str) -> String {
    format!("last-event-id: {id}\r\n")
}

#[test]
fn inputs_are_followed_as_outputs_are_through_a_crash_and_a_change() {
    let site = sandbox();
    let run = site.start(&format!("{MODEL} --random-inputs"));
    let watch = site.spawn("watch --dir run --inputs --json --times --stall-ms 600000");
    let (_, lines) = Console::of(&site, &run).send("GET /v1/values?streams=step,c&from=0", "", "");
    site.order("run", deploy::api::Action::Kill, "c0");
    site.await_more("run", 5);
    site.ok(&format!("change --dir run {MODEL} --yes"));
    site.await_more("run", 5);
    site.ok("stop --dir run");
    let (watched, sent) = (watch.expect(0, ""), messages(lines).0);
    let (inputs, outputs) = (site.ok("export --dir run --inputs"), site.ok("export --dir run"));
    for (lines, exported) in [(&watched, &inputs), (&watched, &outputs), (&sent, &inputs)] {
        assert_watched_all(lines, exported);
    }
    assert_watched_all(&site.ok("watch --dir run step --json"), &inputs);
    let has_time = |it: &str| serde_json::from_str::<Value>(it).unwrap()["time_ms"].is_u64();
    assert!(watched.lines().all(has_time), "{watched}");
}

#[test]
fn a_substitute_is_marked_and_is_a_change_although_its_value_is_the_same() {
    let site = Sandbox::new();
    site.write("model.lus", "node m(x: bool) returns (y: bool); let y = x; tel");
    site.write("safe.csv", "signal,value\nx,true\n");
    let run = site.start("model.lus --controllers 1 --safe safe.csv --no-field x");
    let (_, lines) = Console::of(&site, &run).send("GET /v1/values?streams=x&changes=true", "", "");
    let mut values = lines.filter_map(|it| serde_json::from_str(it.strip_prefix("data: ")?).ok());
    let mut await_true = |is_substitute: bool| {
        let is_it = |it: &Value| it["value"] == true && it["substitute"] == is_substitute;
        values.find(is_it).unwrap()["tick"].clone()
    };
    site.ok("set --dir run x true");
    await_true(false);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    site.order("run", deploy::api::Action::Hold, &cluster.manifest.feeders[0].name);
    let tick = await_true(true).as_u64().unwrap();
    let ticks = format!("--from {} --to {}", tick - 1, tick + 1);
    let watched = site.ok(&format!("watch --dir run x {ticks} --stall-ms 600000"));
    assert_eq!(watched, format!("x {} true\nx {tick} true substitute\n", tick - 1));
}

#[test]
fn a_client_of_changes_is_told_when_values_that_stay_the_same_are_old_and_fresh_again() {
    let site = sandbox();
    let run = site.start(MODEL);
    site.await_saved(100);
    let path = "GET /v1/values?streams=step&changes=true&from=0&max_age_ms=500&stall_ms=600000";
    let (_, lines) = Console::of(&site, &run).send(path, "", "");
    let lines =
        lines.filter_map(|it| serde_json::from_str::<Value>(it.strip_prefix("data: ")?).ok());
    let events = Vec::from_iter(lines.take(3).map(|it| it["event"].clone()));
    assert_eq!(events, [json!("old"), Value::Null, json!("fresh")]);
}

#[test]
fn one_id_resumes_many_signals_and_takes_in_those_that_a_change_has_added() {
    let site = Sandbox::new();
    let model = |width: usize, more: &str| {
        format!(
            "node m(x: int) returns (y: int^{width}; {more}: int); let {more} = 0 -> pre {more} + 1; y = x^{width}; tel"
        )
    };
    site.write("old.lus", &model(70, "gone"));
    site.write("new.lus", &model(72, "added"));
    let run = site.start("old.lus --controllers 1 --random-inputs");
    let console = Console::of(&site, &run);
    let get =
        |query: &str, id: &str| console.send(&format!("GET /v1/values?{query}"), &after(id), "");
    let (first, id) = messages(get("inputs=true&from=0&to=3", "").1);
    let (_, live) = get("inputs=true", &id);
    site.await_saved(4);
    let end =
        site.ok("change --dir run new.lus --controllers 1 --yes").trim().parse::<u64>().unwrap()
            + 3;
    let (resumed, _) = messages(get(&format!("inputs=true&to={end}"), &id).1);
    for side in ["", "--inputs"] {
        assert_watched_all(
            &(first.clone() + &resumed),
            &site.ok(&format!("export --dir run {side} --to {end}")),
        );
    }
    assert_eq!(get("streams=y", &id).0, 400);
    site.ok("stop --dir run");
    assert_watched_all(&(first + &messages(live).0), &site.ok("export --dir run"));
}

#[test]
fn an_id_of_many_signals_is_told_of_another_history() {
    let site = sandbox();
    site.write("other.csv", &steps(60).replace("\n12,4\n", "\n12,9\n"));
    let run = |inputs, ticks| site.ok(&format!("{RUN} --inputs {inputs}.csv --ticks {ticks}"));
    run("inputs", 10);
    copy(&site.path("run"), &site.path("earlier"));
    run("inputs", 20);
    let process = site.spawn("console --dir run --controls");
    let console = Console::at(&process.line().unwrap());
    let get = |query: &str, id: &str| {
        Vec::from_iter(console.send(&format!("GET /v1/values?{query}"), &after(id), "").1)
    };
    let (_, id) = messages(get("from=0&to=15", "").into_iter());
    assert_eq!(messages(get("stall_ms=600000", &id).into_iter()).0.lines().count(), 3 * 5);

    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("earlier"), site.path("run")).unwrap();
    for ticks in [12, 20] {
        run("other", ticks);
        let sent = eventually("it has the new token", || {
            Some(get("", &id).join("\n")).filter(|it| it.contains("event: "))
        });
        assert!(sent.contains("another history") && !sent.contains("\"value\""), "{sent}");
    }
}

#[test]
fn a_crowd_shares_one_reader_which_ends_with_the_last_client() {
    let site = sandbox();
    let _run = site.start(MODEL);
    let process = site.spawn("console --dir run --controls");
    let console = Console::at(&process.line().unwrap());
    let threads = |name: &str| {
        let all = fs::read_dir(format!("/proc/{}/task", process.pid())).unwrap();
        let names = all.filter_map(|it| fs::read_to_string(it.ok()?.path().join("comm")).ok());
        names.filter(|it| it.trim() == name).count()
    };
    let follow = |n: usize| {
        let name = ["a", "b", "c", "step"][n % 4];
        let (_, mut lines) = console.send(&format!("GET /v1/values?streams={name}"), "", "");
        assert!(lines.any(|it| it.contains("\"value\"")));
        lines
    };
    let crowd = Vec::from_iter((0..100).map(follow));
    eventually("one or two watches serve all", || {
        (1..=2).contains(&threads("follow")).then_some(())
    });
    drop(crowd);
    eventually("nothing is read", || (threads("follow") + threads("feed") == 0).then_some(()));

    let signals: Value = serde_json::from_str(&console.get("/v1/signals").1).unwrap();
    let step = json!({"name": "step", "direction": "input", "controller": "c0", "settable": true, "type": "int", "min": 0, "max": 9});
    assert_eq!((&signals["signals"][0]["name"], &signals["signals"][3]), (&json!("a"), &step));
}

#[test]
fn a_slow_client_is_dropped_with_the_reason_and_resumes_with_no_tick_missing() {
    let site = sandbox();
    let _run = site.start(MODEL);
    let feed = Feed::keeping(&site.path("run"), 10);
    let request =
        |after| Request { names: vec!["c".into(), "step".into()], after, ..Request::default() };
    let next_tick = async |it: &mut Subscription| loop {
        if let Some(News::Value { signal: 1, sample, .. }) = it.next().await? {
            return Ok::<_, client::Error>(sample.tick);
        }
    };
    net::runtime().unwrap().block_on(async {
        let mut slow = feed.subscribe(request(None)).await.unwrap();
        let mut prompt = feed.subscribe(request(None)).await.unwrap();
        let mut last = next_tick(&mut slow).await.unwrap();
        let (mut tick, first) = (next_tick(&mut prompt).await.unwrap(), last);
        while tick < first + 150 {
            tick += 1;
            assert_eq!(next_tick(&mut prompt).await.unwrap(), tick);
        }
        let error = loop {
            match next_tick(&mut slow).await {
                Ok(tick) => {
                    assert!(tick == std::mem::replace(&mut last, tick) + 1 && tick < first + 100)
                }
                Err(error) => break error,
            }
        };
        assert!(matches!(error, client::Error::Slow), "{error}");
        let mut resumed =
            feed.subscribe(request(slow.cursor().to_string().parse().ok())).await.unwrap();
        for tick in last + 1..tick + 25 {
            assert_eq!(next_tick(&mut resumed).await.unwrap(), tick);
        }
    });
}

#[test]
fn a_zone_that_is_out_keeps_no_other_from_a_new_client_and_an_input_says_how_late_it_is() {
    let site = Sandbox::new();
    site.write("model.lus", "node m(x, y: int) returns (a, b: int); let a = x; b = y; tel");
    site.write("placement.csv", "signal,controller\nx,c0\na,c0\ny,c1\nb,c1\n");
    let host = |(n, homes)| {
        format!(
            "[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\ncontrollers = [{homes}]\n",
            site.subnet()
        )
    };
    site.write(
        "hosts.toml",
        &String::from_iter((1..).zip(["'c0'", "", "", "'c1'", "", ""]).map(host)),
    );
    site.ok(&format!("bundle {MODEL} --hosts hosts.toml --out bundles"));
    let _hosts = [1, 2, 3, 4, 5, 6].map(|n| site.spawn(&format!("host bundles/hosts/h{n}")));
    site.ok("begin --bundles bundles");
    site.await_more("bundles/client", 2);
    let recorders =
        ["rec-1a", "rec-1b"].map(|it| eventually("it is up", || site.pid("bundles/client", it)));
    let signal_all = |how| recorders.map(|it| crate::support::signal(it, how));
    signal_all(rustix::process::Signal::STOP);
    net::runtime().unwrap().block_on(async {
        let request = Request { names: vec!["x".into(), "y".into()], ..Request::default() };
        let mut both = Feed::new(&site.path("bundles/client")).subscribe(request).await.unwrap();
        let (mut seen, mut out) = ([false; 2], None);
        while out.is_none() || !seen.contains(&true) {
            match both.next().await.unwrap().unwrap() {
                News::Value { signal, sample, .. } => seen[signal as usize] |= sample.age().is_some(),
                News::Stalled { signal, tick: 0 } => out = Some(signal),
                _ => {}
            }
        }
        let out = out.unwrap();
        assert_eq!(seen, [out == 1, out == 0]);
        signal_all(rustix::process::Signal::CONT);
        while !matches!(both.next().await.unwrap(), Some(News::Value { signal, .. }) if signal == out) {}
    });
}
