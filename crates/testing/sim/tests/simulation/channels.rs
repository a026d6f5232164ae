//! Bad memory and bad processors, in virtual time. Every trigger also shows that two channels allocate nothing.

use crate::hosts::Hosts;
use comparator::Fault;
use defects::{Defect, Flip, Slip, Unit};
use planner::{Options, Placement};
use port::NodeId::{self, Controller, Standby};
use railway::Kind;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Cluster, MILLISECOND, SECOND, Setup, Violation};

const CONTROLLERS: u32 = 6;

fn instances() -> impl Iterator<Item = NodeId> {
    (0..CONTROLLERS).flat_map(|it| [Controller(it), Standby(it)])
}

fn with_one_channel(seed: u64) -> Hosts {
    Hosts::new(Kind::Line, CONTROLLERS as usize, 2, &Options::default(), seed)
}

fn with_two_channels(seed: u64) -> Hosts {
    let mut hosts = with_one_channel(seed);
    instances().for_each(|it| hosts.cluster.start_with_two_channels(it));
    hosts.cluster.run_on(50, 10 * SECOND).unwrap();
    hosts
}

/// The instance that leads, and the other.
fn pair(hosts: &Hosts, controller: u32) -> [NodeId; 2] {
    let mut pair = [Controller(controller), Standby(controller)];
    let latest = pair.map(|it| hosts.cluster.health_of(it).unwrap().summary.latest);
    pair.rotate_left(latest[0].max(latest[1]).instance() as usize);
    pair
}

/// Flips bits in leaders' values, starts again what has ended, and counts those ends.
fn flip_bits(hosts: &mut Hosts, flips: usize) -> Result<usize, Violation> {
    let (mut rng, mut ends) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..flips {
        let [leader, _] = pair(hosts, rng.random_range(0..CONTROLLERS));
        let flip = Flip { after: rng.random_range(0..2_000), bit: rng.random_range(0..3) };
        hosts.cluster.hardware(leader).flip = Some(flip);
        hosts.cluster.run_for(300 * MILLISECOND)?;
        for instance in Vec::from_iter(instances().filter(|&it| !hosts.cluster.is_up(it))) {
            hosts.cluster.start_with_two_channels(instance);
            ends += 1;
        }
    }
    hosts.check()?;
    hosts.cluster.run_on(50, 10 * SECOND).map(|()| ends)
}

#[test]
fn bit_flips_save_a_wrong_value_with_one_channel_and_none_with_two() {
    let alone = flip_bits(&mut with_one_channel(1), 30);
    assert!(matches!(alone, Err(Violation::WrongValue { .. })), "{alone:?}");
    let ends = flip_bits(&mut with_two_channels(1), 500).unwrap();
    assert!(ends > 100, "only {ends} flips were found");
}

#[test]
fn a_processor_that_always_gets_one_operation_wrong_saves_no_wrong_value() {
    let mut noticed = Vec::new();
    for unit in Unit::ALL {
        for slip in [Slip::Adds(1), Slip::Flips(0), Slip::Sets(0), Slip::Clears(0), Slip::Flips(4)]
        {
            let mut hosts = with_two_channels(2);
            let [leader, _] = pair(&hosts, 3);
            hosts.cluster.hardware(leader).defect = Some(Defect { unit, slip });
            hosts.cluster.run_on(100, 10 * SECOND).unwrap();
            assert_eq!(hosts.check(), Ok(()), "{unit:?} {slip:?}");
            noticed.extend(hosts.cluster.hardware(leader).found.first().map(|_| unit));
        }
    }
    // The railway has no reals. Channel B makes its products by shifts.
    let used = Unit::ALL.into_iter().filter(|&it| it != Unit::Real);
    noticed.dedup();
    assert_eq!(noticed, Vec::from_iter(used));
}

/// Two different wrong values both differ from the log, so the channels would agree to stop the stream.
#[test]
fn a_bad_processor_that_replays_a_log_stops_no_stream() {
    let text = "node main() returns (n: int); let n = (0 -> pre n) + 2; tel";
    let graph = flatten::flatten(&lustre::load_text("count.lus", text, None).unwrap()).unwrap();
    let plan = planner::plan(&graph, &Placement::numbered(1, vec![0]), &Options::default());
    let programs = plan.unwrap().programs;
    for seed in 0..10 {
        let setup = Setup::standard(seed, vec![vec![]; 5_000]);
        let mut cluster = Cluster::with_standbys(programs.clone(), setup, true);
        cluster.run_to(100, 10 * SECOND).unwrap();
        cluster.start_with_two_channels(Standby(0));
        cluster.run_for(SECOND + seed * 70 * MILLISECOND).unwrap();
        cluster.hardware(Standby(0)).defect = Some(Defect { unit: Unit::Add, slip: Slip::Sets(0) });
        cluster.kill(Controller(0));
        cluster.run_for(SECOND).unwrap();
        cluster.start_with_two_channels(Controller(0));
        assert_eq!(cluster.run_on(100, 10 * SECOND), Ok(()), "seed {seed}");
        assert_eq!(cluster.saved().outputs[0].stop, None, "seed {seed}");
        assert_eq!(cluster.hardware(Standby(0)).found, [Fault::ChannelsDiffer], "seed {seed}");
    }
}

#[test]
fn a_leader_that_computes_wrongly_leaves_no_longer_gap_than_one_that_dies() {
    for seed in 0..10 {
        let mut hosts = with_two_channels(seed);
        let ([leader, _], mut sound_ms) = (pair(&hosts, 3), 0);
        // The defect shows at the first trigger at which a stage fires. The other leader dies just before that.
        let faulty = hosts.gap_after(|it| {
            it.cluster.hardware(leader).defect =
                Some(Defect { unit: Unit::Add, slip: Slip::Adds(1) });
            let is_found = |_: &u64| {
                it.cluster.run_for(MILLISECOND).unwrap();
                !it.cluster.hardware(leader).found.is_empty()
            };
            sound_ms = (0..50).find(is_found).expect("it is found within two triggers");
        });
        let dead = with_two_channels(seed).gap_after(|it| {
            it.cluster.run_for(sound_ms * MILLISECOND).unwrap();
            it.cluster.kill(leader);
        });
        let [dead, faulty] = [dead, faulty].map(Result::unwrap);
        assert!((50..=dead).contains(&faulty), "{faulty} ms against {dead} ms with seed {seed}");
    }
}

#[test]
fn an_instance_on_a_faulty_machine_leads_only_while_the_other_cannot() {
    let mut hosts = with_two_channels(3);
    let [faulty, sound] = pair(&hosts, 3);
    let mut leader_after = |event: &dyn Fn(&mut sim::Cluster)| {
        event(&mut hosts.cluster);
        hosts.cluster.run_for(5 * SECOND).unwrap();
        let hertz = hosts.cluster.slowest_hz(10 * SECOND).unwrap();
        assert!(hertz >= 48.5, "{hertz} Hz");
        pair(&hosts, 3)[0]
    };
    assert_eq!(leader_after(&|it| it.hardware(faulty).is_marked_faulty = true), sound);
    assert_eq!(leader_after(&|it| it.kill(sound)), faulty);
    assert_eq!(leader_after(&|it| it.start_with_two_channels(sound)), sound);
    assert_eq!(leader_after(&|it| instances().for_each(|other| it.cut(other, sound))), faulty);
    assert_eq!(leader_after(&|it| it.mend_cuts()), sound);
    assert_eq!(leader_after(&|it| it.hardware(sound).is_marked_faulty = true), sound);
    hosts.check().unwrap();
}
