//! From a date and time to a tick, by the times at which recorders stored the values.

use crate::timeline::{Side, Timeline, Track};
use crate::{Detail, Error};
use deploy::events::STALL_MS;

/// Where a window begins or ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Tick(u64),
    /// Unix milliseconds.
    Time(i64),
}

/// Where a time falls in one column.
#[derive(Clone, Copy)]
struct Place {
    side: Side,
    /// The first tick that was stored at that time or later.
    found: Found,
    /// For how long the column saved nothing around that time. None if it had not begun, or had ended. The time may
    /// then be any other column's earlier or later tick.
    rest_ms: Option<u64>,
    /// Whether it had saved a tick by then, or was just about to.
    has_begun: bool,
    is_gone: bool,
}

/// A track's value with this number, counted over all its pieces, as a track of its own.
fn nth(track: &Track, mut number: u64) -> Track {
    for piece in &track.pieces {
        let tick = piece.ticks.start + number;
        if tick < piece.ticks.end {
            let mut alone = track.only(piece);
            alone.pieces[0].ticks = tick..tick + 1;
            return alone;
        }
        number -= piece.ticks.end.saturating_sub(piece.ticks.start);
    }
    unreachable!("it has so many values")
}

/// It bisects all tracks together, so that a thousand take as many requests as one.
fn find(
    timeline: &mut Timeline,
    (side, tracks): (Side, &[Track]),
    wanted: u64,
) -> Result<Vec<Place>, Error> {
    let count = |it: &Track| it.pieces.iter().map(|it| it.ticks.clone().count() as u64).sum();
    // For each: the values that are still open, and the tick and time on either side of those.
    let mut all = Vec::from_iter(tracks.iter().map(|it| (it, 0..count(it), None, None)));
    loop {
        let open = Vec::from_iter(all.iter_mut().filter(|it| !it.1.is_empty()));
        if open.is_empty() {
            break;
        }
        let middle = |open: &std::ops::Range<u64>| open.start.midpoint(open.end);
        let probes = Vec::from_iter(open.iter().map(|it| nth(it.0, middle(&it.1))));
        let answers = timeline.read(&probes, 0..u64::MAX, Detail::Times)?;
        for ((_, open, before, after), series) in open.into_iter().zip(answers) {
            match (series[0].first, series[0].times_ms[0]) {
                probe if probe.1 >= wanted => (open.end, *after) = (middle(open), Some(probe)),
                probe => (open.start, *before) = (middle(open) + 1, Some(probe)),
            }
        }
    }
    Ok(Vec::from_iter(all.into_iter().map(|(track, _, before, after)| {
        let rest_ms = match (before, after) {
            (Some((last, since)), Some((next, until))) if last + 1 == next => Some(until - since),
            (_, Some((tick, until))) => (tick == 0 || until == wanted).then(|| until - wanted),
            (Some((_, since)), None) => track.goes_on().then(|| wanted - since),
            (None, None) => (track.goes_on() && !track.is_pruned).then_some(wanted),
        };
        let found = Found { tick: after.map_or(track.end(), |it| it.0), is_ahead: after.is_none() };
        let has_begun = before.is_some() || after.is_some_and(|it| it.1 - wanted < STALL_MS);
        let is_gone = rest_ms.is_none() && before.is_none() && track.is_pruned;
        Place { side, found, rest_ms, has_begun, is_gone }
    })))
}

/// The first column that was moving at a window's beginning or end, or else that stood still for about the shortest time.
///
/// A rest with a tick on one side only has no known length, however near that tick is. So such a stream yields to any with
/// ticks on both sides, or at least on the window's side, and so does such an input among the inputs.
fn under_way(places: &[Place], is_end: bool) -> Option<(usize, &Place)> {
    let sides = |it: &Place| match is_end {
        true => (it.has_begun, !it.found.is_ahead),
        false => (!it.found.is_ahead, it.has_begun),
    };
    let needs_later = !is_end && places.iter().any(|it| !it.found.is_ahead);
    let counts = |it: &Place| it.rest_ms.is_some() && !(needs_later && it.found.is_ahead);
    let [streams, inputs] = [Side::Streams, Side::Inputs]
        .map(|side| places.iter().filter(|it| it.side == side && counts(it)).map(sides).max());
    let best = |it: &Place| if it.side == Side::Streams { streams } else { inputs };
    let fit = places.iter().enumerate().filter(|(_, it)| counts(it) && Some(sides(it)) == best(it));
    let limit = fit.clone().filter_map(|it| it.1.rest_ms).min().map(|it| it + STALL_MS);
    fit.filter(|it| it.1.rest_ms < limit).min_by_key(|it| it.1.found.is_ahead)
}

/// The column by whose clock a time counts. If none was [`under_way`], it is the one with the first tick after that time, or
/// else the longest.
fn clock(tracks: &[Track], places: &[Place], is_end: bool) -> Result<usize, Error> {
    let (all, under_way) = (|| places.iter().enumerate(), under_way(places, is_end));
    // One whose ticks of that time are gone may have been the first that was moving.
    let resumed = under_way.filter(|it| !it.1.found.is_ahead);
    let mut earlier = all().take(resumed.map_or(places.len(), |it| it.0));
    if let Some((at, _)) =
        earlier.find(|(_, it)| it.is_gone && (under_way.is_none() || !it.found.is_ahead))
    {
        let (name, first) = (tracks[at].column.name.clone(), tracks[at].first());
        return Err(Error::TimeGone { name, first });
    }
    let later = all().filter(|it| !it.1.found.is_ahead).min_by_key(|it| it.1.found.tick);
    let longest = all().max_by_key(|it| it.1.found.tick);
    Ok(under_way.or(later).or(longest).expect("there is a column").0)
}

/// The ticks of a window's two times. If they count by different columns, the window has its ticks in both.
fn window(
    timeline: &mut Timeline,
    columns: &[(Side, trace::Column)],
    times: [Option<u64>; 2],
) -> Result<[Option<Found>; 2], Error> {
    let (mut tracks, mut ends) = (Vec::new(), times.map(|it| Some((it?, Vec::<Place>::new()))));
    let Some((first, others)) = columns.split_at_checked(1) else { return Ok([None; 2]) };
    for side in [first].into_iter().chain(others.chunk_by(|a, b| a.0 == b.0)) {
        let more =
            timeline.tracks(side[0].0, &Vec::from_iter(side.iter().map(|it| it.1.clone())))?;
        for (time, places) in ends.iter_mut().flatten() {
            places.extend(find(timeline, (side[0].0, &more), *time)?);
        }
        tracks.extend(more);
        let moves = |it: &Place| !it.found.is_ahead && it.rest_ms.is_some_and(|it| it < STALL_MS);
        if ends.iter().flatten().all(|it| it.1.iter().any(moves)) {
            break;
        }
    }
    let given = ends.iter().enumerate().filter_map(|(end, it)| Some((end, &it.as_ref()?.1)));
    let clocks = given.clone().map(|(end, places)| clock(&tracks, places, end == 1));
    let (clocks, mut found) = (clocks.collect::<Result<Vec<_>, _>>()?, [None; 2]);
    for ((end, places), &own) in given.zip(&clocks) {
        let both = clocks.iter().filter(|&&it| it == own || places[it].rest_ms.is_some());
        let both = both.map(|&it| places[it].found);
        found[end] =
            if end == 0 { both.min_by_key(|it| it.tick) } else { both.max_by_key(|it| it.tick) };
        let is_ahead = places.iter().all(|it| it.found.is_ahead);
        found[end].iter_mut().for_each(|it| it.is_ahead = is_ahead);
    }
    Ok(found)
}

/// The ticks of a window's beginning and end, by the columns that `patterns` name, or else by the streams.
pub fn ticks(
    cluster: &deploy::Cluster,
    patterns: &[String],
    moments: [Option<Moment>; 2],
) -> Result<[Option<Found>; 2], Error> {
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
    let times =
        moments.map(|it| if let Moment::Time(ms) = it? { Some(ms.max(0) as u64) } else { None });
    let mut found =
        if times == [None; 2] { [None; 2] } else { window(&mut timeline, &clocks, times)? };
    for (found, moment) in found.iter_mut().zip(moments) {
        if let Some(Moment::Tick(tick)) = moment {
            *found = Some(Found { tick, is_ahead: false });
        }
    }
    Ok(found)
}

#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub tick: u64,
    /// Whether it is only the next to be saved, for a time after every column's last.
    pub is_ahead: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESUMED: Place = Place {
        side: Side::Streams,
        found: Found { tick: 200, is_ahead: false },
        rest_ms: Some(60 * STALL_MS),
        has_begun: true,
        is_gone: false,
    };
    const SHORT: Place = Place { rest_ms: Some(2 * STALL_MS), ..RESUMED };
    const DEAD: Place = Place { found: Found { tick: 200, is_ahead: true }, ..SHORT };
    const LATE: Place =
        Place { found: Found { tick: 0, is_ahead: false }, has_begun: false, ..SHORT };

    /// For a window's beginning, and for its end.
    fn clocks(places: &[Place]) -> [usize; 2] {
        [false, true].map(|is_end| under_way(places, is_end).unwrap().0)
    }

    #[test]
    fn a_rest_without_a_beginning_or_an_end_is_not_the_shortest() {
        assert_eq!(clocks(&[RESUMED, SHORT]), [1, 1]);
        assert_eq!(clocks(&[DEAD, LATE, RESUMED]), [2, 2]);
        assert_eq!(clocks(&[DEAD, LATE]), [1, 0]);
        assert_eq!(clocks(&[DEAD]), [0, 0]);
    }

    #[test]
    fn an_input_that_waited_for_a_late_stream_does_not_hide_that_streams_first_ticks() {
        assert_eq!(clocks(&[LATE, Place { side: Side::Inputs, ..RESUMED }]), [0, 0]);
    }
}
