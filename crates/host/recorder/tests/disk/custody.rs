use crate::traffic::*;
use quorum::{Batch, Store as _};
use recorder::Error;
use recorder::store::{Settings, Store};
use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

/// A store that has moved on, in every file but its identity, from the copy that comes with it.
fn outgrown(settings: &Settings) -> (Store, Files) {
    let (mut store, mut traffic) = (created(settings), Traffic::new(7));
    traffic.feed(&mut [&mut store], 8);
    let old = files(settings);
    store.checkpoint().unwrap();
    traffic.feed(&mut [&mut store], 8);
    (store, old)
}

#[track_caller]
fn assert_stops(store: &mut Store, case: &str) {
    let outcome = store.commit(&Batch::default());
    assert!(matches!(outcome, Err(Error::Changed(_))), "{case}: {outcome:?}");
}

#[test]
fn the_very_next_commit_fails_once_any_file_is_deleted_replaced_or_overwritten() {
    type Harm = fn(&Path, &[u8]);
    let harms: [Harm; 4] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, _| net::files::write_private(path, &fs::read(path).unwrap()).unwrap(),
        |path, old| fs::write(path, old).unwrap(),
        |path, _| {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&vec![0; file.metadata().unwrap().len() as usize], 0).unwrap();
        },
    ];
    for name in ["identity", "journal-0", "journal-1", "checkpoint"] {
        for (number, harm) in harms.iter().enumerate() {
            let root = tempfile::tempdir().unwrap();
            let settings = settings(root.path(), 0);
            let (mut store, old) = outgrown(&settings);
            harm(&settings.dir.join("store").join(name), &old[name]);
            assert_stops(&mut store, &format!("harm {number} to {name}"));
        }
    }
}

#[test]
fn the_very_next_commit_fails_once_the_stores_directory_is_moved_or_replaced() {
    for is_replaced in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let settings = settings(root.path(), 0);
        let (mut store, _) = outgrown(&settings);
        let same = files(&settings);
        fs::rename(&settings.dir, root.path().join("moved")).unwrap();
        if is_replaced {
            restore(&settings, &same);
        }
        assert_stops(&mut store, "moved");
    }
}

#[test]
fn a_store_with_nothing_to_commit_notices_an_overwritten_journal() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    let (mut store, old) = outgrown(&settings);
    fs::write(settings.dir.join("store/journal-1"), &old["journal-1"]).unwrap();
    std::thread::sleep(recorder::store::UNCHECKED);
    assert!(matches!(store.tend(), Err(Error::Changed(_))));
}

#[test]
fn a_backup_and_a_stray_file_do_not_stop_a_store() {
    let root = tempfile::tempdir().unwrap();
    let settings = settings(root.path(), 0);
    drop(outgrown(&settings));
    let dir = settings.dir.join("store");
    fs::write(dir.join("notes"), "").unwrap();
    let mut store = serving(&settings);
    for name in files(&settings).keys().filter(|name| !is_volume(name)) {
        fs::hard_link(dir.join(name), root.path().join(name)).unwrap();
        fs::set_permissions(dir.join(name), fs::Permissions::from_mode(0o640)).unwrap();
    }
    fs::remove_file(dir.join("notes")).unwrap();
    store.commit(&Batch::default()).unwrap();
}

#[test]
fn an_old_copy_of_the_checkpoint_is_noticed_or_replaced_at_any_moment_of_a_seal() {
    for delay_us in (0..24).map(|step| 10 * step * step) {
        let root = tempfile::tempdir().unwrap();
        let settings = settings(root.path(), 0);
        let (mut store, mut traffic) = (created(&settings), Traffic::new(7));
        let old = files(&settings);
        traffic.feed(&mut [&mut store], 8);
        store.checkpoint().unwrap();
        traffic.feed(&mut [&mut store], 8);
        drop(store);
        // A volume is now due, and goes on in another thread.
        let mut store = serving(&Settings { checkpoint_bytes: 16 << 10, ..settings.clone() });
        store.tend().unwrap();
        std::thread::sleep(std::time::Duration::from_micros(delay_us));
        fs::write(settings.dir.join("store/checkpoint"), &old["checkpoint"]).unwrap();
        let outcome = store.checkpoint();
        drop(store);
        match outcome {
            Ok(()) => traffic.check(&mut serving(&settings)),
            Err(error) => assert!(matches!(error, Error::Changed(_)), "{error}"),
        }
    }
}
