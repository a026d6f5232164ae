//! One segment's medium, as a state machine over its ports.

use super::courier::{Courier, Route};
use super::fabric::{Fabric, Shared};
use super::frame::{Contents, Envelope, Frame, MAX_DATAGRAM, MAX_LOOPBACK_DATAGRAM};
use super::inspection::{Finding, Inspection, finding};
use super::link::{Context, Link};
use super::lookout;
use super::packer::Packer;
use super::panel::Display;
use super::patience::Patience;
use super::session::{Boot, Identity, Refusal};
use super::strain::{HostMeter, LinkMeter};
use super::{Config, Cut, MILLISECOND_NS, Station, Wire};
use crate::Error;
use rustc_hash::FxHashMap;

/// Every cell is carried again this often, a few at each refresh, which heals a damaged port.
const SWEEP_NS: u64 = 9_000 * MILLISECOND_NS;
/// Each takes about 0.15 ms, and a junction has 1,000 to make while it carries cells.
const INITIATIONS_PER_REFRESH: usize = 8;
const DOUBTFUL_PER_REFRESH: usize = 2;
const REPORT_NS: u64 = 50 * MILLISECOND_NS;

pub struct Medium {
    context: Context,
    links: Vec<Link>,
    link_of_segment: FxHashMap<u32, usize>,
    /// For the segments to which others' frames may be passed on.
    onward: FxHashMap<u32, usize>,
    /// For the contents of the frame that has arrived.
    arrival: Vec<u8>,
    display: Display,
    cut: Cut,
    replaced_by: Option<Station>,
    meter: HostMeter,
    /// Its outgoing cells, and how many of them are due to be swept.
    cells: u32,
    sweep_owed: f64,
    refreshed_ns: Option<u64>,
    report_at_ns: u64,
    inspection: Inspection,
}

impl Medium {
    /// Takes the medium's side of every port. `boot` must be new at each start.
    pub fn open(config: &Config, boot: Boot) -> Result<Self, Error> {
        let (display, counts) = Display::open(config)?;
        let (mut fabric, shared) = Fabric::open(config)?;
        let cells = fabric.outgoing_cells();
        fabric.sweep(cells);
        let (packers, links) = connect(config, shared)?;
        let station = config.station(config.segment, config.endpoint)?;
        let relayed = packers.iter().zip(0..).filter(|it| it.0.plan.is_relayed_to);
        let mut medium = Self {
            onward: relayed.map(|(it, at)| (config.peers[it.link].segment, at)).collect(),
            context: Context {
                identity: Identity { run: config.run, station, private_key: config.key, boot },
                contents: Contents::default(),
                packers,
                initiations_left: 0,
                doubtful_left: 0,
                fabric,
                counts,
                lossy_until_ns: 0,
                is_rolled_back: false,
                must_confer: false,
            },
            link_of_segment: links.iter().map(|link| link.peer().segment).zip(0..).collect(),
            arrival: vec![0; MAX_LOOPBACK_DATAGRAM],
            links,
            display,
            cut: Cut::default(),
            replaced_by: None,
            meter: HostMeter::new(config.clock.period),
            cells: cells as u32,
            refreshed_ns: None,
            sweep_owed: 0.0,
            report_at_ns: 0,
            inspection: Inspection::default(),
        };
        medium.note_constants(0);
        Ok(medium)
    }

    /// After each change to what [`Self::inspect`] hashes.
    fn note_constants(&mut self, now_ns: u64) {
        let parts = self.context.fabric.ports() + self.links.len() + 1;
        self.inspection =
            Inspection::new((0..parts).map(|part| self.inspect(part, now_ns)).collect());
    }

    /// The parts are the ports, the links, and all else.
    fn inspect(&self, part: usize, now_ns: u64) -> Finding {
        let Context { identity, packers, fabric, .. } = &self.context;
        let Some(link) = part.checked_sub(fabric.ports()) else { return fabric.inspect(part) };
        if let Some(link) = self.links.get(link) {
            let places =
                [&self.link_of_segment, &self.onward].map(|it| it.get(&link.peer().segment));
            return finding(true, (link.inspect(now_ns)?, places));
        }
        let packers =
            packers.iter().try_fold(0, |sum, it| finding(true, (sum, it.inspect(now_ns)?)))?;
        finding(
            self.display.is_intact(),
            (identity, packers, self.cut, self.cells, self.arrival.len(), self.links.len()),
        )
    }

    /// Takes the size that the kernel gives for the socket's receive buffer. Half of that is its own
    /// overhead, and the rest is for two bursts from every next hop.
    pub fn note_buffer(&mut self, bytes: usize) {
        let share = bytes / 2 / (2 * self.context.packers.len()).max(1);
        let near = self.context.packers.iter_mut().filter(|it| it.datagram > MAX_DATAGRAM);
        near.for_each(|packer| packer.share_buffer(share));
        self.note_constants(self.refreshed_ns.unwrap_or(0));
    }

    /// Makes each link's first message ahead, so that the first refresh can send all of those.
    pub fn prepare_handshakes(&mut self) {
        self.links.iter_mut().for_each(|it| it.prepare_handshake(&self.context.identity));
    }

    /// Starts the thread by which it finds out [whether its host is full](super::load).
    pub fn watch_load(&mut self) -> Result<(), Error> {
        self.meter.spawn_canary().map_err(Error::Thread)
    }

    pub fn load(&self) -> super::Load {
        self.meter.load()
    }

    /// Has it date arrivals by the times that it is given, and not by the machine's clock.
    pub fn use_virtual_time(&mut self) {
        self.context.fabric.clock = std::time::Duration::from_nanos;
    }

    /// Takes in where a segment, this one included, is now served.
    pub fn locate(&mut self, station: Station) {
        let own = &self.context.identity.station;
        if let Some(&link) = self.link_of_segment.get(&station.segment) {
            self.links[link].locate(station);
            self.context.packers[self.links[link].courier.first.packer].expect(0);
        } else if station.segment == own.segment && station.tenure > own.tenure {
            self.replaced_by = Some(station);
        }
    }

    /// Carries what has been written. Fails, having done nothing, once this host is replaced.
    pub fn refresh(&mut self, now_ns: u64, wire: &mut impl Wire) -> Result<(), Error> {
        self.context.fabric.now_ns = now_ns;
        self.report(now_ns);
        if let Some(successor) = self.replaced_by {
            return Err(Error::Replaced(successor));
        }
        if let Some(cuts) = self.display.new_cuts() {
            self.cut = cuts.segment;
            if self.context.fabric.cut(&cuts) {
                self.rejoin(now_ns);
            }
            self.note_constants(now_ns);
        }
        if std::mem::take(&mut self.context.is_rolled_back) {
            self.rejoin(now_ns);
        }
        let turns = self.inspection.take_turns(now_ns);
        self.inspection.judge(turns, |part| self.inspect(part, now_ns))?;
        let written_ns = self.meter.note_refresh(now_ns);
        let elapsed_ns = self.refreshed_ns.replace(now_ns).map_or(0, |last_ns| now_ns - last_ns);
        self.sweep_owed += self.cells as f64 * (elapsed_ns as f64 / SWEEP_NS as f64);
        self.context.fabric.sweep(self.cells.min(self.sweep_owed as u32) as usize);
        self.sweep_owed = self.sweep_owed.fract();
        self.context.fabric.collect(|cells| {
            cells.iter().for_each(|cell| self.links[cell.link as usize].warm(cell.slot));
            for cell in cells {
                let link = &mut self.links[cell.link as usize];
                let packer = &mut self.context.packers[link.courier.first.packer];
                let due_ns = written_ns + cell.patience.wait_ns();
                link.outbox.enqueue(cell.slot, due_ns);
                packer.expect(due_ns);
                if cell.patience == Patience::Prompt {
                    packer.hurry();
                }
            }
        });
        if self.context.fabric.has_stepped {
            static RIDE: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("RIDE").map_or(0, |it| it.parse().unwrap()));
            for packer in &mut self.context.packers {
                if *RIDE > 0 && packer.plan.follows_recorder { packer.hurry(); }
            }
        }
        self.context.fabric.wake_recorders();
        self.context.initiations_left = INITIATIONS_PER_REFRESH;
        self.context.doubtful_left = DOUBTFUL_PER_REFRESH;
        for packer in 0..self.context.packers.len() {
            self.fill(now_ns, packer);
        }
        for packer in 0..self.context.packers.len() {
            if self.context.packers[packer].has_turn(now_ns) {
                self.flush(now_ns, packer, wire);
            }
        }
        self.context.fabric.ringer.iter_mut().for_each(cells::chime::Ringer::ring);
        Ok(())
    }

    /// Tells the supervisor and the peers how things stand.
    fn report(&mut self, now_ns: u64) {
        let Self { context, links, meter, display, .. } = self;
        let is_due = now_ns >= self.report_at_ns;
        if is_due {
            self.report_at_ns = now_ns + REPORT_NS;
            lookout::measure(now_ns, meter, links, context.fabric.triggers());
            for (position, link) in links.iter().enumerate() {
                display.show_link(position, link.report(now_ns, meter.strain()));
            }
        }
        if std::mem::take(&mut context.must_confer) || is_due {
            lookout::confer(now_ns, meter, links, &self.link_of_segment);
            context.fabric.show_load(meter.load());
            context.packers.iter_mut().for_each(|it| it.expect(0));
        }
        display.show_summary((
            context.counts,
            self.replaced_by,
            meter.strain(),
            meter.load(),
            now_ns,
        ));
    }

    /// Has the links that leave by a packer make their frames, if it is that one's turn and any may have one.
    fn fill(&mut self, now_ns: u64, packer: usize) {
        if !self.context.packers[packer].calls_senders(now_ns) {
            return;
        }
        let mut senders = std::mem::take(&mut self.context.packers[packer].senders);
        let served = senders.iter().position(|&link| {
            self.links[link].take_turn(now_ns, &mut self.context);
            self.context.packers[packer].is_full()
        });
        senders.rotate_left(served.map_or(0, |last| last + 1));
        let packer = &mut self.context.packers[packer];
        senders.iter().for_each(|&link| packer.expect(self.links[link].next_turn_ns()));
        packer.senders = senders;
    }

    fn flush(&mut self, now_ns: u64, packer: usize, wire: &mut impl Wire) {
        let Context { packers, counts, identity, .. } = &mut self.context;
        let address = self.links[packers[packer].link].address();
        let ends = (identity.station.segment, self.links[packers[packer].link].peer().segment);
        let to = address.filter(|_| !self.cut.outbound);
        let mut first = 1;
        packers[packer].flush(now_ns, to, &mut |to, datagram: &[u8]| {
 super::census::add(ends.0, ends.1, "sent", "visits", std::mem::take(&mut first));
            counts.sent += 1;
            super::census::add(ends.0, ends.1, "sent", "n", 1); super::census::add(ends.0, ends.1, "sent", "bytes", datagram.len() as u64);
            counts.bytes_sent += datagram.len() as u64;
            wire(to, datagram);
        });
    }

    /// Applies a datagram's frames at once, keeps those of others for their next hops, or counts why not.
    pub fn receive(&mut self, now_ns: u64, mut datagram: &[u8], wire: &mut impl Wire) {
        self.context.fabric.now_ns = now_ns;
        if self.cut.inbound || self.replaced_by.is_some() {
            return;
        }
        self.context.counts.received += 1;
        let mut outcome = Err(Refusal::Forged);
        if datagram.len() <= self.arrival.len() && Frame::fill(datagram) {
            let frames = std::iter::from_fn(|| Frame::take(&mut datagram));
            outcome = frames.map(|frame| self.take(now_ns, frame, wire)).fold(Ok(()), Result::and);
        }
        let counts = &mut self.context.counts;
        match outcome {
            Ok(()) => {}
            Err(Refusal::Forged) => counts.forged += 1,
            Err(Refusal::Foreign) => counts.foreign += 1,
            Err(Refusal::Replayed) => counts.replayed += 1,
            Err(Refusal::Fenced) => counts.fenced += 1,
        }
    }

    fn take(&mut self, now_ns: u64, frame: Frame, wire: &mut impl Wire) -> Result<(), Refusal> {
        let Envelope { from_segment, to_segment, via_segment, .. } = frame.envelope;
        let own = self.context.identity.station.segment;
        if to_segment != own {
            let next = via_segment.filter(|&via| via != own).unwrap_or(to_segment);
            let packer = *self.onward.get(&next).ok_or(Refusal::Foreign)?;
            self.context.packers[packer].copy(frame.encoded, frame.message);
            self.context.counts.relayed += 1;
            return Ok(());
        }
        let link = *self.link_of_segment.get(&from_segment).ok_or(Refusal::Foreign)?;
        let link = &mut self.links[link];
        let (packer, is_direct) = (link.courier.first.packer, link.courier.second.is_none());
        let outcome = link.receive(now_ns, frame, &mut self.arrival, &mut self.context);
        self.context.packers[packer].expect(link.next_turn_ns());
        match outcome {
            // A handshake has three messages, and an answer that shares no datagram need not wait.
            Ok(true) if self.context.packers[packer].senders.len() == 1 && is_direct => {
                self.flush(now_ns, packer, wire)
            }
            // Both routes have brought it.
            Err(Refusal::Replayed) if !is_direct => {}
            outcome => drop(outcome?),
        }
        Ok(())
    }

    /// Acts as if restarted, so that this medium and its peers take new keys and carry everything again.
    fn rejoin(&mut self, now_ns: u64) {
        let Context { identity: Identity { boot, .. }, fabric, .. } = &mut self.context;
        // Memory that is put back holds the state of the random numbers too.
        *boot = Boot { started_ns: boot.started_ns + 1, nonce: boot.nonce.rotate_left(1) ^ now_ns };
        fabric.sweep(fabric.outgoing_cells());
        self.links = self.links.drain(..).map(Link::renewed).collect();
        self.context.packers.iter_mut().for_each(|it| it.expect(0));
        self.note_constants(now_ns);
    }
}

/// A packer for each next hop, and a link for each peer.
fn connect(config: &Config, shared: Vec<Shared>) -> Result<(Vec<Packer>, Vec<Link>), Error> {
    let stations = config.peers.iter().map(|it| config.station(it.segment, it.endpoint));
    let stations = stations.collect::<Result<Vec<_>, _>>()?;
    let (mut packers, mut packer_of) = (Vec::new(), FxHashMap::default());
    for (link, (peer, station)) in config.peers.iter().zip(&stations).enumerate() {
        let Some(plan) = peer.next_hop else { continue };
        // A host's own name or outside address may lead through a router.
        let is_near = peer.endpoint.host == config.endpoint.host
            && station.address.is_some_and(|it| it.ip() == config.listen.ip());
        let datagram = if is_near { MAX_LOOPBACK_DATAGRAM } else { MAX_DATAGRAM };
        packer_of.insert(peer.segment, packers.len());
        packers.push(Packer::new(plan, link, datagram, config.clock.period));
    }
    let mut links = Vec::new();
    for ((peer, station), cells) in config.peers.iter().zip(stations).zip(shared) {
        let route = |relays: &[u32]| {
            let packer = packer_of.get(relays.first().unwrap_or(&peer.segment)).copied();
            let packer = packer.ok_or(Error::NoRoute(peer.segment))?;
            Ok::<_, Error>(Route { packer, via_segment: relays.get(1).copied() })
        };
        let (first, second) = match &peer.routes {
            None => (route(&[])?, None),
            Some([first, second]) => (route(first)?, Some(route(second)?)),
        };
        packers[first.packer].senders.push_back(links.len());
        let courier = Courier::new([config.segment, peer.segment], first, second);
        let relays = peer.routes.as_ref().map_or(0, |[first, _]| first.len());
        let meter = LinkMeter::new(packers[first.packer].plan.period, relays);
        let mut link = Link::new(station, cells, courier, meter);
        link.relation = lookout::relation(config, peer);
        link.is_remote = peer.endpoint.host != config.endpoint.host;
        links.push(link);
    }
    Ok((packers, links))
}
