//! Lets the times of the saved values say whether streams stood still, and for how long.
//!
//! The hosts' notes then only give the cause. They stand in for those times where the history is not read, where a clock
//! was wrong, and where no host was running.
//!
//! A value's time is when the first recorder stored it. A leader that lacks a second recorder goes on writing to the first
//! for a while, so a noted wait for the recorders begins before its lull, and may have none. The times only end that wait.

use super::groups::{End, LOOK_MS, TOGETHER_MS};
use super::places::Places;
use super::spells::Spell;
use super::timeline::Timeline;
use super::{BEFORE_MS, controller_of};
use client::{Known, Lull, Lulls};
use deploy::events::{Awaited, Fact, Notice, Observation, STALL_MS};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

/// A recorder whose clock is set back may date all values anew that are in no volume yet.
const UNSEALED_MS: u64 = 15_000;

/// Some streams of one controller stood still together. Its times are on the time line.
#[derive(Clone, Copy)]
pub(super) struct Outage<'a> {
    pub plan: u64,
    pub controller: &'a str,
    /// The date of its start.
    pub time_ms: u64,
    pub began: u64,
    pub ended: u64,
    pub end: End,
    pub streams: u32,
    /// The position of the noted spell that is most like it.
    pub spell: Option<usize>,
}

/// Its date, or 0 if there was none.
pub(super) fn last_change_of_lead(all: &BTreeSet<Observation>) -> u64 {
    let changes =
        all.iter().filter(|it| matches!(it.fact, Fact::Deposed { .. } | Fact::Leading { .. }));
    changes.map(|it| it.time_ms).max().unwrap_or(0)
}

/// Marks the spells of which the saved times know better. `asked_ms` is the [`last_change_of_lead`] before those
/// were read, if hosts are running.
pub(super) fn decide<'a>(
    (lulls, asked_ms): (&Lulls, Option<u64>),
    spells: &mut [Spell],
    dates: &Dates,
    places: &Places<'a>,
) -> Vec<Outage<'a>> {
    let key = |(plan, number)| Some((plan, places.controller(plan, number)?));
    let mut noted = HashMap::<_, Vec<usize>>::new();
    for (at, spell) in spells.iter().enumerate().filter(|it| it.1.streams > 0) {
        noted.entry((spell.term.plan, controller_of(&spell.node).to_owned())).or_default().push(at);
    }
    let noted_of = |owner| {
        let own = key(owner).and_then(|(plan, name)| noted.get(&(plan, name.to_owned())));
        own.into_iter().flatten().copied()
    };
    let is_unsaved =
        Vec::from_iter(spells.iter().map(|it| it.awaited == Some(&Awaited::Recorders)));
    for (&owner, &Known { from_ms, to_ms, .. }) in &lulls.known {
        for at in noted_of(owner).filter(|&at| !is_unsaved[at]) {
            let began = spells[at].span.first.date();
            let ended = began.saturating_add(spells[at].span.length());
            spells[at].is_decided = began > from_ms
                && to_ms.is_none_or(|it| began + STALL_MS <= it)
                && dates.are_sound(began..ended.min(to_ms.unwrap_or(u64::MAX)));
        }
    }
    // For the waits for the recorders: where their first lulls end, and whether those begin later than they do.
    let (mut all, mut waits) = (Vec::new(), HashMap::<usize, (u64, bool)>::new());
    for (lull, streams) in together(&lulls.all) {
        let Lull { owner, heir, from_ms, to_ms, is_seam } = lull;
        let latest_ms = asked_ms.map(|it| it.max(lulls.known[&owner].zone_ms));
        let until_ms = to_ms.or(latest_ms.filter(|&it| it >= from_ms + 2 * STALL_MS));
        let Some(((plan, controller), until_ms)) = key(owner).zip(until_ms) else { continue };
        let began = dates.place(from_ms);
        let ended = to_ms.map_or(u64::MAX, |it| began + (it - from_ms));
        let overlaps = |&at: &usize| {
            let span = spells[at].span;
            let is_cut_short = is_unsaved[at] && span.end == End::Unseen;
            span.began() < ended.saturating_add(STALL_MS / 2)
                && began < span.ended.saturating_add(if is_cut_short { BEFORE_MS } else { 0 })
        };
        let near = Vec::from_iter(noted_of(owner).chain(noted_of(heir)).filter(overlaps));
        // Two recorders' clocks may have drifted apart unseen, but only while nothing was noted.
        let is_real = !is_seam || !near.is_empty() || dates.has_any(from_ms..until_ms);
        if !is_real || !dates.are_sound(from_ms..until_ms) || !dates.ran_through(from_ms..until_ms)
        {
            near.into_iter().for_each(|at| spells[at].is_decided = false);
            continue;
        }
        let mut is_noted = false;
        for &at in &near {
            let lead = began.saturating_sub(spells[at].span.began());
            // The next plan's times begin only where a lull across the change ends.
            spells[at].is_decided |= is_unsaved[at] || lead <= TOGETHER_MS;
            let wait = is_unsaved[at].then(|| waits.entry(at).or_insert((ended, false)));
            if let Some(wait) = wait.filter(|it| began < it.0 && lead > TOGETHER_MS) {
                (*wait, is_noted) = ((ended.max(wait.0), true), true);
            }
        }
        if is_noted {
            continue;
        }
        let unlikeness = |&at: &usize| {
            let span = spells[at].span;
            let late = span.began().abs_diff(began);
            (late > LOOK_MS, late.saturating_add(span.ended.abs_diff(ended)))
        };
        let spell = near.into_iter().min_by_key(unlikeness);
        let end = if to_ms.is_some() { End::Seen } else { End::NotYet };
        all.push(Outage { plan, controller, time_ms: from_ms, began, ended, end, streams, spell });
    }
    for (at, (ended, _)) in waits.into_iter().filter(|it| it.1.1) {
        let Spell { span, is_decided, .. } = &mut spells[at];
        let end = if ended == u64::MAX { End::NotYet } else { End::Seen };
        (span.ended, span.end, *is_decided) = (ended, end, false);
    }
    all
}

/// Joins those of one controller that began and ended at about the same times.
fn together(lulls: &BTreeMap<Lull, u32>) -> Vec<(Lull, u32)> {
    let mut all = Vec::<(Lull, u32)>::new();
    for (&lull, &streams) in lulls {
        let is_recent = |it: &&mut (Lull, u32)| {
            (it.0.owner, it.0.heir) == (lull.owner, lull.heir)
                && lull.from_ms < it.0.from_ms + STALL_MS / 2
        };
        let ends_alike = |it: &&mut (Lull, u32)| {
            let [one, other] = [it.0, lull].map(|it| it.to_ms.unwrap_or(u64::MAX));
            one.abs_diff(other) < STALL_MS / 2
        };
        match all.iter_mut().rev().take_while(is_recent).find(ends_alike) {
            Some((first, count)) => {
                (first.to_ms, *count) = (first.to_ms.max(lull.to_ms), *count + streams)
            }
            None => all.push((lull, streams)),
        }
    }
    all
}

/// What the observations say of the dates that recorders have given.
pub(super) struct Dates {
    /// Each observation's date, in order, and what the time line adds to it.
    all: Vec<(u64, i64)>,
    /// Where a clock was wrong, or was set.
    unsound: Vec<Range<u64>>,
    /// In order, the starts at which no other host was running.
    dawns: Vec<u64>,
}

impl Dates {
    pub fn of(timeline: &Timeline) -> Self {
        let mut all = Vec::from_iter(timeline.all.iter().map(|it| (it.date(), it.leaps)));
        all.sort_unstable();
        let (mut unsound, mut dawns) = (<[Vec<Range<u64>>; 3]>::default(), Vec::new());
        let has_leapt = all.iter().any(|it| it.1 != 0);
        for life in &timeline.lives {
            for (place, seen) in life.seen.iter().enumerate() {
                let (from, to, by_ms) = match (seen.fact, seen.observation.stamp) {
                    (Fact::Notice(Notice::ClockStepped { by_ms }), _) => {
                        (seen.date(), seen.date(), *by_ms)
                    }
                    // A clock that has been put right is still a little off, and no comparison corrects so little.
                    (_, Some(stamp)) if stamp.ahead_ms.unsigned_abs() >= TOGETHER_MS => {
                        let next = life.seen.get(place + 1).map(|it| it.date());
                        let end = if life.boot.has_stopped() { seen.date() } else { u64::MAX };
                        let is_last = timeline
                            .lives_of(life.host)
                            .last()
                            .is_some_and(|it| std::ptr::eq(it, life));
                        let end = if is_last { end } else { seen.date() };
                        (
                            life.seen[place.saturating_sub(1)].date(),
                            next.unwrap_or(end),
                            stamp.ahead_ms,
                        )
                    }
                    _ => continue,
                };
                let since = match *seen.fact {
                    Fact::ClockCompared { since } => life
                        .seen
                        .iter()
                        .find(|it| it.observation.id().is_some_and(|id| id.sequence >= since)),
                    _ => None,
                };
                let from = since.map_or(from, |it| it.date().min(from));
                // The true dates, and those that the clock may have shown. After a leap, all between are in doubt too.
                let (by, width) = (by_ms.abs(), if has_leapt { by_ms.unsigned_abs() } else { 0 });
                for (all, shift) in
                    unsound.iter_mut().zip([0, -by, by]).take(if has_leapt { 1 } else { 3 })
                {
                    let [from, to] = [from, to].map(|it| it.saturating_add_signed(shift));
                    let new = from.saturating_sub(width.max(UNSEALED_MS) + BEFORE_MS)
                        ..to.saturating_add(width + BEFORE_MS);
                    match all.last_mut().filter(|it| it.contains(&new.start)) {
                        Some(last) => last.end = last.end.max(new.end),
                        None => all.push(new),
                    }
                }
            }
            let start = life.seen[0];
            let mut others = timeline.lives.iter().filter(|it| it.host != life.host);
            let runs =
                others.any(|it| it.began() < start.at && it.ended.is_none_or(|it| it >= start.at));
            dawns.extend((life.began() > 0 && !runs).then(|| start.date()));
        }
        dawns.sort_unstable();
        Self { all, unsound: unsound.concat(), dawns }
    }

    /// On the time line.
    pub fn place(&self, date: u64) -> u64 {
        let next = self.all.partition_point(|it| it.0 < date);
        let near = self.all.iter().skip(next.saturating_sub(1)).take(2);
        date.saturating_add_signed(near.min_by_key(|it| it.0.abs_diff(date)).map_or(0, |it| it.1))
    }

    pub fn are_sound(&self, dates: Range<u64>) -> bool {
        self.unsound.iter().all(|it| it.end <= dates.start || dates.end <= it.start)
    }

    /// Whether a host noted anything at about that time.
    fn has_any(&self, dates: Range<u64>) -> bool {
        let first = self.all.partition_point(|it| it.0 + STALL_MS < dates.start);
        self.all.get(first).is_some_and(|it| it.0 <= dates.end + STALL_MS)
    }

    /// Whether some host was running at all of these dates, as far as their observations have been kept.
    pub fn ran_through(&self, dates: Range<u64>) -> bool {
        let dawn = self.dawns.get(self.dawns.partition_point(|&it| it < dates.start));
        dawn.is_none_or(|&it| it > dates.end + STALL_MS / 2)
            && self.all.first().is_some_and(|it| it.0 <= dates.end)
    }
}
