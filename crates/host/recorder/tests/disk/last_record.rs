//! A commit that has had its receipt outlives damage, although no later record vouches for it.

use crate::journal::{PAGE, noise, replayed};
use crate::traffic::*;
use recorder::Stopped;
use recorder::store::{Journal, Settings, Store};
use std::fs;

const SECTOR: usize = 512;

/// Stores of which the first two have the last commit, and the first one's journal before that.
pub fn with_last_commit_on_two(seats: &[Settings; 3]) -> ([Store; 3], Traffic, Vec<u8>) {
    let (mut stores, mut traffic) = (seats.each_ref().map(created), Traffic::new(9));
    traffic.feed(&mut stores.each_mut(), 3);
    let before = files(&seats[0])["journal-0"].clone();
    traffic.feed(&mut stores.each_mut()[..2], 1);
    (stores, traffic, before)
}

/// The power is cut at once, and one of the two disks is lost.
#[test]
fn damage_to_any_page_that_the_last_commit_wrote_loses_nothing() {
    let root = tempfile::tempdir().unwrap();
    let seats = [0, 1, 2].map(|seat| settings(root.path(), seat));
    let (_, mut traffic, before) = with_last_commit_on_two(&seats);
    traffic.settle();
    let [sound, _, behind] = seats.each_ref().map(files);
    let pages = sound["journal-0"].chunks(PAGE).zip(before.chunks(PAGE)).enumerate();
    for (page, _) in pages.filter(|(_, (now, before))| now != before) {
        let mut disk = sound.clone();
        disk.get_mut("journal-0").unwrap()[page * PAGE + 30] ^= 1;
        restore(&seats[0], &disk);
        fs::remove_dir_all(&seats[1].dir).unwrap();
        restore(&seats[2], &behind);
        let zone = Stopped::with(seats.clone(), &[Default::default(); LOGS]).unwrap();
        traffic.check_served(&zone, 0);
    }
}

/// The next write gets as far as any one of its pages, or all but one.
#[test]
fn damage_to_a_commit_is_mended_or_found_although_the_write_after_it_was_torn() {
    for sizes in [[100, 100], [100, 9_000], [9_000, 100], [40_000, 100], [100, 40_000]] {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut journal) =
            (dir.path().join("journal-0"), Journal::create(dir.path(), 1).unwrap());
        let [before, after] = sizes.map(|size| {
            journal
                .append(&noise(size + usize::from(fs::read(&path).unwrap()[PAGE]), size))
                .unwrap();
            fs::read(&path).unwrap()
        });
        for page in (0..before.len()).step_by(PAGE).map(|at| at..at + PAGE) {
            if before[page.clone()] == after[page.clone()] {
                continue;
            }
            for (mut torn, rest) in [(before.clone(), &after), (after.clone(), &before)] {
                torn[page.clone()].copy_from_slice(&rest[page.clone()]);
                torn[PAGE + 30] ^= 1;
                fs::write(&path, torn).unwrap();
                let mut lengths = Vec::new();
                let opened = Journal::open(dir.path(), 1, 1, |record| {
                    lengths.push(record.len());
                    Ok(())
                });
                let is_found = matches!(opened, Err(recorder::Error::Damaged(_)));
                assert!(is_found || lengths == sizes[..1], "{sizes:?} {page:?}");
            }
        }
    }
}

/// What a start makes of a last record of this length, with each of its spans of `bytes` overwritten in turn.
fn after_damage(length: usize, bytes: usize, check: impl Fn(Result<bool, recorder::Error>)) {
    let dir = tempfile::tempdir().unwrap();
    let (path, record) = (dir.path().join("journal-0"), noise(1, length));
    let mut journal = Journal::create(dir.path(), 1).unwrap();
    let before = fs::read(&path).unwrap();
    journal.append(&record).unwrap();
    let sound = fs::read(&path).unwrap();
    let written = (0..sound.len()).step_by(bytes).map(|at| at..at + bytes);
    for span in written.filter(|it| before[it.clone()] != sound[it.clone()]) {
        for damage in [vec![0; bytes], noise(2, bytes), before[2 * SECTOR..][..bytes].to_vec()] {
            let mut disk = sound.clone();
            disk[span.clone()].copy_from_slice(&damage);
            fs::write(&path, disk).unwrap();
            check(replayed(dir.path(), 1).map(|(_, found)| found == [&record[..]]));
        }
    }
}

#[test]
fn any_one_damaged_sector_of_the_last_record_is_mended() {
    for length in [1, 3_504, 3_505, 9_000] {
        after_damage(length, SECTOR, |is_whole| assert!(is_whole.unwrap()));
    }
}

#[test]
fn more_damage_to_the_last_record_never_passes_for_a_torn_write() {
    for (length, bytes) in [(1, PAGE), (3_504, 2 * SECTOR), (9_000, 2 * SECTOR), (9_000, PAGE)] {
        after_damage(length, bytes, |is_whole| {
            assert!(matches!(is_whole, Ok(true) | Err(recorder::Error::Damaged(_))), "{is_whole:?}")
        });
    }
}

#[test]
fn a_mended_record_does_not_hide_damage_to_the_commit_after_it() {
    for bytes in [1, PAGE] {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut journal) =
            (dir.path().join("journal-0"), Journal::create(dir.path(), 1).unwrap());
        (1..=2).for_each(|seed| journal.append(&noise(seed, 100)).unwrap());
        let mut disk = fs::read(&path).unwrap();
        disk[PAGE + 30] ^= 1;
        disk[2 * PAGE..][..bytes].iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(&path, disk).unwrap();
        let records = replayed(dir.path(), 1).map(|it| it.1.len());
        assert!(matches!(records, Err(recorder::Error::Damaged(_))), "{records:?}");
    }
}
