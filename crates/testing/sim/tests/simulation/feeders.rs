//! What live sensors do once their feeder shows no life.

use planner::{Conditions, Options, Placement};
use port::NodeId;
use sim::{Cluster, Inputs, MILLISECOND, Noise, SECOND, Setup};

/// The lease of 100 ms, in ticks.
const LEASE_TICKS: u32 = 5;
const CONTROLLER: NodeId = NodeId::Controller(0);
const FEEDER: NodeId = NodeId::Feeder(0);
const LIVE: [Mode; 2] = [Inputs::Live, Inputs::Sets];

type Mode = fn(Vec<Vec<u64>>) -> Inputs;

fn running(inputs: Mode, conditions: Conditions, seed: u64) -> Cluster {
    let text = "node main(x: int) returns (y: int); let y = x + 1; tel";
    let graph = flatten::flatten(&lustre::load_text("one.lus", text, None).unwrap()).unwrap();
    let options = Options { conditions, ..Options::default() };
    let plan = planner::plan(&graph, &Placement::numbered(1, vec![0, 0]), &options).unwrap();
    let inputs = inputs((0..100).map(|value| vec![value]).collect());
    let setup = Setup { inputs, conditions, tick_limit: None, ..Setup::standard(seed, vec![]) };
    let mut cluster = Cluster::new(plan.programs, setup);
    cluster.run_for(2 * SECOND + seed * 17 * MILLISECOND).unwrap();
    cluster
}

/// How many ticks of the input are committed in the next `seconds`.
fn gain(cluster: &mut Cluster, seconds: u64) -> u32 {
    let before = cluster.saved().inputs[0].values.len();
    cluster.run_for(seconds * SECOND).unwrap();
    (cluster.saved().inputs[0].values.len() - before) as u32
}

#[test]
fn a_live_input_stalls_within_its_lease_and_moves_again_with_its_feeder() {
    let faults: [fn(&mut Cluster); 4] = [
        |cluster| cluster.kill(FEEDER),
        |cluster| cluster.pause(FEEDER, true),
        |cluster| cluster.cut(FEEDER, CONTROLLER),
        |cluster| cluster.cut(CONTROLLER, FEEDER),
    ];
    for seed in 0..16 {
        for (fault, inputs) in faults.iter().flat_map(|fault| LIVE.map(|it| (fault, it))) {
            let triggers_per_tick = 1 + seed as u32 % 2;
            let conditions = Conditions { triggers_per_tick, ..Conditions::default() };
            let mut cluster = running(inputs, conditions, seed);
            fault(&mut cluster);
            // An answer and a commit may each be under way.
            assert!(gain(&mut cluster, 3) <= LEASE_TICKS + 2);
            cluster.mend_cuts();
            cluster.kill(FEEDER);
            cluster.start(FEEDER);
            assert!(gain(&mut cluster, 1) >= 47);
        }
    }
}

#[test]
fn neither_old_samples_nor_a_restart_of_the_controller_revive_a_dead_sensor() {
    for inputs in LIVE {
        let mut cluster = running(inputs, Conditions::default(), 1);
        cluster.set_noise(Noise { echoed: 1.0, echo_ns: 5 * SECOND, ..Noise::default() });
        assert!(gain(&mut cluster, 5) > 0);
        cluster.kill(FEEDER);
        gain(&mut cluster, 1);
        assert_eq!(gain(&mut cluster, 2), 0);
        cluster.kill(CONTROLLER);
        cluster.start(CONTROLLER);
        assert_eq!(gain(&mut cluster, 5), 0);
    }
}

#[test]
fn the_lease_costs_no_tick_at_a_feeders_restart_and_only_rate_on_a_slow_medium() {
    for inputs in LIVE {
        let mut cluster = running(inputs, Conditions::default(), 1);
        let restart = |_| {
            cluster.kill(FEEDER);
            cluster.start(FEEDER);
            gain(&mut cluster, 1)
        };
        assert!((0..20).map(restart).sum::<u32>() >= 999);
        let slow = Conditions { medium_ms: 1_000.0, ..Conditions::default() };
        assert!(gain(&mut running(inputs, slow, 1), 60) > 100);
    }
}
