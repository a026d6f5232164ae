//! The times in which a host, one of its links or its disk was late.

use super::event::Event;
use super::groups::{Grouping, LOOK_MS, Likeness, Span};
use super::hosts;
use super::timeline::Timeline;
use super::words::sorted;
use deploy::events::{Fact, Lateness, Part};
use std::collections::HashMap;

pub(super) struct Delay<'a> {
    /// At its worst, once it is over.
    pub what: Lateness,
    pub span: Span<'a>,
}

/// In the order of their starts.
pub(super) fn all<'a>(timeline: &Timeline<'a>) -> Vec<Delay<'a>> {
    let mut all = Vec::<Delay>::new();
    for life in &timeline.lives {
        let mut open = HashMap::new();
        for &seen in &life.seen {
            match *seen.fact {
                Fact::Late { ref part, late_ms } => {
                    open.insert(part, all.len());
                    let what = Lateness { host: seen.host.into(), part: part.clone(), late_ms };
                    all.push(Delay { what, span: Span::open(seen, life, 0) });
                }
                Fact::OnTime { ref part, worst_ms } if let Some(at) = open.remove(part) => {
                    all[at].span.close(seen.at);
                    all[at].what.late_ms = worst_ms;
                }
                _ => {}
            }
        }
    }
    all.sort_by_key(|it| it.span.began());
    all
}

pub(super) fn events<'a>(delays: &'a [Delay], grouping: Grouping) -> impl Iterator<Item = Event> {
    let likeness = |it: &&'a Delay| Likeness(it.span, &it.what.part, &it.what.host);
    let groups = grouping.join_within(LOOK_MS, delays.iter().collect(), likeness);
    groups.into_iter().map(|(span, mut group)| {
        group.sort_by_key(|it| std::cmp::Reverse(it.what.late_ms));
        let (owners, worst) =
            (Vec::from_iter(group.iter().map(|it| &it.what.host)), &group[0].what);
        let text = format!(
            "{} was {} ms late {}",
            name(&worst.part, &owners),
            worst.late_ms,
            span.words()
        );
        Event {
            hosts: sorted(group.iter().flat_map(|it| ends(&it.what))),
            ..span.event("late", text)
        }
    })
}

/// Such as "the disk of host west".
pub(super) fn name(part: &Part, owners: &[&String]) -> String {
    match part {
        Part::Host => hosts::name(owners),
        Part::Link(to) => format!("the link from {} to host {to}", hosts::name(owners)),
        Part::Disk => format!("the disk of {}", hosts::name(owners)),
    }
}

/// The hosts that it is about.
pub(super) fn ends(Lateness { host, part, .. }: &Lateness) -> impl Iterator<Item = &String> {
    [host].into_iter().chain(if let Part::Link(to) = part { Some(to) } else { None })
}
