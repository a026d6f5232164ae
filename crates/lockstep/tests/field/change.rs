//! What a change of plan does to the field.

use crate::sensors::Sensors;
use crate::support::{Sandbox, eventually};
use crate::{CLEAR, DECLARED, Field, MODEL, RUN, is_live, is_safe, sandbox};
use rustix::process::Signal;
use std::thread::sleep;
use std::time::Duration;

const CHANGE: &str = "change --dir run model.lus --placement placement.csv --yes";

fn rewrite(site: &Sandbox, edits: &[(&str, &str)]) {
    let edit = |text: String, (old, new): &(&str, &str)| text.replace(old, new);
    let placement = std::fs::read_to_string(site.path("placement.csv")).unwrap();
    site.write("placement.csv", &edits.iter().fold(placement, edit));
    site.write("model.lus", &edits.iter().fold(MODEL.into(), edit));
}

#[test]
fn an_input_leaves_the_field_only_when_that_is_asked_for() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    site.ok(&format!("{CHANGE} --field key"));
    eventually("the new plan runs", || {
        site.ok("status --dir run").contains("a reading of key").then_some(())
    });
    field.scan(r#"{"key": false, "track": true}"#);
    field.until(is_live("Red"));
    site.expect(2, "only its driver sets", "set --dir run track false");

    let part = format!("{CHANGE} --no-field train.speed");
    site.expect(2, "`train.speed` was declared by `train`", &part);
    site.write("safe.csv", "signal,value\ntrack,true\n");
    let lossy = CHANGE.replace("--yes", "--safe safe.csv");
    site.expect(2, "takes the safe value from 1 signal, `aspect` first", &lossy);
    site.expect(2, "would fall to a safe value", &format!("{CHANGE} --max-age-ms 20"));
    site.ok(&format!("{CHANGE} --no-field key --unprotect key"));
    site.ok("set --dir run key true");
    rewrite(&site, &[("track", "circuit")]);
    site.write("carry.csv", "signal,from\ncircuit,track\n");
    let renaming = format!("{CHANGE} --carry carry.csv");
    site.expect(2, "no longer has the field input `track`", &renaming);
}

#[test]
fn a_change_substitutes_nothing_and_keeps_a_train_that_passes_while_no_plan_runs() {
    for standby in ["", "--standby"] {
        let site = sandbox("track,true\ntrain,0\n");
        let start = format!("{RUN} {DECLARED} {standby}");
        let run = site.spawn(&start);
        let (sensors, lamps) = (Sensors::start(&site, "*"), Field::start(&site, "aspect"));
        let green = lamps.until(is_live("Green")).pop().unwrap();
        for comment in ["let -- one", "let -- two"] {
            rewrite(&site, &[("let", comment)]);
            site.ok(CHANGE);
            site.await_more("run", 10);
        }
        site.ok("stop --dir run");
        run.expect(0, "");
        let export = format!("export --dir run --inputs track --from {}", green["tick"]);
        let tracks = site.ok(&export);

        sensors.see_train();
        sleep(Duration::from_millis(1_500));
        let _run = site.spawn(&start);
        site.await_more("run", 20);
        let is_latched = || site.ok(&export)[tracks.len()..].contains("true");
        eventually("the train is latched", || is_latched().then_some(()));
        sensors.assert_invented_no_train(&tracks);
    }
}

#[test]
fn a_driver_goes_on_with_new_constructors_wider_ranges_and_without_dropped_signals() {
    let site = sandbox("");
    let _run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "*");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    let wider = [
        ("Red, Green", "Yellow, Green, Red"),
        ("[0, 200]", "[0, 500]"),
        ("else Green", "else if train.speed > 200 then Yellow else Green"),
    ];
    rewrite(&site, &wider);
    let first: u64 = site.ok(CHANGE).trim().parse().unwrap();
    let is_new = |line: &serde_json::Value| line["tick"].as_u64() >= Some(first);
    let shown = field.until(|line| is_new(line) && line["stream"] == "aspect").pop().unwrap();
    assert_eq!(shown["value"], "Green");
    field.scan(r#"{"train.speed": 300}"#);
    field.until(is_live("Yellow"));

    // The stream `place` and the input `train.place` go, and values must be younger.
    site.write(
        "model.lus",
        "type Aspect = enum { Green, Red }; type Train = struct { speed: int };
         node main(track: bool; train: Train; key: bool) returns (aspect: Aspect);
         let aspect = if track or key or train.speed > 10 then Red else Green; tel",
    );
    site.write("placement.csv", "signal,controller\ntrack,hut\ntrain,hut\nkey,post\naspect,post\n");
    site.ok(&format!("{CHANGE} --max-age-ms 400"));
    field.await_refusal("no longer have `train.place`");
    field.await_refusal("no longer have `place`");
    field.until(is_live("Red"));
    field.scan(CLEAR);
    let green = field.until(is_live("Green")).pop().unwrap();
    let left = green["until_ms"].as_u64().unwrap().saturating_sub(crate::lines::boot_ms());
    assert!(left + green["age_ms"].as_u64().unwrap() <= 402, "{green}");
    site.ok("stop --dir run");
    assert_eq!(field.until(is_safe).pop().unwrap()["value"], "Red");
}

#[test]
fn a_rust_drivers_bits_keep_their_meaning() {
    const REVERSE: u64 = 1;
    let model = |lies: &str| {
        format!(
            "type Lie = enum {{ {lies} }};
             node main(lie: Lie) returns (shown: Lie); let shown = lie; tel"
        )
    };
    let site = Sandbox::new();
    site.write("model.lus", &model("Normal, Reverse"));
    site.write("placement.csv", "signal,controller\nlie,hut\nshown,hut\n");
    let _run = site.spawn(&format!("{RUN} --field lie"));
    let mut driver = eventually("the run starts", || field::Driver::open(&site.path("run")).ok());
    let (lie, shown) = (driver.input("lie").unwrap(), driver.listen("shown").unwrap());
    let mut drive_to = |first: u64| {
        eventually("a value is shown", || {
            let mut scan = field::Scan::begin();
            scan.set(lie, REVERSE);
            driver.write(&scan).and_then(|()| driver.sample()).unwrap();
            let field::Output::Live { tick, bits, .. } = driver.output(shown) else { return None };
            assert_eq!(bits, REVERSE);
            (tick >= first).then_some(())
        })
    };
    drive_to(0);
    site.write("model.lus", &model("Moving, Normal, Reverse"));
    let mut change = site.spawn(CHANGE);
    while change.child.try_wait().unwrap().is_none() {
        drive_to(0);
    }
    drive_to(change.expect(0, "").trim().parse::<u64>().unwrap() + 5);
    let latched = site.ok("export --dir run --inputs");
    assert!(latched.lines().skip(1).all(|row| row.ends_with("Reverse")), "{latched}");
}

#[test]
fn a_confirmed_set_outlives_a_change_and_a_backup_while_its_safe_value_stands_in() {
    let site = sandbox("key,false\ntrack,false\ntrain,0\n");
    let _run = site.start("model.lus --placement placement.csv --safe safe.csv --no-field *");
    site.ok("set --dir run key true");
    let await_key = |dir: &str, last: &str| {
        site.await_more(dir, 10);
        eventually(&format!("`key` in {dir} ends with {last}"), || {
            let inputs = site.ok(&format!("export --dir {dir} --inputs --substitutes key"));
            inputs.trim_end().ends_with(last).then_some(())
        })
    };
    ["feed-0", "feed-1"].into_iter().for_each(|feeder| site.signal(feeder, Signal::STOP));
    await_key("run", "false,true");
    site.ok("backup --dir run --out copy");
    site.ok(CHANGE);
    await_key("run", "true,false");
    let _restored = site.spawn("run model.lus --placement placement.csv --dir copy");
    await_key("copy", "true,false");
}

/// Waits for more ticks, and gives the last that `track` has latched, with whether it was substituted.
fn last_of_track(site: &Sandbox, dir: &str) -> String {
    site.await_more(dir, 5);
    let inputs = site.ok(&format!("export --dir {dir} --inputs --substitutes track"));
    inputs.lines().last().unwrap().split_once(',').unwrap().1.into()
}

#[test]
fn a_track_that_leaves_the_field_stays_occupied_whether_it_was_read_or_substituted() {
    for is_read in [true, false] {
        let site = sandbox(if is_read { "" } else { "track,true\ntrain,0\n" });
        let _run = site.spawn(&format!("{RUN} {DECLARED}"));
        let field = Field::start(&site, "aspect");
        field.scan(CLEAR);
        field.until(is_live("Green"));
        let field = is_read.then_some(field).inspect(|it| it.scan(r#"{"track": true}"#));
        let occupied = format!("true,{}", !is_read);
        eventually("it is occupied", || (last_of_track(&site, "run") == occupied).then_some(()));
        site.ok("backup --dir run --out copy");
        let leave = "--no-field track --no-field train --no-safe t* --safe lamp.csv";
        site.write("lamp.csv", "signal,value\naspect,Red\n");
        site.ok(&format!("{CHANGE} {leave} --unprotect t*"));
        drop(field);
        assert_eq!(last_of_track(&site, "run"), "true,false");

        let restore = format!("run model.lus --placement placement.csv --dir copy {leave}");
        let restored = site.spawn(&restore);
        assert_eq!(last_of_track(&site, "copy"), "true,false");
        drop(restored);
        let _resumed = site.spawn(&restore);
        assert_eq!(last_of_track(&site, "copy"), "true,false");
    }
}

#[test]
fn no_input_leaves_the_field_by_a_rename_or_at_a_resume() {
    let site = sandbox("train,0\n");
    let run = site.spawn(&format!("{RUN} {DECLARED}"));
    let field = Field::start(&site, "aspect");
    field.scan(CLEAR);
    field.until(is_live("Green"));
    rewrite(&site, &[("track", "circuit")]);
    site.write("carry.csv", "signal,from\ncircuit,track\n");
    let renaming = "change --dir run model.lus --placement placement.csv --carry carry.csv";
    site.expect(2, "`circuit` is the field input `track`", &format!("{renaming} --field train"));
    site.ok(&format!("{renaming} --field circuit"));
    site.ok(&format!("{renaming} --no-field track"));

    drop(run);
    rewrite(&site, &[("circuit", "track")]);
    site.expect(2, "with `change --no-field track`", &format!("{RUN} --no-field track"));
}

#[test]
fn a_lamp_that_is_at_its_safe_value_is_told_of_a_new_one() {
    let site = Sandbox::new();
    site.write(
        "model.lus",
        "type Aspect = enum { Red, Dark, Green };
        node main(track: bool) returns (aspect: Aspect); let aspect = if track then Red else Green; tel",
    );
    site.write("placement.csv", "signal,controller\ntrack,hut\naspect,hut\n");
    let mut lamp = None;
    for safe in ["Dark", "Red"] {
        site.write("safe.csv", &format!("signal,value\naspect,{safe}\n"));
        let run = site.spawn(&format!("{} --field track --safe safe.csv", crate::RUN));
        let lamp = lamp.get_or_insert_with(|| Field::start(&site, "aspect"));
        lamp.until(|line| crate::is_safe(line) && line["value"] == safe);
        drop(run);
    }
}
