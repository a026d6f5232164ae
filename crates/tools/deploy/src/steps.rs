//! Which of a controller's streams keep step.
//!
//! A buffer runs only so far ahead of those that read it, and gives that lead back. Streams that no
//! chain of reads joins have nothing to hold them together: what one loses in a stall, it never makes up.

use machine::program::{Program, Source};
use std::collections::HashMap;

/// See [`field::catalogue::Port::steps`].
pub struct Steps<'a> {
    program: &'a Program,
    /// Each buffer's parent in a tree of those that are joined.
    parents: Vec<u32>,
}

impl<'a> Steps<'a> {
    /// `fed` gives an input's name, unless a driver has it. The feeder's fields of one record count as
    /// joined, since they stall together.
    pub fn new(program: &'a Program, fed: impl Fn(u32) -> Option<&'a str>) -> Self {
        let mut steps = Self { program, parents: Vec::from_iter(0..program.buffers.len() as u32) };
        let (mut records, mut origins) = (HashMap::new(), HashMap::new());
        for (buffer, it) in (0..).zip(&program.buffers) {
            match &it.source {
                Source::Stage(stage) => {
                    stage.reads.iter().for_each(|it| steps.join(buffer, it.buffer))
                }
                Source::Mirror(origin) => {
                    steps.join(buffer, *origins.entry(origin).or_insert(buffer))
                }
                Source::Sensor { input, .. } => {
                    if let Some((record, _)) = fed(*input).and_then(|name| name.split_once('.')) {
                        steps.join(buffer, *records.entry(record).or_insert(buffer));
                    }
                }
            }
        }
        steps
    }

    /// None for a constant.
    pub fn of_stream(&mut self, buffer: u32) -> Option<u32> {
        let is_constant = matches!(&self.program.buffers[buffer as usize].source,
            Source::Stage(stage) if stage.reads.is_empty() && stage.updates.is_empty());
        (!is_constant).then(|| self.of(buffer))
    }

    pub fn of(&mut self, mut buffer: u32) -> u32 {
        while self.parents[buffer as usize] != buffer {
            let grandparent = self.parents[self.parents[buffer as usize] as usize];
            (self.parents[buffer as usize], buffer) = (grandparent, grandparent);
        }
        buffer
    }

    fn join(&mut self, one: u32, other: u32) {
        let (one, other) = (self.of(one), self.of(other));
        self.parents[one as usize] = other;
    }
}
