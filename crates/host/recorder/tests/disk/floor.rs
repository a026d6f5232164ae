//! History that is dropped while the stores run.

use crate::chains::{sources, trade, zone};
use crate::traffic::*;
use quorum::Epoch;
use recorder::api::{History, Read, Seal, Span};
use recorder::store::{Settings, Store};
use volumes::{Shelf, Volume};

/// The ticks that every column that goes on has.
fn least(traffic: &Traffic) -> u64 {
    let live = traffic.committed().into_values().filter(|it| it.stop.is_none());
    live.map(|it| it.values.len() as u64).min().unwrap()
}

fn drop_below(store: &mut Store, floor: u64, era: Option<Epoch>) {
    let base = Volume::base(floor, b"state").bytes().into();
    store
        .reader()
        .seal(Seal::Floor {
            name: Volume::check(Vec::clone(&base)).unwrap().name(),
            base,
            eras: vec![era],
        })
        .unwrap();
    store.flush().unwrap();
}

fn volumes(seat: &Settings) -> usize {
    Shelf::within(&seat.dir).files().count()
}

/// Asked for the ticks from `from` on, it gives all from `first` on. It lacks nothing.
#[track_caller]
fn assert_serves(store: &Store, traffic: &Traffic, from: u64, first: u64) {
    for (column, Expected { values, .. }) in traffic.committed() {
        let request =
            Read { spans: vec![Span { column, from, to: None }], times: false, pedigrees: false };
        let series = store.reader().read(&request).unwrap().series.remove(0);
        let first = first.min(values.len() as u64).max(from);
        assert_eq!(series.first, first);
        assert!(series.values.iter().eq(values.iter().skip(first as usize)), "{column:?}");
    }
    assert_eq!(store.reader().status().unwrap().disk.lacks, None);
}

#[test]
fn a_shelf_stays_level_and_serves_one_step_below_its_floor() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(1));
    let (mut floors, mut counts) = (vec![0, 0], Vec::new());
    for round in 0..12 {
        let floor = least(&traffic);
        traffic.feed(&mut stores.each_mut(), 8);
        drop_below(&mut stores[round % 3], floor, None);
        (0..2).for_each(|_| trade(&mut stores, &seats));
        floors.push(floor);
        counts.push(volumes(&seats[1]));
    }
    assert!(counts[4..].iter().all(|&it| it <= 7), "{counts:?}");
    let &[.., before, floor] = &floors[..] else { unreachable!() };
    let served = stores[2].reader().status().unwrap().columns.iter().map(|it| it.first).max();
    assert!([before, floor].contains(&served.unwrap()));
    for (store, seat) in stores.iter().zip(&seats) {
        store.reader().scrub(&sources(std::slice::from_ref(seat)), |_| {}).unwrap();
        assert_serves(store, &traffic, 0, floor);
        let base = store.reader().status().unwrap().base.unwrap();
        assert!(base.reach == floor && Shelf::within(&seat.dir).read(base).is_some());
    }
    traffic.feed(&mut stores.each_mut(), 8);
    drop_below(&mut stores[0], floor + 1, None);
    trade(&mut stores, &seats);
    assert_serves(&stores[0], &traffic, floor, floor);
    assert_serves(&stores[0], &traffic, floor - 1, floor + 1);
    drop(stores);
    assert_serves(&serving(&seats[0]), &traffic, 0, floor + 1);
}

#[test]
fn a_floor_of_another_era_or_an_earlier_one_changes_nothing() {
    let root = tempfile::tempdir().unwrap();
    let ((_, [mut store, ..]), mut traffic) = (zone(&root), Traffic::new(2));
    traffic.feed(&mut [&mut store], 8);
    drop_below(&mut store, 20, Some(Epoch { counter: 1, nonce: 2 }));
    traffic.check(&mut store);
    [20, 10].into_iter().for_each(|floor| drop_below(&mut store, floor, None));
    assert_eq!(store.reader().floor(), 20);
}

#[test]
fn a_longer_chain_without_the_floor_is_adopted_and_the_floor_stays() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(3));
    let mut floor = 0;
    for _ in 0..4 {
        floor = least(&traffic);
        traffic.feed(&mut stores.each_mut(), 8);
        drop_below(&mut stores[0], floor, None);
        stores[0].reader().repair(&sources(&seats)).unwrap();
        traffic.feed(&mut stores.each_mut(), 2);
        stores[1].checkpoint().unwrap();
    }
    (0..2).for_each(|_| trade(&mut stores, &seats));
    for store in &stores {
        assert_eq!(store.reader().head(), stores[0].reader().head());
        assert_serves(store, &traffic, floor, floor);
        assert_eq!(store.reader().status().unwrap().base.map(|it| it.reach), Some(floor));
    }
}

#[test]
fn an_empty_store_reports_no_inherited_volume_as_lost_before_it_knows_its_peers_floor() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, [mut peer, ..]), mut traffic) = (zone(&root), Traffic::new(4));
    traffic.feed(&mut [&mut peer], 8);
    drop_below(&mut peer, 20, None);
    for (reach, is_lost) in [(10, false), (30, true)] {
        let inherited = vec![Volume::base(reach, b"earlier").name()];
        let dir = root.path().join(format!("wiped-{reach}"));
        let store = Store::open(&Settings { dir, inherited, ..seats[1].clone() }).unwrap();
        let lacks_after_repair = || {
            store.reader().repair(&sources(&seats)).unwrap();
            store.reader().status().unwrap().disk.lacks.is_some()
        };
        assert!(!lacks_after_repair());
        store.reader().hear_head(0, peer.reader().head());
        assert_eq!(lacks_after_repair(), is_lost);
    }
}
