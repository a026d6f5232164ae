//! A new model, tried on the inputs that a run has had. It only reads.

use crate::ends::Ends;
use crate::{Error, Tell};
use carry::{Answers, Carry, Rehearsal, Rehearsed};
use client::replay::Replay;
use client::rows;
use client::timeline::Timeline;
use deploy::Cluster;
use lustre::Model;
use std::ops::Range;

/// Runs `model` as if it had taken over `count` ticks ago, and gives the ticks that it ran. They reach no
/// further back than the present model's, or than the floor.
pub fn rehearse(
    cluster: &Cluster,
    (model, answers): (&Model, &Answers),
    count: u64,
    tell: Tell,
) -> Result<(Range<u64>, Rehearsed), Error> {
    let (mut timeline, editions, (number, first)) =
        (Timeline::new(cluster), cluster.editions()?, cluster.edition());
    let ends = Ends::ask(&mut timeline)?;
    // State is worked out from the old model's last tick, so a change follows at least one of those.
    let (end, earliest) = (ends.least_of_streams(), if first == 0 { 0 } else { first + 1 });
    let earliest = earliest.max(timeline.ask_floor()?);
    let ticks = end.saturating_sub(count).max(earliest).min(end)..end;

    let mut replay_to = |tick| {
        let mut replay = Replay::at(&mut timeline, &editions, number, tick)?;
        replay.advance(&mut timeline, tick)?;
        Ok::<_, Error>((replay.checkpoint(&mut timeline)?, replay))
    };
    let (state, mut old) = replay_to(ticks.start)?;
    let mut rehearsal = if ticks.start == 0 {
        Rehearsal::new(Carry::new(&old.model, model, answers, &replay_to(end)?.0)?, None)?
    } else {
        Rehearsal::new(Carry::new(&old.model, model, answers, &state)?, Some(&state))?
    };
    rows::for_each::<Error>(&mut timeline, &ends.inputs, ticks.clone(), false, |row| {
        tell("rehearsing", row.tick, end);
        rehearsal.step(row.tick, row.values, old.step(row.values).outputs);
        Ok(())
    })?;
    Ok((ticks, rehearsal.finish()))
}
