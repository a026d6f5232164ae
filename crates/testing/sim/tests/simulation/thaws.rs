//! Ages after a controller's machine has been frozen with its clock.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, Lamp, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};
use std::time::Duration;

/// A reading passes through three controllers, and each shows it.
const MODEL: &str = "node main(stop: int) returns (a, b, c: int);
let a = stop * 3; b = a * 5; c = (0 -> pre b) + 1; tel";

fn start(seed: u64) -> (Cluster, flatten::Graph) {
    start_with(seed, false)
}

fn start_with(seed: u64, has_standbys: bool) -> (Cluster, flatten::Graph) {
    let graph = flatten::flatten(&lustre::load_text("m.lus", MODEL, None).unwrap()).unwrap();
    let options = Options { shadows: false, ..Options::default() };
    let plan = planner::plan(&graph, &Placement::numbered(3, vec![0, 0, 1, 2]), &options);
    let (inputs, standard) = (Inputs::File(vec![vec![0]; 2_000]), Setup::standard(seed, vec![]));
    let setup = Setup { inputs, tick_limit: None, ..standard };
    (Cluster::with_standbys(plan.unwrap().programs, setup, has_standbys), graph)
}

fn freeze(cluster: &mut Cluster, node: NodeId, ns: u64) {
    cluster.pause(node, true);
    cluster.run_for(ns).unwrap();
    cluster.thaw(node, ns);
}

#[test]
fn no_value_that_is_saved_after_a_thaw_passes_for_younger_than_it_is() {
    for seed in 0..60 {
        let (mut cluster, graph) = start(seed);
        cluster.run_for(5 * SECOND + seed * MILLISECOND).unwrap();
        let frozen_ms = [300, 3_000][seed as usize % 2];
        freeze(&mut cluster, NodeId::Controller(seed as u32 % 3), frozen_ms * MILLISECOND);
        // It then hears its neighbours first.
        let recorders = (0..3).map(|seat| NodeId::Recorder { zone: 0, seat });
        recorders.filter(|_| seed % 4 >= 2).for_each(|node| cluster.pause(node, true));
        cluster.run_for(150 * MILLISECOND).unwrap();
        cluster.wake_all();
        cluster.run_for(2 * SECOND).unwrap();
        let outcome = check::ages_are_never_understated(&cluster, &graph);
        outcome.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        let is_young = |it: &sim::Stated| it.age_ms.is_some_and(|ms| ms < 500);
        for stream in &cluster.saved().outputs {
            assert!(stream.ages.iter().rev().take(50).all(is_young), "seed {seed}");
        }
    }
}

/// Until the machine hears another, it is in the very state of a machine that has never stopped.
#[test]
fn a_lamp_on_a_thawed_machine_keeps_no_earlier_reading_for_longer_than_the_limit() {
    const LIMIT: u64 = 500 * MILLISECOND;
    for seed in 0..20 {
        let ((mut cluster, _), home) = (start(seed), NodeId::Controller(1));
        cluster.declare(|_| Declared::default());
        let mut driver = cluster.driver(home, 0);
        let mut lamp = Lamp::new(Duration::from_nanos(LIMIT), Duration::ZERO);
        let mut is_lit_after = |cluster: &mut Cluster, span: u64, frozen: u64| {
            let mut now = Duration::ZERO;
            for _ in 0..span / MILLISECOND {
                cluster.run_for(MILLISECOND).unwrap();
                now = driver.clock(cluster.now_ns() - frozen);
                lamp.follow(Role::SOLE, 0, now);
                driver.sample(now, |_, saved| _ = lamp.accept(saved, now));
            }
            lamp.value(now).is_some()
        };
        assert!(is_lit_after(&mut cluster, 2 * SECOND + seed * MILLISECOND, 0));
        freeze(&mut cluster, home, 3 * SECOND);
        // So every reading that is still to come is from before the thaw.
        cluster.pause(NodeId::Controller(0), true);
        assert!(!is_lit_after(&mut cluster, LIMIT, 3 * SECOND), "seed {seed}: it is still lit");
        cluster.wake_all();
        assert!(is_lit_after(&mut cluster, 2 * SECOND, 3 * SECOND), "seed {seed}: it stays dark");
    }
}

/// Each controller in turn is frozen so long after the first tick. Gives the seeds in which an age is too low.
fn understated(fsync_ms: u64, after_ms: u64, frozen_ms: u64) -> Vec<u64> {
    Vec::from_iter((0..30).filter(|&seed| {
        let (mut cluster, graph) = start(seed);
        cluster.set_fsync(fsync_ms * MILLISECOND);
        cluster.run_to(1, 20 * SECOND).unwrap();
        cluster.run_for((after_ms + seed) * MILLISECOND).unwrap();
        freeze(&mut cluster, NodeId::Controller(seed as u32 % 3), frozen_ms * MILLISECOND);
        cluster.run_for(3 * SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).is_err()
    }))
}

#[test]
fn a_short_freeze_makes_no_age_too_low() {
    for frozen_ms in [20, 50, 90] {
        assert_eq!(understated(1, 5_000, frozen_ms), [0; 0], "{frozen_ms} ms");
    }
}

#[test]
fn a_long_freeze_soon_after_a_start_on_slow_disks_makes_no_age_too_low() {
    for after_ms in [500, 3_000] {
        assert_eq!(understated(90, after_ms, 700), [0; 0], "after {after_ms} ms");
    }
}

#[test]
fn a_freeze_at_the_very_start_makes_no_age_too_low() {
    assert!(understated(1, 0, 700).is_empty(), "an age is too low");
}

#[test]
fn a_short_freeze_in_a_long_stall_makes_no_age_too_low() {
    let ((mut cluster, graph), reader) = (start(1), NodeId::Controller(1));
    cluster.run_for(5 * SECOND).unwrap();
    cluster.pause(reader, true);
    cluster.run_for(40 * MILLISECOND).unwrap();
    freeze(&mut cluster, NodeId::Controller(0), 90 * MILLISECOND);
    cluster.run_for(3 * SECOND).unwrap();
    cluster.kill(reader);
    cluster.start(reader);
    cluster.run_for(2 * SECOND).unwrap();
    assert!(check::ages_are_never_understated(&cluster, &graph).is_ok(), "an age is too low");
}

/// One controller freezes again and again, beside stalls and restarts of any node.
fn is_too_low_among_faults(seed: u64) -> bool {
    let (mut cluster, graph) = start(seed);
    let (frozen, mut random) = (NodeId::Controller(seed as u32 % 3), SmallRng::seed_from_u64(seed));
    let nodes = cluster.nodes();
    cluster.set_fsync([1, 15][seed as usize % 2] * MILLISECOND);
    for _ in 0..6 {
        let mut span = |most: [u64; 2]| {
            let most = most[random.random_range(0..2)];
            random.random_range(most / 10..most) * MILLISECOND
        };
        let [calm, length, stall] = [[200, 1_500], [150, 900], [50, 3_000]].map(&mut span);
        let others = [(); 2].map(|()| nodes[random.random_range(0..nodes.len())]);
        let others = others.into_iter().filter(|&it| it != frozen);
        let kind = random.random_range(0..3);
        if kind == 0 {
            cluster.kill(frozen);
            cluster.start(frozen);
        }
        cluster.run_for(calm).unwrap();
        cluster.pause(frozen, true);
        others.clone().filter(|_| kind == 1).for_each(|it| cluster.pause(it, true));
        cluster.run_for(length / 2).unwrap();
        for other in others.filter(|_| kind == 2) {
            cluster.kill(other);
            cluster.start(other);
        }
        cluster.run_for(length / 2).unwrap();
        cluster.thaw(frozen, length);
        cluster.run_for(stall).unwrap();
        cluster.wake_all();
    }
    cluster.run_for(2 * SECOND).unwrap();
    check::ages_are_never_understated(&cluster, &graph).is_err()
}

/// `THAW_SEEDS` asks for more than CI runs.
#[test]
fn freezes_among_stalls_and_restarts_make_no_age_too_low() {
    let seeds = std::env::var("THAW_SEEDS").map_or(150, |it| it.parse().unwrap());
    assert_eq!(Vec::from_iter((0..seeds).filter(|&seed| is_too_low_among_faults(seed))), [0; 0]);
}

/// The recorders' samples come late, so they show less than the whole of a freeze of 64 ms.
#[test]
fn a_short_freeze_during_a_recorders_restart_is_counted_to_the_millisecond() {
    assert!(!is_too_low_among_faults(269));
}

/// In these runs, a restarted recorder's clock has its random zero less than a year before the last boot's.
#[test]
fn a_new_boot_whose_clock_is_somewhat_behind_the_last_is_not_taken_for_a_late_sample() {
    assert_eq!([1053, 2638, 3638].map(is_too_low_among_faults), [false; 3]);
}

#[test]
fn ages_are_as_low_as_before_soon_after_a_short_freeze() {
    let mean_ms = |frozen_ms: u64| {
        let ages = (0..12).flat_map(|seed| {
            let (mut cluster, _) = start(seed);
            cluster.run_for(3 * SECOND).unwrap();
            // The stall is the same, whether or not the clock stands still in it.
            cluster.pause(NodeId::Controller(0), true);
            cluster.run_for(90 * MILLISECOND).unwrap();
            cluster.thaw(NodeId::Controller(0), frozen_ms * MILLISECOND);
            cluster.run_for(1_500 * MILLISECOND).unwrap();
            let latest = cluster.saved().outputs[0].ages.iter().rev().take(5);
            Vec::from_iter(latest.map(|it| it.age_ms.unwrap()))
        });
        ages.sum::<u32>() / 60
    };
    let [paused, frozen] = [0, 90].map(mean_ms);
    assert!(frozen <= paused + 15, "{frozen} ms, against {paused}");
}

/// The greatest age that the last stream's newest value reaches at the recorders, from the `fault` on.
fn peak_age_ms(seed: u64, fsync_ms: u64, fault: fn(&mut Cluster, NodeId)) -> u64 {
    let (mut cluster, _) = start_with(seed, true);
    cluster.set_fsync(fsync_ms * MILLISECOND);
    cluster.run_for(5 * SECOND + seed * MILLISECOND).unwrap();
    let began = cluster.now_ns();
    fault(&mut cluster, NodeId::Controller(seed as u32 % 3));
    cluster.run_for(3 * SECOND).unwrap();
    let (stream, mut born, mut peak) = (&cluster.saved().outputs[2], 0, 0);
    for (&saved, stated) in stream.times_ns.iter().zip(&stream.ages) {
        peak = if saved > began { peak.max(saved - born) } else { 0 };
        born = born
            .max(stated.age_ms.map_or(0, |ms| saved.saturating_sub(u64::from(ms) * MILLISECOND)));
    }
    peak.max(cluster.now_ns() - born) / MILLISECOND
}

#[test]
fn a_takeover_keeps_the_last_streams_age_within_bounds_on_quick_and_slow_disks() {
    let faults: [fn(&mut Cluster, NodeId); 3] = [|_, _| {}, Cluster::resign, Cluster::kill];
    for (fsync_ms, most) in [(1, 220), (8, 245), (40, 800)] {
        let peaks =
            faults.map(|fault| Vec::from_iter((0..60).map(|it| peak_age_ms(it, fsync_ms, fault))));
        let peaks = peaks.map(|all| (all.iter().sum::<u64>() / 60, *all.iter().max().unwrap()));
        println!("{fsync_ms} ms: mean and worst when calm, switched and killed: {peaks:?}");
        assert!(peaks.iter().all(|&(mean, _)| mean <= most));
    }
}

#[test]
fn the_readings_that_wait_in_a_log_keep_their_ages_through_a_takeover() {
    for seed in 0..20 {
        let (mut cluster, graph) = start_with(seed, true);
        cluster.run_for(3 * SECOND + 21 * seed * MILLISECOND).unwrap();
        // The first controller rides on, so its standby finds rows that nobody has read.
        let readers = [NodeId::Controller(1), NodeId::Standby(1)];
        readers.into_iter().for_each(|it| cluster.kill(it));
        cluster.run_for(300 * MILLISECOND).unwrap();
        cluster.kill(NodeId::Controller(0));
        cluster.run_for(300 * MILLISECOND).unwrap();
        let saved = cluster.saved().outputs[1].ages.len();
        cluster.start(readers[0]);
        cluster.run_for(SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).unwrap();
        let ages = &cluster.saved().outputs[1].ages[saved..];
        // The reader fires at three triggers while its clock is heard, the roll is called, and the ages come back.
        let triggers = cluster.saved().made_ns(1)[saved..].chunk_by(|a, b| a == b);
        let undated = triggers.take(3).map(<[_]>::len).sum::<usize>().min(6);
        assert!(ages[undated..].iter().all(|it| it.age_ms.is_some()), "seed {seed}: {ages:?}");
    }
}

/// `THAW_SEEDS` asks for more than CI runs.
#[test]
fn a_freeze_of_any_node_around_a_takeover_makes_no_age_too_low() {
    let is_too_low = |&seed: &u64| {
        let ((mut cluster, graph), mut random) =
            (start_with(seed, true), SmallRng::seed_from_u64(seed));
        let (nodes, leader) = (cluster.nodes(), NodeId::Controller(seed as u32 % 2));
        let frozen = nodes[random.random_range(0..nodes.len())];
        let mut span = |most: u64| random.random_range(0..most) * MILLISECOND;
        cluster.run_for(2 * SECOND + span(400)).unwrap();
        if frozen != leader {
            cluster.kill(leader);
        }
        cluster.run_for(span(130)).unwrap();
        freeze(&mut cluster, frozen, 20 * MILLISECOND + span(500));
        cluster.run_for(SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).is_err()
    };
    let seeds = std::env::var("THAW_SEEDS").map_or(150, |it| it.parse().unwrap());
    assert_eq!(Vec::from_iter((0..seeds).filter(is_too_low)), [0; 0]);
}

#[test]
fn a_freeze_of_a_standby_that_has_invited_its_neighbours_makes_no_age_too_low() {
    let is_too_low = |&seed: &u64| {
        let ((mut cluster, graph), mut random) =
            (start_with(seed, true), SmallRng::seed_from_u64(seed));
        let frozen = random.random_range(0..2);
        let leaders = if random.random() { frozen..=frozen } else { 0..=1 };
        let mut span = |most: u64| random.random_range(0..most) * MILLISECOND;
        cluster.run_for(2 * SECOND + span(400)).unwrap();
        for leader in leaders.map(NodeId::Controller) {
            if seed.is_multiple_of(2) { cluster.resign(leader) } else { cluster.kill(leader) }
        }
        cluster.run_for(span(160)).unwrap();
        freeze(&mut cluster, NodeId::Standby(frozen), 20 * MILLISECOND + span(400));
        cluster.run_for(SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).is_err()
    };
    let seeds = std::env::var("THAW_SEEDS").map_or(150, |it| it.parse().unwrap());
    assert_eq!(Vec::from_iter((0..seeds).filter(is_too_low)), [0; 0]);
}
