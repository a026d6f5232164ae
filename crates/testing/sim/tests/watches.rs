//! What an unbroken watch has seen is latched exactly, and a break in one is latched once.

mod track;

use port::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::MILLISECOND;
use std::time::Duration;
use track::{HOME, OCCUPIED, READERS, STANDBY, Track, recorder};

fn stalled(seed: u64, has_standby: bool) -> Track {
    let mut track = Track::new(seed, has_standby, 0.0);
    READERS[..1 + usize::from(has_standby)].iter().for_each(|&it| track.cluster.pause(it, true));
    track.run(2_000);
    track
}

/// A train passes in 40 ms, and only this instance's driver reports it.
fn train_for_one(track: &mut Track, instance: usize, is_other_silent: bool) {
    let mut other = track.drivers[1 - instance].take();
    track.is_occupied = true;
    for _ in 0..4 {
        let now_ns = track.cluster.now_ns();
        other.iter_mut().filter(|_| !is_other_silent).for_each(|it| it.scan(now_ns, |_| Some(0)));
        track.run(10);
    }
    (track.is_occupied, track.drivers[1 - instance]) = (false, other);
}

/// The leader can then date no train for the other instance, which is down.
fn forget_absent_clock(track: &mut Track, leader: NodeId) {
    (0..3).map(recorder).chain([leader]).for_each(|node| track.restart(node));
    track.run(2_000);
}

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
        (0, 3_000, false, 0),
    ];
    for (seed, (ahead, length, runs, breaks)) in (0..).zip(cases.repeat(4)) {
        let mut track = Track::new(seed, seed % 2 == 1, 0.0);
        let instances = &[HOME, STANDBY][..1 + seed as usize % 2];
        instances.iter().for_each(|&it| track.cluster.pause(it, true));
        track.run(ahead);
        let mut drivers = std::mem::take(&mut track.drivers);
        track.run(length);
        let blind = Duration::from_millis(length * u64::from(runs));
        drivers.iter_mut().flatten().for_each(|it| it.run_blind(blind));
        track.drivers = drivers;
        instances.iter().filter(|_| seed >= 10).for_each(|&it| track.restart(it));
        track.cluster.wake_all();
        assert_eq!(track.trains(), [breaks; 2], "seed {seed}");
    }
}

#[test]
fn a_train_in_a_scan_of_unknown_age_is_latched() {
    let mut track = Track::new(1, false, 0.0);
    track.train(50);
    track.run(1_000);
    let mut driver = track.cluster.driver(HOME, 0);
    for bits in [OCCUPIED, 0] {
        let reading = |input| Some(if input == 0 { bits } else { 0 });
        driver.scan_late(Duration::ZERO, track.cluster.now_ns(), reading);
    }
    track.drivers[0] = Some(driver);
    assert_eq!(track.trains(), [2, 0]);
}

#[test]
fn a_standby_whose_watch_is_broken_too_latches_the_break_when_it_takes_over() {
    let mut track = stalled(1, true);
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
fn so_is_one_that_the_standby_tells_of_in_a_stall_or_long_after() {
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
fn once_it_is_logged_no_takeover_repeats_it() {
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
        let way = (0..3).map(recorder);
        track.cluster.run_for(seed % 3 * 10 * MILLISECOND).unwrap();
        way.for_each(|recorder| track.cluster.cut(STANDBY, recorder));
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
fn nor_does_one_whose_home_has_lost_power_and_it_keeps_the_standbys_train() {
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
fn a_resume_repeats_no_train_from_an_instances_absence_and_loses_none() {
    for (seed, knows_clock) in (0..48).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        let (absent, other) = if seed < 36 { (HOME, STANDBY) } else { (STANDBY, HOME) };
        track.cluster.kill(absent);
        track.run(1_000);
        if !knows_clock {
            forget_absent_clock(&mut track, other);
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
        assert!(track.leads(other) || knows_clock, "seed {seed}");
    }
}

#[test]
fn a_standby_that_is_busy_or_has_a_gap_does_not_hold_up_a_home_with_an_old_train() {
    for has_gap in [false, true] {
        let mut track = Track::new(1, true, 0.0);
        track.cluster.kill(HOME);
        track.run(1_000);
        forget_absent_clock(&mut track, STANDBY);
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
        assert!(track.trains()[0] == 1 || has_gap);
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

const YARD: &str = "node main(tracks: bool^512) returns (x: bool); let x = not tracks[0]; tel";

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

/// For one scan, of these instances' drivers.
fn report(track: &mut Track, instances: &[usize], has_train: impl Fn(u32) -> bool) {
    for &instance in instances {
        let driver = track.drivers[instance].as_mut().unwrap();
        driver.scan(track.cluster.now_ns(), |input| Some(has_train(input).into()));
    }
    track.run(10);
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
        assert_eq!(track.trains()[0], 2, "seed {seed}");
        assert!((1..=others).all(|it| track.arrivals((it * apart) as _) == 1), "seed {seed}");
    }
}

#[test]
fn drivers_that_disagree_all_over_a_large_controller_cost_one_round_trip_a_group() {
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
fn a_standby_with_a_new_driver_says_so_for_as_long_as_it_would_give_the_lead_back() {
    let holds_gap = |track: &Track, it| track.cluster.health_of(it).unwrap().summary.holds_gap;
    let mut track = stalled(1, true);
    track.drivers[1] = None;
    track.train(300);
    track.drivers[1] = Some(track.cluster.driver(STANDBY, 0));
    track.run(2_000);
    assert_eq!([HOME, STANDBY].map(|it| holds_gap(&track, it)), [false, true]);
    track.cluster.resign(HOME);
    track.run(2_000);
    assert!(track.leads(HOME));

    track.cluster.wake_all();
    track.run(2_000);
    assert!(!holds_gap(&track, STANDBY));
    track.cluster.resign(HOME);
    assert_eq!((track.trains(), track.leads(STANDBY)), ([1, 0], true));
}

#[test]
fn a_dead_standby_is_waited_for_only_once() {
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
    for seed in (0..16).chain([91]) {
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
                    4 => [one, other].into_iter().for_each(|it| track.cluster.cut(STANDBY, it)),
                    5 => [one, other].into_iter().for_each(|it| track.cluster.cut(it, STANDBY)),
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

#[test]
fn a_slow_round_trip_does_not_make_a_train_pass_for_the_one_before() {
    for seed in 0..40 {
        let mut track = Track::new(seed, true, [0.0, 15.0][seed as usize % 2]);
        track.train(30);
        track.run(190);
        // The standby is slow to hear that it should ask again.
        (0..3).for_each(|seat| track.cluster.cut(recorder(seat), STANDBY));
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
        (0..3).for_each(|seat| track.cluster.cut(recorder(seat), STANDBY));
        report(&mut track, &[1, 0][..2 - usize::from(is_alone)], |input| input == 0);
        track.run(100);
        track.cluster.cut_power(STANDBY);
        track.drivers[1] = None;
        assert_eq!(track.trains(), [1, 0], "seed {seed}");
    }
}

#[test]
fn a_question_that_is_held_up_invents_none_although_the_standby_never_repeats_it() {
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
fn nor_does_a_dead_standbys_last_one_in_a_new_era() {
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
#[ignore = "expected to fail: journal/bugs/w9-train-seen-only-by-standby.md"]
fn a_train_outlives_a_host_that_could_tell_nobody_of_it() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.pause(HOME, true);
    train_for_one(&mut track, 0, false);
    track.cluster.cut_power(HOME);
    track.drivers[0] = None;
    assert_eq!(track.trains()[0], 1);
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
#[ignore = "expected to fail: journal/bugs/n-resume-replays-trains.md"]
fn nor_does_one_whose_clock_the_leader_has_not_heard() {
    let mut track = Track::new(1, true, 0.0);
    track.cluster.kill(HOME);
    track.run(1_000);
    forget_absent_clock(&mut track, STANDBY);
    track.train(1_000);
    track.run(500);
    (0..3).map(recorder).chain([STANDBY]).for_each(|node| track.restart(node));
    track.cluster.start(HOME);
    assert!(track.trains()[0] < 2, "it is latched twice");
}
