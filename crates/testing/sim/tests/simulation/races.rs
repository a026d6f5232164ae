//! Copies that race must not outrun the clocks, nor hide a controller that is down.

use planner::stages::Role;
use planner::{Options, Placement, Plan, Recipe};
use port::NodeId;
use sim::{Cluster, SECOND, Setup};

/// No sensor holds this model back, so only the stages' own pace does.
const ALL_TO_ALL: &str = "
node main() returns (a, b, c, d, e, f: int);
let
  a = ((1 -> pre b) + (1 -> pre c) + (1 -> pre d) + (1 -> pre e) + (1 -> pre f)) mod 997;
  b = ((2 -> pre a) + (2 -> pre c) + (2 -> pre d) + (2 -> pre e) + (2 -> pre f)) mod 991;
  c = ((3 -> pre a) + (3 -> pre b) + (3 -> pre d) + (3 -> pre e) + (3 -> pre f)) mod 983;
  d = ((4 -> pre a) + (4 -> pre b) + (4 -> pre c) + (4 -> pre e) + (4 -> pre f)) mod 977;
  e = ((5 -> pre a) + (5 -> pre b) + (5 -> pre c) + (5 -> pre d) + (5 -> pre f)) mod 971;
  f = ((6 -> pre a) + (6 -> pre b) + (6 -> pre c) + (6 -> pre d) + (6 -> pre e)) mod 967;
tel";

fn racing(seed: u64) -> (Plan, Cluster) {
    let graph = flatten::flatten(&lustre::load_text("all.lus", ALL_TO_ALL, None).unwrap()).unwrap();
    let placement = Placement::numbered(6, (0..6).collect());
    let shadow_recipe =
        Some(Recipe { core: 0, with_halo: 0, replicas: 3, at_bridges: 3, of_hubs: 0 });
    let options = Options { shadow_recipe, ..Options::default() };
    let plan = planner::plan(&graph, &placement, &options).unwrap();
    assert!(plan.stages.ids().any(|id| plan.stages.races(id).any(|race| race.len() > 1)));
    let cluster = Cluster::new(plan.programs.clone(), Setup::standard(seed, vec![vec![]; 5_000]));
    (plan, cluster)
}

fn saved(cluster: &Cluster) -> Vec<usize> {
    cluster.saved().outputs.iter().map(|column| column.values.len()).collect()
}

#[test]
fn replicas_do_not_pull_each_other_past_the_clocks() {
    for seed in 0..8 {
        let (_, mut cluster) = racing(seed);
        cluster.run_for(10 * SECOND).unwrap();
        let saved = saved(&cluster);
        assert!(saved.iter().all(|ticks| (480..=500).contains(ticks)), "{seed}: {saved:?}");
    }
}

#[test]
fn replicas_stand_in_for_a_dead_home_only_within_the_tether() {
    let (plan, mut cluster) = racing(1);
    let tethers = plan.stages.channels().filter(|(channel, _)| channel.role == Role::Tether);
    let tether = tethers.map(|(channel, _)| channel.delay as usize).max().unwrap();
    for home in 0..6 {
        let before = saved(&cluster)[home];
        cluster.run_for(2 * SECOND).unwrap();
        cluster.kill(NodeId::Controller(home as u32));
        cluster.run_for(2 * SECOND).unwrap();
        // The home may have fired one tick that it had not saved, and the others are a delay on.
        let after = saved(&cluster);
        assert!(after[home] > before + 80, "{before} {after:?}");
        assert!(after.iter().all(|&ticks| ticks <= after[home] + tether + 2), "{after:?} {tether}");
        cluster.start(NodeId::Controller(home as u32));
    }
}

/// Each `x` shares a stage with its `y`, so the home waits for a sensor that its shadows leave out.
const SHADOWS_NEED_NO_SENSOR: &str = "
node main(s0, s1, s2: bool) returns (y0, y1, y2: int);
var x0, x1, x2: int;
let
  x0 = ((1 -> pre x1) + (1 -> pre x2)) mod 997;
  x1 = ((2 -> pre x0) + (2 -> pre x2)) mod 997;
  x2 = ((3 -> pre x0) + (3 -> pre x1)) mod 997;
  y0 = if s0 then x0 else 0;
  y1 = if s1 then x1 else 0;
  y2 = if s2 then x2 else 0;
tel";

#[test]
fn a_home_that_comes_back_does_not_take_its_shadows_rows_for_its_own() {
    let model = lustre::load_text("ahead.lus", SHADOWS_NEED_NO_SENSOR, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let digit = |name: &String| name[1..].parse().unwrap();
    let placement =
        Placement::numbered(3, graph.blocks.iter().map(|it| digit(&it.names[0])).collect());
    let shadow_recipe =
        Some(Recipe { core: 0, with_halo: 0, replicas: 2, at_bridges: 2, of_hubs: 0 });
    let plan = planner::plan(&graph, &placement, &Options { shadow_recipe, ..Options::default() });
    let programs = plan.unwrap().programs;
    for (home, standby, ran_ns) in
        (0..3).flat_map(|it| [(it, false, 0), (it, false, SECOND), (it, true, SECOND)])
    {
        let setup = Setup::standard(1, (0..300).map(|tick| vec![tick % 2; 3]).collect());
        let mut cluster = Cluster::with_standbys(programs.clone(), setup, standby);
        cluster.run_for(ran_ns).unwrap();
        cluster.kill(NodeId::Controller(home));
        cluster.run_for(SECOND).unwrap();
        cluster.start(NodeId::Controller(home));
        cluster.run_to(300, SECOND).unwrap();
        sim::check::equals_reference(&cluster, &model).unwrap();
    }
}
