//! A track with drivers, over which tests send trains.

use planner::{Conditions, Options, Placement};
use port::NodeId;
use protocol::field::Declared;
use sim::{Cluster, Column, Driver, Inputs, MILLISECOND, Setup};

pub const HOME: NodeId = NodeId::Controller(0);
pub const STANDBY: NodeId = NodeId::Standby(0);
pub const READERS: [NodeId; 2] = [NodeId::Controller(1), NodeId::Standby(1)];
pub const OCCUPIED: u64 = 1;
pub const FIELD: Declared = Declared {
    is_field: true,
    safe: Some(OCCUPIED),
    valid: None,
    continues: false,
    link_limit: None,
    trunk: None,
};
/// Trains pass the first input, and never the second. Controller 1 reads both.
const MODEL: &str = "node main(busy, quiet: bool) returns (x: bool); let x = busy or quiet; tel";

pub fn recorder(seat: u8) -> NodeId {
    NodeId::Recorder { zone: 0, seat }
}

/// One controller's sensors, with a driver on the machine of each instance.
pub struct Track {
    pub cluster: Cluster,
    /// The home's, and the standby's. None while it does not scan.
    pub drivers: [Option<Driver>; 2],
    pub is_occupied: bool,
}

impl Track {
    pub fn new(seed: u64, has_standby: bool, network_ms: f64) -> Self {
        Self::of(MODEL, seed, has_standby, network_ms)
    }

    /// Trains pass every 32nd input of this model. Its last block is on controller 1.
    pub fn of(model: &str, seed: u64, has_standby: bool, network_ms: f64) -> Self {
        Self::declared(model, seed, has_standby, network_ms, |_| FIELD)
    }

    pub fn declared(
        model: &str,
        seed: u64,
        has_standby: bool,
        network_ms: f64,
        declared: impl Fn(u32) -> Declared,
    ) -> Self {
        let graph = flatten::flatten(&lustre::load_text("m.lus", model, None).unwrap()).unwrap();
        let conditions = Conditions { network_ms, ..Conditions::default() };
        let options = Options { conditions, ..Options::default() };
        let places = (1..=graph.blocks.len()).map(|it| (it == graph.blocks.len()).into());
        let plan = planner::plan(&graph, &Placement::numbered(2, places.collect()), &options);
        let inputs = Inputs::Live(vec![vec![0; graph.inputs.len()]]);
        let setup = Setup { inputs, conditions, tick_limit: None, ..Setup::standard(seed, vec![]) };
        let mut cluster = Cluster::with_standbys(plan.unwrap().programs, setup, has_standby);
        cluster.declare(declared);
        let standbys = has_standby.then(|| cluster.driver(STANDBY, 0));
        let drivers = [Some(cluster.driver(HOME, 0)), standbys];
        let mut track = Self { cluster, drivers, is_occupied: false };
        track.run(2_000 + seed % 20);
        assert!(track.leads(HOME));
        track
    }

    /// The drivers scan every 10 ms.
    pub fn run(&mut self, ms: u64) {
        for done in (0..ms).step_by(10) {
            for driver in self.drivers.iter_mut().flatten() {
                let reading = |input| Some((input % 32 == 0 && self.is_occupied).into());
                driver.scan(self.cluster.now_ns(), reading);
            }
            self.cluster.run_for((ms - done).min(10) * MILLISECOND).unwrap();
        }
    }

    pub fn train(&mut self, ms: u64) {
        self.is_occupied = true;
        self.run(ms);
        self.is_occupied = false;
    }

    pub fn restart(&mut self, node: NodeId) {
        self.cluster.kill(node);
        self.cluster.start(node);
    }

    pub fn leads(&self, instance: NodeId) -> bool {
        self.cluster.health_of(instance).is_some_and(|it| it.summary.running)
    }

    pub fn input(&self, number: usize) -> &Column {
        &self.cluster.saved().inputs[number]
    }

    /// How many times each input has gone occupied in the log, once that has moved on.
    pub fn trains(&mut self) -> [usize; 2] {
        let before = self.input(0).values.len();
        self.run(2_000);
        assert!(self.input(0).values.len() > before + 20, "it stands still");
        [0, 1].map(|input| self.arrivals(input))
    }

    pub fn arrivals(&self, input: usize) -> usize {
        self.input(input).values.chunk_by(|a, b| a == b).filter(|run| run[0] == OCCUPIED).count()
    }
}
