//! One client's signals. Each is read from its slot, or from a watch of the client's own until the slot has its next tick.
//!
//! News is *gathered* into a queue, and then *given*. Only what has been given moves the cursor.

use super::catch_up::{CatchUp, Finding, Findings};
use super::cursor::{Place, State};
use super::line::{Line, Placing, Source};
use super::slot::{Ending, Ring};
use super::{Feed, Model, News, Request, Sample};
use crate::watch::{Bookmark, Event, Options, goes_on};
use crate::{Error, Signal, signal};
use recorder::api::{Pedigree, Stop};
use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::Sleep;
use trace::Kind;

/// About the most values that are gathered at once.
const BATCH: usize = 1 << 15;
/// A look at all slots takes time, so they are this far apart for each signal, up to a tick.
const PACE_PER_SIGNAL: Duration = Duration::from_nanos(500);
const TICK: Duration = Duration::from_millis(20);
/// How long it waits for zones that are late: to place its slots, or to confirm its cursor.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// Dropping it frees all that only it needs.
pub struct Subscription {
    pub(super) feed: Feed,
    pub(super) model: Arc<Model>,
    pub(super) request: Request,
    pub(super) lines: Vec<Line>,
    /// The lines of the model's signals that the request names, and the fingerprint of those.
    pub(super) named: Vec<Option<u32>>,
    pub(super) names: u32,
    /// If it is of one stream by its name.
    pub(super) bookmark: Option<Bookmark>,
    /// The shares of a cursor's checksum that have yet to be found again, and how many there are.
    pub(super) owed: u32,
    pub(super) uncompared: usize,
    pub(super) wake: Arc<Notify>,
    models: watch::Receiver<Option<Arc<Model>>>,
    findings: (mpsc::Sender<Findings>, mpsc::Receiver<Findings>),
    /// A value comes with the pedigree of the ticks before it.
    queue: VecDeque<(News, Option<Pedigree>)>,
    failure: Option<Error>,
    began: Instant,
    gathered: Instant,
    /// No line stalls before this.
    timer: Pin<Box<Sleep>>,
}

impl Subscription {
    pub(super) fn new(feed: &Feed, model: &Arc<Model>, request: Request) -> Self {
        let mut models = feed.0.model.subscribe();
        models.mark_changed();
        Self {
            feed: feed.clone(),
            model: model.clone(),
            request,
            lines: Vec::new(),
            named: Vec::new(),
            names: 0,
            bookmark: None,
            owed: 0,
            uncompared: 0,
            wake: Arc::default(),
            models,
            findings: mpsc::channel(2),
            queue: VecDeque::new(),
            failure: None,
            began: Instant::now(),
            gathered: Instant::now(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }
    }

    /// It has so many signals so far. Their numbers never change.
    pub fn count(&self) -> usize {
        self.lines.len()
    }

    pub fn signal(&self, number: u32) -> &Signal {
        &self.lines[number as usize].signal
    }

    /// None is the end: the run is over or the signals are, and all that was saved has been given. A call that is
    /// dropped loses nothing.
    pub async fn next(&mut self) -> Result<Option<News>, Error> {
        loop {
            if let Some(news) = self.try_next() {
                return Ok(Some(news));
            } else if let Some(error) = self.failure.take() {
                self.lines.iter_mut().for_each(|it| (it.source, it.slot) = (Source::Ended, None));
                return Err(error);
            }
            let (queued, has_more) = (self.queue.len(), self.gather());
            if has_more || self.queue.len() > queued || self.failure.is_some() {
                // A long history must not keep the thread from other clients.
                tokio::task::consume_budget().await;
            } else if !self.is_over() {
                self.wait().await;
            } else if self.queue.is_empty() {
                // The change that has ended its signals may have brought others.
                if let Ok(model) = self.feed.model().await {
                    self.adopt(model);
                }
                if self.is_over() && self.queue.is_empty() {
                    return Ok(None);
                }
            }
        }
    }

    fn is_over(&self) -> bool {
        self.lines.iter().all(|it| matches!(it.source, Source::Ended))
    }

    async fn wait(&mut self) {
        tokio::select! {
            biased;
            () = &mut self.timer => {
                // What has come meanwhile is no stall.
                self.gather();
                self.find_stalls();
            }
            () = self.wake.notified() => {
                let pace = (PACE_PER_SIGNAL * self.lines.len() as u32).min(TICK);
                if pace >= Duration::from_millis(1) {
                    tokio::time::sleep_until((self.gathered + pace).into()).await;
                }
            }
        }
    }

    /// The next news, if that has been gathered already.
    pub fn try_next(&mut self) -> Option<News> {
        if self.uncompared > 0 && self.began.elapsed() < PATIENCE && !self.is_over() {
            return None;
        }
        loop {
            if let Some(limit) = self.request.max_age
                && let News::Value { signal, sample, .. } = self.queue.front()?.0
                && let is_old = sample.age().is_none_or(|it| it > limit)
                && self.lines[signal as usize].is_old.replace(is_old) != Some(is_old)
            {
                return Some(News::Aged { signal, tick: sample.tick, is_old });
            }
            let (news, pedigree) = self.queue.pop_front()?;
            match &news {
                News::Value { signal, kind, sample } => {
                    if let Some(bookmark) = &mut self.bookmark {
                        bookmark.turn_to(sample.tick, pedigree);
                        bookmark.push(sample.tick, &[sample.bits], kind);
                    }
                    let differs = self.lines[*signal as usize].note(sample, kind, pedigree);
                    if self.request.changes && !differs {
                        continue;
                    }
                }
                &News::Stopped { signal, tick, .. } => {
                    let line = &mut self.lines[signal as usize];
                    line.place = Place { next: tick.max(line.place.next), state: State::Stopped };
                    (line.share, line.last) = (0, None);
                }
                _ => {}
            }
            return Some(news);
        }
    }

    pub(super) fn tell(&mut self, news: News) {
        self.queue.push_back((news, None));
    }

    fn fail(&mut self, error: Error) {
        self.failure.get_or_insert(error);
    }

    /// Returns whether another call may find more at once.
    fn gather(&mut self) -> bool {
        self.gathered = Instant::now();
        if self.models.has_changed().unwrap_or(false) {
            let model = self.models.borrow_and_update().clone();
            model.into_iter().for_each(|it| self.adopt(it));
        }
        let mut has_more = false;
        if let Ok((lease, findings)) = self.findings.1.try_recv() {
            for (number, finding) in findings {
                let source = &self.lines[number as usize].source;
                if matches!(source, Source::Own(it) if Arc::as_ptr(it) == lease.as_ptr()) {
                    self.take_finding(number as usize, finding);
                }
            }
            has_more = true;
        }
        let (mut behind, mut is_placing) = (Vec::new(), false);
        for number in 0..self.lines.len() {
            let line = &mut self.lines[number];
            if line.place.state == State::Unplaced {
                match line.place_at_latest() {
                    Ok(Placing::Done) => {}
                    waits => {
                        self.failure = self.failure.take().or(waits.err());
                        continue;
                    }
                }
            }
            if self.request.to.is_some_and(|to| line.next >= to) {
                (line.source, line.slot) = (Source::Ended, None);
            }
            if matches!(line.source, Source::Ended) {
                continue;
            }
            let slot = line.slot.clone();
            let ring = slot.as_ref().map(|it| it.ring());
            if !ring.as_ref().is_some_and(|ring| self.turn_to_slot(number, ring)) {
                let is_unplaced = ring.is_some_and(|it| it.latest.is_none() && it.ending.is_none());
                let line = &self.lines[number];
                if let Source::Own(lease) = &line.source {
                    // Its last findings were sent before its outcome was set.
                    match lease.outcome.get().filter(|_| self.findings.1.is_empty()).cloned() {
                        Some(Ok(())) => has_more |= (self.end(number), true).1,
                        Some(Err(cause)) => self.fail(Error::Relayed(cause)),
                        None => {}
                    }
                } else if matches!(line.source, Source::Slot { was_level: true }) {
                    self.fail(Error::Slow);
                } else {
                    is_placing |= is_unplaced && self.gathered - line.moved < PATIENCE;
                    behind.push(number);
                }
            } else if let Some(ending) = ring.and_then(|ring| self.read_slot(number, &ring)) {
                match ending {
                    Ending::Stopped { tick, cause } => self.take_stop(number, tick, cause),
                    Ending::Failed(cause) => self.fail(Error::Relayed(cause)),
                    Ending::RunIsOver => {}
                }
                self.end(number);
                has_more = true;
            }
        }
        if !behind.is_empty() && !is_placing {
            self.catch_up(behind);
        }
        has_more
    }

    /// Returns whether the line is to be read from its slot.
    fn turn_to_slot(&mut self, number: usize, ring: &Ring) -> bool {
        let line = &mut self.lines[number];
        let bookmark = self.bookmark.filter(|_| line.uncompared);
        let can_turn = match (&line.source, bookmark) {
            (Source::Slot { .. }, _) => return ring.has_from(line.next),
            (Source::Own(_), _) => !line.uncompared && ring.has_well_from(line.next),
            (_, None) => ring.has_from(line.next),
            // The same pedigree spares it from reading all that the bookmark covers.
            (_, Some(bookmark)) => {
                let tick = line.next - 1;
                if ring.has_from(tick) && (ring.end..=ring.latest.unwrap_or(0)).contains(&tick) {
                    return ring.ending.is_none();
                }
                let last = ring.samples(tick).next().filter(|it| it.0.tick == tick);
                last.is_some_and(|(sample, kind, before)| {
                    let after = before.map(|it| it.with(tick, &[sample.bits]));
                    let is_same = after.is_some() && after == bookmark.pedigree();
                    if is_same {
                        (line.uncompared, line.last) =
                            (false, Some((kind.clone(), sample.bits, false)));
                    }
                    is_same
                })
            }
        };
        if can_turn {
            line.source = Source::Slot { was_level: false };
        }
        can_turn
    }

    /// Gives the slot's ending, once the line has all before that.
    fn read_slot(&mut self, number: usize, ring: &Ring) -> Option<Ending> {
        let (next, most) = (self.lines[number].next, (BATCH / self.lines.len()).max(4));
        if next < ring.end {
            for (sample, kind, pedigree) in ring.samples(next).take(most) {
                self.take_value(number, sample, kind, pedigree);
            }
        }
        let line = &mut self.lines[number];
        if line.next < ring.end {
            self.wake.notify_one();
            return None;
        }
        let Source::Slot { was_level } = &mut line.source else { return None };
        *was_level |= Some(line.next) >= ring.latest;
        ring.ending.clone()
    }

    fn take_finding(&mut self, number: usize, finding: Finding) {
        let (line, signal) = (&mut self.lines[number], number as u32);
        match finding {
            Finding::Compared(bookmark, last) => {
                self.bookmark = bookmark.or(self.bookmark);
                line.last = last.map(|(kind, bits)| (kind, bits, false));
            }
            Finding::Event(ref event @ Event::Values { ref kind, mut pedigree, .. }) => {
                line.uncompared &= self.bookmark.is_none();
                for sample in event.samples() {
                    self.take_value(number, sample, kind, pedigree);
                    pedigree = pedigree.map(|it| it.with(sample.tick, &[sample.bits]));
                }
            }
            Finding::Event(Event::Stalled { .. }) => self.stall(number),
            Finding::Event(Event::Uncompared { tick, to, .. }) => {
                self.tell(News::Uncompared { signal, tick, to });
            }
            Finding::Event(_) => {}
            Finding::Stopped { tick, cause } => {
                // The watch would go on for its other signals, although a model has dropped this one.
                let kept = self.model.cluster.past.chapters.iter().rev().flat_map(signal::kept);
                let own =
                    { kept }.find(|it| signal::key((it.0, &it.1.column)) == line.signal.key());
                let is_last = line.slot.is_none() && own.is_none_or(|it| it.1.ticks.end <= tick);
                self.take_stop(number, tick, cause);
                is_last.then(|| self.end(number));
            }
        }
    }

    fn take_value(
        &mut self,
        number: usize,
        sample: Sample,
        kind: &Kind,
        pedigree: Option<Pedigree>,
    ) {
        let (line, signal, tick) = (&mut self.lines[number], number as u32, sample.tick);
        if matches!(line.source, Source::Ended) {
            return;
        } else if self.request.to.is_some_and(|to| tick >= to) {
            return line.next = tick;
        }
        let own = &line.signal.column.kind;
        if kind != own && tick >= line.typed_from && line.slot.is_some() && !goes_on(own, kind) {
            let stop = Stop { tick: line.next, cause: crate::columns::DROPPED };
            self.take_stop(
                number,
                stop.tick,
                crate::describe_stop(&self.model.cluster.manifest, stop),
            );
            return (self.lines[number].source, self.lines[number].slot) = (Source::Ended, None);
        }
        let (is_seen, after) = (line.uncompared && tick == line.next, self.gathered - line.moved);
        (line.next, line.stop) = (tick + 1, None);
        if is_seen {
            line.note(&sample, kind, pedigree);
            return self.compared(number);
        }
        line.moved = self.gathered;
        let was_stalled = std::mem::take(&mut line.is_stalled);
        self.compared(number);
        if self.failure.is_none() {
            was_stalled.then(|| self.tell(News::Resumed { signal, tick, after }));
            self.queue.push_back((News::Value { signal, kind: kind.clone(), sample }, pedigree));
        }
    }

    fn take_stop(&mut self, number: usize, tick: u64, cause: String) {
        self.compared(number);
        let is_wanted = self.request.to.is_none_or(|to| tick < to) && self.failure.is_none();
        let line = &mut self.lines[number];
        line.next = line.next.max(tick);
        if is_wanted && line.stop.replace(tick) != Some(tick) {
            self.tell(News::Stopped { signal: number as u32, tick, cause });
        }
    }

    /// The line has the share of the last value that the client has seen, or else that value is gone.
    fn compared(&mut self, number: usize) {
        let line = &mut self.lines[number];
        if std::mem::take(&mut line.uncompared) && self.bookmark.is_none() {
            (self.owed, self.uncompared) =
                (self.owed.wrapping_sub(line.share), self.uncompared - 1);
            if self.uncompared == 0 && self.owed != 0 {
                self.queue.clear();
                self.fail(Error::OtherHistory);
            }
        }
    }

    /// Its source has no more.
    fn end(&mut self, number: usize) {
        self.compared(number);
        let line = &mut self.lines[number];
        (line.source, line.slot) = (Source::Ended, None);
        if line.stop.is_some() {
            self.take_up(number);
        }
    }

    fn catch_up(&mut self, numbers: Vec<usize>) {
        let (lines, Request { to, stall_after, .. }) = (&mut self.lines, &self.request);
        let bookmark = self.bookmark.filter(|_| lines[0].uncompared);
        let lease = CatchUp {
            model: self.model.clone(),
            numbers: numbers.iter().map(|&it| it as u32).collect(),
            signals: numbers.iter().map(|&it| (lines[it].signal.clone(), lines[it].next)).collect(),
            bookmarks: bookmark
                .map(|it| (lines[0].signal.column.name.clone(), it))
                .into_iter()
                .collect(),
            options: Options {
                times: true,
                to: *to,
                stall_after: *stall_after,
                ..Options::default()
            },
            findings: self.findings.0.clone(),
            wake: self.wake.clone(),
        }
        .start(&self.feed);
        numbers.into_iter().for_each(|it| lines[it].source = Source::Own(lease.clone()));
    }

    fn stall(&mut self, number: usize) {
        let line = &mut self.lines[number];
        if line.stop.is_none() && !std::mem::replace(&mut line.is_stalled, true) {
            let tick = line.next.max(line.place.next);
            self.tell(News::Stalled { signal: number as u32, tick });
        }
    }

    /// A watch times the stalls of its own lines, since it knows when they only wait for it.
    fn find_stalls(&mut self) {
        let mut rest = PATIENCE.min(self.request.stall_after);
        for number in 0..self.lines.len() {
            let line = &self.lines[number];
            if matches!(line.source, Source::Waiting | Source::Slot { .. }) {
                match self.request.stall_after.saturating_sub(self.gathered - line.moved) {
                    Duration::ZERO => self.stall(number),
                    left => rest = rest.min(left),
                }
            }
        }
        self.timer.as_mut().reset((self.gathered + rest.max(TICK / 2)).into());
    }
}
