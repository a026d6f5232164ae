//! `watch`, `export`, `verify` and `set`, against real processes.

mod support;

use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use support::{Background, Sandbox};

const LOOP: &str = "model.lus --placement placement.csv";
const RECORDERS: [&str; 3] = ["rec-0a", "rec-0b", "rec-0c"];

type Streams = BTreeMap<String, Vec<String>>;

fn columns(trace: &str) -> Streams {
    let rows: Vec<Vec<_>> = trace.lines().map(|line| line.split(',').collect()).collect();
    let cells = |n: usize| {
        rows[1..].iter().map(|row| row[n].to_string()).filter(|it| !it.is_empty()).collect()
    };
    (1..rows[0].len()).map(|n| (rows[0][n].to_string(), cells(n))).collect()
}

/// A running `watch --json`. Every value that is read must be its stream's next.
struct Watcher {
    process: Background,
    seen: Streams,
}

impl Watcher {
    fn new(sandbox: &Sandbox, arguments: &str) -> Self {
        Self {
            process: sandbox.spawn(&format!("watch --dir run --json {arguments}")),
            seen: Streams::new(),
        }
    }

    fn next(&mut self) -> Option<Value> {
        let line: Value = serde_json::from_str(&self.process.line()?).unwrap();
        let seen = self.seen.entry(line["stream"].as_str().unwrap().into()).or_default();
        assert_eq!(line["tick"], seen.len(), "{line}");
        seen.extend(line.get("value").map(|value| value.to_string().replace('"', "")));
        Some(line)
    }

    fn until(&mut self, wanted: impl Fn(&Value) -> bool) -> Value {
        std::iter::from_fn(|| self.next()).find(wanted).expect("the watch ended too soon")
    }

    fn finish(mut self) -> Streams {
        while self.next().is_some() {}
        assert_eq!(self.process.exit_code(), Some(0));
        self.seen
    }
}

#[test]
fn a_finished_run_reads_like_the_reference_through_every_command() {
    let sandbox = Sandbox::with_passing_loop();
    let mut run = sandbox.start(&format!("{LOOP} --inputs inputs.csv --ticks 100"));
    let live = Watcher::new(&sandbox, "").finish();
    assert_eq!(run.exit_code(), Some(0));

    let head =
        |text: String| text.lines().take(101).map(|line| format!("{line}\n")).collect::<String>();
    let expected = head(sandbox.ok("reference model.lus --inputs inputs.csv"));
    assert_eq!(sandbox.ok("export --dir run"), expected);
    assert_eq!(live, columns(&expected));
    assert_eq!(Watcher::new(&sandbox, "").finish(), live);
    assert_eq!(
        sandbox.ok("export --dir run --inputs"),
        head(std::fs::read_to_string(sandbox.path("inputs.csv")).unwrap())
    );
    assert!(sandbox.ok("verify --dir run").starts_with("700 saved values equal the reference"));

    let part = "--dir run west_home trains* --from 29 --to 31";
    assert_eq!(
        sandbox.ok(&format!("export {part}")),
        "tick,west_home,trains_passing\n29,Red,false\n30,Yellow,false\n"
    );
    assert!(
        sandbox.ok(&format!("watch {part}")).starts_with("west_home 29 Red\nwest_home 30 Yellow\n")
    );
    assert!(
        sandbox.ok(&format!("export {part} --format vcd")).ends_with("#600\nsYellow !\n#620\n")
    );
    let times = &columns(&sandbox.ok("export --dir run west_home --times"))["west_home@ms"];
    assert!(times.len() == 100 && times.is_sorted() && times[0] < times[99]);
    assert_eq!(sandbox.ok("watch --dir run west_home --latest"), "west_home 99 Yellow\n");
    assert_eq!(sandbox.ok("watch --dir run --from 100"), "");

    sandbox.ok("prune --dir run --before 20");
    let kept = sandbox.ok("export --dir run west_home");
    assert!(kept.starts_with("tick,west_home\n20,Red\n"), "{kept}");
    assert!(sandbox.ok("watch --dir run west_home").starts_with("west_home 20 Red\n"));
    assert!(sandbox.ok("verify --dir run").starts_with("560 saved values"));
    for command in ["watch", "export"] {
        assert!(
            sandbox
                .stderr(2, &format!("{command} --dir run --from 19"))
                .contains("tick 19 is gone")
        );
    }

    assert!(sandbox.stderr(2, "watch --dir run west_hom").contains("did you mean `west_home`"));
    assert!(sandbox.stderr(2, "export --dir run --from 2 --to 1").contains("--from is after --to"));
    assert!(sandbox.stderr(2, "set --dir run main_track true").contains("from a file"));
    assert!(sandbox.stderr(2, "verify --dir nowhere").contains("holds no run"));
}

#[test]
fn clients_carry_on_while_each_recorder_is_paused_and_killed() {
    let sandbox = Sandbox::with_passing_loop();
    let mut run = sandbox.start(&format!("{LOOP} --random-inputs"));
    let mut watcher = Watcher::new(&sandbox, "");
    let mut advance = || {
        let goal = columns(&sandbox.ok("export --dir run"))["west_home"].len() + 10;
        watcher.until(|line| line["stream"] == "west_home" && line["tick"] == goal);
    };
    for recorder in RECORDERS {
        sandbox.signal(recorder, Signal::STOP);
        advance();
        sandbox.ok("verify --dir run");
        sandbox.signal(recorder, Signal::KILL);
        advance();
        // With this one back in service, the next may go.
        support::eventually("the recorder serves", || serving(&sandbox, recorder).then_some(()));
    }
    sandbox.ok("stop --dir run");
    let seen = watcher.finish();
    assert_eq!(run.exit_code(), Some(0));
    assert_eq!(seen, columns(&sandbox.ok("export --dir run")));
}

fn serving(sandbox: &Sandbox, recorder: &str) -> bool {
    let cluster = deploy::Cluster::open(&sandbox.path("run")).unwrap();
    let seat = cluster.manifest.zones[0].iter().find(|seat| seat.name == recorder).unwrap();
    let (client, limit) = (cluster.client().unwrap(), std::time::Duration::from_secs(1));
    let status =
        client.get_json::<recorder::api::Status>(seat.endpoint, recorder::api::STATUS, limit);
    net::runtime()
        .unwrap()
        .block_on(status)
        .is_ok_and(|it| it.phase == recorder::api::Phase::Serving)
}

#[test]
fn a_stall_is_reported_when_no_recorder_answers_and_a_killed_run_still_gives_every_saved_value() {
    let sandbox = Sandbox::with_passing_loop();
    let run = sandbox.start(&format!("{LOOP} --random-inputs"));
    let mut watcher = Watcher::new(&sandbox, "west_home --stall-ms 400");
    watcher.until(|line| line["tick"] == 5);
    RECORDERS.iter().for_each(|recorder| sandbox.signal(recorder, Signal::STOP));
    let stalled = watcher.until(|line| line["event"] == "stalled");
    RECORDERS.iter().for_each(|recorder| sandbox.signal(recorder, Signal::CONT));
    let resumed = watcher.next().unwrap();
    assert_eq!((&resumed["event"], &resumed["tick"]), (&json!("resumed"), &stalled["tick"]));
    assert!(watcher.next().unwrap().get("value").is_some());

    drop(run);
    assert_eq!(watcher.finish(), columns(&sandbox.ok("export --dir run west_home")));
}

#[test]
fn a_stall_is_reported_while_a_watch_waits_for_an_ended_runs_disks() {
    let sandbox = Sandbox::with_passing_loop();
    let _run = sandbox.start(&format!("{LOOP} --random-inputs"));
    let [mut watcher, mut paused] = [(); 2].map(|()| Watcher::new(&sandbox, "west_home"));
    watcher.until(|line| line["tick"] == 5);
    paused.until(|line| line["tick"] == 100);
    // The run keeps its disks until its last watch lets go.
    support::signal(paused.process.pid(), Signal::STOP);
    let _stop = sandbox.spawn("stop --dir run");
    watcher.until(|line| line["event"] == "stalled");
    support::signal(paused.process.pid(), Signal::CONT);
    let seen = [watcher, paused].map(Watcher::finish);
    let saved = columns(&sandbox.ok("export --dir run west_home"));
    assert_eq!(seen, [saved.clone(), saved]);
}

#[test]
fn set_prints_the_tick_that_latched_it_and_refuses_bad_values() {
    let sandbox = Sandbox::new();
    sandbox.write(
        "model.lus",
        "node N(x: subrange [-9, 9] of int) returns (y: int); let y = 2 * x; tel",
    );
    let mut run = sandbox.start("model.lus --controllers 1");
    let set =
        |value| sandbox.ok(&format!("set --dir run x {value}")).trim().parse::<usize>().unwrap();
    let (first, second) = (set(-4), set(7));
    assert!(sandbox.stderr(2, "set --dir run x 10").contains("outside the range [-9, 9]"));
    assert!(sandbox.stderr(2, "set --dir run y 1").contains("no input `y`"));
    sandbox.await_saved(second as u64 + 2);
    sandbox.ok("stop --dir run");
    assert_eq!(run.exit_code(), Some(0));

    let expected = [vec!["0"; first], vec!["-8"; second - first], vec!["14"; 2]].concat();
    assert_eq!(columns(&sandbox.ok("export --dir run"))["y"][..second + 2], expected);
    assert!(sandbox.stderr(1, "set --dir run x 1").contains("was not set: the run is stopped"));
}

const DIVIDER: &str = "node N() returns (n, q: int);
let
  n = 0 -> pre n + 1;
  q = 60 div (3 - n);
  assert n < 4;
tel";

#[test]
fn an_undefined_stream_and_a_broken_assert_are_reported_and_are_no_wrong_value() {
    let sandbox = Sandbox::new();
    sandbox.write("model.lus", DIVIDER);
    sandbox.stderr(1, "run model.lus --controllers 2 --ticks 6 --dir run");
    assert_eq!(
        sandbox.ok("export --dir run"),
        "tick,n,q\n0,0,20\n1,1,30\n2,2,60\n3,3,\n4,4,\n5,5,\n"
    );
    assert_eq!(sandbox.ok("export --dir run --inputs --to 2"), "tick\n0\n1\n");
    let stopped = Watcher::new(&sandbox, "q").until(|line| line["event"] == "stopped");
    assert!(stopped["cause"].as_str().unwrap().ends_with("model.lus:4"), "{stopped}");
    let notes = sandbox.stderr(1, "verify --dir run");
    assert!(!notes.contains("wrong:"), "{notes}");
    assert!(notes.contains("model.lus:5: assert is broken at tick 4 (2 in all)"), "{notes}");
    assert!(notes.contains("q at tick 3: ended"), "{notes}");
}

#[test]
fn verify_fails_when_saved_values_or_a_stop_do_not_follow_from_the_stored_model() {
    let sandbox = Sandbox::new();
    sandbox.write("model.lus", DIVIDER);
    sandbox.write(
        "other.lus",
        &DIVIDER
            .replace("60 div (3 - n)", "if n = 3 then 7 else 60 div (3 - n)")
            .replace("+ 1", "+ 1 + pre n div 4"),
    );
    sandbox.stderr(1, "run model.lus --controllers 2 --ticks 6 --dir run");
    sandbox.ok("run other.lus --controllers 2 --ticks 1 --dir other");
    std::fs::copy(sandbox.path("other/model.bin"), sandbox.path("run/model.bin")).unwrap();
    sandbox.list_files_anew("run");
    let faults = sandbox.stderr(1, "verify --dir run");
    assert!(
        faults.contains("wrong: q at tick 3: ended") && faults.contains("the reference has 7"),
        "{faults}"
    );
    assert!(faults.contains("wrong: n at tick 5: saved 5; the reference has 6"), "{faults}");
}

#[test]
fn a_reader_blocked_on_its_pipe_does_not_keep_others_from_a_stopped_run() {
    let sandbox = Sandbox::new();
    sandbox.ok("generate line --controllers 40 --ticks 40 --out .");
    sandbox.ok("run model.lus --controllers 2 --inputs inputs.csv --dir run");
    let mut blocked =
        sandbox.command("watch --dir run --json").stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(blocked.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    sandbox.ok("verify --dir run");
    assert!(blocked.try_wait().unwrap().is_none(), "its output should exceed a pipe");
    // A closed pipe is no failure.
    drop(blocked.stdout.take());
    assert!(blocked.wait().unwrap().success());
}

#[test]
fn the_lamp_driver_shows_its_safe_value_during_a_stall_and_never_saves_it() {
    let driver = Path::new(env!("CARGO_BIN_EXE_lockstep")).with_file_name("examples/lamp-driver");
    assert!(driver.exists(), "build the example first: cargo build --examples");
    let sandbox = Sandbox::new();
    sandbox.write(
        "model.lus",
        "type A = enum { Red, Green }; node N() returns (a: A); let a = Green; tel",
    );
    sandbox.write("placement.csv", "signal,controller\na,post\n");
    let _run = sandbox.start(LOOP);
    let mut command = Command::new(driver);
    command.arg(sandbox.path("run")).args(["a", "Red", "--stall-ms", "1000"]);
    let lamp = Background::spawn(command);
    let shows =
        |start: &str| std::iter::from_fn(|| lamp.line()).any(|line| line.starts_with(start));
    assert_eq!(lamp.line().unwrap(), "Red (safe)");
    assert!(shows("Green"));
    sandbox.signal("post", Signal::STOP);
    assert!(lamp.line().unwrap().starts_with("Red (safe)"));
    sandbox.signal("post", Signal::CONT);
    assert!(shows("Green"));
    sandbox.ok("stop --dir run");
    assert!(shows("Red (safe)"));
    assert!(!sandbox.ok("export --dir run").contains("Red"));
}
