//! A new model, tried on the inputs that a run has had. It only reads.

mod stretches;

use crate::change::partition::{Joins, Partition};
use crate::change::present::{Present, are_set};
use crate::ends::Ends;
use crate::{Error, Tell};
use carry::{Draft, Migration, Rehearsal, Rehearsed};
use client::replay::Replay;
use client::rows;
use client::timeline::Timeline;
use deploy::Cluster;
use lustre::Model;
use std::collections::BTreeMap;
use std::ops::Range;
use stretches::Stretches;

/// What a rehearsal has tried, and what came of it.
pub struct Tried {
    /// The ticks of each stream of the new model.
    pub ticks: BTreeMap<String, Range<u64>>,
    /// The inputs that the change would join to others far ahead, and whose last values stood for those ticks.
    pub shifted: Vec<String>,
    pub outcome: Rehearsed,
    pub draft: Draft,
}

/// Runs `model` as if it had taken over `count` ticks ago in each region. The ticks reach no further back than the
/// present model's, or than the floor. State with no confirmed row goes by the draft.
pub fn rehearse(
    cluster: &Cluster,
    (model, migration): (&Model, &Migration),
    count: u64,
    tell: Tell,
) -> Result<Tried, Error> {
    let (timeline, editions) = (&mut Timeline::new(cluster), cluster.editions()?);
    let (number, floor) = (cluster.edition().0, timeline.ask_floor()?);
    let (old_model, mut ends) =
        (editions[number].model.load().map_err(client::Error::from)?, Ends::ask(timeline)?);
    let models = [&old_model, model];
    let divide = |ends: &Ends, joins: Option<&Joins>| {
        Stretches::new((cluster, ends), (&old_model, Partition::new(models, joins)), count, floor)
    };
    // With no state to carry, the draft goes by the last one.
    let ticks = |it: &Stretches| match it.are_from_tick_0() {
        true => it.ticks(|it| it.end),
        false => it.ticks(|it| it.start),
    };
    let mut read = |ends: &Ends, stretches: &Stretches| {
        let present = Present::at((timeline, ends), ticks(stretches))?;
        Ok::<_, Error>((present.drafted(models, migration)?, present))
    };
    // Only the state shows what the proof and the rows join.
    let of_models = divide(&ends, None);
    ends = ends.without(of_models.idle.clone());
    let mut carried = read(&ends, &of_models)?;
    let joins = Joins { carry: &carried.0.0, old_plan: &[], planned: None, ties: &[] };
    let stretches = divide(&ends, Some(&joins));
    if ticks(&stretches) != ticks(&of_models) {
        carried = read(&ends, &stretches)?;
    }
    let ((carry, draft), present) = carried;

    let state = Some(&present.state).filter(|_| !stretches.are_from_tick_0());
    let mut old = Replay::new(old_model, None, 0, state.cloned())?;
    let (groups, scope) = (present.groups(), Some(stretches.scope(model)));
    let mut rehearsal = Rehearsal::of_regions(carry, state, (&groups, scope), &are_set(cluster))?;
    if rehearsal.lacks_history() {
        let mut earlier = Replay::with_properties_before(timeline, ticks(&stretches).first())?;
        let state = present.with_properties((timeline, &ends), &mut earlier)?;
        earlier.interpreter.confine([]);
        earlier.interpreter.restore(&state);
        rehearsal.inherit_history(&earlier.interpreter);
    }
    for_each_row((timeline, &ends), &stretches, |step, inputs| {
        tell("rehearsing", step, stretches.length());
        rehearsal.step(step, inputs, old.step(inputs).outputs);
    })?;
    Ok(Tried {
        ticks: stretches.columns().skip(model.inputs().len()).collect(),
        shifted: stretches.shifted().map(String::from).collect(),
        outcome: rehearsal.finish(),
        draft,
    })
}

/// Visits the first tick of each input's stretch, then the second, and so on.
fn for_each_row(
    (timeline, ends): (&mut Timeline, &Ends),
    stretches: &Stretches,
    mut visit: impl FnMut(u64, &[Option<u64>]),
) -> Result<(), Error> {
    let mut alike = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (input, ticks) in stretches.inputs.iter().enumerate() {
        let track = ends.inputs[input].since(ticks.start);
        alike.entry((ticks.start, ticks.end)).or_default().extend([(input, track)]);
    }
    let (width, length) = (ends.inputs.len(), stretches.length());
    let page = rows::page_ticks(width);
    for from in (0..length).step_by(page as usize) {
        let mut rows = vec![vec![None; width]; page.min(length - from) as usize];
        for (&(start, end), (inputs, tracks)) in &alike {
            let first = start + from;
            rows::for_each::<Error>(
                timeline,
                tracks,
                first..end.min(first + page),
                false,
                |row| {
                    let values = &mut rows[(row.tick - first) as usize];
                    inputs.iter().zip(row.values).for_each(|(&input, &bits)| values[input] = bits);
                    Ok(())
                },
            )?;
        }
        (from..).zip(&rows).for_each(|(step, row)| visit(step, row));
    }
    Ok(())
}
