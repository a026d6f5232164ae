//! Reading ticks out of chains, with a cache of what was unpacked last.

mod latches;

pub use latches::Latch;

use crate::chain::{CHECKPOINT_PART, Contents, Head};
use crate::columns::{Column, Run, Steps};
use crate::file::{Digest, Index, Label, Name, unpack};
use crate::{Command, Error, Sources, Sum};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

/// The index of a usual zone's volume fits in the first read.
const FIRST_READ: u64 = 64 << 10;

pub struct Library {
    sources: Sources,
    indices: Cache<Opened>,
    blocks: Cache<Vec<Steps>>,
}

/// The index of a volume of ticks.
struct Opened {
    name: Name,
    index: Index,
    places: FxHashMap<Column, usize>,
}

impl Opened {
    fn contents(&self) -> &Contents {
        let Label::Ticks(contents) = &self.index.label else { unreachable!("it was looked at") };
        contents
    }

    /// A column's place, and the ticks of it that are here.
    fn ticks(&self, column: Column) -> Option<(usize, Range<u64>)> {
        let place = *self.places.get(&column)?;
        let (extent, count) = self.contents().columns[place];
        Some((place, extent.next - count..extent.next))
    }
}

impl Library {
    /// It keeps about `cache_bytes` of unpacked volumes.
    pub fn new(sources: Sources, cache_bytes: usize) -> Self {
        Self { sources, indices: Cache::new(cache_bytes / 4), blocks: Cache::new(cache_bytes) }
    }

    pub fn sources(&self) -> &Sources {
        &self.sources
    }

    fn open(&self, name: Name) -> Result<Arc<Opened>, Error> {
        if let Some(known) = self.indices.get(name.digest) {
            return Ok(known);
        }
        let mut longest = 0;
        let mut read = |bytes| {
            let found = self.sources.find(name, 0..bytes, |front| {
                longest = longest.max(Index::end(&front)? as u64);
                Index::of(name, &front)
            });
            found.map_err(|error| (error, longest))
        };
        let index = match read(FIRST_READ) {
            Err((_, longest)) if longest > FIRST_READ => read(longest),
            first => first,
        };
        let index = index.map_err(|it| it.0)?;
        let Label::Ticks(contents) = &index.label else { return Err(Error::Lost(name)) };
        let places = FxHashMap::from_iter(contents.columns.iter().map(|it| it.0.column).zip(0..));
        let bytes = size_of_val(&contents.columns[..]);
        Ok(self.indices.put(name.digest, Opened { name, index, places }, bytes))
    }

    pub fn head(&self, name: Name) -> Result<Head, Error> {
        Head::of(name, &self.open(name)?.index).ok_or(Error::Lost(name))
    }

    /// The name of the volume with this number in a chain. None if the chain is not that long.
    pub fn numbered(&self, head: Name, number: u64) -> Result<Option<Name>, Error> {
        let (mut at, mut name) = (self.open(head)?.contents().number, head);
        while at > number {
            let links = Contents::linked(at).zip(self.open(name)?.index.links.clone());
            let Some(link) = links.into_iter().find(|it| it.0 >= number) else { break };
            (at, name) = link;
        }
        Ok((at == number).then_some(name))
    }

    /// The first volume of a chain of which `holds` is true, or else its last. That must be true of all
    /// later ones too, and of none below `reach`. A volume that cannot be read is passed over, and the last
    /// such error is given too.
    fn seek(
        &self,
        (head, reach): (Name, u64),
        holds: impl Fn(&Opened) -> bool,
    ) -> Result<(Arc<Opened>, Option<Error>), Error> {
        let (mut at, mut failure) = (self.open(head)?, None);
        loop {
            let open = |&link| self.open(link).map_err(|error| failure = Some(error)).ok();
            let links = at.index.links.iter().filter(|link| !link.is_below(reach));
            match links.filter_map(open).find(|link| holds(link)) {
                Some(link) => at = link,
                None => return Ok((at, failure)),
            }
        }
    }

    /// The values of each span of ticks, which the chain must have.
    pub fn read(
        &self,
        head: Name,
        spans: &[(Column, Range<u64>)],
        times: bool,
    ) -> Result<Vec<Run>, Error> {
        let mut runs = vec![Run::default(); spans.len()];
        let mut rest = Vec::from_iter(spans.iter().cloned().enumerate());
        loop {
            rest.retain(|(_, (_, ticks))| !ticks.is_empty());
            let Some(&(_, (column, Range { start: tick, .. }))) = rest.first() else {
                return Ok(runs);
            };
            let reaches = |volume: &Opened, (column, ticks): &(Column, Range<u64>)| {
                volume.ticks(*column).is_some_and(|(_, here)| ticks.start < here.end)
            };
            let least = rest.iter().map(|(_, (_, ticks))| ticks.start).fold(tick, u64::min);
            let (volume, failure) = self
                .seek((head, least + 1), |volume| rest.iter().any(|it| reaches(volume, &it.1)))?;
            let mut wanted = Vec::new();
            for (span, (column, ticks)) in &mut rest {
                let here = volume.ticks(*column).filter(|it| it.1.contains(&ticks.start));
                let Some((place, here)) = here else { continue };
                let taken = ticks.start..ticks.end.min(here.end);
                ticks.start = taken.end;
                wanted.push((*span, volume.contents().locate(place), taken, here.start));
            }
            if wanted.is_empty() {
                return Err(failure.unwrap_or(Error::NoTick { head, column, tick }));
            }
            let parts = wanted.iter().flat_map(|it| it.1.0..=it.1.0 + usize::from(times));
            let blocks = self.blocks(&volume, parts)?;
            for (span, (part, place), ticks, first) in wanted {
                let (run, places) = (&mut runs[span], ticks.start - first..ticks.end - first);
                blocks[&part][place].unpack(places.clone(), &mut run.values);
                if times {
                    let (block, mut substitutes) = (&blocks[&(part + 1)], Vec::new());
                    block[2 * place].unpack(places, &mut run.times_ms);
                    block[2 * place + 1].unpack(0..u64::MAX, &mut substitutes);
                    run.substitutes.extend(substitutes.iter().filter(|&it| ticks.contains(it)));
                    let commands = volume.contents().commands.of(spans[span].0);
                    run.commands.extend(commands.filter(|it| ticks.contains(&it.tick)));
                }
            }
        }
    }

    /// An input's command with this number, if the chain has come that far. It fails if that command has been dropped.
    pub fn command(
        &self,
        head: &Head,
        input: Column,
        number: u64,
    ) -> Result<Option<Command>, Error> {
        let find = |it: &Contents| it.commands.of(input).find(|it| it.number == number);
        let is_earlier =
            head.contents.commands.reach(input, number) && find(&head.contents).is_none();
        let Some(&previous) = head.links.last().filter(|_| is_earlier) else {
            return Ok(find(&head.contents));
        };
        let reaches = |it: &Opened| it.contents().commands.reach(input, number);
        let (volume, failure) = self.seek((previous, head.floor()), reaches)?;
        find(volume.contents()).map(Some).ok_or(failure.unwrap_or(Error::Lost(volume.name)))
    }

    /// The tick of an input's last command in a chain, if that is `from` or later. It reads no volume that ends
    /// before then, or below the floor.
    pub fn last_command(
        &self,
        head: &Head,
        input: Column,
        from: u64,
    ) -> Result<Option<u64>, Error> {
        let Some(number) = head.contents.commands.last_number(input) else { return Ok(None) };
        let find = |it: &Contents| it.commands.of(input).find(|it| it.number == number);
        let (mut found, reach) = (find(&head.contents), from.max(head.floor()));
        if let Some(&previous) =
            head.links.last().filter(|it| found.is_none() && !it.is_below(reach))
        {
            let reaches = |it: &Opened| it.contents().commands.reach(input, number);
            let (volume, failure) = self.seek((previous, reach), reaches)?;
            found = find(volume.contents());
            failure.filter(|_| found.is_none()).map_or(Ok(()), Err)?;
        }
        Ok(found.map(|it| it.tick).filter(|&it| it >= from))
    }

    /// Of a stream's values before a tick that the chain has. Those may be gone.
    pub fn sum_before(&self, head: Name, column: Column, tick: u64) -> Result<Sum, Error> {
        let last = self.open(head)?;
        let (place, here) = last.ticks(column).ok_or(Error::NoTick { head, column, tick })?;
        let since = last.contents().sum(place).map_or(here.end, |it| it.since);
        if tick <= since {
            return Ok(Sum::at(since));
        }
        let reaches = |volume: &Opened| volume.ticks(column).is_some_and(|it| tick < it.1.end);
        let (volume, failure) = self.seek((head, tick + 1), reaches)?;
        let here = volume.ticks(column).filter(|it| it.1.contains(&tick));
        let (place, here) = here.ok_or(failure.unwrap_or(Error::NoTick { head, column, tick }))?;
        let sum = volume.contents().sum(place).ok_or(Error::Lost(volume.name))?;
        let ((part, place), mut later) = (volume.contents().locate(place), Vec::new());
        let block = &self.blocks(&volume, [part].into_iter())?[&part];
        block[place].unpack(tick - here.start..here.end - here.start, &mut later);
        Ok(sum.without(tick, &later))
    }

    /// It reads all that are not in the cache in one piece.
    fn blocks(
        &self,
        Opened { name, index, .. }: &Opened,
        parts: impl Iterator<Item = usize>,
    ) -> Result<BTreeMap<usize, Arc<Vec<Steps>>>, Error> {
        let (mut blocks, mut missing) = (BTreeMap::new(), Vec::new());
        for part in std::collections::BTreeSet::from_iter(parts) {
            match self.blocks.get(index.parts[part].1) {
                Some(block) => drop(blocks.insert(part, block)),
                None => missing.push(part),
            }
        }
        let Some((&first, &last)) = missing.first().zip(missing.last()) else { return Ok(blocks) };
        let bytes = index.bytes(first..last + 1);
        let found: Vec<Vec<Steps>> = self.sources.find(*name, bytes.clone(), |piece| {
            missing.iter().map(|&part| unpack(index.part(part, &piece, bytes.start)?)).collect()
        })?;
        for (part, block) in missing.into_iter().zip(found) {
            let bytes = block.iter().map(Steps::bytes).sum();
            blocks.insert(part, self.blocks.put(index.parts[part].1, block, bytes));
        }
        Ok(blocks)
    }

    /// The chain's last checkpoint that is not after `tick`, with its own tick.
    pub fn checkpoint(&self, head: Name, tick: u64) -> Result<Option<(u64, Vec<u8>)>, Error> {
        let latest = |volume: &Opened| volume.contents().checkpoint;
        let (mut volume, _) = self.seek((head, tick), |it| latest(it) > Some(tick))?;
        if latest(&volume) > Some(tick) {
            let Some(&before) = volume.index.links.last() else { return Ok(None) };
            volume = self.open(before)?;
        }
        let Some(found) = latest(&volume).filter(|&it| it <= tick) else { return Ok(None) };
        let (volume, _) = self.seek((volume.name, found), |it| latest(it) >= Some(found))?;
        let bytes = volume.index.bytes(CHECKPOINT_PART..CHECKPOINT_PART + 1);
        let checkpoint = self.sources.find(volume.name, bytes.clone(), |piece| {
            zstd::decode_all(volume.index.part(CHECKPOINT_PART, &piece, bytes.start)?).ok()
        })?;
        Ok(Some((found, checkpoint)))
    }
}

/// By hash, so nothing in it is ever out of date. When the young half is full, it becomes the old one.
struct Cache<T> {
    budget: usize,
    halves: Mutex<[Half<T>; 2]>,
}

/// Values with their sizes, and the sum of those.
type Half<T> = (FxHashMap<Digest, (Arc<T>, usize)>, usize);

impl<T> Cache<T> {
    fn new(bytes: usize) -> Self {
        Self { budget: bytes / 2, halves: Mutex::default() }
    }

    fn get(&self, name: Digest) -> Option<Arc<T>> {
        let halves = &mut *net::lock(&self.halves);
        if let Some((young, _)) = halves[0].0.get(&name) {
            return Some(young.clone());
        }
        let (value, bytes) = halves[1].0.remove(&name)?;
        Some(self.keep(halves, name, value, bytes))
    }

    fn put(&self, name: Digest, value: T, bytes: usize) -> Arc<T> {
        self.keep(&mut net::lock(&self.halves), name, value.into(), bytes)
    }

    fn keep(&self, halves: &mut [Half<T>; 2], name: Digest, value: Arc<T>, bytes: usize) -> Arc<T> {
        if halves[0].1 > self.budget {
            halves[1] = std::mem::take(&mut halves[0]);
        }
        halves[0].0.insert(name, (value.clone(), bytes));
        halves[0].1 += bytes;
        value
    }
}
