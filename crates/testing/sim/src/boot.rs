//! One life of one node, from its start to its death.

use crate::medium::SimCells;
use node::clock::Schedule;
use port::{NodeId, Sealed};
use protocol::age::Dial;
use protocol::entry::Births;
use protocol::{Controller, Feeder};
use quorum::{MemoryStore, Recorder};

pub struct Boot {
    pub node: NodeId,
    pub plan: usize,
    pub port: Sealed<SimCells>,
    /// A controller's, once the field is declared.
    pub(crate) field: Option<crate::field::Side>,
    pub schedule: Schedule,
    pub paused: bool,
    /// How far back it has been put with its memory, in all. A recorder's clock goes back with it.
    pub lost_ns: Option<u64>,
    /// How long a controller's clock has stood still, in all.
    pub frozen_ns: u64,
    pub machine: Machine,
}

impl Boot {
    /// What a controller's clock reads at a time since its last freeze.
    pub fn clock(&self, now_ns: u64) -> std::time::Duration {
        self.schedule.reading(now_ns.saturating_sub(self.frozen_ns))
    }
}

#[derive(Clone)]
pub enum Machine {
    Controller(Box<Controller>),
    Channels(Box<crate::channels::Channels>),
    Recorder(Box<RecorderBoot>),
    /// With the inputs that it serves.
    Feeder(Feeder, Vec<u32>),
}

#[derive(Clone)]
pub struct RecorderBoot {
    pub recorder: Recorder,
    pub store: MemoryStore,
    /// For each log, how many entries this boot has shown to the client.
    pub shown: Vec<u64>,
    /// For each log, how many entries had been saved when this boot started.
    pub saved_before: Vec<u64>,
    pub dial: Dial,
    /// For each log.
    pub births: Vec<Births>,
}
