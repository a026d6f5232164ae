//! The link cells that standbys add: every cell between two homes gets a twin for each further pair
//! of instances. And the cells between a home and its own standby.

use super::{Board, sensors};
use crate::field::{CHALLENGE_BYTES, report_bytes};
use crate::routes::{ANNOUNCEMENT_BYTES, Neighbour, RouteWiring};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use machine::program::{Program, Source};
use port::{Cell, Layout, NodeId};

/// Lets a sensor hold all that it has latched since a snapshot. An instance that takes over can
/// then latch the next tick at once, while the sensor's readers still wait for their neighbours.
pub fn make_room_to_replay(program: &mut Program) {
    let sensors =
        program.buffers.iter_mut().filter(|it| matches!(it.source, Source::Sensor { .. }));
    let pacing = program.pacing;
    sensors.for_each(|it| it.capacity += 2 * pacing.snapshot_interval / pacing.triggers_per_tick);
}

/// Call it when the homes have their link cells and no others. A standby gets its link cells in the
/// same places, so one `Links` serves both.
pub fn wire_routes(board: &mut Board, has_standby: &[bool]) -> BTreeMap<NodeId, RouteWiring> {
    let instances = |controller: u32| {
        let both = [NodeId::Controller(controller), NodeId::Standby(controller)];
        both.into_iter().take(1 + usize::from(has_standby[controller as usize]))
    };
    let homes =
        (0..has_standby.len() as u32).map(|it| board.layout(NodeId::Controller(it)).clone());
    let homes: Vec<Layout> = homes.collect();
    let mut read_at = BTreeMap::new();
    for (controller, home) in (0..).zip(&homes) {
        read_at.extend(home.incoming.iter().enumerate().map(|(place, cell)| (cell.id, place)));
        instances(controller).skip(1).for_each(|standby| *board.layout(standby) = home.clone());
    }

    let mut neighbours = BTreeMap::<(NodeId, u32), Neighbour>::new();
    let mut routes = BTreeMap::<NodeId, RouteWiring>::new();
    let mut linked = BTreeSet::new();
    for (from, home) in (0..).zip(&homes) {
        for (written_at, cell) in home.outgoing.iter().enumerate() {
            let Some(NodeId::Controller(to)) = cell.peer else { unreachable!("it is a link's") };
            let read_at = read_at[&cell.id];
            let is_first = linked.insert((from, to));
            for (writer, reader) in
                instances(from).flat_map(|it| instances(to).map(move |to| (it, to)))
            {
                let (from_standby, to_standby) = (writer.is_standby(), reader.is_standby());
                if is_first && has_standby[from as usize] {
                    let [shown, heard] = board.connect_one(writer, reader, ANNOUNCEMENT_BYTES);
                    routes.entry(writer).or_default().announce.push(shown);
                    neighbours.entry((reader, from)).or_default().announces
                        [usize::from(from_standby)] = heard;
                }
                if !from_standby && !to_standby {
                    continue;
                }
                let id = board.new_ids(1).start;
                let end = |peer| Cell { id, peer: Some(peer), ..*cell };
                if let Some(twin) =
                    put(&mut board.layout(writer).outgoing, written_at, to_standby, end(reader))
                {
                    neighbours.entry((writer, to)).or_default().outgoing.push([written_at, twin]);
                }
                if let Some(twin) =
                    put(&mut board.layout(reader).incoming, read_at, from_standby, end(writer))
                {
                    neighbours.entry((reader, from)).or_default().incoming.push([read_at, twin]);
                }
            }
        }
    }
    for ((node, _), neighbour) in neighbours {
        routes.entry(node).or_default().neighbours.push(neighbour);
    }
    routes
}

/// In each direction, a challenge and then the reports. An instance finds them by their peer.
pub fn wire_reports(board: &mut Board, controller: u32, program: &Program) {
    let (home, standby) = (NodeId::Controller(controller), NodeId::Standby(controller));
    let inputs = sensors(program).len();
    for (from, to) in [(home, standby), (standby, home)].into_iter().filter(|_| inputs > 0) {
        for bytes in [CHALLENGE_BYTES].into_iter().chain(report_bytes(inputs)) {
            board.connect_one(from, to, bytes);
        }
    }
}

/// A cell whose other end is a home takes `place`. A twin goes to the end, which is returned.
fn put(cells: &mut Vec<Cell>, place: usize, is_twin: bool, cell: Cell) -> Option<usize> {
    if is_twin {
        cells.push(cell);
    } else {
        cells[place] = cell;
    }
    is_twin.then(|| cells.len() - 1)
}
