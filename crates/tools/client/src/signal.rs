//! A model's outputs and inputs as one list, with the outputs first.

use crate::Error;
use crate::columns::unknown;
use deploy::Manifest;
use deploy::past::{Chapter, Kept};
use recorder::api::Column;
use std::collections::{HashMap, HashSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Side {
    Inputs,
    Streams,
}

/// An input or an output of some model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signal {
    pub side: Side,
    pub column: trace::Column,
}

/// What stays the same when a model gives a signal another type.
pub(crate) type Key<'a> = (Side, &'a str);

impl Signal {
    pub(crate) fn new((side, column): (Side, &trace::Column)) -> Self {
        Self { side, column: column.clone() }
    }

    pub(crate) fn key(&self) -> Key<'_> {
        (self.side, &self.column.name)
    }
}

pub(crate) fn key((side, column): (Side, &trace::Column)) -> Key<'_> {
    (side, &column.name)
}

/// In the order of their numbers.
pub(crate) fn present(manifest: &Manifest) -> impl Iterator<Item = (Side, &trace::Column)> + Clone {
    let streams = manifest.streams.iter().map(|it| (Side::Streams, &it.column));
    streams.chain(manifest.inputs.iter().map(|it| (Side::Inputs, &it.column)))
}

/// Those of an earlier plan, in the same order.
pub(crate) fn kept(chapter: &Chapter) -> impl Iterator<Item = (Side, &Kept)> {
    let streams = chapter.streams.iter().map(|it| (Side::Streams, it));
    streams.chain(chapter.inputs.iter().map(|it| (Side::Inputs, it)))
}

pub(crate) fn count(manifest: &Manifest) -> usize {
    manifest.streams.len() + manifest.inputs.len()
}

/// What the recorders call the signal of this number, and its zone. None beyond the model's own.
pub(crate) fn place(manifest: &Manifest, number: u32) -> Option<(Column, u32)> {
    match number.checked_sub(manifest.streams.len() as u32) {
        None => Some((Column::Output(number), manifest.streams[number as usize].zone)),
        Some(input) => Some((Column::Input(input), manifest.inputs.get(input as usize)?.zone)),
    }
}

pub(crate) fn number(manifest: &Manifest, column: Column) -> u32 {
    match column {
        Column::Output(stream) => stream,
        Column::Input(input) => input.saturating_add(manifest.streams.len() as u32),
    }
}

/// Which signals a client asks for.
#[derive(Clone, Copy)]
pub(crate) struct Choice<'a> {
    /// None stands for all.
    pub patterns: &'a [String],
    /// Without this, a pattern names inputs only if it names no output.
    pub inputs: bool,
}

impl Choice<'_> {
    /// The positions of those that it names, in the patterns' order and once each, and the first
    /// pattern that names none.
    pub fn pick(self, all: &[Key]) -> (Vec<u32>, Option<Error>) {
        let numbered = || all.iter().zip(0..);
        if self.patterns.is_empty() {
            let wanted = numbered().filter(|it| self.inputs || it.0.0 == Side::Streams);
            return (wanted.map(|it| it.1).collect(), None);
        }
        // Thousands of names must not each be compared with thousands of signals.
        let mut stems = HashMap::<_, Vec<_>>::new();
        if self.patterns.len() > 8 {
            numbered().for_each(|it| stems.entry(stem(it.0.1)).or_default().push(it));
        }
        let (mut chosen, mut failure) = (Vec::new(), None);
        for pattern in self.patterns {
            let is_named = |it: &(&Key, u32)| trace::matches(pattern, it.0.1);
            let mut named: Vec<_> = match stems.get(stem(pattern)) {
                Some(few) => few.iter().copied().filter(is_named).collect(),
                None => numbered().filter(is_named).collect(),
            };
            if !self.inputs && named.iter().any(|it| it.0.0 == Side::Streams) {
                named.retain(|it| it.0.0 == Side::Streams);
            }
            if named.is_empty() && failure.is_none() {
                let names = Vec::from_iter(all.iter().map(|it| it.1));
                failure = Some(unknown("input or output stream", &names, pattern));
            }
            chosen.extend(named.into_iter().map(|it| it.1));
        }
        let mut seen = HashSet::new();
        chosen.retain(|&it| seen.insert(it));
        (chosen, failure)
    }
}

/// The variable's name, without an element or a field.
fn stem(name: &str) -> &str {
    name.split(['[', '.']).next().unwrap_or(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_names_inputs_if_it_names_no_output_or_if_they_are_asked_for() {
        let outputs = ["lamp[0]", "lamp[1]", "trouble"].map(|it| (Side::Streams, it));
        let all = [&outputs[..], &[(Side::Inputs, "track_1"), (Side::Inputs, "track_2")]].concat();
        let pick = |patterns: &str, inputs| {
            let patterns = Vec::from_iter(patterns.split_whitespace().map(String::from));
            let (chosen, failure) = Choice { patterns: &patterns, inputs }.pick(&all);
            failure.map_or(Ok(chosen), |it| Err(it.to_string()))
        };
        assert_eq!(pick("", false), Ok(vec![0, 1, 2]));
        assert_eq!(pick("", true), Ok(vec![0, 1, 2, 3, 4]));
        assert_eq!(pick("tr*", false), Ok(vec![2]));
        assert_eq!(pick("tr*", true), Ok(vec![2, 3, 4]));
        assert_eq!(pick("track_* lamp", false), Ok(vec![3, 4, 0, 1]));
        assert_eq!(pick(&"track_2 lamp[1] la* ".repeat(4), false), Ok(vec![4, 1, 0]));
        assert!(pick("trakc_1", false).unwrap_err().contains("did you mean `track_1`"));
    }
}
