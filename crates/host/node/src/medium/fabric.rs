//! A segment's ports, and where each of their cells goes.

use super::gatekeeper::Gatekeeper;
use super::inspection::{Finding, finding};
use super::patience::Patience;
use super::{Attached, Config, Cut, Cuts};
use crate::Error;
use cells::chime::{Ringer, Slot};
use cells::{MediumSide, Place};
use port::NodeId;
use port::cache::{warm, warm_at};
use protocol::age::Arrival;
use protocol::gate::Awaited;
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

/// Cells are fetched into the cache and then copied, this many at a time or up to twice as many.
pub const CELLS_AT_ONCE: usize = 128;

/// A cell of one of the segment's ports, by its number there.
#[derive(Clone, Copy)]
struct Number {
    port: u32,
    cell: u32,
}

/// The same by its place.
#[derive(Clone, Copy, Hash)]
pub struct End {
    port: u32,
    place: Place,
    kind: Kind,
    pub class: &'static str,
}

/// What a cell is to the gates. `keeper` is a position among the fabric's, and `cell` among that keeper's.
#[derive(Clone, Copy, Hash, PartialEq, Eq)]
enum Kind {
    /// From one controller to another.
    Link {
        keeper: u32,
        cell: u32,
    },
    /// A controller's end of a cell to or from a recorder.
    Log,
    /// A recorder's end of any cell.
    Recorder,
    /// No cell, but the slot in which one medium announces a gate's proofs to another. It borrows a link cell's place.
    Announcement {
        keeper: u32,
    },
    /// The slot for a [copy](super::Copies) of a receipt. It borrows the receipt's place, or a link cell's.
    Copy {
        keeper: u32,
    },
    Other,
}

/// Where a cell for a peer goes.
#[derive(Clone, Copy, Hash)]
pub struct Remote {
    pub link: u32,
    pub slot: u32,
    pub patience: Patience,
}

#[derive(Clone, Copy, Hash)]
pub enum Route {
    /// Observers read it in place.
    Nowhere,
    Local(End),
    Remote(Remote),
}

/// The cells shared with one peer, by slot.
#[derive(Default)]
pub struct Shared {
    pub outgoing: Vec<End>,
    pub incoming: Vec<End>,
}

#[derive(Hash)]
struct Attachment {
    side: MediumSide,
    node: NodeId,
    cut: Cut,
    /// For each outgoing cell.
    routes: Vec<(End, Route)>,
    /// For a recorder that has any, where each outgoing cell's copies go.
    copies: Vec<Vec<Route>>,
    /// The cell in which its drivers are shown its gate's proofs.
    lamps: Option<(MediumSide, Place, Slot)>,
}

pub struct Fabric {
    ports: Vec<Attachment>,
    /// One for each port, and then one for each controller elsewhere that writes to a controller here.
    keepers: Vec<Gatekeeper>,
    /// Wakes the drivers. Without it they find each proof later.
    pub ringer: Option<Ringer>,
    /// The controllers' clock. It is given `now_ns`, which only a simulation uses.
    pub clock: fn(u64) -> Duration,
    pub now_ns: u64,
    /// Whether a recorder wrote any of the cells of the last collection.
    pub has_stepped: bool,
    written: Vec<Number>,
    /// Those that [`Self::sweep`] has come to.
    stale: Vec<Number>,
    remote: Vec<Remote>,
    /// The ports of the recorders that have had a cell since they were last woken.
    unwoken: Vec<u32>,
    /// The next cell for [`Self::sweep`].
    swept: Number,
    /// Where the next collection starts, so that no port is always the last in a burst.
    first_port: usize,
    sample: Vec<u8>,
}

impl Fabric {
    /// Also gives the cells of each of `config.peers`. A *link* is a position among those.
    pub fn open(config: &Config) -> Result<(Self, Vec<Shared>), Error> {
        let peers = config.peers.iter().enumerate();
        let peer_of: HashMap<NodeId, usize> =
            peers.flat_map(|(at, peer)| peer.nodes.iter().map(move |&node| (node, at))).collect();
        let (outgoing, incoming) = (ends(config, |l| &l.outgoing), ends(config, |l| &l.incoming));
        let mut ports = Vec::new();
        for (number, port) in (0..).zip(&config.ports) {
            let side = MediumSide::open(&port.path, &port.layout)?;
            let end = |(at, cell)| End {
                port: number,
                place: side.outgoing(at),
                kind: Kind::of(port.node, cell), class: super::census::class(port.node, cell.peer),
            };
            let routes = port
                .layout
                .outgoing
                .iter()
                .enumerate()
                .map(|it| (end(it), Route::Nowhere))
                .collect();
            let lamps = port.lamps.as_ref().map(|(path, shape)| {
                let side = MediumSide::open(path, &shape.layout())?;
                let place = side.outgoing(shape.proof_cell());
                Ok::<_, Error>((side, place, Slot::of(path)))
            });
            ports.push(Attachment {
                side,
                node: port.node,
                cut: Cut::default(),
                routes,
                copies: Vec::new(),
                lamps: lamps.transpose()?,
            });
        }
        let mut shared = Vec::from_iter(config.peers.iter().map(|_| Shared::default()));
        let peer = |node: &NodeId| peer_of.get(node).copied().ok_or(Error::NoSegment(*node));
        let destination = |ports: &[Attachment], Number { port, cell }| {
            let Attached { node, layout, .. } = &config.ports[port as usize];
            let place = ports[port as usize].side.incoming(cell as usize);
            End { port, place, class: "", kind: Kind::of(*node, &layout.incoming[cell as usize]) }
        };
        let mut keepers = Vec::from_iter(ports.iter().map(|_| Gatekeeper::default()));
        // At both ends of a link, a controller's slot for announcements follows its first cell to a controller.
        let mut announcements = HashMap::new();
        for (id, &(reader, Number { port, cell })) in &outgoing {
            let (writer, mut from) =
                (ports[port as usize].node, ports[port as usize].routes[cell as usize].0);
            let (keeper, is_gated) = (&mut keepers[port as usize], is_gated(writer, reader));
            if is_gated {
                from.kind = Kind::Link { keeper: port, cell: keeper.routes.len() as u32 };
            }
            let route = if let Some(&(_, to)) = incoming.get(id) {
                let mut to = destination(&ports, to);
                if is_gated {
                    to.kind = from.kind;
                    keeper.add(Route::Local(to));
                }
                Route::Local(to)
            } else {
                let link = peer(&reader)?;
                // A recorder's steps are few, and the entries that go the same way ride with its receipts.
                let is_receipt =
                    matches!(writer, NodeId::Recorder { .. }) && reader.controller().is_some();
                let is_prompt = is_receipt && std::env::var("RP").map_or(1.0, |it| it.parse::<f64>().unwrap()) > 0.0 && config.peers[link].routes.is_none()
                    || config.peers[link].prompt.binary_search(&(writer, reader)).is_ok();
                let patience = if is_prompt { Patience::Prompt } else { Patience::Usual };
                let remote = |slot| Route::Remote(Remote { link: link as u32, slot, patience });
                let slots = &mut shared[link].outgoing;
                let slot = push(slots, from);
                if is_gated {
                    let announcement = End { kind: Kind::Announcement { keeper: port }, class: "proof", ..from };
                    let slot = announcements.entry((link, port));
                    let slot = *slot.or_insert_with(|| push(slots, announcement));
                    let unannounced = config.peers[link].copies.unannounced.binary_search(&writer);
                    keeper.add(if unannounced.is_ok() { Route::Nowhere } else { remote(slot) });
                }
                remote(slot)
            };
            ports[port as usize].routes[cell as usize] = (from, route);
        }
        let mut keeper_of = HashMap::new();
        for (_, &(writer, to)) in incoming.iter().filter(|(id, _)| !outgoing.contains_key(id)) {
            let (slots, mut to) = (&mut shared[peer(&writer)?].incoming, destination(&ports, to));
            let mut announcement = None;
            if is_gated(writer, ports[to.port as usize].node) {
                let (keeper, _) = *keeper_of.entry(writer).or_insert_with(|| {
                    let keeper = push(&mut keepers, Gatekeeper::default());
                    announcement = Some(End { kind: Kind::Announcement { keeper }, ..to });
                    (keeper, End { kind: Kind::Copy { keeper }, ..to })
                });
                to.kind =
                    Kind::Link { keeper, cell: keepers[keeper as usize].add(Route::Local(to)) };
            }
            slots.push(to);
            slots.extend(announcement);
        }
        copy_receipts(config, &mut ports, &mut shared, |it| Some(keeper_of.get(it)?.1))?;
        let fabric = Self {
            ports,
            keepers,
            ringer: config.ports.iter().find_map(|it| Ringer::open(&it.lamps.as_ref()?.0).ok()),
            clock: |_| crate::clock::since_boot(),
            now_ns: 0,
            has_stepped: false,
            written: Vec::new(),
            stale: Vec::new(),
            remote: Vec::new(),
            unwoken: Vec::new(),
            swept: Number { port: 0, cell: 0 },
            first_port: 0,
            sample: vec![0; port::SEAL_BYTES + port::MAX_PAYLOAD],
        };
        Ok((fabric, shared))
    }

    pub fn ports(&self) -> usize {
        self.ports.len()
    }

    pub fn inspect(&self, port: usize) -> Finding {
        let mut keepers = self.keepers.iter().skip(port).step_by(self.ports.len());
        let keepers = keepers.try_fold(0, |sum, it| finding(true, (sum, &it.routes)))?;
        finding(true, (&self.ports[port], keepers, self.sample.len()))
    }

    pub fn outgoing_cells(&self) -> usize {
        self.ports.iter().map(|port| port.routes.len()).sum()
    }

    /// Wakes each recorder that has news and is ready for a step.
    pub fn wake_recorders(&mut self) {
        self.unwoken.retain(|&port| !self.ports[port as usize].side.wake(self.now_ns));
    }

    /// When each controller's next trigger is due.
    pub fn triggers(&self) -> impl Iterator<Item = u64> {
        let controllers = self.ports.iter().filter(|it| it.node.controller().is_some());
        controllers.filter_map(|it| it.side.alarm())
    }

    pub fn show_load(&self, load: super::Load) {
        self.ports.iter().for_each(|it| it.side.set_load(load.0));
    }

    /// Carries the next `cells` outgoing cells again, in rotation.
    pub fn sweep(&mut self, cells: usize) {
        for _ in 0..cells {
            while self.swept.cell as usize == self.ports[self.swept.port as usize].routes.len() {
                self.swept =
                    Number { port: (self.swept.port + 1) % self.ports.len() as u32, cell: 0 };
            }
            self.stale.push(self.swept);
            self.swept.cell += 1;
        }
    }

    /// Copies each written cell whose reader is here, and hands the others on, some at a time.
    pub fn collect(&mut self, mut remote: impl FnMut(&[Remote])) {
        let mut written = std::mem::take(&mut self.written);
        self.has_stepped = false;
        warm(&self.ports);
        self.ports.iter().for_each(|port| port.side.warm_written());
        self.first_port = (self.first_port + 1) % self.ports.len().max(1);
        for port in (self.first_port..self.ports.len()).chain(0..self.first_port) {
            let end = |cell| Number { port: port as u32, cell: cell as u32 };
            self.ports[port].side.take_written(|cell| written.push(end(cell)));
            // A port is looked at just before its cells are copied, so that they do not wait for
            // the whole refresh. That wait would add to every hop of a dense group.
            if written.len() >= CELLS_AT_ONCE {
                self.copy(&mut written, &mut remote);
            }
        }
        self.copy(&mut written, &mut remote);
        self.written = written;
        // Receipts that have arrived since the last refresh may have left announcements.
        let (fresh, has_stepped) = (self.remote.len(), self.has_stepped);
        let mut stale = std::mem::take(&mut self.stale);
        stale.drain(..).for_each(|from| self.carry(from));
        (self.stale, self.has_stepped) = (stale, has_stepped);
        self.remote[fresh..].iter_mut().for_each(|it| it.patience = Patience::Swept);
        remote(&self.remote);
        self.remote.clear();
    }

    /// Empties `written`.
    fn copy(&mut self, written: &mut Vec<Number>, remote: &mut impl FnMut(&[Remote])) {
        for cells in written.chunks(2 * CELLS_AT_ONCE) {
            self.warm_copies(cells);
            cells.iter().for_each(|&from| self.carry(from));
            remote(&self.remote);
            self.remote.clear();
        }
        written.clear();
    }

    #[inline(always)]
    fn carry(&mut self, cell: Number) {
        let (from, route) = self.route(cell);
        if from.kind == Kind::Recorder {
            self.has_stepped = true;
            self.carry_copies(cell, from);
        }
        match route {
            Route::Nowhere => {}
            Route::Local(to) => {
                let length = self.read(from).len();
                self.deliver_sample(to, length, None);
            }
            Route::Remote(mut to) => {
                if let Kind::Link { keeper, cell } = from.kind {
                    let awaited = Awaited::by(self.read(from)).flatten();
                    let keeper = &mut self.keepers[keeper as usize];
                    if let Route::Remote(announcement) = keeper.routes[cell as usize] {
                        if awaited.is_some() && to.patience == Patience::Usual {
                            to.patience = Patience::Unproved;
                        }
                        self.remote.extend(keeper.note(cell, awaited).then_some(announcement));
                    }
                }
                self.remote.push(to);
            }
        }
    }

    fn carry_copies(&mut self, Number { port, cell }: Number, from: End) {
        let copy = |ports: &[Attachment], at| {
            ports[port as usize].copies.get(cell as usize)?.get(at).copied()
        };
        for at in 0.. {
            match copy(&self.ports, at) {
                Some(Route::Remote(to)) => self.remote.push(to),
                Some(Route::Local(to)) => {
                    let length = self.read(from).len();
                    let receipt = port::annex::split(&self.sample[..length]).1.len();
                    let end = length.saturating_sub(1);
                    self.sample.copy_within(end - receipt..end, 0);
                    self.deliver_sample(to, receipt, None);
                }
                _ => return,
            }
        }
    }

    #[inline(always)]
    fn route(&self, from: Number) -> (End, Route) {
        self.ports[from.port as usize].routes[from.cell as usize]
    }

    /// Asks the cache for outgoing cells, and for the local cells that they go to.
    fn warm_copies(&self, cells: &[Number]) {
        for from in cells {
            let port = &self.ports[from.port as usize];
            warm_at(&port.routes, from.cell as usize);
            port.side.warm_state(from.cell as usize);
        }
        for &from in cells {
            let (End { place, .. }, route) = self.route(from);
            if !matches!(route, Route::Nowhere) {
                self.ports[from.port as usize].side.warm_read(place);
            }
        }
        self.warm_deliveries(cells.iter().filter_map(|&from| match self.route(from) {
            (_, Route::Local(to)) => Some(to),
            _ => None,
        }));
    }

    /// Asks the cache for incoming cells.
    #[inline]
    pub fn warm_deliveries(&self, cells: impl Iterator<Item = End> + Clone) {
        cells.clone().for_each(|to| self.ports[to.port as usize].side.claim_state(to.place));
        cells.for_each(|to| self.ports[to.port as usize].side.warm_delivery(to.place));
    }

    /// The contents of an outgoing cell. Empty if there is nothing to carry.
    #[inline]
    pub fn read(&mut self, from: End) -> &[u8] {
        let port = &self.ports[from.port as usize];
        let length = match from.kind {
            _ if port.cut.outbound => 0,
            Kind::Announcement { keeper } => {
                self.keepers[keeper as usize].gate.announce(&mut self.sample)
            }
            Kind::Copy { .. } => {
                let length = port.side.read(from.place, &mut self.sample);
                return port::annex::split(&self.sample[..length]).1;
            }
            _ => port.side.read(from.place, &mut self.sample),
        };
        &self.sample[..length]
    }

    #[inline]
    pub fn is_empty(&mut self, from: End) -> bool {
        self.read(from).is_empty()
    }

    /// For samples that it holds already.
    #[inline]
    pub fn arrival(&self) -> Arrival {
        Arrival::now(|| (self.clock)(self.now_ns))
    }

    /// Returns false if the sample is too long for the cell.
    #[inline]
    pub fn deliver(&mut self, to: End, sample: &[u8], arrival: Arrival) -> bool {
        let Some(copy) = self.sample.get_mut(..sample.len()) else { return false };
        copy.copy_from_slice(sample);
        self.deliver_sample(to, sample.len(), Some(arrival))
    }

    /// The same for the first `length` bytes of `self.sample`.
    #[inline]
    fn deliver_sample(&mut self, to: End, mut length: usize, mut arrival: Option<Arrival>) -> bool {
        if self.ports[to.port as usize].cut.inbound || length == 0 {
            return true;
        }
        let (sample, room) = (&self.sample[..length], self.sample.len().min(to.place.capacity()));
        let (mut has_moved, mut annotator) = (false, None);
        match to.kind {
            Kind::Announcement { keeper } => {
                if self.keepers[keeper as usize].gate.hear_announcement(sample) {
                    self.release(keeper as usize);
                }
                return true;
            }
            Kind::Copy { keeper } => {
                if self.keepers[keeper as usize].gate.hear_receipt(sample, Arrival::default()) {
                    self.release(keeper as usize);
                }
                return true;
            }
            _ if length > room => return false,
            Kind::Link { keeper, cell } => {
                annotator = Awaited::by(sample)
                    .map(|it| (keeper, self.keepers[keeper as usize].note(cell, it)));
            }
            Kind::Log => {
                let arrival = *arrival.get_or_insert_with(|| self.arrival());
                has_moved = self.keepers[to.port as usize].gate.hear_recorder(sample, arrival);
                annotator = Some((to.port, false));
            }
            Kind::Recorder if !self.unwoken.contains(&to.port) => self.unwoken.push(to.port),
            Kind::Recorder | Kind::Other => {}
        }
        if let Some((keeper, is_released)) = annotator {
            let arrival = arrival.unwrap_or_else(|| self.arrival());
            let gate = &self.keepers[keeper as usize].gate;
            length = gate.annotate((&mut self.sample[..room], length), arrival, is_released);
        }
        self.ports[to.port as usize].side.deliver(to.place, &self.sample[..length]);
        if has_moved {
            self.release(to.port as usize);
        }
        true
    }

    /// Gives a gate's new proof to the drivers and to the cells that wait for it.
    fn release(&mut self, keeper: usize) {
        let Self { ports, keepers, remote, sample, ringer, .. } = self;
        if let Some((side, place, slot)) = ports.get_mut(keeper).and_then(|it| it.lamps.as_mut()) {
            let length = keepers[keeper].gate.show_drivers(sample);
            side.deliver(*place, &sample[..length]);
            ringer.iter_mut().for_each(|it| it.note(*slot));
        }
        keepers[keeper].release(|gate, route| match route {
            Route::Nowhere => {}
            Route::Remote(announcement) => remote.push(announcement),
            Route::Local(End { port, place, .. }) => {
                let (Attachment { side, cut, .. }, room) =
                    (&mut ports[port as usize], sample.len().min(place.capacity()));
                let length = side.read(place, &mut sample[..room]);
                if let Some(length) =
                    gate.release(&mut sample[..room], length).filter(|_| !cut.inbound)
                {
                    side.deliver(place, &sample[..length]);
                }
            }
        });
    }

    /// Returns true if some node is cut off less than before, and so has cells to catch up on.
    pub fn cut(&mut self, cuts: &Cuts) -> bool {
        let mut lifted = false;
        for port in &mut self.ports {
            let cut = cuts.nodes.get(&port.node).copied().unwrap_or_default();
            lifted |= port.cut.inbound && !cut.inbound || port.cut.outbound && !cut.outbound;
            port.cut = cut;
        }
        lifted
    }
}

impl Kind {
    /// Unless it is a link's.
    fn of(node: NodeId, cell: &port::Cell) -> Self {
        match (node, cell.peer) {
            (NodeId::Recorder { .. }, _) => Self::Recorder,
            (_, Some(NodeId::Recorder { .. })) if node.controller().is_some() => Self::Log,
            _ => Self::Other,
        }
    }
}

/// Gives each copy its slot, after all others. `gate_of` gives the end at which a writer's gate hears them.
fn copy_receipts(
    config: &Config,
    ports: &mut [Attachment],
    shared: &mut [Shared],
    gate_of: impl Fn(&NodeId) -> Option<End>,
) -> Result<(), Error> {
    // A recorder's first cell to a writer has its receipts.
    let mut receipts = HashMap::new();
    for (port, Attached { node, layout, .. }) in config.ports.iter().enumerate() {
        let cells = layout.outgoing.iter().enumerate().rev();
        let cells = cells.filter(|_| matches!(node, NodeId::Recorder { .. }));
        receipts.extend(cells.filter_map(|(cell, it)| Some((it.peer?, (port, cell)))));
    }
    let mut add = |writer: NodeId, route: &mut dyn FnMut(End) -> Route| {
        let &(port, cell) = receipts.get(&writer)?;
        let Attachment { routes, copies, .. } = &mut ports[port];
        copies.resize(routes.len(), Vec::new());
        copies[cell].push(route(End { kind: Kind::Copy { keeper: 0 }, ..routes[cell].0 }));
        Some(())
    };
    let mut heard = BTreeMap::new();
    for ((link, peer), slots) in (0..).zip(&config.peers).zip(shared) {
        let patience = if peer.routes.is_none() { Patience::Prompt } else { Patience::Usual };
        for &writer in &peer.copies.outgoing {
            let mut route =
                |from| Route::Remote(Remote { link, slot: push(&mut slots.outgoing, from), patience });
            add(writer, &mut route).ok_or(Error::NoSegment(writer))?;
        }
        for writer in &peer.copies.incoming {
            let gate = gate_of(writer).ok_or(Error::NoSegment(*writer))?;
            slots.incoming.push(*heard.entry(*writer).or_insert(gate));
        }
    }
    heard.into_iter().for_each(|(writer, gate)| _ = add(writer, &mut |_| Route::Local(gate)));
    Ok(())
}

fn is_gated(writer: NodeId, reader: NodeId) -> bool {
    writer.controller().zip(reader.controller()).is_some_and(|(one, other)| one != other)
}

/// Returns the new item's position.
fn push<T>(items: &mut Vec<T>, item: T) -> u32 {
    items.push(item);
    items.len() as u32 - 1
}

/// The segment's carried cells of one direction, by id, each with the node at its other end.
fn ends(
    config: &Config,
    direction: fn(&port::Layout) -> &[port::Cell],
) -> BTreeMap<u32, (NodeId, Number)> {
    let ports = (0..).zip(&config.ports);
    let of_port = |(port, attached): (u32, &Attached)| {
        let cells = (0..).zip(direction(&attached.layout));
        cells
            .filter_map(|(cell, end)| Some((end.id, (end.peer?, Number { port, cell }))))
            .collect::<Vec<_>>()
    };
    ports.flat_map(of_port).collect()
}
