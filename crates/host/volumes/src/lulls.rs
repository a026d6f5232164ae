//! The times in which streams stood still, so that outages can be listed without reading every tick's time.
//!
//! A volume's index lists its own, which no prune deletes, and names the last volume before it that has any.

use crate::{Column, Extent, Head, Name};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const LEAST_MS: u64 = protocol::health::STALL.as_millis() as u64;

/// The time before a value of some streams of one controller.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    pub controller: u32,
    /// When their values before were stored. None if these are their first in the chain.
    pub from_ms: Option<u64>,
    pub to_ms: u64,
    /// Whether it began in an earlier volume, which another recorder's clock may have dated.
    pub is_seam: bool,
    pub outputs: Vec<u32>,
}

/// What a chain has before a volume. No lull there ends after `until_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Earlier {
    pub until_ms: u64,
    /// The last volume that has any. None if an earlier release made the volumes of that time, and listed none.
    pub volume: Option<Name>,
}

/// Those that end in one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lulls {
    /// Each controller, and how many of the volume's outputs in a row it has.
    owners: Vec<(u32, u32)>,
    pub own: Vec<Lull>,
    pub earlier: Option<Earlier>,
}

impl Lulls {
    /// The controller of each of a volume's outputs, in their order.
    fn owners(&self) -> impl Iterator<Item = u32> {
        self.owners.iter().flat_map(|&(it, count)| std::iter::repeat_n(it, count as usize))
    }
}

impl Head {
    /// Each stream with its controller. Empty if the volume lists no lulls.
    pub fn streams(&self) -> impl Iterator<Item = (u32, Extent)> {
        let owners = self.contents.lulls.iter().flat_map(Lulls::owners);
        owners.zip(self.extents().filter(|it| !it.column.is_input()))
    }
}

/// Finds those of the volume after `last`.
pub(crate) struct Finder<'a> {
    last: Option<&'a Head>,
    last_ms: BTreeMap<Column, u64>,
    owners: Vec<(u32, u32)>,
    found: BTreeMap<(u32, Option<u64>, u64, bool), Vec<u32>>,
}

impl<'a> Finder<'a> {
    pub fn after(last: Option<&'a Head>) -> Self {
        let outputs = last.into_iter().flat_map(Head::extents).filter(|it| !it.column.is_input());
        let last_ms = outputs.filter_map(|it| Some((it.column, it.last_ms?))).collect();
        Self { last, last_ms, owners: Vec::new(), found: BTreeMap::new() }
    }

    /// For each output in turn, with the times of its values in the volume.
    pub fn add(&mut self, controller: u32, output: u32, times_ms: &[u64]) {
        match self.owners.last_mut() {
            Some((last, count)) if *last == controller => *count += 1,
            _ => self.owners.push((controller, 1)),
        }
        let mut last_ms = self.last_ms.get(&Column::Output(output)).copied();
        for (place, &to_ms) in times_ms.iter().enumerate() {
            let from_ms = last_ms.replace(to_ms);
            if from_ms.is_none_or(|it| to_ms.saturating_sub(it) >= LEAST_MS) {
                self.found
                    .entry((controller, from_ms, to_ms, place == 0))
                    .or_default()
                    .push(output);
            }
        }
    }

    pub fn finish(self) -> Lulls {
        let unlisted = self.last_ms.into_values().max();
        let earlier = self.last.and_then(|head| match &head.contents.lulls {
            Some(Lulls { own, earlier, .. }) => {
                let ends = own.iter().map(|it| it.to_ms).chain(earlier.map(|it| it.until_ms));
                let volume = if own.is_empty() { (*earlier)?.volume } else { Some(head.name) };
                Some(Earlier { until_ms: ends.max()?, volume })
            }
            None => Some(Earlier { until_ms: unlisted?, volume: None }),
        });
        let lull = |((controller, from_ms, to_ms, is_seam), outputs)| Lull {
            controller,
            from_ms,
            to_ms,
            is_seam,
            outputs,
        };
        Lulls { owners: self.owners, own: self.found.into_iter().map(lull).collect(), earlier }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Marks, Run, Volume};

    /// Output n is controller n's. `is_listed` is false for a volume of an earlier release.
    fn after(last: Option<&Head>, times: [&[u64]; 2], is_listed: bool) -> Head {
        let columns = (0..).zip(times).map(|(output, times_ms)| {
            let before = last.and_then(|it| it.extents().nth(output as usize));
            let extent = Extent {
                column: Column::Output(output),
                next: before.map_or(0, |it| it.next) + times_ms.len() as u64,
                last_ms: times_ms.last().copied().or(before.and_then(|it| it.last_ms)),
                stop: None,
            };
            (extent, Run { values: times_ms.into(), times_ms: times_ms.into(), ..Run::default() })
        });
        let owner = |it| (0..2).find(|&output| is_listed && it == Column::Output(output));
        let volume = Volume::owned_after(last, columns, Vec::new(), Marks::default(), owner);
        Volume::check(volume.without_outputs(u64::MAX).bytes().into()).unwrap().head().unwrap()
    }

    fn own(head: &Head) -> Vec<(u32, Option<u64>, u64, bool)> {
        let own = &head.contents.lulls.as_ref().unwrap().own;
        own.iter().map(|it| (it.controller, it.from_ms, it.to_ms, it.is_seam)).collect()
    }

    fn earlier(head: &Head) -> Option<(u64, Option<Name>)> {
        head.contents.lulls.as_ref().unwrap().earlier.map(|it| (it.until_ms, it.volume))
    }

    #[test]
    fn a_pruned_volume_lists_each_second_without_a_value_and_skips_the_volumes_that_have_none() {
        let first = after(None, [&[10, 1009, 2009], &[20]], true);
        assert_eq!(
            own(&first),
            [(0, None, 10, true), (0, Some(1009), 2009, false), (1, None, 20, true)]
        );
        let calm = after(Some(&first), [&[2100], &[]], true);
        let third = after(Some(&calm), [&[2200], &[2200]], true);
        assert_eq!((own(&calm), own(&third)), (vec![], vec![(1, Some(20), 2200, true)]));
        assert_eq!([earlier(&first), earlier(&third)], [None, Some((2009, Some(first.name)))]);
    }

    #[test]
    fn the_time_of_an_earlier_releases_volumes_is_unknown() {
        let old = after(None, [&[10, 5000], &[20]], false);
        let new = after(Some(&old), [&[5020], &[]], true);
        assert_eq!((&old.contents.lulls, earlier(&new)), (&None, Some((5000, None))));
        assert_eq!(earlier(&after(Some(&new), [&[5040], &[]], true)), Some((5000, None)));
    }
}
