//! What a release wrote opens whole in this version, and goes on under a new plan.
//!
//! `scripts/record-release` made the archives. Each run in them ended as in a power cut.

#[path = "upgrade/inputs_apart.rs"]
mod inputs_apart;
#[path = "upgrade/same_plan.rs"]
mod same_plan;
mod support;

use rustix::process::Signal;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Instant;
use support::{Sandbox, eventually};
use volumes::Shelf;

const RELEASES: [&str; 4] = ["58d5de5", "d059d9e", "17da6a6", "9df4a58"];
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
        then.lines().zip(now.lines()).for_each(|(then, now)| assert_has(now, then));
    }
    site.ok(&format!("verify --dir {dir}"));
}

/// For two rows of a trace.
#[track_caller]
fn assert_has(now: &str, then: &str) {
    let mut cells = then.split(',').zip(now.split(','));
    assert!(cells.all(|(then, now)| then.is_empty() || then == now), "{then} is now {now}");
}

/// Goes on past a restart from a snapshot that this version took under the new plan.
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
        assert_eq!(site.status_of("run-plain").unwrap()["state"], "stopped");
        assert!(site.stopped_count("run-plain") >= 100);
        site.ok("why --dir run-plain occupied_0");
        fs::remove_dir_all(site.path("run-plain/recorders/rec-0b")).unwrap();
        site.ok(&format!("{RUN} --no-shadows --inputs inputs.csv --ticks 220 --dir run-plain"));
        let reference = site.ok("reference model.lus --inputs inputs.csv");
        let saved = site.ok("export --dir run-plain");
        assert!(saved.lines().eq(reference.lines().take(221)));

        // Any one copy of the earlier ticks is enough, and the next start replaces the others.
        let shelves = ["a", "b", "c"]
            .map(|it| Shelf::within(&site.path(&format!("run-plain/recorders/rec-0{it}"))));
        fs::remove_dir_all(shelves[0].dir()).unwrap();
        let volume = shelves[1].files().next().unwrap();
        let sound = fs::read(&volume).unwrap();
        fs::write(&volume, [&[!sound[0]], &sound[1..]].concat()).unwrap();
        assert_eq!(site.ok("export --dir run-plain"), saved);
        site.ok(&format!("{RUN} --no-shadows --inputs inputs.csv --ticks 260 --dir run-plain"));
        fs::remove_dir_all(shelves[2].dir()).unwrap();
        assert_eq!(fs::read(&volume).unwrap(), sound);
        assert!(site.ok("export --dir run-plain").lines().eq(reference.lines().take(261)));
        assert_eq!(site.ok("watch --dir run-plain occupied_0").lines().count(), 260);
    }
}

#[test]
fn a_released_run_is_left_as_it_is_by_another_model_or_another_input_file() {
    let site = unpack("17da6a6");
    let text = |name| fs::read_to_string(site.path(name)).unwrap();
    site.write("other.lus", &(text("model.lus") + "-- another\n"));
    site.expect(2, "different model", "run other.lus --placement placement.csv --dir run-plain");
    site.write("other.csv", &text("inputs.csv").replacen("\n7,true", "\n7,false", 1));
    site.expect(2, "at tick 7", &format!("{RUN} --inputs other.csv --dir run-plain"));
    assert_whole(&site, "run-plain", "run-plain");
}

#[test]
fn an_upgrade_that_is_killed_at_any_step_loses_nothing() {
    for step in ["volumes", "next", "next/share.bin", "next/manifest.bin", "taken", "past.bin"] {
        let site = unpack("17da6a6");
        let arguments =
            format!("{RUN} --no-shadows --inputs inputs.csv --ticks 200 --dir run-plain");
        let run = site.spawn(&arguments);
        let has_come = |name| site.path(&format!("run-plain/{name}")).exists();
        let began = Instant::now();
        while !has_come(step) && !has_come("past.bin") && began.elapsed() < support::PATIENCE {}
        support::signal(run.pid(), Signal::KILL);
        drop(run);
        assert_whole(&site, "run-plain", "run-plain");
        site.ok(&arguments);
        let reference = site.ok("reference model.lus --inputs inputs.csv");
        assert!(
            site.ok("export --dir run-plain").lines().eq(reference.lines().take(201)),
            "{step}"
        );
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

/// Makes `new` from a released deployment or backup.
fn bundle_from(site: &Sandbox, name: &str, model: &str) {
    let subnet = format!("{}.", site.subnet());
    let hosts = fs::read_to_string(site.path("hosts.toml")).unwrap();
    site.write("hosts.toml", &hosts.replace("127.255.0.", &subnet));
    site.ok(&format!("bundle {model} --hosts hosts.toml --from {name} --out new"));
}

/// A loaded machine may stay short of CPU, which says nothing about an upgrade.
fn await_health(site: &Sandbox) {
    let mut summary = serde_json::Value::Null;
    eventually("all is well", || {
        let status = site.status_of("new/client")?;
        if std::mem::replace(&mut summary, status["summary"].clone()) != summary {
            println!("{summary}");
        }
        let causes = status["causes"].as_array()?;
        let is_only_busy = !causes.is_empty()
            && causes.iter().all(|it| it["kind"] == "busy_host" || it["kind"] == "late_host");
        let is_only_busy = is_only_busy && status["alarms"].as_array()?.is_empty();
        (status["state"] == "healthy" || status["state"] == "degraded" && is_only_busy)
            .then_some(())
    });
}

fn brings_forward(name: &str, options: &str) {
    for release in RELEASES {
        let site = unpack(release);
        site.expect(2, "bundle --from", &format!("host {name}/hosts/h1"));
        site.expect(2, "bundle --from", &format!("status --dir {name}/client"));
        assert_whole(&site, name, name);
        // One host's disk may be lost.
        fs::remove_dir_all(site.path(&format!("{name}/hosts/h2/data"))).unwrap();

        bundle_from(&site, name, &format!("model.lus --placement placement.csv {options}"));
        fs::rename(site.path(&format!("{name}/hosts/h1/data")), site.path("old-data")).unwrap();
        fs::remove_dir_all(site.path(name)).unwrap();
        fs::remove_dir_all(Shelf::within(&site.path("new/hosts/h3")).dir()).unwrap();
        let start = |host: &str| site.spawn(&format!("host new/hosts/{host}"));
        let [first, _second, _third] = HOSTS.map(start);
        site.ok("begin --bundles new");
        assert_goes_on(&site, "new/client");
        assert_whole(&site, name, "new/client");
        let disks = fs::read_dir(site.path("new/hosts/h3/data/recorders")).unwrap().flatten();
        assert!(disks.flat_map(|disk| Shelf::within(&disk.path()).files()).count() > 0);

        // So may one be put back from before the upgrade.
        drop(first);
        fs::remove_dir_all(site.path("new/hosts/h1/data")).unwrap();
        fs::rename(site.path("old-data"), site.path("new/hosts/h1/data")).unwrap();
        let _first = start("h1");
        await_health(&site);
        site.ok("replace h1 --bundles new");
    }
}

#[test]
fn released_bundles_without_shadows_come_forward() {
    brings_forward("bundles-plain", "--no-shadows --inputs inputs.csv");
}

#[test]
fn released_bundles_with_shadows_come_forward() {
    brings_forward("bundles-shadows", "--random-inputs");
}

const SECOND: &str = "second.lus --controllers 2";

/// The last step that was set is 3.
fn assert_adds_seven(site: &Sandbox, dir: &str) {
    let sums = site.ok(&format!("export --dir {dir} sum"));
    let mut sums =
        sums.lines().rev().map(|row| row.split_once(',').unwrap().1.parse::<i64>().unwrap());
    assert_eq!(sums.next().unwrap() - sums.next().unwrap(), 7);
}

#[test]
fn a_released_run_or_backup_with_a_past_goes_on_through_another_change() {
    for name in ["run-changed", "backup-changed"] {
        let site = unpack("9df4a58");
        assert_whole(&site, name, name);
        site.expect(2, "different model", &format!("run first.lus --controllers 2 --dir {name}"));
        let _run = site.spawn(&format!("run {SECOND} --dir {name}"));
        site.await_more(name, 10);
        site.ok(&format!("change --dir {name} {SECOND} --yes"));
        site.await_more(name, 10);
        assert_whole(&site, name, name);
        assert_adds_seven(&site, name);
        assert!(!site.path(&format!("{name}/past")).exists());
    }
}

/// That release could not read its past any more, once it had changed such a deployment.
#[test]
fn a_released_deployment_that_was_made_from_a_backup_and_then_changed_comes_forward_whole() {
    let site = unpack("9df4a58");
    bundle_from(&site, "bundles-changed", SECOND);
    fs::remove_dir_all(site.path("bundles-changed")).unwrap();
    let _hosts = HOSTS.map(|host| site.spawn(&format!("host new/hosts/{host}")));
    site.ok("begin --bundles new");
    site.await_more("new/client", 10);
    site.ok(&format!("change --bundles new {SECOND} --hosts hosts.toml --yes"));
    site.await_more("new/client", 10);
    assert_whole(&site, "bundles-changed", "new/client");
    assert_adds_seven(&site, "new/client");
}

/// A text that gives other values stands in for one that this version reads in another way.
#[test]
fn a_released_model_that_no_longer_gives_the_saved_values_must_be_restated() {
    let site = unpack("9df4a58");
    let text = fs::read_to_string(site.path("second.lus")).unwrap();
    let [ours, misread] = ["2 * step", "3 * step"];
    for file in ["model.bin", "past.bin"].map(|it| site.path(&format!("run-changed/{it}"))) {
        let mut bytes = fs::read(&file).unwrap();
        let place = bytes.windows(ours.len()).position(|it| it == ours.as_bytes()).unwrap();
        bytes[place..][..ours.len()].copy_from_slice(misread.as_bytes());
        let checksum = xxhash_rust::xxh3::xxh3_64(&bytes[12..]).to_le_bytes();
        bytes[4..12].copy_from_slice(&checksum);
        fs::write(file, bytes).unwrap();
    }
    let resume = |model| format!("run {model} --controllers 2 --dir run-changed");
    site.write("misread.lus", &text.replace(ours, misread));
    site.expect(1, "may have read the model in another way", &resume("misread.lus"));
    site.write("wrong.lus", &text.replace(ours, "4 * step"));
    site.expect(1, "differs from the reference", &resume("wrong.lus"));
    let _run = site.spawn(&resume("second.lus"));
    site.await_more("run-changed", 10);
    assert_whole(&site, "run-changed", "run-changed");
}

/// A disk that was filled from its peers has the time of that for all that it was given.
#[test]
fn each_value_comes_forward_with_the_earliest_time_of_any_disk() {
    let times = |lost: Option<&str>| {
        let site = unpack("9df4a58");
        let disks = site.path("run-plain/recorders");
        lost.inspect(|it| fs::remove_dir_all(disks.join(it)).unwrap());
        let export = site.ok("export --dir run-plain --times");
        let rows = export.lines().skip(1).take(100);
        let cells = rows.flat_map(|row| row.split(',').skip(2).step_by(2));
        Vec::from_iter(cells.map(|it| it.parse::<u64>().unwrap()))
    };
    let [all, one, other] = [None, Some("rec-0a"), Some("rec-0c")].map(times);
    assert!(one != other && all.into_iter().eq(one.into_iter().zip(other).map(|(a, b)| a.min(b))));
}
