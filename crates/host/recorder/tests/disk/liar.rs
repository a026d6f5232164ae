//! What a store does with the entries and volumes of a recorder that computes wrongly.

use crate::chains::{sources, trade, zone};
use crate::traffic::*;
use quorum::{Batch, Change, Digest, Entry, LogMeta, Store as _};
use recorder::api::{Column, Seal, Verdict};
use recorder::store::{Settings, Store, checked};
use recorder::{Error, Stopped};
use std::sync::Arc;
use volumes::{Extent, Head, Library, Marks, Run, Shelf, Sources, Volume};

type Spoil = fn(&mut Extent, &mut Run);

const WRONG_VALUE: Spoil = |_, run| run.values[3] ^= 1;

/// A store's first volume with one column spoilt. It is put on its shelf, and has true hashes and digests.
fn forge(store: &Store, seat: &Settings, column: Column, spoil: Spoil) -> Volume {
    let (shelf, sound) = (Shelf::within(&seat.dir), store.reader().rest().unwrap());
    shelf.put(&sound).unwrap();
    let (library, head) = (Library::new(Sources::new([shelf.clone()]), 0), sound.head().unwrap());
    let columns = head.extents().map(|mut extent| {
        let span = [(extent.column, 0..extent.next)];
        let mut run = library.read(head.name, &span, true).unwrap().remove(0);
        if extent.column == column {
            spoil(&mut extent, &mut run);
        }
        (extent, run)
    });
    let forged = Volume::after(None, columns, head.contents.cuts.clone(), Marks::default());
    shelf.put(&forged).unwrap();
    forged
}

fn connect(store: &Store, peers: [&Store; 2]) {
    let peers = peers.map(|peer| Arc::downgrade(peer.reader()));
    store.reader().poll_peers_with(move |summary, _| {
        peers.iter().filter_map(|peer| Some(peer.upgrade()?.judge(summary))).collect()
    });
}

#[test]
fn a_volume_with_true_digests_and_false_contents_is_neither_confirmed_nor_adopted() {
    let shorten: Spoil = |extent, run| {
        extent.next -= 1;
        run.values.pop();
    };
    let cases: [(Column, Spoil, Verdict); 6] = [
        (Column::Output(20), |_, _| {}, Verdict::Agrees),
        (Column::Output(20), WRONG_VALUE, Verdict::Differs),
        (Column::Input(10), WRONG_VALUE, Verdict::Differs),
        (Column::Input(10), |_, run| run.substitutes.truncate(1), Verdict::Differs),
        (Column::Output(10), shorten, Verdict::Differs),
        (Column::Output(23), |extent, _| extent.stop = None, Verdict::Differs),
    ];
    for (column, spoil, verdict) in cases {
        // With a volume of its own, the judge has the earlier ticks only there.
        for has_sealed in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(1));
            traffic.feed(&mut stores.each_mut(), 6);
            has_sealed.then(|| stores[1].checkpoint().unwrap());
            traffic.feed(&mut stores.each_mut(), 6);
            let forged = forge(&stores[0], &seats[0], column, spoil);
            let judge = &mut stores[1];
            let summary = forged.summary(|_| 0).unwrap();
            assert_eq!(judge.reader().judge(&summary), verdict, "{column:?}");
            judge.reader().hear_head(0, Some(forged.name()));
            judge.reader().repair(&sources(&seats)).unwrap();
            judge.flush().unwrap();
            assert_eq!(judge.reader().head() == Some(forged.name()), verdict == Verdict::Agrees);
            traffic.check(judge);
        }
    }
}

#[test]
fn a_running_recorder_seals_only_what_a_peer_agrees_with_and_ends_if_both_differ() {
    use Verdict::*;
    for verdicts in [&[Differs, Agrees][..], &[], &[Unsure, Differs], &[Differs, Differs]] {
        let root = tempfile::tempdir().unwrap();
        let (seat, mut traffic) = (settings(root.path(), 0), Traffic::new(1));
        let mut store = created(&seat);
        traffic.feed(&mut [&mut store], 6);
        store.reader().poll_peers_with(|_, _| verdicts.into());
        let is_agreed = verdicts.contains(&Agrees);
        assert_eq!(store.reader().seal(Seal::Plain).is_ok(), is_agreed);
        assert_eq!(matches!(store.flush(), Err(Error::Faulty(_))), verdicts == [Differs; 2]);
        drop(store);
        let mut store = serving(&seat);
        assert_eq!(store.reader().head().is_some(), is_agreed);
        traffic.check(&mut store);
    }
}

/// A zone whose first store has a false value in its chain, as an earlier release could leave it.
fn with_false_chain(root: &tempfile::TempDir) -> ([Settings; 3], Traffic) {
    let ((seats, mut stores), mut traffic) = (zone(root), Traffic::new(1));
    traffic.feed(&mut stores.each_mut(), 12);
    let forged = forge(&stores[0], &seats[0], Column::Input(10), WRONG_VALUE).head().unwrap();
    stores[0].checkpoint().unwrap();
    let sound = Shelf::within(&seats[0].dir).read(stores[0].reader().head().unwrap()).unwrap();
    drop(stores);
    let [sound, forged] = [sound.head().unwrap(), forged].map(|it: Head| checked::encode(&it));
    let path = seats[0].dir.join("store/checkpoint");
    let mut bytes = std::fs::read(&path).unwrap().split_off(size_of::<u64>());
    let at = bytes.windows(sound.len()).position(|it| it == sound).unwrap();
    bytes.splice(at..at + sound.len(), forged);
    let seed = xxhash_rust::xxh3::xxh3_64(&checked::encode(&seats[0].identity));
    std::fs::write(path, checked::wrap(&bytes, seed)).unwrap();
    (seats, traffic)
}

#[test]
fn a_recorder_whose_chain_both_peers_contradict_takes_theirs_and_ends_as_faulty() {
    let root = tempfile::tempdir().unwrap();
    let (seats, mut traffic) = with_false_chain(&root);
    let mut stores = seats.each_ref().map(serving);
    trade(&mut stores, &seats);
    assert_eq!(stores.each_ref().map(|it| it.reader().head().is_some()), [true, false, false]);
    connect(&stores[0], [&stores[1], &stores[2]]);
    traffic.feed(&mut stores.each_mut(), 6);
    stores[1].checkpoint().unwrap();
    stores[0].reader().hear_head(1, stores[1].reader().head());
    stores[0].reader().repair(&sources(&seats)).unwrap();
    assert!(matches!(stores[0].flush(), Err(Error::Faulty(_))));
    drop(stores);
    traffic.check(&mut serving(&seats[0]));
}

#[test]
fn a_stopped_zone_is_not_read_from_a_chain_that_the_other_two_disks_contradict() {
    let root = tempfile::tempdir().unwrap();
    let (seats, mut traffic) = with_false_chain(&root);
    let stopped = Stopped::with(seats, &[Default::default(); LOGS]).unwrap();
    traffic.settle();
    traffic.check_served(&stopped, 0);
}

#[test]
fn an_entry_that_has_changed_since_it_got_its_digest_is_not_committed() {
    let root = tempfile::tempdir().unwrap();
    let seat = settings(root.path(), 0);
    let mut store = created(&seat);
    let entry = Entry { payload: &[2][..], ..Entry::after(Digest::default(), 0, &[3]) };
    let meta = LogMeta { length: 1, ..store.meta(0).unwrap() };
    let changes =
        vec![Change { log: 0, keep: 0, skip: None, entries: vec![entry.owned()].into(), meta }];
    assert!(matches!(store.commit(&Batch { changes, ..Batch::default() }), Err(Error::Faulty(_))));
    drop(store);
    let mut store = serving(&seat);
    assert!(store.disk().unwrap().whole && store.meta(0).unwrap().length == 0);
}
