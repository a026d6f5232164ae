//! Hosts' starts and stops, and the times in which they were silent or stood still.

use super::context::Context;
use super::event::Event;
use super::groups::{End, LOOK_MS, Likeness, Span};
use super::models::short;
use super::timeline::{Life, Seen, Timeline};
use super::words::{first_and_more, sorted};
use deploy::events::{Fact, STALL_MS};
use std::collections::HashMap;

/// A time in which an observer did not hear `host`. If that is the observer itself, it stood still.
pub(super) struct Absence<'a> {
    pub host: &'a str,
    pub span: Span<'a>,
    /// As in [`Fact::Silent`].
    is_cut_off: bool,
}

impl Absence<'_> {
    pub fn is_standstill(&self) -> bool {
        self.host == self.span.first.host
    }
}

/// In the order of their starts.
pub(super) fn absences<'a>(timeline: &Timeline<'a>) -> Vec<Absence<'a>> {
    let mut all = Vec::<Absence>::new();
    for life in &timeline.lives {
        let mut open = HashMap::new();
        for &seen in &life.seen {
            match seen.fact {
                Fact::StoodStill { duration_ms } => {
                    let span = Span { ended: seen.at + duration_ms, ..Span::moment(seen) };
                    all.push(Absence { host: life.host, span, is_cut_off: false });
                }
                &Fact::Silent { ref host, is_cut_off } => {
                    open.insert(host, all.len());
                    all.push(Absence { host, span: Span::open(seen, life, STALL_MS), is_cut_off });
                }
                Fact::SilenceEnded { host, is_heard } if let Some(at) = open.remove(host) => {
                    all[at].span.close(seen.at);
                    all[at].span.end = if *is_heard { End::Seen } else { End::Unseen };
                }
                _ => {}
            }
        }
    }
    all.sort_by_key(|it| it.span.began());
    // A cut is told from the side that has kept its recorders.
    let mut accusations = HashMap::<_, Vec<_>>::new();
    for it in all.iter().filter(|it| !it.is_cut_off && !it.is_standstill()) {
        accusations.entry(it.host).or_default().push(it.span);
    }
    all.retain(|&Absence { host, span, is_cut_off }| {
        let mut own = accusations.get(span.first.host).into_iter().flatten();
        !(is_cut_off
            && timeline.has_lived_on(host, span.began() + STALL_MS / 2) == Some(true)
            && own.any(|it| it.began() < span.ended && span.began() < it.ended))
    });
    all
}

pub(super) fn absence_events<'a>(absences: &'a [Absence], context: &Context) -> Vec<Event> {
    let likeness =
        |it: &&'a Absence| Likeness(it.span, (it.host, it.is_standstill()), it.span.first.host);
    let groups = context.grouping.join_within(LOOK_MS, absences.iter().collect(), likeness);
    let event = |(span, group): (Span, Vec<&Absence>)| {
        let (hosts, how_long) = (vec![group[0].host.to_owned()], span.words());
        let (absent, observers) =
            (name(&hosts), name(&sorted(group.iter().map(|it| it.span.first.host))));
        let (kind, text) = match group[0].is_standstill() {
            true => ("standstill", format!("the supervisor of {absent} stood still {how_long}")),
            false => ("silence", format!("{absent} was silent to {observers} {how_long}")),
        };
        Event { hosts, ..span.event(kind, text) }
    };
    groups.into_iter().map(event).collect()
}

pub(super) fn starts_and_stops(timeline: &Timeline, context: &Context) -> Vec<Event> {
    let mut things = Vec::<(Seen, (&str, String, Option<&str>))>::new();
    for (last, life) in timeline.successions() {
        if let Fact::Started { version, generation, .. } = life.seen[0].fact {
            let (mut how, model) =
                (format!("started on lockstep {version}"), context.models.at_start(life));
            if let Some(hash) = model {
                how += &format!(", with {}", short(hash));
            }
            if last.map_or(0, generation_of) < *generation {
                how += &format!(", as generation {generation}");
            } else if last.is_some_and(|it| !it.boot.has_stopped()) {
                how += ", after a crash";
            }
            things.push((life.seen[0], ("start", how, model)));
        }
        let stops = life.seen.iter().filter(|it| *it.fact == Fact::Stopped);
        things.extend(stops.map(|&it| (it, ("stop", "stopped".into(), None))));
    }
    let groups = context
        .grouping
        .join(things, |(seen, key)| Likeness(Span::moment(*seen), key.clone(), seen.host));
    Vec::from_iter(groups.into_iter().map(|(span, group)| {
        let (hosts, (kind, how, model)) = (sorted(group.iter().map(|it| it.0.host)), &group[0].1);
        let event = span.first.event(kind, format!("{} {how}", name(&hosts)));
        Event { hosts, model: model.map(String::from), ..event }
    }))
}

fn generation_of(life: &Life) -> u32 {
    match *life.seen[0].fact {
        Fact::Started { generation, .. } => generation,
        _ => 0,
    }
}

/// "host north and 2 more", or "the run" on one machine.
pub(super) fn name(hosts: &[impl AsRef<str>]) -> String {
    match hosts {
        [only] if only.as_ref() == net::Network::loopback().directory.hosts[&0].name => {
            "the run".into()
        }
        _ => format!("host {}", first_and_more(hosts)),
    }
}
