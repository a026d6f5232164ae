//! A controller moves to its standby's host, while one of the two hosts is slow to answer `change`.

use crate::support::{Sandbox, await_hold, eventually, is_alive, signal, until_met};
use crate::tracks::{self, PLAN, list_hosts};
use rustix::process::Signal;

/// `hut` goes from h4, which alone holds a train, to h2. A supervisor is paused from the hold on, until the plan has
/// changed or, if it `returns`, until `change` tries again. Gives whether that was for want of its answer.
fn move_beside_a_paused_supervisor(host: usize, returns: bool) -> bool {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let sensors = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    sensors[0][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    await_hold(&hosts[1], &change);
    signal(hosts[host - 1].pid(), Signal::STOP);
    let names_it =
        |line: &str| line.contains("trying again") && line.contains(&format!("host h{host}"));
    let is_missed = || change.stderr().lines().any(names_it);
    let was_in_time = eventually("the attempt has ended", || {
        let is_over = tracks::has_switched(&site) || !is_alive(change.pid());
        (is_over || returns && change.stderr().contains("trying again")).then(is_missed)
    });
    signal(hosts[host - 1].pid(), Signal::CONT);
    change.expect(0, "");
    assert!(tracks::occupied_since(&site, before)[0] > 0, "the train was missed");
    was_in_time
}

#[test]
fn a_train_moves_although_the_host_that_holds_it_is_slow() {
    until_met("h4 is paused in time", || move_beside_a_paused_supervisor(4, true));
}

#[test]
fn so_it_does_if_the_one_that_is_to_latch_it_is() {
    until_met("h2 is paused in time", || move_beside_a_paused_supervisor(2, true));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-slow-host-loses-a-moved-train.md"]
fn or_if_its_holder_is_silent_for_so_long_that_it_passes_for_dead() {
    move_beside_a_paused_supervisor(4, false);
}
