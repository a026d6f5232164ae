//! The times at which values were stored.

use crate::traffic::*;
use protocol::entry::{Encoder, Record};
use recorder::api::Column;
use recorder::store::Settings;
use std::time::Duration;

#[test]
fn a_recorder_that_gave_up_on_its_peers_in_a_cut_waits_for_them_again_after_its_catch_up() {
    let root = tempfile::tempdir().unwrap();
    let columns = vec![vec![Column::Output(0)], Vec::new(), Vec::new()];
    let mut store = created(&Settings { columns, ..settings(root.path(), 0) });
    let reader = store.reader().clone();
    reader.consult(|_| Vec::new());
    let mut save = |tick| {
        let mut entry = Encoder::default();
        entry.push(Record::Output { output: 0, tick, bits: 1 });
        append(&mut store, 0, &[entry.bytes()]);
    };
    save(0);
    while reader.check_times().is_err() {
        std::thread::sleep(Duration::from_millis(100));
    }
    save(1);
    assert!(reader.check_times().is_err(), "it gives out the time of its catch-up");
}
