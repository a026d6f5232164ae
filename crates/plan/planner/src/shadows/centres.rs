//! Gives each centre its [satellites'](crate::satellites) answers. This takes no trial: a round trip with
//! few delays is always too slow for some of a centre's satellites.

use super::halos;
use super::layout::Copies;
use crate::Conditions;
use crate::satellites::{self, Answer};
use crate::stages::{StageGraph, StageId};

/// A centre, and the stages of one satellite that it is to copy.
pub type Claim = (u32, Vec<StageId>);

/// The cheapest come first, in case a centre cannot afford all.
pub fn claims(homes: &StageGraph, conditions: &Conditions) -> Vec<Claim> {
    let ends = |it: &Answer| (it.centre, homes.stage(it.stage).controller);
    let claim = |answers: &[Answer]| {
        let all = Vec::from_iter(answers.iter().map(|it| it.stage));
        let enough = halos::enough_delays(homes, &all, conditions);
        let hurried = answers.iter().filter(|it| it.delays < enough);
        (answers[0].centre, Vec::from_iter(hurried.map(|it| it.stage)))
    };
    let mut claims =
        Vec::from_iter(satellites::answers(homes).chunk_by(|a, b| ends(a) == ends(b)).map(claim));
    claims.sort_by_cached_key(|it| it.1.iter().map(|&it| homes.body(it).copy.weight).sum::<u64>());
    claims
}

pub fn hold(copies: &mut Copies, claims: &[Claim]) {
    claims.iter().for_each(|(centre, stages)| _ = copies.try_hold(*centre, stages, u32::MAX));
}
