//! No state of the model is believed on the word of one checker.

use crate::support::{Sandbox, eventually, signal};
use client::replay::{Envelope, Replay, base_before, last_stored};
use client::timeline::Timeline;
use recorder::api::Seal;
use rustix::process::Signal;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

/// No output shows the count until `asked`.
const MODEL: &str = "node m(axles: int; asked: bool) returns (shown: int); var count: int;
  let count = (1000000000 -> pre count) + axles; shown = if asked then count else 0; tel";
const COUNT: u64 = 1_000_077_777;

/// Flips the lowest bit of each copy of a number in a process's data, and says how many there were.
fn spoil(pid: u32, number: u64) -> usize {
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let (maps, mut count) = (fs::read_to_string(format!("/proc/{pid}/maps")).unwrap(), 0);
    for range in maps.lines().filter_map(|line| Some(line.split_once(" rw-p")?.0)) {
        let (from, to) = range.split_once('-').unwrap();
        let [from, to] = [from, to].map(|it| u64::from_str_radix(it, 16).unwrap());
        let mut bytes = vec![0; (to - from) as usize];
        let _ = memory.read_exact_at(&mut bytes, from);
        for (at, word) in (from..).step_by(8).zip(bytes.chunks(8)) {
            if word == number.to_ne_bytes() {
                count += usize::from(memory.write_all_at(&(number ^ 1).to_ne_bytes(), at).is_ok());
            }
        }
    }
    count
}

/// Both `replay` and the controllers of the next plan have the true count.
fn assert_count_is_true(site: &Sandbox) {
    let tick = crate::await_more(site, "run", "shown", 2) + 1;
    let replayed = site.ok(&format!("replay --dir run count --from {tick} --to {}", tick + 1));
    assert_eq!(replayed, format!("tick,count\n{tick},{COUNT}\n"));
    site.ok("change --dir run model.lus --controllers 1 --yes");
    let tick: u64 = site.ok("set --dir run asked true").trim().parse().unwrap();
    crate::await_more(site, "run", "shown", 5);
    let saved = site.ok(&format!("export --dir run shown --from {tick} --to {}", tick + 1));
    assert_eq!(saved, format!("tick,shown\n{tick},{COUNT}\n"));
}

#[test]
fn a_bad_bit_in_the_checkers_state_reaches_no_checkpoint_no_base_and_no_controller() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let run = site.start("model.lus --controllers 1 --keep 5s");
    site.ok("set --dir run axles 77777 --pulse");
    let (cluster, counted) = (site.as_host(), crate::await_more(&site, "run", "shown", 5) + 5);
    let await_checkpoint = |after| {
        let last = || last_stored(&mut Timeline::new(&cluster), u64::MAX).ok()?;
        eventually("a checkpoint is stored", || last().filter(|it| it.0 > after));
    };
    await_checkpoint(counted);
    let checker = crate::keep::pause_checker(&run);
    let spoilt = crate::await_more(&site, "run", "shown", 5) + 5;
    assert!(spoil(checker, COUNT) > 0);
    signal(checker, Signal::CONT);
    await_checkpoint(spoilt);
    assert_count_is_true(&site);
}

/// A tick, and its state as a checker would have it in which a bit of the count has flipped.
fn wrong_state(site: &Sandbox) -> (u64, Envelope) {
    site.ok("set --dir run axles 77777 --pulse");
    let (cluster, tick) = (site.as_host(), crate::await_more(site, "run", "shown", 20) + 5);
    let mut timeline = Timeline::new(&cluster);
    let mut replay = Replay::with_properties_before(&mut timeline, tick).unwrap();
    let mut state = replay.checkpoint(&mut timeline).unwrap();
    *state.memories.iter_mut().find(|it| **it == Ok(COUNT)).unwrap() = Ok(COUNT ^ 1);
    (tick, Envelope { state: state.to_bytes(&replay.model), ..Envelope::default() })
}

/// As release 0.5.0 would. Gives its tick.
fn store_wrong_checkpoint(site: &Sandbox) -> u64 {
    let ((tick, envelope), cluster) = (wrong_state(site), site.as_host());
    let mut timeline = Timeline::new(&cluster);
    eventually("it is stored", || {
        timeline.archive.seal(0..1, &Seal::Checkpoint(tick, envelope.bytes())).unwrap();
        last_stored(&mut timeline, tick).unwrap()
    });
    tick
}

#[test]
fn a_wrong_checkpoint_that_an_earlier_release_has_stored_is_passed_over() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let _run = site.start("model.lus --controllers 1");
    let tick = store_wrong_checkpoint(&site);
    assert_count_is_true(&site);

    // Its plan has ended now. The floor may still stop at its tick, but not with its state.
    let replay = format!("replay --dir run count --from {tick} --to {}", tick + 1);
    assert_eq!(site.ok(&replay), format!("tick,count\n{tick},{COUNT}\n"));
    let base = base_before(&mut Timeline::new(&site.as_host()), tick).unwrap().unwrap();
    site.set_base(&base);
    assert_eq!(site.floor("run"), Some(tick));
    assert_eq!(site.ok(&replay), format!("tick,count\n{tick},{COUNT}\n"));
}

#[test]
fn a_salvage_passes_over_a_wrong_checkpoint_of_an_earlier_release_if_it_has_the_inputs() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let run = site.start("model.lus --controllers 1");
    store_wrong_checkpoint(&site);
    site.ok("stop --dir run");
    run.expect(0, "");
    site.ok("backup --salvage --dir run --out copy");
    let backup = deploy::Cluster::open(&site.path("copy")).unwrap();
    let (_, bytes) = backup.past.chapters.last().unwrap().closing.as_ref().unwrap();
    let model = backup.model().unwrap().load().unwrap();
    assert!(
        reference::Checkpoint::from_bytes(bytes, &model).unwrap().memories.contains(&Ok(COUNT))
    );
}

#[test]
fn a_host_with_two_recorders_goes_on_storing_checkpoints_while_the_only_other_host_is_dead() {
    let site = crate::change::site_with_new_model();
    let host = |n| format!("[[host]]\nname = 'h{n}'\naddress = '{}.{n}'\n", site.subnet());
    site.write("hosts.toml", &format!("{}controllers = ['c0']\n{}", host(1), host(2)));
    site.write("m.lus", "node m(x: int) returns (sum: int); let sum = x + 1; tel");
    site.write("m.csv", "signal,controller\nx,c0\nsum,c0\n");
    let mut it = crate::hosts::Deployment::begin(site, 2, "m.lus --placement m.csv --keep 5s");
    assert_eq!(it.seats().iter().filter(|&&host| host == 1).count(), 2);
    it.kill(2);
    let tick = crate::await_more(&it, "client", "sum", 25) + 25;
    let cluster = deploy::Cluster::open(&it.path("client")).unwrap();
    let last = || last_stored(&mut Timeline::new(&cluster), u64::MAX).ok()?;
    eventually("a checkpoint is stored", || last().filter(|it| it.0 > tick));
}

#[test]
fn a_wrong_state_at_the_end_of_a_backup_reaches_no_replay_and_no_restored_controller() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let run = site.start("model.lus --controllers 1");
    site.ok("set --dir run axles 77777 --pulse");
    crate::await_more(&site, "run", "shown", 10);
    site.ok("backup --dir run --out copy");
    site.ok("stop --dir run");
    run.expect(0, "");
    fs::remove_dir_all(site.path("run")).unwrap();
    fs::rename(site.path("copy"), site.path("run")).unwrap();

    let mut backup = deploy::Cluster::open(&site.path("run")).unwrap();
    let model = backup.model().unwrap().load().unwrap();
    let chapter = std::sync::Arc::make_mut(&mut backup.past).chapters.last_mut().unwrap();
    let (tick, bytes) = chapter.closing.as_mut().unwrap();
    let (tick, mut state) = (*tick, reference::Checkpoint::from_bytes(bytes, &model).unwrap());
    *state.memories.iter_mut().find(|it| **it == Ok(COUNT)).unwrap() = Ok(COUNT ^ 1);
    *bytes = state.to_bytes(&model);
    backup.write_backup(&site.path("run")).unwrap();

    let backup = deploy::Cluster::open(&site.path("run")).unwrap();
    let replay = Replay::with_properties_before(&mut Timeline::new(&backup), tick).unwrap();
    assert!(replay.interpreter.state().contains(&Ok(COUNT)));
    let run = site.start("model.lus --controllers 1");
    assert_count_is_true(&site);
    site.ok("stop --dir run");
    run.expect(0, "does not follow from its inputs");
}

#[test]
#[ignore = "expected to fail: journal/bugs/r-backup-ends-in-a-wrong-state.md"]
fn a_wrong_base_of_an_earlier_release_reaches_no_controller() {
    let site = Sandbox::new();
    site.write("model.lus", MODEL);
    let _run = site.start("model.lus --controllers 1");
    let (tick, envelope) = wrong_state(&site);
    site.set_base(&envelope.into_base(tick));
    assert_count_is_true(&site);
}
