//! A file of a plan that is missing, damaged or from another plan is refused by its name.

use super::{PLAN, change, copy, cut_power, deployment, site, write_hosts};
use crate::support::Sandbox;
use std::fs;

const OF_CLIENT: [&str; 4] = ["manifest.bin", "model.bin", "past.bin", "settings.json"];
const OF_HOST: [&str; 3] = ["share.bin", "opening.bin", "settings.json"];

fn assert_refuses(site: &Sandbox, dirs: (&str, &[&str]), files: &[&str], command: &str) {
    spoil(site, dirs, files, |file, case| {
        let mut process = site.spawn(command);
        let (code, said) = (process.exit_code(), process.stderr());
        let is_refused = matches!(code, Some(1 | 2)) && said.contains(file);
        assert!(is_refused, "{command}, with case {case} of {file}: {code:?}, {said}");
    })
}

/// Each file in turn is deleted, damaged, and taken from each of `others` that has another.
fn spoil(
    site: &Sandbox,
    (dir, others): (&str, &[&str]),
    files: &[&str],
    check: impl Fn(&str, usize),
) {
    for file in files {
        let path = site.path(&format!("{dir}/{file}"));
        let sound = fs::read(&path).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        let read = |other| fs::read(site.path(&format!("{other}/{file}"))).ok();
        let strays =
            others.iter().map(read).filter(|it| it.as_ref().is_some_and(|it| *it != sound));
        for (case, bytes) in [None, Some(flipped)].into_iter().chain(strays).enumerate() {
            bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            check(file, case);
        }
        fs::write(&path, sound).unwrap();
    }
}

#[test]
fn each_file_of_a_run_and_of_its_backup_is_tied_to_its_plan() {
    let site = site();
    let change = |dir: &str, step: &str| {
        let run = site.spawn(&format!("run {PLAN} --dir {dir}"));
        site.await_more(dir, 5);
        site.write("new.lus", &super::MODEL.replace("+ 1", step));
        site.migrate(&format!("change --dir {dir} new.lus --controllers 1 --yes"));
        site.await_more(dir, 5);
        site.ok(&format!("stop --dir {dir}"));
        run.expect(0, "");
        site.ok(&format!("backup --dir {dir} --out backup-{dir}"));
    };
    change("run", "+ 2");
    copy(&site, "new.lus", "model.lus");
    ["older", "abandoned"].into_iter().for_each(|it| copy(&site, "run", it));
    copy(&site, "backup-run", "backup-older");
    change("abandoned", "+ 3");
    change("run", "+ 4");

    let (run, resume) =
        (("run", &["older", "abandoned"][..]), "run new.lus --controllers 1 --ticks 1");
    let files = [&OF_CLIENT[..], &OF_HOST[..2], &["origin.bin", "earlier.bin"]].concat();
    assert_refuses(&site, run, &files, &format!("{resume} --dir run"));
    assert_refuses(&site, run, &["past.bin", "settings.json"], "export --dir run");
    assert_refuses(&site, run, &["atlas.bin"], "why --dir run sum");
    let backup = ("backup-run", &["backup-older", "backup-abandoned"][..]);
    assert_refuses(&site, backup, &OF_CLIENT, "verify --dir backup-run");
    assert_refuses(&site, backup, &OF_CLIENT, &format!("{resume} --dir backup-run"));
    site.ok("verify --dir run");
    site.ok("verify --dir backup-run");
}

#[test]
fn settings_that_are_damaged_or_from_an_earlier_start_drop_no_field_input() {
    let site = site();
    site.ok(&format!("run {PLAN} --ticks 5 --dir run"));
    copy(&site, "run/settings.json", "earlier");
    site.ok(&format!("run {PLAN} --field track --safe safe.csv --ticks 9 --dir run"));
    let sound = fs::read(site.path("run/settings.json")).unwrap();
    for bit in 0..8 * sound.len() {
        let mut flipped = sound.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        fs::write(site.path("run/settings.json"), flipped).unwrap();
        assert!(deploy::Cluster::read(&site.path("run")).is_err(), "bit {bit}");
    }
    copy(&site, "earlier", "run/settings.json");
    site.expect(2, "settings.json", &format!("run {PLAN} --ticks 12 --dir run"));
}

#[test]
fn each_file_of_a_hosts_data_and_of_a_client_bundle_is_tied_to_its_plan() {
    let mut it = deployment();
    let keep_older = |it: &mut crate::hosts::Deployment| {
        cut_power(it, [1]);
        copy(it, "data-h1", "older");
        copy(it, "bundles/reader", "older-reader");
        it.start(1);
        it.await_health();
    };
    change(&it);
    keep_older(&mut it);
    change(&it);
    it.await_health();
    cut_power(&mut it, [1]);
    let kept = OF_CLIENT.map(|it| format!("client/{it}"));
    let files = Vec::from_iter(OF_HOST.into_iter().chain(kept.iter().map(String::as_str)));
    let plan = || deploy::HostBundle::open(&it.path("h1"), &it.path("data-h1")).unwrap().turn();
    assert_eq!(plan(), 2);
    spoil(&it, ("data-h1", &["older"]), &files, |file, case| {
        assert_eq!(plan(), 0, "{file} {case}")
    });
    let reader = ("bundles/reader", &["older-reader"][..]);
    assert_refuses(&it, reader, &OF_CLIENT, "export --dir bundles/reader");

    // Its record is now first written under a later plan than its bundle's.
    fs::remove_file(it.path("data-h1/disk.json")).unwrap();
    it.start(1);
    it.await_health();
    cut_power(&mut it, [1]);

    // The host gets its plan from the others, and keeps its recorder's disk.
    let sound = fs::read(it.path("data-h1/client/past.bin")).unwrap();
    copy(&it, "older/client/past.bin", "data-h1/client/past.bin");
    it.start(1);
    super::await_word(&it, 1, "client/past.bin");
    it.await_health();
    assert!(fs::read(it.path("data-h1/client/past.bin")).unwrap() == sound);
    assert!(!it.path("data-h1/recorders/rec-0a/damaged-1").exists());
    it.ok("verify --dir client");
}

#[test]
fn a_bundle_begins_where_its_own_opening_says() {
    let site = site();
    write_hosts(&site);
    site.ok(&format!("run {PLAN} --ticks 5 --dir run"));
    let bundle = format!("bundle {PLAN} --hosts hosts.toml");
    site.ok(&format!("{bundle} --out fresh"));
    ["one", "other"]
        .iter()
        .for_each(|out| drop(site.ok(&format!("{bundle} --from run --out {out}"))));
    for host in ["h1", "h4"] {
        let [fresh, one, other] = ["fresh", "one", "other"].map(|it| format!("{it}/hosts/{host}"));
        assert_refuses(&site, (&one, &[&other, &fresh]), &OF_HOST, &format!("host {one}"));
        copy(&site, &format!("{one}/opening.bin"), &format!("{fresh}/opening.bin"));
        site.expect(2, "opening.bin", &format!("host {fresh}"));
    }
}

#[test]
fn settings_from_before_the_first_resume_after_a_change_are_refused_too() {
    let site = site();
    let run = site.start(PLAN);
    site.ok(&format!("change --dir run {PLAN} --yes"));
    site.await_more("run", 1);
    site.ok("stop --dir run");
    run.expect(0, "");
    copy(&site, "run/settings.json", "earlier");
    site.ok(&format!("run {PLAN} --field track --safe safe.csv --ticks 1 --dir run"));
    copy(&site, "earlier", "run/settings.json");
    site.expect(2, "settings.json is older", &format!("run {PLAN} --ticks 1 --dir run"));
}

#[test]
fn a_bundles_files_for_the_checker_keep_no_host_out_and_are_not_read() {
    let site = site();
    write_hosts(&site);
    for out in ["one", "other"] {
        site.ok(&format!("bundle {PLAN} --hosts hosts.toml --out {out}"));
    }
    let assert_starts_unchecked = || {
        let dir = site.path("one/hosts/h1");
        let bundle = deploy::HostBundle::open(&dir, &dir.join("data")).unwrap();
        assert!(deploy::Cluster::of_host(&bundle.client_dir(), bundle.network).is_err());
    };
    let dirs = ("one/hosts/h1/client", &["other/hosts/h1/client"][..]);
    spoil(&site, dirs, &["manifest.bin", "model.bin", "settings.json"], |_, _| {
        assert_starts_unchecked()
    });
    copy(&site, dirs.1[0], dirs.0);
    assert_starts_unchecked();
}

#[test]
fn a_host_with_no_neighbour_gets_its_damaged_plan_again_from_its_own_disks() {
    let site = site();
    site.write("hosts.toml", &format!("[[host]]\nname = 'h1'\naddress = '{}.1'\n", site.subnet()));
    let mut it = crate::hosts::Deployment::begin(site, 1, PLAN);
    change(&it);
    change(&it);
    for file in ["client/model.bin", "opening.bin", "settings.json"] {
        cut_power(&mut it, [1]);
        it.write(&format!("data-h1/{file}"), "damaged");
        it.start(1);
        it.await_more(5);
    }
    it.ok("verify --dir client");
}
