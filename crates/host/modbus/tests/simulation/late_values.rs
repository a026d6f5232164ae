//! Streams that are later than their unit's watchdog allows, and a gateway that may die at any moment.

use crate::world::*;
use rand::prelude::*;

const LIMIT: u64 = 500;
const WATCHDOG: u64 = 300;
/// From one gateway's last write until the next one begins.
const GAPS: [u64; 5] = [60, 120, 180, 200, 270];
const CROWDED: Map = Map { heads: 4, ..GATEWAY };

/// All is Green at the default settings, with values of this `age`.
fn world(map: Map, age: u64) -> World {
    let mut world = World::cold(Map { watchdog: Some(WATCHDOG), ..map }, 0);
    world.field.life = LIMIT - age;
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
    for map in [DEVICE, CROWDED] {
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
    for map in [DEVICE, CROWDED] {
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
    for map in [DEVICE, CROWDED] {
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
            world.run(if is_killed_too { 60 } else { LIMIT });
            assert_eq!(kill(&mut world), 0, "{map:?} at {moment}");
        }
    }
}

#[test]
fn random_trains_stalls_and_delays_trip_no_watchdog_and_a_death_after_them_keeps_the_limit() {
    for (map, seed) in [DEVICE, CROWDED].into_iter().flat_map(|it| (0..300).map(move |at| (it, at)))
    {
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
        assert!(world.field.units.iter().all(|it| it.unfed < WATCHDOG), "{map:?}, seed {seed}");
        assert_eq!(kill(&mut world), 0, "{map:?}, seed {seed}");
    }
}

/// The other host has led and written until now. This one begins to lead after a `gap`, with streams that stand still.
fn take_over(map: Map, moment: u64, gap: u64) -> World {
    let mut world = world(map, 120);
    world.field.leads = false;
    for _ in 0..LIMIT + moment {
        world.field.write_from_elsewhere();
        world.run(1);
    }
    world.each_lamp(|lamp| lamp.is_stalled = true);
    world.run(gap);
    world.field.leads = true;
    world
}

#[test]
fn a_new_leader_keeps_the_last_ones_lamps_lit_until_their_first_values_while_the_watchdog_can_wait()
{
    for (map, moment) in
        [DEVICE, CROWDED].into_iter().flat_map(|it| (0..60).map(move |at| (it, at)))
    {
        let mut world = take_over(map, moment, 80);
        world.run(60);
        world.field.lamps[1..].iter_mut().for_each(|lamp| lamp.is_stalled = false);
        hold_up(&mut world, 1, 60, 0);
        world.run(LIMIT);
        assert!(world.field.lamps.iter().all(|it| it.falls == 0), "{map:?} at {moment}");
    }
}

#[test]
fn a_new_leader_or_gateway_with_no_value_of_one_lamp_puts_that_out_in_time_and_keeps_the_others() {
    for (is_new, moment) in [false, true].into_iter().flat_map(|it| (0..60).map(move |at| (it, at)))
    {
        let mut world = take_over(DEVICE, moment, 80);
        if is_new {
            world.restart();
        }
        world.field.lamps[1..].iter_mut().for_each(|lamp| lamp.is_stalled = false);
        world.run(LIMIT);
        let (first, others) = world.field.lamps.split_first().unwrap();
        assert!((first.shown, first.late) == (RED, 0) && others.iter().all(|it| it.falls == 0));
    }
}

#[test]
fn a_new_leader_or_gateway_keeps_the_limit_of_a_lamp_with_no_value_after_any_gap() {
    for (map, gap) in [DEVICE, CROWDED].into_iter().flat_map(|it| GAPS.map(|gap| (it, gap))) {
        for moment in 0..120 {
            let mut world = take_over(map, moment / 2, gap);
            if moment % 2 == 1 {
                world.restart();
            }
            world.field.lamps[1..].iter_mut().for_each(|lamp| lamp.is_stalled = false);
            world.run(LIMIT);
            assert_eq!(world.lateness(|_| true), 0, "{map:?}, {gap} ms, at {moment}");
        }
    }
}
