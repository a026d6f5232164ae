//! The log dates its trains, so an instance that takes the lead can tell which of its own are logged.

use crate::track::{HOME, READERS, STANDBY, Track};
use crate::{report, stalled};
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
#[ignore = "expected to fail: journal/bugs/w12-trains-latched-twice.md"]
fn nor_does_one_that_was_away_for_minutes_before_it() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.pause(STANDBY, true);
    track.run(120_000);
    track.train(100);
    track.run(500);
    track.cluster.kill(HOME);
    track.cluster.wake_all();
    assert!(track.trains()[0] < 2, "it is latched twice");
}

#[test]
fn a_train_that_has_waited_for_its_tick_needs_no_exact_clock_to_be_found_in_the_log() {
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
fn so_does_one_after_which_the_old_leader_tells_of_a_train_that_only_it_has_seen() {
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
fn so_does_a_stop_that_ends_the_ports() {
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
fn nor_does_it_for_a_standby_whose_clock_has_stood_still_meanwhile() {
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
        assert_eq!([0, 1].map(|input| track.arrivals(input)), [2, 0], "seed {seed}");
    }
}
