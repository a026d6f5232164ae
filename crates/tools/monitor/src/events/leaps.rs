//! Takes each leap of zone time out of all boots, also of those that had ended before it or began after it.
//!
//! A boot knows only the leaps that it has lived through. So each boot is tied to one that is in its place already: by
//! the steady clock if they shared a machine's, and otherwise by the dates of what both have seen.

use super::timeline::{LEAP_MS, Life, Seen};
use deploy::events::Fact;

/// Gives the landmarks of all, or none if there has been no leap.
pub(super) fn align<'a>(lives: &mut [Life<'a>]) -> Vec<Seen<'a>> {
    let Some(first) = lives.iter().rposition(has_leapt) else { return Vec::new() };
    // Those that run now agree on the time.
    let mut is_placed = Vec::from_iter(lives.iter().map(|it| it.ended.is_none()));
    is_placed[first] |= !is_placed.contains(&true);
    let own = Vec::from_iter(lives.iter().map(landmarks));
    // For each life, its best tie so far: how far apart the two ends are, and by how much that moves the life.
    let (mut ties, mut all) = (vec![(u64::MAX, 0); lives.len()], Vec::new());
    let mut newly_placed = Vec::from_iter((0..lives.len()).filter(|&it| is_placed[it]));
    loop {
        let rest = Vec::from_iter((0..lives.len()).filter(|&it| !is_placed[it]));
        for placed in newly_placed.drain(..) {
            let marks = landmarks(&lives[placed]);
            for &at in &rest {
                let by_clock = match at.abs_diff(placed) {
                    1 if at < placed => shift_to_next(&lives[at], &lives[placed]),
                    1 => shift_to_next(&lives[placed], &lives[at]).map(|it| -it),
                    _ => None,
                };
                let by_dates = own[at].iter().flat_map(|seen| {
                    let next = marks.partition_point(|it| it.date() < seen.date());
                    let near = marks.iter().skip(next.saturating_sub(1)).take(2);
                    near.map(|it| (1 + it.date().abs_diff(seen.date()), it.leaps - seen.leaps))
                });
                ties[at] = by_dates.chain(by_clock.map(|it| (0, it))).fold(ties[at], Ord::min);
            }
            all.extend(marks);
        }
        let Some(next) = rest.into_iter().min_by_key(|&it| ties[it].0) else { return all };
        let (life, shift) = (&mut lives[next], ties[next].1);
        life.ended = life.ended.map(|it| it.saturating_add_signed(shift));
        for seen in &mut life.seen {
            (seen.at, seen.leaps) = (seen.at.saturating_add_signed(shift), seen.leaps + shift);
        }
        is_placed[next] = true;
        newly_placed.push(next);
    }
}

fn has_leapt(life: &Life) -> bool {
    life.seen.iter().any(|it| it.leaps != 0)
}

/// By date: a life's two ends, and what it saw when other lives began, ended or leapt.
fn landmarks<'a>(life: &Life<'a>) -> Vec<Seen<'a>> {
    let is_shared = |it: &&Seen| {
        use {Fact::*, deploy::events::Notice::ClockStepped};
        matches!(
            it.fact,
            Silent { .. }
                | SilenceEnded { .. }
                | Takeover { .. }
                | Followed { .. }
                | Notice(ClockStepped { .. })
        )
    };
    let ends = life.seen.first().into_iter().chain(life.seen.last());
    let mut all = Vec::from_iter(life.seen.iter().filter(is_shared).chain(ends).copied());
    all.sort_by_key(Seen::date);
    all
}

/// What puts a life on the time line of the next, if both had one steady clock and zone time did not leap between them.
fn shift_to_next(life: &Life, next: &Life) -> Option<i64> {
    let (last, first) = (life.seen.last()?, next.seen.first()?);
    let offset = |it: &Seen| Some(it.date() as i64 - it.observation.stamp?.steady_ms as i64);
    let is_steady = life.host == next.host && offset(last)?.abs_diff(offset(first)?) <= LEAP_MS;
    is_steady.then_some(first.leaps - last.leaps)
}
