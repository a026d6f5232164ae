//! What a volume says, in few bytes, for another recorder to compare with its own logs.
//!
//! A volume's hash shows only that nothing has changed since it was made. Its maker may have got it wrong.

use crate::columns::Steps;
use crate::file::{Label, unpack};
use crate::{Column, Commands, Cut, Extent, Name, Run, Sum, Volume};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// The number and the name of the volume before it.
    pub previous: Option<(u64, Name)>,
    /// By log.
    pub cuts: Vec<Cut>,
    pub columns: Vec<Excerpt>,
    /// They are in no digest, since an earlier release's volume of the same ticks lists none.
    pub commands: Commands,
}

/// The ticks of one column, from `from` to the end of its extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub extent: Extent,
    pub from: u64,
    /// Their [`Run::digest`].
    pub digest: u64,
    /// Of all that the chain has had of an output.
    pub sum: Option<Sum>,
}

impl Run {
    /// Of its values and substitutes from tick `from` on, if it begins at tick `first`. Times are left out, since each
    /// recorder has its own. The digests of a column's pieces add up to that of the whole.
    pub fn digest(&self, first: u64, from: u64) -> u64 {
        let values = (first..).zip(&self.values).filter(|it| it.0 >= from);
        let values = values.map(|(tick, bits)| xxh3_64_with_seed(&bits.to_le_bytes(), tick));
        let substitutes = self.substitutes.iter().filter(|&&tick| tick >= from);
        values
            .chain(substitutes.map(|&tick| xxh3_64_with_seed(&[], tick)))
            .fold(0, u64::wrapping_add)
    }
}

impl Volume {
    /// It is worked out from the file's bytes, and leaves out each column's ticks below `least`. None
    /// unless those bytes are a well-formed volume of ticks.
    pub fn summary(&self, least: impl Fn(Column) -> u64) -> Option<Summary> {
        let Label::Ticks(contents) = &self.index.label else { return None };
        let block = |part: usize| {
            self.index.parts.get(part)?;
            unpack::<Vec<Steps>>(self.index.part(part, self.bytes(), 0)?)
        };
        let (mut columns, mut unpacked) = (Vec::new(), None);
        for (number, &(extent, count)) in contents.columns.iter().enumerate() {
            let (first, is_input) = (extent.next.checked_sub(count)?, extent.column.is_input());
            let least = if self.is_pruned && !is_input { u64::MAX } else { least(extent.column) };
            let (from, mut run) = (least.clamp(first, extent.next), Run::default());
            if from < extent.next {
                let (part, place) = contents.locate(number);
                if unpacked.as_ref().is_none_or(|(known, _, _)| *known != part) {
                    let details = if is_input { block(part + 1)? } else { Vec::new() };
                    unpacked = Some((part, block(part)?, details));
                }
                let (_, values, details) = unpacked.as_ref()?;
                values.get(place)?.unpack(0..count, &mut run.values);
                if is_input {
                    details.get(2 * place + 1)?.unpack(0..count, &mut run.substitutes);
                }
            }
            let (digest, sum) = (run.digest(first, from), contents.sum(number));
            columns.push(Excerpt { extent, from, digest, sum });
        }
        let previous = contents.number.checked_sub(1).zip(self.links().last().copied());
        Some(Summary {
            previous,
            cuts: contents.cuts.clone(),
            columns,
            commands: contents.commands.clone(),
        })
    }
}
