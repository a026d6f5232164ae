//! Safe values across renames and restores.

use crate::support::{Sandbox, eventually};
use crate::{await_more, column};
use rustix::process::Signal;

#[test]
fn a_rename_gives_no_input_or_lamp_another_safe_value() {
    let site = Sandbox::new();
    let write = |input: &str, lamp: &str, logic: &str| {
        let head = format!("node m(in_busy, {input}: bool) returns (out_stop, {lamp}: bool);");
        site.write(
            "m.lus",
            &format!("{head} let out_stop = in_busy; {lamp} = {input} {logic}; tel"),
        );
        site.write("carry.csv", &format!("signal,from\n{input},in_free\n"));
    };
    let safe =
        |rows: &str| site.write("safe.csv", &format!("signal,value\n{}", rows.replace(' ', "\n")));
    write("in_free", "out_go", "");
    safe("*,true in_free,false out_go,false");
    let _run = site.start("m.lus --controllers 1 --field in_* --safe safe.csv");
    let change = "change --dir run m.lus --controllers 1 --carry carry.csv --safe safe.csv";

    write("in_clear", "out_go", "");
    let fewer = "--no-safe in_clear --no-safe out_stop";
    for (rows, options) in [("*,true out_go,false", ""), ("in_busy,true out_go,false", fewer)] {
        safe(rows);
        site.expect(
            2,
            "`in_clear` takes the place of `in_free`, whose safe value is false",
            &format!("{change} {options}"),
        );
    }
    safe("*,true in_clear,false out_go,false");
    site.ok(change);

    for logic in ["", "and not in_busy"] {
        write("in_free", "out_green", logic);
        safe("*,true in_free,false");
        site.expect(2, "the place of `out_go`, whose safe value is false", change);
        safe("*,true in_free,false out_green,false");
        site.ok(change);
    }
    write("in_free", "out_go", "");
    safe("*,true");
    site.ok(change);
}

#[test]
fn a_constructor_that_the_field_knows_does_not_leave_its_name_to_another() {
    for declared in ["--field track", "--safe safe.csv"] {
        let site = Sandbox::new();
        let write = |[stop, go]: [&str; 2], [old_stop, old_go]: [&str; 2]| {
            let node = "node m(track, key: T) returns (lamp: T); let lamp = key; tel";
            site.write("m.lus", &format!("type T = enum {{ {stop}, {go} }}; {node}"));
            site.write("carry.csv", &format!("signal,from\n{stop},{old_stop}\n{go},{old_go}\n"));
            site.write("safe.csv", &format!("signal,value\nlamp,{stop}\n"));
        };
        write(["Off", "On"], ["Off", "On"]);
        let _run = site.start(&format!("m.lus --controllers 1 {declared}"));
        let change = "change --dir run m.lus --controllers 1 --carry carry.csv --yes";
        for names in [["On", "Off"], ["Down", "OFF"]] {
            write(names, ["Off", "On"]);
            site.expect(2, "`Off` would mean another constructor", change);
        }
        write(["Down", "Off"], ["Off", "On"]);
        site.write("carry.csv", "signal,from\nOff,On\n");
        site.expect(2, "`Off` would mean another constructor", change);
        for [new, old] in [[["Down", "Up"], ["Off", "On"]], [["On", "Off"], ["Down", "Up"]]] {
            write(new, old);
            site.ok(&format!("{change} {declared}"));
        }
    }
}

#[test]
fn a_restore_holds_what_was_set_and_not_the_substitute_of_an_earlier_start() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(limit: int; on: bool) returns (y: int); let y = limit; tel");
    site.write("first.csv", "signal,value\nlimit,30\n");
    site.write("second.csv", "signal,value\non,false\n");
    let plan = "m.lus --controllers 1";
    let last = |dir| {
        let saved = site.ok(&format!("export --dir {dir}"));
        let values = column(&saved, "y");
        (values.len(), values.last().unwrap().to_string())
    };
    let mut run = site.start(&format!("{plan} --no-restart --no-field * --safe first.csv"));
    site.ok("set --dir run limit 80");
    let status = eventually("there is a status", || site.status());
    let feeder = status["nodes"].as_array().unwrap().iter().find(|it| it["role"] == "feeder");
    site.signal(feeder.unwrap()["name"].as_str().unwrap(), Signal::KILL);
    eventually("the safe value is latched", || (last("run").1 == "30").then_some(()));
    site.ok("stop --dir run");
    assert_eq!(run.exit_code(), Some(0));

    site.ok(&format!(
        "run {plan} --dir run --no-safe limit --safe second.csv --ticks {}",
        last("run").0
    ));
    site.ok("backup --dir run --out copy");
    let _restored = site.spawn(&format!("run {plan} --dir copy"));
    await_more(&site, "copy", "y", 5);
    assert_eq!(last("copy").1, "80");
}
