//! A link shows its output's values in order and in time, or else its safe value, and never waits.

mod boundary;

use boundary::{Boundary, INSTANCES, LIMIT_MS, READER, Row, SOURCE};
use rand::Rng;

const HOME: port::NodeId = INSTANCES[0];

fn seeds() -> u64 {
    std::env::var("LINK_STORMS").map_or(16, |it| it.parse().unwrap())
}

fn trains(rows: &[Row]) -> u64 {
    rows.windows(2).filter(|it| !it[0].has_train && it[1].has_train).count() as u64
}

/// Runs on to halfway between two trains, and gives the time.
fn run_to_a_lull(boundary: &mut Boundary) -> u64 {
    while !boundary.rows(0).last().unwrap().count.is_some_and(|it| (20..30).contains(&(it % 50))) {
        assert!(boundary.now_ms() < 600_000, "the link does not return");
        boundary.run(40);
    }
    boundary.now_ms()
}

/// Checks that `count` stays valid through `fault`, and that each train of one tick is latched once.
#[track_caller]
fn assert_rides_through(seed: u64, fault: impl FnOnce(&mut Boundary)) {
    let mut boundary = Boundary::new(seed);
    let from_ms = run_to_a_lull(&mut boundary);
    boundary.run(seed * 68 % 1_000);
    fault(&mut boundary);
    boundary.run(2_000);
    run_to_a_lull(&mut boundary);
    let rows = boundary.rows(from_ms);
    assert_eq!(rows.iter().filter(|it| it.count.is_none()).count(), 0, "seed {seed}");
    let passed = rows.last().unwrap().count.unwrap() / 50 - rows[0].count.unwrap() / 50;
    assert_eq!(trains(&rows), passed, "seed {seed}");
}

#[test]
fn a_link_latches_each_train_once_and_never_falls_although_a_third_of_its_cells_are_lost_or_damaged()
 {
    for seed in 0..4 {
        assert_rides_through(seed, |it| {
            it.hosts.iter_mut().for_each(|host| (host.loss, host.damage) = (0.2, 0.15));
            it.run(10_000);
        });
    }
}

#[test]
fn a_link_rides_through_a_takeover_at_either_end() {
    for seed in 0..32 {
        assert_rides_through(seed, |it| it.areas[seed as usize % 2].kill(HOME));
    }
}

#[test]
fn a_link_rides_through_a_takeover_by_an_instance_whose_linker_has_only_just_started() {
    for seed in 0..8 {
        assert_rides_through(seed, |it| {
            it.restart_linker(2 * READER + 1);
            it.run(40);
            it.areas[READER].kill(HOME);
        });
    }
}

#[test]
fn a_link_rides_through_the_death_of_a_leader_whose_last_ticks_are_in_a_snapshot_and_were_never_sent()
 {
    for seed in 0..24 {
        assert_rides_through(seed, |it| {
            it.hosts[2 * SOURCE].is_paused = true;
            it.run(80);
            it.areas[SOURCE].kill(HOME);
        });
    }
}

#[test]
fn a_link_is_passed_on_although_its_former_leaders_linker_still_answers() {
    for seed in 0..12 {
        assert_rides_through(seed, |it| {
            it.hosts[2 * READER].deaf_to = Some(2 * SOURCE + 1);
            it.run(200);
            it.areas[SOURCE].kill(HOME);
            it.run(2_000);
        });
    }
}

#[test]
fn a_link_rides_through_a_takeover_by_an_instance_that_has_led_before() {
    for seed in 0..seeds() {
        assert_rides_through(seed, |it| {
            for leader in INSTANCES.into_iter().cycle().take(4) {
                it.areas[SOURCE].kill(leader);
                it.run(600);
                it.areas[SOURCE].start(leader);
                it.run(1_000 + 4 * seed % 20);
            }
        });
    }
}

#[test]
fn a_link_rides_through_a_cut_between_its_two_leaders_by_way_of_the_readers_standby() {
    let ends = [2 * SOURCE, 2 * READER];
    for seed in 0..12 {
        assert_rides_through(seed, |it| {
            // One way, the other way, or both.
            for side in (0..2).filter(|&side| side != seed as usize % 3) {
                it.hosts[ends[side]].deaf_to = Some(ends[1 - side]);
            }
            it.run(3_000);
        });
    }
}

#[test]
fn a_link_rides_through_any_pause_of_its_linkers_or_its_network_that_its_value_outlasts() {
    let faults: [fn(&mut Boundary, bool); 3] = [
        |it, is_on| it.hosts[..2 * READER].iter_mut().for_each(|host| host.is_paused = is_on),
        |it, is_on| it.hosts[2 * READER..].iter_mut().for_each(|host| host.is_paused = is_on),
        |it, is_on| it.hosts.iter_mut().for_each(|host| host.loss = f64::from(is_on)),
    ];
    for (seed, fault) in (0..12).zip(faults.iter().cycle()) {
        assert_rides_through(seed, |it| {
            fault(it, true);
            it.run(LIMIT_MS - 100);
            fault(it, false);
        });
    }
}

#[test]
fn readings_from_behind_a_pre_drop_a_link_only_at_their_own_limit() {
    assert_rides_through(1, |it| {
        for lag_ms in (0..=LIMIT_MS as u16).step_by(10) {
            it.lag_ms = lag_ms;
            it.run(40);
        }
    });
    let mut boundary = Boundary::new(1);
    boundary.lag_ms = 500;
    boundary.run(2_000);
    let rows = boundary.rows(2_500);
    assert!(rows.len() > 50 && rows.iter().all(|it| it.count.is_none()));
}

#[test]
fn a_link_counts_the_trains_that_pass_while_its_reader_stands_still() {
    assert_rides_through(1, |it| {
        INSTANCES.into_iter().for_each(|node| it.areas[READER].pause(node, true));
        it.run(4_000);
        it.areas[READER].wake_all();
    });
}

#[test]
fn a_link_latches_the_trains_of_ticks_that_were_too_old_and_its_fall_stands_for_the_first() {
    for seed in 0..12 {
        let mut boundary = Boundary::new(seed);
        let from_ms = run_to_a_lull(&mut boundary);
        boundary.hosts[2 * READER + seed as usize % 2].delay_ms =
            10 * (seed / 2)..10 * (seed / 2) + 5;
        boundary.lag_ms = 500;
        boundary.run(3_000);
        boundary.lag_ms = 0;
        boundary.run(2_000);
        run_to_a_lull(&mut boundary);
        let rows = boundary.rows(from_ms);
        assert!(rows.iter().filter(|it| it.count.is_none()).count() > 100, "seed {seed}");
        let passed = rows.last().unwrap().count.unwrap() / 50 - rows[0].count.unwrap() / 50;
        assert_eq!(trains(&rows), passed, "seed {seed}");
    }
}

#[test]
fn a_reader_keeps_its_rate_while_its_link_is_down_and_the_link_returns_within_a_second() {
    let faults: [fn(&mut Boundary, bool); 3] = [
        |it, is_on| it.hosts.iter_mut().for_each(|host| host.loss = f64::from(is_on)),
        |it, is_on| it.hosts[2 * READER..].iter_mut().for_each(|host| host.is_paused = is_on),
        |it, is_on| INSTANCES.into_iter().for_each(|node| it.areas[SOURCE].pause(node, is_on)),
    ];
    for (seed, fault) in (0..).zip(faults) {
        let mut boundary = Boundary::new(seed);
        fault(&mut boundary, true);
        boundary.run(10_000);
        fault(&mut boundary, false);
        boundary.run(3_000);
        let rows = boundary.rows(2_000);
        assert!(rows.len() as f64 > 13.0 * 48.5, "seed {seed}: {} ticks", rows.len());
        assert!(rows.windows(2).all(|it| it[1].at_ms - it[0].at_ms < 60), "seed {seed}");
        for Row { at_ms, count, .. } in rows {
            assert!(count.is_none() || !(2_000 + LIMIT_MS..12_000).contains(&at_ms), "seed {seed}");
            assert!(count.is_some() || at_ms < 13_000, "seed {seed}");
        }
        assert!(
            boundary.areas[READER].health_of(HOME).unwrap().summary.running,
            "the lead has moved"
        );
    }
}

#[test]
fn a_lamps_age_includes_the_whole_way_over_a_slow_link() {
    let mut boundary = Boundary::new(1);
    boundary.hosts[2 * READER..].iter_mut().for_each(|host| host.delay_ms = 150..160);
    let ages = Vec::from_iter((0..500).flat_map(|_| (boundary.run(4), boundary.lamp_ages_ms()).1));
    assert!(ages.len() > 50 && ages.last().unwrap()[1] > 150);
    assert!(ages.iter().all(|&[stated, real]| (real..real + 30).contains(&stated)), "{ages:?}");
}

#[test]
fn a_new_leader_whose_linker_is_behind_latches_no_older_value() {
    for seed in 0..8 {
        let mut boundary = Boundary::new(seed);
        boundary.hosts[2 * READER + 1].delay_ms = 280..281;
        boundary.run(1_000 + 7 * seed);
        boundary.areas[READER].kill(HOME);
        boundary.run(2_000);
        assert!(boundary.rows(0).last().unwrap().count.is_some(), "seed {seed}");
    }
}

#[test]
fn a_train_that_the_standbys_linker_tells_of_first_is_followed_by_no_value_from_before_it() {
    for seed in 0..8 {
        assert_rides_through(seed, |it| {
            for ms in (10..=100 + 15 * seed).step_by(5) {
                it.hosts[2 * READER].delay_ms = ms..ms + 1;
                it.run(60);
            }
            it.run(4_000);
        });
    }
}

#[test]
fn a_busy_link_latches_each_train_once_again_after_its_leaders_linker_has_missed_some() {
    for seed in 0..12 {
        let headway = 6 + seed % 4;
        let mut boundary = Boundary::with_a_train_every(headway, seed);
        boundary.hosts[2 * READER + 1].delay_ms = 10 * (seed / 4)..10 * (seed / 4) + 20;
        boundary.hosts[2 * READER].loss = 1.0;
        boundary.run(1_000 + 12 * seed);
        boundary.hosts[2 * READER].loss = 0.0;
        boundary.run(10_000);
        let rows = boundary.rows(boundary.now_ms() - 6_000);
        let passed = (rows.last().unwrap().count.unwrap() - rows[0].count.unwrap()) / headway;
        assert!(trains(&rows).abs_diff(passed) <= 1, "seed {seed}: {} for {passed}", trains(&rows));
    }
}

#[test]
fn a_busy_link_whose_linkers_lag_each_other_by_several_trains_latches_each_once() {
    for seed in 0..6 {
        let mut boundary = Boundary::with_a_train_every(4 + seed, seed);
        for ms in (10..=200).step_by(5) {
            boundary.hosts[2 * READER].delay_ms = ms..ms + 1;
            boundary.run(60);
        }
        let from_ms = boundary.now_ms();
        boundary.run(2_000 + 12 * seed);
        boundary.areas[READER].kill(HOME);
        boundary.run(4_000);
        let rows = boundary.rows(from_ms);
        // Whatever is owed at either end is shown by then.
        let rests =
            || rows.windows(3).filter(|it| it.iter().all(|it| !it.has_train)).map(|it| it[2]);
        let [first, last] = [rests().next().unwrap(), rests().next_back().unwrap()];
        let rows = Vec::from_iter(
            rows.iter().copied().filter(|it| (first.at_ms..=last.at_ms).contains(&it.at_ms)),
        );
        let [from, to] = [first, last].map(|it| it.count.unwrap() / (4 + seed));
        assert!(to > from + 10 && rows.iter().all(|it| it.count.is_some()), "seed {seed}");
        assert_eq!(trains(&rows), to - from, "seed {seed}");
    }
}

#[test]
fn late_copies_of_a_dead_linkers_requests_do_not_keep_its_link_down() {
    let mut boundary = Boundary::new(1);
    boundary.hosts[2 * READER].repeat_ms = Some(5_020);
    boundary.run(5_000);
    boundary.restart_linker(2 * READER);
    boundary.run(5_000);
    let rows = boundary.rows(boundary.now_ms() - 4_000);
    assert!(rows.len() > 150 && rows.iter().all(|it| it.count.is_some()));
}

#[test]
fn a_value_from_before_its_machine_froze_is_not_taken_for_new() {
    for seed in 0..8 {
        let mut boundary = Boundary::new(seed);
        boundary.areas[SOURCE].kill(INSTANCES[1]);
        boundary.hosts[SOURCE].is_paused = true;
        boundary.run(40 + 4 * seed);
        boundary.hosts[SOURCE].is_paused = false;
        boundary.freeze(SOURCE, 3_000);
        boundary.run(3_000);
        assert!(boundary.rows(0).last().unwrap().count.is_some(), "seed {seed}");
    }
}

/// `Boundary::rows` has the checks.
fn storm(seed: u64, has_cuts: bool) {
    println!("seed {seed}");
    let mut boundary = Boundary::new(seed);
    for _ in 0..40 {
        let random = &mut boundary.random;
        let (host, fault, ms) =
            (random.random_range(0..4), random.random_range(0..10), random.random_range(4..600));
        let (area, node) = (&mut boundary.areas[host / 2], INSTANCES[host % 2]);
        match fault {
            0 | 1 if area.is_up(node) => area.kill(node),
            0..=3 if !area.is_up(node) => area.start(node),
            2 => area.pause(node, true),
            3 => area.wake_all(),
            4 => boundary.restart_linker(host),
            5 => boundary.hosts[host].is_paused ^= true,
            6 => boundary.hosts[host].loss = [0.0, 0.5, 1.0][ms as usize % 3],
            7 => boundary.hosts[host].delay_ms = ms / 3..ms,
            _ => calm(&mut boundary, host),
        }
        if has_cuts {
            boundary.hosts[host].deaf_to = Some(boundary.random.random_range(0..6));
        }
        boundary.run(ms);
    }
    boundary.hosts.iter_mut().for_each(|host| host.deaf_to = None);
    (0..4).for_each(|host| calm(&mut boundary, host));
    boundary.run(4_000);
    let rows = boundary.rows(boundary.now_ms() - 1_000);
    assert!(rows.len() > 40 && rows.iter().all(|it| it.count.is_some()), "seed {seed}");
}

fn calm(boundary: &mut Boundary, host: usize) {
    let (area, node, host) =
        (&mut boundary.areas[host / 2], INSTANCES[host % 2], &mut boundary.hosts[host]);
    (host.is_paused, host.loss, host.delay_ms) = (false, 0.0, 1..5);
    if area.is_up(node) { area.pause(node, false) } else { area.start(node) }
}

#[test]
fn no_storm_of_faults_makes_a_link_show_a_false_an_older_or_an_expired_value() {
    (0..seeds())
        .for_each(|seed| [false, true].into_iter().for_each(|has_cuts| storm(seed, has_cuts)));
}

#[test]
fn a_link_that_a_change_ends_does_not_hold_the_others_of_its_trunk_until_they_are_old() {
    for seed in 0..seeds() {
        let mut boundary = Boundary::new(seed);
        let oldest_ms = |boundary: &mut Boundary| {
            let each = (0..250).filter_map(|_| {
                boundary.run(4);
                boundary.lamp_ages_ms().iter().map(|it| it[1]).max()
            });
            each.max().unwrap()
        };
        let (calm_ms, from_ms) = (oldest_ms(&mut boundary), boundary.now_ms());
        boundary.run(seed * 4 % 52);
        (0..2).for_each(|host| boundary.drop_train_link(host));
        let ms = oldest_ms(&mut boundary);
        assert!(ms <= calm_ms + 80, "seed {seed}: {ms} ms old, and {calm_ms} ms before");
        let rows = boundary.rows(from_ms);
        assert!(rows.iter().all(|it| it.count.is_some()) && rows.last().unwrap().has_train);
    }
}

#[test]
fn a_link_that_only_one_of_its_hosts_drops_stays_up() {
    (0..seeds()).for_each(|seed| assert_rides_through(seed, |it| it.drop_train_link(1)));
}
