//! What has happened to a run, put together from what each host has observed.
//!
//! One host sees a leader fail, and another sees its standby take over. `events`, `status` and the page all
//! get their lists from [`Events::of`], and differ only in how many observations they give it.

mod bursts;
mod causes;
mod delays;
mod doubts;
mod faults;
mod field;
mod gaps;
mod groups;
mod hosts;
mod leads;
mod leaps;
mod models;
mod notices;
mod places;
mod saved;
mod sets;
mod stalls;
mod takeovers;
#[cfg(test)]
mod tests;
mod timeline;

pub(crate) use models::Models;
pub(crate) use takeovers::TAKEOVER_CAUSES;

use deploy::events::{Command, Fact, Gathered, Observation, Page, Term};
use deploy::{Cluster, Manifest, STANDBY_SUFFIX};
use faults::Faults;
use groups::{Likeness, Span};
use places::Places;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use timeline::{Seen, Timeline};

/// How long before an effect its cause may lie, and how long after it may seem to.
const BEFORE_MS: u64 = 5_000;
const AFTER_MS: u64 = 700;
/// What is read before a window, for the causes of its first events.
const LEAD_IN_MS: u64 = 60 * 60 * 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Event {
    pub kind: &'static str,
    /// When it began, in Unix milliseconds.
    pub time_ms: u64,
    pub text: String,
    /// In a list of several areas' events.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub area: Option<String>,
    /// Once it is known to have ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_ms: Option<u64>,
    #[serde(skip)]
    is_going_on: bool,
    /// Of falls.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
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
    /// The name of the bundle that gave a command, was denied, or was revoked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub operator: Option<String>,
    #[serde(flatten)]
    pub alteration: Option<deploy::safety::Alteration>,
    /// Its hash.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// Of the observation with which it began: the host, its boot and the sequence number.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// As in [`Seen::order`].
    #[serde(skip)]
    order: (u64, usize),
    /// Of a command that was latched.
    #[serde(skip)]
    latch: Option<sets::Key>,
}

impl Seen<'_> {
    fn event(&self, kind: &'static str, text: String) -> Event {
        self.placed(Event::new(kind, self.observation.time_ms, text))
    }

    /// Makes this the observation with which an event begins.
    fn placed(&self, event: Event) -> Event {
        let id = self
            .observation
            .id()
            .map(|it| format!("{}/{:016x}/{}", self.host, it.boot, it.sequence));
        Event { id, order: self.order, ..event }
    }
}

/// Whether events that coincide, or stalls with one cause, share a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grouping {
    Together,
    Apart,
}

impl Event {
    fn new(kind: &'static str, time_ms: u64, text: String) -> Self {
        Self { kind, time_ms, text, order: (time_ms, 0), ..Self::default() }
    }

    fn by(self, operator: &Option<String>) -> Self {
        let text = operator.iter().fold(self.text, |text, name| format!("{text}, by {name}"));
        Self { text, operator: operator.clone(), ..self }
    }

    pub(crate) fn local_time(&self) -> impl std::fmt::Display {
        let time = jiff::Timestamp::from_millisecond(self.time_ms as i64).unwrap_or_default();
        time.to_zoned_datetime(jiff::tz::TimeZone::system()).strftime("%F %T%.3f").to_string()
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let area = self.area.as_ref().map(|it| format!("area {it}: ")).unwrap_or_default();
        write!(out, "{} {:<10} {area}{}", self.local_time(), self.kind, self.text)
    }
}

/// What the asker knows besides the observations.
pub(crate) struct Context<'a> {
    /// With each instance under its own name.
    pub manifest: &'a Manifest,
    /// By number.
    pub hosts: &'a BTreeMap<u32, String>,
    pub models: &'a Models,
    pub links: &'a deploy::links::Links,
    /// The boots that run now, and have told what they have seen.
    pub running: &'a BTreeSet<u64>,
    /// Whether the observations are whole pages, and not only the latest.
    pub is_whole: bool,
    pub grouping: Grouping,
}

/// Oldest first.
#[derive(Clone, Debug, Default)]
pub struct Events(pub Vec<Event>);

/// What a list of events may lack.
#[derive(Debug, Default)]
pub struct Lacks {
    /// The hosts whose last events may be missing, with the cause.
    pub hosts: BTreeMap<String, String>,
    /// Why the saved history could not be read, if it may have commands that no host has noted.
    pub commands: Option<String>,
}

impl Events {
    /// Those that began within a span of Unix milliseconds.
    pub fn read(
        cluster: &Cluster,
        span: Range<u64>,
        grouping: Grouping,
    ) -> Result<(Self, Lacks), deploy::Error> {
        let (mut gathered, mut observations) = gather(cluster, span.start)?;
        let mut saved = saved::Saved::default();
        if saved::is_needed(cluster, &gathered, &observations) {
            saved = saved::read(cluster, span.start);
        }
        let saved::Saved { commands: mut saved, failure } = saved;
        saved.retain(|it| it.latch.time_ms < span.end);
        // The hosts know who has sent those that were latched meanwhile.
        if !gathered.running.is_empty() && sets::has_news(&saved, &observations) {
            (gathered, observations) = gather(cluster, span.start)?;
        }
        let hosts = cluster.network.directory.all().into_iter().map(|(at, it)| (at, it.name));
        let context = Context {
            manifest: &cluster.manifest,
            hosts: &hosts.collect(),
            models: &Models::of(cluster)?,
            links: &cluster.settings.field.links,
            running: &gathered.running,
            is_whole: true,
            grouping,
        };
        let timeline = Timeline::of(&observations, context.running);
        let Self(mut all) = Self::along(&observations, &timeline, &context);
        let mut listed = HashSet::<_>::from_iter(all.iter().filter_map(|it| it.latch.clone()));
        all.retain(|event| span.contains(&event.time_ms) || gaps::is_open_at(event, span.start));
        doubts::settle(&mut all, &observations, cluster);
        listed.extend(all.iter().filter_map(|it| it.latch.clone()));
        all.extend(sets::unlisted(&saved, &listed, &timeline));
        all.sort_by_key(|event| event.order);
        let commands = failure.filter(|_| sets::may_be_unnoted(&observations, &gathered.running));
        Ok((Self(all), Lacks { hosts: gathered.lacking, commands }))
    }

    pub(crate) fn of(observations: &BTreeSet<Observation>, context: &Context) -> Self {
        let timeline = Timeline::of(observations, context.running);
        Self::along(observations, &timeline, context)
    }

    fn along(observations: &BTreeSet<Observation>, timeline: &Timeline, context: &Context) -> Self {
        let grouping = context.grouping;
        let (places, absences) = (&Places::of(timeline, context), &hosts::absences(timeline));
        let mut faults = Faults::of(timeline);
        let mut all = context.models.changes(timeline, grouping);
        all.extend(commands(timeline, grouping));
        all.extend(sets::noted(timeline, context.models));
        all.extend(denials(timeline, grouping));
        all.extend(hosts::starts_and_stops(timeline, context));
        all.extend(hosts::absence_events(absences, context));
        all.extend(faults.events(grouping));
        all.extend(takeovers::events(timeline, places, &mut faults, context));
        let delays = delays::all(timeline);
        all.extend(delays::events(&delays, grouping));
        let (leads, suspects) = (
            leads::Leads::of(timeline),
            causes::Suspects::new(timeline, &faults, absences, &delays),
        );
        all.extend(stalls::events(timeline, (places, &leads), &suspects, grouping));
        all.extend(field::substitutions(timeline, &leads, context));
        all.extend(field::falls(timeline, &suspects, grouping));
        all.extend(notices(timeline));
        all.extend(timeline.all.iter().filter_map(wrong_clock));
        all.extend(gaps::events(observations, timeline, context));
        all.sort_by_key(|event| event.order);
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

fn gather(
    cluster: &Cluster,
    from_ms: u64,
) -> Result<(Gathered, BTreeSet<Observation>), deploy::Error> {
    let day = Page::day_of(from_ms.saturating_sub(LEAD_IN_MS));
    let gathered = cluster.gather_events(day)?;
    let all = gathered.observations();
    // Earlier days tell of a gap, of the life before a start, and of where an instance was under an earlier plan.
    let is_rooted_earlier = |it: &Observation| match it.fact {
        Fact::Takeover { term: Term { plan, .. }, .. } | Fact::StreamsStood { plan, .. } => {
            plan != cluster.manifest.run
        }
        Fact::Started { .. } => true,
        _ => false,
    };
    if day > 0
        && (all.iter().any(is_rooted_earlier)
            || gaps::may_begin_before(&Timeline::of(&all, &gathered.running)))
    {
        return gather(cluster, 0);
    }
    Ok((gathered, all))
}

/// The positions of those that began near enough to be the cause of an effect at this time. They are in order.
fn near<Thing>(things: &[Thing], began: impl Fn(&Thing) -> u64, at: u64) -> Range<usize> {
    let before = |limit: u64| things.partition_point(|it| began(it) < limit);
    before(at.saturating_sub(BEFORE_MS))..before(at + AFTER_MS + 1)
}

fn notices<'a>(timeline: &'a Timeline) -> impl Iterator<Item = Event> + 'a {
    let mut told = HashSet::new();
    timeline.all.iter().filter_map(move |seen| {
        let Fact::Notice(notice) = seen.fact else { return None };
        let is_new = sets::latched(seen.fact).is_none()
            && notices::subject(notice).is_none_or(|it| told.insert(it));
        is_new.then(|| seen.placed(notices::event(notice, seen.host, seen.observation.time_ms)))
    })
}

fn wrong_clock(seen: &Seen) -> Option<Event> {
    let ahead_ms = seen.observation.stamp?.ahead_ms;
    (matches!(seen.fact, Fact::ClockCompared { .. }) && ahead_ms != 0).then(|| {
        let (by, way) =
            (seconds(ahead_ms.unsigned_abs()), if ahead_ms < 0 { "behind" } else { "ahead of" });
        let text = format!("the clock of host {} is {by} {way} those of its zone", seen.host);
        Event { hosts: vec![seen.host.into()], ..seen.event("clock", text) }
    })
}

fn commands(timeline: &Timeline, grouping: Grouping) -> Vec<Event> {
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

fn denials(timeline: &Timeline, grouping: Grouping) -> Vec<Event> {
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
