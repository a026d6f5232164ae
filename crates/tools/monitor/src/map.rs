//! What the page draws once: nodes, who hears whom, and the critical cycles.

use crate::why::Cycle;
use deploy::{Cluster, Manifest, PlanInfo, Role};
use serde::Serialize;
use std::collections::{BTreeMap, HashSet};
use trace::Kind;

#[derive(Serialize)]
pub struct Map<'a> {
    /// Tells one run from another on the same port.
    run: String,
    bound_hz: f64,
    /// The age beyond which a value is not live.
    max_age_ms: u64,
    /// Controllers first. A frame's nodes are in the same order.
    nodes: Vec<Node<'a>>,
    /// The streams whose values a frame's `aspects` holds, in the same order.
    aspects: Vec<Aspect<'a>>,
    /// One for each region that has a cycle, the tightest first.
    critical_cycles: Vec<Cycle<'a>>,
    /// The streams and inputs that only earlier models had, each with the tick at which it ended.
    former: BTreeMap<&'a str, u64>,
}

#[derive(Serialize)]
struct Node<'a> {
    name: &'a str,
    role: Role,
    host: String,
    segment: u32,
    zone: Option<u32>,
    /// The controllers that it reads from, as positions in `nodes`.
    hears: &'a [u32],
    streams: Vec<&'a str>,
    inputs: Vec<&'a str>,
    /// The rate that the plan allows its slowest stream.
    planned_hz: f64,
    /// A controller's, as a position in `nodes`.
    standby: Option<usize>,
}

#[derive(Serialize)]
struct Aspect<'a> {
    stream: &'a str,
    node: u32,
}

pub fn run_id(manifest: &Manifest) -> String {
    format!("{:016x}", manifest.run)
}

/// The streams that are signal aspects: those of an enum with a `Red` and a `Green`.
pub fn aspects(manifest: &Manifest) -> impl Iterator<Item = usize> {
    let is_aspect = |kind: &Kind| {
        let Kind::Enum(names) = kind else { return false };
        ["red", "green"].iter().all(|colour| names.iter().any(|it| it.eq_ignore_ascii_case(colour)))
    };
    (0..manifest.streams.len()).filter(move |&at| is_aspect(&manifest.streams[at].column.kind))
}

impl<'a> Map<'a> {
    pub fn of(cluster: &'a Cluster, plan_info: &'a PlanInfo) -> Self {
        let (manifest, hosts) = (&cluster.manifest, cluster.network.directory.all());
        let node = |(at, node): (usize, &'a deploy::Node)| Node {
            name: &node.name,
            role: node.role,
            host: hosts[&node.host].name.clone(),
            segment: node.segment,
            zone: node.zone,
            hears: plan_info.controllers.get(at).map_or(&[], |controller| &controller.hears),
            streams: Vec::new(),
            inputs: Vec::new(),
            planned_hz: trace::TICK_HZ,
            standby: manifest.instances(at as u32).map(|[_, standby]| standby),
        };
        let mut nodes: Vec<Node> = manifest.nodes.iter().enumerate().map(node).collect();
        for (stream, place) in manifest.streams.iter().zip(&plan_info.streams) {
            let node = &mut nodes[stream.controller as usize];
            node.streams.push(&stream.column.name);
            if let Some(cycle) = &plan_info.cycles[place.region as usize] {
                node.planned_hz = node.planned_hz.min(cycle.planned_hz);
            }
        }
        for input in &manifest.inputs {
            nodes[input.controller as usize].inputs.push(&input.column.name);
        }
        let aspects = aspects(manifest).map(|at| &manifest.streams[at]);
        let aspects = aspects.map(|it| Aspect { stream: &it.column.name, node: it.controller });
        let mut cycles: Vec<_> = plan_info.cycles.iter().flatten().collect();
        cycles.sort_by(|a, b| (a.delays * b.hops).cmp(&(b.delays * a.hops)));
        let present = nodes.iter().flat_map(|it| it.streams.iter().chain(&it.inputs).copied());
        let present = std::cell::LazyCell::new(|| HashSet::<_>::from_iter(present));
        let kept = cluster.past.chapters.iter().flat_map(|it| it.streams.iter().chain(&it.inputs));
        let former = kept.map(|it| (it.column.name.as_str(), it.ticks.end));
        let former = former.filter(|it| !present.contains(it.0)).collect();
        drop(present);
        Self {
            former,
            run: run_id(manifest),
            bound_hz: manifest.bound_hz,
            max_age_ms: cluster.settings.field.max_age_ms,
            nodes,
            aspects: aspects.collect(),
            critical_cycles: cycles.into_iter().map(Cycle::new).collect(),
        }
    }
}
