//! Whether ticks that a client has seen were made anew since, where too few are kept for their values to show it.
//!
//! If one tick is made anew, so are all that follow it. A tick that is kept then has a time of saving which is
//! later than the time at which the client saw it.

use crate::Error;
use crate::timeline::{Side, Timeline, Track};
use deploy::Cluster;
use deploy::events::unix_ms;
use std::collections::BTreeMap;

/// For clocks that differ a little. No disks are put back and started in less.
const SLACK_MS: u64 = 1_000;

/// The client had seen this tick of the stream by this time of its own calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sighting {
    pub stream: u32,
    pub tick: u64,
    pub by_ms: u64,
}

/// The first that was saved later than it was seen. `columns` has that of each.
pub fn find(
    cluster: &Cluster,
    columns: &[trace::Column],
    sightings: &[Sighting],
) -> Result<Option<Sighting>, Error> {
    let mut timeline = Timeline::new(cluster);
    let tracks = timeline.tracks(Side::Streams, columns)?;
    let saved = times(&mut timeline, &tracks, sightings.iter().map(|it| it.tick))?;
    let last = times(&mut timeline, &tracks, tracks.iter().map(|it| it.end().saturating_sub(1)))?;
    let now = unix_ms();
    let mut all = sightings.iter().zip(saved.into_iter().zip(last));
    Ok(all.find(|&(seen, times)| is_later(times, seen.by_ms, now)).map(|it| *it.0))
}

/// If the stream's `last` tick seems to be from the future, the recorders' calendar is that far ahead.
fn is_later((saved, last): (u64, u64), seen: u64, now: u64) -> bool {
    saved > seen.saturating_add(SLACK_MS + last.saturating_sub(now))
}

/// When each track's tick was saved, or 0 if it lacks that.
fn times(
    timeline: &mut Timeline,
    tracks: &[Track],
    ticks: impl Iterator<Item = u64>,
) -> Result<Vec<u64>, Error> {
    let mut wanted = BTreeMap::<u64, (Vec<usize>, Vec<Track>)>::new();
    for (at, (track, tick)) in tracks.iter().zip(ticks).enumerate() {
        if let Some(piece) = track.pieces.iter().find(|it| it.ticks.contains(&tick)) {
            wanted.entry(tick).or_default().extend([(at, track.only(piece))]);
        }
    }
    let mut all = vec![0; tracks.len()];
    for (tick, (places, tracks)) in wanted {
        for (at, series) in places.into_iter().zip(timeline.read(&tracks, tick..tick + 1, true)?) {
            all[at] = series.first().and_then(|it| it.times_ms.first().copied()).unwrap_or(0);
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorders_whose_calendar_is_an_hour_ahead_are_judged_like_others() {
        for ahead in [0, 3_600_000] {
            let is_anew = |saved| is_later((saved + ahead, 89_980 + ahead), 50_000, 90_000);
            assert!(!is_anew(50_000) && is_anew(52_000));
        }
    }
}
