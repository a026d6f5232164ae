//! Finds the *satellites*: thin controllers that talk only to *centres*, as field controllers do to
//! their interlocking.
//!
//! A centre orders, a satellite answers, and the centre reads that answer a tick later. No network
//! is quick enough for that, so the centre [keeps a shadow](crate::shadows) of each answering stage.
//! The shadows need the satellite's sensors, which [travel as one row](crate::forwarding).
//! Two neighbouring centres answer each other in the same way, at the places where they meet.

use crate::stages::{StageGraph, StageId};
use crate::topology::Adjacency;
use std::collections::VecDeque;

/// A centre has at least this many neighbours that have no other.
const FEWEST_SATELLITES: usize = 4;

/// A stage of a satellite or of another centre, on a way from a centre back to it.
pub struct Answer {
    pub centre: u32,
    /// The satellite or the other centre. A centre's answers include its own satellites' stages.
    pub answerer: u32,
    pub stage: StageId,
    /// The fewest on such a round trip.
    pub delays: u32,
    pub is_central: bool,
}

/// Those of one controller to one centre follow each other.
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
    let mut answers = Vec::new();
    for answerer in 0..homes.controllers {
        let is_central = is_centre[answerer as usize];
        if !is_central && !is_satellite(answerer) {
            continue;
        }
        let satellites = links.of_controller(answerer).iter().filter(|&&it| is_satellite(it));
        let members = satellites.chain([&answerer]);
        let mut stages = Vec::from_iter(members.flat_map(|&it| &own[it as usize]).copied());
        stages.sort_unstable();
        for &centre in centres_of(answerer) {
            let is_there = |id| controller(id) == centre;
            let out = least_delays(&stages, &sources, &readers, is_there);
            let back = least_delays(&stages, &readers, &sources, is_there);
            let trips = stages.iter().zip(out).zip(back);
            answers.extend(trips.filter_map(|((&stage, out), back)| {
                Some(Answer { centre, answerer, stage, delays: out? + back?, is_central })
            }));
        }
    }
    answers
}

/// For each of a controller's sorted stages, the fewest delays between it and the centre.
fn least_delays(
    own: &[StageId],
    towards: &[Vec<(StageId, u32)>],
    away: &[Vec<(StageId, u32)>],
    is_central: impl Fn(StageId) -> bool,
) -> Vec<Option<u32>> {
    let mut open = VecDeque::new();
    for &stage in own {
        let ends = towards[stage as usize].iter().filter(|it| is_central(it.0));
        open.extend(ends.map(|&(_, delay)| (stage, delay)));
    }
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
