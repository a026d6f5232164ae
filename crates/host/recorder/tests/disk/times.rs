//! The times at which values were stored.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use recorder::api::{Column, History, Read, Seal, Span};
use recorder::store::{Reader, Settings, Store};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const PEERS_TIME_MS: u64 = 1_000;

fn with_one_stream(root: &std::path::Path) -> Settings {
    let columns = vec![vec![Column::Output(0)], Vec::new(), Vec::new()];
    Settings { columns, ..settings(root, 0) }
}

fn one_stream(root: &std::path::Path) -> Store {
    created(&with_one_stream(root))
}

fn times_ms(reader: &Reader) -> Vec<u64> {
    let spans = vec![Span { column: Column::Output(0), from: 0, to: None }];
    reader.read(&Read { spans, times: true, pedigrees: false }).unwrap().series.remove(0).times_ms
}

fn save(store: &mut Store, tick: u64) {
    let mut entry = Encoder::default();
    entry.push(Record::Output { output: 0, tick, bits: 1 });
    append(store, 0, &[entry.bytes()]);
}

#[test]
fn a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up() {
    let root = tempfile::tempdir().unwrap();
    let mut store = one_stream(root.path());
    let reader = store.reader().clone();
    reader.consult(|_| Vec::new());
    save(&mut store, 0);
    while reader.check_times().is_err() {
        std::thread::sleep(Duration::from_millis(100));
    }
    save(&mut store, 1);
    assert!(reader.check_times().is_err(), "it gives out the time of its catch-up");
}

#[test]
fn entries_that_a_catch_up_adds_while_the_peers_are_asked_are_not_given_out_with_its_time() {
    for seals in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let store = one_stream(root.path());
        let (reader, store) = (store.reader().clone(), Arc::new(Mutex::new(store)));
        save(&mut store.lock().unwrap(), 0);
        let catch_up = Mutex::new(Some(store.clone()));
        reader.consult(move |_| {
            catch_up.lock().unwrap().take().inspect(|it| save(&mut it.lock().unwrap(), 1));
            vec![vec![Some(vec![PEERS_TIME_MS])]]
        });
        if seals {
            reader.seal(Seal::Plain).unwrap();
        }
        assert_eq!(times_ms(&reader).iter().max(), Some(&PEERS_TIME_MS), "seals: {seals}");
    }
}

#[test]
fn a_catch_up_that_begins_with_an_entry_without_values_gets_the_peers_times() {
    let root = tempfile::tempdir().unwrap();
    let mut store = one_stream(root.path());
    append(&mut store, 0, &[&[]]);
    save(&mut store, 0);
    store.reader().consult(|_| vec![vec![Some(vec![PEERS_TIME_MS])]]);
    assert_eq!(times_ms(store.reader()), [PEERS_TIME_MS]);
}

#[test]
fn the_peers_times_outlast_a_restart_before_any_volume_has_them() {
    let root = tempfile::tempdir().unwrap();
    let mut store = one_stream(root.path());
    save(&mut store, 0);
    store.reader().consult(|_| vec![vec![Some(vec![PEERS_TIME_MS])]]);
    store.reader().check_times().unwrap();
    drop(store);
    let store = serving(&with_one_stream(root.path()));
    assert_eq!(times_ms(store.reader()), [PEERS_TIME_MS]);
}
