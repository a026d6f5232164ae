//! The writes that bring one device's lamps to what is due, and how long they take.

use crate::coding::Words;
use crate::cuts::{self, Rank};
use crate::doubts::Write;
use crate::heads::{At, Setting};
use crate::lamps::Lamps;
use crate::link::{ANSWER, Failed, Link, Perishable};
use crate::requests::Span;
use crate::watchdogs::{Feeds, Turns};
use field::since_boot;
use std::ops::Range;
use std::time::Duration;

/// For a late timer, and a new connection.
const SLACK: Duration = Duration::from_millis(10);
/// No watchdog is taken to trip in a shorter time without writes.
const UNWATCHED: Duration = Duration::from_millis(100);

pub struct Outputs {
    pub lamps: Lamps,
    period: Duration,
    /// One for each request, with the sums of their usual times and of their longest.
    paces: Vec<Pace>,
    round: [Duration; 2],
    /// The two kinds of repeat take turns to go first.
    repeats: [(Sweep, Turns); 2],
    feeds: Feeds,
    /// The head that the last request found [unfed](Self::is_unfed).
    unfed: Option<usize>,
    /// Where a sweep begins: after the last request that failed, so that it starves no other.
    first: usize,
    /// When the last write would have ended, if nothing had held it up.
    written: Duration,
}

/// How long one request takes.
#[derive(Clone, Copy, Default)]
struct Pace {
    /// Its last two writes, of which one may have been held up on this side.
    writes: [Duration; 2],
    /// Its last two that changed something. A relay may answer only once it has moved.
    changes: [Duration; 2],
    /// Whether its last write failed.
    has_failed: bool,
}

impl Pace {
    /// The usual time, and the longest.
    fn times(self) -> [Duration; 2] {
        let usual = self.writes[0].min(self.writes[1]);
        [usual, usual.max(self.changes[0]).max(self.changes[1])]
    }
}

/// Which requests to write.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sweep {
    /// Those that take a value off a head that is lit.
    Fall,
    Change,
    /// Those that a lost write may have undone by now.
    Guard,
    Repeat,
}

/// The plan has grown too old to go on with.
struct Outdated;

impl Outputs {
    pub fn new(lamps: Lamps, period: Duration) -> Self {
        let paces = vec![Pace::default(); lamps.requests.len()];
        let turns = Turns::new(lamps.requests.iter().map(|points| points[0].place.unit));
        Self {
            lamps,
            period,
            paces,
            round: Default::default(),
            repeats: [(Sweep::Repeat, turns.clone()), (Sweep::Guard, turns)],
            feeds: Feeds::default(),
            unfed: None,
            first: 0,
            written: since_boot(),
        }
    }

    /// Whether the lamps must be planned and written before anything else is asked.
    pub fn is_pressed(&self, link: &Link) -> bool {
        self.time_before(self.lamps.deadline, link) < link.slowest() + self.period
            || self.time_before(self.lamps.sound_deadline, link) < link.longest() + self.period
    }

    /// How long a request may keep the connection. A lamp that the device has failed to put out
    /// leaves the others the time that they usually take.
    pub fn limit(&self, link: &Link) -> Duration {
        self.time_before(self.lamps.deadline, link).max(link.slowest() + self.period)
    }

    /// How long the writes that put every lamp out can wait, if they must end by `deadline`.
    fn time_before(&self, deadline: Option<Duration>, link: &Link) -> Duration {
        let needed = since_boot() + self.round[1] + link.hold_up() + SLACK;
        deadline.map_or(Duration::MAX, |deadline| deadline.saturating_sub(needed))
    }

    /// How long a value must have left, to be written.
    pub fn margin(&self, link: &Link) -> Duration {
        link.longest() + self.round[0] + self.round[1] + link.hold_up() + self.period + SLACK
    }

    /// How long a [suspect](crate::units) may take the line from the other units' lamps.
    pub fn room(&self, link: &Link) -> Duration {
        let (Lamps { requests, heads, .. }, now) = (&self.lamps, since_boot());
        let others = requests.iter().filter(|it| !link.is_suspect(it[0].place.unit)).flatten();
        let times = others.filter_map(|point| {
            let head = &heads[point.state.head];
            // What is left of a head on several units may be waiting for the suspect itself.
            let is_out = head.is_split && head.aims_at_safety() && !point.state.goes(false);
            head.lit_until.filter(|&until| head.aim.is_some() && !is_out && now < until)
        });
        self.time_before(times.min(), link)
    }

    pub fn plan(&mut self, link: &mut Link) -> Result<(), field::Error> {
        if !self.lamps.is_ending {
            self.lamps.driver.sample()?;
        }
        if self.lamps.plan(self.margin(link), link.delivery(), &mut link.troubles) {
            // What stays at its safe value would never be timed again. It is when it is next lit.
            for request in 0..self.paces.len() {
                let mut points = self.lamps.requests[request].iter();
                if points.all(|it| self.lamps.heads[it.state.head].lit_until.is_none()) {
                    self.retime(request, |pace| pace.changes = Default::default());
                }
            }
        }
        Ok(())
    }

    /// Plans, and writes what has changed. If it `repeats`, it then writes the rest again, for the
    /// device's watchdog: one request, and more in turn for half a period.
    pub async fn write(&mut self, link: &mut Link, repeats: bool) -> Result<(), field::Error> {
        let repeat_until = repeats.then(|| since_boot() + self.period / 2);
        for _ in 0..2 {
            self.plan(link)?;
            let outcome = self.sweep(link, repeat_until).await;
            self.lamps.review();
            if outcome.is_ok() {
                break;
            }
        }
        self.lamps.acknowledge()
    }

    async fn sweep(
        &mut self,
        link: &mut Link,
        repeat_until: Option<Duration>,
    ) -> Result<(), Outdated> {
        let (count, first) = (self.paces.len(), self.first);
        let mut is_written = vec![false; count];
        let unit = |request: usize| (request, self.lamps.requests[request][0].place.unit);
        let order = Vec::from_iter((first..count).chain(0..first).map(unit));
        for &(request, _) in &order {
            is_written[request] = self.send(request, Sweep::Fall, link).await?;
        }
        if is_written.contains(&true) {
            self.lamps.review();
        }
        // Later sweeps are for coils that have waited for others to go off. A unit has its own while it is fed.
        let units = order.chunk_by(|a, b| a.1 == b.1);
        let sweeps = units.flat_map(|unit| [(unit, true), (unit, false), (unit, false)]);
        for (requests, is_first) in Vec::from_iter(sweeps.chain([(&order[..], false)])) {
            for &(request, _) in requests {
                let is_behind =
                    self.lamps.requests[request].iter().any(|it| it.state.has_changed());
                if is_behind && (is_first || !self.paces[request].has_failed) {
                    is_written[request] |= self.send(request, Sweep::Change, link).await?;
                    self.begin_again(request, link).await?;
                }
            }
        }
        let Some(repeat_until) = repeat_until else { return Ok(()) };
        self.repeats.reverse();
        for turn in 0..self.repeats.len() {
            let sweep = self.repeats[turn].0;
            self.repeats[turn].1.begin_round();
            while let Some(request) = self.repeats[turn].1.next_request() {
                if !is_written[request]
                    && (self.send(request, sweep, link).await? || self.unfed.is_some())
                {
                    self.begin_again(request, link).await?;
                    is_written[request] = true;
                    self.repeats[turn].1.pass();
                    if since_boot() >= repeat_until {
                        return Ok(());
                    }
                }
            }
        }
        Ok(())
    }

    /// If this request has found its head unfed, it follows the head's others at once. Behind those of all
    /// heads, it might always be too late.
    async fn begin_again(&mut self, request: usize, link: &mut Link) -> Result<(), Outdated> {
        let Some(head) = self.unfed else { return Ok(()) };
        let others = self.lamps.heads[head].points.iter().map(|it| it.0);
        let others = others.filter(|&it| it != request && !self.paces[it].has_failed);
        for request in Vec::from_iter(others.chain([request])) {
            self.send(request, Sweep::Change, link).await?;
        }
        Ok(())
    }

    /// Returns whether it wrote anything. One refusal keeps no other request from the device.
    async fn send(
        &mut self,
        request: usize,
        sweep: Sweep,
        link: &mut Link,
    ) -> Result<bool, Outdated> {
        let (mut has_written, mut failed) = (false, None);
        self.unfed = None;
        for (rank, run) in self.runs(request, sweep) {
            if rank != Rank::Sound && failed == Some(rank) {
                continue;
            }
            let values = Vec::from_iter(run.clone().map(|at| self.value((request, at), &run)));
            let Lamps { requests, heads, .. } = &self.lamps;
            let points = &requests[request][run.clone()];
            let is_new = |at: &usize| points[*at].state.shown != Some(values[*at]);
            let changed = Vec::from_iter((0..points.len()).filter(is_new));
            let is_change = !changed.is_empty();
            let moves = changed.iter().any(|&at| points[at].state.shown.is_some());
            let is_due = match sweep {
                Sweep::Fall => {
                    changed.iter().any(|&at| heads[points[at].state.head].lit_until.is_some())
                }
                Sweep::Change => is_change,
                Sweep::Guard => {
                    !is_change && points.iter().any(|it| heads[it.state.head].has_lost_a_write())
                }
                Sweep::Repeat => !is_change,
            };
            let span = Span::of(points);
            if !is_due || !link.may_ask(span.first.unit) {
                continue;
            }
            // One reading, or a pause between two would go unseen.
            let checked = since_boot();
            if checked > self.written + UNWATCHED {
                self.written = checked;
                if self.lamps.doubt(|_| true) {
                    return Err(Outdated);
                }
            }
            let lit = self.split_heads_lit(request, &run, &values);
            if let Some(&head) =
                lit.iter().find(|&&it| self.is_unfed(it, request, &run, checked, link))
            {
                // The other lamps go out first, and a repeat costs no more than one head's writes.
                if sweep != Sweep::Fall {
                    self.lamps.heads[head].forget(&mut self.lamps.requests);
                    self.unfed = Some(head);
                }
                continue;
            }
            let Lamps { requests, heads, deadline, .. } = &self.lamps;
            let points = &requests[request][run.clone()];
            let expires = points.iter().filter_map(|it| heads[it.state.head].aim_until).min();
            let others = deadline.filter(|_| sweep != Sweep::Fall);
            if self.time_before(expires, link) <= link.longest()
                || self.time_before(others, link) <= link.slowest()
            {
                return Err(Outdated);
            }
            let is_split = points.iter().any(|it| heads[it.state.head].is_split);
            let watched = is_split.then_some(self.written + UNWATCHED);
            let times = expires.map(|expires| Perishable {
                expires,
                send_by: watched.map_or(expires, |it| it.min(expires)),
            });
            let words =
                points.iter().zip(&values).flat_map(|(it, words)| &words[..it.coding.words()]);
            let (words, began) = (Vec::from_iter(words.copied()), since_boot());
            self.lamps.deadline = earlier(self.lamps.deadline, expires);
            // The time in hand is kept for these very writes, so they are not cut short.
            let puts_out = sweep == Sweep::Fall && expires.is_none();
            let limit = if puts_out { Duration::MAX } else { self.limit(link) };
            let outcome = link.write(span, &words, limit, times, !lit.is_empty()).await;
            let (is_acknowledged, took) = (outcome.is_ok(), since_boot() - began);
            let points = &mut self.lamps.requests[request][run.clone()];
            if let Err(Failed::Refused) = outcome {
                cuts::halve(points);
            }
            for (point, value) in points.iter_mut().zip(values) {
                (point.state.shown, point.state.tried) = (is_acknowledged.then_some(value), began);
                let head = &mut self.lamps.heads[point.state.head];
                head.lit_until = head.lit_until.or(head.aim_until);
                head.has_failed |= !is_acknowledged;
                if link.is_in_doubt() {
                    let aim = head.aim.filter(|_| point.state.wanted == Some(value));
                    head.doubts.add(aim.map_or(Write::Between, Write::Of), began);
                }
            }
            self.paces[request].has_failed = !is_acknowledged;
            if let Err(Failed::Late) = outcome {
                return Err(Outdated);
            } else if is_acknowledged {
                self.retime(request, |pace| {
                    pace.writes = [took, pace.writes[0]];
                    if moves {
                        pace.changes = [took, pace.changes[0]];
                    } else if is_change {
                        // On a new connection, a quick write may have found nothing to change.
                        pace.changes[0] = pace.changes[0].max(took);
                    }
                });
                has_written = true;
            } else {
                self.first = (request + 1) % self.paces.len();
                failed = Some(rank);
            }
            // No answer is waited for as long, so such a time is that of two pauses.
            let usual = Some(self.paces[request].times()[0]).filter(|&it| it < ANSWER);
            self.written = checked + usual.unwrap_or_default();
            if is_acknowledged {
                self.feeds.note(span.first.unit, checked, self.written);
            }
        }
        Ok(has_written)
    }

    /// The heads of several requests in which this write would light a coil.
    fn split_heads_lit(&self, request: usize, run: &Range<usize>, values: &[Words]) -> Vec<usize> {
        let lit = run.clone().zip(values).filter(|(_, value)| **value != Words::default());
        let lit = lit.map(|(at, _)| self.lamps.requests[request][at].state.head);
        lit.filter(|&head| self.lamps.heads[head].is_split).collect()
    }

    /// Whether a unit's watchdog, or a dropped connection, may have lit a coil that this write leaves on.
    fn is_unfed(
        &self,
        head: usize,
        request: usize,
        run: &Range<usize>,
        now: Duration,
        link: &Link,
    ) -> bool {
        self.lamps.heads[head].points.iter().any(|&(other, at)| {
            let point = &self.lamps.requests[other][at];
            point.state.wanted == Some(Words::default())
                && point.state.tried < self.feeds.fed_since(point.place.unit, now).max(link.dropped)
                && !(other == request && run.contains(&at))
        })
    }

    /// The parts of a request that may be written, in the order in which to try them.
    fn runs(&self, request: usize, sweep: Sweep) -> Vec<(Rank, Range<usize>)> {
        let (points, mut runs) = (&self.lamps.requests[request], Vec::<Range<usize>>::new());
        for (at, point) in points.iter().enumerate() {
            let (setting, head) = (&point.state, &self.lamps.heads[point.state.head]);
            // It may be on already, and nothing says that it may be.
            let is_unknown = setting.shown.is_none() && self.waits(setting, |it| it.0 == request);
            // A write that is in doubt may yet turn another coil on.
            let is_early = head.is_split && setting.goes(true) && head.is_in_doubt();
            // The device may be refusing a neighbour's value.
            let is_risk = sweep == Sweep::Fall && self.paces[request].has_failed;
            if setting.wanted.is_none()
                || is_unknown
                || is_early
                || is_risk && head.aim_until.is_some()
            {
                continue;
            }
            match runs.last_mut().filter(|run| run.end == at && !setting.is_cut) {
                Some(run) => run.end += 1,
                None => runs.push(at..at + 1),
            }
        }
        let ranked = |run| (cuts::rank(points, &run, &self.lamps.heads), run);
        let mut runs = Vec::from_iter(runs.into_iter().map(ranked));
        runs.sort_by_key(|(rank, run)| (*rank, points[run.start].state.tried));
        runs
    }

    /// What a write of this run gives a point.
    fn value(&self, at: At, run: &Range<usize>) -> Words {
        let setting = self.lamps.setting(at);
        let waits = self.waits(setting, |other| other.0 == at.0 && run.contains(&other.1));
        setting.wanted.filter(|_| !waits).unwrap_or_default()
    }

    /// A coil goes on only with, or after, the acknowledged end of its head's other coils.
    fn waits(&self, setting: &Setting, is_written_too: impl Fn(At) -> bool) -> bool {
        let mut others = self.lamps.heads[setting.head].points.iter();
        setting.goes(true)
            && others.any(|&at| self.lamps.setting(at).goes(false) && !is_written_too(at))
    }

    fn retime(&mut self, request: usize, change: impl FnOnce(&mut Pace)) {
        let before = self.paces[request].times();
        change(&mut self.paces[request]);
        let after = self.paces[request].times();
        self.round = [0, 1].map(|it| self.round[it] + after[it] - before[it]);
    }
}

fn earlier(one: Option<Duration>, other: Option<Duration>) -> Option<Duration> {
    one.into_iter().chain(other).min()
}
