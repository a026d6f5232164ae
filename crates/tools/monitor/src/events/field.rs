//! Inputs that took their safe values.

use super::context::Context;
use super::event::Event;
use super::groups::{LOOK_MS, Likeness, Span};
use super::leads::Leads;
use super::timeline::{Life, Timeline};
use super::words::{controller_of, first_and_more, sorted};
use deploy::events::{Fact, STALL_MS, Term};
use std::collections::HashMap;

struct Substitution<'a> {
    node: &'a str,
    term: Term,
    /// None for inputs that lacked a reading only for a moment.
    input: Option<&'a str>,
    span: Span<'a>,
}

fn seen<'a>(life: &Life<'a>) -> Vec<Substitution<'a>> {
    let (mut all, mut open) = (Vec::<Substitution>::new(), HashMap::<&str, HashMap<_, _>>::new());
    for &seen in &life.seen {
        let mut ended = Vec::new();
        match seen.fact {
            &Fact::Substituted { ref node, term, ref inputs } => {
                let names = inputs.iter().map(|it| Some(it.as_str()));
                for input in names.chain(inputs.is_empty().then_some(None)) {
                    ended.extend(open.entry(node).or_default().insert(input, all.len()));
                    all.push(Substitution {
                        node,
                        term,
                        input,
                        span: Span::open(seen, life, STALL_MS),
                    });
                }
            }
            Fact::Read { node, inputs } if !inputs.is_empty() => {
                let open = open.entry(node).or_default();
                ended.extend(inputs.iter().filter_map(|it| open.remove(&Some(it.as_str()))));
            }
            Fact::Read { node, .. } | Fact::Deposed { node, .. } | Fact::Takeover { node, .. } => {
                ended.extend(open.remove(&**node).unwrap_or_default().into_values())
            }
            Fact::Replanned | Fact::Stopped => {
                ended.extend(open.drain().flat_map(|it| it.1.into_values()))
            }
            _ => {}
        }
        ended.into_iter().for_each(|at| all[at].span.close(seen.at));
    }
    all
}

pub(super) fn substitutions(timeline: &Timeline, leads: &Leads, context: &Context) -> Vec<Event> {
    let mut all = Vec::from_iter(timeline.lives.iter().flat_map(seen));
    all.retain_mut(|it| {
        let length = it.span.length();
        leads.cut_short(&mut it.span, it.node, it.term);
        it.span.length() > 0 || length == 0
    });
    let is_linked =
        |it: &Substitution| it.input.map(|name| context.links.by_input.contains_key(name));
    let groups = context
        .grouping
        .join_within(LOOK_MS / 2, all, |it| Likeness(it.span, is_linked(it), (it.node, it.input)));
    Vec::from_iter(groups.into_iter().map(|(span, group)| {
        let controllers = sorted(group.iter().map(|it| controller_of(it.node)));
        let (are_links, signals) =
            (is_linked(&group[0]) == Some(true), sorted(group.iter().filter_map(|it| it.input)));
        let (names, time) = (first_and_more(&signals), span.words());
        let text = match signals.len() {
            0 => format!(
                "inputs of {} took their safe values for a moment",
                first_and_more(&controllers)
            ),
            1 if are_links => format!("the link to {names} fell to its safe value {time}"),
            _ if are_links => format!("the links to {names} fell to their safe values {time}"),
            1 => format!("{names} took its safe value {time}"),
            _ => format!("{names} took their safe values {time}"),
        };
        Event {
            controllers,
            signals,
            ..span.event(if are_links { "link" } else { "substitute" }, text)
        }
    }))
}
