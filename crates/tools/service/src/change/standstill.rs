//! Which columns stand still, and whether a change can do without them.

use crate::Error;
use crate::ends::Ends;
use client::timeline::{Timeline, Track};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(5);

/// Fails if a column stands still for this long. Leaves `ends` at the last look.
pub(super) fn await_movement(
    timeline: &mut Timeline,
    ends: &mut Ends,
    limit: Duration,
) -> Result<(), Error> {
    ends.refresh(timeline)?;
    let (began, firsts) = (Instant::now(), Vec::from_iter(ends.awaited().map(Track::end)));
    let last_tick = timeline.cluster.settings.tick_limit.unwrap_or(u64::MAX);
    loop {
        let is_still = |(it, first): &(&Track, &u64)| {
            it.stop().is_none() && it.end() == **first && it.end() < last_tick
        };
        match ends.awaited().zip(&firsts).filter(is_still).min_by_key(|it| it.1) {
            None => return Ok(()),
            Some((track, &tick)) if began.elapsed() >= limit => {
                return Err(Error::Stalled { name: track.column.name.clone(), tick });
            }
            Some(_) => std::thread::sleep(POLL),
        }
        ends.refresh(timeline)?;
    }
}

/// The field inputs with no safe value that have no reading for this long, each with its end.
pub(super) fn find_idle(
    timeline: &mut Timeline,
    limit: Duration,
) -> Result<BTreeMap<usize, u64>, Error> {
    let settings = &timeline.cluster.settings;
    let (field, last_tick) = (&settings.field, settings.tick_limit.unwrap_or(u64::MAX));
    let mut ends = Ends::ask(timeline)?;
    let may_idle =
        |it: &Track| field.is_field(&it.column.name) && field.safe_value(&it.column).is_none();
    let idle = ends.inputs.iter().enumerate().filter(|it| may_idle(it.1));
    let mut idle = BTreeMap::from_iter(idle.map(|(input, it)| (input, it.end())));
    keep_still(timeline, &mut ends, &mut idle, limit)?;
    if idle.is_empty() {
        return Ok(idle);
    }
    // They may only be waiting with the others, unless all of those move.
    let mut others = ends.without(idle.clone());
    match await_movement(timeline, &mut others, limit) {
        Err(Error::Stalled { .. }) => idle.clear(),
        outcome => outcome?,
    }
    let least = others.least();
    let is_moving = others.last().is_some() && least < last_tick;
    idle.retain(|_, end| *end < if is_moving { last_tick } else { least });
    // One that is ahead of them may have been about to follow.
    if idle.values().any(|&end| end >= least) {
        keep_still(timeline, &mut others.without(BTreeMap::new()), &mut idle, limit)?;
    }
    Ok(idle)
}

/// Keeps the inputs that stay at their ends for this long.
fn keep_still(
    timeline: &mut Timeline,
    ends: &mut Ends,
    idle: &mut BTreeMap<usize, u64>,
    limit: Duration,
) -> Result<(), Error> {
    let began = Instant::now();
    while !idle.is_empty() && began.elapsed() < limit {
        std::thread::sleep(POLL);
        ends.refresh(timeline)?;
        idle.retain(|&input, end| ends.inputs[input].end() == *end);
    }
    Ok(())
}
