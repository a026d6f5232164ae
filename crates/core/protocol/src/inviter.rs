//! When an instance that stands by [invites](crate::routes) its neighbours, and what it knows of clocks by its start.
//!
//! One recorder's alert may be that recorder's own fault, so it waits for two, or for its election to begin. The first
//! answer brings rows. Their ages need the neighbour's roll call, and so come with a later answer.
//!
//! Neighbours date rows by the clock in an invitation, so from the first one on it must notice a freeze as a leader would.
//! Each *visit* therefore has a dial of its own, and begins with the clocks of the recorders that have just called.

use crate::age::{Dial, Peer, Stamp};
use crate::appender::Appender;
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
    /// For each neighbour, the clock in the first of its own invitations that this visit has met.
    guests: Box<[Peer]>,
}

impl Inviter {
    /// `nonce` is random.
    pub fn new(routes: &RouteWiring, nonce: u64) -> Self {
        let guests = vec![Peer::default(); routes.neighbours.len()].into();
        Self { era: None, invitations: 0, random: nonce, guests }
    }

    /// The dial of the present visit, which a start must keep.
    pub fn dial(&self) -> Option<Dial> {
        (self.invitations > 0).then(|| Dial::new(self.random))
    }

    /// By neighbour, or none outside a visit.
    pub fn guests(&self) -> &[Peer] {
        if self.invitations > 0 { &self.guests } else { &[] }
    }

    /// Makes unknown whatever neighbours have dated for it so far.
    pub fn forget_clocks(&mut self) {
        self.random = xxh3_64_with_seed(b"visit", self.random);
        self.guests.fill(Peer::default());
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
            for (Neighbour { announces, .. }, guest) in
                routes.neighbours.iter().zip(&mut self.guests)
            {
                for &cell in announces {
                    if let Some(code) = port.news(cell).and_then(crate::routes::invitation)
                        && !guest.goes_on(code)
                    {
                        *guest = Peer::default();
                        guest.hear(code, dial, (None, Stamp::at(clock())), &clock);
                    }
                }
            }
        }
    }
}
