//! What a controller has loaded, cut into parts that are hashed in rotation.
//!
//! Damage to a rare branch, or to all of a standby's program, changes no cell for a long time. If it lay there
//! until the other channel had the same damage, the two would agree on a wrong value.

use crate::ControllerImage;
use crate::engine::Engine;
use crate::field::FieldImage;
use alloc::boxed::Box;
use core::hash::{Hash, Hasher};
use core::ops::Range;
use machine::program::{Buffer, Program, Source, Stage};

/// Each part is hashed once in this many triggers, which is under a second.
pub const ROTATION: usize = 48;

/// The most instructions and registers of a stage, or entries of a table, in one part.
const PART_ITEMS: usize = 512;

#[derive(Clone, Copy, Debug)]
pub enum ProgramPart {
    /// All but the buffers and the tables.
    Wiring,
    Buffer(u32, Share),
    Table(u32, Share),
}

/// One of so many equal shares.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: u32,
    count: u32,
}

impl Share {
    fn all(items: usize) -> impl Iterator<Item = Self> {
        let count = items.div_ceil(PART_ITEMS).max(1) as u32;
        (0..count).map(move |index| Self { index, count })
    }

    fn range(self, items: usize) -> Range<usize> {
        let bound = |index: u32| items * index as usize / self.count as usize;
        bound(self.index)..bound(self.index + 1)
    }

    fn of<T>(self, items: &[T]) -> &[T] {
        &items[self.range(items.len())]
    }
}

impl ProgramPart {
    pub fn all(program: &Program) -> Box<[Self]> {
        let buffers = (0..).zip(&program.buffers).flat_map(|(number, buffer)| {
            let items = match &buffer.source {
                Source::Stage(stage) => stage.code.len() + stage.registers.len(),
                _ => 0,
            };
            Share::all(items).map(move |share| Self::Buffer(number, share))
        });
        let tables = program.tables.iter().flat_map(|(&number, table)| {
            Share::all(table.len()).map(move |share| Self::Table(number, share))
        });
        [Self::Wiring].into_iter().chain(buffers).chain(tables).collect()
    }

    pub(crate) fn digest(
        self,
        image: &ControllerImage,
        field: &FieldImage,
        engine: Option<&Engine>,
    ) -> u64 {
        let ControllerImage {
            controller,
            program,
            start,
            layout,
            health,
            links,
            routes,
            feed,
            log,
        } = image;
        let Program { buffers, streams, pacing, tables } = program;
        let mut sum = Sum(0);
        match self {
            Self::Wiring => {
                let cells = (layout, health, links, routes, feed, log, field);
                sum = postcard::to_extend(&(controller, streams, pacing, start, cells), sum)
                    .expect("an image serializes");
            }
            Self::Table(number, share) => share.of(&tables[&number]).hash(&mut sum),
            Self::Buffer(number, share) => {
                let Buffer { source, width, capacity, ride, exports } = &buffers[number as usize];
                (width, capacity, ride, share.of(exports)).hash(&mut sum);
                if let Source::Stage(Stage { registers, reads, code, row, updates }) = source {
                    (share.of(registers), share.of(reads), share.of(code)).hash(&mut sum);
                    (share.of(row), share.of(updates)).hash(&mut sum);
                } else {
                    source.hash(&mut sum);
                }
                if let Some((tape, routine)) = engine.and_then(|it| it.routine(number as usize)) {
                    let (kept, steps, lists, code) = tape.parts(routine);
                    share.range(kept.width()).for_each(|at| kept.get(at).hash(&mut sum));
                    (share.of(steps), lists.map(|it| share.of(it)), share.of(code)).hash(&mut sum);
                }
            }
        }
        sum.finish()
    }
}

/// A checksum that any change to one word changes. It takes two cycles a word, where a general hash of each
/// field would cost more than running the instruction does.
struct Sum(u64);

impl Hasher for Sum {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| self.write_u64(u64::from_le_bytes(word)));
        self.extend(rest.iter().copied());
    }

    #[inline]
    fn write_u32(&mut self, word: u32) {
        self.write_u64(word.into());
    }

    #[inline]
    fn write_u64(&mut self, word: u64) {
        self.0 = self.0.rotate_left(23).wrapping_add(word);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Extend<u8> for Sum {
    #[inline]
    fn extend<T: IntoIterator<Item = u8>>(&mut self, bytes: T) {
        bytes.into_iter().for_each(|byte| self.write_u64(byte.into()));
    }
}
