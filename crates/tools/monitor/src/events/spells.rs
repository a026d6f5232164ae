//! Pairs the starts and the ends of *spells*: the times in which streams stood still, or a safe value stood in for
//! an input.
//!
//! A host sees a spell in any instance that takes itself for the leader. An instance that is cut off does so long
//! after it has been replaced. So a spell counts only up to the next takeover from that instance.

use super::groups::{End, LOOK_MS, Likeness, Span, TOGETHER_MS};
use super::places::Places;
use super::timeline::{Life, Seen, Timeline};
use super::vacancies::{Leads, Vacancy};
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
    /// Whether it began with the end of its instance's host.
    pub is_vacancy: bool,
    /// The boot that counted its streams. Another may have counted the same.
    pub boot: Option<u64>,
    /// Whether the saved times say what stood still then, so that it only gives a cause.
    pub is_decided: bool,
}

impl Spell<'_> {
    pub fn awaited_controller<'a>(&self, places: &Places<'a>) -> Option<&'a str> {
        let &Awaited::Controller(number) = self.awaited? else { return None };
        places.controller(self.term.plan, number)
    }

    /// An instance that stands down has not always been replaced. Its streams then stand still until either leads.
    ///
    /// Returns false if nothing is left, or if the lead that ended it may be missing among the observations.
    fn end_at_next_lead(&mut self, leads: &Leads, would_tell: impl Fn(&Self, u64) -> bool) -> bool {
        let (is_stall, ended) = (matches!(self.subject, Subject::Streams(_)), self.span.ended);
        let later = leads.after(&self.node, self.term);
        let next =
            later.filter(|it| self.is_deposed || it.node != self.node).min_by_key(|it| it.term);
        let Some(next) = next else {
            if self.is_deposed && is_stall && self.span.end == End::Seen {
                self.span.end = End::Unseen;
                return would_tell(self, ended);
            }
            return !self.is_deposed;
        };
        let is_sure = next.node != self.node
            || next.at <= ended.saturating_add(LOOK_MS)
            || next.streams.is_some() && would_tell(self, ended) && would_tell(self, next.at);
        if next.at < ended || self.is_deposed && is_stall {
            self.span.close(next.at);
        }
        is_sure && self.span.length() > 0
    }
}

/// The stalls, and the substitutions.
pub(super) fn all<'a>(
    timeline: &Timeline<'a>,
    places: &Places<'a>,
    context: &Context,
) -> (Vec<Spell<'a>>, Vec<Spell<'a>>) {
    let mut all = Vec::from_iter(timeline.lives.iter().flat_map(|it| seen(it, places, context)));
    let leads = Leads::of(timeline);
    let hosts = context.hosts.values().filter(|_| !context.is_whole);
    let whole_from = HashMap::<_, _>::from_iter(hosts.map(|it| (&**it, timeline.whole_from(it))));
    let is_whole =
        |host: &str, at| context.is_whole || whole_from.get(host).is_some_and(|&from| from <= at);
    add_vacancies(&mut all, leads.vacancies(timeline, places, is_whole));
    // Whether the other instance's host would have told of a lead until this time.
    let would_tell = |spell: &Spell, at| {
        let other = other_than(&spell.node);
        let host = places
            .instance(spell.term.plan, &other)
            .filter(|it| is_whole(it.host, spell.span.began()));
        host.and_then(|it| timeline.has_lived_on(it.host, at)) == Some(true)
    };
    all.retain_mut(|spell| spell.end_at_next_lead(&leads, would_tell));
    // A host that is late for a change goes on under the old plan.
    for spell in all.iter_mut().filter(|it| matches!(it.subject, Subject::Streams(_))) {
        let next = leads.after_plan(&spell.node, spell.term.plan, &context.models.plans);
        if let Some(at) = next.filter(|&it| it < spell.span.ended) {
            spell.span.close(at);
        }
    }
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
    (without_echoes(stalls), substitutions)
}

/// Each recorder's host may witness one stall, and one that starts later dates it later.
fn without_echoes(spells: Vec<Spell>) -> Vec<Spell> {
    // One that hears of old ticks from a recorder that has just started ends the stall, and begins it again at once.
    let spells = join_witnessed(spells, |it| it.span.first.host, TOGETHER_MS, Ord::max);
    // One that is paused or cut off sees the end late.
    join_witnessed(
        spells,
        |_| "",
        0,
        |one, other| match [one, other].map(|it| it.1 == End::Seen) {
            [true, true] => one.min(other),
            [true, false] => one,
            [false, true] => other,
            [false, false] => one.max(other),
        },
    )
}

/// Joins the witnessed stalls of one controller and one `group` that are less than `slack_ms` apart. `end` chooses
/// between the ends of two.
fn join_witnessed<'a>(
    mut spells: Vec<Spell<'a>>,
    group: impl Fn(&Spell<'a>) -> &'a str,
    slack_ms: u64,
    end: impl Fn((u64, End), (u64, End)) -> (u64, End),
) -> Vec<Spell<'a>> {
    let is_witnessed = |&at: &usize| matches!(spells[at].subject, Subject::Unsaved(_));
    let mut order = Vec::from_iter((0..spells.len()).filter(is_witnessed));
    order.sort_by_key(|&at| spells[at].span.began());
    let (mut firsts, mut is_echo) = (HashMap::new(), vec![false; spells.len()]);
    for at in order {
        let Spell { subject, term, host, span, is_doubtful, .. } = spells[at];
        let first = firsts.entry((subject, term.plan, host, group(&spells[at]))).or_insert(at);
        if *first != at && span.began() < spells[*first].span.ended.saturating_add(slack_ms) {
            let first = &mut spells[*first];
            (first.span.ended, first.span.end) =
                end((first.span.ended, first.span.end), (span.ended, span.end));
            first.is_doubtful &= is_doubtful;
            is_echo[at] = true;
        } else {
            *first = at;
        }
    }
    spells.into_iter().zip(is_echo).filter(|it| !it.1).map(|it| it.0).collect()
}

fn seen<'a>(life: &Life<'a>, places: &Places<'a>, context: &Context) -> Vec<Spell<'a>> {
    // By node. Those of other hosts' nodes are under no name.
    let (mut all, mut open) =
        (Vec::<Spell>::new(), HashMap::<&str, HashMap<Subject, usize>>::new());
    let mut followed = None::<Seen>;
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
            is_vacancy: false,
            boot: life.boot.number(),
            is_decided: false,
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
                // It is dated from the start of a silence, which may be older than its plan.
                let first = followed.filter(|it| it.at > seen.at).unwrap_or(seen);
                all.push(Spell {
                    span: Span::open(first, life, STALL_MS),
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
            Fact::Followed { .. } => followed = Some(seen),
            Fact::Replanned => ended.extend(open.drain().flat_map(|it| it.1.into_values())),
            Fact::Stopped => {
                for (subject, at) in open.drain().flat_map(|it| it.1) {
                    all[at].span.close(seen.at);
                    if !matches!(subject, Subject::Input(_)) {
                        all[at].span.end = End::Unseen;
                    }
                }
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

/// The stalls that a host had when it ended go on through the vacancy, and the instance's other streams begin one.
fn add_vacancies<'a>(spells: &mut Vec<Spell<'a>>, vacancies: Vec<Vacancy<'a>>) {
    let mut unfinished = HashMap::<_, Vec<usize>>::new();
    for (at, Spell { subject, node, span, boot, .. }) in spells.iter().enumerate() {
        if matches!(subject, Subject::Streams(_)) && span.end == End::Unseen {
            unfinished.entry((*boot, node.to_string())).or_default().push(at);
        }
    }
    for Vacancy { node, first, boot, next } in vacancies {
        let mut streams = next.streams.unwrap_or(0);
        for at in unfinished.remove(&(boot, node.clone())).unwrap_or_default() {
            spells[at].span.close(next.at);
            streams = streams.saturating_sub(spells[at].streams);
        }
        spells.extend((streams > 0).then(|| Spell {
            subject: Subject::Streams(u32::MAX),
            node: node.into(),
            host: first.host,
            term: next.term,
            span: Span { ended: next.at, ..Span::moment(first) },
            streams,
            awaited: Some(&Awaited::Itself),
            is_doubtful: false,
            is_deposed: false,
            is_vacancy: true,
            boot,
            is_decided: false,
        }));
    }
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
