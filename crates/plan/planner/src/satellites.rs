//! Finds the *satellites*: thin controllers that talk only to *centres*, as field controllers do to
//! their interlocking.
//!
//! A centre orders, a satellite answers, and the centre reads that answer a tick later. No network
//! is quick enough for that, so the centre [keeps a shadow](crate::shadows) of each answering stage.
//! The shadows need the satellite's sensors, which [travel as one row](crate::forwarding).
//! Two neighbouring centres answer each other in the same way, at the places where they meet. A round trip
//! may also pass two further centres.

use crate::stages::{StageGraph, StageId};
use crate::topology::Adjacency;
use std::collections::{BTreeSet, VecDeque};

/// A centre has at least this many neighbours that have no other.
const FEWEST_SATELLITES: usize = 4;

/// A stage of a satellite or of another centre, on a way from a centre back to it.
pub struct Answer {
    pub centre: u32,
    /// The satellite or the other centre. A centre's answers include its own satellites' stages.
    pub answerer: u32,
    /// A further centre that the round trip passes, and whose stage this may be.
    pub third: Option<u32>,
    pub stage: StageId,
    /// The fewest on such a round trip.
    pub delays: u32,
    pub is_central: bool,
}

/// Those of the same controllers to one centre follow each other.
pub fn answers(homes: &StageGraph) -> Vec<Answer> {
    let controller = |id: StageId| homes.stage(id).controller;
    let hops = homes.pairs().map(|(from, to)| (controller(from), controller(to)));
    let links = Adjacency::from_links(homes.controllers as usize, hops.filter(|(a, b)| a != b));
    let leaves = |it| links.of_controller(it).iter().filter(|&&it| links.links(it) == 1).count();
    let is_centre =
        Vec::from_iter((0..homes.controllers).map(|it| leaves(it) >= FEWEST_SATELLITES));

    let mut own = vec![Vec::new(); homes.controllers as usize];
    homes.ids().for_each(|id| own[controller(id) as usize].push(id));
    let [mut readers, mut sources] = [(); 2].map(|()| vec![Vec::new(); homes.stages.len()]);
    for (channel, to) in homes.channels() {
        readers[channel.from as usize].push((to, channel.delay));
        sources[to as usize].push((channel.from, channel.delay));
    }
    let centres_of = |it| links.of_controller(it).iter().filter(|&&it| is_centre[it as usize]);
    let is_satellite =
        |it: u32| !is_centre[it as usize] && centres_of(it).count() == links.links(it);
    let stages_of = |answerer: u32| {
        let satellites = links.of_controller(answerer).iter().filter(|&&it| is_satellite(it));
        let members = satellites.chain([&answerer]);
        BTreeSet::from_iter(members.flat_map(|&it| &own[it as usize]).copied())
    };
    let ways = [[&sources, &readers], [&readers, &sources]];
    let mut answers = Vec::new();
    for answerer in 0..homes.controllers {
        let is_central = is_centre[answerer as usize];
        if !is_central && !is_satellite(answerer) {
            continue;
        }
        let first = stages_of(answerer);
        for &centre in centres_of(answerer) {
            let is_there = |id| controller(id) == centre;
            // One that the centre does not meet itself may be read by a stage that the centre copies.
            let is_new = |&&it: &&u32| {
                it != centre && (it > answerer || !links.of_controller(centre).contains(&it))
            };
            let thirds = centres_of(answerer).filter(|_| is_central).filter(is_new);
            for third in [None].into_iter().chain(thirds.copied().map(Some)) {
                let stages = Vec::from_iter(&first | &third.map(stages_of).unwrap_or_default());
                let crosses = |a, b| first.contains(&a) != first.contains(&b);
                let [out, back] = ways.map(|[towards, away]| {
                    let direct = least_delays(&stages, ends(&stages, towards, is_there), away);
                    let crossing =
                        least_delays(&stages, steps(&stages, &direct, away, crosses), away);
                    Vec::from_iter(direct.into_iter().zip(crossing))
                });
                let sum = |a: Option<u32>, b: Option<u32>| Some(a? + b?);
                let trips = stages.iter().zip(out).zip(back);
                answers.extend(trips.filter_map(|((&stage, out), back)| {
                    let delays = match third {
                        None => sum(out.0, back.0),
                        Some(_) => sum(out.0, back.1).into_iter().chain(sum(out.1, back.0)).min(),
                    }?;
                    Some(Answer { centre, answerer, third, stage, delays, is_central })
                }));
            }
        }
    }
    answers
}

/// For each stage, its neighbours in one direction, each with the delays between.
type Arcs = [Vec<(StageId, u32)>];

/// The stages that are next to the centre, each with the delays between.
fn ends(
    own: &[StageId],
    towards: &Arcs,
    is_central: impl Fn(StageId) -> bool,
) -> VecDeque<(StageId, u32)> {
    let arcs =
        own.iter().flat_map(|&stage| towards[stage as usize].iter().map(move |it| (stage, it)));
    arcs.filter(|it| is_central(it.1.0)).map(|(stage, arc)| (stage, arc.1)).collect()
}

/// The stages that are one `chosen` arc beyond those that are reached with so many delays.
fn steps(
    own: &[StageId],
    reached: &[Option<u32>],
    away: &Arcs,
    chosen: impl Fn(StageId, StageId) -> bool,
) -> VecDeque<(StageId, u32)> {
    let mut steps = VecDeque::new();
    for (&stage, delays) in own.iter().zip(reached).filter_map(|it| Some((it.0, (*it.1)?))) {
        let arcs = away[stage as usize].iter().filter(|it| chosen(stage, it.0));
        steps.extend(arcs.map(|&(next, more)| (next, delays + more)));
    }
    steps
}

/// For each of these sorted stages, the fewest delays on a way within them that begins at an `open` stage.
fn least_delays(
    own: &[StageId],
    mut open: VecDeque<(StageId, u32)>,
    away: &Arcs,
) -> Vec<Option<u32>> {
    let mut least = vec![None; own.len()];
    while let Some((stage, delays)) = open.pop_front() {
        if let Ok(place) = own.binary_search(&stage)
            && least[place].is_none_or(|known| delays < known)
        {
            least[place] = Some(delays);
            open.extend(away[stage as usize].iter().map(|&(next, more)| (next, delays + more)));
        }
    }
    least
}
