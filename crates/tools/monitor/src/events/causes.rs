//! What hosts saw go wrong as a stall began, or as a lamp fell.
//!
//! The faults of the streams' own leaders and of their hosts are its causes. Without any, it is the other fault that
//! lasted longest, and without that, what a leader waited for and what was latest.

use super::delays::{self, Delay};
use super::event::Event;
use super::faults::{Fault, Faults};
use super::groups::LOOK_MS;
use super::hosts::{self, Absence};
use super::timeline::{AFTER_MS, BEFORE_MS, Timeline};
use super::words::{controller_of, first_and_more, sorted};
use deploy::events::{Awaited, Fact, Lateness, Mishap, STALL_MS};
use rustc_hash::FxHashSet;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use trace::counted;

/// A part that has been late now and then for longer than this was seldom at its worst.
const CHRONIC_MS: u64 = 5_000;
const CHRONIC_SHARE: u32 = 8;

pub(super) struct Suspects<'a> {
    labels: &'a Faults<'a>,
    faults: Spans<&'a Fault<'a>>,
    absences: Spans<&'a Absence<'a>>,
    delays: Spans<&'a Delay<'a>>,
    /// In order: when an instance began to wait, and for what.
    waits: Vec<(u64, &'a str, &'a Awaited)>,
    /// In order: when an instance took over, or else a host ended its plan.
    moves: Vec<(u64, Option<&'a str>)>,
}

/// What a cause is sought for.
pub(super) struct Effect<'a> {
    /// From when its first stream was hit until its last was.
    pub began: Range<u64>,
    /// A fault that was over by then is no cause, and all that lasted until the second time are as good.
    pub outlasted: [u64; 2],
    /// The instances that led its streams, and their hosts.
    pub leaders: FxHashSet<&'a str>,
    pub hosts: FxHashSet<&'a str>,
    /// What those hosts found late just then.
    pub suspects: Vec<&'a Lateness>,
}

#[derive(Default)]
pub(super) struct Cause {
    /// Such as ", after c2 died".
    words: String,
    /// The first that the words name.
    subject: String,
    nodes: Vec<String>,
    hosts: Vec<String>,
    signals: Vec<String>,
}

/// A node's fault, or a host's absence with all who saw it.
struct Trouble<'a> {
    name: &'a str,
    fault: Option<&'a Fault<'a>>,
    is_own: bool,
    time: Range<u64>,
    witnesses: usize,
    has_stood_still: bool,
}

/// Finds the things of one moment among those of years. Few last long.
struct Spans<T> {
    short: Vec<(Range<u64>, T)>,
    long: Vec<(Range<u64>, T)>,
}

impl<T> Spans<T> {
    const LONG_MS: u64 = 600_000;

    /// They are in the order of their starts.
    fn new(all: impl Iterator<Item = (Range<u64>, T)>) -> Self {
        let (short, long) =
            all.partition(|it| it.0.end.saturating_sub(it.0.start) <= Self::LONG_MS);
        Self { short, long }
    }

    /// Those that had begun by the second time, and were not over at the first.
    fn during(&self, [from, to]: [u64; 2]) -> impl Iterator<Item = &(Range<u64>, T)> {
        let first = self.short.partition_point(|it| it.0.start + Self::LONG_MS < from);
        let begun = [&self.long[..], &self.short[first..]]
            .map(|all| all.iter().take_while(move |it| it.0.start <= to));
        begun.into_iter().flatten().filter(move |it| it.0.end >= from)
    }
}

impl<'a> Suspects<'a> {
    pub fn new(
        timeline: &Timeline<'a>,
        faults: &'a Faults,
        absences: &'a [Absence],
        delays: &'a [Delay],
    ) -> Self {
        let (mut waits, mut moves) = (Vec::new(), Vec::new());
        for it in &timeline.all {
            match it.fact {
                Fact::Waits { nodes, awaited } => {
                    waits.extend(nodes.iter().map(|node| (it.at, &**node, awaited)))
                }
                Fact::Stalled { node, awaited: Some(awaited), .. } => {
                    waits.push((it.at, node, awaited))
                }
                Fact::Takeover { node, .. } => moves.push((it.at, Some(controller_of(node)))),
                Fact::Replanned => moves.push((it.at, None)),
                _ => {}
            }
        }
        waits.sort_by_key(|it| it.0);
        moves.sort_by_key(|it| it.0);
        // Nothing ends a resignation that no takeover has followed.
        let limit = |it: &Fault| {
            if it.mishap == Mishap::Resigned { it.began.at + BEFORE_MS } else { u64::MAX }
        };
        Self {
            labels: faults,
            faults: Spans::new(
                faults.all.iter().map(|it| (it.began.at..it.stalls_until().min(limit(it)), it)),
            ),
            absences: Spans::new(absences.iter().map(|it| (it.span.began()..it.span.ended, it))),
            delays: Spans::new(delays.iter().map(|it| (it.span.began()..it.span.ended, it))),
            waits,
            moves,
        }
    }

    pub fn cause_of(&self, effect: &Effect) -> Cause {
        let Effect { began, outlasted: [least, enough], leaders, .. } = effect;
        let (earliest, latest) = (began.start.saturating_sub(BEFORE_MS), began.end + AFTER_MS);
        let place = |time| self.waits.partition_point(|it| it.0 < time);
        let waits =
            self.waits[place(earliest)..place(latest)].iter().filter(|it| leaders.contains(it.1));
        let awaited = BTreeSet::from_iter(waits.map(|it| (it.2, it.1)));
        let inputs = sorted(awaited.iter().filter_map(|it| match it.0 {
            Awaited::Input(input) => Some(input),
            _ => None,
        }));
        let waiting =
            |what| Vec::from_iter(awaited.iter().filter(|it| *it.0 == what).map(|it| it.1));
        let [hung, unsaved, held] =
            [Awaited::Itself, Awaited::Recorders, Awaited::Change].map(waiting);

        let mut troubles = self.troubles([*least, latest], effect);
        // Only a feeder or a medium keeps an input away.
        let is_enough = unsaved.is_empty() && (!inputs.is_empty() || !held.is_empty());
        let feeds = |it: &Trouble| {
            it.fault.is_some() && ["feed-", "med-"].iter().any(|kind| it.name.starts_with(kind))
        };
        troubles.retain(|it| it.is_own || it.time.start >= earliest && (!is_enough || feeds(it)));
        troubles.sort_by_key(|it| {
            let merit = (it.is_own, it.time.end.min(*enough), it.fault.is_some(), it.witnesses);
            (Reverse(merit), it.time.start.abs_diff(began.start))
        });
        let mut cause = Cause::default();
        cause.words = match &troubles[..] {
            [first, others @ ..] => return self.blame(first, others),
            _ if !hung.is_empty() => format!(", while {} did not run", first_and_more(&hung)),
            _ if !unsaved.is_empty() => ", waiting for the recorders".into(),
            _ if !held.is_empty() => ", held by a change".into(),
            _ if !inputs.is_empty() => {
                cause.signals = inputs;
                format!(", waiting for input {}", first_and_more(&cause.signals))
            }
            _ => String::new(),
        };
        let time = [began.start.saturating_sub(STALL_MS), latest.max(*least)];
        if let Some(late) = self.latest(time, effect).filter(|_| !is_enough && hung.is_empty()) {
            cause.words += &format!(", while {} was late", delays::name(&late.part, &[&late.host]));
            cause.hosts = delays::ends(late).cloned().collect();
        }
        Cause { subject: cause.words.clone(), nodes: sorted(hung), ..cause }
    }

    fn latest<'b>(&'b self, time: [u64; 2], effect: &Effect<'b>) -> Option<&'b Lateness> {
        let noted = self.delays.during(time).map(|(span, it)| {
            let is_chronic = span.start < time[0] && span.end - span.start > CHRONIC_MS;
            (it.what.weight() / if is_chronic { CHRONIC_SHARE } else { 1 }, &it.what)
        });
        Some(noted.chain(effect.suspects.iter().map(|&it| (it.weight(), it))).max()?.1)
    }

    /// A pause that is too short for a stall may still make lamps fall.
    pub fn cause_of_fall(&self, effect: &Effect) -> Cause {
        let (mut cause, began) = (self.cause_of(effect), effect.began.start);
        let place = |time| self.moves.partition_point(|it| it.0 < time);
        let moves = &self.moves[place(began.saturating_sub(STALL_MS))..place(began + AFTER_MS)];
        let moved = sorted(moves.iter().filter_map(|it| it.1));
        let words = match &cause.words[..] {
            words if words.starts_with(", after") => return cause,
            _ if moves.iter().any(|it| it.1.is_none()) => ", at a change".into(),
            _ if !moved.is_empty() => format!(", as the lead of {} moved", first_and_more(&moved)),
            "" => ", though no host, link or disk was found late".into(),
            _ => return cause,
        };
        cause.words.insert_str(0, &words);
        cause
    }

    fn troubles(&self, time: [u64; 2], Effect { leaders, hosts, .. }: &Effect) -> Vec<Trouble<'a>> {
        let new = |name, fault, is_own, time: &Range<u64>| Trouble {
            name,
            fault,
            is_own,
            time: time.clone(),
            witnesses: 0,
            has_stood_still: false,
        };
        let mut absent = BTreeMap::new();
        // A witness that has lost its recorders dates a stall by its last look, and a silence may be found late too.
        let absences = self.absences.during([time[0], time[1] + LOOK_MS - AFTER_MS]);
        for (time, it) in absences.filter(|it| it.0.start <= time[1] || hosts.contains(it.1.host)) {
            let own =
                absent.entry(it.host).or_insert(new(it.host, None, hosts.contains(it.host), time));
            own.time = own.time.start.min(time.start)..own.time.end.max(time.end);
            own.witnesses += 1;
            own.has_stood_still |= it.is_standstill();
        }
        let faults = self
            .faults
            .during(time)
            .map(|(time, it)| new(it.node, Some(*it), leaders.contains(it.node), time));
        faults.chain(absent.into_values()).collect()
    }

    fn blame(&self, first: &Trouble, others: &[Trouble]) -> Cause {
        // A host that is cut off finds all its neighbours silent, and is their only accuser.
        let counts =
            |it: &&Trouble| it.is_own && (it.fault.is_some() || 2 * it.witnesses > first.witnesses);
        let (mut nodes, mut hosts) = (Vec::new(), Vec::new());
        for it in [first].into_iter().chain(others.iter().filter(counts)) {
            let names = if it.fault.is_some() { &mut nodes } else { &mut hosts };
            names.extend((!names.iter().any(|name| name == it.name)).then(|| it.name.to_owned()));
        }
        let (mut words, more) = match first.fault {
            Some(it) => {
                let label = self.labels.label(it.node, it.began.at);
                (format!(", after {label} {}", it.words()), nodes.len() + hosts.len() - 1)
            }
            None => {
                let how = if first.has_stood_still { "stood still" } else { "fell silent" };
                (format!(", after {} {how}", hosts::name(&hosts)), nodes.len())
            }
        };
        if more > 0 {
            words += &format!(", and {}", counted(more, "other fault"));
        }
        Cause { words, subject: first.name.into(), nodes, hosts, signals: Vec::new() }
    }
}

impl Cause {
    pub fn is_known(&self) -> bool {
        !self.words.is_empty()
    }

    pub fn is_same(&self, other: &Self) -> bool {
        (&self.subject, &self.nodes, &self.signals)
            == (&other.subject, &other.nodes, &other.signals)
    }

    pub fn add_to(&self, event: Event) -> Event {
        let [nodes, hosts] = [&self.nodes, &self.hosts].map(Vec::clone);
        let signals = if event.signals.is_empty() { self.signals.clone() } else { event.signals };
        Event { text: event.text + &self.words, nodes, hosts, signals, ..event }
    }
}
