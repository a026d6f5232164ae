//! Stalls, and the times in which safe values stood in for readings.
//!
//! A host sees such a *spell* in any instance that takes itself for the leader. One that is cut off does so
//! long after it has been replaced. So a spell counts only up to the next takeover from that instance.

use super::faults::Faults;
use super::{AFTER_MS, Context, Event, TOGETHER_MS};
use super::{controller_of, first_and_more, other_than, seconds, sorted};
use deploy::events::{Fact, Observation, STALL_MS, Term};
use std::collections::{BTreeSet, HashMap};
use trace::counted;

/// The longest that one stall is taken to need to reach the next controller.
const SPREADING_MS: u64 = 2 * TOGETHER_MS;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Stall,
    Substitution,
}

/// How a spell has ended. The greater leaves more open.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Seen,
    /// Its host fell silent first.
    Unseen,
    NotYet,
}

struct Spell<'a> {
    kind: Kind,
    node: &'a str,
    host: &'a str,
    term: Term,
    began: u64,
    ended: u64,
    end: End,
    /// Whether its instance has since been found not to lead.
    is_deposed: bool,
    streams: u32,
    inputs: Vec<&'a str>,
}

pub(super) fn events(
    observations: &BTreeSet<Observation>,
    faults: &Faults,
    context: &Context,
) -> Vec<Event> {
    let mut spells = seen(observations, context);
    end_at_takeovers(&mut spells, observations);
    let (mut stalls, substitutions): (Vec<_>, Vec<_>) =
        spells.iter().partition(|it| it.kind == Kind::Stall);
    stalls.retain(|it| it.ended >= it.began + STALL_MS);

    let (mut events, mut rest) = (Vec::new(), &stalls[..]);
    while let Some(first) = rest.first() {
        let (mut began, mut ended) = (first.began, first.ended);
        let follows = |it: &&&Spell| {
            let follows = it.began <= ended.min(began + SPREADING_MS);
            (began, ended) = (it.began, ended.max(it.ended));
            follows
        };
        let (whole, later) = rest.split_at(rest.iter().take_while(follows).count());
        events.push(stall(whole, faults));
        rest = later;
    }
    let mut rest = &substitutions[..];
    while let Some(first) = rest.first() {
        let (whole, later) =
            rest.split_at(rest.partition_point(|it| it.began <= first.began + TOGETHER_MS));
        events.push(substitution(whole));
        rest = later;
    }
    events
}

/// In the order of their starts, as each host saw them.
fn seen<'a>(observations: &'a BTreeSet<Observation>, context: &Context) -> Vec<Spell<'a>> {
    /// A host's spells that go on, and its last sign of life.
    type Open<'a> = (HashMap<(&'a str, Kind), usize>, u64);
    let (mut all, mut hosts) = (Vec::<Spell>::new(), HashMap::<&str, Open>::new());
    let lose_sight = |spell: &mut Spell, alive: u64| {
        (spell.ended, spell.end) = (alive.max(spell.began + STALL_MS), End::Unseen)
    };
    for &Observation { time_ms, ref host, ref fact } in observations {
        let (open, alive) = hosts.entry(host).or_default();
        let close = |spell: &mut Spell| (spell.ended, spell.end) = (time_ms, End::Seen);
        match fact {
            Fact::Stalled { node, term, .. } | Fact::Substituted { node, term, .. } => {
                let (kind, streams, inputs) = match fact {
                    Fact::Stalled { streams, .. } => (Kind::Stall, *streams, &[][..]),
                    Fact::Substituted { inputs, .. } => (Kind::Substitution, 0, &inputs[..]),
                    _ => unreachable!("it is one of the two"),
                };
                let at = *open.entry((node, kind)).or_insert_with(|| {
                    all.push(Spell {
                        kind,
                        node,
                        host,
                        term: *term,
                        began: time_ms,
                        ended: u64::MAX,
                        end: End::NotYet,
                        is_deposed: false,
                        streams,
                        inputs: Vec::new(),
                    });
                    all.len() - 1
                });
                all[at].streams = streams;
                all[at].inputs.extend(inputs.iter().map(String::as_str));
            }
            Fact::Moved { node } => {
                open.remove(&(node, Kind::Stall)).into_iter().for_each(|at| close(&mut all[at]))
            }
            Fact::Read { node } => open
                .remove(&(node, Kind::Substitution))
                .into_iter()
                .for_each(|at| close(&mut all[at])),
            Fact::Deposed { node, .. } | Fact::Takeover { node, .. } => {
                for at in [Kind::Stall, Kind::Substitution]
                    .map(|kind| open.remove(&(node, kind)))
                    .into_iter()
                    .flatten()
                {
                    close(&mut all[at]);
                    all[at].is_deposed = true;
                }
            }
            Fact::Replanned | Fact::Stopped => open.drain().for_each(|(_, at)| close(&mut all[at])),
            Fact::Started { .. } => {
                open.drain().for_each(|(_, at)| lose_sight(&mut all[at], *alive))
            }
            _ => {}
        }
        *alive = time_ms;
    }
    for (open, alive) in hosts.into_values() {
        for spell in open.into_values() {
            let spell = &mut all[spell];
            spell.is_deposed = context.deposed.contains(spell.node);
            (!context.running.contains(spell.host)).then(|| lose_sight(spell, alive));
        }
    }
    all
}

/// Drops any that has nothing left, or whose takeover is known to be missing among the observations.
fn end_at_takeovers(spells: &mut Vec<Spell>, observations: &BTreeSet<Observation>) {
    let mut takeovers = HashMap::<String, Vec<(Term, u64)>>::new();
    for Observation { time_ms, fact, .. } in observations {
        if let Fact::Takeover { node, term } = fact {
            takeovers.entry(other_than(node)).or_default().push((*term, *time_ms));
        }
    }
    takeovers.values_mut().for_each(|all| all.sort_unstable());
    spells.retain_mut(|spell| {
        let all = takeovers.get(spell.node).map_or(&[][..], Vec::as_slice);
        let next = all.get(all.partition_point(|it| it.0 <= spell.term));
        let Some(&(_, time_ms)) = next.filter(|it| it.0.plan == spell.term.plan) else {
            return !spell.is_deposed;
        };
        if time_ms < spell.ended {
            (spell.ended, spell.end) = (time_ms, End::Seen);
        }
        spell.began < spell.ended
    });
}

/// Their span, in words and as an event that lacks its text.
fn span(kind: &'static str, spells: &[&Spell]) -> (String, Event) {
    let ended = spells.iter().map(|it| it.ended).max().expect("there is one");
    let (began, end) = (spells[0].began, spells.iter().map(|it| it.end).max());
    let words = match end {
        Some(End::Seen) => format!("for {}", seconds(ended - began)),
        Some(End::Unseen) => format!("for at least {}", seconds(ended - began)),
        _ => "until now".into(),
    };
    let duration_ms = (end == Some(End::Seen)).then_some(ended - began);
    let controllers = sorted(spells.iter().map(|it| controller_of(it.node)));
    (words, Event { duration_ms, controllers, ..Event::new(kind, began, String::new()) })
}

/// It names the fault that began with it and lasted through most of it. One that was over is no cause.
fn stall(spells: &[&Spell], faults: &Faults) -> Event {
    let (words, event) = span("stall", spells);
    let mut streams = HashMap::<_, u32>::new();
    for spell in spells {
        let most = streams.entry(controller_of(spell.node)).or_default();
        *most = spell.streams.max(*most);
    }
    let streams = counted(streams.values().sum::<u32>() as usize, "stream");

    let began = event.time_ms;
    // Its end is seen a moment late, so all faults that last until then are as good.
    let end = event.duration_ms.map_or(u64::MAX, |ms| began + ms.saturating_sub(AFTER_MS));
    let causes = faults.all[faults.near(began)].iter();
    let causes = causes.filter(|it| !it.is_covered && it.felt_until() >= began + STALL_MS / 2);
    let cause = causes
        .max_by_key(|it| (it.felt_until().min(end), std::cmp::Reverse(it.began.abs_diff(began))));
    let after = cause
        .map(|it| format!(", after {} {}", faults.label(it.node, it.began), it.words()))
        .unwrap_or_default();
    let nodes = Vec::from_iter(cause.map(|it| it.node.into()));
    Event { text: format!("{streams} stalled {words}{after}"), nodes, ..event }
}

fn substitution(spells: &[&Spell]) -> Event {
    let (words, event) = span("substitute", spells);
    let signals = sorted(spells.iter().flat_map(|it| it.inputs.iter().copied()));
    let text = match signals.len() {
        0 => format!(
            "inputs of {} took their safe values for a moment",
            first_and_more(&event.controllers)
        ),
        1 => format!("{} took its safe value {words}", signals[0]),
        _ => format!("{} took their safe values {words}", first_and_more(&signals)),
    };
    Event { text, signals, ..event }
}
