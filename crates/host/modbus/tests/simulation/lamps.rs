//! Lamps on slow lines, lost writes and handovers.

use crate::device::Fault;
use crate::world::*;

/// A serial line whose gateway waits for seconds. The loader accepts it only under a limit that covers its watchdog.
const SLOW_LINE: Map = Map { units: 3, reads: 0, timeout: 4_000, ..GATEWAY };

/// Returns when the next write of Green has met the fault.
fn lose_a_green(world: &mut World, fault: Fault) {
    let (mut fault, before) = (Some(fault), world.sent.len());
    world.misbehave(move |it| fault.take_if(|_| it.words.contains(&GREEN)));
    world.run_until(|world| world.sent[before..].iter().any(|it| it.words.contains(&GREEN)));
}

/// A train enters, and unit 0 must show it before its last Green is too old.
fn assert_falls_for_a_train(world: &mut World) {
    world.each_lamp(|lamp| lamp.aspect = RED);
    world.run(2 * world.field.life);
    assert_eq!((world.shown()[0], world.lateness(|unit| unit == 0)), (RED, 0));
}

#[test]
fn dead_units_on_a_slow_serial_line_keep_no_other_units_green_on() {
    for (dead, answer, own_timeout) in [(1..2, 1, 3_000), (1..3, 1, 3_000), (1..2, 60, 3_950)] {
        let mut world = World::new(Map { answer, ..SLOW_LINE });
        (world.device.own_timeout, world.device.reports_absence) = (own_timeout, true);
        world.device.dead.extend(dead);
        world.run(200);
        assert_falls_for_a_train(&mut world);
        assert_eq!(world.device.collisions, 0);
    }
}

#[test]
fn a_dead_unit_that_another_gateway_keeps_asking_keeps_no_green_on_if_the_map_allows_for_it() {
    let mut world = World::new(Map { units: 1, answer: 3_010, timeout: 6_100, ..SLOW_LINE });
    let mut its_end = 0;
    world.device.answer = 10;
    for aspect in [GREEN, RED] {
        world.each_lamp(|lamp| lamp.aspect = aspect);
        for _ in 0..2 * world.field.life {
            world.device.serve_another_master(world.field.now, 3_000, &mut its_end);
            world.run(1);
        }
        assert_eq!((world.shown()[0], world.lateness(|_| true)), (aspect, 0));
    }
}

#[test]
fn a_gateway_whose_only_unit_is_dead_keeps_one_request_on_the_line_at_most() {
    let mut world = World::new(Map { units: 1, ..SLOW_LINE });
    world.device.dead.insert(0);
    world.run(60_000);
    assert!(world.sent.len() > 10 && world.device.collisions == 0);
}

#[test]
fn a_dropped_or_silent_connection_leaves_no_green_on_through_the_wait_after_connecting() {
    for (connect_wait, is_dropped) in [(9_000, true), (3_900, false), (50, false)] {
        let mut world = World::new(Map { units: 2, connect_wait, ..SLOW_LINE });
        match is_dropped {
            true => lose_a_green(&mut world, Fault::Dropped(0)),
            false => world.device.silent = Some(world.connection),
        }
        assert_falls_for_a_train(&mut world);
        assert_eq!(world.connection, 2);
    }
}

#[test]
fn a_slow_answer_within_its_time_out_is_waited_for_also_at_the_last_moment() {
    let mut world = World::new(Map { reads: 0, connect_wait: 9_000, ..DEVICE });
    lose_a_green(&mut world, Fault::Slow(59));
    world.misbehave(|it| it.words.contains(&RED).then_some(Fault::Slow(59)));
    world.stall();
    assert_eq!((world.connection, world.lateness(|_| true)), (1, 0));
}

#[test]
fn reads_that_hang_keep_no_green_on() {
    let mut world = World::new(Map { reads: 4, answer: 5, ..DEVICE });
    world.misbehave(|it| (!it.is_write()).then_some(Fault::Ignored));
    world.run(2_000);
    assert_eq!(world.field.lamps[0].needless_falls, 0);
    world.stall();
    assert_eq!(world.lateness(|_| true), 0);
}

#[test]
fn forty_slow_relays_all_fall_in_time_whenever_the_stall_comes() {
    for start in (0..4_000).step_by(130) {
        let map = Map { units: 40, heads: 1, reads: 0, answer: 40, ..DEVICE };
        let mut world = World::cold(map, 200);
        // A relay answers at once unless it has to move.
        let mut relays = [RED; 40];
        world.misbehave(move |it| {
            let last = std::mem::replace(&mut relays[usize::from(it.unit)], it.words[0]);
            (last == it.words[0]).then_some(Fault::Slow(0))
        });
        world.run(start);
        world.stall();
        assert_eq!(world.lateness(|_| true), 0);
    }
}

/// Nothing can hurry a device. The gateway's part is to send no old value, and the safe one at its first chance.
#[test]
fn a_device_that_is_suddenly_slower_than_its_map_says_is_sent_the_safe_value_before_the_limit() {
    for start in 0..300 {
        let mut world = World::new(DEVICE);
        let limit = world.field.now + world.field.life;
        world.each_lamp(|lamp| lamp.is_stalled = true);
        world.run(start);
        world.device.answer = 240;
        world.run(3_000);
        let writes = Vec::from_iter(world.sent.iter().filter(|it| it.is_write()));
        let fall = writes.iter().position(|it| it.words[0] == RED).unwrap();
        assert!(writes[fall].at < limit && writes[fall..].iter().all(|it| it.words[0] == RED));
        assert_eq!(world.shown()[0], RED);
    }
}

#[test]
fn a_device_that_stays_far_slower_than_its_map_says_has_its_lamps_kept_safe() {
    let mut world = World::new(Map { units: 16, heads: 1, reads: 0, answer: 1, ..DEVICE });
    world.device.answer = 40;
    world.run(4_000);
    assert!(world.field.troubles.contains("too slow for its lamps, which stay safe"));
    assert_eq!(world.shown(), [RED; 16]);
    world.device.answer = 1;
    world.run(1_000);
    assert_eq!(world.shown(), [GREEN; 16]);
}

#[test]
fn no_lost_write_lights_a_lamp_after_its_gateway_has_ended() {
    for (units, fault) in [(1, Fault::Dropped(2_900)), (2, Fault::Held(2_900))] {
        let mut world = World::new(Map { units, timeout: 3_000, ..SLOW_LINE });
        (0..4).for_each(|_| lose_a_green(&mut world, Fault::Ignored));
        lose_a_green(&mut world, fault);
        world.cycle.end();
        world.run_until(|world| world.has_ended);
        world.run(3_000);
        assert!(!world.shown().contains(&GREEN) && world.device.collisions == 0);
    }
}

#[test]
fn a_first_green_that_is_lost_with_its_connection_is_put_out_by_a_gateway_that_ends() {
    let mut world = World::new(Map { units: 1, ..GATEWAY });
    world.each_lamp(|lamp| lamp.aspect = RED);
    world.run(1_000);
    world.each_lamp(|lamp| lamp.aspect = GREEN);
    lose_a_green(&mut world, Fault::Dropped(20));
    world.cycle.end();
    world.run_until(|world| world.has_ended);
    let last = world.sent.iter().rfind(|it| it.is_write()).unwrap();
    assert_eq!((last.words[0], world.shown()), (RED, vec![RED]));
}

#[test]
fn no_lamp_is_lit_once_a_gateway_has_ended_however_late_its_writes_are_and_whenever_its_lead_lapses()
 {
    let map = Map { units: 2, reads: 0, timeout: 250, watchdog: Some(900), ..GATEWAY };
    for fault in [Fault::Held(240), Fault::Dropped(240), Fault::Slow(240), Fault::Ignored] {
        for (lapse, are_reds_lost) in (0..800).step_by(50).flat_map(|it| [(it, false), (it, true)])
        {
            let mut world = World::new(map);
            lose_a_green(&mut world, fault);
            world.misbehave(move |_| are_reds_lost.then_some(Fault::Ignored));
            world.cycle.end();
            world.run(lapse);
            world.field.leads = false;
            world.run_until(|world| world.has_ended);
            for _ in 0..map.timeout {
                assert_eq!(world.shown(), [RED; 2], "{fault:?}, and the lead lasts for {lapse} ms");
                world.run(1);
            }
        }
    }
}

#[test]
fn a_gateway_whose_safe_writes_are_refused_until_its_lead_lapses_outwaits_the_watchdog_that_they_may_feed()
 {
    for is_restarted in [false, true] {
        let mut world = World::new(DEVICE);
        if is_restarted {
            world.restart();
        }
        world.misbehave(|_| Some(Fault::Refused(4)));
        world.cycle.end();
        world.run(1_000);
        world.field.leads = false;
        world.run_until(|world| world.has_ended);
        assert!(ms(world.field.now - world.sent.last().unwrap().at) > DEVICE.timing().watchdog);
    }
}

#[test]
fn a_unit_that_closes_the_connection_at_each_write_and_answers_reads_is_sent_only_safe_values() {
    for (units, idle) in [(1, None), (1, Some(150)), (2, None), (2, Some(150))] {
        let map = Map { units, idle, ..GATEWAY };
        let mut world = World::new(map);
        world.misbehave(|it| (it.is_write() && it.unit == 0).then_some(Fault::Dropped(25)));
        world.run(map.timing().watchdog.as_millis() as u64 + 100);
        world.sent.clear();
        for _ in 0..2_000 {
            world.run(1);
            assert!(world.cycle.is_failing(0), "{map:?}");
        }
        assert!(world.sent.iter().all(|it| it.unit != 0 || !it.words.contains(&GREEN)), "{map:?}");
        assert_eq!(world.shown(), [RED, GREEN][..units.into()], "{map:?}");
        world.device.faults = None;
        world.run(500);
        assert_eq!(world.shown()[0], GREEN, "{map:?}");
    }
}

#[test]
fn a_gateway_that_ends_repeats_the_safe_value_for_as_long_as_another_gateways_write_may_come() {
    for is_restarted in [true, false] {
        let mut world = World::new(Map { units: 1, timeout: 3_000, ..SLOW_LINE });
        world.each_lamp(|lamp| lamp.aspect = RED);
        world.field.leads = false;
        world.run(20);
        if is_restarted {
            world.restart();
        }
        (world.field.leads, world.sent) = (true, Vec::new());
        let began = world.field.now;
        world.run(50);
        world.cycle.end();
        world.run(10_000);
        assert!(world.has_ended && world.sent.windows(2).all(|pair| pair[1].at < pair[0].at + 20));
        assert!((3_000..3_200).contains(&(world.sent.last().unwrap().at - began)));
    }
}

#[test]
fn a_gateway_that_loses_the_lead_writes_no_more_and_frees_the_device() {
    let mut world = World::new(Map { reads: 0, ..DEVICE });
    world.each_lamp(|lamp| lamp.aspect = lamp.address / 2 % 2);
    world.run(100);
    world.field.leads = false;
    world.sent.clear();
    world.stall();
    world.run(1_000);
    assert_eq!((world.sent.len(), world.lateness(|_| true), world.is_connected), (0, 0, false));
}

#[test]
fn a_lamp_outlasts_a_gap_of_its_spare_time() {
    for map in [DEVICE, GATEWAY] {
        let mut world = World::new(map);
        world.each_lamp(|lamp| lamp.is_stalled = true);
        world.run(199);
        world.each_lamp(|lamp| lamp.is_stalled = false);
        world.run(500);
        assert!(world.sent.iter().all(|it| !it.words.contains(&RED)));
    }
}

#[test]
fn an_output_that_holds_is_not_written_while_it_has_no_live_value() {
    let mut world = World::new(Map { holds: true, ..DEVICE });
    world.stall();
    world.sent.clear();
    world.restart();
    world.run(1_000);
    assert!(world.sent.iter().all(|it| !it.is_write()) && world.shown() == [GREEN; 16]);
    world.each_lamp(|lamp| (lamp.aspect, lamp.is_stalled) = (YELLOW, false));
    world.run(100);
    world.cycle.end();
    world.run_until(|world| world.has_ended);
    assert_eq!(world.shown(), [YELLOW; 16]);
}

#[test]
fn outputs_that_hold_are_written_in_turn_around_one_that_has_no_value() {
    let mut world = World::new(Map { holds: true, heads: 5, ..DEVICE });
    [1, 3].into_iter().for_each(|at| world.field.lamps[at].is_stalled = true);
    world.run(world.field.life);
    world.each_lamp(|lamp| lamp.aspect = YELLOW);
    world.run(200);
    assert_eq!(world.shown(), [YELLOW, GREEN, YELLOW, GREEN, YELLOW]);
}

#[test]
fn a_value_that_is_refused_has_its_unit_written_the_safe_values_and_counts_as_failing() {
    let mut world = World::new(GATEWAY);
    world.misbehave(|it| it.words.contains(&YELLOW).then_some(Fault::Refused(3)));
    world.field.lamps[0].aspect = YELLOW;
    world.run(100);
    for _ in 0..3_000 {
        world.run(1);
        assert!(world.cycle.is_failing(0) && !world.cycle.is_failing(1));
    }
    assert_eq!((world.shown(), world.lateness(|_| true)), (vec![RED, GREEN, GREEN, GREEN], 0));
    assert!(ms(world.field.units[0].unfed) < GATEWAY.timing().watchdog);
    world.field.lamps[0].aspect = GREEN;
    world.run(200);
    assert!(world.shown() == [GREEN; 4] && !world.cycle.is_failing(0));
}

#[test]
fn a_unit_that_refuses_every_write_is_left_alone_until_its_watchdog_has_tripped() {
    let mut world = World::new(DEVICE);
    world.misbehave(|it| it.is_write().then_some(Fault::Refused(4)));
    world.run(1_000);
    let writes = Vec::from_iter(world.sent.iter().filter(|it| it.is_write()));
    assert!(writes.windows(2).any(|it| ms(it[1].at - it[0].at) > DEVICE.timing().watchdog));
    world.device.faults = None;
    world.run(1_000);
    assert_eq!(world.shown(), [GREEN; 16]);
}

/// A device can drop a connection only once it has heard of it, and a request that it is still to get starts its time anew.
#[test]
fn with_an_idle_time_each_lit_write_follows_an_answer_on_its_connection() {
    for reads in [0, 1] {
        let mut world = World::cold(Map { reads, idle: Some(150), ..GATEWAY }, 200);
        world.device.dead.insert(1);
        for _ in 0..5 {
            world.run(700);
            assert_eq!(world.shown(), [GREEN, RED, GREEN, GREEN]);
            world.device.close(world.connection, world.field.now);
        }
        assert!(!world.sent[0].words.contains(&GREEN));
        for [last, write] in world.sent.array_windows().filter(|it| it[1].words.contains(&GREEN)) {
            assert!(last.connection == write.connection && last.unit != 1, "{last:?} {write:?}");
        }
    }
}

#[test]
fn a_lit_device_that_is_slow_to_accept_is_waited_for_in_the_end() {
    let mut world = World::new(DEVICE);
    world.device.accepts_in = 900;
    lose_a_green(&mut world, Fault::Dropped(0));
    world.stall();
    assert!(world.run_until(|world| world.shown()[0] == RED) < 2_000);
}
