//! From a date and time to a tick, by the times at which recorders stored the values.

use crate::timeline::{Side, Timeline, Track};
use crate::{Detail, Error};

/// Where a window begins or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Tick(u64),
    /// Unix milliseconds.
    Time(i64),
}

/// The first tick of `track` that was stored at this time or later, and whether the track was under way
/// then. If not, the time may be any other column's earlier or later tick.
fn find(timeline: &mut Timeline, track: &Track, wanted: u64) -> Result<(Found, bool), Error> {
    let mut end = 0;
    for piece in track.pieces.iter().filter(|piece| !piece.ticks.is_empty()) {
        let alone = [track.only(piece)];
        let mut time = |tick| {
            Ok::<_, Error>(timeline.read(&alone, tick..tick + 1, Detail::Times)?[0][0].times_ms[0])
        };
        let (mut low, mut high) = (piece.ticks.start, piece.ticks.end - 1);
        if time(high)? >= wanted {
            while low < high {
                let middle = low.midpoint(high);
                if time(middle)? >= wanted { high = middle } else { low = middle + 1 }
            }
            let is_sure = low > piece.ticks.start || low == end || time(low)? == wanted;
            if !is_sure && track.is_pruned && low == track.first() {
                return Err(Error::TimeGone { name: track.column.name.clone(), first: low });
            }
            return Ok((Found { tick: low, is_ahead: false }, is_sure));
        }
        end = piece.ticks.end;
    }
    let has_none_left = track.is_pruned && track.first() == track.end();
    Ok((Found { tick: track.end(), is_ahead: true }, track.goes_on() && !has_none_left))
}

/// By the clock of the first of `columns` that was under way then, or else the first tick that any has
/// after that time, or else the end of the longest.
fn tick_at(
    timeline: &mut Timeline,
    columns: &[(Side, trace::Column)],
    ms: u64,
) -> Result<Option<Found>, Error> {
    let (mut nearest, mut gone) = (Vec::new(), None);
    for (side, column) in columns {
        let track = timeline.tracks(*side, std::slice::from_ref(column))?.remove(0);
        match find(timeline, &track, ms)? {
            (found, true) => return Ok(Some(found)),
            (_, false) if track.is_pruned && track.pieces.iter().all(|it| it.ticks.is_empty()) => {
                gone = Some(Error::TimeGone { name: column.name.clone(), first: track.first() });
            }
            (found, false) => nearest.push(found),
        }
    }
    let later = nearest.iter().filter(|it| !it.is_ahead).min_by_key(|it| it.tick);
    let found = later.or(nearest.iter().max_by_key(|it| it.tick));
    found.copied().map(Ok).or(gone.map(Err)).transpose()
}

/// The ticks of some moments, by the columns that `patterns` name, or else by the streams.
pub fn ticks<const N: usize>(
    cluster: &deploy::Cluster,
    patterns: &[String],
    moments: [Option<Moment>; N],
) -> Result<[Option<Found>; N], Error> {
    let mut timeline = Timeline::new(cluster);
    let clocks = std::cell::LazyCell::new(|| {
        let of =
            |side| Timeline::new(cluster).columns(side).into_iter().map(move |it| (side, it.1));
        let all = Vec::from_iter(of(Side::Streams).chain(of(Side::Inputs)));
        let named =
            patterns.iter().flat_map(|it| all.iter().filter(|one| trace::matches(it, &one.1.name)));
        let named = Vec::from_iter(named.cloned());
        // A variable that is neither was under way whenever any stream was.
        let is_all_named = |it: &String| named.iter().any(|one| trace::matches(it, &one.1.name));
        let others = patterns.is_empty() || !patterns.iter().all(is_all_named);
        named.iter().chain(all.iter().filter(|_| others)).cloned().collect::<Vec<_>>()
    });
    let mut found = [None; N];
    for (found, moment) in found.iter_mut().zip(moments) {
        *found = match moment {
            None => None,
            Some(Moment::Tick(tick)) => Some(Found { tick, is_ahead: false }),
            Some(Moment::Time(ms)) => tick_at(&mut timeline, &clocks, ms.max(0) as u64)?,
        };
    }
    Ok(found)
}

#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub tick: u64,
    /// Whether it is only the next to be saved, for a time after the last.
    pub is_ahead: bool,
}
