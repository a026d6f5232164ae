use crate::traffic::{Traffic, created, serving, settings};
use rand::prelude::*;
use recorder::Error;
use recorder::store::{Journal, checked};
use std::fs;
use std::path::Path;

pub const PAGE: usize = 4096;

pub fn replayed(dir: &Path, first: u64) -> Result<(Journal, Vec<Vec<u8>>), Error> {
    let mut records = Vec::new();
    let journal = Journal::open(dir, 1, first, |record| {
        records.push(record.to_vec());
        Ok(())
    })?;
    Ok((journal, records))
}

/// Bytes that cannot be compressed.
pub fn noise(seed: usize, length: usize) -> Vec<u8> {
    StdRng::seed_from_u64(seed as u64).random_iter().take(length).collect()
}

/// After the empty first page, these take pages 1, 2-3, 4 and 5-7. Also returns the file as it was before them.
fn filled(dir: &Path) -> (Vec<Vec<u8>>, Vec<u8>) {
    let records = vec![noise(1, 100), noise(2, 5000), noise(3, 100), noise(4, 9000)];
    let mut journal = Journal::create(dir, 1).unwrap();
    let before = fs::read(dir.join("journal-0")).unwrap();
    records.iter().for_each(|record| journal.append(record).unwrap());
    (records, before)
}

fn put_back_page(dir: &Path, page: usize, from: &[u8]) {
    let mut bytes = fs::read(dir.join("journal-0")).unwrap();
    bytes[page * PAGE..][..PAGE].copy_from_slice(&from[page * PAGE..][..PAGE]);
    fs::write(dir.join("journal-0"), bytes).unwrap();
}

#[test]
fn a_torn_last_record_is_dropped_and_the_next_takes_its_place() {
    for page in 5..8 {
        let dir = tempfile::tempdir().unwrap();
        let (mut records, before) = filled(dir.path());
        put_back_page(dir.path(), page, &before);
        let (mut journal, found) = replayed(dir.path(), 1).unwrap();
        assert_eq!(found, records[..3]);
        records[3] = vec![5; 10];
        journal.append(&records[3]).unwrap();
        assert_eq!(replayed(dir.path(), 1).unwrap().1, records);
    }
}

#[test]
fn a_lost_page_before_the_last_record_is_damage_and_no_torn_tail() {
    for (page, is_zeroed) in (0..5).map(|it| (it, true)).chain((1..5).map(|it| (it, false))) {
        let dir = tempfile::tempdir().unwrap();
        let (_, before) = filled(dir.path());
        put_back_page(dir.path(), page, if is_zeroed { &[0; 5 * PAGE] } else { &before });
        assert!(matches!(replayed(dir.path(), 1), Err(Error::Damaged(_))), "page {page}");
    }
}

#[test]
fn a_file_that_was_cut_short_of_a_commit_is_damage_and_no_torn_tail() {
    for length in (PAGE..8 * PAGE).step_by(PAGE / 2) {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        let file = fs::File::options().write(true).open(dir.path().join("journal-0")).unwrap();
        file.set_len(length as u64).unwrap();
        let records = replayed(dir.path(), 1).map(|it| it.1.len());
        assert!(matches!(records, Err(Error::Damaged(_))), "{length}: {records:?}");
    }
}

#[test]
fn a_file_is_overwritten_only_once_a_checkpoint_covers_it() {
    let dir = tempfile::tempdir().unwrap();
    let (mut records, _) = filled(dir.path());
    let (mut journal, _) = replayed(dir.path(), 1).unwrap();
    for _ in 0..3 {
        journal.mark(1).unwrap();
        records.push(Vec::new());
    }
    assert_eq!(replayed(dir.path(), 1).unwrap().1, records);
    journal.mark(6).unwrap();
    assert_eq!(replayed(dir.path(), 6).unwrap().1.len(), 3);
    assert!(matches!(replayed(dir.path(), 1), Err(Error::Damaged(_))));
}

#[test]
fn large_records_that_are_alike_take_one_page_each_and_replay_from_any_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let (mut journal, model) = (Journal::create(dir.path(), 1).unwrap(), noise(0, 6_000));
    // Enough for a second stream.
    let records = Vec::from_iter((1..1_100).map(|it| [&model, &noise(it, 2_000)[..]].concat()));
    records[..3].iter().for_each(|record| journal.append(record).unwrap());
    let before = fs::read(dir.path().join("journal-0")).unwrap();
    journal.append(&records[3]).unwrap();
    let after = fs::read(dir.path().join("journal-0")).unwrap();
    assert_eq!(before.chunks(PAGE).zip(after.chunks(PAGE)).filter(|it| it.0 != it.1).count(), 1);

    records[4..].iter().for_each(|record| journal.append(record).unwrap());
    for first in [1, 2, 500, 1_024, 1_025, 1_026, 1_027, 1_099, 1_100] {
        assert!(replayed(dir.path(), first as u64).unwrap().1 == records[first - 1..], "{first}");
    }
}

#[test]
fn records_that_are_larger_than_the_compressors_buffers_replay_whole() {
    let dir = tempfile::tempdir().unwrap();
    let mut journal = Journal::create(dir.path(), 1).unwrap();
    let lengths = [15, 17, 18, 21].into_iter().flat_map(|it| (1 << it) - 1..=(1 << it) + 1);
    let records = Vec::from_iter(lengths.flat_map(|it| [noise(it, it), vec![7; it]]));
    records.iter().for_each(|record| journal.append(record).unwrap());
    assert!(replayed(dir.path(), 1).unwrap().1 == records);
}

#[test]
fn a_record_whose_stream_has_lost_its_start_is_not_read_by_way_of_an_earlier_stream() {
    let dir = tempfile::tempdir().unwrap();
    Journal::create(dir.path(), 1).unwrap().append(&noise(1, 5_000)).unwrap();
    // A start begins a new stream, whose first record takes pages 3 and 4.
    let (mut journal, _) = replayed(dir.path(), 1).unwrap();
    [5_000, 0, 5_000].into_iter().for_each(|length| journal.append(&noise(2, length)).unwrap());
    put_back_page(dir.path(), 3, &[0; 4 * PAGE]);
    let is_right = replayed(dir.path(), 4).map(|it| it.1 == [noise(2, 5_000)]);
    assert!(matches!(is_right, Err(Error::Damaged(_))), "{is_right:?}");
}

/// Only a store compares the file's times between commits, and a copy that comes just before a write leaves those as the write does.
#[test]
fn an_old_copy_over_the_open_file_is_found_at_the_next_commit() {
    for (before, later) in [1, 2, 33, 64].into_iter().flat_map(|it| [(it, &[7][..]), (it, &[])]) {
        let dir = tempfile::tempdir().unwrap();
        let (mut journal, path) =
            (Journal::create(dir.path(), 1).unwrap(), dir.path().join("journal-0"));
        let old = fs::read(&path).unwrap();
        (0..before).for_each(|_| journal.append(&[7]).unwrap());
        fs::write(&path, old).unwrap();
        let outcome = journal.append(later);
        assert!(matches!(outcome, Err(Error::Changed(_))), "{before}: {outcome:?}");
    }
}

/// A record as release 0.4.0 wrote it, or its spare.
pub fn plain(number: u64, record: &[u8], seed: u64, is_spare: bool) -> Vec<u8> {
    let mark = u64::from(is_spare) << 63;
    let header = [number ^ mark, record.len() as u64].map(u64::to_le_bytes);
    let mut pages = checked::wrap(&[header.as_flattened(), record].concat(), seed ^ mark);
    pages.resize(pages.len().next_multiple_of(PAGE), 0);
    pages
}

#[test]
fn an_earlier_releases_last_record_is_restored_from_its_spare_and_outlasts_the_upgrade() {
    let dir = tempfile::tempdir().unwrap();
    let mut records = vec![noise(1, 5_000), noise(2, 100)];
    let pages = [
        plain(1, &[], 1, false),
        plain(2, &records[0], 1, false),
        vec![0; 17 * PAGE],
        plain(3, &records[1], 1, true),
    ];
    fs::write(dir.path().join("journal-0"), pages.concat()).unwrap();
    fs::write(dir.path().join("journal-1"), plain(0, &[], 1, false)).unwrap();
    let (mut journal, found) = replayed(dir.path(), 1).unwrap();
    assert_eq!(found, records);
    journal.upgrade().unwrap();
    records.extend([Vec::new(), noise(3, 9_000)]);
    journal.append(&records[3]).unwrap();
    let (mut journal, found) = replayed(dir.path(), 1).unwrap();
    assert_eq!(found, records);

    journal.mark(5).and_then(|()| journal.append(&records[0])).unwrap();
    let (journal, found) = replayed(dir.path(), 5).unwrap();
    assert_eq!(found, [&[], &records[0][..]]);
    journal.check_marks().unwrap();
}

#[test]
fn a_store_fills_up_by_the_bytes_of_its_entries_and_until_they_are_sealed() {
    let root = tempfile::tempdir().unwrap();
    let checkpoint_bytes = 1 << 17;
    let settings = recorder::store::Settings { checkpoint_bytes, ..settings(root.path(), 2) };
    let mut store = created(&settings);
    // No peer agrees with a volume, so a checkpoint frees nothing.
    store.reader().poll_peers_with(|_, _| Vec::new());
    let (mut traffic, mut commits) = (Traffic::new(1), 0);
    while !store.is_filling_up() {
        traffic.feed(&mut [&mut store], 1);
        commits += 1;
        assert!(commits <= 2_000);
    }
    traffic.feed(&mut [&mut store], commits);
    let _ = store.checkpoint();
    assert!(commits > 16 && store.is_filling_up(), "{commits}");
    drop(store);
    let mut store = serving(&settings);
    assert!(store.checkpoint().is_ok() && !store.is_filling_up());
}
