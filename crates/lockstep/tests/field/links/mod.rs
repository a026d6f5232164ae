//! Links and areas, on real processes.

mod ages;
mod areas;
mod refusals;
mod sources;
mod stops;
mod ties;
mod veterans;

use crate::support::{Background, Sandbox, eventually, signal};
use rustix::process::Signal;
use serde_json::Value;

/// Each end's signal protects the other's track. `west` also sends its tick, so that the age and order of values show.
const MODEL: &str = "type Aspect = enum { Red, Green };
node main(
  key_w, beyond_w: bool;
  key_e, beyond_e: bool; heard_e: int; is_heard_e: bool
) returns (
  busy_w: bool; count_w: int; aspect_w: Aspect;
  busy_e: bool; aspect_e: Aspect
);
let
  busy_w = key_w;
  count_w = 0 -> pre count_w + (if key_w then 2 else 1);
  aspect_w = if beyond_w then Red else Green;
  busy_e = key_e;
  aspect_e = if beyond_e then Red else Green;
tel
";
const PLACEMENT: &str = "signal,controller
key_w,west\nbeyond_w,west\nbusy_w,west\ncount_w,west\naspect_w,west
key_e,east\nbeyond_e,east\nheard_e,east\nis_heard_e,east\nbusy_e,east\naspect_e,east\n";
const SAFE: &str = "signal,value,valid\naspect_*,Red,\nbeyond_*,true,\nheard_e,-1,is_heard_e\n";
const LINKS: &str = "output,input\nbusy_w,beyond_e\ncount_w,heard_e\nbusy_e,beyond_w\n";
const FILES: &str = "model.lus --placement placement.csv";
const DECLARED: &str = "--safe safe.csv --links links.csv";

/// Its deployment file has an area of one host for each controller.
fn sandbox() -> Sandbox {
    let site = Sandbox::new();
    let hosts =
        String::from_iter([("west", 1), ("east", 2)].map(|(name, at)| host(&site, name, at, name)));
    let files = [
        ("model.lus", MODEL),
        ("placement.csv", PLACEMENT),
        ("safe.csv", SAFE),
        ("links.csv", LINKS),
        ("hosts.toml", &hosts),
    ];
    files.into_iter().for_each(|(name, text)| site.write(name, text));
    site
}

fn host(site: &Sandbox, area: &str, number: u8, controller: &str) -> String {
    let (subnet, controllers) = (site.subnet(), Vec::from_iter(controller.split_whitespace()));
    format!(
        "[[host]]\nname = 'h{number}'\naddress = '{subnet}.{number}'\narea = '{area}'\ncontrollers = {controllers:?}\n"
    )
}

fn await_value(site: &Sandbox, dir: &str, stream: &str, value: &str) {
    let watch = site.spawn(&format!("watch --dir {dir} {stream} --latest"));
    eventually(&format!("{stream} is {value}"), || {
        (0..10).any(|_| watch.line().unwrap().ends_with(value)).then_some(())
    });
}

/// What `east` has latched of `west`'s ticks, by runs of valid values. Any other tick must have the safe value.
fn heard(site: &Sandbox, dir: &str) -> Vec<Vec<u64>> {
    let csv = site.ok(&format!("export --dir {dir} --inputs heard_e is_heard_e"));
    let rows = csv.lines().skip(1).filter_map(|line| match Vec::from_iter(line.split(','))[1..] {
        [value, "true"] => Some(value.parse::<u64>().ok()),
        ["-1", "false"] => Some(None),
        ["", _] | [_, ""] => None,
        _ => panic!("{line} is not valid, and not safe"),
    });
    Vec::from_iter(rows)
        .split(Option::is_none)
        .filter(|it| !it.is_empty())
        .map(|it| it.iter().flatten().copied().collect())
        .collect()
}

fn linker_of(supervisor: &Background) -> u32 {
    let is_linker = |pid: &u32| {
        std::fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| it.contains("\0linker\0"))
    };
    eventually("a linker runs", || supervisor.children().into_iter().find(is_linker))
}

fn link_states(status: &Value) -> Vec<&str> {
    status["links"].as_array().into_iter().flatten().filter_map(|it| it["state"].as_str()).collect()
}

#[test]
fn in_a_run_a_link_falls_while_its_output_stalls_and_nothing_else_waits() {
    let site = sandbox();
    let run = site.start(&format!("{FILES} {DECLARED} --max-age-ms 1500"));
    await_value(&site, "run", "aspect_e", "Green");
    site.ok("set --dir run key_w true");
    await_value(&site, "run", "aspect_e", "Red");
    site.ok("set --dir run key_w false");
    await_value(&site, "run", "aspect_e", "Green");
    site.expect(2, "link", "set --dir run beyond_e false");

    site.signal("west", Signal::STOP);
    await_value(&site, "run", "aspect_e", "Red");
    let status = eventually("the links have fallen", || {
        site.status().filter(|it| link_states(it) == ["fallen", "unknown", "fallen"])
    });
    assert!(
        status["causes"].as_array().unwrap().iter().any(|it| it["kind"] == "link_fallen"),
        "{status}"
    );
    site.await_event("run", "link", &["beyond_e"]);
    site.signal("west", Signal::CONT);
    await_value(&site, "run", "aspect_e", "Green");

    signal(linker_of(&run), Signal::KILL);
    let tick = site.count("run") + 25;
    let heard = eventually("a new linker carries it on", || {
        Some(heard(&site, "run")).filter(|it| it.concat().last() > Some(&tick))
    });
    assert!(heard.concat().is_sorted());
    site.ok("stop --dir run");
    site.ok("verify --dir run");

    let _resumed = site.start(FILES);
    eventually("a resume keeps the links", || {
        site.status().filter(|it| link_states(it) == ["live"; 3])
    });
}

#[test]
fn a_linker_that_hangs_is_replaced_and_its_links_return() {
    let site = sandbox();
    let run = site.start(&format!("{FILES} {DECLARED} --max-age-ms 1500"));
    await_value(&site, "run", "aspect_e", "Green");
    let hung = linker_of(&run);
    signal(hung, Signal::STOP);
    eventually("another linker runs", || (linker_of(&run) != hung).then_some(()));
    let saved = site.count("run");
    eventually("the link carries on", || {
        (heard(&site, "run").concat().last() > Some(&saved)).then_some(())
    });
}

#[test]
fn no_driver_may_supply_the_input_of_a_link() {
    let site = sandbox();
    let _run = site.start(&format!("{FILES} {DECLARED}"));
    let field = crate::Field::start(&site, "");
    field.scan(r#"{"beyond_e": false}"#);
    field.await_refusal("`beyond_e` takes its value from a link");
}

#[test]
fn a_scenario_closes_the_links_with_a_delay_and_can_cut_one() {
    let site = sandbox();
    let test = format!("test model.lus scenario.csv {DECLARED} --link-delay 3");
    site.write(
        "scenario.csv",
        "tick,key_w,aspect_e\n0,false,Red\n2,,Red\n3,,Green\n10,true,Green\n12,,Green\n13,,Red\n",
    );
    assert!(site.ok(&test).contains("6 expected values"));
    site.expect(1, "at tick 3, `aspect_e` is Red", &test.replace("delay 3", "delay 4"));

    site.write("model.lus", &MODEL.replace("if beyond_e", "if heard_e < 0"));
    site.write("scenario.csv", "tick,is_heard_e,aspect_e\n5,,Green\n6,false,Red\n9,true,Green\n");
    site.ok(&test);
    site.write("scenario.csv", "tick,beyond_e\n0,false\n");
    site.expect(2, "scenario.csv:2: `beyond_e` takes its value from a link", &test);
}

#[test]
fn an_age_does_not_grow_round_a_cycle_of_links_that_has_a_pre() {
    let site = sandbox();
    let model = "node main(back: int; is_back: bool) returns (laps: int); var next: int;
        let next = back + 1; laps = if is_back then 0 -> pre next else 0; tel";
    site.write("model.lus", model);
    site.write("safe.csv", "signal,value,valid\nback,-1,is_back\n");
    site.write("links.csv", "output,input\nlaps,back\n");
    let _run = site.start(&format!("model.lus --controllers 1 {DECLARED} --max-age-ms 600000"));
    let watch = site.spawn("watch --dir run laps --json");
    // Each lap takes over two ticks, so an age that grew would be over 40 ms for each.
    let is_young = |line: Value| {
        let (laps, age_ms) = (line["value"].as_u64()?, line["age_ms"].as_u64()?);
        (laps >= 10 && age_ms < 25 * laps).then_some(())
    };
    eventually("a value is young after many laps", || {
        (0..10).find_map(|_| is_young(serde_json::from_str(&watch.line()?).ok()?))
    });
}
