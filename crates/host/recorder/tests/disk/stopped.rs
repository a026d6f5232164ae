use crate::traffic::*;
use recorder::api::{Column, History};
use recorder::store::Settings;
use recorder::{Error, Stopped};
use std::fs;
use std::path::Path;

/// A stopped zone, its traffic, and an old disk for seat 0.
fn zone(root: &Path) -> ([Settings; 3], Traffic, Files) {
    let seats =
        [0, 1, 2].map(|seat| Settings { checkpoint_bytes: 16 << 10, ..settings(root, seat) });
    let mut traffic = Traffic::new(8);
    traffic.feed(&mut seats.each_ref().map(created).each_mut(), 3);
    let old = files(&seats[0]);
    let mut stores = seats.each_ref().map(serving);
    for _ in 0..12 {
        traffic.feed(&mut stores.each_mut(), 5);
        stores.iter_mut().for_each(|store| store.flush().unwrap());
    }
    traffic.settle();
    (seats, traffic, old)
}

fn open(seats: &[Settings; 3]) -> Stopped {
    Stopped::with(seats.clone(), &[Default::default(); LOGS]).unwrap()
}

fn prune(seats: &[Settings; 3], before: u64) -> Stopped {
    seats.iter().for_each(|seat| serving(seat).prune(before).unwrap());
    open(seats)
}

#[test]
fn any_one_disk_may_be_lost_old_or_damaged_again_and_again() {
    let root = tempfile::tempdir().unwrap();
    let (seats, traffic, old) = zone(root.path());
    restore(&seats[0], &old);
    traffic.check_served(&open(&seats), 0);
    for seat in &seats {
        fs::remove_dir_all(&seat.dir).unwrap();
        traffic.check_served(&open(&seats), 0);
    }
    for is_harmed in [is_volume, |name: &str| name == "checkpoint"] {
        let mut disk = files(&seats[0]);
        disk.iter_mut().filter(|it| is_harmed(it.0)).for_each(|it| it.1.fill(1));
        restore(&seats[0], &disk);
        (0..2).for_each(|_| traffic.check_served(&open(&seats), 0));
    }
    assert!(seats[0].dir.join("damaged-1").exists());
}

#[test]
fn two_lost_disks_are_refused_every_time() {
    let root = tempfile::tempdir().unwrap();
    let (seats, ..) = zone(root.path());
    seats[1..].iter().for_each(|seat| fs::remove_dir_all(&seat.dir).unwrap());
    for _ in 0..2 {
        assert!(matches!(
            Stopped::with(seats.clone(), &[Default::default(); LOGS]),
            Err(Error::TooFewDisks { whole: 1, .. })
        ));
    }
}

#[test]
fn a_damaged_disk_is_not_moved_while_a_second_is_damaged_too() {
    let root = tempfile::tempdir().unwrap();
    let (seats, traffic, _) = zone(root.path());
    let sound = files(&seats[1]);
    seats[1..].iter().for_each(|seat| fs::write(seat.dir.join("store/identity"), "?").unwrap());
    let message =
        Stopped::with(seats.clone(), &[Default::default(); LOGS]).err().unwrap().to_string();
    assert!(message.contains("seat-2: the store is damaged: its identity"), "{message}");
    assert!(seats.iter().all(|seat| !seat.dir.join("damaged-1").exists()));
    restore(&seats[1], &sound);
    traffic.check_served(&open(&seats), 0);
}

#[test]
fn a_prune_frees_space_keeps_every_input_and_can_be_copied_to_an_empty_or_old_disk() {
    let root = tempfile::tempdir().unwrap();
    let (seats, traffic, old) = zone(root.path());
    drop(open(&seats));
    let size =
        || files(&seats[0]).iter().filter(|it| is_volume(it.0)).map(|it| it.1.len()).sum::<usize>();
    let before = size();
    let pruned = prune(&seats, 600);
    traffic.check_served(&pruned, 600);
    let firsts = |zone: &Stopped| -> Vec<_> {
        let columns = zone.status().unwrap().columns;
        let outputs =
            columns.iter().filter(|progress| matches!(progress.column, Column::Output(_)));
        outputs.map(|progress| progress.first).collect()
    };
    // The last output stopped at tick 40.
    let expected = [600, 600, 600, 600, 600, 40];
    assert_eq!(firsts(&pruned), expected);
    drop(pruned);
    assert!(size() < before * 3 / 4);

    for disk in [Some(old), None] {
        fs::remove_dir_all(&seats[0].dir).unwrap();
        disk.inspect(|old| restore(&seats[0], old));
        drop(open(&seats));
        let mut copy = serving(&seats[0]);
        traffic.check_served(&**copy.reader(), 600);
        copy.checkpoint().unwrap();
        traffic.check_served(&**copy.reader(), 600);
    }
    let again = prune(&seats, 10);
    assert_eq!(firsts(&again), expected);
    drop(again);
    traffic.check_served(&prune(&seats, u64::MAX), u64::MAX);
}

/// The last commit is on two disks. One of them is lost, and the other's copy is damaged.
#[test]
fn damage_to_the_last_commit_of_a_resting_journal_counts_as_a_lost_disk() {
    let root = tempfile::tempdir().unwrap();
    let seats = [0, 1, 2].map(|seat| settings(root.path(), seat));
    let (mut stores, mut traffic, before) = crate::last_record::with_last_commit_on_two(&seats);
    stores[0].close_journal(std::time::Duration::ZERO).unwrap();
    drop(stores);

    let mut disk = files(&seats[0]);
    let journal = disk.get_mut("journal-0").unwrap();
    *journal.iter_mut().zip(before).find(|(now, before)| *now != before).unwrap().0 ^= 1;
    restore(&seats[0], &disk);
    let lost = files(&seats[1]);
    fs::remove_dir_all(&seats[1].dir).unwrap();
    assert!(matches!(
        Stopped::with(seats.clone(), &[Default::default(); LOGS]),
        Err(Error::TooFewDisks { whole: 1, .. })
    ));

    restore(&seats[1], &lost);
    traffic.settle();
    traffic.check_served(&open(&seats), 0);
}

#[test]
fn a_disk_keeps_its_eras_through_a_checkpoint_and_one_of_another_era_with_the_same_entries_stays() {
    use quorum::Store as _;
    let root = tempfile::tempdir().unwrap();
    let (seats, traffic, _) = zone(root.path());
    let copy = seats.each_ref().map(files);
    // Each recovery of a lost disk opens an era, here two that know nothing of each other.
    let [abandoned, _] = [(); 2].map(|()| {
        seats.iter().zip(&copy).for_each(|(seat, disk)| restore(seat, disk));
        fs::remove_dir_all(&seats[0].dir).unwrap();
        drop(open(&seats));
        let lineage = serving(&seats[1]).lineage().unwrap();
        serving(&seats[1]).checkpoint().unwrap();
        assert!(lineage != Default::default() && serving(&seats[1]).lineage().unwrap() == lineage);
        files(&seats[1])
    });
    restore(&seats[1], &abandoned);
    traffic.check_served(&open(&seats), 0);
    let is_set_aside = seats.each_ref().map(|seat| seat.dir.join("other-history-1").exists());
    assert_eq!(is_set_aside, [false; 3]);
}

#[test]
fn a_reader_that_finds_one_disk_in_use_does_not_begin_on_the_others() {
    let root = tempfile::tempdir().unwrap();
    let (seats, ..) = zone(root.path());
    fs::remove_dir_all(seats[2].dir.join("store")).unwrap();
    let _holder = serving(&seats[0]);
    let opened = Stopped::with(seats.clone(), &[Default::default(); LOGS]);
    assert!(matches!(opened, Err(Error::InUse(_))) && !seats[2].dir.join("store").exists());
}
