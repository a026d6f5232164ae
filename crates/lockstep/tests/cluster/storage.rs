//! What happens to the recorders' disks: a prune, damage, and calls that fail.

use crate::fixture::{RUN, sandbox, steps};
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;
use rustix::process::Signal;
use std::fs;
use std::process::Command;

#[test]
fn a_pruned_run_still_verifies_resumes_and_fills_an_empty_disk() {
    let site = sandbox();
    site.write("inputs.csv", &steps(220));
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 200"));
    assert!(site.ok("prune --dir run --before 40").contains("start by tick 40"));
    fs::remove_dir_all(site.path("run/recorders/rec-0a")).unwrap();
    site.ok(&format!("{RUN} --inputs inputs.csv"));

    let reference = site.ok("reference model.lus --inputs inputs.csv");
    let mut kept: Vec<_> = reference.lines().collect();
    kept.drain(1..=40);
    assert_eq!(site.ok("export --dir run").lines().collect::<Vec<_>>(), kept);
    assert_eq!(site.ok("export --dir run --inputs"), steps(220));
    site.expect(2, "pruned below tick 40", "export --dir run --from 39");
    site.ok("verify --dir run");
}

#[test]
fn a_running_run_is_not_pruned_and_its_damaged_recorder_is_mended_from_its_peers() {
    let site = sandbox();
    let run = site.spawn(&format!("{RUN} --random-inputs"));
    site.await_more("run", 20);
    assert!(
        String::from_utf8_lossy(&site.output("prune --dir run --before 5").stderr)
            .contains("stop the run")
    );

    let saved = site.ok("export --dir run c");
    site.signal("rec-0a", Signal::STOP);
    let journal = site.path("run/recorders/rec-0a/store/journal-0");
    let mut bytes = fs::read(&journal).unwrap();
    bytes[2 * 4096 + 3] ^= 1;
    fs::write(&journal, bytes).unwrap();
    site.signal("rec-0a", Signal::KILL);
    eventually("the damage to be reported", || run.stderr().contains("damaged-1").then_some(()));
    site.await_more("run", 20);
    // From here on, no tick is saved without the mended recorder.
    site.signal("rec-0b", Signal::STOP);
    site.await_more("run", 20);
    site.ok("stop --dir run");
    assert!(site.ok("export --dir run c").starts_with(&saved));
    site.ok("verify --dir run");
}

#[test]
fn a_store_that_takes_the_place_of_a_damaged_one_can_stand_in_for_two_lost_disks_in_turn() {
    let site = sandbox();
    site.ok(&format!("{RUN} --random-inputs --ticks 80"));
    // A prune puts the history into a volume.
    site.ok("prune --dir run --before 0");
    site.ok(&format!("{RUN} --random-inputs --ticks 100"));
    let saved = site.ok("export --dir run");
    let disk = site.path("run/recorders/rec-0a");
    volumes::Shelf::within(&disk).files().for_each(|file| fs::write(file, "damaged").unwrap());
    fs::remove_file(disk.join("store/journal-1")).unwrap();
    site.expect(0, "damaged-1", &format!("{RUN} --random-inputs --ticks 120"));

    fs::remove_dir_all(site.path("run/recorders/rec-0c")).unwrap();
    assert!(site.ok("export --dir run").starts_with(&saved));
    fs::remove_dir_all(site.path("run/recorders/rec-0b")).unwrap();
    assert!(site.ok("export --dir run").starts_with(&saved));
    site.ok("verify --dir run");
}

fn can_trace() -> bool {
    let trial = Command::new("strace").args(["-o", "/dev/null", "true"]).status();
    let can = trial.is_ok_and(|it| it.success());
    if !can {
        crate::support::skip("strace is absent, or may not trace here");
    }
    can
}

/// After a kill, a power cut could still undo the checkpoint's rename, on which the journal will rely.
#[test]
fn a_stores_directory_is_synced_before_its_checkpoint_is_read() {
    if !can_trace() {
        return;
    }
    let site = sandbox();
    site.ok(&format!("{RUN} --random-inputs --ticks 5"));
    let store = site.path("run/recorders/rec-0a/store").canonicalize().unwrap();
    let mut traced = Command::new("strace");
    traced.current_dir(site.path(".")).args(["-f", "-y", "-o", "calls", "--trace=fsync,read"]);
    traced.arg("-P").arg(&store).arg("-P").arg(store.join("checkpoint"));
    traced.arg(env!("CARGO_BIN_EXE_lockstep")).args(["export", "--dir", "run"]);
    assert!(traced.output().unwrap().status.success());
    let calls = fs::read_to_string(site.path("calls")).unwrap();
    let (before, _) = calls.split_once("/store/checkpoint>").unwrap();
    assert!(before.lines().any(|it| it.contains("fsync(") && it.contains("/store>")), "{calls}");
}

/// Has strace fail one of each recorder's calls on its journal, at every start, while a client
/// watches. Each failure must end the recorder with its cause, and cost nothing but time.
fn survives_failing(call: &str, nth: u32, errno: &str, cause: &str) {
    if !can_trace() {
        return;
    }
    let site = sandbox();
    site.ok(&format!("{RUN} --random-inputs --ticks 5"));
    let mut traced = Command::new("strace");
    // The filter lets most other calls run untraced.
    traced.current_dir(site.path(".")).args(["-D", "-f", "--seccomp-bpf", "-o", "/dev/null"]);
    for seat in ["a", "b", "c"] {
        traced.arg("-P").arg(site.path(&format!("run/recorders/rec-0{seat}/store/journal-0")));
    }
    traced.args([format!("--trace={call}"), format!("--inject={call}:error={errno}:when={nth}")]);
    traced.arg(env!("CARGO_BIN_EXE_lockstep")).args(RUN.split(' ')).arg("--random-inputs");
    let run = Background::spawn(traced);
    eventually("the run has resumed", || site.pid("run", "c0"));
    let watch = site.spawn("watch --dir run --json --from 0");
    eventually("each recorder has failed twice", || {
        let said = run.stderr();
        let failures =
            |name| said.lines().filter(|it| it.contains(name) && it.contains(cause)).count();
        ["rec-0a", "rec-0b", "rec-0c"].into_iter().all(|name| failures(name) >= 2).then_some(())
    });
    site.await_more("run", 10);
    site.ok("stop --dir run");
    let (watched, saved) = (std::iter::from_fn(|| watch.line()), site.ok("export --dir run"));
    let rows: Vec<Vec<_>> = saved.lines().map(|row| row.split(',').collect()).collect();
    let mut compared = 0;
    for line in watched.map(|line| serde_json::from_str::<serde_json::Value>(&line).unwrap()) {
        let Some(value) = line.get("value") else { continue };
        let column = rows[0].iter().position(|name| line["stream"] == *name).unwrap();
        assert_eq!(rows[line["tick"].as_u64().unwrap() as usize + 1][column], value.to_string());
        compared += 1;
    }
    assert!(compared > 30 && !run.stderr().contains("damaged"), "{compared}");
    site.ok("verify --dir run");
}

#[test]
fn a_failed_fsync_of_the_journal_ends_the_recorder_and_loses_nothing() {
    survives_failing("fdatasync", 50, "EIO", "Input/output error");
}

#[test]
fn a_full_disk_under_the_journal_ends_the_recorder_and_loses_nothing() {
    // A growing journal writes each page twice, so this too is 50 commits.
    survives_failing("pwrite64", 100, "ENOSPC", "is full");
}

/// Blank pages and records are written in turns of 64, so either this test or the last one fails the write of a record.
#[test]
fn so_does_a_disk_that_fills_up_one_turn_of_writes_later() {
    survives_failing("pwrite64", 164, "ENOSPC", "is full");
}

/// When each tick of `step` was stored.
fn times(site: &Sandbox, dir: &str) -> Vec<u64> {
    let export = site.ok(&format!("export --dir {dir} --inputs --times"));
    export.lines().skip(1).map(|row| row.rsplit_once(',').unwrap().1.parse().unwrap()).collect()
}

#[test]
fn a_value_keeps_its_time_although_the_recorder_that_answers_was_away_when_it_was_stored() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv --no-restart");
    let now_ms = || jiff::Timestamp::now().as_millisecond() as u64;
    let cut = Action::Cut { outgoing: true, incoming: true };
    let faults =
        [(Action::Hold, Action::Restart), (Action::Pause, Action::Resume), (cut, Action::Heal)];
    let mut sets = Vec::new();
    for (value, (fault, remedy)) in (1..).zip(faults) {
        site.order("run", fault, "rec-0a");
        let before = now_ms();
        let tick: usize = site.ok(&format!("set --dir run step {value}")).trim().parse().unwrap();
        sets.push((tick, before..=now_ms()));
        site.await_more("run", 50);
        site.order("run", remedy, "rec-0a");
        eventually("it serves", || {
            site.node("run", "rec-0a")
                .filter(|it| it["disk"].is_object() && it["starting"].is_null())
        });
        // The first recorder is the one that is asked, and now it has to catch up.
        site.order("run", Action::Pause, "rec-0b");
        site.await_more("run", 5);
        site.order("run", Action::Resume, "rec-0b");
    }
    let check = |dir| {
        let times = times(&site, dir);
        assert!(times.is_sorted());
        for (tick, span) in &sets {
            assert!(span.contains(&times[*tick]), "{dir}: tick {tick}");
        }
    };
    check("run");
    site.ok("backup --dir run --out running");
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("backup --dir run --out stopped");
    ["run", "running", "stopped"].into_iter().for_each(check);
}

#[test]
#[ignore = "it takes two minutes, and every core"]
fn recorders_on_a_machine_with_no_idle_time_need_less_than_twice_their_usual_memory() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    let site = Sandbox::new();
    let model = "node main(step: subrange [0, 9] of int) returns (timers: int^4000); var n: int;
        let n = 1 -> (pre n + step) mod 1000; timers = n^4000; tel";
    site.write("wide.lus", model);
    let _run = site.start("wide.lus --controllers 1 --random-inputs");
    let pids = ["rec-0a", "rec-0b", "rec-0c"].map(|it| site.pid("run", it).unwrap());
    let kib = |pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find(|it| it.starts_with("RssAnon")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    let peak = |seconds| {
        let pauses =
            (0..4 * seconds).map(|_| std::thread::sleep(std::time::Duration::from_millis(250)));
        pauses.map(|()| pids.map(kib).iter().sum::<u64>()).max().unwrap()
    };
    let (calm, is_busy) = (peak(35), std::sync::Arc::new(AtomicBool::new(true)));
    for _ in 0..4 * std::thread::available_parallelism().unwrap().get() {
        let is_busy = is_busy.clone();
        std::thread::spawn(move || {
            while is_busy.load(Relaxed) {
                std::hint::spin_loop()
            }
        });
    }
    let busy = peak(70);
    is_busy.store(false, Relaxed);
    assert!(busy < 2 * calm, "{busy} KiB, after {calm}");
}
