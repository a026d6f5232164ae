//! What a release wrote opens whole in this version, and goes on under the plan stored with it.
//!
//! `scripts/record-release` made the archives. Each run in them ended as in a power cut.

mod support;

use rustix::process::Signal;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use support::{Sandbox, eventually};

const RELEASES: [&str; 2] = ["58d5de5", "d059d9e"];
const RUN: &str = "run model.lus --placement placement.csv --seed 1";
const HOSTS: [&str; 3] = ["h1", "h2", "h3"];

fn unpack(release: &str) -> Sandbox {
    println!("release {release}");
    let site = Sandbox::new();
    let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases");
    let archive = File::open(releases.join(format!("{release}.tar.zst"))).unwrap();
    zstd::stream::copy_decode(archive, File::create(site.path("all.tar")).unwrap()).unwrap();
    let mut tar = Command::new("tar");
    tar.current_dir(site.path(".")).args(["--no-same-owner", "-xf", "all.tar"]);
    assert!(tar.status().unwrap().success());
    site
}

/// Every value that a client of the release saw of the run `name` is in `dir`, at its tick.
#[track_caller]
fn assert_whole(site: &Sandbox, name: &str, dir: &str) {
    for (columns, option) in [("outputs", ""), ("inputs", "--inputs")] {
        let then = fs::read_to_string(site.path(&format!("{name}.{columns}.csv"))).unwrap();
        let now = site.ok(&format!("export --dir {dir} {option}"));
        assert!(then.lines().count() > 130 && now.lines().count() >= then.lines().count());
        for (then, now) in then.lines().zip(now.lines()) {
            let mut cells = then.split(',').zip(now.split(','));
            assert!(cells.all(|(then, now)| then.is_empty() || then == now), "{then} is now {now}");
        }
    }
    site.ok(&format!("verify --dir {dir}"));
}

/// Goes on past a restart from a snapshot that this version took under the old plan.
fn assert_goes_on(site: &Sandbox, dir: &str) {
    site.await_more(dir, 30);
    let status = site.status_of(dir).unwrap();
    site.ok(&format!("restart --dir {dir} {}", status["nodes"][0]["name"].as_str().unwrap()));
    site.await_more(dir, 30);
    site.ok(&format!("why --dir {dir} occupied_0"));
}

#[test]
fn a_released_run_without_shadows_resumes_on_its_input_file_and_fills_a_lost_disk() {
    for release in RELEASES {
        let site = unpack(release);
        assert_whole(&site, "run-plain", "run-plain");
        fs::remove_dir_all(site.path("run-plain/recorders/rec-0b")).unwrap();
        site.ok(&format!("{RUN} --no-shadows --inputs inputs.csv --ticks 220 --dir run-plain"));
        let reference = site.ok("reference model.lus --inputs inputs.csv");
        let saved = site.ok("export --dir run-plain");
        assert!(saved.lines().eq(reference.lines().take(221)));
    }
}

#[test]
fn a_released_run_with_shadows_resumes_and_keeps_the_value_that_was_set() {
    for release in RELEASES {
        let site = unpack(release);
        fs::rename(site.path("run-shadows"), site.path("run")).unwrap();
        let run = site.spawn(&format!("{RUN} --dir run"));
        assert_goes_on(&site, "run");
        let inputs = site.ok("export --dir run --inputs");
        let input = inputs.split(',').nth(1).unwrap();
        let tick: usize = site.ok(&format!("set --dir run {input} false")).trim().parse().unwrap();
        support::signal(run.pid(), Signal::TERM);
        run.expect(0, "resuming");
        assert_whole(&site, "run-shadows", "run");
        let inputs = site.ok("export --dir run --inputs");
        let held: Vec<_> =
            inputs.lines().skip(1).map(|row| row.split(',').nth(1).unwrap()).collect();
        assert!(held[100..tick].iter().all(|&value| value == "true") && held[tick] == "false");
    }
}

/// `subnet` keeps the hosts' addresses apart from those of every other test.
fn resumes_deployment(name: &str, subnet: u8) {
    for release in RELEASES {
        let site = unpack(release);
        let bundles = HOSTS.map(|host| format!("{name}/hosts/{host}"));
        let client = format!("{name}/client");
        let subnet = format!("127.{subnet}.{}.", std::process::id() as u8);
        for bundle in bundles.iter().chain([&client]) {
            let file = format!("{bundle}/network.json");
            let text = fs::read_to_string(site.path(&file)).unwrap();
            site.write(&file, &text.replace("127.255.0.", &subnet));
        }
        let _hosts = bundles.map(|bundle| site.spawn(&format!("host {bundle}")));
        eventually("the recorders vouch", || site.saved(&client));
        assert_goes_on(&site, &client);
        assert_whole(&site, name, &client);
        site.ok(&format!("replace h1 --bundles {name}"));
    }
}

#[test]
fn released_bundles_without_shadows_resume() {
    resumes_deployment("bundles-plain", 253);
}

#[test]
fn released_bundles_with_shadows_resume() {
    resumes_deployment("bundles-shadows", 254);
}
