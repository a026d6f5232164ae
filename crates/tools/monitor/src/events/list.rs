//! Makes the events of all kinds, and puts them in order.

use super::context::Context;
use super::event::{Event, Events};
use super::faults::Faults;
use super::places::Places;
use super::timeline::{Seen, Timeline};
use super::words::seconds;
use super::{
    causes, delays, falls, field, gaps, hosts, leads, notices, orders, sets, stalls, takeovers,
};
use deploy::events::{Fact, Observation};
use std::collections::{BTreeSet, HashSet};

impl Events {
    pub(crate) fn of(observations: &BTreeSet<Observation>, context: &Context) -> Self {
        let timeline = Timeline::of(observations, context.running);
        Self::along(observations, &timeline, context)
    }

    pub(super) fn along(
        observations: &BTreeSet<Observation>,
        timeline: &Timeline,
        context: &Context,
    ) -> Self {
        let grouping = context.grouping;
        let (places, absences) = (&Places::of(timeline, context), &hosts::absences(timeline));
        let mut faults = Faults::of(timeline);
        let mut all = context.models.changes(timeline, grouping);
        all.extend(orders::commands(timeline, grouping));
        all.extend(sets::noted(timeline, context.models));
        all.extend(orders::denials(timeline, grouping));
        all.extend(hosts::starts_and_stops(timeline, context));
        all.extend(hosts::absence_events(absences, context));
        all.extend(faults.events(grouping));
        all.extend(takeovers::events(timeline, places, &mut faults, context));
        let delays = delays::all(timeline);
        all.extend(delays::events(&delays, grouping));
        let (leads, suspects) = (
            leads::Leads::of(timeline),
            causes::Suspects::new(timeline, &faults, absences, &delays),
        );
        all.extend(stalls::events(timeline, (places, &leads), &suspects, grouping));
        all.extend(field::substitutions(timeline, &leads, context));
        all.extend(falls::events(timeline, &suspects, grouping));
        all.extend(notices(timeline));
        all.extend(timeline.all.iter().filter_map(wrong_clock));
        all.extend(gaps::events(observations, timeline, context));
        all.sort_by_key(|event| event.order);
        Self(all)
    }
}

fn notices<'a>(timeline: &'a Timeline) -> impl Iterator<Item = Event> + 'a {
    let mut told = HashSet::new();
    timeline.all.iter().filter_map(move |seen| {
        let Fact::Notice(notice) = seen.fact else { return None };
        let is_new = sets::latched(seen.fact).is_none()
            && notices::subject(notice).is_none_or(|it| told.insert(it));
        is_new.then(|| seen.placed(notices::event(notice, seen.host, seen.observation.time_ms)))
    })
}

fn wrong_clock(seen: &Seen) -> Option<Event> {
    let ahead_ms = seen.observation.stamp?.ahead_ms;
    (matches!(seen.fact, Fact::ClockCompared { .. }) && ahead_ms != 0).then(|| {
        let (by, way) =
            (seconds(ahead_ms.unsigned_abs()), if ahead_ms < 0 { "behind" } else { "ahead of" });
        let text = format!("the clock of host {} is {by} {way} those of its zone", seen.host);
        Event { hosts: vec![seen.host.into()], ..seen.event("clock", text) }
    })
}
