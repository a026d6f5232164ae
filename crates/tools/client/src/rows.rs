//! History tick by tick, in bounded memory.
//!
//! Recorders answer by column. A page holds the same ticks of every column. One thread fetches the
//! next page, while another turns this one into rows, a strip at a time.

use crate::timeline::{Timeline, Track};
use crate::{Detail, Error};
use recorder::api::Series;
use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::thread;

const VALUES_A_STRIP: u64 = 1 << 15;
const VALUES_A_PAGE: u64 = 1 << 20;
/// A recorder unpacks a block of some hundred ticks to give any of them. So a page of very many
/// columns grows to this many ticks, as far as that many values allow.
const TICKS_A_WIDE_PAGE: u64 = 256;
const VALUES_A_WIDE_PAGE: u64 = 1 << 24;

/// One tick of some columns. A cell is `None` where its column is pruned or has not got that far.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub tick: u64,
    pub values: &'a [Option<u64>],
    /// Empty unless they were asked for.
    pub times_ms: &'a [Option<u64>],
    /// With the times: 1 where a value is a substitute.
    pub substitutes: &'a [Option<u64>],
}

/// Some ticks of a page, row by row. Each has its values, and then any times and substitutes.
struct Strip {
    ticks: Range<u64>,
    cells: Vec<Option<u64>>,
}

impl Strip {
    fn of(page: &[Vec<Series>], ticks: Range<u64>, times: bool) -> Self {
        let width = page.len() * if times { 3 } else { 1 };
        let mut cells = vec![None; width * (ticks.end - ticks.start) as usize];
        let mut fill = |column: usize, first: u64, numbers: &[u64]| {
            for tick in ticks.start.max(first)..ticks.end.min(first + numbers.len() as u64) {
                cells[(tick - ticks.start) as usize * width + column] =
                    Some(numbers[(tick - first) as usize]);
            }
        };
        for (column, pieces) in page.iter().enumerate() {
            for series in pieces {
                fill(column, series.first, &series.values);
                fill(page.len() + column, series.first, &series.times_ms);
                series
                    .substitutes
                    .iter()
                    .for_each(|&tick| fill(2 * page.len() + column, tick, &[1]));
            }
        }
        Self { ticks, cells }
    }

    fn rows(&self, columns: usize) -> impl Iterator<Item = Row<'_>> {
        let width = self.cells.len() / (self.ticks.end - self.ticks.start) as usize;
        self.ticks.clone().enumerate().map(move |(row, tick)| {
            let (values, rest) = self.cells[row * width..][..width].split_at(columns);
            let (times_ms, substitutes) = rest.split_at(rest.len() / 2);
            Row { tick, values, times_ms, substitutes }
        })
    }
}

fn pieces(ticks: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    ticks.clone().step_by(length as usize).map(move |from| from..ticks.end.min(from + length))
}

/// How many ticks of this many columns make a page.
pub fn page_ticks(columns: usize) -> u64 {
    (VALUES_A_PAGE / columns.max(1) as u64).max(16)
}

/// Visits each of `ticks` in order, with each column's values as far as its track has them.
pub fn for_each<E: From<Error>>(
    timeline: &mut Timeline,
    columns: &[Track],
    ticks: Range<u64>,
    times: bool,
    mut visit: impl FnMut(Row) -> Result<(), E>,
) -> Result<(), E> {
    let wide = TICKS_A_WIDE_PAGE.min(VALUES_A_WIDE_PAGE / columns.len().max(1) as u64);
    let step = page_ticks(columns.len()).max(wide);
    let strip_ticks = (VALUES_A_STRIP / columns.len().max(1) as u64).max(8);
    let detail = if times { Detail::Times } else { Detail::None };
    thread::scope(|scope| {
        let ((fetched, pages), (turned, strips)) = (sync_channel(0), sync_channel(1));
        let fetcher = scope.spawn(move || {
            for ticks in pieces(ticks, step) {
                let page = timeline.read(columns, ticks.clone(), detail)?;
                if fetched.send((ticks, page)).is_err() {
                    break;
                }
            }
            Ok::<_, Error>(())
        });
        scope.spawn(move || {
            pages.into_iter().try_for_each(|(ticks, page)| {
                pieces(ticks, strip_ticks)
                    .try_for_each(|ticks| turned.send(Strip::of(&page, ticks, times)))
            })
        });
        for strip in strips {
            strip.rows(columns.len()).try_for_each(&mut visit)?;
        }
        Ok(fetcher.join().expect("a read does not panic")?)
    })
}
