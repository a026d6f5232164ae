//! What each node loads at its start. No image grows with the size of the whole cluster.

use crate::link;
use crate::offer::{Echo, FeedCells, Offer};
use crate::routes::RouteWiring;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;
use machine::program::Program;
use port::{Layout, NodeId};
use quorum::{Instance, Recorder, RecorderWiring, WriterWiring};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerImage {
    pub controller: u32,
    pub program: Program,
    pub start: crate::Start,
    pub layout: Layout,
    /// The outgoing cells for [`crate::health::Health::sample`].
    pub health: Range<usize>,
    pub(crate) links: link::Links,
    pub(crate) routes: RouteWiring,
    pub(crate) feed: Vec<FeedCells>,
    pub(crate) log: LogWiring,
}

impl ControllerImage {
    /// None if the controller has no standby.
    pub fn instance(&self) -> Option<Instance> {
        self.log.writer.instance
    }

    /// The other instance, if there is one.
    pub fn other_node(&self) -> Option<NodeId> {
        self.instance().map(|instance| match instance {
            Instance::Home => NodeId::Standby(self.controller),
            Instance::Standby => NodeId::Controller(self.controller),
        })
    }

    /// The controllers that it shares links with, and that have standbys.
    pub fn paired_neighbours(&self) -> impl Iterator<Item = u32> {
        let writer = |cell: usize| self.layout.incoming[cell].peer?.controller();
        let all = self.routes.neighbours.iter();
        all.map(move |it| writer(it.announces[0]).expect("a controller announces itself"))
    }

    /// Whether it has another instance, and no cell to that.
    pub fn lacks_report_cells(&self) -> bool {
        self.other_node()
            .is_some_and(|other| self.layout.outgoing.iter().all(|it| it.peer != Some(other)))
    }

    pub fn node(&self) -> NodeId {
        match self.instance() {
            Some(Instance::Standby) => NodeId::Standby(self.controller),
            _ => NodeId::Controller(self.controller),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogWiring {
    pub writer: WriterWiring,
    pub longest_snapshot: usize,
    pub pieces_per_trigger: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderImage {
    pub zone: u32,
    pub layout: Layout,
    pub wiring: RecorderWiring,
    /// In the order of `wiring.logs`.
    pub logs: Vec<LogColumns>,
    /// In the same order.
    pub(crate) programs: Vec<Logged>,
}

impl RecorderImage {
    /// Tells its new `recorder` where the instances of its controllers run.
    pub fn among(&self, recorder: Recorder, host_of: impl Fn(NodeId) -> u32) -> Recorder {
        recorder.among(&self.wiring, |log, instance| match instance {
            Instance::Home => host_of(NodeId::Controller(self.logs[log].controller)),
            Instance::Standby => host_of(NodeId::Standby(self.logs[log].controller)),
        })
    }
}

/// What it takes to audit a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Logged {
    pub controller: u32,
    /// Hosts and recorders copy an image several times while the streams stand still for a change.
    pub program: Arc<Program>,
    /// In an image, its carried values have yet to be put into the program.
    pub start: crate::Start,
}

/// Whose a log is, and which of the model's columns it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogColumns {
    pub controller: u32,
    pub inputs: Vec<u32>,
    pub outputs: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeederImage {
    pub layout: Layout,
    pub(crate) cells: Vec<FeedCells>,
}

impl FeederImage {
    /// Whether `payload` has an offer for each input of outgoing `cell`, with only values that `is_true` accepts.
    /// That is given the input, the tick of a file's row, and the bits.
    pub fn offers_only(
        &self,
        cell: usize,
        mut payload: &[u8],
        is_true: &mut dyn FnMut(u32, Option<u64>, u64) -> bool,
    ) -> bool {
        let pair = self.cells.iter().find(|it| it.outgoing == cell);
        let Some((pair, _)) = pair.zip(Echo::take(&mut payload)) else { return false };
        pair.sensors.iter().all(|&input| match Offer::take(&mut payload) {
            Some(Offer::Rows(rows)) => {
                rows.iter().all(|(tick, bits)| is_true(input, Some(tick), bits))
            }
            Some(Offer::Level(bits)) => is_true(input, None, bits),
            _ => false,
        })
    }

    /// The input columns that this feeder serves.
    pub fn inputs(&self) -> impl Iterator<Item = u32> {
        self.cells.iter().flat_map(|cells| cells.sensors.iter().copied())
    }
}
