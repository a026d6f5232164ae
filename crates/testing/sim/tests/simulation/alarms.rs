//! What tethers and the log do about a home that is down, or a program that computes wrongly.

use machine::program::{Program, Source};
use planner::stages::Role;
use planner::{Options, Placement, Plan};
use port::NodeId;
use protocol::health::Wait;
use sim::{Cluster, SECOND, Setup, Violation};

const STEP: u64 = 1_000_003;

/// A cycle of four hops with one delay.
const RING: &str = "
node main() returns (a, b, c, d: int);
let
  a = (0 -> pre d) + 1;
  b = a + 2;
  c = b + 1000003;
  d = c + 4;
tel";

fn ring(shadows: bool) -> (Plan, Cluster) {
    let graph = flatten::flatten(&lustre::load_text("ring.lus", RING, None).unwrap()).unwrap();
    let placement = Placement::numbered(4, vec![0, 1, 2, 3]);
    let plan =
        planner::plan(&graph, &placement, &Options { shadows, ..Options::default() }).unwrap();
    let mut cluster = Cluster::new(plan.programs.clone(), Setup::standard(3, vec![vec![]; 5_000]));
    cluster.run_for(5 * SECOND + SECOND / 3).unwrap();
    (plan, cluster)
}

fn saved(cluster: &Cluster) -> Vec<usize> {
    cluster.saved().outputs.iter().map(|column| column.values.len()).collect()
}

/// Makes the program's copy of `c` add one too many, and returns whether it has such a copy.
fn corrupt(program: &mut Program) -> bool {
    let stages = program.buffers.iter_mut().filter_map(|buffer| match &mut buffer.source {
        Source::Stage(stage) => Some(stage),
        _ => None,
    });
    let mut constants = stages.flat_map(|stage| &mut stage.registers);
    constants.find(|value| value.bits == STEP).map(|value| value.bits += 1).is_some()
}

fn restart(cluster: &mut Cluster, controller: u32) {
    cluster.kill(NodeId::Controller(controller));
    cluster.start(NodeId::Controller(controller));
}

#[test]
fn dependants_of_a_dead_home_stop_within_the_tether() {
    let (plan, mut cluster) = ring(true);
    assert!(saved(&cluster)[0] > 240, "shadows lift the bound of 12.5 Hz");
    let tethers = plan.stages.channels().filter(|(channel, _)| channel.role == Role::Tether);
    let tether = tethers.map(|(channel, _)| channel.delay as usize).max().unwrap();
    cluster.kill(NodeId::Controller(2));
    cluster.run_for(5 * SECOND).unwrap();
    // The home may have fired one tick that it had not saved, and `a` is one delay further on.
    let after = saved(&cluster);
    assert!(after.iter().all(|&ticks| ticks <= after[2] + tether + 2), "{after:?} {tether}");
}

#[test]
fn a_shadow_that_differs_raises_an_alarm_and_stops_what_it_feeds() {
    let (plan, _) = ring(true);
    let mut programs = plan.programs;
    let host = [0, 1, 3].into_iter().find(|&it| corrupt(&mut programs[it])).unwrap() as u32;
    let mut cluster = Cluster::new(programs, Setup::standard(3, vec![vec![]; 5_000]));
    for _ in 0..2 {
        cluster.run_for(5 * SECOND).unwrap();
        let buffers = cluster.health(host).unwrap().buffers;
        assert!(buffers.iter().any(|buffer| matches!(buffer.wait, Wait::Differs(_))));
        assert!(saved(&cluster).iter().all(|&ticks| ticks < 10));
        restart(&mut cluster, host);
    }
}

#[test]
fn a_replay_that_differs_from_the_log_stops_the_stream() {
    let (_, mut cluster) = ring(false);
    let before = saved(&cluster)[2] as u64;
    assert!(corrupt(cluster.program_mut(2)));
    restart(&mut cluster, 2);
    // The simulator's client takes the alarm in the log for what it is.
    let alarm = cluster.run_for(SECOND);
    assert!(matches!(alarm, Err(Violation::WrongValue { output: 2, tick }) if tick < before));
}

/// `relay` saves nothing, so only its reader can tell. The audit finds the logs sound.
#[test]
fn a_controller_that_gives_other_values_after_a_restart_costs_one_era_and_raises_an_alarm() {
    let text = "node main(x: int) returns (y: int); var relay: int;
        let relay = x + 1000003; y = relay + (0 -> pre y); tel";
    let model = lustre::load_text("relay.lus", text, None).unwrap();
    let graph = flatten::flatten(&model).unwrap();
    let rows = "signal,controller\nx,a\nrelay,b\ny,c\n";
    let rows = trace::read_placement(rows.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    let options = Options { shadows: false, ..Options::default() };
    let programs = planner::plan(&graph, &placement, &options).unwrap().programs;
    let mut cluster = Cluster::new(programs, Setup::standard(3, vec![vec![1]; 5_000]));
    cluster.run_for(2 * SECOND).unwrap();
    // So that its reader's snapshot covers rows which it makes again.
    (0..2).for_each(|seat| cluster.cut(NodeId::Controller(1), NodeId::Recorder { zone: 0, seat }));
    cluster.run_for(2 * SECOND).unwrap();
    cluster.kill(NodeId::Controller(1));
    cluster.mend_cuts();
    assert!(corrupt(cluster.program_mut(1)));
    cluster.start(NodeId::Controller(1));
    cluster.run_for(2 * SECOND).unwrap();
    let before = (saved(&cluster), cluster.era(0));
    cluster.run_for(3 * SECOND).unwrap();
    assert_eq!((saved(&cluster), cluster.era(0)), before);
    assert!(cluster.health(2).unwrap().buffers.iter().any(|it| matches!(it.wait, Wait::Forked(_))));
    sim::check::equals_reference(&cluster, &model).unwrap();
}
