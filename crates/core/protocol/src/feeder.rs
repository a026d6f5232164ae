//! The feeder stands in for the track: it offers each sensor's value from outside the controller.
//!
//! It keeps nothing that must survive it. A `set` is offered under the number after the last one
//! that the controller has committed, and the controller latches only that number. So an old sample
//! is never latched twice, and the request's id tells a restarted feeder whether the number went to
//! its request or to an earlier boot's. The next in the queue is on offer too, for the moment when
//! the first has committed, so a queue empties at one request a tick.
//!
//! Where a controller has two instances, each has a feeder, and an offer is good only in its [`Term`].

use crate::entry::SetId;
use crate::field::LEASE;
use crate::image::FeederImage;
use crate::offer::{Echo, FeedCells, Need, Offer, PROBING, Rows, TIMELESS, Term};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::bytes::Take;
use port::{MAX_PAYLOAD, Port};

/// The most requests that may wait for one input.
pub const MAX_QUEUED_SETS: usize = 64;

/// An instance that says nothing for this long has been replaced, if it has another.
const SILENCE: Duration = Duration::from_secs(1);

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetOutcome {
    /// At this tick, and committed.
    Latched(u64),
    /// It was offered, and then its term ended or another boot's requests hid the answer.
    Unknown,
    /// It was never offered, so it may go to the other instance's feeder.
    NotLeading,
}

/// Where the values come from, for one trigger.
pub enum Supply<'a> {
    /// The value of `(input, tick)` in a file; `None` past its end.
    Rows(&'a mut dyn FnMut(u32, u64) -> Option<u64>),
    /// What an input's sensor reads now.
    Levels(&'a mut dyn FnMut(u32) -> u64),
    /// The queued requests. Hears the id of each one that leaves the queue.
    Sets(&'a mut dyn FnMut(u64, SetOutcome)),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this feeder does not serve that input")]
    UnknownInput,
    #[error("{MAX_QUEUED_SETS} values are already waiting for that input")]
    QueueFull,
    #[error("this feeder's instance of the controller does not lead")]
    NotLeading,
}

#[derive(Clone, Debug)]
pub struct Feeder {
    cells: Vec<FeedCells>,
    lines: Vec<Vec<Line>>,
    /// The latest from each pair's controller.
    heard: Vec<Option<Heard>>,
    now: Duration,
    /// Where each input is in `lines`.
    places: BTreeMap<u32, (usize, usize)>,
    scratch: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Heard {
    challenge: u64,
    term: Term,
    at: Duration,
}

/// The feeder's end of one sensor.
#[derive(Clone, Debug, Default)]
struct Line {
    need: Option<Need>,
    /// `(id, bits)`.
    queue: VecDeque<(u64, u64)>,
    /// The numbers under which the first of the queue are on offer.
    offered: Range<u64>,
}

impl Feeder {
    pub fn new(image: &FeederImage) -> Self {
        let places = image.cells.iter().enumerate().flat_map(|(pair, cells)| {
            cells.sensors.iter().enumerate().map(move |(line, &input)| (input, (pair, line)))
        });
        Self {
            cells: image.cells.clone(),
            lines: image.cells.iter().map(|it| vec![Line::default(); it.sensors.len()]).collect(),
            heard: vec![None; image.cells.len()],
            now: Duration::ZERO,
            places: places.collect(),
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    /// Queues a value. `id` is random and not zero; a request that is already queued stays so once.
    pub fn submit(&mut self, input: u32, id: u64, bits: u64) -> Result<(), Refused> {
        self.check_lead(input)?;
        let (pair, line) = self.places[&input];
        let queue = &mut self.lines[pair][line].queue;
        if queue.iter().all(|&(queued, _)| queued != id) {
            if queue.len() == MAX_QUEUED_SETS {
                return Err(Refused::QueueFull);
            }
            queue.push_back((id, bits));
        }
        Ok(())
    }

    /// The same for a client that may have another feeder to ask. An instance that has never been heard may
    /// stand by, and its feeder would keep a request until it next leads.
    pub fn vouch_for_lead(&self, input: u32) -> Result<(), Refused> {
        self.check_lead(input)?;
        self.term(input).map(drop).ok_or(Refused::NotLeading)
    }

    /// Whether a request for an input would be offered to an instance that seems to lead.
    fn check_lead(&self, input: u32) -> Result<(), Refused> {
        let &(pair, _) = self.places.get(&input).ok_or(Refused::UnknownInput)?;
        let is_led = self.heard[pair].is_none_or(|heard| match heard.term {
            Term::Endless => true,
            Term::NotLeading => false,
            Term::Epoch(_) => self.now < heard.at + LEASE,
        });
        is_led.then_some(()).ok_or(Refused::NotLeading)
    }

    /// That in which the input's controller was last heard.
    pub fn term(&self, input: u32) -> Option<Term> {
        Some(self.heard[self.places.get(&input)?.0]?.term)
    }

    /// `now` is the feeder's own clock.
    pub fn trigger(&mut self, port: &mut impl Port, mut supply: Supply, now: Duration) {
        self.now = now;
        let is_file = matches!(supply, Supply::Rows(_));
        let pairs = self.cells.iter().zip(&mut self.lines).zip(&mut self.heard);
        for ((cells, lines), heard) in pairs {
            let last_term = heard.map(|it| it.term);
            if let Some(mut needs) = port.news(cells.incoming)
                && let Some((challenge, term)) = needs.number().zip(Term::take(&mut needs))
            {
                *heard = Some(Heard { challenge, term, at: now });
                lines.iter_mut().for_each(|line| line.hear(Need::take(&mut needs)));
            } else if is_file {
                continue;
            }
            let Some(Heard { challenge, term, at }) = heard else { continue };
            if matches!(term, Term::Epoch(_)) && now >= *at + SILENCE {
                *term = Term::NotLeading;
            }
            if let Supply::Sets(answer) = &mut supply
                && last_term.map_or(*term == Term::NotLeading, |last| last != *term)
            {
                lines.iter_mut().for_each(|line| line.end_term(answer));
            }
            // A controller that asks for no lease gets no live offer.
            if !is_file && *challenge == TIMELESS {
                continue;
            }
            self.scratch.clear();
            let challenge =
                if is_file && *challenge & PROBING == 0 { TIMELESS } else { *challenge };
            Echo { challenge, is_timeless: is_file }.put(&mut self.scratch);
            term.put(&mut self.scratch);
            for (&input, line) in cells.sensors.iter().zip(lines) {
                line.offer(input, &mut supply).put(&mut self.scratch);
            }
            port.show(cells.outgoing, &self.scratch);
        }
    }
}

impl Line {
    fn hear(&mut self, need: Option<Need>) {
        let Some(mut need) = need else { return };
        if let Some(known) = self.need
            && known.latched.set.number > need.latched.set.number
        {
            need.latched = known.latched;
        }
        self.need = Some(need);
    }

    fn offer(&mut self, input: u32, supply: &mut Supply) -> Offer {
        match supply {
            Supply::Levels(level) => Offer::Level(level(input)),
            Supply::Rows(value) => {
                let first = self.need.map_or(0, |need| need.rows_from);
                Offer::Rows(Rows::new(first, |tick| value(input, tick)))
            }
            Supply::Sets(answer) => self.offer_set(answer),
        }
    }

    /// What was on offer may have been latched. The rest goes back to its senders, if they still wait.
    fn end_term(&mut self, answer: &mut dyn FnMut(u64, SetOutcome)) {
        self.settle(answer);
        for _ in core::mem::take(&mut self.offered) {
            self.queue.pop_front().into_iter().for_each(|(id, _)| answer(id, SetOutcome::Unknown));
        }
        self.queue.drain(..).for_each(|(id, _)| answer(id, SetOutcome::NotLeading));
    }

    /// Answers the requests that the controller has passed.
    fn settle(&mut self, answer: &mut dyn FnMut(u64, SetOutcome)) {
        let Some(Need { latched, .. }) = self.need else { return };
        let SetId { number, id: latched_id } = latched.set;
        while let Some(&(id, _)) = self.queue.front() {
            let accepted = number > 0 && id == latched_id;
            // It may have been latched under the number offered, so it must not be offered again.
            let overtaken = !self.offered.is_empty() && number > self.offered.start;
            if !accepted && !overtaken {
                break;
            }
            self.queue.pop_front();
            self.offered.next();
            answer(
                id,
                if accepted { SetOutcome::Latched(latched.tick) } else { SetOutcome::Unknown },
            );
        }
    }

    fn offer_set(&mut self, answer: &mut dyn FnMut(u64, SetOutcome)) -> Offer {
        self.settle(answer);
        let Some(Need { latched, .. }) = self.need else { return Offer::Hold };
        let number = latched.set.number;
        self.offered = number + 1..number + 1 + self.queue.len().min(2) as u64;
        let Some(&(id, bits)) = self.queue.front() else { return Offer::Hold };
        let follows = self.queue.get(1).copied();
        Offer::Set { set: SetId { number: number + 1, id }, bits, follows }
    }
}
