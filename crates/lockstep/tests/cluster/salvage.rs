//! Exporting and restoring what is sound in a zone that refuses to start.

use crate::fixture::{RUN, copy, sandbox, steps};
use crate::support::Sandbox;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use volumes::Shelf;

fn disk(site: &Sandbox, name: &str) -> PathBuf {
    site.path(&format!("run/recorders/rec-{name}"))
}

fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of_entry = |entry: fs::DirEntry| match entry.path() {
        path if path.is_dir() => files(&path),
        path => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(dir).unwrap().flatten().flat_map(of_entry).collect()
}

/// A run of 60 ticks, with volumes that end a little after ticks 20 and 40.
fn recorded() -> Sandbox {
    let site = sandbox();
    site.write("inputs.csv", &steps(80));
    for ticks in [29, 49] {
        site.ok(&format!("{RUN} --inputs inputs.csv --ticks {ticks}"));
        site.ok("prune --dir run --before 0");
    }
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 60"));
    site
}

/// A plain reader refuses the run. A salvage has at least so many whole ticks, and a run goes on from it.
#[track_caller]
fn assert_salvages(site: &Sandbox, ticks: usize) {
    assert!(!site.output("export --dir run").status.success());
    let before = files(&site.path("run/recorders"));
    let reference = site.ok("reference model.lus --inputs inputs.csv");
    site.expect(0, "may have saved more", "backup --salvage --dir run --out restored");
    for command in ["export --salvage --dir run", "export --dir restored"] {
        let salvaged = site.ok(&format!("{command} --to {ticks}"));
        assert!(salvaged.lines().eq(reference.lines().take(1 + ticks)), "{command}: {salvaged}");
    }
    assert!(files(&site.path("run/recorders")) == before);
    site.ok("run model.lus --placement placement.csv --inputs inputs.csv --dir restored");
    site.assert_equals_reference("restored");
    site.ok("verify --dir restored");
}

#[test]
fn a_zone_with_one_disk_left_gives_what_that_disk_knew_to_be_saved() {
    let site = recorded();
    ["0a", "0c"].into_iter().for_each(|name| fs::remove_dir_all(disk(&site, name)).unwrap());
    assert_salvages(&site, 50);
}

#[test]
fn a_zone_whose_journals_are_all_damaged_gives_the_ticks_before_the_damage() {
    let site = recorded();
    for path in files(&site.path("run/recorders")).keys().filter(|it| it.ends_with("journal-0")) {
        fs::write(path, "").unwrap();
    }
    assert_salvages(&site, 40);
}

#[test]
fn a_zone_with_no_store_left_gives_what_is_in_the_volumes_of_any_disk() {
    let site = recorded();
    for (name, lost) in ["0a", "0b", "0c"].into_iter().zip([20, 40, 40]) {
        fs::remove_dir_all(disk(&site, name).join("store")).unwrap();
        lose_volumes(&site, name, lost);
    }
    assert_salvages(&site, 40);
}

fn lose_volumes(site: &Sandbox, name: &str, reach: u64) {
    let shelf = Shelf::within(&disk(site, name));
    let lost = shelf.names().filter(|it| (reach..reach + 10).contains(&it.reach));
    assert!(lost.map(|it| fs::remove_file(shelf.path(it)).unwrap()).count() > 0);
}

#[test]
fn a_salvage_ends_before_a_lost_volume_that_no_checkpoint_follows() {
    let site = recorded();
    ["0a", "0b", "0c"].into_iter().for_each(|name| lose_volumes(&site, name, 40));
    assert_eq!(site.ok("export --salvage --dir run --from 50").lines().count(), 11);
    assert_salvages(&site, 20);
}

#[test]
fn a_salvage_begins_at_the_first_checkpoint_after_a_lost_volume() {
    let site = recorded();
    site.write("inputs.csv", &steps(100_000));
    let run = site.start("model.lus --placement placement.csv --inputs inputs.csv");
    site.await_saved(70);
    site.store_checkpoint(50);
    site.ok("stop --dir run");
    run.expect(0, "");
    let tail = site.ok("export --dir run --from 50");
    ["0a", "0b", "0c"].into_iter().for_each(|name| lose_volumes(&site, name, 20));
    site.expect(0, "begins at tick 50", "backup --salvage --dir run --out restored");
    assert_eq!(site.ok("export --dir restored"), tail);
    let _run =
        site.spawn("run model.lus --placement placement.csv --inputs inputs.csv --dir restored");
    site.await_more("restored", 10);
    site.ok("verify --dir restored");
}

#[test]
fn a_salvage_begins_with_the_next_plan_if_the_last_volume_of_an_earlier_plan_is_lost() {
    let site = recorded();
    restore_and_run_to(&site, 70);
    let tail = site.ok("export --dir run --from 61");
    ["0a", "0b", "0c"].into_iter().for_each(|name| lose_volumes(&site, name, 52));
    let reference = site.ok("reference model.lus --inputs inputs.csv");
    assert!(site.ok("export --salvage --dir run --to 40").lines().eq(reference.lines().take(41)));
    site.expect(0, "begins at tick 61", "backup --salvage --dir run --out restored");
    assert_eq!(site.ok("export --dir restored"), tail);
    site.ok("run model.lus --placement placement.csv --inputs inputs.csv --dir restored");
    assert!(site.ok("export --dir restored").lines().skip(1).eq(reference.lines().skip(62)));
}

#[test]
fn a_salvage_ends_in_an_earlier_plan_if_no_tick_is_left_after_its_lost_volume() {
    let site = recorded();
    restore_and_run_to(&site, 70);
    for name in ["0a", "0b", "0c"] {
        fs::remove_dir_all(disk(&site, name).join("store")).unwrap();
        let shelf = Shelf::within(&disk(&site, name));
        shelf
            .names()
            .filter(|it| it.reach > 49)
            .for_each(|it| fs::remove_file(shelf.path(it)).unwrap());
    }
    assert_salvages(&site, 40);
}

const STATIONS: &str = "m.lus --placement m.csv";

/// Each of two stations counts its ticks, and adds `offset`.
fn write_stations(site: &Sandbox, offset: u64) {
    let model = format!(
        "node top(x, y: int) returns (near, far: int); var a, b: int;
         let a = (0 -> pre a) + 1; b = (0 -> pre b) + 1; near = a + x + {offset}; far = b + y; tel"
    );
    site.write("m.lus", &model);
    site.write("m.csv", "signal,controller\nx,c0\na,c0\nnear,c0\ny,c1\nb,c1\nfar,c1\n");
}

/// Makes a change, and gives its least tick.
fn change_stations(site: &Sandbox, offset: u64) -> u64 {
    write_stations(site, offset);
    site.ok(&format!("change --dir run {STATIONS} --yes")).trim().parse().unwrap()
}

/// Deletes every copy of the last volume of the first plan.
fn lose_the_first_plans_end(site: &Sandbox) {
    let lost = deploy::Cluster::open(&site.path("run")).unwrap().past.chapters[0].heads[0];
    for name in ["0a", "0b", "0c"] {
        fs::remove_file(Shelf::within(&disk(site, name)).path(lost)).unwrap();
    }
}

#[test]
fn a_salvage_begins_with_the_next_model_although_a_region_has_yet_to_reach_the_lost_volumes_ticks()
{
    salvage_beside_a_lagging_region(false);
}

#[test]
fn a_salvage_begins_with_the_next_model_although_the_floor_is_between_its_first_ticks() {
    salvage_beside_a_lagging_region(true);
}

fn salvage_beside_a_lagging_region(has_floor: bool) {
    let site = Sandbox::new();
    write_stations(&site, 0);
    let run = site.start(STATIONS);
    site.signal("c1", rustix::process::Signal::STOP);
    site.ok(&format!("watch --dir run near --to {}", site.count("run") + 400));
    site.signal("c1", rustix::process::Signal::CONT);
    site.await_more("run", 5);
    let first = change_stations(&site, 1_000_000);
    site.await_more("run", 10);
    has_floor.then(|| site.set_base(&site.store_checkpoint(first + 5)));
    site.ok("stop --dir run");
    run.expect(0, "");
    let saved = ["near", "far"].map(|it| site.ok(&format!("export --dir run {it}")));
    lose_the_first_plans_end(&site);
    site.expect(0, "begins with the model of tick", "backup --salvage --dir run --out restored");
    site.ok("verify --dir restored");
    let _run = site.spawn(&format!("run {STATIONS} --dir restored"));
    site.await_more("restored", 10);
    site.ok("verify --dir restored");
    for ((name, offset), saved) in [("near", 1_000_000), ("far", 0)].into_iter().zip(saved) {
        let restored = site.ok(&format!("export --dir restored {name}"));
        let rows = restored.lines().skip(1).filter_map(|it| it.split_once(','));
        let rows = Vec::from_iter(rows.filter(|it| !it.1.is_empty()));
        assert!(
            rows.iter()
                .all(|it| it.0.parse::<u64>().unwrap() + 1 + offset == it.1.parse::<u64>().unwrap())
        );
        assert!(restored.lines().any(|it| Some(it) == saved.lines().last()), "{name}");
    }
}

#[test]
fn a_salvage_begins_at_the_first_of_several_plans_after_a_lost_volume() {
    let site = Sandbox::new();
    write_stations(&site, 0);
    let run = site.start(STATIONS);
    // A volume ends at a snapshot.
    site.await_more("run", 60);
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("prune --dir run --before 0");
    let shelf = |name| Shelf::within(&disk(&site, name));
    let names = |name| Vec::from_iter(shelf(name).names());
    // Each recorder has sealed a volume of its own.
    let early = ["0a", "0b", "0c"].map(names).concat();
    assert!(early.iter().any(|it| it.reach > 0), "{early:?}");
    let run = site.start(STATIONS);
    site.await_more("run", 25);
    let ticks =
        [1, 2, 3].map(|offset| (change_stations(&site, offset), site.await_more("run", 25)).0);
    site.ok("stop --dir run");
    run.expect(0, "");
    for name in ["0a", "0b", "0c"] {
        early.iter().for_each(|&it| drop(fs::remove_file(shelf(name).path(it))));
    }
    site.expect(
        0,
        &format!("begins at tick {}\n", ticks[0]),
        "backup --salvage --dir run --out restored",
    );
    site.ok("verify --dir restored");
}

/// Gives the run a second plan.
fn restore_and_run_to(site: &Sandbox, ticks: u64) {
    site.ok("backup --dir run --out copy");
    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("copy"), site.path("run")).unwrap();
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks {ticks}"));
}

#[test]
fn two_old_disks_do_not_hide_the_volumes_of_a_third_whose_store_is_damaged() {
    let site = sandbox();
    site.write("inputs.csv", &steps(80));
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 9"));
    ["0a", "0b"].into_iter().for_each(|name| copy(&disk(&site, name), &site.path(name)));
    site.ok(&format!("{RUN} --inputs inputs.csv --ticks 49"));
    site.ok("prune --dir run --before 0");
    for name in ["0a", "0b"] {
        fs::remove_dir_all(disk(&site, name)).unwrap();
        copy(&site.path(name), &disk(&site, name));
    }
    let store = files(&disk(&site, "0c").join("store"));
    let is_checkpoint =
        |it: &PathBuf| it.file_name().unwrap().to_str().unwrap().starts_with("checkpoint");
    let (path, mut bytes) = store.into_iter().find(|it| is_checkpoint(&it.0)).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_salvages(&site, 40);
}

#[test]
fn a_base_just_after_a_pulse_does_not_hold_that_pulse() {
    let site = sandbox();
    let _run = site.start("model.lus --placement placement.csv");
    site.ok("set --dir run step 3");
    let pulse: u64 = site.ok("set --dir run step 5 --pulse").trim().parse().unwrap();
    site.await_saved(pulse + 10);
    let (_, base) = site.store_checkpoint(pulse + 1).files().pop_first().unwrap();
    let (_, _, state): (u64, u64, Vec<u8>) = postcard::from_bytes(&base).unwrap();
    let model = site.as_host().model().unwrap().load().unwrap();
    assert_eq!(reference::Checkpoint::from_bytes(&state, &model).unwrap().held, [Some(3)]);
}

#[test]
fn a_salvage_begins_at_a_later_checkpoint_if_the_base_is_lost() {
    let site = sandbox();
    let run = site.start("model.lus --placement placement.csv");
    site.await_saved(40);
    site.set_floor(10);
    site.store_checkpoint(30);
    site.ok("stop --dir run");
    run.expect(0, "");
    let tail = site.ok("export --dir run --from 30 --to 40");
    for shelf in ["0a", "0b", "0c"].map(|name| Shelf::within(&disk(&site, name))) {
        let bases = shelf.names().filter(|it| it.reach == 10);
        bases.for_each(|it| fs::remove_file(shelf.path(it)).unwrap());
    }
    site.expect(0, "begins at tick 30", "backup --salvage --dir run --out restored");
    assert_eq!(site.ok("export --dir restored --to 40"), tail);
    site.ok("verify --dir restored");
}

#[test]
fn a_volume_is_sealed_within_15_seconds_however_short_the_journal() {
    let site = sandbox();
    let _run = site.spawn(&format!("{RUN} --random-inputs"));
    site.await_saved(15 * 50);
    let has_volume = |name| {
        let shelf = disk(&site, name).join("volumes");
        shelf.exists() && !files(&shelf).is_empty()
    };
    assert!(["0a", "0b", "0c"].into_iter().any(has_volume));
}
