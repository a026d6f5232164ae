//! Writes the migration file that an engineer confirms.

use crate::answers::{DROP, ENDS, Standing, UNCHECKED};
use crate::mapping::Mapping;
use crate::migration::{AS_LISTED, GROUP, HEADER, MODELS, OLD, PROPERTY, STREAM};
use crate::names::{Side, StateId, spelling};
use crate::suggestions::{Reason, Reasons};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{Discriminant, discriminant};

/// Unedited state has a group for each node, or a single group if it is in more nodes than this.
const MAX_DOWNSTREAM_NODES: usize = 8;
/// Fewer names than this have a row each.
const MIN_GROUP: usize = 3;

/// Every row that a change needs, with the answers that it already has.
#[derive(Debug, Default)]
pub struct Draft {
    pub rows: Vec<DraftRow>,
}

#[derive(Debug)]
pub struct DraftRow {
    pub signal: String,
    pub from: String,
    pub reason: String,
    standing: Standing,
    /// Rows of one family and standing are confirmed together.
    family: Family,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Family {
    /// Dropped state has none.
    reason: Option<Discriminant<Reason>>,
    node: String,
    /// The name within that node, without its digits.
    stem: String,
}

impl DraftRow {
    pub fn is_confirmed(&self) -> bool {
        self.standing == Standing::Confirmed
    }
}

impl Draft {
    pub(crate) fn new(
        mapping: &Mapping,
        reasons: &Reasons,
        dropped: &[StateId],
        ended: &BTreeMap<String, String>,
    ) -> Self {
        let (sides, answers) = (mapping.sides.each_ref(), &mapping.answers);
        let mut rows = Vec::from_iter(answers.constructors.iter().map(|([now, was], standing)| {
            let family = Family { stem: now.clone(), ..Family::default() };
            let (from, reason) = (format!("{OLD}{was}"), "The constructor is renamed.".into());
            DraftRow { signal: now.clone(), from, reason, standing: *standing, family }
        }));
        for (&id, &(answer, standing)) in &answers.of_states {
            let state = &sides.new.states[id];
            let has_say = match state.memories.first() {
                Some(&it) => mapping.proof.proved[it].is_none(),
                None => answer.old_variable(sides.old).is_some(),
            };
            if standing == Standing::Suggested
                && !has_say
                && !sides.new.is_input(id)
                && !reasons.contains_key(&id)
            {
                continue;
            }
            let reason = reasons.get(&id).unwrap_or(&Reason::Given);
            let (place, mut family) = describe(sides.new, id);
            family.reason = Some(discriminant(reason));
            let (signal, from) = (state.name.clone(), answer.text(sides, id));
            rows.push(DraftRow {
                signal,
                from,
                reason: format!("{reason}.{place}"),
                standing,
                family,
            });
        }
        for &id in dropped {
            let (place, family) = describe(sides.old, id);
            rows.push(DraftRow {
                signal: format!("{OLD}{}", sides.old.states[id].name),
                from: DROP.into(),
                reason: format!("No state of the new model takes its value.{place}"),
                standing: answers.drops.get(&id).copied().unwrap_or(Standing::Suggested),
                family,
            });
        }
        rows.extend(ended.iter().map(|(name, reason)| DraftRow {
            signal: format!("{PROPERTY}{name}"),
            from: UNCHECKED.into(),
            reason: reason.clone(),
            standing: answers.unchecked.get(name).copied().unwrap_or(Standing::Suggested),
            family: Family { stem: name.clone(), ..Family::default() },
        }));
        rows.extend(answers.endings.iter().map(|(name, &standing)| DraftRow {
            signal: format!("{STREAM}{name}"),
            from: ENDS.into(),
            reason: "It may be left with no value, and then ends.".into(),
            standing,
            family: Family { stem: name.clone(), ..Family::default() },
        }));

        let downstream = Some(discriminant(&Reason::Downstream(String::new())));
        rows.sort_by_key(|it| it.family.reason == downstream);
        let first = rows.partition_point(|it| it.family.reason != downstream);
        let nodes = BTreeSet::from_iter(rows[first..].iter().map(|it| &it.family.node)).len();
        for DraftRow { family, .. } in &mut rows[first..] {
            family.stem.clear();
            if nodes > MAX_DOWNSTREAM_NODES {
                family.node.clear();
            }
        }
        Self { rows }
    }

    pub fn is_confirmed(&self) -> bool {
        self.rows.iter().all(DraftRow::is_confirmed)
    }

    /// The lines of the given file that are not confirmed. There is no such list if that file lacks a row.
    pub fn unconfirmed_lines(&self) -> Option<BTreeSet<u64>> {
        let line = |row: &DraftRow| match row.standing {
            Standing::Confirmed => None,
            Standing::Unconfirmed(line) => Some(Some(line)),
            Standing::Suggested => Some(None),
        };
        self.rows.iter().filter_map(line).collect()
    }

    /// The names that each take one confirmation.
    pub fn groups(&self) -> Vec<Vec<&DraftRow>> {
        let (mut groups, mut numbers) = (Vec::<Vec<_>>::new(), FxHashMap::default());
        for row in &self.rows {
            let from = if row.from.starts_with(OLD) { OLD } else { &row.from };
            let number =
                *numbers.entry((&row.family, from, row.is_confirmed())).or_insert(groups.len());
            groups.resize_with(groups.len().max(number + 1), Vec::new);
            groups[number].push(row);
        }
        let size = |group: &[_]| if group.len() < MIN_GROUP { 1 } else { group.len() };
        groups.iter().flat_map(|it| it.chunks(size(it)).map(<[_]>::to_vec)).collect()
    }

    /// The rows to confirm come first, and then the names under each group.
    pub fn to_csv(&self, models: &[String; 2]) -> String {
        let (mut head, mut names, mut count) = (line(HEADER), String::new(), 0);
        for (which, model) in MODELS.into_iter().zip(models) {
            head += &line([which, model, "", "", "This file holds only for this model."]);
        }
        for group in self.groups() {
            let DraftRow { signal, from, reason, family, .. } = group[0];
            let confirmed = if group[0].is_confirmed() { "yes" } else { "no" };
            if group.len() == 1 {
                head += &line([signal, from, confirmed, "", reason]);
                continue;
            }
            count += 1;
            let (label, is_shared) = (format!("{GROUP}{count}"), !from.starts_with(OLD));
            let node = if family.node.is_empty() {
                String::new()
            } else {
                format!(" in node {}", family.node)
            };
            let reason = format!("For {} names{node}, such as `{signal}`: {reason}", group.len());
            head +=
                &line([&label, if is_shared { from } else { AS_LISTED }, confirmed, "", &reason]);
            for it in group {
                names += &line([
                    &it.signal,
                    if is_shared { "" } else { &it.from },
                    "",
                    &label,
                    &it.reason,
                ]);
            }
        }
        head + &names
    }
}

/// A sentence on where a state is written, and its family.
fn describe(side: &Side, state: StateId) -> (String, Family) {
    let stem = |name: &str| name.replace(|it: char| it.is_ascii_digit(), "");
    let Some(&memory) = side.states[state].memories.first() else {
        return (
            String::new(),
            Family { stem: stem(&side.states[state].name), ..Family::default() },
        );
    };
    let place = side.memories[memory].place;
    let quoted = side.instances[place.instance].call.unwrap_or(place);
    let (file, line) = side.model.sources.locate(side.expr(quoted).span);
    let node = side.node(place.instance).name.clone();
    let family = Family { reason: None, node, stem: stem(&spelling(side, memory)) };
    (format!(" See `{}` at {file}:{line}.", side.text(quoted)), family)
}

fn line(cells: [&str; 5]) -> String {
    let quoted = cells.map(|cell| match cell.contains([',', ';', '"', '\n', '\r']) {
        true => format!("\"{}\"", cell.replace('"', "\"\"")),
        false => cell.to_owned(),
    });
    quoted.join(",") + "\n"
}
