//! Releases before 0.5.0 latched a driver's inputs together only while they were near one tick. Those that they have
//! left far apart stay separate [parts](FieldSettings::apart), as if each had its own driver, until a change levels them.

use super::{SHORT_WAIT, by_name, of};
use crate::Error;
use deploy::{Cluster, FieldSettings, Manifest, Ties};
use std::collections::{BTreeMap, HashMap};

/// The parts of a plan that has stopped with its inputs at these `ends`. The last of each scan has no number.
pub fn find(
    manifest: &Manifest,
    field: &FieldSettings,
    ends: &HashMap<&String, u64>,
) -> BTreeMap<String, u16> {
    let mut apart = BTreeMap::new();
    for scan in of(manifest, &whole(field)).scans() {
        let ends =
            scan.iter().filter_map(|&name| Some((*ends.get(&name.to_string())?, name.to_string())));
        // One with no tick has had no driver, and no input waits for it.
        let mut ends = Vec::from_iter(ends.filter(|it| it.0 > 0));
        ends.sort();
        for (part, inputs) in (0..).zip(ends.chunk_by(|a, b| b.0 - a.0 <= SHORT_WAIT)).skip(1) {
            apart.extend(inputs.iter().map(|it| (it.1.clone(), part)));
        }
    }
    apart
}

/// Those in its settings, unless such a release was the last to run it.
pub fn of_cluster(
    cluster @ Cluster { manifest, settings, .. }: &Cluster,
) -> Result<BTreeMap<String, u16>, Error> {
    let ends = cluster.ends_left_by_0_4()?;
    Ok(match ends.is_empty() {
        true => settings.field.apart.clone(),
        false => find(manifest, &settings.field, &by_name(manifest, &ends)),
    })
}

/// Gives `field` the parts from `before`, for a plan of the same model with these `inputs`. Returns the ties that it adds.
///
/// A scan that gains an input loses its parts, since a wire may join that input to any of them.
pub fn inherit<'a>(
    (manifest, before): (&Manifest, &FieldSettings),
    inputs: impl Iterator<Item = (&'a str, u32)>,
    field: &mut FieldSettings,
) -> Vec<Vec<String>> {
    let inputs = Vec::from_iter(inputs);
    let added = |field: &FieldSettings, before: &FieldSettings| {
        Ties::new(field, inputs.iter().copied()).since(&of(manifest, before), |name| name)
    };
    field.apart.clone_from(&before.apart);
    for set in added(&whole(field), &whole(before)) {
        if set.iter().all(|it| field.has_driver(it)) {
            set.iter().for_each(|it| _ = field.apart.remove(it));
        }
    }
    added(field, before)
}

fn whole(field: &FieldSettings) -> FieldSettings {
    FieldSettings { apart: BTreeMap::new(), ..field.clone() }
}
