//! Ends the columns of a history's last chapter sooner than its volumes do.

use crate::Error;
use client::Libraries;
use deploy::Cluster;
use deploy::past::{Chapter, Kept};
use std::sync::Arc;
use volumes::Column;

/// Cuts each input, and then each stream, for which `ends` has a tick.
///
/// The log has a pulse and its end in one entry, and a restore takes an input's last value for the one that it holds.
/// So an input that would end with a command keeps the tick after it, unless that tick is another command's.
pub(crate) fn cut(whole: &Cluster, mut ends: Vec<Option<u64>>) -> Result<Cluster, Error> {
    let (mut ended, libraries) = (whole.clone(), Libraries::new(whole));
    let chapter = last_chapter(&mut ended);
    for ((input, Kept { zone, ticks, .. }), end) in (0..).zip(&chapter.inputs).zip(&mut ends) {
        let Some(end) = end.as_mut().filter(|it| **it > 0 && ticks.contains(it)) else { continue };
        let chain = (*zone, chapter.heads[*zone as usize]);
        match libraries.after_command(chain, Column::Input(input), *end) {
            Ok(next) => *end += u64::from(next.is_some()),
            // The tick before is in no volume that has the first kept tick, and so was not in its entry.
            Err(volumes::Error::Lost(_) | volumes::Error::NoTick { .. })
                if *end <= ticks.start.max(whole.past.floor()) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let (inputs, streams) = ends.split_at(chapter.inputs.len());
    end_at(chapter, |column| match column {
        Column::Input(input) => inputs[input as usize],
        Column::Output(output) => streams[output as usize],
    });
    Ok(ended)
}

/// Cuts each column for which `end` gives a tick.
pub(crate) fn end_at(chapter: &mut Chapter, end: impl Fn(Column) -> Option<u64>) {
    let mut least = u64::MAX;
    for (column, Kept { ticks, stop, .. }) in columns(chapter) {
        if let Some(end) = end(column).filter(|&end| end < ticks.end) {
            (ticks.end, *stop, least) = (end.max(ticks.start), None, least.min(end));
        }
    }
    chapter.closing.take_if(|(tick, _)| *tick > least);
}

pub(crate) fn last_chapter(ended: &mut Cluster) -> &mut Chapter {
    Arc::make_mut(&mut ended.past).chapters.last_mut().expect("it has ended")
}

pub(crate) fn columns(chapter: &mut Chapter) -> impl Iterator<Item = (Column, &mut Kept)> {
    let inputs = (0..).map(Column::Input).zip(&mut chapter.inputs);
    inputs.chain((0..).map(Column::Output).zip(&mut chapter.streams))
}
