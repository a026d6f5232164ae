//! Puts the observations of all hosts on one time line, which no single wall clock can disorder.
//!
//! One host's observations go by its boots and its steady clock. Those of different hosts go by zone time.

use super::event::Event;
use deploy::events::{Boot, Fact, Observation, boots};
use std::collections::{BTreeSet, HashMap};

/// Zone time has leapt if it differs from the steady time by this, and by a thousandth for drift.
pub(super) const LEAP_MS: u64 = 1_000;

/// How long before an effect its cause may lie, and how long after it may seem to.
pub(super) const BEFORE_MS: u64 = 5_000;
pub(super) const AFTER_MS: u64 = 700;

/// An observation in its place.
#[derive(Clone, Copy)]
pub(super) struct Seen<'a> {
    pub observation: &'a Observation,
    pub host: &'a str,
    pub fact: &'a Fact,
    /// In zone time, without its leaps.
    pub at: u64,
    /// What has been added to zone time for that.
    pub leaps: i64,
    /// For sorting. It keeps a host's boots in their order, even if their times overlap.
    pub order: (u64, usize),
}

/// One boot of a host.
pub(super) struct Life<'a> {
    pub host: &'a str,
    pub boot: Boot<'a>,
    /// In the order in which they were written.
    pub seen: Vec<Seen<'a>>,
    /// The time of its last sign of life, unless it runs now.
    pub ended: Option<u64>,
}

pub(super) struct Timeline<'a> {
    /// By host, and then oldest first.
    pub lives: Vec<Life<'a>>,
    /// In order.
    pub all: Vec<Seen<'a>>,
    /// What ties dates to the time line. Empty unless zone time has leapt.
    landmarks: Vec<Seen<'a>>,
}

impl<'a> Timeline<'a> {
    pub fn of(observations: &'a BTreeSet<Observation>, running: &BTreeSet<u64>) -> Self {
        let life = |boot: Boot<'a>| {
            let (host, seen) = (boot.last().host.as_str(), place(&boot));
            let runs = boot.number().is_some_and(|it| running.contains(&it));
            Life { host, ended: seen.iter().map(|it| it.at).max().filter(|_| !runs), boot, seen }
        };
        let mut lives =
            Vec::from_iter(boots(observations, running).into_values().flatten().map(life));
        let landmarks = super::leaps::align(&mut lives);
        let (mut rank, mut limits) = (observations.len(), HashMap::new());
        for life in lives.iter_mut().rev() {
            let limit = limits.entry(life.host).or_insert(u64::MAX);
            for seen in life.seen.iter_mut().rev() {
                seen.order = (seen.at.min(*limit), rank);
                rank -= 1;
            }
            *limit = life.seen[0].order.0;
        }
        let lone =
            observations.iter().filter(|it| it.is_lone()).map(|it| Seen::new(it, it.time_ms));
        let mut all = Vec::from_iter(lives.iter().flat_map(|it| &it.seen).copied().chain(lone));
        all.sort_by_key(|it| it.order);
        Self { lives, all, landmarks }
    }

    /// The place of what is known only by a date in zone time.
    pub fn order_of(&self, time_ms: u64) -> (u64, usize) {
        let landmarks = self.landmarks.iter();
        let nearest = landmarks.min_by_key(|it| it.date().abs_diff(time_ms));
        (time_ms.saturating_add_signed(nearest.map_or(0, |it| it.leaps)), 0)
    }

    pub fn lives_of(&self, host: &str) -> &[Life<'a>] {
        let rest = &self.lives[self.lives.partition_point(|it| it.host < host)..];
        &rest[..rest.partition_point(|it| it.host == host)]
    }

    /// Each life, after the one that its host had before.
    pub fn successions(&self) -> impl Iterator<Item = (Option<&Life<'a>>, &Life<'a>)> {
        let before = [None].into_iter().chain(self.lives.iter().map(Some));
        before.zip(&self.lives).map(|(last, life)| (last.filter(|it| it.host == life.host), life))
    }

    /// Whether the supervisor that a host had at this time ran afterwards. None if nothing tells.
    pub fn has_lived_on(&self, host: &str, at: u64) -> Option<bool> {
        let lives = self.lives_of(host);
        let had_begun =
            |it: &Life| it.seen[0].at <= at || !matches!(it.seen[0].fact, Fact::Started { .. });
        let Some(place) = lives.iter().rposition(had_begun) else {
            return lives.first().map(|_| false);
        };
        let life = &lives[place];
        if life.ended.is_none_or(|it| it > at) {
            return Some(true);
        }
        (place + 1 < lives.len() || life.boot.has_stopped()).then_some(false)
    }
}

impl<'a> Seen<'a> {
    fn new(observation: &'a Observation, at: u64) -> Self {
        Self {
            observation,
            host: &observation.host,
            fact: &observation.fact,
            at,
            leaps: 0,
            order: (at, 0),
        }
    }

    /// In zone time as it was then.
    pub fn date(&self) -> u64 {
        self.at.saturating_add_signed(-self.leaps)
    }
}

impl<'a> Life<'a> {
    /// Each observation, with the plan that its host had then.
    pub fn under_plans(&self) -> impl Iterator<Item = (Option<u64>, Seen<'a>)> {
        self.seen.iter().scan(None, |last, &seen| {
            if let Fact::Placed { plan, .. } = *seen.fact {
                *last = Some(plan);
            }
            Some((*last, seen))
        })
    }
}

/// Goes backwards, since a boot's last belief about the time is its best.
fn place<'a>(boot: &Boot<'a>) -> Vec<Seen<'a>> {
    let (mut comparison, mut next, mut leaps) = (None, None::<(i64, u64)>, 0);
    let mut all = Vec::from_iter(boot.0.iter().rev().map(|&observation| {
        let Some(stamp) = observation.stamp else {
            return Seen::new(observation, observation.time_ms);
        };
        let mut offset = observation.time_ms as i64 - stamp.ahead_ms - stamp.steady_ms as i64;
        if let Fact::ClockCompared { since } = observation.fact {
            comparison = Some((since, offset));
        }
        if let Some((_, found)) = comparison.filter(|it| it.0 <= stamp.sequence) {
            offset = found;
        }
        if let Some((later, steady_ms)) = next.replace((offset, stamp.steady_ms))
            && later.abs_diff(offset) > LEAP_MS + steady_ms.abs_diff(stamp.steady_ms) / 1000
        {
            leaps += later - offset;
        }
        Seen {
            leaps,
            ..Seen::new(observation, stamp.steady_ms.saturating_add_signed(offset + leaps))
        }
    }));
    all.reverse();
    all
}

impl Seen<'_> {
    pub(super) fn event(&self, kind: &'static str, text: String) -> Event {
        self.placed(Event::new(kind, self.observation.time_ms, text))
    }

    /// Makes this the observation with which an event begins.
    pub(super) fn placed(&self, event: Event) -> Event {
        let id = self
            .observation
            .id()
            .map(|it| format!("{}/{:016x}/{}", self.host, it.boot, it.sequence));
        Event { id, order: self.order, ..event }
    }
}
