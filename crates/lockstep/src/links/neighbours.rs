//! Keeps one rule through every new plan of one area: no link is later than its reader's area has planned.
//!
//! A lamp's deadlines rest on that. The ages come from planning the other areas again, since a figure that they have
//! stored goes out of date with each change before them (journal/planned-ages-of-links.md).

use super::timing::{self, Part};
use crate::areas::Area;
use crate::arguments::TimingArgs;
use crate::commands::plan;
use crate::exit::refuse;
use crate::launch::{self, LaunchArgs};
use anyhow::{Result, anyhow};
use deploy::links::{Link, Links};
use deploy::{Cluster, FieldSettings};
use lustre::Dialect;
use provision::{Arrangement, Planned};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap};

/// One more hop or link on an output's path. With less, most edits would need the neighbours changed first.
const TOLERANCE_MS: u64 = 3 * trace::TICK_MS as u64;

/// The railway round the one area that gets a new plan.
pub struct Neighbours {
    pub others: Vec<Neighbour>,
    /// That area's plan so far.
    pub earlier: Option<Cluster>,
    /// In which the railway's files are read.
    pub dialect: Dialect,
}

pub struct Neighbour {
    pub name: String,
    /// None if it has no bundles.
    pub running: Option<Cluster>,
    /// As the railway's files have it.
    pub drafted: Result<Area>,
}

/// An area's settings and plan.
type Version<'a> = (&'a FieldSettings, &'a Planned);
/// By their inputs, as their readers have them.
type Ages = BTreeMap<String, Link>;

impl std::fmt::Debug for Neighbours {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_list().entries(self.others.iter().map(|it| &it.name)).finish()
    }
}

impl Neighbours {
    /// Gives each link into the area the age that it has now, or will have once the others have changed to the same
    /// files, whichever is more. Refuses a plan that makes any link later than its reader has planned.
    pub fn agree(
        &self,
        launch: &LaunchArgs,
        field: &mut FieldSettings,
        planned: &Planned,
    ) -> Result<()> {
        if field.links.areas().len() == 1 {
            return Ok(());
        }
        let plans = |it: &Neighbour| {
            (it.running.as_ref().and_then(plan_again), it.draft(self.dialect, &launch.timing))
        };
        let (running, drafts): (Vec<_>, Vec<_>) = self.others.par_iter().map(plans).unzip();
        let running = self.others.iter().zip(&running);
        let running = Vec::from_iter(running.filter_map(|(it, planned)| {
            Some((&it.running.as_ref()?.settings.field, planned.as_ref()?))
        }));
        let present = ages_beside((field, planned), &running, &Ages::new());
        self.check_readers(field, &present, &running)?;

        let drafted = drafts.iter().flatten().map(|(field, planned)| (field, planned));
        take(field, &ages_beside((field, planned), &Vec::from_iter(drafted), &present));
        for link in field.links.incoming() {
            let source = |it: &Neighbour| link.output.area.as_ref() == Some(&it.name);
            let draft = self.others.iter().position(source).map(|at| &drafts[at]);
            if let Some(Err(cause)) = draft.filter(|_| link.age_ms == 0) {
                refuse!(
                    "{}: the age of this link is unknown, since its output's area cannot be planned: {cause:#}",
                    link.place
                );
            }
        }

        // What may never come must bar no change. If it does come, the other area's change is refused.
        let check =
            |field: &FieldSettings| timing::settle(&mut [Part::new(&mut field.clone(), planned)]);
        if let Err(cause) = check(field) {
            take(field, &present);
            take(field, &ages_beside((field, planned), &[], &present));
            if check(field).is_ok() {
                eprintln!(
                    "warning: this area plans for its links as they are now. If the other areas took these files and options: {cause}"
                );
            }
        }
        Ok(())
    }

    /// `next` has the ages beside the new plan, whose settings are `field`.
    fn check_readers(&self, field: &FieldSettings, next: &Ages, running: &[Version]) -> Result<()> {
        let readers = self.others.iter().filter_map(|it| it.running.as_ref());
        let links = readers.flat_map(|it| it.settings.field.links.incoming());
        let late = links.filter_map(|it| Some((next.get(&it.input.signal)?, it.latched_age_ms())));
        let late = Vec::from_iter(late.filter(|(link, planned_ms)| {
            link.input.area != field.links.area && link.latched_age_ms() > planned_ms + TOLERANCE_MS
        }));
        if late.is_empty() {
            return Ok(());
        }
        // A plan of release 0.5.0 may fall short already, and two such areas must not bar each other's changes.
        let earlier = self.earlier.as_ref().and_then(|it| Some((it, plan_again(it)?)));
        let before = earlier.map_or_else(Ages::new, |(it, planned)| {
            ages_beside((&it.settings.field, &planned), running, &Ages::new())
        });
        let mut short = BTreeMap::new();
        for (link, planned_ms) in late {
            let (Link { input, output, place, .. }, age_ms) = (link, link.latched_age_ms());
            let area = input.area.as_deref().unwrap_or_default();
            let cause = format!(
                "`{}` from `{}` gets {age_ms} ms old, and area `{area}` has planned for {planned_ms} ms",
                input.signal, output.signal
            );
            let before_ms = before.get(&input.signal).map_or(0, Link::latched_age_ms);
            if before_ms <= planned_ms + TOLERANCE_MS || age_ms > before_ms + TOLERANCE_MS {
                refuse!(
                    "{place}: under this plan {cause}, so lamps there could miss their deadlines. Change \
                     that area first, with the same files and options. If that is refused in the same way, make the two \
                     areas' edits one after the other, or leave this area's late links out of --links until both have changed"
                );
            }
            short.entry(area).or_insert(cause);
        }
        short.values().for_each(|cause| eprintln!("warning: {cause}; change that area too"));
        Ok(())
    }
}

impl Neighbour {
    /// With only the declarations that ages depend on, since nothing that the area's own change would refuse matters here.
    fn draft(&self, dialect: Dialect, timing: &TimingArgs) -> Result<(FieldSettings, Planned)> {
        let area = self.drafted.as_ref().map_err(|it| anyhow!("{it:#}"))?;
        let stored = self.running.as_ref().map(|it| it.settings.field.clone()).unwrap_or_default();
        let (mut inputs, mut links) = (stored.inputs, area.field.surroundings.links.clone());
        inputs.retain(|it| !area.field.no_field.contains(it));
        inputs.extend(area.field.field_inputs.iter().cloned());
        // Without that file, a command knows only its own area's links.
        for (input, link) in
            stored.links.by_input.into_iter().filter(|_| area.field.links.is_none())
        {
            links.by_input.entry(input).or_insert(link);
        }
        let (model, read) = area.model.read(dialect)?;
        let mut graph = area.placement.flatten(&read, &[])?;
        let placement = plan::place(&graph, &area.placement)?;
        super::mark(&mut graph, &links);
        let (options, plan) = plan::plan(&graph, &placement, timing, Some(&area.deployment))?;
        let field = FieldSettings { inputs, links, ..FieldSettings::default() };
        Ok((field, Planned { model, graph, placement, options, plan }))
    }
}

/// Gives the area's incoming links those of the `ages` that are known.
fn take(field: &mut FieldSettings, ages: &Ages) {
    let Links { area, by_input, .. } = &mut field.links;
    for link in by_input.values_mut().filter(|it| it.input.area == *area) {
        if let Some(known) = ages.get(&link.input.signal).filter(|it| it.age_ms > 0) {
            *link = Link { output: link.output.clone(), version: link.version, ..known.clone() };
        }
    }
}

/// None if its files do not allow that. The figures that it has stored then stand in.
fn plan_again(cluster: &Cluster) -> Option<Planned> {
    let (text, arrangement) = (cluster.model().ok()?, Arrangement::of(cluster).ok()?);
    let model = text.load().ok()?;
    launch::plan_as_stored(cluster, (text, &model, &[]), &arrangement).ok().map(|it| it.0)
}

/// The links that are up while `own` runs beside `others`, and all that `own` reads. None is younger than in `least`.
fn ages_beside(own: Version, others: &[Version], least: &Ages) -> Ages {
    let all = Vec::from_iter([own].into_iter().chain(others.iter().copied()));
    let sources = HashMap::<_, _>::from_iter(all.iter().map(|it| (&it.0.links.area, &it.0.links)));
    let mut fields = Vec::from_iter(all.iter().map(|it| it.0.clone()));
    for FieldSettings { links, .. } in &mut fields {
        let area = &links.area;
        links.by_input.retain(|input, link| {
            let Some(source) = sources.get(&link.output.area).filter(|_| link.input.area == *area)
            else {
                return true;
            };
            let sent = source.by_input.get(input).map(|it| &it.output);
            let sent = sent.filter(|it| it.signal == link.output.signal);
            // Its trunk is that of the controller which has its output now.
            sent.inspect(|it| link.output.controller.clone_from(&it.controller));
            sent.is_some() || *area == own.0.links.area
        });
    }
    let parts = fields.iter_mut().zip(&all).map(|(field, (_, planned))| Part::new(field, planned));
    timing::spread_ages(&mut Vec::from_iter(parts), least);
    let links = fields.iter().flat_map(|it| it.links.incoming());
    let mut ages = Ages::new();
    // An input that moves between areas is in two of them for a time, and `own` counts.
    links.for_each(|it| _ = ages.entry(it.input.signal.clone()).or_insert_with(|| it.clone()));
    ages
}
