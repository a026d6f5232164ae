//! How far each buffer of an engine that has been brought back from a log had come.

use super::{Engine, Source};
use crate::ring::Tick;
use crate::start::tally;
use alloc::vec::Vec;

#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// Its first row.
    pub first: Tick,
    /// The log holds something that was made from each row below this.
    pub made: Tick,
}

impl Engine {
    pub fn extents(&self) -> Vec<Extent> {
        let buffers = self.sources.iter().zip(self.rings.iter()).zip(&self.flows);
        let extent =
            |((source, ring), flow): ((&Source, &crate::ring::Ring), &super::flow::Flow)| {
                let made = match source {
                    Source::Sensor(sensor) => sensor.logged(ring),
                    Source::Stage(_) => ring.head().max(flow.replay_to),
                    Source::Mirror(mirror) => mirror.had.end,
                };
                Extent { first: ring.tail(), made }
            };
        let mut extents = Vec::from_iter(buffers.map(extent));
        for stream in &self.streams {
            let buffer = stream.program.buffer as usize;
            if let Source::Stage(_) = self.sources[buffer] {
                extents[buffer].made = extents[buffer].made.max(stream.logged());
            }
        }
        extents
    }

    /// The [`tally`] of its inputs and streams, as far as they are logged.
    pub fn tally(&self) -> u64 {
        let inputs = self.sources.iter().zip(self.rings.iter()).filter_map(|it| match it {
            (Source::Sensor(sensor), ring) => Some((sensor.logged(ring) as u64, false)),
            _ => None,
        });
        tally(
            inputs.chain(self.streams.iter().map(|it| (it.logged() as u64, it.stopped.is_some()))),
        )
    }
}
