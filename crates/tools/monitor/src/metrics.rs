//! A diagnosis in the OpenMetrics text format, for Prometheus.

use crate::diagnosis::{Diagnosis, State};
use crate::events::TAKEOVER_CAUSES;
use crate::links::LinkState;
use crate::survey::{Survey, recorder_name};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge};
use prometheus_client::registry::Registry;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const PREFIX: &str = "lockstep";
const STREAM_STATES: [&str; 6] =
    ["moving", "waiting", "held_back", "finished", "stopped", "unknown"];
const ALARMS: [&str; 19] = [
    "unread_alarms",
    crate::diagnosis::DECLARED,
    "redundancy_lost",
    "shadow_differs",
    "values_differ",
    "stream_stopped",
    "broken_assert",
    "broken_property",
    "wrong_value",
    "unchecked",
    "keep_exceeded",
    "faulty_host",
    "software_fault",
    "history_damaged",
    "low_disk",
    "supervisor_silent",
    "no_address",
    "abandoned_area",
    "unwritten",
];

/// By stream.
type Ages = BTreeMap<usize, u32>;

pub fn render(survey: Arc<Survey>, ages_ms: Ages) -> String {
    encode(Registry::with_prefix(PREFIX), Metrics { survey, ages_ms })
}

/// The same with a label `area`. An area with no survey has only its state.
pub fn render_areas(
    areas: impl IntoIterator<Item = (String, Option<(Arc<Survey>, Ages)>)>,
) -> String {
    // The format wants all samples of a family together, under one heading.
    let mut families = BTreeMap::<String, String>::new();
    for (name, found) in areas {
        let registry =
            Registry::with_prefix_and_labels(PREFIX, [("area".into(), name.into())].into_iter());
        let text = match found {
            Some((survey, ages_ms)) => encode(registry, Metrics { survey, ages_ms }),
            None => encode(registry, State::Unknown),
        };
        for family in format!("\n{text}").split("\n# HELP ").skip(1) {
            let mut lines = family.lines().filter(|&it| it != "# EOF").map(|it| format!("{it}\n"));
            families.entry(lines.by_ref().take(2).collect()).or_default().extend(lines);
        }
    }
    String::from_iter(
        families.iter().map(|(heading, samples)| format!("# HELP {heading}{samples}")),
    ) + "# EOF\n"
}

fn encode(mut registry: Registry, collector: impl Collector) -> String {
    let mut text = String::new();
    registry.register_collector(Box::new(collector));
    text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

impl Collector for State {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        of_state(&mut Families(encoder), *self)
    }
}

fn of_state(out: &mut Families, state: State) -> fmt::Result {
    let states = State::ALL.map(|it| (it.word(), u64::from(it == state)));
    out.add(
        (MetricType::Gauge, "state", "state"),
        "1 for the state that the cluster is in.",
        states,
    )
}

#[derive(Debug)]
struct Metrics {
    survey: Arc<Survey>,
    ages_ms: Ages,
}

struct Families<'a>(DescriptorEncoder<'a>);

impl Families<'_> {
    /// A family with one label, and a sample for each of its values.
    fn add<'a>(
        &mut self,
        (kind, name, label): (MetricType, &str, &str),
        help: &str,
        samples: impl IntoIterator<Item = (&'a str, u64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        samples.into_iter().try_for_each(|(value, number)| {
            let labels = [(label, value)];
            let sample = family.encode_family(&labels)?;
            match kind {
                MetricType::Counter => ConstCounter::new(number).encode(sample),
                _ => ConstGauge::new(number).encode(sample),
            }
        })
    }

    /// The same for a gauge of seconds, from milliseconds.
    fn add_seconds<'a>(
        &mut self,
        (name, label): (&str, &str),
        help: &str,
        samples: impl IntoIterator<Item = (&'a str, u32)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        samples.into_iter().try_for_each(|(value, ms)| {
            ConstGauge::new(f64::from(ms) / 1e3).encode(family.encode_family(&[(label, value)])?)
        })
    }
}

impl Collector for Metrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut out = Families(encoder);
        let diagnosis = Diagnosis::of(&self.survey);
        of_diagnosis(&mut out, &diagnosis)?;
        of_standbys(&mut out, &diagnosis)?;
        of_field(&mut out, &self.survey, &self.ages_ms)?;
        of_survey(&mut out, &self.survey)
    }
}

fn of_diagnosis(out: &mut Families, diagnosis: &Diagnosis) -> fmt::Result {
    use MetricType::Gauge;
    let verdict = diagnosis.verdict();
    of_state(out, verdict.state)?;
    let stream_states = tally(
        &STREAM_STATES,
        diagnosis.stream_states.iter().map(|stream_state| (stream_state.word(), 1)),
    );
    out.add((Gauge, "streams", "state"), "Streams in each state.", stream_states)?;
    let causes = verdict.causes.iter().map(|it| (it.cause.text.as_str(), it.streams() as u64));
    out.add(
        (Gauge, "fault_streams", "cause"),
        "Streams that wait on each fault.",
        tally(&[], causes),
    )?;
    let alarms = tally(&ALARMS, verdict.alarms.iter().map(|alarm| (alarm.kind, 1)));
    out.add((Gauge, "alarms", "kind"), "Alarms of each kind.", alarms)?;
    let help = "The Unix time since which a declared alarm has been on.";
    let mut starts = out.0.encode_descriptor("alarm_start_timestamp_seconds", help, None, Gauge)?;
    verdict.alarms.iter().flat_map(|it| &it.declared).try_for_each(|it| {
        let labels = [("signal", &*it.signal), ("severity", &it.severity)];
        ConstGauge::new(it.since_ms as f64 / 1e3).encode(starts.encode_family(&labels)?)
    })
}

fn of_standbys(out: &mut Families, diagnosis: &Diagnosis) -> fmt::Result {
    use MetricType::{Counter, Gauge};
    let survey = diagnosis.survey;
    let standbys = &survey.manifest.standbys;
    let states =
        [("ready", Some(true)), ("lost", Some(false)), ("unknown", None)].map(|(word, state)| {
            let is_so = |it: &&deploy::StandbyNode| {
                diagnosis.chains.faults.is_ready(it.node as usize) == state
            };
            (word, standbys.iter().filter(is_so).count() as u64)
        });
    out.add(
        (Gauge, "standbys", "state"),
        "Standbys that could take over, and the others.",
        states,
    )?;
    let away = standbys
        .iter()
        .map(|it| it.controller as usize)
        .filter_map(|it| Some((survey.name(it), (!survey.is_at_home(it)?).into())));
    out.add((Gauge, "led_away", "controller"), "1 while it is not led from its home.", away)?;
    let hosts = survey.hosts.iter().filter(|it| it.answer.is_ok());
    let taken = hosts.map(|it| (&*it.host.name, it.takeovers));
    out.add((Counter, "takeovers", "host"), "Leads that a host has taken since it began.", taken)?;
    let last = |cause| survey.events.takeovers().find(|it| it.cause == Some(cause));
    let times = TAKEOVER_CAUSES.map(|cause| (cause, last(cause).map_or(0, |it| it.time_ms / 1000)));
    out.add((Gauge, "last_takeover_timestamp_seconds", "cause"), "Unix time, or 0 for none.", times)
}

fn of_field(out: &mut Families, survey: &Survey, ages_ms: &BTreeMap<usize, u32>) -> fmt::Result {
    use MetricType::{Counter, Gauge};
    let ages = ages_ms.iter().map(|(&at, &ms)| (&*survey.manifest.streams[at].column.name, ms));
    out.add_seconds(
        ("age_seconds", "stream"),
        "Since its latest value's readings were taken.",
        ages,
    )?;

    let inputs = Vec::from_iter(survey.manifest.inputs.iter().map(|it| &*it.column.name));
    let substituted = survey.substituted().into_iter().map(|it| (&*it.column.name, 1));
    let help = "1 while its safe value stands in for a reading.";
    out.add((Gauge, "substituted", "input"), help, tally(&inputs, substituted))?;
    let links = survey.link_statuses();
    let known = links.iter().filter(|it| it.state != LinkState::Unknown);
    let live = known.map(|it| (&*it.input.signal, (it.state == LinkState::Live).into()));
    out.add(
        (Gauge, "link_live", "input"),
        "1 while its link carries values, and 0 while that has fallen.",
        live,
    )?;
    let (substitutes, falls) = (survey.counts(|it| it.substitutes), survey.counts(|it| it.falls));
    let help = "Safe values latched in place of a reading.";
    out.add((Counter, "substitutes", "controller"), help, substitutes)?;
    out.add(
        (Counter, "lamp_falls", "controller"),
        "Live outputs that fell to a safe value, or went stale.",
        falls,
    )?;
    let lacks =
        (0..survey.health.len()).map(|node| (survey.name(node), survey.lacks(node).inputs.into()));
    out.add((Gauge, "unread_inputs", "node"), "Field inputs with no good reading.", lacks)?;
    let answered = survey.hosts.iter().filter(|it| it.answer.is_ok());
    let units = answered.map(|it| (&*it.host.name, it.devices.len() as u64));
    out.add((Gauge, "unwritten_units", "host"), "Modbus units that it fails to write.", units)?;
    let lacks = survey.health.iter().enumerate().filter_map(|(node, health)| {
        let summary = Some(&health.as_ref()?.summary).filter(|it| it.is_paired)?;
        Some((survey.name(node), summary.undriven.into()))
    });
    out.add((Gauge, "undriven_lamps", "node"), "Lamps that no driver serves.", lacks)
}

fn of_survey(out: &mut Families, survey: &Survey) -> fmt::Result {
    use MetricType::{Counter, Gauge};
    let streams = survey.manifest.streams.iter().enumerate();
    let saved =
        streams.filter_map(|(at, it)| Some((&*it.column.name, survey.saved.sure_count(at)?)));
    out.add((Counter, "saved_ticks", "stream"), "Ticks that a stream has saved.", saved)?;

    let nodes = || survey.nodes.iter();
    let up = nodes().enumerate().filter_map(|(at, it)| Some((&*it.name, survey.is_up(at)?.into())));
    out.add((Gauge, "node_up", "node"), "1 while a node's process exists.", up)?;
    let restarts = nodes().map(|node| (&*node.name, node.restarts.into()));
    out.add((Counter, "node_restarts", "node"), "Restarts since its host began.", restarts)?;

    let hosts = || survey.hosts.iter().filter(|it| it.answer.is_ok());
    let faulty = hosts().map(|it| (&*it.host.name, it.faults.why_faulty().is_some().into()));
    out.add((Gauge, "host_faulty", "host"), "1 while it counts as computing wrongly.", faulty)?;
    let faults = hosts().map(|it| (&*it.host.name, it.faults.machine.len() as u64));
    out.add((Gauge, "host_faults", "host"), "Failed self-checks on its record.", faults)?;

    let help = "1 for the version that a host runs, and the protocol that it speaks.";
    let mut versions = out.0.encode_descriptor("host_version", help, None, Gauge)?;
    for (name, build) in hosts().filter_map(|it| Some((&it.host.name, it.build.as_ref()?))) {
        let protocol = build.protocol.to_string();
        let labels = [("host", &**name), ("version", &build.version), ("protocol", &protocol)];
        ConstGauge::new(1u64).encode(versions.encode_family(&labels)?)?;
    }

    let disks =
        || survey.saved.recorders.iter().map(|it| (recorder_name(&survey.manifest, it), &it.disk));
    let used = disks().map(|(name, disk)| (name, disk.used_bytes));
    out.add((Gauge, "disk_used_bytes", "node"), "What a recorder stores.", used)?;
    let commits = disks().map(|(name, disk)| (name, disk.commit_ms));
    out.add_seconds(("commit_seconds", "node"), "What a recorder's commits lately take.", commits)?;
    let free = disks().map(|(name, disk)| (name, disk.free_bytes));
    out.add((Gauge, "disk_free_bytes", "node"), "What is left on its disk.", free)?;
    let growth = disks().filter_map(|(name, disk)| Some((name, disk.bytes_per_day?)));
    out.add((Gauge, "disk_daily_growth_bytes", "node"), "How fast its history grows.", growth)?;

    let media = survey.manifest.nodes.iter().filter(|node| node.role == deploy::Role::Medium);
    let media = media.filter_map(|it| Some((&*it.name, survey.media.get(&it.segment)?.counts)));
    let sent = media.clone().map(|(name, counts)| (name, counts.bytes_sent));
    out.add((Counter, "medium_sent_bytes", "node"), "What a medium has sent.", sent)?;
    let resent = media.clone().map(|(name, counts)| (name, counts.cells_resent));
    out.add((Counter, "medium_resent_cells", "node"), "Cells sent again after a loss.", resent)?;
    let refused = media.map(|(name, it)| (name, it.forged + it.foreign + it.replayed + it.fenced));
    out.add((Counter, "medium_refused_datagrams", "node"), "Forged, foreign or replayed.", refused)
}

/// The `usual` labels are there even at zero, so that a graph or an alert sees them fall.
fn tally<'a>(
    usual: &[&'a str],
    samples: impl Iterator<Item = (&'a str, u64)>,
) -> BTreeMap<&'a str, u64> {
    let mut sums = BTreeMap::from_iter(usual.iter().map(|&label| (label, 0)));
    samples.for_each(|(label, number)| *sums.entry(label).or_default() += number);
    sums
}
