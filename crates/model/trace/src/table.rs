//! CSV as people save it, read one row at a time.
//!
//! The header is the first line that names the key columns, and the separator is whichever one
//! makes it do so. Lines above it are a title. Cells are trimmed, and blank rows are passed over.

use crate::wording::{excerpt, some_of};
use crate::{FileError, Hint, Problem};
use csv_core::{ReadRecordResult, ReaderBuilder};
use encoding_rs_io::{DecodeReaderBytes, DecodeReaderBytesBuilder};
use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

pub(crate) const MAX_ROW_BYTES: usize = 64 << 20;
pub(crate) const MAX_TITLE_ROWS: u64 = 100;
/// A longer line of a title is not kept.
const MAX_TITLE_BYTES: usize = 4_096;
const SEPARATORS: [u8; 3] = [b',', b';', b'\t'];

pub(crate) fn open(path: &Path) -> Result<File, FileError> {
    File::open(path).map_err(|e| FileError { file: path.into(), line: None, problem: e.into() })
}

pub(crate) struct Table<R> {
    file: PathBuf,
    lines: Lines<R>,
    row: Row,
    /// The line on which the current row starts.
    line: u64,
    header: Vec<String>,
    /// The lines above the header, with their numbers.
    title: Vec<(u64, Vec<u8>)>,
}

impl<R: Read> Table<R> {
    /// Reads up to and including the header.
    pub fn new(source: R, file: &Path, keys: &[&str]) -> Result<Self, FileError> {
        let text = BufReader::new(DecodeReaderBytesBuilder::new().build(source));
        let lines = Lines { text, current: Vec::new(), after_return: false, count: 0 };
        let mut table = Self {
            file: file.into(),
            lines,
            row: Row::new(b','),
            line: 0,
            header: vec![],
            title: vec![],
        };
        match table.find_header(keys) {
            Ok(()) => Ok(table),
            Err(problem) => Err(FileError { file: table.file, line: None, problem }),
        }
    }

    fn find_header(&mut self, keys: &[&str]) -> Result<(), Problem> {
        while self.lines.count < MAX_TITLE_ROWS && self.lines.advance()? {
            self.line = self.lines.count;
            for separator in SEPARATORS {
                self.row = Row::new(separator);
                self.row.feed(&self.lines.current);
                self.header = (0..self.row.cells).map(|column| self.row.lossy(column)).collect();
                let named = |key: &&str| self.header.iter().any(|c| c.eq_ignore_ascii_case(key));
                if keys.iter().all(named) {
                    return Ok(());
                }
            }
            if self.lines.current.len() <= MAX_TITLE_BYTES {
                self.title.push((self.line, self.lines.current.clone()));
            }
        }
        Err(Problem::NoHeader(format!("`{}`", keys.join("` and `"))))
    }

    /// The column of each name. A name given twice takes two columns, from left to right.
    /// Letter case may differ, as long as only one name and one column fit.
    pub fn columns(&self, names: &[&str]) -> Result<Vec<usize>, Problem> {
        let mut found = vec![None; names.len()];
        let mut taken = vec![false; self.header.len()];
        for fold in [str::to_owned, str::to_ascii_lowercase] {
            let mut groups: HashMap<String, (Vec<usize>, Vec<usize>)> = HashMap::new();
            for name in (0..names.len()).filter(|&name| found[name].is_none()) {
                groups.entry(fold(names[name])).or_default().0.push(name);
            }
            for column in (0..taken.len()).filter(|&column| !taken[column]) {
                if let Some((wanted, columns)) = groups.get_mut(&fold(&self.header[column])) {
                    columns.push(column);
                    if columns.len() > wanted.len() {
                        return Err(Problem::RepeatedColumn(self.header[column].clone()));
                    }
                }
            }
            for (wanted, columns) in groups.values() {
                if wanted.iter().all(|&name| names[name] == names[wanted[0]]) {
                    for (&name, &column) in wanted.iter().zip(columns) {
                        (found[name], taken[column]) = (Some(column), true);
                    }
                }
            }
        }
        found.iter().copied().collect::<Option<_>>().ok_or_else(|| {
            let missing = names.iter().zip(&found).filter(|(_, column)| column.is_none());
            self.missing_columns(missing.map(|(name, _)| *name), &taken)
        })
    }

    fn missing_columns<'a>(&self, names: impl Iterator<Item = &'a str>, taken: &[bool]) -> Problem {
        const HINTED: usize = 10;
        let spare = || self.header.iter().zip(taken).filter(|(_, t)| !**t).map(|(c, _)| c.as_str());
        let describe = |(position, name)| match if position < HINTED {
            Hint::new(name, spare()).0
        } else {
            None
        } {
            Some(near) => format!("`{name}` (is `{near}` misspelt?)"),
            None => format!("`{name}`"),
        };
        Problem::MissingColumns(some_of(&names.enumerate().map(describe).collect::<Vec<_>>()))
    }

    /// Moves to the next row that is not blank, if there is one.
    pub fn advance(&mut self) -> Result<bool, Problem> {
        loop {
            self.line = self.lines.count + 1;
            self.row.clear();
            if !self.lines.advance()? {
                return Ok(false);
            }
            while !self.row.feed(&self.lines.current) {
                if !self.lines.advance()? {
                    return Err(Problem::UnclosedQuote);
                } else if self.row.length > MAX_ROW_BYTES {
                    return Err(Problem::RowTooLong);
                } else if has_text_after_quote(&self.lines.current, self.row.separator) {
                    return Err(Problem::LoneQuote);
                }
            }
            if self.lines.count > self.line && self.row.has_swallowed_cells() {
                return Err(Problem::LoneQuote);
            }
            let filled = |column: &usize| !self.row.lossy(*column).is_empty();
            let headless = |&column: &usize| self.header.get(column).is_none_or(String::is_empty);
            // Cells that slipped sideways, as after a decimal comma, spill past the last header.
            if let Some(column) = (0..self.row.cells).rev().take_while(headless).find(filled) {
                let text = excerpt(&self.row.lossy(column));
                return Err(Problem::StrayCell { column: column + 1, text });
            }
            if (0..self.row.cells).any(|column| filled(&column)) {
                return Ok(true);
            }
        }
    }

    /// A cell of the current row, which is empty if the row is too short.
    pub fn cell(&self, column: usize) -> Result<&str, Problem> {
        str::from_utf8(self.row.bytes(column))
            .map(trim)
            .map_err(|_| Problem::NotText(excerpt(&self.row.lossy(column))))
    }

    /// Makes the next line of the title the current row, if there is one. They come last to first.
    pub fn advance_in_title(&mut self) -> bool {
        let Some((line, text)) = self.title.pop() else { return false };
        (self.line, self.row) = (line, Row::new(self.row.separator));
        self.row.feed(&text);
        true
    }

    /// The columns in which the current row has something, with their names.
    pub fn filled_columns(&self) -> impl Iterator<Item = (usize, &str)> {
        let named = self.header.iter().map(String::as_str).enumerate().take(self.row.cells);
        named.filter(|&(column, _)| self.cell(column).map_or(true, |cell| !cell.is_empty()))
    }

    pub fn header(&self) -> &[String] {
        &self.header
    }

    pub fn separator(&self) -> u8 {
        self.row.separator
    }

    pub fn line(&self) -> u64 {
        self.line
    }

    /// Places a problem at the current row.
    pub fn error(&self, problem: Problem) -> FileError {
        FileError { file: self.file.clone(), line: Some(self.line), problem }
    }
}

/// Whether the quote that is open at the start of `line` closes in the middle of a cell.
fn has_text_after_quote(line: &[u8], separator: u8) -> bool {
    // Two quotes in a row stand for one, and have nothing between them.
    let after = line.split(|&byte| byte == b'"').skip(1).step_by(2).find(|it| !it.is_empty());
    let next =
        after.and_then(|it| it.iter().find(|&&byte| byte == separator || !b" \t".contains(&byte)));
    next.is_some_and(|&byte| byte != separator && byte != b'\n')
}

/// Also drops quotes that follow a space, which CSV itself takes as text.
fn trim(cell: &str) -> &str {
    let cell = cell.trim();
    cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).map_or(cell, str::trim)
}

/// Counts lines itself, because a CSV parser's count is off after blank lines and carriage returns.
struct Lines<R> {
    text: BufReader<DecodeReaderBytes<R, Vec<u8>>>,
    /// Ends in a line feed, whatever ended it in the file.
    current: Vec<u8>,
    after_return: bool,
    count: u64,
}

impl<R: Read> Lines<R> {
    fn advance(&mut self) -> Result<bool, Problem> {
        self.current.clear();
        if std::mem::take(&mut self.after_return) && self.text.fill_buf()?.starts_with(b"\n") {
            self.text.consume(1);
        }
        loop {
            let chunk = self.text.fill_buf()?;
            let end = memchr::memchr2(b'\n', b'\r', chunk);
            let length = end.unwrap_or(chunk.len());
            self.current.extend_from_slice(&chunk[..length]);
            if self.current.len() > MAX_ROW_BYTES {
                return Err(Problem::RowTooLong);
            } else if chunk.is_empty() && self.current.is_empty() {
                return Ok(false);
            }
            let finished = chunk.is_empty() || end.is_some();
            self.after_return = end.is_some_and(|end| chunk[end] == b'\r');
            self.text.consume(length + usize::from(end.is_some()));
            if finished {
                self.current.push(b'\n');
                self.count += 1;
                return Ok(true);
            }
        }
    }
}

/// The unquoted cells of one row, end to end.
struct Row {
    parser: csv_core::Reader,
    separator: u8,
    text: Vec<u8>,
    length: usize,
    ends: Vec<usize>,
    cells: usize,
}

impl Row {
    fn new(separator: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(separator).build();
        Self { parser, separator, text: vec![0; 256], length: 0, ends: vec![0; 16], cells: 0 }
    }

    fn clear(&mut self) {
        (self.length, self.cells) = (0, 0);
    }

    /// Takes one line, and says whether the row is whole: a quoted cell may span lines.
    fn feed(&mut self, mut line: &[u8]) -> bool {
        if line == b"\n" && self.length == 0 && self.cells == 0 {
            return true;
        }
        loop {
            let (text, ends) = (&mut self.text[self.length..], &mut self.ends[self.cells..]);
            let (result, read, written, ended) = self.parser.read_record(line, text, ends);
            line = &line[read..];
            self.length += written;
            self.cells += ended;
            match result {
                ReadRecordResult::Record | ReadRecordResult::End => return true,
                ReadRecordResult::InputEmpty => return false,
                ReadRecordResult::OutputFull => self.text.resize(2 * self.text.len(), 0),
                ReadRecordResult::OutputEndsFull => self.ends.resize(2 * self.ends.len(), 0),
            }
        }
    }

    /// Whether a cell of several lines has a quote with a separator on its inner side.
    fn has_swallowed_cells(&self) -> bool {
        (0..self.cells).map(|column| self.bytes(column)).any(|cell| {
            let mut text = cell.iter().filter(|&&byte| byte != b' ');
            cell.contains(&b'\n')
                && [text.next(), text.next_back()].contains(&Some(&self.separator))
        })
    }

    fn bytes(&self, column: usize) -> &[u8] {
        if column >= self.cells {
            return &[];
        }
        let start = column.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.text[start..self.ends[column]]
    }

    fn lossy(&self, column: usize) -> String {
        trim(&String::from_utf8_lossy(self.bytes(column))).to_owned()
    }
}
