//! Gives every cell of a run a number, a size and a place in its two ports.

use crate::health;
use crate::image::{ControllerImage, FeederImage, RecorderImage};
use crate::link::{self, CLOCK_BYTES, ExportAt};
use crate::offer::{FeedCells, NEED_BYTES, OFFER_BYTES};
use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use machine::program::{Program, Source};
use port::{Cell, Layout, MAX_PAYLOAD, NodeId, SEAL_BYTES};
use quorum::SEATS;

mod logs;
mod room;
mod standbys;

/// Runs share a cell up to this many values a tick, which leaves room to replay a snapshot
/// interval of short values in one go.
const VALUES_PER_CELL: usize = 12;
const SPARE_BYTES_PER_VALUE: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wiring {
    pub controllers: Vec<ControllerImage>,
    /// In the order of their controllers.
    pub standbys: Vec<ControllerImage>,
    /// Seat `s` of zone `z` is at `3 * z + s`.
    pub recorders: Vec<RecorderImage>,
    pub feeders: Vec<FeederImage>,
}

/// What the wiring needs to know of a controller's second instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standby {
    pub feeder: u32,
    /// The most that a cell from either instance to a recorder waits to be packed, over all the legs
    /// of its route. A medium's own period, and any delay that does not vary, do not count.
    pub route_wait: Duration,
}

/// `zone_of` and `feeder_of` have a number for each controller, counted from 0. `standbys` has the
/// controllers that get a second instance.
pub fn wire(
    mut programs: Vec<Program>,
    zone_of: &[u32],
    feeder_of: &[u32],
    standbys: &BTreeMap<u32, Standby>,
) -> Wiring {
    let mut board = Board::default();
    let all_feeders = feeder_of.iter().chain(standbys.values().map(|it| &it.feeder));
    let mut feeders = vec![FeederImage::default(); count(all_feeders)];
    let mut recorders = logs::recorders(count(zone_of.iter()));
    standbys.keys().for_each(|&it| standbys::make_room_to_replay(&mut programs[it as usize]));
    let links = wire_links(&mut board, &programs);
    let has_standby =
        Vec::from_iter((0..programs.len() as u32).map(|it| standbys.contains_key(&it)));
    let mut routes = standbys::wire_routes(&mut board, &has_standby);
    standbys.keys().for_each(|&it| standbys::wire_reports(&mut board, it, &programs[it as usize]));
    let mut images = Vec::new();
    for (index, (program, links)) in programs.into_iter().zip(links).enumerate() {
        let controller = index as u32;
        let zone = &mut recorders[SEATS * zone_of[index] as usize..][..SEATS];
        let mut add = |program: Program, links, node, feeder: u32| {
            let route_wait = standbys.get(&controller).map(|it| it.route_wait);
            let log = logs::wire_log(&mut board, controller, node, route_wait, &program, zone);
            let feed = wire_feed(&mut board, node, &program, feeder, &mut feeders[feeder as usize]);
            let health = health::cells_for(program.buffers.len(), program.streams.len());
            let health = board.unrouted(node, health);
            let (layout, routes) = (board.take(node), routes.remove(&node).unwrap_or_default());
            images.push(ControllerImage {
                start: Default::default(),
                controller,
                program,
                layout,
                health,
                links,
                routes,
                feed,
                log,
            });
        };
        let standby =
            standbys.get(&controller).map(|it| (program.clone(), links.clone(), it.feeder));
        add(program, links, NodeId::Controller(controller), feeder_of[index]);
        if let Some((program, links, feeder)) = standby {
            add(program, links, NodeId::Standby(controller), feeder);
        }
    }
    let (standbys, controllers) = images.into_iter().partition(|it| it.node().is_standby());
    logs::link_zones(&mut recorders, zone_of);
    for zone in recorders.chunks_mut(SEATS) {
        logs::wire_peers(&mut board, zone);
    }
    for (feeder, image) in (0..).zip(&mut feeders) {
        image.layout = board.take(NodeId::Feeder(feeder));
    }
    Wiring { controllers, standbys, recorders, feeders }
}

/// Gives a home and its standby the cells for each other's reports, which a plan of an earlier release lacks. No
/// other cell moves. `cells` counts those of the run.
pub fn add_report_cells(mut instances: [&mut ControllerImage; 2], cells: &mut u32) {
    let layouts = instances.iter().map(|it| (it.node(), it.layout.clone())).collect();
    let mut board = Board { layouts, cells: *cells };
    standbys::wire_reports(&mut board, instances[0].controller, &instances[0].program);
    instances.iter_mut().for_each(|it| it.layout = board.take(it.node()));
    *cells = board.cells;
}

fn count<'a>(numbers: impl Iterator<Item = &'a u32>) -> usize {
    numbers.max().map_or(0, |&last| last as usize + 1)
}

/// The ports while their cells are being added.
#[derive(Default)]
struct Board {
    layouts: BTreeMap<NodeId, Layout>,
    cells: u32,
}

impl Board {
    /// Adds cells, and returns their places among the writer's and among the reader's.
    fn connect(
        &mut self,
        from: NodeId,
        to: NodeId,
        cells: usize,
        payload: usize,
    ) -> [Range<usize>; 2] {
        let ids = self.new_ids(cells);
        let writer = add(&mut self.layout(from).outgoing, ids.clone(), Some(to), payload);
        [writer, add(&mut self.layout(to).incoming, ids, Some(from), payload)]
    }

    fn connect_one(&mut self, from: NodeId, to: NodeId, payload: usize) -> [usize; 2] {
        self.connect(from, to, 1, payload).map(|places| places.start)
    }

    fn unrouted(&mut self, node: NodeId, cells: usize) -> Range<usize> {
        let ids = self.new_ids(cells);
        add(&mut self.layout(node).outgoing, ids, None, MAX_PAYLOAD)
    }

    fn new_ids(&mut self, cells: usize) -> Range<u32> {
        self.cells += cells as u32;
        self.cells - cells as u32..self.cells
    }

    fn layout(&mut self, node: NodeId) -> &mut Layout {
        self.layouts.entry(node).or_default()
    }

    fn take(&mut self, node: NodeId) -> Layout {
        self.layouts.remove(&node).unwrap_or_default()
    }
}

fn add(
    cells: &mut Vec<Cell>,
    ids: Range<u32>,
    peer: Option<NodeId>,
    payload: usize,
) -> Range<usize> {
    assert!(payload <= MAX_PAYLOAD, "a cell of {payload} bytes does not fit a datagram");
    let first = cells.len();
    cells.extend(ids.map(|id| Cell { id, peer, bytes: (payload + SEAL_BYTES) as u16 }));
    first..cells.len()
}

/// One export and its mirror.
#[derive(Clone)]
struct Channel {
    export: ExportAt,
    columns: Vec<u32>,
    mirror: usize,
}

/// What one cell from one controller to another carries.
#[derive(Default)]
struct Share {
    runs: Vec<Channel>,
    acks: Vec<Channel>,
    reserved_bytes: usize,
    values: usize,
}

fn wire_links(board: &mut Board, programs: &[Program]) -> Vec<link::Links> {
    let mut links: BTreeMap<(u32, u32), Vec<Share>> = BTreeMap::new();
    for (producer, program) in (0..).zip(programs) {
        for (buffer, exports) in program.buffers.iter().map(|it| &it.exports).enumerate() {
            for (export, to) in exports.iter().enumerate() {
                let channel = Channel {
                    export: ExportAt { buffer, export },
                    columns: to.columns.clone(),
                    mirror: to.mirror.buffer as usize,
                };
                let consumer = to.mirror.controller;
                let width = to.columns.len();
                let down = links.entry((producer, consumer)).or_default();
                reserve(down, link::reserved_bytes(width), width).runs.push(channel.clone());
                let up = links.entry((consumer, producer)).or_default();
                reserve(up, link::ACK_BYTES, 0).acks.push(channel);
            }
        }
    }
    let mut controllers = vec![link::Links::default(); programs.len()];
    for ((from, to), shares) in links {
        for Share { runs, acks, reserved_bytes, values } in shares {
            let bytes = MAX_PAYLOAD.min(reserved_bytes + values * SPARE_BYTES_PER_VALUE);
            let [outgoing, incoming] =
                board.connect_one(NodeId::Controller(from), NodeId::Controller(to), bytes);
            controllers[to as usize].incoming.push(link::Incoming {
                cell: incoming,
                acks: acks.iter().map(|channel| channel.export.clone()).collect(),
                runs: runs.iter().map(|channel| channel.mirror).collect(),
            });
            controllers[from as usize].outgoing.push(link::Outgoing {
                cell: outgoing,
                bytes,
                acks: acks.iter().map(|channel| channel.mirror).collect(),
                runs: runs.into_iter().map(|channel| (channel.export, channel.columns)).collect(),
            });
        }
    }
    controllers
}

/// The link's last cell if this fits there, else a new one.
fn reserve(shares: &mut Vec<Share>, bytes: usize, values: usize) -> &mut Share {
    let fits = |share: &Share| {
        share.reserved_bytes + bytes <= MAX_PAYLOAD
            && (values == 0 || share.values == 0 || share.values + values <= VALUES_PER_CELL)
    };
    if !shares.last().is_some_and(fits) {
        shares.push(Share { reserved_bytes: CLOCK_BYTES, ..Share::default() });
    }
    let share = shares.last_mut().expect("there is a last cell");
    share.reserved_bytes += bytes;
    share.values += values;
    share
}

/// Each sensor of a program, as `(buffer, input)`.
fn sensors(program: &Program) -> Vec<(u32, u32)> {
    let sensors = (0..).zip(&program.buffers).filter_map(|(index, buffer)| match buffer.source {
        Source::Sensor { input, .. } => Some((index, input)),
        _ => None,
    });
    sensors.collect()
}

fn wire_feed(
    board: &mut Board,
    controller: NodeId,
    program: &Program,
    number: u32,
    feeder: &mut FeederImage,
) -> Vec<FeedCells> {
    let node = NodeId::Feeder(number);
    let wire_group = |group: &[(u32, u32)]| {
        let offers = board.connect_one(node, controller, group.len() * OFFER_BYTES);
        let needs = board.connect_one(controller, node, group.len() * NEED_BYTES);
        let (buffers, inputs) = group.iter().copied().unzip();
        feeder.cells.push(FeedCells { outgoing: offers[0], incoming: needs[1], sensors: inputs });
        FeedCells { outgoing: needs[0], incoming: offers[1], sensors: buffers }
    };
    sensors(program).chunks(MAX_PAYLOAD / OFFER_BYTES).map(wire_group).collect()
}
