//! The [ties](Ties) that a plan adds to those of the plan before it.

use crate::Error;
use crate::draft::sensors;
use deploy::{Cluster, FieldSettings, Ties};
use provision::Planned;
use std::collections::HashMap;

/// A start takes about as long as a wait for so many ticks.
const SHORT_WAIT: u64 = 150;

/// Refuses a plan that goes on from an `ended` cluster, if it ties columns that have ended far apart.
pub fn check_ties(ended: &Cluster, planned: &Planned, field: &FieldSettings) -> Result<(), Error> {
    let last = ended.past.chapters.last().into_iter();
    let kept =
        last.flat_map(|it| it.inputs.iter().chain(&it.streams)).filter(|it| it.stop.is_none());
    check(ended, (planned, field), kept.map(|it| (&it.column.name, it.ticks.end)).collect())
}

/// The same for columns that have these `ends`.
pub fn check(
    old: &Cluster,
    new: (&Planned, &FieldSettings),
    ends: HashMap<&String, u64>,
) -> Result<(), Error> {
    for set in added(old, new, []) {
        let ends = set.iter().filter_map(|name| Some((*ends.get(name)?, name.clone())));
        if let Some(((least, behind), (most, ahead))) = ends.clone().min().zip(ends.max())
            && most - least > SHORT_WAIT
        {
            return Err(Error::TiedApart { ahead, behind, lead: most - least });
        }
    }
    Ok(())
}

/// `carried` has the position of the old input that each new input is. Any other input goes by its name.
pub fn added(
    old: &Cluster,
    (Planned { graph, plan, .. }, field): (&Planned, &FieldSettings),
    carried: impl IntoIterator<Item = Option<usize>>,
) -> Vec<Vec<String>> {
    let (inputs, name) = (&old.manifest.inputs, |input: usize| &*graph.inputs[input].column.name);
    let before = inputs.iter().map(|it| (&*it.column.name, it.controller));
    let after = (plan.programs.iter().zip(0..))
        .flat_map(|(program, at)| sensors(program).map(move |(_, input)| (name(input), at)));
    let renamed = |(new, old): (_, Option<usize>)| Some((name(new), &*inputs[old?].column.name));
    let former = HashMap::<_, _>::from_iter(carried.into_iter().enumerate().filter_map(renamed));
    Ties::new(field, after)
        .since(&Ties::new(&old.settings.field, before), |it| former.get(it).unwrap_or(&it))
}
