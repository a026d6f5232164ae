//! A deployment on small machines, in virtual time.
//!
//! It is planned and provisioned as `bundle` does it. [`sim`] then runs its controllers, feeders and
//! recorders, and the real media carry their cells. Each machine has a processor that pays for every
//! datagram, and that stands still now and then.

mod budget;
mod field;
mod figures;
mod machines;
mod processor;
mod reactions;
mod stalls;
mod station;
mod stewards;
mod timeline;

pub use budget::print_budget;
pub use field::Field;
pub use figures::{Breakdown, Figures};
pub use machines::Line;
pub use reactions::Reactions;
pub use stalls::{Queue, Stalls};
pub use stewards::Departure;
pub use timeline::Timeline;

use anyhow::Result;
use control::leads::Steward;
use deploy::share::{Job, Share};
use machines::{Machines, Network, Port, Prices};
use node::medium::Panel;
use planner::{Options, Placement};
use port::NodeId;
use processor::{Pauses, Processor};
use protocol::wiring::Wiring;
use provision::{Blueprint, Deployment, Planned};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use sim::{Cluster, Inputs, Setup};
use station::Station;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// What a deployment file does not say about its machines. The network's delays are those of the file.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The share of datagrams that are lost, each way.
    pub loss: f64,
    pub fsync_ms: f64,
    /// How many machines, drawn at random, lose half their time.
    pub bad: usize,
    /// The share of the machines that lose a fifth of it.
    pub crowded: f64,
    /// Whether all machines stand still together in every other second.
    pub stall_together: bool,
    /// Whether machines differ in speed, and processes cost and stall as they do with cold caches. A crowded machine
    /// then loses less of its time, but is also slower.
    pub is_loaded: bool,
}

impl Hardware {
    pub const QUIET: Self = Self {
        loss: 0.0,
        fsync_ms: 1.0,
        bad: 0,
        crowded: 0.0,
        stall_together: false,
        is_loaded: false,
    };
    /// Fitted to runs on rented machines at three sites (journal/small-machine-simulator.md).
    pub const RENTED: Self =
        Self { fsync_ms: 2.0, crowded: 0.05, stall_together: true, ..Self::QUIET };
    /// Fitted to the processes' times and a bare timer's delays, in a later run at three sites.
    pub const LOADED: Self = Self { fsync_ms: 2.0, crowded: 0.2, is_loaded: true, ..Self::QUIET };
}

/// How long the same work takes on a loaded machine, and on one that is crowded too.
const SLOWNESS: [Range<f64>; 2] = [0.7..1.2, 1.2..1.5];

/// A deployment file with standbys, in which each host is a domain of its own.
pub fn one_core_hosts(count: usize, network_ms: f64) -> String {
    let hosts = (0..count).map(|host| format!("[[host]]\nname = 'h{host}'\ncores = 1\n"));
    format!("network_ms = {network_ms:?}\nstandby = true\n{}", String::from_iter(hosts))
}

/// What is to be simulated.
pub struct Trial<'a> {
    /// The texts of the model, the placement and the deployment file.
    pub model: &'a str,
    pub placement: &'a str,
    pub hosts: &'a str,
    pub options: Options,
    pub hardware: Hardware,
    pub seed: u64,
}

impl Trial<'_> {
    pub fn plan(&self) -> Result<(lustre::Model, Planned)> {
        let model = lustre::load_text("model.lus", self.model, None)?;
        let graph = flatten::flatten(&model)?;
        let rows = trace::read_placement(self.placement.as_bytes(), "placement.csv".as_ref())?;
        let placement = Placement::from_rows(&graph, &rows)?;
        let deployment = Deployment::parse(self.hosts, "hosts.toml".as_ref())?;
        let mut options = self.options;
        options.conditions.network_ms = deployment.network_ms();
        let hosts = deployment.hosts_for(&graph, &placement)?;
        let plan = planner::plan_for(&graph, &placement, hosts, &options)?;
        let text = deploy::ModelText::of(&model, Default::default());
        Ok((model, Planned { model: text, graph, placement, options, plan }))
    }
}

pub struct Site {
    pub cluster: Cluster,
    pub model: lustre::Model,
    pub planned: Planned,
    /// For each host, its nodes but for the media.
    pub nodes: Vec<Vec<NodeId>>,
    /// Stewards look only while a [`Field`] runs the site.
    pub departures: Vec<Departure>,
    /// When each leader was replaced that lived, and had not resigned.
    pub depositions_ns: Vec<u64>,
    posts: BTreeMap<usize, stewards::Post>,
    is_on: Vec<bool>,
    machines: Rc<RefCell<Machines>>,
    _memory: tempfile::TempDir,
}

impl Site {
    /// With every machine on, and live inputs. It takes what [`Trial::plan`] gave.
    pub fn new(trial: &Trial, (model, planned): (lustre::Model, Planned)) -> Result<Self> {
        let (options, hosts) = (planned.options, &planned.plan.stages.hosts.hosts);
        let cores = Vec::from_iter(hosts.iter().map(|host| host.cores));
        let shares = Blueprint::new(&planned).shares;

        let memory = tempfile::TempDir::new_in("/dev/shm")?;
        let mut random = SmallRng::seed_from_u64(trial.seed);
        let Hardware { bad, crowded, stall_together, is_loaded, .. } = trial.hardware;
        let busy = bad + (crowded * cores.len() as f64).round() as usize;
        let busy = rand::seq::index::sample(&mut random, cores.len(), busy.min(cores.len()));
        let processor = |(host, mut cores): (usize, f64)| {
            let place = busy.iter().position(|it| it == host);
            if is_loaded {
                cores /= random.random_range(SLOWNESS[usize::from(place.is_some())].clone());
            }
            let pauses = match place {
                Some(place) if place < bad => Pauses::BAD,
                Some(_) if is_loaded => Pauses::LOADED_AND_CROWDED,
                None if is_loaded => Pauses::LOADED,
                Some(_) => Pauses::CROWDED,
                None => Pauses::USUAL,
            };
            Processor::new(
                cores,
                Pauses { are_also_common: stall_together, ..pauses },
                random.random(),
            )
        };
        let processors = cores.into_iter().enumerate().map(processor).collect();
        let (mut stations, mut ports) = (Vec::new(), rustc_hash::FxHashMap::default());
        let load = planner::cost::Load::new(&planned.plan.stages, &options.conditions);
        for (share, member) in members(&shares) {
            let clock = station::clock(&options.conditions, random.random());
            stations.extend(Station::new(share, member, memory.path(), clock));
            if let Some((node, layout)) = member.job.cells() {
                let side = cells::NodeSide::open(&memory.path().join(&member.node.name), layout)?;
                let (host, layout) = (share.host as usize, layout.clone());
                let work_ns = match node {
                    NodeId::Controller(it) | NodeId::Standby(it) => {
                        Some((load.controllers[it as usize].work_us * 1e3) as u64)
                    }
                    _ => None,
                };
                let lamps = station::lamps(member, memory.path()).map(|(path, shape)| {
                    cells::DriverSide::map(&path, &shape.layout())
                        .map(|it| (it, shape.proof_cell()))
                });
                let lamps = lamps.transpose()?;
                let port =
                    Port { host, side, layout, lamps, work_ns, is_admitted: false, synced_ns: 0 };
                ports.insert(node, port);
            }
        }
        stations.iter_mut().try_for_each(Station::start)?;
        let mut posts = BTreeMap::new();
        for (host, share) in shares.iter().enumerate() {
            let own = stations.iter().filter(|it| it.host == host);
            let panels = own.map(|it| Panel::open(&it.config)).collect::<Result<_, _>>()?;
            posts.extend(
                Steward::new(share)
                    .map(|steward| (host, stewards::Post { steward, panels, leaders: [].into() })),
            );
        }
        let network = Network {
            lines: Default::default(),
            hosts: planned.plan.stages.hosts.clone(),
            conditions: options.conditions,
            loss: trial.hardware.loss,
            cut_off: None,
        };
        let prices = if is_loaded { Prices::LOADED } else { Prices::IDLE };
        let machines = Machines::new(processors, stations, ports, network, prices, random.random());
        let machines = Rc::new(RefCell::new(machines));

        let values = random_models::Case::new(trial.seed).inputs(&model.inputs(), 50);
        let setup = Setup {
            conditions: options.conditions,
            inputs: Inputs::Live(values),
            tick_limit: None,
            ..Setup::standard(trial.seed, Vec::new())
        };
        let mut cluster = Cluster::wired(wiring(&shares), setup, Some(machines.clone()));
        cluster.set_fsync((trial.hardware.fsync_ms * 1e6) as u64);
        let nodes_of =
            |share: &Share| share.members.iter().filter_map(|it| Some(it.job.cells()?.0)).collect();
        let nodes = shares.iter().map(nodes_of).collect();
        let is_on = vec![true; shares.len()];
        Ok(Self {
            cluster,
            model,
            planned,
            nodes,
            departures: Vec::new(),
            depositions_ns: Vec::new(),
            posts,
            is_on,
            machines,
            _memory: memory,
        })
    }

    /// From now on, each host is also as late as one of `machines`. The seed chooses which, and from which moment on.
    pub fn replay(&mut self, machines: &[Stalls], seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut order = Vec::from_iter(machines);
        order.shuffle(&mut random);
        for (host, stalls) in order.into_iter().cycle().take(self.nodes.len()).enumerate() {
            self.stall(host, stalls.clone().shifted(&mut random));
        }
    }

    pub fn stall(&mut self, host: usize, stalls: Stalls) {
        self.machines.borrow_mut().processors[host].stalls = stalls;
    }

    /// From now on, for the media's datagrams that go this one way.
    pub fn set_line(&mut self, from: usize, to: usize, line: Line) {
        self.machines.borrow_mut().network.lines.insert((from, to), (line, 0));
    }

    /// From now on, the host's media make one refresh in this time.
    pub fn slow_media(&mut self, host: usize, gap_ns: u64) {
        let stations = &mut self.machines.borrow_mut().stations;
        stations.iter_mut().filter(|it| it.host == host).for_each(|it| it.gap_ns = gap_ns);
    }

    /// For each host, how many datagrams it has sent and received so far.
    pub fn datagrams(&self) -> Vec<u64> {
        self.machines.borrow().processors.iter().map(|it| it.datagrams).collect()
    }

    pub fn longest_stall_ns(&self, host: usize) -> u64 {
        self.machines.borrow().processors[host].longest_stall_ns
    }

    /// Parts one domain from all others, or with `None` heals the network.
    pub fn cut_off(&mut self, domain: Option<u32>) {
        let network = &mut self.machines.borrow_mut().network;
        network.cut_off = domain;
        self.cluster.mend_cuts();
        let recorders = self.nodes.iter().enumerate().flat_map(|(host, nodes)| {
            let own = nodes.iter().filter(|it| matches!(it, NodeId::Recorder { .. }));
            own.map(move |&node| (host, node))
        });
        for (from, sender) in recorders.clone() {
            let beyond = recorders.clone().filter(|&(to, _)| network.is_cut(from, to));
            beyond.for_each(|(_, receiver)| self.cluster.cut(sender, receiver));
        }
    }

    pub fn power_off(&mut self, host: usize) {
        self.is_on[host] = false;
        self.nodes[host].iter().for_each(|&node| self.cluster.kill(node));
        let stations = &mut self.machines.borrow_mut().stations;
        stations.iter_mut().filter(|it| it.host == host).for_each(Station::stop);
    }

    pub fn power_on(&mut self, host: usize) -> Result<()> {
        self.is_on[host] = true;
        self.nodes[host].iter().for_each(|&node| self.cluster.start(node));
        let stations = &mut self.machines.borrow_mut().stations;
        Ok(stations.iter_mut().filter(|it| it.host == host).try_for_each(Station::start)?)
    }
}

fn members(shares: &[Share]) -> impl Iterator<Item = (&Share, &deploy::share::Member)> {
    shares.iter().flat_map(|share| share.members.iter().map(move |member| (share, member)))
}

/// Gathers what provisioning has shared out.
fn wiring(shares: &[Share]) -> Wiring {
    let jobs = members(shares).filter_map(|(_, it)| Some((it.job.cells()?.0, &it.job)));
    let (mut controllers, mut standbys, mut recorders, mut feeders) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for (node, job) in BTreeMap::from_iter(jobs) {
        match job.clone() {
            Job::Controller { image, .. } if node.is_standby() => standbys.push(image),
            Job::Controller { image, .. } => controllers.push(image),
            Job::Recorder { image, .. } => recorders.push(image),
            Job::Feeder { image, .. } => feeders.push(image),
            Job::Medium { .. } => {}
        }
    }
    Wiring { controllers, standbys, recorders, feeders }
}
