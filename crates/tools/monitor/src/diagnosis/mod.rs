//! From a survey to the root cause of each stream's wait. It is a pure function of the survey.

mod cause;
mod chains;
pub(crate) mod checks;
pub(crate) mod devices;
mod faults;
pub(crate) mod lateness;
pub(crate) mod machines;
mod redundancy;
mod remedies;
mod slowness;
#[cfg(test)]
pub(crate) mod tests;

pub(crate) use cause::{Cause, Described};
pub(crate) use chains::Chains;
pub(crate) use faults::{Faults, presence};

use crate::events::first_and_more;
use crate::survey::{Survey, recorder_name};
use chains::End;
use deploy::events::AlarmTurn;
use machine::program::BufferRef;
use protocol::health::Wait;
use serde::Serialize;
use slowness::Slow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use trace::counted;

/// The kind of the alarms that are outputs of the model.
pub(crate) const DECLARED: &str = "declared";
/// So many silent hosts are one story.
const SITE: usize = 4;
/// Triggers after which a wait is no longer put down to chance.
const LONG_WAIT: u32 = 50;
/// Triggers of standing still that a busy cluster's streams do not reach.
const NOTICEABLE_WAIT: u32 = 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StreamState {
    Moving,
    /// It has reached the run's last tick.
    Finished,
    /// It has ended for good, for this reason.
    Stopped(String),
    /// Nothing tells how it is.
    Unknown,
    /// By `back_pressure` if the stream needs no value that is held up.
    Waiting {
        cause: Cause,
        back_pressure: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum State {
    Healthy,
    /// There is a fault, an alarm or a slow stream, and no stream waits.
    Degraded,
    Stalled,
    /// No stream is known to wait, and nothing tells whether some move.
    Unknown,
    Stopped,
}

impl State {
    pub const ALL: [Self; 5] =
        [Self::Healthy, Self::Degraded, Self::Stalled, Self::Unknown, Self::Stopped];

    pub fn word(self) -> &'static str {
        ["healthy", "degraded", "stalled", "unknown", "stopped"][self as usize]
    }
}

/// A cause with the streams that wait on it.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Finding {
    #[serde(flatten)]
    pub cause: Described,
    pub streams_waiting: usize,
    pub streams_held_back: usize,
    /// Those that move, and under the planned rate.
    pub streams_slowed: usize,
    /// The rate of the slowest of them.
    #[serde(skip)]
    slowest: Option<Slow>,
    /// False if streams whose state is unknown may wait on it too.
    #[serde(skip)]
    is_complete: bool,
    /// Whether lamps have just fallen, and this is late.
    #[serde(skip)]
    has_felled_lamps: bool,
}

/// Something that needs a person, and that no restart mends.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Alarm {
    pub kind: &'static str,
    pub text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remedy: Option<&'static str>,
    #[serde(flatten)]
    pub declared: Option<Declared>,
}

/// Of an alarm that is an output of the model.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Declared {
    pub signal: String,
    pub severity: String,
    pub since_tick: u64,
    pub since_ms: u64,
}

/// The answer that `status` leads with.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Verdict {
    pub state: State,
    pub summary: String,
    /// Those with the most streams first.
    pub causes: Vec<Finding>,
    pub alarms: Vec<Alarm>,
}

pub struct Diagnosis<'a> {
    pub(crate) survey: &'a Survey,
    pub(crate) chains: Chains<'a>,
    /// By stream.
    pub(crate) stream_states: Vec<StreamState>,
    /// By stream, for those that move.
    pub(crate) slow: Vec<Option<Slow>>,
    /// The hosts, links and disks that are late, the worst first.
    pub(crate) late: Vec<Cause>,
}

impl<'a> Diagnosis<'a> {
    pub fn of(survey: &'a Survey) -> Self {
        let mut chains = Chains::new(survey);
        let streams = 0..survey.manifest.streams.len();
        let mut stream_states: Vec<_> =
            streams.map(|stream| stream_state(survey, &mut chains, stream)).collect();
        let downstream = chains.downstream();
        for (stream, stream_state) in stream_states.iter_mut().enumerate() {
            if let StreamState::Waiting { back_pressure, .. } = stream_state {
                *back_pressure &= !downstream.contains(&source(survey, stream));
            }
        }
        // While streams wait, those that they hold back have no rate to judge.
        let is_calm = !stream_states
            .iter()
            .any(|stream_state| matches!(stream_state, StreamState::Waiting { .. }));
        let late = if survey.stopped { Vec::new() } else { lateness::all(survey) };
        let slow = slowness::slow_streams(survey, &late).into_iter().zip(&stream_states);
        let slow = slow.map(|(slow, stream_state)| {
            slow.filter(|_| is_calm && *stream_state == StreamState::Moving)
        });
        Self { survey, chains, slow: slow.collect(), stream_states, late }
    }

    /// Those of `late` that a stream's region uses.
    pub(crate) fn late_for(&self, stream: usize) -> impl Iterator<Item = &Cause> {
        let region = self.survey.plan_info.streams[stream].region;
        let segments = slowness::segments_of(self.survey, region);
        self.late.iter().filter(move |it| lateness::touches(self.survey, it, &segments))
    }

    /// Whether some stream has stood still for a while though its chain ends at nothing wrong.
    pub(crate) fn has_unexplained_wait(&self) -> bool {
        let mut streams = self.stream_states.iter().enumerate();
        streams.any(|(stream, stream_state)| {
            *stream_state == StreamState::Moving
                && idle(self.survey, &self.chains, stream) >= 2 * NOTICEABLE_WAIT
        })
    }

    pub(crate) fn verdict(&self) -> Verdict {
        let alarms = self.alarms();
        if self.survey.stopped {
            let summary = "the run has stopped".into();
            return Verdict { state: State::Stopped, summary, causes: Vec::new(), alarms };
        }
        let causes = self.findings();
        let unknown = self.stream_states.iter().filter(|it| **it == StreamState::Unknown).count();
        let state = match causes.first() {
            Some(first) if first.streams() > 0 => State::Stalled,
            _ if unknown > 0 => State::Unknown,
            None if alarms.is_empty() => State::Healthy,
            _ => State::Degraded,
        };
        let silent = self.survey.hosts.iter().filter(|it| it.answer.is_err());
        let silent = Vec::from_iter(silent.map(|it| &it.host.name));
        let lost = causes.iter().filter(|it| it.cause.kind == "host_silent").count();
        let summary = match (causes.split_first(), alarms.first()) {
            _ if self.survey.is_unanswered() => {
                "no host answers: the run has stopped, is down or is out of reach".into()
            }
            // All else most likely follows from that.
            _ if lost >= SITE => {
                let worst = causes.iter().find(|it| it.streams() + it.streams_slowed > 0);
                let calm =
                    if unknown > 0 { "whether streams wait is unknown" } else { "no stream waits" };
                let effect = worst.map_or(calm.into(), Finding::to_string);
                format!("host {} do not answer; {effect}", first_and_more(&silent))
            }
            (Some((first, [])), _) => first.to_string(),
            (Some((first, others)), _) => {
                format!("{first} (and {})", counted(others.len(), "other fault"))
            }
            (None, Some(alarm)) => alarm.text.clone(),
            (None, None) => "healthy".into(),
        };
        Verdict { state, summary, causes, alarms }
    }

    fn findings(&self) -> Vec<Finding> {
        let mut counts: BTreeMap<&Cause, [usize; 2]> = BTreeMap::new();
        for stream_state in &self.stream_states {
            if let StreamState::Waiting { cause, back_pressure } = stream_state {
                counts.entry(cause).or_default()[usize::from(*back_pressure)] += 1;
            }
        }
        let parts = counts.keys().flat_map(|cause| match cause {
            Cause::NoQuorum { because, .. } => because.as_slice(),
            _ => &[],
        });
        let told: BTreeSet<&Cause> = parts.collect();
        for fault in self.chains.faults.all().filter(|fault| !told.contains(fault)) {
            counts.entry(fault).or_default();
        }
        let unread = self.unread_input();
        if !counts.keys().any(|cause| matches!(cause, Cause::NoReading(_))) {
            counts.extend(unread.iter().map(|cause| (cause, [0, 0])));
        }
        if self.survey.unread_sensors().next().is_some() {
            counts.entry(&Cause::Substituted).or_default();
        }
        if self.survey.fallen_links().next().is_some() {
            counts.entry(&Cause::LinksFallen).or_default();
        }
        let lost = if self.survey.is_unanswered() { Vec::new() } else { self.lost_standbys() };
        counts.extend(lost.iter().map(|cause| (cause, [0, 0])));
        let mut slowed: BTreeMap<&Cause, Vec<&Slow>> = BTreeMap::new();
        for slow in self.slow.iter().flatten() {
            slowed.entry(&slow.cause).or_default().push(slow);
            counts.entry(&slow.cause).or_default();
        }
        // A fault that is known accounts for the falls, and for the lateness around it.
        if counts.is_empty() {
            counts.extend(lateness::faults(self.survey, &self.late).map(|cause| (cause, [0, 0])));
        }
        let is_complete = !self.stream_states.contains(&StreamState::Unknown);
        let finding = |(cause, [waiting, held_back]): (&Cause, [usize; 2])| {
            let slowed = slowed.get(cause).into_iter().flatten().copied();
            Finding {
                cause: cause.describe(self.survey),
                is_complete: is_complete
                    || matches!(
                        cause,
                        Cause::StandbysLost { .. } | Cause::Substituted | Cause::LinksFallen
                    ),
                has_felled_lamps: self.survey.has_fresh_falls && self.late.first() == Some(cause),
                streams_waiting: waiting,
                streams_held_back: held_back,
                streams_slowed: slowed.clone().count(),
                slowest: slowed.min_by(|a, b| a.hertz.total_cmp(&b.hertz)).cloned(),
            }
        };
        let mut findings: Vec<Finding> = counts.into_iter().map(finding).collect();
        findings.sort_by_key(|finding| Reverse((finding.streams(), finding.streams_slowed)));
        findings
    }

    /// One cause for each silent host, and one for all other faults.
    fn lost_standbys(&self) -> Vec<Cause> {
        let (faults, mut groups) = (&self.chains.faults, BTreeMap::new());
        for (node, fault) in faults.lost_standbys().filter_map(|it| Some((it, faults.of_node(it)?)))
        {
            let silence = Some(fault).filter(|it| it.is_silence());
            groups.entry(silence).or_insert((fault, Vec::new())).1.push(node);
        }
        let cause = |(first, nodes): (&Cause, _)| Cause::StandbysLost {
            nodes,
            first: first.clone().into(),
        };
        groups.into_values().map(cause).collect()
    }

    /// An input that no stream needs still holds up a change, and the floor.
    fn unread_input(&self) -> Option<Cause> {
        let leaders = self.survey.health.iter().take(self.survey.plan_info.controllers.len());
        leaders.zip(0..).find_map(|(health, controller)| {
            health.as_ref()?.buffers.iter().find_map(|it| {
                let Wait::Driver(input) = it.wait else { return None };
                let is_stale = self.chains.is_blocked(BufferRef { controller, buffer: it.buffer });
                (it.idle >= LONG_WAIT && !is_stale).then_some(Cause::NoReading(input))
            })
        })
    }

    pub(crate) fn alarms(&self) -> Vec<Alarm> {
        let survey = self.survey;
        let declared = |turn| {
            let AlarmTurn { signal, text, severity, tick: since_tick, saved_ms: since_ms, .. } =
                turn;
            let text = format!("{text} ({severity}; {signal} is on since tick {since_tick})");
            let declared = Some(Declared { signal, severity, since_tick, since_ms });
            Alarm { kind: DECLARED, text, remedy: None, declared }
        };
        let mut alarms = Vec::new();
        let hosts_are_sound = survey.hosts.iter().all(|it| it.answer.is_ok());
        let mut raise = |kind, text| {
            let key = if kind == "redundancy_lost" && hosts_are_sound { "node_lost" } else { kind };
            alarms.push(Alarm { kind, text, remedy: remedies::of(key), declared: None })
        };
        for (health, controller) in survey.health.iter().zip(0..) {
            for buffer in health.iter().flat_map(|health| &health.buffers) {
                let at = BufferRef { controller, buffer: buffer.buffer };
                let cause = match buffer.wait {
                    Wait::Differs(home) => Cause::ShadowDiffers { shadow: at, home },
                    Wait::Forked(from) => Cause::ValuesDiffer { mirror: at, from },
                    _ => continue,
                };
                let cause = cause.describe(survey);
                raise(cause.kind, cause.text);
            }
        }
        for (stream_state, stream) in self.stream_states.iter().zip(&survey.manifest.streams) {
            if let StreamState::Stopped(why) = stream_state {
                raise("stream_stopped", format!("{} has ended: {why}", stream.column.name));
            }
        }
        checks::alarms(survey, &mut raise);
        machines::alarms(survey, &mut raise);
        devices::alarms(survey, &mut raise);
        for status in &survey.saved.recorders {
            let name = recorder_name(&survey.manifest, status);
            status
                .disk
                .lacks
                .iter()
                .for_each(|what| raise("history_damaged", format!("{name}: {what}")));
        }
        for status in survey.saved.recorders.iter().filter(|status| status.disk.low) {
            let (name, free) = (recorder_name(&survey.manifest, status), status.disk.free_bytes);
            let days = status
                .disk
                .bytes_per_day
                .filter(|&growth| growth > 0)
                .map(|growth| format!(", enough for {:.1} days", free as f64 / growth as f64));
            let text = format!("{name} has only {} MiB of disk left", free >> 20);
            raise("low_disk", text + &days.unwrap_or_default());
        }
        for (host, number) in survey.hosts.iter().zip(0..).filter(|_| !survey.stopped) {
            if let Err(error) = &host.answer
                && !self.chains.faults.all().any(|fault| *fault == Cause::HostSilent(number))
            {
                let name = &host.host.name;
                let text = format!("host {name} runs, but its supervisor does not answer: {error}");
                raise("supervisor_silent", text);
            }
            if let Some(address) = &host.abandoned {
                let name = &host.host.name;
                raise(
                    "abandoned_area",
                    format!(
                        "host {name} hears {address}, which is not known as a present host of its area"
                    ),
                );
            }
            for text in &host.unreached {
                raise("no_address", format!("host {} {text}", host.host.name));
            }
        }
        if !survey.unread_alarms.is_empty() {
            let names = first_and_more(&survey.unread_alarms);
            raise("unread_alarms", format!("no host can tell whether the alarm {names} is on"));
        }
        redundancy::alarms(survey, &self.chains.faults, &mut raise);
        // They come last, since any number of them must not hide a wrong value.
        let mut standing = survey.alarms.clone();
        let rank = |it: &AlarmTurn| {
            deploy::alarms::Alarm::SEVERITIES.iter().position(|known| *known == it.severity)
        };
        standing.sort_by_key(|it| Reverse((rank(it), it.saved_ms)));
        alarms.extend(standing.into_iter().map(declared));
        alarms
    }
}

impl StreamState {
    pub fn word(&self) -> &'static str {
        match self {
            Self::Moving => "moving",
            Self::Finished => "finished",
            Self::Stopped(_) => "stopped",
            Self::Unknown => "unknown",
            Self::Waiting { back_pressure: false, .. } => "waiting",
            Self::Waiting { back_pressure: true, .. } => "held_back",
        }
    }
}

impl Finding {
    pub fn streams(&self) -> usize {
        self.streams_waiting + self.streams_held_back
    }
}

impl std::fmt::Display for Finding {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let wait = |count| counted(count, "stream") + if count == 1 { " waits" } else { " wait" };
        write!(out, "{}; ", self.cause.text)?;
        if let Some(slowest) = &self.slowest {
            return write!(out, "it slows {} to {slowest}", counted(self.streams_slowed, "stream"));
        }
        match (self.streams_waiting, self.streams_held_back) {
            (0, 0) if self.has_felled_lamps => write!(out, "lamps have just fallen"),
            (0, 0) if !self.is_complete => write!(out, "whether streams wait on it is unknown"),
            (0, 0) => write!(out, "no stream waits on it"),
            (0, held) => write!(out, "{} on it by back-pressure", wait(held)),
            (waiting, 0) => write!(out, "{} on it", wait(waiting)),
            (waiting, held) => write!(out, "{} on it, {held} more by back-pressure", wait(waiting)),
        }
    }
}

/// The buffer that a stream is saved from.
pub(crate) fn source(survey: &Survey, stream: usize) -> BufferRef {
    let controller = survey.manifest.streams[stream].controller;
    BufferRef { controller, buffer: survey.plan_info.streams[stream].buffer }
}

fn idle(survey: &Survey, chains: &Chains, stream: usize) -> u32 {
    chains.health(source(survey, stream)).map_or(0, |health| health.idle)
}

fn stream_state(survey: &Survey, chains: &mut Chains, stream: usize) -> StreamState {
    let progress = survey.saved.streams[stream];
    if let Some(stop) = progress.and_then(|progress| progress.stop) {
        return StreamState::Stopped(client::describe_stop(&survey.manifest, stop));
    }
    let saved = survey.saved.count(stream);
    if survey.tick_limit.is_some_and(|limit| saved >= Some(limit)) {
        return StreamState::Finished;
    }
    if survey.stopped {
        return StreamState::Unknown;
    }
    let chain = chains.from(source(survey, stream));
    let has_moved = survey.saved.has_moved.get(&stream).copied();
    let is_reported = survey.is_up(source(survey, stream).controller as usize).is_some();
    match chain.end {
        End::Moving => StreamState::Moving,
        End::Unseen if has_moved == Some(true) => StreamState::Moving,
        End::Blocked(cause) if has_moved == Some(true) && cause.is_silence() => StreamState::Moving,
        End::Blocked(_) if has_moved.is_none() && !is_reported => StreamState::Unknown,
        End::Blocked(Cause::CatchingUp(_)) if idle(survey, chains, stream) < NOTICEABLE_WAIT => {
            StreamState::Moving
        }
        End::Unseen => StreamState::Unknown,
        End::Blocked(cause) => StreamState::Waiting { cause, back_pressure: chain.back_pressure },
    }
}
