//! A commit that has had its receipt outlives damage, although no later record vouches for it.

use crate::traffic::*;
use recorder::Stopped;
use recorder::store::{Journal, Settings, Store};
use std::fs;

const PAGE: usize = 4096;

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
fn nor_does_it_if_the_write_after_that_commit_was_torn() {
    for sizes in [[100, 100], [100, 9_000], [9_000, 100], [40_000, 100], [100, 40_000]] {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut journal) =
            (dir.path().join("journal-0"), Journal::create(dir.path(), 1).unwrap());
        let [before, after] = sizes.map(|size| {
            journal.append(&vec![7; size]).unwrap();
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
