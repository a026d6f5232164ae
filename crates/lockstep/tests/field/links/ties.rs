//! Which links wait for each other, and what `plan --down` says of that.

use super::areas::{EAST, WEST, start_host};
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;
use rustix::process::Signal;
use serde_json::Value;

const FILES: &str = "model.lus --placement placement.csv --safe safe.csv --links links.csv";

fn site(model: &str, placement: &[(&str, &str)], [safe, links]: [&str; 2]) -> Sandbox {
    let site = Sandbox::new();
    let rows = placement.iter().flat_map(|&(controller, signals)| {
        signals.split(' ').map(move |signal| format!("{signal},{controller}\n"))
    });
    site.write("model.lus", model);
    site.write("placement.csv", &format!("signal,controller\n{}", String::from_iter(rows)));
    site.write("safe.csv", &format!("signal,value,valid\n{safe}"));
    site.write("links.csv", &format!("output,input\n{links}"));
    site
}

fn unaffected(site: &Sandbox, options: &str) -> Vec<String> {
    let report: Value =
        serde_json::from_str(&site.ok(&format!("plan {FILES} {options} --json"))).unwrap();
    serde_json::from_value(report["down"]["unaffected"].clone()).unwrap()
}

fn saved(site: &Sandbox, stream: &str) -> u64 {
    eventually("it has a count", || {
        let status = site.status()?;
        status["streams"].as_array()?.iter().find(|it| it["name"] == stream)?["saved"].as_u64()
    })
}

fn await_more(site: &Sandbox, stream: &str, ticks: u64) {
    let from = saved(site, stream);
    eventually(&format!("{stream} moves"), || (saved(site, stream) >= from + ticks).then_some(()));
}

/// `main_line` reads only a link. `branch` reads another, and a wire from `c4`.
fn two_readers(sources: &[(&str, &str)]) -> Sandbox {
    let model = "node main(s, t, in_s, in_t, lever: bool) returns (out_s, out_t, main_line, branch, far: bool);
        let out_s = s; out_t = s and t; far = lever;
        main_line = not in_s; branch = not in_t and (false -> pre far); tel";
    let placement = [sources, &[("c2", "in_s in_t main_line branch"), ("c4", "lever far")]];
    site(model, &placement.concat(), ["in_*,true,\n", "out_s,in_s\nout_t,in_t\n"])
}

#[test]
fn a_stalled_reader_of_one_trunk_stalls_no_reader_of_another() {
    let site = two_readers(&[("c1", "s out_s"), ("c3", "t out_t")]);
    assert!(unaffected(&site, "--down c4").contains(&"main_line".into()));
    let _run = site.start(&format!("{FILES} --max-age-ms 1500"));
    await_more(&site, "branch", 50);
    site.signal("c4", Signal::STOP);
    await_more(&site, "main_line", 100);
    site.signal("c4", Signal::CONT);
    await_more(&site, "branch", 10);
}

#[test]
fn plan_lists_what_stalls_with_another_input_of_its_trunk_or_scan() {
    let site = two_readers(&[("c1", "s t out_s out_t")]);
    assert_eq!(unaffected(&site, "--down c4"), ["out_s", "out_t"]);

    site.write("links.csv", "output,input\n");
    let of_driver = unaffected(&site, "--down c4 --field in_s --field in_t");
    assert_eq!(of_driver, ["out_s", "out_t"]);
}

#[test]
fn a_trunk_carries_both_its_links_again_after_one_output_has_stalled() {
    // Only a long line of wires leads from `out_1` to the controller that `out_2` reads.
    let line = Vec::from_iter((1..=12).map(|it| (format!("d{it}"), format!("w{it}"))));
    let names = Vec::from_iter(line.iter().map(|it| &*it.1)).join(", ");
    let wires = String::from_iter((1..=12).map(|it| format!("w{it} = false -> pre w{};", it - 1)));
    let model = format!(
        "node main(lever_1, lever_2, in_1, in_2, ok_1, ok_2: bool)
         returns (out_1, out_2, go, w0, {names}, junction: bool);
         let out_1 = lever_1; out_2 = lever_2; w0 = out_1; {wires} junction = w12 and lever_2;
         go = ok_1 and ok_2 and not (in_1 or in_2); tel"
    );
    let mut placement = Vec::from_iter(line.iter().map(|it| (&*it.0, &*it.1)));
    placement.extend([
        ("c1", "lever_1 out_1 out_2 w0"),
        ("c3", "lever_2 junction"),
        ("c2", "in_1 ok_1 in_2 ok_2 go"),
    ]);
    let declared = ["in_1,true,ok_1\nin_2,true,ok_2\ngo,false,\n", "out_1,in_1\nout_2,in_2\n"];
    let site = site(&model, &placement, declared);
    let _run = site.start(FILES);
    await_more(&site, "out_2", 50);
    site.signal("c3", Signal::STOP);
    await_more(&site, "go", 100);
    let [ahead, behind] = ["out_1", "out_2"].map(|it| saved(&site, it));
    assert!(ahead <= behind + 16, "the line has let `out_1` run on to {ahead}, from {behind}");
    site.signal("c3", Signal::CONT);
    await_more(&site, "out_2", 100);
    super::await_value(&site, "run", "go", "true");
}

#[test]
fn a_constant_may_share_a_trunk_with_a_sensor_and_stays_in_step_with_it() {
    let model = "node main(track, beyond, up: bool) returns (occupied, alive, free, green: bool);
        let occupied = track; alive = true; free = not beyond; green = free and up; tel";
    let placement = [("a", "occupied alive"), ("s", "track"), ("b", "beyond up free green")];
    let site =
        site(model, &placement, ["beyond,true,\nup,false,\n", "occupied,beyond\nalive,up\n"]);
    let _run = site.start(FILES);
    site.signal("s", Signal::STOP);
    await_more(&site, "green", 100);
    site.signal("s", Signal::CONT);
    await_more(&site, "occupied", 100);
    super::await_value(&site, "run", "green", "true");
}

/// `w0` feeds `granted`, which shares its trunk.
fn round_trip() -> Sandbox {
    let line = Vec::from_iter((1..=30).map(|it| (format!("d{it}"), format!("w{it}"))));
    let names = Vec::from_iter(line.iter().map(|it| &*it.1)).join(", ");
    let wires = String::from_iter((1..=30).map(|it| format!("w{it} = not w{};", it - 1)));
    let model = format!(
        "node main(lever, in_1, in_2: bool) returns (w0, granted, go: bool); var {names}: bool;
         let w0 = lever; {wires} granted = false -> pre (false -> pre w30); go = in_1 and in_2; tel"
    );
    let mut placement = Vec::from_iter(line.iter().map(|it| (&*it.0, &*it.1)));
    placement.extend([("c1", "lever w0 granted"), ("c2", "in_1 in_2 go")]);
    site(&model, &placement, ["in_*,false,\n", "w0,in_1\ngranted,in_2\n"])
}

#[test]
#[ignore = "expected to fail: journal/bugs/k87-trunk-drifts-apart.md"]
fn a_round_trip_between_two_outputs_keeps_its_rate_on_a_plan_of_the_last_release() {
    let site = round_trip();
    site.write("hosts.toml", &format!("[[host]]\nname = 'h'\naddress = '{}.1'\n", site.subnet()));
    site.ok(&format!("bundle {FILES} --no-shadows --max-age-ms 1500 --hosts hosts.toml --out b"));
    // Release 0.5.0 stored no lateness.
    let dir = site.path("b/hosts/h");
    let mut settings = deploy::inventory::check(&dir, &[]).unwrap().settings;
    settings.field.links.by_input.values_mut().for_each(|it| (it.lateness, it.wait) = (0, 0));
    deploy::inventory::write(&dir, &settings, None).unwrap();
    let _host = site.spawn("host b/hosts/h");
    site.ok("begin --bundles b");
    site.await_more("b/client", 200);
    let began = std::time::Instant::now();
    site.await_more("b/client", 250);
    let hertz = 250.0 / began.elapsed().as_secs_f64();
    assert!(hertz > 40.0, "{hertz} Hz");
}

#[test]
fn an_output_may_be_as_far_ahead_of_its_trunk_as_a_round_trip_to_another_output_needs() {
    let site = round_trip();
    let run = format!("run {FILES} --no-shadows --dir run --ticks 1");
    site.expect(2, "ticks for another link between the same two controllers", &run);
    site.ok(&format!("{run} --max-age-ms 1500"));
    let links = deploy::Cluster::open(&site.path("run")).unwrap().settings.field.links;
    // The round trip has 31 hops, of up to a tick each, and two `pre`s.
    assert!(links.trunks()[&["c1", "c2"]]["w0"][1] >= 29);
}

#[test]
fn so_may_an_output_whose_trunk_has_a_copy_of_a_sensor_that_is_latched_late() {
    let line = Vec::from_iter((1..=24).map(|it| (format!("d{it}"), format!("w{it}"))));
    let names = Vec::from_iter(line.iter().map(|it| &*it.1)).join(", ");
    let wires = String::from_iter((1..=24).map(|it| format!("w{it} = not w{};", it - 1)));
    let model = format!(
        "node main(lever, track, in_1, in_2: bool) returns (w0, occupied, granted, go: bool); var {names}: bool;
         let w0 = lever; occupied = track; {wires} granted = w24 and not track; go = in_1 and in_2; tel"
    );
    let mut placement = Vec::from_iter(line.iter().map(|it| (&*it.0, &*it.1)));
    placement.extend([("c1", "lever track w0 occupied granted"), ("c2", "in_1 in_2 go")]);
    let site = site(&model, &placement, ["in_*,false,\n", "w0,in_1\noccupied,in_2\n"]);
    site.ok(&format!("run {FILES} --no-shadows --dir run --ticks 1 --max-age-ms 1500"));
    let links = deploy::Cluster::open(&site.path("run")).unwrap().settings.field.links;
    assert!(links.trunks()[&["c1", "c2"]]["w0"][1] >= 24);
    assert!(links.by_input["in_1"].latched_age_ms() >= 24 * 20);
}

/// Runs [`two_readers`] in two areas.
fn start_areas(site: &Sandbox, west: &str) -> [Background; 2] {
    let hosts = super::host(site, "west", 1, west) + &super::host(site, "east", 2, "c2 c4");
    site.write("hosts.toml", &hosts);
    site.ok(&format!("bundle {FILES} --max-age-ms 1500 --hosts hosts.toml --out bundles"));
    let hosts = [start_host(site, "west", 1), start_host(site, "east", 2)];
    site.ok("begin --bundles bundles");
    site.await_more(EAST, 10);
    hosts
}

fn change(area: &str) -> String {
    format!("{} {}", super::areas::change(area), super::DECLARED)
}

fn move_signals(site: &Sandbox, signals: &[&str], [from, to]: [&str; 2]) {
    let placement = std::fs::read_to_string(site.path("placement.csv")).unwrap();
    let edit = |text: String, it| text.replace(&format!("{it},{from}"), &format!("{it},{to}"));
    site.write("placement.csv", &signals.iter().fold(placement, edit));
}

fn readers_lead(site: &Sandbox) -> Option<i64> {
    let status = site.status_of(EAST)?;
    let saved = |name: &str| {
        status["streams"].as_array()?.iter().find(|it| it["name"] == name)?["saved"].as_i64()
    };
    Some(saved("main_line")? - saved("branch")?)
}

fn part_readers(site: &Sandbox) {
    site.order(EAST, Action::Pause, "c4");
    eventually("they are far apart", || readers_lead(site).filter(|&it| it > 180));
    site.order(EAST, Action::Resume, "c4");
}

#[test]
fn links_join_one_trunk_only_once_their_readers_area_has_brought_their_inputs_together() {
    let site = two_readers(&[("c1", "s out_s"), ("c3", "t out_t")]);
    let _hosts = start_areas(&site, "c1 c3");
    part_readers(&site);
    move_signals(&site, &["out_t"], ["c3", "c1"]);
    site.expect(2, "s ahead of `in_t` in area east", &change("west"));
    ["east", "west"].into_iter().for_each(|area| _ = site.ok(&change(area)));
    eventually("they are level", || readers_lead(&site).filter(|it| it.abs() < 25));
}

#[test]
#[ignore = "expected to fail: journal/bugs/r-merged-trunk-stalls-a-reader.md"]
fn nor_do_they_join_if_their_inputs_have_parted_again_since_that_change() {
    let site = two_readers(&[("c1", "s out_s"), ("c3", "t out_t")]);
    let _hosts = start_areas(&site, "c1 c3");
    move_signals(&site, &["out_t"], ["c3", "c1"]);
    site.ok(&change("east"));
    part_readers(&site);
    site.expect(2, "s ahead of `in_t` in area east", &change("west"));
}

#[test]
#[ignore = "expected to fail: journal/bugs/k87-trunk-drifts-apart.md"]
fn the_outputs_of_a_trunk_that_its_readers_change_has_made_wait_for_each_other() {
    let site = two_readers(&[("c1", "s t out_s out_t")]);
    move_signals(&site, &["in_t"], ["c2", "c4"]);
    let _hosts = start_areas(&site, "c1");
    move_signals(&site, &["in_t"], ["c4", "c2"]);
    site.ok(&change("east"));
    let links = deploy::Cluster::read(&site.path(WEST)).unwrap().settings.field.links;
    assert_eq!(links.trunks()[&["c1", "c2"]].len(), 2);
}
