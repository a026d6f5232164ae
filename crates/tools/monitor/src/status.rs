//! The whole cluster at one moment. It serializes as `status --json`, and displays as `status`.

use crate::Event;
use crate::diagnosis::{Described, Diagnosis, StreamState, Verdict};
use crate::links::{LinkCounts, LinkStatus};
use crate::survey::{HostSurvey, recorder_name};
use deploy::Role;
use deploy::api::NodeStatus;
use deploy::upgrade::Build;
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::fmt;

/// How many causes or alarms the text lists.
const LISTED: usize = 10;
/// Of more than so many of one kind, it lists the first.
const ALIKE: usize = 3;

#[derive(Serialize)]
pub struct Status<'a> {
    #[serde(flatten)]
    pub(crate) verdict: Verdict,
    /// Whether any host answers.
    running: bool,
    hosts: Vec<Host<'a>>,
    nodes: Vec<Node<'a>>,
    streams: Vec<Stream<'a>>,
    /// Those whose inputs are here.
    links: Vec<LinkStatus>,
    /// The hosts, links and disks that are late, the worst first.
    late: Vec<Described>,
    /// The latest first.
    incidents: Vec<&'a Event>,
    /// Whether `events` has more.
    incidents_are_partial: bool,
    /// The inputs whose safe value stands in for a reading.
    substituted: Vec<&'a str>,
    /// Since each host began this plan: the safe values latched in place of a reading, and how often
    /// a lamp has fallen to its own.
    substitutes: u64,
    lamp_falls: u64,
    /// The model's properties that are not being checked, each with the reason.
    unevaluated: Vec<String>,
    /// The names of the recorders that are starting, with their reasons.
    #[serde(skip)]
    starting: Vec<(&'a str, &'a str)>,
    /// The names of the hosts that do not answer, by the reason.
    #[serde(skip)]
    silent: BTreeMap<&'a str, Vec<&'a str>>,
}

#[derive(Serialize)]
struct Host<'a> {
    #[serde(flatten)]
    host: &'a net::Host,
    /// The supervisor's.
    pid: Option<u32>,
    /// Its `version` and `protocol`, while it answers.
    #[serde(flatten)]
    build: Option<&'a Build>,
    /// Why it does not answer. Its nodes then have no `pid`.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<&'a String>,
    /// Why it counts as a machine that computes wrongly.
    #[serde(skip_serializing_if = "Option::is_none")]
    faulty: Option<String>,
}

#[derive(Serialize)]
struct Node<'a> {
    #[serde(flatten)]
    status: &'a NodeStatus,
    /// Unknown while its host does not answer.
    up: Option<bool>,
    host: &'a str,
    segment: u32,
    /// For a controller with a standby: whether it is led from its own host.
    #[serde(skip_serializing_if = "Option::is_none")]
    at_home: Option<bool>,
    /// For a standby: whether it could take over now.
    #[serde(skip_serializing_if = "Option::is_none")]
    ready: Option<bool>,
    /// Why a recorder does not serve yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    starting: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    disk: Option<recorder::api::Disk>,
}

#[derive(Serialize)]
struct Stream<'a> {
    name: &'a str,
    saved: Option<u64>,
    state: &'static str,
    /// Why it has ended for good.
    #[serde(skip_serializing_if = "Option::is_none")]
    stopped: Option<&'a str>,
}

impl<'a> Status<'a> {
    pub fn of(diagnosis: &'a Diagnosis) -> Self {
        let survey = diagnosis.survey;
        let (manifest, saved) = (&*survey.manifest, &survey.saved);
        let host = |HostSurvey { host, build, answer, faults, .. }: &'a HostSurvey| Host {
            host,
            pid: answer.as_ref().ok().copied(),
            build: build.as_ref(),
            error: answer.as_ref().err(),
            faulty: faults.why_faulty(),
        };
        let held =
            survey.nodes.iter().filter_map(|it| Some((it.name.as_str(), it.held.as_deref()?)));
        let starting: Vec<_> = saved.starting(manifest).chain(held).collect();
        let disks: HashMap<_, _> =
            saved.recorders.iter().map(|it| (recorder_name(manifest, it), &it.disk)).collect();
        let nodes =
            manifest.nodes.iter().zip(&survey.nodes).enumerate().map(|(at, (node, status))| Node {
                status,
                up: survey.is_up(at),
                host: &survey.hosts[node.host as usize].host.name,
                segment: node.segment,
                at_home: survey.is_at_home(at),
                ready: (node.role == Role::Standby)
                    .then(|| diagnosis.chains.faults.is_ready(at))
                    .flatten(),
                starting: starting.iter().find(|it| it.0 == node.name).map(|it| it.1),
                disk: disks.get(node.name.as_str()).copied().cloned(),
            });
        let streams = manifest.streams.iter().zip(0..).zip(&diagnosis.stream_states);
        let streams = streams.map(|((stream, number), stream_state)| Stream {
            name: &stream.column.name,
            saved: saved.sure_count(number),
            state: stream_state.word(),
            stopped: if let StreamState::Stopped(why) = stream_state { Some(why) } else { None },
        });
        let mut silent = BTreeMap::<_, Vec<_>>::new();
        for it in survey.hosts.iter().filter(|_| !survey.stopped) {
            if let Err(why) = &it.answer {
                silent.entry(why.as_str()).or_default().push(it.host.name.as_str());
            }
        }
        Self {
            verdict: diagnosis.verdict(),
            running: survey.hosts.iter().any(|host| host.answer.is_ok()),
            hosts: survey.hosts.iter().map(host).collect(),
            nodes: nodes.collect(),
            streams: streams.collect(),
            links: survey.link_statuses(),
            late: diagnosis.late.iter().map(|it| it.describe(survey)).collect(),
            incidents_are_partial: survey.lacks_events,
            incidents: survey.events.latest_first().collect(),
            substituted: survey
                .substituted()
                .into_iter()
                .map(|it| it.column.name.as_str())
                .collect(),
            substitutes: survey.counts(|it| it.substitutes).map(|(_, count)| count).sum(),
            lamp_falls: survey.counts(|it| it.falls).map(|(_, count)| count).sum(),
            unevaluated: crate::diagnosis::checks::unevaluated(survey),
            starting,
            silent,
        }
    }

    fn write_counts(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for role in Role::ALL {
            let nodes = self.nodes.iter().filter(|node| node.status.role == role);
            if role == Role::Standby && nodes.clone().next().is_none() {
                continue;
            }
            let count = |up| nodes.clone().filter(|node| node.up == up).count();
            write!(
                out,
                "{:<12} {} of {} up",
                role.plural(),
                count(Some(true)),
                nodes.clone().count()
            )?;
            match count(None) {
                0 => writeln!(out)?,
                unknown => writeln!(out, ", {unknown} unknown")?,
            }
        }
        if let away @ 1.. = self.nodes.iter().filter(|node| node.at_home == Some(false)).count() {
            writeln!(
                out,
                "{:<12} {} led away from home",
                "leaders",
                trace::counted(away, "controller")
            )?;
        }
        let saved = self.streams.iter().filter_map(|stream| Some((stream.saved?, stream.name)));
        if let (Some((least, last)), Some((most, _))) = (saved.clone().min(), saved.clone().max()) {
            let range = if least == most {
                least.to_string()
            } else {
                format!("{least} ({last}) to {most}")
            };
            writeln!(out, "{:<12} {} with {range} ticks saved", "streams", saved.clone().count())?;
        }
        if let unknown @ 1.. = self.streams.len() - saved.count() {
            writeln!(out, "{:<12} {unknown} that too few recorders can vouch for now", "streams")?;
        }
        if !self.links.is_empty() {
            writeln!(out, "{:<12} {}", "links", LinkCounts::of(&self.links))?;
        }
        if self.substitutes + self.lamp_falls > 0 {
            let substitutes = trace::counted(self.substitutes as usize, "substitute");
            let falls = trace::counted(self.lamp_falls as usize, "fall");
            writeln!(
                out,
                "{:<12} {substitutes} for readings, and {falls} of lamps",
                "safe values"
            )?;
        }
        let disks =
            self.nodes.iter().filter_map(|node| Some((node.disk.as_ref()?, &node.status.name)));
        if let Some((disk, name)) = disks.min_by_key(|(disk, _)| disk.free_bytes) {
            let gib = disk.free_bytes as f64 / f64::from(1 << 30);
            writeln!(out, "{:<12} {gib:.1} GiB free on the fullest, {name}", "disks")?;
        }
        Ok(())
    }

    fn write_versions(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let mut versions = BTreeMap::<_, Vec<_>>::new();
        for Host { host, build, .. } in &self.hosts {
            build.iter().for_each(|it| versions.entry(&it.version).or_default().push(&host.name));
        }
        let line = |(version, hosts): (_, Vec<_>)| match hosts.len() == self.hosts.len() {
            true => format!("{version} on every host"),
            false => format!("{version} on {}", crate::events::first_and_more(&hosts)),
        };
        list(out, "version", versions.into_iter().map(line).filter(|_| self.hosts.len() > 1))
    }
}

impl fmt::Display for Status<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Verdict { summary, causes, alarms, .. } = &self.verdict;
        writeln!(out, "{summary}\n")?;
        self.write_counts(out)?;
        self.write_versions(out)?;
        // Each declared alarm is a kind of its own.
        let alarms = alarms.iter().map(|it| match &it.declared {
            Some(own) => (
                (it.kind, Some(&own.signal)),
                format!("{} {}", crate::events::local_time(own.since_ms), it.text),
            ),
            None => ((it.kind, None), it.text.clone()),
        });
        list(out, "ALARM", fold(alarms))?;
        let causes = causes.iter().map(|finding| {
            let detail = finding.cause.detail.as_ref().filter(|_| finding.cause.kind != "starting");
            let text = detail.map_or_else(|| finding.to_string(), |it| format!("{finding} ({it})"));
            ((finding.cause.kind, finding.streams() > 0), text)
        });
        list(out, "fault", fold(causes))?;
        list(out, "late", fold(self.late.iter().map(|it| (it.kind, it.text.clone()))))?;
        let silent =
            |(why, hosts): (_, &Vec<_>)| format!("{}: {why}", crate::events::first_and_more(hosts));
        list(out, "silent", self.silent.iter().map(silent))?;
        list(out, "note", self.unevaluated.iter().cloned())?;
        list(
            out,
            "starting",
            fold(self.starting.iter().map(|(name, why)| (why, format!("{name}: {why}")))),
        )?;
        let takeovers = self.incidents.iter().filter(|it| it.kind == "takeover");
        list(
            out,
            "takeover",
            fold(takeovers.map(|it| (it.cause, format!("{} {}", it.local_time(), it.text)))),
        )
    }
}

/// The lines by their kinds, in the order of each kind's first.
pub(crate) fn fold<Kind: PartialEq>(
    lines: impl Iterator<Item = (Kind, String)>,
) -> impl Iterator<Item = String> {
    let mut kinds = Vec::<(Kind, Vec<String>)>::new();
    for (kind, line) in lines {
        match kinds.iter_mut().find(|it| it.0 == kind) {
            Some((_, all)) => all.push(line),
            None => kinds.push((kind, vec![line])),
        }
    }
    kinds.into_iter().flat_map(|(_, all)| match all.len() {
        ..=ALIKE => all,
        count => vec![format!("{}; and {} more like it", all[0], count - 1)],
    })
}

pub(crate) fn list(
    out: &mut fmt::Formatter,
    heading: &str,
    mut lines: impl Iterator<Item = String>,
) -> fmt::Result {
    lines.by_ref().take(LISTED).try_for_each(|line| writeln!(out, "{heading:<12} {line}"))?;
    match lines.count() {
        0 => Ok(()),
        more => writeln!(out, "{heading:<12} and {more} more"),
    }
}
