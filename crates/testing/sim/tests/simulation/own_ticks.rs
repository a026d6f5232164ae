//! Changes at which each region has its own tick, while nodes and the coordinator die.

use flatten::Begins;
use planner::{Options, Placement};
use port::NodeId;
use protocol::field::Declared;
use rand::prelude::*;
use rayon::prelude::*;
use sim::{Cluster, Driver, Inputs, MILLISECOND, Setup, check};

/// Each of two controllers has a part of all three regions, so its hold must tell those apart.
const MODEL: &str =
    "node station(x: bool) returns (a: int); let a = (0 -> pre a) + (if x then 2 else 1); tel
node main(x, y, z: bool) returns (a, b, c, d, e, f: int);
let a = station(x); b = station(y); c = station(z);
d = (0 -> pre d) + a; e = (0 -> pre e) + b; f = (0 -> pre f) + c; tel";
const NOTICE: u64 = 10;
const LEAD: usize = 100;

struct Stations {
    model: lustre::Model,
    cluster: Cluster,
    /// By input.
    drivers: [[Driver; 2]; 3],
    random: StdRng,
}

impl Stations {
    /// Each region is about [`LEAD`] ticks ahead of the next.
    fn apart(seed: u64) -> Self {
        let model = lustre::load_text("stations.lus", MODEL, None).unwrap();
        let graph = flatten::flatten_from(&model, &[Begins::Carried; 12]).unwrap();
        let options = Options { shadows: false, ..Options::default() };
        let placement = Placement::numbered(3, vec![0, 1, 2, 0, 0, 0, 1, 1, 1]);
        let plan = planner::plan(&graph, &placement, &options).unwrap();
        let (inputs, standard) =
            (Inputs::Live(vec![vec![0; 3]]), Setup::standard(seed, Vec::new()));
        let setup = Setup { inputs, tick_limit: None, controllers_per_zone: 1, ..standard };
        let mut cluster = Cluster::with_standbys(plan.programs, setup, true);
        cluster.allow_changes(&model);
        cluster.allow_own_ticks();
        cluster.declare(|_| Declared { is_field: true, ..Declared::default() });
        let pair =
            |it| [NodeId::Controller(it), NodeId::Standby(it)].map(|it| cluster.driver(it, 0));
        let drivers = [0, 1, 2].map(pair);
        let mut stations = Self { model, cluster, drivers, random: StdRng::seed_from_u64(seed) };
        (1..=3).for_each(|inputs| stations.run(inputs, 20 * LEAD as u64));
        stations
    }

    /// Only the first so many inputs have readings.
    fn run(&mut self, inputs: usize, ms: u64) {
        for _ in 0..ms / 10 {
            for pair in &mut self.drivers[..inputs] {
                let bits = self.random.random_range(0..2);
                pair.iter_mut().for_each(|it| it.scan(self.cluster.now_ns(), |_| Some(bits)));
            }
            self.cluster.run_for(10 * MILLISECOND).unwrap();
        }
    }

    fn ends(&self) -> [usize; 3] {
        [3, 4, 5].map(|output| self.cluster.saved().outputs[output].values.len())
    }

    /// The fault comes in the hold, at the decision or just after the switch.
    fn change_amid_a_fault(&mut self) {
        self.cluster.begin_change(NOTICE);
        let [before, lasts] = [600, 1_500].map(|most| self.random.random_range(0..most));
        let victim = *self.cluster.nodes().choose(&mut self.random).unwrap();
        self.run(3, before);
        if self.random.random_bool(0.3) {
            self.cluster.kill_coordinator();
        }
        self.cluster.kill(victim);
        self.run(3, lasts);
        self.cluster.start(victim);
        self.run(3, 8_000);
    }
}

#[test]
fn regions_keep_their_leads_and_their_values_through_changes_that_faults_cut_short() {
    (0..40).into_par_iter().for_each(|seed| {
        let mut stations = Stations::apart(seed);
        (0..3).for_each(|_| stations.change_amid_a_fault());
        let (made, before) = (stations.cluster.changes_made(), stations.ends());
        stations.cluster.begin_change(NOTICE);
        stations.run(3, 1_500);
        let ends = stations.ends();
        assert_eq!(stations.cluster.changes_made(), made + 1, "seed {seed}");
        assert!(
            ends.iter().zip(before).all(|it| *it.0 > it.1 + 40),
            "seed {seed}: {before:?}, {ends:?}"
        );
        assert!(ends.windows(2).all(|it| it[0] > it[1] + LEAD / 2), "seed {seed}: {ends:?}");
        check::equals_reference(&stations.cluster, &stations.model).unwrap();
    });
}
