//! Lets a large core exchange one cell each way with a host or a few, in place of one with each controller.
//!
//! One of those controllers is their *gatherer*. It has three [concentrators](super::concentrators): for their
//! sensors, for the core's answers, and for the rows that tethers compare. It has a home in the core's SCC,
//! so no stream comes to depend on a further controller (journal/gatherers.md).

use super::concentrators;
use super::layout::Layout;
use crate::stages::{Channel, Role, StageGraph, StageId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A gatherer adds a hop each way. A core with fewer members on other hosts can afford a cell for each.
const MANY_MEMBERS: usize = 32;
/// For one gatherer.
const FEWEST_MEMBERS: usize = 3;
/// A controller that reads more of a core's stages is a hub, whose rows would make its whole host's older.
const MOST_ROWS: usize = 32;

/// The share of its host's datagrams that a core may spend on gatherers, at one each way in a tick.
const GATHERERS_SHARE: f64 = 0.45;
/// Beyond that share, up to this many hosts of one domain have one gatherer. Their members reach it in one hop, as they
/// would reach their own host's.
const MOST_HOSTS: usize = 3;

/// A core's controller and SCC, and another host.
type Pair = (u32, usize, u32);
/// Homes that a core copies, each with its shadow.
type Tethers = Vec<(StageId, StageId)>;

pub struct Gatherers {
    /// Each one's controller and what it gathers, by the pair with its host.
    all: BTreeMap<Pair, (u32, Tethers)>,
    /// For each pair that a gatherer serves, the key in `all`.
    served: BTreeMap<Pair, Pair>,
}

impl Gatherers {
    pub fn new(stages: &StageGraph, layout: &Layout) -> Self {
        let mut tethers = BTreeMap::<Pair, Tethers>::new();
        for (tether, shadow) in stages.channels().filter(|it| it.0.role == Role::Tether) {
            let pair = pair(stages, layout, shadow, tether.from);
            if pair.2 != stages.hosts.of_controller[pair.0 as usize]
                && layout.cyclic_inputs(tether.from).next().is_some()
            {
                tethers.entry(pair).or_default().push((tether.from, shadow));
            }
        }
        let host_of = |controller: u32| stages.hosts.of_controller[controller as usize];
        let domain = |pair: &Pair| stages.hosts.hosts[pair.2 as usize].domain;
        let members = |pairs: &[Pair]| {
            BTreeSet::from_iter(
                pairs.iter().flat_map(|it| &tethers[it]).map(|it| layout.home_of(it.0)),
            )
        };
        let mut pairs = Vec::from_iter(tethers.keys().copied());
        pairs.sort_by_key(|it| (it.0, it.1, domain(it)));
        let cores = pairs.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
        let cores = Vec::from_iter(cores.filter(|it| members(it).len() > MANY_MEMBERS));

        // A core or a hub keeps its host busier than any number of gatherers would.
        let mut burdens = vec![(false, 0); stages.hosts.hosts.len()];
        let hubs = (0..stages.controllers).filter(|&it| layout.ranks[it as usize] > MOST_ROWS);
        hubs.chain(cores.iter().map(|it| it[0].0))
            .for_each(|it| burdens[host_of(it) as usize].0 = true);
        let (mut all, mut served) = (BTreeMap::new(), BTreeMap::new());
        for pairs in &cores {
            let budget = stages.hosts.hosts[host_of(pairs[0].0) as usize].datagram_budget();
            let affordable = GATHERERS_SHARE * budget / (2.0 * trace::TICK_HZ);
            let size = ((pairs.len() as f64 / affordable).ceil() as usize).clamp(1, MOST_HOSTS);
            let groups =
                pairs.chunk_by(|a, b| domain(a) == domain(b)).flat_map(|it| it.chunks(size));
            for group in groups.filter(|it| members(it).len() >= FEWEST_MEMBERS) {
                let burden = |&it: &u32| {
                    let is_core = cores.iter().any(|pairs| pairs[0].0 == it);
                    let beside = tethers[&(group[0].0, group[0].1, host_of(it))].len();
                    (
                        is_core,
                        layout.ranks[it as usize],
                        burdens[host_of(it) as usize],
                        Reverse(beside),
                    )
                };
                let gatherer =
                    members(group).into_iter().min_by_key(burden).expect("it has members");
                burdens[host_of(gatherer) as usize].1 += 1;
                let own = (group[0].0, group[0].1, host_of(gatherer));
                all.insert(
                    own,
                    (gatherer, group.iter().flat_map(|it| &tethers[it]).copied().collect()),
                );
                served.extend(group.iter().map(|&it| (it, own)));
            }
        }
        Self { all, served }
    }

    pub fn gather_sensors(&self, stages: &mut StageGraph, layout: &Layout) {
        let reads = self.reads(stages, |from, to| {
            let is_copy = stages.is_shadow(to) && !stages.stage(to).is_repeater;
            (stages.is_sensor(from) && is_copy).then(|| pair(stages, layout, to, from))
        });
        for (pair, reads) in reads {
            let (gatherer, tethers) = &self.all[&pair];
            let members = reads.values().flatten().copied().collect();
            let concentrator = stages.add_concentrator(tethers[0].0, *gatherer, &members);
            let readers = reads.into_keys().collect();
            concentrators::rewire(stages, &members, &readers, concentrator);
        }
    }

    pub fn scatter_answers(&self, stages: &mut StageGraph, layout: &Layout) {
        if std::env::var("NO_SCATTER").is_ok() { return; }
        let feeds_a_hop = stages.feeds_a_hop();
        let reads = self.reads(stages, |from, to| {
            let is_plain = !stages.stage(from).is_repeater && !stages.is_sensor(from);
            (is_plain && !feeds_a_hop[to as usize]).then(|| pair(stages, layout, from, to))
        });
        for (pair, reads) in reads {
            let mut by_controller = BTreeMap::<u32, [BTreeSet<StageId>; 2]>::new();
            for (reader, read) in reads {
                let [members, readers] =
                    by_controller.entry(stages.stage(reader).controller).or_default();
                members.extend(read);
                readers.insert(reader);
            }
            by_controller.retain(|_, it| it[0].len() <= MOST_ROWS);
            let members =
                BTreeSet::from_iter(by_controller.values().flat_map(|it| &it[0]).copied());
            if by_controller.len() >= FEWEST_MEMBERS {
                let (gatherer, tethers) = &self.all[&pair];
                let [near, far] = [pair.0, *gatherer]
                    .map(|it| stages.add_concentrator(tethers[0].0, it, &members));
                concentrators::rewire(stages, &members, &[far].into(), near);
                by_controller
                    .values()
                    .for_each(|[read, readers]| concentrators::rewire(stages, read, readers, far));
            }
        }
    }

    /// Afterwards every home feeds a hop.
    pub fn gather_tethers(&self, stages: &mut StageGraph) {
        for (gatherer, tethers) in self.all.values() {
            let homes = tethers.iter().map(|it| it.0).collect();
            let from = stages.add_concentrator(tethers[0].0, *gatherer, &homes);
            let (values, bytes) = concentrators::size(stages, &homes);
            for &(_, shadow) in tethers {
                let inputs = stages.stages[shadow as usize].inputs.iter_mut();
                inputs
                    .filter(|it| it.role == Role::Tether)
                    .for_each(|it| *it = Channel { from, values, bytes, ..*it });
            }
        }
    }

    /// For each pair with a gatherer, each reader and what it reads, if that is in no race.
    fn reads(
        &self,
        stages: &StageGraph,
        pair_of: impl Fn(StageId, StageId) -> Option<Pair>,
    ) -> BTreeMap<Pair, BTreeMap<StageId, Vec<StageId>>> {
        let mut reads = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for to in stages.ids().filter(|_| !self.all.is_empty()) {
            for race in stages.races(to) {
                if let &[Channel { from, role: Role::Data, .. }] = race
                    && let Some(pair) =
                        pair_of(from, to).and_then(|it| self.served.get(&it).copied())
                {
                    reads.entry(pair).or_default().entry(to).or_default().push(from);
                }
            }
        }
        reads
    }
}

fn pair(stages: &StageGraph, layout: &Layout, in_core: StageId, on_host: StageId) -> Pair {
    let (core, other) = (stages.stage(in_core), stages.stage(on_host).controller);
    (core.controller, layout.scc_of[core.home as usize], stages.hosts.of_controller[other as usize])
}
