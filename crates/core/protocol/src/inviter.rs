//! When an instance that stands by [invites](crate::routes) its neighbours.
//!
//! One recorder's alert may be that recorder's own fault, so it waits for two, or for its election to begin. The first
//! answer brings rows. Their ages need the neighbour's roll call, and so come with a later answer.

use crate::age::Code;
use crate::routes::RouteWiring;
use port::Port;
use quorum::{Writer, WriterPhase};

/// The most for one election, since an alert may last for seconds, and each answer is long.
const MOST_INVITATIONS: u8 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct Inviter {
    /// The era in which it has stood by, until it runs.
    era: Option<[u8; 8]>,
    invitations: u8,
}

impl Inviter {
    /// At each trigger. An instance that `probes` uses the same cells for its pings.
    #[inline]
    pub fn step(
        &mut self,
        (routes, port): (&RouteWiring, &mut impl Port),
        writer: &Writer,
        clock: Code,
        probes: bool,
    ) {
        if writer.phase() == WriterPhase::Running {
            return *self = Self::default();
        }
        self.era = writer.stands_by_in().or(self.era);
        if let Some(era) = writer.alerted_in().or(self.era.filter(|_| !writer.stands_by())) {
            if self.invitations < MOST_INVITATIONS {
                self.invitations += 1;
                port.enter_era(era);
                routes.invite(clock, port);
            }
        } else if core::mem::take(&mut self.invitations) > 0 && !probes {
            routes.withdraw(port);
        }
    }
}
