//! `lockstep chaos` on real processes, and its checkers on doctored records.

mod support;

use serde_json::{Value, json};
use std::fs;
use std::sync::RwLock;
use support::Sandbox;

/// A run at full size would starve the others on a small machine, so it runs alone.
static MACHINE: RwLock<()> = RwLock::new(());

/// The report, and the promises that it finds broken.
fn chaos(sandbox: &Sandbox, arguments: &str) -> (Value, Vec<String>) {
    let output = sandbox.output(&format!("chaos --json {arguments}"));
    let stderr = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).expect(&stderr);
    let broken = report["promises"].as_array().unwrap().iter().filter(|it| it["broken"] != 0);
    let broken: Vec<_> = broken.map(|it| it["promise"].as_str().unwrap().to_owned()).collect();
    assert_eq!(output.status.code(), Some(i32::from(!broken.is_empty())), "{stderr}");
    (report, broken)
}

fn keeps_every_promise(sandbox: &Sandbox, arguments: &str) -> Value {
    let _shared = MACHINE.read();
    passes_a_trial(sandbox, arguments)
}

fn passes_a_trial(sandbox: &Sandbox, arguments: &str) -> Value {
    let (report, broken) = chaos(sandbox, &format!("--seed 1 --out trial --seconds 1 {arguments}"));
    assert!(broken.is_empty(), "{:#}", report["promises"]);
    report
}

fn checks_of(report: &Value, promise: &str) -> u64 {
    let promises = report["promises"].as_array().unwrap();
    promises.iter().find(|it| it["promise"] == promise).unwrap()["checked"].as_u64().unwrap()
}

#[test]
fn every_promise_holds_through_a_storm_at_full_size() {
    let arguments = "--kind junctions --controllers 640 --rounds 0 --outage 0 --faults 30";
    let _alone = MACHINE.write();
    let report = passes_a_trial(&Sandbox::new(), arguments);
    assert_eq!(checks_of(&report, "no-crash"), 30);
    assert!(checks_of(&report, "equal") > 500_000 && checks_of(&report, "sets") > 0);
}

#[test]
fn a_users_model_with_random_inputs_survives_lost_disks_and_cold_starts() {
    let report = keeps_every_promise(
        &Sandbox::with_passing_loop(),
        "--model model.lus --placement placement.csv --rounds 1 --outage 0 --faults 6 \
         --only empty-disk,old-disk,full-disk,lone-recorder,kill-run -- --random-inputs",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 5);
    assert!(checks_of(&report, "durable") > 0 && checks_of(&report, "sets") == 0);
}

#[test]
fn files_that_change_under_a_recorder_and_disks_put_back_together_lose_nothing() {
    let report = keeps_every_promise(
        &Sandbox::with_passing_loop(),
        "--model model.lus --placement placement.csv --rounds 2 --outage 0 --faults 6 \
         --only delete-live,overwrite-live,old-zone",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 3);
    assert!(report["rollbacks_refused"].as_u64() > Some(0));
}

/// Half of these faults lose every unsynced sector, and a journal record has at least eight.
fn loses_only_unsynced_writes(fault: &str) {
    let report = keeps_every_promise(
        &Sandbox::with_passing_loop(),
        &format!(
            "--model model.lus --placement placement.csv --rounds 4 --outage 0 --faults 4 \
             --only {fault}"
        ),
    );
    assert_eq!(report["faults"][fault]["count"], 8);
    assert!(report["sectors_lost"].as_u64() >= Some(8) && checks_of(&report, "sets") > 0);
}

#[test]
fn power_cuts_lose_unsynced_writes_and_nothing_that_was_confirmed() {
    loses_only_unsynced_writes("power-cut");
}

#[test]
fn failed_fsyncs_lose_unsynced_writes_and_nothing_that_was_confirmed() {
    loses_only_unsynced_writes("failed-fsync");
}

#[test]
fn spoilt_stores_deleted_ports_and_a_paused_supervisor_lose_nothing() {
    let report = keeps_every_promise(
        &Sandbox::with_passing_loop(),
        "--model model.lus --placement placement.csv --rounds 2 --outage 0 --faults 8 \
         --only mixed-disk,damaged-disk,pause-supervisor,delete-ports",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 4);
}

#[test]
fn bad_memory_and_bad_processors_give_no_wrong_value_and_no_lasting_stall() {
    let report = keeps_every_promise(
        &Sandbox::new(),
        "--kind line --controllers 6 --standby --rounds 0 --outage 0 --faults 60 \
         --only flip-controller,flip-medium,flip-feeder,flip-code,bad-processor -- --random-inputs",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 5);
}

#[test]
fn bad_memory_in_a_recorder_gives_no_wrong_value_and_no_lasting_stall() {
    let report = keeps_every_promise(
        &Sandbox::new(),
        "--kind line --controllers 6 --rounds 0 --outage 0 --faults 10 --only flip-recorder -- --random-inputs",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 1);
}

#[test]
fn bad_memory_in_a_checker_a_supervisor_or_a_shared_file_gives_no_wrong_value_and_no_lasting_stall()
{
    let report = keeps_every_promise(
        &Sandbox::new(),
        "--kind line --controllers 3 --rounds 1 --outage 0 --faults 8 \
         --only flip-checker,flip-files,flip-supervisor -- --random-inputs",
    );
    assert_eq!(report["faults"].as_object().unwrap().len(), 3);
}

#[test]
fn the_rate_before_and_after_the_faults_is_judged_only_on_request() {
    let sandbox = Sandbox::with_passing_loop();
    keeps_every_promise(
        &sandbox,
        "--model model.lus --placement placement.csv --rounds 0 --outage 0 --faults 1",
    );
    let path = sandbox.path("trial/record/about.json");
    let mut about: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for (bound_hz, expected) in [(0.0, &[][..]), (500.0, &["rate"])] {
        about["bound_hz"] = json!(bound_hz);
        fs::write(&path, about.to_string()).unwrap();
        assert!(chaos(&sandbox, "--check trial").1.is_empty());
        let (report, broken) = chaos(&sandbox, "--check trial --judge-speed");
        assert_eq!(broken, expected);
        assert_eq!(checks_of(&report, "rate"), 2);
    }
}

#[test]
fn a_cluster_that_others_run_is_checked_and_left_running() {
    let sandbox = Sandbox::with_passing_loop();
    let _run = sandbox.start("model.lus --placement placement.csv");
    sandbox.ok("set --dir run west_approach true");
    let report = keeps_every_promise(&sandbox, "--dir run --no-faults");
    assert!(checks_of(&report, "sets") > 0);
    sandbox.await_more("run", 5);
    let (calm, broken) = chaos(&sandbox, "--dir run --calm --seconds 0.1 --out calm");
    assert!(broken.is_empty() && checks_of(&calm, "no-restart") > 0, "{:#}", calm["promises"]);
    sandbox.stderr(2, "chaos --dir run --out other");
    assert!(sandbox.stderr(2, "chaos --dir run --no-faults --out trial").contains("is not empty"));
    assert!(sandbox.stderr(2, "chaos --check run").contains("about.json"));
}

/// A true record, which is altered for one check at a time.
struct Surgery(Sandbox);

impl Surgery {
    /// Gives the file as it was.
    fn rewrite(&self, file: &str, edit: impl FnOnce(&mut Vec<String>)) -> Vec<u8> {
        let path = self.0.path("trial/record").join(file);
        let (original, is_packed) = (fs::read(&path).unwrap(), file.ends_with(".zst"));
        let text = if is_packed { zstd::decode_all(&*original).unwrap() } else { original.clone() };
        let mut lines = String::from_utf8(text).unwrap().lines().map(String::from).collect();
        edit(&mut lines);
        let text = (lines.join("\n") + "\n").into_bytes();
        let bytes = if is_packed { zstd::encode_all(&*text, 1).unwrap() } else { text };
        fs::write(&path, bytes).unwrap();
        original
    }

    #[track_caller]
    fn lines(&self, file: &str, expected: &[&str], edit: impl FnOnce(&mut Vec<String>)) {
        let original = self.rewrite(file, edit);
        let (report, broken) = chaos(&self.0, "--check trial");
        assert_eq!(broken, expected, "{:#}", report["promises"]);
        fs::write(self.0.path("trial/record").join(file), original).unwrap();
    }

    /// Edits the last event of a kind that `edit` accepts.
    #[track_caller]
    fn event(&self, kind: &str, expected: &[&str], mut edit: impl FnMut(&mut Value) -> Option<()>) {
        self.lines("events.jsonl", expected, |lines| {
            let edited = lines.iter_mut().rev().find_map(|line| {
                let mut event: Value = serde_json::from_str(line).unwrap();
                edit(event.get_mut(kind)?)?;
                *line = event.to_string();
                Some(())
            });
            edited.expect("the record has such an event");
        });
    }

    #[track_caller]
    fn cell(
        &self,
        file: &str,
        column: &str,
        tick: usize,
        expected: &[&str],
        edit: fn(&str) -> String,
    ) {
        self.lines(file, expected, |lines| {
            let column = lines[0].split(',').position(|name| name == column).unwrap();
            let mut cells: Vec<_> = lines[tick + 1].split(',').map(String::from).collect();
            cells[column] = edit(&cells[column]);
            lines[tick + 1] = cells.join(",");
        });
    }

    /// `edit` gets the position of the line for tick 40 of `stream`.
    #[track_caller]
    fn watched(&self, stream: &str, expected: &[&str], edit: impl FnOnce(&mut Vec<String>, usize)) {
        self.lines("watch.txt.zst", expected, |lines| {
            let wanted = format!(r#"{{"stream": "{stream}", "tick": 40, "value""#);
            let line = lines.iter().position(|line| line.starts_with(&wanted)).unwrap();
            edit(lines, line)
        });
    }
}

fn negated(text: &str) -> String {
    if text.contains("true") {
        text.replace("true", "false")
    } else {
        text.replace("false", "true")
    }
}

fn add(number: &mut Value, more: u64) -> Option<()> {
    *number = (number.as_u64()? + more).into();
    Some(())
}

fn put(place: &mut Value, value: Value) -> Option<()> {
    *place = value;
    Some(())
}

#[test]
fn each_checker_fails_on_a_doctored_record() {
    let sandbox = Sandbox::new();
    let arguments =
        "--kind regions --controllers 12 --rounds 0 --outage 6 --faults 1 --only kill-feeder";
    let report = keeps_every_promise(&sandbox, arguments);
    let untried = report["promises"].as_array().unwrap().iter().filter(|it| it["checked"] == 0);
    let elsewhere = ["rate", "takeover", "one-history", "told", "changes", "fresh", "age"];
    let trains = ["not-missed", "not-invented", "no-flicker", "no-blink"];
    let calm = ["no-restart", "no-gap", "no-substitute", "no-fall", "level"];
    let elsewhere = elsewhere.iter().chain(&trains).chain(&calm);
    assert!(untried.map(|it| &it["promise"]).eq(elsewhere), "other tests try these");
    let record = Surgery(sandbox);

    record.watched("occupied_3", &["equal", "durable", "invariant"], |all, it| {
        all[it] = negated(&all[it])
    });
    record.watched("check_3", &["in-order"], |all, it| all.insert(it, all[it].clone()));
    record.watched("check_3", &["in-order"], |all, it| all[it] = all[it].replace("value", "lost"));
    record.cell("outputs.csv.zst", "check_3", 40, &["equal", "durable"], |it| format!("{it}1"));
    record.cell("outputs.csv.zst", "check_3", 40, &["in-order", "durable"], |_| String::new());
    record.lines("outputs.csv.zst", &["durable"], |lines| lines.truncate(lines.len() - 50));
    record.cell("export-1.csv.zst", "occupied_3", 0, &["equal", "durable", "invariant"], negated);
    record.cell("export-2.csv.zst", "track_3", 0, &["durable"], negated);
    record.event("status", &["counts"], |status| put(&mut status["saved"][0], json!(1)));

    // A value that is not at its tick, one that came though it was refused, and one out of turn.
    let is_accepted = |set: &Value| set["answer"].get("tick").map(drop);
    record.event("set", &["sets"], |set| is_accepted(set).and_then(|()| add(&mut set["bits"], 1)));
    record.lines("events.jsonl", &["sets"], |lines| {
        lines.retain(|line| !line.contains(r#""answer":{"unconfirmed""#));
        let refuse = |line: &mut String| {
            *line = line.replace(r#"{"tick":"#, r#"{"not_set":"full"},"was":{"tick":"#)
        };
        lines.iter_mut().for_each(refuse);
    });
    record.event("set", &["sets", "pace"], |set| {
        is_accepted(set).and_then(|()| put(&mut set["answered"], json!(0)))
    });

    record.event("outage", &["stalls"], |outage| put(&mut outage["committed"][0][1], json!(5)));
    record.event("outage", &["runs-on"], |outage| {
        let stood_still = outage["end"]["saved"].clone();
        put(&mut outage["midway"]["saved"], stood_still)
    });
    record.event("outage", &["named"], |outage| put(&mut outage["end"]["is_blamed"], json!(false)));
    for kind in ["outage", "starvation"] {
        record.event(kind, &["pace"], |held| {
            ["midway", "end"].into_iter().try_for_each(|sample| {
                let mut counts = held[sample]["saved"].as_array_mut()?.iter_mut();
                counts.try_for_each(|count| put(count, json!(count.as_u64()? - 100)))
            })
        });
    }
    record.event("starvation", &["lease"], |held| add(&mut held["committed"][0][1][2], 1));
    record.event("starvation", &["lease"], |held| {
        put(&mut held["committed"][0][1], json!([5, 5, 5]))
    });
    record.event("starvation", &["named"], |held| put(&mut held["end"]["is_blamed"], json!(false)));
    record.event("orphaning", &["tether"], |held| {
        let before = held["before"]["saved"].as_array()?.clone();
        let ends = held["end"]["saved"].as_array_mut()?.iter_mut().zip(before);
        ends.filter(|(end, before)| *end != before).try_for_each(|(end, _)| add(end, 1_000))
    });
    record.event("recovery", &["resumes"], |recovery| add(&mut recovery["ticks"], 10_000));
    record.event("verify", &["verify"], |verify| put(&mut verify["passed"], json!(false)));
    let noted = |kind: &str| json!({kind: {"at": 1, "message": "doctored"}}).to_string();
    record.lines("events.jsonl", &["no-crash"], |lines| lines.push(noted("crash")));
    record.lines("events.jsonl", &["in-order"], |lines| lines.push(noted("watch_ended")));

    record.lines("watch.txt.zst", &["named"], |lines| {
        let stall = lines.iter_mut().find(|line| line.contains(r#""stalled""#)).unwrap();
        *stall = stall.replace(r#""tick":"#, r#""tick":1"#);
    });
    heals_are_timed_from_the_record(&record.0);
    stalls_must_be_reported_if_speed_is_judged(&record.0);
}

/// Each of these faults once alone, and a few more in a storm.
fn survives(options: &str, faults: &str) -> (Value, Surgery) {
    let sandbox = Sandbox::new();
    let arguments = "--kind junctions --controllers 12 --rounds 1 --outage 0";
    let report = keeps_every_promise(&sandbox, &format!("{arguments} {options} --only {faults}"));
    assert_eq!(report["faults"].as_object().unwrap().len(), faults.split(',').count());
    (report, Surgery(sandbox))
}

#[test]
fn standbys_keep_every_promise_and_move_while_a_leader_stays_lost() {
    let (_, record) = survives(
        "--standby --faults 15",
        "pause-leader,cut-leader,deaf-standby,flap,kill-in-takeover,takeover-in-era,switch,\
         lose-leader,lose-segment",
    );
    record.event("recovery", &["takeover"], |recovery| {
        recovery["without"].as_str()?;
        add(&mut recovery["ticks"], 10_000)
    });
    let refusal = record.0.stderr(2, "chaos --kind line --controllers 4 --out other --only flap");
    assert!(refusal.contains("the fault flap needs --standby"), "{refusal}");
}

#[test]
fn restores_and_changes_of_plan_leave_one_history() {
    let (_, record) = survives("--faults 3", "restore,rewind,change");
    record.event("restore", &["one-history"], |restore| put(&mut restore["named"], json!([9])));
    record.event("restore", &["one-history"], |restore| {
        put(&mut restore["named"], json!([0])).and(put(&mut restore["is_sound"], json!(true)))
    });
    record.event("change", &["changes"], |change| {
        put(&mut change["is_made"], json!(false)).and(put(&mut change["refusal"], json!(null)))
    });
    let lost = json!("saved ticks have been lost");
    for (promise, outcome) in [
        ("one-history", json!({"is_refused": true})),
        ("one-history", json!({"wrong": "a value differs"})),
        ("told", json!({"is_gone": true})),
        ("told", json!({"told": lost})),
    ] {
        record.event("rewind", &[promise], |rewind| {
            *rewind = json!({"what": "", "is_whole": true, "is_refused": false, "is_gone": false});
            rewind.as_object_mut()?.extend(outcome.as_object()?.clone());
            Some(())
        });
    }
}

#[test]
fn a_driver_gets_no_value_from_before_a_stop_once_the_limit_has_passed() {
    let (_, record) = survives(
        "--drive 24 --faults 10",
        "pause-controller,cut-medium,kill-zone,kill-run,kill-driver,pause-driver",
    );
    let doctor = |expected: &[&str], edit: fn(&mut Value) -> Option<()>| {
        record.lines("field.txt.zst", expected, |lines| {
            let line = lines.iter_mut().rfind(|line| line.contains("until_ms")).unwrap();
            let mut value = serde_json::from_str(line).unwrap();
            edit(&mut value).unwrap();
            *line = value.to_string();
        })
    };
    doctor(&["fresh", "age"], |line| add(&mut line["until_ms"], 100_000));
    doctor(&["fresh"], |line| add(&mut line["age_ms"], 501));
}

#[test]
fn no_train_is_missed_or_invented_and_two_gateways_never_fight() {
    let (report, record) = survives(
        "--standby --trains 12 --faults 20",
        "kill-zone,pause-medium,kill-run,delete-ports,change,kill-driver,pause-driver,kill-leader,\
         pause-leader,deaf-standby,flap,switch,pause-segment",
    );
    assert!(report["trains"]["trains"].as_u64() > Some(10) && checks_of(&report, "no-flicker") > 0);

    // Only each gateway's first lapse is kept, since a busy machine may have excused any spell.
    let breaks = |promise: &str, edit: &dyn Fn(&mut Value) -> Option<()>| {
        let original = record.rewrite("track.jsonl.zst", |lines| {
            lines.retain(|line| !line.contains("lapse") || line.contains(r#""from":0,"#));
            for line in lines {
                let mut event = serde_json::from_str(line).unwrap();
                edit(&mut event);
                *line = event.to_string();
            }
        });
        let (report, _) = chaos(&record.0, "--check trial --judge-speed");
        fs::write(record.0.path("trial/record/track.jsonl.zst"), original).unwrap();
        let promises = report["promises"].as_array().unwrap();
        promises.iter().find(|it| it["promise"] == promise).unwrap()["broken"].as_u64().unwrap()
    };
    let everywhere: fn(&mut Value) -> _ = |event| {
        let spell = event.get_mut("spell")?;
        let time = spell["time"].clone();
        put(&mut spell["train"], time)
    };
    let nowhere: fn(&mut Value) -> _ =
        |event| put(&mut event.get_mut("spell")?["train"], json!(null));
    let in_turn: fn(&mut Value) -> _ = |event| {
        let lamp = event.get_mut("lamp")?;
        let gateway = u8::from(lamp["is_lit"] == true);
        put(&mut lamp["gateway"], json!(gateway)).and(put(&mut lamp["at"], json!(0)))
    };
    for (promise, edit) in [
        ("not-missed", everywhere),
        ("fresh", everywhere),
        ("not-invented", nowhere),
        ("no-flicker", in_turn),
    ] {
        assert!(breaks(promise, &edit) > breaks(promise, &|_| None), "{promise}");
    }

    // On a busy machine, lamps may truly blink in each phase that is judged, or be dark throughout it.
    let events = fs::read_to_string(record.0.path("trial/record/events.jsonl")).unwrap();
    let mut events = events.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let calm = events.find(|it| it.get("phase").is_some_and(|it| it["fault"].is_null())).unwrap();
    let blinks = [true, false].map(|is_lit| {
        breaks("no-blink", &|event| {
            if let Some(lamp) = event.get_mut("lamp") {
                (lamp["is_lit"], lamp["at"]) = (json!(is_lit), calm["phase"]["from"].clone());
            }
            put(&mut event.get_mut("spell")?["train"], json!(null))
        })
    });
    assert_eq!(blinks, [0, 1]);
}

#[test]
fn a_placement_may_reach_into_calls() {
    let sandbox = Sandbox::new();
    sandbox.write(
        "model.lus",
        "node Count(a: int) returns (sum: int); var step: int;
         let step = a mod 7; sum = (0 -> pre sum) + step; tel
         node main(a, b: int) returns (x, y: int); let x = Count(a); y = x + b; tel",
    );
    sandbox.write("placement.csv", "signal,controller\na,p\nx/step,q\nx,r\nb,p\ny,p\n");
    let arguments = "--model model.lus --placement placement.csv --rounds 0 --outage 4 --faults 5";
    let report = keeps_every_promise(&sandbox, &format!("{arguments} --only kill-controller"));
    assert_eq!(report["controllers"], 3);
    assert!(checks_of(&report, "stalls") > 0);
}

#[test]
fn a_calm_trial_fails_on_a_restart_and_with_speed_on_a_gap_a_safe_value_or_growth() {
    let sandbox = Sandbox::with_passing_loop();
    let arguments = "--model model.lus --placement placement.csv --standby --calm";
    let report = keeps_every_promise(&sandbox, arguments);
    assert!(checks_of(&report, "no-restart") >= 2 && checks_of(&report, "no-gap") == 0);
    assert!(report["calm"]["peak_memory_bytes"]["recorder"][1].as_u64() > Some(0));
    let record = Surgery(sandbox);
    record.event("vitals", &["no-restart"], |it| put(&mut it["restarts"], json!({"rec-0a": 1})));

    // The last reading and the last values come ten minutes late.
    let delay = |time: u64| time + 600_000_000;
    record.rewrite("events.jsonl", |lines| {
        let line = lines.iter_mut().rfind(|line| line.contains("vitals")).unwrap();
        let mut event: Value = serde_json::from_str(line).unwrap();
        add(&mut event["vitals"]["at"], delay(0));
        add(&mut event["vitals"]["substitutes"], 1);
        add(&mut event["vitals"]["lamp_falls"], 1);
        add(&mut event["vitals"]["memory_bytes"]["recorder"], 1 << 30);
        *line = event.to_string();
        let phase = json!({"phase": {"from": 0, "to": delay(delay(0))}});
        *lines.iter_mut().find(|line| line.contains("phase")).unwrap() = phase.to_string();
    });
    record.rewrite("watch.txt.zst", |lines| {
        let last = lines.iter().rposition(|line| line.contains("value")).unwrap();
        lines.insert(last, format!("@{}", delay(0)));
    });
    assert!(chaos(&record.0, "--check trial").1.is_empty());
    let broken = chaos(&record.0, "--check trial --judge-speed").1;
    assert!(
        broken.ends_with(&["no-gap", "no-substitute", "no-fall", "level"].map(String::from)),
        "{broken:?}"
    );
}

fn heals_are_timed_from_the_record(sandbox: &Sandbox) {
    let read = |file: &str| fs::read_to_string(sandbox.path("trial/record").join(file)).unwrap();
    let about: Value = serde_json::from_str(&read("about.json")).unwrap();
    let outage = read("events.jsonl").lines().find_map(|line| {
        serde_json::from_str::<Value>(line).unwrap().get("outage")?["released"].as_f64()
    });
    let healed = about["began"].as_f64().unwrap() + outage.unwrap() / 1e6;
    let heals = format!("{healed} outage\n{} early\n{} late\n", healed - 1.0, healed + 1e6);
    fs::write(sandbox.path("trial/record/heals.txt"), heals).unwrap();
    let heals = &chaos(sandbox, "--check trial").0["heals"];
    let [moved, under_way] = ["moved_s", "under_way_s"].map(|it| heals[0][it].as_f64().unwrap());
    assert!(0.0 < moved && moved <= under_way, "{heals}");
    assert!(heals[1]["moved_s"].as_f64() > Some(1.0), "{heals}");
    assert_eq!(heals[2], json!({"name": "late", "moved_s": null, "under_way_s": null}));
}

fn stalls_must_be_reported_if_speed_is_judged(sandbox: &Sandbox) {
    let path = sandbox.path("trial/record/watch.txt.zst");
    let text = String::from_utf8(zstd::decode_all(&*fs::read(&path).unwrap()).unwrap()).unwrap();
    let silent: String = text.split_inclusive('\n').filter(|it| !it.contains("event")).collect();
    fs::write(path, zstd::encode_all(silent.as_bytes(), 1).unwrap()).unwrap();
    assert!(chaos(sandbox, "--check trial").1.is_empty());
    assert!(chaos(sandbox, "--check trial --judge-speed").1.contains(&"named".into()));
}
