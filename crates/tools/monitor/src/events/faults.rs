//! Each time that a node was dead, paused or cut off, from its start to its end.

use super::{AFTER_MS, BEFORE_MS, Event, TOGETHER_MS, first_and_more, label, seconds, together};
use deploy::events::{Command, Fact, Mishap, Observation};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

/// A node that has been started again may need this long to do its work.
const BOOT_MS: u64 = 1_000;
/// A death and a start that are this close are one event. It is the longest back-off, and some.
const RESTART_MS: u64 = 3_000;

pub(super) struct Fault<'a> {
    pub node: &'a str,
    pub host: &'a str,
    pub mishap: Mishap,
    how: Option<&'a str>,
    pub began: u64,
    ended: Option<u64>,
    /// Whether it ended with the node's recovery, and not with its process or its host's.
    has_recovered: bool,
    /// Whether a takeover has made up for it.
    pub is_covered: bool,
}

impl Fault<'_> {
    /// Until when it may have done harm.
    pub fn felt_until(&self) -> u64 {
        let boot = if self.mishap == Mishap::Died { BOOT_MS } else { 0 };
        self.ended.map_or(u64::MAX, |it| it + boot)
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

/// In the order of their starts.
pub(super) struct Faults<'a> {
    pub all: Vec<Fault<'a>>,
    /// Starts after deaths that are older than the observations.
    late_starts: Vec<(u64, &'a str)>,
    /// By node: when an order came for it, and under which other name, if any.
    orders: HashMap<&'a str, Vec<(u64, Option<&'a str>)>>,
}

impl<'a> Faults<'a> {
    pub fn of(observations: &'a BTreeSet<Observation>) -> Self {
        let (mut all, mut late_starts) = (Vec::<Fault>::new(), Vec::new());
        let mut orders = HashMap::<_, Vec<_>>::new();
        let mut open = HashMap::<&str, HashMap<(&str, Mishap), usize>>::new();
        for &Observation { time_ms, ref host, ref fact } in observations {
            let open = open.entry(host).or_default();
            match fact {
                Fact::Mishap { node, mishap, how } => {
                    if *mishap == Mishap::Died {
                        let pause = open.remove(&(node, Mishap::Paused));
                        pause.into_iter().for_each(|at| all[at].ended = Some(time_ms));
                    }
                    let earlier = open.insert((node, *mishap), all.len());
                    earlier.into_iter().for_each(|at| all[at].ended = Some(time_ms));
                    all.push(Fault {
                        node,
                        host,
                        mishap: *mishap,
                        how: how.as_deref(),
                        began: time_ms,
                        ended: None,
                        has_recovered: false,
                        is_covered: false,
                    });
                }
                Fact::Recovered { node, from } => match open.remove(&(node, *from)) {
                    Some(at) => (all[at].ended, all[at].has_recovered) = (Some(time_ms), true),
                    None if *from == Mishap::Died => late_starts.push((time_ms, node.as_str())),
                    None => {}
                },
                Fact::Command(Command { nodes, alias, .. }) => {
                    for node in nodes {
                        orders.entry(node.as_str()).or_default().push((time_ms, alias.as_deref()));
                    }
                }
                Fact::Started { .. } | Fact::Replanned | Fact::Stopped => {
                    open.drain().for_each(|(_, at)| all[at].ended = Some(time_ms))
                }
                _ => {}
            }
        }
        Self { all, late_starts, orders }
    }

    /// What an order has brought about has the name that the order had.
    pub fn label(&self, node: &str, time_ms: u64) -> String {
        let orders = self.orders.get(node).map_or(&[][..], Vec::as_slice);
        let last = orders[..orders.partition_point(|it| it.0 <= time_ms)].last();
        label(node, last.filter(|it| time_ms <= it.0 + BEFORE_MS).and_then(|it| it.1))
    }

    /// The positions of those that began near enough to be the cause of an effect at this time.
    pub fn near(&self, time_ms: u64) -> Range<usize> {
        let before = |limit: u64| self.all.partition_point(|it| it.began < limit);
        before(time_ms.saturating_sub(BEFORE_MS))..before(time_ms + AFTER_MS + 1)
    }

    /// A cut or a resignation is an order, and is listed as such.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        let start = |time, node| (time, ("restart", "was started again".to_owned()), node);
        let mut things = Vec::from_iter(self.late_starts.iter().map(|it| start(it.0, it.1)));
        for fault in &self.all {
            let Fault { node, began, .. } = *fault;
            let (how, ended) =
                (fault.how.unwrap_or("died"), fault.ended.filter(|_| fault.has_recovered));
            let key = match (fault.mishap, ended) {
                (Mishap::Died, Some(ended)) if ended <= began + RESTART_MS => {
                    ("restart", format!("{how}, and was started again"))
                }
                (Mishap::Died, _) => {
                    things.extend(ended.map(|time| start(time, node)));
                    ("exit", how.into())
                }
                (Mishap::Paused, None) => ("pause", "was paused".into()),
                (Mishap::Paused, Some(ended)) => {
                    ("pause", format!("was paused for {}", seconds(ended - began)))
                }
                (Mishap::CutOff | Mishap::Resigned, _) => continue,
            };
            things.push((began, key, node));
        }
        things.sort_by_key(|it| it.0);
        together(TOGETHER_MS, things).map(|(time_ms, (kind, how), nodes)| {
            let how = if nodes.len() > 1 { how.replace("was ", "were ") } else { how };
            let labels = Vec::from_iter(nodes.iter().map(|node| self.label(node, time_ms)));
            let event = Event::new(kind, time_ms, format!("{} {how}", first_and_more(&labels)));
            Event { nodes: nodes.into_iter().map(String::from).collect(), ..event }
        })
    }
}
