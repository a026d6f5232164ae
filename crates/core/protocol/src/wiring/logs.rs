//! The cells of the logs, sized from what each controller will write.

use super::room::Room;
use super::{Board, sensors};
use crate::image::{LogColumns, LogWiring, Logged, RecorderImage};
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::time::Duration;
use machine::program::Program;
use port::{Layout, NodeId};
use quorum::{
    CONTROL_BYTES, Instance, Link, PeerLink, RECEIPTS_BYTES, RUN_BYTES, RecorderWiring, SEATS,
    STATUS_BYTES, StandbyLink, WriterWiring, receipt_cells,
};

/// The recorders of all zones, with no logs and no cells yet.
pub fn recorders(zones: usize) -> Vec<RecorderImage> {
    let recorder = |index: usize| {
        let (zone, seat) = ((index / SEATS) as u32, (index % SEATS) as u8);
        let peer =
            |step| PeerLink { seat: (seat + step) % SEATS as u8, outgoing: 0..0, incoming: 0..0 };
        let wiring = RecorderWiring {
            zone,
            seat,
            linked: Vec::new(),
            zones: 0,
            logs: Vec::new(),
            standbys: Vec::new(),
            peers: [1, 2].map(peer),
        };
        RecorderImage {
            zone,
            layout: Layout::default(),
            wiring,
            logs: Vec::new(),
            programs: Vec::new(),
        }
    };
    (0..zones * SEATS).map(recorder).collect()
}

fn node(image: &RecorderImage) -> NodeId {
    NodeId::Recorder { zone: image.zone, seat: image.wiring.seat }
}

/// Adds one controller's log to the three recorders of its zone. A standby follows its home, and
/// joins that log. Only a controller with a standby has a `route_wait`.
pub fn wire_log(
    board: &mut Board,
    controller: u32,
    writer: NodeId,
    route_wait: Option<Duration>,
    program: &Program,
    zone: &mut [RecorderImage],
) -> LogWiring {
    let instance =
        route_wait.map(|_| if writer.is_standby() { Instance::Standby } else { Instance::Home });
    let columns = LogColumns {
        controller,
        inputs: sensors(program).into_iter().map(|(_, input)| input).collect(),
        outputs: program.streams.iter().map(|stream| stream.output).collect(),
    };
    let Room { entry_cells, read_back_cells, limits, longest_snapshot, pieces_per_trigger } =
        Room::of(program, instance.is_some());

    let mut logged = None;
    let links = core::array::from_fn(|seat| {
        let recorder = node(&zone[seat]);
        let control = board.connect_one(writer, recorder, CONTROL_BYTES);
        let entries = board.connect(writer, recorder, entry_cells, RUN_BYTES);
        let status = board.connect_one(recorder, writer, STATUS_BYTES);
        let read_back = board.connect(recorder, writer, read_back_cells, RUN_BYTES);
        // `up` picks an end of the cells to the recorder; the cells back have the other.
        let link = |up: usize| Link {
            control: control[up],
            entries: entries[up].clone(),
            status: status[1 - up],
            read_back: read_back[1 - up].clone(),
        };
        let RecorderImage { wiring, logs, programs, .. } = &mut zone[seat];
        if let Some(route_wait) = route_wait.filter(|_| writer.is_standby()) {
            wiring.standbys.push(StandbyLink { log: logs.len() - 1, link: link(1), route_wait });
        } else {
            wiring.logs.push(link(1));
            logs.push(columns.clone());
            programs.push(Logged {
                controller,
                program: Arc::clone(logged.get_or_insert_with(|| Arc::new(program.clone()))),
                start: Default::default(),
            });
        }
        link(0)
    });
    LogWiring {
        writer: WriterWiring { links, limits, instance },
        longest_snapshot,
        pieces_per_trigger,
    }
}

/// Tells each recorder which zones exchange rows with its own, directly or not.
pub fn link_zones(recorders: &mut [RecorderImage], zone_of: &[u32]) {
    let mut groups = Vec::from_iter(0..(recorders.len() / SEATS) as u32);
    for image in recorders.iter().step_by(SEATS) {
        let buffers = image.programs.iter().flat_map(|it| &it.program.buffers);
        for export in buffers.flat_map(|buffer| &buffer.exports) {
            let [own, other] = [image.zone, zone_of[export.mirror.controller as usize]]
                .map(|it| groups[it as usize]);
            if own != other {
                groups.iter_mut().filter(|group| **group == other).for_each(|group| *group = own);
            }
        }
    }
    for image in recorders {
        let is_linked = |&zone: &u32| groups[zone as usize] == groups[image.zone as usize];
        image.wiring.zones = groups.len() as u32;
        image.wiring.linked = (0..image.wiring.zones).filter(is_linked).collect();
    }
}

/// Joins a zone's recorders to each other, once they have all their logs.
pub fn wire_peers(board: &mut Board, zone: &mut [RecorderImage]) {
    let cells = receipt_cells(zone[0].logs.len());
    for seat in 0..SEATS {
        for peer in 0..SEATS - 1 {
            let other = usize::from(zone[seat].wiring.peers[peer].seat);
            let [outgoing, incoming] =
                board.connect(node(&zone[seat]), node(&zone[other]), cells, RECEIPTS_BYTES);
            zone[seat].wiring.peers[peer].outgoing = outgoing;
            zone[other].wiring.peers[1 - peer].incoming = incoming;
        }
    }
    for image in zone {
        image.layout = board.take(node(image));
    }
}
