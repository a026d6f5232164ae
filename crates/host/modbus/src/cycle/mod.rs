//! One device's fixed cycle, as a state machine with no clock or socket.
//!
//! Each cycle writes all outputs, reads all inputs, and has one spare slot for a unit that has timed
//! out. At most one request is under way: the next waits for its answer or for its time-out, even if
//! the connection is lost. Nothing is learnt from how quick the device has been, so [`Timing`] bounds
//! every cycle from the map alone.

mod answers;
mod frames;
mod heads;
mod interface;
mod jobs;
mod link;
mod timing;
mod units;

pub use frames::HEADER;
pub use heads::{HYSTERESIS, Head};
pub use interface::{Action, Block, Duty, Event, Image, Live, Order, Plan, Sharing};
pub use timing::Timing;

use crate::requests::Span;
use frames::Request;
use heads::Failure;
use link::Link;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;
use units::Units;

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
    /// Whether a connection has been given up as silent since then.
    has_fallen_silent: bool,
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
            has_fallen_silent: false,
            unanswered: Vec::new(),
            lost: None,
            transaction,
            asked: None,
            number: 0,
            next_start: Duration::ZERO,
            jobs: VecDeque::new(),
            tally: Tally::default(),
            slow_cycles: [0; 2],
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
        self.plan.heads.iter_mut().for_each(|head| head.is_ending = true);
        self.plan.scans.clear();
    }

    /// Whether [`Self::poll`] would now give up on an answer or a connection.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.asked.as_ref().is_some_and(|it| now >= it.sent + self.timing.timeout)
            || matches!(self.link, Link::Connecting { until } if now >= until)
    }

    /// What to do now.
    pub fn poll(&mut self, now: Duration, image: &mut impl Image) -> Action<'_> {
        let timeout = self.timing.timeout;
        if self.is_unreachable() {
            // Its silence would tell against the same streams on other devices.
            self.vouch(now, image);
        }
        if let Some(asked) = self.asked.take_if(|it| now >= it.sent + timeout) {
            // A late wake-up says nothing of the connection, and must not cost the last unit its turn.
            self.unanswered.iter_mut().for_each(|sent| *sent += now - (asked.sent + timeout));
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
                let from = now + self.timing.connect_wait;
                self.link = Link::Open { from, requests: 0, has_worked: false };
            }
            Event::Closed(cause) => self.note_closed(cause, now, image),
            Event::Sent => {
                let asked = self.asked.as_mut().expect("it follows `Send`");
                asked.sent = now;
                self.unanswered.push(now);
                if let Link::Open { requests, .. } = &mut self.link {
                    *requests = requests.saturating_add(1);
                }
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

    /// A device may take only one connection, which the other host's gateway then needs.
    fn is_needed(&mut self, now: Duration, image: &mut impl Image) -> bool {
        if !self.plan.scans.is_empty() {
            return true;
        }
        image.sample();
        let is_needed = (0..self.plan.blocks.len())
            .any(|block| self.plan_block(block, now, image).iter().any(Head::needs_writes));
        self.vouch(now, image);
        is_needed || self.is_ending && self.may_owe_a_rescue()
    }

    /// That ends with a heartbeat that is late enough to leave the rest to the watchdog, or else with the rescue.
    fn may_owe_a_rescue(&mut self) -> bool {
        self.plan.heads.iter().any(|head| {
            self.units.watchdog(head.span.first.unit).may_have_prolonged(head, &self.timing)
        })
    }

    fn unit_of(&self, block: usize) -> u8 {
        self.plan.heads[self.plan.blocks[block].heads.start].span.first.unit
    }
}
