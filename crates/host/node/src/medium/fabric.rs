//! A segment's ports, and where each of their cells goes.

use super::inspection::{Finding, finding};
use super::{Attached, Config, Cut, Cuts};
use crate::Error;
use cells::{MediumSide, Place};
use port::NodeId;
use port::cache::{warm, warm_at};
use std::collections::{BTreeMap, HashMap, HashSet};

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
}

/// Where a cell for a peer goes.
#[derive(Clone, Copy, Hash)]
pub struct Remote {
    pub link: u32,
    pub slot: u32,
    pub is_prompt: bool,
}

#[derive(Clone, Copy, Hash)]
enum Route {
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
    /// Whether the medium must be awake for this node's triggers. It need not be for one, such as a
    /// feeder, that shares cells only with nodes of this segment for whose triggers it is.
    is_watched: bool,
    /// For each outgoing cell.
    routes: Vec<(Place, Route)>,
}

pub struct Fabric {
    ports: Vec<Attachment>,
    written: Vec<Number>,
    remote: Vec<Remote>,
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
        let is_outward = |port: &&Attached| partners(port).any(|it| peer_of.contains_key(&it));
        let outward: HashSet<NodeId> =
            config.ports.iter().filter(is_outward).map(|port| port.node).collect();
        let mut ports = Vec::new();
        for port in &config.ports {
            let side = MediumSide::open(&port.path, &port.layout)?;
            let routes = (0..port.layout.outgoing.len())
                .map(|cell| (side.outgoing(cell), Route::Nowhere))
                .collect();
            let is_watched = !partners(port).all(|it| outward.contains(&it));
            ports.push(Attachment {
                side,
                node: port.node,
                cut: Cut::default(),
                is_watched,
                routes,
            });
        }
        let mut shared = Vec::from_iter(config.peers.iter().map(|_| Shared::default()));
        let peer = |node| peer_of.get(node).copied().ok_or(Error::NoSegment(*node));
        let destination = |ports: &[Attachment], Number { port, cell }| End {
            port,
            place: ports[port as usize].side.incoming(cell as usize),
        };
        for (id, (reader, from)) in &outgoing {
            let route = match incoming.get(id) {
                Some(&(_, to)) => Route::Local(destination(&ports, to)),
                None => {
                    let (link, port) = (peer(reader)?, from.port);
                    let place = ports[port as usize].routes[from.cell as usize].0;
                    shared[link].outgoing.push(End { port, place });
                    let ends = (ports[port as usize].node, *reader);
                    let is_prompt = config.peers[link].prompt.binary_search(&ends).is_ok();
                    let slot = shared[link].outgoing.len() as u32 - 1;
                    Route::Remote(Remote { link: link as u32, slot, is_prompt })
                }
            };
            ports[from.port as usize].routes[from.cell as usize].1 = route;
        }
        for (_, (writer, to)) in incoming.iter().filter(|(id, _)| !outgoing.contains_key(id)) {
            shared[peer(writer)?].incoming.push(destination(&ports, *to));
        }
        let sample = vec![0; port::SEAL_BYTES + port::MAX_PAYLOAD];
        let swept = Number { port: 0, cell: 0 };
        Ok((
            Self { ports, written: Vec::new(), remote: Vec::new(), swept, first_port: 0, sample },
            shared,
        ))
    }

    pub fn ports(&self) -> usize {
        self.ports.len()
    }

    pub fn inspect(&self, port: usize) -> Finding {
        finding(true, (&self.ports[port], self.sample.len()))
    }

    pub fn outgoing_cells(&self) -> usize {
        self.ports.iter().map(|port| port.routes.len()).sum()
    }

    /// When each watched node next triggers. One whose last trigger is still to be carried is due.
    pub fn alarms(&self) -> impl Iterator<Item = Option<u64>> {
        let alarm = |side: &MediumSide| Some(side.alarm()? * u64::from(!side.has_written()));
        self.ports.iter().filter(|port| port.is_watched).map(move |port| alarm(&port.side))
    }

    /// Treats the next `cells` outgoing cells, in rotation, as written.
    pub fn sweep(&mut self, cells: usize) {
        for _ in 0..cells {
            while self.swept.cell as usize == self.ports[self.swept.port as usize].routes.len() {
                self.swept =
                    Number { port: (self.swept.port + 1) % self.ports.len() as u32, cell: 0 };
            }
            self.written.push(self.swept);
            self.swept.cell += 1;
        }
    }

    /// Copies each written cell whose reader is here, and hands the others on, some at a time.
    pub fn collect(&mut self, mut remote: impl FnMut(&[Remote])) {
        let mut written = std::mem::take(&mut self.written);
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
    }

    /// Empties `written`.
    fn copy(&mut self, written: &mut Vec<Number>, remote: &mut impl FnMut(&[Remote])) {
        for cells in written.chunks(2 * CELLS_AT_ONCE) {
            self.warm_copies(cells);
            for &from in cells {
                match self.route(from) {
                    (_, Route::Nowhere) => {}
                    (_, Route::Remote(to)) => self.remote.push(to),
                    (place, Route::Local(to)) => {
                        let length = self.read(End { port: from.port, place }).len();
                        self.ports[to.port as usize].deliver(to, &self.sample[..length]);
                    }
                }
            }
            remote(&self.remote);
            self.remote.clear();
        }
        written.clear();
    }

    #[inline(always)]
    fn route(&self, from: Number) -> (Place, Route) {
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
            let (place, route) = self.route(from);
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
        let length =
            if port.cut.outbound { 0 } else { port.side.read(from.place, &mut self.sample) };
        &self.sample[..length]
    }

    #[inline]
    pub fn is_empty(&mut self, from: End) -> bool {
        self.read(from).is_empty()
    }

    /// Returns false if the sample is too long for the cell.
    #[inline]
    pub fn deliver(&mut self, to: End, sample: &[u8]) -> bool {
        self.ports[to.port as usize].deliver(to, sample)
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

impl Attachment {
    #[inline]
    fn deliver(&mut self, to: End, sample: &[u8]) -> bool {
        self.cut.inbound || sample.is_empty() || self.side.deliver(to.place, sample)
    }
}

fn partners(port: &Attached) -> impl Iterator<Item = NodeId> {
    port.layout.outgoing.iter().chain(&port.layout.incoming).filter_map(|cell| cell.peer)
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
