use crate::journal::plain;
use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use quorum::Store as _;
use rand::Rng;
use recorder::Error;
use recorder::api::{Column, History, Phase, Read, Span};
use recorder::store::{Identity, Reach, Readiness, Settings, Store};

#[test]
fn a_store_holds_and_serves_its_logs_through_new_epochs_checkpoints_and_restarts() {
    for seed in 0..8 {
        let root = tempfile::tempdir().unwrap();
        let settings = Settings { checkpoint_bytes: 16 << (8 + seed), ..settings(root.path(), 0) };
        let (mut store, mut traffic) = (created(&settings), Traffic::new(seed));
        for _ in 0..25 {
            traffic.feed(&mut [&mut store], 2);
            match traffic.random.random_range(0..6) {
                0 => store.checkpoint().unwrap(),
                1 => {
                    drop(store);
                    store = serving(&settings);
                }
                _ => {}
            }
            traffic.check(&mut store);
        }
    }
}

#[test]
fn sealing_keeps_times_drops_old_entries_and_bounds_the_journal() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    let (mut store, mut traffic) = (created(&settings), Traffic::new(1));
    let mut journal_bytes = Vec::new();
    for _ in 0..8 {
        traffic.feed(&mut [&mut store], 15);
        let before = store.reader().read(&everything()).unwrap();
        store.checkpoint().unwrap();
        assert_eq!(store.reader().read(&everything()).unwrap(), before);
        let files = files(&settings);
        journal_bytes.push(files["journal-0"].len() + files["journal-1"].len());
    }
    assert_eq!(journal_bytes[1], journal_bytes[7]);
    assert!(store.first(0).unwrap().length > traffic.logs[0].0.length * 9 / 10);
}

#[test]
fn readers_see_a_prefix_of_each_column_while_commits_and_checkpoints_go_on() {
    let root = tempfile::tempdir().unwrap();
    let settings = Settings { checkpoint_bytes: 16 << 10, ..settings(root.path(), 0) };
    let (mut store, mut traffic) = (created(&settings), Traffic::new(2));
    let reader = store.reader().clone();
    let seen = std::thread::scope(|scope| {
        let writer = scope.spawn(|| traffic.feed(&mut [&mut store], 100));
        let mut seen = vec![reader.read(&everything()).unwrap()];
        while !writer.is_finished() {
            seen.push(reader.read(&everything()).unwrap());
            seen.dedup();
        }
        seen
    });
    let committed = traffic.committed();
    for series in seen.iter().flat_map(|batch| &batch.series) {
        assert_eq!(
            series.values,
            committed[&series.column].values[..series.next.unwrap() as usize]
        );
    }
}

#[test]
fn a_starting_recorder_serves_nothing_and_one_that_cannot_vouch_gives_no_count() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    Traffic::new(3).feed(&mut [&mut created(&settings)], 5);
    let mut store = Store::open(&settings).unwrap();
    assert!(matches!(store.reader().read(&everything()), Err(Error::Starting(_))));
    assert!(store.reader().status().unwrap().columns.iter().all(|column| column.next.is_none()));

    let logs = [true, false, true].map(|vouches| Reach { settled: 0, vouches }).into();
    store.announce(Readiness { phase: Phase::Serving, era: None, why: None, logs });
    for series in store.reader().read(&everything()).unwrap().series {
        let (Column::Input(number) | Column::Output(number)) = series.column;
        assert_eq!(series.next.is_some(), number >= 20);
    }
}

#[test]
fn a_mark_is_served_though_no_later_commit_brings_it_to_the_journal() {
    let root = tempfile::tempdir().unwrap();
    let (mut store, mut traffic) = (created(&settings(root.path(), 0)), Traffic::new(3));
    traffic.feed(&mut [&mut store], 5);
    assert!(traffic.logs[2].0.settled < traffic.logs[2].0.length);
    traffic.settle();
    let logs = traffic.logs.iter().map(|(meta, _)| Reach { settled: meta.settled, vouches: true });
    store.announce(Readiness { phase: Phase::Serving, era: None, why: None, logs: logs.collect() });
    traffic.check_served(&**store.reader(), 0);
    store.checkpoint().unwrap();
    traffic.check_served(&**store.reader(), 0);
}

#[test]
fn a_skipped_tick_stalls_its_log_and_is_never_served_as_the_next() {
    let root = tempfile::tempdir().unwrap();
    let mut store = created(&settings(root.path(), 0));
    for tick in [0, 1, 3, 4] {
        let mut encoder = Encoder::default();
        encoder.push(Record::Output { output: 10, tick, bits: 100 + tick });
        append(&mut store, 1, &[encoder.bytes()]);
    }
    store.checkpoint().unwrap();
    let spans = vec![Span { column: Column::Output(10), from: 0, to: None }];
    let series = store
        .reader()
        .read(&Read { spans, times: false, pedigrees: false })
        .unwrap()
        .series
        .remove(0);
    assert_eq!((series.first, series.values, series.next), (0, vec![100, 101], Some(2)));
}

#[test]
fn only_a_furnished_disk_is_whole_and_it_is_fresh_only_once() {
    let root = tempfile::tempdir().unwrap();
    let (first, second) = (settings(root.path(), 0), settings(root.path(), 1));
    let state = |mut store: Store| (store.disk().unwrap().whole, store.is_furnished());
    assert_eq!(state(created(&first)), (true, true));
    assert_eq!(state(serving(&first)), (true, false));
    assert_eq!(state(serving(&second)), (false, false));
}

#[test]
fn a_furnished_store_outlasts_a_leap_of_the_wall_clock() {
    let root = tempfile::tempdir().unwrap();
    let first = settings(root.path(), 0);
    Store::furnish(&first, None).unwrap();
    for entry in std::fs::read_dir(&first.dir).unwrap() {
        let dir = std::fs::File::open(entry.unwrap().path()).unwrap();
        dir.set_modified(std::time::UNIX_EPOCH).unwrap();
    }
    let second = Settings { identity: Identity { run: 9, ..first.identity }, ..first.clone() };
    Store::furnish(&second, None).unwrap();
    assert!(serving(&first).is_furnished());
}

#[test]
fn the_next_plans_store_waits_beside_the_one_in_use_and_any_earlier_one_is_set_aside() {
    let root = tempfile::tempdir().unwrap();
    let old = settings(root.path(), 0);
    let plan = |run| Settings {
        identity: Identity { run, ..old.identity },
        earlier_plans: vec![old.identity.run],
        ..old.clone()
    };
    let (mut store, mut traffic) = (created(&old), Traffic::new(3));
    [8, 9].into_iter().for_each(|run| Store::furnish(&plan(run), None).unwrap());
    traffic.feed(&mut [&mut store], 5);
    drop(store);
    traffic.check(&mut serving(&old));
    let mut before = files(&old);
    assert!(serving(&plan(8)).disk().unwrap().whole);

    // Format 4 is that of lockstep 0.3, whose plans end at an upgrade.
    for format in [6, 5, 4] {
        let identity = before.get_mut("identity").unwrap();
        let body = postcard::to_stdvec(&(format as u32, old.identity)).unwrap();
        *identity = recorder::store::checked::wrap(&body, 0);
        restore(&old, &before);
        assert!(!serving(&plan(8)).disk().unwrap().whole && old.dir.join("damaged-1").exists());
    }
}

#[test]
fn a_store_in_use_or_of_another_run_or_seat_is_refused_and_left_alone() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    let store = created(&settings);
    let Err(busy @ Error::InUse(_)) = Store::open(&settings) else { panic!("it is in use") };
    assert!(busy.to_string().ends_with(&format!("in use by process {}", std::process::id())));
    drop(store);
    let (before, ours) = (files(&settings), settings.identity);
    for identity in [Identity { run: 8, ..ours }, Identity { seat: 1, ..ours }] {
        assert!(matches!(
            Store::open(&Settings { identity, ..settings.clone() }),
            Err(Error::Foreign { .. })
        ));
    }
    assert!(files(&settings) == before);
}

#[test]
fn a_store_of_format_5_or_6_opens_whole_and_only_a_recorder_labels_it_7() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    drop(created(&settings));
    let seed = xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&settings.identity).unwrap());
    let journals = ["store/journal-1", "store/journal-0"].map(|name| settings.dir.join(name));
    for (number, path) in (0..).zip(&journals) {
        std::fs::write(path, plain(number, &[], seed, false)).unwrap();
    }
    let path = settings.dir.join("store/identity");
    let label = |format: u32| {
        let body = postcard::to_stdvec(&(format, settings.identity)).unwrap();
        recorder::store::checked::wrap(&body, 0)
    };
    std::fs::write(&path, label(5)).unwrap();
    let (mut store, mut traffic) =
        (Store::open_unless_damaged(&settings).unwrap(), Traffic::new(3));
    traffic.feed(&mut [&mut store], 5);
    drop(store);
    assert_eq!(std::fs::read(&path).unwrap(), label(5));
    // The earlier release can still read what a reader has committed: plain records, with each entry's digest.
    let journal = std::fs::read(&journals[1]).unwrap();
    let mut rest = &journal[..];
    for number in 1..=6 {
        let length = u64::from_le_bytes(rest[16..24].try_into().unwrap()) as usize;
        rest = rest.strip_prefix(&plain(number, &rest[24..][..length], seed, false)[..]).unwrap();
    }
    let is_stored =
        |it: &quorum::Entry| journal.windows(8).any(|at| at == it.digest.0.to_le_bytes());
    assert!(traffic.logs.iter().all(|(_, entries)| entries.iter().all(is_stored)));

    let mut store = serving(&settings);
    traffic.check(&mut store);
    traffic.feed(&mut [&mut store], 5);
    drop(store);
    traffic.check(&mut serving(&settings));
    assert_eq!(std::fs::read(&path).unwrap(), label(7));

    std::fs::write(&path, label(6)).unwrap();
    drop(Store::open_unless_damaged(&settings).unwrap());
    assert_eq!(std::fs::read(&path).unwrap(), label(6));
    traffic.check(&mut serving(&settings));
    assert_eq!(std::fs::read(&path).unwrap(), label(7));

    std::fs::write(&path, label(8)).unwrap();
    let Err(refusal) = Store::open(&settings) else { panic!("the format is unknown") };
    assert!(refusal.to_string().contains("has storage format 8"), "{refusal}");
}
