//! Shortens a list for a person to read. One fault of a large railway has thousands of events.
//!
//! Grave events that follow each other make an *incident*, with all that happens around them. The other events that
//! follow each other make a *burst*, of an hour at most. So a railway that is always a little late hides no incident.

use super::event::{Event, Events};
use super::words::{first_and_more, seconds, sorted};
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use trace::counted;

/// An incident or a burst ends once so long has passed since its last event began.
const GAP_MS: u64 = 15_000;
/// The effects of a fault may be dated so long before it.
const LEAD_MS: u64 = 2_000;
const HOUR_MS: u64 = 3_600_000;
/// A longer one has only a line for each kind.
const LONGEST: usize = 10;
const GRAVE: [&str; 7] = ["stall", "silence", "standstill", "exit", "start", "stop", "era"];
/// Each of these is an act or a warning of its own.
const NEVER_FOLDED: [&str; 11] = [
    "change",
    "setting",
    "command",
    "revoked",
    "gap",
    "alarm",
    "alarm_ended",
    "wrong_value",
    "broken_assert",
    "broken_property",
    "software_fault",
];

impl Events {
    pub fn story(self) -> Self {
        let (incidents, mut lines, mut lengths) =
            (self.incidents(), HashMap::new(), HashMap::new());
        // The present burst's first time and its last.
        let mut burst = [0; 2];
        for (at, it) in self.0.iter().enumerate().filter(|it| !NEVER_FOLDED.contains(&it.1.kind)) {
            let time = it.order.0;
            let next = incidents.get(incidents.partition_point(|it| it.end <= time));
            let incident = next.filter(|it| it.contains(&time));
            if incident.is_none() {
                let is_over = time.abs_diff(burst[1]) > GAP_MS || time.abs_diff(burst[0]) > HOUR_MS;
                burst = [if is_over { time } else { burst[0] }, time];
            }
            let start = incident.map_or(burst[0], |it| it.start);
            *lengths.entry(start).or_insert(0) += 1;
            lines.entry((start, it.area.clone(), it.kind)).or_insert_with(Vec::new).push(at);
        }
        let mut all = Vec::from_iter(self.0.into_iter().map(Some));
        for (_, places) in lines.iter().filter(|it| it.1.len() > 1 && lengths[&it.0.0] > LONGEST) {
            let events = Vec::from_iter(places.iter().filter_map(|&at| all[at].take()));
            all[places[0]] = Some(summary(&events));
        }
        Self(all.into_iter().flatten().collect())
    }

    fn incidents(&self) -> Vec<Range<u64>> {
        let grave = self.0.iter().filter(|it| GRAVE.contains(&it.kind));
        // The end of an outage is an upheaval too.
        let mut times = Vec::from_iter(
            grave.flat_map(|it| [0, it.duration_ms.unwrap_or(0)].map(|ms| it.order.0 + ms)),
        );
        times.sort_unstable();
        let span =
            |times: &[u64]| times[0].saturating_sub(LEAD_MS)..times[times.len() - 1] + GAP_MS;
        times.chunk_by(|a, b| b - a <= GAP_MS + LEAD_MS).map(span).collect()
    }
}

fn summary(events: &[Event]) -> Event {
    let (first, last) = (&events[0], &events[events.len() - 1]);
    let lists: [fn(&Event) -> &Vec<String>; 4] = match first.kind {
        "stall" => [|it| &it.controllers, |it| &it.signals, |it| &it.nodes, |it| &it.hosts],
        _ => [|it| &it.signals, |it| &it.controllers, |it| &it.nodes, |it| &it.hosts],
    };
    let mut names = lists.into_iter().map(|of| sorted(events.iter().flat_map(of)));
    let names = names.find(|it| !it.is_empty()).map(|it| first_and_more(&it) + ": ");
    let count = match events.iter().filter_map(|it| it.count).sum() {
        0 => counted(events.len(), "event"),
        falls => counted(falls as usize, "fall"),
    };
    let size = |it: &&Event| {
        (it.is_going_on, it.duration_ms, it.count, it.controllers.len(), it.hosts.len())
    };
    let chief = events.iter().rev().max_by_key(size).unwrap_or(first);
    let mut causes = BTreeMap::<_, usize>::new();
    for it in events {
        it.cause.inspect(|&cause| *causes.entry(cause).or_default() += it.controllers.len());
    }
    let detail = match causes.len() {
        2.. => Vec::from_iter(causes.iter().map(|(cause, leads)| format!("{leads} {cause}")))
            .join(", "),
        _ if chief.is_going_on || chief.duration_ms.is_some() => {
            format!("the longest: {}", chief.text)
        }
        _ => format!("the largest: {}", chief.text),
    };
    let time = seconds(last.order.0.saturating_sub(first.order.0));
    let text = format!("{}{count} in {time}; {detail}", names.unwrap_or_default());
    Event { area: first.area.clone(), ..Event::new(first.kind, first.time_ms, text) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_incident_has_a_line_for_each_kind_and_is_not_lost_among_constant_delays() {
        let event = |kind, second: u64| Event {
            hosts: vec![format!("h{}", second % 7)],
            duration_ms: Some(if second == 105 { 9 } else { 1 }),
            ..Event::new(kind, 1_000 * second, format!("at {second}"))
        };
        let kinds =
            [("late", 0..200), ("silence", 100..110), ("command", 101..103), ("exit", 300..303)];
        let mut all = Vec::from_iter(
            kinds.into_iter().flat_map(|(kind, at)| at.map(move |it| event(kind, it))),
        );
        all.sort_by_key(|it| it.time_ms);
        let lines = Events(all).story().0.into_iter().map(|it| format!("{} {}", it.kind, it.text));
        let expected = [
            "late h0 and 6 more: 98 events in 97 s; the longest: at 0",
            "late h0 and 6 more: 27 events in 26 s; the longest: at 105",
            "silence h0 and 6 more: 10 events in 9 s; the longest: at 105",
            "command at 101",
            "command at 102",
            "late h0 and 6 more: 75 events in 74 s; the longest: at 125",
            "exit at 300",
            "exit at 301",
            "exit at 302",
        ];
        assert_eq!(Vec::from_iter(lines), expected);
    }
}
