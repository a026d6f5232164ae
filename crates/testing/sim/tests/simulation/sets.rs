//! Commands are carried out now or never, and in order. The storms of `seeds` check that too.

use planner::{Conditions, Options, Placement};
use port::NodeId;
use protocol::command::{Hindrance, Setting};
use rand::prelude::*;
use sim::{Cluster, Inputs, MILLISECOND, SECOND, SetRequest, Setup, check};

const DESK: NodeId = NodeId::Controller(0);
const READER: NodeId = NodeId::Controller(1);
const FEEDER: NodeId = NodeId::Feeder(0);
const RECORDERS: [NodeId; 3] = [recorder(0), recorder(1), recorder(2)];
/// All that the desk exchanges cells with, by kind.
const PEERS: [&[NodeId]; 3] = [&RECORDERS, &[FEEDER], &[READER, NodeId::Standby(1)]];
/// Inputs of the desk. The reader needs `FAR`, and the desk alone needs `NEAR`.
const FAR: u32 = 0;
const NEAR: u32 = 1;

const fn recorder(seat: u8) -> NodeId {
    NodeId::Recorder { zone: 0, seat }
}

struct Railway {
    cluster: Cluster,
    model: lustre::Model,
}

impl Railway {
    /// With `has_crowd`, clients set both inputs at random.
    fn new(seed: u64, has_crowd: bool, has_standby: bool) -> Self {
        Self::under(Conditions::default(), seed, has_crowd, has_standby)
    }

    fn under(conditions: Conditions, seed: u64, has_crowd: bool, has_standby: bool) -> Self {
        let text =
            "node main(far, near: int) returns (x, y: int); let x = far + 1; y = near + 1; tel";
        let model = lustre::load_text("desk.lus", text, None).unwrap();
        let graph = flatten::flatten(&model).unwrap();
        let mut of_block = vec![0; 4];
        of_block[graph.signals[graph.outputs[0].signal as usize].block as usize] = 1;
        let options = Options { conditions, ..Options::default() };
        let plan = planner::plan(&graph, &Placement::numbered(2, of_block), &options).unwrap();
        let inputs = Inputs::Sets((0..100).filter(|_| has_crowd).map(|it| vec![it; 2]).collect());
        let setup = Setup { inputs, conditions, tick_limit: None, ..Setup::standard(seed, vec![]) };
        let cluster = Cluster::with_standbys(plan.programs, setup, has_standby);
        let mut railway = Self { cluster, model };
        railway.run(2_000 + 3 * seed);
        railway
    }

    fn run(&mut self, ms: u64) {
        self.cluster.run_for(ms * MILLISECOND).unwrap();
    }

    fn set(&mut self, input: u32, bits: u64, patience_ms: u64) -> usize {
        self.cluster.ask(Setting { input, bits, is_pulse: false }, patience_ms * MILLISECOND)
    }

    fn pause_recorders(&mut self) {
        (0..2).for_each(|seat| self.cluster.pause(recorder(seat), true));
    }

    /// Ends all faults, checks the promises, and gives every request.
    fn finish(&mut self) -> Vec<SetRequest> {
        self.cluster.wake_all();
        self.cluster.mend_cuts();
        self.run(4_000);
        check::equals_reference(&self.cluster, &self.model).unwrap();
        check::inputs_are_as_given(&self.cluster, &self.model).unwrap();
        self.cluster.requests().copied().collect()
    }
}

#[test]
fn commands_that_wait_through_a_pause_are_latched_in_order_at_about_one_a_tick() {
    for seed in 0..8 {
        let mut railway = Railway::new(seed, false, false);
        railway.cluster.pause(DESK, true);
        for value in 0..40 {
            railway.set(value as u32 % 3 % 2, value, 10_000);
            railway.run(50);
        }
        let ticks = Vec::from_iter(railway.finish().iter().map(|it| it.accepted.unwrap()));
        assert!(ticks.is_sorted() && ticks[39] - ticks[0] < 60, "{ticks:?}");
    }
}

#[test]
fn no_command_is_latched_once_its_readers_or_the_commits_have_stood_still_for_a_lease() {
    for seed in 0..16 {
        let mut railway = Railway::new(seed, false, false);
        let hindrance = if seed % 2 == 0 {
            railway.cluster.pause(READER, true);
            Hindrance::ReadersStalled
        } else {
            railway.pause_recorders();
            Hindrance::CommitsStalled
        };
        // The input takes no tick meanwhile, and so still has room for the command.
        railway.cluster.pause(FEEDER, true);
        railway.run(150);
        railway.cluster.pause(FEEDER, false);
        railway.set(FAR, 7, 1_000);
        railway.run(1_500);
        let request = railway.finish()[0];
        assert_eq!((request.accepted, request.hindrance), (None, Some(hindrance)));
        assert!(!request.is_in_doubt);
    }
}

#[test]
fn a_command_to_a_stalled_input_holds_up_none_to_an_input_that_moves() {
    let mut railway = Railway::new(1, false, false);
    railway.cluster.pause(READER, true);
    railway.run(200);
    railway.set(FAR, 7, 5_000);
    railway.run(200);
    railway.set(NEAR, 8, 100);
    railway.run(200);
    let ticks = Vec::from_iter(railway.finish().iter().map(|it| it.accepted.unwrap()));
    assert!(ticks[1] < ticks[0], "{ticks:?}");
}

#[test]
fn a_command_to_an_input_that_lags_gets_a_later_tick_than_the_command_before_it() {
    for seed in 0..8 {
        let mut railway = Railway::new(seed, false, seed % 2 == 1);
        railway.cluster.cut(DESK, READER);
        railway.cluster.cut(DESK, NodeId::Standby(1));
        railway.run(800);
        railway.cluster.mend_cuts();
        railway.set(NEAR, 1, 1_000);
        railway.run(100);
        if seed >= 4 {
            railway.cluster.kill(DESK);
            railway.cluster.start(DESK);
        }
        railway.set(FAR, 2, 3_000);
        let ticks = Vec::from_iter(railway.finish().iter().map(|it| it.accepted.unwrap()));
        assert!(ticks[0] < ticks[1], "{ticks:?}");
    }
}

#[test]
fn a_command_that_is_held_back_is_not_latched_after_a_later_one_to_another_input() {
    for is_followed in [false, true] {
        let mut railway = Railway::new(1, false, false);
        railway.cluster.delay_commands(SECOND);
        railway.set(FAR, 7, 30);
        railway.run(50);
        railway.cluster.delay_commands(0);
        is_followed.then(|| railway.set(NEAR, 8, 500));
        assert_eq!(railway.finish()[0].accepted.is_none(), is_followed);
    }
}

#[test]
fn a_command_that_meets_the_start_of_a_stall_is_in_doubt_until_it_is_committed() {
    let mut railway = Railway::new(1, false, false);
    railway.set(NEAR, 7, 30);
    railway.pause_recorders();
    railway.run(2_000);
    assert!(railway.cluster.requests().all(|it| it.is_in_doubt));
    assert!(railway.finish()[0].accepted.is_some());
}

#[test]
fn a_command_in_doubt_gets_its_outcome_from_the_next_boot_or_the_standby() {
    let mut outcomes = [0; 2];
    for seed in 0..32 {
        let mut railway = Railway::new(seed, false, seed % 2 == 1);
        railway.cluster.cut(DESK, FEEDER);
        railway.set(FAR, 7, 30);
        railway.run(20 + seed);
        railway.cluster.kill(DESK);
        assert!(railway.cluster.requests().all(|it| it.is_in_doubt));
        railway.run(3_000);
        railway.cluster.start(DESK);
        railway.run(100);
        (8..12).for_each(|value| _ = railway.set(FAR, value, 3_000));
        let requests = railway.finish();
        assert!(requests.iter().all(|it| !it.is_in_doubt), "seed {seed}");
        outcomes[usize::from(requests[0].accepted.is_some())] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[test]
fn a_feeder_that_misses_verdicts_and_a_restart_leave_no_command_unanswered_or_latched_twice() {
    for seed in 0..16 {
        let mut railway = Railway::new(seed, false, false);
        (0..40).for_each(|value| _ = railway.set(FAR, value, 10_000));
        for deaf_ms in [30, 70, 150, 600] {
            railway.run(90);
            railway.cluster.cut(DESK, FEEDER);
            railway.run(deaf_ms);
            if seed % 2 == 1 && deaf_ms == 150 {
                railway.cluster.kill(DESK);
                railway.cluster.start(DESK);
                railway.run(200);
            }
            railway.cluster.mend_cuts();
        }
        assert!(railway.finish().iter().all(|it| it.accepted.is_some()), "seed {seed}");
    }
}

#[test]
fn every_pulse_shows_for_one_tick_by_itself_through_takeovers() {
    for seed in 0..16 {
        let mut railway = Railway::new(seed, false, seed % 2 == 1);
        let pulse = Setting { input: FAR, bits: 1, is_pulse: true };
        (0..30).for_each(|_| _ = railway.cluster.ask(pulse, 20 * SECOND));
        for instance in [DESK, if seed % 2 == 1 { NodeId::Standby(0) } else { DESK }, DESK] {
            railway.run(300 + seed);
            railway.cluster.kill(instance);
            railway.run(400);
            railway.cluster.start(instance);
        }
        assert!(railway.finish().iter().all(|it| it.accepted.is_some()), "seed {seed}");
        let values = &railway.cluster.saved().inputs[FAR as usize].values;
        assert_eq!(values.windows(3).filter(|it| *it == [0, 1, 0]).count(), 30);
    }
}

#[test]
fn a_pulse_of_the_value_that_an_input_holds_is_refused() {
    let mut railway = Railway::new(1, false, false);
    railway.set(FAR, 1, 1_000);
    railway.cluster.ask(Setting { input: FAR, bits: 1, is_pulse: true }, SECOND);
    let pulse = railway.finish()[1];
    assert_eq!((pulse.accepted, pulse.hindrance), (None, Some(Hindrance::AlreadyHolds)));
}

#[test]
fn commands_get_through_on_slow_disks_and_a_slow_medium() {
    for (fsync_ms, medium_ms) in [(80, 2.0), (200, 2.0), (500, 2.0), (1, 40.0), (1, 300.0)] {
        let mut railway =
            Railway::under(Conditions { medium_ms, ..Conditions::default() }, 1, false, false);
        railway.cluster.set_fsync(fsync_ms * MILLISECOND);
        railway.run(10_000);
        (0..5).for_each(|value| _ = railway.set(FAR, value, 20_000));
        railway.run(20_000);
        let requests = railway.finish();
        assert!(requests.iter().all(|it| it.accepted.is_some()), "{fsync_ms} {medium_ms}");
    }
}

#[test]
fn a_feeder_with_bad_bits_latches_nothing_unasked_and_gives_no_false_answer() {
    for seed in 0..8 {
        let mut railway = Railway::new(seed, true, seed % 2 == 1);
        railway.cluster.unsettle_clients();
        railway.cluster.flip_bits_in_feeders(0.2);
        railway.run(60_000);
        let latched = railway.finish().iter().filter(|it| it.accepted.is_some()).count();
        assert!(latched > 200, "{latched}");
    }
}

#[test]
fn a_controller_that_is_put_back_does_not_deny_a_command_that_it_has_latched() {
    for seed in 0..32 {
        let mut railway = Railway::new(seed, false, seed % 2 == 1);
        // The image is from after the ticket and before the command, whose verdict is then lost.
        railway.cluster.delay_commands(20 * MILLISECOND);
        railway.cluster.ask(Setting { input: NEAR, bits: 7, is_pulse: seed % 4 > 1 }, 10 * SECOND);
        while railway.cluster.requests().all(|it| !it.is_in_doubt) {
            railway.run(1);
        }
        let image = railway.cluster.take_image();
        railway.cluster.cut(DESK, FEEDER);
        railway.run(150);
        railway.cluster.mend_cuts();
        RECORDERS.into_iter().for_each(|it| railway.cluster.cut(it, DESK));
        railway.cluster.pause(FEEDER, true);
        railway.cluster.roll_back(DESK, &image);
        railway.run(200);
        railway.cluster.pause(FEEDER, false);
        railway.run(200);
        let request = railway.finish()[0];
        let ticks = Vec::from_iter(railway.cluster.saved().inputs[NEAR as usize].sets.keys());
        assert_eq!(ticks, [&request.accepted.unwrap()], "seed {seed}");
    }
}

#[test]
fn commands_keep_their_promises_while_their_controller_is_put_back_again_and_again() {
    (0..16).for_each(storm_of_images);
}

fn storm_of_images(seed: u64) {
    println!("seed {seed}");
    let mut random = SmallRng::seed_from_u64(seed);
    let mut railway = Railway::new(seed, true, seed % 2 == 1);
    let instances = &[DESK, NodeId::Standby(0)][..=seed as usize % 2];
    let do_clocks_go_back = seed % 8 > 3;
    if seed % 4 > 1 {
        railway.cluster.unsettle_clients();
    }
    let upset = |railway: &mut Railway, random: &mut SmallRng| {
        railway.cluster.mend_cuts();
        for (&instance, peers) in instances.iter().flat_map(|it| PEERS.map(|peers| (it, peers))) {
            if random.random_bool(0.3) {
                peers.iter().for_each(|&peer| railway.cluster.cut(peer, instance));
            }
            if random.random_bool(0.2) {
                peers.iter().for_each(|&peer| railway.cluster.cut(instance, peer));
            }
        }
        let most_ms = *[30, 100, 300].choose(random).unwrap();
        railway.run(random.random_range(0..most_ms));
    };
    for _ in 0..20 {
        railway.cluster.mend_cuts();
        railway.run(700);
        if random.random() {
            upset(&mut railway, &mut random);
        }
        let image = railway.cluster.take_image();
        let mut clocks_ns = [railway.cluster.now_ns(); 2];
        upset(&mut railway, &mut random);
        for _ in 0..random.random_range(1..3) {
            let now_ns = railway.cluster.now_ns();
            let hit = instances.iter().zip(&mut clocks_ns).filter(|_| random.random_bool(0.8));
            for (&instance, clock_ns) in hit {
                railway.cluster.roll_back(instance, &image);
                if do_clocks_go_back {
                    railway.cluster.thaw(instance, now_ns - std::mem::replace(clock_ns, now_ns));
                }
            }
            (0..random.random_range(1..3)).for_each(|_| upset(&mut railway, &mut random));
        }
    }
    let latched = railway.finish().iter().filter(|it| it.accepted.is_some()).count();
    assert!(latched > 20, "seed {seed}: {latched}");
}

/// A command's ticket is from a time that its controller then goes back from. Nothing was logged in between, so
/// the recorders cannot tell, and the epoch goes on. The command is on its way for another second.
fn with_a_ticket_from_the_future(seed: u64, lost_ms: u64) -> Railway {
    let mut railway = Railway::new(seed, false, false);
    railway.cluster.cut(FEEDER, DESK);
    railway.run(3_000);
    let image = railway.cluster.take_image();
    railway.run(lost_ms);
    railway.cluster.delay_commands(SECOND);
    railway.set(NEAR, 7, 30);
    railway.run(30);
    assert!(railway.cluster.requests().all(|it| it.is_in_doubt));
    railway.cluster.roll_back(DESK, &image);
    railway.cluster.thaw(DESK, (lost_ms + 30) * MILLISECOND);
    railway.cluster.delay_commands(0);
    railway.cluster.mend_cuts();
    railway
}

#[test]
fn a_command_from_before_its_controller_was_put_back_does_not_follow_a_later_one() {
    for seed in 0..8 {
        let mut railway = with_a_ticket_from_the_future(seed, 100 * seed);
        railway.set(FAR, 8, 900);
        let latched = Vec::from_iter(railway.finish().iter().map(|it| it.accepted.is_some()));
        assert_eq!(latched, [false, true], "seed {seed}");
    }
}

#[test]
fn a_controller_that_finds_its_clock_put_back_takes_no_ticket_from_before_that() {
    for seed in 0..8 {
        let request = with_a_ticket_from_the_future(seed, 2_000).finish()[0];
        assert_eq!((request.accepted, request.is_in_doubt), (None, false), "seed {seed}");
    }
}
