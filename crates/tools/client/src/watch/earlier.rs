//! What a watch has yet to deliver of the ticks that earlier plans saved.

use super::Legend;
use super::cursors::Cursors;
use crate::columns::DROPPED;
use crate::signal::{self, Signal};
use crate::timeline::{Piece, Timeline, Track};
use crate::{Archive, Detail, Error, Libraries, rows};
use deploy::{Cluster, api};
use futures_util::future::join_all;
use recorder::api::{Column, Series, Stop};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use trace::Kind;

/// How long a host gets to say where its history begins.
const HOST_PATIENCE: Duration = Duration::from_secs(2);

/// Whether the watch delivers what the chapter of this number has of a stream.
pub type IsShown = Arc<dyn Fn(u32, usize) -> bool + Send + Sync>;

/// Each series has the number of its stream.
pub type Page = Vec<(u32, Series, Kind)>;

/// One lane of streams, which are read together.
pub struct Earlier {
    streams: Vec<u32>,
    /// Of those that have ticks left.
    tracks: Vec<(u32, Track)>,
    libraries: Arc<Libraries>,
    /// The lanes that share a page's memory.
    lanes: usize,
    /// Until the tracks have been cut to what is kept and shown.
    is_shown: Option<IsShown>,
    /// It is to begin at the oldest ticks that are kept, and no recorder has said which those are.
    must_ask: bool,
    dropped: Arc<[Signal]>,
    detail: Detail,
}

impl Earlier {
    /// A lane for each zone, and another for its streams that need a second zone. A run that has stopped has
    /// one lane. Streams beyond the manifest's are `dropped`: the present model lacks them. It asks nobody yet.
    pub fn lanes(
        cluster: &Cluster,
        cursors: &Cursors,
        dropped: &[Signal],
        is_shown: IsShown,
        detail: Detail,
    ) -> Vec<Self> {
        let legend = Legend { manifest: &cluster.manifest, former: dropped };
        let numbers = Vec::from_iter(cursors.all().filter(|_| !cluster.past.chapters.is_empty()));
        let signals = Vec::from_iter(numbers.iter().map(|&it| legend.signal(it)));
        let (timeline, is_live) = (Timeline::new(cluster), !cluster.is_stopped());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (stream, track) in numbers.into_iter().zip(timeline.past_of(&signals)) {
            let present = signal::place(&cluster.manifest, stream).map(|it| it.1);
            let pieces = track.pieces.iter().rev().filter(|_| cursors.next(stream) < track.end());
            let keepers = pieces.filter_map(Piece::zone);
            let keepers = keepers.map(|it| it % cluster.manifest.zones.len() as u32);
            let mut zones = present.into_iter().chain(keepers);
            let home = zones.next();
            let group = is_live.then(|| (home, zones.any(|it| Some(it) != home)));
            groups.entry(group).or_default().push((stream, track));
        }
        let (lanes, dropped) = (groups.len(), Arc::<[_]>::from(dropped));
        let lane = |tracks: Vec<(u32, Track)>| Self {
            streams: tracks.iter().map(|it| it.0).collect(),
            tracks,
            libraries: timeline.libraries.clone(),
            lanes,
            is_shown: Some(is_shown.clone()),
            must_ask: false,
            dropped: dropped.clone(),
            detail,
        };
        groups.into_values().map(lane).collect()
    }

    pub fn streams(&self) -> &[u32] {
        &self.streams
    }

    fn cut_tracks(&mut self, cluster: &Cluster, cursors: &Cursors, is_shown: IsShown) {
        let mut timeline = Timeline::with(Archive::new(cluster), self.libraries.clone());
        // Without the recorders' word, it reads the volumes that are left, and asks again at any that is gone.
        let asked = self.leave_out_pruned(&mut timeline, cursors);
        self.must_ask = matches!(asked, Err(Error::Unavailable { .. }))
            && !timeline.archive.has_heard()
            && cursors.all().all(|it| cursors.is_floating(it));
        for (stream, track) in &mut self.tracks {
            track.pieces.retain(|it| it.chapter().is_none_or(|at| is_shown(*stream, at)));
            let is_present = (*stream as usize) < signal::count(&cluster.manifest);
            let from = cluster.past.first_tick_of(&track.column.name);
            end_before_gaps(&mut track.pieces, is_present.then_some(from));
            // Volumes below the floor are there for a while yet, but what follows them may not be.
            match cursors.is_floating(*stream) {
                true => track.drop_below(timeline.floor()),
                false => track.drop_values_below(cluster.past.floor()),
            }
        }
    }

    /// A stream that may begin anywhere begins after the last tick that is pruned. That may be one of the
    /// present plan, in another zone than its earlier ticks.
    fn leave_out_pruned(
        &mut self,
        timeline: &mut Timeline,
        cursors: &Cursors,
    ) -> Result<(), Error> {
        let wanted =
            self.tracks.iter_mut().filter(|(stream, track)| cursors.next(*stream) < track.end());
        let mut wanted = Vec::from_iter(wanted);
        // One recorder can say this much.
        timeline.leave_out_pruned(wanted.iter_mut().map(|it| &mut it.1))?;
        let free = Vec::from_iter(wanted.into_iter().filter(|it| cursors.is_floating(it.0)));
        if !free.is_empty() {
            let legend = Legend { manifest: &timeline.cluster.manifest, former: &self.dropped };
            let signals = Vec::from_iter(free.iter().map(|it| legend.signal(it.0)));
            for ((_, track), whole) in free.into_iter().zip(timeline.tracks_of(&signals)?) {
                track.drop_below(whole.first());
            }
        }
        Ok(())
    }

    fn drop_below(&mut self, floor: u64) {
        self.tracks.iter_mut().for_each(|(_, track)| track.drop_values_below(floor));
    }

    /// What it has learnt before an error holds.
    fn ask_again(&mut self, timeline: &mut Timeline, cursors: &Cursors) -> Result<(), Error> {
        self.leave_out_pruned(timeline, cursors)?;
        timeline.ask_floor().map(|floor| self.drop_below(floor))
    }

    /// Begins where the recorders would say, if their hosts can tell. Returns whether they can.
    fn ask_hosts(&mut self, cluster: &Cluster) -> Result<bool, Error> {
        let Some(zones) = beginnings(cluster)? else { return Ok(false) };
        let pruned = |zone: u32| zones[zone as usize % zones.len()].0;
        let floor = zones.iter().map(|it| it.1).fold(0, u64::max);
        for (stream, track) in &mut self.tracks {
            let present = cluster.manifest.streams.get(*stream as usize).map(|it| pruned(it.zone));
            let present = present.filter(|&it| it > track.end()).unwrap_or(0);
            track.leave_out_pruned(pruned);
            track.drop_below(floor.max(present));
        }
        Ok(true)
    }

    /// A volume is only `lost` once the recorders have said that no more is pruned or dropped than it knew of.
    fn explain(
        &mut self,
        lost: Error,
        timeline: &mut Timeline,
        cursors: &Cursors,
    ) -> Result<(), Error> {
        let firsts = |this: &Self| Vec::from_iter(this.tracks.iter().map(|it| it.1.first()));
        let before = firsts(self);
        let asked = self.ask_again(timeline, cursors);
        if firsts(self) == before { asked.and(Err(lost)) } else { Ok(()) }
    }

    /// The next page, which begins at the cursors. None once each is where the recorders begin.
    pub fn read(
        &mut self,
        cluster: &Cluster,
        cursors: &mut Cursors,
    ) -> Result<Option<Page>, Error> {
        if let Some(is_shown) = self.is_shown.take() {
            self.cut_tracks(cluster, cursors, is_shown);
        }
        let mut timeline = Timeline::with(Archive::new(cluster), self.libraries.clone());
        if self.must_ask
            && !self.ask_hosts(cluster)?
            && let Err(error) = self.ask_again(&mut timeline, cursors)
            && !timeline.archive.has_heard()
        {
            return Err(error);
        }
        self.must_ask = false;
        let edition = cluster.edition().0;
        let mut wanted = Vec::new();
        self.tracks.retain_mut(|(stream, track)| {
            let from = cluster.past.first_tick_of(&track.column.name);
            // A piece is over when the cursor is past it, and has been told how it ends.
            while let Some(piece) = track.pieces.first() {
                let next_begins = track.pieces.get(1).map_or(from, |next| next.ticks.start);
                let owes_stop = piece.stop.is_some_and(|_| {
                    let is_last = piece.edition == edition && cluster.has_logs();
                    !is_last
                        && !cursors.has_stopped(*stream)
                        && (piece.edition == edition || cursors.next(*stream) < next_begins)
                });
                if !track.is_pruned {
                    cursors.take_up(*stream, piece.ticks.start);
                }
                if cursors.wants(*stream) && (cursors.next(*stream) < piece.ticks.end || owes_stop)
                {
                    wanted.push((*stream, track.only(piece)));
                    return true;
                }
                (track.is_pruned, _) = (false, track.pieces.remove(0));
            }
            if (*stream as usize) < signal::count(&cluster.manifest) {
                cursors.take_up(*stream, from);
            }
            false
        });
        let next = |(stream, track): &(u32, Track)| cursors.next(*stream).max(track.first());
        let Some(least) = wanted.iter().map(next).min() else { return Ok(None) };
        let ticks = least..least.saturating_add(rows::page_ticks(wanted.len() * self.lanes));
        let (streams, tracks): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
        let all = match timeline.read(&tracks, ticks.clone(), self.detail) {
            Err(Error::Dropped { floor, .. }) => {
                self.drop_below(floor);
                return self.read(cluster, cursors);
            }
            Err(lost @ Error::Volume(volumes::Error::Lost(_))) => {
                self.explain(lost, &mut timeline, cursors)?;
                return self.read(cluster, cursors);
            }
            all => all?,
        };
        let series = |((stream, track), mut series): ((u32, Track), Vec<Series>)| {
            let ended = (track.end() <= ticks.end).then(|| nothing_from(track.end()));
            let series =
                Series { stop: track.stop(), next: Some(track.end()), ..series.pop().or(ended)? };
            Some((stream, series, track.column.kind))
        };
        Ok(Some(streams.into_iter().zip(tracks).zip(all).filter_map(series).collect()))
    }
}

/// By zone, what the recorders' hosts find on their disks: the tick below which there are no outputs, and the floor.
/// Some disk of each zone must tell, as some recorder would have to.
fn beginnings(cluster: &Cluster) -> Result<Option<Vec<(u64, u64)>>, Error> {
    let client = cluster.client()?;
    let ask = |host| {
        let host = api::supervisor(host);
        client.get_json::<Vec<(u32, (u64, u64))>>(host, api::BEGINNINGS, HOST_PATIENCE)
    };
    let ask_zone = async |zone| {
        let answers = join_all(cluster.keepers(zone).map(&ask)).await.into_iter().flatten();
        let own = answers.flatten().filter(|it| it.0 == zone).map(|it| it.1);
        own.reduce(|one, other| (one.0.max(other.0), one.1.max(other.1)))
    };
    let zones = (0..cluster.manifest.zones.len() as u32).map(&ask_zone);
    Ok(net::runtime()?.block_on(join_all(zones)).into_iter().collect())
}

/// For a stream that no recorder has, so its column means nothing.
pub fn nothing_from(tick: u64) -> Series {
    Series::empty(Column::Output(0), tick)
}

/// No tick is passed over without a word. `present` is the first tick of the present model, if that has
/// the stream.
fn end_before_gaps(pieces: &mut [Piece], present: Option<u64>) {
    let nexts = Vec::from_iter(pieces.iter().skip(1).map(|it| it.ticks.start).chain(present));
    for (piece, _) in pieces.iter_mut().zip(nexts).filter(|(it, next)| it.ticks.end < *next) {
        piece.stop.get_or_insert(Stop { tick: piece.ticks.end, cause: DROPPED });
    }
}
