//! Makes one history of what is sound on disks that do not all fit together.
//!
//! A salvage gives up the ticks before a lost volume, or those after that volume if no checkpoint follows it. It then
//! [cuts] each region where a plan can go on from it.

mod cuts;

use crate::cutting::{columns, end_at, last_chapter};
use crate::{Error, Resumption, Tell};
use client::Libraries;
use client::replay::{Envelope, INTERVAL, Replay, base_before, settled_base};
use client::timeline::Timeline;
use deploy::Cluster;
use deploy::past::{Base, Chapter, Edition, FirstState, Kept};
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use volumes::{Extent, Head, Marks, Name, Run, Shelf, Volume};

/// For a [salvaged](Cluster::salvaged) cluster. It says what it gives up.
pub(crate) fn resumption(cluster: &Cluster, tell: Tell) -> Result<Resumption, Error> {
    let mut cluster = cluster.clone();
    loop {
        let mut ended = Resumption::ended(&cluster)?;
        let has_logs = cluster.has_logs();
        let salvage = cluster.salvage.get_or_insert_default();
        if let Some((name, chapter, zone)) = last_lost(&ended) {
            let lost = volumes::Error::Lost(name);
            let Some(floor) = begin_after(&mut ended, name)? else {
                let next = ended.past.chapters[chapter].edition + 1;
                if next < ended.past.editions.len() {
                    cluster = begin_with_edition(ended, next)?.ok_or(lost)?;
                    let (lost, from) = (volumes::Error::Lost(name), cluster.past.editions[0].from);
                    tell(
                        &format!("{lost}, so the backup begins with the model of tick {from}"),
                        0,
                        0,
                    );
                    continue;
                } else if !has_logs || chapter + 1 < ended.past.chapters.len() {
                    cluster = end_before(ended, (chapter, zone), name)?;
                } else if salvage.lost.insert(zone, name.reach) == Some(name.reach) {
                    return Err(lost.into());
                }
                tell(&format!("{lost}, so zone {zone} ends before it"), 0, 0);
                continue;
            };
            tell(&format!("{lost}, so the backup begins at tick {floor}"), 0, 0);
        }
        if let Some(Base { name, zone }) = ended.past.base
            && let Err(lost) = Libraries::new(&ended).of(zone).sources().volume(name)
        {
            let Some(floor) = begin_after(&mut ended, name)? else { return Err(lost.into()) };
            tell(&format!("{lost}, so the backup begins at tick {floor}"), 0, 0);
        }
        begin_at_floor(&mut ended, tell)?;
        return cuts::fit(&cluster, ended, tell);
    }
}

/// The latest volume of a cluster's past of which no copy is sound, with its chapter and its zone.
fn last_lost(ended: &Cluster) -> Option<(Name, usize, u32)> {
    let (libraries, mut last) = (Libraries::new(ended), None);
    for (number, chapter) in ended.past.chapters.iter().enumerate() {
        for (zone, &head) in (0..).zip(&chapter.heads) {
            volumes::walk(head, &mut |name, _| {
                let sources = libraries.of(zone).sources();
                let volume = (!name.is_below(ended.past.floor())).then(|| sources.volume(name))?;
                volume.inspect_err(|_| last = last.max(Some((name, number, zone)))).ok()
            });
        }
    }
    last
}

/// Drops the history before the first state that needs nothing of a volume, and returns the tick of that state.
fn begin_after(ended: &mut Cluster, lost: Name) -> Result<Option<u64>, Error> {
    let ends = ended.past.chapters.iter().flat_map(|it| &it.heads).map(|head| head.reach);
    let (last, mut timeline) = (ends.max().unwrap_or(0), Timeline::new(ended));
    let [mut base, again] = [(); 2].map(|()| replayed_base(&mut timeline, lost.reach + 1));
    if base.as_ref().map(Volume::name) != again.as_ref().map(Volume::name) {
        return Err(Error::Unsteady(lost.reach + 1));
    }
    let mut ticks = BTreeSet::from_iter((lost.reach..last + INTERVAL).step_by(INTERVAL as usize));
    ticks.extend(ended.past.editions.iter().map(|it| it.from));
    ticks.extend(ended.past.chapters.iter().filter_map(|it| Some(it.closing.as_ref()?.0)));
    for tick in ticks.split_off(&lost.reach) {
        if base.is_none() {
            base = match base_before(&mut timeline, tick) {
                // An earlier model still runs at that tick, and its state needs the lost inputs.
                Err(client::Error::Volume(volumes::Error::Lost(_))) => None,
                found => found?.filter(|it| lost.is_below(it.name().reach)),
            };
        }
    }
    drop(timeline);
    base.map(|base| set_base(ended, &base).map(|()| base.name().reach)).transpose()
}

/// None unless the inputs that are left lead to this tick, as they may from the state with which a plan began.
fn replayed_base(timeline: &mut Timeline, tick: u64) -> Option<Volume> {
    let past = &timeline.cluster.past;
    let last = past.chapters.last()?;
    let mut ends = last.inputs.iter().map(|it| it.ticks.end).chain(last.least());
    ends.all(|end| tick <= end).then_some(())?;
    let edition = past.editions.iter().rposition(|it| it.from <= tick)?;
    (deploy::past::sole_from(&past.editions)[edition] <= tick).then_some(())?;
    let mut replay = Replay::at(timeline, &past.editions, edition, tick).ok()?;
    replay.advance(timeline, tick).ok()?;
    let state = replay.checkpoint(timeline).ok()?.to_bytes(&replay.model);
    let findings = [replay.earlier_findings, replay.findings].concat();
    Some(Envelope { state, findings, ..Envelope::default() }.into_base(tick))
}

/// Forgets all models before this one, whose first state has each region at its own tick. So has the base, if
/// the floor has passed the first of those ticks. None if neither is stored.
fn begin_with_edition(mut ended: Cluster, number: usize) -> Result<Option<Cluster>, Error> {
    let Edition { from, state, .. } = &ended.past.editions[number];
    match ended.past.base.filter(|it| it.name.reach > *from) {
        Some(base) => {
            let settled = settled_base(&Timeline::new(&ended), base, number)?;
            set_base(&mut ended, &settled)?
        }
        None if matches!(state, FirstState::ByName { .. }) => return Ok(None),
        None => Arc::make_mut(&mut ended.past).base = None,
    }
    let past = Arc::make_mut(&mut ended.past);
    let first = past.chapters.partition_point(|it| it.edition < number);
    let placement = past.placements.range(..=first).next_back().map(|it| (first, it.1.clone()));
    let placements = placement.into_iter().chain(past.placements.split_off(&first));
    past.placements = placements.map(|(chapter, it)| (chapter - first, it)).collect();
    (past.editions, past.chapters) =
        (past.editions.split_off(number), past.chapters.split_off(first));
    past.chapters.iter_mut().for_each(|it| it.edition -= number);
    Ok(Some(ended))
}

/// Gives up the ticks of a plan that has ended from a lost volume on, and all later plans.
fn end_before(
    mut ended: Cluster,
    (number, zone): (usize, u32),
    lost: Name,
) -> Result<Cluster, Error> {
    let (head, shelf) =
        (Libraries::new(&ended).last_before(&ended.past, (number, zone), lost), shelf(&ended));
    let past = Arc::make_mut(&mut ended.past);
    past.chapters.truncate(number + 1);
    past.placements.retain(|&chapter, _| chapter <= number);
    let chapter = &mut past.chapters[number];
    let head = head.map_or_else(|| empty_chain(chapter, zone, &shelf), Ok)?;
    let ends = HashMap::<_, _>::from_iter(head.extents().map(|it| (it.column, it.next)));
    chapter.heads[zone as usize] = head.name;
    end_at(chapter, |column| ends.get(&column).copied());
    Ok(ended)
}

/// A chain for one zone of a chapter that ends where each column begins.
fn empty_chain(chapter: &mut Chapter, zone: u32, shelf: &Shelf) -> Result<Head, Error> {
    let own = columns(chapter).filter(|(_, kept)| kept.zone == zone);
    let empty = own.map(|(column, kept)| {
        (Extent { column, next: kept.ticks.start, last_ms: None, stop: None }, Run::default())
    });
    let volume = Volume::after(None, empty, Vec::new(), Marks::default());
    shelf.put(&volume)?;
    Ok(volume.head().expect("it is of ticks"))
}

/// The base has the whole state at the floor, so a zone whose disks end before the floor can go on from there.
fn begin_at_floor(ended: &mut Cluster, tell: Tell) -> Result<(), Error> {
    let (Some(base), floor) = (ended.past.base, ended.past.floor()) else { return Ok(()) };
    let (shelf, chapter, mut zones) = (shelf(ended), last_chapter(ended), BTreeSet::new());
    for (_, Kept { zone, ticks, stop, .. }) in columns(chapter) {
        if ticks.end < floor && stop.is_none() {
            *ticks = floor..floor;
            zones.insert(*zone);
        }
    }
    for zone in zones {
        if chapter.heads[zone as usize].is_below(floor) {
            chapter.heads[zone as usize] = empty_chain(chapter, zone, &shelf)?.name;
        }
        tell(&format!("zone {zone} ends before tick {floor}, where the kept history begins"), 0, 0);
    }
    let settled = settled_base(&Timeline::new(ended), base, 0)?;
    set_base(ended, &settled)
}

fn set_base(ended: &mut Cluster, base: &Volume) -> Result<(), Error> {
    shelf(ended).put(base)?;
    Arc::make_mut(&mut ended.past).base = Some(Base { name: base.name(), zone: 0 });
    Ok(())
}

fn shelf(ended: &Cluster) -> Shelf {
    Shelf::within(ended.scratch.last().expect("it has ended").path())
}
