//! The placement file.

use super::{Placement, PlacementError, check_count};
use flatten::Graph;
use std::collections::HashMap;

const MAX_NAME_BYTES: usize = 64;

pub(super) fn parse(graph: &Graph, csv: &[u8]) -> Result<Placement, PlacementError> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(csv);
    if reader.headers()? != vec!["signal", "controller"] {
        return Err(PlacementError::Header);
    }
    let block_named: HashMap<&str, usize> = (graph.blocks.iter().enumerate())
        .flat_map(|(index, block)| block.names.iter().map(move |name| (name.as_str(), index)))
        .collect();

    let mut rows: Vec<Option<(u64, String)>> = vec![None; graph.blocks.len()];
    for record in reader.records() {
        let record = record?;
        let line = record.position().map_or(0, csv::Position::line);
        let (signal, controller) = (record[0].to_owned(), record[1].to_owned());
        if signal.is_empty() && controller.is_empty() {
            continue;
        }
        let Some(&block) = block_named.get(signal.as_str()) else {
            return Err(PlacementError::UnknownSignal { line, signal });
        };
        if !is_name(&controller) {
            return Err(PlacementError::BadName { line, name: controller });
        }
        if let Some((earlier_line, earlier)) = rows[block].replace((line, controller.clone()))
            && earlier != controller
        {
            return Err(PlacementError::Conflict {
                line,
                signal,
                controller,
                earlier_line,
                earlier,
            });
        }
    }

    // An equation that defines no variable cannot be named, and feeds no output.
    let unplaced: Vec<String> = (graph.blocks.iter().zip(&rows))
        .filter(|(_, row)| row.is_none())
        .filter_map(|(block, _)| Some(format!("`{}`", block.names.first()?)))
        .collect();
    if !unplaced.is_empty() {
        let examples = unplaced[..unplaced.len().min(5)].join(", ");
        return Err(PlacementError::Unplaced { count: unplaced.len(), examples });
    }

    let mut names: Vec<&str> = rows.iter().flatten().map(|(_, name)| name.as_str()).collect();
    names.sort_unstable_by_key(|name| natural_order(name));
    names.dedup();
    check_count(names.len())?;
    let number: HashMap<&str, u32> = names.iter().copied().zip(0..).collect();
    let of_block = rows.iter().map(|row| row.as_ref().map_or(0, |(_, name)| number[&**name]));
    Ok(Placement {
        of_block: of_block.collect(),
        controllers: names.into_iter().map(str::to_owned).collect(),
    })
}

/// A controller's name is also part of file names.
fn is_name(name: &str) -> bool {
    name.len() <= MAX_NAME_BYTES
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(|letter| letter.is_alphanumeric() || " _-.".contains(letter))
}

/// Puts `c9` before `c10`.
fn natural_order(name: &str) -> (&str, usize, &str) {
    (name.trim_end_matches(|letter: char| letter.is_ascii_digit()), name.len(), name)
}
