use recorder::Error;
use recorder::store::Journal;
use std::fs;
use std::path::Path;

const PAGE: usize = 4096;

fn replayed(dir: &Path, first: u64) -> Result<(Journal, Vec<Vec<u8>>), Error> {
    let mut records = Vec::new();
    let journal = Journal::open(dir, 1, first, |record| {
        records.push(record.to_vec());
        Ok(())
    })?;
    Ok((journal, records))
}

/// After the empty first page, these take pages 1, 2-3, 4 and 5-7.
fn filled(dir: &Path) -> Vec<Vec<u8>> {
    let records = vec![vec![1; 100], vec![2; 5000], vec![3; 100], vec![4; 9000]];
    let mut journal = Journal::create(dir, 1).unwrap();
    records.iter().for_each(|record| journal.append(record).unwrap());
    records
}

fn without_page(dir: &Path, page: usize) {
    let mut bytes = fs::read(dir.join("journal-0")).unwrap();
    bytes[page * PAGE..][..PAGE].fill(0);
    fs::write(dir.join("journal-0"), bytes).unwrap();
}

#[test]
fn a_torn_last_record_is_dropped_and_the_next_takes_its_place() {
    for page in 5..8 {
        let dir = tempfile::tempdir().unwrap();
        let mut records = filled(dir.path());
        without_page(dir.path(), page);
        // Its spare is torn too.
        (8..64).for_each(|page| without_page(dir.path(), page));
        let (mut journal, found) = replayed(dir.path(), 1).unwrap();
        assert_eq!(found, records[..3]);
        records[3] = vec![5; 10];
        journal.append(&records[3]).unwrap();
        assert_eq!(replayed(dir.path(), 1).unwrap().1, records);
    }
}

#[test]
fn a_lost_page_before_the_last_record_is_damage_and_no_torn_tail() {
    for page in 0..5 {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        without_page(dir.path(), page);
        assert!(matches!(replayed(dir.path(), 1), Err(Error::Damaged(_))), "page {page}");
    }
}

#[test]
fn a_file_is_overwritten_only_once_a_checkpoint_covers_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut records = filled(dir.path());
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
