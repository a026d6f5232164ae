//! A backup is a run that has a past and no plan. It is brought up to date by adding what it lacks,
//! and keeps what the run has dropped or pruned since. Each time, all of it is read back.

use crate::{Error, Resumption, Tell};
use client::replay::Replay;
use client::timeline::{Side, Timeline};
use client::{Libraries, at_once};
use deploy::past::{Base, Chapter, Kept};
use deploy::{Cluster, DirLock, Form, names};
use provision::bundles;
use std::path::Path;
use std::sync::Arc;
use volumes::{Column, Contents, Extent, Library, Name, Shelf, Sources, Volume};

/// How many ticks of every column are compared at a time.
const PAGE_TICKS: u64 = 256;

/// Writes all of `out` or nothing. Returns how many ticks it has of every stream that has not stopped.
pub fn backup(cluster: &Cluster, out: &Path, tell: Tell) -> Result<u64, Error> {
    let read = || Cluster::read(out).ok().filter(|it| it.form != Form::Planned);
    let lock = read().map(|_| DirLock::take(out)).transpose()?;
    // The last holder of the lock may have left another.
    let earlier = lock.as_ref().and_then(|_| read());
    if earlier.as_ref().is_some_and(|it| it.form == Form::Released) {
        let cause = "is an earlier release's, and cannot be added to; choose another directory";
        return Err(deploy::Error::Refused(format!("{} {cause}", out.display())).into());
    }
    if earlier.is_none() {
        let has = |name| out.join(name).exists();
        let was_backup = has(names::BACKUP) || has(names::PAST) && !has(names::NETWORK);
        if let Some(cause) = Cluster::read(out).err().filter(|_| was_backup) {
            return Err(deploy::Error::Refused(format!(
                "the backup in {} cannot be added to, so back up into a new directory: {cause}",
                out.display()
            ))
            .into());
        }
        bundles::scratch(out)?;
    }
    let mut resumption = match cluster.salvage {
        Some(_) => crate::salvage::resumption(cluster, tell)?,
        None => Resumption::for_backup(cluster, tell)?,
    };
    resumption.cluster.settings.field.apart = crate::ties::parts::of_cluster(cluster)?;
    if let Some(earlier) = &earlier {
        keep_starts(earlier, &mut resumption.cluster, out)?;
    }
    write(&resumption.cluster, earlier.as_ref(), out, tell).map_err(|error| {
        let Error::Deploy(deploy::Error::Volume(volumes::Error::Lost(name))) = error else {
            return error;
        };
        // It is there, but for the values that were to be compared.
        if Libraries::new(&resumption.cluster).has_pruned(name) {
            return pruned(out);
        }
        match Timeline::new(cluster).ask_floor() {
            Ok(floor) if name.is_below(floor) => dropped(floor, out),
            _ => error,
        }
    })?;
    if let Some(wrong) = resumption.wrong_value() {
        tell(&format!("{wrong}, and is backed up as it was saved"), 0, 0);
    }
    Ok(resumption.ends.least_of_streams())
}

/// Has the history of a later backup begin where that of the earlier does.
fn keep_starts(earlier: &Cluster, later: &mut Cluster, out: &Path) -> Result<(), Error> {
    let (own, past) = (Timeline::new(earlier).pruned_past()?, Arc::make_mut(&mut later.past));
    let floor = Base::floor(std::mem::replace(&mut past.base, own.base));
    // The run has kept little of the plans below its floor.
    let has_run = own.chapters.first().map(|it| it.plan) == past.chapters.first().map(|it| it.plan);
    for (number, theirs) in past.chapters.iter_mut().enumerate() {
        if has_run && theirs.is_below(floor) {
            let ours = own.chapters.get(number).filter(|it| it.heads == theirs.heads);
            theirs.clone_from(ours.ok_or_else(|| dropped(floor, out))?);
        }
    }
    if has_run {
        for (&chapter, placement) in &own.placements {
            past.placements.entry(chapter).or_insert_with(|| placement.clone());
        }
    }
    for (number, theirs) in past.editions.iter_mut().enumerate() {
        if has_run && theirs.model.is_forgotten() {
            theirs.clone_from(own.editions.get(number).ok_or_else(|| dropped(floor, out))?);
        }
    }
    for (ours, theirs) in
        own.chapters.iter().zip(&mut past.chapters).filter(|it| it.0.plan == it.1.plan)
    {
        for (Kept { ticks: had, .. }, Kept { ticks, .. }) in
            ours.streams.iter().zip(&mut theirs.streams)
        {
            ticks.start = had.start.min(ticks.end);
        }
    }
    // A later chapter that begins after a prune would hide all before it.
    let (mut own, later) = (Timeline::new(earlier), Timeline::new(later));
    let columns = Vec::from_iter(own.columns(Side::Streams).into_iter().map(|it| it.1));
    let [mut had, has] = [&own, &later].map(|it| it.past(Side::Streams, &columns));
    own.leave_out_pruned(had.iter_mut())?;
    let is_whole = had.iter().zip(&has).all(|(had, has)| has.first() <= had.first());
    is_whole.then_some(()).ok_or_else(|| pruned(out))
}

fn dropped(floor: u64, out: &Path) -> Error {
    Error::Deploy(deploy::Error::Refused(format!(
        "the run has dropped its ticks below {floor}, and {} does not have them all; back up into a new directory, and more often than --keep",
        out.display()
    )))
}

fn pruned(out: &Path) -> Error {
    Error::Deploy(deploy::Error::Refused(format!(
        "the run has pruned outputs that {} needs to go on; back up into a new directory, and before each prune",
        out.display()
    )))
}

/// Reads every volume of one zone of a chapter from the backup's shelf, once it has put it there.
fn copy_chain(
    (chapter, zone): (&Chapter, u32),
    (sources, floor): (&Sources, u64),
    shelf: &Shelf,
    out: &Path,
) -> Result<(), Error> {
    let starts = chapter.streams.iter().filter(|it| it.zone == zone).map(|it| it.ticks.start);
    let (sources, mut outcome) = (sources.pruned_below(starts.max().unwrap_or(0)), Ok(()));
    volumes::walk(chapter.heads[zone as usize], &mut |name, _| {
        if outcome.is_err() || name.is_below(floor) {
            return None;
        }
        let volume = shelf.secure(name, &sources, &mut |_| {}).map_err(Error::from);
        let is_spare = |it: Extent| {
            // The last volume of a running zone may have ticks beyond its chapter's.
            let ticks = kept(chapter, it.column);
            it.next.min(ticks.end) <= ticks.start.max(floor)
        };
        let whole = |it: Volume| {
            let is_whole = it.pruned_outputs().all(is_spare);
            is_whole.then_some(it).ok_or_else(|| pruned(out))
        };
        volume.and_then(whole).map_err(|error| outcome = Err(error)).ok()
    });
    outcome
}

fn write(ended: &Cluster, earlier: Option<&Cluster>, out: &Path, tell: Tell) -> Result<(), Error> {
    let libraries = Libraries::new(ended);
    let fill = |dir: &Path| {
        let (shelf, sources) = (Shelf::within(dir), |zone| libraries.of(zone).sources());
        // The oldest go first, before the floor can reach them.
        let base = |Base { name, zone }| shelf.secure(name, sources(zone), &mut |_| {});
        ended.past.base.map(base).transpose()?;
        for chapter in &ended.past.chapters {
            let copy = |zone| {
                copy_chain((chapter, zone), (sources(zone), ended.past.floor()), &shelf, out)
            };
            at_once(0..chapter.heads.len() as u32, copy).into_iter().collect::<Result<(), _>>()?;
        }
        for (host, cause) in ended.back_up_events(dir)? {
            tell(
                &format!(
                    "what host {host} saw last may be missing from the backup's events: {cause}"
                ),
                0,
                0,
            );
        }
        ended.write_backup(dir)?;
        // Its past now has any prune that its shelf told of.
        Ok::<_, Error>(shelf.forget_prune()?)
    };
    match earlier {
        None => bundles::write_whole(out, fill)?,
        Some(earlier) => {
            let Some(spare) = superseded(earlier, ended, &libraries)? else {
                return Err(deploy::Error::Refused(format!(
                    "{} is not empty, and this run does not go on from the backup there; choose another directory",
                    out.display()
                ))
                .into());
            };
            fill(out)?;
            // A file that stays only takes room.
            spare
                .iter()
                .for_each(|&name| drop(std::fs::remove_file(Shelf::within(out).path(name))));
        }
    }
    Ok(())
}

/// The volumes of an earlier backup that a later one does not need. None unless the later one has
/// every value that the earlier still has, and the state in which that ends if it has lost any.
fn superseded(
    earlier: &Cluster,
    later: &Cluster,
    libraries: &Libraries,
) -> Result<Option<Vec<Name>>, Error> {
    let (ours, theirs) = (&earlier.past.chapters, &later.past.chapters);
    let Some(((last, closed), same)) =
        ours.split_last().zip(theirs.get(ours.len().wrapping_sub(1)))
    else {
        return Ok(None);
    };
    let is_as_long = |(a, b): (&Kept, &Kept)| a.ticks.end <= b.ticks.end;
    if !closed.iter().zip(theirs).all(|(a, b)| a.heads == b.heads)
        || last.plan != same.plan
        || !last
            .inputs
            .iter()
            .zip(&same.inputs)
            .chain(last.streams.iter().zip(&same.streams))
            .all(is_as_long)
    {
        return Ok(None);
    }
    let (own, mut spare) = (Timeline::new(earlier).libraries, Vec::new());
    let (floor, mut is_damaged) = (earlier.past.floor(), false);
    for (zone, (&old, &new)) in (0..).zip(last.heads.iter().zip(&same.heads)) {
        let (old_library, new_library) = (own.of(zone), libraries.of(zone));
        // Each backup's last volume is its own, so the chains part there, or a little before.
        let mut next = Some(old);
        while let Some(name) = next.filter(|it| !it.is_below(floor)) {
            let Some(head) = unless_lost(old_library.head(name))? else {
                is_damaged = true;
                break;
            };
            if new_library.numbered(new, head.contents.number)? == Some(name) {
                break;
            }
            let mut spans = Vec::from_iter(head.contents.columns.iter().map(|(extent, count)| {
                let [ours, theirs] = [last, same].map(|it| kept(it, extent.column));
                let first = (extent.next - count).max(ours.start).max(theirs.start).max(floor);
                (extent.column, first..extent.next.min(ours.end))
            }));
            while spans.iter().any(|it| !it.1.is_empty()) {
                let page = Vec::from_iter(spans.iter_mut().map(|(column, rest)| {
                    let ticks = rest.start..rest.end.min(rest.start + PAGE_TICKS);
                    rest.start = rest.start.max(ticks.end);
                    (*column, ticks)
                }));
                let is_whole = unless_lost(old_library.read(name, &page, false))?.is_some();
                is_damaged |= !is_whole;
                // What is sound of a damaged volume still counts.
                for spans in page.chunks(if is_whole { page.len() } else { 1 }) {
                    if let Some(had) = unless_lost(old_library.read(name, spans, false))?
                        && had != new_library.read(new, spans, false)?
                    {
                        return Ok(None);
                    }
                }
            }
            spare.push(name);
            next = old_library.numbered(name, head.contents.number - 1)?;
        }
    }
    let goes_on = !is_damaged || (has_state(later, last)? && !has_strays(earlier, later, &spare));
    Ok(goes_on.then_some(spare))
}

fn unless_lost<T>(read: Result<T, volumes::Error>) -> Result<Option<T>, Error> {
    match read {
        Err(volumes::Error::Lost(_)) => Ok(None),
        read => Ok(Some(read?)),
    }
}

/// Whether a history passes through the state in which this chapter ends.
fn has_state(cluster: &Cluster, chapter: &Chapter) -> Result<bool, Error> {
    let Some((tick, state)) = &chapter.closing else { return Ok(false) };
    let mut timeline = Timeline::new(cluster);
    let mut replay = Replay::at(&mut timeline, &cluster.past.editions, chapter.edition, *tick)?;
    replay.advance(&mut timeline, *tick)?;
    Ok(replay.checkpoint(&mut timeline)?.to_bytes(&replay.model) == *state)
}

/// Whether an earlier backup has sound volumes with values that are in no chain of the later, and have not been
/// `compared`. A damaged volume may have been the only way to them.
fn has_strays(earlier: &Cluster, later: &Cluster, compared: &[Name]) -> bool {
    let (shelf, libraries) = (Shelf::within(&earlier.dir), Libraries::new(later));
    let own = Library::new(Sources::new([shelf.clone()]), 0);
    let chains = later.past.chapters.iter().flat_map(|it| (0..).zip(it.heads.iter().copied()));
    let is_kept = |name: &Name| !compared.contains(name) && !name.is_below(earlier.past.floor());
    for head in shelf.names().filter(is_kept).filter_map(|name| own.head(name).ok()) {
        let Contents { number, columns, .. } = &head.contents;
        let has_it = |(zone, last)| {
            let mut both = [libraries.of(zone), &own].into_iter();
            both.any(|it| it.numbered(last, *number).is_ok_and(|it| it == Some(head.name)))
        };
        if columns.iter().any(|it| it.1 > 0) && !chains.clone().any(has_it) {
            return true;
        }
    }
    false
}

fn kept(chapter: &Chapter, column: Column) -> &std::ops::Range<u64> {
    match column {
        Column::Input(input) => &chapter.inputs[input as usize].ticks,
        Column::Output(output) => &chapter.streams[output as usize].ticks,
    }
}
