//! A controller moves to its standby's host, while one of the two hosts is slow to answer `change`.

use crate::support::{Sandbox, await_hold, eventually, is_alive, signal};
use crate::tracks::{self, PLAN, list_hosts};
use rustix::process::Signal;

/// `hut` goes from h4, which alone holds a train, to h2. A supervisor is paused from the hold on, until the plan has
/// changed or `change` says `words`.
fn move_beside_a_paused_supervisor(host: usize, words: Option<&str>) {
    let site = Sandbox::new();
    let hosts = tracks::start(&site, "['hut']\nstandby = 'h2'");
    let sensors = ["h4", "h2"].map(|host| tracks::drivers(&site, host));
    let before = tracks::stall(&site, &["hut+standby", "post"]);
    sensors[0][0].see_train();

    list_hosts(&site, &["['post']", "['hut']", "[]"]);
    let change = site.spawn(&format!("change --bundles b {PLAN} --yes"));
    // A slow machine can only hide a fault here.
    await_hold(&hosts[1], &change);
    signal(hosts[host - 1].pid(), Signal::STOP);
    eventually("the attempt has ended", || {
        let is_over = site.path("b/hosts/h1/data/opening.bin").exists() || !is_alive(change.pid());
        (is_over || words.is_some_and(|it| change.stderr().contains(it))).then_some(())
    });
    signal(hosts[host - 1].pid(), Signal::CONT);
    change.expect(0, "");
    assert!(tracks::occupied_since(&site, before)[0] > 0, "the train was missed");
}

#[test]
fn a_train_moves_although_the_host_that_holds_it_is_slow() {
    move_beside_a_paused_supervisor(4, Some("trying again"));
}

#[test]
fn so_it_does_if_the_one_that_is_to_latch_it_is() {
    move_beside_a_paused_supervisor(2, Some("trying again"));
}

#[test]
#[ignore = "expected to fail: journal/bugs/n-slow-host-loses-a-moved-train.md"]
fn or_if_its_holder_is_silent_for_so_long_that_it_passes_for_dead() {
    move_beside_a_paused_supervisor(4, None);
}
