//! A scenario: inputs where they change, and expected values where they matter.

use crate::reader::{parse, parse_cell};
use crate::table::{self, Table};
use crate::{Column, FileError, Hint, Kind, Problem, TICK};
use std::collections::HashMap;
use std::path::Path;

/// A day.
const MAX_SCENARIO_TICK: u64 = 4_320_000;
const TICK_KIND: Kind = Kind::Int { min: 0, max: MAX_SCENARIO_TICK as i128 };
/// The headers of columns that are for people, unless a signal has that name.
const REMARKS: [&str; 7] =
    ["note", "notes", "comment", "comments", "remark", "remarks", "description"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScenarioRow {
    pub line: u64,
    pub tick: u64,
    /// Each filled cell: its signal, as a position among those that were asked for, and its value.
    pub cells: Vec<(usize, u64)>,
}

/// The rows, whose ticks ascend. Any of `signals` may have a column, and a column that is none of them is
/// refused, since a misspelt expectation would always pass.
pub fn read_scenario(path: &Path, signals: &[Column]) -> Result<Vec<ScenarioRow>, FileError> {
    let mut table = Table::new(table::open(path)?, path, &[TICK])?;
    rows(&mut table, signals).map_err(|problem| table.error(problem))
}

fn rows(table: &mut Table<std::fs::File>, signals: &[Column]) -> Result<Vec<ScenarioRow>, Problem> {
    let is_tick = |header: &String| header.eq_ignore_ascii_case(TICK);
    let ticks = table.header().iter().position(is_tick).expect("that makes it the header");
    let columns = columns(table.header(), ticks, signals)?;
    let (mut rows, mut decimal_mark) = (Vec::<ScenarioRow>::new(), None);
    while table.advance()? {
        let mut cells = Vec::new();
        for &(position, signal) in &columns {
            let text = table.cell(position)?;
            if !text.is_empty() {
                cells.push((
                    signal,
                    parse_cell(&signals[signal], text, table.separator(), &mut decimal_mark)?,
                ));
            }
        }
        // Such a row has only a remark.
        if cells.is_empty() && table.cell(ticks)?.is_empty() {
            continue;
        }
        let tick = parse(TICK, &TICK_KIND, table.cell(ticks)?)?;
        if let Some(before) = rows.last().map(|row| row.tick).filter(|&before| before >= tick) {
            return Err(Problem::TickOutOfOrder { before, found: tick });
        }
        if let Some((column, _)) = table.filled_columns().find(|(_, header)| header.is_empty()) {
            return Err(Problem::StrayCell {
                column: column + 1,
                text: crate::excerpt(table.cell(column)?),
            });
        }
        rows.push(ScenarioRow { line: table.line(), tick, cells });
    }
    if rows.is_empty() {
        return Err(Problem::NoRows);
    }
    while table.advance_in_title() {
        if table.cell(ticks).is_ok_and(|it| TICK_KIND.parse(it).is_ok())
            && table.filled_columns().count() > 1
        {
            return Err(Problem::AboveHeader);
        }
    }
    Ok(rows)
}

/// The position of each column that has a signal, and that signal. Letter case may differ if only one signal fits.
fn columns(
    header: &[String],
    ticks: usize,
    signals: &[Column],
) -> Result<Vec<(usize, usize)>, Problem> {
    let mut alike: HashMap<String, Vec<usize>> = HashMap::new();
    for (signal, column) in signals.iter().enumerate() {
        alike.entry(column.name.to_ascii_lowercase()).or_default().push(signal);
    }
    let (mut found, mut is_taken) = (Vec::new(), vec![false; signals.len()]);
    for (position, name) in header.iter().enumerate().filter(|it| it.0 != ticks && !it.1.is_empty())
    {
        let folded = name.to_ascii_lowercase();
        let fitting = alike.get(&folded).map_or(&[][..], Vec::as_slice);
        match fitting.iter().find(|&&it| fitting.len() == 1 || signals[it].name == *name) {
            Some(&signal) if std::mem::replace(&mut is_taken[signal], true) => {
                return Err(Problem::RepeatedColumn(name.clone()));
            }
            Some(&signal) => found.push((position, signal)),
            None if REMARKS.contains(&folded.as_str()) => {}
            None => {
                let hint = Hint::new(name, signals.iter().map(|it| it.name.as_str()));
                return Err(Problem::UnknownColumn { column: crate::excerpt(name), hint });
            }
        }
    }
    Ok(found)
}
