//! Lets a large core exchange one cell each way with a whole host, in place of one with each controller.
//!
//! One controller of that host is its *gatherer*. It has three [concentrators](super::concentrators): for the
//! host's sensors, for the core's answers, and for the rows that tethers compare. It has a home in the core's SCC,
//! so no stream comes to depend on a further controller (journal/gatherers.md).

use super::concentrators;
use super::layout::Layout;
use crate::stages::{Channel, Role, StageGraph, StageId};
use std::collections::{BTreeMap, BTreeSet};

/// A gatherer adds a hop each way. A core with fewer members on other hosts can afford a cell for each.
const MANY_MEMBERS: usize = 32;
/// On one host.
const FEWEST_MEMBERS: usize = 3;
/// A controller that reads more of a core's stages is a hub, whose rows would make its whole host's older.
const MOST_ROWS: usize = 32;

/// A core's controller and SCC, and another host.
type Pair = (u32, usize, u32);

/// The homes on one host that one core copies, each with its shadow.
pub struct Gatherers(BTreeMap<Pair, (u32, Vec<(StageId, StageId)>)>);

impl Gatherers {
    pub fn new(stages: &StageGraph, layout: &Layout) -> Self {
        let mut tethers = BTreeMap::<Pair, Vec<_>>::new();
        for (tether, shadow) in stages.channels().filter(|it| it.0.role == Role::Tether) {
            let pair = pair(stages, layout, shadow, tether.from);
            if pair.2 != stages.hosts.of_controller[pair.0 as usize]
                && layout.cyclic_inputs(tether.from).next().is_some()
            {
                tethers.entry(pair).or_default().push((tether.from, shadow));
            }
        }
        let members = |tethers: &[(StageId, StageId)]| {
            BTreeSet::from_iter(tethers.iter().map(|it| layout.home_of(it.0)))
        };
        tethers.retain(|_, it| members(it).len() >= FEWEST_MEMBERS);
        let mut sizes = BTreeMap::<u32, usize>::new();
        tethers
            .iter()
            .for_each(|(pair, it)| *sizes.entry(pair.0).or_default() += members(it).len());
        tethers.retain(|pair, _| sizes[&pair.0] > MANY_MEMBERS);
        let with_gatherer = |(pair, tethers): (Pair, Vec<_>)| {
            let plain = |it: &u32| (sizes.contains_key(it), layout.ranks[*it as usize]);
            let gatherer = members(&tethers).into_iter().min_by_key(plain).expect("it has members");
            (pair, (gatherer, tethers))
        };
        Self(tethers.into_iter().map(with_gatherer).collect())
    }

    pub fn gather_sensors(&self, stages: &mut StageGraph, layout: &Layout) {
        let reads = self.reads(stages, |from, to| {
            let is_copy = stages.is_shadow(to) && !stages.stage(to).is_repeater;
            (stages.is_sensor(from) && is_copy).then(|| pair(stages, layout, to, from))
        });
        for (pair, reads) in reads {
            let (gatherer, tethers) = &self.0[&pair];
            let members = reads.values().flatten().copied().collect();
            let concentrator = stages.add_concentrator(tethers[0].0, *gatherer, &members);
            let readers = reads.into_keys().collect();
            concentrators::rewire(stages, &members, &readers, concentrator);
        }
    }

    pub fn scatter_answers(&self, stages: &mut StageGraph, layout: &Layout) {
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
                let (gatherer, tethers) = &self.0[&pair];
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
        for (gatherer, tethers) in self.0.values() {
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
        for to in stages.ids().filter(|_| !self.0.is_empty()) {
            for race in stages.races(to) {
                if let &[Channel { from, role: Role::Data, .. }] = race
                    && let Some(pair) = pair_of(from, to).filter(|it| self.0.contains_key(it))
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
