//! The times in which a controller had no leader, since its leader had stood down or its leader's host had ended.
//!
//! No instance sees streams stand still then. Such a time lasts until one is seen to lead.

use super::places::Places;
use super::timeline::{Life, Seen, Timeline};
use super::{controller_of, other_than};
use deploy::events::{Fact, Term};
use std::collections::HashMap;

/// An instance has begun to run.
#[derive(Clone, Copy)]
pub(super) struct Lead<'a> {
    pub node: &'a str,
    pub term: Term,
    pub at: u64,
    /// Earlier releases did not tell.
    pub streams: Option<u32>,
}

/// By controller, in order.
pub(super) struct Leads<'a>(HashMap<&'a str, Vec<Lead<'a>>>);

/// A leader's host has ended, while other hosts went on.
pub(super) struct Vacancy<'a> {
    pub node: String,
    /// The host's stop, or its next start if it has crashed.
    pub first: Seen<'a>,
    /// That of the life in which the instance led.
    pub boot: Option<u64>,
    pub next: Lead<'a>,
}

impl<'a> Leads<'a> {
    pub fn of(timeline: &Timeline<'a>) -> Self {
        let mut all = HashMap::<_, Vec<Lead>>::new();
        for &Seen { fact, at, .. } in &timeline.all {
            let (node, term, streams) = match *fact {
                Fact::Leading { ref node, term, streams } => (node, term, Some(streams)),
                Fact::Takeover { ref node, term } => (node, term, None),
                _ => continue,
            };
            let leads = all.entry(controller_of(node)).or_default();
            match leads.last_mut().filter(|it| (it.node, it.term) == (node, term)) {
                Some(same) => same.streams = same.streams.or(streams),
                None => leads.push(Lead { node, term, at, streams }),
            }
        }
        Self(all)
    }

    /// Those of either instance in later terms of the same plan.
    pub fn after(&self, node: &str, term: Term) -> impl Iterator<Item = Lead<'a>> {
        let leads = self.0.get(controller_of(node)).into_iter().flatten();
        leads.filter(move |it| it.term.plan == term.plan && it.term > term).copied()
    }

    /// When either instance first led under a later plan. `plans` has them in their order.
    pub fn after_plan(&self, node: &str, plan: u64, plans: &[(u64, usize)]) -> Option<u64> {
        let later = &plans[plans.iter().position(|it| it.0 == plan)? + 1..];
        let mut leads = self.0.get(controller_of(node)).filter(|_| !later.is_empty())?.iter();
        Some(leads.find(|lead| later.iter().any(|it| it.0 == lead.term.plan))?.at)
    }

    /// `is_whole` says whether the timeline has all that a host saw from a time on. Otherwise it may lack a lead.
    pub fn vacancies(
        &self,
        timeline: &Timeline<'a>,
        places: &Places,
        is_whole: impl Fn(&str, u64) -> bool,
    ) -> Vec<Vacancy<'a>> {
        let changes = timeline.all.iter().filter(|it| matches!(it.fact, Fact::Followed { .. }));
        let changes = Vec::from_iter(changes.map(|it| it.at));
        let vacancy = |last: Option<&Lead>, next: Lead<'a>| {
            // A change gives each lead to the home.
            let change = || changes.iter().rfind(|&&it| it <= next.at).copied();
            let (node, since) = match last.filter(|it| it.term.plan == next.term.plan) {
                Some(last) => (last.node.to_owned(), last.at),
                None => (controller_of(next.node).to_owned(), change()?),
            };
            let lives = timeline.lives_of(places.instance(next.term.plan, &node)?.host);
            let place = lives.iter().rposition(|it| it.began() <= since)?;
            let life = &lives[place];
            let stop = life.seen.last().filter(|it| *it.fact == Fact::Stopped);
            let first = *stop.or(lives.get(place + 1).map(|it| &it.seen[0]))?;
            let lived_through = |it: &Life| {
                Some(it.began()) < life.ended && it.ended.is_none_or(|ended| ended >= next.at)
            };
            let has_stood_down = |it: &Seen| {
                it.at > since && matches!(it.fact, Fact::Deposed { node: own, .. } if *own == node)
            };
            let is_vacant = (since..next.at).contains(&first.at)
                && next.streams.is_some()
                && [&node, &other_than(&node)].iter().all(|name| {
                    places.instance(next.term.plan, name).is_none_or(|it| is_whole(it.host, since))
                })
                && life.under_plans().last()?.0.is_none_or(|it| it == next.term.plan)
                && !life.seen.iter().any(has_stood_down)
                && timeline.lives.iter().any(lived_through);
            is_vacant.then(|| Vacancy { node, first, boot: life.boot.number(), next })
        };
        let mut all = Vec::new();
        for leads in self.0.values() {
            let lasts = [None].into_iter().chain(leads.iter().map(Some));
            all.extend(lasts.zip(leads).filter_map(|(last, &it)| vacancy(last, it)));
        }
        all.sort_by(|a, b| (a.first.order, &a.node).cmp(&(b.first.order, &b.node)));
        all
    }
}
