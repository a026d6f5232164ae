//! The instance that stands by reports its driver's counts to the leader.

use super::{YARD, report, stalled, tell_once, train_for_one};
use crate::track::{HOME, READERS, STANDBY, Track, recorder};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::MILLISECOND;

#[test]
fn a_train_that_only_one_driver_reports_is_latched_once() {
    for (seed, network_ms) in (0..).zip([0.0, 10.0, 40.0].repeat(4)) {
        let mut track = Track::new(seed, true, network_ms);
        for passed in 1..=4 {
            train_for_one(&mut track, passed % 2, seed % 2 == 0);
            assert_eq!(track.trains(), [passed, 0], "seed {seed}");
        }
    }
}

#[test]
fn a_train_that_the_standby_tells_of_in_a_stall_or_long_after_is_latched_once() {
    let mut track = stalled(1, true);
    train_for_one(&mut track, 1, false);
    track.run(1_000);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 0]);

    track.cluster.kill(STANDBY);
    train_for_one(&mut track, 1, false);
    track.run(5_000);
    track.cluster.start(STANDBY);
    assert_eq!(track.trains(), [2, 0]);
}

#[test]
fn a_train_that_only_the_leaders_driver_reports_outlives_that_hosts_power() {
    for seed in 0..12 {
        let mut track = stalled(seed, true);
        train_for_one(&mut track, 0, false);
        if seed % 2 == 1 {
            track.restart(HOME);
        }
        track.run([20, 1_000][seed as usize / 2 % 2]);
        track.cluster.cut_power(HOME);
        track.drivers[0] = None;
        track.run(1_000);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");

        // A new era has the standby look at the dead leader's last note again.
        (1..3).for_each(|seat| track.restart(recorder(seat)));
        track.run(2_000);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn no_takeover_repeats_a_logged_train_that_only_the_leaders_driver_saw() {
    for seed in 0..6 {
        let mut track = stalled(seed, true);
        train_for_one(&mut track, 0, false);
        track.run(500);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
        track.cluster.cut_power(HOME);
        track.drivers[0] = None;
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_train_that_both_report_is_latched_once_however_late_the_leader_is_told() {
    for seed in 0..30 {
        let mut track = Track::new(seed, true, 0.0);
        track.train(30);
        let way = (0..3).map(recorder).chain([HOME]);
        track.cluster.run_for(seed % 3 * 10 * MILLISECOND).unwrap();
        way.for_each(|node| track.cluster.cut(STANDBY, node));
        track.run(100 * seed);
        if seed % 2 == 0 {
            track.run(200);
            track.restart(HOME);
            track.run(500);
        }
        track.cluster.mend_cuts();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_takeover_soon_after_two_trains_repeats_neither() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, 0.0);
        track.train(30);
        track.run(70);
        track.train(30);
        track.run(40 + 5 * (seed / 2));
        track.cluster.pause(HOME, true);
        track.run(500);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [2, 0], "seed {seed}");
    }
}

#[test]
fn trains_all_over_a_large_controller_are_not_repeated_at_a_switch_nor_is_one_among_them_lost() {
    for seed in 0..4 {
        let mut track = Track::of(YARD, seed, true, 0.0);
        track.train(100);
        track.run(100);
        track.cluster.resign(HOME);
        assert_eq!(track.trains(), [1, 0]);
        assert!(track.leads(STANDBY));

        // The leader's driver misses the last of them.
        let mut leaders = track.drivers[1].take().unwrap();
        leaders.scan(track.cluster.now_ns(), |input| Some((input % 32 == 0 && input < 480).into()));
        track.train(30);
        track.drivers[1] = Some(leaders);
        track.run(2_000);
        track.trains();
        assert!((0..512).all(|it| track.arrivals(it) == if it % 32 == 0 { 2 } else { 0 }));
    }
}

#[test]
fn a_train_that_the_standby_tells_of_late_is_not_taken_for_an_earlier_one() {
    // How many other trains come with the first, and how much later the second is.
    let cases = [(1, 250), (1, 3_000), (1, 15_000), (12, 500), (12, 15_000)];
    for (seed, (others, later)) in (0..).zip(cases.repeat(4)) {
        let mut track = Track::of(YARD, seed, true, 0.0);
        let (apart, first_seen_by) =
            ([1, 40][seed as usize % 2], &[0, 1][..1 + seed as usize / 10]);
        track.cluster.pause(STANDBY, true);
        report(&mut track, &[0, 1], |input| (1..=others).any(|it| input == it * apart));
        report(&mut track, first_seen_by, |input| input == 0);
        track.run(later);
        report(&mut track, &[1], |input| input == 0);
        track.run(20_000 - later);
        track.cluster.wake_all();
        // Two that were each seen by one driver, with no report between, look like one that both saw.
        assert_eq!(track.trains()[0], first_seen_by.len(), "seed {seed}");
        assert!((1..=others).all(|it| track.arrivals((it * apart) as _) == 1), "seed {seed}");
    }
}

#[test]
fn drivers_that_disagree_all_over_a_large_controller_lose_no_train_and_repeat_none() {
    for seed in 0..4 {
        let mut track = Track::of(YARD, seed, true, 0.0);
        report(&mut track, &[0, 1], |input| input % 32 == 0);
        report(&mut track, &[1], |input| input % 32 == 1);
        track.run(1_200);
        track.cluster.resign(HOME);
        track.trains();
        assert!((0..512).all(|it| track.arrivals(it) == usize::from(it % 32 < 2)), "seed {seed}");
    }
}

#[test]
fn a_standby_catches_up_with_seventy_trains_a_second() {
    for seed in 0..8 {
        let mut track = Track::of(YARD, seed, true, [0.0, 15.0][seed as usize % 2]);
        let mut random = SmallRng::seed_from_u64(seed);
        // The scan at which each driver reports each train. They are up to 30 ms apart.
        let scans = Vec::from_iter((0..512).map(|_| {
            let first = random.random_range(0..700);
            [(); 2].map(|()| first + random.random_range(0..4))
        }));
        for scan in 0..740 {
            track.cluster.pause(STANDBY, (50..250).contains(&scan));
            for (instance, driver) in track.drivers.iter_mut().flatten().enumerate() {
                let reading = |input| Some((scans[input as usize][instance] == scan).into());
                driver.scan(track.cluster.now_ns(), reading);
            }
            track.cluster.run_for(10 * MILLISECOND).unwrap();
        }
        track.run(1_000);
        track.cluster.resign(HOME);
        track.trains();
        assert_eq!((0..512).filter(|&it| track.arrivals(it) != 1).count(), 0, "seed {seed}");
    }
}

#[test]
fn trains_all_over_a_large_controller_outlive_the_only_host_that_has_seen_them() {
    let mut track = Track::of(YARD, 1, true, 0.0);
    let has_train = |input| input % 37 == 0;
    READERS.iter().for_each(|&it| track.cluster.pause(it, true));
    track.run(2_000);
    let now_ns = track.cluster.now_ns();
    track.drivers[0].as_mut().unwrap().scan(now_ns, |input| Some(has_train(input).into()));
    track.run(2_000);
    track.cluster.cut_power(HOME);
    track.drivers[0] = None;
    track.cluster.wake_all();
    track.trains();
    assert!((0..512).all(|it| track.arrivals(it as _) == usize::from(has_train(it))));
}

#[test]
fn through_any_faults_a_train_is_latched_whichever_drivers_report_it() {
    let nodes = [HOME, STANDBY, READERS[0], READERS[1], recorder(0), recorder(1), recorder(2)];
    for seed in 0..24 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let mut random = SmallRng::seed_from_u64(seed);
        for round in 0..6 {
            let (before, moment) = (track.arrivals(0), random.random_range(0..8));
            for step in 0..8 {
                let [node, other] = [(); 2].map(|()| nodes[random.random_range(0..nodes.len())]);
                match random.random_range(0..6) {
                    who if step == moment => train_for_one(&mut track, who % 2, who < 2),
                    0 | 1 => track.restart(node),
                    2 => track.cluster.pause(node, true),
                    3 => track.cluster.cut(node, other),
                    4 => track.cluster.resign([HOME, STANDBY][random.random_range(0..2)]),
                    _ => track.cluster.wake_all(),
                }
                track.run(random.random_range(10..200));
            }
            track.cluster.wake_all();
            track.cluster.mend_cuts();
            track.run(3_000);
            let [busy, quiet] = track.trains();
            assert!(busy > before && quiet == 0, "seed {seed}, round {round}: {busy}, {quiet}");
        }
    }
}

#[test]
fn through_any_faults_of_the_standby_and_the_recorders_a_train_that_both_report_is_latched_once() {
    for seed in (0..16).chain([91, 95, 120]) {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let mut random = SmallRng::seed_from_u64(seed);
        for round in 1..=4 {
            let moment = random.random_range(0..8);
            for step in 0..8 {
                let [one, other] = [(); 2].map(|()| recorder(random.random_range(0..3)));
                match random.random_range(0..8) {
                    _ if step == moment => track.train(30),
                    0 => track.restart(STANDBY),
                    1 => track.cluster.pause(STANDBY, true),
                    2 => [one, other].into_iter().for_each(|it| track.restart(it)),
                    3 => [one, other].into_iter().for_each(|it| track.cluster.pause(it, true)),
                    4 => {
                        [one, other, HOME].into_iter().for_each(|it| track.cluster.cut(STANDBY, it))
                    }
                    5 => {
                        [one, other, HOME].into_iter().for_each(|it| track.cluster.cut(it, STANDBY))
                    }
                    6 => track.cluster.mend_cuts(),
                    _ => track.cluster.wake_all(),
                }
                track.run(10 << random.random_range(0..9));
            }
            // The standby may be the last to come back.
            (0..3).for_each(|seat| track.cluster.pause(recorder(seat), false));
            track.run(1_500);
            track.cluster.wake_all();
            track.cluster.mend_cuts();
            track.run(1_500);
            assert_eq!(track.trains(), [round, 0], "seed {seed}");
        }
    }
}

#[test]
fn a_slow_round_trip_does_not_make_a_train_pass_for_the_one_before() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        track.train(30);
        track.run(190);
        (0..3).map(recorder).chain([HOME]).for_each(|node| track.cluster.cut(node, STANDBY));
        report(&mut track, &[1], |input| input == 0);
        track.run(100 + 10 * seed);
        track.cluster.mend_cuts();
        assert_eq!(track.trains(), [2, 0], "seed {seed}");
    }
}

#[test]
fn a_train_outlives_a_standby_that_could_tell_of_it_only_once() {
    for seed in 0..24 {
        let mut track = Track::new(seed, true, [0.0, 15.0, 40.0][seed as usize % 3]);
        track.run(2_000);
        let is_alone = seed % 2 == 0;
        tell_once(&mut track, &[1, 0][..2 - usize::from(is_alone)]);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_dead_standbys_last_train_is_latched_once_however_often_the_leader_restarts() {
    for seed in 0..12 {
        let mut track = Track::new(seed, true, [0.0, 15.0, 40.0][seed as usize % 3]);
        tell_once(&mut track, &[1, 0][..1 + seed as usize % 2]);
        for _ in 0..3 {
            track.restart(HOME);
            assert_eq!(track.trains(), [1, 0], "seed {seed}");
        }
    }
}

#[test]
fn a_standbys_last_train_outlives_its_next_boot() {
    for seed in 0..4 {
        let mut track = Track::new(seed, true, 0.0);
        tell_once(&mut track, &[1]);
        track.cluster.start(STANDBY);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_standby_that_dies_in_a_stall_of_the_recorders_invents_no_train() {
    // For how long the standby runs on after the train, and for how long the stall lasts after that.
    let cases = [(200, 1_500), (200, 4_500), (2_500, 2_000), (200, 70_000)];
    for (seed, (lives, stall)) in (0..).zip(cases.repeat(3)) {
        let mut track = Track::new(seed, true, 0.0);
        track.run(3_000);
        (0..2).for_each(|seat| track.cluster.pause(recorder(seat), true));
        track.run(50);
        track.train(100);
        track.run(lives);
        track.cluster.kill(STANDBY);
        track.run(stall);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_dead_standbys_last_report_invents_no_train_in_a_new_era() {
    for seed in 0..8 {
        let mut track = Track::new(seed, true, 0.0);
        track.train(100);
        track.run([300, 2_200][seed as usize % 2]);
        track.cluster.kill(STANDBY);
        track.run(500);
        (0..2).for_each(|seat| track.restart(recorder(seat)));
        track.run(2_500);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_host_that_loses_power_unheard_takes_with_it_only_a_train_that_no_other_driver_saw() {
    for (witnesses, latched) in [(&[0, 1][..], 1), (&[0], 0), (&[], 0)] {
        let mut track = Track::new(1, true, 0.0);
        track.cluster.pause(HOME, true);
        report(&mut track, witnesses, |input| input == 0);
        track.cluster.cut_power(HOME);
        track.drivers[0] = None;
        assert_eq!(track.trains(), [latched, 0], "{witnesses:?}");
    }
}

#[test]
fn a_standby_with_many_trains_to_tell_of_keeps_two_apart_that_are_close() {
    let cases = [(60, 600), (60, 180), (10, 180), (30, 300), (200, 180)];
    for (seed, (trains, later)) in (1..).zip(cases.repeat(2)) {
        // They are all in one group, or in many.
        let apart = if seed > 5 { 2 } else { 1 };
        let mut track = Track::of(YARD, seed, true, 0.0);
        track.cluster.pause(STANDBY, true);
        report(&mut track, &[0, 1], |input| input % apart == 0 && input < trains * apart);
        track.run(later);
        report(&mut track, &[1], |input| input == 0);
        track.run(1_000);
        track.cluster.wake_all();
        assert_eq!(track.trains()[0], 2, "seed {seed}");
        assert!((1..trains).all(|it| track.arrivals((it * apart) as _) == 1), "seed {seed}");
    }
}

#[test]
fn slow_disks_make_the_leader_repeat_no_train_and_miss_none() {
    for (seed, fsync_ms) in (0..).zip([80, 100, 150, 200].repeat(2)) {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.set_fsync(fsync_ms * MILLISECOND);
        // Neither has ever had a quick note from the other.
        [HOME, STANDBY].into_iter().for_each(|node| track.restart(node));
        track.run(5_000);
        for passed in 1..=8 {
            match passed % 4 {
                0 => train_for_one(&mut track, passed / 8, false),
                length => track.train(20 << length),
            }
            track.run(1_000);
            assert_eq!(track.trains(), [passed, 0], "seed {seed}");
        }
    }
}

#[test]
fn disks_of_many_speeds_repeat_no_train() {
    for (seed, fsync_ms) in (40..).zip((180..220).step_by(2)) {
        let mut track = Track::new(seed, true, 0.0);
        track.cluster.set_fsync(fsync_ms * MILLISECOND);
        [HOME, STANDBY].into_iter().for_each(|node| track.restart(node));
        track.run(8_000);
        let mut random = SmallRng::seed_from_u64(seed);
        for passed in 0..40 {
            report(&mut track, &[0, 1], |input| input == passed % 2);
            track.run(random.random_range(600..900));
        }
        assert_eq!(track.trains(), [20, 20], "seed {seed}");
    }
}

fn yard_on_slow_disks(seed: u64, fsync_ms: u64) -> Track {
    let mut track = Track::of(YARD, seed, true, 0.0);
    track.cluster.set_fsync(fsync_ms * MILLISECOND);
    track.run(8_000);
    track
}

fn arrivals(track: &mut Track, inputs: usize) -> Vec<usize> {
    track.run(4_000);
    (0..inputs).map(|input| track.arrivals(input)).collect()
}

#[test]
fn slow_round_trips_hold_no_later_train_back() {
    for (seed, fsync_ms) in (0..).zip([150, 170, 200, 250]) {
        let mut track = yard_on_slow_disks(seed, fsync_ms);
        for passed in 0..20 {
            report(&mut track, if passed < 19 { &[0, 1] } else { &[1] }, |input| input == passed);
            track.run(900);
        }
        assert_eq!(arrivals(&mut track, 20), [1; 20], "seed {seed}");
    }
}

#[test]
fn slow_disks_repeat_none_of_a_steady_stream_of_trains() {
    for (seed, fsync_ms) in (0..).zip([150, 170, 200, 250]) {
        let mut track = yard_on_slow_disks(seed, fsync_ms);
        for passed in 0..60 {
            report(&mut track, &[0, 1], |input| input == passed);
            track.run(200);
        }
        assert_eq!(arrivals(&mut track, 60), [1; 60], "seed {seed}");
    }
}

/// The trains that are latched, if one passes while this instance's driver is paused, which then reports one.
fn trains_after_a_pause(seed: u64, instance: usize) -> [usize; 2] {
    let mut track = Track::new(seed, true, 0.0);
    let mut driver = track.drivers[instance].take().unwrap();
    let paused = driver.clock(track.cluster.now_ns());
    track.run(1_000);
    track.train(300);
    track.run(2_000);
    driver.scan_late(paused, track.cluster.now_ns(), |input| Some((input == 0).into()));
    track.drivers[instance] = Some(driver);
    track.trains()
}

#[test]
fn a_train_that_a_paused_driver_reports_late_is_not_repeated() {
    for seed in 0..8 {
        assert_eq!(trains_after_a_pause(seed, seed as usize % 2), [1, 0], "seed {seed}");
    }
}

#[test]
fn slow_disks_repeat_no_train_just_after_the_standbys_start() {
    let mut track = yard_on_slow_disks(0, 170);
    track.restart(STANDBY);
    track.run(300);
    report(&mut track, &[0, 1], |input| input == 0);
    assert_eq!(arrivals(&mut track, 1), [1]);
}

#[test]
fn slow_disks_do_not_make_one_of_two_trains_that_are_200_ms_apart() {
    for seed in 0..8 {
        let mut track = yard_on_slow_disks(seed, 170);
        report(&mut track, &[0, 1], |input| input == 0);
        track.run(200);
        report(&mut track, &[1], |input| input == 0);
        assert_eq!(arrivals(&mut track, 1), [2], "seed {seed}");
    }
}

#[test]
fn a_new_era_does_not_pass_the_standbys_tick_for_the_one_that_had_the_homes_train() {
    for seed in 0..8 {
        let mut track = Track::new(seed, true, 0.0);
        (0..3).map(recorder).chain([STANDBY]).for_each(|node| track.cluster.cut(HOME, node));
        train_for_one(&mut track, 0, false);
        track.cluster.kill(HOME);
        assert_eq!(track.trains(), [0, 0], "seed {seed}");

        track.cluster.kill(STANDBY);
        track.cluster.mend_cuts();
        (0..3).for_each(|seat| track.restart(recorder(seat)));
        track.run(1_000);
        track.cluster.start(HOME);
        track.run(2_000);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}
