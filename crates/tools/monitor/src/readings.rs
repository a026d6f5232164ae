//! The few saved values that a frame needs: each aspect's latest, and times for reaction.
//! The page's panel needs a controller's latest too.
//!
//! Two recorders of each zone are asked for single ticks, which costs far less than following streams.

use crate::{http::Site, map, survey::Survey};
use futures_util::future::join_all;
use recorder::agreement::{self, Patience};
use recorder::api::{self, Column, Phase, Read, Series, Span};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const LIMIT: Duration = Duration::from_millis(200);
/// After this, the zone's next recorder is asked too.
const HEDGE: Duration = Duration::from_millis(50);
/// Inputs are read again after each of these pauses, until all have moved.
const PAUSES_MS: [u64; 4] = [25, 25, 75, 125];
/// Reaction is sampled on at most this many streams, spread evenly.
const MAX_PAIRS: usize = 200;
/// A stream's latest tick may be on only one recorder, so times are read this far back.
const BACK: u64 = 2;

#[derive(Default)]
pub struct Readings {
    /// By stream, for those that are young enough to be live.
    pub aspects: HashMap<usize, u64>,
    /// From the saving of an input's tick to that of the *next* tick of a stream that it reaches.
    /// That is the time that a change takes if it has just missed a latch, less one commit.
    pub reactions_ms: Vec<u64>,
}

/// A request for one zone. Its spans are one for each of `aspects`, and then pairs.
#[derive(Clone, Default)]
struct Question {
    aspects: Vec<usize>,
    spans: Vec<Span>,
}

impl Readings {
    /// `has_moved` says whether a stream has saved anything since the last readings.
    pub async fn take(site: &Site, survey: &Survey, has_moved: impl Fn(usize) -> bool) -> Self {
        let questions = questions(survey, has_moved);
        let ask =
            |(question, zone): (&Question, _)| ask(site, survey, zone, question.spans.clone());
        let answers = join_all(questions.iter().zip(0..).map(ask)).await;

        let mut readings = Self::default();
        for (question, series) in questions.iter().zip(answers) {
            let (aspects, pairs) = series.split_at(question.aspects.len().min(series.len()));
            let latest = |(&stream, series): (_, &Series)| {
                Some((stream, *series.values.last().filter(|_| is_live(site, series))?))
            };
            readings.aspects.extend(question.aspects.iter().zip(aspects).filter_map(latest));
            let reaction = |[input, output]: &[Series; 2]| {
                output.times_ms.first()?.checked_sub(*input.times_ms.first()?)
            };
            readings.reactions_ms.extend(pairs.as_chunks().0.iter().filter_map(reaction));
        }
        readings
    }
}

/// The latest saved value of a stream or an input.
#[derive(Serialize)]
pub struct Reading {
    name: String,
    tick: u64,
    value: String,
    /// When it was read. An input has none, and is live if it has been seen to move within the limit.
    age_ms: Option<u32>,
    live: bool,
    /// Whether it is an input's safe value, which has stood in for a reading.
    substitute: bool,
}

/// It leaves out what two recorders do not give in time.
pub async fn of_controller(site: &Site, survey: &Survey, controller: u32) -> Vec<Reading> {
    let (manifest, saved) = (&survey.manifest, &survey.saved);
    let streams = manifest.streams.iter().zip(&saved.streams);
    let inputs = manifest.inputs.iter().zip(&saved.inputs);
    let all = (streams.map(|(it, progress)| (it.controller, &it.column, progress)))
        .chain(inputs.map(|(it, progress)| (it.controller, &it.column, progress)));
    let (columns, spans): (Vec<_>, Vec<_>) = all
        .filter(|&(owner, ..)| owner == controller)
        .filter_map(|(_, column, it)| Some((column, end_of((*it)?.column, (*it)?.next?))))
        .take(api::MAX_SPANS)
        .unzip();
    let zone = manifest.nodes[controller as usize].zone.unwrap_or_default();
    let (began, limit) = (Instant::now(), site.cluster.settings.field.max_age_ms);
    let Some(mut all) = read(site, survey, zone, &spans).await else {
        return Vec::new();
    };
    let ends = Vec::from_iter(all.iter().map(Series::end));
    let mut has_moved = vec![false; all.len()];
    for pause in PAUSES_MS.map(Duration::from_millis) {
        if all.iter().zip(&has_moved).all(|(it, &has_moved)| has_moved || !it.column.is_input()) {
            break;
        }
        tokio::time::sleep(pause).await;
        let Some(again) = read(site, survey, zone, &spans).await else { break };
        let is_soon = began.elapsed() <= Duration::from_millis(limit);
        has_moved = again.iter().zip(&ends).map(|(it, &end)| is_soon && it.end() > end).collect();
        all = again;
    }
    let reading = |((column, series), has_moved): ((&trace::Column, Series), bool)| {
        let (value, tick) = (column.kind.format(*series.values.last()?), series.end() - 1);
        let is_live = if series.column.is_input() { has_moved } else { is_live(site, &series) };
        Some(Reading {
            name: column.name.clone(),
            value,
            tick,
            age_ms: age_ms(&series),
            live: is_live && !survey.stopped,
            substitute: series.substitutes.contains(&tick),
        })
    };
    columns.into_iter().zip(all).zip(has_moved).filter_map(reading).collect()
}

/// Of each stream's latest saved value, where that is known.
pub async fn ages_ms(site: &Site, survey: &Survey) -> BTreeMap<usize, u32> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for (at, stream) in survey.manifest.streams.iter().enumerate() {
        let span = survey.saved.count(at).map(|saved| end_of(Column::Output(at as u32), saved));
        zones.entry(stream.zone).or_default().extend(span);
    }
    let requests = zones.iter().flat_map(|(&zone, spans)| {
        spans.chunks(api::MAX_SPANS).map(move |spans| ask(site, survey, zone, spans.into()))
    });
    let age = |series: Series| match series.column {
        Column::Output(stream) => Some((stream as usize, age_ms(&series)?)),
        Column::Input(_) => None,
    };
    join_all(requests).await.into_iter().flatten().filter_map(age).collect()
}

/// From just before the `saved` ticks that a survey found, to whatever has come since.
fn end_of(column: Column, saved: u64) -> Span {
    Span { column, from: saved.saturating_sub(1 + BACK), to: None }
}

fn age_ms(series: &Series) -> Option<u32> {
    *series.since_ms.last()?
}

/// By the rule that drivers follow.
fn is_live(site: &Site, series: &Series) -> bool {
    let limit = site.cluster.settings.field.max_age_ms;
    series.stop.is_none() && age_ms(series).is_some_and(|age| u64::from(age) <= limit)
}

fn questions(survey: &Survey, has_moved: impl Fn(usize) -> bool) -> Vec<Question> {
    let manifest = &survey.manifest;
    let mut questions = vec![Question::default(); manifest.zones.len()];
    let zone = |stream: usize| manifest.streams[stream].zone as usize;
    let output = |stream: usize| Column::Output(stream as u32);
    for stream in map::aspects(manifest) {
        if let Some(saved @ 1..) = survey.saved.count(stream) {
            questions[zone(stream)].aspects.push(stream);
            questions[zone(stream)].spans.push(end_of(output(stream), saved));
        }
    }
    let pairs = survey.plan_info.streams.iter().enumerate();
    let pairs: Vec<_> = pairs.filter_map(|(stream, it)| Some((stream, it.input?))).collect();
    for &(stream, input) in pairs.iter().step_by(pairs.len().div_ceil(MAX_PAIRS).max(1)) {
        let before = survey.saved.count(stream).and_then(|saved| saved.checked_sub(2 + BACK));
        if let Some(before) = before.filter(|_| has_moved(stream)) {
            let one = |column, from| Span { column, from, to: Some(from + 1) };
            let pair = [one(Column::Input(input), before), one(output(stream), before + 1)];
            questions[zone(stream)].spans.extend(pair);
        }
    }
    questions
}

/// Nothing, unless two recorders of the zone agree in time.
async fn ask(site: &Site, survey: &Survey, zone: u32, spans: Vec<Span>) -> Vec<Series> {
    read(site, survey, zone, &spans).await.unwrap_or_default()
}

/// The furthest recorders are asked first. They may have fallen silent since the survey.
async fn read(site: &Site, survey: &Survey, zone: u32, spans: &[Span]) -> Option<Vec<Series>> {
    let serving = survey.saved.recorders.iter();
    let mut serving =
        Vec::from_iter(serving.filter(|it| it.zone == zone && it.phase == Phase::Serving));
    serving.sort_by_key(|it| std::cmp::Reverse(survey.saved.reach[&(it.zone, it.seat)]));
    let seats = &site.cluster.manifest.zones[zone as usize];
    let endpoints = Vec::from_iter(serving.iter().map(|it| seats[usize::from(it.seat)].endpoint));
    let request = Read { spans: spans.into(), times: true, pedigrees: false };
    let patience = Patience { hedge: HEDGE, limit: LIMIT };
    spans.first()?;
    Some(agreement::read(&site.client, &endpoints, &request, patience).await.ok()?.series)
}
