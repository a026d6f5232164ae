//! When a revocation counts as made, and how a console hears of it.

use crate::hosts::{CHANGE, Deployment};
use crate::operators::{
    assert_stop_is_denied, await_recorders, await_refusal, deployment, issue, post,
};
use crate::support::{PATIENCE, eventually};
use deploy::api;
use std::io::{Read, Write};

/// The status of a console's answer to a named bundle.
fn ask(it: &Deployment, url: &str, bundle: &str, request: &str) -> u16 {
    let address = url.split('/').nth(2).unwrap();
    let token = std::fs::read_to_string(it.path(bundle).join("token")).unwrap();
    let (mut stream, mut line) = (std::net::TcpStream::connect(address).unwrap(), [0; 12]);
    let head = format!("{request} HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[test]
fn a_revocation_is_made_only_once_all_keepers_have_it_and_then_outlasts_a_damaged_disk() {
    let mut it = deployment(3);
    issue(&it, "desk", "--may stop");
    it.kill(1);
    it.expect(1, "have been replaced: h1", "revoke desk --bundles bundles");
    let listing = it.ok("operators --bundles bundles");
    assert!(listing.contains("desk    may read; stop (a `revoke`"), "{listing}");
    it.expect(2, "has yet to succeed", "issue desk --bundles bundles --out again");
    it.start(1);
    let is_revoked =
        |it: &Deployment| it.ok("operators --bundles bundles").contains("desk    revoked");
    eventually("all have it", || is_revoked(&it).then_some(()));

    (1..=3).for_each(|host| it.kill(host));
    assert!(is_revoked(&it));
    it.write("data-h2/revoked/desk.0", "damaged");
    (1..=2).for_each(|host| it.start(host));
    (1..=2).for_each(|host| assert_stop_is_denied(&it, "desk", host));
    let entry = || std::fs::read_to_string(it.path("data-h2/revoked/desk.0")).unwrap();
    eventually("it is mended", || entry().contains("signature").then_some(()));
}

#[test]
fn a_lone_host_is_stopped_from_the_bundles_and_not_by_a_copy_of_client() {
    let mut it = deployment(3);
    (2..=3).for_each(|host| it.kill(host));
    assert_eq!(post(&it, "client", 1, api::STOP, ()), 503);
    it.expect(1, "2 of 3 hosts did not confirm", "stop --dir bundles/client");
    it.hosts[0].take().unwrap().expect(0, "");
}

#[test]
fn a_read_only_consoles_denial_is_an_event_in_its_callers_name() {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    it.ok("revoke desk --bundles bundles");
    let console = it.spawn("console --dir bundles/reader --port 0");
    let url = console.line().unwrap();
    eventually("it has heard", || (ask(&it, &url, "desk", "GET /v1/map") == 403).then_some(()));
    assert_eq!(ask(&it, &url, "desk", "POST /v1/inputs/on"), 403);
    it.await_event("client", "denied", &["desk may not POST /v1/inputs/on"]);
    assert!(!it.ok("events --dir client").contains("reader may not"));
}

#[test]
fn a_console_whose_first_keepers_have_been_retired_hears_of_a_revocation() {
    let mut it = deployment(3);
    ["desk", "yard"].into_iter().for_each(|name| issue(&it, name, ""));
    let console = it.spawn("console --dir bundles/reader --port 0");
    let url = console.line().unwrap();
    it.hosts.resize_with(6, || None);
    let host = |n| format!("{{name = 'h{n}', address = '{}.{n}'}},", it.subnet());
    let hosts = String::from_iter((4..=6).map(host));
    it.write("hosts.toml", &format!("standby = true\nhost = [{hosts}]"));
    let change = it.spawn(CHANGE);
    eventually("it waits", || change.stderr().contains("waiting for host").then_some(()));
    (4..=6).for_each(|host| it.install(host));
    change.expect(0, "hosts that are retired: 3");
    (1..=3).for_each(|host| it.kill(host));
    it.copy("bundles/client", "client");
    await_recorders(&it);
    it.ok("revoke desk --bundles bundles");
    let answers = || ["desk", "yard"].map(|name| ask(&it, &url, name, "GET /v1/status"));
    eventually("it has heard", || (answers() == [403, 200]).then_some(()));
}

#[test]
fn a_stopped_host_that_missed_a_revocation_is_not_pruned_by_that_bundle() {
    let mut it = deployment(3);
    issue(&it, "desk", "--may prune");
    it.kill(3);
    it.expect(1, "No host takes its commands now", "revoke desk --bundles bundles");
    await_refusal(&it, "has been revoked", "prune --dir h3 --data data-h3 --before 9 --as desk");
}

#[test]
fn a_replacement_that_no_host_has_heard_of_claims_no_revocation() {
    let mut it = deployment(3);
    (1..=3).for_each(|host| it.kill(host));
    it.expect(1, "could not be told: h2, h3", "replace h1 --bundles bundles --now");
    it.expect(0, "not surely revoked", "replace h1 --bundles bundles");
}

#[test]
fn a_replacement_has_its_own_keys_on_data_that_has_taken_a_later_plan() {
    let mut it = deployment(3);
    it.expect(0, "still answers", "replace h1 --bundles bundles");
    it.make_change();
    await_recorders(&it);
    it.kill(1);
    it.hosts[0] = Some(it.spawn("host bundles/hosts/h1@1 --data data-h1"));
    let old = deploy::HostBundle::open(&it.path("h1"), &it.path("empty")).unwrap();
    let (old, runtime) = (net::Client::new(&old.network).unwrap(), net::runtime().unwrap());
    eventually("the old key is refused", || {
        let answer = runtime.block_on(old.get(api::supervisor(1), api::TURN, PATIENCE));
        matches!(answer, Err(net::Error::Refused { status: 410, .. })).then_some(())
    });
    await_recorders(&it);
}

/// Changes one bit of every copy of a text in a process's heap.
fn damage(pid: u32, text: &str) {
    use std::os::unix::fs::FileExt;
    let memory =
        std::fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    let places = maps.lines().filter(|it| it.contains(" rw-p ")).flat_map(|line| {
        let (start, end) = line.split_once(' ').unwrap().0.split_once('-').unwrap();
        let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        let _ = memory.read_at(&mut bytes, start);
        let pattern = regex::bytes::Regex::new(&regex::escape(text)).unwrap();
        Vec::from_iter(pattern.find_iter(&bytes).map(|it| start + it.start() as u64))
    });
    let flip = |at| memory.write_at(&[text.as_bytes()[0] ^ 1], at).is_ok();
    assert!(Vec::from_iter(places).into_iter().filter(|&at| flip(at)).count() > 0);
}

#[test]
fn a_feeder_whose_keys_bad_memory_has_changed_blames_no_bundle() {
    let it = deployment(3);
    issue(&it, "desk", "--set on");
    it.ok("set --dir desk on true");
    let keys = deploy::Cluster::read(&it.path("desk")).unwrap().network.credentials;
    let certificate = keys.certificate.unwrap();
    let status = it.status_of("client").unwrap();
    for node in status["nodes"].as_array().unwrap().iter().filter(|it| it["role"] == "feeder") {
        damage(node["pid"].as_u64().unwrap() as u32, certificate.lines().nth(1).unwrap());
    }
    it.ok("set --dir desk on false");
}
