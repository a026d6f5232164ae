//! No train is missed, and none is invented while a driver keeps scanning.

use crate::track::{HOME, OCCUPIED, READERS, STANDBY, Track, recorder};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::Column;

#[test]
fn a_standby_holds_a_train_for_as_long_as_the_leader_has_not_logged_it() {
    let stalls = [READERS, [recorder(0), recorder(1)]];
    for (seed, stalled) in (0..).zip(stalls.into_iter().cycle().take(6)) {
        let mut track = Track::new(seed, true, 0.0);
        stalled.into_iter().for_each(|node| track.cluster.pause(node, true));
        track.run(30_000);
        track.train(200);
        track.run([100, 1_500, 60_000][seed as usize / 2]);
        track.cluster.kill(HOME);
        track.drivers[0] = None;
        track.run(1_000);
        track.cluster.wake_all();
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_train_that_is_logged_comes_back_at_no_later_takeover_or_restart() {
    for (seed, network_ms) in (0..).zip([0.0, 0.0, 10.0, 40.0]) {
        let mut track = Track::new(seed, true, network_ms);
        for (passed, leader) in (1..).zip([HOME, STANDBY, HOME, STANDBY]) {
            track.train(150 + 6 * network_ms as u64);
            track.run(20);
            assert!(track.leads(leader));
            track.cluster.kill(leader);
            track.run(1_000);
            track.cluster.start(leader);
            assert_eq!(track.trains(), [passed, 0], "seed {seed}");
        }
    }
}

#[test]
fn a_host_that_stands_still_with_its_driver_has_a_break_only_after_500_ms_with_no_standby() {
    for seed in 0..80 {
        let mut track = Track::new(seed, seed % 2 == 0, 0.0);
        let driver = track.drivers[0].take();
        // The last scan may be 50 ms old as the stall begins, and the next come 70 ms after it.
        track.run(40);
        track.cluster.pause(HOME, true);
        track.run([30, 90, 180, 5_000][seed as usize / 20]);
        track.cluster.pause(HOME, false);
        track.run(70);
        track.drivers[0] = driver;
        let is_unwatched = seed >= 60 && seed % 2 == 1;
        assert_eq!(track.trains(), [usize::from(is_unwatched); 2], "seed {seed}");
    }
}

#[test]
fn a_stall_of_180_ms_does_not_hand_the_lead_to_a_standby_that_has_no_driver() {
    for (seed, network_ms) in (0..).zip([0.0, 20.0].repeat(10)) {
        let mut track = Track::new(seed, true, network_ms);
        track.drivers[1] = None;
        track.run(1_000);
        let driver = track.drivers[0].take();
        track.cluster.pause(HOME, true);
        track.run(190);
        track.cluster.pause(HOME, false);
        track.drivers[0] = driver;
        assert_eq!(track.trains(), [0, 0], "seed {seed}");
    }
}

#[test]
fn a_standby_whose_driver_lives_takes_over_before_anything_is_substituted() {
    for (seed, network_ms) in (0..).zip([0.0, 10.0, 25.0, 40.0].repeat(5)) {
        let mut track = Track::new(seed, true, network_ms);
        track.drivers[0] = None;
        track.train(30);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
        assert!(track.leads(STANDBY));

        track.drivers[0] = Some(track.cluster.driver(HOME, 0));
        // The new driver vouches once it has been heard, and both have then been quiet for the skew.
        track.run(150 + 2 * network_ms as u64);
        track.drivers[1] = None;
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
        assert!(track.leads(HOME));
    }
}

#[test]
fn a_driver_that_falters_wins_no_lead() {
    let mut track = Track::new(1, true, 0.0);
    let [_, mut faltering] = std::mem::take(&mut track.drivers);
    for _ in 0..20 {
        track.run(140);
        track.drivers[1] = faltering;
        track.run(100);
        faltering = track.drivers[1].take();
        assert!(track.leads(HOME));
    }
}

#[test]
fn drivers_that_fail_together_cause_no_takeover() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, 0.0);
        let epoch = |track: &Track| track.cluster.health_of(HOME).unwrap().summary.latest;
        let (before, drivers) = (epoch(&track), std::mem::take(&mut track.drivers));
        let is_long = seed >= 30;
        track.run(if is_long { 1_000 } else { 10 * seed });
        track.drivers = drivers;
        assert_eq!(track.trains(), [usize::from(is_long); 2], "seed {seed}");
        assert_eq!(epoch(&track), before, "seed {seed}");
    }
}

#[test]
fn a_failure_in_a_stall_is_held_like_a_train() {
    let mut track = Track::new(1, false, 0.0);
    track.cluster.pause(READERS[0], true);
    track.run(2_000);
    let driver = track.drivers[0].take();
    track.run(300);
    track.drivers[0] = driver;
    track.run(1_000);
    track.cluster.wake_all();
    assert_eq!(track.trains(), [1, 1]);
}

#[test]
fn a_train_outlives_the_driver_that_saw_it_and_is_latched_once() {
    for seat in [0, 1] {
        let mut track = Track::new(1, false, 0.0);
        track.cluster.kill(HOME);
        track.train(50);
        track.run(50);
        track.drivers[0] = Some(track.cluster.driver(HOME, seat));
        track.run(50);
        for _ in 0..2 {
            track.restart(HOME);
            assert_eq!(track.trains(), [1, 0], "seat {seat}");
        }
    }
}

#[test]
fn through_any_faults_each_train_is_latched_before_any_later_reading() {
    let nodes = [HOME, STANDBY, READERS[0], READERS[1], recorder(0), recorder(1), recorder(2)];
    for seed in 0..24 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let (mut random, mut trains) = (SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..150 {
            let [node, other] = [(); 2].map(|()| nodes[random.random_range(0..nodes.len())]);
            match random.random_range(0..8) {
                0 => track.restart(node),
                1 | 2 => track.cluster.pause(node, true),
                3 => track.cluster.cut(node, other),
                4 => track.cluster.resign([HOME, STANDBY][random.random_range(0..2)]),
                5 => {
                    let began_ns = track.cluster.now_ns();
                    track.train(random.random_range(1..300));
                    trains.push(began_ns..track.cluster.now_ns());
                }
                _ => {
                    track.cluster.wake_all();
                    track.cluster.mend_cuts();
                }
            }
            track.run(random.random_range(10..400));
        }
        track.cluster.wake_all();
        track.cluster.mend_cuts();
        track.run(3_000);
        assert_eq!(track.trains()[1], 0, "seed {seed}");
        let Column { values, latched_ns, .. } = track.input(0);
        for train in trains {
            let first = latched_ns.partition_point(|&ns| ns < train.start);
            let last = latched_ns.partition_point(|&ns| ns < train.end);
            assert!(values[first..=last].contains(&OCCUPIED), "seed {seed}: {train:?}");
        }
    }
}

#[test]
fn a_train_is_latched_once_although_its_controller_is_put_back_with_its_memory() {
    for seed in 0..24 {
        let do_clocks_go_back = seed % 8 > 3;
        let mut track = Track::new(seed, seed % 2 == 1, [0.0, 15.0][seed as usize / 2 % 2]);
        let mut random = SmallRng::seed_from_u64(seed);
        for passed in 1..=4 {
            let before = (track.cluster.take_image(), track.cluster.now_ns());
            track.train(random.random_range(1..100));
            let during = (track.cluster.take_image(), track.cluster.now_ns());
            track.run(random.random_range(0..2) * random.random_range(0..1_500));
            for &instance in &[HOME, STANDBY][..=seed as usize % 2] {
                if random.random_bool(0.8) {
                    let (image, taken_ns) = if random.random() { &before } else { &during };
                    track.cluster.roll_back(instance, image);
                    if do_clocks_go_back {
                        track.cluster.thaw(instance, track.cluster.now_ns() - taken_ns);
                    }
                }
                // It then goes on for a while, and does not hear of its own future.
                if random.random() {
                    (0..3).for_each(|seat| track.cluster.cut(recorder(seat), instance));
                }
            }
            track.run(random.random_range(0..400));
            track.cluster.mend_cuts();
            track.run(1_000);
            assert_eq!(track.trains(), [passed, 0], "seed {seed}");
        }
    }
}
