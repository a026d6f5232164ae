//! The volumes of one zone under one plan.
//!
//! Volume n links to n - 1, and to each number that is left when low bits of n - 1 are cleared. So
//! the links of the next volume follow from the last alone, and any volume is log n steps away.

use crate::columns::{Column, Extent, Run, Steps};
use crate::file::{Index, Label, Name, Volume, compress, pack};
use crate::lulls::Finder;
use crate::{Commands, Lulls, Sum};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The columns that share a part. Those of one controller have the same times, which then pack well.
const BLOCK: usize = 128;

/// How far a volume has come in one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub entries: u64,
    /// Names their contents.
    pub digest: u64,
}

/// What a volume of ticks holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contents {
    /// Its place in the chain, from 1.
    pub number: u64,
    /// Every column of the zone, inputs first, and how many of its values are here.
    pub columns: Vec<(Extent, u64)>,
    /// By log.
    pub cuts: Vec<Cut>,
    /// The tick of the chain's latest checkpoint, which is in the first volume that names it.
    pub checkpoint: Option<u64>,
    /// The [base](Volume::base) of the chain's floor. It is no link: only a head's is needed.
    pub base: Option<Name>,
    /// For each output, in the order of `columns`: all that the chain has had of it. Release 0.4.0 wrote none,
    /// so they are stored after whatever holds the rest.
    #[serde(skip)]
    pub sums: Vec<Sum>,
    /// They are stored after the sums, unless there are none.
    #[serde(skip)]
    pub commands: Commands,
    /// They are stored after the commands. Releases up to 0.5.0 listed none.
    #[serde(skip)]
    pub lulls: Option<Lulls>,
}

/// What a volume may add to its chain besides values. Each is left out unless it is later than the
/// chain's last.
#[derive(Clone, Copy, Default)]
pub struct Marks<'a> {
    /// With its tick.
    pub checkpoint: Option<(u64, &'a [u8])>,
    pub base: Option<Name>,
}

/// A volume's parts are its checkpoint, and then two for each block of columns.
pub(crate) const CHECKPOINT_PART: usize = 0;

impl Contents {
    /// The bytes of what earlier releases did not store. Those releases pass over them.
    pub fn appendix(&self) -> Vec<u8> {
        let bytes = match &self.lulls {
            Some(lulls) => postcard::to_stdvec(&(&self.sums, &self.commands, lulls)),
            None if self.commands.is_empty() => postcard::to_stdvec(&self.sums),
            None => postcard::to_stdvec(&(&self.sums, &self.commands)),
        };
        bytes.expect("a vector has room")
    }

    pub fn read_appendix(&mut self, mut bytes: &[u8]) -> postcard::Result<()> {
        if !bytes.is_empty() {
            (self.sums, bytes) = postcard::take_from_bytes(bytes)?;
        }
        if !bytes.is_empty() {
            (self.commands, bytes) = postcard::take_from_bytes(bytes)?;
        }
        if !bytes.is_empty() {
            self.lulls = Some(postcard::from_bytes(bytes)?);
        }
        Ok(())
    }

    /// The part with the values of the column in this place, and its place in that. The next part has
    /// the block's times, and then its substitutes.
    pub(crate) fn locate(&self, place: usize) -> (usize, usize) {
        let inputs = self.columns.partition_point(|it| it.0.column.is_input());
        let place =
            place.checked_sub(inputs).map_or(place, |it| it + inputs.next_multiple_of(BLOCK));
        (1 + 2 * (place / BLOCK), place % BLOCK)
    }

    /// That of the column in this place, if it has one.
    pub(crate) fn sum(&self, place: usize) -> Option<Sum> {
        self.sums.get(place.checked_sub(self.columns.len() - self.sums.len())?).copied()
    }

    /// The numbers of the volumes that volume `number` links to, oldest first.
    pub(crate) fn linked(number: u64) -> impl Iterator<Item = u64> {
        let last = number - 1;
        (0..u64::BITS).rev().filter(move |bit| last >> bit & 1 == 1).map(move |it| last >> it << it)
    }
}

/// A volume of ticks without its parts: all that it takes to go on from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    pub name: Name,
    pub contents: Contents,
    pub(crate) links: Vec<Name>,
}

impl Head {
    pub(crate) fn of(name: Name, index: &Index) -> Option<Self> {
        let Label::Ticks(contents) = &index.label else { return None };
        Some(Self { name, contents: Contents::clone(contents), links: index.links.clone() })
    }

    /// The tick below which its chain has been dropped.
    pub fn floor(&self) -> u64 {
        self.contents.base.map_or(0, |base| base.reach)
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.contents.columns.iter().map(|it| it.0)
    }

    /// For each column, its next tick and the sum that goes on from there.
    pub fn sums(&self) -> FxHashMap<Column, (u64, Sum)> {
        let sum = |(place, Extent { column, next, .. })| {
            (column, (next, self.contents.sum(place).unwrap_or(Sum::at(next))))
        };
        self.extents().enumerate().map(sum).collect()
    }
}

/// Packs each block as soon as it is full. Values that change at every tick take many times more room until then.
#[derive(Default)]
struct Blocks {
    columns: Vec<(Extent, u64)>,
    /// Each column's values, times and substitutes.
    open: Vec<[Steps; 3]>,
    parts: Vec<Vec<u8>>,
}

impl Blocks {
    fn add(&mut self, column: (Extent, u64), steps: [Steps; 3]) {
        self.columns.push(column);
        self.open.push(steps);
        if self.open.len() == BLOCK {
            self.close();
        }
    }

    fn close(&mut self) {
        let block = std::mem::take(&mut self.open);
        if !block.is_empty() {
            self.parts.push(pack(&Vec::from_iter(block.iter().map(|it| &it[0]))));
            self.parts.push(pack(&Vec::from_iter(block.iter().flat_map(|it| &it[1..]))));
        }
    }

    fn take_parts(&mut self) -> Vec<Vec<u8>> {
        self.close();
        std::mem::take(&mut self.parts)
    }
}

impl Volume {
    /// The volume after `last`. Each column comes with its values since then.
    pub fn after(
        last: Option<&Head>,
        columns: impl Iterator<Item = (Extent, Run)>,
        cuts: Vec<Cut>,
        marks: Marks,
    ) -> Self {
        let streams = last.into_iter().flat_map(Head::streams);
        let owners = FxHashMap::from_iter(streams.map(|(owner, it)| (it.column, owner)));
        Self::owned_after(last, columns, cuts, marks, |it| owners.get(&it).copied())
    }

    /// The same, where `owner` gives each output's controller. The volume lists its [`Lulls`] if it does.
    pub fn owned_after(
        last: Option<&Head>,
        columns: impl Iterator<Item = (Extent, Run)>,
        cuts: Vec<Cut>,
        Marks { checkpoint, base }: Marks,
        owner: impl Fn(Column) -> Option<u32>,
    ) -> Self {
        let (number, mut links) = (last.map_or(1, |it| it.contents.number + 1), Vec::new());
        if let Some(Head { name, links: earlier, .. }) = last {
            links.extend(&earlier[..Contents::linked(number).count() - 1]);
            links.push(*name);
        }
        let latest = last.and_then(|it| it.contents.checkpoint);
        let checkpoint = checkpoint.filter(|it| Some(it.0) > latest);
        let mut parts = vec![compress(checkpoint.map_or(&[], |it| it.1))];

        let (earlier, mut sums) = (last.map(Head::sums).unwrap_or_default(), Vec::new());
        let mut commands = last.map(|it| it.contents.commands.carried()).unwrap_or_default();
        let mut lulls = Some(Finder::after(last));
        let (mut inputs, mut outputs) = (Blocks::default(), Blocks::default());
        for (extent, run) in columns {
            commands.add(extent.column, run.commands);
            if let Column::Output(output) = extent.column {
                match lulls.as_mut().zip(owner(extent.column)) {
                    Some((lulls, owner)) => lulls.add(owner, output, &run.times_ms),
                    None => lulls = None,
                }
                let first = extent.next - run.values.len() as u64;
                let before = earlier.get(&extent.column).filter(|it| it.0 == first);
                sums.push(before.map_or(Sum::at(first), |it| it.1).with(first, &run.values));
            }
            let steps = [&run.values, &run.times_ms, &run.substitutes].map(|it| Steps::of(it));
            let blocks = if extent.column.is_input() { &mut inputs } else { &mut outputs };
            blocks.add((extent, run.values.len() as u64), steps);
        }
        parts.extend(inputs.take_parts());
        let kept = parts.len();
        parts.extend(outputs.take_parts());
        let contents = Contents {
            number,
            columns: [inputs.columns, outputs.columns].concat(),
            cuts,
            checkpoint: checkpoint.map(|it| it.0).or(latest),
            base: base.max(last.and_then(|it| it.contents.base)),
            sums,
            commands,
            lulls: lulls.map(Finder::finish),
        };
        let ends = contents.columns.iter().map(|it| it.0.next).chain(contents.checkpoint);
        let reach = ends.chain(links.iter().chain(&contents.base).map(|it| it.reach)).max();
        Self::new((reach.unwrap_or(0), links), Label::Ticks(contents.into()), &parts, kept)
    }

    /// None for a volume of files.
    pub fn head(&self) -> Option<Head> {
        Head::of(self.name(), &self.index)
    }
}
