//! A store gives up a copy only for one that it has read, and makes good those that it loses.

use crate::abandoned::seal_together;
use crate::chains::{sources, trade, zone};
use crate::traffic::*;
use recorder::api::{Column, History};
use recorder::store::{Origin, Settings, Store};
use std::fs;
use std::time::Duration;
use volumes::{Inventory, Name, Shelf, Volume};

fn damage(seat: &Settings, name: Name) {
    let path = Shelf::within(&seat.dir).path(name);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

fn lacks(store: &Store) -> bool {
    store.reader().status().unwrap().disk.lacks.is_some()
}

#[test]
fn a_chain_with_a_hole_is_adopted_neither_before_nor_after_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(1));
    traffic.feed(&mut stores.each_mut(), 4);
    stores.iter_mut().for_each(|store| store.checkpoint().unwrap());
    traffic.feed(&mut stores.each_mut(), 1);
    stores[0].checkpoint().unwrap();
    damage(&seats[0], stores[0].reader().head().unwrap());
    traffic.feed(&mut stores.each_mut(), 4);
    stores[0].checkpoint().unwrap();
    for _ in 0..2 {
        trade(&mut stores, &seats);
        drop(stores);
        stores = seats.each_ref().map(serving);
    }
    stores[1..].iter_mut().for_each(|store| traffic.check(store));
}

#[test]
fn a_chain_is_not_adopted_for_its_files_being_on_the_shelf() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(2));
    let [first, last] = [(); 2].map(|()| {
        traffic.feed(&mut stores.each_mut(), 4);
        stores[0].checkpoint().unwrap();
        stores[0].reader().head().unwrap()
    });
    Shelf::within(&seats[1].dir).fetch(last, &sources(&seats), &mut |_| {}).unwrap();
    seats[..2].iter().for_each(|seat| damage(seat, first));
    trade(&mut stores, &seats);
    traffic.check(&mut stores[1]);
}

#[test]
fn a_chain_whose_columns_are_elsewhere_than_the_logs_put_them_is_not_adopted() {
    let root = tempfile::tempdir().unwrap();
    let mut seats = [0, 1, 2].map(|seat| settings(root.path(), seat));
    let origins = [(Column::Output(10), Origin { tick: 50, stop: None })];
    seats[1..].iter_mut().for_each(|seat| seat.origins = origins.into());
    let mut stores = seats.each_ref().map(created);
    stores[0].checkpoint().unwrap();
    trade(&mut stores, &seats);
    assert_eq!(stores[1].reader().head(), None);
}

#[test]
fn a_volume_that_no_disk_has_stays_reported_when_the_chain_gives_way_to_a_peers() {
    let root = tempfile::tempdir().unwrap();
    let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(3));
    seal_together(&mut stores, &seats, &mut traffic);
    let lost = stores[0].reader().head().unwrap();
    seal_together(&mut stores, &seats, &mut traffic);
    seats.iter().for_each(|seat| damage(seat, lost));
    stores[1].reader().scrub(&sources(&seats), |_| {}).unwrap();
    for seat in [1, 0] {
        traffic.feed(&mut stores.each_mut(), 4);
        stores[seat].checkpoint().unwrap();
    }
    trade(&mut stores, &seats);
    assert!(stores[1].reader().head() == stores[0].reader().head() && lacks(&stores[1]));
}

/// A zone with five volumes, whose names are given.
fn aged(root: &tempfile::TempDir) -> ([Settings; 3], [Store; 3], [Name; 5]) {
    let ((seats, mut stores), mut traffic) = (zone(root), Traffic::new(4));
    let names = [(); 5].map(|()| {
        seal_together(&mut stores, &seats, &mut traffic);
        stores[0].reader().head().unwrap()
    });
    (seats, stores, names)
}

#[test]
fn a_scrub_that_could_not_pass_a_volume_is_done_again_once_that_is_mended() {
    let root = tempfile::tempdir().unwrap();
    let (seats, [store, ..], names) = aged(&root);
    names.iter().for_each(|&name| damage(&seats[0], name));
    store.reader().scrub(&sources(&seats[..1]), |_| {}).unwrap();
    store.reader().repair(&sources(&seats)).unwrap();
    assert!(store.reader().await_scrub(Duration::ZERO));
    store.reader().scrub(&sources(&seats), |_| {}).unwrap();
    assert!(names.iter().all(|&name| Shelf::within(&seats[0].dir).read(name).is_some()));
    assert!(!lacks(&store) && !store.reader().await_scrub(Duration::ZERO));
}

#[test]
fn a_volume_that_is_deleted_under_a_store_is_reported_and_fetched_unless_it_is_in_no_chain() {
    let root = tempfile::tempdir().unwrap();
    let (seats, [store, ..], [oldest, ..]) = aged(&root);
    let (shelf, spare) = (Shelf::within(&seats[0].dir), Volume::base(1, b"of no chain"));
    shelf.put(&spare).unwrap();
    let mut inventory = Inventory::default();
    store.reader().take_stock(&mut inventory);
    [oldest, spare.name()].iter().for_each(|&name| fs::remove_file(shelf.path(name)).unwrap());
    store.reader().take_stock(&mut inventory);
    assert!(lacks(&store));
    store.reader().repair(&sources(&seats)).unwrap();
    assert!(shelf.read(oldest).is_some() && store.reader().await_scrub(Duration::ZERO));
    store.reader().scrub(&sources(&seats), |_| {}).unwrap();
    assert!(!lacks(&store));
}
