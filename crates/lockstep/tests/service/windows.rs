//! A window of ticks or of times is given whole, or refused.

use crate::{RUN, await_more, column, site};

#[test]
fn a_window_neither_moves_nor_has_holes_where_a_stream_has_ended_or_is_pruned() {
    let site = site();
    site.output(&format!("run {RUN} --dir run --ticks 80"));
    let stored = site.ok("export --dir run sum");
    let times = |side, name| {
        let trace = site.ok(&format!("export --dir run {side} {name} --times"));
        let cells = column(&trace, &format!("{name}@ms"));
        Vec::from_iter(cells.into_iter().map(|it| it.parse::<i64>().unwrap()))
    };
    let (sums, broken, steps) = (times("", "sum"), times("", "broken"), times("--inputs", "step"));
    let at = |ms| jiff::Timestamp::from_millisecond(ms).unwrap();
    // `broken` ends at tick 20, so its times say nothing of later ticks.
    let after = sums[70].max(broken[19] + 1);
    let late = site.ok(&format!("export --dir run broken sum --from {}", at(after)));
    let first = sums.partition_point(|&it| it < after);
    assert_eq!(column(&late, "sum"), column(&stored, "sum")[first..]);

    // No stream of a backup goes on.
    site.ok("backup --dir run --out copy");
    let all = site.ok(&format!("export --dir copy broken sum --to {}", at(after + 600_000)));
    assert_eq!(column(&all, "sum"), column(&stored, "sum"));

    site.ok("prune --dir run --before 60");
    for command in ["export", "replay", "watch"] {
        site.expect(
            2,
            "below 60 are gone",
            &format!("{command} --dir run sum --from {}", at(sums[0] - 1)),
        );
    }
    for command in ["export", "watch"] {
        site.expect(2, "tick 49 is gone", &format!("{command} --dir run sum --to 50"));
    }
    let by_input = site.ok(&format!("replay --dir run step sum --from {}", at(steps[0] - 60_000)));
    assert_eq!(column(&by_input, "sum"), column(&stored, "sum"));
    let all = site.ok("export --dir run");
    assert_eq!(column(&all, "sum"), column(&stored, "sum")[60..]);
}

#[test]
fn a_cursor_has_lost_nothing_of_a_stream_that_ended_before_changes_and_a_prune() {
    let site = site();
    let write = |step| {
        let equations =
            format!("n = 0 -> pre n + {step}; early = 1 div (if n >= 5 then 0 else 1);");
        site.write(
            "m.lus",
            &format!("node m(x: int) returns (early, n: int); let {equations} tel"),
        );
    };
    write(1);
    let mut run = site.start("m.lus --controllers 1");
    let mut last = String::new();
    for step in [2, 3] {
        await_more(&site, "run", "n", 10);
        write(step);
        last = site.migrate("change --dir run m.lus --controllers 1 --yes");
    }
    await_more(&site, "run", "n", 10);
    site.ok("stop --dir run");
    run.exit_code();
    site.ok("watch --dir run --cursor cursor");
    site.ok(&format!("prune --dir run --before {}", last.trim()));
    site.ok("watch --dir run --cursor cursor");
}

#[test]
fn a_cursor_has_lost_nothing_of_a_stream_that_a_change_took_up_again_at_the_floor_unless_it_had_ticks_to_read()
 {
    let site = site();
    let write = |early| {
        let equations = format!("n = 0 -> pre n + 1; early = {early};");
        site.write(
            "m.lus",
            &format!("node m(x: int) returns (early, n: int); let {equations} tel"),
        );
    };
    let change = || {
        await_more(&site, "run", "n", 10);
        site.ok("change --dir run m.lus --controllers 1 --yes").trim().parse::<u64>().unwrap()
    };
    write("1 div (if n >= 5 then 0 else 1)");
    let run = site.start("m.lus --controllers 1");
    await_more(&site, "run", "n", 10);
    site.ok("watch --dir run early --cursor whole");
    site.ok("watch --dir run early --cursor part --to 4");
    write("n");
    let tick = change();
    site.ok("stop --dir run");
    run.expect(0, "");
    let _run = site.start("m.lus --controllers 1");
    await_more(&site, "run", "n", 10);
    site.set_floor(tick);
    change();
    let watch = format!("watch --dir run early --to {} --cursor", tick + 1);
    let rest = site.ok(&format!("{watch} whole"));
    assert!(rest.ends_with(&format!("early {tick} {tick}\n")), "{rest}");
    site.expect(2, "tick 4 is gone", &format!("{watch} part"));
}

#[test]
fn a_time_does_not_count_by_a_stream_that_was_stalled_then() {
    let site = site();
    site.write("m.lus", "node m(w, e: int) returns (west, east: int); let west = w; east = e; tel");
    site.write("m.csv", "signal,controller\nw,W\nwest,W\ne,E\neast,E\n");
    let _run = site.start("m.lus --placement m.csv");
    await_more(&site, "run", "west", 5);
    site.signal("W", rustix::process::Signal::STOP);
    let paused = await_more(&site, "run", "east", 150) as usize;
    let times = site.ok("export --dir run east --times");
    let times =
        Vec::from_iter(column(&times, "east@ms").iter().map(|it| it.parse::<i64>().unwrap()));
    let [from, to] =
        [70, 140].map(|it| jiff::Timestamp::from_millisecond(times[paused + it]).unwrap());
    let ticks = |command: &str, to: &dyn std::fmt::Display| {
        let trace = site.ok(&format!("{command} --dir run --from {from} --to {to}"));
        Vec::from_iter(column(&trace, "tick").iter().map(|it| it.to_string()))
    };
    // Each recorder has its own times, so a window's very ends vary.
    let middle = (paused + 105).to_string();
    for when in ["while it is stalled", "afterwards"] {
        for command in ["export", "export west east", "replay"] {
            assert!(ticks(command, &to).contains(&middle), "{command}, {when}");
            assert!(ticks(command, &"2099-01-01T00:00:00Z").contains(&middle), "{command}, {when}");
        }
        site.signal("W", rustix::process::Signal::CONT);
        await_more(&site, "run", "west", 5);
    }
    assert_eq!(site.ok("export --dir run --from 2099-01-01T00:00:00Z"), "tick,west,east\n");
}

#[test]
fn a_time_in_an_outage_does_not_count_by_a_stream_that_has_stayed_down() {
    let site = site();
    site.write("m.lus", "node m(w, e: int) returns (west, east: int); let west = w; east = e; tel");
    site.write("m.csv", "signal,controller\nw,W\nwest,W\ne,E\neast,E\n");
    let _run = site.start("m.lus --placement m.csv");
    ["west", "east"].iter().for_each(|it| _ = await_more(&site, "run", it, 5));
    ["W", "E"].iter().for_each(|it| site.signal(it, rustix::process::Signal::STOP));
    std::thread::sleep(std::time::Duration::from_millis(2 * deploy::events::STALL_MS));
    let [west, east] = ["west", "east"].map(|name| {
        let trace = site.ok(&format!("export --dir run {name} --times"));
        let times = column(&trace, &format!("{name}@ms"));
        Vec::from_iter(times.iter().map(|it| it.parse::<i64>().unwrap()))
    });
    let last = west.iter().chain(&east).max().unwrap();
    // Each recorder has its own time for a tick, and another may answer the next question.
    let time = jiff::Timestamp::from_millisecond(last + 250).unwrap();
    site.signal("E", rustix::process::Signal::CONT);
    await_more(&site, "run", "east", 20);
    for command in ["export", "export west east", "export east west", "replay"] {
        let [since, until] =
            ["from", "to"].map(|end| site.ok(&format!("{command} --dir run --{end} {time}")));
        let first = column(&since, "tick").first().map(|it| it.parse().unwrap());
        assert_eq!(first, Some(east.len()), "{command}");
        assert_eq!(column(&until, "tick").len(), east.len(), "{command}");
    }
}
