//! Which of a controller's streams keep step.
//!
//! A buffer runs only so far ahead of those that read it, and gives that lead back. Streams that no
//! chain of reads joins have nothing to hold them together: what one loses in a stall, it never makes up.

use machine::program::{Program, Source};
use petgraph::unionfind::UnionFind;
use std::collections::HashMap;
use std::hash::Hash;

/// See [`field::catalogue::Port::steps`].
pub struct Steps<'a> {
    program: &'a Program,
    joined: UnionFind<u32>,
}

impl<'a> Steps<'a> {
    /// Inputs that have the same `group` count as joined, since they stall together.
    pub fn new<T: Hash + Eq>(program: &'a Program, group: impl Fn(u32) -> Option<T>) -> Self {
        let mut joined = UnionFind::new(program.buffers.len());
        let (mut records, mut origins) = (HashMap::new(), HashMap::new());
        for (buffer, it) in (0..).zip(&program.buffers) {
            let mut join = |other| _ = joined.union(buffer, other);
            match &it.source {
                Source::Stage(stage) => stage.reads.iter().for_each(|it| join(it.buffer)),
                Source::Mirror(origin) => join(*origins.entry(origin).or_insert(buffer)),
                Source::Sensor { input, .. } => {
                    if let Some(record) = group(*input) {
                        join(*records.entry(record).or_insert(buffer));
                    }
                }
            }
        }
        Self { program, joined }
    }

    /// None for a constant.
    pub fn of_stream(&mut self, buffer: u32) -> Option<u32> {
        let is_constant = matches!(&self.program.buffers[buffer as usize].source,
            Source::Stage(stage) if stage.reads.is_empty() && stage.updates.is_empty());
        (!is_constant).then(|| self.of(buffer))
    }

    pub fn of(&mut self, buffer: u32) -> u32 {
        self.joined.find_mut(buffer)
    }
}
