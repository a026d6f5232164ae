//! A change that moves a controller to another host, whose drivers are wired to the same tracks.

use crate::sensors::Sensors;
use crate::support::{
    Background, Sandbox, await_hold, await_last_tick, eventually, is_alive, signal, until_met,
};
use crate::tracks::{self, PLAN, list_hosts};
use deploy::api::Action;
use field::LEASE;
use rustix::process::Signal;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// `hut` goes from h4, which retires, to h2. Only one host's driver sees the train, while nodes are paused.
fn move_with_a_held_train(keys_of_h4: &str, paused: &[&str], witness: &str) {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, keys_of_h4);
    let wired = BTreeSet::from(["h2", "h4", witness]).into_iter();
    let sensors = BTreeMap::from_iter(wired.map(|host| (host, tracks::drivers(&site, host))));
    let before = tracks::stall(&site, paused);
    sensors[witness][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    let [busy, quiet] = tracks::occupied_since(&site, before);
    assert!(busy > 0, "the train was missed");
    let longest = sensors.into_values().flatten().map(Sensors::end).max().unwrap();
    assert!((busy, quiet) == (1, 0) || longest > LEASE, "{busy} and {quiet} ticks, {longest:?}");
}

#[test]
fn a_held_train_moves_with_its_controller_and_a_clear_track_stays_clear() {
    move_with_a_held_train("['hut']", &["hut"], "h4");
}

#[test]
fn so_it_does_to_the_host_of_a_standby_whose_driver_has_missed_it() {
    move_with_a_held_train("['hut']\nstandby = 'h2'", &["post"], "h4");
}

#[test]
fn so_does_one_that_a_standby_has_not_told_its_leader_of() {
    move_with_a_held_train("['hut']\nstandby = 'h3'", &["hut+standby", "post"], "h3");
}

/// The standby on h3 is paused while both drivers see a train, which is logged. Then `hut` goes to h2 or h3.
fn move_after_a_logged_train(keys_of_h2: &str, keys_of_h3: &str) {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, "['hut']\nstandby = 'h3'");
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    // The leader's driver sees it again three seconds later, so that a slow survey still finds it logged.
    [1, 2].into_iter().for_each(|host| sensors[host][0].see_train());
    std::thread::sleep(30 * LEASE);
    let leader = eventually("one leads", || site.node("b/client", "hut"));
    sensors[if leader["host"] == "h3" { 1 } else { 2 }][0].see_train();
    site.order("b/client", Action::Resume, "post");
    let logged = eventually("the train is logged", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[0] > 0)
    });

    list_hosts(&site, &["['post']", keys_of_h2, keys_of_h3]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    let occupied = tracks::occupied_since(&site, before);
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(occupied == logged || longest > LEASE, "{logged:?} ticks, and then {occupied:?}");
}

#[test]
fn a_move_repeats_no_logged_train_for_which_the_standby_has_no_receipt() {
    move_after_a_logged_train("['hut']", "[]");
}

#[test]
fn nor_does_one_to_that_standbys_host() {
    move_after_a_logged_train("[]", "['hut']");
}

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    /// h2 has the next plan, and only its driver sees the train.
    Staged,
    /// The tracks stand at their last tick, and the drivers of both h4 and h2 see it.
    Held,
}

fn move_with_a_passing_train(keys: (&str, [&str; 4]), moment: Moment) {
    until_met("the train passes in the attempt that succeeds", || pass_in_a_move(keys, moment));
}

/// Gives h2 an instance of `hut` while all is healthy. Returns whether a train has passed at that `moment`.
fn pass_in_a_move((before, after): (&str, [&str; 4]), moment: Moment) -> bool {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, before);
    let sensors = BTreeMap::from(["h2", "h3", "h4"].map(|it| (it, tracks::drivers(&site, it))));
    let first = tracks::await_clear(&site);

    list_hosts(&site, &after);
    let mut change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    let (witnesses, last) = match moment {
        Moment::Held => (&["h4", "h2"][..], await_last_tick(&hosts[0], &change)),
        Moment::Staged => {
            await_staging(&site, &change);
            (&["h2"][..], None)
        }
    };
    signal(change.pid(), Signal::STOP);
    last.inspect(|&it| tracks::await_saved(&site, it as usize));
    for host in witnesses {
        // It takes the track up with this scan.
        sensors[host][0].fall_silent(Duration::ZERO);
        sensors[host][0].see_train();
    }
    let is_late = tracks::has_switched(&site);
    signal(change.pid(), Signal::CONT);
    assert_eq!(change.exit_code(), Some(0));
    // An attempt that is given up takes the tracks from h2 again.
    let is_void = moment == Moment::Staged && change.stderr().contains("trying again");
    let tick: u64 = change.expect(0, "").trim().parse().unwrap();
    // Otherwise the old plan has run on, and may have latched it.
    let has_stood = last == Some(tick);
    let [busy, quiet] = tracks::occupied_since(&site, first);
    if has_stood {
        assert!(tracks::occupied_since(&site, tick as usize)[0] > 0, "the new plan has missed it");
    }
    assert!(busy > 0 || is_void, "the train was missed");
    let longest = sensors.into_values().flatten().map(Sensors::end).max().unwrap();
    assert!(quiet == 0 || longest > LEASE, "{quiet} ticks, {longest:?}");
    !is_late && !is_void && (has_stood || moment == Moment::Staged)
}

const HOME_MOVES: (&str, [&str; 4]) = ("['hut']", ["['post']", "['hut']", "[]", "[]"]);
const STANDBY_MOVES: (&str, [&str; 4]) =
    ("['hut']\nstandby = 'h3'", ["['post']", "[]", "[]", "['hut']\nstandby = 'h2'"]);

fn await_staging(site: &Sandbox, change: &Background) {
    let prospect = site.path("b/hosts/h2/data").join(field::catalogue::PROSPECT);
    eventually("h2 has the plan", || (prospect.exists() || !is_alive(change.pid())).then_some(()));
}

#[test]
fn a_train_that_passes_in_the_hold_of_a_move_is_latched() {
    move_with_a_passing_train(HOME_MOVES, Moment::Held);
}

#[test]
fn so_is_an_earlier_one_that_only_the_next_homes_driver_has_reported() {
    move_with_a_passing_train(HOME_MOVES, Moment::Staged);
}

#[test]
fn or_only_the_next_standbys() {
    move_with_a_passing_train(STANDBY_MOVES, Moment::Staged);
}

#[test]
fn a_standbys_host_that_is_paused_or_dies_as_the_standby_leaves_it_invents_no_train() {
    for fault in [Signal::STOP, Signal::KILL] {
        let site = Sandbox::new();
        let hosts = tracks::start(&site, STANDBY_MOVES.0);
        let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
        let first = tracks::await_clear(&site);

        list_hosts(&site, &STANDBY_MOVES.1);
        let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
        await_hold(&hosts[2], &change);
        signal(hosts[2].pid(), fault);
        let is_over = || change.stderr().contains("trying again") || !is_alive(change.pid());
        eventually("the attempt has ended", || is_over().then_some(()));
        signal(hosts[2].pid(), Signal::CONT);
        change.expect(0, "");
        let occupied = tracks::occupied_since(&site, first);
        let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
        assert!(occupied == [0, 0] || longest > LEASE, "{occupied:?} ticks after {fault:?}");
    }
}
