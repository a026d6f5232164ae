//! Whether the other instance would reach more of a controller's neighbours, and its feeder.
//!
//! A leader that stands still cannot tell a cut from a neighbour that is dead, or that stands still too. So
//! it *pings* them all, in rounds, and [notes](quorum::Note) how many do not answer. A standby that hears of
//! any does the same, and is elected if it misses fewer. If it misses as many, nothing happens. The standby of a
//! leader on a faulty machine pings too, and is elected unless it misses more.

use crate::image::ControllerImage;
use crate::routes::{Ping, RouteWiring};
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::{NodeId, Port};
use quorum::{Instance, Unheard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A round lasts so many of the feeder's leases, which is half a second.
pub const ROUND_LEASES: u32 = 5;
/// A leader misses what has not answered for so many rounds.
const LEADERS_ROUNDS: usize = 2;
/// A standby counts on what has answered in each of up to so many, and of no fewer than a leader. It draws the
/// number, so that the two ends of a cut do not always move at once, perhaps to another cut.
const MOST_ROUNDS: usize = 5;

#[derive(Clone, Debug)]
pub struct Probe {
    instance: Instance,
    /// Each incoming link cell, and its writer's position among the neighbours.
    cells: Box<[(usize, usize)]>,
    /// Whether each neighbour has answered in this round, and last the feeder.
    has_answered: Box<[bool]>,
    /// It is drawn anew for each round.
    random: u64,
    rounds: Option<Rounds>,
}

#[derive(Clone, Copy, Debug)]
struct Rounds {
    stands_by: bool,
    /// When this one began, and its triggers so far.
    began: Duration,
    triggers: u32,
    /// How many each has missed, the latest first.
    missed: [Option<usize>; MOST_ROUNDS],
    counted: usize,
}

impl Probe {
    /// None if the controller has no other instance. `nonce` is random.
    pub fn new(image: &ControllerImage, nonce: u64) -> Option<Self> {
        let twins = image.routes.neighbours.iter().flat_map(|it| &it.incoming).map(|it| it[1]);
        let cells = Vec::from_iter(image.links.incoming.iter().map(|it| it.cell).chain(twins));
        let writer = |&cell: &usize| match image.layout.incoming[cell].peer {
            Some(NodeId::Controller(number) | NodeId::Standby(number)) => number,
            _ => unreachable!("it is a link's"),
        };
        let mut writers = Vec::from_iter(cells.iter().map(writer));
        writers.sort_unstable();
        writers.dedup();
        let position = |cell| writers.partition_point(|&it| it < writer(cell));
        Some(Self {
            instance: image.instance()?,
            cells: cells.iter().map(|cell| (*cell, position(cell))).collect(),
            has_answered: vec![false; writers.len() + 1].into(),
            random: nonce,
            rounds: None,
        })
    }

    /// Once a trigger, while it is wanted. It samples the link cells, which then no longer count as changed.
    /// `counter` is that of a leader's epoch. `is_fed` says whether the feeder has answered since some time.
    pub fn step<P: Port>(
        &mut self,
        (routes, port): (&RouteWiring, &mut P),
        counter: Option<u64>,
        (length, now): (u32, Duration),
        is_fed: impl FnOnce(&mut P, Duration) -> bool,
    ) {
        let last = self.rounds.filter(|it| it.stands_by == counter.is_none());
        let mut rounds = last.unwrap_or_else(|| Rounds {
            stands_by: counter.is_none(),
            began: now,
            triggers: 0,
            missed: [None; MOST_ROUNDS],
            counted: LEADERS_ROUNDS + self.draw() as usize % (MOST_ROUNDS + 1 - LEADERS_ROUNDS),
        });
        if rounds.triggers == length {
            rounds.missed.rotate_right(1);
            (rounds.missed[0], rounds.triggers) = (Some(self.missing()), 0);
        }
        if rounds.triggers == 0 {
            self.has_answered.fill(false);
            self.draw();
            rounds.began = now;
            routes.ping(counter, Some(Ping::new(self.random)), port);
        }
        let ping = Ping::new(self.random);
        for &(cell, neighbour) in &self.cells {
            let is_answer = |payload| ping.is_answered_by(payload, self.instance);
            self.has_answered[neighbour] |= port.sample(cell).is_some_and(is_answer);
        }
        *self.has_answered.last_mut().expect("it has the feeder") |= is_fed(port, rounds.began);
        self.rounds = Some(Rounds { triggers: rounds.triggers + 1, ..rounds });
    }

    /// In place of a step, while it is not wanted.
    pub fn stop(&mut self, (routes, port): (&RouteWiring, &mut impl Port), counter: Option<u64>) {
        if self.rounds.take().is_some() {
            routes.ping(counter, None, port);
        }
    }

    /// For an instance whose announcement is about to be replaced, or counts no more.
    pub fn forget(&mut self) {
        self.rounds = None;
    }

    fn draw(&mut self) -> u64 {
        self.random = xxh3_64_with_seed(&[], self.random);
        self.random
    }

    fn missing(&self) -> usize {
        self.has_answered.iter().filter(|&&it| !it).count()
    }

    /// Each instance gives the leader the benefit of any doubt.
    pub fn unheard(&self) -> Unheard {
        let count = self.rounds.and_then(|Rounds { stands_by, missed, counted, .. }| {
            if stands_by {
                missed[..counted].iter().try_fold(0, |most, &it| Some(it?.max(most)))
            } else {
                let fewest = missed[..LEADERS_ROUNDS].iter().copied().min().flatten();
                Some(fewest?.min(self.missing())).filter(|&count| count > 0)
            }
        });
        Unheard::new(count)
    }
}
