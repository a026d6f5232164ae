//! Drivers' scans, leases, safe values and outputs, on a controller whose stages share only scans.

#[allow(dead_code)]
use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, Lamp, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::{Cluster, Driver, Inputs, MILLISECOND, SECOND, Setup};
use std::time::Duration;

const HOME: NodeId = NodeId::Controller(0);
const STANDBY: NodeId = NodeId::Standby(0);
const NEIGHBOUR: NodeId = NodeId::Controller(1);
const SAFE: u64 = 0;
/// A reading that is not safe.
const CLEAR: u64 = 7;

/// `a` and `b` are on controller 0, where `x` shows `a`. Controller 1 shows `b` as `y`.
const MODEL: &str = "node main(a, b: int) returns (x, y: int); let x = a + 0; y = b * 1; tel";

fn cluster(model: &str, seed: u64, standby: bool, declared: impl Fn(u32) -> Declared) -> Cluster {
    let graph = flatten::flatten(&lustre::load_text("m.lus", model, None).unwrap()).unwrap();
    let mut of_block = vec![0; graph.blocks.len()];
    of_block[graph.outputs.last().unwrap().block as usize] = 1;
    let plan = planner::plan(&graph, &Placement::numbered(2, of_block), &Options::default());
    let inputs = Inputs::Live(vec![vec![CLEAR; graph.inputs.len()]]);
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, vec![]) };
    let mut cluster = Cluster::with_standbys(plan.unwrap().programs, setup, standby);
    cluster.declare(declared);
    cluster
}

fn field(safe: Option<u64>) -> impl Fn(u32) -> Declared {
    move |_| Declared { is_field: true, safe, ..Declared::default() }
}

/// Scans every 10 ms for so many.
fn drive(
    cluster: &mut Cluster,
    driver: &mut Driver,
    ms: u64,
    reading: impl Fn(u32) -> Option<u64>,
) {
    for _ in 0..ms / 10 {
        driver.scan(cluster.now_ns(), &reading);
        cluster.run_for(10 * MILLISECOND).unwrap();
    }
}

fn latched(cluster: &Cluster, input: usize) -> &[u64] {
    &cluster.saved().inputs[input].values
}

fn restart(cluster: &mut Cluster, node: NodeId) {
    cluster.kill(node);
    cluster.start(node);
}

/// Each scan gives every input the same number, so any tick at which two differ is torn.
fn assert_whole_through_faults(model: &str, together: usize, seed: u64) {
    let declared = |input| Declared {
        continues: !(input as usize).is_multiple_of(together),
        ..field(None)(0)
    };
    let mut cluster = cluster(model, seed, false, declared);
    let (mut driver, mut random) = (cluster.driver(HOME, 0), SmallRng::seed_from_u64(seed));
    let recorders = [0, 1, 2].map(|seat| NodeId::Recorder { zone: 0, seat });
    for scan in 0..3_000 {
        match random.random_range(0..300) {
            0 => restart(&mut cluster, HOME),
            1 => restart(&mut cluster, NEIGHBOUR),
            2 => cluster.pause(NEIGHBOUR, true),
            3 => cluster.pause(recorders[random.random_range(0..3)], true),
            4..12 => cluster.wake_all(),
            _ => {}
        }
        driver.scan(cluster.now_ns(), |_| Some(scan << 20));
        cluster.run_for(random.random_range(1..12) * MILLISECOND).unwrap();
    }
    assert!(latched(&cluster, 0).len() > 200);
    for record in cluster.saved().inputs.chunks(together) {
        let ticks = record.iter().map(|part| part.values.len()).min().unwrap();
        let is_whole = record.iter().all(|part| part.values[..ticks] == record[0].values[..ticks]);
        assert!(is_whole, "seed {seed}");
    }
}

#[test]
fn a_scan_is_latched_at_one_tick_although_only_one_of_its_inputs_is_held_back() {
    (0..6).for_each(|seed| assert_whole_through_faults(MODEL, 2, seed));
}

#[test]
fn a_scan_of_several_cells_and_entries_keeps_each_record_whole() {
    let model =
        "node main(a: int^20^20) returns (x, y: int); let x = a[0][0] + 0; y = a[19][19] * 1; tel";
    (0..2).for_each(|seed| assert_whole_through_faults(model, 20, seed));
}

#[test]
fn a_scan_stays_whole_while_one_of_its_inputs_waits_for_a_takeover() {
    for seed in 0..24 {
        let declared = |input| field((input == 0).then_some(SAFE))(input);
        let mut cluster = cluster(MODEL, seed, true, declared);
        let instances = [HOME, STANDBY];
        let mut drivers = instances.map(|it| Some(cluster.driver(it, 0)));
        let broken = ..1 + seed as usize % 2;
        for scan in 1..600 {
            if scan == 200 {
                drivers[broken].fill_with(|| None);
                instances.iter().filter(|_| seed % 2 == 1).for_each(|&it| cluster.cut_power(it));
            } else if scan == 211 + seed / 4 {
                for (driver, instance) in drivers[broken].iter_mut().zip(instances) {
                    *driver = Some(cluster.driver(instance, 0));
                    if !cluster.is_up(instance) {
                        cluster.start(instance);
                    }
                }
            }
            drivers.iter_mut().flatten().for_each(|it| it.scan(cluster.now_ns(), |_| Some(scan)));
            cluster.run_for(10 * MILLISECOND).unwrap();
        }
        let mut ticks = latched(&cluster, 0).iter().zip(latched(&cluster, 1));
        assert!(ticks.len() > 200 && ticks.all(|(a, b)| a == b || *a == SAFE), "seed {seed}");
    }
}

#[test]
fn a_safe_value_that_is_not_from_its_ticks_scan_is_marked_as_a_substitute() {
    let mut cluster = cluster(MODEL, 1, true, |input| field((input == 0).then_some(SAFE))(input));
    let mut drivers = [HOME, STANDBY].map(|it| cluster.driver(it, 0));
    let track = |scan| if scan % 30 < 10 { SAFE } else { CLEAR };
    for scan in 10..600 {
        for (driver, late) in drivers.iter_mut().zip([0, 3]) {
            driver.scan(cluster.now_ns(), |input| Some([track(scan - late), scan][input as usize]));
        }
        cluster.run_for(10 * MILLISECOND).unwrap();
    }
    let ticks = (0..).zip(latched(&cluster, 0).iter().zip(latched(&cluster, 1)));
    let foreign = Vec::from_iter(ticks.filter(|(_, (a, b))| **a != track(**b)).map(|it| it.0));
    assert!(!foreign.is_empty());
    assert_eq!(cluster.saved().inputs[0].substitutes, foreign);
    assert_eq!(
        cluster.health_of(HOME).unwrap().summary.substitutes,
        0,
        "none is a sign of a fault"
    );
}

#[test]
fn an_input_that_comes_late_catches_up_with_its_scan() {
    let model = "node main(a, b: int) returns (x, y: int); let x = a + 0; y = a + b; tel";
    let mut cluster = cluster(model, 1, false, field(None));
    let mut driver = cluster.driver(HOME, 0);
    drive(&mut cluster, &mut driver, 1_000, |input| (input == 0).then_some(1));
    assert!(!latched(&cluster, 0).is_empty() && latched(&cluster, 1).is_empty());
    (2..200).for_each(|scan| drive(&mut cluster, &mut driver, 20, |_| Some(scan)));
    assert_eq!(latched(&cluster, 0)[100..150], latched(&cluster, 1)[100..150]);
}

/// The first input runs on alone for a while: in a record on its readings, and otherwise on its safe value.
fn assert_whole_after_an_outage(is_record: bool) {
    let declared = |input| Declared {
        continues: is_record && input == 1,
        ..field((input == 0 && !is_record).then_some(SAFE))(input)
    };
    let mut cluster = cluster(MODEL, 1, false, declared);
    let mut driver = cluster.driver(HOME, 0);
    drive(&mut cluster, &mut driver, 3_000, |input| (input == 0 && is_record).then_some(CLEAR));
    let ahead = latched(&cluster, 0).len();
    assert!(ahead > 100 && latched(&cluster, 1).is_empty());
    (1..400).for_each(|scan| drive(&mut cluster, &mut driver, 20, |_| Some(scan)));
    let read = ahead + 10..ahead + 110;
    assert_eq!(latched(&cluster, 0)[read.clone()], latched(&cluster, 1)[read]);
}

#[test]
fn a_record_is_whole_again_however_far_a_field_has_run_ahead() {
    assert_whole_after_an_outage(true);
}

#[test]
fn a_scan_of_inputs_that_no_equation_joins_is_whole_again_after_an_outage() {
    assert_whole_after_an_outage(false);
}

#[test]
#[ignore = "expected to fail: journal/bugs/k14-wait-after-an-outage.md"]
fn an_input_that_has_run_ahead_of_its_scan_moves_again_within_a_second_of_an_outage() {
    let mut cluster = cluster(MODEL, 1, false, |input| field((input == 0).then_some(SAFE))(input));
    let mut driver = cluster.driver(HOME, 0);
    cluster.run_for(10 * SECOND).unwrap();
    drive(&mut cluster, &mut driver, 1_000, |_| Some(CLEAR));
    assert_eq!(latched(&cluster, 0).last(), Some(&CLEAR));
}

/// Each reading is the time of its scan, so a value shows how old it was when it was latched. Without a standby, one
/// driver has both inputs. With a standby, each instance has a driver for each input.
fn assert_fresh_or_substituted_through_outages(seed: u64, has_standby: bool) {
    /// Ten milliseconds more than a lease, for drift and jitter.
    const OLDEST_NS: u64 = 110 * MILLISECOND;
    const CROSSED: [bool; 4] = [true, false, false, true];
    let has_safe_value = |input: u32| input == 0 || has_standby && seed.is_multiple_of(2);
    let declared = |input| field(has_safe_value(input).then_some(SAFE))(input);
    let mut cluster = cluster(MODEL, seed, has_standby, declared);
    let mut random = SmallRng::seed_from_u64(seed);
    let seats = [(HOME, 0), (HOME, 1), (STANDBY, 0), (STANDBY, 1)];
    let seats = &seats[..if has_standby { 4 } else { 1 }];
    let mut drivers = Vec::from_iter(seats.iter().map(|&(node, seat)| cluster.driver(node, seat)));
    cluster.run_for(10 * MILLISECOND).unwrap();
    for phase in 0..16 {
        let is_up: [bool; 4] = match phase % 3 {
            0 => [true; 4],
            1 => CROSSED.map(|it| it == (phase % 2 == 0)),
            _ => random.random(),
        };
        // An input may wait for as long as the outages have lasted, so the last phase outlasts them all.
        let calm = if phase == 15 { cluster.now_ns() / (10 * MILLISECOND) } else { 0 };
        for _ in 0..calm + u64::from(random.random_range(10..400u32)) {
            let now_ns = cluster.now_ns();
            for (place, driver) in drivers.iter_mut().enumerate().filter(|it| is_up[it.0]) {
                let is_own = |input: u32| !has_standby || input as usize == place % 2;
                driver.scan(now_ns, |input| is_own(input).then_some(now_ns));
            }
            cluster.run_for(10 * MILLISECOND).unwrap();
        }
    }
    let inputs = &cluster.saved().inputs;
    for (input, column) in (0..).zip(inputs) {
        for (tick, (&value, &at_ns)) in (0..).zip(column.values.iter().zip(&column.latched_ns)) {
            let is_right = match column.substitutes.binary_search(&tick) {
                Ok(_) => value == SAFE && has_safe_value(input),
                Err(_) => value != SAFE && (value..=value + OLDEST_NS).contains(&at_ns),
            };
            assert!(is_right, "seed {seed}, input {input}, tick {tick}: {value} at {at_ns}");
        }
        assert!(column.values.len() > column.substitutes.len() + 100, "seed {seed}");
    }
    assert!(!inputs[0].substitutes.is_empty(), "seed {seed}");
    let mut ticks = inputs[0].values.iter().zip(&inputs[1].values);
    assert!(has_standby || ticks.all(|(a, b)| *a == SAFE || a == b), "seed {seed} tears a scan");
    sim::check::equals_reference(&cluster, &lustre::load_text("m.lus", MODEL, None).unwrap())
        .unwrap();
}

#[test]
fn an_input_that_waits_for_the_rest_of_its_scan_takes_no_old_or_torn_reading() {
    (0..16).for_each(|seed| assert_fresh_or_substituted_through_outages(seed, false));
}

#[test]
fn crossed_drivers_give_only_fresh_readings_and_marked_substitutes() {
    (0..16).for_each(|seed| assert_fresh_or_substituted_through_outages(seed, true));
}

#[test]
fn no_reading_is_a_stall_and_a_pause_does_not_lengthen_a_lease() {
    let mut cluster = cluster(MODEL, 1, false, field(None));
    cluster.run_for(SECOND).unwrap();
    assert!(latched(&cluster, 0).is_empty());
    let mut driver = cluster.driver(HOME, 0);
    for is_paused in [false, true] {
        drive(&mut cluster, &mut driver, 1_000, |_| Some(CLEAR));
        let before = latched(&cluster, 0).len();
        cluster.pause(HOME, is_paused);
        cluster.run_for(100 * MILLISECOND).unwrap();
        cluster.wake_all();
        cluster.run_for(2 * SECOND).unwrap();
        let gain = latched(&cluster, 0).len() - before;
        // One commit may have been under way.
        assert!(if is_paused { gain <= 1 } else { (3..=6).contains(&gain) }, "{gain}");
    }
}

#[test]
fn a_dead_drivers_inputs_take_their_safe_value_and_another_drivers_do_not() {
    let mut cluster = cluster(MODEL, 1, false, field(Some(SAFE)));
    let mut drivers = [0, 1].map(|seat| cluster.driver(HOME, seat));
    for round in 0..300 {
        if round < 100 {
            drivers[0].scan(cluster.now_ns(), |input| (input == 0).then_some(CLEAR));
        }
        drive(&mut cluster, &mut drivers[1], 10, |input| (input == 1).then_some(CLEAR));
    }
    let [a, b] = &cluster.saved().inputs[..] else { panic!() };
    let safe = Vec::from_iter((0..).zip(&a.values).filter(|it| *it.1 == SAFE).map(|it| it.0));
    assert_eq!(a.substitutes, safe);
    assert!(a.values.len() > 135 && a.values[55..].iter().all(|&bits| bits == SAFE));
    assert!(a.values[2..35].iter().chain(&b.values[2..]).all(|&bits| bits == CLEAR));
}

#[test]
fn a_dead_feeders_input_takes_its_safe_value_but_a_restart_alone_substitutes_nothing() {
    let mut cluster =
        cluster(MODEL, 1, false, |_| Declared { safe: Some(SAFE), ..Declared::default() });
    cluster.run_for(SECOND).unwrap();
    restart(&mut cluster, HOME);
    cluster.run_for(SECOND).unwrap();
    assert!(cluster.saved().inputs[0].substitutes.is_empty());
    cluster.kill(NodeId::Feeder(0));
    cluster.run_for(SECOND).unwrap();
    assert!(cluster.saved().inputs[0].substitutes.len() > 40);
}

#[test]
fn a_train_that_passes_during_a_stall_is_latched_once_after_it() {
    let stalls: [fn(&mut Cluster); 4] = [
        |cluster| cluster.pause(HOME, true),
        |cluster| cluster.kill(HOME),
        |cluster| cluster.pause(NEIGHBOUR, true),
        |cluster| (0..3).for_each(|seat| cluster.pause(NodeId::Recorder { zone: 0, seat }, true)),
    ];
    for (case, stall) in stalls.into_iter().enumerate() {
        let mut cluster = cluster(MODEL, case as u64, false, field(Some(SAFE)));
        let mut driver = cluster.driver(HOME, 0);
        drive(&mut cluster, &mut driver, 3_000, |_| Some(CLEAR));
        stall(&mut cluster);
        drive(&mut cluster, &mut driver, 30_000, |_| None);
        drive(&mut cluster, &mut driver, 20, |input| (input == 1).then_some(SAFE));
        drive(&mut cluster, &mut driver, 1_000, |_| Some(CLEAR));
        cluster.wake_all();
        if !cluster.is_up(HOME) {
            cluster.start(HOME);
        }
        drive(&mut cluster, &mut driver, 3_000, |_| None);
        // A later boot must not find the train again.
        restart(&mut cluster, HOME);
        drive(&mut cluster, &mut driver, 1_000, |_| None);
        let trains = |input| latched(&cluster, input)[2..].iter().filter(|&&it| it == SAFE).count();
        assert!(trains(0) == 0 && (1..=4).contains(&trains(1)), "case {case}: {}", trains(1));
    }
}

#[test]
fn drivers_see_only_saved_values_and_no_age_is_under_the_true_one() {
    for seed in 0..6 {
        let mut cluster = cluster(MODEL, seed, false, field(None));
        let (mut driver, mut random) = (cluster.driver(HOME, 0), SmallRng::seed_from_u64(seed));
        let (mut lamp, mut shown) =
            (Lamp::new(Duration::from_millis(500), Duration::ZERO), Vec::new());
        lamp.follow(Role::SOLE, 0, Duration::ZERO);
        for step in 0..10_000 {
            match random.random_range(0..1_000) {
                0 => restart(&mut cluster, HOME),
                1 => cluster.pause(HOME, true),
                2 => {
                    (0..2).for_each(|seat| cluster.pause(NodeId::Recorder { zone: 0, seat }, true))
                }
                3..10 => cluster.wake_all(),
                _ => {}
            }
            // A reading is the time at which it was taken.
            let now = driver.clock(cluster.now_ns());
            if step % 7 == 0 {
                driver.scan(cluster.now_ns(), |_| Some(now.as_nanos() as u64));
            }
            driver.sample(now, |_, saved| shown.extend(lamp.accept(saved, now).then_some(saved)));
            cluster.run_for(2 * MILLISECOND).unwrap();
        }
        cluster.wake_all();
        cluster.run_for(SECOND).unwrap();
        assert!(shown.len() > 300);
        for saved in shown {
            assert_eq!(cluster.saved().outputs[0].values[saved.tick as usize], saved.bits);
            assert!(saved.born.unwrap() <= Duration::from_nanos(saved.bits));
        }
    }
}

#[test]
fn a_standby_latches_its_own_drivers_reading_or_else_the_safe_value_or_else_nothing() {
    const SPARE: u64 = 9;
    for (has_driver, safe) in [(true, Some(SAFE)), (false, Some(SAFE)), (false, None)] {
        let mut cluster = cluster(MODEL, 1, true, field(safe));
        let [mut home, mut spare] = [HOME, STANDBY].map(|it| cluster.driver(it, 0));
        for round in 0..500 {
            // A train that only the home had to latch.
            let bits = |bits| if round == 100 { SAFE } else { bits };
            if round == 300 {
                cluster.kill(HOME);
            }
            if has_driver {
                spare.scan(cluster.now_ns(), |_| Some(bits(SPARE)));
            }
            drive(&mut cluster, &mut home, 10, |_| Some(bits(CLEAR)));
        }
        let mut values = latched(&cluster, 0)[100..].to_vec();
        values.dedup();
        let after = if has_driver { Some(SPARE) } else { safe };
        assert_eq!(values, Vec::from_iter([CLEAR].into_iter().chain(after)));
    }
}

#[test]
fn a_set_that_waits_through_another_instances_lead_is_never_latched() {
    let text = "node main(a: int) returns (x: int); let x = a + 1; tel";
    let graph = flatten::flatten(&lustre::load_text("m.lus", text, None).unwrap()).unwrap();
    let plan = planner::plan(&graph, &Placement::numbered(1, vec![0, 0]), &Options::default());
    let (programs, feeder) = (plan.unwrap().programs, NodeId::Feeder(0));
    for seed in 0..24 {
        let inputs = Inputs::Sets(vec![vec![1], vec![2]]);
        let setup = Setup { inputs, tick_limit: None, ..Setup::standard(seed, vec![]) };
        let mut cluster = Cluster::with_standbys(programs.clone(), setup, true);
        cluster.run_for(2 * SECOND).unwrap();
        // Requests pile up while the feeder hears a leader that no longer hears it.
        cluster.cut(feeder, HOME);
        cluster.run_for(500 * MILLISECOND).unwrap();
        cluster.pause(HOME, true);
        cluster.pause(feeder, seed % 2 == 0);
        cluster.pause(NodeId::Feeder(1), seed % 3 == 0);
        cluster.run_for(5 * SECOND).unwrap();
        cluster.mend_cuts();
        cluster.pause(HOME, false);
        cluster.run_for(SECOND).unwrap();
        cluster.resign(STANDBY);
        cluster.run_for(SECOND).unwrap();
        let back_ns = cluster.now_ns();
        cluster.wake_all();
        cluster.run_for(2 * SECOND).unwrap();

        let (requests, input) = (Vec::from_iter(cluster.requests()), &cluster.saved().inputs[0]);
        for (&tick, &id) in &input.sets {
            let late_ns =
                input.latched_ns[tick as usize].saturating_sub(requests[id as usize].ended_ns);
            assert!(late_ns < 100 * MILLISECOND, "seed {seed}");
        }
        assert!(requests.iter().any(|it| it.asked_ns > back_ns && it.accepted.is_some()));
    }
}

#[test]
fn latching_scans_whole_costs_a_mesh_no_rate() {
    let (mut cluster, _) = crate::support::railway(railway::Kind::Mesh, 200, &Options::default());
    cluster.declare(field(None));
    let mut drivers = Vec::from_iter((0..200).map(|it| cluster.driver(NodeId::Controller(it), 0)));
    for _ in 0..500 {
        drivers.iter_mut().for_each(|driver| driver.scan(cluster.now_ns(), |_| Some(0)));
        cluster.run_for(20 * MILLISECOND).unwrap();
    }
    let since_2_s =
        |stream: &sim::Column| stream.times_ns.iter().filter(|&&it| it > 2 * SECOND).count();
    let slowest = cluster.saved().outputs.iter().map(since_2_s).min().unwrap();
    assert!(slowest >= 396, "{slowest} ticks in 8 s");
}

#[test]
fn unrelated_inputs_that_no_driver_has_named_do_not_wait_for_each_other() {
    let mut cluster = cluster(MODEL, 1, false, field(Some(SAFE)));
    cluster.run_for(2 * SECOND).unwrap();
    cluster.pause(NEIGHBOUR, true);
    cluster.run_for(2 * SECOND).unwrap();
    let before = [0, 1].map(|it| latched(&cluster, it).len());
    cluster.run_for(2 * SECOND).unwrap();
    assert!(latched(&cluster, 0).len() > before[0] + 90 && latched(&cluster, 1).len() == before[1]);
}
