//! The field is declared by names and patterns, so a change that renames a signal or a constructor could
//! alter what was declared of it. That is refused.

use crate::declarations::FieldArgs;
use crate::exit::refuse;
use anyhow::Result;
use carry::Carry;
use deploy::{Cluster, FieldSettings};
use flatten::Graph;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::discriminant;
use trace::{Column, Kind};

const IN_TWO_STEPS: &str = "Make this in two changes, the first to names that are not in use, and bring the drivers and the links up to date at each";

/// `field` is what the new plan, of `graph`, declares.
pub fn check(
    given: &FieldArgs,
    cluster: &Cluster,
    (carry, graph, field): (&Carry, &Graph, &FieldSettings),
) -> Result<()> {
    let (manifest, earlier) = (&cluster.manifest, &cluster.settings.field);
    let fields = [earlier, field];
    let sensors =
        manifest.inputs.iter().map(|it| &it.column.name).filter(|it| earlier.is_field(it));
    let sensors = HashSet::<_>::from_iter(sensors);
    let [old_flags, flags] = fields.map(|it| HashSet::<_>::from_iter(it.valid.values()));
    for (input, old) in graph.inputs.iter().zip(carry.inputs()) {
        let Some(old) = old.map(|it| &manifest.inputs[it].column) else { continue };
        let (was, now) = (&old.name, &input.column.name);
        let is_released = given.no_field.iter().any(|pattern| trace::matches(pattern, was));
        // It would hold its last reading for good.
        if earlier.is_field(was) && !field.is_field(now) && !is_released {
            refuse!(
                "`{now}` is the field input `{was}`, so give it with --field, or take that out with --no-field"
            );
        }
        if was != now && sensors.contains(now) && field.is_field(now) {
            refuse!(
                "`{was}` is renamed to `{now}`, which drivers know as another sensor, so that sensor would feed it. {IN_TWO_STEPS}"
            );
        }
        if old_flags.contains(was) && !flags.contains(now) {
            refuse!("`{now}` is the flag `{was}`, so name it in the column `valid` of --safe");
        }
        check_safe_value(fields, [old, &input.column], "takes")?;
    }

    let streams = carry.streams();
    let kept = HashSet::<_>::from_iter(streams.iter().flatten());
    // One stands for all that have its type and its safe value.
    let mut dropped = HashMap::new();
    let all = manifest.streams.iter().enumerate();
    for old in all.filter(|it| !kept.contains(&it.0)).map(|it| &it.1.column) {
        if let Some(value) = safe_text(earlier, old) {
            dropped.entry((discriminant(&old.kind), value)).or_insert(old);
        }
    }
    let mut dropped = Vec::from_iter(dropped.into_values());
    dropped.sort_by_key(|it| &it.name);
    let names = HashSet::<_>::from_iter(manifest.streams.iter().map(|it| &it.column.name));
    let linked = linked_outputs(earlier);
    for (new, old) in graph.outputs.iter().map(|it| &it.column).zip(&streams) {
        if let Some(old) = old.map(|it| &manifest.streams[it].column) {
            let (was, now) = (&old.name, &new.name);
            if was != now && names.contains(now) && earlier.safe_row(now).is_some() {
                refuse!(
                    "`{was}` is renamed to `{now}`, which drivers know as another lamp, so that lamp would show it. {IN_TWO_STEPS}"
                );
            }
            if was != now && linked.contains(now) {
                refuse!(
                    "`{was}` is renamed to `{now}`, which a link knows as another output, so that link's input would show it. {IN_TWO_STEPS}"
                );
            }
            check_safe_value(fields, [old, new], "takes")?;
        } else if !names.contains(&new.name) {
            let is_alike = |it: &&&Column| discriminant(&it.kind) == discriminant(&new.kind);
            for old in dropped.iter().filter(is_alike) {
                check_safe_value(fields, [old, new], "may take")?;
            }
        }
    }
    Ok(())
}

/// An operator's rights go by names too. It refuses a rename that adds to them, and gives those that renames end.
pub fn check_rights(
    bundles: &std::path::Path,
    cluster: &Cluster,
    (carry, graph): (&Carry, &Graph),
) -> Result<Vec<String>> {
    let names = graph.inputs.iter().zip(carry.inputs()).filter_map(|(input, old)| {
        old.map(|it| (&cluster.manifest.inputs[it].column.name, &input.column.name))
    });
    let (renames, mut losses) = (Vec::from_iter(names.filter(|(was, now)| was != now)), Vec::new());
    if renames.is_empty() {
        return Ok(losses);
    }
    for listed in provision::operators::Registry::open(bundles)?.list() {
        let provision::operators::Listed { grant, is_revoked, .. } = listed;
        let (name, Some(rights), false) = (grant.badge.name, grant.rights, is_revoked) else {
            continue;
        };
        let may_set = |input| rights.inputs.iter().any(|it| trace::matches(it, input));
        for &(was, now) in &renames {
            match (may_set(was), may_set(now)) {
                (false, true) => refuse!(
                    "`{was}` is renamed to `{now}`, which would let {name} set it. Choose another name, or `revoke` {name} first and issue it again after the change"
                ),
                (true, false) => losses.push(format!("{name} may set {was}, but not {now}")),
                _ => {}
            }
        }
    }
    Ok(losses)
}

/// The other end of a link is another area's, or has that output's last ticks, so it goes by the name alone.
fn linked_outputs(field: &FieldSettings) -> HashSet<&String> {
    field.links.outgoing().map(|it| &it.output.signal).collect()
}

/// Safe values, drivers and links give a constructor by its name, which must not pass to another. `renamed` has
/// the new name for each old one.
pub fn check_constructors(
    renamed: &BTreeMap<String, String>,
    (old, earlier): (&lustre::Model, &FieldSettings),
    (new, field): (&lustre::Model, &FieldSettings),
) -> Result<()> {
    let declared = |model: &lustre::Model, field: &FieldSettings| {
        let is_safe = |it: &Column| field.safe_row(&it.name).is_some();
        let inputs =
            model.inputs().into_iter().filter(|it| field.is_field(&it.name) || is_safe(it));
        let linked = linked_outputs(field);
        let outputs =
            model.outputs().into_iter().filter(|it| is_safe(it) || linked.contains(&it.name));
        Vec::from_iter(inputs.chain(outputs))
    };
    let (old, new) = (declared(old, earlier), declared(new, field));
    let has = |column: &Column, name| matches!(&column.kind, Kind::Enum(all) if all.contains(name));
    // Each of the two words must mean nothing else in the other model.
    let words = renamed.iter().flat_map(|names @ (was, now)| {
        [(names, (was, &old), (now, &new)), (names, (now, &new), (was, &old))]
    });
    for ((was, now), (word, own), (twin, others)) in words {
        let means_another = |it: &&Column| {
            (has(it, was) || has(it, now))
                && it.kind.parse(word).is_ok_and(|bits| it.kind.format(bits) != *twin)
        };
        if own.iter().any(|it| has(it, word))
            && let Some(Column { name, .. }) = others.iter().find(means_another)
        {
            refuse!(
                "`{word}` would mean another constructor of `{name}` to safe values, drivers and links, since `{was}` \
                 is renamed to `{now}`. {IN_TWO_STEPS}"
            );
        }
    }
    Ok(())
}

fn safe_text(field: &FieldSettings, column: &Column) -> Option<String> {
    field.safe_value(column).map(|bits| column.kind.format(bits))
}

/// A new name may have another safe value only by a row that is new too.
fn check_safe_value(
    [earlier, field]: [&FieldSettings; 2],
    [old, new]: [&Column; 2],
    takes: &str,
) -> Result<()> {
    let values = [safe_text(earlier, old), safe_text(field, new)];
    let is_meant = field.safe_row(&new.name).is_some_and(|it| earlier.safe.get(it.0) != Some(it.1));
    if old.name != new.name && values[0] != values[1] && !is_meant {
        let [was, now] = values.map(|it| it.unwrap_or_else(|| "none".into()));
        let (old, new) = (&old.name, &new.name);
        refuse!(
            "`{new}` {takes} the place of `{old}`, whose safe value is {was}, and would have {now}. \
             Give --safe with a row for `{new}`, or make this in two changes"
        );
    }
    Ok(())
}
