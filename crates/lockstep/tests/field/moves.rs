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
use std::path::PathBuf;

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
fn a_held_train_moves_to_the_host_of_a_standby_whose_driver_has_missed_it() {
    move_with_a_held_train("['hut']\nstandby = 'h2'", &["post"], "h4");
}

#[test]
fn a_train_that_a_standby_has_not_told_its_leader_of_moves_with_its_controller() {
    move_with_a_held_train("['hut']\nstandby = 'h3'", &["hut+standby", "post"], "h3");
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
    let _h3 = site.spawn("host b/hosts/h3");
    eventually("h3 is back", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
    // A later train shows that the standby has been heard.
    sensors[1][1].see_train();
    let [busy, _] = eventually("its next train is logged", || {
        Some(tracks::occupied_since(&site, before)).filter(|it| it[1] > logged[1])
    });
    let longest = sensors.into_iter().flatten().map(Sensors::end).max().unwrap();
    assert!(busy == logged[0] || longest > LEASE, "{logged:?} ticks, and then {busy}");
}

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    /// h2 has the next plan, and only its driver sees the train.
    Staged,
    /// The tracks stand at their last tick, and the drivers of both h4 and h2 see it.
    Held,
    /// `change` has read their ledgers and heard h4, and only h4's driver sees it.
    Carried,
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
            await_prospect(&site, "h2", &change);
            (&["h2"][..], None)
        }
        Moment::Carried => {
            let last = await_last_tick(&hosts[0], &change);
            // `change` then waits for h2, with h4's answer in hand.
            signal(hosts[1].pid(), Signal::STOP);
            last.inspect(|&it| tracks::await_saved(&site, it as usize));
            std::thread::sleep(3 * LEASE);
            (&["h4"][..], last)
        }
    };
    signal(change.pid(), Signal::STOP);
    signal(hosts[1].pid(), Signal::CONT);
    last.inspect(|&it| tracks::await_saved(&site, it as usize));
    for host in witnesses {
        sensors[host][0].see_train();
    }
    let is_late = tracks::has_switched(&site);
    signal(change.pid(), Signal::CONT);
    assert_eq!(change.exit_code(), Some(0));
    let was_heeded = change.stderr().contains("only a driver that the change retires has seen it");
    let tick: u64 = change.expect(0, "").trim().parse().unwrap();
    // Otherwise the old plan has run on, and may have latched it.
    let has_stood = last == Some(tick);
    let [busy, quiet] = tracks::occupied_since(&site, first);
    if has_stood {
        assert!(tracks::occupied_since(&site, tick as usize)[0] > 0, "the new plan has missed it");
    }
    assert!(busy > 0 || is_late && moment == Moment::Carried, "the train was missed");
    let longest = sensors.into_values().flatten().map(Sensors::end).max().unwrap();
    assert!(quiet == 0 || longest > LEASE, "{quiet} ticks, {longest:?}");
    !is_late
        && match moment {
            Moment::Staged => true,
            Moment::Held => has_stood,
            Moment::Carried => was_heeded,
        }
}

const HOME_MOVES: (&str, [&str; 4]) = ("['hut']", ["['post']", "['hut']", "[]", "[]"]);
pub const STANDBY_MOVES: (&str, [&str; 4]) =
    ("['hut']\nstandby = 'h3'", ["['post']", "[]", "[]", "['hut']\nstandby = 'h2'"]);

pub fn await_prospect(site: &Sandbox, host: &str, change: &Background) -> PathBuf {
    let prospect = site.path(&format!("b/hosts/{host}/data")).join(field::catalogue::PROSPECT);
    eventually("it has the plan", || (prospect.exists() || !is_alive(change.pid())).then_some(()));
    prospect
}

#[test]
fn a_train_that_passes_in_the_hold_of_a_move_is_latched() {
    move_with_a_passing_train(HOME_MOVES, Moment::Held);
}

#[test]
fn a_train_that_only_the_next_homes_driver_has_seen_before_a_move_is_latched() {
    move_with_a_passing_train(HOME_MOVES, Moment::Staged);
}

#[test]
fn a_train_that_only_the_next_standbys_driver_has_seen_before_a_move_is_latched() {
    move_with_a_passing_train(STANDBY_MOVES, Moment::Staged);
}

#[test]
fn a_train_that_only_the_old_homes_driver_sees_after_its_ledger_is_read_is_latched() {
    move_with_a_passing_train(HOME_MOVES, Moment::Carried);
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

/// The standby leaves h3, whose `lockstep field` is paused. Only its program sees the train.
fn move_from_a_paused_driver(is_paused_in_the_hold: bool) -> bool {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, STANDBY_MOVES.0);
    let _sensors = ["h2", "h4"].map(|host| tracks::drivers(&site, host));
    let old = crate::Field::start_in(&site, "b/hosts/h3/data", "");
    old.scan(r#"{"busy": false, "quiet": false}"#);
    tracks::await_clear(&site);
    eventually("it is read", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
    let first = tracks::await_clear(&site);
    let pass_unread = || {
        signal(old.process.pid(), Signal::STOP);
        [r#"{"busy": true}"#, r#"{"busy": false}"#].into_iter().for_each(|it| old.scan(it));
    };

    list_hosts(&site, &STANDBY_MOVES.1);
    (!is_paused_in_the_hold).then(pass_unread);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    if is_paused_in_the_hold {
        await_hold(&hosts[0], &change);
        signal(change.pid(), Signal::STOP);
        pass_unread();
        let is_late = tracks::has_switched(&site);
        signal(change.pid(), Signal::CONT);
        if is_late {
            return false;
        }
    }
    let has_waited = || change.stderr().contains("on host h3 is not taking its scans");
    eventually("it waits, or ends", || (has_waited() || !is_alive(change.pid())).then_some(()));
    signal(old.process.pid(), Signal::CONT);
    change.expect(0, "");
    assert!(tracks::occupied_since(&site, first)[0] > 0, "the train was missed");
    true
}

#[test]
fn a_train_that_waits_in_the_pipe_of_a_paused_driver_that_retires_is_latched() {
    move_from_a_paused_driver(false);
    until_met("it is paused before the switch", || move_from_a_paused_driver(true));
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

#[test]
fn a_move_does_not_wait_for_a_retiring_driver_whose_scans_are_refused() {
    let site = Sandbox::new();
    let _hosts = tracks::start(&site, STANDBY_MOVES.0);
    let _sensors = ["h2", "h4"].map(|host| tracks::drivers(&site, host));
    let old = crate::Field::start_in(&site, "b/hosts/h3/data", "");
    old.scan(r#"{"busy": false, "quiet": false}"#);
    tracks::await_clear(&site);
    old.scan("a line that leaves all in doubt");
    old.await_refusal("later lines renew nothing");

    list_hosts(&site, &STANDBY_MOVES.1);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
}
