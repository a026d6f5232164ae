//! Reads the rows of a placement file. What they mean for a model is `flatten`'s job.

use crate::rows::{Row, Sheet, read_sheet};
use crate::{FileError, table};
use std::io::Read;
use std::path::Path;
use unicode_normalization::UnicodeNormalization;

const HEADER: [&str; 2] = ["signal", "controller"];

/// Either cell may be empty, so that such a row is listed along with the placement's other errors.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PlacementRow {
    pub line: u64,
    pub signal: String,
    pub controller: String,
}

pub fn open_placement(path: &Path) -> Result<Vec<PlacementRow>, FileError> {
    read_placement(table::open(path)?, path)
}

/// As [`open_placement`], on any bytes. `path` only names them in messages.
pub fn read_placement(source: impl Read, path: &Path) -> Result<Vec<PlacementRow>, FileError> {
    // An accent may be saved as a character of its own, which looks the same.
    let placed = |Row { line, cells: [signal, controller], .. }: Row<2>| PlacementRow {
        line,
        signal,
        controller: controller.nfc().collect(),
    };
    let Sheet { rows, title, .. } = read_sheet(source, path, HEADER, HEADER.len())?;
    // A block with no row is missed later, but a part would just stay with its whole.
    let is_row = |above: &&Row<2>| {
        let [signal, controller] = &above.cells;
        let is_part = signal.contains(['/', '[', '.']) && !signal.contains(' ');
        is_part && !controller.is_empty()
    };
    match title.iter().find(is_row) {
        Some(row) => Err(row.above_header(path)),
        None => Ok(rows.into_iter().map(placed).collect()),
    }
}
