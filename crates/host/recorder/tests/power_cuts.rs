//! Power cuts at every fsync of a journal. This program stands in for the C library's `fdatasync`, so it is
//! apart from the other tests.
#![allow(unsafe_code)]

use libc::c_int;
use rand::prelude::*;
use recorder::Error;
use recorder::store::Journal;
use std::cell::RefCell;
use std::fs;
use std::path::Path;

const SECTOR: usize = 512;
const NAMES: [&str; 2] = ["journal-0", "journal-1"];

type Image = [Vec<u8>; 2];
/// The file, and its contents.
type Fsync = (usize, Vec<u8>);

thread_local! {
    /// Those so far, while they are being watched.
    static SYNCS: RefCell<Option<Vec<Fsync>>> = const { RefCell::new(None) };
    /// What is written over the file during the next.
    static OLD_COPY: RefCell<Option<Vec<u8>>> = const { RefCell::new(None) };
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    if let Some(old) = OLD_COPY.take() {
        // Older kernels date a file only by their tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::write(format!("/proc/self/fd/{file}"), old).unwrap();
    }
    SYNCS.with_borrow_mut(|syncs| {
        let Some(syncs) = syncs else { return };
        let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap();
        syncs.push((usize::from(path.ends_with(NAMES[1])), fs::read(path).unwrap()));
    });
    0
}

/// Each sector that was not synced is old or new. Growth may be lost, or read as zeros. The sector under way may be garbled.
fn torn(old: &[u8], new: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut disk = old.to_vec();
    if random.random() {
        disk.resize(new.len(), 0);
    }
    let chance = *[0.0, 0.1, 0.5, 0.9, 1.0].choose(random).unwrap();
    let sectors = disk.chunks_mut(SECTOR).zip(new.chunks(SECTOR));
    // A file's first sector has its mark, which the store takes for too short to be torn.
    let mut may_garble = random.random_ratio(1, 4);
    for (index, (sector, new)) in sectors.enumerate().filter(|(_, (old, new))| old != new) {
        if index > 0 && random.random_ratio(1, 4) && std::mem::take(&mut may_garble) {
            random.fill(sector);
        } else if random.random_bool(chance) {
            sector.copy_from_slice(new);
        }
    }
    disk
}

fn replayed(dir: &Path, image: &Image, first: u64) -> Result<(Journal, Vec<Vec<u8>>), Error> {
    NAMES.iter().zip(image).for_each(|(name, bytes)| fs::write(dir.join(name), bytes).unwrap());
    let mut records = Vec::new();
    let journal = Journal::open(dir, 1, first, |record| {
        records.push(record.to_vec());
        Ok(())
    })?;
    journal.check_marks().map(|()| (journal, records))
}

/// Half of it repeats an earlier record, so that it is compressed by way of that record.
fn record(earlier: &[Vec<u8>], random: &mut StdRng) -> Vec<u8> {
    let most = *[0, 400, 4_000, 4_000, 12_000, 12_000, 12_000, 90_000].choose(random).unwrap();
    let mut record = vec![0; random.random_range(most / 2..=most)];
    random.fill(&mut record[..]);
    let model = earlier.iter().rev().take(4).choose(random).unwrap();
    record.iter_mut().zip(model).take(most / 2).for_each(|(byte, model)| *byte = *model);
    record
}

#[test]
fn a_power_cut_at_any_fsync_loses_no_confirmed_record_and_never_looks_like_damage() {
    for seed in 0..2 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (live, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let read = || NAMES.map(|name| fs::read(live.path().join(name)).unwrap());
        let mut journal = Journal::create(live.path(), 1).unwrap();
        // By number, and the number that the checkpoint covers.
        let (mut records, mut first, mut durable) = (vec![Vec::new(); 2], 1, read());
        for _ in 0..120 {
            SYNCS.set(Some(Vec::new()));
            if random.random_ratio(1, 25) {
                first =
                    random.random_range(first.max(records.len().saturating_sub(4))..records.len());
                journal.mark(first as u64).unwrap();
                records.push(Vec::new());
            } else {
                records.push(record(&records, random));
                journal.append(records.last().unwrap()).unwrap();
            }
            let mut cuts = Vec::new();
            for (file, bytes) in SYNCS.take().unwrap() {
                for _ in 0..2 {
                    let mut image = durable.clone();
                    image[file] = torn(&durable[file], &bytes, random);
                    cuts.push(image);
                }
                durable[file] = bytes;
            }
            assert!(durable == read(), "a write was not synced");
            let (all, confirmed) = (&records[first + 1..], &records[first + 1..records.len() - 1]);
            for image in &cuts {
                let (_, found) = replayed(other.path(), image, first as u64).unwrap();
                assert!(found == all || found == confirmed, "seed {seed}");
            }
            // Later records are then written over what that cut has left.
            if random.random_ratio(1, 5) {
                let found;
                let image = cuts.choose(random).unwrap();
                (journal, found) = replayed(live.path(), image, first as u64).unwrap();
                records.truncate(first + 1 + found.len());
                durable = read();
            }
        }
    }
}

/// The kernel shows the pages of a failed fsync until it needs their memory, and never writes them.
#[test]
fn growth_that_a_failed_fsync_has_lost_never_looks_like_damage() {
    let (live, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let read = || NAMES.map(|name| fs::read(live.path().join(name)).unwrap());
    let mut journal = Journal::create(live.path(), 1).unwrap();
    let size = read()[0].len();
    while read()[0].len() == size {
        journal.append(b"before").unwrap();
    }
    let (mut journal, mut records) = replayed(live.path(), &read(), 1).unwrap();
    let [mut disk, _] = read();
    disk[size..].fill(0);
    fs::write(live.path().join(NAMES[0]), disk).unwrap();
    for _ in 0..30 {
        journal.append(b"after").unwrap();
        records.push(b"after".into());
        assert_eq!(replayed(other.path(), &read(), 1).unwrap().1, records);
    }
}

#[test]
fn a_commit_fails_if_an_old_copy_comes_during_its_fsync() {
    let dir = tempfile::tempdir().unwrap();
    let mut journal = Journal::create(dir.path(), 1).unwrap();
    journal.append(b"first").unwrap();
    OLD_COPY.set(fs::read(dir.path().join(NAMES[0])).ok());
    assert!(matches!(journal.append(b"second"), Err(Error::Changed(_))));
}
