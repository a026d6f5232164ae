//! The feeder stands in for the track: it offers each sensor's value from outside the controller.
//!
//! It also relays [commands](crate::command), and decides nothing about them but whose turn it is. A
//! controller latches one command for each ticket that it shows, so its callers queue here and get
//! their tickets in the order of their arrival. The feeder keeps nothing that must survive it.

use crate::command::{Command, Hindrance, LONGEST_ROUND_TRIP, Leader, Ticket, Verdict};
use crate::field::LEASE;
use crate::image::FeederImage;
use crate::offer::{Echo, FeedCells, Need, Offer, PROBING, Rows, TIMELESS};
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::Take;
use port::{MAX_PAYLOAD, Port};

/// The most callers that may wait for one input.
pub const MAX_QUEUED_SETS: usize = 64;

/// Where the values come from, for one trigger.
pub enum Supply<'a> {
    /// The value of `(input, tick)` in a file; `None` past its end.
    Rows(&'a mut dyn FnMut(u32, u64) -> Option<u64>),
    /// What an input's sensor reads now.
    Levels(&'a mut dyn FnMut(u32) -> u64),
    /// What callers have given [`Feeder::relay`].
    Commands,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this feeder does not serve that input")]
    UnknownInput,
    #[error("{MAX_QUEUED_SETS} values are already waiting for that input")]
    QueueFull,
}

#[derive(Clone, Debug)]
pub struct Feeder {
    pairs: Vec<Pair>,
    /// Each input's pair, and its place in that.
    inputs: BTreeMap<u32, (usize, usize)>,
    /// The callers of each controller, in the order of their arrival.
    queues: Vec<Vec<Caller>>,
    now: Duration,
    scratch: Vec<u8>,
}

/// The feeder's end of two cells.
#[derive(Clone, Debug)]
struct Pair {
    cells: FeedCells,
    queue: usize,
    /// The latest from the controller, as are `needs`.
    heard: Option<Heard>,
    needs: Vec<Need>,
}

#[derive(Clone, Copy, Debug)]
struct Heard {
    challenge: u64,
    leader: Option<Leader>,
    at: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Caller {
    name: u64,
    input: u32,
    /// It loses its place then, unless it has asked again.
    until: Duration,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Waiting,
    HasTicket,
    Offered(Command),
    Answered(Command, Verdict),
}

impl Feeder {
    pub fn new(image: &FeederImage) -> Self {
        let inputs = image.cells.iter().enumerate().flat_map(|(pair, cells)| {
            cells.sensors.iter().enumerate().map(move |(place, &input)| (input, (pair, place)))
        });
        let mut queues = BTreeMap::new();
        let pairs = Vec::from_iter(image.cells.iter().map(|cells| {
            let (controller, next) = (image.layout.incoming[cells.incoming].peer, queues.len());
            let queue = *queues.entry(controller).or_insert(next);
            let needs = vec![Need::default(); cells.sensors.len()];
            Pair { cells: cells.clone(), queue, heard: None, needs }
        }));
        Self {
            pairs,
            inputs: inputs.collect(),
            queues: vec![Vec::new(); queues.len()],
            now: Duration::ZERO,
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    /// Whether its tables are still those that `image` gives.
    pub fn is_wired_as(&self, image: &FeederImage) -> bool {
        fn wiring(pair: &Pair) -> (&FeedCells, usize, usize) {
            (&pair.cells, pair.queue, pair.needs.len())
        }
        let fresh = Self::new(image);
        self.inputs == fresh.inputs
            && self.pairs.iter().map(wiring).eq(fresh.pairs.iter().map(wiring))
    }

    pub fn has_callers(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// A ticket if it is the caller's turn, or else what it waits for. `name` is random, and stays the
    /// same through the caller's attempts. The caller keeps its place for a lease and its `round_trip`.
    pub fn ticket(
        &mut self,
        name: u64,
        input: u32,
        round_trip: Duration,
    ) -> Result<Result<Ticket, Hindrance>, Refused> {
        let (queue, place) = self.enter(name, input, round_trip)?;
        let ticket = self.turn(&self.queues[queue], place);
        self.queues[queue][place].stage = ticket.map_or(Stage::Waiting, |_| Stage::HasTicket);
        Ok(ticket)
    }

    /// Offers a command for as long as its caller keeps asking, and gives the verdict once there is one.
    pub fn relay(&mut self, name: u64, command: &Command) -> Result<Option<Verdict>, Refused> {
        let (queue, place) = self.enter(name, command.setting.input, command.round_trip())?;
        let stage = &mut self.queues[queue][place].stage;
        if let Stage::Answered(_, verdict) = *stage
            && verdict.on(command).is_some()
        {
            return Ok(Some(verdict));
        }
        *stage = Stage::Offered(*command);
        Ok(None)
    }

    /// The caller's queue, and its place in that.
    fn enter(
        &mut self,
        name: u64,
        input: u32,
        round_trip: Duration,
    ) -> Result<(usize, usize), Refused> {
        let queue = self.pairs[self.inputs.get(&input).ok_or(Refused::UnknownInput)?.0].queue;
        let until = self.now + LEASE + round_trip.min(LONGEST_ROUND_TRIP);
        let callers = self.queues[queue].iter();
        if let Some(place) = callers.clone().position(|it| (it.name, it.input) == (name, input)) {
            self.queues[queue][place].until = until;
            return Ok((queue, place));
        }
        let waits = |it: &&Caller| it.input == input && !matches!(it.stage, Stage::Answered(..));
        if callers.filter(waits).count() >= MAX_QUEUED_SETS {
            return Err(Refused::QueueFull);
        }
        self.queues[queue].push(Caller { name, input, until, stage: Stage::Waiting });
        Ok((queue, self.queues[queue].len() - 1))
    }

    fn news_of(&self, input: u32) -> (Option<Heard>, &Need) {
        let (pair, place) = self.inputs[&input];
        (self.pairs[pair].heard, &self.pairs[pair].needs[place])
    }

    fn turn(&self, queue: &[Caller], place: usize) -> Result<Ticket, Hindrance> {
        let input = queue[place].input;
        let (heard, need) = self.news_of(input);
        let Some(Heard { challenge, leader: Some(leader), .. }) =
            heard.filter(|it| self.now < it.at + LEASE)
        else {
            return Err(Hindrance::NotLeading);
        };
        // Slow readers stand still between any two ticks, so the command must be there when they move.
        if let Some(hindrance) = need.hindrance.filter(|&it| it != Hindrance::ReadersStalled) {
            return Err(hindrance);
        }
        let goes_first = |(at, other): (usize, &Caller)| {
            let others = self.news_of(other.input).1;
            let is_ahead = match other.stage {
                Stage::Offered(it) | Stage::Answered(it, _)
                    if it.ticket.number <= others.latched
                        || it.ticket.leader.epoch > leader.epoch =>
                {
                    false
                }
                Stage::Waiting | Stage::Answered(..) => at < place,
                Stage::HasTicket | Stage::Offered(_) => at != place,
            };
            // A command that cannot be latched holds up none that can.
            let can_go = matches!(others.hindrance, None | Some(Hindrance::Behind));
            is_ahead && (can_go || others.hindrance == need.hindrance)
        };
        let is_offered = |it: &&Caller| it.input == input && matches!(it.stage, Stage::Offered(_));
        if queue.iter().enumerate().any(goes_first) || queue.iter().filter(is_offered).count() > 1 {
            return Err(need.hindrance.unwrap_or(Hindrance::Queued));
        }
        Ok(Ticket { leader, challenge, number: need.latched + 1 })
    }

    /// `now` is the feeder's own clock.
    pub fn trigger(&mut self, port: &mut impl Port, mut supply: Supply, now: Duration) {
        self.now = now;
        self.queues.iter_mut().for_each(|queue| queue.retain(|it| now < it.until));
        let is_file = matches!(supply, Supply::Rows(_));
        for Pair { cells, queue, heard, needs } in &mut self.pairs {
            if let Some(mut bytes) = port.news(cells.incoming)
                && let Some(challenge) = bytes.number()
            {
                *heard = Some(Heard { challenge, leader: Leader::take(&mut bytes), at: now });
                needs.iter_mut().for_each(|need| *need = Need::take(&mut bytes).unwrap_or(*need));
            } else if is_file {
                continue;
            }
            // A controller that asks for no lease gets no live offer.
            let Some(Heard { challenge, leader, .. }) =
                heard.filter(|it| is_file || it.challenge != TIMELESS)
            else {
                continue;
            };
            self.scratch.clear();
            let challenge = if is_file && challenge & PROBING == 0 { TIMELESS } else { challenge };
            Echo { challenge, is_timeless: is_file }.put(&mut self.scratch);
            for (&input, need) in cells.sensors.iter().zip(needs) {
                let offer = match &mut supply {
                    Supply::Levels(level) => Offer::Level(level(input)),
                    Supply::Rows(value) => {
                        Offer::Rows(Rows::new(need.rows_from, |tick| value(input, tick)))
                    }
                    Supply::Commands => {
                        let callers = self.queues[*queue].iter_mut().filter(|it| it.input == input);
                        let mut open = callers.filter_map(|it| it.unanswered(need, leader?));
                        let offered = [open.next(), open.next()];
                        open.for_each(drop);
                        Offer::Commands(offered)
                    }
                };
                offer.put(&mut self.scratch);
            }
            port.show(cells.outgoing, &self.scratch);
        }
    }
}

impl Caller {
    /// Takes any verdict on its command, and otherwise gives that command if `leader` can judge it.
    fn unanswered(&mut self, need: &Need, leader: Leader) -> Option<Command> {
        let Stage::Offered(command) = self.stage else { return None };
        if let Some(&verdict) = need.verdicts.iter().flatten().find(|it| it.on(&command).is_some())
        {
            self.stage = Stage::Answered(command, verdict);
            return None;
        }
        (command.ticket.leader.epoch <= leader.epoch).then_some(command)
    }
}
