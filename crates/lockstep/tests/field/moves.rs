//! A change that moves a controller to another host, whose drivers are wired to the same tracks.
//!
//! While a source stays, each train is one pulse. If none does, each input has one substitute.

use crate::sensors::Sensors;
use crate::support::{
    Background, Sandbox, await_hold, await_last_tick, eventually, is_alive, signal, until_met,
};
use crate::tracks::{self, PLAN, list_hosts};
use deploy::api::Action;
use field::LEASE;
use rustix::process::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

const UNWATCHED: &str =
    "inputs that keep no driver, and so take their safe value once: 2\n  busy\n  quiet";

/// `hut` goes from h4, which retires, to h2. Only one host's driver sees the train, while nodes are paused.
fn move_with_a_held_train(keys_of_h4: &str, paused: &[&str], witness: &str) {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, keys_of_h4);
    let wired = BTreeSet::from(["h2", "h4", witness]).into_iter();
    let sensors = BTreeMap::from_iter(wired.map(|host| (host, tracks::drivers(&site, host))));
    let before = tracks::stall(&site, paused);
    sensors[witness][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    let change = site.output(&format!("change --bundles b {PLAN} --yes"));
    let (said, breaks) = (String::from_utf8_lossy(&change.stderr), !keys_of_h4.contains("h2"));
    assert!(change.status.success() && said.contains(UNWATCHED) == breaks, "{said}");
    let [busy, quiet] = tracks::occupied_since(&site, before);
    assert!(busy > 0 && quiet >= breaks.into(), "a train may have been missed");
    let marked =
        site.ok(&format!("export --dir b/client --inputs --substitutes quiet --from {before}"));
    assert!(!marked.contains("true,false"), "{marked}");
    let longest = sensors.into_values().flatten().map(Sensors::end).max().unwrap();
    let is_exact = (busy, quiet) == (1, breaks.into());
    assert!(is_exact || longest > LEASE, "{busy} and {quiet} ticks, {longest:?}");
}

#[test]
fn a_move_that_keeps_no_driver_says_so_and_its_one_substitute_stands_for_a_held_train() {
    move_with_a_held_train("['hut']", &["hut"], "h4");
}

#[test]
fn a_held_train_moves_to_the_host_of_a_standby_whose_driver_has_missed_it() {
    move_with_a_held_train("['hut']\nstandby = 'h2'", &["post"], "h4");
}

#[test]
fn it_also_stands_for_a_train_that_a_standby_has_not_told_its_leader_of() {
    move_with_a_held_train("['hut']\nstandby = 'h3'", &["hut+standby", "post"], "h3");
}

#[test]
fn a_pair_moves_in_two_changes_amid_trains_with_each_latched_once() {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, STANDBY_MOVES.0);
    let sensors = ["h1", "h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let (first, mut passed) = (tracks::await_clear(&site), 0);
    let steps = [
        (STANDBY_MOVES.1, [1, 2, 3]),
        (["['post', 'hut']\nstandby = 'h2'", "[]", "[]", "[]"], [0, 1, 3]),
    ];
    for (keys, wired) in steps {
        list_hosts(&site, &keys);
        let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
        while is_alive(change.pid()) {
            wired.iter().for_each(|&host| sensors[host][0].offer_train());
            std::thread::sleep(4 * LEASE);
            passed += 1;
        }
        assert!(!change.stderr().contains("keep no driver"));
        change.expect(0, "");
        eventually("it rests", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
        site.await_more("b/client", 25);
    }
    let pulses = tracks::pulses_since(&site, first);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(pulses == [passed, 0] || longest > LEASE, "{pulses:?} for {passed} trains");
}

/// The standby on h3 is paused while both drivers see a train, which is logged. Then `hut` goes to h2 or h3.
fn move_after_a_logged_train(keys_of_h2: &str, keys_of_h3: &str) {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, "['hut']\nstandby = 'h3'");
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    // The leader's driver sees it again three seconds later.
    [1, 2].into_iter().for_each(|host| sensors[host][0].see_train());
    std::thread::sleep(30 * LEASE);
    let leader = eventually("one leads", || site.node("b/client", "hut"));
    sensors[if leader["host"] == "h3" { 1 } else { 2 }][0].see_train();
    site.order("b/client", Action::Resume, "post");
    let logged = eventually("the train is logged", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[0] > 0)
    });

    let logged = logged.map(|it| it + usize::from(keys_of_h3 == "[]"));
    list_hosts(&site, &["['post']", keys_of_h2, keys_of_h3]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    let occupied = tracks::occupied_since(&site, before);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(occupied == logged || longest > LEASE, "{logged:?} ticks, and then {occupied:?}");
}

#[test]
fn a_move_repeats_no_logged_train_that_a_paused_standby_has_not_reported() {
    move_after_a_logged_train("['hut']", "[]");
}

#[test]
fn a_move_to_a_paused_standbys_host_repeats_no_logged_train() {
    move_after_a_logged_train("[]", "['hut']");
}

#[test]
fn a_move_while_the_standbys_host_is_down_repeats_no_logged_train() {
    let site = Sandbox::new();
    let [_h1, _h2, h3, _h4] = tracks::start(&site, "['hut']\nstandby = 'h3'");
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let before = tracks::await_clear(&site);
    signal(h3.pid(), Signal::TERM);
    h3.expect(0, "");
    // The leader's driver sees it three seconds later.
    sensors[1][0].see_train();
    std::thread::sleep(30 * LEASE);
    sensors[2][0].see_train();
    let logged = eventually("the train is logged", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[0] > 0)
    });

    list_hosts(&site, &["['post']", "['hut']\nstandby = 'h3'", "[]", "[]"]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    // The source that stays cannot be heard.
    let moved = eventually("there is a break", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[1] > logged[1])
    });
    let _h3 = site.spawn("host b/hosts/h3");
    eventually("h3 is back", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
    // A later train shows that the standby has been heard.
    sensors[1][1].see_train();
    let [busy, _] = eventually("its next train is logged", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[1] > moved[1])
    });
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    let is_exact = busy == moved[0] && tracks::pulses_since(&site, before)[0] == 2;
    assert!(is_exact || longest > LEASE, "{logged:?} ticks, and then {busy}");
}

/// Gives h2 an instance of `hut`. All drivers see a train while the tracks stand at their last tick, if that succeeds.
fn pass_in_the_hold((before, after): (&str, [&str; 4])) -> bool {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, before);
    let sensors = ["h2", "h3", "h4"].map(|it| tracks::drivers(&site, it));
    let first = tracks::await_clear(&site);

    list_hosts(&site, &after);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    let last = await_last_tick(&hosts[0], &change);
    signal(change.pid(), Signal::STOP);
    last.inspect(|&it| tracks::await_saved(&site, it as usize));
    sensors.iter().for_each(|it| it[0].offer_train());
    let is_late = tracks::has_switched(&site);
    signal(change.pid(), Signal::CONT);
    let tick: u64 = change.expect(0, "").trim().parse().unwrap();
    // Otherwise the old plan has run on, and may have latched it.
    let has_stood = last == Some(tick) && !is_late;
    let [busy, quiet] =
        tracks::occupied_since(&site, if has_stood { tick as usize } else { first });
    assert!(busy > 0, "the train was missed");
    let pulses = tracks::pulses_since(&site, first);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    let breaks = usize::from(!before.contains("standby"));
    let is_exact = (pulses[0], quiet) == (1, breaks) || !has_stood && breaks == 1;
    assert!(is_exact || longest > LEASE, "{pulses:?}, {longest:?}");
    has_stood
}

const HOME_MOVES: (&str, [&str; 4]) =
    ("['hut']\nstandby = 'h3'", ["['post']", "['hut']\nstandby = 'h3'", "[]", "[]"]);
pub const STANDBY_MOVES: (&str, [&str; 4]) =
    ("['hut']\nstandby = 'h3'", ["['post']", "[]", "[]", "['hut']\nstandby = 'h2'"]);

pub fn await_prospect(site: &Sandbox, host: &str, change: &Background) -> PathBuf {
    let prospect = site.path(&format!("b/hosts/{host}/data")).join(field::catalogue::PROSPECT);
    eventually("it has the plan", || (prospect.exists() || !is_alive(change.pid())).then_some(()));
    prospect
}

#[test]
fn a_train_that_passes_in_the_hold_of_a_homes_move_is_latched_once() {
    until_met("the train passes in the hold", || pass_in_the_hold(HOME_MOVES));
}

#[test]
fn a_train_that_passes_in_the_hold_of_a_standbys_move_is_latched_once() {
    until_met("the train passes in the hold", || pass_in_the_hold(STANDBY_MOVES));
}

#[test]
fn a_train_that_passes_in_the_hold_of_a_move_that_keeps_no_driver_has_the_substitute() {
    let keys = ("['hut']", ["['post']", "['hut']", "[]", "[]"]);
    until_met("the train passes in the hold", || pass_in_the_hold(keys));
}

#[test]
fn a_train_counts_from_the_staging_of_a_change_that_gives_its_input_to_a_driver() {
    until_met("the train passes before the switch", pass_before_an_input_is_in_the_field);
}

fn pass_before_an_input_is_in_the_field() -> bool {
    let site = Sandbox::new();
    let _hosts = tracks::start_with_field(&site, "['hut']", "quiet --no-field busy");
    let sensors = tracks::drivers(&site, "h4");
    eventually("it is set", || {
        site.output("set --dir b/client busy false").status.success().then_some(())
    });
    let first = tracks::await_clear(&site);

    let mut change = site.spawn(&format!("change --bundles b {PLAN} --field * --yes"));
    await_prospect(&site, "h4", &change);
    signal(change.pid(), Signal::STOP);
    sensors[0].see_train();
    // It is not in the change's last moment.
    std::thread::sleep(2 * LEASE);
    let is_late = tracks::has_switched(&site);
    signal(change.pid(), Signal::CONT);
    assert_eq!(change.exit_code(), Some(0));
    let [busy, _] = tracks::occupied_since(&site, first);
    assert!(busy > 0, "the train was missed");
    !is_late
}

/// A supervisor has the `fault` from the hold on, until `change` tries again. Returns whether it has.
pub fn spoil_an_attempt(host: &Background, change: Background, fault: Signal) -> bool {
    await_hold(host, &change);
    signal(host.pid(), fault);
    let is_over = || change.stderr().contains("trying again") || !is_alive(change.pid());
    eventually("the attempt has ended", || is_over().then_some(()));
    signal(host.pid(), Signal::CONT);
    let is_spoilt = change.stderr().contains("trying again");
    change.expect(0, "");
    is_spoilt
}

fn leave_a_host_that_gets(fault: Signal) {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, STANDBY_MOVES.0);
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let first = tracks::await_clear(&site);

    list_hosts(&site, &STANDBY_MOVES.1);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    spoil_an_attempt(&hosts[2], change, fault);
    let occupied = tracks::occupied_since(&site, first);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(occupied == [0, 0] || longest > LEASE, "{occupied:?} ticks after {fault:?}");
}

#[test]
fn a_standbys_host_that_is_paused_as_the_standby_leaves_it_invents_no_train() {
    leave_a_host_that_gets(Signal::STOP);
}

#[test]
fn a_standbys_host_that_dies_as_the_standby_leaves_it_invents_no_train() {
    leave_a_host_that_gets(Signal::KILL);
}

/// Nobody can ask that host whether its driver saw a train.
#[test]
fn a_move_from_a_dead_host_with_no_standby_shows_one_break_on_each_input() {
    let site = Sandbox::new();
    let [_h1, _h2, _h3, h4] = tracks::start(&site, "['hut']");
    let [_old, new] = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut"]);
    drop(h4);

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    let occupied = tracks::occupied_since(&site, before);
    assert!(!occupied.contains(&0), "a train may have been missed");
    let pulses = tracks::pulses_since(&site, before);
    let longest = new.map(Sensors::end).into_iter().max().unwrap();
    assert!(pulses == [1, 1] || longest > LEASE, "{pulses:?}");
}

/// The standby comes to h2, whose `lockstep field` is paused with trains from before the change in its pipe.
fn move_to_a_paused_driver(is_paused_throughout: bool) {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, STANDBY_MOVES.0);
    let sensors = ["h3", "h4"].map(|host| tracks::drivers(&site, host));
    let new = crate::Field::start_in(&site, "b/hosts/h2/data", "");
    let scan = |is_busy: bool| new.scan(&format!(r#"{{"busy": {is_busy}, "quiet": false}}"#));
    scan(false);
    new.await_refusal("busy");
    signal(new.process.pid(), Signal::STOP);
    [false, false, true, false, true, false].into_iter().for_each(scan);
    let first = tracks::await_clear(&site);

    list_hosts(&site, &STANDBY_MOVES.1);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    let prospect = site.path("b/hosts/h2/data").join(field::catalogue::PROSPECT);
    let is_staged = || !is_paused_throughout && prospect.exists();
    eventually("it is time", || (is_staged() || !is_alive(change.pid())).then_some(()));
    signal(new.process.pid(), Signal::CONT);
    change.expect(0, "");
    eventually("it is read", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
    let occupied = tracks::occupied_since(&site, first);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(occupied == [0, 0] || longest > LEASE, "{occupied:?}");
}

#[test]
fn old_trains_in_the_pipe_of_a_new_driver_that_runs_on_during_the_change_are_not_repeated() {
    move_to_a_paused_driver(false);
}

#[test]
fn old_trains_in_the_pipe_of_a_new_driver_that_runs_on_after_the_change_are_not_repeated() {
    move_to_a_paused_driver(true);
}

/// The standby's `lockstep field` is paused from before three trains until after the change.
#[test]
fn a_first_safe_value_repeats_no_train_of_a_backlog_although_the_other_driver_dies() {
    let site = Sandbox::new();
    let _hosts = tracks::start_with_safe(&site, STANDBY_MOVES.0, "*", "quiet,true");
    let home = tracks::drivers(&site, "h4");
    let standby = crate::Field::start_in(&site, "b/hosts/h3/data", "");
    let scan = |is_busy: bool| standby.scan(&format!(r#"{{"busy": {is_busy}, "quiet": false}}"#));
    scan(false);
    tracks::await_clear(&site);
    signal(standby.process.pid(), Signal::STOP);
    [true, false].repeat(3).into_iter().for_each(scan);
    let first = tracks::await_clear(&site);

    site.write("safe.csv", "signal,value\nbusy,true\nquiet,true\n");
    site.ok(&format!("change --bundles b {PLAN} --safe safe.csv --yes"));
    _ = home.map(Sensors::end);
    signal(standby.process.pid(), Signal::CONT);
    site.await_more("b/client", 100);
    let [busy, quiet] = tracks::pulses_since(&site, first);
    assert!(busy <= quiet, "{busy} pulses, and {quiet} for breaks");
}
