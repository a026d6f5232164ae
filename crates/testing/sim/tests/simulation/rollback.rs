//! A zone whose disks are put back from old copies, or a controller whose memory is, beside one that
//! is not.

use planner::{Options, Placement};
use port::NodeId;
use sim::{Cluster, Disk, Inputs, MILLISECOND, SECOND, Setup, check};

/// Controller 0 is zone 0, and feeds controller 1, which is zone 1.
const MODEL: &str = "node main(x: int) returns (sum, copy: int);
let sum = x + (0 -> pre sum); copy = sum + 1; tel";

fn recorders() -> [NodeId; 3] {
    [0, 1, 2].map(|seat| NodeId::Recorder { zone: 0, seat })
}

fn running(seed: u64, standby: bool) -> (Cluster, lustre::Model) {
    let model = lustre::load_text("two.lus", MODEL, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let placement = Placement::numbered(2, vec![0, 0, 1]);
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let inputs = Inputs::Live((0..100).map(|value| vec![value]).collect());
    let setup = Setup {
        inputs,
        tick_limit: None,
        controllers_per_zone: 1,
        ..Setup::standard(seed, vec![])
    };
    let mut cluster = Cluster::with_standbys(plan.programs, setup, standby);
    cluster.run_for(2 * SECOND).unwrap();
    (cluster, model)
}

/// After a power cut and the swap, with every node down. The disks are zone 0's true ones.
fn rolled_back() -> (Cluster, lustre::Model, [Disk; 3]) {
    let (mut cluster, model) = running(5, false);
    let mut disks = recorders().map(|node| cluster.disk(node).clone());
    cluster.run_for(2 * SECOND).unwrap();
    // So that no commit is still on its way to being shown.
    (0..2).for_each(|controller| cluster.kill(NodeId::Controller(controller)));
    cluster.run_for(SECOND).unwrap();
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.wipe_port(node);
    }
    for (node, disk) in recorders().into_iter().zip(&mut disks) {
        std::mem::swap(cluster.disk(node), disk);
    }
    (cluster, model, disks)
}

#[test]
fn a_controller_that_knows_its_count_stops_the_zone_until_a_true_disk_is_back() {
    let (mut cluster, model, [disk, ..]) = rolled_back();
    let (late, early) = cluster.nodes().into_iter().partition(|it| recorders().contains(it));
    for nodes in [early, late] {
        Vec::into_iter(nodes).for_each(|node| cluster.start(node));
        cluster.run_for(2 * SECOND).unwrap();
    }
    assert!(recorders().iter().all(|&node| !cluster.is_serving(node)));
    let [first, ..] = recorders();
    cluster.kill(first);
    *cluster.disk(first) = disk;
    cluster.start(first);
    cluster.run_to(500, 2 * SECOND).unwrap();
    check::equals_reference(&cluster, &model).unwrap();
}

#[test]
fn a_controller_that_is_rolled_back_with_its_memory_starts_again_from_its_log() {
    for (seed, lost_ms) in (0..).zip([20, 40, 60, 100, 400, 5_000].repeat(12)) {
        println!("seed {seed}, {lost_ms} ms lost");
        let (controller, standby) = (NodeId::Controller((seed / 6 % 2) as u32), seed / 6 % 4 >= 2);
        let (mut cluster, model) = running(seed, standby);
        let image = cluster.take_image();
        cluster.run_for(lost_ms * MILLISECOND).unwrap();
        cluster.pause(controller, true);
        cluster.run_for(seed * 5 * MILLISECOND).unwrap();
        cluster.roll_back(controller, &image);
        cluster.wake_all();
        cluster.run_on(200, 2 * SECOND).unwrap();
        check::equals_reference(&cluster, &model).unwrap();
    }
}

/// Returns whether the run has gone on. If not, it has named zone 0.
fn goes_on_after(seed: u64, lost_ms: u64, nodes: &[NodeId]) -> bool {
    println!("seed {seed}, {lost_ms} ms lost by {nodes:?}");
    let (mut cluster, model) = running(seed, false);
    let image = cluster.take_image();
    cluster.run_for(lost_ms * MILLISECOND).unwrap();
    nodes.iter().for_each(|&node| cluster.pause(node, true));
    cluster.run_for(seed % 5 * 100 * MILLISECOND).unwrap();
    let copied = cluster.saved().outputs[1].values.clone();
    nodes.iter().for_each(|&node| cluster.roll_back(node, &image));
    cluster.wake_all();
    cluster.run_for(3 * SECOND).unwrap();
    let Some(saved) = cluster.one_history(&model).unwrap() else {
        assert_eq!(cluster.old_zones(), [0].into());
        return false;
    };
    let values = &saved.outputs[1].values;
    assert!(values.starts_with(&copied) && values.len() > copied.len() + 50);
    true
}

#[test]
fn a_controller_that_is_rolled_back_together_with_a_recorder_starts_again_from_its_log() {
    for (seed, lost_ms) in (0..).zip([20, 40, 100, 400, 5_000, 60].repeat(10)) {
        assert!(goes_on_after(
            seed,
            lost_ms,
            &[NodeId::Controller(0), recorders()[seed as usize / 6 % 3]]
        ));
    }
}

#[test]
fn a_zone_that_goes_back_with_its_memory_is_named_however_little_the_other_has_used() {
    let zone = [&recorders()[..], &[NodeId::Controller(0)]].concat();
    for (seed, lost_ms) in (0..).zip([20, 40, 100, 400, 5_000, 60].repeat(10)) {
        assert!(!goes_on_after(seed, lost_ms, &zone) || lost_ms < 100);
    }
}
