//! What changes on the page: the verdict, and each node's state, rate and lag.

use crate::diagnosis::{Diagnosis, StreamState, Verdict};
use crate::http::Site;
use crate::map;
use crate::readings::Readings;
use crate::{Event, Survey};
use serde::Serialize;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Rates and reaction times are taken over this long.
const WINDOW: Duration = Duration::from_secs(2);
/// A rate over less would be mostly rounding.
const LEAST_WINDOW: Duration = Duration::from_millis(700);
/// The most causes, alarms and incidents in a frame.
const LISTED: usize = 20;

#[derive(Serialize)]
pub struct Frame {
    run: String,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// How many causes and alarms the verdict leaves out.
    unlisted: usize,
    /// When the aspects were read.
    #[serde(skip)]
    pub read: Instant,
    /// Over the streams that have not ended.
    slowest_hz: Option<f32>,
    median_hz: Option<f32>,
    reaction_p50_ms: Option<u64>,
    reaction_p99_ms: Option<u64>,
    nodes: Vec<Node>,
    /// The latest first, and how many more there are.
    incidents: Vec<Event>,
    earlier_incidents: usize,
    /// Whether there are more than those two count.
    incidents_are_partial: bool,
    /// How many hosts do not answer, whose last events may be missing.
    silent_hosts: usize,
    /// The inputs whose safe value stands in for a reading.
    substituted: Vec<String>,
    /// None for a stream that does not move or is too old, whose last value must not be believed.
    aspects: Vec<Option<String>>,
}

/// A controller's figures are those of its worst stream.
#[derive(Clone, Default, Serialize)]
struct Node {
    /// The kind of the node's own fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    fault: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    hz: Option<f32>,
    /// Ticks behind the furthest stream of its region.
    #[serde(skip_serializing_if = "Option::is_none")]
    lag: Option<u64>,
    /// That stream, for `why`.
    #[serde(skip_serializing_if = "Option::is_none")]
    stream: Option<String>,
    /// Whether a controller is led from its standby's place, so that the two have changed places.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    away: bool,
    /// Whether its supervisor does not answer, so that it may have a fault which is not shown.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unreported: bool,
}

/// The recent past, from which rates come.
#[derive(Default)]
pub struct History(VecDeque<Moment>);

struct Moment {
    at: Instant,
    saved: Vec<Option<u64>>,
    reactions_ms: Vec<u64>,
}

impl History {
    /// `survey` was taken `at` that time.
    pub async fn frame(&mut self, site: &Site, survey: &Survey, at: Instant) -> Frame {
        self.0.retain(|moment| at - moment.at <= WINDOW && !survey.stopped);
        let saved: Vec<_> =
            (0..survey.saved.streams.len()).map(|it| survey.saved.count(it)).collect();
        let has_moved = |it: usize| self.0.back().is_some_and(|last| last.saved[it] < saved[it]);
        let read = Instant::now();
        let Readings { aspects, reactions_ms } = Readings::take(site, survey, has_moved).await;
        self.0.push_back(Moment { at, saved, reactions_ms });

        let diagnosis = Diagnosis::of(survey);
        let rates: Vec<_> =
            (0..diagnosis.stream_states.len()).map(|it| self.rate(&diagnosis, it)).collect();
        let mut sorted_rates: Vec<f32> = rates.iter().flatten().copied().collect();
        sorted_rates.sort_by(f32::total_cmp);
        let mut reactions: Vec<u64> =
            self.0.iter().flat_map(|moment| &moment.reactions_ms).copied().collect();
        reactions.sort_unstable();
        let aspect = |stream: usize| {
            let bits = aspects
                .get(&stream)
                .filter(|_| diagnosis.stream_states[stream] == StreamState::Moving)?;
            Some(survey.manifest.streams[stream].column.kind.format(*bits))
        };
        let mut verdict = diagnosis.verdict();
        let unlisted = [verdict.causes.len(), verdict.alarms.len()];
        verdict.causes.truncate(LISTED);
        verdict.alarms.truncate(LISTED);
        Frame {
            run: map::run_id(&survey.manifest),
            verdict,
            unlisted: unlisted.iter().map(|count| count.saturating_sub(LISTED)).sum(),
            read,
            slowest_hz: quantile(&sorted_rates, 0),
            median_hz: quantile(&sorted_rates, 50),
            reaction_p50_ms: quantile(&reactions, 50),
            reaction_p99_ms: quantile(&reactions, 99),
            incidents: survey.events.latest_first().take(LISTED).cloned().collect(),
            incidents_are_partial: survey.lacks_events,
            earlier_incidents: survey.events.0.len().saturating_sub(LISTED),
            silent_hosts: survey
                .hosts
                .iter()
                .filter(|it| it.answer.is_err() && !survey.stopped)
                .count(),
            substituted: survey.substituted().iter().map(|it| it.column.name.clone()).collect(),
            nodes: nodes(&diagnosis, &rates),
            aspects: map::aspects(&survey.manifest).map(aspect).collect(),
        }
    }

    fn rate(&self, diagnosis: &Diagnosis, stream: usize) -> Option<f32> {
        if matches!(
            diagnosis.stream_states[stream],
            StreamState::Finished | StreamState::Stopped(_)
        ) {
            return None;
        }
        let mut known = self.0.iter().filter_map(|it| Some((it.at, it.saved[stream]?)));
        let (first, last) = (known.next()?, known.next_back()?);
        let hz = last.1.saturating_sub(first.1) as f32 / (last.0 - first.0).as_secs_f32();
        (last.0 - first.0 >= LEAST_WINDOW).then(|| (10.0 * hz).round() / 10.0)
    }
}

fn quantile<T: Copy>(sorted: &[T], percent: usize) -> Option<T> {
    sorted.get(sorted.len() * percent / 100).copied()
}

fn nodes(diagnosis: &Diagnosis, rates: &[Option<f32>]) -> Vec<Node> {
    let survey = diagnosis.survey;
    let region = |stream: usize| survey.plan_info.streams[stream].region as usize;
    let mut furthest = vec![None; survey.plan_info.cycles.len()];
    for stream in 0..rates.len() {
        furthest[region(stream)] = furthest[region(stream)].max(survey.saved.count(stream));
    }
    let lag = |stream| Some(furthest[region(stream)]? - survey.saved.count(stream)?);
    let badness = |&stream: &usize| {
        let rank = match diagnosis.stream_states[stream] {
            StreamState::Finished => 0,
            StreamState::Moving => 1,
            StreamState::Unknown => 2,
            StreamState::Stopped(_) => 3,
            StreamState::Waiting { back_pressure, .. } => 5 - u8::from(back_pressure),
        };
        (rank, lag(stream))
    };
    let mut streams = vec![Vec::new(); survey.nodes.len()];
    for (at, stream) in survey.manifest.streams.iter().enumerate() {
        streams[stream.controller as usize].push(at);
    }
    let node = |(at, streams): (usize, Vec<usize>)| {
        let fault = diagnosis.chains.faults.of_node(at).filter(|_| !survey.stopped);
        let worst = streams.iter().copied().max_by_key(badness);
        Node {
            fault: fault.map(|fault| fault.kind(survey)),
            state: worst.map(|stream| diagnosis.stream_states[stream].word()),
            hz: streams.iter().filter_map(|&stream| rates[stream]).min_by(f32::total_cmp),
            away: survey.away.contains(&(at as u32)),
            unreported: survey.is_up(at).is_none(),
            lag: worst.and_then(lag),
            stream: worst.map(|stream| survey.manifest.streams[stream].column.name.clone()),
        }
    };
    streams.into_iter().enumerate().map(node).collect()
}
