//! Each time that a node was dead, paused or cut off, from its start to its end.

use super::event::Event;
use super::groups::{Grouping, Likeness, Span};
use super::timeline::{BEFORE_MS, Seen, Timeline};
use super::words::{first_and_more, label, seconds};
use deploy::events::{Command, Fact, Mishap};
use std::collections::HashMap;

/// A node that has been started again may need this long to do its work.
const BOOT_MS: u64 = 1_000;
/// A death and a start that are this close are one event. It is the longest back-off, and some.
const RESTART_MS: u64 = 3_000;

pub(super) struct Fault<'a> {
    pub node: &'a str,
    pub mishap: Mishap,
    how: Option<&'a str>,
    pub began: Seen<'a>,
    /// The node's recovery, or the end of its process or of its host's.
    ended: Option<Seen<'a>>,
    /// When a takeover made up for it.
    pub covered: Option<u64>,
}

impl Fault<'_> {
    /// Until when it may have done harm.
    pub fn felt_until(&self) -> u64 {
        let boot = if self.mishap == Mishap::Died { BOOT_MS } else { 0 };
        self.ended.map_or(u64::MAX, |it| it.at + boot)
    }

    /// The same for streams, which move again after a takeover.
    pub fn stalls_until(&self) -> u64 {
        self.felt_until().min(self.covered.unwrap_or(u64::MAX))
    }

    pub fn words(&self) -> &'static str {
        match self.mishap {
            Mishap::Died => "died",
            Mishap::Paused => "was paused",
            Mishap::CutOff => "was cut off",
            Mishap::Resigned => "resigned",
        }
    }
}

pub(super) struct Faults<'a> {
    /// In the order of their starts.
    pub all: Vec<Fault<'a>>,
    /// Starts after deaths that are older than the observations.
    late_starts: Vec<(Seen<'a>, &'a str)>,
    /// By node: when an order came for it, and under which other name, if any.
    orders: HashMap<&'a str, Vec<(u64, Option<&'a str>)>>,
}

impl<'a> Faults<'a> {
    pub fn of(timeline: &Timeline<'a>) -> Self {
        let (mut all, mut late_starts) = (Vec::<Fault>::new(), Vec::new());
        let mut orders = HashMap::<_, Vec<_>>::new();
        let mut open = HashMap::<&str, HashMap<(&str, Mishap), usize>>::new();
        for &seen in timeline.lives.iter().flat_map(|it| &it.seen) {
            let open = open.entry(seen.host).or_default();
            match seen.fact {
                &Fact::Mishap { ref node, mishap, ref how } => {
                    let pause =
                        (mishap == Mishap::Died).then(|| open.remove(&(node, Mishap::Paused)));
                    let earlier = open.insert((node, mishap), all.len());
                    [pause.flatten(), earlier]
                        .into_iter()
                        .flatten()
                        .for_each(|at| all[at].ended = Some(seen));
                    let how = how.as_deref();
                    all.push(Fault { node, mishap, how, began: seen, ended: None, covered: None });
                }
                Fact::Recovered { node, from } => match open.remove(&(node, *from)) {
                    Some(at) => all[at].ended = Some(seen),
                    None if *from == Mishap::Died => late_starts.push((seen, node.as_str())),
                    None => {}
                },
                Fact::Command(Command { nodes, alias, .. }) => {
                    for node in nodes {
                        orders.entry(node.as_str()).or_default().push((seen.at, alias.as_deref()));
                    }
                }
                Fact::Started { .. } | Fact::Replanned | Fact::Stopped => {
                    open.drain().for_each(|(_, at)| all[at].ended = Some(seen))
                }
                _ => {}
            }
        }
        all.sort_by_key(|it| it.began.at);
        orders.values_mut().for_each(|it| it.sort_by_key(|order| order.0));
        Self { all, late_starts, orders }
    }

    /// What an order has brought about has the name that the order had.
    pub fn label(&self, node: &str, at: u64) -> String {
        let orders = self.orders.get(node).map_or(&[][..], Vec::as_slice);
        let last = orders[..orders.partition_point(|it| it.0 <= at)].last();
        label(node, last.filter(|it| at <= it.0 + BEFORE_MS).and_then(|it| it.1))
    }

    /// A cut or a resignation is an order, and is listed as such.
    pub fn events(&self, grouping: Grouping) -> impl Iterator<Item = Event> {
        let start = |seen, node| (seen, ("restart", "was started again".to_owned()), node);
        let mut things = Vec::from_iter(self.late_starts.iter().map(|it| start(it.0, it.1)));
        for fault in &self.all {
            let (Fault { node, began, .. }, how) = (fault, fault.how.unwrap_or("died"));
            let recovery = fault.ended.filter(|it| matches!(it.fact, Fact::Recovered { .. }));
            let key = match (fault.mishap, recovery.map(|it| it.at.saturating_sub(began.at))) {
                (Mishap::Died, Some(..=RESTART_MS)) => {
                    ("restart", format!("{how}, and was started again"))
                }
                (Mishap::Died, _) => {
                    things.extend(recovery.map(|seen| start(seen, node)));
                    ("exit", how.into())
                }
                (Mishap::Paused, None) => ("pause", "was paused".into()),
                (Mishap::Paused, Some(ms)) => ("pause", format!("was paused for {}", seconds(ms))),
                (Mishap::CutOff | Mishap::Resigned, _) => continue,
            };
            things.push((*began, key, node));
        }
        let groups = grouping.join(things, |it| Likeness(Span::moment(it.0), it.1.clone(), it.2));
        groups.into_iter().map(|(span, mut group)| {
            group.sort_by_key(|it| it.2);
            let (kind, how) = &group[0].1;
            let how = if group.len() > 1 { how.replace("was ", "were ") } else { how.clone() };
            let labels = Vec::from_iter(group.iter().map(|it| self.label(it.2, it.0.at)));
            let event = span.first.event(kind, format!("{} {how}", first_and_more(&labels)));
            Event { nodes: group.iter().map(|it| it.2.into()).collect(), ..event }
        })
    }
}
