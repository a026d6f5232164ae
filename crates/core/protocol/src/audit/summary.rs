//! One log's part of the plan, and how far the log shows each of its buffers to have come.

use crate::engine::{Engine, Extent};
use crate::entry::{Record, decode};
use crate::image::Logged;
use crate::ring::Tick;
use crate::snapshots;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use machine::program::{BufferRef, Source};
use quorum::Entry;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Summary {
    pub controller: u32,
    pub buffers: Vec<Buffer>,
    /// Of its inputs and streams.
    pub tally: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Buffer {
    pub origin: Origin,
    /// The mirrors that it fills.
    pub exports: Vec<BufferRef>,
    /// The log rests on its rows below this.
    pub made: Tick,
    /// The first row that a restart has, or for a mirror, needs.
    pub first: Tick,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Origin {
    Sensor {
        /// The log has its rows below this.
        logged: Tick,
        /// For each of those that may not have been committed, how many entries follow its own.
        unproven: Vec<u64>,
    },
    /// Each buffer that it reads, and with what delay.
    Stage(Vec<(u32, u32)>),
    Mirror,
}

impl Summary {
    /// With the engine that the log leaves. None if the log is not the program's.
    pub fn of(logged: &Logged, replay: &[Entry], unsettled: &[Entry]) -> Option<(Self, Engine)> {
        let Logged { controller, program, start } = logged;
        let payloads = || replay.iter().map(|entry| &entry.payload[..]);
        let mut engine = Engine::new(*controller, program, None);
        engine.start_at(start);
        // What it has by now rests on an earlier plan, and not on this.
        let given = engine.extents();
        snapshots::recover(&mut engine, payloads(), Default::default())?;
        let mut extents = engine.extents();
        for record in payloads().flat_map(decode) {
            if let Ok(Record::Stop { output, tick, .. }) = record {
                let stream = program.streams.iter().find(|stream| stream.output == output)?;
                let made = &mut extents[stream.buffer as usize].made;
                *made = (tick as Tick + 1).max(*made);
            }
        }
        let mut inputs = inputs_by_distance(unsettled);
        let buffers = program.buffers.iter().zip(given).zip(extents);
        let buffers = buffers.map(|((buffer, given), Extent { first, made })| Buffer {
            origin: match &buffer.source {
                Source::Sensor { input, .. } => Origin::Sensor {
                    logged: made,
                    unproven: inputs.remove(input).unwrap_or_default(),
                },
                Source::Stage(stage) => {
                    Origin::Stage(stage.reads.iter().map(|it| (it.buffer, it.delay)).collect())
                }
                Source::Mirror(_) => Origin::Mirror,
            },
            exports: buffer.exports.iter().map(|export| export.mirror).collect(),
            made: if made > given.made { made } else { 0 },
            first,
        });
        let mut summary =
            Self { controller: *controller, buffers: buffers.collect(), tally: engine.tally() };
        summary.pass_to_reads();
        Some((summary, engine))
    }

    /// A log that rests on a stage's rows rests on what those were made from.
    pub fn pass_to_reads(&mut self) {
        let mut open = Vec::from_iter(0..self.buffers.len());
        while let Some(at) = open.pop() {
            let Buffer { origin: Origin::Stage(reads), made, .. } = &self.buffers[at] else {
                continue;
            };
            let needs =
                reads.iter().map(|&(read, delay)| (read as usize, made - Tick::from(delay)));
            for (read, made) in Vec::from_iter(needs) {
                if made > self.buffers[read].made {
                    self.buffers[read].made = made;
                    open.push(read);
                }
            }
        }
    }

    /// Once it is known that only so many entries at the log's end are not proven.
    pub fn with_unproven(mut self, entries: u64) -> Self {
        for buffer in &mut self.buffers {
            if let Origin::Sensor { unproven, .. } = &mut buffer.origin {
                unproven.retain(|&later| later < entries);
            }
        }
        self
    }

    pub fn made(&self) -> impl Iterator<Item = Tick> {
        self.buffers.iter().map(|buffer| buffer.made)
    }
}

/// For each value of each input, how many entries follow its own.
fn inputs_by_distance(entries: &[Entry]) -> BTreeMap<u32, Vec<u64>> {
    let mut inputs = BTreeMap::<_, Vec<_>>::new();
    for (later, entry) in (0..).zip(entries.iter().rev()) {
        for record in decode(&entry.payload) {
            if let Ok(Record::Input { input, .. }) = record {
                inputs.entry(input).or_default().push(later);
            }
        }
    }
    inputs
}
