//! Random maps through random stalls and faults. `MODBUS_SEEDS` asks for more than CI runs.

use crate::device::Fault;
use crate::world::*;
use rand::prelude::*;

/// Gives each seed a map, and a device that takes any time up to its `answer_ms`, and often all of it.
fn for_each_seed(trial: impl Fn(Map, &mut World, &mut SmallRng)) {
    let seeds = std::env::var("MODBUS_SEEDS").map_or(300, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let random = &mut SmallRng::seed_from_u64(seed);
        let answer = random.random_range(1..=20);
        let map = Map {
            units: random.random_range(1..=5),
            writes: 1,
            watchdog: None,
            idle: None,
            heads: random.random_range(1..=4),
            reads: random.random_range(0..=2),
            holds: false,
            answer,
            timeout: answer + random.random_range(1..=60),
            connect_wait: *[0, 0, 7, 150].choose(random).unwrap(),
            max_requests: *[None, None, None, Some(1), Some(7)].choose(random).unwrap(),
            period: *[1, 10, 10, 50].choose(random).unwrap(),
        };
        let (mut world, mut own) = (World::cold(map, 41), SmallRng::from_rng(random));
        let slow = *[0.0, 0.5, 1.0].choose(random).unwrap();
        world.misbehave(move |_| {
            (!own.random_bool(slow)).then(|| Fault::Slow(own.random_range(0..=answer)))
        });
        world.run(2 * map.margin() + LEASE);
        let run = std::panic::AssertUnwindSafe(|| trial(map, &mut world, random));
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed}: {map:?}");
    }
}

/// Trains move, and then the streams stall or the lead is lost. The `fault` comes while their last values run out.
fn episode(
    world: &mut World,
    random: &mut SmallRng,
    mut fault: impl FnMut(&mut World, &mut SmallRng),
) {
    let life = world.field.life;
    world.each_lamp(|lamp| (lamp.aspect, lamp.is_stalled) = (random.random_range(0..3), false));
    world.run(life + random.random_range(0..life));
    for lamp in 0..world.field.lamps.len() {
        world.field.lamps[lamp].is_stalled = true;
        world.run(random.random_range(0..3));
    }
    world.run(random.random_range(0..life / 2));
    fault(world, random);
    world.run(2 * life);
}

#[test]
fn one_unit_that_keeps_dying_costs_the_others_no_lease_no_lamp_and_no_watchdog() {
    for_each_seed(|map, world, random| {
        let ailing = random.random_range(0..map.units);
        world.device.reports_absence = random.random();
        for _ in 0..4 {
            episode(world, random, |world, random| {
                for _ in 0..random.random_range(1..8) {
                    world.device.dead = &world.device.dead ^ &[ailing].into();
                    world.run(random.random_range(0..3 * map.timeout));
                }
            });
        }
        let timing = map.timing();
        for (_, seen) in (0..).zip(&world.field.units).filter(|it| it.0 != ailing) {
            assert!(ms(seen.oldest) <= timing.reading_age(map.reads.into()), "{}", seen.oldest);
            assert!(ms(seen.unfed) < timing.watchdog, "{}", seen.unfed);
            assert_eq!(seen.scans > 0, map.reads > 0);
        }
        let mut sound = world.field.lamps.iter().filter(|lamp| lamp.unit != ailing);
        assert!(sound.all(|lamp| lamp.late == 0 && lamp.needless_falls == 0));
        assert_eq!(world.device.collisions, 0);
    });
}

#[test]
fn however_the_others_die_a_sound_units_reading_is_no_older_than_its_map_was_accepted_for() {
    for_each_seed(|map, world, random| {
        let sound = random.random_range(0..map.units);
        world.device.reports_absence = random.random();
        for _ in 0..20 {
            let share = *[0.0, 0.5, 1.0].choose(random).unwrap();
            let dead = (0..map.units).filter(|&it| it != sound && random.random_bool(share));
            world.device.dead = dead.collect();
            world.run(random.random_range(0..2 * map.margin()));
        }
        let oldest = world.field.units[usize::from(sound)].oldest;
        // These timers are exact, so they get none of the 2 ms for each time-out.
        let oldest = oldest + 2 * u64::from(map.units - 1);
        assert!(ms(oldest) <= map.timing().worst_reading_age(map.reads.into()), "{oldest}");
    });
}

#[test]
fn a_sound_units_lamps_are_safe_in_time_although_all_others_die_and_the_connection_drops() {
    for_each_seed(|map, world, random| {
        let sound = random.random_range(0..map.units);
        world.device.reports_absence = random.random();
        for _ in 0..6 {
            world.device.dead.retain(|_| random.random_bool(0.2));
            world.field.leads = true;
            episode(world, random, |world, random| {
                world.field.leads = random.random();
                world.device.dead.extend((0..map.units).filter(|&it| it != sound));
                world.run(random.random_range(0..map.margin()));
                world.device.close(world.connection, world.field.now);
            });
        }
        assert_eq!((world.lateness(|unit| unit == sound), world.device.collisions), (0, 0));
    });
}

#[test]
fn all_sound_lamps_are_safe_in_time_although_the_connection_falls_silent() {
    for_each_seed(|map, world, random| {
        let dead = random.random_range(1..=2 * map.units);
        world.device.dead.insert(dead);
        for _ in 0..6 {
            episode(world, random, |world, _| world.device.silent = Some(world.connection));
        }
        assert_eq!(world.lateness(|unit| unit != dead), 0);
    });
}

/// The world's own checkers judge each request: no lamp is left out, no head is torn, no value is sent late or by a gateway
/// that does not lead, and no reading or acknowledgement is false.
#[test]
fn after_any_faults_all_is_shown_and_read_again_and_a_gateway_that_ends_leaves_all_safe() {
    for_each_seed(|map, world, random| {
        let (mut own, late) = (SmallRng::from_rng(random), map.timeout - 1);
        let faults = [
            Fault::Slow(late),
            Fault::Refused(2),
            Fault::Refused(5),
            Fault::Refused(6),
            Fault::Refused(11),
            Fault::Misfit,
            Fault::Ignored,
            Fault::Held(late),
            Fault::Dropped(late),
            Fault::Swapped,
        ];
        world.misbehave(move |_| faults.choose(&mut own).copied().filter(|_| own.random_bool(0.3)));
        for _ in 0..30 {
            world.each_lamp(|lamp| {
                (lamp.aspect, lamp.is_stalled) = (random.random_range(0..3), random.random());
            });
            world.field.leads = random.random_bool(0.7);
            world.is_paused = random.random_bool(0.1);
            world.run(random.random_range(0..map.margin()));
        }
        (world.device.faults, world.is_paused) = (None, false);
        world.each_lamp(|it| (it.aspect, it.is_stalled) = (YELLOW, false));
        world.field.leads = true;
        world.field.units.fill(Seen::default());
        world.run(16 * map.margin());
        assert!(world.shown().iter().all(|&it| it == YELLOW), "{:?}", world.shown());
        assert!(world.field.units.iter().all(|it| it.scans > 0 || map.reads == 0));
        world.cycle.end();
        world.run_until(|world| world.has_ended);
        world.run(map.timeout);
        assert!(world.shown().iter().all(|&it| it == RED));
        assert_eq!(world.device.collisions, 0);
    });
}

#[test]
fn no_lamp_outlasts_its_value_however_streams_lag_leads_move_and_gateways_pause_or_die() {
    for_each_seed(|map, world, random| {
        let life = world.field.life;
        for _ in 0..60 {
            world.each_lamp(|lamp| {
                (lamp.aspect, lamp.is_stalled) =
                    (random.random_range(0..3), random.random_bool(0.2));
                lamp.delay = *[0, 0, 30, 60, life / 2].choose(random).unwrap();
            });
            (world.field.leads, world.is_paused) =
                (random.random_bool(0.8), random.random_bool(0.2));
            if random.random_bool(0.2) {
                // A request that is still on the line would make the device slower than its map says.
                (world.has_ended, world.is_paused) = (true, false);
                world.run(map.timeout);
                world.restart();
            }
            world.device.dead = (0..map.units).filter(|_| random.random_bool(0.1)).collect();
            world.run(random.random_range(0..life));
        }
        assert_eq!(world.lateness(|_| true), 0);
    });
}
