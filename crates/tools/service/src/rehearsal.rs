//! A new model, tried on the inputs that a run has had. It only reads.

use crate::ends::Ends;
use crate::{Error, Tell};
use carry::{Carry, Draft, Migration, Rehearsal, Rehearsed};
use client::replay::Replay;
use client::rows;
use client::timeline::Timeline;
use deploy::{Cluster, InputMode};
use lustre::Model;
use std::ops::Range;

/// Runs `model` as if it had taken over `count` ticks ago, and gives the ticks that it ran. They reach no
/// further back than the present model's, or than the floor. State with no confirmed row goes by the draft.
pub fn rehearse(
    cluster: &Cluster,
    (model, migration): (&Model, &Migration),
    count: u64,
    tell: Tell,
) -> Result<(Range<u64>, Rehearsed, Draft), Error> {
    let (mut timeline, editions, (number, _)) =
        (Timeline::new(cluster), cluster.editions()?, cluster.edition());
    let (ends, first) = (Ends::ask(&mut timeline)?, editions[number].whole_from());
    // State is worked out from the old model's last tick, so a change follows at least one of those.
    let (end, earliest) = (ends.least_of_streams(), if first == 0 { 0 } else { first + 1 });
    let earliest = earliest.max(timeline.ask_floor()?);
    let ticks = end.saturating_sub(count).max(earliest).min(end)..end;

    let mut replay_to = |tick| {
        let mut replay = Replay::at(&mut timeline, &editions, number, tick)?;
        replay.advance(&mut timeline, tick)?;
        Ok::<_, Error>((replay.recent_state(&mut timeline)?, replay))
    };
    let (state, mut old) = replay_to(ticks.start)?;
    let at_end = (ticks.start == 0).then(|| replay_to(end)).transpose()?.map(|it| it.0);
    let (carry, draft) =
        Carry::drafted(&old.model, model, migration, at_end.as_ref().unwrap_or(&state))?;
    let mut rehearsal =
        Rehearsal::new(carry, at_end.is_none().then_some(&state), &are_set(cluster))?;
    if rehearsal.lacks_history() {
        let earlier = Replay::with_properties_before(&mut timeline, ticks.start)?;
        rehearsal.inherit_history(&earlier.interpreter);
    }
    rows::for_each::<Error>(&mut timeline, &ends.inputs, ticks.clone(), false, |row| {
        tell("rehearsing", row.tick, end);
        rehearsal.step(row.tick, row.values, old.step(row.values).outputs);
        Ok(())
    })?;
    Ok((ticks, rehearsal.finish(), draft))
}

/// Whether each input holds its value until it is `set` again.
pub(crate) fn are_set(cluster: &Cluster) -> Vec<bool> {
    let (settings, inputs) = (&cluster.settings, cluster.manifest.inputs.iter());
    let is_manual = settings.inputs == InputMode::Manual;
    inputs.map(|it| is_manual && !settings.field.is_field(&it.column.name)).collect()
}
