//! Tethers on real processes.

use crate::fixture::await_standstill;
use crate::support::{Background, Sandbox, eventually};
use deploy::api::Action;
use serde_json::Value;

/// A cycle of four hops with one delay. Only `c` has the constant.
const RING: &str = "node main() returns (a, b, c, d: int);
let a = (0 -> pre d) + 1; b = a + 2; c = b + 1000003; d = c + 4; tel";
const STORED_CONSTANT: [u8; 3] = [0xc3, 0x84, 0x3d];
const MODEL: &str = "model.lus --placement placement.csv";

/// With the shadows that `plan` lists.
fn site() -> (Sandbox, Vec<Value>) {
    let site = Sandbox::new();
    site.write("model.lus", RING);
    site.write("placement.csv", "signal,controller\na,c0\nb,c1\nc,c2\nd,c3\n");
    let plan: Value = serde_json::from_str(&site.ok(&format!("plan {MODEL} --json"))).unwrap();
    (site, plan["shadows"].as_array().unwrap().clone())
}

fn start() -> (Sandbox, Background, Vec<Value>) {
    let (site, shadows) = site();
    let run = site.start(MODEL);
    site.await_saved(30);
    (site, run, shadows)
}

/// Makes a shadow of `c` in a stopped run add one too many, and returns its controller.
fn corrupt<'a>(site: &Sandbox, shadows: &'a [Value]) -> &'a str {
    // The stored plan has the controllers' programs last and in order, behind a format and a checksum.
    let hosts = shadows.iter().filter(|it| it["stage"] == "c").map(|it| it["controller"].as_str());
    let host = hosts.clone().flatten().min().expect("`c` has a shadow");
    let path = site.path("run/share.bin");
    let mut share = std::fs::read(&path).unwrap();
    let mut places = (0..share.len()).filter(|&at| share[at..].starts_with(&STORED_CONSTANT));
    let place = places.nth_back(hosts.count() - usize::from(host > "c2")).unwrap();
    share[place] += 1;
    let checksum = deploy::stored::checksum(share[0].into(), &share[12..]).to_le_bytes();
    share[4..12].copy_from_slice(&checksum);
    std::fs::write(&path, share).unwrap();
    site.list_files_anew("run");
    host
}

fn await_alarm(site: &Sandbox, kinds: &[&str]) -> Value {
    eventually("status raises the alarm", || {
        let alarms = site.status()?["alarms"].as_array()?.clone();
        alarms.into_iter().find(|alarm| kinds.iter().any(|&kind| alarm["kind"] == kind))
    })
}

#[test]
fn a_shadow_that_differs_from_its_home_raises_an_alarm_and_stops_the_streams() {
    let (site, shadows) = site();
    // Nothing is in a log yet, so only the tether can tell.
    site.ok(&format!("run {MODEL} --dir run --ticks 0"));
    let host = corrupt(&site, &shadows);
    let _run = site.start(MODEL);
    let alarm = await_alarm(&site, &["shadow_differs"]);
    assert_eq!(alarm["text"], format!("c (shadow) on {host} differs from its home on c2"));
    await_standstill(&site);
}

/// Whether the tether or a link's digest tells first depends on where the last snapshots fell.
#[test]
fn a_shadow_that_replays_other_values_raises_an_alarm_and_stops_the_streams() {
    let (site, run, shadows) = start();
    site.ok("stop --dir run");
    drop(run);
    corrupt(&site, &shadows);
    let _run = site.start(MODEL);
    await_alarm(&site, &["shadow_differs", "values_differ", "stream_stopped"]);
    await_standstill(&site);
}

#[test]
fn dependants_of_a_dead_home_stop_within_the_printed_tether() {
    let (site, _run, shadows) = start();
    let tethers = shadows.iter().filter(|it| it["home"] == "c2");
    let tether = tethers.filter_map(|it| it["tether_ticks"].as_u64()).max().unwrap();
    site.order("run", Action::Hold, "c2");
    // `a` is one delay further on, and the home may have shown a burst of ticks that it never
    // saved.
    let status = await_standstill(&site);
    let streams = status["streams"].as_array().unwrap();
    let saved = Vec::from_iter(streams.iter().map(|it| it["saved"].as_u64().unwrap()));
    assert!(saved.iter().all(|&ticks| ticks <= saved[2] + tether + 1 + 4), "{saved:?} {tether}");
    site.order("run", Action::Restart, "c2");
    site.await_more("run", 30);
    site.ok("verify --dir run");
}
