//! The gate: a value is used as soon as its inputs are committed, and never before.

use planner::{Options, Placement};
use port::NodeId::{self, Controller, Standby};
use protocol::field::{Declared, Saved};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Cluster, Driver, Inputs, MILLISECOND, Noise, SECOND, Setup, check};

const MODEL: &str = "node main(x: int) returns (near, far: int);
let near = x + 1; far = near + 1; tel";
const WRITER: NodeId = Controller(0);
const NEAR: usize = 0;
const FAR: usize = 1;

fn recorder(seat: u8) -> NodeId {
    NodeId::Recorder { zone: 0, seat }
}

/// Two controllers in zones of their own. The first one's sensor reads the true time, in milliseconds.
struct Pair {
    cluster: Cluster,
    model: lustre::Model,
    drivers: Vec<Driver>,
    /// What the first controller's drivers have been given, with the true time and the age that it had by their clock.
    given: Vec<(Saved, u64, Option<u64>)>,
    frozen_ns: u64,
    /// The drivers sample at each multiple of this.
    sampling_ms: u64,
}

impl Pair {
    fn new(seed: u64, fsync_ms: u64, has_standbys: bool) -> Self {
        let model = lustre::load_text("m.lus", MODEL, None).unwrap();
        let graph = flatten::flatten(&model).unwrap();
        let options = Options { shadows: false, ..Options::default() };
        let plan = planner::plan(&graph, &Placement::numbered(2, vec![0, 0, 1]), &options).unwrap();
        let setup = Setup {
            inputs: Inputs::Live(vec![vec![0]]),
            tick_limit: None,
            controllers_per_zone: 1,
            ..Setup::standard(seed, Vec::new())
        };
        let mut cluster = Cluster::with_standbys(plan.programs, setup, has_standbys);
        cluster.declare(|_| Declared { is_field: true, ..Declared::default() });
        cluster.set_fsync(fsync_ms * MILLISECOND);
        let instances = [WRITER, Standby(0)].into_iter().take(1 + usize::from(has_standbys));
        let drivers = instances.map(|it| cluster.driver(it, 0)).collect();
        let mut pair =
            Self { cluster, model, drivers, given: Vec::new(), frozen_ns: 0, sampling_ms: 1 };
        pair.run(3_000);
        pair
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            let now_ns = self.cluster.now_ns();
            self.drivers
                .iter_mut()
                .for_each(|it| it.scan(now_ns - self.frozen_ns, |_| Some(now_ns / MILLISECOND)));
            self.run_unscanned(1);
        }
    }

    fn run_unscanned(&mut self, ms: u64) {
        for _ in 0..ms {
            self.cluster.run_for(MILLISECOND).unwrap();
            let now_ns = self.cluster.now_ns();
            let is_due = (now_ns / MILLISECOND).is_multiple_of(self.sampling_ms);
            for driver in self.drivers.iter_mut().filter(|_| is_due) {
                let now = driver.clock(now_ns - self.frozen_ns);
                driver.sample(now, |_, saved| {
                    let age_ms = saved.born.map(|born| (now - born).as_millis() as u64 + 1);
                    self.given.push((saved, now_ns / MILLISECOND, age_ms));
                });
            }
        }
    }

    fn made(&self) -> usize {
        self.cluster.saved().made_ns(NEAR as u32).len()
    }

    /// Runs until just after the writer's next tick.
    fn make_one_more(&mut self) {
        let before = self.made();
        while self.made() == before {
            self.run(1);
        }
    }

    /// How many ticks have reached the writer's lamp, and how many its neighbour has used.
    fn used(&self) -> [usize; 2] {
        let lit = self.given.iter().map(|it| it.0.tick as usize + 1).max().unwrap_or(0);
        [lit, self.cluster.saved().made_ns(FAR as u32).len()]
    }

    fn assert_all_given_values_are_saved(&self) {
        let saved = &self.cluster.saved().outputs[NEAR].values;
        let given = self.given.iter().filter_map(|it| Some((saved.get(it.0.tick as usize)?, it.0)));
        given.for_each(|(&bits, given)| assert_eq!(bits, given.bits, "tick {}", given.tick));
        check::equals_reference(&self.cluster, &self.model).unwrap();
    }
}

#[test]
fn a_lamp_and_a_neighbour_get_a_committed_value_without_another_trigger_of_its_controller() {
    for (seed, fsync_ms) in (0..).zip([1, 1, 1, 5, 12, 25]) {
        let mut pair = Pair::new(seed, fsync_ms, false);
        pair.cluster.pause(recorder(seed as u8 % 3), true);
        pair.make_one_more();
        pair.cluster.pause(WRITER, true);
        pair.run(200);
        assert_eq!(pair.used(), [pair.made(); 2], "an fsync of {fsync_ms} ms");
    }
}

#[test]
fn one_receipt_releases_nothing_even_if_the_media_open_every_gate() {
    for seed in 0..6 {
        let mut pair = Pair::new(seed, 1, false);
        pair.cluster.jam_gates_open();
        pair.make_one_more();
        pair.run(10);
        let committed = pair.made();
        [1, 2]
            .into_iter()
            .for_each(|step| pair.cluster.pause(recorder((seed as u8 + step) % 3), true));
        pair.run(200);
        assert!(pair.made() > committed);
        assert_eq!(pair.used(), [committed; 2]);
    }
}

/// The sensor never reads the same twice, so a tick that is latched again has another value. `GATE_SEEDS` asks for more runs.
#[test]
fn every_value_that_passes_a_gate_is_saved_whatever_fails_around_its_commit() {
    for seed in 0..std::env::var("GATE_SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let mut pair = Pair::new(seed, [1, 8, 30][seed as usize % 3], true);
        let mut random = SmallRng::seed_from_u64(seed);
        if seed % 2 == 1 {
            pair.cluster.jam_gates_open();
        }
        pair.cluster.set_noise(Noise { lost: 0.03, damaged: 0.03, echoed: 0.05, echo_ns: SECOND });
        for _ in 0..15 {
            let (instance, spared) =
                ([WRITER, Standby(0)][random.random_range(0..2)], random.random_range(0..4));
            for seat in (0..3).filter(|&seat| seat != spared) {
                match random.random_range(0..3) {
                    0 => pair.cluster.cut(recorder(seat), instance),
                    _ => pair.cluster.cut(instance, recorder(seat)),
                }
            }
            pair.run(random.random_range(0..300));
            for node in [instance, recorder(spared % 3)].into_iter().filter(|_| random.random()) {
                pair.cluster.kill(node);
                pair.cluster.wipe_port(node);
                pair.cluster.start(node);
            }
            pair.cluster.mend_cuts();
            pair.run(random.random_range(0..600));
        }
        pair.cluster.set_noise(Noise::default());
        let [lit, _] = pair.used();
        pair.run(5_000);
        assert!(pair.cluster.saved().outputs[FAR].values.len() > lit, "seed {seed}");
        pair.assert_all_given_values_are_saved();
    }
}

/// After the thaw, the controller latches a reading from before it, which its own clock takes for new.
#[test]
fn a_value_that_passes_the_gate_of_a_thawed_machine_is_not_given_out_as_young() {
    assert_no_value_is_given_as_young_after_a_thaw(12, &[60, 700], 1);
}

/// The receipts wait in the driver's cell, and would seem to have been so much slower.
#[test]
fn a_driver_that_samples_once_a_tick_counts_the_whole_of_a_freeze() {
    for sampling_ms in [10, 20] {
        assert_no_value_is_given_as_young_after_a_thaw(24, &[12, 60, 108], sampling_ms);
    }
}

fn assert_no_value_is_given_as_young_after_a_thaw(seeds: u64, freezes: &[u64], sampling_ms: u64) {
    for (seed, &frozen_ms) in (0..seeds).zip(freezes.iter().cycle()) {
        let mut pair = Pair::new(seed, 1, false);
        pair.sampling_ms = sampling_ms;
        pair.make_one_more();
        pair.run(10);
        let first = pair.made() as u64;
        pair.cluster.pause(WRITER, true);
        pair.cluster.run_for(frozen_ms * MILLISECOND).unwrap();
        pair.frozen_ns = frozen_ms * MILLISECOND;
        pair.cluster.thaw(WRITER, pair.frozen_ns);
        pair.run_unscanned(60);
        let later = Vec::from_iter(pair.given.iter().filter(|it| it.0.tick >= first));
        assert!(!later.is_empty());
        for &(saved, now_ms, age_ms) in later {
            // A receipt that is a refresh slower than the quickest hides so much of a freeze.
            let true_ms = now_ms - (saved.bits - 1);
            assert!(
                age_ms.is_none_or(|it| it + 4 >= true_ms),
                "seed {seed}: {age_ms:?} for {true_ms} ms"
            );
        }
    }
}
