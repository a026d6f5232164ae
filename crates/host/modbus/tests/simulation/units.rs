//! Units that fall silent, and what that costs the others.

use crate::device::Fault;
use crate::world::*;

const SIXTEEN: Map = Map { units: 16, writes: 0, answer: 3, ..GATEWAY };

#[test]
fn each_cycle_writes_all_outputs_and_then_reads_all_inputs() {
    let mut world = World::cold(Map { units: 2, writes: 2, holds: true, ..GATEWAY }, 200);
    world.run(95);
    let requests = Vec::from_iter(world.sent.iter().map(|it| (it.is_write(), it.unit)));
    let cycle = [(true, 0), (true, 0), (true, 1), (true, 1), (false, 0), (false, 1)];
    assert_eq!(requests, cycle.repeat(3));
}

#[test]
fn thirty_outputs_that_change_at_once_cost_no_lease() {
    for max_requests in [None, Some(7)] {
        let map = Map { writes: 30, heads: 1, holds: true, answer: 2, max_requests, ..DEVICE };
        let mut world = World::new(map);
        for aspect in [RED, GREEN, RED] {
            world.each_lamp(|lamp| lamp.aspect = aspect);
            world.run(LEASE);
            assert_eq!(world.shown(), [aspect; 30]);
        }
        assert!(world.field.units[0].oldest <= LEASE && world.field.troubles.is_empty());
    }
}

#[test]
fn units_that_die_together_cost_a_sound_unit_one_time_out_each_even_after_a_slow_answer() {
    for (sound, start) in (0..16).flat_map(|sound| (0..48).step_by(5).map(move |it| (sound, it))) {
        let (mut world, mut slow) = (World::new(SIXTEEN), Some(Fault::Slow(29)));
        world.misbehave(move |it| slow.take_if(|_| it.unit == 10));
        world.run(100 + start);
        world.device.dead.extend((0..16).filter(|&it| it != sound));
        world.run(5_000);
        let oldest = world.field.units[usize::from(sound)].oldest;
        assert!(oldest <= 459, "{oldest} ms");
    }
}

#[test]
fn a_unit_that_loses_one_answer_is_asked_ahead_of_dead_ones_and_drops_no_lamp() {
    let mut world = World::new(Map { units: 9, answer: 3, ..GATEWAY });
    world.device.dead.extend(2..9);
    for _ in 0..10 {
        world.run(1_003);
        let mut fault = Some(Fault::Ignored);
        world.sent.clear();
        world.misbehave(move |it| fault.take_if(|_| it.unit == 0));
        world.run(200);
        let units = world.sent.iter().map(|it| it.unit).skip_while(|&it| it != 0);
        assert_eq!(units.filter(|&it| it != 1).nth(1), Some(0));
    }
    assert_eq!(world.field.lamps[0].needless_falls, 0);
}

#[test]
fn a_unit_that_misses_a_few_requests_beside_a_dead_one_still_gets_its_red_in_time() {
    for mut misses in [0..1, 0..2, 0..3] {
        let mut world = World::new(Map { units: 2, reads: 0, ..GATEWAY });
        world.device.dead.insert(1);
        world.run(1_000);
        world.misbehave(move |it| {
            (it.unit == 0 && misses.next().is_some()).then_some(Fault::Ignored)
        });
        world.each_lamp(|lamp| lamp.aspect = RED);
        world.run(1_000);
        assert_eq!(world.lateness(|unit| unit == 0), 0);
    }
}

#[test]
fn a_silence_of_150_ms_leaves_no_green_on_for_a_train_or_at_the_end() {
    for (start, is_ended) in (0..40).flat_map(|start| [(start, false), (start, true)]) {
        let mut world = World::new(Map { units: 2, reads: 0, ..GATEWAY });
        world.run(start);
        world.misbehave(|_| Some(Fault::Ignored));
        world.run(150);
        world.device.faults = None;
        if is_ended {
            world.cycle.end()
        } else {
            world.each_lamp(|lamp| lamp.aspect = RED)
        }
        world.stall();
        assert_eq!((world.lateness(|_| true), world.has_ended), (0, is_ended));
    }
}

#[test]
fn a_silent_connection_is_reset_before_any_green_in_it_is_too_old() {
    for start in 150..260 {
        let mut world = World::new(GATEWAY);
        world.each_lamp(|lamp| lamp.is_stalled = true);
        world.run(start);
        (world.device.silent, world.sent) = (Some(world.connection), Vec::new());
        let kept = world.run_until(|world| world.connection == 2);
        let has_green = world.sent.iter().any(|it| it.words.contains(&GREEN));
        assert!(!has_green || start + kept < world.field.life);
    }
}

#[test]
fn a_silent_unit_that_is_lit_is_asked_for_its_safe_value_in_every_cycle() {
    let mut world = World::new(GATEWAY);
    world.device.dead.insert(0);
    world.stall();
    world.sent.clear();
    world.run(600);
    let tries = Vec::from_iter(world.sent.iter().filter(|it| it.unit == 0));
    assert!(tries.len() == 10 && tries.iter().all(|it| it.words == [RED; 2]));
}

#[test]
fn units_that_come_back_together_are_soon_all_asked_again() {
    let mut world = World::new(SIXTEEN);
    world.misbehave(|_| Some(Fault::Refused(11)));
    world.run(2_000);
    world.device.faults = None;
    world.field.units.fill(Seen::default());
    assert!(world.run_until(|world| world.field.units.iter().all(|it| it.scans > 0)) < 600);
}

#[test]
fn a_unit_that_is_off_from_the_start_costs_the_others_no_connection_and_no_lease() {
    let mut world = World::cold(GATEWAY, 200);
    world.device.dead.insert(0);
    world.run(20_000);
    assert_eq!(world.connection, 1);
    assert!(world.field.units[1..].iter().all(|it| it.scans > 0 && it.oldest <= LEASE));
}

#[test]
fn a_unit_that_answers_only_its_writes_keeps_no_other_from_the_spare_slot() {
    let mut world = World::new(GATEWAY);
    world.device.dead.insert(1);
    world.misbehave(|it| (it.unit == 0 && !it.is_write()).then_some(Fault::Ignored));
    world.run(1_000);
    world.device.dead.clear();
    world.each_lamp(|lamp| lamp.aspect = YELLOW);
    world.run(500);
    assert_eq!(world.shown(), [YELLOW; 4]);
}

#[test]
fn a_write_that_is_never_answered_keeps_no_other_write_of_its_unit_back() {
    for units in [1, 2] {
        let mut world = World::new(Map { units, writes: 4, holds: true, reads: 0, ..GATEWAY });
        world.misbehave(|it| ((it.unit, it.address) == (0, 200)).then_some(Fault::Ignored));
        world.each_lamp(|lamp| lamp.aspect = RED);
        world.run(world.field.life);
        assert_eq!(world.shown()[..4], [RED, GREEN, RED, RED]);
    }
}

#[test]
fn a_device_that_closes_its_connections_unannounced_is_still_served_and_named() {
    let mut world = World::cold(DEVICE, 200);
    world.device.max_requests = Some(1);
    world.run(1_000);
    assert!(world.shown() == [GREEN; 16] && world.field.units[0].scans > 0);
    assert!(world.field.troubles.contains("lost the connection"));
}

#[test]
fn requests_that_get_no_answer_count_towards_a_connections_limit() {
    let mut world = World::new(Map { max_requests: Some(4), ..GATEWAY });
    world.device.dead.insert(1);
    world.run(2_000);
    assert!(world.sent.chunk_by(|a, b| a.connection == b.connection).all(|it| it.len() <= 4));
}

#[test]
fn units_that_die_together_on_an_ordinary_gateway_cost_a_sound_unit_no_substitute() {
    for (sound, start) in (0..4).flat_map(|sound| (0..40).map(move |it| (sound, it))) {
        let mut world = World::new(GATEWAY);
        world.run(start);
        world.device.dead.extend((0..4).filter(|&it| it != sound));
        world.run(1_000);
        let oldest = world.field.units[usize::from(sound)].oldest;
        assert!(ms(oldest) <= field::longest_gap(false), "{oldest} ms");
    }
}

#[test]
fn time_outs_that_end_late_keep_no_sound_unit_from_its_turn() {
    for (units, timer_delay) in [(12, 1), (12, 2), (16, 2), (4, 2)] {
        let map = Map { units, timeout: 8, ..SIXTEEN };
        for (sound, start) in
            (0..units).flat_map(|sound| (0..48).step_by(5).map(move |it| (sound, it)))
        {
            let mut world = World::new(map);
            world.timer_delay = timer_delay;
            world.run(start);
            world.device.dead.extend((0..units).filter(|&it| it != sound));
            world.run(1_000);
            let oldest = world.field.units[usize::from(sound)].oldest;
            assert!(ms(oldest) <= map.timing().worst_reading_age(1), "{units} units: {oldest} ms");
        }
    }
}
