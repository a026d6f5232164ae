//! What has happened to a run, put together from what each host has observed.
//!
//! One host sees a leader fail, and another sees its standby take over. `events`, `status` and the page all
//! get their lists from [`Events::of`], and differ only in how many observations they give it.

mod faults;
mod gaps;
mod models;
mod notices;
mod spells;
mod takeovers;
#[cfg(test)]
mod tests;

pub(crate) use models::Models;
pub(crate) use takeovers::TAKEOVER_CAUSES;

use deploy::events::{Command, Fact, Observation, Page};
use deploy::{Cluster, Manifest, STANDBY_SUFFIX};
use faults::Faults;
use models::short;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::Hash;
use std::ops::Range;
use trace::counted;

/// How long before an effect its cause may lie, and how long after it may seem to.
const BEFORE_MS: u64 = 5_000;
const AFTER_MS: u64 = 700;
/// Things that are this close, and otherwise alike, are one event.
const TOGETHER_MS: u64 = 1_000;
/// A command reaches all hosts within this time.
const SPREAD_MS: u64 = 5_000;
/// What is read before a window, for the causes of its first events.
const LEAD_IN_MS: u64 = 60 * 60 * 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Event {
    pub kind: &'static str,
    /// When it began, in Unix milliseconds.
    pub time_ms: u64,
    pub text: String,
    /// Once it is known to have ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<&'static str>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub controllers: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// Inputs or outputs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub signals: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tick: Option<u64>,
    /// Its hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
}

impl Event {
    fn new(kind: &'static str, time_ms: u64, text: String) -> Self {
        Self { kind, time_ms, text, ..Self::default() }
    }

    pub(crate) fn local_time(&self) -> impl std::fmt::Display {
        let time = jiff::Timestamp::from_millisecond(self.time_ms as i64).unwrap_or_default();
        time.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %T%.3f").to_string()
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} {:<10} {}", self.local_time(), self.kind, self.text)
    }
}

/// What the asker knows besides the observations.
pub(crate) struct Context<'a> {
    /// With each instance under its own name.
    pub manifest: &'a Manifest,
    /// By number.
    pub hosts: &'a BTreeMap<u32, String>,
    pub models: &'a Models,
    /// The hosts that run now, and have told all that they have seen.
    pub running: BTreeSet<&'a str>,
    /// Instances that are known not to lead now.
    pub deposed: BTreeSet<&'a str>,
}

/// Oldest first.
#[derive(Clone, Debug, Default)]
pub struct Events(pub Vec<Event>);

impl Events {
    /// Those that began within a span of Unix milliseconds, and the hosts whose last may be missing, with the cause.
    pub fn read(
        cluster: &Cluster,
        span: Range<u64>,
    ) -> Result<(Self, BTreeMap<String, String>), deploy::Error> {
        let day = Page::day_of(span.start.saturating_sub(LEAD_IN_MS));
        let mut gathered = cluster.gather_events(day)?;
        if day > 0 && gaps::may_begin_before(&gathered.observations()) {
            gathered = cluster.gather_events(0)?;
        }
        let hosts = cluster.network.directory.all().into_iter().map(|(at, it)| (at, it.name));
        let (hosts, is_stopped) = (BTreeMap::from_iter(hosts), cluster.is_stopped());
        let runs = |name: &&str| !is_stopped && !gathered.lacking.contains_key(*name);
        let context = Context {
            manifest: &cluster.manifest,
            hosts: &hosts,
            models: &Models::of(cluster)?,
            running: hosts.values().map(String::as_str).filter(runs).collect(),
            deposed: BTreeSet::new(),
        };
        let observations = gathered.observations();
        let Self(mut all) = Self::of(&observations, &context);
        all.retain(|event| span.contains(&event.time_ms) || gaps::is_open_at(event, span.start));
        Ok((Self(all), gathered.lacking))
    }

    pub(crate) fn of(observations: &BTreeSet<Observation>, context: &Context) -> Self {
        let mut faults = Faults::of(observations);
        let mut all = Vec::from_iter(context.models.changes(observations));
        all.extend(commands(observations));
        all.extend(starts_and_stops(observations, context));
        all.extend(gaps::events(observations, context));
        all.extend(faults.events());
        all.extend(takeovers::events(observations, &mut faults, context));
        all.extend(spells::events(observations, &faults, context));
        all.extend(falls(observations));
        all.extend(observations.iter().filter_map(|it| match &it.fact {
            Fact::Notice(notice) => Some(notices::event(notice, &it.host, it.time_ms)),
            _ => None,
        }));
        all.sort_by_key(|event| event.time_ms);
        Self(all)
    }

    pub(crate) fn latest_first(&self) -> impl Iterator<Item = &Event> {
        self.0.iter().rev()
    }

    /// The latest first.
    pub(crate) fn takeovers(&self) -> impl Iterator<Item = &Event> {
        self.latest_first().filter(|it| it.kind == "takeover")
    }
}

/// Joins things with one key that come within `span_ms` of the first. A member that comes again begins
/// another group, since that is another event. They are given in order of time.
fn together<Key: Clone + Eq + Hash, Member: Ord>(
    span_ms: u64,
    things: impl IntoIterator<Item = (u64, Key, Member)>,
) -> impl Iterator<Item = (u64, Key, Vec<Member>)> {
    let (mut groups, mut open) = (Vec::<(u64, Key, BTreeSet<Member>)>::new(), HashMap::new());
    for (time, key, member) in things {
        match open.get(&key).map(|&at: &usize| &mut groups[at]) {
            Some((first, _, members)) if time <= *first + span_ms && !members.contains(&member) => {
                members.insert(member);
            }
            _ => {
                open.insert(key.clone(), groups.len());
                groups.push((time, key, [member].into()));
            }
        }
    }
    groups.into_iter().map(|(time, key, members)| (time, key, Vec::from_iter(members)))
}

fn starts_and_stops(observations: &BTreeSet<Observation>, context: &Context) -> Vec<Event> {
    let (local, mut is_up) = (&net::Network::loopback().directory.hosts[&0].name, HashMap::new());
    let things = observations.iter().filter_map(|Observation { time_ms, host, fact }| {
        let key = match fact {
            Fact::Started { version, generation, .. } => {
                let mut how = format!("started on lockstep {version}");
                if let Some(hash) = context.models.at(*time_ms) {
                    how += &format!(", with {}", short(hash));
                }
                let last = is_up.insert(host, (true, *generation));
                if last.map_or(0, |it| it.1) < *generation {
                    how += &format!(", as generation {generation}");
                } else if last.is_some_and(|it| it.0) {
                    how += ", after a crash";
                }
                ("start", how)
            }
            Fact::Stopped => {
                is_up.entry(host).and_modify(|it| it.0 = false);
                ("stop", "stopped".into())
            }
            _ => return None,
        };
        Some((*time_ms, key, host.clone()))
    });
    let event = |(time_ms, (kind, how), hosts): (_, (_, String), Vec<String>)| {
        let who = match &hosts[..] {
            [only] if only == local => "the run".into(),
            _ => format!("host {}", first_and_more(&hosts)),
        };
        let model = context.models.at(time_ms).filter(|_| kind == "start").map(String::from);
        Event { hosts, model, ..Event::new(kind, time_ms, format!("{who} {how}")) }
    };
    together(SPREAD_MS, things).map(event).collect()
}

/// One command may go to many hosts.
fn commands(observations: &BTreeSet<Observation>) -> impl Iterator<Item = Event> {
    let things = observations.iter().filter_map(|Observation { time_ms, host, fact }| {
        let Fact::Command(command) = fact else { return None };
        Some((*time_ms, &command.verb, (host, command)))
    });
    let mut last = HashMap::new();
    // Two orders to one host are two commands.
    let things = Vec::from_iter(things.map(|(time, verb, (host, command))| {
        let count = last.entry((verb, host)).or_insert((time, 0));
        *count = (time, if time <= count.0 + TOGETHER_MS { count.1 + 1 } else { 0 });
        (time, (verb, count.1), (host, command))
    }));
    together(TOGETHER_MS, things).map(|(time_ms, (verb, _), parts)| {
        let named = |it: &Command| {
            Vec::from_iter(it.nodes.iter().map(|node| label(node, it.alias.as_deref())))
        };
        let labels = sorted(parts.iter().flat_map(|it| named(it.1)));
        let text = format!("{verb} {}", first_and_more(&labels)).trim_end().into();
        let nodes = sorted(parts.iter().flat_map(|it| &it.1.nodes));
        Event { nodes, ..Event::new("command", time_ms, text) }
    })
}

fn falls(observations: &BTreeSet<Observation>) -> impl Iterator<Item = Event> {
    // A driver tells a host's next start again of a lamp that is still out.
    let mut told = HashSet::new();
    let things = observations.iter().filter_map(|Observation { time_ms, host, fact }| {
        let fall = match fact {
            Fact::Fell { node, stream, boot_ms } if told.insert((host, stream, boot_ms)) => {
                (Some(stream), node, 1)
            }
            Fact::FellUnnamed { node, count } => (None, node, *count),
            _ => return None,
        };
        Some((*time_ms, (), fall))
    });
    together(TOGETHER_MS, Vec::from_iter(things)).map(|(time_ms, (), falls)| {
        let signals = sorted(falls.iter().flat_map(|it| it.0));
        let controllers = sorted(falls.iter().map(|it| controller_of(it.1)));
        let unnamed: u64 = falls.iter().filter(|it| it.0.is_none()).map(|it| it.2).sum();
        let text = match (&signals[..], signals.len() + unnamed as usize) {
            ([only], 1) => format!("{only} fell to its safe value"),
            ([first, ..], all) => format!("{first} and {} more fell to their safe values", all - 1),
            ([], all) => {
                format!("{} of {} fell", counted(all, "output"), first_and_more(&controllers))
            }
        };
        Event { signals, controllers, ..Event::new("fall", time_ms, text) }
    })
}

pub(crate) fn controller_of(instance: &str) -> &str {
    instance.strip_suffix(STANDBY_SUFFIX).unwrap_or(instance)
}

/// An instance in a text, under the name by which an operator has just known it.
fn label(instance: &str, alias: Option<&str>) -> String {
    alias.map_or(instance.into(), |alias| format!("{alias} (instance {instance})"))
}

/// The name of a controller's other instance.
fn other_than(instance: &str) -> String {
    match instance.strip_suffix(STANDBY_SUFFIX) {
        Some(home) => home.into(),
        None => format!("{instance}{STANDBY_SUFFIX}"),
    }
}

fn sorted(names: impl IntoIterator<Item = impl Into<String>>) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(names.into_iter().map(Into::into)))
}

/// To the nearest second, or in tenths if it is shorter.
fn seconds(ms: u64) -> String {
    match ms {
        0..950 => format!("0.{} s", ms.div_ceil(100).clamp(1, 9)),
        _ => format!("{} s", (ms + 500) / 1000),
    }
}

/// A node's host, or its segment if there is only one host.
pub(crate) fn place(node: &deploy::Node, hosts: usize, host_name: &str) -> String {
    match hosts {
        1 => format!("segment {}", node.segment),
        _ => format!("host {host_name}"),
    }
}

/// "c017", or "c017 and 39 more".
pub(crate) fn first_and_more(names: &[impl AsRef<str>]) -> String {
    match names {
        [] => String::new(),
        [only] => only.as_ref().into(),
        [first, more @ ..] => format!("{} and {} more", first.as_ref(), more.len()),
    }
}
