//! What hosts saw go wrong as a stall began.
//!
//! The faults of the stalled streams' own leaders and their hosts are its causes. Without any, it is the other fault that
//! lasted longest, and without that, what a leader waited for.

use super::faults::{Fault, Faults};
use super::hosts::{self, Absence};
use super::places::Places;
use super::stalls::Stall;
use super::timeline::Timeline;
use super::{AFTER_MS, BEFORE_MS, Event, first_and_more, sorted};
use deploy::events::{Awaited, Fact, STALL_MS};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use trace::counted;

pub(super) struct Suspects<'a> {
    faults: &'a Faults<'a>,
    absences: &'a [Absence<'a>],
    /// In order: when an instance began to wait, and for what.
    waits: Vec<(u64, &'a str, &'a [Awaited])>,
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
    began: u64,
    ended: u64,
    witnesses: usize,
    has_stood_still: bool,
}

impl<'a> Suspects<'a> {
    pub fn new(timeline: &Timeline<'a>, faults: &'a Faults, absences: &'a [Absence]) -> Self {
        let mut waits = Vec::from_iter(timeline.all.iter().filter_map(|it| match it.fact {
            Fact::Waits { node, awaited } => Some((it.at, &**node, &awaited[..])),
            Fact::Stalled { node, awaited, .. } => Some((it.at, node, awaited.as_slice())),
            _ => None,
        }));
        waits.sort_by_key(|it| it.0);
        Self { faults, absences, waits }
    }

    pub fn cause_of(&self, stall: &Stall, places: &Places) -> Cause {
        let (began, latest) = (stall.span.began(), stall.last_began + AFTER_MS);
        let earliest = began.saturating_sub(BEFORE_MS);
        let leaders = Vec::from_iter(stall.leaders());
        let hosts = leaders.iter().filter_map(|(plan, it)| Some(places.instance(*plan, it)?.host));
        let (hosts, leaders) =
            (HashSet::from_iter(hosts), HashSet::from_iter(leaders.iter().map(|it| &*it.1)));

        let place = |time| self.waits.partition_point(|it| it.0 < time);
        let waits =
            self.waits[place(earliest)..place(latest)].iter().filter(|it| leaders.contains(it.1));
        let awaited =
            BTreeSet::from_iter(waits.flat_map(|it| it.2.iter().map(|what| (what, it.1))));
        let inputs = sorted(awaited.iter().filter_map(|it| match it.0 {
            Awaited::Input(input) => Some(input),
            _ => None,
        }));
        let waiting =
            |what| Vec::from_iter(awaited.iter().filter(|it| *it.0 == what).map(|it| it.1));
        let [hung, unsaved, held] =
            [Awaited::Itself, Awaited::Recorders, Awaited::Change].map(waiting);

        let mut troubles = self.troubles(began + STALL_MS / 2..latest, [&leaders, &hosts]);
        // Only a feeder or a medium keeps an input away.
        let is_enough = unsaved.is_empty() && (!inputs.is_empty() || !held.is_empty());
        let feeds = |it: &Trouble| {
            it.fault.is_some() && ["feed-", "med-"].iter().any(|kind| it.name.starts_with(kind))
        };
        troubles.retain(|it| it.is_own || it.began >= earliest && (!is_enough || feeds(it)));
        // Its end is seen a moment late, so all that last until then are as good.
        let end = stall.span.ended.saturating_sub(AFTER_MS);
        troubles.sort_by_key(|it| {
            let merit = (it.is_own, it.ended.min(end), it.fault.is_some(), it.witnesses);
            (Reverse(merit), it.began.abs_diff(began))
        });
        let words = match &troubles[..] {
            [first, others @ ..] => return self.blame(first, others),
            _ if !hung.is_empty() => format!(", while {} did not run", first_and_more(&hung)),
            _ if !unsaved.is_empty() => ", waiting for the recorders".into(),
            _ if !held.is_empty() => ", held by a change".into(),
            _ if !inputs.is_empty() => format!(", waiting for input {}", first_and_more(&inputs)),
            _ => String::new(),
        };
        let signals =
            if is_enough && hung.is_empty() && held.is_empty() { inputs } else { Vec::new() };
        Cause { subject: words.clone(), words, signals, nodes: sorted(hung), hosts: Vec::new() }
    }

    /// Those that had begun by the end of this time, and were not over at its start.
    fn troubles(
        &self,
        time: std::ops::Range<u64>,
        [leaders, hosts]: [&HashSet<&str>; 2],
    ) -> Vec<Trouble<'a>> {
        let new = |name, fault, is_own, began, ended| Trouble {
            name,
            fault,
            is_own,
            began,
            ended,
            witnesses: 0,
            has_stood_still: false,
        };
        let mut absent = BTreeMap::new();
        let absences = self.absences.iter().take_while(|it| it.span.began() <= time.end);
        for it @ &Absence { host, span } in absences.filter(|it| it.span.ended >= time.start) {
            let own = absent.entry(host).or_insert(new(
                host,
                None,
                hosts.contains(host),
                span.began(),
                0,
            ));
            (own.ended, own.witnesses) = (own.ended.max(span.ended), own.witnesses + 1);
            own.has_stood_still |= it.is_standstill();
        }
        let faults = self.faults.all.iter().take_while(|it| it.began.at <= time.end);
        let faults = faults.filter(|it| it.stalls_until() >= time.start);
        let faults = faults.map(|it| {
            new(it.node, Some(it), leaders.contains(it.node), it.began.at, it.stalls_until())
        });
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
                let label = self.faults.label(it.node, it.began.at);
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
        let [nodes, hosts, signals] = [&self.nodes, &self.hosts, &self.signals].map(Vec::clone);
        Event { text: event.text + &self.words, nodes, hosts, signals, ..event }
    }
}
