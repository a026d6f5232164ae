//! A test that ties the version of all that a store holds to its bytes.

use super::checkpoint::Checkpoint;
use super::directory::FORMAT;
use super::state::{Form, Log, State};
use super::{Journal, checked};
use crate::error::Error;
use protocol::entry::{Encoder, Record, SetId, StopCause};
use quorum::{Batch, Change, Digest, DiskMeta, Entry, Epoch, LogMeta};
use volumes::{Column, Cut, Extent, Marks, Run, Stop, Volume};

/// One of everything that is stored.
fn samples() -> Vec<u8> {
    let mut encoder = Encoder::default();
    let (set, cause) = (Some(SetId { number: 3, id: 4 }), StopCause::Undefined(6));
    encoder.push(Record::Input { input: 1, tick: 0, bits: 2, set, is_substitute: false });
    encoder.push(Record::Output { output: 5, tick: 0, bits: u64::MAX });
    encoder.push(Record::Stop { output: 5, tick: 1, cause });
    let [epoch, promised] = [7, 8].map(|counter| Epoch { counter, nonce: 9 });
    let meta = LogMeta { promised, epoch, length: 3, settled: 1, partial: true };
    let first = Entry::after(Digest(14), 1, encoder.bytes());
    let second = Entry::after(first.digest, 1, encoder.bytes());
    let third = Entry::after(second.digest, 1, encoder.bytes());
    let entries = vec![first.owned(), second.owned()].into();
    let disk = Some(DiskMeta { whole: true, starts: [10, 11, 12], ..DiskMeta::default() });
    let changes = vec![Change { log: 0, keep: 1, skip: Some(Digest(14)), entries, meta }];
    let mut state = State { logs: vec![Log::default()], ..State::default() };
    let dir = tempfile::tempdir().unwrap();
    let mut journal = Journal::create(dir.path(), 17).unwrap();
    let (entries, meta) = (vec![third.owned()].into(), LogMeta { length: 4, ..meta });
    let usual = vec![Change { log: 0, keep: 3, skip: None, entries, meta }];
    for changes in [changes, usual] {
        let batch = Batch { disk, lineage: Some(Default::default()), changes };
        let record = state.record(&batch, 13, Form::Short);
        state.apply(&record).and_then(|()| journal.append(&record)).unwrap();
    }

    let stop = Some(Stop { tick: 1, cause });
    let extent = Extent { column: Column::Output(5), next: 15, last_ms: Some(16), stop };
    let run = Run {
        values: vec![18, 18],
        times_ms: vec![19, 16],
        substitutes: vec![14],
        commands: Vec::new(),
    };
    let cuts = vec![Cut { entries: 20, digest: 21 }];
    let marks = Marks { checkpoint: Some((22, &[23])), base: Some(Volume::base(2, &[24]).name()) };
    let volume = Volume::owned_after(None, [(extent, run)].into_iter(), cuts, marks, |_| Some(25));
    let journal = std::fs::read(dir.path().join("journal-0")).unwrap();
    checked::encode(&(journal, Checkpoint { state, head: volume.head() }.encode(), volume.bytes()))
}

#[test]
fn the_stored_bytes_change_only_with_the_version() {
    let digest = xxhash_rust::xxh3::xxh3_64(&samples());
    assert_eq!((FORMAT, volumes::FORMAT, digest), (7, 5, 0x1a62b1fdfa0ebaf8));
}

#[test]
fn bytes_that_pass_their_checksum_are_never_taken_for_damage() {
    let row = checked::decode::<Checkpoint>(&checked::wrap(&[0xff; 3], 1), 1, "a row");
    assert!(matches!(row, Err(Error::Unintelligible(_))));
    assert!(matches!(State::default().apply(&[0xff; 3]), Err(Error::Unintelligible(_))));
}
