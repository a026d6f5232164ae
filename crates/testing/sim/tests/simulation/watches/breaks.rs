//! A break in a watch is latched once, unless the other instance has watched through it.

use super::stalled;
use crate::track::{HOME, OCCUPIED, STANDBY, Track, recorder};
use sim::MILLISECOND;
use std::time::Duration;

#[test]
fn a_power_cut_is_latched_once_since_a_train_may_have_been_held() {
    let mut track = stalled(1, false);
    track.train(300);
    track.cluster.cut_power(HOME);
    track.drivers[0] = Some(track.cluster.driver(HOME, 0));
    track.run(500);
    track.cluster.start(HOME);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 1]);
    assert_eq!(track.input(1).substitutes.len(), 1);
    track.restart(HOME);
    assert_eq!(track.trains(), [1, 1]);
}

#[test]
fn a_held_train_takes_one_tick_however_many_the_controller_makes_up() {
    for seed in 0..8 {
        let mut track = Track::new(seed, false, 0.0);
        track.cluster.pause(HOME, true);
        track.train(30);
        track.run(60);
        track.cluster.wake_all();
        assert_eq!((track.trains(), track.input(0).substitutes.len()), ([1, 0], 1), "seed {seed}");
    }
}

#[test]
fn a_failure_outlives_the_boot_that_counted_it_even_if_that_never_had_its_log() {
    for has_log in [true, false] {
        let mut track = stalled(1, false);
        if !has_log {
            (0..2).for_each(|seat| track.cluster.pause(recorder(seat), true));
            track.restart(HOME);
        }
        let driver = track.drivers[0].take();
        track.run(1_000);
        track.drivers[0] = driver;
        track.run(500);
        track.restart(HOME);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 1], "{has_log}");
    }
}

#[test]
fn a_silence_is_a_break_also_while_no_instance_runs() {
    // For how long the instances have been out when it begins, its length, and whether the driver runs.
    let cases = [
        (0, 400, true, 1),
        (0, 190, true, 0),
        (500, 600, false, 1),
        (500, 300, false, 0),
        (0, 450, false, 0),
        (0, 3_000, false, 1),
    ];
    for (seed, (ahead, length, runs, breaks)) in (0..).zip(cases.into_iter().flat_map(|it| [it; 4]))
    {
        let mut track = Track::new(seed, seed % 2 == 1, 0.0);
        let instances = &[HOME, STANDBY][..1 + seed as usize % 2];
        instances.iter().for_each(|&it| track.cluster.pause(it, true));
        track.run(ahead);
        let mut drivers = std::mem::take(&mut track.drivers);
        track.run(length);
        let blind = Duration::from_millis(length * u64::from(runs));
        drivers.iter_mut().flatten().for_each(|it| it.run_blind(blind));
        track.drivers = drivers;
        instances.iter().filter(|_| seed % 4 >= 2).for_each(|&it| track.restart(it));
        track.cluster.wake_all();
        assert_eq!(track.trains(), [breaks; 2], "seed {seed}");
    }
}

#[test]
fn a_successors_train_is_latched_unless_its_scan_is_from_before_its_predecessors_last() {
    for (age_ms, trains) in [(0, 2), (1_000, 1)] {
        let mut track = Track::new(1, false, 0.0);
        track.train(50);
        track.run(1_000);
        let (mut driver, now_ns) = (track.cluster.driver(HOME, 0), track.cluster.now_ns());
        for bits in [OCCUPIED, 0] {
            let reading = |input| Some(if input == 0 { bits } else { 0 });
            driver.scan_late(driver.clock(now_ns - age_ms * MILLISECOND), now_ns, reading);
        }
        track.drivers[0] = Some(driver);
        assert_eq!(track.trains(), [trains, 0]);
    }
}

#[test]
fn a_standby_whose_watch_is_broken_too_latches_the_break_when_it_takes_over() {
    let mut track = stalled(1, true);
    // So the leader cannot mark the standby's new driver.
    track.cluster.cut(STANDBY, HOME);
    track.drivers[1] = None;
    track.train(300);
    track.drivers[1] = Some(track.cluster.driver(STANDBY, 0));
    track.run(1_000);
    track.cluster.cut_power(HOME);
    track.drivers[0] = None;
    track.run(1_000);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 1]);
}

#[test]
fn a_break_that_the_other_instance_has_watched_through_substitutes_nothing() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, 0.0);
        let broken = seed as usize % 2;
        track.drivers[broken] = None;
        track.run(80 + 10 * (seed / 2));
        track.drivers[broken] = Some(track.cluster.driver([HOME, STANDBY][broken], 0));
        track.run(1_000);
        track.cluster.resign(if track.leads(HOME) { HOME } else { STANDBY });
        assert_eq!(track.trains(), [0, 0], "seed {seed}");
    }
}

#[test]
fn drivers_that_restart_at_once_leave_no_break_whichever_seats_they_take() {
    let mut track = Track::new(1, false, 0.0);
    track.drivers[0] = None;
    for order in [[0, 1], [1, 0], [0, 1]] {
        let mut drivers = [0, 1].map(|seat| track.cluster.driver(HOME, seat));
        for _ in 0..100 {
            for (driver, own) in drivers.iter_mut().zip(order) {
                driver.scan(track.cluster.now_ns(), |input| (input == own).then_some(0));
                track.run(10);
            }
        }
        assert_eq!([0, 1].map(|input| track.arrivals(input)), [0, 0]);
    }
}

#[test]
fn a_new_era_substitutes_nothing_although_it_gives_the_lead_to_a_home_with_no_driver() {
    for seed in 0..12 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        track.drivers[0] = None;
        for _ in 0..4 {
            track.run(1_500);
            assert!(track.leads(STANDBY), "seed {seed}");
            (1..3).for_each(|seat| track.restart(recorder(seat)));
        }
        track.run(1_500);
        assert_eq!(track.trains(), [0, 0], "seed {seed}");
    }
}

#[test]
fn a_new_era_whose_home_has_lost_power_keeps_the_standbys_train_and_substitutes_nothing() {
    for seed in 0..12 {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.cut_power(HOME);
        track.cluster.kill(recorder(0));
        track.drivers[0] = None;
        track.run(1_000);
        track.restart(recorder(1));
        track.run(1_000);
        track.train(100);
        track.run(500);
        track.drivers[0] = Some(track.cluster.driver(HOME, 0));
        [HOME, recorder(0)].into_iter().for_each(|node| track.cluster.start(node));
        track.run(1_500);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_leader_waits_for_a_takeover_that_slow_disks_hold_up_but_not_for_ever() {
    for seed in 0..8 {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.set_fsync(95 * MILLISECOND);
        track.run(3_000);
        let is_dead = seed >= 6;
        if is_dead {
            track.cluster.kill(STANDBY);
        }
        track.drivers[0] = None;
        track.run(3_000);
        assert_eq!(track.trains(), [usize::from(is_dead); 2], "seed {seed}");
    }
}

#[test]
fn a_standby_with_a_new_driver_takes_the_lead_in_a_stall_and_latches_the_train_that_it_missed() {
    let mut track = stalled(1, true);
    track.drivers[1] = None;
    track.train(300);
    track.drivers[1] = Some(track.cluster.driver(STANDBY, 0));
    track.run(2_000);
    track.cluster.resign(HOME);
    track.run(2_000);
    track.cluster.wake_all();
    assert_eq!((track.trains(), track.leads(STANDBY)), ([1, 0], true));
}

#[test]
fn a_dead_standby_holds_up_no_substitute() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.kill(STANDBY);
    for silences in 1..=3 {
        let (driver, before) = (track.drivers[0].take(), track.input(0).values.len());
        track.run(500);
        track.drivers[0] = driver;
        track.run(500);
        assert!(silences == 1 || track.input(0).values.len() > before + 30);
        track.run(2_000);
        assert_eq!(track.trains(), [silences; 2]);
    }
}

#[test]
fn a_leader_waits_for_the_takeover_although_its_two_recorders_hand_on_notes_at_different_times() {
    for seed in 0..16 {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.kill(recorder(2));
        track.run(2_000);
        // Only the first has the note with the question, and no election gets through.
        track.cluster.cut(STANDBY, recorder(1));
        track.train(30);
        track.run(100);
        track.drivers[0] = None;
        track.run(800);
        track.cluster.mend_cuts();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
        assert!(track.leads(STANDBY), "seed {seed}");
    }
}

#[test]
fn each_of_several_trains_in_one_pause_is_latched() {
    let mut track = Track::new(1, false, 0.0);
    track.cluster.pause(HOME, true);
    for _ in 0..3 {
        track.train(300);
        track.run(1_000);
    }
    track.cluster.wake_all();
    assert_eq!(track.trains(), [3, 0]);
}

#[test]
fn the_trains_that_are_counted_after_a_break_and_before_the_next_tick_are_latched() {
    for seed in 0..16 {
        let mut track = Track::new(seed, seed % 2 == 1, 0.0);
        let instances = &[HOME, STANDBY][..1 + seed as usize % 2];
        let drivers = std::mem::take(&mut track.drivers);
        track.run(1_000);
        instances.iter().for_each(|&it| track.cluster.pause(it, true));
        track.drivers = drivers;
        if seed & 2 != 0 {
            track.cluster.cut_power(HOME);
            track.drivers[0] = Some(track.cluster.driver(HOME, 0));
        }
        for _ in 0..4 {
            track.run(300);
            track.train(300);
        }
        track.is_occupied = seed & 4 != 0;
        track.run(300);
        instances.iter().filter(|_| seed & 10 != 0).for_each(|&it| track.restart(it));
        track.cluster.wake_all();
        track.run(1_000);
        track.is_occupied = false;
        // The break's own pulse stands for one.
        assert_eq!(track.trains(), [4, 1], "seed {seed}");
    }
}

#[test]
fn a_train_that_is_there_at_the_end_of_a_break_is_not_repeated() {
    for seed in 0..8 {
        let mut track = Track::new(seed, seed % 2 == 1, 0.0);
        let drivers = std::mem::take(&mut track.drivers);
        track.run(1_000);
        track.drivers = drivers;
        track.train(100 + 100 * seed);
        assert_eq!(track.trains(), [1, 1], "seed {seed}");
    }
}

#[test]
fn an_outage_of_the_recorders_does_not_spend_the_wait_for_a_takeover() {
    // The older scans cannot be borrowed.
    for age_ms in [0, 85] {
        let mut track = Track::new(1, true, 0.0);
        (0..2).for_each(|seat| track.cluster.pause(recorder(seat), true));
        let [_, Some(mut driver)] = std::mem::take(&mut track.drivers) else { unreachable!() };
        for _ in 0..500 {
            let now_ns = track.cluster.now_ns();
            driver.scan_late(driver.clock(now_ns - age_ms * MILLISECOND), now_ns, |_| Some(0));
            track.run(10);
        }
        track.drivers[1] = Some(driver);
        track.cluster.wake_all();
        assert_eq!((track.trains(), track.leads(STANDBY)), ([0, 0], true), "{age_ms} ms");
    }
}
