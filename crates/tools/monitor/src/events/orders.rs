//! The commands that are no `set`, and the requests that were denied.

use super::event::Event;
use super::groups::{Grouping, Likeness, Span};
use super::sets;
use super::timeline::Timeline;
use super::words::{first_and_more, label, sorted};
use deploy::events::{Command, Fact};

pub(super) fn commands(timeline: &Timeline, grouping: Grouping) -> Vec<Event> {
    let things = timeline.all.iter().filter_map(|&seen| match seen.fact {
        Fact::Command(command) if sets::latched(seen.fact).is_none() => Some((seen, command)),
        _ => None,
    });
    // Only these two go to several hosts.
    let groups = grouping.join(things.collect(), |&(seen, Command { verb, operator, .. })| {
        let unique = (![Command::STOP, Command::SWITCH].contains(&&**verb)).then_some(seen.order);
        Likeness(Span::moment(seen), (verb, operator, unique), seen.host)
    });
    Vec::from_iter(groups.into_iter().map(|(span, parts)| {
        let named = |it: &Command| {
            Vec::from_iter(it.nodes.iter().map(|node| label(node, it.alias.as_deref())))
        };
        let labels = sorted(parts.iter().flat_map(|it| named(it.1)));
        let text = format!("{} {}", parts[0].1.verb, first_and_more(&labels)).trim_end().into();
        let nodes = sorted(parts.iter().flat_map(|it| &it.1.nodes));
        Event { nodes, ..span.first.event("command", text) }.by(&parts[0].1.operator)
    }))
}

pub(super) fn denials(timeline: &Timeline, grouping: Grouping) -> Vec<Event> {
    let things = timeline.all.iter().filter_map(|&seen| match seen.fact {
        Fact::Denied(denial) => Some((seen, denial)),
        _ => None,
    });
    let groups =
        grouping.join(things.collect(), |it| Likeness(Span::moment(it.0), it.1, it.0.host));
    Vec::from_iter(groups.into_iter().map(|(span, parts)| Event {
        hosts: sorted(parts.iter().map(|it| it.0.host)),
        operator: Some(parts[0].1.operator.clone()),
        ..span.first.event("denied", parts[0].1.to_string())
    }))
}
