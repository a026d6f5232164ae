//! The root causes that a stream can wait on, and how each is put to an operator.

use crate::{events::first_and_more, survey::Survey};
use deploy::plan_info::Kind;
use machine::program::BufferRef;
use node::medium::Quality;
use serde::Serialize;
use std::collections::BTreeSet;

/// Nodes are positions in the manifest's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Cause {
    /// Its supervisor does not answer, and nothing else shows that its nodes live.
    HostSilent(u32),
    Down(usize),
    Paused(usize),
    CutOff(usize),
    /// A controller's process exists, and its triggers have stopped.
    Hung(usize),
    /// A recorder answers, and its disk keeps it from doing its part, which the other two do.
    HungDisk(usize),
    /// A recorder listens, and does not answer.
    Mute(usize),
    /// Two media, of which one or both do not hear the other.
    LinkDown(usize, usize),
    Starting(usize),
    /// A controller has restarted, and replays.
    CatchingUp(usize),
    /// With what keeps each of its missing recorders away, where that is known.
    NoQuorum {
        zone: u32,
        because: Vec<Cause>,
    },
    NoInput(u32),
    /// A field input has no driver, and no safe value.
    NoReading(u32),
    /// The other inputs of its driver wait for this input to reach their tick.
    InputBehind(u32),
    /// `change` has told the controllers to end at this tick.
    Changing(u64),
    /// Some inputs have no reading, and their safe values stand in.
    Substituted,
    /// Some links have no value that is young enough, and their safe values stand in.
    LinksFallen,
    /// Rows made on one controller do not reach another, on a path with no known fault.
    Undelivered {
        from: usize,
        to: usize,
    },
    NoSnapshot(usize),
    /// Its log ends before inputs that other controllers have used.
    OldLog(usize),
    ShadowDiffers {
        shadow: BufferRef,
        home: BufferRef,
    },
    /// A mirror is given rows that do not follow those which it had, although the logs are one history.
    ValuesDiffer {
        mirror: BufferRef,
        from: BufferRef,
    },
    /// Buffers wait for one another. It names the least of them.
    Deadlock(BufferRef),
    /// With the time in which two of the zone's recorders commit.
    SlowDisks {
        zone: u32,
        ms: u32,
    },
    /// From one medium to another.
    SlowLink {
        from: usize,
        to: usize,
        link: Quality,
    },
    /// With the longest of their recent commits.
    StallingDisks {
        zone: u32,
        ms: u32,
    },
    /// With its usual strain.
    LateHost {
        host: u32,
        us: u32,
    },
    /// They have two recorders of that zone, or else both instances of a controller.
    LateHosts {
        hosts: [u32; 2],
        zone: Option<u32>,
    },
    /// Between two media, with the recent delay of its cells.
    LateLink {
        ends: [usize; 2],
        ms: u32,
        lost_percent: u8,
    },
    /// Its controllers miss triggers.
    BusyHost(u32),
    /// With the share of its triggers that it has.
    SlowController {
        node: usize,
        percent: u32,
    },
    /// Nothing that the region uses is known to be slow.
    SlowRegion(u32),
    /// A standby runs, and does not hear two recorders.
    Deaf(usize),
    /// A standby lacks a driver that its leader has.
    Undriven {
        node: usize,
        leader: usize,
    },
    /// Standbys that could not take over, with the first one's fault. No stream waits on it.
    StandbysLost {
        nodes: Vec<usize>,
        first: Box<Cause>,
    },
}

/// A cause as users and their scripts see it.
#[derive(Clone, Debug, Serialize)]
pub struct Described {
    pub kind: &'static str,
    /// The nodes to look at.
    pub nodes: Vec<String>,
    pub text: String,
    /// What a node has said of itself, or how it ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// The operator's next step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remedy: Option<&'static str>,
}

impl Cause {
    pub fn describe(&self, survey: &Survey) -> Described {
        let names = self.nodes(survey).into_iter().map(|node| survey.name(node).to_owned());
        let (kind, text) = self.words(survey);
        let detail = match *self {
            Self::HostSilent(host) => survey.hosts[host as usize].answer.clone().err(),
            Self::Down(node) => {
                survey.nodes[node].last_exit.as_ref().map(|how| format!("it {how}"))
            }
            Self::Starting(node) => survey.why_starting(node).map(String::from),
            Self::StandbysLost { ref first, .. } => Some(first.words(survey).1),
            _ => None,
        };
        let remedy = super::remedies::of(match self {
            Self::Mute(_) => "mute",
            Self::StandbysLost { first, .. }
                if ["down", "hung", "paused"].contains(&first.kind(survey)) =>
            {
                "standby_down"
            }
            _ => kind,
        });
        Described { kind, nodes: names.collect(), text, detail, remedy }
    }

    /// Whether it is inferred from a host's lack of an answer.
    pub fn is_silence(&self) -> bool {
        match self {
            Self::NoQuorum { because, .. } => because.iter().any(Self::is_silence),
            other => matches!(other, Self::HostSilent(_)),
        }
    }

    pub fn kind(&self, survey: &Survey) -> &'static str {
        self.words(survey).0
    }

    fn words(&self, survey: &Survey) -> (&'static str, String) {
        let name = |&node: &usize| survey.name(node);
        match self {
            &Self::HostSilent(host) => {
                let host = &survey.hosts[host as usize].host.name;
                ("host_silent", format!("host {host} does not answer"))
            }
            Self::Down(node) => ("down", format!("{} is down", name(node))),
            Self::Paused(node) => ("paused", format!("{} is paused", name(node))),
            Self::CutOff(node) => ("cut_off", format!("{} is cut off", name(node))),
            Self::Hung(node) => ("hung", format!("{} has stopped triggering", name(node))),
            Self::Mute(node) => ("hung", format!("{} runs, but does not answer", name(node))),
            Self::LinkDown(a, b) => {
                ("link_down", format!("the link between {} and {} is down", name(a), name(b)))
            }
            Self::Starting(node) => ("starting", format!("{} is starting", name(node))),
            Self::CatchingUp(node) => {
                ("catching_up", format!("{} has restarted and is catching up", name(node)))
            }
            Self::NoQuorum { zone, because } => {
                let reasons: Vec<_> = because.iter().map(|cause| cause.words(survey).1).collect();
                let reasons = match reasons.len() {
                    0 => "its recorders are up, but commit nothing".into(),
                    _ => reasons.join(", "),
                };
                ("no_quorum", format!("zone {zone} has no quorum ({reasons})"))
            }
            &Self::NoInput(input) => {
                let input = &survey.manifest.inputs[input as usize];
                let feeder = &survey.manifest.feeders[input.feeder as usize].name;
                ("no_input", format!("input {} is not coming from {feeder}", input.column.name))
            }
            Self::Changing(tick) => {
                ("changing", format!("a change of plan holds the streams at tick {tick}"))
            }
            &Self::InputBehind(input) => {
                let input = &survey.manifest.inputs[input as usize].column.name;
                (
                    "input_behind",
                    format!(
                        "{input} is making up the ticks in which it had no reading, and its driver's other inputs wait for it"
                    ),
                )
            }
            &Self::NoReading(input) => {
                let input = &survey.manifest.inputs[input as usize];
                let controller = survey.name(input.controller as usize);
                (
                    "no_reading",
                    format!("no driver gives {controller} a reading of {}", input.column.name),
                )
            }
            Self::Substituted => {
                let inputs = Vec::from_iter(survey.unread_sensors());
                let first = inputs.first().map_or("", |input| &input.column.name);
                let text = match inputs.len().saturating_sub(1) {
                    0 => format!("{first} has no reading, so its safe value stands in"),
                    more => {
                        format!("{first} and {more} more have no reading, so safe values stand in")
                    }
                };
                ("substituted", text)
            }
            Self::LinksFallen => {
                let mut links =
                    survey.fallen_links().map(|it| &survey.links.by_input[&it.column.name]);
                let first = links.next().map_or_else(String::new, |it| {
                    let area = it
                        .output
                        .area
                        .as_ref()
                        .map(|it| format!(" in area {it}"))
                        .unwrap_or_default();
                    format!("{}{area} to {}", it.output.signal, it.input.signal)
                });
                let text = match links.count() {
                    0 => format!("the link from {first} has fallen to its safe value"),
                    more => format!(
                        "the link from {first} and {more} more have fallen to their safe values"
                    ),
                };
                ("link_fallen", text)
            }
            Self::Undelivered { from, to } => {
                ("undelivered", format!("values from {} do not reach {}", name(from), name(to)))
            }
            Self::NoSnapshot(node) => {
                ("no_snapshot", format!("{} commits no snapshot", name(node)))
            }
            Self::OldLog(node) => {
                ("old_log", format!("the log of {} lacks inputs that others have used", name(node)))
            }
            &Self::ShadowDiffers { shadow, home } => {
                let (shadow, home) = (survey.place(shadow), name(&(home.controller as usize)));
                ("shadow_differs", format!("{shadow} differs from its home on {home}"))
            }
            &Self::ValuesDiffer { mirror, from } => {
                let (from, reader) = (survey.place(from), name(&(mirror.controller as usize)));
                (
                    "values_differ",
                    format!(
                        "{reader} and {from} disagree on the values that one has had from the other"
                    ),
                )
            }
            &Self::Deadlock(buffer) => {
                ("deadlock", format!("stages wait for one another, round {}", survey.place(buffer)))
            }
            Self::HungDisk(node) => {
                ("slow_disk", format!("the disk of {} takes seconds for a commit", name(node)))
            }
            Self::SlowDisks { zone, ms } => {
                ("slow_disk", format!("the disks of zone {zone} take {ms} ms for a commit"))
            }
            Self::SlowLink { from, to, link } => {
                let Quality { round_trip_ms, lost_percent, full_percent } = link;
                let (from, to) = (name(from), name(to));
                let text = format!(
                    "the link from {from} to {to} is slow (a round trip of {round_trip_ms} ms, \
                     {lost_percent}% lost, full {full_percent}% of the time)"
                );
                ("slow_link", text)
            }
            Self::StallingDisks { zone, ms } => {
                ("slow_disk", format!("the disks of zone {zone} stall, for up to {ms} ms"))
            }
            &Self::LateHost { host, us } => {
                let (host, ms) = (&survey.hosts[host as usize].host.name, f64::from(us) / 1e3);
                ("late_host", format!("host {host} is late, by {ms:.1} ms on average"))
            }
            Self::LateHosts { hosts, zone } => {
                let [one, other] = hosts.map(|it| &survey.hosts[it as usize].host.name);
                let share = match zone {
                    Some(zone) => format!("have two recorders of zone {zone}"),
                    None => "have both instances of some controllers".into(),
                };
                ("late_host", format!("hosts {one} and {other} are both late, and {share}"))
            }
            Self::LateLink { ends, ms, lost_percent } => {
                let [one, other] = ends.map(|it| {
                    let host = &survey.hosts[survey.manifest.nodes[it].host as usize].host.name;
                    if survey.hosts.len() > 1 { format!("host {host}") } else { name(&it).into() }
                });
                let text = format!(
                    "the link between {one} and {other} is late, by {ms} ms, and loses {lost_percent}%"
                );
                ("slow_link", text)
            }
            &Self::BusyHost(host) => {
                let host = &survey.hosts[host as usize].host.name;
                ("busy_host", format!("host {host} is short of CPU"))
            }
            Self::SlowController { node, percent } => {
                ("slow_controller", format!("{} has only {percent}% of its triggers", name(node)))
            }
            Self::Deaf(node) => ("deaf", format!("{} does not hear its recorders", name(node))),
            &Self::Undriven { node, leader } => {
                let (own, leaders, name) = (survey.lacks(node), survey.lacks(leader), name(&node));
                let inputs = trace::counted(own.inputs.into(), "input");
                let lamps =
                    trace::counted(own.lamps.saturating_sub(leaders.lamps) as usize, "lamp");
                let text = match own.inputs > leaders.inputs {
                    true => format!("no driver gives {name} a reading of {inputs}"),
                    false if own == leaders => format!("{name} lacks a driver that the leader has"),
                    false => format!("no driver serves {lamps} of {name}"),
                };
                ("no_driver", text)
            }
            Self::StandbysLost { nodes, .. } => {
                let bare = |node| name(node).trim_end_matches(deploy::STANDBY_SUFFIX);
                let controllers = first_and_more(&Vec::from_iter(nodes.iter().map(bare)));
                let have = if nodes.len() == 1 { "has" } else { "have" };
                ("standby_lost", format!("{controllers} {have} no standby"))
            }
            Self::SlowRegion(_) if survey.hosts.iter().any(|it| it.answer.is_err()) => {
                ("slow", "a part of the model lags while a host does not answer".into())
            }
            Self::SlowRegion(_) => {
                ("slow", "a part of the model lags, though no disk, link or host does".into())
            }
        }
    }

    pub fn nodes(&self, survey: &Survey) -> Vec<usize> {
        let all = survey.manifest.nodes.iter().enumerate();
        match self {
            &Self::SlowRegion(region) => {
                let stream = survey.plan_info.streams.iter().position(|it| it.region == region);
                Vec::from_iter(stream.map(|it| survey.manifest.streams[it].controller as usize))
            }
            Self::LateLink { ends, .. } => ends.to_vec(),
            Self::LateHosts { hosts, .. } => {
                all.filter(|it| hosts.contains(&it.1.host)).map(|it| it.0).collect()
            }
            &Self::HostSilent(host) | &Self::BusyHost(host) | &Self::LateHost { host, .. } => {
                all.filter(|it| it.1.host == host).map(|it| it.0).collect()
            }
            &Self::Down(node)
            | &Self::Paused(node)
            | &Self::CutOff(node)
            | &Self::Hung(node)
            | &Self::HungDisk(node)
            | &Self::Mute(node)
            | &Self::Starting(node)
            | &Self::CatchingUp(node)
            | &Self::OldLog(node)
            | &Self::Deaf(node)
            | &Self::Undriven { node, .. }
            | &Self::SlowController { node, .. }
            | &Self::NoSnapshot(node) => vec![node],
            &Self::LinkDown(from, to)
            | &Self::SlowLink { from, to, .. }
            | &Self::Undelivered { from, to } => vec![from, to],
            Self::NoQuorum { zone, because } if because.is_empty() => survey.recorders_of(*zone),
            Self::SlowDisks { zone, .. } | Self::StallingDisks { zone, .. } => {
                survey.recorders_of(*zone)
            }
            Self::NoQuorum { because, .. } => {
                because.iter().flat_map(|cause| cause.nodes(survey)).collect()
            }
            &Self::NoInput(input) => {
                let feeder = survey.manifest.inputs[input as usize].feeder;
                vec![survey.node_named(&survey.manifest.feeders[feeder as usize].name)]
            }
            Self::Changing(_) => Vec::new(),
            &Self::NoReading(input) | &Self::InputBehind(input) => {
                vec![survey.manifest.inputs[input as usize].controller as usize]
            }
            Self::Substituted => controllers_of(survey.unread_sensors()),
            Self::LinksFallen => controllers_of(survey.fallen_links()),
            Self::ShadowDiffers { shadow: one, home: other }
            | Self::ValuesDiffer { mirror: one, from: other } => {
                vec![one.controller as usize, other.controller as usize]
            }
            Self::StandbysLost { nodes, .. } => nodes.clone(),
            Self::Deadlock(buffer) => vec![buffer.controller as usize],
        }
    }
}

fn controllers_of<'a>(inputs: impl Iterator<Item = &'a deploy::Input>) -> Vec<usize> {
    Vec::from_iter(BTreeSet::from_iter(inputs.map(|it| it.controller as usize)))
}

/// Names for the numbers in a survey.
impl Survey {
    /// The inputs for which a running controller latches the safe value, in the model's order.
    pub(crate) fn substituted(&self) -> Vec<&deploy::Input> {
        let controllers = self.health.iter().take(self.plan_info.controllers.len()).enumerate();
        let running = controllers.filter(|&(node, _)| self.is_up(node) == Some(true));
        let buffers = running.filter_map(|(_, health)| health.as_ref()).flat_map(|it| &it.buffers);
        let inputs = BTreeSet::from_iter(buffers.filter_map(|buffer| buffer.substituted));
        inputs.into_iter().map(|input| &self.manifest.inputs[input as usize]).collect()
    }

    pub(crate) fn name(&self, node: usize) -> &str {
        &self.manifest.nodes[node].name
    }

    /// Searches from the end, where all nodes but the controllers are.
    pub(crate) fn node_named(&self, name: &str) -> usize {
        let found = self.manifest.nodes.iter().rposition(|node| node.name == name);
        found.expect("the manifest lists every node that it names")
    }

    pub(crate) fn recorders_of(&self, zone: u32) -> Vec<usize> {
        self.manifest.zones[zone as usize].iter().map(|seat| self.node_named(&seat.name)).collect()
    }

    pub(crate) fn medium_of(&self, segment: u32) -> usize {
        let is_it = |it: &deploy::Node| (it.role, it.segment) == (deploy::Role::Medium, segment);
        self.manifest.nodes.iter().rposition(is_it).expect("every segment has a medium")
    }

    pub(crate) fn label(&self, buffer: BufferRef) -> String {
        let buffer = self.plan_info.buffer(buffer);
        self.plan_info.names[buffer.name as usize].clone()
            + match buffer.kind {
                Kind::Home => "",
                Kind::Shadow => " (shadow)",
                Kind::Mirror => " (received)",
            }
    }

    /// "aspect_17 on c017".
    pub(crate) fn place(&self, buffer: BufferRef) -> String {
        format!("{} on {}", self.label(buffer), self.name(buffer.controller as usize))
    }

    pub(crate) fn why_starting(&self, node: usize) -> Option<&str> {
        let mut starting = self.saved.starting(&self.manifest);
        let is_silent = self.saved.silent.iter().any(|name| name == self.name(node));
        let why = starting.find(|&(name, _)| name == self.name(node)).map(|(_, why)| why);
        why.or(self.nodes[node].held.as_deref()).or(is_silent.then_some("it does not answer yet"))
    }
}
