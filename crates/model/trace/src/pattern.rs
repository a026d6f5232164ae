//! How users name columns: a column, an array or record that holds columns, or a prefix and `*`.

/// Whether `pattern` names the column `name`.
pub fn matches(pattern: &str, name: &str) -> bool {
    match pattern.strip_suffix('*') {
        Some(prefix) => name.starts_with(prefix),
        None => name.strip_prefix(pattern).is_some_and(is_boundary),
    }
}

/// Every pattern that [`matches`] the column `name`, the longest first.
pub fn patterns_of(name: &str) -> impl Iterator<Item = String> {
    let splits = (0..=name.len()).rev().filter_map(|at| name.split_at_checked(at));
    splits.flat_map(|(prefix, rest)| {
        is_boundary(rest).then(|| prefix.to_owned()).into_iter().chain([format!("{prefix}*")])
    })
}

/// The variable of which a column is a part: `train_3` for `train_3.speed`.
pub fn variable_of(name: &str) -> &str {
    name.split(PARTS).next().unwrap_or(name)
}

/// The outermost record of which a column is a field: `trains[3]` for `trains[3].axles[0]`.
pub fn record_of(name: &str) -> Option<&str> {
    name.split_once('.').map(|(record, _)| record)
}

const PARTS: [char; 2] = ['[', '.'];

fn is_boundary(rest: &str) -> bool {
    rest.is_empty() || rest.starts_with(PARTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_columns_patterns_are_those_that_match_it_from_the_longest_down() {
        let patterns = Vec::from_iter(patterns_of("t1.v"));
        assert_eq!(patterns, ["t1.v", "t1.v*", "t1.*", "t1", "t1*", "t*", "*"]);
        assert!(patterns.iter().all(|pattern| matches(pattern, "t1.v")));
        assert!(!matches("t", "t1.v"));
    }
}
