//! Shows events that coincide as one line. That is all that ever joins them, apart from a stall's known cause.

use super::event::Event;
use super::timeline::{Life, Seen};
use super::words::seconds;
use rustc_hash::{FxHashMap, FxHashSet};
use std::hash::Hash;

/// Events that begin further apart did not happen together.
pub(super) const TOGETHER_MS: u64 = 250;
/// The same for what a host finds only at its next look or its next try of a link, such as an end.
pub(super) const LOOK_MS: u64 = 1_200;

/// Whether events that coincide, or stalls with one cause, share a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grouping {
    Together,
    Apart,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    /// Its observer lost sight of it.
    Unseen,
    Seen,
    NotYet,
}

impl End {
    pub fn words(self, length_ms: u64) -> String {
        match self {
            Self::Seen => format!("for {}", seconds(length_ms)),
            Self::Unseen => format!("for at least {}", seconds(length_ms)),
            Self::NotYet => "until now".into(),
        }
    }
}

/// The time that an event took.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub first: Seen<'a>,
    pub ended: u64,
    pub end: End,
}

impl<'a> Span<'a> {
    pub fn moment(first: Seen<'a>) -> Self {
        Self { first, ended: first.at, end: End::Seen }
    }

    /// It lasts for as long as its observer does, and at least for `least_ms`.
    pub fn open(first: Seen<'a>, life: &Life, least_ms: u64) -> Self {
        match life.ended {
            Some(at) => Self { first, ended: at.max(first.at + least_ms), end: End::Unseen },
            None => Self { first, ended: u64::MAX, end: End::NotYet },
        }
    }

    pub fn close(&mut self, at: u64) {
        (self.ended, self.end) = (at.max(self.began()), End::Seen)
    }

    pub fn began(&self) -> u64 {
        self.first.at
    }

    pub fn length(&self) -> u64 {
        self.ended - self.began()
    }

    /// From the first start to the last end.
    pub fn over(spans: impl Iterator<Item = Self> + Clone) -> Self {
        let first = spans.clone().map(|it| it.first).min_by_key(|it| (it.at, it.order));
        let last = spans.max_by_key(|it| (it.ended, it.end));
        Self { first: first.expect("there is one"), ..last.expect("there is one") }
    }

    pub fn words(&self) -> String {
        self.end.words(self.length())
    }

    pub fn event(&self, kind: &'static str, text: String) -> Event {
        let duration_ms = (self.end == End::Seen).then(|| self.length());
        Event { duration_ms, is_going_on: self.end == End::NotYet, ..self.first.event(kind, text) }
    }
}

/// Things with equal keys may share a line. A member that comes again is another event.
pub(super) struct Likeness<'a, Key, Member>(pub Span<'a>, pub Key, pub Member);

impl Grouping {
    pub(super) fn join<'a, Thing, Key: Eq + Hash, Member: Eq + Hash>(
        self,
        things: Vec<Thing>,
        likeness: impl Fn(&Thing) -> Likeness<'a, Key, Member>,
    ) -> Vec<(Span<'a>, Vec<Thing>)> {
        self.join_within(TOGETHER_MS, things, likeness)
    }

    /// Joins things that begin within `window_ms` of the first, and end with it.
    pub(super) fn join_within<'a, Thing, Key: Eq + Hash, Member: Eq + Hash>(
        self,
        window_ms: u64,
        mut things: Vec<Thing>,
        likeness: impl Fn(&Thing) -> Likeness<'a, Key, Member>,
    ) -> Vec<(Span<'a>, Vec<Thing>)> {
        things.sort_by_cached_key(|it| likeness(it).0.first.order);
        let mut groups = Vec::<(Span, FxHashSet<Member>, Vec<Thing>)>::new();
        let mut recent = FxHashMap::<Key, Vec<usize>>::default();
        for thing in things {
            let Likeness(span, key, member) = likeness(&thing);
            let recent = recent.entry(key).or_default();
            recent.retain(|&it| {
                self == Self::Together && groups[it].0.began().abs_diff(span.began()) <= window_ms
            });
            let fits = |&it: &usize| {
                let (first, members, _) = &groups[it];
                first.end == span.end
                    && first.ended.abs_diff(span.ended) <= LOOK_MS
                    && !members.contains(&member)
            };
            let group = recent.iter().copied().rfind(fits).unwrap_or_else(|| {
                recent.push(groups.len());
                groups.push((span, FxHashSet::default(), Vec::new()));
                groups.len() - 1
            });
            groups[group].1.insert(member);
            groups[group].2.push(thing);
        }
        let whole =
            |things: Vec<Thing>| (Span::over(things.iter().map(|it| likeness(it).0)), things);
        groups.into_iter().map(|it| whole(it.2)).collect()
    }
}
