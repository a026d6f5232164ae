//! A generated railway with standbys, on hosts that die whole.

use planner::{Options, Placement};
use port::NodeId;
use railway::{Kind, Railway};
use sim::{Cluster, Inputs, MILLISECOND, SECOND, Setup, Violation, check};

/// Each host has a zone's homes, one of its recorders, and the standbys of the zone before.
pub struct Hosts {
    pub cluster: Cluster,
    model: lustre::Model,
    size: u32,
    pub count: u32,
}

impl Hosts {
    /// On sensors that change at every reading.
    pub fn new(kind: Kind, controllers: usize, size: usize, options: &Options, seed: u64) -> Self {
        let railway = Railway::new(kind, controllers, seed).unwrap();
        let model = lustre::load_text("model.lus", &railway.model(), None).unwrap();
        let graph = flatten::flatten(&model).unwrap();
        let rows = trace::read_placement(railway.placement().as_bytes(), "placement.csv".as_ref());
        let placement = Placement::from_rows(&graph, &rows.unwrap()).unwrap();
        let plan = planner::plan(&graph, &placement, options).unwrap();
        let setup = Setup {
            conditions: options.conditions,
            inputs: Inputs::Live(random_models::Case::new(seed).inputs(&model.inputs(), 50)),
            tick_limit: None,
            controllers_per_zone: size,
            ..Setup::standard(seed, Vec::new())
        };
        let mut cluster = Cluster::with_standbys(plan.programs, setup, true);
        cluster.run_to(100, 60 * SECOND).unwrap();
        Self { cluster, model, size: size as u32, count: controllers.div_ceil(size) as u32 }
    }

    pub fn nodes(&self, host: u32) -> Vec<NodeId> {
        let before = (host + self.count - 1) % self.count;
        let is_there = |node: &NodeId| match *node {
            NodeId::Controller(number) => number / self.size == host,
            NodeId::Standby(number) => number / self.size == before,
            NodeId::Recorder { zone, seat } => (zone + u32::from(seat)) % self.count == host,
            NodeId::Feeder(number) => [host, self.count + before].contains(&number),
        };
        self.cluster.nodes().into_iter().filter(is_there).collect()
    }

    /// The longest gap in any stream in the second after `event`, in milliseconds.
    pub fn gap_after(&mut self, event: impl FnOnce(&mut Self)) -> Result<u64, Violation> {
        let from_ns = self.cluster.now_ns();
        event(self);
        self.cluster.run_for(SECOND)?;
        self.cluster.run_on(1, 10 * SECOND)?;
        let gaps = self.cluster.saved().outputs.iter().map(|it| it.longest_gap_ns(from_ns));
        Ok(gaps.max().unwrap_or(0) / MILLISECOND)
    }

    pub fn kill(&mut self, host: u32) {
        for node in self.nodes(host) {
            self.cluster.kill(node);
            self.cluster.wipe_port(node);
        }
    }

    pub fn start(&mut self, host: u32) {
        self.nodes(host).into_iter().for_each(|node| self.cluster.start(node));
    }

    /// Has the standbys of a host's controllers hand them back.
    pub fn fail_back(&mut self, host: u32) {
        let nodes = self.nodes((host + 1) % self.count);
        nodes.into_iter().filter(|it| it.is_standby()).for_each(|it| self.cluster.resign(it));
    }

    pub fn check(&self) -> Result<(), Violation> {
        check::equals_reference(&self.cluster, &self.model)?;
        check::keeps_pace(&self.cluster)
    }
}
