//! Leads a controller's link cells to whichever instance of each neighbour leads.
//!
//! Every instance has cells to and from both instances of a neighbour, and uses one set at a time.
//! An instance that starts *announces* its epoch to both. The highest epoch leads, so a deposed
//! instance holds nobody back, and one that stands by costs no traffic.
//!
//! An instance that may be elected soon *invites* its neighbours instead, and is their *guest*. Each answers in the guest's
//! cells with what a restart needs, which is there by the election, and saves a round trip. The leader notices nothing.
//!
//! An announcement may also have a [`Ping`]. For as long as it does, the neighbour's link cells end with that.
//!
//! A wrong route is only a lost sample. Links must show every cell at every trigger, since the cell
//! behind a number may have changed.

use crate::age::Code;
use crate::health::Moved;
use crate::link::Ending;
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use port::Port;
use port::bytes::{MAX_VARINT, Pen, Put, Take};
use port::cache::warm;
use quorum::{Epoch, Instance};
use serde::{Deserialize, Serialize};

pub const ANNOUNCEMENT_BYTES: usize = 1 + MAX_VARINT;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteWiring {
    /// The outgoing cells for this instance's epoch. Empty if it is the only one.
    pub announce: Vec<usize>,
    pub neighbours: Vec<Neighbour>,
}

/// A neighbour that has a standby. Each pair is a cell of its home's, and the same of its standby's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    pub announces: [usize; 2],
    pub outgoing: Vec<[usize; 2]>,
    pub incoming: Vec<[usize; 2]>,
}

/// A nonce, for a [probe](crate::probe). Zero stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ping(u32);

/// The home's ping and the standby's.
pub type Pongs = [[u8; size_of::<Ping>()]; 2];

impl Ping {
    pub fn new(random: u64) -> Self {
        Self((random as u32).max(1))
    }

    pub fn is_answered_by(self, link_cell: &[u8], instance: Instance) -> bool {
        let pongs = Ending::of(link_cell).and_then(|it| it.pongs);
        pongs.is_some_and(|it| it[instance as usize] == self.0.to_le_bytes())
    }

    fn take(mut announcement: &[u8]) -> Option<Self> {
        announcement.number::<u64>()?;
        Some(Self(announcement.number::<i64>()?.checked_neg()?.try_into().ok()?))
    }
}

#[derive(Clone, Debug)]
pub struct Routes {
    /// For each neighbour, the cells in which its instances announce themselves. The leader's is the second.
    watched: Box<[[u32; 2]]>,
    /// How many neighbours are led by their standbys. While none is, the tables go unread.
    moved: usize,
    /// By a home's cell, the cell in use.
    outgoing: Box<[u32]>,
    incoming: Box<[u32]>,
    /// By a home's outgoing cell, the standby's, if this trigger writes both.
    twins: Box<[Option<u32>]>,
    has_twins: bool,
    /// By a home's outgoing cell. They go unread until some neighbour has pinged.
    pongs: Box<[Pongs]>,
    is_pinged: bool,
    /// Whether every cell counts as changed.
    pub resamples: bool,
    is_first_trigger: bool,
    /// This trigger's invitations: a neighbour's position, and the clock of its instance that invites.
    invitations: Vec<(usize, Code)>,
    /// For each neighbour, the clock in its last invitation. That stays in its cell if the instance
    /// dies, and a medium carries every cell again from time to time.
    answered: Box<[Option<Code>]>,
}

/// The clock in an announcement, if that is an invitation.
pub(crate) fn invitation(mut announcement: &[u8]) -> Option<Code> {
    announcement.number::<u64>().filter(|&counter| counter == 0)?;
    announcement.number().filter(|&it| it > 0)
}

impl RouteWiring {
    /// An invitation is the epoch counter 0, and a reading of the instance's clock.
    pub fn invite(&self, clock: Code, port: &mut impl Port) {
        self.show(0, Some(clock), port);
    }

    /// For an instance that has not been elected after all.
    pub fn withdraw(&self, port: &mut impl Port) {
        self.show(0, None, port);
    }

    /// A ping is a negative number, after the counter of a leader's epoch or else 0.
    pub fn ping(&self, counter: Option<u64>, ping: Option<Ping>, port: &mut impl Port) {
        self.show(counter.unwrap_or(0), ping.map(|Ping(nonce)| -i64::from(nonce)), port);
    }

    fn show(&self, counter: u64, more: Option<i64>, port: &mut impl Port) {
        let mut out = Pen { bytes: &mut [0; ANNOUNCEMENT_BYTES], at: 0 };
        out.put(counter);
        more.into_iter().for_each(|more| out.put(more));
        self.announce.iter().for_each(|&cell| port.show(cell, &out.bytes[..out.at]));
    }
}

impl Routes {
    /// Announces `epoch`, which two recorders have promised.
    pub fn start(wiring: &RouteWiring, epoch: Epoch, port: &mut impl Port) -> Self {
        wiring.show(epoch.counter, None, port);
        let neighbours = || wiring.neighbours.iter();
        let table = |cells: fn(&Neighbour) -> &[[usize; 2]]| -> Box<[u32]> {
            let end = neighbours().flat_map(cells).map(|[home, _]| home + 1).max();
            (0..end.unwrap_or(0) as u32).collect()
        };
        let outgoing = table(|it| &it.outgoing);
        let mut routes = Self {
            watched: neighbours().map(|it| [1, 0].map(|at| it.announces[at] as u32)).collect(),
            moved: 0,
            twins: vec![None; outgoing.len()].into(),
            pongs: vec![Pongs::default(); outgoing.len()].into(),
            is_pinged: false,
            resamples: false,
            outgoing,
            incoming: table(|it| &it.incoming),
            has_twins: false,
            is_first_trigger: true,
            invitations: Vec::with_capacity(wiring.neighbours.len()),
            answered: neighbours().map(|_| None).collect(),
        };
        for (at, neighbour) in neighbours().enumerate() {
            routes.hear_pings(neighbour, port);
            routes.choose(at, neighbour, port);
            // It may be of any age, and the first trigger writes to both instances anyway.
            routes.answered[at] = routes.invitation(at, port);
        }
        routes
    }

    /// For a start that follows an election, in which neighbours have probably lost their leaders too. Their standbys' clocks
    /// are then heard before those have started.
    pub fn answer_standing_invitations(&mut self) {
        self.answered.fill(None);
    }

    #[inline]
    pub fn warm(&self) {
        warm(&self.watched);
    }

    pub fn moved_set(&self, wiring: &RouteWiring) -> Moved {
        let pairs = self.watched.iter().zip(&wiring.neighbours).filter(|_| self.moved > 0);
        pairs
            .map(|(cells, it)| cells[0] as usize == it.announces[Instance::Home as usize])
            .collect()
    }

    /// The port for this trigger's links, which name each cell by its neighbour's home's.
    #[inline]
    pub fn follow<'a, P: Port>(
        &'a mut self,
        wiring: &'a RouteWiring,
        port: &'a mut P,
    ) -> Routed<'a, P> {
        if core::mem::take(&mut self.has_twins) {
            self.twins.fill(None);
        }
        self.invitations.clear();
        // A neighbour that starts at the same time has not announced itself yet.
        let is_first_trigger = core::mem::take(&mut self.is_first_trigger);
        if is_first_trigger {
            wiring.neighbours.iter().for_each(|neighbour| self.write_both(neighbour));
        }
        for at in 0..self.watched.len() {
            if is_first_trigger || self.watched[at].iter().any(|&cell| port.changed(cell as usize))
            {
                self.hear(at, &wiring.neighbours[at], port);
            }
        }
        self.route_cells(wiring, port)
    }

    /// The same again, later in that trigger.
    #[inline]
    pub fn route_cells<'a, P: Port>(
        &'a self,
        wiring: &'a RouteWiring,
        port: &'a mut P,
    ) -> Routed<'a, P> {
        Routed { routes: self, wiring, port }
    }

    fn write_both(&mut self, neighbour: &Neighbour) {
        self.has_twins = true;
        neighbour.outgoing.iter().for_each(|&[home, twin]| self.twins[home] = Some(twin as u32));
    }

    fn invitation(&self, at: usize, port: &mut impl Port) -> Option<Code> {
        invitation(port.sample(self.watched[at][0] as usize)?)
    }

    fn hear_pings(&mut self, neighbour: &Neighbour, port: &mut impl Port) {
        let pings = neighbour.announces.map(|cell| port.sample(cell).and_then(Ping::take));
        let pongs = pings.map(|ping| ping.unwrap_or_default().0.to_le_bytes());
        let mut is_new = false;
        for &[home, _] in &neighbour.outgoing {
            is_new |= core::mem::replace(&mut self.pongs[home], pongs) != pongs;
        }
        if is_new && pongs != Pongs::default() {
            self.is_pinged = true;
            self.write_both(neighbour);
        }
    }

    #[cold]
    fn hear(&mut self, at: usize, neighbour: &Neighbour, port: &mut impl Port) {
        self.hear_pings(neighbour, port);
        if let Some(clock) = self.invitation(at, port) {
            if self.answered[at].replace(clock) != Some(clock) {
                neighbour.outgoing.iter().for_each(|&[home, _]| self.twins[home] = None);
                self.invitations.push((at, clock));
            }
        } else {
            self.choose(at, neighbour, port);
        }
    }

    #[cold]
    fn choose(&mut self, at: usize, neighbour: &Neighbour, port: &mut impl Port) {
        let counters = neighbour.announces.map(|cell| port.sample(cell)?.number::<u64>());
        let is_standby = counters[1] > Some(0) && counters[1] >= counters[0];
        let leader = if is_standby { Instance::Standby } else { Instance::Home };
        let was_standby =
            self.watched[at][0] as usize == neighbour.announces[Instance::Home as usize];
        self.moved = self.moved + usize::from(is_standby) - usize::from(was_standby);
        self.watched[at] =
            [leader.other(), leader].map(|it| neighbour.announces[it as usize] as u32);
        let tables = [&mut self.outgoing, &mut self.incoming];
        for (table, cells) in tables.into_iter().zip([&neighbour.outgoing, &neighbour.incoming]) {
            cells.iter().for_each(|pair| table[pair[0]] = pair[leader as usize] as u32);
        }
    }

    #[inline(always)]
    fn route(&self, table: &[u32], cell: usize) -> usize {
        if self.moved == 0 { cell } else { table.get(cell).map_or(cell, |&it| it as usize) }
    }
}

/// A neighbour's instance that has just invited.
#[derive(Clone, Copy)]
pub struct Guest<'a> {
    pub cells: &'a Neighbour,
    pub instance: Instance,
    pub clock: Code,
}

pub struct Routed<'a, P> {
    routes: &'a Routes,
    wiring: &'a RouteWiring,
    port: &'a mut P,
}

impl<'a, P> Routed<'a, P> {
    #[inline]
    pub fn guests(&self) -> impl Iterator<Item = Guest<'a>> + use<'a, P> {
        let Self { routes, wiring, .. } = *self;
        routes.invitations.iter().map(move |&(at, clock)| {
            let cells = &wiring.neighbours[at];
            let is_home =
                routes.watched[at][0] as usize == cells.announces[Instance::Home as usize];
            Guest {
                cells,
                instance: if is_home { Instance::Home } else { Instance::Standby },
                clock,
            }
        })
    }

    /// For a guest's cells.
    pub fn unrouted(&mut self) -> &mut P {
        self.port
    }

    /// What an outgoing cell is to end with.
    #[inline(always)]
    pub fn pongs(&self, cell: usize) -> Option<Pongs> {
        let pongs = self.routes.is_pinged.then(|| self.routes.pongs.get(cell))??;
        (*pongs != Pongs::default()).then_some(*pongs)
    }
}

impl<P: Port> Port for Routed<'_, P> {
    #[inline(always)]
    fn changed(&self, cell: usize) -> bool {
        self.routes.resamples || self.port.changed(self.routes.route(&self.routes.incoming, cell))
    }

    #[inline(always)]
    fn sample(&mut self, cell: usize) -> Option<&[u8]> {
        self.port.sample(self.routes.route(&self.routes.incoming, cell))
    }

    #[inline(always)]
    fn sample_with_annex(&mut self, cell: usize) -> (Option<&[u8]>, &[u8]) {
        self.port.sample_with_annex(self.routes.route(&self.routes.incoming, cell))
    }

    #[inline(always)]
    fn show(&mut self, cell: usize, payload: &[u8]) {
        self.show_with_annex(cell, payload, &[]);
    }

    #[inline(always)]
    fn show_with_annex(&mut self, cell: usize, payload: &[u8], annex: &[u8]) {
        if self.routes.has_twins
            && let Some(&Some(twin)) = self.routes.twins.get(cell)
        {
            return [cell, twin as usize]
                .into_iter()
                .for_each(|it| self.port.show_with_annex(it, payload, annex));
        }
        self.port.show_with_annex(self.routes.route(&self.routes.outgoing, cell), payload, annex);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each cell leads back to its writer, and is carried again before every trigger.
    #[derive(Default)]
    struct Repeating([Vec<u8>; 4]);

    impl Port for Repeating {
        fn changed(&self, _: usize) -> bool {
            true
        }

        fn sample(&mut self, cell: usize) -> Option<&[u8]> {
            Some(&self.0[cell][..]).filter(|it| !it.is_empty())
        }

        fn show(&mut self, cell: usize, payload: &[u8]) {
            self.0[cell] = payload.into();
        }
    }

    fn clocks(port: Routed<Repeating>) -> Vec<Code> {
        port.guests().map(|it| it.clock).collect()
    }

    #[test]
    fn an_invitation_is_answered_once_however_often_it_is_carried() {
        let neighbour = Neighbour { announces: [0, 1], outgoing: vec![], incoming: vec![[2, 3]] };
        let own = RouteWiring { announce: vec![], neighbours: vec![neighbour] };
        let standby = RouteWiring { announce: vec![1], neighbours: vec![] };
        let mut port = Repeating::default();
        let mut routes = Routes::start(&own, Epoch::default(), &mut port);
        for clock in [500, 900] {
            standby.invite(clock, &mut port);
            assert_eq!(clocks(routes.follow(&own, &mut port)), [clock]);
            assert_eq!(clocks(routes.follow(&own, &mut port)), []);
        }
        let mut restarted = Routes::start(&own, Epoch::default(), &mut port);
        assert_eq!(clocks(restarted.follow(&own, &mut port)), []);
    }

    #[test]
    fn an_elected_instance_answers_an_invitation_from_before_its_start_unless_that_is_withdrawn() {
        let neighbour = Neighbour { announces: [0, 1], outgoing: vec![], incoming: vec![[2, 3]] };
        let own = RouteWiring { announce: vec![], neighbours: vec![neighbour] };
        let standby = RouteWiring { announce: vec![1], neighbours: vec![] };
        let mut port = Repeating::default();
        standby.invite(500, &mut port);
        for expected in [&[500][..], &[]] {
            let mut routes = Routes::start(&own, Epoch::default(), &mut port);
            routes.answer_standing_invitations();
            assert_eq!(clocks(routes.follow(&own, &mut port)), expected);
            standby.withdraw(&mut port);
        }
    }
}
