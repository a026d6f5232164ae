//! All the commands of a chain, with the values that they gave.

use super::{Library, Opened};
use crate::columns::Steps;
use crate::file::unpack;
use crate::{Column, Command, Contents, Error, Head, Name, Volume};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latch {
    pub input: Column,
    pub command: Command,
    pub bits: u64,
    /// When it was stored, in Unix milliseconds.
    pub time_ms: u64,
    /// Whether the value held for only that tick. None if the next tick does not tell, or is in another volume.
    pub is_pulse: Option<bool>,
}

impl Library {
    /// Those of each volume that has any, from this one backwards and down to the floor. It opens few others.
    pub fn latches(
        &self,
        head: Name,
        floor: u64,
    ) -> impl Iterator<Item = Result<Vec<Latch>, Error>> {
        let mut next = Some(head);
        std::iter::from_fn(move || {
            let name = next.take().filter(|it| !it.is_below(floor))?;
            let mut read = || {
                let count = self.open(name)?.contents().commands.counts().end;
                if count == 0 {
                    return Ok(Vec::new());
                }
                let has_all = |it: &Opened| it.contents().commands.counts().end == count;
                let (volume, _) = self.seek((name, floor), has_all)?;
                // If the search has passed over a volume that cannot be read, the next step fails on that one.
                let has_earlier = volume.contents().commands.counts().start > 0;
                next = volume.index.links.last().copied().filter(|_| has_earlier);
                let blocks = self.blocks(&volume, parts(volume.contents()))?;
                Ok(latches(volume.contents(), &blocks))
            };
            Some(read())
        })
    }
}

impl Volume {
    /// Its own, for a volume that no library has.
    pub fn latches(&self) -> Result<Vec<Latch>, Error> {
        let Head { contents, name, .. } = self.head().ok_or(Error::Lost(self.name()))?;
        let block = |part| Some((part, Arc::new(unpack(self.index.part(part, self.bytes(), 0)?)?)));
        let blocks: Option<_> = parts(&contents).map(block).collect();
        Ok(latches(&contents, &blocks.ok_or(Error::Lost(name))?))
    }
}

/// The places of the inputs that have commands in a volume.
fn places(contents: &Contents) -> impl Iterator<Item = usize> {
    let has_any =
        |&place: &usize| contents.commands.of(contents.columns[place].0.column).count() > 0;
    (0..contents.columns.len()).filter(has_any)
}

/// Those with their values and their times, each once.
fn parts(contents: &Contents) -> impl Iterator<Item = usize> {
    let values = places(contents).map(|place| contents.locate(place).0);
    std::collections::BTreeSet::from_iter(values).into_iter().flat_map(|it| [it, it + 1])
}

fn latches(contents: &Contents, blocks: &BTreeMap<usize, Arc<Vec<Steps>>>) -> Vec<Latch> {
    let mut all = Vec::new();
    for place in places(contents) {
        let ((extent, count), (part, place)) = (contents.columns[place], contents.locate(place));
        let [values, times_ms, substitutes] =
            [(part, place), (part + 1, 2 * place), (part + 1, 2 * place + 1)].map(|(part, at)| {
                let mut numbers = Vec::new();
                blocks[&part][at].unpack(0..count, &mut numbers);
                numbers
            });
        let (input, mut commands) = (extent.column, contents.commands.of(extent.column).peekable());
        while let Some(command) = commands.next() {
            let (at, next) = ((command.tick + count - extent.next) as usize, command.tick + 1);
            let tells =
                commands.peek().is_none_or(|it| it.tick > next) && !substitutes.contains(&next);
            let is_pulse = values.get(at + 1).filter(|_| tells).map(|&it| it != values[at]);
            all.push(Latch { input, command, bits: values[at], time_ms: times_ms[at], is_pulse });
        }
    }
    all
}
