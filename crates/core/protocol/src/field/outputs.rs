//! The controller's end of the output cells. They hold only values that the log has committed.

use super::cells::{BELL, ROLE, STREAMS_PER_CELL, Shape, VALUES_SHOWN};
use super::pulse::Pulses;
use super::role::Lead;
use crate::engine::{Engine, Saved};
use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;
use port::bytes::Take;
use port::{MAX_PAYLOAD, Port};
use quorum::{Lamps, Writer};

#[derive(Clone, Debug)]
pub struct Outputs {
    shape: Shape,
    /// What the bell shows. Until a driver has rung it, the cells cost nothing.
    falls: Option<u64>,
    lead: Lead,
    pulses: Pulses,
    runs: Vec<Run>,
    scratch: Vec<u8>,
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
    pub fn new(shape: Shape) -> Self {
        let runs = vec![Run::default(); shape.streams];
        Self {
            shape,
            falls: None,
            lead: Lead::default(),
            pulses: Pulses::new(shape),
            runs,
            scratch: Vec::with_capacity(MAX_PAYLOAD),
        }
    }

    fn is_wanted(&mut self, port: &mut impl Port) -> bool {
        self.falls = port.news(BELL).and_then(|mut bytes| bytes.number()).or(self.falls);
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

    /// How many of its streams have no driver of their lamp.
    pub fn lacks(&self) -> u32 {
        self.pulses.lacks(self.shape)
    }

    /// Their places.
    pub fn lacked(&self) -> impl Iterator<Item = usize> {
        self.pulses.lacked(self.shape)
    }

    /// What this instance's drivers have written since it began to lead.
    pub fn written(&self) -> Lamps {
        self.lead.written
    }

    pub fn show(&mut self, port: &mut impl Port, engine: &mut Engine, committed: u64) {
        if !self.is_wanted(port) {
            return;
        }
        engine.take_saved(committed, |stream, saved| self.runs[stream].push(saved));
        for (cell, runs) in self.shape.output_cells().zip(self.runs.chunks_mut(STREAMS_PER_CELL)) {
            if runs.iter().any(|run| run.is_new) {
                self.scratch.clear();
                for run in runs {
                    run.is_new = false;
                    Saved::put_run(&run.values[..run.count], &mut self.scratch);
                }
                port.show(cell, &self.scratch);
            }
        }
    }
}
