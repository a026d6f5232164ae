//! The wrong values that the floor must not pass, whatever plan saved them.
//!
//! A plan's checkpoints have what its checkers had found by then. Its last ticks are in none, so those are
//! compared again before they are dropped.

use crate::Error;
use crate::ends::wrong;
use client::replay::Replay;
use client::rows;
use client::timeline::{Side, Timeline};
use deploy::events::{Finding, Flaw};
use deploy::past::Chapter;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

#[derive(Default)]
pub struct Evidence {
    /// By chapter, for those that it has looked at.
    found: BTreeMap<usize, Vec<Finding>>,
    /// What held the floor back when it was last asked.
    pub in_the_way: Vec<Finding>,
}

impl Evidence {
    /// The first tick below `to` that may have a wrong value which has not been pruned, or else `to`.
    /// `present` has the findings of the present plan.
    pub fn first(
        &mut self,
        timeline: &mut Timeline,
        to: u64,
        present: &[Finding],
    ) -> Result<u64, Error> {
        let (floor, mut start) = (timeline.ask_floor()?, 0);
        let past = &timeline.cluster.past;
        for (number, chapter) in past.chapters.iter().enumerate() {
            // An earlier release's chapter has none, and was compared whole by its upgrade.
            let Some((end, _)) = chapter.closing else { continue };
            // Regions that were ahead at a change of model have later ticks in it.
            let next = past.editions.get(chapter.edition + 1).filter(|it| it.from == end);
            let last = next.map_or(end, |it| it.whole_from());
            if let Entry::Vacant(place) = self.found.entry(number)
                && start < to
                && floor.max(start) < last
            {
                place.insert(search(timeline, chapter, floor.max(end.saturating_sub(1))..last)?);
            }
            start = end;
        }
        let all = self.found.values().flatten().chain(present);
        let near = all.filter(|it| it.first_tick < to && it.last_tick >= floor);
        let near = Vec::from_iter(near.filter_map(|it| match &it.flaw {
            Flaw::WrongValue { stream } => Some((stream, it)),
            _ => None,
        }));
        let columns = timeline.columns(Side::Streams).into_iter().map(|it| it.1);
        let columns = columns.filter(|column| near.iter().any(|it| *it.0 == column.name));
        let tracks = timeline.tracks(Side::Streams, &Vec::from_iter(columns))?;
        let kept = Vec::from_iter(near.into_iter().filter_map(|(stream, finding)| {
            let track = tracks.iter().find(|it| it.column.name == *stream)?;
            let first = finding.first_tick.max(track.first());
            (first <= finding.last_tick).then_some((first, finding))
        }));
        self.in_the_way = kept.iter().map(|it| it.1.clone()).collect();
        Ok(kept.iter().map(|it| it.0).fold(to, u64::min))
    }
}

/// What is wrong in a chapter below the end of `ticks`. It goes on from the last checkpoint before them.
fn search(
    timeline: &mut Timeline,
    chapter: &Chapter,
    ticks: Range<u64>,
) -> Result<Vec<Finding>, Error> {
    let editions = &timeline.cluster.past.editions;
    let mut replay = Replay::at(timeline, editions, chapter.edition, ticks.start)?;
    let mut findings = std::mem::take(&mut replay.earlier_findings);
    let (inputs, streams) = (replay.inputs(timeline)?, replay.model.outputs());
    let mut tracks = [&inputs[..], &timeline.tracks(Side::Streams, &streams)?].concat();
    timeline.confine(&mut tracks, chapter.edition);
    let mut spans = BTreeMap::new();
    rows::for_each::<Error>(timeline, &tracks, replay.tick()..ticks.end, false, |row| {
        let (latched, saved) = row.values.split_at(inputs.len());
        for stream in wrong(saved, &replay.step(latched)) {
            spans.entry(stream).or_insert((row.tick, row.tick)).1 = row.tick;
        }
        Ok(())
    })?;
    findings.extend(spans.into_iter().map(|(stream, (first_tick, last_tick))| {
        let flaw = Flaw::WrongValue { stream: streams[stream].name.clone() };
        Finding { flaw, first_tick, last_tick }
    }));
    Ok(findings)
}
