//! The controller's end of the output cells. A driver can use only values that the log has committed.

use super::FieldImage;
use super::cells::{BELL, ROLE, STREAMS_PER_CELL, Shape};
use super::pulse::Pulses;
use super::role::{Lead, ROLE_BYTES, Role};
use super::runs::Run;
use super::trails::Trails;
use crate::appender::Appender;
use crate::engine::Engine;
use crate::gate;
use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;
use core::time::Duration;
use port::bytes::{Pen, Take};
use port::cache::warm;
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
    /// Whether a driver has come, gone or changed since that was last asked.
    has_turned: bool,
    runs: Vec<Run>,
    trails: Trails,
    /// What its cell shows.
    role: Option<Role>,
    cells: Range<usize>,
    /// For an output cell, and an instalment that does not fit it.
    draft: Box<[u8]>,
}

impl Outputs {
    pub fn new(image: &FieldImage) -> Self {
        let shape = image.shape();
        let runs = vec![Run::EMPTY; shape.streams];
        Self {
            shape,
            falls: None,
            lead: Lead::default(),
            pulses: Pulses::new(shape),
            has_turned: false,
            runs,
            trails: Trails::new(&image.linked),
            role: None,
            cells: shape.output_cells(),
            draft: vec![0; 2 * MAX_PAYLOAD + gate::HEAD_BYTES].into(),
        }
    }

    /// Asks the cache for what [`Self::show_role`] uses.
    #[inline]
    pub fn warm_role(&self) {
        self.pulses.warm();
    }

    /// The same for [`Self::show`].
    #[inline]
    pub fn warm(&self) {
        self.runs.iter().for_each(Run::warm);
        warm(&self.draft[..self.draft.len().min(USUAL_STREAM_BYTES * self.runs.len())]);
    }

    #[inline]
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
    #[inline]
    pub fn show_role(
        &mut self,
        port: &mut impl Port,
        log: &Writer,
        now: Duration,
        lease: Duration,
    ) {
        if self.is_wanted(port) {
            self.has_turned |= self.pulses.sample(port, now, log.stands_by());
            self.renew_role(port, log, now, lease);
        }
    }

    /// The same for an idle standby. Returns whether a driver has come, gone or changed.
    #[inline]
    pub fn keep_role(
        &mut self,
        port: &mut impl Port,
        log: &Writer,
        now: Duration,
        lease: Duration,
    ) -> bool {
        if !self.is_wanted(port) {
            return false;
        }
        let has_turned = self.pulses.sample(port, now, true) || self.role.is_none();
        if has_turned {
            self.has_turned = true;
            self.renew_role(port, log, now, lease);
        }
        self.lead.last_trigger = now;
        has_turned
    }

    #[inline(never)]
    fn renew_role(&mut self, port: &mut impl Port, log: &Writer, now: Duration, lease: Duration) {
        self.lead.sample(&self.pulses, log, now);
        let role = self.lead.role(&self.pulses, log, lease);
        if self.role.replace(role) != Some(role) {
            let mut out = Pen { bytes: &mut [0; ROLE_BYTES], at: 0 };
            role.put(&mut out);
            port.show(ROLE, out.written());
        }
    }

    /// Whether a driver has come, gone or changed since the last call.
    #[inline]
    pub fn take_turn(&mut self) -> bool {
        core::mem::take(&mut self.has_turned)
    }

    /// The more lamps its drivers serve, the lower this is.
    #[inline]
    pub fn lacks(&self) -> u32 {
        self.pulses.lacks()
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
            let born = run.last.and_then(|it| it.born);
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
        let cells = self.cells.clone().zip((0..).step_by(STREAMS_PER_CELL));
        for ((cell, first), runs) in cells.zip(self.runs.chunks_mut(STREAMS_PER_CELL)) {
            let streams = first..first + runs.len();
            let (mut needs, mut has_news) = (None::<u64>, false);
            for (stream, run) in streams.clone().zip(runs.iter_mut()) {
                engine.take_saved(stream, log.committed(), |saved| {
                    run.push(saved);
                    self.trails.push(stream, saved);
                    has_news = true;
                });
                needs = needs.into_iter().chain(engine.unsaved(stream).next().map(|it| it.0)).min();
            }
            if self.shape.links > 0 {
                self.trails.show(self.shape, port);
            }
            if needs.is_none() && !has_news {
                continue;
            }
            let mut out = Pen { bytes: &mut self.draft, at: 0 };
            runs.iter().for_each(|run| run.put(&mut out));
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
        let mut run = Run::EMPTY;
        for (needs, saved) in engine.unsaved(stream).filter(|it| it.0 > from) {
            if needs > to {
                has_more = true;
                break;
            }
            run.push(saved);
        }
        run.put(out);
    }
    has_more
}
