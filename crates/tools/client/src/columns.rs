//! Inputs and streams by name and by number.

use crate::Error;
use deploy::Manifest;
use protocol::entry::StopCause;
use recorder::api::{Column, Stop};
use std::collections::{HashMap, HashSet};
use trace::{Hint, Kind, matches};

/// Why a watch ends a stream that a change of model has removed. No site has this number.
pub(crate) const DROPPED: StopCause = StopCause::Undefined(0);

/// The position of the stream with exactly this name.
pub fn find_stream(manifest: &Manifest, name: &str) -> Result<u32, Error> {
    find("output stream", &stream_names(manifest), name)
}

/// The position of the input with exactly this name.
pub fn find_input(manifest: &Manifest, name: &str) -> Result<u32, Error> {
    find("input", &input_names(manifest), name)
}

/// Why a stream ends where it does, as a phrase.
pub fn describe_stop(manifest: &Manifest, stop: Stop) -> String {
    if stop.cause == DROPPED {
        return "the model has been changed, and has no such stream now".into();
    }
    let StopCause::Undefined(fault) = stop.cause else {
        return "two computations of one value differed".into();
    };
    let Some(site) = manifest.sites.get(fault as usize - 1) else {
        return "a value of a later model is undefined".into();
    };
    format!("{} at {}:{}", site.cause, site.file, site.line)
}

/// A column's name and kind, and the zone that records it.
pub(crate) fn look_up(manifest: &Manifest, column: Column) -> (&trace::Column, u32) {
    match column {
        Column::Input(n) => (&manifest.inputs[n as usize].column, manifest.inputs[n as usize].zone),
        Column::Output(n) => {
            (&manifest.streams[n as usize].column, manifest.streams[n as usize].zone)
        }
    }
}

fn stream_names(manifest: &Manifest) -> Vec<&str> {
    manifest.streams.iter().map(|stream| &*stream.column.name).collect()
}

fn input_names(manifest: &Manifest) -> Vec<&str> {
    manifest.inputs.iter().map(|input| &*input.column.name).collect()
}

fn find(what: &'static str, names: &[&str], name: &str) -> Result<u32, Error> {
    let position = names.iter().position(|known| *known == name);
    position.map(|n| n as u32).ok_or_else(|| unknown(what, names, name))
}

pub(crate) fn unknown(what: &'static str, names: &[&str], name: &str) -> Error {
    Error::Unknown { what, name: name.into(), hint: Hint::new(name, names.iter().copied()) }
}

/// The columns that the patterns name, in the patterns' order and once each; all of them for none.
pub(crate) fn select(
    what: &'static str,
    names: &[&str],
    patterns: &[String],
) -> Result<Vec<u32>, Error> {
    if patterns.is_empty() {
        return Ok((0..names.len() as u32).collect());
    }
    let mut chosen = Vec::new();
    for pattern in patterns {
        let before = chosen.len();
        chosen.extend((0..).zip(names).filter(|(_, name)| matches(pattern, name)).map(|(n, _)| n));
        if chosen.len() == before {
            return Err(unknown(what, names, pattern));
        }
    }
    let mut seen = HashSet::new();
    chosen.retain(|&n| seen.insert(n));
    Ok(chosen)
}

/// A column for each name, with the name to show, and a type that holds all of its values. `all` goes from
/// the latest model to the first, and each comes with the tick at which it ended. Where no type holds
/// them all, the earlier ones get a column of their own, which is shown as `name@END`.
pub(crate) fn merge<'a>(
    all: impl Iterator<Item = (&'a trace::Column, u64)>,
) -> Vec<(String, trace::Column)> {
    let (mut merged, mut places) = (Vec::<(_, trace::Column)>::new(), HashMap::<_, Vec<_>>::new());
    for (column, end) in all {
        let places = places.entry(&column.name).or_default();
        let joined = |&at: &usize| Some((at, join(&merged[at].1.kind, &column.kind)?));
        if let Some((at, kind)) = places.iter().find_map(joined) {
            merged[at].1.kind = kind;
        } else {
            let end = if places.is_empty() { String::new() } else { format!("@{end}") };
            places.push(merged.len());
            merged.push((column.name.clone() + &end, column.clone()));
        }
    }
    merged
}

fn join(kind: &Kind, other: &Kind) -> Option<Kind> {
    match (kind, other) {
        _ if other.fits(kind) => Some(kind.clone()),
        (&Kind::Int { min, max }, &Kind::Int { min: least, max: most }) => {
            let (min, max) = (min.min(least), max.max(most));
            (min >= 0 || max <= i64::MAX.into()).then_some(Kind::Int { min, max })
        }
        (Kind::Enum(ours), Kind::Enum(theirs)) => {
            let more = theirs.iter().filter(|it| !ours.contains(it));
            Some(Kind::Enum(ours.iter().chain(more).cloned().collect()))
        }
        _ => None,
    }
}

/// Those of some [merged](merge) columns that the patterns name. A name has each of its columns.
pub(crate) fn select_merged(
    what: &'static str,
    all: &[(String, trace::Column)],
    patterns: &[String],
) -> Result<Vec<(String, trace::Column)>, Error> {
    let names = Vec::from_iter(all.iter().map(|(_, column)| column.name.as_str()));
    let plain = patterns.iter().map(|it| it.split_once('@').map_or(&**it, |it| it.0).to_owned());
    let chosen = select(what, &names, &Vec::from_iter(plain))?;
    Ok(chosen.into_iter().map(|at| all[at as usize].clone()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(patterns: &[&str]) -> Result<Vec<u32>, String> {
        let patterns: Vec<_> = patterns.iter().map(|pattern| pattern.to_string()).collect();
        let names = ["aspect_1", "aspect_10", "a[0]", "a[1]", "r.f"];
        select("stream", &names, &patterns).map_err(|error| error.to_string())
    }

    #[test]
    fn a_name_selects_its_own_leaves_and_no_longer_name() {
        assert_eq!(chosen(&["r", "aspect_1", "a"]), Ok(vec![4, 0, 2, 3]));
    }

    #[test]
    fn a_column_named_twice_is_selected_once() {
        assert_eq!(chosen(&["aspect_10", "aspect_*"]), Ok(vec![1, 0]));
    }

    #[test]
    fn a_misspelt_name_is_refused_with_a_suggestion() {
        let message = "the model has no stream `aspcet_1`; did you mean `aspect_1`?";
        assert_eq!(chosen(&["a", "aspcet_1"]), Err(message.into()));
    }
}
