//! Each region's bound, rate, critical cycle and reaction times.

use super::Subject;
use crate::predict::Prediction;
use crate::stages::{Regions, StageGraph, StageId};
use crate::windows::prompt_stages;
use crate::{Conditions, SignalCycle, bound};
use flatten::Def;
use petgraph::algo::dijkstra;
use petgraph::graph::{DiGraph, NodeIndex};
use serde::Serialize;
use std::collections::BTreeSet;

/// From an output's arrival at the recorders until it is saved, nearly always.
const SAVING_MS: f64 = 7.0;

/// Streams that share no signal, directly or through others, with any stream outside.
#[derive(Clone, Debug, Serialize)]
pub struct Region<'a> {
    pub first_stream: &'a str,
    pub streams: usize,
    pub controllers: usize,
    pub cycle_ratio: f64,
    pub bound_hz: f64,
    pub predicted_hz: f64,
    pub critical_cycle: Option<Cycle<'a>>,
    pub local_reaction: Option<Reaction<'a>>,
    pub longest_reaction: Option<Reaction<'a>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Cycle<'a> {
    pub hops: u64,
    pub delays: u64,
    /// The main node's variables on it, in the order in which values flow.
    pub steps: Vec<Step<'a>>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Step<'a> {
    pub signal: &'a str,
    pub controller: &'a str,
    /// The `pre`s between the step before and this signal.
    pub delays: u32,
}

/// From a sensor's change to the saved value that shows it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reaction<'a> {
    pub stream: &'a str,
    /// The 99th percentile.
    pub ms: f64,
    /// The most, once a stall or a slow clock has filled every window on the way.
    pub full_ms: f64,
}

impl Reaction<'_> {
    pub(super) fn compare(&self, other: &Self) -> std::cmp::Ordering {
        self.ms.total_cmp(&other.ms)
    }
}

impl<'a> Cycle<'a> {
    pub(super) fn new(subject: Subject<'a>, cycle: &SignalCycle) -> Self {
        let Subject { graph, placement, .. } = subject;
        let (mut steps, mut delays) = (Vec::new(), 0);
        for &id in &cycle.signals {
            delays += u32::from(matches!(graph.signals[id as usize].def, Def::Pre { .. }));
            if let Some(signal) = graph.names.get(&id) {
                let controller = subject.controller(placement.of_signal(graph, id));
                steps.push(Step { signal, controller, delays: std::mem::take(&mut delays) });
            }
        }
        if let Some(first) = steps.first_mut() {
            first.delays += delays;
        }
        let after_a_delay = steps.iter().position(|step| step.delays > 0);
        steps.rotate_left(after_a_delay.unwrap_or(0));
        Self { hops: cycle.hops, delays: cycle.delays, steps }
    }
}

/// Each region's critical cycle.
pub(super) fn worst_cycles<'a>(
    Subject { graph, plan, .. }: Subject<'a>,
    membership: &Regions,
) -> Vec<Option<&'a SignalCycle>> {
    let mut region_of_signal = vec![None; graph.signals.len()];
    for (node, &body) in plan.netlist.nodes.iter().zip(&*plan.stages.body_of_node) {
        region_of_signal[node.signal as usize] = Some(membership.of_stage[body as usize]);
    }
    let mut worst = vec![None; membership.count];
    for cycle in &plan.cycles {
        if let Some(region) = cycle.signals.iter().find_map(|&id| region_of_signal[id as usize]) {
            worst[region].get_or_insert(cycle);
        }
    }
    worst
}

/// The regions that have streams, slowest first.
pub(super) fn describe<'a>(
    subject: Subject<'a>,
    membership: &Regions,
    prediction: &Prediction,
) -> Vec<Region<'a>> {
    let Subject { plan, options, .. } = subject;
    let stages = &plan.stages;
    let mut members = vec![Vec::new(); membership.count];
    stages.ids().for_each(|id| members[membership.of_stage[id as usize]].push(id));

    let worst = worst_cycles(subject, membership);
    let prompt = prompt_stages(stages);
    // A producer leads its reader by at most its window, and lags by at most the read's delay.
    let limits = stages
        .channels()
        .flat_map(|(it, to)| [(to, it.from, it.window - it.delay), (it.from, to, it.delay)]);
    let mut limits = DiGraph::from_edges(limits);
    limits.extend_with_edges(stages.ids().last().map(|last| (last, last, 0)));
    let Conditions { jitter_ms, medium_ms, network_ms, .. } = options.conditions;
    let fixed_ms = 2.0 * jitter_ms + medium_ms + network_ms + SAVING_MS;
    let describe = |(region, members): (usize, &Vec<StageId>)| {
        let streams = members.iter().flat_map(|&id| stages.streams(id));
        let controllers: BTreeSet<u32> =
            members.iter().map(|&id| stages.stage(id).controller).collect();
        let predicted_hz = prediction.regions[region];
        let saving =
            members.iter().filter_map(|&id| Some((id, prediction.reactions_ms[id as usize]?)));
        let slowest = |saving: &mut dyn Iterator<Item = (StageId, f64)>| {
            let (id, ms) = saving.max_by(|a, b| a.1.total_cmp(&b.1))?;
            let lead_ms = f64::from(lead(stages, &limits, id)?) * 1e3 / predicted_hz;
            let full_ms = ms.max(prediction.gaps_ms[region] + lead_ms + fixed_ms);
            Some(Reaction { stream: subject.stream(stages.streams(id)[0]), ms, full_ms })
        };
        let cycle_ratio = bound::ratio(worst[region]);
        Some(Region {
            first_stream: subject.stream(*streams.clone().min()?),
            streams: streams.count(),
            controllers: controllers.len(),
            cycle_ratio,
            bound_hz: bound::hertz(cycle_ratio, &options.conditions),
            predicted_hz,
            critical_cycle: worst[region].map(|cycle| Cycle::new(subject, cycle)),
            local_reaction: slowest(&mut saving.clone().filter(|&(id, _)| prompt[id as usize])),
            longest_reaction: slowest(&mut saving.clone()),
        })
    };
    let mut regions: Vec<Region> = members.iter().enumerate().filter_map(describe).collect();
    regions.sort_by(|a, b| a.predicted_hz.total_cmp(&b.predicted_hz));
    regions
}

/// The most rows by which a sensor with a same-tick path to the stage can be ahead of it. Where
/// several paths join the two, the one with the least room sets that.
fn lead(stages: &StageGraph, limits: &DiGraph<(), u32>, id: StageId) -> Option<u32> {
    let (mut open, mut behind) = (vec![id], BTreeSet::new());
    while let Some(stage) = open.pop() {
        if behind.insert(stage) {
            open.extend(
                stages.stage(stage).inputs.iter().filter(|it| it.delay == 0).map(|it| it.from),
            );
        }
    }
    let leads = dijkstra(limits, id.into(), None, |limit| *limit.weight());
    behind
        .into_iter()
        .filter(|&it| stages.is_sensor(it))
        .map(|it| leads[&NodeIndex::from(it)])
        .max()
}
