//! The controller's end of the output cells. A driver can use only values that the log has committed.

use super::FieldImage;
use super::cells::{BELL, ROLE, STREAMS_PER_CELL, Shape, VALUES_SHOWN};
use super::pulse::Pulses;
use super::role::Lead;
use super::trails::Trails;
use crate::appender::Appender;
use crate::engine::{Engine, Saved};
use crate::gate;
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::bytes::{Pen, Take};
use port::cache::{warm, warm_at};
use port::{MAX_PAYLOAD, Port};
use quorum::{Lamps, Writer};

const USUAL_STREAM_BYTES: usize = 64;

#[derive(Clone, Debug)]
pub struct Outputs {
    shape: Shape,
    /// What the bell shows. Until a driver has rung it, the cells cost nothing.
    falls: Option<u64>,
    lead: Lead,
    pulses: Pulses,
    runs: Vec<Run>,
    trails: Trails,
    scratch: Vec<u8>,
    /// For an output cell, and an instalment that does not fit it.
    draft: Box<[u8]>,
}

/// A stream's latest values, whose ticks rise by one.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    values: [Saved; VALUES_SHOWN],
    count: usize,
    is_new: bool,
}

impl Run {
    fn push(&mut self, saved: Saved) {
        if self.values[..self.count].last().is_some_and(|last| last.tick + 1 != saved.tick) {
            self.count = 0;
        } else if self.count == VALUES_SHOWN {
            self.values.copy_within(1.., 0);
            self.count -= 1;
        }
        self.values[self.count] = saved;
        (self.count, self.is_new) = (self.count + 1, true);
    }
}

impl Outputs {
    pub fn new(image: &FieldImage) -> Self {
        let shape = image.shape();
        let runs = vec![Run::default(); shape.streams];
        Self {
            shape,
            falls: None,
            lead: Lead::default(),
            pulses: Pulses::new(shape),
            runs,
            trails: Trails::new(&image.linked),
            scratch: Vec::with_capacity(MAX_PAYLOAD),
            draft: vec![0; 2 * MAX_PAYLOAD + gate::HEAD_BYTES].into(),
        }
    }

    /// Asks the cache for what [`Self::show_role`] uses.
    #[inline]
    pub fn warm_role(&self) {
        self.pulses.warm();
        warm_at(&self.scratch, 0);
    }

    /// The same for [`Self::show`].
    #[inline]
    pub fn warm(&self) {
        warm(&self.runs);
        warm(&self.draft[..self.draft.len().min(USUAL_STREAM_BYTES * self.runs.len())]);
    }

    fn is_wanted(&mut self, port: &mut impl Port) -> bool {
        self.falls = port.news(BELL).and_then(|mut bytes| bytes.number()).or(self.falls);
        self.falls.is_some()
    }

    pub fn has_drivers(&self) -> bool {
        self.falls.is_some()
    }

    /// How often the drivers have seen a lamp fall to its safe value.
    pub fn falls(&self) -> u64 {
        self.falls.unwrap_or(0)
    }

    /// For an instance of a controller that has a standby.
    pub fn show_role(
        &mut self,
        port: &mut impl Port,
        log: &Writer,
        now: Duration,
        lease: Duration,
    ) {
        if self.is_wanted(port) {
            self.pulses.sample(self.shape, port, now, log.stands_by());
            self.lead.sample(&self.pulses, log, now);
            self.scratch.clear();
            self.lead.role(&self.pulses, log, lease).put(&mut self.scratch);
            port.show(ROLE, &self.scratch);
        }
    }

    /// The more lamps its drivers serve, the lower this is.
    pub fn lacks(&self) -> u32 {
        self.pulses.lacks(self.shape)
    }

    /// For each stream, how many drivers have a lamp of it.
    pub fn drivers(&self) -> impl Iterator<Item = usize> {
        self.pulses.drivers(self.shape)
    }

    pub fn is_driven(&self, place: usize) -> bool {
        self.pulses.limits(place).next().is_some()
    }

    /// Whether a lamp that is lit would fall if no value came from `now` until `then`.
    pub fn would_fall(&self, now: Duration, then: Duration) -> bool {
        self.runs.iter().enumerate().any(|(place, run)| {
            let born = run.values[..run.count].last().and_then(|it| it.born);
            let falls = |limit| born.is_some_and(|born| (now..then).contains(&(born + limit)));
            self.pulses.limits(place).any(falls)
        })
    }

    /// What this instance's drivers have written since it began to lead.
    pub fn written(&self) -> Lamps {
        self.lead.written
    }

    #[inline(never)]
    pub fn show(&mut self, port: &mut impl Port, engine: &mut Engine, log: &Appender) {
        if !self.is_wanted(port) {
            return;
        }
        let cells = self.shape.output_cells().zip((0..).step_by(STREAMS_PER_CELL));
        for ((cell, first), runs) in cells.zip(self.runs.chunks_mut(STREAMS_PER_CELL)) {
            let streams = first..first + runs.len();
            for (stream, run) in streams.clone().zip(runs.iter_mut()) {
                engine.take_saved(stream, log.committed(), |saved| {
                    run.push(saved);
                    self.trails.push(stream, saved);
                });
            }
            self.trails.show(self.shape, port);
            let needs = streams.clone().filter_map(|it| Some(engine.unsaved(it).next()?.0)).min();
            if needs.is_none() && !runs.iter().any(|run| run.is_new) {
                continue;
            }
            let mut out = Pen { bytes: &mut self.draft, at: 0 };
            for run in runs {
                run.is_new = false;
                Saved::put_run(&run.values[..run.count], &mut out);
            }
            log.ages.leads().put(&mut out);
            log.tips.put_instalments((&mut out, MAX_PAYLOAD), needs, |out, lengths| {
                put_instalment(engine, streams.clone(), lengths, out)
            });
            port.show(cell, out.written());
        }
    }
}

/// Puts each stream's values that need more entries of the log than `from`, and no more than `to`. Returns whether there
/// are later values.
fn put_instalment(
    engine: &Engine,
    streams: Range<usize>,
    [from, to]: [u64; 2],
    out: &mut Pen,
) -> bool {
    let mut has_more = false;
    for stream in streams {
        let mut run = Run::default();
        for (needs, saved) in engine.unsaved(stream).filter(|it| it.0 > from) {
            if needs > to {
                has_more = true;
                break;
            }
            run.push(saved);
        }
        Saved::put_run(&run.values[..run.count], out);
    }
    has_more
}
