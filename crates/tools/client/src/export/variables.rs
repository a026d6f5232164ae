//! Any variable of the model, worked out from the committed inputs.

use super::tenure::{Cell, Tenure};
use super::{Format, Options, Sheet};
use crate::columns::{merge, select_merged};
use crate::replay::{Replay, ticks_of_memories};
use crate::timeline::{Side, Timeline, Track};
use crate::{Error, rows};
use deploy::Cluster;
use deploy::past::{Edition, sole_from};
use lustre::Model;
use reference::regions::label_variables;
use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use trace::{Column, Kind};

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
    let sole_from = sole_from(&editions);
    let first = sole_from.iter().rposition(|&it| it <= from).unwrap_or(0);
    let count =
        editions[first + 1..].iter().take_while(|it| options.to.is_none_or(|to| it.from < to));
    let numbers = first..first + 1 + count.count();
    let models = editions[numbers.clone()].iter().map(|it| it.model.load());
    let models = models.collect::<Result<Vec<_>, _>>()?;
    let variables = Vec::from_iter(models.iter().map(|model| model.variables()));

    let end = |number: usize| editions.get(number + 1).map_or(u64::MAX, Edition::whole_from);
    let all = numbers.clone().zip(&variables).rev();
    let all = all.flat_map(|(number, variables)| variables.iter().map(move |it| (it, end(number))));
    let all = merge(all.filter(|it| !options.columns.is_empty() || !it.0.name.contains('/')));
    let (names, heads): (Vec<_>, Vec<_>) =
        select_merged("variable", &all, &options.columns)?.into_iter().unzip();
    let titles = names.into_iter().zip(&heads).map(|(name, it)| Column { name, ..it.clone() });

    let mut sheet = Sheet::new(out, &Vec::from_iter(titles), from, options.format == Format::Vcd)?;
    let mut sources = Vec::<Source>::new();
    for ((number, model), variables) in numbers.zip(models).zip(&variables) {
        let places: HashMap<_, _> = variables.iter().map(|it| &it.name).zip(0..).collect();
        let place = |head: &Column| {
            places.get(&head.name).filter(|&&it: &&usize| variables[it].kind.fits(&head.kind))
        };
        let places = Vec::from_iter(heads.iter().map(|head| place(head).copied()));
        let shown = Vec::from_iter(places.iter().flatten().copied());

        let streams = timeline.tracks(Side::Streams, &model.outputs())?;
        let mut inputs = timeline.tracks(Side::Inputs, &model.inputs())?;
        let wanted = end(number).min(options.to.unwrap_or(u64::MAX));
        timeline.require_certain(inputs.iter().chain(&streams), wanted)?;
        let saved = inputs.iter().chain(&streams).map(Track::end).fold(sole_from[number], u64::max);
        let end = if number + 1 < editions.len() { end(number) } else { saved };
        let (from, to) = (from.max(editions[number].from), end.min(options.to.unwrap_or(u64::MAX)));
        if from >= to {
            continue;
        }
        let overlaps = cluster.past.overlaps(number);
        let ticks = overlaps.then(|| ticks_of_variables(&editions, number, &model)).transpose()?;
        let cell = |it: usize| {
            (variables[it].kind.clone(), ticks.as_ref().map_or((from..to).into(), |all| all[it]))
        };
        let cells = places.iter().map(|place| place.map(cell)).collect();
        let replay =
            Replay::showing(&mut timeline, &editions, (number, model), Some(&shown), from)?;
        timeline.confine(&mut inputs, number);
        replay.require(&inputs)?;
        let mut own = Source { replay, inputs, cells, end: to };

        // While some regions still run under earlier models, those give their cells a page at a time.
        let (mut tick, to) = (from, editions.get(number + 1).map_or(to, |next| to.min(next.from)));
        while tick < to {
            sources.retain(|it| tick < it.end);
            let page = if sources.is_empty() { 0 } else { rows::page_ticks(heads.len()) };
            let ticks = tick..if page == 0 { to } else { to.min(tick + page) };
            let mut earlier = vec![Cell::Absent; page as usize * heads.len()];
            let place = |at: u64| (at - tick) as usize * heads.len();
            for source in &mut sources {
                source.run(&mut timeline, ticks.clone(), &heads, |at, row| {
                    let cells = earlier[place(at)..].iter_mut().zip(row);
                    cells.for_each(|(cell, &own)| *cell = cell.merge(own));
                    Ok(())
                })?;
            }
            own.run(&mut timeline, ticks.clone(), &heads, |at, row| {
                let cell =
                    |(it, &own)| earlier.get::<usize>(it).map_or(own, |it| it.merge(own)).value();
                Ok(sheet.write_row((place(at)..).zip(row).map(cell))?)
            })?;
            tick = ticks.end;
        }
        sources.retain(|it| tick < it.end);
        sources.push(own);
    }
    Ok(sheet.finish()?)
}

/// One edition's part of a sheet.
struct Source {
    replay: Replay,
    inputs: Vec<Track>,
    /// For each column that its model has: its type there, and the ticks at which that model holds for it.
    cells: Vec<Option<(Kind, Tenure)>>,
    end: u64,
}

impl Source {
    fn run(
        &mut self,
        timeline: &mut Timeline,
        ticks: Range<u64>,
        heads: &[Column],
        mut visit: impl FnMut(u64, &[Cell]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (Self { replay, inputs, cells, end }, mut shown) = (self, Vec::new());
        rows::for_each(timeline, inputs, replay.tick()..ticks.end.min(*end), false, |row| {
            let mut values = replay.step(row.values).outputs.iter();
            if row.tick < ticks.start {
                return Ok(());
            }
            shown.clear();
            shown.extend(cells.iter().zip(heads).map(|(cell, head)| {
                let Some((kind, tenure)) = cell else { return Cell::Absent };
                let bits = values.next().and_then(|it| it.ok());
                tenure.cell(row.tick, bits.map(|it| kind.widen(it, &head.kind)))
            }));
            visit(row.tick, &shown)
        })
    }
}

/// For each variable of an edition's model, the ticks at which its region runs under that model.
fn ticks_of_variables(
    editions: &[Edition],
    number: usize,
    model: &Model,
) -> Result<Vec<Tenure>, Error> {
    let (own, next) = (&editions[number], editions.get(number + 1));
    let of_column =
        |name: &str| own.first_tick_of(name)..next.map_or(u64::MAX, |it| it.first_tick_of(name));
    let columns = model.inputs().into_iter().chain(model.outputs()).map(|it| of_column(&it.name));
    let memories = ticks_of_memories(editions, number, model)?.into_iter();
    let labels = (columns.map(Tenure::from), memories.map(Tenure::from));
    // A constant that nothing reads is of all regions alike.
    let latest = own.whole_from()..next.map_or(u64::MAX, Edition::whole_from);
    let of_all = Tenure::from(of_column("")).merge(latest.into());
    let tenures = label_variables(model, labels, Tenure::merge).into_iter();
    Ok(tenures.map(|it| it.unwrap_or(of_all)).collect())
}
