//! The log has each source's mark, so an instance that takes the lead can tell which trains are logged.

use super::{report, stalled};
use crate::track::{HOME, READERS, STANDBY, Track, recorder};
use sim::MILLISECOND;

#[test]
fn a_restart_at_any_moment_of_a_trains_commit_latches_it_once() {
    for seed in 0..60 {
        let mut track = Track::new(seed, false, 20.0);
        track.train(30);
        track.run(2 * seed);
        track.restart(HOME);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_standby_that_was_away_does_not_repeat_a_train_that_is_logged() {
    for (seed, (before, after)) in (1..).zip([(0, 500), (15_000, 500), (0, 30_000)].repeat(4)) {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.pause(STANDBY, true);
        track.run(before);
        track.train(100);
        track.run(after);
        track.cluster.kill(HOME);
        if seed > 6 {
            track.restart(STANDBY);
        }
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_standby_that_was_away_for_minutes_repeats_no_logged_train() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.pause(STANDBY, true);
    track.run(120_000);
    track.train(100);
    track.run(500);
    track.cluster.kill(HOME);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 0]);
}

#[test]
fn a_train_that_has_waited_for_its_tick_is_not_repeated_by_a_standby_that_was_away() {
    let mut track = stalled(1, true);
    track.cluster.pause(STANDBY, true);
    track.run(90_000);
    track.train(100);
    track.run(1_000);
    READERS.iter().for_each(|&it| track.cluster.pause(it, false));
    assert_eq!(track.trains(), [1, 0]);
    track.cluster.kill(HOME);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 0]);
}

#[test]
fn a_takeover_at_any_moment_of_a_trains_commit_latches_it_once() {
    for seed in 0..60 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        track.train(30);
        track.run(2 * seed);
        track.cluster.kill(HOME);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_train_that_only_a_deposed_leader_has_seen_is_latched_once() {
    for seed in 0..30 {
        let mut track = Track::new(seed, true, 0.0);
        report(&mut track, &[0], |input| input == 0);
        track.run(2 * seed);
        track.cluster.pause(HOME, true);
        track.run(1_000);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_stop_that_ends_the_ports_at_any_moment_of_a_trains_commit_latches_it_once() {
    for seed in 0..60 {
        let mut track = Track::new(seed, false, 20.0);
        track.train(30);
        track.run(2 * seed);
        // The driver runs on, and shows its alarms in the new ones.
        track.cluster.cut_power(HOME);
        track.run(20);
        track.cluster.start(HOME);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_logged_train_does_not_stand_for_the_next_one_that_the_leader_never_latched() {
    for seed in 0..48 {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.pause(STANDBY, true);
        track.train(20);
        track.run(50 + 10 * (seed % 12));
        track.cluster.kill(HOME);
        track.train(20);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [2, 0], "seed {seed}");
    }
}

#[test]
fn a_standby_whose_clock_has_stood_still_does_not_take_its_next_train_for_one_that_it_missed() {
    for seed in 0..8 {
        let mut track = Track::new(seed, true, 0.0);
        track.run(6_000);
        let (mut driver, frozen) = (track.drivers[1].take().unwrap(), 2_000 * MILLISECOND);
        track.cluster.pause(STANDBY, true);
        track.run(50);
        track.train(30);
        track.run(1_920);
        track.cluster.kill(HOME);
        // The driver is first to wake, and a second train passes.
        for scan in 0..300 {
            driver.scan(track.cluster.now_ns() - frozen, |input| {
                Some((input == 0 && scan == 3).into())
            });
            if scan == 20 {
                track.cluster.thaw(STANDBY, frozen);
            }
            track.run(10);
        }
        // No source has kept watch, so the quiet track has a break too.
        assert_eq!([0, 1].map(|input| track.arrivals(input)), [2, 1], "seed {seed}");
    }
}

/// For 10 ms, each driver says whether there is a train.
fn scan(track: &mut Track, is_there: [bool; 2]) {
    for (driver, is_there) in track.drivers.iter_mut().flatten().zip(is_there) {
        driver.scan(track.cluster.now_ns(), |input| Some((input == 0 && is_there).into()));
    }
    track.cluster.run_for(10 * MILLISECOND).unwrap();
}

#[test]
fn a_long_train_that_only_the_old_leaders_driver_saw_is_latched_once() {
    for seed in 0..30 {
        let mut track = Track::new(seed, true, 0.0);
        for step in 0..60 {
            scan(&mut track, [true, false]);
            track.cluster.pause(HOME, step >= seed % 6);
        }
        track.run(500);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

/// The standby is away while a train passes, which its driver reports late. Then it takes over.
fn trains_with_a_late_driver(seed: u64, away_ms: u64, length_ms: u64, late_ms: u64) -> [usize; 2] {
    let mut track = Track::new(seed, true, 0.0);
    track.cluster.pause(STANDBY, true);
    track.run(away_ms);
    for ms in (0..length_ms + late_ms + 200).step_by(10) {
        scan(&mut track, [0, late_ms].map(|from| (from..from + length_ms).contains(&ms)));
    }
    track.cluster.kill(HOME);
    track.cluster.wake_all();
    track.trains()
}

#[test]
fn a_train_is_found_in_the_log_if_it_lasts_until_a_late_driver_reports_it() {
    let cases = [(0, 500, 150), (0, 500, 400), (0, 2_000, 1_500), (120_000, 1_000, 0)];
    for (seed, (away, length, late)) in (0..).zip(cases.repeat(2)) {
        assert_eq!(trains_with_a_late_driver(seed, away, length, late), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_train_that_has_left_before_a_late_driver_reports_it_is_latched_once() {
    assert_eq!(trains_with_a_late_driver(1, 0, 30, 200), [1, 0]);
}

#[test]
fn a_takeover_just_after_a_stall_of_two_recorders_repeats_no_train_from_it() {
    for seed in 0..60 {
        let mut track = Track::new(seed, true, 0.0);
        (0..2).for_each(|seat| track.cluster.pause(recorder(seat), true));
        report(&mut track, &[0, 1], |input| input == 1);
        track.run(4_000);
        track.train(30);
        track.run(500);
        track.cluster.wake_all();
        track.run(2 * seed);
        track.cluster.kill(HOME);
        assert_eq!(track.trains(), [1, 1], "seed {seed}");
    }
}

#[test]
fn a_flapping_input_makes_no_takeover_repeat_another_inputs_train() {
    let mut track = Track::new(1, true, 0.0);
    for step in 0..400 {
        report(&mut track, &[0, 1], |input| input == 1);
        if step == 50 {
            (0..3).map(recorder).chain([HOME]).for_each(|node| track.restart(node));
        }
    }
    assert!(track.leads(HOME));
    track.cluster.pause(STANDBY, true);
    track.train(30);
    track.run(500);
    track.cluster.kill(HOME);
    track.cluster.wake_all();
    assert_eq!(track.trains()[0], 1);
}

#[test]
fn a_standby_that_has_just_restarted_does_not_take_a_train_for_a_logged_one() {
    // After the shorter pause, its repeat still counts as prompt.
    for (seed, apart, pause) in (0..100).flat_map(|it| [(it, 400, 700), (it, 250, 300)]) {
        let mut track = Track::new(seed, true, 0.0);
        track.run(100 * (seed % 10));
        track.cluster.kill(STANDBY);
        track.train(200);
        track.run(apart);
        report(&mut track, &[1], |input| input == 0);
        track.cluster.start(STANDBY);
        track.run(30 + 10 * (seed / 10));
        track.cluster.pause(STANDBY, true);
        track.run(pause);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [2, 0], "seed {seed}");
    }
}
