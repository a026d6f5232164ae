//! Pairs the starts and the ends of *spells*: the times in which streams stood still, or a safe value stood in for
//! an input.
//!
//! A host sees a spell in any instance that takes itself for the leader. An instance that is cut off does so long
//! after it has been replaced. So a spell counts only up to the next takeover from that instance.

use super::groups::{LOOK_MS, Likeness, Span};
use super::places::Places;
use super::timeline::{Life, Timeline};
use super::{Context, Event, controller_of, first_and_more, other_than, sorted};
use deploy::events::{Awaited, Fact, STALL_MS, Term};
use deploy::{Instance, STANDBY_SUFFIX};
use std::borrow::Cow;
use std::collections::HashMap;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Subject<'a> {
    /// Some streams of an instance, by the number that its host gave the spell.
    Streams(u32),
    /// All streams of a controller, as a host with one of its recorders saw them.
    Unsaved(u32),
    /// None for inputs that lacked a reading only for a moment.
    Input(Option<&'a str>),
}

pub(super) struct Spell<'a> {
    pub subject: Subject<'a>,
    pub node: Cow<'a, str>,
    /// The instance's, which need not be the observer.
    pub host: &'a str,
    pub term: Term,
    pub span: Span<'a>,
    pub streams: u32,
    pub awaited: Option<&'a Awaited>,
    /// Whether its observer may only have been cut off from streams that moved.
    pub is_doubtful: bool,
    /// Whether its instance has since been found not to lead.
    is_deposed: bool,
}

impl Spell<'_> {
    pub fn awaited_controller<'a>(&self, places: &Places<'a>) -> Option<&'a str> {
        let &Awaited::Controller(number) = self.awaited? else { return None };
        places.controller(self.term.plan, number)
    }
}

/// The stalls, and the substitutions.
pub(super) fn all<'a>(
    timeline: &Timeline<'a>,
    places: &Places<'a>,
    context: &Context,
) -> (Vec<Spell<'a>>, Vec<Spell<'a>>) {
    let mut all = Vec::from_iter(timeline.lives.iter().flat_map(|it| seen(it, places, context)));
    end_at_takeovers(&mut all, timeline);
    // A host that has lived on has its own record.
    all.retain_mut(|spell| {
        let has_lived_on = spell
            .is_doubtful
            .then(|| timeline.has_lived_on(spell.host, spell.span.began() + STALL_MS / 2));
        spell.is_doubtful = has_lived_on == Some(None);
        has_lived_on != Some(Some(true))
    });
    let (mut stalls, substitutions): (Vec<_>, _) =
        all.into_iter().partition(|it| !matches!(it.subject, Subject::Input(_)));
    stalls.retain(|it| it.span.length() >= STALL_MS);
    (stalls, substitutions)
}

fn seen<'a>(life: &Life<'a>, places: &Places<'a>, context: &Context) -> Vec<Spell<'a>> {
    // By node. Those of other hosts' nodes are under no name.
    let (mut all, mut open) =
        (Vec::<Spell>::new(), HashMap::<&str, HashMap<Subject, usize>>::new());
    for &seen in &life.seen {
        let new = |subject, node: Cow<'a, str>, term| Spell {
            subject,
            node,
            host: life.host,
            term,
            span: Span::open(seen, life, STALL_MS),
            streams: 0,
            awaited: None,
            is_doubtful: false,
            is_deposed: false,
        };
        let mut ended = Vec::new();
        match *seen.fact {
            Fact::Stalled { ref node, term, streams, spell, ref awaited } => {
                // Earlier releases told of a spell again as it grew.
                let subject = Subject::Streams(spell);
                let at = *open.entry(node).or_default().entry(subject).or_insert(all.len());
                if at == all.len() {
                    all.push(Spell {
                        awaited: awaited.as_ref(),
                        ..new(subject, node.into(), term)
                    });
                }
                all[at].streams = streams;
            }
            Fact::Substituted { ref node, term, ref inputs } => {
                let names = inputs
                    .iter()
                    .map(|it| Some(it.as_str()))
                    .chain(inputs.is_empty().then_some(None));
                for subject in names.map(Subject::Input) {
                    ended.extend(open.entry(node).or_default().insert(subject, all.len()));
                    all.push(new(subject, node.into(), term));
                }
            }
            Fact::Unsaved { controller, term, ref host, streams, is_sure } => {
                let name = places.controller(term.plan, controller);
                let mut node = name.map_or(format!("controller {controller}"), String::from);
                node += if term.instance() == Instance::Standby { STANDBY_SUFFIX } else { "" };
                let spell = new(Subject::Unsaved(controller), node.into(), term);
                open.entry("").or_default().insert(spell.subject, all.len());
                all.push(Spell {
                    host,
                    streams,
                    awaited: Some(&Awaited::Itself),
                    is_doubtful: !is_sure,
                    ..spell
                });
            }
            Fact::Moved { ref node, spell } => {
                ended.extend(open.entry(node).or_default().remove(&Subject::Streams(spell)))
            }
            Fact::Saved { controller } => {
                ended.extend(open.entry("").or_default().remove(&Subject::Unsaved(controller)))
            }
            Fact::Read { ref node, ref inputs } => {
                let open = open.entry(node).or_default();
                ended.extend(inputs.iter().filter_map(|it| open.remove(&Subject::Input(Some(it)))));
                let is_read =
                    |it: &Subject, _: &mut _| inputs.is_empty() && matches!(it, Subject::Input(_));
                ended.extend(open.extract_if(is_read).map(|it| it.1));
            }
            Fact::Deposed { ref node, .. } | Fact::Takeover { ref node, .. } => {
                ended.extend(open.remove(&**node).unwrap_or_default().into_values());
                ended.iter().for_each(|&at| all[at].is_deposed = true);
            }
            Fact::Replanned | Fact::Stopped => {
                ended.extend(open.drain().flat_map(|it| it.1.into_values()))
            }
            _ => {}
        }
        ended.into_iter().for_each(|at| all[at].span.close(seen.at));
    }
    for (node, spells) in open {
        spells.into_values().for_each(|at| all[at].is_deposed = context.deposed.contains(node));
    }
    all
}

/// Drops any that has nothing left, or whose takeover is known to be missing among the observations.
fn end_at_takeovers(spells: &mut Vec<Spell>, timeline: &Timeline) {
    let mut takeovers = HashMap::<String, Vec<(Term, u64)>>::new();
    for seen in &timeline.all {
        if let Fact::Takeover { node, term } = seen.fact {
            takeovers.entry(other_than(node)).or_default().push((*term, seen.at));
        }
    }
    takeovers.values_mut().for_each(|all| all.sort_unstable());
    spells.retain_mut(|spell| {
        let all = takeovers.get(&*spell.node).map_or(&[][..], Vec::as_slice);
        let next = all.get(all.partition_point(|it| it.0 <= spell.term));
        let Some(&(_, at)) = next.filter(|it| it.0.plan == spell.term.plan) else {
            return !spell.is_deposed;
        };
        if at < spell.span.ended {
            spell.span.close(at);
        }
        spell.span.length() > 0
    });
}

pub(super) fn substitutions<'a>(
    spells: &'a [Spell],
    &Context { links, grouping, .. }: &'a Context,
) -> impl Iterator<Item = Event> {
    let input = |it: &'a Spell| match it.subject {
        Subject::Input(input) => input,
        _ => None,
    };
    let is_linked = move |it| input(it).map(|name| links.by_input.contains_key(name));
    let likeness = |it: &&'a Spell| Likeness(it.span, is_linked(it), (&it.node, it.subject));
    grouping.join_within(LOOK_MS / 2, spells.iter().collect(), likeness).into_iter().map(
        move |(span, group)| {
            let controllers = sorted(group.iter().map(|it| controller_of(&it.node)));
            let are_links = is_linked(group[0]) == Some(true);
            let signals = sorted(group.into_iter().filter_map(input));
            let text = match signals.len() {
                0 => format!(
                    "inputs of {} took their safe values for a moment",
                    first_and_more(&controllers)
                ),
                1 if are_links => {
                    format!("the link to {} fell to its safe value {}", signals[0], span.words())
                }
                _ if are_links => format!(
                    "the links to {} fell to their safe values {}",
                    first_and_more(&signals),
                    span.words()
                ),
                1 => format!("{} took its safe value {}", signals[0], span.words()),
                _ => {
                    format!("{} took their safe values {}", first_and_more(&signals), span.words())
                }
            };
            Event {
                controllers,
                signals,
                ..span.event(if are_links { "link" } else { "substitute" }, text)
            }
        },
    )
}
