//! How the stores of a zone come to have the same volumes.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use quorum::{Batch, Change, LogMeta, Store as _};
use recorder::api::{Column, History, Read, Span};
use recorder::store::{Settings, Store};
use recorder::{Error, Stopped};
use std::fs;
use volumes::{Shelf, Sources, Volume};

pub fn sources(seats: &[Settings]) -> Sources {
    Sources::new(seats.iter().map(|seat| Shelf::within(&seat.dir)))
}

/// Each hears of the others' heads, as a running recorder does.
pub fn trade(stores: &mut [Store], seats: &[Settings]) {
    let heads = Vec::from_iter(stores.iter().map(|store| store.reader().head()));
    for store in stores {
        (0..).zip(&heads).for_each(|(seat, &head)| store.reader().hear_head(seat, head));
        store.reader().repair(&sources(seats)).unwrap();
        store.flush().unwrap();
    }
}

pub fn zone(root: &tempfile::TempDir) -> ([Settings; 3], [Store; 3]) {
    let seats = [0, 1, 2].map(|seat| settings(root.path(), seat));
    (seats.clone(), seats.each_ref().map(created))
}

#[test]
fn one_store_seals_and_the_others_adopt_its_volume_even_after_several_have_sealed_at_once() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(1));
    for sealers in [&[0][..], &[2], &[0, 1], &[1], &[2, 1, 0]] {
        for &seat in sealers {
            traffic.feed(&mut stores.each_mut(), 4);
            stores[seat].checkpoint().unwrap();
        }
        let last = stores[sealers[sealers.len() - 1]].reader().head();
        trade(&mut stores, &seats);
        for store in &mut stores {
            assert_eq!(store.reader().head(), last);
            traffic.check(store);
        }
    }
}

#[test]
fn a_chain_is_adopted_only_once_the_logs_have_come_as_far_and_never_from_another_history() {
    let root = tempfile::tempdir().unwrap();
    let (seats, [mut ahead, mut behind, mut stranger]) = zone(&root);
    let [mut ours, mut lagging, mut theirs] = [1, 1, 2].map(Traffic::new);
    ours.feed(&mut [&mut ahead], 8);
    lagging.feed(&mut [&mut behind], 2);
    theirs.feed(&mut [&mut stranger], 20);
    [&mut ahead, &mut stranger].into_iter().for_each(|store| store.checkpoint().unwrap());
    let mut stores = [ahead, behind, stranger];
    let heads = |stores: &[Store; 3]| stores.each_ref().map(|store| store.reader().head());
    let [head, _, strangers] = heads(&stores);
    trade(&mut stores, &seats);
    assert_eq!(heads(&stores), [head, None, strangers]);
    lagging.feed(&mut [&mut stores[1]], 6);
    stores[1].flush().unwrap();
    assert_eq!(heads(&stores), [head, head, strangers]);
    ours.check(&mut stores[1]);
}

#[test]
fn a_damaged_volume_gives_no_value_is_reported_and_is_mended_from_a_peer() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(3));
    for _ in 0..5 {
        traffic.feed(&mut stores.each_mut(), 4);
        stores[0].checkpoint().unwrap();
        trade(&mut stores, &seats);
    }
    drop(stores);
    let sound = files(&seats[1]);
    for (name, is_read) in
        sound.keys().filter(|it| is_volume(it)).zip([true, false].into_iter().cycle())
    {
        let mut disk = sound.clone();
        disk.get_mut(name).unwrap().iter_mut().skip(100).step_by(50).for_each(|byte| *byte ^= 1);
        restore(&seats[1], &disk);
        let mut store = serving(&seats[1]);
        match is_read {
            true => assert!(matches!(store.reader().read(&everything()), Err(Error::Volume(_)))),
            false => store.reader().scrub(&sources(&seats[1..2]), |_| {}).unwrap(),
        }
        let lacks = |store: &Store| store.reader().status().unwrap().disk.lacks;
        store.reader().repair(&sources(&seats[1..2])).unwrap();
        assert!(lacks(&store).is_some());
        store.reader().repair(&sources(&seats)).unwrap();
        assert!(lacks(&store).is_none() && files(&seats[1])[name] == sound[name]);
        traffic.check(&mut store);
    }
}

#[test]
fn a_store_does_not_count_until_it_has_the_volumes_of_earlier_plans() {
    let root = tempfile::tempdir().unwrap();
    let first = Volume::of_files(&[("first".into(), vec![1])].into(), Vec::new());
    let last = Volume::of_files(&[("last".into(), vec![2])].into(), vec![first.name()]);
    let seats = [0, 1, 2]
        .map(|seat| Settings { inherited: vec![last.name()], ..settings(root.path(), seat) });
    [&first, &last].into_iter().for_each(|it| Shelf::within(&seats[0].dir).put(it).unwrap());
    assert_eq!(
        seats.each_ref().map(|seat| created(seat).is_complete().unwrap()),
        [true, false, false]
    );
    for lost in [1, 0, 2, 1] {
        fs::remove_dir_all(&seats[lost].dir).unwrap();
        drop(Stopped::with(seats.clone(), &[Default::default(); LOGS]).unwrap());
        let is_kept = |seat: &Settings| Shelf::within(&seat.dir).read(first.name()).is_some();
        assert!(seats.iter().all(is_kept));
    }
}

#[test]
fn a_chain_that_has_lost_a_volume_gives_way_to_the_logs_and_is_taken_only_by_an_empty_disk() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(4));
    let [lost, _] = [(); 2].map(|()| {
        traffic.feed(&mut stores.each_mut(), 4);
        stores[0].checkpoint().unwrap();
        stores[0].reader().head().unwrap()
    });
    fs::remove_file(Shelf::within(&seats[0].dir).path(lost)).unwrap();
    trade(&mut stores, &seats);
    traffic.feed(&mut stores.each_mut(), 4);
    stores[1].checkpoint().unwrap();
    trade(&mut stores, &seats);
    stores.iter_mut().for_each(|store| traffic.check(store));

    let lost = Shelf::within(&seats[0].dir).path(stores[0].reader().head().unwrap());
    traffic.feed(&mut stores.each_mut(), 4);
    stores[0].checkpoint().unwrap();
    trade(&mut stores, &seats);
    drop(stores);
    let lost = lost.strip_prefix(&seats[0].dir).unwrap();
    seats.iter().for_each(|seat| fs::remove_file(seat.dir.join(lost)).unwrap());
    fs::remove_dir_all(&seats[0].dir).unwrap();
    let zone = Stopped::with(seats.clone(), &[Default::default(); LOGS]).unwrap();
    assert!(zone.status().unwrap().disk.lacks.is_some() && zone.read(&everything()).is_err());
}

/// Gives a store's log these ticks of its first input, all with this value.
fn latch(store: &mut Store, log: usize, ticks: std::ops::Range<u64>, bits: u64) {
    for tick in ticks {
        let (mut entry, input) = (Encoder::default(), 10 * log as u32);
        entry.push(Record::Input { input, tick, bits, set: None, is_substitute: false });
        append(store, log, &[entry.bytes()]);
    }
}

#[test]
fn a_gap_in_one_log_is_not_closed_by_a_chain_that_has_another_history_of_a_second() {
    for offered in [1, 9] {
        let root = tempfile::tempdir().unwrap();
        let (seats, mut stores) = zone(&root);
        let [own, peer, _] = &mut stores;
        latch(own, 2, 0..6, 1);
        latch(peer, 2, 0..2, offered);
        latch(peer, 1, 0..5, 1);
        [&mut *own, &mut *peer].into_iter().for_each(|store| store.checkpoint().unwrap());
        let first = peer.first(1).unwrap();
        let meta = LogMeta { length: first.length, settled: first.length, ..peer.meta(1).unwrap() };
        let (keep, skip, entries) = (first.length, Some(first.digest), Default::default());
        let changes = vec![Change { log: 1, keep, skip, entries, meta }];
        own.commit(&Batch { changes, ..Batch::default() }).unwrap();
        latch(own, 1, 4..5, 1);

        trade(&mut stores[..2], &seats);
        assert_eq!(stores[0].is_complete().unwrap(), offered == 1);
        let spans = vec![Span { column: Column::Input(20), from: 0, to: None }];
        let batch =
            stores[0].reader().read(&Read { spans, times: false, pedigrees: false }).unwrap();
        assert_eq!(batch.series[0].values, [1; 6]);
    }
}

#[test]
fn an_earlier_plans_volume_that_is_being_fetched_is_not_reported_as_damaged() {
    let root = tempfile::tempdir().unwrap();
    let volume = Volume::base(5, b"state");
    let seat = Settings { inherited: vec![volume.name()], ..settings(root.path(), 0) };
    // The fetch waits at each of two pipes, before it comes to a true copy.
    let shelves = ["a", "b", "c"].map(|it| Shelf::within(&root.path().join(it)));
    shelves.iter().for_each(|shelf| shelf.put(&volume).unwrap());
    let pipes = [0, 1].map(|it| shelves[it].path(volume.name()));
    for pipe in &pipes {
        fs::remove_file(pipe).unwrap();
        assert!(std::process::Command::new("mkfifo").arg(pipe).status().unwrap().success());
    }
    let mut store = created(&seat);
    let reader = store.reader().clone();
    let lacks = std::thread::scope(|scope| {
        scope.spawn(|| reader.repair(&Sources::new(shelves.clone())).unwrap());
        fs::File::create(&pipes[0]).unwrap();
        let lacks = reader.status().unwrap().disk.lacks;
        fs::File::create(&pipes[1]).map(|_| lacks).unwrap()
    });
    assert_eq!((lacks, store.is_complete().unwrap()), (None, true));
}
