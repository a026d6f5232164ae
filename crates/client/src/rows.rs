//! History tick by tick, in bounded memory.
//!
//! Recorders answer by column. A page holds the same ticks of every column, and the next page is
//! fetched while this one is used.

use crate::{Archive, Error};
use recorder::api::{Progress, Series, Span};
use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::thread;

const VALUES_A_PAGE: u64 = 1 << 20;

/// One tick of some columns. A cell is `None` where its column is pruned or has not got that far.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub tick: u64,
    page: &'a [Series],
}

impl Row<'_> {
    pub fn values(&self) -> impl Iterator<Item = Option<u64>> {
        self.cells(|series| &series.values)
    }

    pub fn times_ms(&self) -> impl Iterator<Item = Option<u64>> {
        self.cells(|series| &series.times_ms)
    }

    fn cells(&self, of: impl Fn(&Series) -> &[u64]) -> impl Iterator<Item = Option<u64>> {
        self.page.iter().map(move |series| {
            of(series).get(self.tick.checked_sub(series.first)? as usize).copied()
        })
    }
}

/// How many ticks of this many columns make a page.
pub fn page_ticks(columns: usize) -> u64 {
    (VALUES_A_PAGE / columns.max(1) as u64).max(16)
}

/// How many ticks of a column are committed.
pub fn length(progress: &Progress) -> u64 {
    progress.next.expect("the archive gives only progress that is vouched for")
}

/// Visits each of `ticks` in order, with each column's values as far as its progress.
pub fn for_each(
    archive: &mut Archive,
    columns: &[Progress],
    ticks: Range<u64>,
    times: bool,
    mut visit: impl FnMut(Row) -> Result<(), Error>,
) -> Result<(), Error> {
    let step = page_ticks(columns.len());
    let pages =
        ticks.clone().step_by(step as usize).map(move |from| from..ticks.end.min(from + step));
    thread::scope(|scope| {
        let (fetched, ready) = sync_channel(0);
        scope.spawn(move || {
            for ticks in pages {
                let span = |progress: &Progress| {
                    let to = Some(length(progress).clamp(ticks.start, ticks.end));
                    Span { column: progress.column, from: ticks.start.max(progress.first), to }
                };
                let page = archive.read(&columns.iter().map(span).collect::<Vec<_>>(), times);
                let failed = page.is_err();
                if fetched.send((ticks, page)).is_err() || failed {
                    break;
                }
            }
        });
        for (mut ticks, page) in ready {
            let page = page?;
            ticks.try_for_each(|tick| visit(Row { tick, page: &page }))?;
        }
        Ok(())
    })
}
