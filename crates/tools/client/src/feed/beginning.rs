//! Which signals a subscription has, and from which ticks: at its start, and after each change of plan.

use super::cursor::{Cursor, Many, Place, Places, State, fingerprint};
use super::line::{Line, Placing, Source};
use super::subscription::{PATIENCE, Subscription};
use super::{Feed, Model, News, Request};
use crate::Error;
use crate::signal::{self, Signal, key};
use crate::timeline::Side;
use crate::watch::{Bookmark, Legend, Start, goes_on, legend};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;
use tokio::time::timeout_at;

pub async fn subscribe(feed: &Feed, request: Request) -> Result<Subscription, Error> {
    let (model, after, from) = (feed.model().await?, request.after.clone(), request.from);
    let mut this = Subscription::new(feed, &model, request);
    match after {
        None => this.begin(from)?,
        Some(Cursor { plan: Some((plan, _)), .. }) if !model.follows(plan) => {
            return Err(Error::OtherRun);
        }
        Some(Cursor { place: Places::One(bookmark), .. }) => this.resume_one(bookmark)?,
        Some(Cursor { plan, place: Places::Many(many) }) => {
            this.resume(plan.map_or(0, |it| it.0), &many)?
        }
    }
    this.list_named();
    if this.request.after.is_none() && from.is_none() {
        this.find_latest().await?;
    }
    Ok(this)
}

const UNPLACED: Place = Place { next: 0, state: State::Unplaced };

fn unseen(next: u64) -> Place {
    Place { next, state: State::Unseen }
}

impl Subscription {
    fn begin(&mut self, from: Option<u64>) -> Result<(), Error> {
        let (model, start) = (self.model.clone(), from.map_or(Start::Latest, Start::Tick));
        let (chosen, former) =
            legend::choose(&model.cluster, (self.request.choice(), start), &[].into())?;
        let legend = Legend { manifest: &model.cluster.manifest, former: &former };
        chosen
            .into_iter()
            .for_each(|it| self.add(legend.signal(it), from.map_or(UNPLACED, unseen)));
        if let ([name], [line]) = (&self.request.names[..], &self.lines[..])
            && line.signal.key() == (Side::Streams, name)
        {
            self.bookmark = Some(Bookmark::before(from.unwrap_or(0)));
        }
        Ok(())
    }

    /// Waits until one signal has been placed, and a moment more for the others.
    async fn find_latest(&mut self) -> Result<(), Error> {
        let mut deadline = None;
        loop {
            let (mut is_asking, mut outage) = (false, None);
            for line in self.lines.iter_mut().filter(|it| it.place.state == State::Unplaced) {
                match line.place_at_latest()? {
                    Placing::Done => _ = deadline.get_or_insert(Instant::now() + PATIENCE),
                    Placing::Asking => is_asking = true,
                    Placing::Outage(cause) => outage = Some(cause),
                }
            }
            match (deadline, outage) {
                (None, Some(cause)) if !is_asking => return Err(Error::Relayed(cause)),
                _ if !is_asking => break,
                (None, _) => self.wake.notified().await,
                (Some(at), _) if timeout_at(at.into(), self.wake.notified()).await.is_err() => {
                    break;
                }
                _ => {}
            }
        }
        let now = Instant::now();
        self.lines.iter_mut().for_each(|it| it.moved = now);
        self.bookmark.iter_mut().for_each(|it| *it = Bookmark::before(self.lines[0].next));
        Ok(())
    }

    fn resume_one(&mut self, bookmark: Bookmark) -> Result<(), Error> {
        let named =
            |name| legend::ever(&self.model.cluster).find(|&it| key(it) == (Side::Streams, name));
        let one = if let [name] = &self.request.names[..] { named(name) } else { None };
        let why = "this id is that of one stream, so the request needs the name of that stream";
        self.add(Signal::new(one.ok_or(Error::Cursor(why.into()))?), unseen(bookmark.next()));
        (self.bookmark, self.lines[0].uncompared) = (Some(bookmark), bookmark.has_seen());
        Ok(())
    }

    fn resume(&mut self, plan: u64, many: &Many) -> Result<(), Error> {
        let model = self.model.clone();
        let chapter = model.cluster.past.chapters.iter().find(|it| it.plan == plan);
        let then = match chapter.filter(|_| plan != model.plan()) {
            Some(chapter) => Vec::from_iter(signal::kept(chapter).map(|it| (it.0, &it.1.column))),
            None => Vec::from_iter(signal::present(&model.cluster.manifest)),
        };
        let (named, _) =
            self.request.choice().pick(&Vec::from_iter(then.iter().map(|&it| key(it))));
        let named = Vec::from_iter(named.into_iter().map(|it| then[it as usize]));
        let why = "this id is that of a request for other signals, or its plan's ticks are gone";
        let places = many.places().filter(|it| it.len() == named.len());
        let places = places.filter(|_| many.names == fingerprint(named.iter().map(|&it| key(it))));
        let places = places.ok_or_else(|| Error::Cursor(why.into()))?;
        let mut all = Vec::from_iter(named.into_iter().zip(places));
        if !many.others.is_empty() {
            let mut known: HashMap<_, _> =
                legend::ever(&model.cluster).map(|it| (key(it), it)).collect();
            all.iter().for_each(|it| _ = known.remove(&key(it.0)));
            for (side, name, place) in &many.others {
                let signal =
                    known.remove(&(*side, name)).ok_or_else(|| Error::Cursor(why.into()))?;
                all.push((signal, *place));
            }
        }
        for (signal, place) in all {
            self.add(Signal::new(signal), place);
        }
        self.owed = many.check;
        self.uncompared = self.lines.iter().filter(|it| it.uncompared).count();
        self.take_in_added(plan);
        Ok(())
    }

    /// In the type that the present model gives it.
    fn add(&mut self, signal: Signal, place: Place) {
        let signal = self.model.find(signal.key()).map_or(signal, |it| it.0);
        let mut line = Line::new(signal, place);
        line.typed_from = self.model.cluster.past.first_tick_of(&line.signal.column.name);
        self.lines.push(line);
        self.attach(self.lines.len() - 1);
    }

    /// Gives a line the slot of the present model, if that has its signal.
    pub(super) fn attach(&mut self, number: usize) {
        let line = &mut self.lines[number];
        let from = (line.place.state != State::Unplaced).then_some(line.next);
        line.slot = self.model.find(line.signal.key()).map(|it| self.feed.slot(it.0, it.1, from));
        line.slot.iter().for_each(|it| it.wake(&self.wake));
        (line.source, line.plan, line.moved) = (Source::Waiting, self.model.plan(), Instant::now());
    }

    /// Attaches a line that has stopped under an earlier plan, if the present one may take it up.
    pub(super) fn take_up(&mut self, number: usize) {
        let line = &self.lines[number];
        let now = self.model.find(line.signal.key()).filter(|_| line.plan != self.model.plan());
        if now.is_some_and(|it| goes_on(&line.signal.column.kind, &it.0.column.kind)) {
            self.attach(number);
        }
    }

    /// Turns to a later plan of the same run.
    pub(super) fn adopt(&mut self, model: Arc<Model>) {
        let plan = self.model.plan();
        if !model.follows(plan) {
            return;
        }
        self.model = model;
        if self.model.plan() != plan {
            self.tell(News::Model(self.model.clone()));
            for number in 0..self.lines.len() {
                let line = &self.lines[number];
                if matches!(line.source, Source::Ended) && line.stop.is_some() {
                    self.take_up(number);
                }
            }
            self.take_in_added(plan);
            self.list_named();
        }
    }

    /// Each begins where the model that followed this plan's does. A watch passes over the ticks that a signal lacks.
    fn take_in_added(&mut self, plan: u64) {
        let model = self.model.clone();
        let past = &model.cluster.past;
        let Some(chapter) = past.chapters.iter().find(|it| it.plan == plan) else { return };
        let Some(next) = past.editions.get(chapter.edition + 1) else { return };
        for (signal, _) in self.named().into_iter().filter(|it| it.1.is_none()) {
            let from = next.first_tick_of(&signal.column.name);
            self.add(signal, unseen(from));
        }
    }

    /// The present model's signals that the request names, each with its line.
    fn named(&self) -> Vec<(Signal, Option<u32>)> {
        if self.bookmark.is_some() {
            return Vec::new();
        }
        let all = Vec::from_iter(signal::present(&self.model.cluster.manifest));
        let lines: HashMap<_, _> = self.lines.iter().map(|it| it.signal.key()).zip(0..).collect();
        let (named, _) = self.request.choice().pick(&Vec::from_iter(all.iter().map(|&it| key(it))));
        let named = named.into_iter().map(|it| all[it as usize]);
        named.map(|it| (Signal::new(it), lines.get(&key(it)).copied())).collect()
    }

    /// For its cursor.
    fn list_named(&mut self) {
        let named = self.named();
        self.names = fingerprint(named.iter().map(|it| it.0.key()));
        self.lines.iter_mut().for_each(|it| it.is_named = false);
        self.named = named.iter().map(|it| it.1).collect();
        self.named.iter().flatten().for_each(|&it| self.lines[it as usize].is_named = true);
    }

    /// From which a subscription to the same names goes on, after the last news that this one has given.
    pub fn cursor(&self) -> Cursor {
        let plan = Some((self.model.plan(), self.model.cluster.past.chapters.len()));
        if let Some(bookmark) = self.bookmark {
            return Cursor { plan, place: Places::One(bookmark) };
        }
        let others =
            self.lines.iter().filter(|it| !it.is_named && it.place.state != State::Stopped);
        let others = others.map(|it| (it.signal.side, it.signal.column.name.clone(), it.place));
        let check = self.lines.iter().fold(self.owed, |sum, it| sum.wrapping_add(it.share));
        let place = |line: &Option<u32>| match line {
            Some(line) => self.lines[*line as usize].place,
            None => unseen(self.request.from.unwrap_or(0)),
        };
        let many = Many::new((self.names, check), self.named.iter().map(place), others.collect());
        Cursor { plan, place: Places::Many(many) }
    }
}
