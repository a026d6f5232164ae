//! History that is dropped while the run goes on.

use crate::change::{NEW, OLD, site_with_new_model};
use crate::hosts::{CHANGE, Deployment};
use crate::support::{Background, Sandbox, eventually, signal};
use crate::{await_more, column};
use rustix::process::Signal;
use std::fs;

/// The least tick that any volume on a recorder's shelf reaches.
pub fn oldest(site: &Sandbox, disk: &str) -> Option<u64> {
    let files = volumes::Shelf::within(&site.path(disk)).files();
    files.filter_map(|it| it.file_name()?.to_str()?.split_once('-')?.0.parse().ok()).min()
}

pub fn pause_checker(host: &Background) -> u32 {
    let is_checker = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("+checker"))
    };
    let checker = eventually("it has a checker", || host.children().into_iter().find(is_checker));
    signal(checker, Signal::STOP);
    checker
}

fn stop(site: &Sandbox, mut run: Background) -> u64 {
    site.ok("stop --dir run");
    run.exit_code();
    site.floor("run").unwrap()
}

fn tick_of(site: &Sandbox, change: &str) -> u64 {
    site.ok(change).trim().parse().unwrap()
}

/// Inputs, outputs and a replay begin at the floor, and agree.
#[track_caller]
pub fn assert_begins_at(site: &Sandbox, dir: &str, floor: u64) {
    let sums = site.ok(&format!("export --dir {dir} sum"));
    assert!(sums.starts_with(&format!("tick,sum\n{floor},")), "{sums}");
    for command in ["export", "export --inputs"] {
        let trace = site.ok(&format!("{command} --dir {dir}"));
        assert_eq!(column(&trace, "tick")[0], floor.to_string());
    }
    let replayed = site.ok(&format!("replay --dir {dir} sum --to {}", floor + 20));
    assert!(replayed.lines().eq(sums.lines().take(21)), "{replayed}");
    let said = site.stderr(0, &format!("verify --dir {dir}"));
    assert!(said.contains(&format!("ticks below {floor} have been dropped")), "{said}");
    for command in ["export", "export --inputs", "replay"] {
        site.expect(2, "tick 30 is gone", &format!("{command} --dir {dir} --from 30"));
    }
}

#[test]
fn old_ticks_go_and_the_rest_outlives_a_wiped_disk_and_a_restore() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --keep 1s --dir run"));
    let passed = site.await_floor("run", 50);
    eventually("the volumes are deleted", || {
        let mut disks = ["a", "b", "c"].map(|it| format!("run/recorders/rec-0{it}")).into_iter();
        disks.all(|disk| oldest(&site, &disk) >= Some(passed)).then_some(())
    });
    site.signal("rec-0a", Signal::STOP);
    fs::remove_dir_all(site.path("run/recorders/rec-0a")).unwrap();
    site.signal("rec-0a", Signal::KILL);
    eventually("it serves", || {
        site.node("run", "rec-0a").filter(|it| it["disk"].is_object() && it["starting"].is_null())
    });
    site.await_floor("run", passed + 100);
    let floor = stop(&site, run);
    fs::remove_dir_all(site.path("run/recorders/rec-0b")).unwrap();
    assert_begins_at(&site, "run", floor);
    site.expect(2, "tick 30 is gone", "watch --dir run sum --from 30");
    assert!(site.ok("watch --dir run sum").starts_with(&format!("sum {floor} ")));
    assert!(site.ok("watch --dir run broken").contains("division by zero"));

    site.ok("backup --dir run --out copy");
    let _run = site.spawn("run model.lus --controllers 2 --dir copy");
    await_more(&site, "copy", "sum", 150);
    assert_begins_at(&site, "copy", floor);
}

#[test]
fn the_floor_passes_a_change_and_a_client_that_it_has_overtaken_is_told() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 60);
    site.ok("watch --dir run sum --to 40 --cursor early");
    site.ok("backup --dir run --out early-copy");
    let change = |keep| site.ok(&format!("change --dir run {NEW} {keep} --yes"));
    change("--keep 1h");
    change("");
    let settings = || deploy::Cluster::open(&site.path("run")).unwrap().settings;
    assert_eq!((settings().keep_seconds, site.floor("run")), (Some(3600), Some(0)));
    let last: u64 = change("--keep 1s").trim().parse().unwrap();
    for disk in ["rec-0a", "rec-0b", "rec-0c"] {
        eventually("the earlier plans' volumes are deleted", || {
            oldest(&site, &format!("run/recorders/{disk}")).filter(|&it| it > last + 150)
        });
    }
    let floor = stop(&site, run);
    assert_begins_at(&site, "run", floor);
    site.expect(2, "tick 40 is gone", "watch --dir run sum --cursor early");
    site.expect(2, "more often than --keep", "backup --dir run --out early-copy");
    site.ok("verify --dir early-copy");

    let _run = site.spawn(&format!("run {NEW} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 10);
    let model = fs::read_to_string(site.path("new.lus")).unwrap();
    site.write("new.lus", &format!("-- the same\n{model}"));
    change("");
    await_more(&site, "run", "sum", 10);
    assert_begins_at(&site, "run", floor);
}

#[test]
fn a_backup_keeps_what_the_run_drops_and_a_cursor_above_the_floor_goes_on() {
    let site = site_with_new_model();
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 100);
    let tick: u64 = site.ok(&format!("change --dir run {NEW} --yes")).trim().parse().unwrap();
    await_more(&site, "run", "sum", 40);
    stop(&site, run);
    let seen = site.ok("watch --dir run sum --cursor seen").lines().count();
    site.ok("backup --dir run --out copy");
    let kept = site.ok("export --dir copy sum");

    // The test moves the floor itself, so that it makes just one step.
    let run = site.spawn(&format!("run {NEW} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 10);
    site.set_floor(tick);
    assert_begins_at(&site, "run", tick);
    stop(&site, run);
    let next = site.ok("watch --dir run sum --cursor seen");
    assert!(next.starts_with(&format!("sum {seen} ")), "{next}");
    site.ok("backup --dir run --out copy");
    let all = site.ok("export --dir copy sum");
    assert!(all.starts_with(&kept) && all.len() > kept.len());
    assert!(!site.stderr(0, "verify --dir copy").contains("dropped"));
}

#[test]
fn plans_below_the_floor_leave_only_their_names_and_a_backup_keeps_them() {
    let site = site_with_new_model();
    let model = fs::read_to_string(site.path("new.lus")).unwrap();
    let change = |number: u32, keep: &str| {
        site.write("new.lus", &format!("-- {number} {}\n{model}", "padding ".repeat(2_000)));
        let tick = tick_of(&site, &format!("change --dir run {NEW} {keep} --yes"));
        await_more(&site, "run", "sum", 5);
        tick
    };
    let run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 60);
    site.ok("watch --dir run sum --to 40 --cursor early");
    let ticks = [0, 1, 2, 3].map(|number| change(number, ""));
    stop(&site, run);
    site.ok("backup --dir run --out copy");
    let kept = site.ok("export --dir copy");
    let placement = site.ok("model --dir copy --at 0 --placement");
    let changes =
        || Vec::from_iter(site.events("run").into_iter().filter(|it| it["kind"] == "change"));
    let before = changes();

    // The test moves the floor itself at first, so that the backup can follow.
    let run = site.spawn(&format!("run {NEW} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 10);
    site.set_floor(ticks[3]);
    change(4, "");
    site.ok("backup --dir run --out copy");
    let whole = site.ok("export --dir copy --to 60");
    assert!(kept.starts_with(&whole) && whole.lines().count() == 61);
    assert!(!site.stderr(0, "verify --dir copy").contains("dropped"));
    assert_eq!(site.ok("model --dir copy --at 0 --placement"), placement);
    assert_begins_at(&site, "run", ticks[3]);

    let last = change(5, "--keep 1s");
    site.await_floor("run", last + 100);
    let plans = || fs::read_dir(site.path("run/recorders/rec-0a/volumes/plans")).unwrap().count();
    eventually("only the present plan's files are left", || (plans() <= 4).then_some(()));
    change(6, "--keep all");
    let floor = stop(&site, run);
    assert!(size_of_past(&site) < 3 * 16_000);
    assert_begins_at(&site, "run", floor);
    site.expect(2, "tick 40 is gone", "watch --dir run sum --cursor early");
    assert!(before.len() == 4 && changes().starts_with(&before));
    site.expect(2, "more often than --keep", "backup --dir run --out copy");
    site.ok("backup --dir run --out late-copy");
    assert_begins_at(&site, "late-copy", floor);
}

/// Before compression.
fn size_of_past(site: &Sandbox) -> usize {
    let [past, earlier] =
        ["run/past.bin", "run/earlier.bin"].map(|it| fs::read(site.path(it)).unwrap());
    past.len() + zstd::decode_all(&earlier[..]).unwrap().len()
}

#[test]
#[ignore = "expected to fail: journal/bugs/h24-earlier-plans-never-dropped.md"]
fn plans_below_the_floor_leave_only_their_names_with_no_further_change() {
    let site = site_with_new_model();
    let model = fs::read_to_string(site.path("model.lus")).unwrap();
    site.write("model.lus", &format!("-- {}\n{model}", "padding ".repeat(2_000)));
    let _run = site.spawn(&format!("run {OLD} --random-inputs --dir run"));
    await_more(&site, "run", "sum", 5);
    let tick = tick_of(&site, &format!("change --dir run {NEW} --keep 1s --yes"));
    site.await_floor("run", site.await_floor("run", tick));
    assert!(size_of_past(&site) < 16_000);
}

#[test]
fn a_host_that_is_late_by_plans_which_have_been_dropped_follows_the_last() {
    let mut it = Deployment::new(3, true);
    let [_, _, late] = it.seats();
    it.kill(late);
    for _ in 0..3 {
        let tick = tick_of(&it, &format!("{CHANGE} --keep 1s"));
        it.await_floor("client", tick + 200);
    }
    it.start(late);
    it.await_health();
    it.await_more(25);
}

#[test]
fn old_ticks_go_from_the_disk_of_a_recorder_that_its_host_no_longer_has() {
    let it = Deployment::new(4, false);
    let seats = it.seats();
    let other = (1..=4).find(|host| !seats.contains(host)).unwrap();
    // As if an earlier plan had had a second zone.
    let former = format!("data-h{other}/recorders/rec-1a");
    let shelf = volumes::Shelf::within(&it.path(&former));
    [10, 1 << 40].iter().for_each(|&tick| shelf.put(&volumes::Volume::base(tick, b"")).unwrap());
    it.ok(&format!("{CHANGE} --keep 1s"));
    eventually("they go", || oldest(&it, &former).filter(|&tick| tick == 1 << 40));
}

#[test]
fn a_change_whose_replay_the_floor_overtakes_begins_at_a_later_checkpoint() {
    let site = site_with_new_model();
    let _run = site.spawn(&format!("run {OLD} --random-inputs --keep 1s --dir run"));
    site.await_floor("run", 0);
    let cluster = deploy::Cluster::open(&site.path("run")).unwrap();
    let (text, overtaken) = (cluster.model().unwrap(), std::sync::Once::new());
    let dawdle = |what: &str, tick, _| {
        if what == "replaying" {
            // Recorders go on serving for one step of the floor.
            overtaken
                .call_once(|| _ = site.await_floor("run", site.await_floor("run", tick) + 100));
        }
    };
    // One that begins just at a checkpoint replays nothing.
    while !overtaken.is_completed() {
        let model = (&text, text.load().unwrap());
        service::Change::new(&cluster, model, &Default::default(), &dawdle).unwrap();
    }
}

#[test]
fn old_ticks_go_from_the_bundle_of_a_restored_host_too() {
    let site = site_with_new_model();
    site.ok(&format!("run {OLD} --random-inputs --ticks 10 --dir run"));
    let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n", site.subnet());
    site.write("hosts.toml", &String::from_iter((1..=3).map(host)));
    let mut it = Deployment::begin(site, 3, &format!("{OLD} --random-inputs --from run --keep 1s"));
    let restored = oldest(&it, "h1").unwrap();
    let seat = ["a", "b", "c"][it.seats().iter().position(|&host| host == 1).unwrap()];
    eventually("the recorder has dropped them", || {
        oldest(&it, &format!("data-h1/recorders/rec-0{seat}")).filter(|&tick| tick > restored)
    });
    eventually("the bundle has dropped them", || oldest(&it, "h1").is_none().then_some(()));

    it.wipe(1);
    it.start(1);
    eventually("its recorder has filled an empty disk without them", || {
        let recorder = it.node("client", &format!("rec-0{seat}"));
        recorder.filter(|it| it["disk"].is_object() && it["starting"].is_null())
    });
    it.ok("verify --dir client");
    let original = deploy::HostBundle::open(&it.path("bundles/hosts/h1"), &it.path("other-data"));
    assert_eq!(original.unwrap().restored_shelf(), None, "the restore may begin again from there");
}
