//! An input's flag is true only at the ticks at which the leader's driver reads what is latched.

use crate::track::{FIELD, HOME, READERS, STANDBY, Track};
use protocol::field::Declared;

/// No equation joins the flag to its input.
const MODEL: &str = "node main(busy, busy_valid: bool) returns (x: bool); let x = not busy; tel";

fn track(seed: u64, has_standby: bool) -> Track {
    let declared =
        |input| if input == 0 { Declared { valid: Some(1), ..FIELD } } else { Declared::default() };
    Track::declared(MODEL, seed, has_standby, 0.0, declared)
}

/// The input and its flag, whenever either changes.
fn changes(track: &mut Track) -> Vec<(u64, u64)> {
    track.trains();
    let (busy, valid) = (track.input(0), track.input(1));
    assert_eq!(busy.values.len(), valid.values.len());
    assert!(
        (0..)
            .zip(&valid.values)
            .filter(|it| *it.1 == 0)
            .map(|it| it.0)
            .eq(busy.substitutes.iter().copied())
    );
    let mut pairs = Vec::from_iter(busy.values.iter().copied().zip(valid.values.iter().copied()));
    pairs.dedup();
    pairs
}

#[test]
fn a_flag_is_true_throughout_a_train_on_a_controller_with_no_standby() {
    for seed in 0..8 {
        let mut track = track(seed, false);
        track.train(700 + 37 * seed);
        assert_eq!(changes(&mut track), [(0, 1), (1, 1), (0, 1)], "seed {seed}");
    }
}

#[test]
fn with_a_standby_a_flag_is_false_only_at_a_trains_ends_also_if_the_leader_dies_under_it() {
    for seed in 0..32 {
        let mut track = track(seed, true);
        track.train(200);
        if seed % 2 == 0 {
            track.cluster.kill(HOME);
        }
        track.train(700 + 37 * seed);
        let changes = changes(&mut track);
        let valid = Vec::from_iter(changes.iter().filter(|it| it.1 == 1).map(|it| it.0));
        assert_eq!((valid, track.arrivals(0)), (vec![0, 1, 0], 1), "seed {seed}");
        assert!(track.input(0).substitutes.len() <= 2, "seed {seed}");
    }
}

#[test]
fn a_flag_is_true_throughout_a_train_under_which_the_standby_dies_and_false_for_under_450_ms_after()
{
    for seed in 0..16 {
        let mut track = track(seed, true);
        track.train(200);
        track.cluster.kill(STANDBY);
        track.train(100 + 70 * seed);
        let left_ns = track.cluster.now_ns();
        let (changes, busy) = (changes(&mut track), track.input(0));
        assert_eq!(changes[..2], [(0, 1), (1, 1)], "seed {seed}");
        assert!(matches!(changes[2..], [(0, 1)] | [(1, 0), (0, 1)]), "seed {seed}: {changes:?}");
        let after = left_ns..left_ns + 450 * sim::MILLISECOND;
        let is_after = |&tick: &u64| after.contains(&busy.latched_ns[tick as usize]);
        assert!(busy.substitutes.iter().all(is_after), "seed {seed}");
    }
}

#[test]
fn a_flag_is_false_for_a_pause_of_all_drivers() {
    for seed in 0..8 {
        let mut track = track(seed, seed % 2 == 1);
        let drivers = std::mem::take(&mut track.drivers);
        track.run(1_000);
        track.restart(HOME);
        track.run(100 * seed);
        track.drivers = drivers;
        assert_eq!(changes(&mut track), [(0, 1), (1, 0), (0, 1)], "seed {seed}");
    }
}

#[test]
fn a_flag_is_false_for_a_train_that_has_left_before_it_is_latched() {
    let mut track = track(1, false);
    track.cluster.pause(READERS[0], true);
    track.run(2_000);
    track.train(300);
    track.run(300);
    track.cluster.wake_all();
    assert_eq!(changes(&mut track), [(0, 1), (1, 0), (0, 1)]);
}

#[test]
fn a_flag_that_ran_ahead_as_an_ordinary_input_is_true_for_no_substitute() {
    let model = "node main(busy, valid: bool) returns (x: bool); let x = busy and valid; tel";
    let plain = Declared { safe: None, ..FIELD };
    let mut track = Track::declared(model, 1, false, 0.0, |_| plain);
    track.drivers[0] = None;
    let mut driver = track.cluster.driver(HOME, 1);
    for _ in 0..100 {
        driver.scan(track.cluster.now_ns(), |input| (input == 1).then_some(1));
        track.run(10);
    }
    assert!(track.input(1).values.len() > track.input(0).values.len());
    let flagged = [Declared { valid: Some(1), ..FIELD }, Declared::default()];
    track.cluster.cut_power(HOME);
    track.cluster.declare_anew(HOME, |input| flagged[input as usize]);
    track.cluster.start(HOME);
    track.run(1_000);
    track.drivers[0] = Some(track.cluster.driver(HOME, 0));
    assert_eq!(track.trains()[0], 1);
    let (busy, valid) = (track.input(0), track.input(1));
    assert_eq!(Vec::from_iter(busy.substitutes.iter().map(|&it| valid.values[it as usize])), [0]);
}
