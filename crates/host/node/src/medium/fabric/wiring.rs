//! Works out where each of a segment's cells goes, and its slot on a link. Both ends of a link must come to the same slots.

use super::super::gatekeeper::Gatekeeper;
use super::super::patience::Patience;
use super::super::{Attached, Config, Cut};
use super::{Attachment, End, Fabric, Kind, Number, Remote, Route, Shared};
use crate::Error;
use cells::MediumSide;
use cells::chime::{Ringer, Slot};
use port::NodeId;
use std::collections::{BTreeMap, HashMap};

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
                kind: Kind::of(port.node, cell),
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
            End { port, place, kind: Kind::of(*node, &layout.incoming[cell as usize]) }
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
                let is_prompt = is_receipt && config.peers[link].routes.is_none()
                    || config.peers[link].prompt.binary_search(&(writer, reader)).is_ok();
                let patience = if is_prompt { Patience::Prompt } else { Patience::Usual };
                let remote = |slot| Route::Remote(Remote { link: link as u32, slot, patience });
                let slots = &mut shared[link].outgoing;
                let slot = push(slots, from);
                if is_gated {
                    let announcement = End { kind: Kind::Announcement { keeper: port }, ..from };
                    let slot = announcements.entry((link, port));
                    let slot = *slot.or_insert_with(|| push(slots, announcement));
                    let copies = config.copies.get(&config.peers[link].segment);
                    let is_copied =
                        copies.is_some_and(|it| it.unannounced.binary_search(&writer).is_ok());
                    keeper.add(if is_copied { Route::Nowhere } else { remote(slot) });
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
        let Some(copies) = config.copies.get(&peer.segment) else { continue };
        let patience = if peer.routes.is_none() { Patience::Prompt } else { Patience::Usual };
        for &writer in &copies.outgoing {
            let mut route = |from| {
                Route::Remote(Remote { link, slot: push(&mut slots.outgoing, from), patience })
            };
            add(writer, &mut route).ok_or(Error::NoSegment(writer))?;
        }
        for writer in &copies.incoming {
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
