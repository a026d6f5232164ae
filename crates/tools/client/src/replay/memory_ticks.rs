//! The ticks at which each memory runs under an edition's model, if regions have changed at different ticks.

use crate::Error;
use deploy::past::Edition;
use lustre::Model;
use reference::Checkpoint;
use reference::regions::Regions;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

/// It is empty if all regions have the same.
pub fn ticks_of_memories(
    editions: &[Edition],
    number: usize,
    model: &Model,
) -> Result<Vec<Range<u64>>, Error> {
    read(editions, number, model).map(|it| it.0)
}

/// Also says whether some memory has no one tick of a change.
pub(super) fn read(
    editions: &[Edition],
    number: usize,
    model: &Model,
) -> Result<(Vec<Range<u64>>, bool), Error> {
    let (own, next) = (&editions[number], editions.get(number + 1));
    let mut is_torn = false;
    let mut read = |change: Option<(&Edition, &Vec<u8>)>| {
        let Some((edition, bytes)) = change else { return Ok(Vec::new()) };
        let state = Checkpoint::from_bytes(bytes, model);
        let state = state.map_err(|cause| Error::FirstState { tick: own.from, cause })?;
        let stored = Vec::from_iter(state.memories.into_iter().map(Result::ok));
        Ok::<_, Error>(complete(&stored, (edition, model), &mut is_torn))
    };
    let firsts = read(own.first_ticks().map(|it| (own, &it.memories)))?;
    let ends = read(next.and_then(|next| Some((next, &next.first_ticks()?.old_memories))))?;
    let ticks = |it| firsts.get(it).map_or(0, |&it| it)..ends.get(it).map_or(u64::MAX, |&it| it);
    Ok(((0..firsts.len().max(ends.len())).map(ticks).collect(), is_torn))
}

/// A release that did not read some property has stored no tick for its memories. They take that of their region.
fn complete(
    stored: &[Option<u64>],
    (change, model): (&Edition, &Model),
    is_torn: &mut bool,
) -> Vec<u64> {
    if let Some(all) = stored.iter().copied().collect() {
        return all;
    }
    let Regions { columns, memories, .. } = Regions::of(model);
    let names = model.inputs().into_iter().chain(model.outputs());
    let of_columns = columns.iter().zip(names.map(|it| Some(change.first_tick_of(&it.name))));
    let mut known = HashMap::<_, BTreeSet<_>>::new();
    for (region, tick) in of_columns.chain(memories.iter().zip(stored.iter().copied())) {
        known.entry(region).or_default().extend(tick);
    }
    let tick = |(region, stored): (_, &Option<u64>)| {
        stored.unwrap_or_else(|| {
            *is_torn |= known[region].len() > 1;
            known[region].last().copied().unwrap_or(change.from)
        })
    };
    memories.iter().zip(stored).map(tick).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use deploy::past::{FirstState, FirstTicks};

    #[test]
    fn a_memory_that_has_no_stored_tick_takes_that_of_its_region() {
        let ticks = |property: &str| {
            let text = format!(
                "node m(x, y: int) returns (o, p: int); let o = x + (0 -> pre o); p = y;
                 --%PROPERTY true -> {property};\ntel"
            );
            let model = lustre::load_text("m.lus", &text, None).unwrap();
            let memories = Checkpoint::of(vec![Ok(70); 2], &model, &[]).to_bytes(&model);
            let columns = [("x".into(), 70), ("o".into(), 70)].into();
            let ticks = FirstTicks { columns, old_memories: memories.clone(), memories };
            let state = FirstState::ByRegion(Vec::new(), ticks);
            let dialect = Default::default();
            let text = deploy::ModelText { main: String::new(), files: Vec::new(), dialect };
            let edition = Edition { from: 20, model: text, state, time_ms: 0 };
            let (ticks, is_torn) = read(&[edition], 0, &model.with_properties()).unwrap();
            (Vec::from_iter(ticks.iter().map(|it| it.start)), is_torn)
        };
        assert_eq!(ticks("pre o = o - x"), (vec![70; 4], false));
        assert_eq!(ticks("pre p <> p"), (vec![70, 70, 20, 20], false));
        assert!(ticks("pre p <> o").1);
    }
}
