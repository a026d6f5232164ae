//! A change cuts off a sensor or drops a safe value only if the operator names that signal a second time.

use crate::exit::refuse;
use anyhow::Result;
use carry::Carry;
use deploy::{Cluster, FieldSettings};
use flatten::Graph;
use std::collections::{BTreeSet, HashMap};

#[derive(clap::Args)]
pub struct ProtectionArgs {
    /// Confirm that this signal is to lose its driver, its link or its safe value: a name, or a prefix and `*`.
    #[arg(long, value_name = "SIGNAL")]
    unprotect: Vec<String>,
}

/// The new model's names of the signals that lose something. `carry` has the renames.
pub fn losses<'a>(
    cluster: &Cluster,
    carry: Option<&Carry>,
    (graph, field): (&'a Graph, &FieldSettings),
) -> Vec<&'a str> {
    let (earlier, old, mut all) =
        (&cluster.settings.field, cluster.manifest.columns(), BTreeSet::new());
    let inputs = Vec::from_iter(graph.inputs.iter().map(|it| &*it.column.name));
    let outputs = Vec::from_iter(graph.outputs.iter().map(|it| &*it.column.name));
    let sides = [
        (old.inputs, inputs, carry.map(|it| it.inputs().collect()), true),
        (old.outputs, outputs, carry.map(Carry::streams), false),
    ];
    for (old, new, origins, is_input) in sides {
        let places = HashMap::<_, _>::from_iter(old.iter().map(|it| &*it.name).zip(0..));
        for (at, now) in new.into_iter().enumerate() {
            let origin = origins.as_ref().and_then(|it| it[at]).or(places.get(now).copied());
            let Some(was) = origin.map(|it| &old[it].name) else { continue };
            if is_input && earlier.is_field(was) && !field.is_field(now)
                || earlier.safe_row(was).is_some() && field.safe_row(now).is_none()
            {
                all.insert(now);
            }
        }
    }
    all.into_iter().collect()
}

impl ProtectionArgs {
    /// Refuses those of the [`losses`] that have not been confirmed.
    pub fn check(&self, losses: &[&str]) -> Result<()> {
        let is_open = |name: &&&str| !self.unprotect.iter().any(|it| trace::matches(it, name));
        let open = Vec::from_iter(losses.iter().filter(is_open));
        let Some(first) = open.first() else { return Ok(()) };
        refuse!(
            "{} would lose a driver, a link or a safe value, `{first}` first. An input then holds its last value \
             whatever the track does, and a lamp has nothing to fall to. If that is meant, give --unprotect {first}, and \
             the same for any other. Nothing was changed",
            trace::counted(open.len(), "signal")
        )
    }
}
