//! Gives each centre its [satellites'](crate::satellites) answers. This takes no trial: a round trip with
//! few delays is always too slow for some of a centre's satellites. Of two centres that answer each
//! other, one copies the other's answers, which takes both hops out of their short cycles. Of three, one copies the
//! short cycles that pass both of the others.

use super::layout::{Copies, Layout};
use super::{Choice, halos};
use crate::satellites::{self, Answer};
use crate::stages::{StageGraph, StageId};
use crate::{Conditions, Options, windows};
use rustc_hash::FxHashSet;
use trace::TICK_MS;

/// A centre may compute for most of a tick before its rows leave. A round trip between two centres needs a
/// further delay for each (journal/country-on-real-machines.md).
const COMPUTING_DELAYS: u32 = 2;

/// The answers of one or two other controllers that a centre is to copy.
pub struct Claim {
    centre: u32,
    home: u32,
    third: Option<u32>,
    stages: Vec<StageId>,
    is_of_satellite: bool,
}

/// The shortest trips and then the cheapest come first, in case a centre cannot afford all.
pub fn claims(homes: &StageGraph, conditions: &Conditions) -> Vec<Claim> {
    let ends = |it: &Answer| (it.centre, it.answerer, it.third);
    let claim = |answers: &[Answer]| {
        let (centre, home, third) = ends(&answers[0]);
        let for_two = |ends: [u32; 2]| {
            let [a, b] = ends.map(|it| homes.topology.segment_of[it as usize]);
            halos::delays_for_round_trip(homes.network_between(a, b, conditions), conditions)
                + if answers[0].is_central { COMPUTING_DELAYS } else { 0 }
        };
        // Each hop needs half of what a round trip over it does.
        let for_three = |third| [[centre, home], [home, third], [third, centre]].map(for_two);
        let enough =
            third.map_or(for_two([centre, home]), |it| for_three(it).iter().sum::<u32>() / 2);
        let stages =
            Vec::from_iter(answers.iter().filter(|it| it.delays < enough).map(|it| it.stage));
        (!stages.is_empty()).then_some(Claim {
            centre,
            home,
            third,
            stages,
            is_of_satellite: !answers[0].is_central,
        })
    };
    let answers = satellites::answers(homes);
    let mut claims = Vec::from_iter(answers.chunk_by(|a, b| ends(a) == ends(b)).filter_map(claim));
    let weight = |&stage: &StageId| homes.body(stage).copy.weight;
    claims.sort_by_cached_key(|it| (it.third.is_some(), it.stages.iter().map(weight).sum::<u64>()));
    claims
}

pub fn hold(copies: &mut Copies, claims: &[Claim]) {
    let mut granted = FxHashSet::default();
    for &Claim { centre, home, third, ref stages, is_of_satellite } in claims {
        let mut party = [Some(centre), Some(home), third];
        party.sort_unstable();
        if !granted.contains(&party) && copies.try_hold(centre, stages, u32::MAX) {
            granted.insert(party);
            // A third controller gets a satellite's answer sooner from the centre.
            for &stage in stages.iter().filter(|_| is_of_satellite) {
                copies.core_of[stage as usize] = centre;
            }
        }
    }
}

/// The routed graph with no other shadows, if nearly all controllers are satellites and no cycle is left
/// that is slower than the clocks. Trials are slow at that size, and could only move whole centres.
pub fn if_enough(layout: &Layout, options: &Options) -> Option<StageGraph> {
    let ends = layout.claims.iter().flat_map(|it| [it.centre, it.home]);
    let is_centralised =
        FxHashSet::from_iter(ends).len() * 10 >= layout.homes.controllers as usize * 9;
    if !is_centralised || options.shadow_recipe.is_some() {
        return None;
    }
    let mut stages = layout.copy(&vec![Choice::default(); layout.regions.count]);
    stages.route(&options.conditions);
    let tempos = windows::tempos(&stages, &options.conditions);
    tempos.iter().all(|it| it.period as f64 <= TICK_MS * 1e3).then_some(stages)
}
