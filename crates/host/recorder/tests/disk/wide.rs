//! A log with very many columns.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use recorder::api::{Column, History, Read, Span};
use recorder::store::Settings;
use std::time::Duration;

/// If each column went through every record, that would be 50 billion of them.
#[test]
fn the_times_of_all_columns_cost_one_pass_over_the_log() {
    const COLUMNS: u32 = 50_000;
    const TICKS: u64 = 20;
    let root = tempfile::tempdir().unwrap();
    let columns = Vec::from_iter((0..COLUMNS).map(Column::Output));
    let spans = columns.iter().map(|&column| Span { column, from: 0, to: None }).collect();
    let columns = vec![columns, Vec::new(), Vec::new()];
    let mut store = created(&Settings { columns, ..settings(root.path(), 0) });
    for tick in 0..TICKS {
        let mut entries = vec![Encoder::default(); COLUMNS as usize / 200];
        for output in 0..COLUMNS {
            entries[output as usize / 200].push(Record::Output { output, tick, bits: 1 });
        }
        append(&mut store, 0, &Vec::from_iter(entries.iter().map(Encoder::bytes)));
    }
    let (reader, (sender, answer)) = (store.reader().clone(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        sender.send(reader.read(&Read { spans, times: true, pedigrees: false }))
    });
    let all = answer.recv_timeout(Duration::from_secs(60)).unwrap().unwrap().series;
    assert!(all[0].times_ms.len() == TICKS as usize && !all[0].times_ms.contains(&0));
    assert!(all.iter().all(|series| series.times_ms == all[0].times_ms));
}
