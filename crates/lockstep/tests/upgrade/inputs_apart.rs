//! In this archive, `18f93c1f` has let `up` run 7 s ahead of `yard`, which has the same controller and driver.

use super::support::{Background, Sandbox, eventually};
use super::{HOSTS, unpack};
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const MODEL: &str = "model.lus --controllers 1";

/// Runs `work` while one driver gives both inputs a reading.
fn with_a_driver(site: &Sandbox, dir: &str, work: impl FnOnce()) {
    struct Ends<'a>(&'a AtomicBool);
    impl Drop for Ends<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let has_ended = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _ends = Ends(&has_ended);
        scope.spawn(|| {
            let mut driver = eventually("it joins", || field::Driver::open(&site.path(dir)).ok());
            while !has_ended.load(Relaxed) {
                let mut scan = field::Scan::begin();
                for name in ["up", "yard"] {
                    driver.input(name).into_iter().for_each(|it| scan.set(it, 0));
                }
                _ = driver.write(&scan);
                std::thread::sleep(field::LEASE / 10);
            }
        });
        work();
    });
}

/// How many ticks of `up` and of `yard` are saved.
fn ends(site: &Sandbox, dir: &str) -> [usize; 2] {
    let inputs = site.ok(&format!("export --dir {dir} --inputs"));
    let rows = || inputs.lines().skip(1);
    [1, 2].map(|at| rows().filter(|row| row.split(',').nth(at) != Some("")).count())
}

/// If `up` had to wait for its scan, it would stand still while `yard` takes its next 300 ticks.
fn assert_both_go_on(site: &Sandbox, dir: &str) {
    let await_ticks = |[_, from]: [usize; 2]| {
        eventually("`yard` moves", || Some(ends(site, dir)).filter(|it| it[1] > from + 50))
    };
    let before = await_ticks(ends(site, dir));
    let after = await_ticks(before);
    assert!(before[0] > before[1] + 200, "{before:?}");
    assert!(after[0] - before[0] >= (after[1] - before[1]) / 2, "{before:?}, {after:?}");
}

fn start(site: &Sandbox, dir: &str) -> Background {
    let run = site.spawn(&format!("run {MODEL} --dir {dir}"));
    eventually("it runs", || site.status_of(dir)?["nodes"][0]["pid"].as_u64());
    run
}

#[test]
fn a_run_goes_on_with_them_at_once_and_so_do_its_resumption_and_its_backups() {
    let site = unpack("inputs-apart");
    let saved = site.ok("export --dir run a");
    assert!(saved.lines().count() > 300);
    for (dir, backup) in [("run", "before"), ("run", "after"), ("before", ""), ("after", "")] {
        if !backup.is_empty() {
            site.ok(&format!("backup --dir run --out {backup}"));
        }
        let mut run = start(&site, dir);
        with_a_driver(&site, dir, || assert_both_go_on(&site, dir));
        site.ok(&format!("stop --dir {dir}"));
        assert_eq!(run.exit_code(), Some(0));
        assert!(site.ok(&format!("export --dir {dir} a")).starts_with(&saved));
    }
}

#[test]
fn hosts_refuse_them_untouched_and_go_on_at_once_with_new_bundles() {
    let site = unpack("inputs-apart");
    let label = || fs::read(site.path("bundles/hosts/h1/data/recorders/rec-0a/store/identity"));
    let before = label().unwrap();
    for host in HOSTS {
        site.expect(2, "has let `up` run far ahead", &format!("host bundles/hosts/{host}"));
    }
    assert_eq!(label().unwrap(), before);
    let hosts = fs::read_to_string(site.path("hosts.toml")).unwrap();
    site.write("hosts.toml", &hosts.replace("127.255.1.", &format!("{}.", site.subnet())));
    site.ok(&format!("bundle {MODEL} --hosts hosts.toml --from bundles --out new"));
    let _hosts = HOSTS.map(|host| site.spawn(&format!("host new/hosts/{host}")));
    site.ok("begin --bundles new");
    with_a_driver(&site, "new/hosts/h1/data", || assert_both_go_on(&site, "new/client"));
}

#[test]
#[ignore = "expected to fail: journal/bugs/k84-upgrade-stalls-the-input-ahead.md"]
fn hosts_go_on_with_them_at_once_on_their_own_bundles() {
    let site = unpack("inputs-apart");
    let _hosts = HOSTS.map(|host| site.spawn(&format!("host bundles/hosts/{host}")));
    site.await_more("bundles/client", 0);
    with_a_driver(&site, "bundles/hosts/h1/data", || assert_both_go_on(&site, "bundles/client"));
}

#[test]
#[ignore = "takes minutes"]
fn a_change_makes_them_one_scan_again() {
    let site = unpack("inputs-apart");
    let _run = start(&site, "run");
    with_a_driver(&site, "run", || {
        assert_both_go_on(&site, "run");
        let mut change = site.command(&format!("change {MODEL} --dir run --yes"));
        assert!(change.status().unwrap().success());
        site.await_more("run", 50);
        let [up, yard] = ends(&site, "run");
        assert!(up.abs_diff(yard) < 50, "{up}, {yard}");
    });
    assert!(deploy::Cluster::read(&site.path("run")).unwrap().settings.field.apart.is_empty());
}

#[test]
fn an_unwired_input_and_a_second_zone_bar_no_upgrade_and_a_backup_gets_past_a_dead_sensor() {
    let site = unpack("inputs-apart");
    site.ok("backup --dir run --out backup");
    for dir in ["unwired", "backup"] {
        let _run = site.spawn(&format!("run model.lus --controllers 1 --dir {dir}"));
        eventually("it runs", || site.status_of(dir)?["nodes"][0]["pid"].as_u64());
    }
    let _hosts = Vec::from_iter((0..6).map(|it| site.spawn(&format!("host zones/hosts/h{it}"))));
    site.await_more("zones/client", 20);
}
