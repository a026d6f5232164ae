//! Reads a small table whose columns have fixed names. What the cells mean is the caller's job.

use crate::reader::check_marks;
use crate::table::{self, Table};
use crate::{FileError, Problem};
use std::collections::HashSet;
use std::io::Read;
use std::path::Path;

const MAX_ROWS: usize = 2_000_000;

/// A row in which at least one of the wanted cells is filled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<const N: usize> {
    pub line: u64,
    pub cells: [String; N],
    /// Whether semicolons part the cells, so that a comma in a number is its decimal mark.
    pub(crate) has_decimal_comma: bool,
}

impl<const N: usize> Row<N> {
    /// A cell that holds a value, with a point as its decimal mark. `column` names it in a message.
    pub fn value(&self, cell: usize, column: &str) -> Result<String, Problem> {
        let text = &self.cells[cell];
        if !self.has_decimal_comma {
            return Ok(text.clone());
        }
        check_marks(column, text, &mut None)?;
        Ok(text.replace(',', "."))
    }

    /// For a line of the title that turns out to be a row.
    pub fn above_header(&self, file: &Path) -> FileError {
        FileError { file: file.into(), line: Some(self.line), problem: Problem::AboveHeader }
    }
}

/// A table's rows, and what else it holds.
#[derive(Clone, Debug, Default)]
pub struct Sheet<const N: usize> {
    pub rows: Vec<Row<N>>,
    /// The lines above the header, as if they were rows. Sorting a spreadsheet can put rows there.
    pub title: Vec<Row<N>>,
    /// Each other column that is not empty: the first line with a cell in it, and its name.
    pub unread: Vec<(u64, String)>,
}

/// The file must have the first `required` columns of `header`. Any other reads as empty if absent.
pub fn open_sheet<const N: usize>(
    path: &Path,
    header: [&str; N],
    required: usize,
) -> Result<Sheet<N>, FileError> {
    read_sheet(table::open(path)?, path, header, required)
}

pub(crate) fn read_sheet<const N: usize>(
    source: impl Read,
    path: &Path,
    header: [&str; N],
    required: usize,
) -> Result<Sheet<N>, FileError> {
    let mut table = Table::new(source, path, &header[..required])?;
    collect(&mut table, header, required).map_err(|problem| table.error(problem))
}

fn collect<const N: usize>(
    table: &mut Table<impl Read>,
    header: [&str; N],
    required: usize,
) -> Result<Sheet<N>, Problem> {
    let mut columns = Vec::from_iter(table.columns(&header[..required])?.into_iter().map(Some));
    for name in &header[required..] {
        let spaced = name.replace('_', " ");
        let mut found = [*name, &spaced].into_iter().map(|name| table.columns(&[name]));
        let found = found.find(|it| !matches!(it, Err(Problem::MissingColumns(_))));
        columns.push(found.transpose()?.map(|columns| columns[0]));
    }
    let mut sheet = Sheet::default();
    let mut seen = HashSet::<usize>::from_iter(columns.iter().flatten().copied());
    while table.advance()? {
        if sheet.rows.len() == MAX_ROWS {
            return Err(Problem::TooManyRows(MAX_ROWS));
        }
        sheet.rows.extend(current_row(table, &columns)?);
        let unread = table.filled_columns().filter(|&(column, _)| seen.insert(column));
        sheet.unread.extend(unread.map(|(_, name)| (table.line(), name.into())));
    }
    while table.advance_in_title() {
        sheet.title.extend(current_row(table, &columns).unwrap_or_default());
    }
    sheet.title.reverse();
    Ok(sheet)
}

fn current_row<const N: usize>(
    table: &Table<impl Read>,
    columns: &[Option<usize>],
) -> Result<Option<Row<N>>, Problem> {
    let mut cells = [const { String::new() }; N];
    for (cell, column) in cells.iter_mut().zip(columns) {
        cell.push_str(column.map_or(Ok(""), |column| table.cell(column))?);
    }
    let is_filled = cells.iter().any(|cell| !cell.is_empty());
    let has_decimal_comma = table.separator() == b';';
    Ok(is_filled.then(|| Row { line: table.line(), cells, has_decimal_comma }))
}
