//! The [ties](Ties) that hold in a plan, and those that it adds to the plan before it.

pub mod parts;

use crate::Error;
use crate::draft::sensors;
use crate::ends::Ends;
use client::timeline::Timeline;
use deploy::{Cluster, FieldSettings, HostBundle, Manifest, Ties};
use provision::Planned;
use std::collections::{BTreeMap, HashMap};
use volumes::Column;

/// A start takes about as long as a wait for so many ticks.
const SHORT_WAIT: u64 = 150;

/// Gives `field` the parts of a plan that goes on from an `ended` cluster. Refuses that plan if it ties columns that have
/// ended far apart.
pub fn tie_to_restore(
    ended: &Cluster,
    planned: &Planned,
    field: &mut FieldSettings,
) -> Result<(), Error> {
    let last = ended.past.chapters.last().into_iter();
    let kept =
        last.flat_map(|it| it.inputs.iter().chain(&it.streams)).filter(|it| it.stop.is_none());
    let ends = HashMap::from_iter(kept.map(|it| (&it.column.name, it.ticks.end)));
    let mut before = ended.settings.field.clone();
    if ended.is_planned_by_0_4()? {
        before.apart = parts::find(&ended.manifest, &before, &ends);
    }
    check(parts::inherit((&ended.manifest, &before), inputs_of(planned), field), ends)
}

/// The same for a `stopped` run that goes on with its plan, and with other declarations.
pub fn tie_to_resume(stopped: &Cluster, field: &mut FieldSettings) -> Result<(), Error> {
    let manifest = &stopped.manifest;
    let before =
        FieldSettings { apart: parts::of_cluster(stopped)?, ..stopped.settings.field.clone() };
    check_level(stopped, parts::inherit((manifest, &before), inputs_in(manifest), field))
}

/// Fails if the columns of any of these sets are far apart now.
pub fn check_level(cluster: &Cluster, sets: Vec<Vec<String>>) -> Result<(), Error> {
    if sets.is_empty() {
        return Ok(());
    }
    check_ends(sets, &Ends::ask(&mut Timeline::new(cluster))?)
}

/// Refuses a host whose plan needs [parts]. No host can give them to the others, or to the bundles on other machines.
///
/// With several zones it checks nothing, since the other zones' hosts would go on and leave no way back.
pub fn check_hosts_scans_of_0_4(bundle: &HostBundle) -> Result<(), Error> {
    // Only the first zone's hosts have the manifest.
    let recorders = bundle.recorders().filter(|it| it.0.zone == Some(0));
    let ends = recorder::Stopped::ends_left_by_0_4(recorders.map(|it| it.1));
    if ends.is_empty() {
        return Ok(());
    }
    let manifest: Manifest = deploy::read(&bundle.client_dir().join(deploy::names::MANIFEST))?;
    let parts = parts::find(&manifest, &bundle.settings.field, &by_name(&manifest, &ends));
    match parts.into_keys().next() {
        Some(ahead) if manifest.zones.len() == 1 => Err(Error::LeftApart { ahead }),
        _ => Ok(()),
    }
}

fn by_name<'a>(manifest: &'a Manifest, ends: &BTreeMap<Column, u64>) -> HashMap<&'a String, u64> {
    let inputs = (0..).zip(&manifest.inputs);
    inputs.filter_map(|(at, it)| Some((&it.column.name, *ends.get(&Column::Input(at))?))).collect()
}

pub fn check_ends(sets: Vec<Vec<String>>, ends: &Ends) -> Result<(), Error> {
    let moving = ends.all().filter(|it| it.stop().is_none());
    check(sets, moving.map(|it| (&it.column.name, it.end())).collect())
}

fn check(sets: Vec<Vec<String>>, ends: HashMap<&String, u64>) -> Result<(), Error> {
    for set in sets {
        let ends = set.iter().filter_map(|name| Some((*ends.get(name)?, name.clone())));
        if let Some(((least, behind), (most, ahead))) = ends.clone().min().zip(ends.max())
            && most - least > SHORT_WAIT
        {
            return Err(Error::TiedApart { ahead, behind, lead: most - least });
        }
    }
    Ok(())
}

/// Pairs of positions in [`Ends::all`] that join all tied columns which are at about one tick. Any others have several drivers.
pub fn in_step(cluster: &Cluster, ends: &Ends) -> Vec<[usize; 2]> {
    let moving = ends.all().enumerate().filter(|it| it.1.stop().is_none());
    let ends =
        HashMap::<_, _>::from_iter(moving.map(|(at, it)| (&*it.column.name, (it.end(), at))));
    let mut pairs = Vec::new();
    for set in of(&cluster.manifest, &cluster.settings.field).sets() {
        let mut set = Vec::from_iter(set.iter().filter_map(|it| ends.get(it)));
        set.sort();
        let near = set.windows(2).filter(|it| it[1].0 - it[0].0 <= SHORT_WAIT);
        pairs.extend(near.map(|it| [it[0].1, it[1].1]));
    }
    pairs
}

fn of<'a>(manifest: &'a Manifest, field: &'a FieldSettings) -> Ties<'a> {
    Ties::new(field, inputs_in(manifest))
}

/// Each input's name and controller.
fn inputs_in(manifest: &Manifest) -> impl Iterator<Item = (&str, u32)> {
    manifest.inputs.iter().map(|it| (&*it.column.name, it.controller))
}

pub fn inputs_of(Planned { graph, plan, .. }: &Planned) -> impl Iterator<Item = (&str, u32)> {
    plan.programs.iter().zip(0..).flat_map(move |(program, at)| {
        sensors(program).map(move |(_, input)| (&*graph.inputs[input].column.name, at))
    })
}

/// `carried` has the position of the old input that each new input is. Any other input goes by its name.
pub fn added(
    old: &Cluster,
    (planned @ Planned { graph, .. }, field): (&Planned, &FieldSettings),
    carried: impl IntoIterator<Item = Option<usize>>,
) -> Vec<Vec<String>> {
    let (inputs, name) = (&old.manifest.inputs, |input: usize| &*graph.inputs[input].column.name);
    let renamed = |(new, old): (_, Option<usize>)| Some((name(new), &*inputs[old?].column.name));
    let former = HashMap::<_, _>::from_iter(carried.into_iter().enumerate().filter_map(renamed));
    Ties::new(field, inputs_of(planned))
        .since(&of(&old.manifest, &old.settings.field), |it| former.get(it).unwrap_or(&it))
}
