//! Following streams and inputs as they are saved: each in order, with no gap or repeat, across any failure.
//!
//! All three recorders of a zone are followed at once and a tick is delivered once two have given it, so one
//! that is dead, paused, cut off or faulty costs no time. Stalls are timed on the client's own clock, and so
//! are reported even when nothing answers. When the run ends, the rest is read from the [`crate::Archive`].
//! When another plan takes over, the watch reads on through the old plan's chapter into the new logs.

mod ages;
mod bookmark;
mod cursors;
mod earlier;
mod endings;
mod event;
mod followers;
mod lanes;
pub(crate) mod legend;
pub(crate) mod lines;
mod recount;
mod rereading;
mod rest;
mod successor;

pub use ages::Ages;
pub use bookmark::Bookmark;
pub use endings::Endings;
pub use event::{Event, Sample};
pub use legend::{Legend, all_resume};
pub use lines::{Form, print_all};
pub(crate) use successor::goes_on;

use crate::columns::DROPPED;
use crate::signal::{self, Choice, Signal};
use crate::timeline::{Side, Timeline};
use crate::{Detail, Error};
use bookmark::Difference;
use cursors::{Cursors, Gap};
use deploy::Cluster;
use followers::Followers;
use lanes::{Lanes, Turn};
use recorder::api::{Series, Stop};
use recount::{Claim, Recount};
use rereading::Rereading;
use rest::Rest;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use successor::Successor;
use trace::Kind;

/// How long [`Watch::poll`] waits for news, and so how late a stall may be reported.
const POLL: Duration = Duration::from_millis(10);

/// Before it asks again for volumes that were out of reach.
const RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default)]
pub enum Start {
    /// The oldest tick that is kept: 0, unless the run was pruned.
    #[default]
    Oldest,
    Tick(u64),
    /// Each stream's last saved tick.
    Latest,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// Names or patterns; none means every output. One that names no output names inputs.
    pub streams: Vec<String>,
    /// Whether those name inputs as well.
    pub inputs: bool,
    /// Whether values come with the times at which they were stored.
    pub times: bool,
    pub from: Start,
    /// The tick after the last one wanted.
    pub to: Option<u64>,
    /// How long a stream may go without a new value before it counts as stalled.
    pub stall_after: Duration,
}

impl Options {
    pub const STALL_AFTER_MS: u64 = deploy::events::STALL_MS;

    fn choice(&self) -> Choice<'_> {
        Choice { patterns: &self.streams, inputs: self.inputs }
    }
}

impl Default for Options {
    fn default() -> Self {
        let stall_after = Duration::from_millis(Self::STALL_AFTER_MS);
        Self {
            streams: Vec::new(),
            inputs: false,
            times: false,
            from: Start::Oldest,
            to: None,
            stall_after,
        }
    }
}

pub struct Watch<'a> {
    cluster: &'a Cluster,
    /// The watched streams that only earlier models had.
    former: Vec<Signal>,
    /// Once the plan has been changed. The cursors then go by its streams.
    successor: Option<Arc<Successor>>,
    cursors: Arc<Mutex<Cursors>>,
    to: Option<u64>,
    detail: Detail,
    /// How many batches may wait for [`Self::poll`]. One of history has megabytes.
    pub(crate) ahead: usize,
    /// Of a run that is live, or has been.
    endings: Option<Endings>,
    /// Until all cursors have reached the recorders' ticks.
    lanes: Option<Lanes>,
    /// Of the streams that have, until the run is over.
    followers: Option<Followers>,
    /// While it is over.
    rest: Option<Rest>,
    /// A run that had ended before the watch began has no stalls.
    was_live: bool,
    /// When the streams were last searched for stalls, which costs more than most batches do.
    searched: Instant,
    rereading: Rereading,
    recount: Recount,
    /// Of the start that it follows.
    start_stamp: Option<SystemTime>,
}

impl<'a> Watch<'a> {
    pub fn new(cluster: &'a Cluster, options: &Options) -> Result<Self, Error> {
        Self::resuming(cluster, options, &BTreeMap::new())
    }

    /// A stream that has a bookmark under its name goes on from there, also if the model no longer has
    /// it. The watch fails if what the bookmark covers is no longer saved, or has other values.
    pub fn resuming(
        cluster: &'a Cluster,
        options: &Options,
        bookmarks: &BTreeMap<String, Bookmark>,
    ) -> Result<Self, Error> {
        let (streams, former) =
            legend::choose(cluster, (options.choice(), options.from), bookmarks)?;
        let legend = Legend { manifest: &cluster.manifest, former: &former };
        let from = if let Start::Tick(tick) = options.from { Some(tick) } else { None };
        let mut starts = vec![from; streams.len()];
        if let Start::Latest = options.from {
            let all = streams.iter().map(|&it| legend.signal(it)).zip(&mut starts);
            start_at_latest(cluster, all.filter(|it| !bookmarks.contains_key(&it.0.column.name)))?;
        }
        Self::of(cluster, (streams, former), starts, options, bookmarks)
    }

    /// For just these signals, each from its own tick or its bookmark, whatever the options name. Also gives their numbers.
    pub(crate) fn of_signals(
        cluster: &'a Cluster,
        signals: &[(Signal, u64)],
        options: &Options,
        bookmarks: &BTreeMap<String, Bookmark>,
    ) -> Result<(Self, Vec<u32>), Error> {
        let (streams, former) = legend::number(&cluster.manifest, signals.iter().map(|it| &it.0));
        let starts = signals.iter().map(|it| Some(it.1)).collect();
        Ok((Self::of(cluster, (streams.clone(), former), starts, options, bookmarks)?, streams))
    }

    fn of(
        cluster: &'a Cluster,
        (streams, former): (Vec<u32>, Vec<Signal>),
        mut starts: Vec<Option<u64>>,
        options: &Options,
        bookmarks: &BTreeMap<String, Bookmark>,
    ) -> Result<Self, Error> {
        let legend = Legend { manifest: &cluster.manifest, former: &former };
        // The marks of substitutes come with the times.
        let has_inputs = streams.iter().any(|&it| legend.sided(it).0 == Side::Inputs);
        let detail = if options.times || has_inputs { Detail::All } else { Detail::Pedigrees };
        let (to, mut rereading) = (options.to.unwrap_or(u64::MAX), Rereading::default());
        let kinds = std::cell::LazyCell::new(|| legend::kinds(cluster));
        for (&stream, start) in streams.iter().zip(&mut starts) {
            let name = legend.column(stream).name.as_str();
            let Some(&seen) = bookmarks.get(name) else { continue };
            *start = Some(if seen.next() <= to { seen.first() } else { to });
            if seen.next() <= to {
                rereading.add(stream, seen, || kinds[name].clone());
            }
        }
        let cursors =
            Cursors::new(streams.into_iter().zip(starts), to, options.stall_after, Instant::now());
        let was_live = !cluster.is_stopped();
        Ok(Self {
            cluster,
            successor: None,
            endings: was_live.then(|| Endings::start(cluster, &cursors)).transpose()?,
            lanes: Lanes::start(cluster, &cursors, &former, Arc::new(|_, _| true), detail)?,
            detail,
            former,
            cursors: Arc::new(Mutex::new(cursors)),
            to: options.to,
            followers: None,
            ahead: 2,
            rest: None,
            was_live,
            searched: Instant::now(),
            rereading,
            recount: Recount::new(),
            start_stamp: cluster.start_stamp(),
        })
    }

    pub fn legend(&self) -> Legend<'_> {
        Legend { manifest: &self.cluster.manifest, former: &self.former }
    }

    /// What a stream's bookmark has become by being compared, before the values that follow it. That
    /// one covers only what is kept.
    pub fn take_bookmark(&mut self, stream: u32) -> Option<Bookmark> {
        self.rereading.take_place(stream)
    }

    /// The last value that a stream's bookmark covers, once that has been compared.
    pub fn take_last_seen(&mut self, stream: u32) -> Option<(Kind, u64)> {
        self.rereading.take_last_seen(stream)
    }

    fn cluster(&self) -> &Cluster {
        self.successor.as_ref().map_or(self.cluster, |it| &it.cluster)
    }

    fn run_is_over(&self) -> bool {
        self.endings.as_ref().is_some_and(|it| it.run_is_over(self.cluster()))
    }

    /// The legend's number for a cursor's.
    fn first_number(&self, stream: u32) -> u32 {
        self.successor.as_ref().map_or(stream, |it| it.first_number(stream))
    }

    fn name(&self, stream: u32) -> String {
        self.legend().column(stream).name.clone()
    }

    /// The next events, which may be none; it waits about 10 ms for them. `None` is the end: the run
    /// is over or the streams are, and every saved value has been delivered.
    pub fn poll(&mut self) -> Result<Option<Vec<Event>>, Error> {
        if self.recount.is_due()? {
            let (cluster, claims) =
                (self.successor.as_ref().map_or(self.cluster, |it| &it.cluster), self.claims());
            self.recount.begin(cluster, claims)?;
        }
        let Some(mut events) = self.poll_all()? else { return Ok(None) };
        match self.rereading.compare(&mut events) {
            Ok(()) => Ok(Some(events)),
            Err((stream, Difference::Within(ticks))) => Err(Error::Rewritten {
                name: self.name(stream),
                from: ticks.start,
                to: ticks.end - 1,
            }),
            Err((stream, Difference::By(tick))) => {
                Err(Error::Remade { name: self.name(stream), tick })
            }
        }
    }

    /// The streams that have yet to be compared.
    fn claims(&self) -> Vec<Claim> {
        let claim = |(stream, seen)| Claim { signal: self.legend().signal(stream), seen };
        self.rereading.open().map(claim).collect()
    }

    /// Whether the plan has been changed, or the run resumed, which may be on other ports.
    fn is_outdated(&self) -> bool {
        self.cluster().has_changed() || self.cluster().start_stamp() != self.start_stamp
    }

    fn poll_all(&mut self) -> Result<Option<Vec<Event>>, Error> {
        let events = match self.events() {
            Ok(None) if !self.is_outdated() => {
                recount::last(self.cluster(), self.claims()).map(|()| None)
            }
            events => events,
        };
        // Whatever has ended or failed, the next plan or start goes on.
        if !matches!(events, Ok(Some(_))) && self.is_outdated() {
            return self.follow_change().map(|()| Some(Vec::new()));
        }
        let mut events = events?;
        if let Some((events, successor)) = events.as_mut().zip(self.successor.as_ref()) {
            events.iter_mut().for_each(|event| successor.translate(self.cluster, event));
        }
        Ok(events)
    }

    fn follow_change(&mut self) -> Result<(), Error> {
        (self.followers, self.rest) = (None, None);
        let start_stamp = self.cluster().start_stamp();
        if std::mem::replace(&mut self.start_stamp, start_stamp) != start_stamp
            && !self.cluster().is_stopped()
        {
            // Any farewell was an earlier start's.
            self.endings = None;
        }
        let (first, last) = (self.legend(), self.successor.as_deref());
        let (successor, cursors) = Successor::new(
            (self.cluster(), first),
            self.cluster.past.chapters.len(),
            last,
            &mut lock(&self.cursors),
        )?;
        let successor = Arc::new(successor);
        let shower = successor.clone();
        let is_shown = Arc::new(move |stream, chapter| shower.shows(stream, chapter));
        self.lanes =
            Lanes::start(&successor.cluster, &cursors, &successor.dropped, is_shown, self.detail)?;
        self.endings.iter_mut().try_for_each(|it| it.turn_to(&successor.cluster, &cursors))?;
        (self.successor, self.cursors) = (Some(successor), Arc::new(Mutex::new(cursors)));
        if self.lanes.is_none() { self.notice_resumption() } else { Ok(()) }
    }

    /// What earlier plans saved, and what is saved meanwhile of the streams that have caught up.
    fn catch_up(&mut self, mut lanes: Lanes) -> Result<Vec<Event>, Error> {
        let mut events;
        let wait = if self.followers.is_some() { Duration::ZERO } else { POLL };
        // What one lane has delivered must not be lost to another's error, so each call takes one turn.
        if let Some(turn) = lanes.receive(wait) {
            events = self.take_turn(&lanes, turn)?;
        } else {
            let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
            let live = self.followers.as_mut().map(|it| it.receive(cluster, POLL)).transpose()?;
            events = self.accept_present(live.unwrap_or_default())?;
            self.search_for_stalls(lanes.unplaced(), &mut events);
        }
        self.lanes = (!lanes.are_over()).then_some(lanes);
        Ok(events)
    }

    fn take_turn(&mut self, lanes: &Lanes, turn: Turn) -> Result<Vec<Event>, Error> {
        let Turn { lane, cursors: own, page } = turn;
        own.all().for_each(|stream| lock(&self.cursors).take_up(stream, own.next(stream)));
        let page = match page {
            Ok(page) => page,
            Err(Error::Volume(cause @ volumes::Error::Unreachable { .. }))
                if self.run_is_over() =>
            {
                return Err(Error::LeftBehind(cause));
            }
            Err(error @ Error::Unavailable { .. })
                if self.run_is_over() || self.cluster().is_stopped() =>
            {
                return Err(error);
            }
            // Hosts and recorders that are away cost a stall here, as they do later.
            Err(Error::Volume(volumes::Error::Unreachable { .. }) | Error::Unavailable { .. })
                if !self.cluster().has_changed() =>
            {
                return lanes.go_on(lane, &own, RETRY).map(|()| Vec::new());
            }
            Err(error) => return Err(error),
        };
        lock(&self.cursors).excuse(own.all(), Instant::now());
        let Some(page) = page else { return self.end_lane(lanes, &own) };
        let events = self.accept(page.into_iter().map(|it| (it.0, it.1, Ages::default(), it.2)))?;
        lanes.go_on(lane, &lock(&self.cursors), Duration::ZERO).map(|()| events)
    }

    /// Ends each stream of a lane that the present plan lacks, and follows the others.
    fn end_lane(&mut self, lanes: &Lanes, own: &Cursors) -> Result<Vec<Event>, Error> {
        let cluster = self.cluster();
        let end = |(stream, tick)| {
            let stop = Some(Stop { tick, cause: DROPPED });
            (stream, Series { stop, ..earlier::nothing_from(tick) }, Ages::default(), Kind::Bool)
        };
        let is_dropped =
            |&(stream, _): &(u32, u64)| stream as usize >= signal::count(&cluster.manifest);
        let ends = Vec::from_iter(own.open().filter(is_dropped).map(end));
        let events = self.accept(ends.into_iter())?;
        self.notice_resumption()?;
        let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
        if self.endings.is_some() && cluster.has_logs() && !self.run_is_over() {
            self.follow(|it| !lanes.is_reading(it))?;
        } else {
            self.followers = None;
        }
        Ok(events)
    }

    fn follow(&mut self, chosen: impl Fn(u32) -> bool) -> Result<(), Error> {
        let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
        let followers = self.followers.take().map_or_else(|| Followers::new(cluster, self.ahead), Ok)?;
        self.followers.insert(followers).add(
            cluster,
            &self.cursors,
            (self.to, self.detail.has_times()),
            chosen,
        );
        Ok(())
    }

    /// The run may have been resumed while its past was read.
    fn notice_resumption(&mut self) -> Result<(), Error> {
        let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
        if self.was_live || !cluster.is_stopped() {
            if self.endings.is_none() {
                self.endings = Some(Endings::start(cluster, &lock(&self.cursors))?);
            }
            self.was_live = true;
        }
        Ok(())
    }

    fn events(&mut self) -> Result<Option<Vec<Event>>, Error> {
        if let Some(lanes) = self.lanes.take() {
            return self.catch_up(lanes).map(Some);
        }
        let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
        // A run on one machine ends at its last tick, and may be resumed with another. Hosts stay up.
        let last = cluster.settings.tick_limit.filter(|_| !cluster.manifest.local);
        let is_done = |(_, next): (u32, u64)| last.is_some_and(|last| next >= last);
        if lock(&self.cursors).open().all(is_done) || !cluster.has_logs() {
            return Ok(None);
        }
        if self.run_is_over() {
            self.followers = None;
        } else if self.endings.is_some() && self.followers.is_none() {
            // Also if the hosts have been started again.
            self.rest = None;
            self.follow(|_| true)?;
        }
        let cluster = self.successor.as_ref().map_or(self.cluster, |it| &it.cluster);
        let series = match (&mut self.followers, &mut self.rest) {
            (Some(followers), _) => followers.receive(cluster, POLL)?,
            (_, Some(rest)) => {
                let page = rest.receive(POLL);
                if let (Ok(None) | Err(_), Some(endings)) = (&page, &mut self.endings) {
                    // The recorders that it has asked may be those of a later start.
                    endings.ask_again(cluster, &self.cursors)?;
                    if !endings.run_is_over(cluster) {
                        self.rest = None;
                        return Ok(Some(Vec::new()));
                    }
                }
                let Some(page) = page? else { return Ok(None) };
                // History has no known age.
                page.into_iter().map(|series| (series, Ages::default())).collect()
            }
            (None, rest) => {
                let endings = self.endings.take_if(|_| cluster.manifest.local);
                *rest = Some(Rest::start(cluster, &self.cursors, endings, self.detail)?);
                Vec::new()
            }
        };
        let mut events = self.accept_present(series)?;
        let has_searched = self.search_for_stalls(std::iter::empty(), &mut events);
        Ok((!(has_searched && events.is_empty() && self.is_outdated())).then_some(events))
    }

    /// If that is due, which it returns.
    fn search_for_stalls(
        &mut self,
        excused: impl Iterator<Item = u32>,
        events: &mut Vec<Event>,
    ) -> bool {
        let is_due = self.was_live && self.searched.elapsed() >= POLL;
        if is_due {
            self.searched = Instant::now();
            let mut cursors = lock(&self.cursors);
            cursors.excuse(excused, self.searched);
            cursors.find_stalls(self.searched, events);
        }
        is_due
    }

    /// Series of the present plan's recorders.
    fn accept_present(&mut self, all: Vec<(Series, Ages)>) -> Result<Vec<Event>, Error> {
        let successor = self.successor.clone();
        let manifest = &successor.as_ref().map_or(self.cluster, |it| &it.cluster).manifest;
        self.accept(all.into_iter().map(|(series, ages)| {
            let kind = crate::columns::look_up(manifest, series.column).0.kind.clone();
            (signal::number(manifest, series.column), series, ages, kind)
        }))
    }

    fn accept(
        &mut self,
        all: impl Iterator<Item = (u32, Series, Ages, Kind)>,
    ) -> Result<Vec<Event>, Error> {
        let (mut cursors, now, mut events) = (lock(&self.cursors), Instant::now(), Vec::new());
        for (stream, series, ages, kind) in all {
            if let Some(tick) = cursors.contradiction(stream, &series) {
                return Err(Error::Remade { name: self.name(self.first_number(stream)), tick });
            }
            if let Some(Gap { stream, first, .. }) = cursors.gap(stream, &series)
                && self.rereading.excuse(self.first_number(stream), first)
            {
                cursors.take_up(stream, first);
            }
            cursors.accept((stream, series), (&kind, ages), now, &mut events).map_err(
                |Gap { stream, wanted, first }| {
                    let name = self.name(self.first_number(stream));
                    let seen = self.rereading.open().find(|it| it.0 == self.first_number(stream));
                    Error::Pruned { name, wanted: seen.map_or(wanted, |it| it.1), first }
                },
            )?;
        }
        Ok(events)
    }
}

/// It asks only the zones of these streams.
fn start_at_latest<'s>(
    cluster: &Cluster,
    streams: impl Iterator<Item = (Signal, &'s mut Option<u64>)>,
) -> Result<(), Error> {
    let (signals, starts): (Vec<_>, Vec<_>) = streams.unzip();
    if !signals.is_empty() {
        let tracks = Timeline::new(cluster).tracks_of(&signals)?;
        for (start, track) in starts.into_iter().zip(tracks) {
            *start = Some(track.end().saturating_sub(1).max(track.first()));
        }
    }
    Ok(())
}

fn lock(cursors: &Mutex<Cursors>) -> MutexGuard<'_, Cursors> {
    cursors.lock().expect("nothing panics while it holds the cursors")
}
