//! What `prune` must leave as it was.

use crate::await_more;
use crate::change::{OLD, site_with_new_model};
use crate::hosts::Deployment;
use crate::support::{Background, Sandbox};
use client::watch::{Event, Options, Start, Watch};
use rustix::process::Signal;

#[test]
fn a_prune_keeps_the_times_of_values_that_were_stored_while_a_recorder_was_away() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 5);
    // For each recorder, a tick that was saved without it, and a time by which that was.
    let marks = ["rec-0a", "rec-0b", "rec-0c"].map(|recorder| {
        site.signal(recorder, Signal::STOP);
        await_more(&site, "run", "sum", 5);
        let saved = await_more(&site, "run", "sum", 0);
        let mark = (saved as usize - 1, deploy::events::unix_ms());
        await_more(&site, "run", "sum", 30);
        site.signal(recorder, Signal::CONT);
        await_more(&site, "run", "sum", 10);
        mark
    });
    site.ok("stop --dir run");
    drop(run);
    site.ok("prune --dir run --before 0");
    let trace = site.ok("export --dir run sum --times");
    for (tick, time_ms) in marks {
        // A recorder does not ask its peers about a shorter absence.
        assert!(crate::column(&trace, "sum@ms")[tick].parse::<u64>().unwrap() <= time_ms + 200);
    }
}

#[test]
fn a_prune_by_another_user_than_the_owner_of_the_data_is_refused() {
    let site = site_with_new_model();
    site.ok(&format!("run {OLD} --random-inputs --ticks 5 --dir run"));
    if !site.give_away("run/recorders/rec-0b") {
        return;
    }
    site.expect(2, "belongs to user 65534", "prune --dir run --before 2");
    assert_eq!(site.ok("export --dir run sum").lines().count(), 6);
}

/// `sum` is in the first zone, on h1 to h3, and `y` in the second. `new.csv` has them trade zones.
fn two_zones() -> Deployment {
    let site = Sandbox::new();
    let host = |(n, homes)| {
        let address = format!("{}.{n}", site.subnet());
        format!("[[host]]\nname = 'h{n}'\naddress = '{address}'\ncontrollers = [{homes}]\n")
    };
    let hosts = (1..).zip(["'near'", "", "", "'far'", "", ""]).map(host);
    site.write("m.lus", "node m(x: int) returns (sum, y: int); let sum = x + 1; y = x + 2; tel");
    site.write("old.csv", "signal,controller\nx,near\nsum,near\ny,far\n");
    site.write("new.csv", "signal,controller\nx,near\nsum,far\ny,near\n");
    site.write("hosts.toml", &String::from_iter(hosts));
    Deployment::begin(site, 6, "m.lus --placement old.csv --no-shadows")
}

#[test]
fn a_watch_begins_after_what_is_pruned_of_the_zone_that_its_stream_has_moved_to() {
    let mut it = two_zones();
    let change = "change --bundles bundles m.lus --placement new.csv --hosts hosts.toml --yes";
    let first = it.ok(change).trim().parse::<u64>().unwrap() + 5;
    it.await_more(25);
    it.ok("stop --dir client");
    it.hosts.iter_mut().filter_map(Option::take).for_each(|host| drop(host.expect(0, "")));
    for host in 4..=6 {
        it.ok(&format!("prune --dir h{host} --data data-h{host} --before {first}"));
    }
    (1..=6).for_each(|host| it.start(host));
    ["sum", "y"].into_iter().for_each(|name| _ = await_more(&it, "client", name, 5));
    let watched = it.ok(&format!("watch --dir client sum --to {} --stall-ms 600000", first + 1));
    assert_eq!(watched, format!("sum {first} 1\n"));
}

#[test]
#[ignore = "expected to fail: journal/bugs/t-prune-goes-by-its-zone.md"]
fn an_export_has_the_streams_of_a_zone_that_another_zones_prune_has_not_touched() {
    let mut it = two_zones();
    it.await_more(50);
    it.ok("stop --dir client");
    it.hosts.iter_mut().filter_map(Option::take).for_each(|host| drop(host.expect(0, "")));
    it.ok("prune --dir h1 --data data-h1 --before 40");
    (1..=6).for_each(|host| it.start(host));
    it.await_more(5);
    assert!(it.ok("export --dir client").lines().nth(1).unwrap().starts_with("0,"));
}

/// A run that is pruned `before` some tick, given that of its change, with these recorders paused.
fn pruned_run(before: fn(u64) -> u64, paused: &[&str]) -> (Sandbox, Background, Vec<u32>) {
    let (site, command) = (site_with_new_model(), format!("run {OLD} --dir run"));
    let run = site.spawn(&command);
    await_more(&site, "run", "sum", 10);
    let changed = site.ok(&format!("change --dir run {OLD} --yes")).trim().parse().unwrap();
    await_more(&site, "run", "sum", 5);
    site.ok("stop --dir run");
    drop(run);
    site.ok(&format!("prune --dir run --before {}", before(changed)));
    let run = site.spawn(&command);
    await_more(&site, "run", "sum", 5);
    let pid = |name| crate::support::eventually("it has a process", || site.pid("run", name));
    let pids = Vec::from_iter(paused.iter().copied().map(pid));
    pids.iter().for_each(|&pid| crate::support::signal(pid, Signal::STOP));
    (site, run, pids)
}

/// The watch begins while these recorders are paused.
fn assert_watch_skips_what_is_pruned_of_an_earlier_plan(paused: &[&str]) {
    let (site, _run, pids) = pruned_run(|_| 5, paused);
    let watch = site.spawn("watch --dir run sum");
    let mut lines = std::iter::from_fn(|| watch.line()).peekable();
    let first = lines.peek();
    assert!(
        first.is_some_and(|it| it.starts_with("sum 5 ") || it.ends_with("stalled")),
        "{first:?}"
    );
    pids.iter().for_each(|&pid| crate::support::signal(pid, Signal::CONT));
    let first = lines.find(|it| !it.starts_with('#'));
    assert!(first.is_some_and(|it| it.starts_with("sum 5 ")), "{}", watch.stderr());
}

#[test]
fn a_watch_that_begins_in_an_outage_reads_no_pruned_volume() {
    assert_watch_skips_what_is_pruned_of_an_earlier_plan(&["rec-0a", "rec-0b"]);
}

#[test]
fn a_watch_that_begins_while_no_recorder_answers_reads_no_pruned_volume() {
    assert_watch_skips_what_is_pruned_of_an_earlier_plan(&["rec-0a", "rec-0b", "rec-0c"]);
}

#[test]
fn a_watch_prints_an_earlier_plans_ticks_while_no_recorder_answers_if_nothing_is_pruned() {
    let it = Deployment::new(3, false);
    it.make_change();
    it.await_more(5);
    let pids = ["rec-0a", "rec-0b", "rec-0c"]
        .map(|name| crate::support::eventually("it has a process", || it.pid("client", name)));
    pids.iter().for_each(|&pid| crate::support::signal(pid, Signal::STOP));
    let first = it.spawn("watch --dir client sum").line();
    assert!(first.as_ref().is_some_and(|it| it.starts_with("sum 0 ")), "{first:?}");
}

#[test]
fn a_watch_prints_what_a_prune_has_left_of_an_earlier_plan_while_no_recorder_answers() {
    let (site, _run, _) = pruned_run(|_| 5, &["rec-0a", "rec-0b", "rec-0c"]);
    let first = site.spawn("watch --dir run sum --stall-ms 30000").line();
    assert!(first.as_ref().is_some_and(|it| it.starts_with("sum 5 ")), "{first:?}");
}

#[test]
fn a_watch_prints_an_earlier_plan_from_the_floor_while_no_recorder_answers() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (sum: int); let sum = x + 1; tel");
    let _run = site.start("m.lus --controllers 1 --keep 1h");
    await_more(&site, "run", "sum", 20);
    site.ok("change --dir run m.lus --controllers 1 --yes");
    await_more(&site, "run", "sum", 5);
    site.set_floor(7);
    ["rec-0a", "rec-0b", "rec-0c"].into_iter().for_each(|it| site.signal(it, Signal::STOP));
    let first = site.spawn("watch --dir run sum --stall-ms 30000").line();
    assert_eq!(first.as_deref(), Some("sum 7 1"));
}

#[test]
fn a_prune_frees_the_copy_in_the_bundle_of_a_restored_host_too() {
    let site = Sandbox::new();
    site.write("m.lus", "node m(x: int) returns (sum: int); let sum = x + 1; tel");
    let plan = "m.lus --controllers 1 --random-inputs";
    site.ok(&format!("run {plan} --ticks 50 --dir run"));
    let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n", site.subnet());
    site.write("hosts.toml", &String::from_iter((1..=3).map(host)));
    let mut it = Deployment::begin(site, 3, &format!("{plan} --from run"));
    let shelf = volumes::Shelf::within(&it.path("h1"));
    let bytes = || shelf.files().map(|it| it.metadata().unwrap().len()).sum::<u64>();
    let before = bytes();
    it.kill(1);
    it.ok_once_its_disk_is_free("prune --dir h1 --data data-h1 --before 60");
    assert!(bytes() < before && shelf.pruned() == 0, "{} of {before} bytes", bytes());
    it.wipe(1);
    it.start(1);
    it.await_health();
    it.ok("verify --dir client");
}

#[test]
fn a_watch_from_a_pruned_tick_reports_no_loss_in_an_outage() {
    let (site, _run, pids) = pruned_run(|changed| changed + 1, &["rec-0a", "rec-0b", "rec-0c"]);
    let watch = site.spawn("watch --dir run sum --from 0");
    assert!(watch.line().is_some_and(|it| it.ends_with("stalled")));
    pids.iter().for_each(|&pid| crate::support::signal(pid, Signal::CONT));
    watch.expect(2, "has been pruned below tick");
}

#[test]
fn a_dead_zone_holds_up_no_other_zones_past_or_present_in_a_watch() {
    let mut it = two_zones();
    let model = "node m(x, w: int) returns (sum, y: int); let sum = x + 1; y = w + 2; tel";
    it.write("apart.lus", model);
    it.write("apart.csv", "signal,controller\nx,near\nsum,near\nw,far\ny,far\n");
    it.ok("change --bundles bundles apart.lus --placement apart.csv --hosts hosts.toml --yes");
    it.await_more(10);
    (4..=6).for_each(|host| it.kill(host));
    let goal = await_more(&it, "client", "sum", 10) + 50;
    let watch = it.spawn("watch --dir client --from 0");
    let (mut next, mut has_stalled) = (0, false);
    while next < goal || !has_stalled {
        let line = watch.line().expect("the watch goes on");
        has_stalled |= line.starts_with("# y ") && line.ends_with("stalled");
        if line.starts_with("sum ") {
            assert_eq!(line, format!("sum {next} 1"));
            next += 1;
        }
    }
}

#[test]
fn a_watch_that_begins_in_an_outage_after_a_change_reports_the_stall_before_its_questions_fail() {
    let (site, _run, _) = pruned_run(|_| 5, &["rec-0a", "rec-0b", "rec-0c"]);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let stall_after = std::time::Duration::from_millis(1);
    let options = Options { from: Start::Tick(5), stall_after, ..Options::default() };
    let mut watch = Watch::new(&cluster, &options).unwrap();
    let first = std::iter::repeat_with(|| watch.poll().unwrap().unwrap()).flatten().next();
    assert!(matches!(first, Some(Event::Stalled { tick: 5, .. })), "{first:?}");
}

#[test]
fn a_prune_after_a_change_names_the_first_tick_that_is_left() {
    let site = site_with_new_model();
    let (command, change) =
        (format!("run {OLD} --dir run"), format!("change --dir run {OLD} --yes"));
    for (before, first) in [(8, 8), (3, 8)] {
        let run = site.spawn(&command);
        await_more(&site, "run", "sum", 30);
        site.ok(&change);
        await_more(&site, "run", "sum", 5);
        site.ok("stop --dir run");
        drop(run);
        let said = site.ok(&format!("prune --dir run --before {before}"));
        assert!(said.lines().all(|it| it.ends_with(&format!("start by tick {first}"))), "{said}");
        assert_eq!(crate::column(&site.ok("export --dir run sum"), "tick")[0], first.to_string());
    }
}

#[test]
fn a_cursor_resumes_although_the_time_from_which_it_began_is_pruned() {
    let site = site_with_new_model();
    site.ok(&format!("run {OLD} --ticks 15 --dir run"));
    let times = site.ok("export --dir run sum --times");
    let time = crate::column(&times, "sum@ms")[2].parse().unwrap();
    let time = jiff::Timestamp::from_millisecond(time).unwrap();
    let watch = format!("watch --dir run sum --from {time} --cursor place");
    site.ok(&watch);
    site.ok(&format!("run {OLD} --ticks 18 --dir run"));
    site.ok("prune --dir run --before 12");
    let printed = site.ok(&watch);
    let values = printed.lines().filter(|it| !it.starts_with('#'));
    assert_eq!(Vec::from_iter(values.filter_map(|it| it.split(' ').nth(1))), ["15", "16", "17"]);
    site.expect(2, "sum", &watch.replace("place", "other"));
}
