//! One device's fixed cycle, as a state machine with no clock or socket.
//!
//! Each cycle writes all outputs, reads all inputs, and has one spare slot for a unit that has timed
//! out. At most one request is under way: the next waits for its answer or for its time-out, even if
//! the connection is lost. Nothing is learnt from how quick the device has been, so [`Timing`] bounds
//! every cycle from the map alone.

mod answers;
mod block;
mod frames;
mod interface;
mod jobs;
mod link;
mod timing;
mod units;

pub use frames::HEADER;
pub use interface::{Action, Event, Head, Image, Live, Order, Plan};
pub use timing::Timing;

use crate::layout::Span;
use block::{Block, Write};
use frames::Request;
use link::Link;
use std::collections::VecDeque;
use std::time::Duration;
use units::Units;

#[derive(Clone, Copy)]
enum Job {
    Write(usize),
    Scan(u8),
    Read(Span),
    /// A read that only shows the connection to work, before a write.
    Probe,
    Spare,
}

/// The request that is under way.
struct Asked {
    request: Request,
    /// With its block.
    write: Option<(usize, Write)>,
    sent: Duration,
    /// Whether it is sent again after its time-out, since it was lost with the first connection to fail,
    /// and is no write of a block that was failing already.
    is_repeated: bool,
}

/// What one cycle has done so far.
#[derive(Default)]
struct Tally {
    answers: u32,
    /// The time that those answers took.
    answering: Duration,
    has_missed: bool,
}

pub struct Cycle {
    plan: Plan,
    blocks: Vec<Block>,
    /// The blocks, from the one that has gone longest without a write. A whole cycle keeps their order.
    order: Vec<usize>,
    units: Units,
    link: Link,
    /// When the last answer came, and how many connections have failed since.
    answered: Duration,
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
    /// How many cycles in a row were slower than declared, and far slower.
    slow_cycles: [u32; 2],
    is_ending: bool,
}

impl Cycle {
    /// A gateway may hand a late answer to whichever connection is open by then. So numbers go on across
    /// connections, and the first `transaction` should be a random one.
    pub fn new(plan: Plan, transaction: u16) -> Self {
        Self {
            blocks: plan.blocks.iter().map(|_| Block::default()).collect(),
            answered: Duration::ZERO,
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

    /// From now on it reads nothing, and leaves its lamps safe.
    pub fn end(&mut self) {
        self.is_ending = true;
        self.blocks.iter_mut().for_each(|block| block.is_ending = true);
        self.plan.scans.clear();
    }

    /// Until when a write that it has sent may light a lamp or keep one lit. No gateway ends well before then.
    pub fn lit_until(&self) -> Duration {
        self.blocks.iter().map(|it| it.lit_until(&self.plan.timing)).max().unwrap_or_default()
    }

    /// Whether no request is under way.
    pub fn is_idle(&self) -> bool {
        self.asked.is_none()
    }

    /// Whether a block's writes are refused or do not get through.
    pub fn is_failing(&self, block: usize) -> bool {
        self.blocks[block].is_failing
            || self.is_unreachable()
            || self.units.is_silent(self.plan.blocks[block])
            || self.is_too_slow()
    }

    /// Whether [`Self::poll`] would now give up on an answer or a connection.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.asked.as_ref().is_some_and(|it| now >= it.sent + self.plan.timing.timeout)
            || matches!(self.link, Link::Connecting { until } if now >= until)
    }

    /// What to do now.
    pub fn poll(&mut self, now: Duration, image: &mut impl Image) -> Action<'_> {
        let timeout = self.plan.timing.timeout;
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
            } else if now < self.next_start {
                return Action::Wait(self.next_start);
            } else if !self.is_needed(now, image) {
                return self.close(now);
            } else {
                self.begin_cycle(now, image);
            }
        }
        let Asked { request, write, .. } = self.asked.as_ref().expect("the loop has made one");
        Action::Send { frame: &request.frame, by: write.as_ref().and_then(|it| it.1.send_by) }
    }

    pub fn handle(&mut self, event: Event, now: Duration, image: &mut impl Image) {
        match event {
            Event::Connected => {
                let from = now + self.plan.timing.connect_wait;
                self.link = Link::Open { from, requests: 0, has_worked: false };
            }
            Event::Closed(cause) => self.note_closed(cause, now, image),
            Event::Sent => {
                let asked = self.asked.as_mut().expect("it follows `Send`");
                asked.sent = now;
                if let Some((block, write)) = &asked.write {
                    self.blocks[*block].note_sent(write, now);
                }
                self.unanswered.push(now);
                if let Link::Open { requests, .. } = &mut self.link {
                    *requests = requests.saturating_add(1);
                }
                if let Some(lost) = self.lost.take().filter(|it| !it.is_like(&asked.request)) {
                    self.units.note_stray(lost.span.first.unit, lost.is_write);
                }
            }
            Event::Late => self.asked = None,
            Event::Vetoed => {
                let asked = self.asked.take().expect("it follows `Send`");
                if let Some((block, write)) = &asked.write {
                    self.blocks[*block].note_refused(write, now, &self.plan.timing);
                }
                self.pass(&asked, false);
            }
            Event::Received(frame) => self.receive(frame, now, image),
        }
    }

    /// A device may take only one connection, which the other host's gateway then needs.
    fn is_needed(&mut self, now: Duration, image: &mut impl Image) -> bool {
        !self.is_ending && image.has_inputs()
            || (0..self.blocks.len()).any(|block| {
                let order = self.order_of(block, image);
                self.blocks[block].follow(&order, &self.plan.timing, now)
            })
    }
}
