//! Ends each region of a salvaged history at a tick from which a plan can go on.
//!
//! Every value must follow from the inputs. And a restore begins a region at its shortest column, and latches the inputs
//! that go further again. Meanwhile it reads no sensor, so those inputs must be few.

use crate::cutting::cut;
use crate::ends::{Ends, LAG};
use crate::{Error, Resumption, Tell, WrongValue};
use client::timeline::{Timeline, Track};
use deploy::Cluster;
use flatten::Def;
use petgraph::unionfind::UnionFind;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use volumes::Column;

/// By region, the tick before which it ends.
type Cuts = BTreeMap<usize, u64>;

/// `whole` has all that is left on the disks of `stopped`. It says what it gives up.
pub(super) fn fit(stopped: &Cluster, whole: Cluster, tell: Tell) -> Result<Resumption, Error> {
    let ends = Ends::ask(&mut Timeline::new(&whole))?;
    let (wired, mut cuts) = (wired(&whole, &ends)?, Cuts::new());
    let regions = tied(&whole, &ends, &wired);
    let columns = || ends.all().zip(regions.iter().copied());
    let give_up = |cause: String, region: usize, tick: u64| {
        let own = columns().filter(|it| it.1 == region && it.0.end() > tick);
        let Some((last, _)) = own.max_by_key(|it| it.0.end()) else { return };
        let (name, count) = (&last.column.name, last.end() - tick);
        let effect = "so the backup ends before that tick in all that is joined to it";
        tell(
            &format!("{cause}, {effect}. That leaves out up to {count} ticks, as of {name}"),
            0,
            0,
        );
    };
    for (at, track) in left_behind(stopped, &whole, &ends, &wired)? {
        let (name, tick) = (&track.column.name, track.end());
        if let Entry::Vacant(cut) = cuts.entry(regions[at]) {
            cut.insert(tick);
            give_up(format!("nothing is left of {name} from tick {tick} on"), regions[at], tick);
        }
    }
    loop {
        let last = regions.iter().map(|it| cuts.get(it).copied());
        let outcome = Resumption::check(cut(&whole, last.collect())?, false, tell);
        let Err(Error::Unfounded { stream, tick } | Error::Differs(WrongValue { stream, tick })) =
            &outcome
        else {
            return outcome;
        };
        let mut streams = columns().skip(ends.inputs.len());
        let (_, region) = streams.find(|it| it.0.column.name == *stream).expect("it was compared");
        if cuts.insert(region, *tick).is_some_and(|earlier| earlier <= *tick) {
            return outcome;
        }
        let cause =
            format!("{stream} at tick {tick} does not follow from the inputs that are left");
        give_up(cause, region, *tick);
    }
}

/// The columns that may have lost so many ticks that a restore would play old readings, each with its position in
/// [`Ends::all`]. The shortest comes first.
fn left_behind<'a>(
    stopped: &Cluster,
    whole: &Cluster,
    ends: &'a Ends,
    wired: &[usize],
) -> Result<Vec<(usize, &'a Track)>, Error> {
    let chapter = whole.past.chapters.last().expect("it has ended");
    let zones = Vec::from_iter(chapter.inputs.iter().chain(&chapter.streams).map(|it| it.zone));
    let mut shortest = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (at, track) in ends.all().enumerate().filter(|it| it.1.stop().is_none()) {
        let known = shortest.entry(wired[at]).or_default().entry(zones[at]).or_insert((at, track));
        *known = std::cmp::min_by_key(*known, (at, track), |it| it.1.end());
    }
    let mut behind = Vec::from_iter(ends.inputs.iter().enumerate().filter_map(|(at, input)| {
        // One zone's columns are of one moment, so only the plan's buffers lie between those.
        let others = shortest[&wired[at]].iter().filter(|it| *it.0 != zones[at]);
        let last = others.map(|it| *it.1).min_by_key(|it| it.1.end())?;
        (input.end() > last.1.end() + LAG).then_some(last)
    }));
    if !behind.is_empty() {
        // So are those of zones that pass their audit together, unless the salvage has more of them or less.
        let audited = stopped.audited_ends()?;
        let inputs = (0..).map(Column::Input).take(ends.inputs.len());
        let columns = wired.iter().zip(inputs.chain((0..).map(Column::Output)));
        let is_whole =
            |it| audited.get(&it).is_some_and(|end| end.abs_diff(ends.of(it).end()) <= LAG);
        let in_doubt = BTreeSet::from_iter(columns.filter(|it| !is_whole(it.1)).map(|it| *it.0));
        behind.retain(|it| in_doubt.contains(&wired[it.0]));
    }
    behind.sort_by_key(|it| it.1.end());
    Ok(behind)
}

/// Joins what is `wired` by its ties too. The columns that a cut spared would wait for those that are tied to them.
fn tied(ended: &Cluster, ends: &Ends, wired: &[usize]) -> Vec<usize> {
    let mut regions = UnionFind::new(wired.iter().max().map_or(0, |it| it + 1));
    for [one, other] in crate::ties::in_step(ended, ends) {
        regions.union(wired[one], wired[other]);
    }
    wired.iter().map(|&it| regions.find(it)).collect()
}

/// For each input and then each stream, a number that it shares with all that any plan must join it to.
fn wired(ended: &Cluster, ends: &Ends) -> Result<Vec<usize>, client::Error> {
    let model = ended.past.editions.last().expect("it has ended").model.load()?;
    let graph = flatten::flatten_from(&model, &ends.begins(ended, &model))?;
    let inputs = graph.inputs.iter().map(|it| &it.signal);
    let columns = inputs.chain(graph.outputs.iter().map(|it| &it.signal));
    let signals = graph.signals.iter().map(|it| it.def.operands());
    let readers = Vec::from_iter(signals.chain(columns.map(std::slice::from_ref)));
    let mut regions = UnionFind::new(readers.len());
    for (reader, operands) in readers.into_iter().enumerate() {
        for read in operands.iter().map(|&it| it as usize) {
            if !matches!(graph.signals[read].def, Def::Const(_) | Def::First) {
                regions.union(reader, read);
            }
        }
    }
    Ok(regions.into_labeling().split_off(graph.signals.len()))
}
