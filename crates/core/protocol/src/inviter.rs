//! When an instance that stands by [invites](crate::routes) its neighbours, and what it knows of clocks by its start.
//!
//! One recorder's alert may be that recorder's own fault, so it waits for two, or for its election to begin. The first
//! answer brings rows. Their ages need the neighbour's roll call, and so come with a later answer.
//!
//! Neighbours date rows by the clock in an invitation, so from the first one on it must notice a freeze as a leader would.
//! Each *visit* therefore has a dial of its own, and begins with the clocks of the recorders that have just called.
//! It also hears its neighbours' clocks. The recorders' promises then count as their roll call, so its first rows have ages.

use crate::age::{Arrival, Dial, Interval, Peer, Stamp};
use crate::appender::Appender;
use crate::image::ControllerImage;
use crate::link::clock_in;
use crate::routes::{Neighbour, RouteWiring};
use alloc::boxed::Box;
use alloc::vec;
use core::time::Duration;
use port::Port;
use quorum::WriterPhase;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most for one visit, since an alert may last for seconds, and each answer is long.
const MOST_INVITATIONS: u8 = 10;

#[derive(Clone, Debug)]
pub struct Inviter {
    /// The era in which it has stood by, until it runs.
    era: Option<[u8; 8]>,
    /// Of the present visit.
    invitations: u8,
    /// It is drawn anew for each visit.
    random: u64,
    /// For each neighbour, the first clock that this visit has met: in an invitation, or else in an answer.
    guests: Box<[Option<Peer>]>,
    /// For each neighbour that reads anything, the cells in which its instances show their clocks.
    answers: Box<[Option<[usize; 2]>]>,
    /// When it last looked at those.
    looked_at: Stamp,
}

impl Inviter {
    /// `nonce` is random.
    pub fn new(ControllerImage { routes, links, .. }: &ControllerImage, nonce: u64) -> Self {
        let has_clock = |pair: &[usize; 2]| {
            links.incoming.iter().any(|it| it.cell == pair[0] && !it.acks.is_empty())
        };
        let answer = |it: &Neighbour| it.incoming.iter().copied().find(has_clock);
        Self {
            era: None,
            invitations: 0,
            random: nonce,
            guests: vec![None; routes.neighbours.len()].into(),
            answers: routes.neighbours.iter().map(answer).collect(),
            looked_at: Stamp::UNKNOWN,
        }
    }

    /// The dial of the present visit, which a start must keep.
    pub fn dial(&self) -> Option<Dial> {
        (self.invitations > 0).then(|| Dial::new(self.random))
    }

    /// By neighbour, or none outside a visit.
    pub fn guests(&self) -> &[Option<Peer>] {
        if self.invitations > 0 { &self.guests } else { &[] }
    }

    /// Makes unknown whatever neighbours have dated for it so far.
    pub fn forget_clocks(&mut self) {
        self.random = xxh3_64_with_seed(b"visit", self.random);
        self.guests.fill(None);
    }

    /// At each trigger, which began at `now`. An instance that `probes` uses the same cells for its pings.
    #[inline]
    pub fn step(
        &mut self,
        (routes, port): (&RouteWiring, &mut impl Port),
        log: &mut Appender,
        (now, clock): (Duration, impl Fn() -> Duration),
        probes: bool,
    ) {
        let writer = &log.writer;
        if writer.phase() == WriterPhase::Running {
            (self.era, self.invitations) = (None, 0);
            return;
        }
        self.era = writer.stands_by_in().or(self.era);
        let Some(era) = writer.alerted_in().or(self.era.filter(|_| !writer.stands_by())) else {
            if core::mem::take(&mut self.invitations) > 0 && !probes {
                routes.withdraw(port);
            }
            return;
        };
        if self.invitations == 0 {
            self.forget_clocks();
            log.ages.begin_watch(writer.have_called());
        }
        if self.invitations < MOST_INVITATIONS {
            self.invitations += 1;
            let dial = Dial::new(self.random);
            port.enter_era(era);
            routes.invite(dial.at(now), port);
            self.hear_clocks((routes, port), dial, (now, clock));
        }
    }

    fn hear_clocks(
        &mut self,
        (routes, port): (&RouteWiring, &mut impl Port),
        dial: Dial,
        (now, clock): (Duration, impl Fn() -> Duration),
    ) {
        let interval = Interval::new(core::mem::replace(&mut self.looked_at, Stamp::at(now)), now);
        let first = |code, arrived| {
            let mut peer = Peer::default();
            peer.hear(code, dial, (arrived, Stamp::at(clock())), &clock);
            Some(peer)
        };
        for (at, guest) in self.guests.iter_mut().enumerate() {
            for cell in routes.neighbours[at].announces {
                if let Some(code) = port.news(cell).and_then(crate::routes::invitation)
                    && guest.is_none_or(|it| !it.goes_on(code))
                {
                    *guest = first(code, None);
                }
            }
            // An answer to an earlier visit may still be in its cell.
            for cell in self.answers[at].into_iter().flatten() {
                if self.invitations > 1
                    && guest.is_none()
                    && let (Some(payload), mut annex) = port.sample_with_annex(cell)
                    && let Some(arrived) = Arrival::take(&mut annex).and_then(|it| interval.stamp(it))
                    && let Some(code) = clock_in(payload)
                {
                    *guest = first(code, Some(arrived));
                }
            }
        }
    }
}
