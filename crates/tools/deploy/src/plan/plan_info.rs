//! What an operator needs of the plan: names for buffers, who hears whom, and the critical cycles.
//!
//! It is a file of its own, so that clients which only read streams never load it.

use machine::program::BufferRef;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlanInfo {
    /// The names of stages and sensors, taken from the model.
    pub names: Vec<String>,
    pub controllers: Vec<Controller>,
    /// In the order of the model's columns.
    pub streams: Vec<Stream>,
    /// The critical cycle of each region, which is a part of the model that shares no signal.
    pub cycles: Vec<Option<Cycle>>,
    /// The rate of each region.
    pub predicted_hz: Vec<f64>,
    /// The one-way delay between hosts that was planned for.
    pub network_ms: f64,
    /// For a deployment: where everything runs, in a form that only the same version's repair reads.
    pub arrangement: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Controller {
    pub buffers: Vec<Buffer>,
    /// The controllers that it reads from.
    pub hears: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Buffer {
    /// A position in [`PlanInfo::names`].
    pub name: u32,
    pub kind: Kind,
    /// Where its rows go: the local stages that read it, and its mirrors.
    pub readers: Vec<BufferRef>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Kind {
    /// A sensor or stage on the controller where the user put it.
    Home,
    Shadow,
    Mirror,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stream {
    /// The buffer of its controller that it is saved from.
    pub buffer: u32,
    pub region: u32,
    /// An input of the same controller that reaches it within a tick.
    pub input: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cycle {
    pub hops: u64,
    pub delays: u64,
    /// The rate that the region's cycles allow as it was planned, with its shadows.
    pub planned_hz: f64,
    /// Each signal and its controller's name, in the order in which values flow.
    pub steps: Vec<(String, String)>,
}

impl PlanInfo {
    pub fn buffer(&self, BufferRef { controller, buffer }: BufferRef) -> &Buffer {
        &self.controllers[controller as usize].buffers[buffer as usize]
    }

    /// For a cluster that has no plan to run.
    pub(crate) fn blank(manifest: &crate::Manifest) -> Self {
        let buffer = Buffer { name: 0, kind: Kind::Home, readers: Vec::new() };
        let controllers = manifest.nodes.iter().filter(|it| it.role == crate::Role::Controller);
        let controller = Controller { buffers: vec![buffer], hears: Vec::new() };
        Self {
            arrangement: Vec::new(),
            names: vec![String::new()],
            controllers: vec![controller; controllers.count()],
            streams: vec![Stream { buffer: 0, region: 0, input: None }; manifest.streams.len()],
            cycles: vec![None],
            network_ms: 0.0,
            predicted_hz: vec![manifest.bound_hz],
        }
    }
}
