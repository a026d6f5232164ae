//! Readers that meet a change, a run's end, or each other.

use crate::console::Console;
use crate::fixture::{assert_watched_all, sandbox};
use crate::support::{Sandbox, eventually, least_saved};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeSet;
use std::io::Read;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

const MODEL: &str = "model.lus --placement placement.csv";

#[test]
fn no_reader_fails_because_the_plan_is_changed() {
    let (site, is_done) = (&sandbox(), &AtomicBool::new(false));
    let run = site.start(MODEL);
    let console = &Console::of(site, &run);
    thread::scope(|scope| {
        for path in ["/v1/past/c", "/v1/values?to=1"] {
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let (status, said) = console.get(path);
                    assert!(status == 200 || said.contains("cannot answer"), "{path}: {said}");
                }
            });
        }
        for command in ["export", "replay", "verify", "watch --latest --to 1", "backup --out copy"]
        {
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    let output = site.output(&format!("{command} --dir run"));
                    let said = String::from_utf8_lossy(&output.stderr);
                    // On a starved machine, a plan's recorders may take longer than a reader waits.
                    assert!(
                        output.status.success() || said.contains("cannot answer"),
                        "{command}: {said}"
                    );
                }
            });
        }
        let change = || site.output(&format!("change --dir run {MODEL} --yes")).status.success();
        let made = (0..12).filter(|_| change()).take(4).count();
        is_done.store(true, Relaxed);
        assert_eq!(made, 4);
    });
}

#[test]
fn a_replay_that_is_still_printing_an_earlier_models_ticks_outlasts_a_change() {
    let site = Sandbox::new();
    let write = |step: u8| {
        let body = format!("y = x; wide = (1000000000 + {step})^2000;");
        site.write(
            "m.lus",
            &format!("node m(x: int) returns (y: int); var wide: int^2000; let {body} tel"),
        );
    };
    let change = |step| {
        write(step);
        site.ok("change --dir run m.lus --controllers 1 --yes").trim().parse::<u64>().unwrap()
    };
    write(0);
    let _run = site.start("m.lus --controllers 1");
    site.await_saved(100);
    let end = change(1) + 5;
    site.await_saved(end);
    let command = format!("replay --dir run --to {end}");
    let mut replay = site.command(&command).stdout(Stdio::piped()).spawn().unwrap();
    let mut start = vec![0; 1];
    replay.stdout.as_mut().unwrap().read_exact(&mut start).unwrap();
    change(2);
    let rest = replay.wait_with_output().unwrap();
    assert!(rest.status.success() && [start, rest.stdout].concat() == site.ok(&command).as_bytes());
}

#[test]
fn a_runs_own_console_sends_the_last_values_and_its_last_word_after_a_stop() {
    let site = sandbox();
    let run = site.start(MODEL);
    let (_, lines) = Console::of(&site, &run).send("GET /v1/values?from=0", "", "");
    site.ok("stop --dir run");
    let lines = Vec::from_iter(lines);
    assert!(lines.iter().any(|it| it == "event: end"), "{:?}", lines.last());
    let values = lines.iter().filter_map(|it| Some(format!("{{{}\n", it.strip_prefix("data: {")?)));
    assert_watched_all(&String::from_iter(values), &site.ok("export --dir run"));
    run.expect(0, "");
}

#[test]
fn requests_that_wait_for_a_silent_recorder_share_a_survey() {
    const REQUESTS: usize = 16;
    let site = sandbox();
    let run = site.start(MODEL);
    let console = Console::of(&site, &run);
    site.signal("rec-0c", Signal::STOP);
    // Each survey finds other counts.
    let answers = client::at_once(0..REQUESTS, |_| console.get("/v1/status").1);
    let streams = |it: &String| serde_json::from_str::<Value>(it).unwrap()["streams"].to_string();
    assert!(BTreeSet::from_iter(answers.iter().map(streams)).len() < REQUESTS);
}

#[test]
fn the_apis_status_counts_no_fewer_ticks_than_an_earlier_command() {
    let site = sandbox();
    let run = site.start(MODEL);
    let console = Console::of(&site, &run);
    for _ in 0..20 {
        let earlier = site.count("run");
        let later = eventually("it has a count", || {
            least_saved(&serde_json::from_str(&console.get("/v1/status").1).ok()?)
        });
        assert!(later >= earlier, "{later} after {earlier}");
    }
}
