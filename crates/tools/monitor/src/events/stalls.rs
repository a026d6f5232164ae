//! The times in which streams were not saved, as the hosts with their recorders have seen them.
//!
//! Up to three hosts tell of each stream's standstill. It lasts from the first start that they give to the first end.

use super::causes::{Cause, Effect, Suspects};
use super::event::Event;
use super::groups::{End, Grouping, LOOK_MS, Span};
use super::leads::Leads;
use super::places::Places;
use super::timeline::{AFTER_MS, Life, Timeline};
use super::words::{controller_of, sorted};
use deploy::events::{Fact, STALL_MS, Standing};
use deploy::{Instance, STANDBY_SUFFIX};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use trace::counted;

/// A stall reaches the next streams within this time.
const SPREAD_MS: u64 = 2_000;

/// A plan, a controller's name, and a stream. Releases up to 0.6.0 did not tell the streams apart.
type Key<'a> = (u64, &'a str, Option<u32>);

/// One host's account of a standstill.
#[derive(Clone, Copy)]
struct Part<'a> {
    key: Key<'a>,
    streams: u32,
    /// Whether the standby led.
    is_away: bool,
    span: Span<'a>,
    /// The hosts that may have gone on saving, unknown to the witness.
    unheard: &'a [String],
}

/// Standstills that began one after another, and ended together.
struct Stall<'a> {
    parts: Vec<Part<'a>>,
    span: Span<'a>,
    last_began: u64,
    first_ended: u64,
}

pub(super) fn events<'a>(
    timeline: &'a Timeline<'a>,
    (places, leads): (&Places<'a>, &Leads),
    suspects: &Suspects<'a>,
    grouping: Grouping,
) -> Vec<Event> {
    // By plan: when the first host left it. From then on the next plan's witnesses tell.
    let mut ends = BTreeMap::new();
    for (plan, seen) in timeline.lives.iter().flat_map(Life::under_plans) {
        if let (Some(plan), Fact::Replanned) = (plan, seen.fact) {
            ends.entry(plan).and_modify(|it| *it = seen.at.min(*it)).or_insert(seen.at);
        }
    }
    let mut accounts =
        Vec::from_iter(timeline.lives.iter().flat_map(|it| seen(it, places, leads, &ends)));
    // A number tells a stream more cheaply than its controller's name does.
    accounts.sort_by_cached_key(|it| (it.key.0, it.key.2.ok_or(it.key.1), it.span.began()));
    let parts = accounts.chunk_by(|a, b| a.key == b.key).flat_map(|it| agree(it, timeline));
    // The streams stand still for a moment when all hosts stop.
    let least = |it: &Part| if it.span.end == End::Unseen { 2 * STALL_MS } else { STALL_MS };
    let stalls = spread(parts.filter(|it| it.span.length() >= least(it)).collect());

    let mut all = Vec::<(Stall, Cause)>::new();
    let mut open = Vec::<usize>::new();
    for stall in stalls {
        let cause = stall.cause(suspects, places);
        open.retain(|&it| all[it].0.span.ended >= stall.span.began());
        let is_its = |&&at: &&usize| match cause.is_known() {
            true => all[at].1.is_same(&cause),
            false => all[at].0.ends_with(&stall.span),
        };
        match open.iter().rfind(is_its) {
            Some(&at) => stall.parts.into_iter().for_each(|it| all[at].0.add(it)),
            None => {
                open.push(all.len());
                all.push((stall, cause));
            }
        }
    }
    let events = all.iter().flat_map(|(stall, cause)| match grouping {
        Grouping::Together => vec![stall.event(cause, timeline)],
        Grouping::Apart => stall.by_controller().map(|it| it.event(cause, timeline)).collect(),
    });
    events.collect()
}

fn seen<'a>(
    life: &Life<'a>,
    places: &Places<'a>,
    leads: &Leads,
    ends: &BTreeMap<u64, u64>,
) -> Vec<Part<'a>> {
    /// What a later fact ends a part by.
    #[derive(PartialEq, Eq, Hash)]
    enum Handle<'a> {
        Stream(u32),
        Spell(&'a str, u32),
        Controller(u32),
    }
    let (mut all, mut open, mut terms) = (Vec::<Part>::new(), FxHashMap::default(), Vec::new());
    let name = |plan, controller| places.controller(plan, controller).unwrap_or("?");
    for &seen in &life.seen {
        let new = |key, streams, is_away, unheard| Part {
            key,
            streams,
            is_away,
            span: Span::open(seen, life, 2 * STALL_MS),
            unheard,
        };
        let mut ended = Vec::new();
        match *seen.fact {
            Fact::StreamsStood { plan, ref controllers, ref unheard } => {
                for &Standing(controller, is_away, ref streams) in controllers {
                    let name = name(plan, controller);
                    for &stream in streams {
                        open.insert(Handle::Stream(stream), all.len());
                        all.push(new((plan, name, Some(stream)), 1, is_away, unheard));
                    }
                }
            }
            Fact::StreamsMoved { ref streams } => {
                ended.extend(streams.iter().filter_map(|&it| open.remove(&Handle::Stream(it))))
            }
            Fact::Replanned => open.drain().for_each(|(_, at)| {
                let Part { key, span, .. } = &mut all[at];
                span.close(ends.get(&key.0).copied().unwrap_or(seen.at))
            }),
            Fact::Stopped => open
                .drain()
                .for_each(|(_, at)| all[at].span.ended = seen.at.max(all[at].span.began())),

            // The rest are of releases up to 0.6.0, in which a leader's own host told of its stalls.
            Fact::Stalled { ref node, term, streams: streams @ 1.., spell, .. } => {
                let at = *open.entry(Handle::Spell(node, spell)).or_insert(all.len());
                if at == all.len() {
                    terms.push((at, node, term));
                    let home = controller_of(node);
                    all.push(new((term.plan, home, None), 0, home != node, &[]));
                }
                all[at].streams = streams;
            }
            Fact::Unsaved { controller, term, ref host, streams, is_sure } => {
                open.insert(Handle::Controller(controller), all.len());
                let unheard = if is_sure { &[] } else { std::slice::from_ref(host) };
                let key = (term.plan, name(term.plan, controller), None);
                all.push(new(key, streams, term.instance() == Instance::Standby, unheard));
            }
            Fact::Moved { ref node, spell } => {
                ended.extend(open.remove(&Handle::Spell(node, spell)))
            }
            Fact::Saved { controller } => {
                ended.extend(open.remove(&Handle::Controller(controller)))
            }
            Fact::Deposed { ref node, .. } | Fact::Takeover { ref node, .. }
                if !terms.is_empty() =>
            {
                let is_its =
                    |it: &Handle, _: &mut _| matches!(it, Handle::Spell(own, _) if own == node);
                ended.extend(open.extract_if(is_its).map(|it| it.1))
            }
            _ => {}
        }
        ended.into_iter().for_each(|at| all[at].span.close(seen.at));
    }
    terms.into_iter().for_each(|(at, node, term)| leads.cut_short(&mut all[at].span, node, term));
    all
}

/// Makes one part of each standstill in all accounts of a stream, which are in order.
fn agree<'a>(accounts: &[Part<'a>], timeline: &Timeline) -> Vec<Part<'a>> {
    // A host that lived on, and did not lack its own peers then, has the better account.
    let knows_better = |host: &str, span: Span| {
        let is_as_lost = |it: &Part| {
            it.span.first.host == host
                && !it.unheard.is_empty()
                && it.span.began() < span.ended
                && span.began() < it.span.ended
        };
        timeline.has_lived_on(host, span.began() + STALL_MS / 2) == Some(true)
            && !accounts.iter().any(is_as_lost)
    };
    let mut all = Vec::<Part>::new();
    for part in
        accounts.iter().filter(|it| !it.unheard.iter().any(|host| knows_better(host, it.span)))
    {
        let Some(last) = all.last_mut().filter(|it| part.span.began() < it.span.ended) else {
            all.push(*part);
            continue;
        };
        let [one, other] = [last.span, part.span].map(|it| (it.ended, it.end));
        (last.span.ended, last.span.end) = match [one.1, other.1].map(|it| it == End::Seen) {
            [true, true] => one.min(other),
            [true, false] => one,
            [false, true] => other,
            [false, false] => one.max(other),
        };
        last.streams = last.streams.max(part.streams);
        last.unheard = if part.unheard.is_empty() { &[] } else { last.unheard };
    }
    all
}

/// In the order of their starts.
fn spread(mut parts: Vec<Part>) -> Vec<Stall> {
    parts.sort_by_cached_key(|it| (it.span.began(), it.span.first.order));
    let (mut all, mut open) = (Vec::<Stall>::new(), Vec::<usize>::new());
    for part in parts {
        open.retain(|&it| all[it].last_began + SPREAD_MS >= part.span.began());
        let fits = |it: &Stall| it.ends_with(&part.span) && part.span.began() < it.span.ended;
        match open.iter().find(|&&it| fits(&all[it])) {
            Some(&at) => all[at].add(part),
            None => {
                open.push(all.len());
                all.push(Stall::of(part));
            }
        }
    }
    all
}

impl<'a> Stall<'a> {
    fn of(part @ Part { span, .. }: Part<'a>) -> Self {
        Self { parts: vec![part], span, last_began: span.began(), first_ended: span.ended }
    }

    fn add(&mut self, part @ Part { span, .. }: Part<'a>) {
        self.span = Span::over([self.span, span].into_iter());
        self.last_began = self.last_began.max(span.began());
        self.first_ended = self.first_ended.min(span.ended);
        self.parts.push(part);
    }

    fn ends_with(&self, span: &Span) -> bool {
        let (first, last) = (self.first_ended, self.span.ended);
        (first.saturating_sub(LOOK_MS)..=last.saturating_add(LOOK_MS)).contains(&span.ended)
    }

    fn by_controller(&self) -> impl Iterator<Item = Self> {
        let mut all = BTreeMap::<&str, Self>::new();
        for &part in &self.parts {
            all.entry(part.key.1).and_modify(|it| it.add(part)).or_insert_with(|| Self::of(part));
        }
        all.into_values()
    }

    fn cause(&self, suspects: &Suspects, places: &Places) -> Cause {
        let leaders =
            FxHashSet::from_iter(self.parts.iter().map(|it| (it.key.0, it.key.1, it.is_away)));
        let name = |(plan, name, is_away): (u64, &str, bool)| {
            (plan, name.to_owned() + if is_away { STANDBY_SUFFIX } else { "" })
        };
        let (leaders, began) = (Vec::from_iter(leaders.into_iter().map(name)), self.span.began());
        suspects.cause_of(&Effect {
            began: began..self.last_began,
            outlasted: [began + STALL_MS / 2, self.span.ended.saturating_sub(AFTER_MS)],
            hosts: leaders
                .iter()
                .filter_map(|(plan, it)| Some(places.instance(*plan, it)?.host))
                .collect(),
            leaders: leaders.iter().map(|it| &*it.1).collect(),
            suspects: Vec::new(),
        })
    }

    fn event(&self, cause: &Cause, timeline: &Timeline) -> Event {
        // A stream may have stood still twice, or under two plans.
        let counts =
            FxHashMap::from_iter(self.parts.iter().map(|it| (it.key, it.streams as usize)));
        let mut by_plan = BTreeMap::<_, usize>::new();
        counts.iter().for_each(|(key, count)| *by_plan.entry(key.0).or_default() += count);
        let streams = counted(by_plan.into_values().max().unwrap_or(0), "stream");
        let event = self.span.event("stall", format!("{streams} stalled {}", self.span.words()));
        let controllers = FxHashSet::from_iter(counts.keys().map(|it| it.1));
        let mut event = cause.add_to(Event { controllers: sorted(controllers), ..event });
        let is_unknown =
            |host: &String| timeline.has_lived_on(host, self.span.began() + STALL_MS / 2).is_none();
        if self.parts.iter().all(|it| it.unheard.iter().any(is_unknown)) {
            event.text += &format!(", as far as host {} can tell", self.span.first.host);
        }
        event
    }
}
