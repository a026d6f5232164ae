//! The times in which a host, one of its links or its disk was late.

use super::event::Event;
use super::groups::{Grouping, LOOK_MS, Likeness, Span};
use super::hosts;
use super::timeline::Timeline;
use super::words::sorted;
use deploy::events::{Fact, Part};
use std::collections::HashMap;

pub(super) struct Delay<'a> {
    part: &'a Part,
    pub span: Span<'a>,
    /// The worst, once it is over.
    pub late_ms: u32,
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
                    all.push(Delay { part, span: Span::open(seen, life, 0), late_ms });
                }
                Fact::OnTime { ref part, worst_ms } if let Some(at) = open.remove(part) => {
                    all[at].span.close(seen.at);
                    all[at].late_ms = worst_ms;
                }
                _ => {}
            }
        }
    }
    all.sort_by_key(|it| it.span.began());
    all
}

pub(super) fn events<'a>(delays: &'a [Delay], grouping: Grouping) -> impl Iterator<Item = Event> {
    let likeness = |it: &&'a Delay| Likeness(it.span, it.part, it.span.first.host);
    grouping.join_within(LOOK_MS, delays.iter().collect(), likeness).into_iter().map(
        |(span, mut group)| {
            group.sort_by_key(|it| std::cmp::Reverse(it.late_ms));
            let owners = Vec::from_iter(group.iter().map(|it| it.span.first.host));
            let text = format!(
                "{} was {} ms late {}",
                group[0].name(&owners),
                group[0].late_ms,
                span.words()
            );
            Event {
                hosts: sorted(group.iter().flat_map(|it| it.hosts())),
                ..span.event("late", text)
            }
        },
    )
}

impl Delay<'_> {
    /// Such as "the disk of host west".
    pub fn name(&self, owners: &[&str]) -> String {
        match self.part {
            Part::Host => hosts::name(owners),
            Part::Link(to) => format!("the link from {} to host {to}", hosts::name(owners)),
            Part::Disk => format!("the disk of {}", hosts::name(owners)),
        }
    }

    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        let other = if let Part::Link(to) = self.part { Some(to.as_str()) } else { None };
        [self.span.first.host].into_iter().chain(other)
    }

    /// A late host makes the links to it late too, and a disk is only one of three.
    pub fn weight(&self) -> u32 {
        if *self.part == Part::Host { 4 * self.late_ms } else { self.late_ms }
    }
}
