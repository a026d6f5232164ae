//! Each train is one pulse, and what keeps it from that is reported.

use super::{report, stalled, train_for_one};
use crate::track::{HOME, OCCUPIED, READERS, STANDBY, Track, recorder};
use protocol::field::{Finding, MOST_OWED};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::MILLISECOND;

fn findings(track: &mut Track) -> Vec<(usize, Finding)> {
    track.drivers.iter_mut().flatten().flat_map(|it| it.findings()).collect()
}

#[test]
fn through_any_faults_each_train_is_one_pulse_while_one_driver_keeps_watch() {
    let nodes = [HOME, STANDBY, READERS[0], READERS[1], recorder(0), recorder(1), recorder(2)];
    for seed in 0..24 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let (mut random, mut passed) = (SmallRng::seed_from_u64(seed), 0);
        for round in 0..6 {
            if random.random_bool(0.5) {
                let which = random.random_range(0..2);
                track.cluster.cut_power(nodes[which]);
                track.drivers[which] = None;
                track.train(random.random_range(1..600));
                track.cluster.start(nodes[which]);
                track.drivers[which] = Some(track.cluster.driver(nodes[which], 0));
                track.run(1_500);
                passed += 1;
            }
            for _ in 0..MOST_OWED {
                let [node, other] = [(); 2].map(|()| nodes[random.random_range(0..nodes.len())]);
                match random.random_range(0..5) {
                    0 => track.restart(node),
                    1 => track.cluster.pause(node, true),
                    2 => track.cluster.cut(node, other),
                    3 => track.cluster.resign(nodes[random.random_range(0..2)]),
                    _ => track.cluster.wake_all(),
                }
                track.train(random.random_range(1..200));
                track.run(random.random_range(1..200));
                passed += 1;
            }
            track.cluster.wake_all();
            track.cluster.mend_cuts();
            track.run(2_000);
            assert_eq!(track.trains(), [passed, 0], "seed {seed}, round {round}");
            assert_eq!(findings(&mut track), [], "seed {seed}, round {round}");
        }
    }
}

#[test]
fn trains_beyond_the_cap_are_dropped_with_a_finding() {
    for extra in [0, 3] {
        let mut track = stalled(1, false);
        (0..MOST_OWED + extra).for_each(|_| report(&mut track, &[0], |input| input == 0));
        track.run(100);
        assert_eq!(
            findings(&mut track),
            Vec::from_iter((extra > 0).then_some((0, Finding::Overflow)))
        );
        track.cluster.wake_all();
        assert_eq!(track.trains(), [MOST_OWED.into(), 0]);
    }
}

#[test]
fn a_train_that_one_sensor_misses_is_a_finding() {
    for witness in [0, 1] {
        let mut track = Track::new(1, true, 0.0);
        train_for_one(&mut track, witness, false);
        track.run(400);
        assert_eq!(findings(&mut track), [(0, Finding::Disagreement)]);
    }
}

#[test]
fn a_sensor_that_sticks_holds_its_input_safe_at_the_full_rate_and_is_a_finding() {
    for (seed, stuck) in (0..8).zip([0, 1].repeat(4)) {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize / 4]);
        let before = track.input(0).values.len();
        track.train(200);
        for _ in 0..500 {
            for (at, driver) in track.drivers.iter_mut().flatten().enumerate() {
                driver
                    .scan(track.cluster.now_ns(), |input| Some((input == 0 && at == stuck).into()));
            }
            track.cluster.run_for(10 * MILLISECOND).unwrap();
        }
        let input = track.input(0);
        assert!(input.values[before + 10..before + 250].iter().all(|&it| it == OCCUPIED));
        assert_eq!(input.substitutes.contains(&(before as u64 + 100)), stuck == 1, "seed {seed}");
        assert_eq!(findings(&mut track), [(0, Finding::Disagreement)]);
        assert_eq!(track.trains(), [1, 0]);
    }
}

#[test]
fn a_standby_that_dies_under_a_train_holds_the_track_for_less_than_450_ms_more() {
    for seed in 0..8 {
        let mut track = Track::new(seed, true, 0.0);
        track.train(300 + 100 * seed);
        track.cluster.kill(STANDBY);
        track.run(450);
        assert_eq!((track.input(0).values.last(), track.arrivals(0)), (Some(&0), 1), "seed {seed}");
    }
}

#[test]
fn a_train_that_passes_while_drivers_and_controllers_stand_still_leaves_a_substitute() {
    for seed in 0..8 {
        let mut track = Track::new(seed, seed % 2 == 1, 0.0);
        let drivers = std::mem::take(&mut track.drivers);
        track.cluster.nodes().into_iter().for_each(|node| track.cluster.pause(node, true));
        track.train(510 + 500 * (seed / 2));
        track.cluster.wake_all();
        track.drivers = drivers;
        assert_eq!(track.trains(), [1, 1], "seed {seed}");
        assert!(!track.input(0).substitutes.is_empty());
    }
}

#[test]
fn a_train_takes_the_leaders_next_tick_whatever_the_standby_does() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize / 20]);
        match seed % 4 {
            0 => track.cluster.kill(STANDBY),
            1 => track.drivers[1] = None,
            2 => train_for_one(&mut track, 1, false),
            _ => {}
        }
        track.run(if seed % 4 == 2 { 500 } else { 0 });
        let came_ns = track.cluster.now_ns();
        train_for_one(&mut track, 0, false);
        track.trains();
        let input = track.input(0);
        assert_eq!(
            input.values[input.latched_ns.partition_point(|&ns| ns <= came_ns)],
            OCCUPIED,
            "seed {seed}"
        );
    }
}

#[test]
fn a_standby_whose_driver_falters_as_the_leaders_dies_still_takes_over_with_no_substitute() {
    for seed in 0..24 {
        let mut track = Track::new(seed, true, 0.0);
        let [_, standbys] = std::mem::take(&mut track.drivers);
        track.run(150 + 5 * seed);
        track.drivers[1] = standbys;
        assert_eq!((track.trains(), track.leads(STANDBY)), ([0, 0], true), "seed {seed}");
    }
}

/// Three trains pass while only the standby has a driver for them. Its scans are so old when it writes them.
fn pulses_with_crossed_drivers(age_ms: u64) -> [usize; 2] {
    let mut track = Track::new(1, true, 0.0);
    // Each instance keeps a driver for one input, so neither is the better.
    let mut drivers = [HOME, STANDBY].map(|it| track.cluster.driver(it, 0));
    let mut returning = track.cluster.driver(HOME, 1);
    for scan in 0..700 {
        let (now_ns, is_there) =
            (track.cluster.now_ns(), (200..500).contains(&scan) && scan % 100 < 20);
        drivers[0].scan(now_ns, |input| (input == 1).then_some(0));
        let taken = drivers[1].clock(now_ns - age_ms * MILLISECOND);
        drivers[1].scan_late(taken, now_ns, |input| (input == 0).then_some(is_there.into()));
        returning.scan(now_ns, |input| (input == 0 && scan >= 500).then_some(0));
        track.cluster.run_for(10 * MILLISECOND).unwrap();
    }
    [0, 1].map(|input| track.arrivals(input))
}

#[test]
fn trains_that_only_the_standby_can_see_are_latched_once_the_leader_has_a_reading_again() {
    // The standby's readings come too late to be borrowed, so the first pulse is a substitute.
    assert_eq!(pulses_with_crossed_drivers(85), [1 + 3, 0]);
}

#[test]
fn a_leader_that_cannot_hand_over_substitutes_nothing_while_the_standbys_driver_keeps_watch() {
    assert_eq!(pulses_with_crossed_drivers(0), [3, 0]);
    assert_eq!(pulses_with_crossed_drivers(70), [3, 0]);
}

#[test]
#[ignore = "expected to fail: journal/bugs/k13-crossed-drivers.md"]
fn nor_does_it_while_the_standbys_readings_have_little_of_their_lease_left() {
    assert_eq!(pulses_with_crossed_drivers(85), [3, 0]);
}

/// Each of the two drivers scans at those tens of milliseconds for which `scans` says so.
fn pulses_of_slow_scans(
    seed: u64,
    trains: [[u64; 2]; 2],
    scans: impl Fn(usize, u64) -> bool,
) -> [usize; 2] {
    let mut track = Track::new(seed, true, 0.0);
    for ms in (0..if trains[1][1] < 400 { 400 } else { 1_000 }).step_by(10) {
        let is_there = trains.iter().any(|&[from, to]| (from..to).contains(&ms));
        for (at, driver) in track.drivers.iter_mut().flatten().enumerate() {
            if scans(at, ms) {
                driver.scan(track.cluster.now_ns(), |input| Some((input == 0 && is_there).into()));
            }
        }
        track.cluster.run_for(10 * MILLISECOND).unwrap();
    }
    track.trains()
}

#[test]
fn a_driver_that_has_slept_through_a_train_counts_the_next_although_the_other_sleeps_then() {
    for seed in 0..8 {
        let first = seed as usize % 2;
        let sleeps = |at, ms| if at == first { (170..290).contains(&ms) } else { ms < 90 };
        let pulses = pulses_of_slow_scans(seed, [[0, 90], [200, 260]], |at, ms| !sleeps(at, ms));
        assert_eq!(pulses, [2, 0], "seed {seed}");
    }
}

#[test]
fn a_train_that_one_driver_takes_for_the_last_and_the_other_counts_late_is_one_pulse() {
    for seed in 0..8 {
        // The standby's driver sleeps through the gap. Its instance then reports while the home's driver sleeps.
        let sleeps =
            |at, ms| if at == 1 { (90..310).contains(&ms) } else { (300..480).contains(&ms) };
        let pulses = pulses_of_slow_scans(seed, [[0, 100], [300, 700]], |at, ms| !sleeps(at, ms));
        assert_eq!(pulses, [2, 0], "seed {seed}");
    }
}

#[test]
fn a_reading_that_a_pause_of_its_program_has_held_up_repeats_no_train() {
    // The pause covers the train's beginning, or its end.
    for (seed, read_at) in (0..8).zip([0, 0, 500, 500].repeat(2)) {
        let (mut track, late) = (Track::new(seed, true, 0.0), seed as usize % 2);
        track.train(read_at);
        let mut paused = track.drivers[late].take().unwrap();
        if read_at == 0 {
            track.train(220)
        } else {
            track.run(220)
        }
        paused.scan(track.cluster.now_ns(), |input| Some((input == 0 && read_at > 0).into()));
        if read_at == 0 {
            track.train(15)
        } else {
            track.run(15)
        }
        track.drivers[late] = Some(paused);
        track.train(500 - read_at);
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_short_train_is_not_taken_for_one_that_its_driver_has_slept_through_while_the_other_sleeps_then()
 {
    for seed in 0..16 {
        let first = seed as usize % 2;
        let sleeps =
            |at, ms| if at == first { (160..290).contains(&ms) } else { ms < 170 && ms != 60 };
        let pulses = pulses_of_slow_scans(seed, [[0, 50], [170, 260]], |at, ms| !sleeps(at, ms));
        assert_eq!(pulses, [2, 0], "seed {seed}");
    }
}

/// One train on sensors that lie 100 ms apart gives the very same scans.
#[test]
#[ignore = "expected to fail: journal/bugs/k9-slow-scans.md"]
fn two_trains_that_slow_drivers_each_see_one_of_are_two_pulses() {
    let scans = |at, ms| if at == 0 { !(60..160).contains(&ms) } else { ms >= 60 };
    assert_eq!(pulses_of_slow_scans(1, [[0, 50], [100, 150]], scans), [2, 0]);
}

/// So does one train, if the second driver's sensor or program is 130 ms late.
#[test]
#[ignore = "expected to fail: journal/bugs/k9-slow-scans.md"]
fn two_trains_that_drivers_which_take_turns_each_see_one_of_are_two_pulses() {
    let mut track = Track::new(1, true, 0.0);
    for witness in [0, 1] {
        let other = track.drivers[1 - witness].take();
        track.train(50);
        track.run(80);
        track.drivers[1 - witness] = other;
    }
    assert_eq!(track.trains(), [2, 0]);
}
