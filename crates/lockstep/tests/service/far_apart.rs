//! What is read, kept and tied at its own region's tick, after an outage has left `west` far behind `east`.

use crate::support::{Sandbox, eventually};
use crate::{await_more, column};
use deploy::api::Action;

const LEAD: u64 = 400;

/// Writes a model that has `west` and `east` and their inputs, and gives its arguments. The signals with `west` in
/// their names are on one controller, and all others on another.
fn model(site: &Sandbox, name: &str, [inputs, streams, locals]: [&str; 3], body: &str) -> String {
    let header = format!(
        "node main(west_in, east_in: bool{inputs}) returns (west, east: int{streams}); {locals}"
    );
    site.write(&format!("{name}.lus"), &format!("{header}\nlet\n{body}\ntel\n"));
    let words = header.split(|it: char| !it.is_alphanumeric() && it != '_');
    let signals = words.filter(|it| !"node main returns var int bool ".contains(&format!("{it} ")));
    let row = |it: &str| format!("{it},{}\n", if it.contains("west") { "west" } else { "east" });
    let rows = String::from_iter(signals.map(row));
    site.write(&format!("{name}.csv"), &format!("signal,controller\n{rows}"));
    format!("{name}.lus --placement {name}.csv")
}

const WEST: &str = "west = if west_in then 1 else 0;";
const EAST: &str = "east = if east_in then 1 else 0;";

fn outage(site: &Sandbox, ticks: u64) {
    site.order("run", Action::Pause, "west");
    await_more(site, "run", "east", ticks);
    site.order("run", Action::Resume, "west");
}

fn change(site: &Sandbox, model: &str) -> String {
    site.stderr(0, &format!("change --dir run {model} --yes"))
}

fn first_tick(site: &Sandbox, name: &str) -> u64 {
    deploy::Cluster::open(&site.path("run")).unwrap().past.first_tick_of(name)
}

/// From the stream's first tick under the present model.
fn assert_counts_ticks(site: &Sandbox, stream: &str) {
    await_more(site, "run", stream, 10);
    let from = first_tick(site, stream);
    let saved = site.ok(&format!("export --dir run {stream} --from {from} --to {}", from + 5));
    assert_eq!(column(&saved, stream), Vec::from_iter((from..from + 5).map(|it| it.to_string())));
}

#[test]
fn a_counter_that_no_stream_reads_keeps_its_ticks_through_changes() {
    let site = Sandbox::new();
    let [shown, hidden] = [("shown", "age"), ("hidden", "0")].map(|(name, value)| {
        let body =
            format!("{WEST} age = 0 -> pre age + 1; east = if east_in then -1 else {value};");
        model(&site, name, ["", "", "var age: int;"], &body)
    });
    let _run = site.start(&shown);
    outage(&site, 3 * LEAD / 2);
    [&hidden, &hidden, &shown].into_iter().for_each(|it| _ = change(&site, it));
    assert_counts_ticks(&site, "east");

    // Without `east`, no column is as far as the counter.
    site.write("alone.csv", "signal,controller\nwest,west\nwest_in,west\nage,west\n");
    let [hidden, shown] = [("alone", "0"), ("joined", "age")].map(|(name, value)| {
        let text = format!(
            "node main(west_in: bool) returns (west: int); var age: int;
             let age = 0 -> pre age + 1; west = if west_in then 1 else {value}; tel"
        );
        site.write(&format!("{name}.lus"), &text);
        format!("{name}.lus --placement alone.csv")
    });
    [&hidden, &hidden].into_iter().for_each(|it| _ = change(&site, it));
    eventually("the station has come to the counter's tick", || {
        let outcome = site.output(&format!("change --dir run {shown} --yes"));
        let said = String::from_utf8_lossy(&outcome.stderr);
        let is_refused = outcome.status.code() == Some(2) && said.contains("or wait");
        assert!(is_refused || outcome.status.success(), "{said}");
        (!is_refused).then_some(())
    });
    assert_counts_ticks(&site, "west");
    let replayed = site.ok("replay --dir run age");
    assert_eq!(column(&replayed, "age"), column(&replayed, "tick"));
    site.ok("verify --dir run");
}

#[test]
fn a_new_flag_and_a_new_sensor_begin_at_their_scans_tick_and_no_restore_ties_what_is_apart() {
    let site = Sandbox::new();
    let old = model(&site, "old", ["", "", ""], &format!("{WEST} {EAST}"));
    let body = format!("{WEST} {EAST} fault = not sound; lamp = not gate_in;");
    let new = model(&site, "new", ["; sound, gate_in: bool", "; fault, lamp: bool", ""], &body);
    site.write("safe.csv", "signal,value\nwest_in,true\neast_in,true\n");
    let _run = site.start(&format!("{old} --field west_in --field east_in --safe safe.csv"));
    outage(&site, LEAD);

    site.ok("backup --dir run --out copy");
    site.write("one.csv", "signal,controller\nwest,one\nwest_in,one\neast,one\neast_in,one\n");
    let restore = site.spawn("run old.lus --placement one.csv --dir copy");
    restore.expect(2, "s ahead of `west_in`, and would stand still");

    site.write(
        "safe.csv",
        "signal,value,valid\nwest_in,true,\neast_in,true,sound\ngate_in,true,\n",
    );
    change(&site, &format!("{new} --field gate_in --safe safe.csv"));
    let east = first_tick(&site, "east_in");
    assert!(east > first_tick(&site, "west_in"));
    assert_eq!(["sound", "fault", "gate_in", "lamp"].map(|it| first_tick(&site, it)), [east; 4]);
}

#[test]
fn a_resume_makes_no_flag_of_an_input_that_is_far_behind() {
    let site = Sandbox::new();
    let body = format!("west = if west_in and sound then 1 else 0; {EAST}");
    let model = model(&site, "model", ["; sound: bool", "", ""], &body);
    let mut run = site.start(&model);
    outage(&site, LEAD);
    site.ok("stop --dir run");
    run.exit_code();
    site.write("safe.csv", "signal,value,valid\neast_in,true,sound\n");
    let resume = site.spawn(&format!("run {model} --field east_in --safe safe.csv --dir run"));
    resume.expect(2, "s ahead of `sound`");
}

#[test]
fn a_dry_run_judges_the_present_state_of_the_station_that_is_ahead() {
    let site = Sandbox::new();
    let with = |name, property: &str| {
        let body = format!(
            "locked = east_in or (false -> pre locked); east = if locked then age else 0;
             age = 0 -> pre age + 1; west_age = 0 -> pre west_age + 1;
             west = if west_in then west_age else 0;\n--%PROPERTY {property};"
        );
        model(&site, name, ["", "", "var locked: bool; age, west_age: int;"], &body)
    };
    let _run = site.start(&with("old", "age >= 0"));
    outage(&site, LEAD);
    ["true", "false"].iter().for_each(|it| _ = site.ok(&format!("set --dir run east_in {it}")));
    await_more(&site, "run", "east", 20);
    site.expect(0, "2 different ticks", &format!("change --dir run {}", with("sound", "locked")));
    let unsound = with("unsound", "not locked");
    site.expect(2, "breaks a property", &format!("change --dir run {unsound}"));
    // These are compared at the one tick to which the change would bring them.
    let joined = with("joined", "locked and age = west_age");
    site.expect(0, "will be slowed", &format!("change --dir run {joined}"));
}

#[test]
fn replay_changes_a_constant_at_the_tick_of_the_regions_that_read_it() {
    let site = Sandbox::new();
    let [old, new] = [("old", 80), ("new", 40)].map(|(name, limit)| {
        let body = format!(
            "limit = {limit}; twice = 2 * limit; common = {limit}; same = 7;
             west = if west_in then common else same; east = if east_in then twice else common + same;"
        );
        model(&site, name, ["", "", "var limit, twice, common, same: int;"], &body)
    });
    let _run = site.start(&old);
    outage(&site, LEAD);
    change(&site, &new);
    await_more(&site, "run", "east", 10);
    let [west, east] = ["west", "east"].map(|it| first_tick(&site, it) as usize);
    let replayed = site.ok("replay --dir run");
    let around =
        |name| [west - 1, west, east - 1, east].map(|it| column(&replayed, name).remove(it));
    assert_eq!(around("limit"), ["80", "80", "80", "40"]);
    assert_eq!(around("twice"), ["160", "160", "160", "80"]);
    assert_eq!(around("common"), ["80", "", "", "40"]);
    assert_eq!(around("same"), ["7"; 4]);
}

#[test]
fn a_dropped_station_that_was_behind_keeps_its_last_ticks_until_they_are_old() {
    const KEEP: u64 = 300;
    let site = Sandbox::new();
    let both = model(&site, "both", ["", "", ""], &format!("{WEST} {EAST}"));
    site.write(
        "alone.lus",
        &format!("node main(east_in: bool) returns (east: int); let {EAST} tel"),
    );
    site.write("alone.csv", "signal,controller\neast,east\neast_in,east\n");
    let _run = site.start(&format!("{both} --keep 6s"));
    outage(&site, 2 * LEAD);
    change(&site, "alone.lus --placement alone.csv");
    let [west, east] = ["west", "east"].map(|it| first_tick(&site, it));
    site.await_floor("run", west - 1);
    let since = await_more(&site, "run", "east", 0) - east;
    assert!(since >= KEEP, "the last ticks of `west` were dropped after {since} ticks");
}

#[test]
fn a_rename_is_proved_at_each_stations_own_tick_and_no_limit_may_end_a_station_at_once() {
    let site = Sandbox::new();
    let named = |name: &str, order: [&str; 2]| {
        let station = "#_@ = 0 -> pre #_@ + 1; # = if #_in or #_held_@ then #_@ else 0;\n";
        let lock = "#_held_@ = #_in or (false -> pre #_held_@);\n";
        let body = ["west", "east"].map(|it| station.replace('#', it)).concat()
            + &order.map(|it| lock.replace('#', it)).concat();
        let locals = "var west_@, east_@: int; west_held_@, east_held_@: bool;".replace('@', name);
        model(&site, name, ["", "", &locals], &body.replace('@', name))
    };
    let old = named("count", ["west", "east"]);
    let _run = site.start(&old);
    outage(&site, LEAD);
    let limit = await_more(&site, "run", "east", 0);
    let limited = site.output(&format!("change --dir run {old} --ticks {limit} --yes"));
    let said = String::from_utf8_lossy(&limited.stderr);
    assert!(!limited.status.success() && said.contains("would end at tick"), "{said}");

    change(&site, &old);
    let said = change(&site, &named("age", ["east", "west"]));
    assert!(said.contains("2 different ticks"), "{said}");
    site.ok("verify --dir run");
}

#[test]
fn a_stream_that_has_ended_ahead_of_all_others_is_mended_at_its_own_tick() {
    let site = Sandbox::new();
    let [old, new] = [("old", "age + 0 div (900 - age)"), ("new", "age")].map(|(name, share)| {
        let body = format!("{WEST} {EAST} age = 0 -> pre age + 1; share = {share};");
        let arguments = model(&site, name, ["", "; share: int", "var age: int;"], &body);
        let rows = "west,west\nwest_in,west\neast,east\neast_in,east\nage,clock\nshare,clock\n";
        site.write(&format!("{name}.csv"), &format!("signal,controller\n{rows}"));
        arguments
    });
    let _run = site.start(&old);
    site.order("run", Action::Pause, "west");
    await_more(&site, "run", "east", LEAD);
    site.order("run", Action::Pause, "east");
    eventually("it has ended", || (await_more(&site, "run", "share", 0) == 900).then_some(()));
    ["west", "east"].iter().for_each(|it| site.order("run", Action::Resume, it));
    change(&site, &new);
    assert_counts_ticks(&site, "share");
    site.ok("verify --dir run");
}

#[test]
fn a_rehearsal_tries_the_last_inputs_of_each_station() {
    let site = Sandbox::new();
    let with = |name, [west, east, property]: [&str; 3]| {
        let body = format!(
            "age = 0 -> pre age + 1; west_age = 0 -> pre west_age + 1;
             west = if west_in then {west} else west_age; east = if east_in then {east} else age;
             --%PROPERTY {property};"
        );
        let arguments = model(&site, name, ["", "", "var age, west_age: int;"], &body);
        format!("{arguments} --dir run")
    };
    let rehearse = |model: &str| format!("change {model} --rehearse 1s");
    let old = with("old", ["0", "0", "age >= 0"]);
    let mut run = site.start(old.trim_end_matches(" --dir run"));
    outage(&site, LEAD);
    for name in ["west", "east"] {
        site.ok(&format!("set --dir run {name}_in true"));
        await_more(&site, "run", name, 70);
    }
    // The second change follows one at two ticks, which `west` is still far below.
    for _ in 0..2 {
        let said = site.ok(&rehearse(&with("new", ["-west_age", "-age", "age >= 0"])));
        assert_eq!(said.lines().count(), 2, "{said}");
        for (line, name) in said.lines().zip(["west", "east"]) {
            let rest = line.strip_prefix(&format!("{name} differs at 50 of 50 ticks, first at "));
            let (tick, rest) = rest.and_then(|it| it.split_once(": ")).expect(line);
            assert_eq!(rest, format!("-{tick}, not 0"));
        }
        change(&site, old.trim_end_matches(" --dir run"));
        ["west", "east"].iter().for_each(|it| _ = await_more(&site, "run", it, 70));
    }
    site.ok("stop --dir run");
    run.exit_code();
    let east = column(&site.ok("export --dir run east"), "east").len();
    let broken = format!("is broken at tick {} (50 in all)", east - 50);
    site.expect(1, &broken, &rehearse(&with("unsound", ["0", "0", "not east_in"])));
    // The change would bring these stations to one tick, each with its last inputs.
    let joined = with("joined", ["0", "0", "age = west_age and east_in and west_in"]);
    site.expect(0, "such as west_in", &rehearse(&joined));
    let joined = with("joined", ["0", "0", "not (east_in and west_in)"]);
    site.expect(1, &broken, &rehearse(&joined));
}

#[test]
fn verify_checks_the_state_that_was_carried_in_the_region_that_is_ahead() {
    let site = Sandbox::new();
    let body = format!(
        "{WEST} {EAST} age = 0 -> pre age + 1;
         sum = (0 -> pre sum) + if east_in and age >= 1000003 then 1 else 0;"
    );
    let model = model(&site, "model", ["", "", "var age, sum: int;"], &body);
    let _run = site.start(&model);
    outage(&site, LEAD);
    site.ok("set --dir run east_in true");
    change(&site, &model);
    site.ok("backup --dir run --out copy");
    let mut copy = deploy::Cluster::open(&site.path("copy")).unwrap();
    assert_eq!(client::verify::verify(&copy).unwrap().faults, []);

    // The machine that made the change now seems to have got that sum wrong, but only after the last tick of `west`.
    let mut past = deploy::past::Past::clone(&copy.past);
    let text = &mut past.editions[0].model.files[0].1;
    *text = text.replace("1000003", &first_tick(&site, "west").to_string());
    copy.past = past.into();
    let faults = client::verify::verify(&copy).unwrap().faults;
    let faults = Vec::from_iter(faults.iter().map(|it| (&*it.stream, it.tick)));
    assert_eq!(faults, [("the state", first_tick(&site, "east"))]);
}

#[test]
fn a_change_goes_through_with_two_inputs_of_a_controller_apart_and_keeps_commands_in_order() {
    let site = Sandbox::new();
    let [old, new] = [("old", 1), ("new", 2)].map(|(name, value)| {
        let body = format!("{WEST} east = if east_in then {value} else 0;");
        let arguments = model(&site, name, ["", "", ""], &body);
        let rows = "signal,controller\nwest,west\nwest_in,east\neast,east\neast_in,east\n";
        site.write(&format!("{name}.csv"), rows);
        arguments
    });
    let _run = site.start(&old);
    outage(&site, LEAD);
    let set = |input: &str| {
        let said = site.output(&format!("set --dir run {input} true"));
        let tick = String::from_utf8_lossy(&said.stdout).trim().parse::<u64>();
        said.status.success().then(|| tick.unwrap())
    };
    let first = set("east_in").unwrap();
    assert!(change(&site, &new).contains("2 different ticks"));
    assert!(eventually("the input behind takes a command", || set("west_in")) >= first);
}
