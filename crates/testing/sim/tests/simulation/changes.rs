//! What a change of plan costs, and what it keeps apart. `seeds.rs` makes changes under all faults.

use flatten::Begins;
use planner::{Options, Placement};
use port::NodeId;
use protocol::field::Declared;
use sim::{Cluster, Driver, Inputs, MILLISECOND, SECOND, Setup, check};

/// A chain of three controllers, each in a zone of its own.
const MODEL: &str = "node main(x: bool) returns (a, b, c: int);
let a = (0 -> pre a) + (if x then 2 else 1); b = a + 1; c = (0 -> pre c) + b; tel";
const NOTICE: u64 = 10;

struct Railway {
    model: lustre::Model,
    cluster: Cluster,
    /// The home's and any standby's. They scan every 10 ms.
    drivers: Vec<Driver>,
}

impl Railway {
    fn new(seed: u64, has_standbys: bool) -> Self {
        let model = lustre::load_text("chain.lus", MODEL, None).unwrap();
        let graph = flatten::flatten_from(&model, &[Begins::Carried; 4]).unwrap();
        let options = Options { shadows: false, ..Options::default() };
        let plan = planner::plan(&graph, &Placement::numbered(3, vec![0, 0, 1, 2]), &options);
        let (inputs, standard) = (Inputs::Live(vec![vec![0]]), Setup::standard(seed, Vec::new()));
        let setup = Setup { inputs, tick_limit: None, controllers_per_zone: 1, ..standard };
        let mut cluster = Cluster::with_standbys(plan.unwrap().programs, setup, has_standbys);
        cluster.allow_changes(&model);
        cluster.declare(|_| Declared { is_field: true, safe: Some(1), ..Declared::default() });
        let instances =
            [NodeId::Controller(0)].into_iter().chain(has_standbys.then_some(NodeId::Standby(0)));
        let drivers = instances.map(|it| cluster.driver(it, 0)).collect();
        let mut railway = Self { model, cluster, drivers };
        railway.run(2_000);
        railway
    }

    fn run(&mut self, ms: u64) {
        self.read(0, ms);
    }

    fn read(&mut self, bits: u64, ms: u64) {
        for _ in 0..ms / 10 {
            self.drivers.iter_mut().for_each(|it| it.scan(self.cluster.now_ns(), |_| Some(bits)));
            self.cluster.run_for(10 * MILLISECOND).unwrap();
        }
    }

    fn decide(&mut self) {
        self.cluster.begin_change(NOTICE);
        self.await_decision();
    }

    /// Returns as soon as the first host has heard of it.
    fn await_decision(&mut self) {
        let (made, until_ns) = (self.cluster.changes_made(), self.cluster.now_ns() + 2 * SECOND);
        while self.cluster.changes_made() == made {
            assert!(self.cluster.now_ns() < until_ns);
            self.run(10);
        }
    }

    fn saved(&self, output: usize) -> usize {
        self.cluster.saved().outputs[output].values.len()
    }
}

#[test]
fn a_change_substitutes_nothing_whichever_node_dies_as_it_is_decided() {
    let victims = [
        NodeId::Controller(0),
        NodeId::Standby(0),
        NodeId::Controller(1),
        NodeId::Recorder { zone: 0, seat: 1 },
    ];
    for (seed, victim) in (0..40).zip(victims.into_iter().cycle()) {
        let mut railway = Railway::new(seed, true);
        railway.decide();
        let tick = railway.saved(2);
        railway.run(seed % 5 * 10);
        railway.cluster.kill(victim);
        railway.run(1_500);
        assert!(railway.saved(2) > tick + 40, "seed {seed}");
        assert_eq!(railway.cluster.saved().inputs[0].substitutes, [0; 0], "seed {seed}");
        check::equals_reference(&railway.cluster, &railway.model).unwrap();
    }
}

#[test]
fn upstream_runs_its_lead_although_its_reader_has_not_been_heard_since_the_change() {
    let mut railway = Railway::new(1, false);
    railway.decide();
    let tick = railway.saved(0);
    railway.cluster.kill(NodeId::Controller(1));
    railway.run(2_000);
    assert!(
        railway.saved(0) >= tick + Options::default().ride as usize && railway.saved(1) == tick
    );
}

#[test]
fn a_zone_that_is_put_back_from_before_a_change_never_serves_again() {
    for zone in 0..3 {
        let mut railway = Railway::new(zone.into(), false);
        let backup = railway.cluster.back_up(zone);
        railway.decide();
        railway.run(1_000);
        let (nodes, cluster) = (railway.cluster.nodes_of(zone), &mut railway.cluster);
        cluster.restore(zone, backup);
        for &node in &nodes {
            cluster.forget_changes(node);
            cluster.start(node);
        }
        for _ in 0..100 {
            railway.run(50);
            assert_eq!(railway.cluster.era(zone), None);
        }
    }
}

#[test]
fn a_home_that_gets_the_lead_with_a_new_log_repeats_no_train_of_the_old_one() {
    for seed in 0..24 {
        let (mut railway, home) = (Railway::new(seed, true), NodeId::Controller(0));
        // The home leads the new log first only if it dies after the plan has been staged.
        let is_staged_first = seed >= 12;
        if is_staged_first {
            railway.cluster.begin_change(100);
            railway.run(200);
        }
        railway.cluster.kill(home);
        railway.run(1_000);
        railway.read(1, 100);
        railway.run(100);
        if !is_staged_first {
            railway.cluster.begin_change(NOTICE);
        }
        railway.await_decision();
        railway.cluster.start(home);
        railway.run(3_000);
        let ticks = &railway.cluster.saved().inputs[0].values;
        assert_eq!(ticks.windows(2).filter(|it| it[0] < it[1]).count(), 1, "seed {seed}");
        assert!(ticks.len() > 250, "seed {seed}: it stands still at {}", ticks.len());
    }
}

#[test]
fn a_new_plan_waits_for_no_home_that_was_dead_before_the_change() {
    for seed in 0..12 {
        let mut railway = Railway::new(seed, true);
        railway.cluster.kill(NodeId::Controller(seed as u32 % 3));
        railway.run(1_000);
        railway.decide();
        let tick = railway.saved(2);
        railway.run(200);
        assert!(railway.saved(2) > tick, "seed {seed}");
        railway.run(1_000);
        assert_eq!(railway.cluster.saved().inputs[0].substitutes, [0; 0], "seed {seed}");
        check::equals_reference(&railway.cluster, &railway.model).unwrap();
    }
}
