//! What the plans say of links: how old their values get, and how old they may be.

use crate::declarations::reading_ms;
use crate::exit::refuse;
use anyhow::Result;
use deploy::FieldSettings;
use deploy::links::Link;
use flatten::{Def, Graph};
use petgraph::unionfind::UnionFind;
use planner::{Conditions, Plan, Reading};
use provision::Planned;
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap, HashSet};

/// What the two linkers add to a value's age, by their periods and by rounding.
const LINKERS_MS: f64 = 12.0;
/// A link falls only at a trigger, and the lamps' planned ages are those of calm running. With no margin, they would
/// fall just before the link's safe value reaches them (journal/links-and-areas.md).
const LAMP_MARGIN_MS: f64 = 2.0 * trace::TICK_MS;
/// An age beside which all others vanish, to find what a link's readers add.
const ANCIENT_MS: f64 = 1e9;

/// One area, or a railway that is not divided.
pub struct Part<'a> {
    pub field: &'a mut FieldSettings,
    pub graph: &'a Graph,
    pub plan: &'a Plan,
    pub conditions: &'a Conditions,
}

/// The same as [`work_out`], and refuses a link that would fall with no fault.
pub fn settle(parts: &mut [Part]) -> Result<()> {
    work_out(parts);
    let mut linked = parts.iter().filter(|it| !it.field.links.by_input.is_empty());
    linked.try_for_each(|part| {
        super::traffic::check(part.field, part.graph, part.plan)?;
        part.check_trunks(|_| true)?;
        part.check_ages()
    })
}

/// Gives each part its age limit, and each link between them its planned age.
pub fn work_out(parts: &mut [Part]) {
    if parts.iter().any(|it| !it.field.links.by_input.is_empty()) {
        spread_ages(parts, &BTreeMap::new());
        parts.iter_mut().for_each(Part::set_limit);
    }
}

/// Gives each link between the parts its planned age, which is no less than that of its input's link in `least`.
pub fn spread_ages(parts: &mut [Part], least: &BTreeMap<String, Link>) {
    let links = parts.iter().flat_map(|it| it.field.links.by_input.values());
    let Some(depth) = links.map(|it| it.depth).max() else { return };
    let lateness = HashMap::from_iter(parts.iter().flat_map(Part::lateness));
    parts.iter_mut().for_each(|it| it.set_waits(&lateness));
    // An age reaches back through any links of one tick, and through one more behind a `pre`.
    for _ in 0..depth + 2 {
        let ages =
            HashMap::<_, _>::from_par_iter(parts.par_iter().flat_map_iter(|it| it.ages(None)));
        for Part { field, conditions, .. } in &mut *parts {
            let network_ms = conditions.network_ms.max(field.links.network_ms as f64);
            for link in field.links.by_input.values_mut() {
                // The way counts twice: once for the value, and once for the request that dates it.
                if let Some(Reading { age_ms, lag_ms }) = ages.get(&*link.output.signal) {
                    link.age_ms = (age_ms + lag_ms + 2.0 * network_ms + LINKERS_MS) as u64;
                    link.lag_ms = *lag_ms as u32;
                }
                least.get(&link.input.signal).inspect(|it| link.raise_to(it));
            }
        }
    }
}

impl<'a> Part<'a> {
    pub fn new(field: &'a mut FieldSettings, planned: &'a Planned) -> Self {
        let Planned { graph, plan, options, .. } = planned;
        Self { field, graph, plan, conditions: &options.conditions }
    }

    /// Each output's, if links' values are so old, or else as old as planned.
    ///
    /// A link's two times stay apart, or each lap of a cycle of links would add to its age.
    fn ages(&self, link: Option<Reading>) -> impl Iterator<Item = (&'a str, Reading)> + use<'a> {
        let Self { graph, plan, conditions, .. } = *self;
        let ages = plan.readings(conditions, |input| {
            let name = &graph.inputs[input as usize].column.name;
            let lag_ms = self.field.links.by_input.get(name).map_or(0.0, |it| it.lag_ms.into());
            let planned =
                Reading { age_ms: reading_ms(self.field, name, conditions) - lag_ms, lag_ms };
            link.filter(|_| self.field.is_linked(name)).unwrap_or(planned)
        });
        graph.outputs.iter().map(|it| &*it.column.name).zip(ages)
    }

    /// Each output's.
    fn lateness(&self) -> impl Iterator<Item = (&'a str, u32)> + use<'a> {
        let names = self.graph.outputs.iter().map(|it| &*it.column.name);
        let linked =
            HashSet::<_>::from_iter(self.field.links.outgoing().map(|it| &it.output.signal));
        let is_linked = |it: u32| linked.contains(&self.graph.outputs[it as usize].column.name);
        names.zip(self.plan.lateness(self.conditions, is_linked))
    }

    /// A trunk shows one tick, which is that of its last output.
    fn set_waits(&mut self, lateness: &HashMap<&str, u32>) {
        let trunk = |it: &Link| it.trunk().map(String::from);
        let (links, mut latest) = (&mut self.field.links.by_input, HashMap::new());
        for link in links.values_mut() {
            link.lateness = lateness.get(&*link.output.signal).map_or(link.lateness, |&it| it);
            let ticks = latest.entry(trunk(link)).or_insert(0);
            *ticks = link.lateness.max(*ticks);
        }
        links.values_mut().for_each(|it| it.wait = latest[&trunk(it)] - it.lateness);
    }

    /// What the slowest lamp adds to that time of a link's value which is ancient. Zero if no lamp takes it over.
    fn onward_ms(&self, link: Reading) -> u64 {
        let lamps = self.ages(Some(link)).filter(|it| self.field.safe_row(it.0).is_some());
        lamps.map(|it| it.1.age_ms + it.1.lag_ms - ANCIENT_MS + LAMP_MARGIN_MS).fold(0.0, f64::max)
            as u64
    }

    /// Each time of a value may be as old as leaves the lamps that take it over their time.
    fn set_limit(&mut self) {
        let onward_ms = self.onward_ms(ANCIENT_MS.into());
        let of_oldest_ms = self.onward_ms(Reading { age_ms: 0.0, lag_ms: ANCIENT_MS });
        let FieldSettings { links, max_age_ms, .. } = &mut *self.field;
        links.limit.same_tick_ms = max_age_ms.saturating_sub(onward_ms);
        links.limit.oldest_ms = max_age_ms.saturating_sub(of_oldest_ms);
    }

    fn check_ages(&self) -> Result<()> {
        let FieldSettings { links, max_age_ms, .. } = &*self.field;
        let oldest = links.incoming().max_by_key(|it| it.latched_age_ms());
        if let Some(link) = oldest.filter(|it| it.latched_age_ms() >= links.limit.same_tick_ms) {
            let (Link { place, input, wait, .. }, age_ms) = (link, link.latched_age_ms());
            let onward_ms = self.onward_ms(ANCIENT_MS.into());
            let parting = match wait {
                0 => String::new(),
                _ => format!(
                    ". It waits {wait} ticks for another link between the same two controllers"
                ),
            };
            refuse!(
                "{place}: `{}` would fall to its safe value with no fault: its link's value gets {age_ms} ms old, the lamps \
                 that read links need {onward_ms} ms more, and --max-age-ms is {max_age_ms}. Raise that to {}, or place the \
                 link's ends fewer hops from its sensors and its lamps{parting}",
                input.signal,
                (age_ms + onward_ms + 200).next_multiple_of(100)
            );
        }
        Ok(())
    }

    /// The links from one controller to another show one tick, so their outputs must not drift apart. A region
    /// drifts from another whenever it alone waits, for an input or for another controller.
    ///
    /// A constant may be a link that `is_held` by the outputs' own plan to the others of its trunk.
    pub(super) fn check_trunks(&self, is_held: impl Fn(&Link) -> bool) -> Result<()> {
        let Self { graph, plan: Plan { stages, .. }, .. } = *self;
        let regions = stages.regions();
        let flagged = graph.inputs.iter().map(|it| &it.column.name);
        let flagged = HashMap::<_, _>::from_iter(
            flagged.filter_map(|it| Some((self.field.flag_of(it)?, it))),
        );
        let (mut joined, mut scans, mut of_output) =
            (UnionFind::new(regions.count), HashMap::new(), HashMap::new());
        for id in stages.ids() {
            let region = regions.of_stage[id as usize];
            let input = stages.body(id).sensor.map(|it| &graph.inputs[it as usize].column.name);
            let input = input.map(|it| flagged.get(it).copied().unwrap_or(it));
            if let Some(input) = input.filter(|it| self.field.is_field(it)) {
                let scan = (stages.stage(id).controller, self.field.is_linked(input));
                joined.union(region, *scans.entry(scan).or_insert(region));
            }
            of_output.extend(
                stages
                    .streams(id)
                    .iter()
                    .map(|&it| (&graph.outputs[it as usize].column.name, region)),
            );
        }
        // None for a region that may have to wait.
        let mut homes = HashMap::new();
        for id in stages.ids() {
            let controller = stages.stage(id).controller;
            let home =
                homes.entry(joined.find(regions.of_stage[id as usize])).or_insert(Some(controller));
            home.take_if(|it| *it != controller || stages.body(id).sensor.is_some());
        }
        let mut trunks = HashMap::new();
        let constants = graph
            .outputs
            .iter()
            .filter(|it| matches!(graph.signals[it.signal as usize].def, Def::Const(_)));
        let constants = HashSet::<_>::from_iter(constants.map(|it| &it.column.name));
        for link in self.field.links.outgoing() {
            if constants.contains(&link.output.signal) && is_held(link) {
                continue;
            }
            let first = *trunks.entry(link.trunk()).or_insert(link);
            let [one, other] = [first, link].map(|it| joined.find(of_output[&it.output.signal]));
            if one != other && homes[&one].and(homes[&other]).is_none() {
                refuse!(
                    "{}: the links from `{}` to `{}` show one tick, but no wire joins `{}` to `{}`, so after a stall they might \
                     never have a young tick in common. Compute both from a common input, or put an end of one link on another controller",
                    link.place,
                    link.output.controller,
                    link.input.controller,
                    link.output.signal,
                    first.output.signal
                );
            }
        }
        Ok(())
    }
}
