//! The inputs that drivers supply in a trial, and the streams that they show.

use crate::shape::Shape;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use trace::Kind;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Driven {
    pub inputs: Vec<usize>,
    /// Those whose ages cover one of the inputs.
    pub streams: Vec<usize>,
    /// Whether all of these have safe values, and are wired to Modbus gateways. Otherwise none has,
    /// and they go through `lockstep field`.
    pub has_trains: bool,
    /// That of the devices of those lamps.
    #[serde(default)]
    pub watchdog_ms: u64,
}

/// The value for which a stream's lamp is dark, which is the safe one, and the one for which it is lit.
pub fn lamp_values(kind: &Kind) -> Option<[&str; 2]> {
    match kind {
        Kind::Bool => Some(["true", "false"]),
        Kind::Enum(names) if names.len() > 1 => Some([&names[0], &names[names.len() - 1]]),
        _ => None,
    }
}

impl Driven {
    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty()
    }

    /// Up to `count` inputs. Two on one controller would wait for each other, which the model does
    /// not show.
    pub(crate) fn choose(shape: &Shape, count: usize, has_trains: bool, seed: u64) -> Self {
        let graph = shape.graph;
        let mut inputs = Vec::from_iter(0..graph.inputs.len());
        inputs.shuffle(&mut StdRng::seed_from_u64(seed));
        inputs.retain(|&input| !has_trains || graph.inputs[input].column.kind == Kind::Bool);
        let mut homes = HashSet::new();
        inputs.retain(|&input| homes.insert(shape.home(graph.inputs[input].signal)));
        inputs.truncate(count);
        let delays = shape.lamps_of(&inputs);
        let is_lamp = |&stream: &usize| {
            let kind = &graph.outputs[stream].column.kind;
            delays[stream].is_some() && (!has_trains || lamp_values(kind).is_some())
        };
        let streams = (0..graph.outputs.len()).filter(is_lamp).collect();
        Self { has_trains: has_trains && !inputs.is_empty(), inputs, streams, watchdog_ms: 0 }
    }

    /// The options of `run` that declare them. Any safe values are written into `out`.
    pub(crate) fn declare(&self, graph: &flatten::Graph, out: &Path) -> io::Result<Vec<OsString>> {
        let names = || self.inputs.iter().map(|&input| &graph.inputs[input].column.name);
        let mut arguments = Vec::from_iter(names().map(|name| format!("--field={name}").into()));
        if self.has_trains {
            let mut text = String::from("signal,value\n");
            text.extend(names().map(|name| format!("{name},true\n")));
            for column in self.streams.iter().map(|&stream| &graph.outputs[stream].column) {
                let [dark, _] = lamp_values(&column.kind).expect("it was chosen as a lamp");
                text += &format!("{},{dark}\n", column.name);
            }
            let path = out.join("safe.csv");
            std::fs::write(&path, text)?;
            arguments.extend(["--safe".into(), path.into()]);
        }
        Ok(arguments)
    }
}
