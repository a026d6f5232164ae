//! An instance of a controller moves, while one of its two hosts is slow to answer `change`, or away.

use crate::moves::{STANDBY_MOVES, await_prospect, spoil_an_attempt};
use crate::sensors::Sensors;
use crate::support::{Sandbox, await_hold, eventually, is_alive, signal};
use crate::tracks::{self, PLAN, list_hosts};
use rustix::process::Signal;

/// `hut` goes from h4, which alone holds a train, to h2. A supervisor is paused from the hold on, until the plan has
/// changed or, if it `returns`, until `change` tries again.
fn move_beside_a_paused_supervisor(host: usize, returns: bool) {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let sensors = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    sensors[0][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    await_hold(&hosts[1], &change);
    signal(hosts[host - 1].pid(), Signal::STOP);
    eventually("the attempt has ended", || {
        let is_over = tracks::has_switched(&site) || !is_alive(change.pid());
        (is_over || returns && change.stderr().contains("trying again")).then_some(())
    });
    signal(hosts[host - 1].pid(), Signal::CONT);
    change.expect(0, "");
    assert!(tracks::occupied_since(&site, before)[0] > 0, "the train was missed");
}

#[test]
fn a_train_moves_although_the_host_that_holds_it_is_slow() {
    move_beside_a_paused_supervisor(4, true);
}

#[test]
fn a_train_moves_although_the_host_that_is_to_latch_it_is_slow() {
    move_beside_a_paused_supervisor(2, true);
}

#[test]
fn a_logged_train_moves_from_a_host_that_falls_silent_and_passes_for_dead() {
    move_beside_a_paused_supervisor(4, false);
}

#[test]
fn a_logged_train_moves_from_a_host_that_is_silent_from_before_the_change() {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let sensors = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    sensors[0][0].see_train();

    signal(hosts[3].pid(), Signal::STOP);
    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    signal(hosts[3].pid(), Signal::CONT);
    assert!(tracks::occupied_since(&site, before)[0] > 0, "the train was missed");
}

#[test]
fn a_new_standby_passes_a_train_on_to_a_leader_that_has_missed_the_move() {
    let site = Sandbox::new();
    let [_h1, _h2, _h3, h4] = tracks::start(&site, STANDBY_MOVES.0);
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["post"]);
    signal(h4.pid(), Signal::TERM);
    h4.expect(0, "");
    sensors[1][0].see_train();

    list_hosts(&site, &STANDBY_MOVES.1);
    site.ok(&format!("change --bundles b {PLAN} --yes"));
    // A slow machine can only hide a fault here, by letting the standby lead first.
    let _h4 = site.spawn("host b/hosts/h4");
    eventually("the train is latched", || {
        (tracks::occupied_since(&site, before)[0] > 0).then_some(())
    });
}

#[test]
fn a_reading_that_the_new_hosts_driver_has_named_outlasts_an_attempt() {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, STANDBY_MOVES.0);
    let _old = ["h3", "h4"].map(|host| tracks::drivers(&site, host));
    let _new = Sensors::name_once_in(&site, "b/hosts/h2/data");
    let first = tracks::await_clear(&site);

    list_hosts(&site, &["['post']", "['hut']", "[]", "[]"]);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    spoil_an_attempt(&hosts[2], change, Signal::STOP);
    let [_, quiet] = tracks::occupied_since(&site, first);
    assert!(quiet <= 1, "a clear track has {quiet} substitutes");
}

#[test]
fn a_new_home_that_misses_the_last_steps_repeats_no_logged_train() {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, STANDBY_MOVES.0);
    let sensors = ["h2", "h3", "h4"].map(|host| tracks::drivers(&site, host));
    let first = tracks::await_clear(&site);

    list_hosts(&site, &["['post']", "['hut']\nstandby = 'h4'", "[]", "[]"]);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    await_prospect(&site, "h2", &change);
    signal(change.pid(), Signal::STOP);
    sensors.iter().for_each(|it| it[0].see_train());
    let logged = tracks::occupied_since(&site, first);
    assert_eq!(tracks::pulses_since(&site, first), [1, 0]);
    signal(change.pid(), Signal::CONT);
    await_hold(&hosts[0], &change);
    signal(hosts[1].pid(), Signal::STOP);
    eventually("the plan has changed", || tracks::has_switched(&site).then_some(()));
    signal(hosts[1].pid(), Signal::CONT);
    change.expect(0, "");
    eventually("h2 is back", || site.status_of("b/client").filter(|it| it["state"] == "healthy"));
    assert_eq!(tracks::occupied_since(&site, first), logged, "the train was repeated");
}
