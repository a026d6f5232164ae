//! `lockstep field`.

use crate::sensors::Sensors;
pub use crate::support::boot_ms;
use crate::support::{eventually, signal, timed};
use crate::{CLEAR, DECLARED, Field, RUN, is_live, is_safe, sandbox};
use rustix::process::Signal;
use serde_json::json;
use std::thread::sleep;
use std::time::Duration;

#[test]
fn scans_come_back_as_saved_outputs_and_a_bad_one_changes_nothing() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "*");
    let first = [field.until(|_| true).remove(0), field.until(|_| true).remove(0)];
    assert!(first.contains(&json!({"stream": "aspect", "value": "Red", "safe": true})));
    assert!(first.contains(&json!({"event": "stale", "stream": "place"})));
    assert_eq!(site.saved("run").unwrap_or(0), 0, "nothing is latched before a first reading");

    eventually("status names a missing input", || {
        site.ok("status --dir run").contains("no driver gives hut a reading of").then_some(())
    });

    field.scan(CLEAR);
    let green = field.until(is_live("Green")).pop().unwrap();
    assert!(green["age_ms"].as_u64().unwrap() <= 500);
    let bad = [
        (r#"{"track": true, "train.speed": 201}"#, "`train.speed`: 201 is outside the range"),
        (r#"{"track": true, "trian.speed": 1}"#, "did you mean `train.speed`?"),
        (r#"{"track": true, "key": true}"#, "`key` is not a field input"),
        (r#"{"track": true, "track": false}"#, "`track` is named twice"),
        (r#"{"track": true, "train.place": null}"#, "`null` is not an integer"),
        (r#"{"track": true"#, "not a JSON object"),
    ];
    for (line, cause) in bad {
        field.scan(line);
        field.await_refusal(cause);
    }
    field.scan("\u{feff}{\"track\": false, \"train\": {\"speed\": 20, \"place\": -1}}\r");
    field.until(is_live(19));
    site.expect(2, "only its driver sets", "set --dir run track true");
    assert!(!site.ok("export --dir run --inputs track").contains("true"));
    site.ok("set --dir run key true");
    field.until(is_live("Red"));

    let Field { process, scans } = field;
    drop(scans);
    let rest = process.expect(2, "refused 6 scans");
    assert!(rest.lines().rev().take(2).all(|line| !line.contains("tick")), "it ends safe");
    site.ok("verify --dir run");
}

#[test]
fn the_medium_wakes_drivers_and_names_only_the_ports_that_have_proofs() {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    let driver = field::Driver::open(&site.path("run")).unwrap();
    let post =
        &driver.catalogues()[0].ports.iter().find(|it| it.controller == "post").unwrap().path;
    let mut chime = cells::chime::Listener::open(&[&post.with_file_name("none"), post]).unwrap();
    for _ in 0..10 {
        eventually("a ring names the port", || {
            let is_rung =
                poll(&mut [PollFd::new(&chime, PollFlags::IN)], Some(&Timespec::default()))
                    == Ok(1);
            chime.rearm();
            (is_rung && chime.news().eq([1])).then_some(())
        });
    }
}

#[test]
fn a_line_is_refused_without_a_true_time_and_one_from_another_clock_is_named() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    crate::await_catalogue(&site, "run");
    let mut command = site.command("field --dir run");
    command.stdin(std::process::Stdio::piped());
    let field = crate::support::Background::spawn(command);
    let write = |time: &str| {
        let line = CLEAR.replace('{', &format!("{{{time}")) + "\n";
        std::io::Write::write_all(&mut field.child.stdin.as_ref().unwrap(), line.as_bytes())
            .unwrap();
    };
    let at = |ms: &dyn std::fmt::Display| format!(r#""@taken_ms": {ms}, "#);
    write(&at(&"5.25"));
    for (time, cause) in [
        (String::new(), "it has no `@taken_ms`: read CLOCK_BOOTTIME before the sensors"),
        (at(&(boot_ms() + 600_000)), "and the clock is only at"),
        (at(&"9".repeat(30)), "999, and the clock is only at"),
        (at(&-1), "is -1, which is no plain number"),
        (at(&"\"7\""), "\"7\", which is no plain number"),
        (at(&5), "is 5, and an earlier line had 5.25"),
        (at(&6).repeat(2), "`@taken_ms` is named twice"),
    ] {
        write(&time);
        eventually(cause, || field.stderr().contains(cause).then_some(()));
    }
    eventually("seconds are not taken for milliseconds", || {
        write(&at(&(6 + boot_ms() / 1_000)));
        field.stderr().contains("ms old when they come").then_some(())
    });
    assert_eq!(site.saved("run").unwrap_or(0), 0);
}

#[test]
fn a_reading_that_a_refused_line_may_have_changed_is_not_renewed() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "");
    let lacks_reading = || site.ok("status --dir run").contains("no driver gives hut a reading of");
    for lost in [
        r#"{"train.speed": 201, "track": true}"#,
        r#"{"train": null}"#,
        r#"{"track": tr"#,
        r#"{"track": {"value": true}}"#,
        r#"{"track": [true]}"#,
        r#"{"trak": true}"#,
    ] {
        field.scan(r#"{"track": false}"#);
        field.scan(r#"{"train": {"speed": 10, "place": 5}}"#);
        site.await_more("run", 25);
        eventually("it is read", || (!lacks_reading()).then_some(()));
        field.scan(lost);
        eventually("the clear track is no longer latched", || lacks_reading().then_some(()));
    }
    field.await_refusal("later lines renew nothing until each input has been named again");
}

#[test]
fn a_doubt_that_ends_while_the_controller_is_paused_is_latched() {
    let site = sandbox("track,true\n");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    let from = field.until(is_live("Green")).pop().unwrap()["tick"].clone();
    site.signal("hut", Signal::STOP);
    field.scan(r#"{"track": true, "train.speed": 201}"#);
    field.await_refusal("201");
    // Far longer than the wait for a silent driver.
    sleep(Duration::from_secs(2));
    [CLEAR, r#"{"last": 0}"#, CLEAR].into_iter().for_each(|line| field.scan(line));
    field.await_refusal("`last`");
    site.signal("hut", Signal::CONT);
    site.await_more("run", 25);
    assert!(site.ok(&format!("export --dir run --inputs track --from {from}")).contains("true"));
}

#[test]
fn a_doubt_lasts_until_the_last_input_has_been_named() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    field.scan(r#"{"train.speed": {"track": true}}"#);
    field.scan(r#"{"train": {"speed": 10, "place": 5}}"#);
    eventually("the clear track is no longer latched", || {
        site.ok("status --dir run").contains("no driver gives hut a reading of").then_some(())
    });
    field.scan(r#"{"track": true}"#);
    field.until(is_live("Red"));
}

/// The track has no safe value, so no break in the watch hides a reading that is renewed.
#[test]
fn a_refused_scan_after_a_silence_renews_no_reading() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    crate::await_catalogue(&site, "run");
    let latched = || site.ok("export --dir run --inputs track").lines().count();
    // It is given the train's speed, or else an empty scan.
    let try_out = |scan: &mut dyn FnMut(Option<u64>)| {
        let mut repeat = |speed: Option<u64>| {
            for _ in 0..20 {
                scan(speed);
                sleep(Duration::from_millis(10));
            }
        };
        repeat(Some(10));
        eventually("the track is latched", || {
            repeat(Some(10));
            let inputs = site.output("export --dir run --inputs track").stdout;
            String::from_utf8(inputs).unwrap().contains("false").then_some(())
        });
        let before = eventually("the track stalls", || {
            let count = latched();
            sleep(Duration::from_secs(1));
            (latched() == count).then_some(count)
        });
        for speed in [Some(201)].into_iter().chain([None; 40]) {
            scan(speed);
            sleep(Duration::from_millis(10));
        }
        assert_eq!(latched(), before);
    };
    let mut driver = field::Driver::open(&site.path("run")).unwrap();
    try_out(&mut move |speed| {
        let mut scan = field::Scan::begin();
        for (name, bits) in
            speed.iter().flat_map(|&it| [("track", 0), ("train.place", 0), ("train.speed", it)])
        {
            scan.set(driver.input(name).unwrap(), bits);
        }
        assert_eq!(driver.write(&scan).is_err(), speed == Some(201));
    });
    let mut command = site.command("field --dir run");
    command.stdin(std::process::Stdio::piped());
    let mut program = crate::support::Background::spawn(command);
    try_out(&mut |speed| {
        let line = timed(&speed.map_or("{}".into(), |it| CLEAR.replace("10", &it.to_string())));
        std::io::Write::write_all(program.child.stdin.as_mut().unwrap(), line.as_bytes()).unwrap();
    });
}

#[test]
fn an_input_has_one_owner_until_that_one_dies() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let (first, second) = (Field::start(&site, "aspect"), Field::start(&site, "place"));
    first.scan(r#"{"track": false}"#);
    first.until(is_live("Green"));
    second.scan(r#"{"train.speed": 1, "train.place": 1, "track": true}"#);
    second.await_refusal("another driver supplies `track`");
    // The refused scan has taken nothing.
    first.scan(r#"{"train.speed": 2, "train.place": 2}"#);
    second.until(is_live(4));
    drop(first);
    second.scan(CLEAR);
    second.until(is_live(15));
}

#[test]
fn no_green_from_before_a_stop_outlasts_its_limit_whatever_is_paused() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let (sensors, lamps) = (Field::start(&site, ""), Field::start(&site, "aspect"));
    for victim in ["hut", "post", "rec-0a rec-0b", "sensors", "lamps"] {
        sensors.scan(CLEAR);
        lamps.until(is_live("Green"));
        let pid = |name| match name {
            "sensors" => sensors.process.pid(),
            "lamps" => lamps.process.pid(),
            node => eventually("the node is up", || site.pid("run", node)),
        };
        let pids = Vec::from_iter(victim.split(' ').map(pid));
        pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
        // Scans pile up behind a paused driver, and none of them may count as new.
        sleep(Duration::from_millis(300));
        sensors.scan(r#"{"track": true}"#);
        let stopped_ms = boot_ms();
        let mut lines = if victim == "lamps" { Vec::new() } else { lamps.until(is_safe) };
        sleep(Duration::from_secs(1));
        pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
        lines.extend(lamps.until(is_live("Red")));
        for green in lines.iter().filter(|line| line["value"] == "Green") {
            // The slack is for the thread that writes the scans.
            assert!(green["until_ms"].as_u64().unwrap() < stopped_ms + 900, "{victim}: {green}");
        }
        let ticks = Vec::from_iter(lines.iter().filter_map(|line| line["tick"].as_u64()));
        assert!(ticks.is_sorted_by(|a, b| a < b));
    }
}

#[test]
fn a_dead_drivers_input_is_substituted_and_shown_as_that() {
    let site = sandbox("track,true\ntrain,0\n");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let (sensors, lamps) = (Field::start(&site, ""), Field::start(&site, "aspect"));
    sensors.scan(CLEAR);
    let green = lamps.until(is_live("Green")).pop().unwrap()["tick"].as_u64().unwrap();
    drop(sensors);
    eventually("the substitutes show", || {
        site.status().filter(|it| {
            it["substituted"] == json!(["track", "train.speed", "train.place"])
                && it["state"] == "degraded"
        })
    });
    site.await_more("run", 10);
    let export =
        format!("export --dir run --inputs --substitutes track --to {}", site.count("run"));
    let trace = site.ok(&export);
    let rows = Vec::from_iter(trace.lines());
    assert_eq!(rows[0], "tick,track,track@substitute");
    assert_eq!(rows[green as usize + 1], format!("{green},false,false"));
    assert!(rows.last().unwrap().ends_with(",true,true"));
    site.ok("stop --dir run");
    assert_eq!(site.ok(&export), trace);
    site.ok("backup --dir run --out copy");
    assert_eq!(site.ok(&export.replace("run", "copy")), trace);
    site.ok("verify --dir run");
}

#[test]
fn a_driver_outlasts_its_run_and_a_resumed_run_keeps_its_field() {
    let site = sandbox("");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    site.ok("stop --dir run");
    run.expect(0, "");
    field.until(is_safe);
    let _run = site.spawn(RUN);
    field.until(is_live("Green"));
    field.scan(r#"{"track": true}"#);
    field.until(is_live("Red"));
}

#[test]
fn wrong_declarations_are_refused_with_their_cause() {
    let site = sandbox("");
    site.expect(2, "no input `trak`; did you mean `track`?", &format!("{RUN} --field trak"));
    site.expect(2, "cannot be used with", &format!("{RUN} --field track --inputs safe.csv"));
    site.expect(2, "no controllers have been started", "field --dir nowhere");
    let files = [
        ("aspect,Amber", "safe.csv:2: `aspect`: `Amber` is not one of Red, Green"),
        ("aspekt,Red", "safe.csv:2: the model has no input or output `aspekt`"),
        ("track,true\ntrack,false", "safe.csv:3: `track` has another value on line 2"),
        ("train,-1", "`train.speed`: -1 is outside the range"),
        ("track,", "the value is empty"),
    ];
    for (rows, cause) in files {
        site.write("safe.csv", &format!("signal,value\n{rows}\n"));
        site.expect(2, cause, "plan model.lus --placement placement.csv --safe safe.csv");
    }
    site.write("safe.csv", "aspect,Red\nsignal,value\ntrack,true\n");
    site.expect(2, "safe.csv:1: this row is above the header", &format!("{RUN} --safe safe.csv"));
    site.write("safe.csv", "signal;value\ntrain.place;1.200\n");
    site.expect(2, "may separate thousands", &format!("{RUN} --safe safe.csv"));
    site.write(
        "safe.csv",
        "\u{feff}Safe values\r\nValue;Signal\r\n red ;aspect\r\n\r\nTRUE;track\r\n",
    );
    site.ok("plan model.lus --placement placement.csv --safe safe.csv --max-age-ms 400");
}

#[test]
fn ports_that_are_deleted_invent_no_train_while_the_host_waits_for_a_paused_driver() {
    let site = sandbox("track,true\ntrain,0\n");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    let (lamps, paused) = (Field::start(&site, "aspect"), Field::start(&site, "place"));
    let sound = Sensors::start(&site, "track");
    paused.scan(r#"{"train.speed": 1, "train.place": 1}"#);
    paused.until(is_live(2));
    let green = lamps.until(is_live("Green")).pop().unwrap();
    signal(paused.process.pid(), Signal::STOP);
    let catalogue = std::fs::read(site.path("run/field.json")).unwrap();
    let catalogue: field::catalogue::Catalogue = serde_json::from_slice(&catalogue).unwrap();
    std::fs::remove_file(&catalogue.ports[0].path).unwrap();
    site.signal("rec-0a", Signal::KILL);
    eventually("it makes new ports", || run.stderr().contains("ports were deleted").then_some(()));
    site.await_more("run", 50);
    let export = format!("export --dir run --inputs track --from {}", green["tick"]);
    sound.assert_invented_no_train(&site.ok(&export));
}
