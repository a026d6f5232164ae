//! Any variable of the model, worked out from the committed inputs.

use super::{Format, Options, Sheet};
use crate::columns::{merge, select_merged};
use crate::replay::Replay;
use crate::timeline::{Side, Timeline, Track};
use crate::{Error, rows};
use deploy::Cluster;
use std::collections::HashMap;
use std::io::Write;
use trace::Column;

/// A cell is empty where its value is undefined, needs an input that is not committed, or is not in
/// the model of that tick. With no names, it gives the main node's variables.
pub fn replay(cluster: &Cluster, options: &Options, out: impl Write) -> Result<(), Error> {
    // Once rows are out, it cannot begin again on the next plan.
    let (editions, mut timeline) =
        (cluster.editions()?, Timeline::frozen(cluster, options.to.unwrap_or(u64::MAX))?);
    let floor = timeline.floor();
    let from = options.from.unwrap_or(floor);
    let last = options.to.and_then(|to| to.checked_sub(1)).filter(|_| options.from.is_none());
    if let Some(wanted) = last.into_iter().chain([from]).find(|&it| it < floor) {
        return Err(Error::Dropped { wanted, floor });
    }
    let first = editions.iter().rposition(|it| it.from <= from).unwrap_or(0);
    let count =
        editions[first + 1..].iter().take_while(|it| options.to.is_none_or(|to| it.from < to));
    let numbers = first..first + 1 + count.count();
    let models = editions[numbers.clone()].iter().map(|it| it.model.load());
    let models = models.collect::<Result<Vec<_>, _>>()?;
    let variables = Vec::from_iter(models.iter().map(|model| model.variables()));

    let end = |number: usize| editions.get(number + 1).map_or(u64::MAX, |next| next.from);
    let all = numbers.clone().zip(&variables).rev();
    let all = all.flat_map(|(number, variables)| variables.iter().map(move |it| (it, end(number))));
    let all = merge(all.filter(|it| !options.columns.is_empty() || !it.0.name.contains('/')));
    let (names, heads): (Vec<_>, Vec<_>) =
        select_merged("variable", &all, &options.columns)?.into_iter().unzip();
    let titles = names.into_iter().zip(&heads).map(|(name, it)| Column { name, ..it.clone() });

    let mut sheet = Sheet::new(out, &Vec::from_iter(titles), from, options.format == Format::Vcd)?;
    for ((number, model), variables) in numbers.zip(models).zip(&variables) {
        let places: HashMap<_, _> = variables.iter().map(|it| &it.name).zip(0..).collect();
        let place = |head: &Column| {
            places.get(&head.name).filter(|&&it: &&usize| variables[it].kind.fits(&head.kind))
        };
        let places = Vec::from_iter(heads.iter().map(|head| place(head).copied()));
        let shown = Vec::from_iter(places.iter().flatten().copied());

        let streams = timeline.tracks(Side::Streams, &model.outputs())?;
        let inputs = timeline.tracks(Side::Inputs, &model.inputs())?;
        let wanted = end(number).min(options.to.unwrap_or(u64::MAX));
        timeline.require_certain(inputs.iter().chain(&streams), wanted)?;
        let saved = inputs.iter().chain(&streams).map(Track::end).max().unwrap_or(0);
        let end = if number + 1 < editions.len() { end(number) } else { saved };
        let (from, to) = (from.max(editions[number].from), end.min(options.to.unwrap_or(u64::MAX)));
        if from >= to {
            continue;
        }
        let mut replay =
            Replay::showing(&mut timeline, &editions, (number, model), Some(&shown), from)?;
        replay.require(&inputs)?;
        rows::for_each::<Error>(&mut timeline, &inputs, replay.tick()..to, false, |row| {
            let mut values = replay.step(row.values).outputs.iter();
            let cell = |(place, head): (&Option<usize>, &Column)| {
                let kind = &variables[(*place)?].kind;
                Some(kind.widen(values.next()?.ok()?, &head.kind))
            };
            if row.tick >= from {
                sheet.write_row(places.iter().zip(&heads).map(cell))?;
            }
            Ok(())
        })?;
    }
    Ok(sheet.finish()?)
}
