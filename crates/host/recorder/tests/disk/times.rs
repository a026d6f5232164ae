//! The times at which values were stored.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use recorder::api::{Column, History, Read, Seal, Span};
use recorder::store::{Settings, Store};
use std::sync::{Arc, Mutex};
use std::time::Duration;

fn save(store: &mut Store, tick: u64) {
    let mut entry = Encoder::default();
    entry.push(Record::Output { output: 0, tick, bits: 1 });
    append(store, 0, &[entry.bytes()]);
}

#[test]
fn a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up() {
    let root = tempfile::tempdir().unwrap();
    let columns = vec![vec![Column::Output(0)], Vec::new(), Vec::new()];
    let mut store = created(&Settings { columns, ..settings(root.path(), 0) });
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
    const PEERS_TIME_MS: u64 = 1_000;
    for seals in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let columns = vec![vec![Column::Output(0)], Vec::new(), Vec::new()];
        let store = created(&Settings { columns, ..settings(root.path(), 0) });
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
        let spans = vec![Span { column: Column::Output(0), from: 0, to: None }];
        let batch = reader.read(&Read { spans, times: true, pedigrees: false }).unwrap();
        assert_eq!(batch.series[0].times_ms.iter().max(), Some(&PEERS_TIME_MS), "seals: {seals}");
    }
}
