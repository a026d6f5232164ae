//! A resume may give the lead to an instance that has been away.

use super::{report, tell_once};
use crate::track::{HOME, STANDBY, Track, recorder};
use port::NodeId;

/// The leader has then heard nothing of the other instance, which is down.
fn forget_absent_instance(track: &mut Track, leader: NodeId) {
    (0..3).map(recorder).chain([leader]).for_each(|node| track.restart(node));
    track.run(2_000);
}

#[test]
fn a_resume_repeats_no_train_from_an_instances_absence_and_loses_none() {
    for (seed, was_heard) in (0..48).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let (absent, other) = if seed < 36 { (HOME, STANDBY) } else { (STANDBY, HOME) };
        track.cluster.kill(absent);
        track.run(1_000);
        if !was_heard {
            forget_absent_instance(&mut track, other);
        }
        track.train(100);
        track.run(1_000);
        let recorders = (0..3).map(recorder);
        recorders.clone().chain([other]).for_each(|node| track.cluster.kill(node));
        // These drivers see another train during the stop.
        let witnesses = [&[][..], &[0, 1], &[0]][seed as usize / 2 % 3];
        report(&mut track, witnesses, |input| input == 1);
        track.run(3_000);
        recorders.for_each(|node| track.cluster.start(node));
        track.run(seed / 6 % 2 * 1_000);
        track.cluster.start(HOME);
        track.run(seed / 12 % 3 * 700);
        track.cluster.start(STANDBY);
        track.run(1_000);
        assert_eq!(track.trains(), [1, witnesses.len().min(1)], "seed {seed}");
    }
}

#[test]
fn a_standby_that_is_busy_or_has_a_gap_does_not_hold_up_a_home_with_an_old_train() {
    for has_gap in [false, true] {
        let mut track = Track::new(1, true, 0.0);
        track.cluster.kill(HOME);
        track.run(1_000);
        forget_absent_instance(&mut track, STANDBY);
        track.train(100);
        track.run(3_000);
        let recorders = (0..3).map(recorder);
        recorders.clone().chain([STANDBY]).for_each(|node| track.cluster.kill(node));
        if has_gap {
            track.cluster.cut_power(STANDBY);
            track.drivers[1] = Some(track.cluster.driver(STANDBY, 0));
        }
        track.run(500);
        let before = track.input(0).values.len();
        recorders.chain([HOME, STANDBY]).for_each(|node| track.cluster.start(node));
        for _ in 0..15 {
            report(&mut track, &[0, 1], |input| input == 1);
            track.run(90);
        }
        assert!(track.input(0).values.len() > before + 10, "{has_gap}");
        assert_eq!(track.trains()[0], 1);
    }
}

#[test]
fn a_home_whose_standby_does_not_come_back_latches_what_it_holds() {
    let mut track = Track::new(1, true, 0.0);
    [HOME, STANDBY].into_iter().for_each(|node| track.cluster.kill(node));
    track.train(100);
    track.run(3_000);
    track.cluster.start(HOME);
    track.run(2_000);
    assert_eq!(track.trains(), [1, 0]);
}

#[test]
fn an_instance_that_was_away_does_not_repeat_a_train_at_a_quick_resume() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.kill(HOME);
    track.run(1_000);
    track.train(1_000);
    track.run(500);
    (0..3).map(recorder).chain([STANDBY]).for_each(|node| track.restart(node));
    track.cluster.start(HOME);
    assert_eq!(track.trains(), [1, 0]);
}

#[test]
fn an_instance_that_the_leader_has_never_heard_repeats_no_train_at_a_quick_resume() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.kill(HOME);
    track.run(1_000);
    forget_absent_instance(&mut track, STANDBY);
    track.train(1_000);
    track.run(500);
    (0..3).map(recorder).chain([STANDBY]).for_each(|node| track.restart(node));
    track.cluster.start(HOME);
    assert_eq!(track.trains(), [1, 0]);
}

#[test]
fn a_train_that_is_told_of_only_once_just_after_a_resume_is_latched() {
    for seed in 0..48 {
        let mut track = Track::new(seed, true, 0.0);
        (0..3).map(recorder).for_each(|node| track.cluster.kill(node));
        [HOME, STANDBY].into_iter().for_each(|node| track.restart(node));
        track.run(200);
        (0..3).map(recorder).for_each(|node| track.cluster.start(node));
        let before = track.input(0).values.len();
        while track.input(0).values.len() < before + 5 + seed as usize / 2 {
            track.run(10);
        }
        tell_once(&mut track, &[1, 0][..1 + seed as usize % 2]);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_replacement_that_has_counted_beside_the_old_host_repeats_no_train() {
    for has_standby in [true, false] {
        let (mut track, replaced) = (Track::new(1, has_standby, 0.0), usize::from(has_standby));
        let node = [HOME, STANDBY][replaced];
        for _ in 0..5 {
            track.train(200);
            track.run(400);
        }
        track.cluster.cut_power(node);
        let mut driver = track.cluster.driver_after(1, node, 0);
        for scan in 0..=10 {
            driver.scan(track.cluster.now_ns(), |input| Some(u64::from(input == 0) * scan % 2));
        }
        track.drivers[replaced] = Some(driver);
        track.cluster.start(node);
        let breaks = usize::from(!has_standby);
        assert_eq!(track.trains(), [5 + breaks, breaks]);
    }
}
