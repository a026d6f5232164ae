//! The files in which 0.3 kept what earlier plans had saved.
//!
//! A file is pages and then their index. A page has the same ticks of every input and then of every
//! stream, as runs of equal steps. Up to three copies lie in `past/a`, `past/b` and `past/c`.

use crate::Error;
use crate::chapters::{Extent, OldChapter, OldKept};
use std::ops::Range;
use std::path::PathBuf;
use volumes::{Column, Head, Name, Run, Shelf, Volume};
use xxhash_rust::xxh3::xxh3_64;

pub const DIR: &str = "past";

/// For each column, its first tick and its numbers.
type Page = Vec<(u64, Vec<u64>)>;

fn page(bytes: &[u8]) -> Option<Page> {
    let column = |packed: Vec<u8>| {
        let (first, steps): (u64, Vec<(i64, usize)>) = postcard::from_bytes(&packed).ok()?;
        let steps = steps.into_iter().flat_map(|(step, count)| std::iter::repeat_n(step, count));
        let numbers = steps.scan(0u64, |last, step| {
            *last = last.wrapping_add_signed(step);
            Some(*last)
        });
        Some((first, numbers.collect()))
    };
    let columns: Vec<Vec<u8>> = postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()?;
    columns.into_iter().map(column).collect()
}

/// Makes a volume of each page, and returns the last.
pub fn convert(chapter: &OldChapter, roots: &[PathBuf], shelf: &Shelf) -> Result<Name, Error> {
    let inputs = (0..).map(Column::Input).zip(&chapter.inputs);
    let columns = Vec::from_iter(inputs.chain((0..).map(Column::Output).zip(&chapter.streams)));
    let mut extents = Vec::from_iter(columns.iter().map(|&(column, kept)| volumes::Extent {
        column,
        next: kept.ticks.start,
        last_ms: None,
        stop: None,
    }));
    let mut head = None::<Head>;
    let mut add = |values: Page, times: Page| {
        let pages = values.into_iter().zip(times);
        let runs = extents.iter_mut().zip(&columns).zip(pages).map(|((extent, it), page)| {
            let ((first, values), (_, times_ms)) = page;
            let ticks = first..first + values.len() as u64;
            if let Some(&last_ms) = times_ms.last() {
                (extent.next, extent.last_ms) = (ticks.end, Some(last_ms));
            }
            (
                *extent,
                Run {
                    values,
                    times_ms,
                    substitutes: substitutes(it.1, ticks),
                    commands: Vec::new(),
                },
            )
        });
        let volume = Volume::after(head.as_ref(), runs, Vec::new(), Default::default());
        head = volume.head();
        shelf.add_new(&volume).map(|()| volume.name())
    };
    let empty = vec![Default::default(); columns.len()];
    let mut last = add(empty.clone(), empty)?;
    for (ticks, index) in &chapter.files {
        let name = format!("{:016x}.volume", index.checksum);
        let seats = roots.iter().flat_map(|root| ["a", "b", "c"].map(|it| root.join(DIR).join(it)));
        let copies = Vec::from_iter(seats.filter_map(|dir| std::fs::read(dir.join(&name)).ok()));
        let part = |Extent { offset, length, checksum }| {
            let parts = copies.iter().filter_map(|file| file.get(offset..)?.get(..length));
            parts.into_iter().find(|bytes| xxh3_64(bytes) == checksum)
        };
        let lost = || Error::Damaged {
            path: [DIR, "*", &name].iter().collect(),
            cause: format!("it has ticks {ticks:?}, and no copy of it is sound"),
        };
        let pages: Option<Vec<(Range<u64>, Extent, Extent)>> =
            part(*index).and_then(|it| postcard::from_bytes(it).ok());
        for (_, values, times) in pages.ok_or_else(lost)? {
            let [values, times] = [values, times].map(|it| part(it).and_then(page));
            last = add(values.ok_or_else(lost)?, times.ok_or_else(lost)?)?;
        }
    }
    Ok(last)
}

fn substitutes(kept: &OldKept, ticks: Range<u64>) -> Vec<u64> {
    let spans = &kept.substitutes[kept.substitutes.partition_point(|it| it.end <= ticks.start)..];
    let spans = spans.iter().take_while(|it| it.start < ticks.end);
    spans.flat_map(|it| it.start.max(ticks.start)..it.end.min(ticks.end)).collect()
}
