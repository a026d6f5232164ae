//! Which of a controller's streams keep step.
//!
//! A buffer runs only so far ahead of those that read it, and gives that lead back. Streams that no
//! chain of reads joins have nothing to hold them together: what one loses in a stall, it never makes up.

use machine::program::{Program, Source};
use std::collections::HashMap;

/// See [`field::catalogue::Port::steps`]. `name` gives an input's. The fields of an input record count as
/// joined, since they are latched together.
pub fn of_streams<'a>(program: &Program, name: impl Fn(u32) -> &'a str) -> Vec<Option<u32>> {
    let mut joined = Joined(Vec::from_iter(0..program.buffers.len() as u32));
    let (mut records, mut origins) = (HashMap::new(), HashMap::new());
    for (buffer, it) in (0..).zip(&program.buffers) {
        match &it.source {
            Source::Stage(stage) => {
                stage.reads.iter().for_each(|it| joined.join(buffer, it.buffer))
            }
            Source::Mirror(origin) => joined.join(buffer, *origins.entry(origin).or_insert(buffer)),
            Source::Sensor { input, .. } => {
                if let Some((record, _)) = name(*input).split_once('.') {
                    joined.join(buffer, *records.entry(record).or_insert(buffer));
                }
            }
        }
    }
    let is_constant = |buffer: u32| {
        matches!(&program.buffers[buffer as usize].source,
            Source::Stage(stage) if stage.reads.is_empty() && stage.updates.is_empty())
    };
    program
        .streams
        .iter()
        .map(|it| (!is_constant(it.buffer)).then(|| joined.root(it.buffer)))
        .collect()
}

/// Each buffer's parent in a tree of those that are joined.
struct Joined(Vec<u32>);

impl Joined {
    fn root(&mut self, mut buffer: u32) -> u32 {
        while self.0[buffer as usize] != buffer {
            let grandparent = self.0[self.0[buffer as usize] as usize];
            (self.0[buffer as usize], buffer) = (grandparent, grandparent);
        }
        buffer
    }

    fn join(&mut self, one: u32, other: u32) {
        let (one, other) = (self.root(one), self.root(other));
        self.0[one as usize] = other;
    }
}
