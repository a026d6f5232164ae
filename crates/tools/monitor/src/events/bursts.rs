//! Shortens a list for a person to read. A railway in trouble repeats itself thousands of times.

use super::event::{Event, Events};
use super::words::{first_and_more, seconds};
use std::collections::{BTreeSet, HashMap};
use trace::counted;

/// Events of one kind and cause make a *burst* for as long as each follows the last within this time.
const GAP_MS: u64 = 15_000;
/// A longer burst shows only its first few.
const LONGEST: usize = 10;
const SHOWN: usize = 3;
/// Each of these is an act or a warning of its own.
const NEVER_FOLDED: [&str; 9] = [
    "change",
    "setting",
    "command",
    "revoked",
    "gap",
    "wrong_value",
    "broken_assert",
    "broken_property",
    "software_fault",
];

impl Events {
    /// Puts one line in the place of the rest of each long burst.
    pub fn fold_bursts(self) -> Self {
        let (mut bursts, mut open) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for (at, it) in self.0.iter().enumerate().filter(|it| !NEVER_FOLDED.contains(&it.1.kind)) {
            let (burst, last_ms) =
                open.entry((&it.area, it.kind, it.cause)).or_insert((usize::MAX, 0));
            if *burst == usize::MAX || it.time_ms.abs_diff(*last_ms) > GAP_MS {
                *burst = bursts.len();
                bursts.push(Vec::new());
            }
            *last_ms = it.time_ms;
            bursts[*burst].push(at);
        }
        let mut all = Vec::from_iter(self.0.into_iter().map(Some));
        for rest in bursts.iter().filter(|it| it.len() > LONGEST).map(|it| &it[SHOWN..]) {
            let events = Vec::from_iter(rest.iter().filter_map(|&at| all[at].take()));
            all[rest[0]] = Some(summary(&events));
        }
        Self(all.into_iter().flatten().collect())
    }
}

fn summary(events: &[Event]) -> Event {
    let (first, last) = (&events[0], &events[events.len() - 1]);
    let time = seconds(last.time_ms.saturating_sub(first.time_ms));
    let mut text = format!("... {} more like this in {time}", events.len());
    let lists: [fn(&Event) -> &Vec<String>; 4] = match first.kind {
        "stall" => [|it| &it.controllers, |it| &it.signals, |it| &it.nodes, |it| &it.hosts],
        _ => [|it| &it.signals, |it| &it.controllers, |it| &it.nodes, |it| &it.hosts],
    };
    let names = lists.into_iter().map(|of| BTreeSet::from_iter(events.iter().flat_map(of)));
    if let Some(names) = names.into_iter().find(|it| !it.is_empty()) {
        text += &format!(", about {}", first_and_more(&Vec::from_iter(names)));
    }
    if let count @ 1.. = events.iter().filter_map(|it| it.count).sum() {
        text += &format!(", with {}", counted(count as usize, "fall"));
    }
    let length = |it: &&Event| it.is_going_on.then_some(u64::MAX).or(it.duration_ms);
    if let Some(longest) = events.iter().max_by_key(length).filter(|it| length(it).is_some()) {
        text += &format!("; the longest: {}", longest.text);
    }
    Event { area: first.area.clone(), ..Event::new(first.kind, first.time_ms, text) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_burst_takes_four_lines_and_hides_no_other_kind_and_no_command() {
        let event = |kind, second: u64| Event {
            hosts: vec![format!("h{}", second % 7)],
            duration_ms: Some(if second == 50 { 9 } else { 1 }),
            ..Event::new(kind, 1_000 * second, format!("at {second}"))
        };
        let mut all = Vec::from_iter((0..100).chain([200]).map(|it| event("silence", it)));
        all.extend(
            (20..40).map(|it| event("command", it)).chain((40..50).map(|it| event("exit", it))),
        );
        all.sort_by_key(|it| it.time_ms);
        let Events(folded) = Events(all).fold_bursts();
        let silences =
            Vec::from_iter(folded.iter().filter(|it| it.kind == "silence").map(|it| &it.text));
        let rest = "... 97 more like this in 96 s, about h0 and 6 more; the longest: at 50";
        assert_eq!(silences, ["at 0", "at 1", "at 2", rest, "at 200"]);
        assert_eq!(folded.len(), 5 + 20 + 10);
    }
}
