//! The patterns by which declarations name columns.

use std::collections::HashSet;
use trace::{Column, Hint};

pub(super) fn unmatched<'a>(
    patterns: impl Iterator<Item = &'a String>,
    columns: &[&Column],
) -> Option<&'a String> {
    let mut patterns = patterns.peekable();
    patterns.peek()?;
    let known: HashSet<_> = columns.iter().flat_map(|it| trace::patterns_of(&it.name)).collect();
    patterns.find(|&pattern| !known.contains(pattern))
}

pub(super) fn unknown(what: &str, pattern: &str, columns: &[&Column]) -> String {
    let pattern = trace::excerpt(pattern);
    let hint = Hint::new(&pattern, columns.iter().map(|column| column.name.as_str()));
    format!("the model has no {what} `{pattern}`{hint}")
}
