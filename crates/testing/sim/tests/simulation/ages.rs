//! That ages are known and small when they should be. Every seed checks that none is too small.

use planner::{Options, Placement, Plan};
use port::NodeId;
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, check};

const LIMIT_MS: u64 = 500;

/// With live inputs, or else a file's, which are read at the very moment of their latch.
fn start(
    model: &str,
    placement: &str,
    is_live: bool,
    standbys: bool,
) -> (Cluster, flatten::Graph, Plan) {
    let graph = flatten::flatten(&lustre::load_text("model.lus", model, None).unwrap()).unwrap();
    let rows = trace::read_placement(placement.as_bytes(), "placement.csv".as_ref()).unwrap();
    let placement = Placement::from_rows(&graph, &rows).unwrap();
    let plan = planner::plan(&graph, &placement, &Options::default()).unwrap();
    let rows = vec![vec![0; graph.inputs.len()]; 5_000];
    let inputs = if is_live { Inputs::Live(rows) } else { Inputs::File(rows) };
    let setup = Setup { inputs, tick_limit: None, ..Setup::standard(7, Vec::new()) };
    let mut cluster = Cluster::with_standbys(plan.programs.clone(), setup, standbys);
    cluster.run_for(3 * SECOND).unwrap();
    (cluster, graph, plan)
}

fn railway(kind: Kind, standbys: bool) -> (Cluster, flatten::Graph, Plan) {
    let railway = Railway::new(kind, 48, 1).unwrap();
    start(&railway.model(), &railway.placement(), true, standbys)
}

fn oldest_ms(cluster: &Cluster, from_ns: u64) -> Vec<u64> {
    let streams = cluster.saved().outputs.iter();
    streams.map(|stream| stream.oldest_ms(from_ns).expect("it has had an age")).collect()
}

#[test]
fn in_calm_running_every_age_is_known_and_near_the_plans() {
    for kind in [Kind::Line, Kind::Junctions, Kind::Ring, Kind::Routes, Kind::Reconvergent] {
        let (mut cluster, graph, plan) = railway(kind, false);
        let from_ns = cluster.now_ns();
        cluster.run_for(6 * SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).unwrap();
        for stream in &cluster.saved().outputs {
            assert!(stream.ages[stream.ages.len() - 250..].iter().all(|it| it.age_ms.is_some()));
        }
        let planned = plan.ages_ms(&Options::default().conditions, |_| 47.0);
        for (oldest, planned) in oldest_ms(&cluster, from_ns).into_iter().zip(planned) {
            let share = oldest as f64 / planned;
            assert!((0.4..1.4).contains(&share), "{kind}: {oldest} ms, planned {planned}");
        }
    }
}

#[test]
fn neither_a_restart_nor_a_takeover_of_a_sixteenth_lets_a_lamp_fall() {
    for kind in [Kind::Line, Kind::Junctions, Kind::Ring] {
        for standbys in [false, true] {
            let (mut cluster, graph, _) = railway(kind, standbys);
            let from_ns = cluster.now_ns();
            for first in [0, 9, 20, 33] {
                for victim in (first..first + 3).map(NodeId::Controller) {
                    cluster.kill(victim);
                    if !standbys {
                        cluster.start(victim);
                    }
                }
                cluster.run_for(1_510 * MILLISECOND).unwrap();
            }
            check::ages_are_never_understated(&cluster, &graph).unwrap();
            let oldest = oldest_ms(&cluster, from_ns).into_iter().max().unwrap();
            assert!(oldest < LIMIT_MS, "{kind}, standbys {standbys}: {oldest} ms");
        }
    }
}

/// How many of the values that are saved from now on have no age, after `events`.
fn unknown_ages(cluster: &mut Cluster, events: impl FnOnce(&mut Cluster)) -> usize {
    let count = |cluster: &Cluster| {
        let ages = cluster.saved().outputs.iter().flat_map(|it| &it.ages);
        ages.filter(|it| it.age_ms.is_none()).count()
    };
    let before = count(cluster);
    events(cluster);
    count(cluster) - before
}

#[test]
fn a_standby_that_invites_in_vain_costs_its_leader_no_age() {
    let (mut cluster, ..) = start(STOP, PLACED, true, true);
    (0..3).for_each(|seat| cluster.cut(NodeId::Standby(1), NodeId::Recorder { zone: 0, seat }));
    cluster.resign(NodeId::Controller(1));
    assert_eq!(unknown_ages(&mut cluster, |it| it.run_for(SECOND).unwrap()), 0);
}

const STOP: &str = "
node main(stop: int) returns (now, before, count, constant: int);
var relay: int;
let
  relay = stop * 3;
  now = relay * 5;
  before = 0 -> pre relay;
  count = 0 -> pre count + 1;
  constant = 4;
tel";
const PLACED: &str = "signal,controller\nstop,a\nrelay,a\nnow,b\nbefore,b\ncount,a\nconstant,a\n";

#[test]
fn values_that_waited_through_a_pause_say_so_and_young_ones_follow_within_the_lead() {
    for victim in [0, 1].map(NodeId::Controller) {
        let (mut cluster, graph, _) = start(STOP, PLACED, false, false);
        cluster.pause(victim, true);
        cluster.run_for(6 * SECOND).unwrap();
        let (latched, saved) =
            (cluster.saved().inputs[0].values.len(), cluster.saved().outputs[0].values.len());
        cluster.pause(victim, false);
        cluster.run_for(SECOND).unwrap();
        check::ages_are_never_understated(&cluster, &graph).unwrap();
        for (stream, delay) in cluster.saved().outputs.iter().zip([0, 1]) {
            let is_young = |it: &sim::Stated| it.age_ms.is_some_and(|ms| u64::from(ms) < LIMIT_MS);
            assert!(!stream.ages[saved + delay..latched + delay].iter().any(is_young));
            assert!(
                stream.ages[latched + 5..].iter().all(is_young),
                "{victim:?}: {:?}",
                &stream.ages[saved..]
            );
        }
    }
}

#[test]
fn a_stream_without_inputs_is_as_old_as_its_last_two_ticks() {
    let (cluster, ..) = start(STOP, PLACED, false, false);
    assert!(oldest_ms(&cluster, SECOND)[2..].iter().all(|&ms| ms < 100));
}
