//! One device's fixed cycle, as a state machine with no clock or socket.
//!
//! Each cycle writes all outputs, reads all inputs, and has one spare slot for a unit that has timed
//! out. At most one request is under way: the next waits for its answer or for its time-out, even if
//! the connection is lost. Nothing is learnt from how quick the device has been, so [`Timing`] bounds
//! every cycle from the map alone.

mod frames;
mod heads;
mod timing;
mod units;

pub use frames::HEADER;
pub use heads::{HYSTERESIS, Head};
pub use timing::Timing;

use crate::requests::Span;
use frames::{Answer, Request};
use heads::Failure;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use units::Units;

/// The wait between connections that bring no answer, while no lamp is lit.
const RETRY: Duration = Duration::from_millis(100);
/// Each failure doubles the wait for the device to accept, up to this.
const SLOWEST_ACCEPT: Duration = Duration::from_secs(2);
/// After so many cycles in a row, it is the device that is slow, and not this machine.
const SLOW_CYCLES: u32 = 3;

/// The process image: what the cycle writes, and where its readings go.
pub trait Image {
    /// Takes in the controllers' latest values.
    fn sample(&mut self);
    /// A value with less than `margin` left is due to be replaced by the safe one.
    fn order(&mut self, head: usize, margin: Duration) -> Order;
    /// The device has acknowledged the last order's live value, or else its safe one.
    fn note_shown(&mut self, head: usize, is_live: bool);
    /// The gateway reaches the device, and will put out in time whatever it has lit.
    fn vouch(&mut self, now: Duration);
    /// Gives the reads of a unit's scan, which counts from now.
    fn begin_scan(&mut self, unit: u8) -> Vec<Span>;
    /// The answer to the next of those reads. A scan counts only once it has them all.
    fn take(&mut self, span: Span, words: &[u16]);
    /// `what` tells the trouble from others.
    fn trouble(&mut self, unit: Option<u8>, what: &str, detail: &str);
}

/// What one head is to show. A bit is a word that is 0 or 1.
pub struct Order {
    pub duty: Duty,
    /// The last in which the gateway's instance has led.
    pub epoch: u64,
    /// None unless another host's gateway takes turns at the head.
    pub sharing: Option<Sharing>,
    pub live: Option<Live>,
    pub safe: Vec<u16>,
}

/// What a gateway has heard about a head that the other host's gateway writes too.
#[derive(Clone, Copy)]
pub struct Sharing {
    /// It changes each time that the recorders confirm the lead of this host's instance.
    pub leads_until: Duration,
    /// Whether the gateway is new, and has yet to settle who answers for what it found on the head.
    pub is_undecided: bool,
    /// When the other gateway last [vouched](Image::vouch).
    pub vouched: Duration,
    /// How long a value lasts from when it is written, by the plan. None unless this gateway may feed the
    /// unit's watchdog while the lamp is the other's.
    pub life: Option<Duration>,
}

pub struct Live {
    pub words: Vec<u16>,
    /// When it is too old.
    pub until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// The head is written in every cycle.
    Lead,
    /// The gateway does not lead, but no other is known to have taken the lamp over. It `is_due` a
    /// write even if this gateway has not lit it.
    Answer { is_due: bool },
    /// The head is another gateway's.
    Leave,
}

/// Neighbouring heads that fit one request.
#[derive(Clone, Debug)]
pub struct Block {
    pub heads: Range<usize>,
    /// How many writes the cycle has for them, since a write leaves out the heads that are not due.
    pub slots: u32,
}

/// What a map asks of one device.
pub struct Plan {
    pub timing: Timing,
    pub heads: Vec<Head>,
    pub blocks: Vec<Block>,
    /// The units that have inputs.
    pub scans: Vec<u8>,
    pub has_single_writes: bool,
}

pub enum Action<'a> {
    /// Drop any connection, and begin another. [`Event::Connected`] or [`Event::Closed`] may follow.
    Connect,
    /// Reset the connection, so that nothing in it is delivered later.
    Close,
    /// Unless the time is past `by`. Say at once whether it was sent, late or vetoed.
    Send { frame: &'a [u8], by: Option<Duration> },
    /// Until then, or until an event.
    Wait(Duration),
    /// The gateway has been told to end, and all its lamps are safe for good.
    End,
}

pub enum Event<'a> {
    Connected,
    /// The connection was refused or lost, for this cause.
    Closed(&'a str),
    Sent,
    Late,
    /// The second channel has kept the frame back.
    Vetoed,
    Received(&'a [u8]),
}

#[derive(Clone, Copy)]
enum Link {
    Closed { until: Duration },
    Connecting { until: Duration },
    Open { from: Duration, answers: u32 },
}

#[derive(Clone, Copy)]
enum Job {
    /// A block whose heads are cut in more stretches than it has slots gets one write to spare.
    Write {
        block: usize,
        made: u32,
        has_spare: bool,
    },
    Scan(u8),
    Read(Span),
    Spare,
}

/// The request that is under way.
struct Asked {
    request: Request,
    /// Those that it writes.
    heads: Range<usize>,
    /// Whether a deadline hangs on it.
    is_urgent: bool,
    sent: Duration,
    /// Whether it is sent again after its time-out, since it was lost with the first connection to fail.
    is_repeated: bool,
}

/// What one cycle has done so far.
#[derive(Default)]
struct Tally {
    writes: u32,
    reads: u32,
    answers: u32,
    /// The time that those answers took.
    answering: Duration,
    has_missed: bool,
    /// Whether a write has been acknowledged in it, and in the cycle before.
    has_written: [bool; 2],
    /// How many sound units have fallen silent in it, and in the cycle before.
    deaths: [u32; 2],
}

pub struct Cycle {
    plan: Plan,
    /// The plan's, with more requests while refusals or a change of model have cut some in parts.
    timing: Timing,
    /// The blocks, from the one that has gone longest without a write. A whole cycle keeps their order.
    order: Vec<usize>,
    units: Units,
    link: Link,
    /// How many connections have failed since the last answer.
    failures: u32,
    /// When each request since the last answer was sent. They may all still be in the socket.
    unanswered: Vec<Duration>,
    /// A request that was lost with its connection. Its answer does no harm if the next is the same.
    lost: Option<Request>,
    transaction: u16,
    asked: Option<Asked>,
    number: u64,
    next_start: Duration,
    jobs: VecDeque<Job>,
    tally: Tally,
    /// How many cycles in a row were slower than declared, and too slow for the lamps' margin.
    slow_cycles: [u32; 2],
    /// Whether the present scan serves only to find out if its unit is alive.
    is_scan_withheld: bool,
    is_ending: bool,
}

impl Cycle {
    /// A gateway may hand a late answer to whichever connection is open by then. So numbers go on across
    /// connections, and the first `transaction` should be a random one.
    pub fn new(plan: Plan, transaction: u16) -> Self {
        Self {
            timing: plan.timing,
            order: (0..plan.blocks.len()).collect(),
            plan,
            units: Units::default(),
            link: Link::Closed { until: Duration::ZERO },
            failures: 0,
            unanswered: Vec::new(),
            lost: None,
            transaction,
            asked: None,
            number: 0,
            next_start: Duration::ZERO,
            jobs: VecDeque::new(),
            tally: Tally::default(),
            slow_cycles: [0; 2],
            is_scan_withheld: false,
            is_ending: false,
        }
    }

    pub fn timing(&self) -> Timing {
        self.plan.timing
    }

    /// For when a change has regrouped the heads of the same blocks.
    pub fn regroup(&mut self, timing: Timing, blocks: Vec<Block>) {
        let (writes, reads) = (self.timing.writes.max(timing.writes), self.timing.reads);
        self.timing = Timing { writes, reads, ..timing };
        (self.plan.timing, self.plan.blocks) = (timing, blocks);
    }

    /// From now on it reads nothing, and leaves its lamps safe.
    pub fn end(&mut self) {
        self.is_ending = true;
        self.plan.scans.clear();
    }

    /// What to do now.
    pub fn poll(&mut self, now: Duration, image: &mut impl Image) -> Action<'_> {
        let timeout = self.timing.timeout;
        if let Some(asked) = self.asked.take_if(|it| now >= it.sent + timeout) {
            self.time_out(asked, image);
        } else if let Some(asked) = &self.asked {
            return Action::Wait(asked.sent + timeout);
        }
        if let Some(action) = self.tend_link(now, image) {
            return action;
        }
        while self.asked.is_none() {
            if let Some(&job) = self.jobs.front() {
                self.work_on(job, now, image);
            } else if self.tally.writes == 0 && !self.is_needed(now, image) {
                return self.close(now);
            } else if now < self.next_start {
                return Action::Wait(self.next_start);
            } else {
                self.begin_cycle(now, image);
            }
        }
        let Asked { request, heads, .. } = self.asked.as_ref().expect("the loop has made one");
        let wishes = self.plan.heads[heads.clone()].iter().flat_map(|head| &head.wish);
        Action::Send { frame: &request.frame, by: wishes.filter_map(|wish| wish.send_by).min() }
    }

    pub fn handle(&mut self, event: Event, now: Duration, image: &mut impl Image) {
        match event {
            Event::Connected => {
                self.link = Link::Open { from: now + self.timing.connect_wait, answers: 0 };
            }
            Event::Closed(cause) => self.note_closed(cause, now, image),
            Event::Sent => {
                let asked = self.asked.as_mut().expect("it follows `Send`");
                asked.sent = now;
                self.unanswered.push(now);
                if let Some(lost) = self.lost.take().filter(|it| !it.is_like(&asked.request)) {
                    self.units.note_stray(lost.span.first.unit, lost.is_write);
                }
                self.plan.heads[asked.heads.clone()].iter_mut().for_each(Head::note_sent);
            }
            Event::Late => self.asked = None,
            Event::Vetoed => {
                let asked = self.asked.take().expect("it follows `Send`");
                self.pass(&asked, Some(Failure::Refused));
            }
            Event::Received(frame) => self.receive(frame, now, image),
        }
    }

    /// None if the connection is ready for a request.
    fn tend_link(&mut self, now: Duration, image: &mut impl Image) -> Option<Action<'static>> {
        let link = self.link;
        Some(match link {
            _ if self.is_ending && !self.is_needed(now, image) => Action::End,
            Link::Closed { until } if now < until => Action::Wait(until),
            Link::Closed { .. } if self.is_needed(now, image) => {
                let longer = self.timing.timeout * (1 << self.failures.saturating_sub(1).min(11));
                let patience = longer.min(SLOWEST_ACCEPT).max(self.timing.timeout);
                self.link = Link::Connecting { until: now + patience };
                Action::Connect
            }
            Link::Closed { .. } => Action::Wait(now + self.timing.period),
            Link::Connecting { until } if now < until => Action::Wait(until),
            Link::Connecting { .. } => {
                self.note_closed("it does not accept in time", now, image);
                Action::Close
            }
            Link::Open { from, .. } if now < from => Action::Wait(from),
            Link::Open { .. } if self.is_connection_silent(now) => {
                // A unit that has not timed out must not wait for the others to do so again.
                let mut order = std::mem::take(&mut self.order);
                order.sort_by_key(|&block| self.units.is_silent(self.unit_of(block)));
                self.order = order;
                self.units.revive();
                self.restart();
                self.close(now)
            }
            Link::Open { answers, .. } if Some(answers) == self.timing.max_requests => {
                self.close(now)
            }
            Link::Open { .. } => return None,
        })
    }

    fn is_connection_silent(&self, now: Duration) -> bool {
        let units = self.timing.units as usize;
        self.unanswered.len() >= units
            || !self.unanswered.is_empty() && self.units.has_lost_the_last(units)
            || self.unanswered.first().is_some_and(|&sent| now >= sent + self.timing.silence())
    }

    fn close(&mut self, until: Duration) -> Action<'static> {
        self.link = Link::Closed { until };
        self.unanswered.clear();
        Action::Close
    }

    /// The next request begins a new cycle.
    fn restart(&mut self) {
        self.jobs.clear();
        self.next_start = Duration::ZERO;
    }

    fn note_closed(&mut self, cause: &str, now: Duration, image: &mut impl Image) {
        let has_worked = matches!(self.link, Link::Open { answers: 1.., .. });
        if let Link::Connecting { .. } = self.link {
            image.trouble(None, "cannot connect", cause);
            self.restart();
        } else {
            let hint = match has_worked {
                true => "if it closes after so many requests, set `max_requests`",
                false => "it may be at its limit of connections",
            };
            image.trouble(None, "lost the connection", &format!("{cause}; {hint}"));
        }
        if let Some(asked) = &mut self.asked {
            let is_sound = !self.units.is_silent(asked.request.span.first.unit);
            asked.is_repeated = is_sound && self.failures == 0;
        }
        self.failures = self.failures.saturating_add(1);
        let wait = match self.failures {
            ..=2 => Duration::ZERO,
            _ if self.plan.heads.iter().any(Head::is_lit) => self.timing.period,
            _ => RETRY,
        };
        self.close(now + wait);
    }

    /// A device may take only one connection, which the other host's gateway then needs.
    fn is_needed(&mut self, now: Duration, image: &mut impl Image) -> bool {
        if !self.plan.scans.is_empty() {
            return true;
        }
        image.sample();
        let is_needed = (0..self.plan.blocks.len())
            .any(|block| self.plan_block(block, now, image).iter().any(Head::needs_writes));
        self.vouch(false, now, image);
        is_needed
    }

    fn unit_of(&self, block: usize) -> u8 {
        self.plan.heads[self.plan.blocks[block].heads.start].span.first.unit
    }

    fn begin_cycle(&mut self, now: Duration, image: &mut impl Image) {
        let last = std::mem::take(&mut self.tally);
        (self.tally.deaths[1], self.tally.has_written[1]) = (last.deaths[0], last.has_written[0]);
        self.timing.writes = last.writes.max(self.plan.timing.writes);
        self.timing.reads = last.reads.max(self.plan.timing.reads);
        self.judge_speed(&last, image);
        (self.number, self.next_start) = (self.number + 1, now + self.timing.period);
        heads::mend(&mut self.plan.heads);
        self.units.silent().for_each(|unit| image.trouble(Some(unit), "no answer", ""));
        let writes = self.order.iter().filter(|&&it| !self.units.is_silent(self.unit_of(it)));
        let scans = self.plan.scans.iter().filter(|&&unit| !self.units.is_silent(unit));
        let writes = writes.map(|&block| Job::Write { block, made: 0, has_spare: true });
        self.jobs = writes.chain(scans.map(|&unit| Job::Scan(unit))).chain([Job::Spare]).collect();
    }

    /// A map whose `answer_ms` is plainly false lights no lamp.
    fn judge_speed(&mut self, last: &Tally, image: &mut impl Image) {
        let (timing, declared) = (&self.timing, last.answers * self.timing.answer);
        let limits = [declared, declared + timing.silence() / 2];
        for (count, limit) in self.slow_cycles.iter_mut().zip(limits) {
            *count = if last.answering > limit { count.saturating_add(1) } else { 0 };
        }
        let detail = || {
            let took = (last.answering / last.answers).as_secs_f64() * 1e3;
            format!("answers take {took:.1} ms, and `answer_ms` is {}", timing.answer.as_millis())
        };
        if self.is_too_slow() && self.plan.heads.iter().any(|head| !head.holds) {
            image.trouble(None, "too slow for its lamps, which stay safe", &detail());
        } else if self.slow_cycles[0] >= 4 * SLOW_CYCLES {
            image.trouble(None, "slower than its map says", &detail());
        }
    }

    fn is_too_slow(&self) -> bool {
        self.slow_cycles[1] >= SLOW_CYCLES
    }

    /// Makes the first job's next request, or else takes the job off.
    fn work_on(&mut self, job: Job, now: Duration, image: &mut impl Image) {
        let mut reads = Vec::new();
        match job {
            Job::Write { block, has_spare, .. } => self.ask_write(block, has_spare, now, image),
            Job::Scan(unit) if self.units.may_read(unit, now) => {
                reads = image.begin_scan(unit);
                // While units die together, a lease that has run out would only run out again.
                let end = now + reads.len() as u32 * self.timing.answer;
                self.is_scan_withheld =
                    self.tally.deaths.iter().sum::<u32>() > 1 && end > self.units.lease_end(unit);
                if !self.is_scan_withheld {
                    self.units.note_scan(unit, now);
                }
            }
            Job::Scan(_) => {}
            Job::Read(span) => self.ask(Request::read(self.transaction, span), 0..0),
            // The slot's time has gone on that miss.
            Job::Spare if self.tally.has_missed => {}
            Job::Spare => self.ask_silent_unit(now, image),
        }
        if self.asked.is_none() {
            if let Some(Job::Write { block, made: 1.., .. }) = self.jobs.pop_front() {
                self.put_last(block);
            }
            reads.into_iter().rev().for_each(|span| self.jobs.push_front(Job::Read(span)));
        }
    }

    fn ask_silent_unit(&mut self, now: Duration, image: &mut impl Image) {
        for unit in Vec::from_iter(self.units.silent()) {
            for at in 0..self.order.len() {
                if self.asked.is_none() && self.unit_of(self.order[at]) == unit {
                    self.ask_write(self.order[at], true, now, image);
                }
            }
            if self.asked.is_none()
                && self.plan.scans.contains(&unit)
                && let Some(&span) = image.begin_scan(unit).first()
            {
                self.ask(Request::read(self.transaction, span), 0..0);
            }
        }
    }

    fn plan_block(&mut self, block: usize, now: Duration, image: &mut impl Image) -> &mut [Head] {
        let (numbers, is_too_slow) = (self.plan.blocks[block].heads.clone(), self.is_too_slow());
        let (heads, margin) = (&mut self.plan.heads[numbers.clone()], self.timing.margin());
        for (number, head) in numbers.zip(&mut *heads) {
            let mut order = image.order(number, margin);
            order.live.take_if(|_| self.is_ending || is_too_slow && !head.holds);
            if self.is_ending && order.duty == Duty::Lead {
                order.duty = Duty::Answer { is_due: true };
            }
            let is_due = order.duty == Duty::Answer { is_due: true };
            head.plan(order, &self.timing, now);
            if is_due && head.is_settled() && !head.holds {
                image.note_shown(number, false);
            }
        }
        heads::fill(heads);
        let unit = heads[0].span.first.unit;
        if heads::rescue(heads, self.units.watchdog(unit), &self.timing, now) {
            let detail = "this gateway puts out the lamps that it does not lead; if that one runs, \
                          check that both hosts have the same drivers, with the same maps";
            image.trouble(Some(unit), "no word from the other host's gateway", detail);
        }
        heads
    }

    /// A stretch with a lit lamp is always written. The others take turns, while the block `has_slot`.
    fn ask_write(&mut self, block: usize, has_slot: bool, now: Duration, image: &mut impl Image) {
        let (numbers, cycle) = (self.plan.blocks[block].heads.clone(), self.number);
        if self.plan.heads[numbers.clone()].iter().all(|head| head.tried == cycle) {
            return;
        }
        image.sample();
        let slots = self.plan.blocks[block].slots;
        let heads = self.plan_block(block, now, image);
        heads::rest(heads, slots, cycle, now);
        let can_wait = |run: &Range<usize>| !heads[run.clone()].iter().any(Head::is_urgent);
        let runs = heads::runs(heads, cycle).into_iter().filter(|run| has_slot || !can_wait(run));
        let Some(run) = runs.min_by_key(|run| (can_wait(run), heads[run.start].tried)) else {
            return;
        };
        let wishes = heads[run.clone()].iter().flat_map(|head| &head.wish);
        let words = Vec::from_iter(wishes.flat_map(|wish| &wish.words).copied());
        let span = Span { first: heads[run.start].span.first, count: words.len() };
        let request = Request::write(self.transaction, span, &words, self.plan.has_single_writes);
        self.ask(request, numbers.start + run.start..numbers.start + run.end);
    }

    fn ask(&mut self, request: Request, heads: Range<usize>) {
        self.transaction = self.transaction.wrapping_add(1);
        let is_urgent = self.plan.heads[heads.clone()].iter().any(Head::is_urgent);
        self.asked =
            Some(Asked { request, heads, is_urgent, sent: Duration::ZERO, is_repeated: false });
    }

    fn receive(&mut self, frame: &[u8], now: Duration, image: &mut impl Image) {
        let Some(asked) = self.asked.take_if(|it| it.request.is_meant_by(frame)) else {
            return image.trouble(None, "an answer came after its time-out", "raise `timeout_ms`");
        };
        let Request { span, is_write, .. } = asked.request;
        let unit = span.first.unit;
        let Some(answer) = asked.request.answer(frame) else {
            self.asked = Some(asked);
            return image.trouble(Some(unit), "its answer does not fit the request", "");
        };
        if let Link::Open { answers, .. } = &mut self.link {
            *answers = answers.saturating_add(1);
        }
        self.failures = 0;
        self.unanswered.clear();
        if let Answer::Absent = answer {
            image.trouble(Some(unit), "no answer", "its serial gateway cannot reach it");
            self.miss(&asked);
            return self.units.note_connection_works();
        }
        self.units.note_connection_works();
        self.tally.answers += 1;
        self.tally.answering += now.saturating_sub(asked.sent).min(self.timing.timeout);
        let quiet_until = now + self.timing.answer;
        let is_believed = self.units.note_answer(unit, is_write, self.number, quiet_until);
        let is_spare = matches!(self.jobs.front(), Some(Job::Spare));
        let heads = &mut self.plan.heads[asked.heads.clone()];
        let failure = match answer {
            Answer::Done(_) if is_believed && is_write => {
                for (number, head) in asked.heads.clone().zip(heads) {
                    if let Some(is_live) = head.note_acknowledged(asked.sent, now) {
                        image.note_shown(number, is_live);
                    }
                }
                self.tally.has_written[0] = true;
                None
            }
            Answer::Done(words) if is_believed && !is_spare && !self.is_scan_withheld => {
                image.take(span, &words);
                None
            }
            Answer::Refused { is_busy, cause } => {
                image.trouble(Some(unit), &format!("it refuses {span}"), &cause);
                if !is_busy {
                    heads::cut(heads);
                }
                Some(if is_busy { Failure::Lost } else { Failure::Refused })
            }
            _ => Some(Failure::Lost),
        };
        self.pass(&asked, failure);
        self.vouch(self.tally.has_written.contains(&true), now, image);
    }

    /// A gateway vouches while its writes get through, or while it has none to make.
    fn vouch(&self, can_write: bool, now: Duration, image: &mut impl Image) {
        let is_in_hand = |head: &Head| !head.is_undecided() && (can_write || head.can_wait());
        if self.plan.heads.iter().all(is_in_hand) {
            image.vouch(now);
        }
    }

    fn time_out(&mut self, asked: Asked, image: &mut impl Image) {
        if asked.is_repeated {
            self.lost = Some(asked.request);
            let heads = self.plan.heads[asked.heads].iter_mut();
            return heads.for_each(|head| head.note_failure(Failure::Lost));
        }
        let waited = format!("waited {} ms", self.timing.timeout.as_millis());
        image.trouble(Some(asked.request.span.first.unit), "no answer", &waited);
        self.miss(&asked);
    }

    /// Takes a unit out of the cycle.
    fn miss(&mut self, asked: &Asked) {
        let unit = asked.request.span.first.unit;
        if self.plan.heads[asked.heads.clone()].iter().any(Head::has_failed) {
            // Or a write that is never answered would keep the unit's others back.
            self.put_last(self.block_of(asked));
        }
        self.pass(asked, Some(Failure::Lost));
        self.tally.has_missed = true;
        self.tally.deaths[0] += u32::from(!self.units.is_silent(unit));
        self.units.note_miss(unit, asked.request.is_write, self.number);
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain(|job| match *job {
            Job::Write { block, .. } => self.unit_of(block) != unit,
            Job::Scan(other) => other != unit,
            Job::Read(_) | Job::Spare => true,
        });
        self.jobs = jobs;
    }

    fn block_of(&self, write: &Asked) -> usize {
        self.plan.blocks.partition_point(|it| it.heads.end <= write.heads.start)
    }

    fn put_last(&mut self, block: usize) {
        self.order.retain(|&it| it != block);
        self.order.push(block);
    }

    /// Moves the cycle past a request. After a failed read, the rest of its scan is left out.
    fn pass(&mut self, asked: &Asked, failure: Option<Failure>) {
        for head in &mut self.plan.heads[asked.heads.clone()] {
            head.tried = self.number;
            failure.into_iter().for_each(|failure| head.note_failure(failure));
        }
        match self.jobs.pop_front().expect("each request is its first job's") {
            Job::Write { block, made, has_spare } => {
                self.tally.writes += 1;
                let has_spare =
                    has_spare && (made < self.plan.blocks[block].slots || asked.is_urgent);
                self.jobs.push_front(Job::Write { block, made: made + 1, has_spare });
            }
            Job::Read(_) => {
                self.tally.reads += 1;
                self.jobs.retain(|job| failure.is_none() || !matches!(job, Job::Read(_)));
            }
            Job::Spare if asked.request.is_write => self.put_last(self.block_of(asked)),
            Job::Scan(_) | Job::Spare => {}
        }
    }
}
