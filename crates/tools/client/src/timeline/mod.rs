//! A column's whole history: its part in each chapter of the [past](deploy::past), and then the
//! recorders'. Columns are matched by name, so they may come and go with the model, and change their types.

mod pulses;
mod track;

pub use crate::signal::Side;
pub use track::{Piece, Track};

use crate::columns::{look_up, merge};
use crate::{Archive, Detail, Error, Libraries, Signal, at_once};
use deploy::Cluster;
use deploy::outline::Prunes;
use deploy::past::{Base, Chapter, Ended, Kept, Past};
use protocol::entry::StopCause;
use recorder::api::{Column, Pedigree, Progress, Series, Span, Stop};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use trace::Kind;
use track::Source;
use volumes::{Library, Name, Run, Shelf};

pub struct Timeline<'a> {
    pub cluster: &'a Cluster,
    pub archive: Archive<'a>,
    pub libraries: Arc<Libraries>,
    /// What [`Self::base`] has given.
    pinned: Option<Option<Base>>,
    /// Once a change has ended the plan: the heads of its chapter, and where they are now.
    ended: Option<(Vec<Name>, Libraries)>,
}

impl<'a> Timeline<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self::with(Archive::new(cluster), Libraries::new(cluster).into())
    }

    pub fn with(archive: Archive<'a>, libraries: Arc<Libraries>) -> Self {
        Self { cluster: archive.cluster, archive, libraries, pinned: None, ended: None }
    }

    /// A timeline whose tracks always have the floor and the ends of this moment, also after a change.
    /// They have every tick below `to` that a running recorder has shown.
    pub fn frozen(cluster: &'a Cluster, to: u64) -> Result<Self, Error> {
        let mut this = Self::new(cluster);
        if cluster.has_logs() {
            this.archive = Archive::frozen(cluster, to)?;
        }
        Ok(Self { pinned: Some(this.known_base()), ..this })
    }

    /// What stands for the ticks that have been dropped. From this call on, tracks begin at its floor,
    /// since the recorders go on serving those ticks for a while when the floor moves.
    pub fn base(&mut self) -> Result<Option<Base>, Error> {
        if self.pinned.is_none() && self.cluster.has_logs() {
            self.archive.ask_bases()?;
        }
        Ok(*self.pinned.insert(self.known_base()))
    }

    /// Lets tracks follow the floor again.
    pub fn release_base(&mut self) {
        self.pinned = None;
    }

    /// The floor as it is now.
    pub fn ask_floor(&mut self) -> Result<u64, Error> {
        self.release_base();
        self.base().map(Base::floor)
    }

    fn known_base(&self) -> Option<Base> {
        self.pinned.unwrap_or_else(|| self.cluster.past.base.max(self.archive.base()))
    }

    /// The tick below which the tracks that it has given have nothing.
    pub fn floor(&self) -> u64 {
        Base::floor(self.known_base())
    }

    /// The present model's columns, and then those that only earlier models had, each with the name to
    /// show. Between them, those of one name have types that hold all of its values.
    pub fn columns(&self, side: Side) -> Vec<(String, trace::Column)> {
        let chapters = self.cluster.past.chapters.iter().rev();
        let earlier = chapters.flat_map(|it| side.of(&it.inputs, &it.streams));
        let present = present(self.cluster, side).map(|it| (it, u64::MAX));
        merge(present.chain(earlier.map(|it| (&it.column, it.ticks.end))))
    }

    /// What earlier plans saved of each column, whatever the floor and the present plan's prunes.
    pub fn past(&self, side: Side, columns: &[trace::Column]) -> Vec<Track> {
        self.past_from(side, columns, 0)
    }

    fn past_from(&self, side: Side, columns: &[trace::Column], from: u64) -> Vec<Track> {
        let past = &self.cluster.past;
        let track = |column: &trace::Column| Track {
            column: column.clone(),
            pieces: Vec::new(),
            is_pruned: false,
        };
        let mut tracks = Vec::from_iter(columns.iter().map(track));
        let chapters = past.chapters.iter().enumerate();
        for (number, chapter) in chapters.skip_while(|it| it.1.is_below(from)) {
            let kept = side.of(&chapter.inputs, &chapter.streams);
            let named: HashMap<_, _> =
                kept.iter().zip(0..).map(|it| (&it.0.column.name, it)).collect();
            for track in &mut tracks {
                let Some(&(kept, place)) = named.get(&track.column.name) else { continue };
                let Kept { ref column, zone, ref ticks, stop } = *kept;
                let piece = Piece {
                    ticks: ticks.clone(),
                    stop: stop.map(|ended| self.stop(ended)),
                    edition: chapter.edition,
                    kind: column.kind.clone(),
                    source: Source::Chapter { chapter: number, zone, column: side.column(place) },
                };
                track.add(piece, past.editions[chapter.edition].first_tick_of(&column.name));
            }
        }
        tracks
    }

    /// Takes from tracks of the [past](Self::past) the outputs that have been pruned.
    pub fn leave_out_pruned<'t>(
        &mut self,
        tracks: impl Iterator<Item = &'t mut Track>,
    ) -> Result<(), Error> {
        let tracks = Vec::from_iter(tracks);
        let zones = tracks.iter().flat_map(|it| it.past_outputs()).map(|it| it.0);
        let pruned = self.pruned(zones.collect())?;
        tracks.into_iter().for_each(|track| track.leave_out_pruned(|zone| pruned[&zone]));
        Ok(())
    }

    /// The cluster's past, in which each stream begins after what has been pruned. A prune holds for one
    /// plan, so this is how the next plan, or a backup, knows of it.
    pub fn pruned_past(&mut self) -> Result<Past, Error> {
        let mut past =
            Past { editions: self.cluster.editions()?, ..Past::clone(&self.cluster.past) };
        past.prune(&self.prunes()?, past.chapters.len());
        Ok(past)
    }

    pub fn prunes(&mut self) -> Result<Prunes, Error> {
        let zones = self.cluster.past.chapters.iter().map(|it| it.heads.len() as u32).max();
        self.pruned((0..zones.unwrap_or(0)).collect())
    }

    /// For these zones of earlier plans, the tick below which those that keep their chains have no outputs.
    fn pruned(&mut self, zones: BTreeSet<u32>) -> Result<BTreeMap<u32, u64>, Error> {
        let cluster = self.cluster;
        let ticks = if cluster.has_logs() {
            let keeper = |zone| zone % cluster.manifest.zones.len() as u32;
            self.archive.pruned(&Vec::from_iter(zones.iter().map(keeper)))?
        } else {
            // A backup of release 0.4.0 has the tick on its shelf, and not in its past.
            let is_stored = cluster.scratch.is_empty();
            vec![if is_stored { Shelf::within(&cluster.dir).pruned() } else { 0 }; zones.len()]
        };
        Ok(zones.into_iter().zip(ticks).collect())
    }

    /// The tracks of the present model's columns.
    pub fn present(&mut self, side: Side) -> Result<Vec<Track>, Error> {
        self.tracks(side, &Vec::from_iter(present(self.cluster, side).cloned()))
    }

    /// Those of its inputs and of its streams, from one question to each zone.
    pub fn both(&mut self) -> Result<[Vec<Track>; 2], Error> {
        let sides = [Side::Inputs, Side::Streams];
        let past =
            |side| (side, self.past(side, &Vec::from_iter(present(self.cluster, side).cloned())));
        self.with_logs(sides.map(past))
    }

    /// All that is committed of each column.
    pub fn tracks(&mut self, side: Side, columns: &[trace::Column]) -> Result<Vec<Track>, Error> {
        self.tracks_from(side, columns, 0)
    }

    /// The same for one who wants no tick before `from`. Its cost does not grow with the plans that had ended by then.
    pub(crate) fn tracks_from(
        &mut self,
        side: Side,
        columns: &[trace::Column],
        from: u64,
    ) -> Result<Vec<Track>, Error> {
        self.with_logs([(side, self.past_from(side, columns, from))]).map(|[tracks]| tracks)
    }

    /// The same for inputs and streams together.
    pub fn tracks_of(&mut self, signals: &[Signal]) -> Result<Vec<Track>, Error> {
        self.with_logs(self.past_by_side(signals)).map(|tracks| interleave(signals, tracks))
    }

    /// The [past](Self::past) of inputs and streams together.
    pub(crate) fn past_of(&self, signals: &[Signal]) -> Vec<Track> {
        interleave(signals, self.past_by_side(signals).map(|it| it.1))
    }

    fn past_by_side(&self, signals: &[Signal]) -> [(Side, Vec<Track>); 2] {
        [Side::Inputs, Side::Streams].map(|side| {
            let own = signals.iter().filter(|it| it.side == side).map(|it| it.column.clone());
            (side, self.past(side, &Vec::from_iter(own)))
        })
    }

    /// Takes from these tracks what other editions have saved at the ticks of this edition.
    pub fn confine(&self, tracks: &mut [Track], edition: usize) {
        if self.cluster.past.overlaps(edition) {
            let pieces = tracks.iter_mut().flat_map(|it| &mut it.pieces);
            pieces.filter(|it| it.edition != edition).for_each(|it| it.ticks.end = it.ticks.start);
        }
    }

    fn with_logs<const N: usize>(
        &mut self,
        mut sides: [(Side, Vec<Track>); N],
    ) -> Result<[Vec<Track>; N], Error> {
        self.leave_out_pruned(sides.iter_mut().flat_map(|it| &mut it.1))?;
        let (cluster, mut live, mut columns) = (self.cluster, Vec::new(), Vec::new());
        for (side, tracks) in sides.iter_mut().filter(|_| cluster.has_logs()) {
            let numbers: HashMap<_, _> =
                present(cluster, *side).map(|it| &it.name).zip(0..).collect();
            for track in tracks {
                let Some(&number) = numbers.get(&track.column.name) else { continue };
                columns.push(side.column(number));
                live.push(track);
            }
        }
        let edition = cluster.edition().0;
        let all = self.archive.progress(&columns)?;
        if columns.is_empty() && !cluster.past.chapters.is_empty() {
            self.base()?;
        }
        let (floor, latest) = (self.floor(), Base::floor(self.archive.base()));
        for (track, progress) in live.into_iter().zip(all) {
            let Progress { column, first, stop, .. } = progress;
            let from = cluster.past.first_tick_of(&track.column.name);
            let ticks = first..length(&progress);
            let is_dropped = first <= latest.max(floor);
            let first = if is_dropped { first.min(track.origin(from)) } else { first };
            let (kind, source) = (
                look_up(&cluster.manifest, column).0.kind.clone(),
                Source::Recorders { column, first },
            );
            track.add(Piece { ticks, stop, edition, kind, source }, from);
        }
        sides.iter_mut().flat_map(|it| &mut it.1).for_each(|track| track.drop_below(floor));
        Ok(sides.map(|it| it.1))
    }

    /// Moves the tracks of the present model's columns on to what is committed now.
    pub fn refresh<'t>(
        &mut self,
        tracks: impl Iterator<Item = &'t mut Track>,
    ) -> Result<(), Error> {
        self.move_on(tracks, 0)
    }

    /// The same, once they have every tick below `to` that a client has been shown.
    pub fn confirm<'t>(
        &mut self,
        tracks: impl Iterator<Item = &'t mut Track>,
        to: u64,
    ) -> Result<(), Error> {
        let mut tracks = Vec::from_iter(tracks);
        self.move_on(tracks.iter_mut().map(|it| &mut **it), to)?;
        self.require_certain(tracks.iter().map(|it| &**it), to)
    }

    fn move_on<'t>(
        &mut self,
        tracks: impl Iterator<Item = &'t mut Track>,
        to: u64,
    ) -> Result<(), Error> {
        let live = tracks.filter_map(|track| {
            let piece = track.pieces.last_mut()?;
            let Source::Recorders { column, .. } = piece.source else { return None };
            Some((piece, column))
        });
        let (pieces, columns): (Vec<_>, Vec<_>) = live.unzip();
        for (piece, progress) in pieces.into_iter().zip(self.archive.sure_progress(&columns, to)?) {
            (piece.ticks.end, piece.stop) = (length(&progress), progress.stop);
        }
        Ok(())
    }

    /// Fails if these tracks may end before what was saved of them below `to`.
    pub fn require_certain<'t>(
        &self,
        tracks: impl IntoIterator<Item = &'t Track>,
        to: u64,
    ) -> Result<(), Error> {
        let columns = BTreeSet::from_iter(tracks.into_iter().filter_map(Track::logged_column));
        self.archive.require_certain(|it| columns.contains(&it), to)
    }

    /// The values that each track has within `ticks`, in its type: a series for each piece, in order. It
    /// fails if that type does not hold a piece's.
    pub fn read(
        &mut self,
        tracks: &[Track],
        ticks: Range<u64>,
        detail: Detail,
    ) -> Result<Vec<Vec<Series>>, Error> {
        let (mut spans, mut wanted) = (Vec::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
        for (number, track) in tracks.iter().enumerate() {
            for piece in &track.pieces {
                let (from, to) =
                    (piece.ticks.start.max(ticks.start), piece.ticks.end.min(ticks.end));
                match &piece.source {
                    _ if from >= to => {}
                    _ if piece.kind != track.column.kind
                        && !piece.kind.fits(&track.column.kind) =>
                    {
                        return Err(Error::Retyped { name: track.column.name.clone(), tick: from });
                    }
                    &Source::Recorders { column, .. } => {
                        spans.push(((number, &piece.kind), Span { column, from, to: Some(to) }))
                    }
                    Source::Chapter { chapter, zone, column } => {
                        let (takers, spans) = wanted.entry((*chapter, *zone)).or_default();
                        takers.push((number, &piece.kind));
                        spans.push((*column, from..to));
                    }
                }
            }
        }
        let (Cluster { past, salvage, .. }, libraries) = (self.cluster, &self.libraries);
        let runs = at_once(&wanted, |(&(chapter, zone), (_, spans))| {
            let Chapter { plan, heads, .. } = &past.chapters[chapter];
            let read = |head| read_chain(libraries.of(zone), head, spans, detail, *plan);
            let mut outcome = read(heads[zone as usize]);
            while let (&Err(volumes::Error::Lost(lost)), Some(_)) = (&outcome, salvage) {
                match libraries.last_before(past, (chapter, zone), lost).map(|it| read(it.name)) {
                    None | Some(Err(volumes::Error::NoTick { .. })) => break,
                    Some(earlier) => outcome = earlier,
                }
            }
            outcome
        });
        let runs = match runs.into_iter().collect::<Result<Vec<_>, _>>() {
            Ok(runs) => runs,
            Err(error) => {
                let spans = wanted.values().flat_map(|it| &it.1);
                let wanted = spans.map(|it| it.1.start).fold(ticks.end, u64::min);
                let floor = self.ask_floor().ok().filter(|&floor| wanted < floor);
                return Err(floor.map_or(error.into(), |floor| Error::Dropped { wanted, floor }));
            }
        };
        let mut all = vec![Vec::new(); tracks.len()];
        let mut give = |(number, kind): (usize, &Kind), mut series: Series| {
            let wider = &tracks[number].column.kind;
            if kind != wider {
                series.values.iter_mut().for_each(|bits| *bits = kind.widen(*bits, wider));
            }
            all[number].push(series);
        };
        for ((takers, _), series) in wanted.into_values().zip(runs) {
            takers.into_iter().zip(series).for_each(|(taker, series)| give(taker, series));
        }
        let (takers, spans): (Vec<_>, Vec<_>) = spans.into_iter().unzip();
        for (taker, series) in takers.into_iter().zip(self.read_logged(&spans, detail)?) {
            give(taker, series);
        }
        Ok(all)
    }

    /// From the recorders, or from the chapter that a change has since made of their logs.
    fn read_logged(&mut self, spans: &[Span], detail: Detail) -> Result<Vec<Series>, Error> {
        let cluster = self.cluster;
        if self.ended.is_none() {
            let failure = match self.archive.read(spans, detail) {
                Err(failure) if cluster.has_changed() => failure,
                outcome => return outcome,
            };
            let later = Cluster::open(&cluster.dir)?;
            let chapter = later.past.chapters.iter().find(|it| it.plan == cluster.manifest.run);
            self.ended = Some((chapter.ok_or(failure)?.heads.clone(), Libraries::new(&later)));
        }
        let (heads, libraries) = self.ended.as_ref().expect("it has just been looked at");
        let mut zones = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (place, &Span { column, from, to }) in spans.iter().enumerate() {
            let (places, spans) = zones.entry(look_up(&cluster.manifest, column).1).or_default();
            places.push(place);
            spans.push((column, from..to.unwrap_or(from)));
        }
        let mut all = Vec::from_iter(spans.iter().map(|it| Series::empty(it.column, it.from)));
        for (zone, (places, spans)) in zones {
            let plan = cluster.manifest.run;
            let read = read_chain(libraries.of(zone), heads[zone as usize], &spans, detail, plan)?;
            places.into_iter().zip(read).for_each(|(place, series)| all[place] = series);
        }
        Ok(all)
    }

    fn stop(&self, Ended { tick, site }: Ended) -> Stop {
        let own_sites = self.cluster.manifest.sites.len() - self.cluster.past.sites.len();
        let undefined = |site| StopCause::Undefined(own_sites as u32 + site + 1);
        Stop { tick, cause: site.map_or(StopCause::Differs, undefined) }
    }
}

fn interleave(signals: &[Signal], sides: [Vec<Track>; 2]) -> Vec<Track> {
    let [mut inputs, mut streams] = sides.map(Vec::into_iter);
    signals.iter().filter_map(|it| it.side.of(&mut inputs, &mut streams).next()).collect()
}

fn read_chain(
    library: &Library,
    head: Name,
    spans: &[(Column, Range<u64>)],
    detail: Detail,
    plan: u64,
) -> Result<Vec<Series>, volumes::Error> {
    let series = |((column, ticks), run): (&(Column, Range<u64>), Run)| {
        let Run { values, times_ms, substitutes, .. } = run;
        let is_traced = detail.has_pedigrees() && !column.is_input() && !ticks.is_empty();
        let sum = is_traced.then(|| library.sum_before(head, *column, ticks.start));
        let pedigree = sum.transpose()?.map(|sum| Pedigree { plan, sum });
        Ok(Series {
            values,
            times_ms,
            substitutes,
            pedigree,
            ..Series::empty(*column, ticks.start)
        })
    };
    spans.iter().zip(library.read(head, spans, detail.has_times())?).map(series).collect()
}

impl Side {
    fn column(self, number: u32) -> Column {
        self.of(Column::Input(number), Column::Output(number))
    }

    fn of<T>(self, inputs: T, streams: T) -> T {
        if self == Self::Inputs { inputs } else { streams }
    }
}

/// The present model's columns.
fn present(cluster: &Cluster, side: Side) -> impl Iterator<Item = &trace::Column> {
    let inputs = cluster.manifest.inputs.iter().map(|input| &input.column);
    let streams = cluster.manifest.streams.iter().map(|stream| &stream.column);
    inputs.take(side.of(usize::MAX, 0)).chain(streams.take(side.of(0, usize::MAX)))
}

/// How many ticks of a column are committed.
pub(crate) fn length(progress: &Progress) -> u64 {
    progress.next.expect("the archive gives only progress that is vouched for")
}
