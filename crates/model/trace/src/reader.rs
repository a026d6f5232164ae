//! Streams an input trace, in memory that does not grow with its length.
//!
//! A row is handed out only once all of it has been checked.

use crate::table::{self, Table};
use crate::{Column, FileError, Kind, Problem, TICK};
use std::fs::File;
use std::io::Read;
use std::iter::once;
use std::path::Path;

const TICK_KIND: Kind = Kind::Int { min: 0, max: i64::MAX as i128 };

pub struct InputReader<R = File> {
    table: Table<R>,
    tick_position: usize,
    /// Each input, and its position in the file.
    columns: Vec<(Column, usize)>,
    row: Vec<u64>,
    ticks: u64,
    /// The first decimal mark seen, which the whole file must then use.
    decimal_mark: Option<char>,
    /// For each input, the error for its first empty cell. None if none may be empty.
    ended: Option<Vec<Option<FileError>>>,
}

impl InputReader {
    /// Opens a file, and finds `columns` in its header. The file's other columns are not read.
    pub fn open(path: &Path, columns: &[Column]) -> Result<Self, FileError> {
        Self::new(table::open(path)?, path, columns)
    }
}

impl<R: Read> InputReader<R> {
    /// As [`InputReader::open`], on any bytes. `path` only names them in messages.
    pub fn new(source: R, path: &Path, columns: &[Column]) -> Result<Self, FileError> {
        let table = Table::new(source, path, &[TICK])?;
        let names: Vec<_> = once(TICK).chain(columns.iter().map(|c| c.name.as_str())).collect();
        let positions = table.columns(&names).map_err(|problem| table.error(problem))?;
        Ok(Self {
            table,
            tick_position: positions[0],
            columns: columns.iter().cloned().zip(positions[1..].iter().copied()).collect(),
            row: vec![0; columns.len()],
            ticks: 0,
            decimal_mark: None,
            ended: None,
        })
    }

    /// The next tick's values, in the order of the columns asked for.
    pub fn next_row(&mut self) -> Result<Option<&[u64]>, FileError> {
        match self.read_row() {
            Ok(more) => {
                let cell = |position| self.table.cell(position).unwrap_or_default();
                for (ended, (_, position)) in self.ended.iter_mut().flatten().zip(&self.columns) {
                    ended.take_if(|_| more && !cell(*position).is_empty()).map_or(Ok(()), Err)?;
                }
                Ok(more.then_some(&self.row))
            }
            Err(problem) => Err(self.table.error(problem)),
        }
    }

    /// Lets a column end before the others, as in an export. Its empty cells then read as 0.
    pub fn with_uneven_ends(self) -> Self {
        Self { ended: Some(self.columns.iter().map(|_| None).collect()), ..self }
    }

    /// Whether an input had an empty cell in the last row.
    pub fn has_ended(&self, input: usize) -> bool {
        self.ended.as_ref().is_some_and(|ended| ended[input].is_some())
    }

    /// How many rows have been handed out, which is the tick of the next.
    pub fn ticks(&self) -> u64 {
        self.ticks
    }

    fn read_row(&mut self) -> Result<bool, Problem> {
        if !self.table.advance()? {
            return Ok(false);
        }
        let found = parse(TICK, &TICK_KIND, self.table.cell(self.tick_position)?)?;
        let expected = self.ticks;
        if found > expected {
            return Err(Problem::MissingTick { expected, found });
        } else if found < expected {
            return Err(Problem::RepeatedTick { expected, found });
        }
        for (input, ((column, position), bits)) in
            self.columns.iter().zip(&mut self.row).enumerate()
        {
            let text = self.table.cell(*position)?;
            if let Some(ended) = self.ended.as_mut().filter(|_| text.is_empty()) {
                let error = || parse(&column.name, &column.kind, text).expect_err("it is empty");
                ended[input].get_or_insert_with(|| self.table.error(error()));
                *bits = 0;
                continue;
            }
            *bits = parse_cell(column, text, self.table.separator(), &mut self.decimal_mark)?;
        }
        self.ticks += 1;
        Ok(true)
    }
}

/// Refuses a real in which a point or a comma may separate thousands. `known` is the file's mark.
pub(crate) fn check_marks(
    column: &str,
    text: &str,
    known: &mut Option<char>,
) -> Result<(), Problem> {
    let digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
    let may_be_thousands = |(whole, rest): (&str, &str)| {
        let whole = whole.trim_start_matches(['+', '-', '−']);
        let leads = (1..=3).contains(&whole.len()) && !whole.starts_with('0');
        leads && rest.len() == 3 && digits(whole) && digits(rest)
    };
    if known.is_none() && text.split_once('.').is_some_and(may_be_thousands) {
        return Err(Problem::AmbiguousPoint { column: column.into(), text: text.into() });
    }
    let mut marks = text.chars().filter(|c| matches!(c, '.' | ','));
    if marks.any(|mark| *known.get_or_insert(mark) != mark) {
        return Err(Problem::MixedDecimalMarks(column.into()));
    }
    Ok(())
}

/// A cell of a file with this separator, whose `decimal_mark` is as for [`check_marks`].
pub(crate) fn parse_cell(
    column: &Column,
    text: &str,
    separator: u8,
    decimal_mark: &mut Option<char>,
) -> Result<u64, Problem> {
    // A spreadsheet separates with semicolons where its language writes 1.5 as 1,5.
    if separator == b';' && column.kind == Kind::Real {
        check_marks(&column.name, text, decimal_mark)?;
        return parse(&column.name, &column.kind, &text.replace(',', "."));
    }
    parse(&column.name, &column.kind, text)
}

pub(crate) fn parse(column: &str, kind: &Kind, text: &str) -> Result<u64, Problem> {
    kind.parse(text).map_err(|error| Problem::Value { column: column.into(), error: error.into() })
}
