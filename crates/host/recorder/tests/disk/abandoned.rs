//! A floor or a prune holds only for the history and the zone in which it was ordered.

use crate::chains::{trade, zone};
use crate::traffic::*;
use quorum::Store as _;
use rand::{SeedableRng, rngs::StdRng};
use recorder::Stopped;
use recorder::api::{History, Seal};
use recorder::store::{Identity, Settings, Store};
use std::fs;
use volumes::{Shelf, Volume};

fn open(seats: &[Settings; 3]) -> Stopped {
    Stopped::with(seats.clone(), &[Default::default(); LOGS]).unwrap()
}

pub fn seal_together(stores: &mut [Store; 3], seats: &[Settings], traffic: &mut Traffic) {
    traffic.feed(&mut stores.each_mut(), 4);
    stores[0].checkpoint().unwrap();
    trade(stores, seats);
}

/// A stopped zone, from which histories part.
struct Fork {
    _root: tempfile::TempDir,
    seats: [Settings; 3],
    disks: [Files; 3],
    traffic: Traffic,
}

impl Fork {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let ((seats, mut stores), mut traffic) = (zone(&root), Traffic::new(1));
        (0..3).for_each(|_| seal_together(&mut stores, &seats, &mut traffic));
        traffic.settle();
        drop(stores);
        Self { _root: root, disks: seats.each_ref().map(files), seats, traffic }
    }

    /// Goes on from there in an era of its own, for so many volumes.
    fn branch(&self, seed: u64, volumes: usize) -> ([Store; 3], Traffic) {
        self.seats.iter().zip(&self.disks).for_each(|(seat, disk)| restore(seat, disk));
        fs::remove_dir_all(&self.seats[2].dir).unwrap();
        drop(open(&self.seats));
        let mut stores = self.seats.each_ref().map(serving);
        let mut traffic = Traffic { random: StdRng::seed_from_u64(seed), ..self.traffic.clone() };
        for (log, (meta, _)) in traffic.logs.iter_mut().enumerate() {
            *meta = stores[0].meta(log).unwrap();
        }
        (0..volumes).for_each(|_| seal_together(&mut stores, &self.seats, &mut traffic));
        traffic.settle();
        (stores, traffic)
    }

    /// The true history gets the first disk of another, and must keep all of its own on each disk.
    fn survives(&self, [theirs, ours]: [usize; 2], order: impl Fn(&mut Store)) {
        let (mut stores, _) = self.branch(2, theirs);
        order(&mut stores[0]);
        drop(stores);
        let stranger = files(&self.seats[0]);
        let (_, traffic) = self.branch(3, ours);
        restore(&self.seats[0], &stranger);
        for lost in [1, 2, 0] {
            let zone = open(&self.seats);
            traffic.check_served(&zone, 0);
            assert_eq!(zone.status().unwrap().base, None);
            drop(zone);
            fs::remove_dir_all(&self.seats[lost].dir).unwrap();
        }
    }
}

#[test]
fn a_disk_of_an_abandoned_history_does_not_bring_its_prune() {
    for lengths in [[0, 4], [1, 6], [6, 0]] {
        let order = |store: &mut Store| store.prune(u64::MAX).unwrap();
        Fork::new().survives(lengths, order);
    }
}

#[test]
fn a_disk_of_an_abandoned_history_does_not_bring_its_floor() {
    for lengths in [[1, 6], [2, 9], [6, 0]] {
        Fork::new().survives(lengths, |store| {
            for floor in [150, 170] {
                let base = Volume::base(floor, b"state").bytes().into();
                store
                    .reader()
                    .seal(Seal::Floor {
                        name: Volume::check(Vec::clone(&base)).unwrap().name(),
                        base,
                        eras: vec![None],
                    })
                    .unwrap();
                store.flush().unwrap();
                store.reader().repair(&Default::default()).unwrap();
            }
        });
    }
}

#[test]
fn a_disk_that_is_set_aside_while_the_zone_is_read_is_filled_from_its_peers_volumes() {
    let fork = Fork::new();
    fork.survives([9, 2], |_| {});
}

#[test]
fn a_prune_outlasts_the_loss_of_each_disk_in_turn() {
    let fork = Fork::new();
    let (mut stores, traffic) = fork.branch(2, 3);
    stores.iter_mut().for_each(|store| store.prune(200).unwrap());
    drop(stores);
    for seat in &fork.seats {
        fs::remove_dir_all(&seat.dir).unwrap();
        let zone = open(&fork.seats);
        traffic.check_served(&zone, 200);
        assert!(zone.status().unwrap().columns.iter().any(|it| it.first == 200));
    }
}

#[test]
fn a_prune_does_not_reach_a_later_plan_on_the_same_disk_or_a_zone_that_inherits_the_chain() {
    let fork = Fork::new();
    serving(&fork.seats[0]).prune(u64::MAX).unwrap();
    let inherited = Vec::from_iter(serving(&fork.seats[0]).reader().head());
    let shelf = volumes::Sources::new([Shelf::within(&fork.seats[0].dir)]);
    let elsewhere = tempfile::tempdir().unwrap();
    for seat in [settings(elsewhere.path(), 0), fork.seats[0].clone()] {
        let identity = Identity { run: 8, ..seat.identity };
        let mut store = created(&Settings { identity, inherited: inherited.clone(), ..seat });
        store.reader().repair(&shelf).unwrap();
        let mut traffic = Traffic::new(4);
        traffic.feed(&mut [&mut store], 4);
        traffic.check(&mut store);
    }
}

/// No client knows of such a copy, and a later change may give it to this zone again.
#[test]
fn a_prune_spares_a_chain_that_a_change_has_given_to_another_zone() {
    let fork = Fork::new();
    let (seat, shelf) = (&fork.seats[0], Shelf::within(&fork.seats[0].dir));
    let head = serving(seat).reader().head().unwrap();
    for (run, inherited) in [(8, vec![]), (9, vec![head])] {
        let (is_kept, identity) = (!inherited.is_empty(), Identity { run, ..seat.identity });
        let mut store = created(&Settings { identity, inherited, ..seat.clone() });
        Traffic::new(4).feed(&mut [&mut store], 12);
        store.prune(u64::MAX).unwrap();
        let mut is_cut = false;
        volumes::walk(head, &mut |name, _| {
            shelf.read(name).inspect(|it| is_cut |= it.pruned_outputs().next().is_some())
        });
        assert_eq!(is_cut, is_kept);
    }
}

/// The next plan's past has been written, and would not know of the prune.
#[test]
fn a_store_that_has_accepted_its_plans_end_is_not_pruned() {
    let fork = Fork::new();
    let mut store = serving(&fork.seats[0]);
    let mut lineage = serde_json::to_value(store.lineage().unwrap()).unwrap();
    let ending = quorum::Ending { tally: 0, successor: Vec::new() };
    lineage["fate"] = serde_json::json!({"Accepted": {"era": lineage["opened"], "ending": ending}});
    let lineage = Some(serde_json::from_value(lineage).unwrap());
    store.commit(&quorum::Batch { lineage, ..Default::default() }).unwrap();
    assert!(matches!(store.prune(100), Err(recorder::Error::Ending)));
    assert_eq!(store.reader().pruned(), 0);
}
