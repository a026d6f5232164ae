//! A device refuses a whole write for one address, as when a module has been pulled. So a write that is
//! refused is cut in two, again and again, until the sound lamps have writes of their own.

use crate::heads::{Head, Setting};
use crate::requests::Point;
use std::ops::Range;
use trace::record_of;

/// When a part of a request is tried. Those that have failed take turns, until one of their rank fails again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Sound,
    /// It has failed beside a sound lamp, and may have more of those.
    Mixed,
    Failed,
}

pub fn rank(points: &[Point<Setting>], run: &Range<usize>, heads: &[Head]) -> Rank {
    let is_sound = |point: &Point<Setting>| !heads[point.state.head].has_failed;
    let around = &points[run.start.saturating_sub(1)..points.len().min(run.end + 1)];
    if points[run.clone()].iter().all(is_sound) {
        Rank::Sound
    } else if around.iter().any(is_sound) && middle(&points[run.clone()]).is_some() {
        Rank::Mixed
    } else {
        Rank::Failed
    }
}

pub fn halve(points: &mut [Point<Setting>]) {
    if let Some(at) = middle(points) {
        points[at].state.is_cut = true;
    }
}

/// Joins neighbours that are both sound.
pub fn mend(points: &mut [Point<Setting>], heads: &[Head]) {
    let mut last_has_failed = false;
    for Point { state, .. } in points {
        let has_failed = heads[state.head].has_failed;
        state.is_cut &= std::mem::replace(&mut last_has_failed, has_failed) || has_failed;
    }
}

/// It parts neither a head nor a record.
fn middle(points: &[Point<Setting>]) -> Option<usize> {
    let may_cut = |&at: &usize| {
        let (one, next) = (&points[at - 1], &points[at]);
        one.state.head != next.state.head
            && record_of(&one.name).is_none_or(|it| Some(it) != record_of(&next.name))
    };
    (1..points.len()).filter(may_cut).min_by_key(|at| at.abs_diff(points.len() / 2))
}
