//! Stores put together from the files of two histories whose records, logs and volumes are equally long.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use quorum::Store as _;
use recorder::Error;
use recorder::api::{Column, History, Read, Span};
use recorder::store::{Settings, Store};
use std::fs;

const LOG: usize = 1;
const OUTPUT: u32 = 10;
const NAMES: [&str; 3] = ["journal-0", "journal-1", "checkpoint"];

fn save(store: &mut Store, bits: u64) {
    let tick = store.meta(LOG).unwrap().length;
    let mut encoder = Encoder::default();
    encoder.push(Record::Output { output: OUTPUT, tick, bits });
    append(store, LOG, &[encoder.bytes()]);
}

fn saved(store: &Store) -> Result<Vec<u64>, Error> {
    let spans = vec![Span { column: Column::Output(OUTPUT), from: 0, to: None }];
    Ok(store
        .reader()
        .read(&Read { spans, times: false, pedigrees: false })?
        .series
        .remove(0)
        .values)
}

/// Runs a store on with values of `bits`. Returns copies taken on the way, and what it saved.
fn run_on(settings: &Settings, bits: u64) -> (Vec<Files>, Vec<u64>) {
    let (mut store, mut copies) = (serving(settings), Vec::new());
    for round in 0..3 {
        if round > 0 {
            store.checkpoint().unwrap();
        }
        (0..2).for_each(|_| save(&mut store, bits));
        copies.push(files(settings));
    }
    (copies, saved(&store).unwrap())
}

/// Two histories go on from `backup`, or from a new store each. Every mix of their files must be a
/// state that one of them had, or be set aside as it is opened.
fn assert_no_mix_passes(settings: &Settings, backup: Option<&Files>) {
    let [(ours, our_values), (theirs, their_values)] = [1, 2].map(|bits| {
        match backup {
            Some(backup) => restore(settings, backup),
            None => {
                let _ = fs::remove_dir_all(&settings.dir);
                Store::furnish(settings, None).unwrap();
            }
        }
        run_on(settings, bits)
    });
    let (mut passed, mut found) = (0, 0);
    for (ours, theirs) in ours.iter().flat_map(|ours| theirs.iter().map(move |it| (ours, it))) {
        for chosen in 0..1 << NAMES.len() {
            let mut mix = ours.clone();
            mix.extend(theirs.clone().into_iter().filter(|it| is_volume(&it.0)));
            let names = (0..NAMES.len()).filter(|bit| chosen >> bit & 1 == 1).map(|bit| NAMES[bit]);
            mix.extend(names.map(|name| (name.into(), theirs[name].clone())));
            restore(settings, &mix);
            let mut store = serving(settings);
            let is_whole = store.disk().unwrap().whole;
            assert_eq!(is_whole, !settings.dir.join("damaged-1").exists());
            *(if is_whole { &mut passed } else { &mut found }) += 1;
            // The store must stay true once it builds on what it found.
            for _ in 0..2 {
                let values = saved(&store).unwrap();
                assert!(
                    our_values.starts_with(&values) || their_values.starts_with(&values),
                    "files {chosen:03b} give {values:?}"
                );
                store.checkpoint().unwrap();
            }
        }
    }
    assert!(passed >= 2 * 9 && found > 0, "{passed} passed and {found} were found");
}

/// A store with volumes and a journal.
fn backup(settings: &Settings) -> Files {
    Store::furnish(settings, None).unwrap();
    run_on(settings, 3).0.pop().unwrap()
}

#[test]
fn files_from_before_and_after_a_store_was_emptied_never_make_a_third_history() {
    let root = tempfile::tempdir().unwrap();
    assert_no_mix_passes(&settings(root.path(), 0), None);
}

#[test]
fn files_from_before_and_after_a_store_was_put_back_from_a_backup_never_make_a_third_history() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    assert_no_mix_passes(&settings, Some(&backup(&settings)));
}

#[test]
fn a_volume_that_is_overwritten_by_another_historys_gives_no_value_of_that_history() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    let backup = backup(&settings);
    let new_volumes = |bits| {
        restore(&settings, &backup);
        let files = run_on(&settings, bits).0.pop().unwrap().into_iter();
        Vec::from_iter(files.filter(|it| !backup.contains_key(&it.0)))
    };
    let (abandoned, ours) = (new_volumes(2), new_volumes(1));
    for ((name, _), (_, bytes)) in
        ours.iter().flat_map(|ours| abandoned.iter().map(move |it| (ours, it)))
    {
        fs::write(settings.dir.join("store").join(name), bytes).unwrap();
        let answer = saved(&serving(&settings));
        assert!(matches!(answer, Err(Error::Volume(_))), "{answer:?}");
    }
}
