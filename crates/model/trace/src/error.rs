//! What can be wrong with a trace or a placement file.

use crate::table::{MAX_ROW_BYTES, MAX_TITLE_ROWS};
use crate::{Hint, ValueError};
use std::path::PathBuf;
use std::{fmt, io};

/// A problem, and where it is.
#[derive(Debug)]
pub struct FileError {
    pub file: PathBuf,
    /// Counted from 1, as an editor or a spreadsheet shows it.
    pub line: Option<u64>,
    pub problem: Problem,
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "{}:{line}: {}", self.file.display(), self.problem),
            None => write!(f, "{}: {}", self.file.display(), self.problem),
        }
    }
}

impl std::error::Error for FileError {}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("cannot be read: {0}")]
    Io(#[from] io::Error),
    #[error(
        "no header in the first {MAX_TITLE_ROWS} lines: expected CSV with a row that names {0}"
    )]
    NoHeader(String),
    #[error("the row is longer than the limit of {} MiB", MAX_ROW_BYTES >> 20)]
    RowTooLong,
    #[error("a quote opens in this row and never closes")]
    UnclosedQuote,
    #[error("a lone quote, such as a ditto mark, joins this row with the next; write the cell out")]
    LoneQuote,
    #[error("the cell `{0}` is not UTF-8 text: save the file as CSV UTF-8")]
    NotText(String),
    #[error("the cell `{text}` in column {column} has no header: is there a separator too many?")]
    StrayCell { column: usize, text: String },
    #[error("this row is above the header, where it would be ignored: has the file been sorted?")]
    AboveHeader,
    #[error("the header has no column for {0}")]
    MissingColumns(String),
    #[error("the header has more than one column `{0}`")]
    RepeatedColumn(String),
    #[error("column `{column}`: {error}")]
    Value { column: String, error: Box<ValueError> },
    #[error(
        "column `{0}`: the file has both points and commas in its numbers, so one of them may \
         separate thousands; use one decimal mark and no separators"
    )]
    MixedDecimalMarks(String),
    #[error(
        "column `{column}`: in a file with semicolons, the point in `{text}` may separate \
         thousands; drop it if it does, and write `{text}0` if it does not"
    )]
    AmbiguousPoint { column: String, text: String },
    #[error("tick {expected} is missing: this row has tick {found}, and ticks count up from 0")]
    MissingTick { expected: u64, found: u64 },
    #[error("tick {found} is repeated: tick {expected} comes next")]
    RepeatedTick { expected: u64, found: u64 },
    #[error(
        "tick {found} follows tick {before}, but each row must have a later tick than the last"
    )]
    TickOutOfOrder { before: u64, found: u64 },
    #[error("the column `{column}` is neither a signal of the model nor named `note`{hint}")]
    UnknownColumn { column: String, hint: Hint },
    #[error("the file has no rows below its header")]
    NoRows,
    #[error("the file has more than the limit of {0} rows")]
    TooManyRows(usize),
}
