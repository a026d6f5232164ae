//! Saved outputs or committed inputs, as a trace or a waveform.
//!
//! An export holds what was committed when it began, however long it takes.

mod tenure;
mod variables;
mod waveform;

pub use variables::replay;

use crate::columns::select_merged;
use crate::timeline::{Side, Timeline, Track};
use crate::{Error, rows};
use deploy::Cluster;
use std::io::{self, Write};
use trace::{Kind, TraceWriter};
use waveform::Waveform;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    #[default]
    Csv,
    /// After each column `x` comes `x@ms`: when a recorder stored the value, in Unix milliseconds.
    CsvWithTimes,
    Vcd,
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Whether to export inputs rather than outputs.
    pub inputs: bool,
    /// Names or patterns; none means every column.
    pub columns: Vec<String>,
    /// The first tick; by default the oldest that is kept.
    pub from: Option<u64>,
    /// The tick after the last.
    pub to: Option<u64>,
    pub format: Format,
}

pub fn export(cluster: &Cluster, options: &Options, out: impl Write) -> Result<(), Error> {
    write(cluster, options, false, out)
}

/// After each input `x` comes `x@substitute`: whether its safe value stood in for a reading.
pub fn export_with_substitutes(
    cluster: &Cluster,
    options: &Options,
    out: impl Write,
) -> Result<(), Error> {
    write(cluster, options, true, out)
}

fn write(
    cluster: &Cluster,
    options: &Options,
    has_marks: bool,
    out: impl Write,
) -> Result<(), Error> {
    let mut timeline = Timeline::new(cluster);
    timeline.archive.wanted_below = options.to.unwrap_or(0);
    let (side, what) =
        if options.inputs { (Side::Inputs, "input") } else { (Side::Streams, "output stream") };
    let chosen = select_merged(what, &timeline.columns(side), &options.columns)?;
    let head = |(name, column): (String, trace::Column)| {
        (trace::Column { name, kind: column.kind.clone() }, column)
    };
    let (heads, columns): (Vec<_>, Vec<_>) = chosen.into_iter().map(head).unzip();

    let mut tracks = timeline.tracks(side, &columns)?;
    // It begins where no column has lost a tick, since an empty cell says that none was saved.
    let oldest = tracks.iter().map(Track::first).min().unwrap_or(0).max(timeline.floor());
    let oldest = tracks.iter().filter(|it| it.is_pruned).map(Track::first).fold(oldest, u64::max);
    let from = options.from.unwrap_or(oldest);
    let last = options.to.and_then(|to| to.checked_sub(1)).filter(|_| options.from.is_none());
    tracks.iter().try_for_each(|track| track.require(last.map_or(from, |last| last.min(from))))?;
    timeline.confirm(tracks.iter_mut(), options.to.unwrap_or(u64::MAX))?;
    // A model without inputs still has an input trace: one row for each tick, to drive the reference.
    let longest = if columns.is_empty() {
        timeline.present(Side::Streams)?.iter().map(Track::end).max()
    } else {
        tracks.iter().map(Track::end).max()
    };
    let ticks = from..longest.unwrap_or(0).min(options.to.unwrap_or(u64::MAX));
    tracks.iter_mut().for_each(Track::leave_other_types);

    let has_times = options.format == Format::CsvWithTimes;
    let heads = heads.iter().flat_map(|head| {
        let beside = |what, kind| trace::Column { name: format!("{}@{what}", head.name), kind };
        let time = has_times.then(|| beside("ms", Kind::INT));
        [Some(head.clone()), time, has_marks.then(|| beside("substitute", Kind::Bool))]
    });
    let mut sheet =
        Sheet::new(out, &Vec::from_iter(heads.flatten()), from, options.format == Format::Vcd)?;
    let has_details = has_times || has_marks;
    rows::for_each::<Error>(&mut timeline, &tracks, ticks, has_details, |row| {
        if !has_details {
            return Ok(sheet.write_row(row.values.iter().copied())?);
        }
        let details = row.values.iter().zip(row.times_ms).zip(row.substitutes);
        let cells = details.flat_map(|((&value, &time), mark)| {
            let mark = value.map(|_| mark.unwrap_or(0));
            [Some(value), has_times.then_some(time), has_marks.then_some(mark)]
        });
        Ok(sheet.write_row(cells.flatten())?)
    })?;
    Ok(sheet.finish()?)
}

enum Sheet<W: Write> {
    Trace(TraceWriter<W>),
    Waveform(Waveform<W>),
}

impl<W: Write> Sheet<W> {
    fn new(out: W, heads: &[trace::Column], from: u64, is_waveform: bool) -> io::Result<Self> {
        Ok(match is_waveform {
            true => Self::Waveform(Waveform::new(out, heads, from)?),
            false => Self::Trace(TraceWriter::new(out, heads)?.starting_at(from)),
        })
    }

    fn write_row(&mut self, cells: impl Iterator<Item = Option<u64>>) -> io::Result<()> {
        match self {
            Self::Trace(trace) => trace.write_row(cells),
            Self::Waveform(waveform) => waveform.write_row(cells),
        }
    }

    fn finish(self) -> io::Result<()> {
        match self {
            Self::Trace(trace) => trace.finish(),
            Self::Waveform(waveform) => waveform.finish(),
        }
    }
}
