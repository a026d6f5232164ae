//! Port files, held as processes hold them.

use cells::{Error, MediumSide, NodeSide, Observer};
use port::{Cell, Cells, Layout, Port, Sealed};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use tempfile::TempDir;

/// A child that is being started briefly shares this process's open files, and so their locks.
static NO_SPAWNING: Mutex<()> = Mutex::new(());

fn layout(sizes: &[u16]) -> Layout {
    let cells: Vec<_> =
        (0..).zip(sizes).map(|(id, &bytes)| Cell { id, peer: None, bytes }).collect();
    Layout { outgoing: cells.clone(), incoming: cells }
}

fn place() -> (TempDir, PathBuf) {
    let dir = TempDir::new_in("/dev/shm").unwrap();
    let path = dir.path().join("port");
    (dir, path)
}

fn written(medium: &mut MediumSide) -> Vec<usize> {
    let mut cells = Vec::new();
    medium.take_written(|cell| cells.push(cell));
    cells
}

fn contents(read: impl FnOnce(&mut [u8]) -> usize) -> Vec<u8> {
    let mut bytes = vec![0; 1_128];
    let length = read(&mut bytes);
    bytes.truncate(length);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn each_cell_holds_its_last_value_and_only_written_cells_are_named(
        sizes in prop::collection::vec(0..=1_128u16, 1..150),
        writes in prop::collection::vec((any::<prop::sample::Index>(), 0..1_200usize, any::<u8>()), 0..200),
    ) {
        let ((_dir, path), layout) = (place(), layout(&sizes));
        let mut medium = MediumSide::open(&path, &layout).unwrap();
        let mut node = NodeSide::open(&path, &layout).unwrap();
        prop_assert_eq!(written(&mut medium).len(), sizes.len());
        let mut expected = vec![Vec::new(); sizes.len()];
        for (cell, length, first) in writes {
            let cell = cell.index(sizes.len());
            let length = length.min(sizes[cell].into());
            expected[cell] = (0..length).map(|at| first.wrapping_add(at as u8)).collect();
            node.write(cell, &expected[cell]);
            prop_assert_eq!(written(&mut medium), [cell]);
            node.read(cell, &mut []);
            prop_assert!(!node.changed(cell));
            let reversed: Vec<u8> = expected[cell].iter().rev().copied().collect();
            prop_assert!(medium.deliver(medium.incoming(cell), &reversed) && node.changed(cell));
        }
        for (cell, mut bytes) in expected.into_iter().enumerate() {
            prop_assert_eq!(&contents(|into| medium.read(medium.outgoing(cell), into)), &bytes);
            bytes.reverse();
            prop_assert_eq!(contents(|into| node.read(cell, into)), bytes);
        }
    }
}

#[test]
fn a_side_has_one_holder_until_it_lets_go() {
    let _alone = NO_SPAWNING.lock();
    let ((_dir, path), layout) = (place(), layout(&[8]));
    let sides =
        (NodeSide::open(&path, &layout).unwrap(), MediumSide::open(&path, &layout).unwrap());
    drop(Observer::open(&path, &layout).unwrap());
    assert!(matches!(NodeSide::open(&path, &layout), Err(Error::Taken(_))));
    assert!(matches!(MediumSide::open(&path, &layout), Err(Error::Taken(_))));
    drop(sides);
    assert!(NodeSide::open(&path, &layout).is_ok() && MediumSide::open(&path, &layout).is_ok());
}

#[test]
fn a_holder_that_is_on_its_way_out_is_waited_for() {
    let _alone = NO_SPAWNING.lock();
    let ((_dir, path), layout) = (place(), layout(&[8]));
    let leaving = NodeSide::open(&path, &layout).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(5));
        drop(leaving);
    });
    NodeSide::open(&path, &layout).unwrap();
}

#[test]
fn a_port_of_another_layout_is_refused() {
    let (_dir, path) = place();
    Observer::open(&path, &layout(&[8, 16])).unwrap();
    for other in [layout(&[16, 8]), layout(&[8, 16, 800])] {
        assert!(matches!(NodeSide::open(&path, &other), Err(Error::Foreign(_))));
    }
}

#[test]
fn a_sample_too_long_for_its_cell_changes_nothing() {
    let ((_dir, path), layout) = (place(), layout(&[8]));
    let mut medium = MediumSide::open(&path, &layout).unwrap();
    assert!(
        medium.deliver(medium.incoming(0), b"kept")
            && !medium.deliver(medium.incoming(0), b"nine long")
    );
    assert_eq!(contents(|into| NodeSide::open(&path, &layout).unwrap().read(0, into)), b"kept");
}

#[test]
fn an_observer_sees_only_its_own_runs_samples() {
    let ((_dir, path), layout) = (place(), layout(&[32]));
    Sealed::new(NodeSide::open(&path, &layout).unwrap(), &layout, 7).show(0, b"well");
    let observer = |run| Observer::open(&path, &layout).unwrap().sealed(&layout, run);
    assert_eq!(observer(7).sample(0), Some(&b"well"[..]));
    assert_eq!(observer(8).sample(0), None);
}

#[test]
fn the_unused_part_of_big_cells_takes_no_memory() {
    let ((_dir, path), layout) = (place(), layout(&[1_128; 1_000]));
    let mut node = NodeSide::open(&path, &layout).unwrap();
    let medium = MediumSide::open(&path, &layout).unwrap();
    for cell in 0..1_000 {
        assert_eq!(
            medium.read(medium.outgoing(cell), &mut [0; 1_128]) + node.read(cell, &mut [0; 1_128]),
            0
        );
    }
    let file = path.metadata().unwrap();
    assert!(file.len() > 4 << 20 && file.blocks() * 512 <= 20 << 10, "{} blocks", file.blocks());
}

const WRITER_PORT: &str = "CELLS_TEST_WRITER_PORT";

/// The test starts itself again as the writer, which never returns.
#[test]
fn a_writer_killed_at_any_moment_leaves_a_whole_value_and_a_free_lock() {
    let layout = layout(&[1_128]);
    if let Some(path) = std::env::var_os(WRITER_PORT) {
        let mut node = NodeSide::open(Path::new(&path), &layout).unwrap();
        loop {
            (1..=u8::MAX).for_each(|value| node.write(0, &[value; 1_128]));
        }
    }
    let (_alone, (_dir, path)) = (NO_SPAWNING.lock(), place());
    let mut medium = MediumSide::open(&path, &layout).unwrap();
    let is_whole = |bytes: &[u8]| bytes.len() == 1_128 && bytes.iter().all(|&it| it == bytes[0]);
    for _ in 0..20 {
        let before = contents(|into| medium.read(medium.outgoing(0), into));
        let mut writer = Command::new(std::env::current_exe().unwrap());
        writer.arg("a_writer_killed").env(WRITER_PORT, &path).stdout(Stdio::null());
        let mut writer = writer.spawn().unwrap();
        let mut samples = Vec::new();
        while samples.len() < 100 {
            assert!(writer.try_wait().unwrap().is_none(), "the writer could not start");
            let sample = contents(|into| medium.read(medium.outgoing(0), into));
            samples.extend(Some(sample).filter(|it| !it.is_empty() && *it != before));
        }
        writer.kill().unwrap();
        writer.wait().unwrap();
        assert!(samples.iter().all(|sample| is_whole(sample)));
        assert!(is_whole(&contents(|into| medium.read(medium.outgoing(0), into))));
        assert_eq!(written(&mut medium), [0]);
    }
}

#[test]
fn a_medium_wakes_a_node_that_awaits_news_once_and_not_before_its_time() {
    let _guard = NO_SPAWNING.lock();
    let ((_dir, path), layout) = (place(), layout(&[16]));
    let node = NodeSide::open(&path, &layout).unwrap();
    let medium = MediumSide::open(&path, &layout).unwrap();
    node.await_news(0, 1);
    let sleeper = std::thread::spawn(move || node.await_news(1_000, u64::MAX >> 2));
    while medium.alarm() < Some(1_000) {
        std::thread::yield_now();
    }
    assert!(!medium.wake(999) && !sleeper.is_finished());
    assert!(medium.wake(2_000) && !medium.wake(2_000));
    sleeper.join().unwrap();
}
