//! Named operators' bundles, while hosts fail. The manual's test has the console.

use crate::change::{OLD, assert_sums, site_with_new_model};
use crate::hosts::{CHANGE, Deployment};
use crate::support::{PATIENCE, eventually, signal};
use deploy::events::Command;
use deploy::{Cluster, api};
use rustix::process::Signal;

pub fn deployment(count: usize) -> Deployment {
    let site = site_with_new_model();
    let host = |n| format!("{{name = 'h{n}', address = '{}.{n}'}},", site.subnet());
    let hosts = String::from_iter((1..=count).map(host));
    site.write("hosts.toml", &format!("standby = true\nhost = [{hosts}]"));
    Deployment::begin(site, count, OLD)
}

pub fn await_recorders(it: &Deployment) {
    eventually("all recorders serve", || {
        let status = it.status_of("client")?;
        let serving = status["nodes"].as_array()?.iter().filter(|it| it["disk"].is_object());
        (serving.count() == 3).then_some(())
    });
    it.await_more(10);
}

pub fn issue(it: &Deployment, name: &str, rights: &str) {
    it.ok(&format!("issue {name} --bundles bundles --out {name} {rights}"));
}

/// The status of the first answer of a host's supervisor.
pub fn post(
    it: &Deployment,
    bundle: &str,
    host: usize,
    path: &str,
    body: impl serde::Serialize,
) -> u16 {
    let client = Cluster::read(&it.path(bundle)).unwrap().client().unwrap();
    let (runtime, to) = (net::runtime().unwrap(), api::supervisor(host as u32 - 1));
    eventually("the host answers", || {
        match runtime.block_on(client.post_json::<serde_json::Value>(to, path, &body, PATIENCE)) {
            Ok(_) => Some(200),
            Err(net::Error::Refused { status, .. }) => Some(status),
            Err(_) => None,
        }
    })
}

/// On a busy machine a host may be unsure at first. It must never take the order.
#[track_caller]
pub fn assert_stop_is_denied(it: &Deployment, bundle: &str, host: usize) {
    let answer = || Some(post(it, bundle, host, api::STOP, ())).filter(|&it| it != 503);
    assert_eq!(eventually("the host is sure", answer), 403);
}

#[test]
fn hosts_hold_a_bundle_to_its_rights_and_name_it_in_events_also_after_a_change() {
    let it = deployment(3);
    issue(&it, "desk", "--set on --may restart");
    let tick = it.make_change();
    it.ok("set --dir desk on true");
    assert_eq!(it.await_event("desk", "command", &["set on to true"])["operator"], "desk");
    let restart = || it.output("restart --dir desk rec-0a").status.success().then_some(());
    eventually("the host is sure", restart);
    it.await_event("client", "command", &["restart rec-0a, by desk"]);

    for (command, what) in [("set step 4", "set step"), ("stop", "stop"), ("clear h1", "clear")] {
        it.expect(1, "lacks that right", &format!("{command} --dir desk"));
        it.await_event("client", "denied", &[&format!("desk may not {what}:")]);
    }
    // A client of its own gets no further, and cannot choose the name.
    let kill = api::Order { action: api::Action::Kill, nodes: vec!["east".into()], alias: None };
    assert_eq!(post(&it, "desk", 1, api::BEGIN, api::Invitation { disk: None }), 403);
    assert_ne!(post(&it, "desk", 1, api::ORDER, kill), 200);
    let report = |what| Command { operator: Some("client".into()), ..Command::plain(what) };
    assert_eq!(post(&it, "desk", 1, api::COMMAND, report("set step to 4 at tick 1")), 403);
    assert_eq!(post(&it, "desk", 1, api::COMMAND, report("set on to false at tick 1")), 409);
    issue(&it, "works", "--may switch");
    assert_eq!(post(&it, "works", 1, api::COMMAND, report(Command::SWITCH)), 200);
    assert_eq!(it.await_event("client", "command", &["switch"])["operator"], "works");
    assert_eq!(assert_sums(&it, "desk", Some(tick))[tick - 1], tick as i64);
    assert!(!it.ok("export --dir client --inputs step").contains(",4\n"), "nothing was set");
}

#[test]
fn a_bundle_that_is_issued_after_a_change_reads_the_ticks_of_both_plans() {
    let it = deployment(3);
    let tick = it.make_change();
    it.await_more(10);
    issue(&it, "desk", "");
    assert_eq!(assert_sums(&it, "desk", Some(tick))[tick - 1], tick as i64);
}

#[test]
fn a_revoked_bundle_that_has_missed_a_change_is_told_of_its_revocation() {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    it.ok("revoke desk --bundles bundles");
    it.make_change();
    it.await_more(10);
    it.expect(1, "has been revoked", "set --dir desk on true");
}

#[test]
fn a_set_whose_client_never_reports_it_is_an_event_with_its_operators_name() {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    let cluster = Cluster::open(&it.path("desk")).unwrap();
    let tick = client::Setter::new(&cluster).unwrap().set("on", "true", PATIENCE).unwrap();
    let event = it.await_event("client", "command", &[&format!("set on to true at tick {tick}")]);
    assert_eq!(event["operator"], "desk");
}

#[test]
fn a_revocation_holds_on_hosts_that_were_down_or_frozen_or_have_lost_their_disks() {
    let mut it = deployment(4);
    issue(&it, "desk", "--set on --may stop");
    issue(&it, "yard", "--may stop");
    let watch = it.spawn("watch --dir desk sum");
    watch.line().unwrap();
    let [first, second, third] = it.seats();
    let other = (1..=4).find(|it| ![first, second, third].contains(it)).unwrap();
    let frozen = it.hosts[other - 1].as_ref().unwrap().pid();
    signal(frozen, Signal::STOP);
    it.expect(0, "will hear of it", "revoke yard --bundles bundles");
    it.kill(first);
    it.expect(1, "No host takes its commands now", "revoke desk --bundles bundles");
    watch.expect(1, "has been revoked");

    // Alone, a host cannot know.
    [second, third].into_iter().for_each(|host| it.kill(host));
    it.start(first);
    assert_eq!(post(&it, "desk", first, api::STOP, ()), 503);
    [second, third].into_iter().for_each(|host| it.start(host));
    assert_stop_is_denied(&it, "desk", first);
    signal(frozen, Signal::CONT);
    assert_stop_is_denied(&it, "desk", other);
    assert_stop_is_denied(&it, "yard", other);
    await_recorders(&it);
    it.wipe(second);
    it.start(second);
    assert_stop_is_denied(&it, "desk", second);

    it.ok("issue desk --bundles bundles --out again --set on");
    it.ok("set --dir again on true");
    it.expect(1, "has been revoked", "set --dir desk on false");
    it.await_event("again", "revoked", &["desk"]);
}

#[test]
fn a_revocation_that_too_few_hosts_have_stored_fails_and_can_be_given_again() {
    let mut it = deployment(3);
    it.copy("bundles", "second-copy");
    issue(&it, "desk", "--may stop");
    it.expect(2, "there is no operator `desk`", "revoke desk --bundles second-copy");
    (1..=2).for_each(|host| it.kill(host));
    it.expect(1, "not surely revoked", "revoke desk --bundles second-copy --unlisted");
    (1..=2).for_each(|host| it.start(host));
    await_recorders(&it);
    it.ok("revoke desk --bundles second-copy --unlisted");
    (1..=3).for_each(|host| assert_stop_is_denied(&it, "desk", host));
    let is_listed = || it.ok("operators --bundles bundles").contains("desk    revoked");
    eventually("the first copy hears of it", || is_listed().then_some(()));
}

#[test]
fn revoking_the_shared_client_ends_its_copies_and_the_bundles_can_still_change_the_plan() {
    let it = deployment(3);
    it.expect(0, "bundles/client has new keys", "revoke client --bundles bundles");
    (1..=3).for_each(|host| assert_stop_is_denied(&it, "client", host));
    it.expect(1, "has been revoked", "status --dir client");
    it.copy("bundles/client", "client");
    let tick = it.make_change();
    it.ok("set --dir client on true");
    it.await_event("bundles/reader", "command", &["set on to true", "by client"]);
    assert_sums(&it, "client", Some(tick));
}

#[test]
fn a_bad_name_right_or_address_is_refused_and_leaves_no_bundle() {
    let site = site_with_new_model();
    site.write("hosts.toml", &format!("host = [{{name = 'h1', address = '{}.1'}}]", site.subnet()));
    site.ok(&format!("bundle {OLD} --hosts hosts.toml --out bundles"));
    site.ok("issue desk --bundles bundles --out desk");
    for (arguments, cause) in [
        ("desk", "has a bundle already"),
        ("client", "that `bundle` wrote"),
        ("../up", "is no name"),
        ("yard --set stap", "no input `stap`"),
        ("yard --may revoke", "possible values"),
        ("yard --serve client.lockstep", "no DNS name"),
        ("yard --serve yard:7443", "no DNS name"),
    ] {
        site.expect(2, cause, &format!("issue {arguments} --bundles bundles --out new"));
        assert!(!site.path("new").exists());
    }
    site.expect(2, "--serve", &format!("console --dir desk --listen {}.9", site.subnet()));
}

#[test]
fn a_keeper_on_an_empty_or_old_disk_and_one_that_missed_a_revocation_take_no_command_together() {
    let mut it = deployment(3);
    for (name, is_wiped) in [("desk", true), ("yard", false)] {
        issue(&it, name, "--may stop");
        await_recorders(&it);
        it.kill(1);
        it.copy("data-h1", "old");
        it.start(1);
        await_recorders(&it);
        it.kill(3);
        it.expect(1, "No host takes its commands now", &format!("revoke {name} --bundles bundles"));
        it.kill(2);
        it.wipe(1);
        if !is_wiped {
            it.copy("old", "data-h1");
        }
        [1, 3].into_iter().for_each(|host| it.start(host));
        for host in [1, 3, 1] {
            assert_eq!(post(&it, name, host, api::STOP, ()), 503);
        }
        it.start(2);
        (1..=3).for_each(|host| assert_stop_is_denied(&it, name, host));
    }
}

#[test]
fn a_revocation_during_a_change_holds_on_hosts_that_replace_all_the_old_ones() {
    let mut it = deployment(3);
    issue(&it, "desk", "--may change");
    it.hosts.resize_with(6, || None);
    let host = |n| format!("{{name = 'h{n}', address = '{}.{n}'}},", it.subnet());
    let hosts = String::from_iter((4..=6).map(host));
    it.write("hosts.toml", &format!("standby = true\nhost = [{hosts}]"));
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
    it.install(4);
    eventually("h4 has asked", || it.path("data-h4/revoked/.whole").exists().then_some(()));
    it.ok("revoke desk --bundles bundles");
    assert!(it.path("data-h4/revoked/desk.0").exists());
    (5..=6).for_each(|host| it.install(host));
    change.expect(0, "hosts that are retired: 3");
    await_refusal(&it, "has been revoked", &format!("{CHANGE} --as desk"));
}

/// On a busy machine the hosts may be unsure at first.
pub fn await_refusal(it: &Deployment, cause: &str, command: &str) {
    eventually(cause, || {
        let output = it.output(command);
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains(cause).then_some(())
    })
}

#[test]
fn a_change_and_a_prune_need_their_rights_and_have_their_operators_name() {
    let mut it = deployment(3);
    issue(&it, "desk", "--may restart");
    issue(&it, "works", "--may change,prune");
    await_refusal(&it, "lacks that right", &format!("{CHANGE} --as desk"));
    it.await_event("client", "denied", &["desk may not change"]);
    assert_eq!(crate::change::changed_at(&it, "client"), None);
    let tick = it.ok(&format!("{CHANGE} --as works"));
    let event = it.await_event("client", "change", &[&format!("tick {},", tick.trim())]);
    assert_eq!(event["operator"], "works");
    it.await_more(10);
    it.write("new.lus", &(std::fs::read_to_string(it.path("new.lus")).unwrap() + "\n-- edited\n"));
    let tick = it.make_change();
    it.await_event("client", "change", &[&format!("tick {tick},"), ", by client"]);

    it.kill(1);
    let prune = "prune --dir h1 --data data-h1 --before";
    await_refusal(&it, "lacks that right", &format!("{prune} 9 --as desk"));
    it.ok_once_its_disk_is_free(&format!("{prune} 2 --as works"));
    it.ok(&format!("{prune} 3"));
    it.start(1);
    it.await_event("client", "denied", &["desk may not prune"]);
    it.await_event("client", "command", &["prune before tick 2, by works"]);
    it.await_event("client", "command", &["prune before tick 3, by host h1"]);
}

#[test]
fn a_rename_gives_no_bundle_another_input_and_lists_the_rights_that_it_ends() {
    let it = deployment(3);
    issue(&it, "desk", "--set o*");
    issue(&it, "yard", "--set step");
    for (from, to) in [("model.lus", "renamed.lus"), ("one-ring.csv", "new.csv")] {
        it.write(to, &std::fs::read_to_string(it.path(from)).unwrap().replace("step", "offset"));
    }
    it.write("carry.csv", "signal,from\noffset,old step\n");
    let change = CHANGE.replace("new.lus", "renamed.lus --carry carry.csv");
    it.expect(2, "would let desk set it", &change);
    it.ok("revoke desk --bundles bundles");
    it.expect(0, "yard may set step, but not offset", &change);
    it.expect(1, "lacks that right", "set --dir yard offset 4");
}

#[test]
fn an_upgrade_with_a_stop_needs_the_right_to_stop() {
    let it = deployment(3);
    issue(&it, "desk", "--may upgrade");
    let answer = |is_stop| {
        let order = || {
            let build = deploy::upgrade::Build { version: "other".into(), protocol: 0 };
            deploy::upgrade::Restart { build, is_stop }
        };
        let answer = || post(&it, "desk", 1, deploy::upgrade::ROUTE, order());
        eventually("the host is sure", || Some(answer()).filter(|&it| it != 503))
    };
    assert_eq!([true, false].map(answer), [403, 409]);
}
