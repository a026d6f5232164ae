//! The times in which no instance of a controller kept the lead.
//!
//! A host notes a stall only in an instance that has led for a second of it. So unless the saved times tell, nothing
//! shows whether streams moved in such a time, and the list has a gap.

use super::groups::LOOK_MS;
use super::outages::{Dates, Outage};
use super::places::Places;
use super::spells::Spell;
use super::timeline::{Seen, Timeline};
use super::{Event, controller_of, first_and_more, gaps, seconds, sorted};
use client::Lulls;
use deploy::events::{Fact, STALL_MS, Term};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

/// In a longer lead, the instance's host would have noted any stall.
const SHORT_MS: u64 = STALL_MS + LOOK_MS / 2;

/// Changes of one controller's lead, with only short leads or none between them.
struct Unrest<'a> {
    first: Seen<'a>,
    last: Seen<'a>,
    ended: u64,
    /// The latest lead.
    node: &'a str,
    term: Term,
}

impl Unrest<'_> {
    fn is_vacant(&self) -> bool {
        matches!(self.last.fact, Fact::Deposed { .. })
    }
}

/// `listed` has the stalls that the list has.
pub(super) fn gaps(
    timeline: &Timeline,
    (lulls, dates, places): (&Lulls, &Dates, &Places),
    listed: (&[Spell], &[Outage]),
) -> Vec<Event> {
    let mut told = HashMap::<_, Vec<_>>::new();
    for spell in listed.0.iter().filter(|it| it.streams > 0) {
        let times = spell.span.began()..spell.span.ended;
        told.entry(controller_of(&spell.node)).or_default().push(times);
    }
    for outage in listed.1 {
        told.entry(outage.controller).or_default().push(outage.began..outage.ended);
    }
    let known = HashMap::<_, _>::from_iter(lulls.known.iter().filter_map(|(&(plan, at), it)| {
        let times = dates.place(it.from_ms)..it.to_ms.map_or(u64::MAX, |it| dates.place(it));
        Some(((plan, places.controller(plan, at)?), times))
    }));
    let mut unknown = all(timeline, dates);
    unknown.retain(|Unrest { first, ended, node, term, .. }| {
        let (controller, date) = (controller_of(node), first.date());
        let saved = known.get(&(term.plan, controller));
        let saved = saved.filter(|_| dates.are_sound(date..date + (ended - first.at)));
        let told = told.get(controller).into_iter().flatten().chain(saved);
        longest_outside(first.at..*ended, told.cloned().collect()) >= STALL_MS
    });
    unknown.sort_by_key(|it| it.first.order);
    let (mut lines, mut end) = (Vec::<Vec<&Unrest>>::new(), 0);
    for it in &unknown {
        match lines.last_mut().filter(|_| it.first.at <= end) {
            Some(line) => line.push(it),
            None => lines.push(vec![it]),
        }
        end = it.ended.max(end);
    }
    Vec::from_iter(lines.into_iter().map(|line| {
        let first = line[0].first;
        let length = line.iter().map(|it| it.ended - first.at).fold(0, u64::max);
        let controllers = sorted(line.iter().map(|it| controller_of(it.node)));
        let (names, time) = (first_and_more(&controllers), seconds(length));
        let text = format!(
            "streams of {names} may have stalled for up to {time}, in which no instance kept the lead"
        );
        Event { controllers, duration_ms: Some(length), id: None, ..first.event(gaps::KIND, text) }
    }))
}

/// Those of a second or more, of controllers that may have streams.
fn all<'a>(timeline: &Timeline<'a>, dates: &Dates) -> Vec<Unrest<'a>> {
    let (mut over, mut open) = (Vec::new(), BTreeMap::<&str, Unrest>::new());
    let mut streams = HashMap::new();
    for &seen in &timeline.all {
        let (node, term) = match *seen.fact {
            Fact::Leading { ref node, term, streams: count } => {
                streams.insert((term.plan, controller_of(node)), count);
                (node, Some(term))
            }
            Fact::Takeover { ref node, term } => (node, Some(term)),
            Fact::Deposed { ref node, .. } => (node, None),
            _ => continue,
        };
        let before = open.get(controller_of(node));
        // An instance that has been replaced may find that out much later, and its host may note its lead late.
        let term = match (term, before) {
            (Some(term), Some(it)) if term.plan == it.term.plan && term < it.term => continue,
            (Some(term), _) => term,
            (None, Some(it)) if it.node == node => it.term,
            (None, _) => continue,
        };
        let goes_on = |it: &&Unrest| {
            (it.is_vacant() || seen.at < it.last.at + SHORT_MS)
                && dates.ran_through(it.last.date()..seen.date().max(it.last.date()))
        };
        let first = before.filter(goes_on).map(|it| it.first);
        let (ended, last) = (seen.at.max(first.map_or(0, |it| it.at)), seen);
        let new = Unrest { first: first.unwrap_or(seen), last, ended, node, term };
        over.extend(open.insert(controller_of(node), new).filter(|_| first.is_none()));
    }
    over.extend(open.into_values());
    for it in over.iter_mut().filter(|it| it.is_vacant()) {
        // No lead followed for as long as the host that saw this was heard.
        let lives = timeline.lives_of(it.last.host).iter();
        let life = lives.rev().find(|life| life.seen[0].order <= it.last.order);
        let latest = || Some(timeline.all.last()?.at);
        it.ended = life.and_then(|it| it.ended).or_else(latest).unwrap_or(0).max(it.ended);
    }
    over.retain(|it| {
        it.ended >= it.first.at + STALL_MS
            && streams.get(&(it.term.plan, controller_of(it.node))) != Some(&0)
    });
    over
}

/// The length of the longest part of `whole` that is in none of `parts`.
fn longest_outside(whole: Range<u64>, mut parts: Vec<Range<u64>>) -> u64 {
    parts.retain(|it| !it.is_empty());
    parts.sort_by_key(|it| it.start);
    let (mut from, mut longest) = (whole.start, 0);
    for part in parts.into_iter().chain(std::iter::once(whole.end..whole.end)) {
        longest = part.start.min(whole.end).saturating_sub(from).max(longest);
        from = part.end.max(from);
    }
    longest
}
