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

/// `field` is what the new plan, of `graph`, declares.
pub fn check(
    given: &FieldArgs,
    cluster: &Cluster,
    (carry, graph, field): (&Carry, &Graph, &FieldSettings),
) -> Result<()> {
    let (manifest, earlier) = (&cluster.manifest, &cluster.settings.field);
    let fields = [earlier, field];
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
    for (new, old) in graph.outputs.iter().map(|it| &it.column).zip(&streams) {
        if let Some(old) = *old {
            check_safe_value(fields, [&manifest.streams[old].column, new], "takes")?;
        } else if !names.contains(&new.name) {
            let is_alike = |it: &&&Column| discriminant(&it.kind) == discriminant(&new.kind);
            for old in dropped.iter().filter(is_alike) {
                check_safe_value(fields, [old, new], "may take")?;
            }
        }
    }
    Ok(())
}

/// Safe values and drivers give a constructor by its name, which must not pass to another. `renamed` has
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
        Vec::from_iter(inputs.chain(model.outputs().into_iter().filter(is_safe)))
    };
    let (old, new) = (declared(old, earlier), declared(new, field));
    let has = |column: &Column, name| matches!(&column.kind, Kind::Enum(all) if all.contains(name));
    let is_other = |kind: &Kind, word: &str, own: &str| {
        kind.parse(word).is_ok_and(|bits| kind.format(bits) != own)
    };
    for (was, now) in renamed.iter().filter(|it| old.iter().any(|column| has(column, it.0))) {
        let is_taken = old.iter().any(|it| has(it, was) && is_other(&it.kind, now, was));
        for Column { name, kind } in new.iter().filter(|it| has(it, was) || has(it, now)) {
            if is_other(kind, was, now) || is_taken {
                let word = if is_other(kind, was, now) { was } else { now };
                refuse!(
                    "`{word}` would mean another constructor of `{name}` to safe values and drivers, since `{was}` \
                     is renamed to `{now}`. Make this in two changes, the first to names that are not in use"
                );
            }
        }
    }
    // The constructor that had the name may be dropped, and then has no row.
    for (was, now) in renamed.iter().filter(|it| new.iter().any(|column| has(column, it.1))) {
        for Column { name, kind } in old.iter().filter(|it| has(it, was) || has(it, now)) {
            if kind.parse(now).is_ok_and(|bits| kind.format(bits) != *was) {
                refuse!(
                    "`{now}` would mean another constructor of `{name}` to safe values and drivers, since \
                     `{was}` is renamed to it. Make this in two changes, the first to names that are not in use"
                );
            }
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
