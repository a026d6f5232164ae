//! Ages after a controller's machine has been frozen with its clock.

use planner::{Options, Placement};
use port::NodeId;
use protocol::field::{Declared, Lamp, Role};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};
use std::time::Duration;

/// A reading passes through three controllers, and each shows it.
const MODEL: &str = "node main(stop: int) returns (a, b, c: int);
let a = stop * 3; b = a * 5; c = (0 -> pre b) + 1; tel";

fn start(seed: u64) -> (Cluster, flatten::Graph) {
    let graph = flatten::flatten(&lustre::load_text("m.lus", MODEL, None).unwrap()).unwrap();
    let options = Options { shadows: false, ..Options::default() };
    let plan = planner::plan(&graph, &Placement::numbered(3, vec![0, 0, 1, 2]), &options);
    let (inputs, standard) = (Inputs::File(vec![vec![0]; 2_000]), Setup::standard(seed, vec![]));
    let setup = Setup { inputs, tick_limit: None, ..standard };
    (Cluster::with_standbys(plan.unwrap().programs, setup, false), graph)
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

#[test]
#[ignore = "expected to fail: journal/bugs/w14-ages-after-a-frozen-clock.md"]
fn a_lamp_on_the_machine_itself_drops_its_value_from_before_the_freeze() {
    let ((mut cluster, _), home) = (start(1), NodeId::Controller(0));
    cluster.declare(|_| Declared::default());
    let mut driver = cluster.driver(home, 0);
    let mut lamp = Lamp::new(Duration::from_millis(500), Duration::ZERO);
    cluster.run_for(2 * SECOND).unwrap();
    let now = driver.clock(cluster.now_ns());
    lamp.follow(Role::SOLE, 0, now);
    driver.sample(|_, saved| _ = lamp.accept(saved, now));
    freeze(&mut cluster, home, 3 * SECOND);
    let now = driver.clock(cluster.now_ns() - 3 * SECOND);
    assert!(lamp.value(now).is_none(), "it is still lit");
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
fn nor_does_a_long_one_soon_after_a_start_on_slow_disks() {
    for after_ms in [500, 3_000] {
        assert_eq!(understated(90, after_ms, 700), [0; 0], "after {after_ms} ms");
    }
}

#[test]
#[ignore = "expected to fail: journal/bugs/w14-ages-after-a-frozen-clock.md"]
fn nor_does_one_at_the_very_start() {
    assert!(understated(1, 0, 700).is_empty(), "an age is too low");
}

#[test]
#[ignore = "expected to fail: journal/bugs/w14-ages-after-a-frozen-clock.md"]
fn nor_does_a_short_one_in_a_long_stall() {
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
