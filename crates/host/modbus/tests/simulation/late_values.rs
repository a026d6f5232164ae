//! Streams that are later than their unit's watchdog allows, and a gateway that may die at any moment.

use crate::pair::Pair;
use crate::world::*;
use modbus::cycle::Duty;
use rand::prelude::*;

const LIMIT: u64 = 500;
const WATCHDOG: u64 = 300;
/// One unit whose lamps take three writes.
const SCATTERED: Map = Map { writes: 3, heads: 2, answer: 5, timeout: 30, ..DEVICE };
const CROWDED: Map = Map { heads: 4, ..GATEWAY };

/// All is Green at the default settings, with values of this `age`.
fn world(map: Map, age: u64) -> World {
    let mut world = World::cold(map, 0);
    (world.field.life, world.field.watchdog) = (LIMIT - age, WATCHDOG);
    world.run(LIMIT);
    assert!(world.shown().iter().all(|&it| it == GREEN));
    world
}

/// The first `count` lamps' streams stall for a `time`, and then go on with values that are `late`.
fn hold_up(world: &mut World, count: usize, time: u64, late: u64) {
    world.field.lamps[..count].iter_mut().for_each(|lamp| lamp.is_stalled = true);
    world.run(time);
    world.field.lamps[..count].iter_mut().for_each(|it| (it.is_stalled, it.delay) = (false, late));
}

/// Trains enter as the gateway dies. Gives the worst lateness.
fn kill(world: &mut World) -> u64 {
    world.has_ended = true;
    world.each_lamp(|lamp| lamp.aspect = RED);
    world.run(2 * LIMIT);
    assert!(world.shown().iter().all(|&it| it == RED));
    world.lateness(|_| true)
}

#[test]
fn a_dead_gateways_lamp_keeps_the_limit_however_late_its_stream_was() {
    for map in [DEVICE, CROWDED, SCATTERED] {
        for late in [70, 110, 150, 200] {
            for moment in (0..700).step_by(13) {
                let mut world = world(map, 120);
                hold_up(&mut world, 1, late, late);
                world.run(moment);
                assert_eq!(kill(&mut world), 0, "{map:?}, {late} ms late, at {moment}");
            }
        }
    }
}

#[test]
fn a_takeover_and_the_late_values_after_it_cost_no_lamp_whatever_the_trains_do() {
    for map in [DEVICE, CROWDED, SCATTERED] {
        for moment in 0..60 {
            let mut world = world(map, 120);
            world.run(moment);
            hold_up(&mut world, 1, 120, 120);
            world.field.lamps[1].aspect = YELLOW;
            world.run(80);
            world.field.lamps[0].delay = 0;
            world.run(LIMIT);
            assert_eq!(world.shown()[..2], [GREEN, YELLOW]);
            assert!(world.field.lamps.iter().all(|it| it.falls == 0), "{map:?} at {moment}");
        }
    }
}

#[test]
fn a_stream_that_stays_late_or_stalls_costs_only_its_own_lamp_until_it_is_on_time_again() {
    for map in [DEVICE, CROWDED, SCATTERED] {
        for (late, moment) in
            [100, 200, LIMIT].into_iter().flat_map(|it| (0..60).map(move |at| (it, at)))
        {
            let mut world = world(map, 120);
            world.run(moment);
            hold_up(&mut world, 1, late, late);
            world.field.lamps[1].aspect = YELLOW;
            world.run(3 * LIMIT);
            assert_eq!(world.shown()[..2], [RED, YELLOW]);
            world.field.lamps[0].delay = 0;
            world.run(LIMIT);
            let lamps = &world.field.lamps;
            assert_eq!((lamps[0].shown, lamps[0].falls, world.lateness(|_| true)), (GREEN, 1, 0));
            assert!(lamps[1..].iter().all(|it| it.falls == 0), "{map:?}, {late} ms, at {moment}");
            assert!(world.field.units.iter().all(|it| it.unfed < WATCHDOG));
        }
    }
}

#[test]
fn a_new_gateway_does_not_feed_the_watchdog_for_a_lamp_that_the_last_one_has_left() {
    for (map, is_killed_too) in
        [DEVICE, CROWDED].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for moment in 0..60 {
            let mut world = world(map, 170);
            world.run(moment);
            (world.has_ended, world.field.lamps[0].aspect) = (true, YELLOW);
            world.run(150);
            hold_up(&mut world, 1, 70, 70);
            world.restart();
            world.has_ended = false;
            world.run(if is_killed_too { 60 } else { LIMIT });
            assert_eq!(kill(&mut world), 0, "{map:?} at {moment}");
        }
    }
}

#[test]
fn a_new_leader_does_not_feed_the_watchdog_for_a_dead_gateways_late_lamp() {
    for moment in 0..40 {
        let mut pair = Pair::new(Map { answer: 1, reads: 0, ..DEVICE }, &[1, 1]);
        pair.raise_limit(1_000);
        pair.lamps[0].delay = 1_000;
        pair.run(1_100 + moment);
        (pair.sides[1].cycle, pair.lamps[0].aspect) = (None, YELLOW);
        pair.run(180);
        pair.lamps[0].delay = 1_060;
        (0..2).for_each(|lamp| pair.take_over(lamp, 0));
        pair.run(pair.life);
        assert_eq!((pair.lamps[0].late, pair.lamps[1].shown), (0, GREEN), "at {moment}");
    }
}

/// Gives the worst lateness after random trains, stalls and delays, and a death.
fn kill_at_random(map: Map, seed: u64) -> u64 {
    let (mut world, random) = (world(map, 100), &mut SmallRng::seed_from_u64(seed));
    for _ in 0..random.random_range(1..40) {
        let lamp = world.field.lamps.choose_mut(random).unwrap();
        match random.random_range(0..3) {
            0 => lamp.aspect = random.random_range(0..3),
            1 => lamp.is_stalled = random.random(),
            _ => lamp.delay = random.random_range(0..200),
        }
        world.run(random.random_range(0..100));
    }
    assert!(world.field.units.iter().all(|it| it.unfed < WATCHDOG), "seed {seed}");
    kill(&mut world)
}

#[test]
fn a_unit_whose_lamps_take_one_write_keeps_the_limit_whenever_its_gateway_dies() {
    for seed in 0..300 {
        assert_eq!([DEVICE, CROWDED].map(|map| kill_at_random(map, seed)), [0, 0], "seed {seed}");
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/s-late-value-outlasts-the-watchdog.md"]
fn a_unit_keeps_the_limit_although_its_gateway_dies_between_two_writes_that_put_lamps_out() {
    for moment in 0..400 {
        let mut world = world(SCATTERED, 120);
        world.each_lamp(|lamp| lamp.is_stalled = true);
        world.run(moment);
        assert_eq!(kill(&mut world), 0, "at {moment}");
    }
}

/// Two lamps of one host under a raised limit. The first is `late`.
fn raised(moment: u64, late: u64) -> Pair {
    let mut pair = Pair::new(Map { answer: 1, reads: 0, ..DEVICE }, &[1, 1]);
    pair.raise_limit(1_000);
    pair.lamps[0].delay = late;
    pair.run(1_100 + moment);
    pair
}

/// Both lamps get a new leader after a `gap`, which has no value of the first for a `wait`.
fn await_first_value(pair: &mut Pair, gap: u64, wait: u64) {
    pair.run(gap);
    (0..2).for_each(|lamp| pair.take_over(lamp, 0));
    pair.relieve(0, 0);
    pair.run(wait);
    pair.take_over(0, 0);
    (0..2).for_each(|lamp| pair.relieve(lamp, 1));
    pair.run(pair.life);
}

#[test]
fn a_new_leader_keeps_a_dead_hosts_lamp_lit_until_its_first_value_while_the_watchdog_can_wait() {
    for (slower, wait) in [(0, 20), (180, 200)] {
        for moment in 0..40 {
            let mut pair = raised(moment, 0);
            pair.slow_watchdog(slower);
            pair.sides[1].cycle = None;
            await_first_value(&mut pair, 180, wait);
            assert!(pair.lamps.iter().all(|it| it.changes.is_empty() && it.late == 0), "{moment}");
        }
    }
}

/// A lead leaves a living host only once its gateway has been silent for half the limit.
#[test]
fn a_takeover_that_is_slower_than_the_watchdog_keeps_a_lamp_lit_that_the_new_leader_has_fed() {
    for moment in 0..40 {
        let mut pair = raised(moment, 0);
        pair.take_over(1, 0);
        pair.relieve(1, 1);
        pair.run(200);
        pair.sides[1].cycle = None;
        await_first_value(&mut pair, 500, 60);
        assert!(pair.lamps.iter().all(|it| it.changes.is_empty() && it.late == 0), "at {moment}");
    }
}

#[test]
fn a_switch_keeps_a_lamp_lit_whose_first_value_takes_200_ms() {
    for moment in 0..40 {
        let mut pair = raised(moment, 0);
        await_first_value(&mut pair, 0, 200);
        assert!(pair.lamps.iter().all(|it| it.changes.is_empty() && it.late == 0), "at {moment}");
    }
}

#[test]
fn a_new_leader_does_not_feed_the_watchdog_for_a_late_lamp_of_which_it_has_no_value() {
    for (gap, moment) in [60, 120, 180].into_iter().flat_map(|it| (0..40).map(move |at| (it, at))) {
        // After a stall, the last gateway's writes have been waiting too.
        for stall in [None, Some(0), Some(100), Some(180)] {
            let mut pair = raised(moment, 1_000);
            pair.lamps[0].is_stalled = stall.is_some();
            pair.run(stall.unwrap_or(0));
            (pair.sides[1].cycle, pair.lamps[0].aspect) = (None, YELLOW);
            await_first_value(&mut pair, gap, 600);
            assert_eq!(pair.lamps[0].late, 0, "{gap} and {stall:?} ms, at {moment}");
            assert!(pair.lamps[1].falls.is_empty(), "{gap} and {stall:?} ms, at {moment}");
        }
    }
}

#[test]
fn a_new_leader_that_has_fed_the_watchdog_for_its_own_lamp_does_not_wait_the_longer_for_that() {
    for moment in 0..40 {
        let mut pair = raised(moment, 1_000);
        pair.take_over(1, 0);
        pair.relieve(1, 1);
        pair.run(200);
        (pair.sides[1].cycle, pair.lamps[0].aspect) = (None, YELLOW);
        await_first_value(&mut pair, 180, 600);
        assert_eq!(pair.lamps[0].late, 0, "at {moment}");
    }
}

/// A sole gateway restarts after a `gap` as a `lamp`'s stream stalls, and has this `duty` for it at first.
fn restart_beside_a_stall(map: Map, lamp: usize, moment: u64, gap: u64, duty: Duty) -> World {
    let mut world = world(map, 170);
    world.run(moment);
    (world.has_ended, world.field.lamps[lamp].is_stalled) = (true, true);
    world.run(gap);
    world.restart();
    (world.has_ended, world.field.lamps[lamp].duty) = (false, duty);
    world.run(200);
    world.field.lamps[lamp].duty = Duty::Lead;
    world.run(LIMIT);
    world
}

#[test]
fn a_new_gateway_that_finds_a_stalled_streams_last_value_puts_its_lamp_out_in_time() {
    for moment in 0..60 {
        let world = restart_beside_a_stall(DEVICE, 0, moment, 200, Duty::Lead);
        assert_eq!(world.lateness(|_| true), 0, "at {moment}");
    }
}

#[test]
fn a_new_gateway_does_not_feed_the_watchdog_for_a_lamp_of_which_it_has_no_value() {
    for (map, lamp) in [(DEVICE, 0), (CROWDED, 6), (SCATTERED, 0), (SCATTERED, 5)] {
        for (gap, moment) in
            [120, 200, 270].into_iter().flat_map(|it| (0..60).map(move |at| (it, at)))
        {
            let world = restart_beside_a_stall(map, lamp, moment, gap, Duty::Leave);
            assert_eq!(world.lateness(|_| true), 0, "{map:?}, {gap} ms, at {moment}");
            let fallen = world.field.lamps.iter().filter(|it| it.falls > 0).count();
            assert!(fallen == 1 || gap > 120, "{map:?} at {moment}");
        }
    }
}

#[test]
fn a_first_value_that_comes_two_ticks_after_its_neighbours_costs_a_new_gateway_no_lamp() {
    for (map, lamp) in [(DEVICE, 0), (CROWDED, 6), (SCATTERED, 5)] {
        for moment in 0..60 {
            let mut world = world(map, 120);
            world.run(moment);
            world.restart();
            world.field.lamps[lamp].duty = Duty::Leave;
            world.run(40);
            world.field.lamps[lamp].duty = Duty::Lead;
            world.run(LIMIT);
            assert!(world.field.lamps.iter().all(|it| it.falls == 0), "{map:?} at {moment}");
        }
    }
}
